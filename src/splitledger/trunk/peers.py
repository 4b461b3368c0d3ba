"""The other trunk servers: which are alive, and how much of the log they hold.

The *ring* is the servers in the order of their numbers, with the first following the last.

A server exchanges heartbeats with its two neighbours in the ring and with two *hubs*, which tell it
what they have heard from the rest. It calls any other server itself only when there is doubt: it
has no fresh news of it, or has found it slow or out of reach. So hubs are not elected, and the loss
of both costs only some more heartbeats.

A server that has lately been slow is *suspected*: it still counts, but is asked last.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from splitledger.concurrency import now_s
from splitledger.errors import FatalError
from splitledger.protocol.messages import Health, Heartbeat, Replicate
from splitledger.protocol.ports import Channel, LinkError, Network
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance

HEARTBEAT_S = 0.5
DOUBT_S = 1.1  # news by way of a hub is two heartbeats old at most
LIVE_S = 1.5  # a peer that has not been heard of for this long is not asked for anything
ABSENT_S = 60.0  # after this long, its replicas are made again elsewhere
SLOW_S = 1.0  # a peer that takes this long over a write goes to the back of the line
_SUSPECT_S = 10.0
_REVIEW_S = HEARTBEAT_S / 4


@dataclass
class _Peer:
    heard_s: float  # when it said `health`, to this server or to a hub
    health: Health | None = None
    first_hand_s: float = -math.inf
    reachable: bool = False  # it answered when this server last called it
    called_s: float = -math.inf  # for a heartbeat; infinite while that lasts


@dataclass
class Peers:
    name: str
    _archive: Archive
    _attendance: Attendance
    _network: Network
    own_health: Callable[[], Health]

    def __post_init__(self) -> None:
        self.ready: list[str] = []  # for steps, in the order of the ring. It may name this server.
        self.live_ring = [self.name]
        self.confirmed = 0  # the most of the log that another server has itself said is on its disk
        # What heartbeats have told, for a server that has lost its log and has an old node file.
        self.added_servers: dict[str, str] = {}
        self.moved_members: dict[str, None] = {}
        self._roster = self._archive.state.roster
        self._peers: dict[str, _Peer] = {}  # also those that do not count
        self._live = {self.name}
        self._answered_s = -math.inf  # by any peer
        self._suspected_until_s: dict[str, float] = {}  # its own disk may be slow too

    async def run(self) -> None:
        async with asyncio.TaskGroup() as calls:
            for turn in itertools.count():
                self._learn_of_servers()
                self._review()
                for server in self._due_for_a_call(turn):
                    self._peers[server].called_s = math.inf
                    calls.create_task(self._call(server))
                await asyncio.sleep(_REVIEW_S)

    def ring(self, start: int | str) -> list[str]:
        """This server and the others that count, in order from a name or from a blob's number."""
        roster = self._roster
        servers = list({**roster.places, self.name: None})
        first = servers.index(start) if isinstance(start, str) else roster.first_for(start)
        ordered = servers[first:] + servers[:first]
        return [server for server in ordered if server == self.name or roster.counts(server)]

    def keepers(self, start: int | str) -> list[str]:
        """The ring without those that are draining: where new replicas go."""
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
        return len(self.live_ring) == 1 and len(self.ring(0)) > 1

    @property
    def is_alone(self) -> bool:
        """The run has no other server."""
        return len(self.live_ring) == 1 and self.ring(0) == [self.name]

    def is_absent(self, server: str) -> bool:
        return server in self._peers and now_s() - self._peers[server].heard_s > ABSENT_S

    def is_suspected(self, server: str) -> bool:
        return server in self._suspected_until_s

    def live(self, servers: Iterable[str]) -> list[str]:
        """Those of `servers` that answer, in the same order but with the slow ones last."""
        return sorted(filter(self.is_live, dict.fromkeys(servers)), key=self.is_suspected)

    def others(self, first: Iterable[str] = ()) -> list[str]:
        """The other servers that answer, beginning with those in `first`."""
        return [name for name in self.live([*first, *self.ring(self.name)]) if name != self.name]

    def suspect(self, server: str) -> None:
        self._suspected_until_s[server] = now_s() + _SUSPECT_S

    def loads(self) -> dict[str, float]:
        """Of the other servers that are ready for steps."""
        others = ((name, self._peers[name].health) for name in self.ready if name != self.name)
        return {name: health.load for name, health in others if health}

    def durable_on(self, server: str) -> int:
        """How much of the log another server last said was on its disk."""
        peer = self._peers.get(server)
        return peer.health.durable if peer and peer.health else 0

    def archived_on(self, replicas: int) -> int:
        """How much of the log is known to be on `replicas` disks, or on all if there are fewer."""
        durable = [self._archive.durable, *self._durable_on_others(self.ring(0))]
        return min(sorted(durable)[-replicas:])

    def kept_by_others(self) -> int:
        """How much of the log two other servers that stay have on disk; one, if it is the last."""
        return min(sorted(self._durable_on_others(self.keepers(0)))[-2:], default=0)

    def _durable_on_others(self, servers: list[str]) -> list[int]:
        others = (server for server in servers if server != self.name)
        return [self.durable_on(server) if self.is_live(server) else 0 for server in others]

    async def answer(self, channel: Channel, message: Heartbeat) -> None:
        if message.address:  # all that this server's own file names may have left
            self.added_servers[channel.peer] = message.address
            self._network.learn(self.added_servers)
        self._note(channel.peer, message)
        self._attendance.told_of(message.hospitals)
        if self.name in self._hubs():
            heartbeat = self.heartbeat(self._attendance.lately_told(), self._hearsay())
        else:
            heartbeat = self.heartbeat(self._attendance.lately_here(), {})
        await channel.send(heartbeat)

    def heartbeat(
        self, hospitals: list[str], servers: dict[str, tuple[float, Health]]
    ) -> Heartbeat:
        own = self.own_health()
        chain_hash = self._archive.chain_hash_at(own.durable)
        place = self._roster.places.get(self.name)
        address = place.address if place else None
        members = tuple(move.client for move in self._archive.state.moves.values())
        return Heartbeat(
            own.durable, chain_hash, own.ready, own.load, hospitals, servers, address, members
        )

    def _hearsay(self) -> dict[str, tuple[float, Health]]:
        at_s = now_s()
        return {
            name: (at_s - peer.first_hand_s, peer.health)
            for name, peer in self._peers.items()
            if peer.health and peer.reachable and at_s - peer.first_hand_s < LIVE_S
        }

    def _hubs(self) -> list[str]:
        """Not the first of the ring, which begins as the aggregator, nor the last, the scribe."""
        return self.live_ring[-3:-1]

    def _regulars(self) -> list[str]:
        """The hubs and the neighbours, which it calls in turn: so a hub at every other turn."""
        live, hubs = self.live_ring, self._hubs() or [self.name]
        place = live.index(self.name)
        return [hubs[0], live[place - 1], hubs[-1], live[(place + 1) % len(live)]]

    def _learn_of_servers(self) -> None:
        self._network.learn(self._roster.addresses)
        for server in self._network.servers:
            if server != self.name and server not in self._peers:
                self._peers[server] = _Peer(now_s())

    def _due_for_a_call(self, turn: int) -> Iterator[str]:
        at_s, regulars = now_s(), self._regulars()
        for server, peer in self._peers.items():
            is_doubted = not self.is_live(server) or at_s - peer.heard_s > DOUBT_S
            is_wanted = server == regulars[turn % len(regulars)] or self.is_suspected(server)
            if (is_doubted or is_wanted) and at_s - peer.called_s >= HEARTBEAT_S - _REVIEW_S:
                yield server

    def _review(self) -> None:
        """Works out who is live and ready, which is asked far more often than it changes."""
        at_s, healths = now_s(), {self.name: self.own_health()}
        if at_s - self._answered_s < LIVE_S:  # or else it only hears of the others
            for server, peer in self._peers.items():
                if peer.health and peer.reachable and at_s - peer.heard_s < LIVE_S:
                    healths[server] = peer.health
        self._live = set(healths)
        self.live_ring = [server for server in self.ring(0) if server in healths]
        ready = [server for server in self.live_ring if healths[server].ready]
        self._suspected_until_s = {
            s: end for s, end in self._suspected_until_s.items() if at_s < end
        }
        if ready != self.ready:
            self.ready = ready
            self._archive.changed.notify()

    async def _call(self, server: str) -> None:
        called_s = now_s()
        await self.exchange(server, self.heartbeat(self._attendance.lately_here(), {}))
        self._peers[server].called_s = called_s

    async def exchange(self, server: str, message: Heartbeat | Replicate) -> None:
        """Sends it, and notes the heartbeat that comes back, or that none does."""
        peer = self._peers[server]
        try:
            async with self._network.dial(server) as channel:
                await channel.send(message)
                said = await channel.receive(Heartbeat)
        except LinkError:
            peer.reachable = False
        else:
            self._answered_s, peer.reachable = now_s(), True
            self._note_answer(server, said)
        if peer.reachable != self.is_live(server):
            self._review()

    def _note(self, server: str, said: Heartbeat) -> None:
        self.moved_members |= dict.fromkeys(said.members)
        if peer := self._peers.get(server):
            peer.heard_s = peer.first_hand_s = now_s()
            peer.health = Health(said.durable, said.ready, said.load)

    def _note_answer(self, server: str, said: Heartbeat) -> None:
        """Only here does `confirmed` move: what a hub passes on makes nothing replicated."""
        archive, at_s = self._archive, now_s()
        if said.durable <= archive.state.position and said.chain_hash != archive.chain_hash_at(
            said.durable
        ):
            raise FatalError(
                f"{server} and {self.name} have read different logs at position {said.durable}. "
                "More disks were lost than the ledger can survive: start a new run from a snapshot."
            )
        self._note(server, said)
        self._attendance.heard_of(said.hospitals)
        for name, (age_s, health) in said.servers.items():
            if (peer := self._peers.get(name)) and at_s - age_s > peer.heard_s:
                peer.heard_s, peer.health = at_s - age_s, health
        if said.durable > self.confirmed and self._roster.counts(server):
            self.confirmed = said.durable
            archive.changed.notify()
