"""How this server enters the run, if it was added, and how it leaves when it is drained.

`protocol/roster.py` says why each takes two moves. Both wait on what can be seen afresh, so a
server that is killed on the way simply begins again.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitledger.config.timing import RETRY_S, USUAL_LEASE_S, timing
from splitledger.protocol.entries import Enlist, Leave
from splitledger.protocol.ports import Blobs
from splitledger.system.concurrency import Waits, now_s, race
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas

_AWAITED_SOUND = "two servers that stay and are not outvoted. Add a server, or reinstate one"


@dataclass
class Lifecycle:
    _archive: Archive
    _peers: Peers
    _reader: LogReader
    _replicas: Replicas
    _has_steps: Callable[[], bool]
    _blobs: Blobs
    _waits: Waits
    _lease_s: float | None  # the job's
    _until_whole: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)

    def __post_init__(self) -> None:
        self._name = self._peers.name
        self._roster = self._archive.state.roster

    async def run(self) -> None:
        while True:
            await self._archive.until(
                lambda: self._roster.stage_of(self._name) in ("added", "draining")
            )
            place = self._roster.places[self._name]
            move = self._enlist if place.stage == "added" else self._leave
            await race(move(place.since), self._until_moved_on(place.since))

    async def _until_moved_on(self, since: int) -> None:
        await self._archive.until(lambda: self._roster.places[self._name].since != since)

    async def _enlist(self, since: int) -> None:
        while True:
            await self._reader.propose(Enlist(self._name))

    async def _leave(self, since: int) -> None:
        await self._until_logged(since)
        with self._waits.on("the remaining servers to copy its replicas"):
            for blob in list(self._blobs.held()):
                await self._replicas.hand_over(blob)
        with self._waits.on("its last steps to end"):
            await self._until_quiet()
        await self._until_whole()  # a disk that was lost meanwhile may have had what it handed over
        while True:
            with self._waits.on(_AWAITED_SOUND):
                await self._archive.until(
                    lambda: self._roster.keeps_its_checks_without(self._name, "serving")
                )
            await self._reader.propose(Leave(self._name, since))

    async def _until_logged(self, position: int) -> None:
        """The ledger may have trimmed entries because this server had them."""
        with self._waits.on("the other trunk servers to have the log on disk"):
            while self._peers.kept_by_others() < position:
                await asyncio.sleep(RETRY_S)

    async def _until_quiet(self) -> None:
        """Long enough for every hospital in touch to have heard that this server takes no more.

        A step that outlasts the usual lease is refused, so no hospital can hold this up.
        """
        began_s = busy_s = now_s()
        while now_s() - busy_s < timing().silence_s and now_s() - began_s < timing().silence_s + (
            self._lease_s or USUAL_LEASE_S
        ):
            await asyncio.sleep(RETRY_S)
            if self._has_steps():
                busy_s = now_s()
