"""`splitledger drop`: takes patients out of all of a hospital's jobs. It speaks to no server.

The drop holds once its list is written, as the gate then lets nothing more of a study leave any
process that read its studies before. The rest of the command is about whether the patients' files
may be deleted: each job that has trained on them must first keep a checkpoint (`data/drops.py`). A
running job's process does that. For a finished job, this command does.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splitledger.audit.disks import read_records
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig, load_node
from splitledger.config.scans import Scans
from splitledger.config.timing import FAILING_APART_S, LOOK_S
from splitledger.data import drops, manifest, patients, sources
from splitledger.data.cache import Cache, Known
from splitledger.data.fingerprint import forget_names
from splitledger.data.manifest import Manifest
from splitledger.data.opening import remade_manifest
from splitledger.data.selection import mark_of_digest, mark_of_patient
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError, SourceError, UnansweredError, is_passing
from splitledger.hospital import dropping
from splitledger.hospital.gate import kit_of
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning.network.approval import require_approved
from splitledger.learning.tasks.findings import Findings
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.queue import FIRST
from splitledger.storage.files import files_in, is_in_use
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)

_ANYWAY = "Nothing has changed. If that is right, add `--anyway`."


@dataclass
class _Job:
    """A job that the hospital has joined."""

    name: str
    config: NodeConfig
    listed: Manifest | None  # None if an earlier release began it, and its studies have changed
    was_running: bool

    @property
    def credentials(self) -> Path:
        return Path(self.config.credentials)

    @property
    def pending(self) -> frozenset[int]:
        return drops.pending_in(drops.fixed_in(self.credentials))


@dataclass
class Dropped:
    studies: dict[str, tuple[int, int]]  # by job: how many it had to train on, and how many others
    idle: list[str]  # the jobs that are unfinished and not running, and have yet to take it in
    awaited: list[str]  # the running ones that have yet to
    lacking: str  # what a restored kit must still be given


def drop(config: NodeConfig, ids: Sequence[str], anyway: bool, wait_s: float) -> Dropped:
    """May be given again, and then finishes whatever was left."""
    kit = kit_of(config)
    own = Credentials(Path(kit.credentials))
    marks = _marks_of(ids, secret := own.secret())
    jobs = [*_jobs_in(kit)]
    if not (kit.scans or jobs or anyway):
        raise BadInputError(f"{kit.read_from} has no `[scans]`, and so no patients. {_ANYWAY}")
    entries = [e for job in jobs if job.listed for e in (*job.listed.training, *job.listed.others)]
    earlier = _dropped_so_far(own.folder)
    unknown = marks.keys() - earlier - {mark for entry in entries for mark in entry.patients}
    present = _present_studies(kit, secret, set(marks), bool(unknown), anyway)
    if not anyway:
        _require_known([marks[mark] for mark in marks if mark in unknown and mark not in present])
        _require_some_left(jobs, earlier.union(marks))

    for job in jobs:  # while the files may still be there, from which it was made
        if job.listed and not drops.fixed_in(job.credentials).manifest:
            manifest.write_record(job.credentials / manifest.NAME, job.listed)
    # A kit that lacks a drop may need a list of just those patients, although it knows them all.
    is_lacking = bool(_lacking_in(own.folder))
    if new := [mark for mark in marks if is_lacking or mark not in earlier]:
        drops.add(own.folder, new)
    if trouble := asyncio.run(dropping.spread_lists(kit, FAILING_APART_S)):
        log.warning("Warning: the mirror lacks this drop until it works again: %s", trouble)
    for job in jobs:
        _take_if_finished(job)
    awaited = asyncio.run(_awaited([job for job in jobs if job.was_running], own.folder, wait_s))

    files = {file for entry in entries if entry.is_of(marks.keys()) for file in entry.files}
    files.update(_files_of([study for studies in present.values() for study in studies]))

    def is_theirs(scan: Known) -> bool:
        in_header = scan.patient and mark_of_digest(secret, scan.patient)
        return scan.file in files or in_header in marks

    configs = kit, *(job.config for job in jobs)
    for cache in filter(None, {each.scans.of(kit.name).cache for each in configs if each.scans}):
        Cache(cache).delete(is_theirs)
    return Dropped(
        studies={job.name: _counts(job.listed, set(marks)) for job in jobs if job.listed},
        idle=[job.name for job in jobs if job.pending and not job.was_running],
        awaited=awaited,
        lacking=_lacking_in(own.folder),
    )


def _marks_of(ids: Sequence[str], secret: bytes) -> dict[bytes, str]:
    if not ids:
        raise BadInputError("Name the patients by their IDs, or give a file of IDs to `--list`.")
    marks = {}
    for given in map(str.strip, ids):
        try:
            patients.require_whole(given)
        except ValueError as error:
            raise BadInputError(f"Nothing has changed, because {error}") from None
        if not (mark := mark_of_patient(secret, given)):
            raise BadInputError(f"{given!r} is no patient's ID. Nothing has changed.")
        marks[mark] = given
    return marks


def _dropped_so_far(credentials: Path) -> frozenset[bytes]:
    """A damaged list may yet be mended from its copies."""
    with contextlib.suppress(BadInputError):
        return drops.patients_in(credentials)
    return frozenset()


def _lacking_in(credentials: Path) -> str:
    with contextlib.suppress(BadInputError):  # likewise
        return drops.lacking_in(credentials)
    return ""


def _jobs_in(kit: NodeConfig) -> Iterator[_Job]:
    later = files_in(RunFolder(Path(kit.job).parent).queue.parent, "[!.]*")
    files = {path.name: RunFolder(path).node_file(kit.name) for path in later}
    configs = {FIRST: kit} | {name: load_node(at) for name, at in files.items() if at.exists()}
    for name, config in configs.items():
        own = Credentials(Path(config.credentials))
        if (listed := drops.fixed_in(own.folder).manifest) or own.studies.exists():
            yield _Job(name, config, listed or _remade(name, config), is_in_use(Path(config.state)))


def _remade(name: str, config: NodeConfig) -> Manifest | None:
    own, made = Credentials(Path(config.credentials)), None
    with contextlib.suppress(BadInputError):
        require_approved(job := config.own_job(), config.policy)
        made = remade_manifest(job, config.name, own.secret(), own.studies)
    if not made:
        log.warning(
            "Warning: the studies that job %s began with are not all here. If it has trained on "
            "these patients, it cannot go on, or be evaluated, until `drop` has seen them.",
            name,
        )
    return made


def _present_studies(
    kit: NodeConfig, secret: bytes, marks: set[bytes], reads_headers: bool, anyway: bool
) -> dict[bytes, list[Study]]:
    """Returns these patients' studies in the folder as it is now, which no job may have yet."""
    found: dict[bytes, list[Study]] = {}
    try:
        is_a_folder = kit.scans and kit.scans.folder
        scans = kit.scans and msgspec.structs.replace(kit.scans.of(kit.name), only=None)
        studies = _listed(scans, reads_headers and not anyway) if scans and is_a_folder else []
    except BadInputError as error:
        if is_passing(error):
            raise
        log.warning("Warning: only the studies that jobs have listed are known. %s", error)
        return found
    for study in studies:
        ids = [study.patient, study.in_path]
        with contextlib.suppress(ValueError, PermissionError):
            ids += [study.read_patient()] if reads_headers else []
        for mark in marks.intersection(mark_of_patient(secret, each) for each in ids):
            found.setdefault(mark, []).append(study)
    return found


