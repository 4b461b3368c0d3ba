"""From an alliance file to a kit for each node.

The alliance's folder stays with its operator. It holds the authorities, and is that operator's kit.
The operator runs the trunk servers and ledger members, so their kits come with their keys. A
hospital's comes with none, and nor does another operator's: they make theirs on site.

Provisioning again changes no key, no code and no studies. It adds the kits that are new, and brings
every node file up to date with the alliance file, keeping what a site has said of itself.
"""

import itertools
import logging
import shutil
import time
from collections.abc import Collection
from importlib.util import find_spec
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.alliance import Alliance, load_alliance
from splitledger.config.chosen import Machine
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.idle_keys import (
    Traits,
    refuse_idle_keys,
    refuse_keys_of_a_hospital,
    refuse_keys_of_one_machine,
)
from splitledger.config.job import Job, difference
from splitledger.config.network import STAND_IN
from splitledger.config.node import Member, NodeConfig, role_of, split_address
from splitledger.config.policy import Policy, asked_of_the_sites
from splitledger.config.scans import Scans
from splitledger.config.training import length_warning
from splitledger.config.versions import require_known_format
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import CORE_ROLES, Credentials
from splitledger.identity.new_kits import RISKS_IN_SCANS
from splitledger.learning.network.traits import traits_of
from splitledger.learning.network.user_code import code_digest, copy_code, folder_of
from splitledger.operations.layout import check_layout
from splitledger.operations.sizing import as_begun, check_payloads, in_words, sized
from splitledger.system.whole_files import DRAFT, copy_whole, files_in, make_folder, write_whole

log = logging.getLogger(__name__)

_FEW_STEPS = 10_000  # of the stand-in, whose history is then not worth loading PyTorch for

_CODE = RunFolder(Path()).code.name
_PLACES = ("credentials", "state", "history", "egress", "mirror")  # which a site may choose


def provision(
    alliance_file: Path, folder: RunFolder, is_trial: bool, gone: Collection[str] = ()
) -> list[str]:
    """Returns the names of the new kits. For a trial, all keys and secrets are made here.

    `gone` has the servers that have left the alliance.
    """
    require_known_format(folder.job_file)
    alliance, job = load_alliance(alliance_file)
    earlier = _provisioned_job(folder)
    job = job.with_versions(earlier.versions if earlier else None)
    job = as_begun(job, Path(alliance.job), earlier.chosen if earlier else None)
    _check_folder(folder, job, alliance)
    if not is_trial:
        refuse_keys_of_a_hospital(job, Path(alliance.job), RISKS_IN_SCANS)
        check_layout(alliance_file, alliance, job, folder, gone)
    job = tried(job, Path(alliance.job), alliance.server_machine, is_new=earlier is None)
    code = _same_code(folder, job, alliance)
    if warning := length_warning(job.total_steps, job.trunk_servers):
        log.warning(warning)
    for warning in () if is_trial else asked_of_the_sites(job):
        log.warning(warning)
    grown = job.grown(alliance.admitted)
    names = dict.fromkeys([*grown.nodes, *alliance.hosts, *alliance.others])
    new = [name for name in names if not folder.kit(name).job_file.exists()]
    zones = zones_for(folder, alliance.zone_by_node)
    authorities = Authorities.found(folder.authorities)
    authorities.allow_renewals(alliance.renew_for_days)
    if code:
        write_whole(folder.code_digest, f"{code}\n".encode())
    for name, kit in {OPERATOR: folder, **{name: folder.kit(name) for name in names}}.items():
        _remove_drafts(name, kit)
        _give_credentials(name, kit, alliance, authorities, is_trial)
        make_folder(kit.node_file(name).parent)
        write_node_file(kit, _placed(name, authorities.run, alliance, zones), grown, is_trial)
        _give_job(name, kit, job, is_trial)
        if code and _has_code_beside_it(job) and (is_trial or role_of(name) != "hospital"):
            copy_code(job.network, kit.code)  # after the job file, by which `sources` knows a copy
    return new


def _remove_drafts(name: str, kit: RunFolder) -> None:
    """Deletes what an interrupted command has left in a kit, which a hospital takes for planted."""
    own = Credentials(kit.credentials(name))
    if not own.certificate.exists():  # or else a running node may be writing one
        for folder in kit.root, kit.node_file(name).parent, own.folder:
            for draft in files_in(folder, f"*{DRAFT}"):
                draft.unlink()


