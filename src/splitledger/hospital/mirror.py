"""A second copy of a hospital's checkpoint, in another place inside the hospital.

Every few seconds the last checkpoint, and the one at each snapshot, are copied from the state disk
to the mirror. A hospital that starts with less on its state disk than its mirror has copies them
back, and starts again from there. Training never waits for the mirror. The job records go both
ways too: see `job_records.py` and `copies.py`.

Each copy is sealed with the hospital's secret, so one that is damaged or another's is passed over.
A checkpoint's name says how many facts it has heard, and it is deleted only once a later one is
durable. So no process, however far behind, can take the mirror back.

The hospital then *waives* the steps and the snapshots that the mirror has: it tells the log that it
will never ask to compute them again. That lets the servers prune. While a part of a snapshot is
neither in the mirror nor known to be lost, the mirror keeps its older checkpoints and nothing more
is waived, as those and the history since may be the only way to make that part again. Nothing is
waived for a mirror on the state disk, and the waivers are taken back if the mirror goes on failing.
"""

import asyncio
import contextlib
import itertools
import logging
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from splitledger.config.job import Job
from splitledger.config.timing import LOOK_S, MIRROR_EVERY_S, NO_NEWS_S
from splitledger.errors import FatalError, StartAgainError
from splitledger.hospital.copies import JobRecordCopies, SealedFiles
from splitledger.hospital.copies import Seals as Seals
from splitledger.hospital.home import HomeServer
from splitledger.hospital.job_record_rows import RECORD, JobRecordRows, rewinds_among
from splitledger.hospital.starts import restored_start
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import WAIVERS, Store
from splitledger.protocol.entries import Waive, encode
from splitledger.protocol.ports import JobRecords, MirrorFiles, Parts, Records, Row
from splitledger.system.concurrency import Signal, Waits, race

log = logging.getLogger(__name__)

_CHECKPOINT = re.compile(r"checkpoint-([0-9]{1,18})(\.draft)?")
_SNAPSHOT = re.compile(r"snapshot-([0-9]{1,18})")
_WAIVING_TURNS = 4  # between waivers of steps, unless the job bounds its history
_PATIENT_TURNS = 8  # for so many turns a share may fail, before a hospital does without it


class _Progress(NamedTuple):
    steps: int
    snapshots: int


_NOTHING = _Progress(0, 0)


