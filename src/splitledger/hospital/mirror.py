"""A second copy of a hospital's checkpoint, in another place inside the hospital.

Every few seconds the last checkpoint, and the one at each snapshot, are copied from the state disk
to the mirror. A hospital that starts with less on its state disk than its mirror has copies them
back, and starts again from there. Training never waits for the mirror.

Each copy is sealed with the hospital's secret, so one that is damaged or another's is passed over.
A checkpoint's name says how many facts it has heard, and it is deleted only once a later one is
durable. So no process, however far behind, can take the mirror back.

If the job bounds the servers' history, the hospital then *waives* the steps that the mirror has: it
tells the log that it will never ask to compute them again. That lets the servers prune.
"""

import asyncio
import contextlib
import itertools
import logging
import re
from dataclasses import dataclass

import msgspec

from splitledger.concurrency import Signal, Waits
from splitledger.config.job import Job
from splitledger.config.timing import MIRROR_EVERY_S, NO_NEWS_S
from splitledger.errors import StartAgainError
from splitledger.hospital.home import HomeServer
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Waive, encode
from splitledger.protocol.ports import MirrorFiles, Parts, Records, Row

log = logging.getLogger(__name__)

_CHECKPOINT = re.compile(r"checkpoint-([0-9]{1,18})(\.draft)?")
_SEAL_BYTES = 16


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

    def __post_init__(self) -> None:
        self.has_joined = False  # from then on, only a process that is fenced can be behind
        self._mirrored = self._waived = 0  # steps
        self._written: set[str] = set()  # by this process, and so known to be durable
        self._turns = itertools.count()
        self._copying = asyncio.Lock()
        self._is_failing = False

    async def run(self) -> None:
        store = self._store
        while self._files:
            with self._waits.on("its mirror to answer"):
                while not await self._synchronise():
                    await asyncio.sleep(MIRROR_EVERY_S)
            await asyncio.sleep(MIRROR_EVERY_S)
            store.is_checkpoint_wanted = True
            await self._changed.until(lambda: not store.is_checkpoint_wanted, 2 * NO_NEWS_S)
        await asyncio.Event().wait()

    async def keep_waiving(self) -> None:
        """Without a mirror only if the job says so, as the state disk is then the only copy."""
        disks, store = self._job.disks, self._store
        while True:
            await asyncio.sleep(MIRROR_EVERY_S)
            steps = self._mirrored
            if disks.prune_unmirrored and not self._files:
                steps, store.is_checkpoint_wanted = store.checkpointed_steps, True
            if disks.history_mib and steps > self._waived:
                await self._home.waive(store.signer.signed(Waive(self._hospital, steps)))
                self._waived = steps

    async def consult(self) -> None:
        """For when the servers cannot help. It returns only if the mirror cannot either."""
        with self._waits.on("its mirror, as the servers have pruned the history that it needs"):
            while self._files and not await self._synchronise():
                await asyncio.sleep(MIRROR_EVERY_S)

    async def finish(self) -> None:
        """One last copy, so that the mirror has the final snapshot."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * MIRROR_EVERY_S):
                await self._synchronise()

    async def _synchronise(self) -> bool:
        """Returns whether the mirror could be reached."""
        if not (files := self._files):
            return False
        async with self._copying:
            own = self._records.read("checkpoint", 0)
            try:
                names = await files.names()
                lacking = [] if self.has_joined else await self._lacking(files, names, own)
                if own and not lacking:
                    await self._copy(files, names, own)
            except OSError as error:
                if not self._is_failing:
                    log.warning("cannot use its mirror, and will keep trying: %s", error)
                self._is_failing = True
                return False
            self._is_failing = False
            if lacking:  # under the lock, or `consult` would find nothing lacking, and give up
                await self._records.write(lacking)
                raise StartAgainError(
                    "has restored missing files of its state folder from its mirror"
                )
        return True

    async def _lacking(self, files: MirrorFiles, names: list[str], own: bytes | None) -> list[Row]:
        """The records that the mirror has and the state disk has not. Parts go back at once."""
        rows: list[Row] = []
        state = _decode(own) if own else None
        for heard, name in sorted(_checkpoints(names), reverse=True):
            if heard > (state.heard if state else 0) and (data := await self._read(files, name)):
                state = _decode(data)
                state.forget_scores()  # the scores were on the state disk too
        for snapshot, digest in state.parts.items() if state else ():
            name = f"snapshot-{snapshot}"
            is_lacking = name in names and not self._store.checkpoint_at(snapshot)
            if is_lacking and (data := await self._read(files, name)):
                rows.append(("snapshots", snapshot, data))
            name = f"part-{snapshot}"
            is_lacking = name in names and not await self._whole_part(snapshot, digest)
            if is_lacking and (data := await self._read(files, name)):
                await self._parts.write(snapshot, data)
        # This comes after every wait, as the hospital may overtake a mirror that is slow to answer.
        if state and state.heard > self._store.most_heard:
            rows.append(("checkpoint", 0, encode(state)))
        return rows

    async def _copy(self, files: MirrorFiles, names: list[str], own: bytes) -> None:
        """Snapshots go first, since a checkpoint that is past one cannot make its part again."""
        state = _decode(own)
        newest = f"checkpoint-{state.heard}"
        written, self._written = self._written & set(names), set()  # after an error, all again
        for name in newest, *self._in_turn(state):
            if name in written and not await self._read(files, name):
                written.clear()  # what harmed one may have harmed others
        for snapshot, digest in state.parts.items():
            name, instead = f"snapshot-{snapshot}", f"part-{snapshot}"
            if name in written or instead in written:
                continue
            if checkpoint := self._store.checkpoint_at(snapshot):
                await self._write(files, name, encode(checkpoint))
                written.add(name)
            elif part := await self._whole_part(snapshot, digest):  # that one is damaged
                await self._write(files, instead, part)
                written.add(instead)
        if newest not in written:
            await self._write(files, newest, own)
        self._written = written | {newest}
        self._mirrored = state.applied
        for heard, name in _checkpoints(names):
            if heard < state.heard:
                await files.remove(name)

    async def _whole_part(self, snapshot: int, digest: bytes) -> bytes | None:
        part = await self._parts.read(snapshot)
        return part if part and self._store.digest(part) == digest else None

    def _in_turn(self, state: HospitalState) -> list[str]:
        """One snapshot is read back with each copy, as it is written only once and may rot."""
        snapshots = sorted(state.parts)
        due = snapshots[next(self._turns) % max(1, len(snapshots)) :][:1]
        return [f"{kind}-{snapshot}" for snapshot in due for kind in ("snapshot", "part")]

    async def _write(self, files: MirrorFiles, name: str, data: bytes) -> None:
        await files.write(name, self._seal(name, data) + data)

    async def _read(self, files: MirrorFiles, name: str) -> bytes | None:
        sealed = await files.read(name)
        seal, data = sealed[:_SEAL_BYTES], sealed[_SEAL_BYTES:]
        if seal == self._seal(name, data):
            return data
        log.warning("skips %s in its mirror: that file is damaged, or is not this hospital's", name)
        return None

    def _seal(self, name: str, data: bytes) -> bytes:
        return self._store.digest(encode(("mirror", self._run, self._hospital, name, data)))


def _checkpoints(names: list[str]) -> list[tuple[int, str]]:
    """Each with the number of facts that it has heard."""
    return [(int(found[1]), found[0]) for found in map(_CHECKPOINT.fullmatch, names) if found]


def _decode(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)