def _provisioned_job(folder: RunFolder) -> Job | None:
    """Returns the job that this folder was provisioned for, if it has been."""
    provisioned = [folder, *folder.kits()] if folder.authorities.exists() else []
    return next((each.job() for each in provisioned if each.job_file.exists()), None)


def zones_in(folder: RunFolder) -> Zones:
    """Returns the zones with which the folder's node files were last written."""
    path = folder.node_file(OPERATOR)
    return read_toml(path, NodeConfig).zones if path.exists() and path.stat().st_size else NO_ZONES


def zones_for(folder: RunFolder, zone_by_node: dict[str, str]) -> Zones:
    """Returns the zones for the folder's next node files, which outrank those of its last."""
    return zones_in(folder).changed_to(zone_by_node, time.time())


def provisioned_studies(folder: RunFolder, hospital: str, expected: int | None) -> int:
    """How many studies the kit of a hospital was made for."""
    job = folder.job().grown(folder.node(OPERATOR).admitted)
    if hospital not in job.hospitals or expected not in (None, job.studies_of(hospital)):
        raise BadInputError(
            f"Put {hospital}'s number of studies in `admitted` in the alliance file, and run "
            "`splitledger provision` again."
        )
    return job.studies_of(hospital)


def node_config(
    name: str,
    run: str,
    servers: dict[str, str],
    members: dict[str, Member],
    zones: Zones,
    listen: str | None,
    listen_peer: str | None,
    threads: int,
) -> NodeConfig:
    """The node file of a kit or of a run on one machine, which are laid out alike."""
    up = RunFolder(Path(".."))
    return NodeConfig(
        name=name,
        run=run,
        job=str(up.job_file),
        credentials=str(up.credentials(name)),
        state=str(up.state(name)),
        history=str(up.history(name)) if role_of(name) == "hospital" else None,
        egress=str(up.egress(name)) if role_of(name) == "hospital" else None,
        servers=servers,
        members=members,
        zones=zones,
        listen=listen,
        listen_peer=listen_peer,
        threads=threads,
    )


def write_node_file(folder: RunFolder, config: NodeConfig, job: Job, is_trial: bool) -> None:
    """What a site has written of itself stays as it is. Only in a trial do we speak for it."""
    if config.name not in job.grown(()).nodes and role_of(config.name) != "trunk":
        config = replace(config, admitted=job.admitted)
    config = replace(config, trial=is_trial and role_of(config.name) == "trunk")
    path = folder.node_file(config.name)
    if path.exists() and path.stat().st_size:
        written = read_toml(path, NodeConfig)
        # `run` finds its nodes' things by the folder's layout, so there they cannot be moved.
        kept = ("policy", "proxy", "own_mark", *(() if folder.is_on_one_machine else _PLACES))
        config = replace(config, **{key: getattr(written, key) for key in kept})
        config = replace(config, scans=written.scans or config.scans, limits=written.limits)
    elif is_trial and role_of(config.name) == "hospital":
        code, is_common = code_digest(job.network), job.has_known_bottom
        policy = Policy(model_code=(code,), allow_common_start=is_common)
        config = replace(config, policy=replace(policy, share_scores=job.training.keeps_best))
    if job.data.findings and role_of(config.name) == "hospital" and not config.scans:
        config = replace(config, scans=_in_kit(job, config.name, Path(".."), is_trial))
    if is_trial and role_of(config.name) == "hospital":
        Credentials(folder.credentials(config.name)).note_trial()
    write_toml(path, config)


