"""Remembers which release each node ran when it last called this server. No step depends on it.

`status` shows the releases. And a hospital that calls on another wire is there, although no server
can talk to it, so it must not be retired as absent while it waits for its upgrade.

Nor must a hospital be retired that runs but asks for no news, as when it reads its scans or its
egress record has no room. The `serve` or `run` of this server keeps a *roll* of those.

A hospital that was heard steadily until it hung up its last connection has really stopped: see
`transport/visits.py`. The roll keeps these *departures*, for a coordinator that was elected, or
whose job began, later.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from splitledger.config.job import MEMBERS
from splitledger.config.timing import CORE_REVOCATIONS_EVERY_S, HERE_S, timing
from splitledger.protocol.messages import Departures, Programs, RaftRole, Sighting, Surroundings


class Roll(NamedTuple):
    """A hospital that is in neither list has fallen silent, or is at another server."""

    present: tuple[str, ...] = ()  # the hospitals whose programs run
    stopped: tuple[str, ...] = ()  # those whose programs were just seen to end
    departures: Departures | None = None  # by the monotonic clock of the server's machine
    other_wires: tuple[tuple[str, str], ...] = ()  # any nodes just turned away, and their releases


def has_stopped(hospital: str, ports: Collection[Departures]) -> bool | None:
    """Says whether a hospital's last departure from any port was a hang-up, if any knows of one.

    A hang-up shows nothing if a port has been opened since, which may have forgotten that the
    hospital came back and then fell silent there.
    """
    hung_up_s = max(port.hung_up_s.get(hospital, -math.inf) for port in ports)
    if hung_up_s == -math.inf and not any(hospital in port.fell_silent_s for port in ports):
        return None
    return all(hung_up_s > port.fell_silent_s.get(hospital, port.since_s) for port in ports)


class Sightings:
    """The callers have shown certificates, so there are only as many as the operator has signed."""

    def __init__(self) -> None:
        self._last: dict[str, tuple[str, float]] = {}  # each caller's release, and when it called
        self._of_other_wires: set[str] = set()
        self._can_run: dict[str, Programs] = {}
        self.roll = Roll()

    def note(
        self, caller: str, numbers: Iterable[int], now_s: float, can_run: Programs = ()
    ) -> None:
        self._can_run[caller] = can_run or self._can_run.get(caller, ())
        self._last[caller] = named(numbers), now_s
        self._of_other_wires.discard(caller)

    def note_other_wire(self, caller: str, label: str, now_s: float) -> None:
        self._last[caller] = label.partition(" for ")[0], now_s
        self._of_other_wires.add(caller)
        self._can_run.pop(caller, None)

    def note_roll(self, roll: Roll, now_s: float) -> None:
        self.roll, called_s = roll, now_s - 3 * HERE_S  # at the earliest
        for caller, release in roll.other_wires:
            if caller not in self._last or self._last[caller][1] < called_s:
                self.note_other_wire(caller, release, called_s)

    def turned_away_since(self, since_s: float) -> dict[str, str]:
        """Returns the release of each such caller."""
        last = {name: self._last[name] for name in sorted(self._of_other_wires)}
        return {name: release for name, (release, at_s) in last.items() if at_s > since_s}

    def surroundings(self, raft_roles: Mapping[str, RaftRole], now_s: float) -> Surroundings:
        """Members without a quorum stop their etcd, but they still call every server.

        While another voter's etcd still answers, a late call may be that of a member since killed.
        """
        if any(raft_role != "learner" for raft_role in raft_roles.values()):
            return Surroundings(dict(raft_roles))
        since_s = now_s - 2 * (CORE_REVOCATIONS_EVERY_S + timing().silence_s)
        running = (name for name in MEMBERS if name in self._last and self._last[name][1] > since_s)
        return Surroundings({**dict.fromkeys(running, "leaderless"), **raft_roles})

    def as_of(self, now_s: float) -> dict[str, Sighting]:
        return {
            name: Sighting(
                release, now_s - at_s, name not in self._of_other_wires, self._can_run.get(name, ())
            )
            for name, (release, at_s) in self._last.items()
        }


def named(numbers: Iterable[int]) -> str:
    return f"splitledger {'.'.join(map(str, numbers))}"


def latest(told: Iterable[Mapping[str, Sighting]]) -> dict[str, Sighting]:
    """Returns the most recent sighting of each node, out of those that several servers have."""
    pairs = (pair for sightings in told for pair in sightings.items())
    return dict(sorted(pairs, key=lambda pair: pair[1].age_s, reverse=True))
