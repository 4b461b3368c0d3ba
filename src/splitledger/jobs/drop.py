"""`splitledger drop`: takes patients out of all of a hospital's jobs. It speaks to no server.

The drop holds once its list is written, as the gate then lets nothing more of a study leave any
process that read its studies before. The rest of the command is about whether the patients' files
may be deleted. That is so only once every job has a checkpoint from which it can be rebuilt without
them (`data/drops.py`). Only the log knows what such a checkpoint must have, so a job's own process
keeps it. This command does so only for a job that is finished, or that can never be rebuilt.
"""

import asyncio
import contextlib
import logging
import re
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig, load_node
from splitledger.config.timing import FAILING_APART_S, LOOK_S
from splitledger.data import drops, manifest, patients
from splitledger.data.fingerprint import forget_names
from splitledger.data.manifest import Fixed, Manifest
from splitledger.data.opening import remade_manifest
from splitledger.data.patient_search import find_scans
from splitledger.data.selection import mark_of_patient
from splitledger.errors import BadInputError
from splitledger.hospital import dropping, rewinds
from splitledger.hospital.gate import has_declined, kit_of
from splitledger.hospital.starts import checkpoint_in
from splitledger.identity.credentials import Credentials
from splitledger.jobs import keeping
from splitledger.jobs.queue_replica import known_jobs
from splitledger.learning.network.approval import require_approved
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.queue import FIRST
from splitledger.storage.files import files_in, is_in_use
from splitledger.storage.records import records_to_check
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)

_UNLISTED = (
    "The studies that job {} began with are not all here, so it is not known whether it needs "
    "these patients' files. Put those studies back, or have the operator remove that job."
)
_SEPARATORS = ",; \t"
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
    def state(self) -> Path:
        return Path(self.config.state)


@dataclass
class Dropped:
    studies: dict[str, tuple[int, int]]  # by job: how many it had to train on, and how many others
    idle: list[str]  # the jobs that have yet to take it in, and that nothing is running
    awaited: list[str]  # the others that have yet to
    lacking: str  # what a restored kit must still be given
    doubt: str  # why some of the patients' studies may not have been found
    unknown: int  # how many of the IDs no study has


def drop(config: NodeConfig, ids: Sequence[str], anyway: bool, wait_s: float) -> Dropped:
    """May be given again, and then finishes whatever was left."""
    kit = kit_of(config)
    own = Credentials(Path(kit.credentials))
    marks = _marks_of(ids, secret := own.secret())
    jobs = [*_jobs_in(kit)]
    if not (kit.scans or jobs or anyway):
        raise BadInputError(f"{kit.read_from} has no `[scans]`, and so no patients. {_ANYWAY}")
    earlier = _dropped_so_far(own.folder)
    manifests = [job.listed for job in jobs if job.listed]
    found = find_scans(kit.scans and kit.scans.of(kit.name), kit.name, manifests, secret, marks)
    theirs = Fixed(patients=frozenset(marks), scans=found.scans).marks()
    known = earlier.patients | found.patients
    unknown = [given for mark, given in marks.items() if mark not in known]
    if not anyway:
        _require_known(unknown, found.doubt)
        _require_some_left(jobs, earlier.marks() | theirs)

    for job in jobs:  # while the files may still be there, from which it was made
        if job.listed and not drops.fixed_in(job.credentials).manifest:
            manifest.write_record(job.credentials / manifest.NAME, job.listed)
        if not dropping.is_due(job.credentials):  # so no earlier `Join` stands for what is new
            drops.replace(job.credentials, frozenset(), None, earlier.patients)
    # A kit that lacks a drop may need a list of just those patients, although it knows them all.
    is_lacking = bool(_lacking_in(own.folder))
    new = [mark for mark in marks if is_lacking or mark not in earlier.patients]
    if new or not found.scans <= earlier.scans:
        drops.add(own.folder, new, found.scans - earlier.scans)
    if trouble := asyncio.run(dropping.spread_lists(kit, FAILING_APART_S)):
        log.warning("Warning: the mirror lacks this drop until it works again: %s", trouble)

    jobs = [*_jobs_in(kit)]  # one may have joined meanwhile, and none can from now on
    theirs = Fixed(patients=frozenset(marks), scans=found.scans | earlier.scans).marks()
    removed = {each.run for each in known_jobs(kit) if each.is_removed} if jobs else ()
    over = [job for job in jobs if job.config.run in removed or has_declined(job.config)]
    for job in over:  # which is never computed again
        _take(job, _on_its_disk(job) if dropping.is_due(job.credentials) else None)
    idle, awaited = _take_in(kit, others := [job for job in jobs if job not in over], wait_s)
    doubts = [found.doubt, *(_UNLISTED.format(job.name) for job in others if not job.listed)]
    dropping.clear_caches([kit, *(job.config for job in jobs)], theirs, found.is_stray)
    counts = {job.name: _counts(job.listed, theirs) for job in jobs if job.listed}
    return Dropped(
        counts, idle, awaited, _lacking_in(own.folder), " ".join(filter(None, doubts)), len(unknown)
    )