def tried(job: Job, path: Path, machine: Machine | None, is_new: bool) -> Job:
    """Builds the network, to find its files, and whether it fits a server and can be exported.

    It chooses the settings that the job leaves out for the servers' `machine`, if one is given.
    """
    refuse_keys_of_one_machine(job, path)
    if job.network.build == STAND_IN:
        refuse_idle_keys(job, path, traits_of(job))
        _tell_of_the_history(job, is_new and job.total_steps > _FEW_STEPS)
        return job
    from splitledger.learning.network.lacking_files import listing_files, require_files_listed
    from splitledger.learning.trunk import sizes_of
    from splitledger.node.crashes import in_child
    from splitledger.results.export import export_warning
    from splitledger.trunk.process import check_budget

    try:
        job = in_child(listing_files, job)
    except BadInputError as error:
        if is_new and not is_passing(error) and _has_what_it_builds_from(job):
            raise BadInputError(f"{path}: {error}") from None
        refuse_idle_keys(job, path, Traits())
        log.warning(
            "%s The kits may therefore lack files that the network reads. `splitledger preflight "
            "KIT` checks that. Nor can `trunk_memory_mib`, `in_flight` and "
            "`numerics.threads_a_pass` be chosen here, so set them if the network is large.",
            error,
        )
        return job
    try:
        in_child(require_files_listed, job)
    except BadInputError as error:
        raise BadInputError(f"{path}: {error}") from None
    refuse_idle_keys(job, path, traits_of(job))
    if machine:
        job = sized(job, path, machine, is_shared=False, is_new=is_new)
        if is_new and (chosen := in_words(job)):
            log.warning(
                "For trunk servers with %d cores, the job runs with %s. The alliance file's "
                "`threads.trunk` and `server_memory_gib` say what each server has.",
                machine.cores,
                chosen,
            )
    if is_new:
        check_payloads(job, path)
    check_budget(job, path, sizes_of(job))
    _tell_of_the_history(job, is_new)
    if job.network.files:
        log.warning(
            "The network reads %s, which will be copied with the code.",
            ", ".join(job.network.files),
        )
    if warning := export_warning(job):
        log.warning(warning)
    return job


def _has_what_it_builds_from(job: Job) -> bool:
    """An operator's machine need not have all that the code imports or reads."""
    from splitledger.learning.network.lacking_files import require_what_it_builds_from
    from splitledger.node.crashes import in_child

    try:
        return bool(in_child(require_what_it_builds_from, job))
    except BadInputError:
        return False


def _tell_of_the_history(job: Job, is_due: bool) -> None:
    if is_due and find_spec("torch"):  # without which the stand-in can be provisioned
        from splitledger.operations.estimates import Estimate

        if words := Estimate(job).disk_needs.history_in_words():
            log.warning(words)


def _in_kit(job: Job, hospital: str, root: Path, is_trial: bool) -> Scans:
    """Where a kit's scans are, until its hospital says otherwise."""
    if job.scans and job.scans.dataset and is_trial:
        return replace(job.scans, path=job.scans.path and str(root / _CODE), cache=None)
    folder = str(RunFolder(root).scans(hospital))
    if job.scans is None:
        return Scans(folder=folder)
    scans = job.scans if is_trial else replace(job.scans.without_pacs(), **RISKS_IN_SCANS)
    return replace(scans, folder=folder, labels=None, dataset=None, path=None, cache=None)


def _check_folder(folder: RunFolder, job: Job, alliance: Alliance) -> None:
    if folder.is_on_one_machine:
        raise BadInputError(
            f"{folder.root} was made by `splitledger run`. Give `--dir` a new folder."
        )
    if not folder.authorities.exists():
        if folder.root.is_dir() and any(folder.root.iterdir()):
            raise BadInputError(
                f"{folder.root} is not empty, and is not an alliance's folder. Give `--dir` a new "
                "folder."
            )
    elif folder.job_file.exists() and folder.job().identity() != job.identity():
        raise BadInputError(
            f"{folder.root} was provisioned for a job that differs from {alliance.job}: "
            f"{difference(folder.job().identity(), job.identity())}. Name a new folder. To add a "
            "node to this run, put it in `hosts` or `admitted` and leave the job file unchanged."
        )
    if folder.node_file(OPERATOR).exists() and folder.node_file(OPERATOR).stat().st_size:
        written = read_toml(folder.node_file(OPERATOR), NodeConfig)  # maybe before any job file
        Authorities(folder.authorities).require_those_of(written.run)
        if job.data.npz:
            _check_shares(job.grown(written.admitted), job.grown(alliance.admitted))


def _check_shares(before: Job, now: Job) -> None:
    """The studies of `data.npz` are dealt out in order, so a gap would shift every later share."""
    for name, after in itertools.pairwise(before.hospitals):
        if name not in now.hospitals and after in now.hospitals:
            raise BadInputError(
                f"`admitted` in the alliance file no longer has {name}, so {after} would be dealt "
                f"other studies of `data.npz`. Put {name} back, even if it has been retired. If it "
                "was never admitted, put it last."
            )