def _listed(scans: Scans, asks_pacs: bool) -> list[Study]:
    """A drop does not wait for a PACS, as the cache has a note of every scan that it holds."""
    wanted = Wanted((), Findings(), (1, 1, 1), is_for_a_test=True, needs_splits=False)
    try:
        if asks_pacs or not scans.dicomweb:
            return sources.list_folder(scans, wanted).studies
    except (UnansweredError, SourceError) as error:
        log.warning("Warning: only the studies that have been read are known. %s", error)
    noted = msgspec.structs.replace(scans, skip_missing_files=True)
    return sources.list_folder(noted, wanted, asks_pacs=False).studies


def _files_of(studies: list[Study]) -> Iterator[bytes]:
    for study in studies:
        with contextlib.suppress(FileNotFoundError, PermissionError):
            yield from filter(None, [study.digest_file()])


def _require_known(unknown: list[str]) -> None:
    if unknown:
        raise BadInputError(
            f"No study has the patient {', '.join(map(repr, unknown))}. Write each ID as the table "
            f"or the files' headers have it. {_ANYWAY} Any later studies are then left out."
        )


def _require_some_left(jobs: list[_Job], dropped: frozenset[bytes]) -> None:
    for job in jobs:
        for use, entries in (
            ("train on", job.listed.training if job.listed else []),
            ("score on", job.listed.others if job.listed else []),
        ):
            if entries and all(entry.is_of(dropped) for entry in entries):
                raise BadInputError(
                    f"Job {job.name} would have no study left to {use}, so this hospital could "
                    f"neither go on with that job nor evaluate it. {_ANYWAY}"
                )


def _counts(listed: Manifest, marks: set[bytes]) -> tuple[int, int]:
    training, others = (
        {e for e in side if e.is_of(marks)} for side in (listed.training, listed.others)
    )
    return len(training), len(others)


def _take_if_finished(job: _Job) -> None:
    """Only then is it certain, without the log, that the checkpoint has every saved step."""
    with contextlib.suppress(DamagedError):  # which the job's own process will mend
        rows = read_records(Path(job.config.state)) if (pending := job.pending) else {}
        if stored := rows.get(("checkpoint", 0)):
            state = msgspec.msgpack.decode(stored, type=HospitalState)
            if state.final_version is not None and not state.unfiled:
                drops.replace(job.credentials, pending, dropping.to_keep(job.config, rows))
                forget_names(Credentials(job.credentials).studies, pending)


async def _awaited(running: list[_Job], credentials: Path, wait_s: float) -> list[str]:
    until_s = now_s() + wait_s
    while (running := [job for job in running if not await _has_taken(job)]) and now_s() < until_s:
        if _lacking_in(credentials):  # so no job goes on
            break
        await asyncio.sleep(LOOK_S)
    return [job.name for job in running]


async def _has_taken(job: _Job) -> bool:
    """Its mirror must know that too, as the credentials may share the state folder's disk."""
    path = job.credentials / drops.REPLACED
    if job.pending or not (job.config.mirror and path.exists()):
        return not job.pending
    files, seals = dropping.sealed_mirror(job.config)
    with contextlib.suppress(OSError):
        async with asyncio.timeout(FAILING_APART_S):
            return await seals.read(files, path.name) == path.read_bytes()
    return False
