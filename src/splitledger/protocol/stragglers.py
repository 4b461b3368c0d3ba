"""Finds the *stragglers*: the servers and members that are slow beside their peers.

This affects speed, but never safety. The coordinator judges, and its heartbeats tell the servers.
A server that straggles is given no work that the others can do, a coordinator that straggles asks
to be replaced, and the servers leave a member that straggles.

A node is judged by its *delay* in chores that its peers do too, and that go on while it has no
work. So neither a long round nor a long way makes it slow, and its recovery shows by itself:

- **Waking.** Each node notes how late a timer fires.
- **Writing.** Each server times its writes of the log, and each member its commits.
- **Transfers.** Each server times the blobs that it sends or asks for. A slow transfer has two
  ends, so a server is blamed if its transfers with two others are slow.

One rule, `is_far_slower`, compares each delay with what is usual among the peers. It must hold for
a while, and a delay must matter beside the time that a step takes. If more than half of the peers
would be stragglers, none is. journal/slow-nodes.md has the options and the measurements.
"""

import collections
import math
import statistics
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from splitledger.config.job import MEMBERS
from splitledger.config.node import role_of
from splitledger.config.timing import (
    DELAYS_FRESH_S,
    HEARTBEAT_S,
    LEAST_DELAY_S,
    LEAST_TRANSFER_S,
    PARDON_S,
    RECOVERING_S,
    RELAPSE_S,
    SLOW_PATH_S,
    STRAGGLING_S,
    SUSPECT_S,
)
from splitledger.protocol.messages import Cause, Delays, Lag, Stragglers

SLOWER_TIMES = 3
NOTICEABLE = 0.1  # of a step's time: a shorter delay costs less than doing without the node
MOST_DOUBLINGS = 5
_BUSY_LOOKS = 16
_PROVING_TIMES = 3  # a coordinator that is quick for so many patiences shows that the role can be
_STEP_MEMORY_S = 10.0  # so that a straggler is found before the steps that it slows excuse it

SYMPTOMS: Mapping[Cause, str] = {
    "processor": "it waits for a processor",
    "disk": "its disk is slow to write",
    "link": "its transfers to or from other servers are slow",
    "commits": "it is slow to commit",
    "passes": "its passes take far longer to compute",
    "edge": "its link to the hospitals is slow",
}


def is_far_slower(delay_s: float, usual_s: float, least_s: float = LEAST_DELAY_S) -> bool:
    return delay_s > least_s + SLOWER_TIMES * usual_s


def _delay_s(delays: Delays) -> float:
    return max(delays.waking_s, delays.writing_s)


@dataclass
class _Standing:
    """What the coordinator remembers of one node."""

    cause: Cause | None = None  # while it is a straggler
    slow_s: float = 0.0  # for how long it has seemed slow, less the time for which it has not
    quick_s: float = 0.0  # since it last seemed slow
    free_s: float = math.inf  # since it last was a straggler
    relapses: int = 0
    unseen_s: float = 0.0  # since it was last judged
    spared_s: float = 0.0  # for how long it has been a straggler
    pardon_s: float = 0.0  # for how much longer it works, however slow it is

    def note(self, seen: Cause | None, for_s: float, patience_s: float) -> None:
        self.unseen_s = 0.0
        self.quick_s = 0.0 if seen else self.quick_s + for_s
        self.spared_s = self.spared_s + for_s if self.cause else 0.0
        self.pardon_s = max(0.0, self.pardon_s - for_s)
        if self.cause:
            # An idle link may seem well although it is thin, and only new work can tell.
            recovering_s = max(patience_s, SUSPECT_S if self.cause == "link" else RECOVERING_S)
            if self.quick_s >= recovering_s * 2**self.relapses:
                self.cause, self.slow_s, self.free_s = None, 0.0, 0.0
            elif seen and seen != "link":  # a slow disk or processor slows transfers too
                self.cause = seen
            return
        self.slow_s = min(patience_s, max(0.0, self.slow_s + (for_s if seen else -for_s)))
        self.free_s += for_s
        if seen and self.slow_s >= patience_s and not self.pardon_s:
            is_relapse = self.free_s < RELAPSE_S + patience_s
            self.cause, self.relapses = seen, min(MOST_DOUBLINGS, self.relapses + 1) * is_relapse