@dataclass
class Mirror:
    _hospital: str
    _run: str
    _job: Job
    _files: MirrorFiles | None  # None if the hospital has no mirror
    _records: Records
    _parts: Parts
    _store: Store
    _home: HomeServer
    _changed: Signal
    _waits: Waits
    _job_records: JobRecords | None = None

    def __post_init__(self) -> None:
        self._consented_as: int | None = None  # the incarnation in which it last waived anything
        self.has_joined = False  # from then on, only a process that is fenced can be behind
        self.is_confirmed = False  # once a server has found the hospital's state in the log
        # The snapshots whose parts cannot be made again, once it has checked all of them.
        self.lost_parts: list[int] | None = None
        self._mirrored = self._waived = _NOTHING
        self._withdrawn_at: int | None = None  # facts heard, when it last took its waivers back
        self._put_off: dict[int, list[str]] = {}  # by snapshot: checkpoints that did not read
        self._written: set[str] = set()  # by this process, and so known to be durable
        seals = Seals(self._run, self._hospital, self._store.digest)
        self._sealed = SealedFiles(self._files, seals) if self._files else None
        self._kept = JobRecordRows(self._records)
        self._record_copies = JobRecordCopies(self._kept)
        self._copies = [
            *map(JobRecordCopies, filter(None, [self._job_records])),
            self._record_copies,
        ]
        self._turns = itertools.count()
        self._copying, self._has_answered = asyncio.Lock(), asyncio.Event()
        self._is_failing = self._is_on_state_disk = False

    async def run(self) -> None:
        store = self._store
        while self._files:
            with self._waits.on("its mirror to answer"):
                while not await self._synchronise():
                    await asyncio.sleep(MIRROR_EVERY_S)
            self._has_answered.set()
            await asyncio.sleep(MIRROR_EVERY_S)
            store.is_checkpoint_wanted = True
            await self._changed.until(lambda: not store.is_checkpoint_wanted, 2 * NO_NEWS_S)
        await asyncio.Event().wait()

    async def give_a_moment(self) -> None:
        """Lets a prompt mirror give its checkpoint back, which starts the hospital again."""
        if self._files:
            await race(self._has_answered.wait(), asyncio.sleep(LOOK_S))

    async def keep_waiving(self) -> None:
        failed_turns = 0
        for turn in itertools.count(1):
            failed_turns = failed_turns + 1 if await self._fails_for_a_turn() else 0
            if failed_turns >= _PATIENT_TURNS and self._waived != _NOTHING:
                self._mirrored = self._waived = _NOTHING
                self._withdrawn_at = self._store.state.heard
                withdrawal = Waive.withdrawal(self._hospital, self._withdrawn_at)
                await self._home.waive(self._store.signer.signed(withdrawal))
            if self._does_without and self._job.disks.history_mib:
                self._store.is_checkpoint_wanted = True
            await self._waive(self._store.state.incarnation, is_due=not turn % _WAIVING_TURNS)

    async def _fails_for_a_turn(self) -> bool:
        answers = self._sealed.answers if self._sealed and self._copying.locked() else None
        await asyncio.sleep(MIRROR_EVERY_S)
        is_silent = self._sealed and self._copying.locked() and self._sealed.answers == answers
        return self._is_failing or bool(is_silent)

    async def waive_the_rest(self, join_again: Callable[[], Awaitable[int]]) -> None:
        """After `finish`. The servers may be gone by now, and then keep more than is needed.

        But it waits for them if an earlier waiver could speak for a mirror that lacks a part, or
        for a mirror or a consent that the hospital no longer has.
        """
        has_mirror = self._files and not self._is_on_state_disk
        lacks_a_part = has_mirror and self._mirrored.snapshots < len(self._store.state.parts)
        is_stale = self._has_waived() and not (has_mirror or self._does_without)
        must_tell = (lacks_a_part or is_stale) and not self.has_joined
        with contextlib.suppress(TimeoutError, FatalError):
            async with asyncio.timeout(None if must_tell else 2 * MIRROR_EVERY_S):
                incarnation = self._store.state.incarnation
                await self._waive(incarnation if self.has_joined else await join_again())
                if is_stale:
                    await self._records.write([(WAIVERS, 0, b"no")])

    def _has_waived(self) -> bool:
        return self._records.read(WAIVERS, 0) == b"yes"

    @property
    def _does_without(self) -> bool:
        """Only if the job says so, as the state disk is then the only copy."""
        return self._job.disks.prune_unmirrored and not self._files

    async def _waive(self, incarnation: int, is_due: bool = False) -> None:
        """Waives what is new. Steps alone are worth an entry only with `history_mib`, or when due.

        A hospital that does without a mirror waives once in any case, as its consent to `prune`.
        """
        store, before = self._store, self._waived
        now = _Progress(store.checkpointed_steps, 0) if self._does_without else self._mirrored
        has_more_steps = (is_due or self._job.disks.history_mib) and now.steps > before.steps
        will_waive = self._job.disks.history_mib and store.state.batches.left
        is_consent = self._does_without and not will_waive and self._consented_as != incarnation
        if has_more_steps or is_consent or now.snapshots > before.snapshots:
            if self._withdrawn_at == store.state.heard:  # the log would ignore the next withdrawal
                raise StartAgainError("its mirror works again")
            if not self._has_waived():
                await self._records.write([(WAIVERS, 0, b"yes")])
            snapshots = now.snapshots if self._files else None
            waive = Waive(self._hospital, now.steps, snapshots, incarnation)
            await self._home.waive(store.signer.signed(waive))
            self._waived, self._consented_as = now, incarnation

    async def consult(self) -> None:
        """For when the servers cannot help. It returns only if the mirror cannot either.

        The hospital can train without an old snapshot, so it gives up on a copy of one that does
        not read. That copy stays where it is, and the next start tries it again.
        """
        with self._waiting("as the servers have pruned the history that it needs"):
            tries = 0
            while (files := self._sealed) and not await self._synchronise():
                tries = tries + 1 if files.unreadable and self._store.is_rewound else 0
                if tries == _PATIENT_TURNS:
                    return
                await asyncio.sleep(MIRROR_EVERY_S)

    async def checkpoint_before(self, snapshot: int) -> HospitalState | None:
        """The mirror's last. Unless the mirror has that snapshot, no later step is waived.

        A checkpoint that does not read is put off until the next start. The hospital trains on
        meanwhile, but keeps that file and waives nothing, so the way to the part stays open.
        """
        with self._waiting("to make its part of a snapshot again"):
            tries = 0
            while files := self._sealed:
                with contextlib.suppress(OSError):
                    async with self._copying:
                        state, unread = await _last_before(files, snapshot)
                        if not unread or (tries := tries + 1) == _PATIENT_TURNS:
                            self._put_off.setdefault(snapshot, []).extend(unread)
                            return state
                await asyncio.sleep(MIRROR_EVERY_S)
        return None

    def _waiting(self, why: str) -> contextlib.AbstractContextManager[None]:
        """An error in reading may pass, so only a person can give the file up."""

        def words() -> str:
            unreadable = ", ".join(sorted(self._sealed.unreadable)) if self._sealed else ""
            way_out = f". If it can never be read again, delete the file {unreadable} there"
            return f"its mirror, {why}{way_out if unreadable else ''}"

        return self._waits.on(words)

    async def finish(self) -> None:
        """One last copy, so that the mirror has the final snapshot."""
        if not self._files:
            return
        with self._waits.on("its mirror, to copy the final snapshot"):
            if not await self.mend():
                log.warning(
                    "its mirror may lack the final snapshot. Repair the mirror and start this "
                    "hospital again, unless it runs `serve`, which tries again by itself"
                )

    async def mend(self, writes: bool = True) -> bool:
        """Gives the state disk and the mirror what the other has. Returns whether that worked."""
        files = self._sealed
        return not files or await race(self._synchronise(writes), _until_silent(files))

    async def _synchronise(self, writes: bool = True) -> bool:
        """Returns whether the mirror could be reached."""
        if not (files := self._sealed):
            return False
        async with self._copying:
            own, errors = self._records.read("checkpoint", 0), list[OSError]()
            files.unreadable.clear()
            try:
                names = await self._without_lost_time(files, await files.plain.names(), own)
                for name in await self._kept.dropped(names):
                    await files.plain.remove(name)
                    names.remove(name)
                for copies in self._copies:
                    errors += await copies.take_back(files, names)
                lacking = [] if self.has_joined else await self._lacking(files, names, own, errors)
                if writes and not lacking:
                    await self._copy(files, names, own)
                if errors and not lacking:
                    raise errors[0]
            except OSError as error:
                if not self._is_failing:
                    log.warning("cannot use its mirror, and will keep trying: %s", error)
                self._is_failing = True
                return False
            self._is_failing = False
            if lacking:  # under the lock, or `consult` would find nothing lacking, and give up
                await self._records.write(lacking)
                raise StartAgainError(
                    "it has restored missing files of its state folder from its mirror"
                )
        return True

    async def _without_lost_time(
        self, files: SealedFiles, names: list[str], own: bytes | None
    ) -> list[str]:
        """Returns the names of the files that are left. See `rewinds.py`."""
        ours, theirs = rewinds_among(self._kept.stamps()), rewinds_among(names)
        if ours < theirs and own and not self.is_confirmed:
            raise OSError("its state folder is from before `rewind`, so start the hospital again")
        lost = of_the_model(names, self._job_records) if ours > theirs else []
        if {name for _, name in _numbered(_CHECKPOINT, lost)} <= self._written:
            return names
        await files.plain.set_aside(lost, "rewound")
        log.warning("its mirror is from before `rewind`, and is set aside and written again")
        return [name for name in names if name not in lost]

    async def _lacking(
        self, files: SealedFiles, names: list[str], own: bytes | None, errors: list[OSError]
    ) -> list[Row]:
        """The records that the mirror has and the state disk has not. Parts go back at once."""
        rows: list[Row] = []

        async def read(name: str) -> bytes | None:
            """A file that cannot be read holds up no other."""
            try:
                return await files.read(name)
            except OSError as error:
                errors.append(error)
                return None

        state = _decode(own) if own else None
        for heard, name in _numbered(_CHECKPOINT, names):
            if heard > (state.heard if state else 0) and (data := await read(name)):
                state = _decode(data)
        for snapshot, name in _numbered(_SNAPSHOT, names):  # each is a whole checkpoint too
            if not (state and snapshot in state.parts) and (data := await read(name)):
                state = _decode(data)
        for snapshot, digest in state.parts.items() if state else ():
            name = f"snapshot-{snapshot}"
            kept = self._store.checkpoint_at(snapshot)
            is_lacking = name in names and not (kept and kept.parts.get(snapshot) == digest)
            data = await read(name) if is_lacking else None
            if data and _decode(data).parts.get(snapshot) == digest:
                rows.append(("snapshots", snapshot, data))
            name = f"part-{snapshot}"
            is_lacking = name in names and not await self._whole_part(snapshot, digest)
            if is_lacking and (data := await read(name)):
                await self._parts.write(snapshot, data)
        # This comes after every wait, as the hospital may overtake a mirror that is slow to answer.
        if state and state.heard > self._store.most_heard:
            state.forget_scores()  # they were on the state disk too
            # The lost disk may have had a note of waivers, and a finished hospital needs that.
            rows += [("checkpoint", 0, encode(state)), (WAIVERS, 0, b"yes")]
            if own:  # which is old, and may have been kept as its start
                rows += restored_start(state, self._records)
        return rows

    async def _copy(self, files: SealedFiles, names: list[str], own: bytes | None) -> None:
        """The checkpoint goes last, as nothing that lies before it can be made again from it."""
        if not own:  # as after `rewind`, when only its records can take it past pruned history
            await self._record_copies.copy(files)
            return
        state = _decode(own)
        if not state.incarnation and any(n > state.heard for n, _ in _numbered(_CHECKPOINT, names)):
            return  # the log has yet to show that its secret is the one that sealed those
        newest = f"checkpoint-{state.heard}"
        has_checked, lost = self.lost_parts is not None, self.lost_parts or []
        written, self._written = self._written & set(names), set()  # after an error, all again
        for name in newest, *self._in_turn(state):
            if name in written and not await files.read(name):
                written.clear()  # what harmed one may have harmed others
                for copies in self._copies:
                    copies.doubt()
                    await copies.take_back(files, names)
        for copies in self._copies:
            await copies.copy(files)
        unreadable = set[int]()
        for snapshot, digest in state.parts.items():
            name, instead = f"snapshot-{snapshot}", f"part-{snapshot}"
            if name in written or instead in written:
                continue
            if checkpoint := self._store.checkpoint_at(snapshot):
                await files.write(name, encode(checkpoint))
                written.add(name)
            elif part := await self._whole_part(snapshot, digest):  # that one is damaged
                await files.write(instead, part)
                written.add(instead)
            elif snapshot not in lost:
                unreadable.add(snapshot)
        if newest not in written:
            await files.write(newest, own)
        self._written = written | {newest}
        if unreadable and has_checked:
            raise await self._store.doubt(*unreadable)
        if unreadable:  # so an older checkpoint, and the history since, may be the only way to it
            return
        held = _Progress(state.applied, max(state.parts, default=-1) + 1)
        wanted = [name for each in lost for name in self._put_off.get(each, ()) if name in names]
        self._mirrored = held if await self._counts(files) and not wanted else _NOTHING
        for heard, name in _numbered(_CHECKPOINT, names):
            if heard < state.heard and name not in wanted:
                await files.plain.remove(name)

    async def _counts(self, files: SealedFiles) -> bool:
        """Whether the servers may prune what the mirror has."""
        is_shared = (
            not self._job.disks.prune_unmirrored and await files.plain.shares_the_state_disk()
        )
        if is_shared and not self._is_on_state_disk:
            log.warning(
                "its mirror is on the same disk as its state folder, so it lets the servers prune "
                "nothing. Mount the mirror's disk, or set `mirror` to a folder on another disk"
            )
        self._is_on_state_disk = is_shared
        return not is_shared

    async def _whole_part(self, snapshot: int, digest: bytes) -> bytes | None:
        part = await self._parts.read(snapshot)
        return part if part and self._store.digest(part) == digest else None

    def _in_turn(self, state: HospitalState) -> list[str]:
        """One snapshot is read back with each copy, as it may rot."""
        snapshots = sorted(state.parts)
        due = snapshots[next(self._turns) % max(1, len(snapshots)) :][:1]
        return [f"{kind}-{snapshot}" for snapshot in due for kind in ("snapshot", "part")]


