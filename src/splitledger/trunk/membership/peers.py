"""Tracks the other trunk servers: which are live, and how much of the log each has stored.

The log says which there are, and the coordinator's heartbeats say how they are. While no heartbeat
comes, the last one stands. It is only ever advice on whom to ask first.

The *ring* is the servers in the roster's order, with the first following the last. Whether one of
them may be given work is its *standing* (`protocol/standing.py`), for which this file keeps all
that has been observed. A server that is not ready, or has lately been slow to store, is
*suspected*. A *straggler* is one that the coordinator has found slow (`protocol/stragglers.py`). It
takes no steps, is in no team, and is no hospital's home. The same holds for a server that is *late*
(`protocol/echoes.py`), or *outvoted* (`protocol/verdicts.py`).

A closed job's log can name no new server, and retire none. So `serve` says which servers there are.
Those that the log does not name are *spares*. They come last in the ring, and so hold replicas only
where the job has fewer than three machines or zones of its own left. Nor can that log take new
zones, so a closed job goes by those that this server was started with, if they are later.
"""

import collections
import logging
import math
from collections.abc import Collection, Iterable, Mapping

from splitledger.config.timing import ABSENT_S, HEARTBEAT_S, SUSPECT_S, timing
from splitledger.config.zones import NO_ZONES, Zones, latest
from splitledger.monitoring.delays import Transfers
from splitledger.protocol.machines import FEWEST_ZONES, Machines
from splitledger.protocol.messages import Cause, Clock, Health, Heartbeat, Plan, Stragglers
from splitledger.protocol.ports import Network
from splitledger.protocol.roster import Roster
from splitledger.protocol.standing import Observed, Rest, Role, Standing, standing
from splitledger.protocol.steps import digest
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)


