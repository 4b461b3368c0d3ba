"""Takes each `Save` and `Seal` to the ledger, in one write with many others.

Every write to the ledger wakes every server. So a server hands its Saves to the *scribe*, the last
in the ring that is ready, which writes all that it has been given as one `GroupCommit`, every so
often.

The scribe decides nothing, and is not elected: it is only a part of a proposal's way to the ledger.
Servers may disagree on who it is. One whose Save does not appear soon turns to the next in line,
and then writes its own group commits.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.concurrency import Signal, now_s
from splitledger.protocol.entries import GroupCommit, Save, Seal
from splitledger.protocol.messages import HandIn
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DeclinedError, LinkError, Network
from splitledger.trunk.archive import Archive
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.peers import Peers

EVERY_S_A_SERVER = 0.001  # the more servers a write wakes, the longer the scribe collects for it
LONGEST_EVERY_S = 0.05
PATIENCE_S = 0.4
MOST_SAVES = 256  # in a group commit
_AVOID_S = 3.0  # by then a scribe that has failed is no longer listed as ready
_IN_LINE = 2  # how many servers are tried as scribe before a server writes its own group commits


@dataclass
class Scribe:
    _archive: Archive
    _peers: Peers
    _log_reader: LogReader
    _network: Network

    def __post_init__(self) -> None:
        self._handed: dict[Save | Seal, None] = {}
        self._given = Signal()
        self._failed_s: dict[str, float] = {}  # when each server last let this one down as scribe

    async def run(self) -> None:
        while True:
            await self._given.until(lambda: self._handed)
            every_s = min(LONGEST_EVERY_S, EVERY_S_A_SERVER * len(self._peers.ring(0)))
            began_s = now_s()
            await self._write()
            await asyncio.sleep(began_s + every_s - now_s())

    @property
    def _current(self) -> str:
        line = self._peers.ready[-_IN_LINE:]
        trusted = [s for s in line if now_s() - self._failed_s.get(s, -math.inf) > _AVOID_S]
        return trusted[-1] if trusted else self._peers.name

    async def propose(self, entry: Save | Seal, is_settled: Callable[[], object]) -> None:
        """One attempt, of which the state says how it went. It may also land at any later time."""
        scribe = self._current
        try:
            async with asyncio.timeout(PATIENCE_S):
                if scribe == self._peers.name:
                    self._keep(entry)
                else:
                    async with self._network.dial(scribe) as channel:
                        await channel.send(HandIn(entry))
                reach("trunk.proposed")
                await self._archive.changed.until(is_settled)
        except (LinkError, TimeoutError):
            self._failed_s[scribe] = now_s()

    def take(self, granter: str, handed: HandIn) -> None:
        if isinstance(handed.entry, Save) and handed.entry.server != granter:
            raise DeclinedError("forbidden")
        self._keep(handed.entry)

    def _keep(self, entry: Save | Seal) -> None:
        self._handed[entry] = None
        self._given.notify()

    async def _write(self) -> None:
        taken = tuple(self._handed)[:MOST_SAVES]
        for entry in taken:
            del self._handed[entry]
        await self._log_reader.append(GroupCommit(taken))
