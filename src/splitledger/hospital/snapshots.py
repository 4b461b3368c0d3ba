"""Makes and stores a hospital's parts of snapshots.

When its feed marks a snapshot, it writes its weights to a file. It then proposes the file's
digest to the ledger until its feed says that the part is filed. Training goes on meanwhile.

Before it files, the hospital waits for the trunk's part. It has its own running statistics of the
trunk measured on that, and settles its bottom and head on it (`learning/settling.py`). Both are
filed with its part, so a complete snapshot has everyone's. Two servers have confirmed both, or else
have both found that the model is not finite (`opinions.py`).

A settlement is in a file of its own before it is filed. Whenever the feed says that one is filed,
the hospital takes it into its state, from that file or by settling again. So every later checkpoint
has the settlement, and the mirror and a rebuild need no rule of their own.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.timing import SCRUB_S
from splitledger.errors import FatalError
from splitledger.hospital.home import HomeServer
from splitledger.hospital.measuring import Measuring
from splitledger.hospital.settling import Settler
from splitledger.hospital.store import CHECKED_AT_START, Store
from splitledger.protocol.entries import TRUNK, DescribedPart, Filed, Marked, Part, SettledPart
from splitledger.protocol.models import HospitalModel, NonFiniteError
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Parts
from splitledger.system.concurrency import Signal, Waits, now_s

log = logging.getLogger(__name__)


@dataclass
class OwnParts:
    _hospital: str
    _files: Parts
    _settlement_files: Parts
    _store: Store
    _home: HomeServer
    _changed: Signal
    _waits: Waits
    _model: HospitalModel
    _measuring: Measuring
    _settler: Settler
    _require_unchanged: Callable[[int], None]  # raises if a study of this batch has changed

    def __post_init__(self) -> None:
        self._unkept: set[int] = set()  # snapshots whose checkpoint is yet to be durable
        self.lost: list[int] = []  # whose parts it could not make again when it started
        self._filing_since_s = math.inf  # the part that it is filing, or filed last

    async def write(self, marked: Marked, to_measure: list[int]) -> None:
        state = self._store.state
        self._unkept.add(marked.snapshot)
        await self._files.write(marked.snapshot, state.states[-1])
        reach("hospital.part-written")
        state.parts[marked.snapshot] = self._store.digest(state.states[-1])
        state.unfiled.append(marked.snapshot)
        if to_measure:
            state.unmeasured[marked.snapshot] = to_measure
        if marked.epochs:
            state.epochs[marked.snapshot] = marked.epochs
            state.unscored.append(marked.snapshot)
        if marked.final:
            state.final_snapshot = marked.snapshot

    def note_kept(self, snapshot: int) -> None:
        """Only now may the part be filed, since that lets the history before it be pruned."""
        self._unkept.remove(snapshot)
        self._changed.notify()

    def note_all_kept(self) -> None:
        """Its state is a checkpoint from the disk again, so all its snapshots are on the disk."""
        self._unkept.clear()

    async def keep_filing(self) -> None:
        state = self._store.state

        def can_file() -> bool:
            if not state.unfiled or (first := state.unfiled[0]) in self._unkept:
                return False
            return first in state.versions or first not in state.unmeasured

        while True:
            await self._changed.until(can_file)
            await self._file(state.unfiled[0])

    async def tell_of_the_end(self) -> None:
        """From the final snapshot on, all is one wait, as each pass may be too short to be said."""
        state = self._store.state

        def awaited() -> str:
            if state.final_version is None:
                return "the trunk servers to store their part of the final snapshot"
            if state.unmeasured:
                return "a trunk server, to settle its model for its snapshots"
            return "its final model to be recorded and scored"

        await self._changed.until(lambda: state.final_snapshot is not None)
        with self._waits.on(awaited):
            await asyncio.Event().wait()

    @property
    def last_filing_s(self) -> float:
        """How long ago this process began to settle and file its latest part, or else 0."""
        return max(0.0, now_s() - self._filing_since_s)

    def note_filed(self, filed: Filed, settlement: bytes | None) -> None:
        state, part = self._store.state, filed.part
        if part.party == TRUNK:
            if part.snapshot in state.parts and filed.version is not None:
                state.versions[part.snapshot] = filed.version
                state.trunks[part.snapshot] = part.digest
        elif part.digest == state.parts[part.snapshot] or self._is_remade(part):
            filed_one = part.settlement if isinstance(part, SettledPart) else None
            if self._is_remade(part) or (
                settlement and self._store.digest(settlement) != filed_one
            ):
                state.remade[part.snapshot] = part.digest
            if settlement:
                state.settlements[part.snapshot] = settlement
            state.unfiled.remove(part.snapshot)
            state.unmeasured.pop(part.snapshot, None)
            if part.statistics:
                state.statistics[part.snapshot] = part.statistics
        else:
            raise FatalError(f"This hospital's weights differ from its snapshot {part.snapshot}.")

    def _is_remade(self, part: Part) -> bool:
        """Whether its own part differs because of a step that was saved wrongly."""
        state = self._store.state
        return state.parted_at is not None and part.digest != state.parts[part.snapshot]

    async def settlement_in(self, part: SettledPart) -> bytes | None:
        """Returns the settlement that the log names, or None if that cannot be made again.

        An earlier release may have filed a wrong one. This then returns the right one, as training
        reads neither.
        """
        snapshot, state = part.snapshot, self._store.state

        def is_logged(settlement: bytes) -> bool:
            return self._store.digest(settlement) == part.settlement

        if (kept := await self._settlement_files.read(snapshot)) and is_logged(kept):
            return kept
        again, batches = None, state.unmeasured.get(snapshot, [])
        if weights := await self.read(snapshot):
            on = state.versions[snapshot] if batches else 0, batches, part.statistics
            with contextlib.suppress(NonFiniteError):
                again = await self._settler.settle_again(
                    weights, *on, is_logged, has_the_link=not state.batches.left
                )
        if not (again and is_logged(again)):
            for batch in batches:
                self._require_unchanged(batch)
        if not again:
            log.warning("cannot settle its model of snapshot %d again", snapshot)
            return None
        if not (is_logged(again) or self._is_remade(part)):
            log.error(
                "the settlement of snapshot %d was filed with a wrong number. The rebuild goes on "
                "with the right one. Evaluate and export that snapshot again.",
                snapshot,
            )
        await self._settlement_files.write(snapshot, again)
        return again

    async def restore(self, snapshot: int) -> bool:
        """Writes a bad part again, if a checkpoint has its weights. Returns whether it is whole."""
        store, expected = self._store, self._store.state.parts[snapshot]
        settlement = store.state.settlements.get(snapshot)
        if settlement and await self._settlement_files.read(snapshot) != settlement:
            await self._settlement_files.write(snapshot, settlement)
        if store.digest(await self._files.read(snapshot) or b"") == expected:
            return True
        log.warning(
            "its part of snapshot %d is missing or damaged, and is being recreated", snapshot
        )
        checkpoint = store.checkpoint_at(snapshot)
        for weights in *(checkpoint.states[-1:] if checkpoint else ()), *store.state.states:
            if store.digest(weights) == expected:
                await self._files.write(snapshot, weights)
                return True
        return False

    async def check(self) -> None:
        """Mends each part that has rotted, or starts the hospital again to make it anew."""
        kept = sorted(self._store.state.parts.keys() - self.lost - self._unkept)
        if damaged := [snapshot for snapshot in kept if not await self.restore(snapshot)]:
            raise await self._store.doubt(*damaged)

    async def keep_checking(self) -> None:
        is_checked = len(self._store.state.parts) <= CHECKED_AT_START
        await asyncio.sleep(SCRUB_S if is_checked else 0)
        while True:
            await self.check()
            await asyncio.sleep(SCRUB_S)

    async def read(self, snapshot: int) -> bytes | None:
        """From the snapshot's checkpoint, or else from its file. None only if it is lost for good.

        An error in reading looks like damage. Starting again outlasts the one and mends the other.
        """
        store, checkpoint = self._store, self._store.checkpoint_at(snapshot)
        part = checkpoint.states[-1] if checkpoint else await self._files.read(snapshot)
        if part and store.digest(part) == store.state.parts[snapshot]:
            return part
        if snapshot not in self.lost:
            raise await store.doubt(snapshot)
        return None

    async def _file(self, snapshot: int) -> None:
        state, model = self._store.state, self._model
        batches, measurement = state.unmeasured.get(snapshot, []), None
        statistics = settled = inputs = None
        self._filing_since_s = now_s()

        def is_filed() -> bool:
            return snapshot not in state.unfiled

        if (batches or model.settles) and (weights := await self.read(snapshot)):
            inputs, version = model.inputs_to_tell(weights), state.versions.get(snapshot, 0)
            try:
                if batches and model.has_trunk_statistics:
                    measurement = self._measuring(weights, version, batches)
                    statistics = await measurement.confirmed()
                if model.settles:
                    # While steps are left, it sends one batch at a time, so they keep their leases.
                    settlement = await self._settler.settle(
                        *(weights, version, batches, measurement),
                        has_the_link=not state.batches.left,
                        is_spread=snapshot == state.final_snapshot and not measurement,
                    )
                    await self._settlement_files.write(snapshot, settlement)
                    settled = self._store.digest(settlement)
            except NonFiniteError:
                log.warning("cannot use snapshot %d, whose outputs are not finite", snapshot)
                statistics = None
        own = snapshot, self._hospital, state.incarnation, state.parts[snapshot], statistics
        part = SettledPart(*own, settlement=settled) if settled else Part(*own)
        if settled and inputs:
            part = DescribedPart(*own, settlement=settled, inputs=inputs)
        part = self._store.signer.signed(part)
        if measurement and statistics:
            await self._home.propose_measured(measurement.using, part, is_filed)
        await self._home.propose(part, is_filed)