class Judge:
    def __init__(self, coordinator: str, inherited: Stragglers) -> None:
        """`inherited` is the verdict in the last heartbeat of this coordinator's predecessor."""
        self._coordinator, self._step_s = coordinator, inherited.step_s
        self._handovers = inherited.handovers
        self._told: dict[str, tuple[Delays, float]] = {}  # and when
        self._standings = collections.defaultdict[str, _Standing](_Standing)
        self._standings |= {name: _Standing(cause) for name, cause in inherited.causes.items()}
        self._standings |= {name: _Standing(slow_s=s) for name, s in inherited.doubts_s.items()}
        self._visited_s: dict[tuple[str, str], float] = {}  # when a server last had a hospital
        # By hospital and server: the lags of the last two whole passes, and when each ended.
        self._lags = collections.defaultdict[str, dict[str, list[tuple[float, float]]]](dict)
        self._judged_s = math.inf
        self._busiest_s = 0.0  # a running mean of the longest delay of a quick server

    def note(self, node: str, delays: Delays, now_s: float) -> None:
        self._told[node] = delays, now_s

    def note_visitors(self, server: str, hospitals: Collection[str], now_s: float) -> None:
        self._visited_s |= {(server, hospital): now_s for hospital in hospitals}

    def note_lags(self, server: str, lags: Collection[Lag], now_s: float) -> None:
        for lag in lags:
            if lag.is_whole:
                at = self._lags[lag.hospital]
                at[server] = [*at.get(server, ())[-1:], (lag.for_s, now_s)]

    def judge(
        self, servers: Collection[str], step_s: float, now_s: float, late: Collection[str] = ()
    ) -> Stragglers:
        """Returns the verdict for the next heartbeat. `servers` are those that could take steps.

        `step_s` is how long a step usually takes, or 0 if none has been timed. The echoes of `late`
        servers have been held up (`echoes.py`).
        """
        # A pause of the coordinator's own is no time in which anybody was seen to be slow.
        for_s, self._judged_s = min(max(0.0, now_s - self._judged_s), 2 * HEARTBEAT_S), now_s
        if step_s:
            self._step_s += (step_s - self._step_s) * (
                for_s / _STEP_MEMORY_S if self._step_s else 1
            )
        if self._step_s:
            self._look(for_s, now_s, late)
        for name, standing in self._standings.items():
            if standing.spared_s > SUSPECT_S and self._is_needed(name, now_s):
                standing.cause, standing.spared_s, standing.pardon_s = None, 0.0, PARDON_S
        causes = self._unless_most(servers, "trunk") | self._unless_most(MEMBERS, "ledger")
        standings = self._standings.items()
        doubts_s = {name: each.slow_s for name, each in standings if each.slow_s and not each.cause}
        handovers = self._handovers + (self._coordinator in causes)
        only_named: dict[str, Cause] = dict.fromkeys(self._slow_at_the_edge(servers, now_s), "edge")
        only_named |= dict.fromkeys(self._slow_to_compute(servers), "passes")
        return Stragglers(causes, self._step_s, handovers, doubts_s, only_named)

    def _slow_at_the_edge(self, servers: Collection[str], now_s: float) -> list[str]:
        """Returns the servers where most hospitals, and two or more, lag far more than elsewhere.

        A hospital is compared only with itself, and with a pass that ended after the first slow
        one. So a hospital whose own link has turned slow blames no server.
        """
        verdicts = collections.defaultdict[str, list[bool]](list)
        for at in self._lags.values():
            latest = [passes[-1] for passes in at.values()]
            for server, passes in at.items():
                (lag_s, _), since_s = min(passes), passes[0][1]
                if len(passes) > 1 and now_s - since_s < SLOW_PATH_S:
                    best_s = min(for_s for for_s, at_s in latest if at_s >= since_s)
                    verdicts[server].append(is_far_slower(lag_s, best_s, LEAST_TRANSFER_S))
        return [s for s in servers if sum(verdicts[s]) > max(1, len(verdicts[s]) // 2)]

    def _slow_to_compute(self, servers: Collection[str]) -> list[str]:
        """These are no stragglers, as a weak machine is of use while the others are full."""
        told = {name: self._told[name][0].backward_s for name in servers if name in self._told}
        usual_s = statistics.median_low([*filter(None, told.values())] or [0.0])
        return [name for name, s in told.items() if is_far_slower(s, usual_s, LEAST_TRANSFER_S)]

    def _look(self, for_s: float, now_s: float, late: Collection[str]) -> None:
        fresh = {n: told for n, (told, at_s) in self._told.items() if now_s - at_s < DELAYS_FRESH_S}
        of_servers = {name: told for name, told in fresh.items() if role_of(name) == "trunk"}
        # A predecessor on a thin link may be known only from the others' transfers.
        known = [*self._told, *(end for told in of_servers.values() for end in told.transfers_s)]
        silent = {n: Delays() for n in known if role_of(n) == "trunk" and n not in fresh}
        # A member says nothing while it is quick.
        of_members = {name: fresh.get(name, Delays()) for name in MEMBERS}
        seen = self._slow_in_themselves(of_servers, "disk")
        if self._is_only_busy(of_servers, seen):
            seen.pop(self._coordinator, None)
        lost = silent if len(silent) <= len(of_servers) else {}  # or else the fault may be here
        seen |= dict.fromkeys(
            self._slow_on_links(of_servers | silent, seen, {*lost, *late}), "link"
        )
        seen |= self._slow_in_themselves(of_members, "commits")
        patience_s = max(STRAGGLING_S, self._step_s)
        for name, standing in list(self._standings.items()):
            standing.unseen_s += for_s
            if standing.unseen_s > SUSPECT_S:  # a straggler is often silent, but not for so long
                del self._standings[name]
        for name in *of_servers, *of_members:
            # If it is the role that makes its holder slow, each holder keeps it twice as long.
            # A member gets twice as long too, as it now and then reads its whole log back.
            doublings = self._handovers if name == self._coordinator else name in MEMBERS
            self._standings[name].note(seen.get(name), for_s, patience_s * 2**doublings)
        for name in filter(seen.__contains__, silent):
            # It may be dead. If its link is only crowded, it is found out as soon as it is heard.
            standing = self._standings[name]
            standing.slow_s = min(patience_s, standing.slow_s + for_s)
        if self._standings[self._coordinator].quick_s > _PROVING_TIMES * patience_s:
            self._handovers = 0

    def _is_needed(self, straggler: str, now_s: float) -> bool:
        """Says whether a hospital still comes to a straggler, and reaches no quick server."""
        slow = {name for name, standing in self._standings.items() if standing.cause}
        here, elsewhere = set(), set()
        for (server, hospital), at_s in self._visited_s.items():
            if server == straggler and now_s - at_s < SUSPECT_S / 2:
                here.add(hospital)
            elif server not in slow and now_s - at_s < SUSPECT_S:
                elsewhere.add(hospital)
        return bool(here - elsewhere)

    def _is_only_busy(self, servers: Mapping[str, Delays], slow: Collection[str]) -> bool:
        """Compares the coordinator with the slowest of the quick servers, and not the usual one.

        On a crowded machine the busiest process waits longest, and so would its successor.
        """
        quick = (of for name, of in servers.items() if name not in (*slow, self._coordinator))
        longest_s = max(map(_delay_s, quick), default=0.0)
        self._busiest_s += (longest_s - self._busiest_s) / (_BUSY_LOOKS if self._busiest_s else 1)
        own_s = _delay_s(servers.get(self._coordinator, Delays()))
        return not is_far_slower(own_s, self._busiest_s, self._at_least(LEAST_DELAY_S))

    def _at_least(self, least_s: float) -> float:
        return max(least_s, NOTICEABLE * self._step_s)

    def _slow_in_themselves(self, peers: Mapping[str, Delays], writing: Cause) -> dict[str, Cause]:
        delays_s = {name: _delay_s(each) for name, each in peers.items()}
        usual_s = statistics.median_low(delays_s.values() or [0.0])
        least_s = self._at_least(LEAST_DELAY_S)
        return {
            name: "processor" if is_far_slower(peers[name].waking_s, 0, least_s) else writing
            for name, delay_s in delays_s.items()
            if is_far_slower(delay_s, usual_s, least_s)
        }

    def _slow_on_links(
        self, servers: Mapping[str, Delays], slow: Collection[str], lost: Collection[str]
    ) -> list[str]:
        """Blames servers for the slow transfers between servers that are not `slow` anyway.

        A transfer with a server that may be `lost` counts only against that one. So does one that a
        server has timed whose transfers are mostly quick, such as a coordinator beside a slow zone.
        """
        sound = dict.fromkeys(name for name in servers if name not in slow)
        timed_s = {
            name: {end: took_s for end, took_s in servers[name].transfers_s.items() if end in sound}
            for name in sound
        }
        quickest_s = [min(each.values()) for each in timed_s.values() if each]
        usual_s = statistics.median_low(quickest_s or [0.0])
        # A transfer may include a write, so it says nothing of a link while all disks are slow.
        writing_s = max((servers[name].writing_s for name in sound), default=0.0)
        least_s = max(self._at_least(LEAST_TRANSFER_S), SLOWER_TIMES * writing_s)
        slow_with = {name: set[str]() for name in sound}
        for name, transfers_s in timed_s.items():
            ends = {end for end, s in transfers_s.items() if is_far_slower(s, usual_s, least_s)}
            if 2 * len(ends) >= len(transfers_s):
                slow_with[name] |= ends.difference(lost)
            for end in ends if name not in lost else ():
                slow_with[end].add(name)

        def blame(name: str) -> tuple[bool, int]:
            return bool(self._standings[name].cause), len(slow_with[name])

        blamed: list[str] = []
        for name in sorted(sound, key=blame, reverse=True):
            # One link does not tell which end is slow, unless one end is in doubt already.
            fewest = 1 if self._standings[name].cause or self._standings[name].slow_s else 2
            if len(slow_with[name].difference(blamed)) >= fewest:
                blamed.append(name)
        return blamed

    def _unless_most(self, able: Collection[str], role: str) -> dict[str, Cause]:
        """Returns the stragglers of a role, unless they are most of those that are `able`."""
        standings = self._standings.items()
        causes = {n: each.cause for n, each in standings if each.cause and role_of(n) == role}
        return causes if 2 * sum(name in causes for name in able) <= len(able) else {}
