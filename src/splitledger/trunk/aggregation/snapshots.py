"""Stores the trunk's part of each snapshot: first on the coordinator, and then on every server."""

import logging
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from splitledger.errors import FatalError
from splitledger.protocol.entries import TRUNK, Part, SpoiltPart
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Parts
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.steps import Blob
from splitledger.system.concurrency import Signal, race
from splitledger.trunk.aggregation.states import OtherBitsError
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.replicas.placement import Replicas

log = logging.getLogger(__name__)

Confirmed = Callable[[int], Awaitable[tuple[Blob, Buffer]]]  # of a version: see `part_checks.py`


@dataclass
class Snapshots:
    _log: LogView
    _reader: LogReader
    _replicas: Replicas
    _compute_state: Callable[[int], Coroutine[Any, Any, Buffer]]  # of a version
    _parts: Parts
    _stamp_of: Callable[[int], object] = lambda _: None  # a part's file: see `storage/stamps.py`

    def __post_init__(self) -> None:
        self.held = 0  # how many snapshots' parts are on this server's disk
        self._damaged = Signal()
        self._stamps: dict[int, object] = {}  # as each part was last written or read

    async def keep_holding(self) -> None:
        snapshots = self._log.state.snapshots

        def is_due() -> bool:
            return self.held < len(snapshots) and bool(snapshots[self.held].trunk_blob)

        while await race(self._log.until(is_due), self._damaged.until(is_due)):
            await self._hold(number := self.held, snapshots[number])
            if self.held == number:  # or an earlier part has meanwhile been found damaged
                self.held += 1

    async def scrub(self, only_changed: bool = False) -> None:
        for number, snapshot in enumerate(self._log.state.snapshots[: self.held]):
            if only_changed and self._stamp_of(number) == self._stamps.get(number):
                continue
            if not await self._has(number, snapshot):
                self.held = min(self.held, number)
                self._damaged.notify()
                break

    async def _has(self, number: int, snapshot: Snapshot) -> bool:
        stamp, part = self._stamp_of(number), await self._parts.read(number)
        if is_whole := await digest_by_chunks(part or b"") == snapshot.parts[TRUNK]:
            self._stamps[number] = stamp
        return is_whole

    async def keep_filing(self, model: TrunkModel, confirmed: Confirmed) -> None:
        """On the coordinator."""
        given_up: set[int] = set()

        def unfiled() -> list[tuple[int, Snapshot]]:
            snapshots = enumerate(self._log.state.snapshots)
            return [
                (n, each)
                for n, each in snapshots
                if each.version is not None and not each.trunk_blob and n not in given_up
            ]

        while await self._log.until(unfiled):
            # Once another server has filed a part, what it is made from may be pruned.
            number, snapshot = unfiled()[0]
            try:
                filing = self._file(number, snapshot, model, confirmed)
                await race(filing, self._until_filed(snapshot))
            except OtherBitsError as error:  # which would end one coordinator after another
                log.error("cannot complete snapshot %d. Take another. %s", number, error)
                given_up.add(number)

    async def _until_filed(self, snapshot: Snapshot) -> None:
        await self._log.until(lambda: snapshot.trunk_blob)

    async def _file(
        self, number: int, snapshot: Snapshot, model: TrunkModel, confirmed: Confirmed
    ) -> None:
        assert snapshot.version is not None
        blob, trunk = await confirmed(snapshot.version)
        await self._replicas.keep_for_good(blob, trunk)
        reach("trunk.part-recorded")
        kind = SpoiltPart if model.is_spoilt(trunk) else Part
        while not snapshot.trunk_blob:
            await self._reader.propose(kind(number, TRUNK, 0, blob.digest))

    async def _hold(self, number: int, snapshot: Snapshot) -> None:
        blob = snapshot.trunk_blob
        assert blob is not None and snapshot.version is not None
        if await self._has(number, snapshot):
            return
        try:
            trunk = await self._replicas.fetch(blob) or await race(
                self._compute_state(snapshot.version), self._replicas.until_fetched(blob)
            )
        except OtherBitsError as error:
            log.error("can only copy the trunk of snapshot %d. %s", number, error)
            trunk = await self._replicas.until_fetched(blob)
        if await digest_by_chunks(trunk) != blob.digest:
            raise FatalError(
                f"This server computes the trunk of snapshot {number} differently from the server "
                "that stored the snapshot. Check this machine's memory, processor and PyTorch "
                "version."
            )
        await self._parts.write(number, trunk)
        self._stamps[number] = self._stamp_of(number)
