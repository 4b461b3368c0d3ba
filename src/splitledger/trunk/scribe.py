"""Takes each `Save` to the ledger, in one write with many others.

Every write to the ledger wakes every server. So a server hands its Saves to the *scribe*, the last
in the ring that is ready, which writes all that it has been given as one `Bundle`, every so often.

The scribe decides nothing, and is not elected: it is only a part of a proposal's way to the ledger.
Servers may disagree on who it is. One whose Save does not appear soon turns to the next in line,
and then writes its own bundles.
"""

import asyncio
import collections
import contextlib
import math
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.concurrency import Signal, now_s, race
from splitledger.protocol.entries import Bundle, Save
from splitledger.protocol.messages import HandIn
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DeclinedError, LinkError, Network
from splitledger.trunk.archive import Archive
from splitledger.trunk.follower import Follower
from splitledger.trunk.peers import Peers

EVERY_S_A_SERVER = 0.001  # the more servers a write wakes, the longer the scribe collects for it
LONGEST_EVERY_S = 0.05
PATIENCE_S = 0.4
MOST_SAVES = 256  # in a bundle
_AVOID_S = 3.0  # by then a scribe that has failed is no longer listed as ready
_IN_LINE = 2  # how many servers are tried as scribe before a server writes its own bundles
_AWAKE_EVERY_S = 0.1


class _Handed(NamedTuple):
    save: Save
    expires_s: float


@dataclass
class Scribe:
    _archive: Archive
    _peers: Peers
    _follower: Follower
    _network: Network

    def __post_init__(self) -> None:
        self._state = self._archive.state
        self._handed: dict[str, _Handed] = {}  # by hospital, which has one step at its cursor
        self._given = Signal()
        self._failed_s: dict[str, float] = {}  # when each server last let this one down as scribe
        self._awake_s = collections.deque([now_s()], maxlen=3)  # the last few times that it ran

    async def run(self) -> None:
        await race(self._keep_writing(), self._note_being_awake())

    async def _note_being_awake(self) -> None:
        while True:
            self._awake_s.append(now_s())
            await asyncio.sleep(_AWAKE_EVERY_S)

    async def _keep_writing(self) -> None:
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

    async def propose(self, save: Save, expires_s: float) -> None:
        """One attempt, of which the state says how it went. It may also land at any later time."""
        scribe = self._current
        try:
            async with asyncio.timeout(PATIENCE_S):
                if scribe == self._peers.name:
                    self._keep(save, expires_s)
                else:
                    async with self._network.dial(scribe) as channel:
                        if (left_s := expires_s - now_s()) <= 0:
                            return
                        await channel.send(HandIn(save, left_s))
                reach("trunk.proposed")
                await self._archive.changed.until(lambda: self._state.is_over(save.step.id))
        except (LinkError, TimeoutError):
            self._failed_s[scribe] = now_s()

    def take(self, granter: str, handed: HandIn) -> None:
        if handed.save.server != granter:
            raise DeclinedError("forbidden")
        # The time left is counted from a moment when this server was last running, not from now:
        # if it was paused, the Save has lain in its socket meanwhile.
        self._keep(handed.save, self._awake_s[0] + handed.lease_left_s)

    def _keep(self, save: Save, expires_s: float) -> None:
        if not self._state.is_over(save.step.id):
            self._handed[save.step.id.hospital] = _Handed(save, expires_s)
            self._given.notify()

    async def _write(self) -> None:
        taken = [self._handed.pop(hospital) for hospital in list(self._handed)[:MOST_SAVES]]
        at_s, is_over = now_s(), self._state.is_over
        if due := [h for h in taken if at_s < h.expires_s and not is_over(h.save.step.id)]:
            # The ledger's client tries one member after another, which must end with the leases.
            until_s = min(handed.expires_s for handed in due)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(until_s):
                    await self._follower.append(Bundle(tuple(h.save for h in due)), until_s)