def ids_in(path: Path) -> list[str]:
    """Reads a file with an ID on each line, which a spreadsheet may have saved."""
    try:
        lines = [line.strip(_SEPARATORS) for line in path.read_text("utf-8-sig").splitlines()]
    except UnicodeDecodeError:
        raise BadInputError(f"{path} is not text in UTF-8. Save it with one ID a line.") from None
    for number, line in enumerate(lines, 1):
        if re.search("[,;\t]", line) and not re.fullmatch('"[^"]*"', line):
            raise BadInputError(
                f"{path}: line {number} has several cells. Keep only the column of IDs, and put "
                "quotation marks around an ID that contains a separator. Nothing has changed."
            )
    return [line for line in lines if line.strip('"')]


def _marks_of(ids: Sequence[str], secret: bytes) -> dict[bytes, str]:
    if not ids:
        raise BadInputError("Name the patients by their IDs, or give a file of IDs to `--list`.")
    marks = {}
    for given in (each.strip().strip(_SEPARATORS) for each in ids):
        try:
            patients.require_whole(given)
        except ValueError as error:
            raise BadInputError(f"Nothing has changed, because {error}") from None
        if not (mark := mark_of_patient(secret, given)):
            raise BadInputError(f"{given!r} is no patient's ID. Nothing has changed.")
        marks[mark] = given
    return marks


def _dropped_so_far(credentials: Path) -> Fixed:
    """A damaged list may yet be mended from its copies."""
    with contextlib.suppress(BadInputError):
        return drops.known_in(credentials)
    return Fixed()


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
            yield _Job(name, config, listed or _remade(config), is_in_use(Path(config.state)))


def _remade(config: NodeConfig) -> Manifest | None:
    own = Credentials(Path(config.credentials))
    with contextlib.suppress(BadInputError):
        require_approved(job := config.own_job(), config.policy)
        return remade_manifest(job, config.name, own.secret(), own.studies)
    return None


def _require_known(unknown: list[str], doubt: str) -> None:
    if unknown:
        raise BadInputError(
            f"No study has the patient {', '.join(map(repr, unknown))}. Write each ID as the table "
            f"or the files' headers have it. {_ANYWAY} Any later studies are then left out."
            + (doubt and f" Not all studies could be searched. {doubt}")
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


def _counts(listed: Manifest, marks: Set[bytes]) -> tuple[int, int]:
    training, others = (
        {e for e in side if e.is_of(marks)} for side in (listed.training, listed.others)
    )
    return len(training), sum(listed.copies.isdisjoint(each.rows[:1]) for each in others)


def _take_in(kit: NodeConfig, jobs: list[_Job], wait_s: float) -> tuple[list[str], list[str]]:
    """Returns the jobs that still lack a checkpoint: the idle ones, and the others."""
    is_served = bool(jobs) and is_in_use(RunFolder(Path(kit.job).parent).queue)
    due, running = [], []
    for job in jobs:
        is_due = dropping.is_due(job.credentials)
        if is_due and (kept := _on_its_disk(job)) and _is_finished(kept):
            _take(job, kept)
        elif is_due:
            due.append(job)
            keeping.doubt(job.state)
        if job.was_running or (is_served and job in due):
            running.append(job)
    awaited = asyncio.run(_awaited(running, Path(kit.credentials), wait_s))
    return [job.name for job in due if job not in running], awaited


def _on_its_disk(job: _Job) -> drops.Kept | None:
    """Returns what the job's state folder has to keep, unless that is from before a `rewind`."""
    with contextlib.suppress(DamagedError), records_to_check(job.state) as records:
        is_old = rewinds.has_missed(job.state, rewinds.noted(job.config))
        if records.read("checkpoint", 0) and not is_old:
            kept, earlier = (
                dropping.to_keep(job.config, records),
                drops.replaced_in(job.credentials),
            )
            is_behind = earlier.kept and kept.saved.saved < earlier.kept.saved.saved
            return None if is_behind and not dropping.unconfirmed(job.credentials) else kept
    return None


def _is_finished(kept: drops.Kept) -> bool:
    """Only then is it certain, without the log, that this is all that a rebuild could need."""
    state = checkpoint_in(kept.checkpoint)
    return state.final_version is not None and not state.unfiled and dropping.has_every_part(kept)


def _take(job: _Job, kept: drops.Kept | None) -> None:
    pending = drops.pending_in(fixed := drops.fixed_in(job.credentials))
    drops.replace(job.credentials, pending, kept, fixed.patients)
    forget_names(Credentials(job.credentials).studies, pending)


async def _awaited(running: list[_Job], credentials: Path, wait_s: float) -> list[str]:
    until_s = now_s() + wait_s
    while (running := [job for job in running if not await _has_taken(job)]) and now_s() < until_s:
        if _lacking_in(credentials):  # so no job goes on
            break
        for job in running:  # as a process from before the drop may have ended just now
            keeping.doubt(job.state)
        await asyncio.sleep(LOOK_S)
    return [job.name for job in running]


async def _has_taken(job: _Job) -> bool:
    """Its mirror must know that too, as the credentials may share the state folder's disk."""
    path = job.credentials / drops.REPLACED
    if (is_due := dropping.is_due(job.credentials)) or not (job.config.mirror and path.exists()):
        return not is_due
    files, seals = dropping.sealed_mirror(job.config)
    with contextlib.suppress(OSError):
        async with asyncio.timeout(FAILING_APART_S):
            return await seals.read(files, path.name) == path.read_bytes()
    return False
