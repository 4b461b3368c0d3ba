"""The other trunk servers: which are alive, and how much of the log they hold.

An entry is *witnessed* once it is on this server's disk and on one other's. Only then may a
hospital hear of it, or anything be deleted because of it. A ledger member that cannot be sure of
its own disk asks the trunk servers how far the log had come, and with two witnesses the answer is
right even if one of them has lost its disk too.
"""

import asyncio
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from splitledger.concurrency import now_s, race
from splitledger.errors import FatalError
from splitledger.protocol.messages import Heartbeat, Witness
from splitledger.protocol.ports import Channel, LinkError, Network
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance

HEARTBEAT_S = 0.5
LIVE_S = 1.5  # a peer that has not answered for this long is not asked for anything
ABSENT_S = 60.0  # after this long, its copies are made again elsewhere
SLOW_S = 1.0  # a peer that takes this long over a write goes to the back of the line
_SHUN_S = 10.0


@dataclass
class _Peer:
    answered_s: float
    said: Heartbeat | None = None
    reachable: bool = False


class Peers:
    def __init__(
        self,
        name: str,
        archive: Archive,
        attendance: Attendance,
        network: Network,
        heartbeat: Callable[[], Heartbeat],
    ) -> None:
        self.name = name
        self._attendance = attendance
        self._roster = archive.state.roster
        self._archive = archive
        self._network = network
        self._heartbeat = heartbeat
        self._peers = {server: _Peer(now_s()) for server in network.servers if server != name}
        self._shunned_until_s: dict[str, float] = {}  # its own disk may be slow too
        self._seen_elsewhere = 0
        self._wanted = 0

    async def run(self) -> None:
        await race(self._seek_witnesses(), self._meet_all())

    def ring(self, start: int | str) -> list[str]:
        """This server and the others that count, in order from a given one."""
        roster = self._roster
        servers = list({**roster.places, self.name: None})
        first = servers.index(start) if isinstance(start, str) else roster.first_for(start)
        ordered = servers[first:] + servers[:first]
        return [server for server in ordered if server == self.name or roster.counts(server)]

    def keepers(self, start: int | str) -> list[str]:
        """The ring without those that are draining: where new copies go."""
        return [server for server in self.ring(start) if not self.is_draining(server)]

    def is_draining(self, server: str) -> bool:
        return self._roster.stage_of(server) == "draining"

    def in_reach(self) -> list[str]:
        """The others that answer, even if the log has yet to name them to this server."""
        return self.live([*self.others(), *self._peers])

    def is_live(self, server: str) -> bool:
        peer = self._peers.get(server)
        if peer is None:
            return server == self.name
        return peer.reachable and now_s() - peer.answered_s < LIVE_S

    @property
    def is_cut_off(self) -> bool:
        """The run has other servers, and none of them answers."""
        return len(self.ring(0)) > 1 and not self.others()

    def is_absent(self, server: str) -> bool:
        return server in self._peers and now_s() - self._peers[server].answered_s > ABSENT_S

    def is_shunned(self, server: str) -> bool:
        return now_s() < self._shunned_until_s.get(server, -math.inf)

    def live(self, servers: Iterable[str]) -> list[str]:
        """Those of `servers` that answer, in the same order but with the slow ones last."""
        return sorted(filter(self.is_live, dict.fromkeys(servers)), key=self.is_shunned)

    def others(self, first: Iterable[str] = ()) -> list[str]:
        return [name for name in self.live([*first, *self.ring(self.name)]) if name != self.name]

    def shun(self, server: str) -> None:
        self._shunned_until_s[server] = now_s() + _SHUN_S

    def loads(self) -> dict[str, float]:
        """Of the other servers that are ready for steps."""
        said = ((name, self._peers[name].said) for name in self.others())
        return {name: heartbeat.load for name, heartbeat in said if heartbeat and heartbeat.ready}

    @property
    def ready(self) -> list[str]:
        """This server and the others that are ready for steps, in the order of the ring."""
        loads = self.loads()
        return [server for server in self.ring(0) if server in loads or server == self.name]

    def archived_on(self, copies: int) -> int:
        """How much of the log is known to be on `copies` disks, or on all if there are fewer."""
        durable = dict.fromkeys(self.ring(0), 0) | {self.name: self._archive.durable}
        for name in self.others():
            if said := self._peers[name].said:
                durable[name] = said.durable
        return min(sorted(durable.values())[-copies:])

    def kept_by_others(self) -> int:
        """How much of the log two other servers that stay have on disk; one, if it is the last."""
        staying = [server for server in self.keepers(0) if server != self.name]
        said = (self._peers[server].said if self.is_live(server) else None for server in staying)
        return min(sorted(each.durable if each else 0 for each in said)[-2:], default=0)

    @property
    def witnessed(self) -> int:
        durable = self._archive.durable
        if self._seen_elsewhere >= durable or self.ring(0) == [self.name]:
            return durable
        return self._seen_elsewhere

    async def until_witnessed(self, position: int, timeout_s: float | None = None) -> bool:
        self._wanted = max(self._wanted, position)
        self._archive.hurry(position)
        return await self._archive.changed.until(lambda: self.witnessed >= position, timeout_s)

    async def answer(self, channel: Channel, message: Heartbeat | Witness) -> None:
        if isinstance(message, Witness):
            self._archive.hurry(message.position)
            await self._archive.changed.until(
                lambda: self._archive.durable >= message.position, SLOW_S
            )
        elif message.address:  # all that this server's own file names may have left
            self._network.learn({channel.peer: message.address})
        await channel.send(self._heartbeat())

    async def _meet_all(self) -> None:
        met = {self.name}
        async with asyncio.TaskGroup() as group:
            while True:
                self._network.learn(self._roster.addresses)
                for server in [server for server in self._network.servers if server not in met]:
                    met.add(server)
                    self._peers.setdefault(server, _Peer(now_s()))
                    group.create_task(self._keep_in_touch(server))
                await asyncio.sleep(HEARTBEAT_S / 2)

    async def _keep_in_touch(self, server: str) -> None:
        while True:
            await self._exchange(server, self._heartbeat())
            await asyncio.sleep(HEARTBEAT_S)

    async def _seek_witnesses(self) -> None:
        """Heartbeats would bring the same news, but a hospital is waiting for it."""
        while True:
            await self._archive.changed.until(lambda: self._wanted > self._seen_elsewhere)
            wanted = self._wanted
            for server in self.others()[:1]:
                await self._exchange(server, Witness(wanted))
                if self._seen_elsewhere < wanted:
                    self.shun(server)
            if self._seen_elsewhere < wanted:
                await asyncio.sleep(0.1)

    async def _exchange(self, server: str, message: Heartbeat | Witness) -> None:
        peer = self._peers[server]
        try:
            async with self._network.dial(server) as channel:
                await channel.send(message)
                peer.said = await channel.receive(Heartbeat)
        except LinkError:
            peer.reachable = False
        else:
            peer.answered_s, peer.reachable = now_s(), True
            self._heed(server, peer.said)

    def _heed(self, server: str, said: Heartbeat) -> None:
        archive = self._archive
        if said.durable <= archive.state.position and said.link != archive.link_at(said.durable):
            raise FatalError(
                f"{server} and {self.name} have read different logs at position {said.durable}. "
                "More disks were lost than the ledger can survive: start a new run from a snapshot."
            )
        self._attendance.heard_of(said.hospitals)
        if said.durable > self._seen_elsewhere and self._roster.counts(server):
            self._seen_elsewhere = said.durable
            archive.changed.notify()
