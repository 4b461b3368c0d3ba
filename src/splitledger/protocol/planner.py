"""Makes the `Plan` that each heartbeat carries, from what the servers report a few times a second.

The plan says what no server can know alone: each hospital's home (`homes.py`), each server's share
of the job's staleness, and the job's pace. The servers keep their timetables (`timetable.py`) by
it, so no step waits for the coordinator to begin. A new coordinator goes on from the last one.

What is *usual* is what the median quick site does. Each site has one voice in that, however many
steps it runs, and a site that is stalled has none. So no site can hold the others back.
"""

import collections
import itertools
import math
import statistics
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from splitledger.config.timing import (
    LONGEST_SPACING_S,
    PLANNED_S,
    STRAGGLING_S,
    SUSPECT_S,
)
from splitledger.protocol.accounts import Batches
from splitledger.protocol.homes import Homes, Load, pack
from splitledger.protocol.messages import Lag, Plan, Work
from splitledger.protocol.state import State
from splitledger.protocol.timetable import longest_lag_s

START_S = 10.0  # after the job's first step: for so long, nobody races ahead of a site yet to start
HITCHES = 1.1  # times the best case is how long a step takes a site that runs flat out
ALIKE = 1.5  # times the usual: a server at which steps take no longer counts as no slower
OVERDUE_TIMES = 3  # as long as steps usually take: a site that lags so long sets no pace
THIN_EDGE = 0.1  # of its capacity is left to a server whose link to the hospitals is slow
_WORTH_A_HOME = 4  # steps in a group. With fewer, storage takes little beside long passes.
_GROUPS_A_STAY = 8  # between two rebalancings, as a site that moves waits for a further sum
_SAMPLES = 5  # of each site


@dataclass
class _Site:
    passes: collections.deque[Lag] = field(  # its last whole ones
        default_factory=lambda: collections.deque(maxlen=_SAMPLES)
    )
    lag_s: float | None = None  # of its last pass, or of one under way that is longer
    worst_s: float = 0.0
    strikes: int = 0  # for its passes in a row that lagged too long. One cut short may be a hitch.
    was_moved: bool = False  # for that reason
    heard_s: float = -math.inf

    def usual(self, of: Callable[[Lag], float]) -> float:
        return statistics.median_low(map(of, self.passes))


@dataclass
class _Server:
    work: Work
    credits: int = 0  # that it last offered, if any
    offered_s: float = -math.inf
    heard_s: float = -math.inf
    own_s: float | None = None  # a running mean of what a step takes there, less its lag
    quick_s: float = -math.inf  # when that last was about the usual


