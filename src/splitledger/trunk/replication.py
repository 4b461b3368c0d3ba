"""When an entry of the log may be relied on.

An entry is *replicated* once it is on this server's disk and on one other's. Only then may a
hospital hear of it, or anything be deleted because of it. A ledger member that cannot be sure of
its own disk asks the trunk servers how far the log had come (`high_water_mark.py`), and with two
replicas the answer is right even if one of them has lost its disk too.

Heartbeats say how much of the log each server has on disk, so every entry is soon replicated by
itself. When somebody is waiting, this server asks another to write the entry at once.
"""

import asyncio
from dataclasses import dataclass

from splitledger.concurrency import Signal
from splitledger.protocol.messages import Replicate
from splitledger.protocol.ports import Channel
from splitledger.trunk.archive import Archive
from splitledger.trunk.peers import SLOW_S, Peers

REPLICATION_GROUP = 8  # so many servers ask the same peer, so that one of its writes serves several
_NEXT_PEER_S = 0.25  # how long one may take before the next is asked as well


@dataclass
class Replication:
    _archive: Archive
    _peers: Peers

    def __post_init__(self) -> None:
        self._wanted = 0  # the furthest position that anybody has waited for
        self._wanted_more = Signal()
        self._being_asked: set[str] = set()

    @property
    def replicated(self) -> int:
        """The position up to which the log is replicated."""
        durable, confirmed = self._archive.durable, self._peers.confirmed
        return durable if confirmed >= durable or self._peers.is_alone else confirmed

    async def until_replicated(self, position: int, timeout_s: float | None = None) -> bool:
        self._wanted = max(self._wanted, position)
        self._wanted_more.notify()
        self._archive.hurry(position)
        return await self._archive.changed.until(lambda: self.replicated >= position, timeout_s)

    async def answer(self, channel: Channel, request: Replicate) -> None:
        archive = self._archive
        archive.hurry(request.position)
        await archive.changed.until(lambda: archive.durable >= request.position, SLOW_S)
        await channel.send(self._peers.heartbeat([], {}))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as requests:
            while True:
                await self._wanted_more.until(lambda: self._wanted > self._peers.confirmed)
                if server := self._next_to_ask():
                    self._being_asked.add(server)
                    asking = requests.create_task(self._ask(server, self._wanted))
                    await asyncio.wait([asking], timeout=_NEXT_PEER_S)
                else:
                    await asyncio.sleep(0.05)

    def _next_to_ask(self) -> str | None:
        name, ring = self._peers.name, self._peers.live_ring
        first = ring.index(name) // REPLICATION_GROUP * REPLICATION_GROUP + 1
        in_line = self._peers.live(ring[first:] + ring[:first])
        return next((s for s in in_line if s != name and s not in self._being_asked), None)

    async def _ask(self, server: str, position: int) -> None:
        await self._peers.exchange(server, Replicate(position))
        if self._peers.durable_on(server) < position:
            self._peers.suspect(server)
            await asyncio.sleep(0.1)
        self._being_asked.remove(server)
