"""From a job file to a folder in which nodes can start.

Everything that can be checked is checked before the folder is touched. The launcher's logbook is
written last, so a folder that has it is whole, and one that has not has never held a node.
"""

import contextlib
import logging
import math
import shutil
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from splitledger.cluster.from_snapshot import inherited_files
from splitledger.cluster.links import Links
from splitledger.cluster.logbook import Logbook, logbook_path
from splitledger.cluster.machine import HOST, this_machine, usable_cores
from splitledger.cluster.resuming import (
    check_npz,
    follow_limits,
    follow_scans,
    other_source,
    require_own_servers,
    starting_run,
)
from splitledger.cluster.scans import check_scans
from splitledger.config.chosen import chosen_for_run
from splitledger.config.files import write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.idle_keys import refuse_idle_keys
from splitledger.config.job import Job, difference, load_job
from splitledger.config.names import EVERY_HOSPITAL
from splitledger.config.network import STAND_IN
from splitledger.config.node import Member, role_of
from splitledger.config.timing import LONGEST_SILENCE_S
from splitledger.config.training import length_warning
from splitledger.config.versions import require_known_format, versions_of_run
from splitledger.data.opening import check_data, findings_of
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import write_private
from splitledger.learning.network.traits import traits_of
from splitledger.learning.network.user_code import code_digest, copy_code, folder_of, is_copied
from splitledger.ledger.member.etcd import find_etcd
from splitledger.operations.provision import node_config, write_node_file, zones_for
from splitledger.operations.sizing import as_begun, check_payloads, in_words, sized
from splitledger.protocol.lease import lease_for
from splitledger.storage.files import exclusive, files_in, make_folder
from splitledger.system.whole_files import DRAFT
from splitledger.trunk.capacity import credits_for

log = logging.getLogger(__name__)

_SILENT_ROUND_TRIPS = 2.2  # one for the handshake, one for the first answer, and some to spare


@contextlib.contextmanager
def prepared(job_file: Path, folder: RunFolder) -> Iterator[tuple[Job, Logbook]]:
    """Holds the folder against a second launcher."""
    require_known_format(folder.job_file)
    job = _tried(load_job(job_file).with_versions(versions_of_run(folder.root)), job_file, folder)
    job = as_begun(job, job_file, earlier := chosen_for_run(folder.root))
    job = sized(job, job_file, this_machine(), is_shared=True, is_new=earlier is None)
    _check_folder(job, job_file, folder)
    if earlier is None:
        check_payloads(job, job_file)
    _check_job(job, job_file)
    inherited, counts = {}, {}
    if not logbook_path(folder).exists():
        from splitledger.operations.estimates import check_room

        check_room(job, job_file, folder.root)
        inherited = inherited_files(job, job_file, folder)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(exclusive(folder.launcher))
            _check_folder(job, job_file, folder)  # another launcher may have been quicker
            if not logbook_path(folder).exists():
                counts = check_scans(job, folder)
                _warn(job)
            else:
                require_own_servers(folder, Logbook.load(folder))
                check_npz(job, folder)
                follow_scans(job, folder, Logbook.load(folder))
                follow_limits(job, folder, Logbook.load(folder))
            if not _is_the_folders(job_file, folder):
                _write_job(job, folder)
            if not logbook_path(folder).exists():
                _create(job, folder, inherited)
            logbook = Logbook.load(folder)
            logbook.counts = counts or logbook.counts
            if (logbook.chosen, logbook.limits) != (job.chosen, job.limits):
                logbook.chosen, logbook.limits = job.chosen, job.limits
                logbook.save(folder)
        except OSError as error:
            raise BadInputError(
                f"{folder.root}: {error.strerror}. Give `--dir` a folder that you can write to."
            ) from None
        yield job.grown(logbook.admitted, logbook.added_servers), logbook