class Peers:
    def __init__(
        self, name: str, roster: Roster, network: Network, zones: Zones = NO_ZONES
    ) -> None:
        self.name = name
        self.own_zones = zones  # of its node file. An open job goes only by those in its log.
        self.coordinator = ""  # the sender of the last heartbeat
        self.ready: list[str] = []  # the servers that take steps, in the order of the ring
        self.plan = Plan()
        self.stragglers = Stragglers()
        self.transfers = Transfers()
        self.detours: dict[str, str] = {}  # by server, the member: see `detours.py`
        self.pruned_at = 0, 0  # the coordinator's position, and the version that it has pruned to
        self.clocks: Mapping[str, tuple[Clock, float]] = {}  # the last readings, and when they came
        self._began_s = now_s()
        self._roster = roster
        self._network = network
        self._healths: dict[str, Health] = {}
        self._heard_s = -math.inf
        self._missed_since_s: dict[str, float] = {}
        self._rests = collections.defaultdict[str, dict[Role, Rest]](dict)  # this server's too
        self._hosts: dict[str, str] = {}  # of all the servers that keep a closed job
        self._leaving: Collection[str] = ()

    @property
    def machines(self) -> Machines:
        logged = self._roster.machines
        if not self._hosts:
            return logged
        return Machines(self._hosts | logged.hosts, latest(logged.zones, self.own_zones))

    def share_among(self, servers: Mapping[str, str], leaving: Collection[str]) -> None:
        """Of a closed job. `servers` has their addresses, and any other server is gone for good."""
        self._network.learn(servers)
        self._hosts, self._leaving = Machines.at(servers).hosts, leaving

    def note(self, coordinator: str, heartbeat: Heartbeat) -> None:
        self.coordinator, self._healths = coordinator, heartbeat.servers
        self._heard_s, self.plan = now_s(), heartbeat.plan
        self.note_clocks({name: of.clock for name, of in self._healths.items() if of.clock})
        self.pruned_at = heartbeat.position, heartbeat.pruned
        self._network.learn(heartbeat.addresses)  # for a server that has yet to read of them
        ready = [server for server, health in self._healths.items() if health.ready]
        self.stragglers = heartbeat.stragglers
        slow = self.stragglers.causes.keys() | self.stragglers.late_s.keys()
        slow |= set(filter(self.is_outvoted, ready))
        self.ready = [each for each in ready if not (self.is_draining(each) or each in slow)]
        missed = {*self._roster.places, *self._hosts} - self._healths.keys()
        self._missed_since_s = {name: self._missed_since_s.get(name, now_s()) for name in missed}

    @property
    def clock(self) -> Clock:
        return Clock(self._began_s, now_s())

    def note_clocks(self, readings: Mapping[str, Clock]) -> None:
        """Keeps those that are news. The mapping is replaced, as steps keep earlier ones."""
        clocks, at_s = dict(self.clocks), now_s()
        for server, clock in readings.items():
            known, _ = clocks.get(server, (None, 0.0))
            if not known or known.began_s != clock.began_s or known.now_s < clock.now_s:
                clocks[server] = clock, at_s
        self.clocks = clocks

    def give_up(self, servers: Iterable[str]) -> None:
        """They are absent from now on, unless a heartbeat names them."""
        self._missed_since_s |= dict.fromkeys(servers, -math.inf)

    def ring(self, start: int | str) -> list[str]:
        """This server and the others that count, in order from a name or from a blob's number."""
        roster = self._roster
        servers = list(dict.fromkeys([*roster.ring, self.name]))
        first = servers.index(
            start if isinstance(start, str) else f"trunk-{roster.first_for(start)}"
        )
        ordered = servers[first:] + servers[:first]
        ring = [server for server in ordered if server == self.name or roster.counts(server)]
        return self._with_spares(ring, start) if self._hosts else ring

    def _with_spares(self, ring: list[str], start: int | str) -> list[str]:
        """A server that knows of fewer spares than the others only holds more."""
        spares = [each for each in self._hosts if self._roster.stage_of(each) in (None, "added")]
        spares.sort(key=lambda server: digest(f"{start} {server}".encode()))
        return [each for each in ring if each not in spares and not self._is_gone(each)] + spares

    def _is_gone(self, server: str) -> bool:
        return bool(self._hosts) and server not in self._hosts and server != self.name

    def keepers(self, start: int | str) -> list[str]:
        """The ring without those that are draining: where new replicas go."""
        return [server for server in self.ring(start) if not self.is_draining(server)]

    @property
    def holders(self) -> list[str]:
        """The servers that may hold replicas. Unlike the ring, it need not have this server."""
        return self.ring(0) if self._hosts else self._roster.at("serving", "draining")

    @property
    def staying(self) -> list[str]:
        return [server for server in self.holders if not self.is_draining(server)]

    @property
    def at_hand(self) -> list[str]:
        """Those by which it is judged how many zones a job could be in.

        For a closed job that is the whole installation, though the job's log may have let some go.
        """
        return list(dict.fromkeys([*self.staying, *self._hosts]))

    def others(self) -> list[str]:
        """All that it has an address for, even if the log has yet to name them, the best first."""
        self._network.learn(self._roster.addresses)
        gone = {self.name, *self._roster.at("drained", "retired")}
        known = dict.fromkeys([*self.ring(self.name), *self._network.servers])
        gone.update(filter(self._is_gone, known))
        return self.best_first(server for server in known if server not in gone)

    def best_first(self, servers: Iterable[str]) -> list[str]:
        """Orders the servers by their standing as holders, and keeps the order of equal ones."""
        return sorted(dict.fromkeys(servers), key=lambda server: self.standing(server, "holder"))

    def standing(self, server: str, role: Role) -> Standing:
        rests = self._rests[server]
        seen = Observed(self.is_live(server), self._is_ready(server), self.is_slow(server), rests)
        return standing(self._roster, server, role, seen, now_s())

    def rest(self, server: str, role: Role, for_s: float) -> None:
        """Notes that a server has failed in a role, in which others are preferred for so long."""
        self._rests[server][role] = Rest(now_s(), now_s() + for_s)

    def end_rest(self, server: str, role: Role) -> None:
        self._rests[server].pop(role, None)

    def rest_of(self, server: str, role: Role) -> Rest:
        return self._rests[server].get(role, Rest())

    def successors(self, coordinator: str) -> list[str]:
        """The other servers, in the order in which they would take over.

        Those of other zones come first, as they check its rounds and so have the latest state.
        """
        others = self.best_first(each for each in self.ring(coordinator) if each != coordinator)
        spread = self.machines.spread([coordinator, *others])
        return self.best_first(each for each in spread if each != coordinator)

    @property
    def lack_room(self) -> bool:
        """Too few of the live servers have room for more steps: see `reserve.py`."""
        if all(health.has_room for health in self._healths.values()):
            return False
        keepers, healths = self.keepers(0), self._healths
        roomy = [server for server in keepers if server in healths and healths[server].has_room]
        return not self.machines.are_enough(roomy, FEWEST_ZONES, keepers)

    @property
    def is_spared(self) -> bool:
        """This server is short of room, and the others can do without it."""
        own = self._healths.get(self.name)
        return own is not None and not own.has_room and not self.lack_room

    def has_room(self, server: str) -> bool:
        """A server that no heartbeat names is hoped to have."""
        return server not in self._healths or self._healths[server].has_room

    def is_draining(self, server: str) -> bool:
        return self._roster.stage_of(server) == "draining" or server in self._leaving

    def is_live(self, server: str) -> bool:
        return server == self.name or server in self._healths

    def is_lately_heard(self, server: str) -> bool:
        """Like `is_live`, but an old heartbeat does not stand."""
        is_fresh = now_s() - self._heard_s < timing().failover_s
        return server == self.name or (is_fresh and server in self._healths)

    def is_absent(self, server: str) -> bool:
        return (
            server != self.name and now_s() - self._missed_since_s.get(server, math.inf) > ABSENT_S
        )

    def missed_since_s(self, server: str) -> float:
        """Since when no heartbeat has named it. Infinity if one does, or none has come lately."""
        is_fresh = now_s() - self._heard_s < timing().failover_s
        return self._missed_since_s.get(server, math.inf) if is_fresh else math.inf

    def unable(self) -> list[str]:
        """Returns the stragglers, the very late, and those that two heartbeats in a row missed.

        Their keepalives may still reach a hospital, which would then wait for them. So may those of
        an outvoted server, which is named too.
        """
        late = [s for s, late_s in self.stragglers.late_s.items() if late_s > timing().failover_s]
        since_s = now_s() - HEARTBEAT_S
        missed = [s for s in sorted(self._missed_since_s) if self.missed_since_s(s) < since_s]
        outvoted = filter(self.is_outvoted, self._roster.places)
        unable = dict.fromkeys([*self.stragglers.causes, *late, *missed, *outvoted])
        return list(filter(self._roster.counts, unable))

    def lately_slow(self) -> dict[str, Cause]:
        """Returns the slow nodes, unless the last heartbeat is too old to be repeated to people."""
        is_fresh = now_s() - self._heard_s < timing().out_of_touch_s
        return self.stragglers.only_named | self.stragglers.causes if is_fresh else {}

    def is_slow(self, server: str) -> bool:
        """A server that is only late itself goes on serving, as a hospital may reach no other."""
        is_late = server in self.stragglers.late_s and server != self.name
        return is_late or server in self.stragglers.causes

    def is_outvoted(self, server: str) -> bool:
        """A closed job can reinstate nobody, so its last server may compute all the same."""
        is_outvoted = self._roster.is_outvoted
        return is_outvoted(server) and not (self._hosts and all(map(is_outvoted, self._hosts)))

    def is_suspected(self, server: str) -> bool:
        return not self._is_ready(server) or now_s() < self.rest_of(server, "holder").until_s

    def _is_ready(self, server: str) -> bool:
        """A server that no heartbeat names is hoped to be."""
        return server not in self._healths or self._healths[server].ready

    def suspect(self, server: str, why: str) -> None:
        if not self.is_suspected(server):
            log.warning(
                "suspects that %s has failed, and prefers other servers for a while: %s",
                server,
                why,
            )
        self.rest(server, "holder", SUSPECT_S)

    def archived_on(self, replicas: int) -> int:
        """How much of the log is known to have so many copies, now and after every drain."""
        return min(self._copied_through(each, replicas) for each in (self.ring(0), self.keepers(0)))

    def kept_by_others(self) -> int:
        """How much of the log is in two zones, without this server and any that drain."""
        others = (server for server in self.keepers(0) if server != self.name)
        return self._copied_through(others, 2)

    def _copied_through(self, servers: Iterable[str], copies: int) -> int:
        return self.machines.copied_through({s: self.durable_on(s) for s in servers}, copies)

    def durable_on(self, server: str) -> int:
        return self._healths[server].durable if server in self._healths else 0
