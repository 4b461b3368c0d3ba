"""A job's folder in a kit. It is laid out like a kit, so commands accept it in place of a kit.

The first job's is the kit itself. A later job's is `jobs/NAME/`, and all its files but the state
follow from the offer and from the kit's own node file. They are written anew before every start.
No offer can point a node at files beyond its kit and those that its node file names.
"""

import asyncio
import contextlib
import functools
import os
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.audit.disks import read_hospital_state
from splitledger.config.files import as_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig, load_node, read_node, role_of
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.config.timing import FAILING_APART_S
from splitledger.errors import BadInputError
from splitledger.hospital.mirror import Seals, has_finished_job
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials, write_private
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.chunks import announced_bytes, receive_chunks
from splitledger.protocol.messages import Fetch
from splitledger.protocol.notices import Inheritance, Plan
from splitledger.protocol.ports import LinkError
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import (
    make_folder,
    part_path,
    read_line,
    with_checksum,
    write_durably,
)
from splitledger.storage.mirror import MirrorDisk, MirrorFolder
from splitledger.system.buffers import aligned_buffer
from splitledger.transport.network import TlsNetwork

_UP = RunFolder(Path(".."))  # a job's folder, from its node file


def folder_of(copy: QueueReplica, job: Queued) -> RunFolder:
    """If two jobs have one name, the folder stays with the job that this node heard of first."""
    if job.is_first:
        return copy.kit
    folder, spare = copy.kit.later_job(job.name), copy.kit.later_job(f"{job.name}.{job.run}")
    claim = make_folder(folder.root) / "run"
    if not (spare.root.exists() or read_line(claim)):  # it is new, or it has been damaged
        write_durably(claim, with_checksum(job.run.encode()), is_shared=True)
    if read_line(claim) == job.run.encode():
        return folder
    make_folder(spare.root)
    return spare


def lay_out(copy: QueueReplica, job: Queued) -> NodeConfig:
    """Writes the job's files, and returns this node's file for it."""
    folder, name = folder_of(copy, job), copy.config.name
    if job.is_first:  # all the servers that a site's own file names may have left
        later = copy.servers if role_of(name) == "hospital" else {}
        return replace(copy.config, servers=copy.config.servers | later)
    copy.credentials.for_job(job.run, folder.credentials(name))
    may_run = role_of(name) != "hospital" or job.is_approved_by(name)
    # The policy comes first, as a command would run the code of a job file that lay there alone.
    _write(folder.node_file(name), as_toml(_node_file(copy, job, job.plan, folder)))
    _write(folder.job_file, as_toml(_placed_job(job.plan, may_run)))
    return load_node(folder.node_file(name))


def node_file_of(copy: QueueReplica, job: Queued) -> Path:
    return copy.node_file if job.is_first else folder_of(copy, job).node_file(copy.config.name)


def state_of(copy: QueueReplica, job: Queued) -> Path:
    """The state folder that `lay_out` would name. A full disk could not take the job's files."""
    if job.is_first:
        return Path(copy.config.state)
    folder = folder_of(copy, job)
    state = _node_file(copy, job, job.plan, folder).state
    return (folder.node_file(copy.config.name).parent / state).resolve()


def note_servers(copy: QueueReplica) -> None:
    """For the first job, whose node file is not ours to write: see `load_kit`."""
    _write(copy.kit.known_servers, msgspec.json.encode(copy.servers))


def policy_of(copy: QueueReplica) -> Policy:
    """As the kit's node file has it now."""
    return _own_node_file(copy).policy or Policy()


async def is_mirrored(copy: QueueReplica, job: Queued) -> bool:
    """Whether a hospital's mirror has all of a finished job. Raises if it cannot be reached."""
    from splitledger.hospital import job_records  # which a server must not import

    if not (config := lay_out(copy, job)).mirror:
        return True
    await asyncio.to_thread(job_records.key_records, Credentials(Path(config.credentials)))
    return await has_finished_job(
        *mirror_of(copy, config), job_records.JobRecordFiles(Path(config.credentials))
    )