def _tried(job: Job, job_file: Path, folder: RunFolder) -> Job:
    """Checks a user's network, and lists the files that it reads.

    Nodes read the folder's job file, which is left as it is if it is the user's own.
    """
    if job.network.build == STAND_IN:
        return job
    from splitledger.learning.network.lacking_files import listing_files, require_files_listed
    from splitledger.node.crashes import check_side_by_side, in_child

    check_data(job)
    findings = len(findings_of(job, job.hospitals[0]))

    def tried(job: Job) -> Job:
        listed = job if _is_the_folders(job_file, folder) else listing_files(job)
        check_side_by_side(listed, findings, "", usable_cores())
        return listed if listed is job else require_files_listed(listed)

    try:
        return in_child(tried, job)
    except BadInputError as error:
        raise BadInputError(f"{job_file}: {error}") from None


def _write_job(job: Job, folder: RunFolder) -> None:
    """With a copy of the network's code, which is what every node and later command runs."""
    if is_copied(job.network):
        if not logbook_path(folder).exists():  # an earlier preparation may have been cut short
            shutil.rmtree(folder.code, ignore_errors=True)
        if folder_of(job.network) != folder.code.resolve():
            copy_code(job.network, folder.code)  # at each start, which mends a damaged copy
        job = replace(job, network=replace(job.network, path=folder.code.name))
    write_toml(folder.job_file, replace(job, written_in=str(folder.root.resolve())))


def _is_the_folders(job_file: Path, folder: RunFolder) -> bool:
    return folder.job_file.exists() and folder.job_file.samefile(job_file)


def _warn(job: Job) -> None:
    if warning := length_warning(job.total_steps, job.trunk_servers):
        log.warning(warning)
    if chosen := in_words(job):
        log.info("For this machine, the job runs with %s.", chosen)


def _check_job(job: Job, job_file: Path) -> None:
    find_etcd()
    refuse_idle_keys(job, job_file, traits_of(job))
    check_data(job)
    # Last, as these wait for PyTorch to load.
    from splitledger.learning.trunk import sizes_of
    from splitledger.operations.estimates import check_history
    from splitledger.trunk.process import check_budget

    check_budget(job, job_file, sizes_of(job))
    check_history(job, job_file)
    _check_round_trips(job, job_file)
    _check_links(job, job_file)


def _check_round_trips(job: Job, job_file: Path) -> None:
    for index, pace in enumerate(job.pace):
        least_s = _SILENT_ROUND_TRIPS * pace.rtt_ms / 1000
        if least_s > job.timing.silence_s:
            fix = "Lower `rtt_ms`"
            if (enough_s := math.ceil(least_s)) <= LONGEST_SILENCE_S:
                fix += f", or raise `timing.silence_s` to {enough_s}"
            raise BadInputError(
                f"{job_file}: `pace[{index}].rtt_ms` is {pace.rtt_ms:g}, so a hospital would give "
                f"up on every connection before the server's first answer. {fix}."
            )


def _check_links(job: Job, job_file: Path) -> None:
    from splitledger.learning.network.building import network_of
    from splitledger.learning.stopwatch import time_trunk

    cut = network_of(job).cut
    links_s = {}
    for hospital in job.hospitals:
        paces = [pace for pace in job.pace if pace.target in (hospital, EVERY_HOSPITAL)]
        if paces and (link_mbit_s := paces[-1].link_mbit_s):
            step_mbit = job.batch_studies(hospital, 0) * cut.both_ways_bytes * 8e-6
            links_s[hospital] = step_mbit / link_mbit_s + 2 * paces[-1].rtt_ms / 1000
    hospital, link_s = max(links_s.items(), key=lambda each: each[1], default=("", 0.0))
    if job.lease_s and link_s >= job.lease_s:
        raise BadInputError(
            f"{job_file}: `lease_s` is {job.lease_s:g}, but a step takes {link_s:.1f} s on "
            f"{hospital}'s link alone. Raise it to {lease_for(link_s + time_trunk(job).trunk_s)}, "
            "or remove it, so that each hospital measures its own."
        )