def _same_code(folder: RunFolder, job: Job, alliance: Alliance) -> str | None:
    """The code's digest, unless this machine has never had the code. No run's code may change."""
    began = folder.code_digest.read_text().strip() if folder.code_digest.exists() else None
    try:
        folder_of(job.network)
    except BadInputError:
        if began is None:
            return None
        raise
    code = code_digest(job.network)
    if began not in (None, code):
        way = "restore the code"
        if folder.code.exists():
            way += f', or set `network.path = "{folder.code.resolve()}"`, the run\'s own copy'
        raise BadInputError(
            f"{folder.root} was provisioned before the code of {job.network.build} in "
            f"{alliance.job}, or a file that it reads, changed. To train the new code, name a new "
            f"folder or use `splitledger submit`. To add a node to this run, {way}."
        )
    return code


def _has_code_beside_it(job: Job) -> bool:
    path = job.network.path
    return path is not None and folder_of(job.network) == Path(path).resolve()


def _give_credentials(
    name: str, kit: RunFolder, alliance: Alliance, authorities: Authorities, is_trial: bool
) -> None:
    issued = authorities.issued(name)
    hosts = [alliance.hosts[name]] if role_of(name) == "ledger" else []
    is_ours = is_trial or name == OPERATOR or role_of(name) in CORE_ROLES
    credentials = Credentials(kit.credentials(name))
    was_cut_short = credentials.next_key.exists() and not credentials.key.exists()
    if is_ours and (not issued or was_cut_short or issued[-1].hosts != hosts):
        authorities.issue(name, credentials.folder, hosts)
    else:
        authorities.introduce(credentials)


def _give_job(name: str, kit: RunFolder, job: Job, is_trial: bool) -> None:
    """What the job names by a path is looked for in the kit. A real site puts it there itself."""
    if job.network.path is not None:
        make_folder(kit.code)
        job = replace(job, network=replace(job.network, path=_CODE))
    if job.data.npz is not None:
        source = Path(job.data.npz)
        job = replace(job, data=replace(job.data, npz=source.name))
        if is_trial and role_of(name) == "hospital" and not (kit.root / source.name).exists():
            copy_whole(source, kit.root / source.name)
    if job.data.findings and role_of(name) == "hospital":
        make_folder(kit.scans(name).parent)
    if job.scans is not None:
        if is_trial and role_of(name) == "hospital" and not kit.job_file.exists():
            _copy_scans(job.scans.of(name), kit, name)
        job = replace(job, scans=_in_kit(job, "{hospital}", Path(), is_trial))
    write_toml(kit.job_file, job)


def _copy_scans(scans: Scans, kit: RunFolder, hospital: str) -> None:
    """Into a hospital's kit for a trial. A Dataset's package may hold its studies."""
    if scans.dataset and scans.path:
        package = Path(scans.path, scans.dataset.partition(":")[0].partition(".")[0])
        if package.is_dir():
            _copy_folder(package, kit.code / package.name)
        elif (module := package.with_suffix(".py")).is_file():
            copy_whole(module, kit.code / module.name)
    elif scans.folder:
        if not (scans.dicomweb and scans.labels):  # whose folder may be any, and has no scans
            _copy_folder(Path(scans.folder), kit.scans(hospital))
        if scans.labels:
            copy_whole(Path(scans.labels), kit.scans(hospital) / "labels.csv")


def _copy_folder(source: Path, target: Path) -> None:
    """Without the folders of runs and alliances that lie in it, such as the one being made."""
    make_folder(target)
    for path in source.iterdir():
        inner = RunFolder(path)
        if inner.job_file.exists() and inner.credentials(OPERATOR).parent.exists():
            continue
        (_copy_folder if path.is_dir() else copy_whole)(path, target / path.name)
        shutil.copymode(path, target / path.name)


def _placed(name: str, run: str, alliance: Alliance, zones: Zones) -> NodeConfig:
    role, own = role_of(name), alliance.members.get(name)
    config = node_config(
        name,
        run,
        servers=alliance.servers,
        members=alliance.members if role != "hospital" else {},
        zones=zones,
        listen=_on_every_interface(own.client if own else alliance.servers.get(name)),
        listen_peer=_on_every_interface(own.peer if own else None),
        threads=alliance.threads.trunk if role == "trunk" else alliance.threads.hospital,
    )
    return replace(config, server_machine=alliance.server_machine if role == "operator" else None)


def _on_every_interface(address: str | None) -> str | None:
    return address and f"0.0.0.0:{split_address(address)[1]}"