async def _last_before(files: SealedFiles, snapshot: int) -> tuple[HospitalState | None, list[str]]:
    """Returns the last checkpoint before a snapshot, and the later ones that did not read."""
    unread = []
    for _, name in _numbered(_CHECKPOINT, await files.plain.names()):
        try:
            data = await files.read(name)
        except OSError:
            unread.append(name)
            continue
        if data and snapshot not in (state := _decode(data)).parts:
            return state, unread
    return None, unread


async def _until_silent(files: SealedFiles) -> bool:
    """A share that is only slow gets all the time that it needs."""
    answers = None
    while answers != files.answers:
        answers = files.answers
        await asyncio.sleep(_PATIENT_TURNS * MIRROR_EVERY_S)
    return False


def of_the_model(names: list[str], job_records: JobRecords | None) -> list[str]:
    """Returns the names of the copies that `rewind` makes false."""
    lost = [name for name in names if name.startswith(("checkpoint-", "snapshot-", "part-"))]
    return [
        *lost,
        *filter(RECORD.fullmatch, names),
        *(job_records.of_the_model(names) if job_records else ()),
    ]


async def has_finished_job(
    files: MirrorFiles, seals: Seals, job_records: JobRecords | None = None
) -> bool:
    """Whether a mirror has the last checkpoint, every part, and the hospital's job records.

    Raises if it cannot be reached.
    """
    names = await files.names()

    async def read(name: str) -> bytes | None:
        with contextlib.suppress(OSError):  # to write it again does no harm
            return await seals.read(files, name) if name in names else None
        return None

    if job_records:
        for name in {*job_records.stamps(), *job_records.among(names)}:
            if await read(name) != (await job_records.read(name) or None):
                return False
    for _, name in _numbered(_CHECKPOINT, names):
        state = _decode(data) if (data := await read(name)) else None
        if state and state.final_version is not None and not state.unfiled:
            copies = ((f"snapshot-{each}", f"part-{each}") for each in state.parts)
            return all([bool(await read(whole) or await read(part)) for whole, part in copies])
    return False


def _numbered(kind: re.Pattern[str], names: list[str]) -> list[tuple[int, str]]:
    """The newest first. A checkpoint's number is that of the facts that it has heard."""
    numbered = ((int(found[1]), found[0]) for found in map(kind.fullmatch, names) if found)
    return sorted(numbered, reverse=True)


def _decode(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)