def mirror_of(copy: QueueReplica, config: NodeConfig) -> tuple[MirrorFolder, Seals]:
    own = copy.credentials
    disk = MirrorDisk(Path(config.state), own.mirror_note)
    files = MirrorFolder(Path(str(config.mirror)), config.run, config.name, disk)
    return files, Seals(config.run, config.name, functools.partial(private_digest, own.secret()))


def has_mirror_apart(copy: QueueReplica) -> bool:
    """Whether a hospital has been seen to have a mirror that would outlast its state disk."""
    config = copy.config
    disk = MirrorDisk(Path(config.state), copy.credentials.mirror_note)
    return config.mirror is not None and disk.was_found_apart(Path(config.mirror))


async def look_for_mirror(copy: QueueReplica) -> None:
    """Notes on which disk the mirror is, if it answers. `serve` may not have used it yet."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(FAILING_APART_S):
            if copy.config.mirror:
                await mirror_of(copy, copy.config)[0].names()


def _own_node_file(copy: QueueReplica) -> NodeConfig:
    return read_node(copy.node_file, copy.credentials.folder)


def _placed_job(plan: Plan, may_run: bool) -> Job:
    """A job file may be copied away from its policy, so it does not lead to unapproved code."""
    job, npz = plan.job, plan.job.data.npz
    return replace(
        job,
        network=replace(job.network, path=_UP.code.name if plan.files and may_run else None),
        data=replace(job.data, npz=npz and f"../../{Path(npz).name}"),
        scans=None,
        written_in=None,
    )


def _node_file(copy: QueueReplica, job: Queued, plan: Plan, folder: RunFolder) -> NodeConfig:
    own, name = _own_node_file(copy), copy.config.name
    here = make_folder(folder.node_file(name).parent)

    def from_here(path: str) -> str:
        return (
            path
            if Path(path).is_absolute()
            else os.path.relpath(copy.node_file.parent / path, here)
        )

    def beside(path: str | None, usual: Path) -> str | None:
        """Follows the site to another disk, or back, unless this job's was left where it was."""
        if path is None:
            return None
        place = Path(from_here(path))
        inside = place if path == own.state else place.parent
        moved = inside / "jobs" / folder.root.name / usual.name
        new, old = (usual, moved) if Path(path) == usual else (moved, usual)
        return str(old if (here / old).exists() and not (here / new).exists() else new)

    config = replace(
        own,
        run=job.run,
        job=str(_UP.job_file),
        credentials=str(_UP.credentials(name)),
        state=beside(own.state, _UP.state(name)),
        history=beside(own.history, _UP.history(name)),
        egress=beside(own.egress, _UP.egress(name)),
        mirror=own.mirror and from_here(own.mirror),
        servers=_servers_of(copy, job, plan),
        admitted={} if role_of(name) == "trunk" else _admitted(job, name),
        own_mark=None,
        scans=None,
    )
    if role_of(name) != "hospital":  # a server runs only the code that the sites were shown
        return replace(config, policy=Policy(model_code=(plan.code,)))
    if plan.job.data.findings:
        scans = (own.scans or Scans(folder=str(_UP.scans(name)))).cached_in(_UP.cache(name))
        config = replace(config, scans=scans.with_paths(from_here))
    approved = (plan.code,) if job.is_approved_by(name) else ()
    # This copy counts only in a folder that has been taken out of its kit, which shares nothing.
    policy = replace(own.policy or Policy(), share_scores=False, share_evaluation=False)
    kits = os.path.relpath(copy.node_file, here)
    policy = replace(policy, model_code=approved)
    return replace(config, policy=policy, policy_from=kits, proxy=None)  # which has a password


def _admitted(job: Queued, name: str) -> dict[str, int]:
    """A newcomer reviews the job, and counts its studies for it, before it has entered."""
    return {site: job.invited[site] for site in (*job.entered, name) if site in job.invited}


def _servers_of(copy: QueueReplica, job: Queued, plan: Plan) -> dict[str, str]:
    """Every server keeps a closed job, and may be the last to do so."""
    is_closed = job.is_removed or any(each.run == job.run for each in copy.queue.closed)
    names = [name for name in copy.servers if is_closed or copy.runs_on(job, name)]
    return plan.servers | {name: copy.servers[name] for name in names}