class Planner:
    def __init__(
        self,
        before: Plan,
        has_long_passes: bool,
        in_flight: Callable[[str], int],
        growing_s: float = 0.0,
    ) -> None:
        """`growing_s` is for how long a server lets a group of steps grow, or 0 without groups."""
        self.plan, self._has_long_passes, self._in_flight = before, has_long_passes, in_flight
        self._growing_s = growing_s
        self._sites: dict[str, _Site] = collections.defaultdict(_Site)
        self._sites |= {name: _Site(lag_s=lag_s) for name, lag_s in before.lags_s.items()}
        self._servers: dict[str, _Server] = {}
        self._longest_s = longest_lag_s(before.lag_s)
        self._began_s = self._first_heard_s = self._planned_s = self._balanced_s = math.inf
        self._starts_until_s = -math.inf
        self.is_timed = False  # so that the plan's `step_s` is no guess

    def note(self, name: str, work: Work, now_s: float) -> None:
        server = self._servers.setdefault(name, _Server(work))
        server.work, server.heard_s = work, now_s
        if work.credits:
            server.credits, server.offered_s = work.credits, now_s
        for lag in work.lags:
            site, is_long = self._sites[lag.hospital], lag.for_s >= self._longest_s
            site.heard_s, self._first_heard_s = now_s, min(self._first_heard_s, now_s)
            if lag.is_whole:
                site.passes.append(lag)
                own_s = max(0.0, lag.held_s - lag.for_s)
                server.own_s = own_s if server.own_s is None else (3 * server.own_s + own_s) / 4
            if lag.is_whole or lag.for_s > (site.lag_s or self.plan.lag_s):
                site.lag_s = lag.for_s
            site.worst_s = max(lag.for_s, site.worst_s / (2 if lag.is_whole else 1))
            if lag.is_whole and not is_long:
                site.strikes, site.was_moved = 0, False
            site.strikes += (lag.is_over and is_long) * (2 if lag.is_whole else 1)

    def forget(self, server: str) -> None:
        self._servers.pop(server, None)

    def make(
        self, state: State, able: Collection[str], thin: Collection[str], now_s: float
    ) -> Plan:
        """`able` servers could take steps, and those that are `thin` are slow to the hospitals."""
        self._began_s = min(self._began_s, now_s)
        batches = {name: of for name, of in state.batches_by_hospital().items() if of.left}
        sites = {name: self._sites[name] for name in batches}
        plan = self._paced(batches, sites, now_s)
        if state.keeps_best and not state.saved:
            self._starts_until_s = now_s + START_S
        is_starting = now_s < self._starts_until_s and not all(of.saved for of in batches.values())
        homes, shares = self.plan.homes, self.plan.shares
        # A new coordinator has yet to hear some of the servers.
        has_heard = not homes or now_s - self._began_s >= PLANNED_S / 2
        if has_heard and (capacities := self._capacities(able, thin, plan, now_s)):
            loads = self._loads(batches, plan, now_s)
            homes = self._homes(loads, capacities, now_s)
            shares = _shares(loads, homes, capacities)
        self._planned_s = now_s
        lags_s = {name: site.lag_s for name, site in sites.items() if site.lag_s is not None}
        worsts_s = {name: site.worst_s for name, site in sites.items()}
        plan = replace(plan, lags_s=lags_s, worsts_s=worsts_s)
        self.plan = replace(plan, homes=homes, shares=shares, is_starting=is_starting)
        return self.plan

    def _paced(self, batches: Mapping[str, Batches], sites: dict[str, _Site], now_s: float) -> Plan:
        plan = self.plan
        here = {name: site for name, site in sites.items() if now_s - site.heard_s < PLANNED_S}
        # Neither one hitch nor one spurt changes what a site has proved.
        proven_s = (sorted(p.for_s for p in s.passes)[-2:][0] for s in here.values() if s.passes)
        self._longest_s = longest_lag_s(min(proven_s, default=plan.lag_s))
        quick = {name: site for name, site in here.items() if (site.lag_s or 0) < self._longest_s}
        if timed := {name: site for name, site in quick.items() if site.passes}:
            self.is_timed = True
            # The slow sites keep this pace too, so a lone quick one cannot name any that it likes.
            longest_cycle_s = ALIKE * _median(self._cycle_s(n) for n in here if here[n].passes)
            plan = replace(
                plan,
                step_s=_median(site.usual(lambda lag: lag.held_s) for site in timed.values()),
                lag_s=_median(site.usual(lambda lag: lag.for_s) for site in timed.values()),
                cycle_s=min(_median(map(self._cycle_s, timed)), longest_cycle_s),
            )
        overdue_s = OVERDUE_TIMES * plan.step_s
        pacing = [name for name, site in quick.items() if (site.lag_s or 0) < overdue_s] or [*here]
        if not pacing:
            return plan
        # The largest site often has the best link, so its own steps count if they are quicker.
        largest = max(pacing, key=lambda name: batches[name].total)
        by_progress = sorted(pacing, key=lambda name: batches[name].left / batches[name].total)
        return replace(
            plan,
            cycle_s=min(plan.cycle_s, self._cycle_s(largest) or math.inf),
            largest_steps=batches[largest].total,
            median=by_progress[(len(pacing) - 1) // 2],
        )

    def _cycle_s(self, name: str) -> float:
        """How often a site could start a step, by its link and its steps in flight, if known."""
        site, places = self._sites[name], self._in_flight(name)
        if not site.passes:
            return 0.0
        return site.usual(lambda lag: max(lag.crossing_s, HITCHES * lag.took_s / places))

    def _capacities(
        self, able: Collection[str], thin: Collection[str], plan: Plan, now_s: float
    ) -> dict[str, float]:
        """Returns the credits of the servers that take steps, each by how quick it has proved."""
        servers = {name: self._servers[name] for name in able if name in self._servers}
        # By their own reports, since those may be late through the coordinator's own link.
        servers = {n: s for n, s in servers.items() if s.heard_s - s.offered_s < PLANNED_S}
        usual_s = _median(each.own_s for each in servers.values() if each.own_s is not None)
        forgotten = min(1.0, max(0.0, now_s - self._planned_s) / SUSPECT_S)
        capacities = {}
        for name, server in servers.items():
            if server.own_s is not None and not server.work.running:  # so it gets another chance
                server.own_s += (usual_s - server.own_s) * forgotten
            times = (plan.lag_s + (server.own_s or 0)) / max(plan.lag_s + usual_s, 0.001)
            server.quick_s = now_s if times <= ALIKE else server.quick_s
            # At first the cause may be a straggler that holds its replicas, and is soon found.
            times = times if now_s - server.quick_s > STRAGGLING_S else 1.0
            # Squared, as its time falls along with its share.
            speed = min(1.0, ALIKE / max(times, 1.0)) ** 2 * (THIN_EDGE if name in thin else 1)
            capacities[name] = server.credits * speed
        return capacities

    def _loads(self, batches: Mapping[str, Batches], plan: Plan, now_s: float) -> dict[str, float]:
        """A site that is slow or absent counts only with the steps that it will get done."""
        usual = batches.get(plan.median)
        largest_left = plan.largest_steps * usual.left / usual.total if usual else math.inf
        loads = {}
        for name, of in batches.items():
            site = self._sites[name]
            absent_s = now_s - max(site.heard_s, self._first_heard_s) - LONGEST_SPACING_S
            if self._growing_s and site.passes:  # nothing is heard of steps that wait for a sum
                absent_s -= OVERDUE_TIMES * site.usual(lambda lag: lag.took_s)
            cycle_s = max(self._cycle_s(name), (site.lag_s or 0) / self._in_flight(name), absent_s)
            most = 2 * largest_left * plan.cycle_s / cycle_s if cycle_s > 0 else math.inf
            loads[name] = min(of.left, max(1.0, most))
        return loads

    def _homes(self, loads: dict[str, float], capacities: dict[str, float], now_s: float) -> Homes:
        before, names = dict(self.plan.homes), [*capacities]
        slow = [name for name in loads if self._sites[name].strikes > 1]
        for name in slow:  # in case it is the way to its home that is slow
            site = self._sites[name]
            if site.strikes > 2 * self._in_flight(name) and not site.was_moved and name in before:
                site.was_moved, at = True, [n for n, s in enumerate(names) if s in before[name]]
                before[name] = [names[(max(at, default=0) + 1) % len(names)]]
        groups = [([*loads], names)]
        # A server with one room has no half for the slow sites, so they get half of the servers.
        are_cramped = all(self._servers[name].work.has_one_room for name in names)
        if are_cramped and 0 < len(slow) < len(loads) and (half := -(len(names) // 2)):
            struck = (self.plan.homes.get(n, ()) for n in loads if self._sites[n].strikes)
            names.sort(key=collections.Counter(itertools.chain(*struck)).__getitem__)  # few move
            groups = [([n for n in loads if n not in slow], names[:half]), (slow, names[half:])]
        is_due = capacities.keys() != self.plan.shares.keys()
        stays_s = max(PLANNED_S, _GROUPS_A_STAY * self._growing_s)
        if is_due := is_due or not 0 <= now_s - self._balanced_s < stays_s:
            self._balanced_s = now_s
        homes: Homes = {}
        for sites, servers in groups:
            divided = self._divided({name: loads[name] for name in sites}, servers)
            least_steps = max(map(self._in_flight, sites), default=0) if is_due else None
            homes |= pack(divided, {s: capacities[s] for s in servers}, before, least_steps)
        return homes

    def _divided(self, loads: Mapping[str, float], servers: list[str]) -> dict[str, Load]:
        """A site has as many homes as it takes to hold the steps that it would run at once."""
        credits = [self._servers[name].credits for name in servers]
        # If passes are long, a new connection costs little, and each step is best given idle cores.
        # But only a site that keeps to one server shares sums, which large servers depend on.
        each = statistics.median_high(credits)
        makes_groups = self.is_timed and each * self._growing_s >= _WORTH_A_HOME * self.plan.step_s
        each = 1 if self._has_long_passes and not makes_groups else each
        largest, total, divided = max(loads.values(), default=1), sum(loads.values()), {}
        for name, steps in loads.items():
            at_once = min(self._in_flight(name) * steps / largest, sum(credits) * steps / total)
            fewest, most = (max(1, math.ceil(at_once / each + slack)) for slack in (-0.25, 0))
            had = len(self.plan.homes.get(name, ()))
            divided[name] = Load(steps, min(max(had, fewest), most))
        return divided


def _shares(loads: Mapping[str, float], homes: Homes, servers: Collection[str]) -> dict[str, float]:
    """None is below the mean, as a hospital that cannot reach its home may come to any server."""
    steps, total = dict.fromkeys(servers, 0.0), sum(loads.values()) or 1
    for name, own in homes.items():
        for server in own:
            steps[server] += loads[name] / len(own)
    return {server: max(1 / len(steps), own / total) for server, own in steps.items()}


def _median(values: Iterable[float]) -> float:
    return statistics.median_low([*values] or [0.0])
