"""Packs hospitals onto trunk servers, so that all servers have work until the job's end.

On a long link only a connection in constant use runs at full speed, and a server can keep a
timetable only for the hospitals that stay with it. So each hospital has a *home*, or several if no
one server could run all its steps in flight. A hospital keeps its home unless a move is worth it.
"""

import collections
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

WORTH = 0.04  # of the idler server's work: a move that gains less is not worth the new connections

Homes = dict[str, list[str]]


class Load(NamedTuple):
    steps: float  # that a hospital is to run before the others have finished
    homes: int = 1  # among which it divides them


def pack(
    loads: Mapping[str, Load],
    capacities: Mapping[str, float],
    before: Mapping[str, Sequence[str]],
    least_steps: float | None,
) -> Homes:
    """Houses the homeless, largest first. Then it makes the moves that gain `least_steps`."""
    servers = _Servers(capacities)
    wanted = {name: min(load.homes, len(capacities)) for name, load in loads.items()}
    weights = {name: loads[name].steps / count for name, count in wanted.items()}
    homes = {n: [s for s in before.get(n, ()) if s in capacities][: wanted[n]] for n in loads}
    for name, own in homes.items():
        for server in own:
            servers.guests[server][name] = weights[name]
    for name in sorted(loads, key=weights.__getitem__, reverse=True):
        for _ in range(wanted[name] - len(homes[name])):
            free = (server for server in capacities if name not in servers.guests[server])
            best = min(free, key=lambda server: servers.work(server, weights[name]))
            servers.guests[best][name] = weights[name]
    for _ in loads:
        if least_steps is None or not servers.improve(least_steps):
            break
    homes = collections.defaultdict(list)
    for server, guests in servers.guests.items():
        for name in guests:
            homes[name].append(server)
    return dict(homes)


class _Servers:
    def __init__(self, capacities: Mapping[str, float]) -> None:
        self._capacities = capacities
        self.guests: dict[str, dict[str, float]] = {server: {} for server in capacities}

    def work(self, server: str, more_steps: float = 0.0) -> float:
        return (sum(self.guests[server].values()) + more_steps) / self._capacities[server]

    def improve(self, least_steps: float) -> bool:
        """Makes the best move or swap that relieves the busiest server or feeds the idlest."""
        order = sorted(self.guests, key=self.work)
        pairs = [(order[-1], other) for other in order[:-1]]
        pairs += [(other, order[0]) for other in order[1:-1]]
        trades = (trade for pair in pairs for trade in self._trades(*pair, least_steps))
        if not (best := max(trades, key=lambda trade: trade[0], default=None)):
            return False
        _, busy, idle, leaving, coming = best
        self.guests[idle][leaving] = self.guests[busy].pop(leaving)
        if coming:
            self.guests[busy][coming] = self.guests[idle].pop(coming)
        return True

    def _trades(
        self, busy: str, idle: str, least_steps: float
    ) -> Iterator[tuple[float, str, str, str, str]]:
        """Yields those that are worth it, each after its gain for each hospital that moves."""
        ours, theirs = self.guests[busy], self.guests[idle]
        busy_work, idle_work = self.work(busy), self.work(idle)
        least = max(WORTH * min(busy_work, idle_work), least_steps / self._capacities[busy])
        for leaving in (name for name in ours if name not in theirs):
            for coming in ("", *(name for name in theirs if name not in ours)):
                steps = ours[leaving] - theirs.get(coming, 0.0)
                gain = min(
                    steps / self._capacities[busy],
                    busy_work - idle_work - steps / self._capacities[idle],
                )
                if gain > least:
                    yield gain / (1 + bool(coming)), busy, idle, leaving, coming