def _write(path: Path, content: bytes) -> None:
    if not path.exists() or path.read_bytes() != content:
        write_durably(path, content, is_shared=True)


def require_record(place: Path) -> None:
    """Under `serve`. Without it, studies that trained the start would seem held out."""
    from splitledger.data import sides  # which a trunk server must not import
    from splitledger.results.records import is_in_the_log

    config = RunFolder(place).lone_node()
    if not (config and role_of(config.name) == "hospital"):
        return
    spelt = Path(os.path.normpath(place.absolute()))  # as `jobs/` may be a link
    above = (spelt.parent.parent, place.resolve().parent.parent) if config.policy_from else (place,)
    queued = (each for each in map(RunFolder, above) if each.queue.exists())
    kits = next(filter(Path.exists, (each.node_file(config.name) for each in queued)), None)
    if (past := sides.past_in(Path(config.credentials))).own != sides.Sides() or not kits:
        return
    copy = QueueReplica(kits)
    job = copy.find(config.run)
    # Every kit has approved the first job, even one whose hospital has never started.
    is_new = job and job.is_first and not (job.ended or copy.has_joined or _has_joined(config))
    may_have_begun = job and (job.has_begun or job.run not in copy.queue.by_run)
    may_have_trained = job and may_have_begun and job.is_approved_by(config.name)
    # A start that failed leaves the same traces as a disk that was lost. Only the log knows which.
    has_joined = bool(job and job.job.data.is_real and may_have_trained) and is_in_the_log(config)
    if has_joined or (has_joined is None and not is_new):
        raise BadInputError(
            f"{place} has no record of the studies, which is needed if this hospital has taken "
            "part in the job. If it has, restore the mirror or a backup of `jobs/` and "
            "`credentials/`. If it has not, try again when the trunk servers can confirm that."
        )
    if past.inherited != sides.Sides():
        return
    while job and (start := job.plan.start) and (job := copy.find(start.run)):
        if job.job.data.is_real and start.was_trained_by(config.name):
            raise BadInputError(
                f"This hospital has trained the weights that the job starts from, but {place} has "
                "no record of the studies. `serve` writes that when the job begins. If the job has "
                "begun, restore the hospital's mirror, or `jobs/` from a backup."
            )


def _has_joined(config: NodeConfig) -> bool:
    """Returns whether the hospital's checkpoint has heard it join, or is too damaged to say."""
    checkpoint = read_hospital_state(Path(config.state))
    return checkpoint.incarnation > 0 if isinstance(checkpoint, HospitalState) else bool(checkpoint)


async def inherit_trunk(copy: QueueReplica, start: Inheritance, heir: Credentials) -> bool:
    """Gives a server's job the trunk that it starts from. Returns False if none has it just now."""

    def read(path: Path) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            return data if digest(data := path.read_bytes()) == start.trunk.digest else None
        return None

    if await asyncio.to_thread(read, heir.start):
        return True
    if not (earlier := copy.queue.by_run.get(start.run)):
        return False
    config = lay_out(copy, earlier)
    part = await asyncio.to_thread(read, part_path(Path(config.state), start.snapshot))
    if part := part or await fetch_trunk(replace(config, servers=copy.servers), start):
        await asyncio.to_thread(write_private, heir.start, part)
    return bool(part)


async def fetch_trunk(config: NodeConfig, start: Inheritance) -> bytes | None:
    credentials = Credentials(Path(config.credentials))
    with contextlib.closing(TlsNetwork.of(config, credentials)) as network:
        for server in filter(config.name.__ne__, network.servers):
            with contextlib.suppress(LinkError, MemoryError):  # a liar may announce any size
                async with network.dial(server) as channel:
                    await channel.send(Fetch(start.trunk))
                    room = aligned_buffer(await announced_bytes(channel))
                    if digest(part := await receive_chunks(channel, room)) == start.trunk.digest:
                        return bytes(part)
    return None