def _check_folder(job: Job, job_file: Path, folder: RunFolder) -> None:
    root = folder.root
    if logbook_path(folder).exists():
        logbook = Logbook.load(folder)
        differs = other_source(job, logbook, _is_the_folders(job_file, folder))
        if logbook.job != job.identity():
            differs = difference(logbook.job, job.identity())
        if differs:
            raise BadInputError(
                f"{root} contains a run whose job differs from {job_file}: "
                f"{differs}. Give `--dir` a new folder, or resume "
                f"that run with {folder.job_file}. To continue training from its weights, give the "
                f'new job `start.run = "{root}"`.'
            )
        if logbook.code != code_digest(job.network):
            raise BadInputError(_changed_code(job, job_file, folder))
    elif root.is_dir():
        own = [job_file, Path(job.data.npz or job_file)]
        if folder.launcher.exists():  # an earlier preparation was cut short
            own += [folder.launcher, folder.job_file, folder.credentials(OPERATOR).parent]
            own += [folder.code, folder.authorities, folder.cache(OPERATOR).parent]
            own += root.glob(f"*{DRAFT}")
        if foreign := {path.resolve() for path in root.iterdir()} - {p.resolve() for p in own}:
            raise BadInputError(
                f"{root} contains {min(foreign).name}, and is not the folder of a run. Give "
                "`--dir` a new or empty folder."
            )


def _changed_code(job: Job, job_file: Path, folder: RunFolder) -> str:
    began = folder.job().network
    changed = [name for name, was in began.files.items() if job.network.files.get(name) != was]
    way = f"resume that run with {folder.job_file}, which names the run's own copy of the code"
    if _is_the_folders(job_file, folder) or not folder.code.exists():
        way = "restore the code to resume that run"
    what = f"{changed[0]}, which the network reads," if changed else f"the code of {began.build}"
    return (
        f"{folder.root} contains a run that was started before {what} changed. Give `--dir` a new "
        f"folder, or {way}."
    )


def _create(job: Job, folder: RunFolder, inherited: dict[Path, bytes]) -> None:
    for credentials in files_in(folder.credentials(OPERATOR).parent, "*"):
        for path in files_in(credentials, "start.*"):  # of a preparation that was cut short
            path.unlink()
    authorities = Authorities.found(folder.authorities)
    for name in (*job.nodes, OPERATOR):
        authorities.issue(name, folder.credentials(name), [HOST] if name in job.members else [])
    for path, content in inherited.items():
        write_private(path, content)
    code, start = code_digest(job.network), starting_run(job)
    Logbook(authorities.run, job.identity(), code, job.scans, start, job.chosen).save(folder)


def write_node_files(job: Job, run: str, folder: RunFolder, links: Links) -> None:
    """Written afresh at every start, because the last one's ports may have been taken since."""
    make_folder(folder.node_file(OPERATOR).parent)
    servers = [name for name in links.listens if role_of(name) == "trunk"]
    zones = zones_for(folder, job.zone_by_node)
    for name in (*job.nodes, OPERATOR):
        role = role_of(name)
        members = {
            member: Member(client=links.address(name, member), peer=links.peer_address(member))
            for member in (job.members if role in ("trunk", "ledger") else ())
        }
        config = node_config(
            name,
            run,
            servers={server: links.address(name, server) for server in servers},
            members=members,
            zones=zones,
            listen=links.listens.get(name),
            listen_peer=links.peer_listens.get(name),
            threads=_threads(job, role),
        )
        if role == "trunk" and not job.pace:
            usual = 2 * job.numerics.passes_at_once(config.threads)
            config = replace(config, credits=min(usual, _credits(job)))
        if job.disks.mirror and role == "hospital":
            make_folder(folder.mirror)
            config = replace(config, mirror=str(RunFolder(Path("..")).mirror))
        config = replace(config, limits=job.limits_of(name))
        if job.scans and role == "hospital":
            config = replace(config, scans=job.scans.of(name))
        write_node_file(folder, config, job, is_trial=True)


def _credits(job: Job) -> int:
    """One a core: the servers share this machine's, and a step waits for no link.

    Long passes have a few more, so that one is ready to begin whenever another ends.
    """
    cores = math.ceil(usable_cores() / len(job.servers))
    return credits_for(job, cores) if job.has_long_passes else cores


def _threads(job: Job, role: str) -> int:
    """Its share of the cores, but two so that a long pass holds up no other."""
    if role == "trunk":
        rounded = math.ceil if job.has_long_passes else math.floor  # as little else needs a core
        return max(2, rounded(usable_cores() / len(job.servers)))
    return max(2, min(4, usable_cores() // len(job.hospitals)))
