"""The other trunk servers: which are alive, and how much of the log they hold.

A server exchanges heartbeats with its two neighbours in the ring and with two *hubs*, which tell it
what they have heard from the rest. It calls any other server itself only when there is doubt: it
has no fresh news of it, or has found it slow or out of reach. So hubs are not elected, and the loss
of both costs only some more heartbeats.

An entry is *witnessed* once it is on this server's disk and on one other's. Only then may a
hospital hear of it, or anything be deleted because of it. A ledger member that cannot be sure of
its own disk asks the trunk servers how far the log had come, and with two witnesses the answer is
right even if one of them has lost its disk too.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from splitledger.concurrency import Signal, now_s, race
from splitledger.errors import FatalError
from splitledger.protocol.messages import Health, Heartbeat, Memo, Witness
from splitledger.protocol.ports import Channel, LinkError, Network
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance

HEARTBEAT_S = 0.5
DOUBT_S = 1.1  # news by way of a hub is two heartbeats old at most
LIVE_S = 1.5  # a peer that has not been heard of for this long is not asked for anything
ABSENT_S = 60.0  # after this long, its copies are made again elsewhere
SLOW_S = 1.0  # a peer that takes this long over a write goes to the back of the line
WITNESS_GROUP = 8  # so many servers ask the same witness, so that one of its writes serves several
_NEXT_WITNESS_S = 0.25
_SHUN_S = 10.0
_REVIEW_S = HEARTBEAT_S / 4


@dataclass
class _Peer:
    heard_s: float  # when it said `health`, to this server or to a hub
    health: Health | None = None
    first_hand_s: float = -math.inf
    reachable: bool = False  # it answered when this server last called it
    called_s: float = -math.inf  # for a heartbeat; infinite while that lasts
    is_witnessing: bool = False


class Peers:
    def __init__(
        self,
        name: str,
        archive: Archive,
        attendance: Attendance,
        network: Network,
        health: Callable[[], Health],
    ) -> None:
        self.name = name
        self.ready: list[str] = []  # for steps, in the order of the ring. It may name this server.
        # What heartbeats have told, for a server that has lost its log and has an old node file.
        self.added_servers: dict[str, str] = {}
        self.moved_members: dict[str, None] = {}
        self._attendance = attendance
        self._roster = archive.state.roster
        self._archive = archive
        self._network = network
        self._health = health
        self._calls = asyncio.TaskGroup()
        self._peers: dict[str, _Peer] = {}  # also those that do not count
        self._live = {name}
        self._live_ring = [name]
        self._answered_s = -math.inf  # by any peer
        self._shunned_until_s: dict[str, float] = {}  # its own disk may be slow too
        self._seen_elsewhere = 0
        self._wanted = 0
        self._needed = Signal()

    async def run(self) -> None:
        async with self._calls:
            await race(self._seek_witnesses(), self._keep_in_touch())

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
        return server in self._live

    @property
    def is_cut_off(self) -> bool:
        """The run has other servers, and none of them answers."""
        return len(self._live_ring) == 1 and len(self.ring(0)) > 1

    def is_absent(self, server: str) -> bool:
        return server in self._peers and now_s() - self._peers[server].heard_s > ABSENT_S

    def is_shunned(self, server: str) -> bool:
        return server in self._shunned_until_s

    def live(self, servers: Iterable[str]) -> list[str]:
        """Those of `servers` that answer, in the same order but with the slow ones last."""
        return sorted(filter(self.is_live, dict.fromkeys(servers)), key=self.is_shunned)

    def others(self, first: Iterable[str] = ()) -> list[str]:
        return [name for name in self.live([*first, *self.ring(self.name)]) if name != self.name]

    def shun(self, server: str) -> None:
        self._shunned_until_s[server] = now_s() + _SHUN_S

    def loads(self) -> dict[str, float]:
        """Of the other servers that are ready for steps."""
        others = ((name, self._peers[name].health) for name in self.ready if name != self.name)
        return {name: health.load for name, health in others if health}

    def archived_on(self, copies: int) -> int:
        """How much of the log is known to be on `copies` disks, or on all if there are fewer."""
        durable = dict.fromkeys(self.ring(0), 0) | {self.name: self._archive.durable}
        for name in self.others():
            if health := self._peers[name].health:
                durable[name] = health.durable
        return min(sorted(durable.values())[-copies:])

    def kept_by_others(self) -> int:
        """How much of the log two other servers that stay have on disk; one, if it is the last."""
        staying = [server for server in self.keepers(0) if server != self.name]
        said = (self._peers[server].health if self.is_live(server) else None for server in staying)
        return min(sorted(each.durable if each else 0 for each in said)[-2:], default=0)

    @property
    def witnessed(self) -> int:
        durable = self._archive.durable
        if self._seen_elsewhere >= durable or self._is_alone():
            return durable
        return self._seen_elsewhere

    def _is_alone(self) -> bool:
        return len(self._live_ring) == 1 and self.ring(0) == [self.name]

    async def until_witnessed(self, position: int, timeout_s: float | None = None) -> bool:
        self._wanted = max(self._wanted, position)
        self._needed.notify()
        self._archive.hurry(position)
        return await self._archive.changed.until(lambda: self.witnessed >= position, timeout_s)

    async def answer(self, channel: Channel, message: Heartbeat | Witness) -> None:
        if isinstance(message, Witness):
            self._archive.hurry(message.position)
            await self._archive.changed.until(
                lambda: self._archive.durable >= message.position, SLOW_S
            )
            return await channel.send(self._heartbeat({}, {}))
        if message.address:  # all that this server's own file names may have left
            self.added_servers[channel.peer] = message.address
            self._network.learn(self.added_servers)
        self._note(channel.peer, message)
        self._attendance.told_of(message.hospitals)
        if self.name not in self._hubs():
            return await channel.send(self._heartbeat(self._attendance.lately_here(), {}))
        hospitals = self._attendance.next_page(channel.peer)
        return await channel.send(self._heartbeat(hospitals, self._hearsay()))

    def _heartbeat(
        self, hospitals: dict[str, Memo], servers: dict[str, tuple[float, Health]]
    ) -> Heartbeat:
        own = self._health()
        link = self._archive.link_at(own.durable)
        place = self._roster.places.get(self.name)
        address = place.address if place else None
        members = tuple(move.client for move in self._archive.state.moves.values())
        return Heartbeat(
            own.durable, link, own.ready, own.load, hospitals, servers, address, members
        )

    def _hearsay(self) -> dict[str, tuple[float, Health]]:
        at_s = now_s()
        return {
            name: (at_s - peer.first_hand_s, peer.health)
            for name, peer in self._peers.items()
            if peer.health and peer.reachable and at_s - peer.first_hand_s < LIVE_S
        }

    def _hubs(self) -> list[str]:
        """Not the first of the ring, which begins as the closer, nor the last, the scribe."""
        return self._live_ring[-3:-1]

    def _close(self) -> list[str]:
        """Those that it calls in turn. The hubs lie apart, so that their news is the fresher."""
        live, hubs = self._live_ring, self._hubs() or [self.name]
        place = live.index(self.name)
        return [hubs[0], live[place - 1], hubs[-1], live[(place + 1) % len(live)]]

    async def _keep_in_touch(self) -> None:
        for turn in itertools.count():
            self._network.learn(self._roster.addresses)
            for server in self._network.servers:
                if server != self.name and server not in self._peers:
                    self._peers[server] = _Peer(now_s())
            self._review()
            at_s, close = now_s(), self._close()
            for server, peer in self._peers.items():
                is_doubted = not self.is_live(server) or at_s - peer.heard_s > DOUBT_S
                is_wanted = (
                    server == close[turn % len(close)] or is_doubted or self.is_shunned(server)
                )
                if is_wanted and at_s - peer.called_s >= HEARTBEAT_S - _REVIEW_S:
                    peer.called_s = math.inf
                    self._calls.create_task(self._call(server))
            await asyncio.sleep(_REVIEW_S)

    def _review(self) -> None:
        """Works out who is live and ready, which is asked far more often than it changes."""
        at_s, healths = now_s(), {self.name: self._health()}
        if at_s - self._answered_s < LIVE_S:  # or else it only hears of the others
            for server, peer in self._peers.items():
                if peer.health and peer.reachable and at_s - peer.heard_s < LIVE_S:
                    healths[server] = peer.health
        self._live = set(healths)
        self._live_ring = [server for server in self.ring(0) if server in healths]
        ready = [server for server in self._live_ring if healths[server].ready]
        self._shunned_until_s = {s: end for s, end in self._shunned_until_s.items() if at_s < end}
        if ready != self.ready:
            self.ready = ready
            self._archive.changed.notify()

    async def _call(self, server: str) -> None:
        called_s = now_s()
        await self._exchange(server, self._heartbeat(self._attendance.lately_here(), {}))
        self._peers[server].called_s = called_s

    async def _seek_witnesses(self) -> None:
        """Heartbeats would bring the same news, but a hospital is waiting for it."""
        while True:
            await self._needed.until(lambda: self._wanted > self._seen_elsewhere)
            live = self._live_ring
            first = live.index(self.name) // WITNESS_GROUP * WITNESS_GROUP + 1
            others = (name for name in self.live(live[first:] + live[:first]) if name != self.name)
            if server := next((s for s in others if not self._peers[s].is_witnessing), None):
                self._peers[server].is_witnessing = True
                asking = self._calls.create_task(self._ask_to_witness(server, self._wanted))
                await asyncio.wait([asking], timeout=_NEXT_WITNESS_S)
            else:
                await asyncio.sleep(0.05)

    async def _ask_to_witness(self, server: str, position: int) -> None:
        await self._exchange(server, Witness(position))
        health = self._peers[server].health
        if not health or health.durable < position:
            self.shun(server)
            await asyncio.sleep(0.1)
        self._peers[server].is_witnessing = False

    async def _exchange(self, server: str, message: Heartbeat | Witness) -> None:
        peer = self._peers[server]
        try:
            async with self._network.dial(server) as channel:
                await channel.send(message)
                said = await channel.receive(Heartbeat)
        except LinkError:
            peer.reachable = False
        else:
            self._answered_s, peer.reachable = now_s(), True
            self._heed(server, said)
        if peer.reachable != self.is_live(server):
            self._review()

    def _note(self, server: str, said: Heartbeat) -> None:
        self.moved_members |= dict.fromkeys(said.members)
        if peer := self._peers.get(server):
            peer.heard_s = peer.first_hand_s = now_s()
            peer.health = Health(said.durable, said.ready, said.load)

    def _heed(self, server: str, said: Heartbeat) -> None:
        """Only a peer's own answer makes it a witness."""
        archive, at_s = self._archive, now_s()
        if said.durable <= archive.state.position and said.link != archive.link_at(said.durable):
            raise FatalError(
                f"{server} and {self.name} have read different logs at position {said.durable}. "
                "More disks were lost than the ledger can survive: start a new run from a snapshot."
            )
        self._note(server, said)
        self._attendance.heard_of(said.hospitals)
        for name, (age_s, health) in said.servers.items():
            if (peer := self._peers.get(name)) and at_s - age_s > peer.heard_s:
                peer.heard_s, peer.health = at_s - age_s, health
        if said.durable > self._seen_elsewhere and self._roster.counts(server):
            self._seen_elsewhere = said.durable
            archive.changed.notify()
