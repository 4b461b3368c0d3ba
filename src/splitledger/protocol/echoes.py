"""Finds the servers whose links hold messages up, within about a second.

This affects speed, but never safety. Heartbeats are numbered, and each report *echoes* the number
of the last one that its server has had. So the coordinator sees the queues of a link in both
directions, also while reports keep coming. It counts in its own heartbeats and not in seconds, so
it blames nobody for its own pause.

A server is *late* if its echo is far behind the quickest server's. It is spared work like a
straggler (`stragglers.py`), which takes many seconds to name. A thin link clears as soon as it has
no work, so a server stays late for a while. If the echoes of all other zones are held up together,
the thin link is the coordinator's own.
"""

import math
from collections.abc import Collection

from splitledger.config.timing import HEARTBEAT_S, SUSPECT_S, timing
from splitledger.protocol.machines import Machines
from splitledger.protocol.stragglers import NOTICEABLE

_STAYS_LATE = round(SUSPECT_S / 2 / HEARTBEAT_S)  # heartbeats


class Echoes:
    def __init__(self, coordinator: str, inherited: Collection[str]) -> None:
        """`inherited` are the servers that count as late from the start."""
        self._coordinator = coordinator
        self.beats = 0  # that have been sent
        self._echoed: dict[str, int] = {}  # by each server that has answered on its present link
        self._first: dict[str, int] = {}  # of each new link, which later echoes may have overtaken
        # Of each late server: the most that it was behind, in seconds, and when it last was.
        self._late = dict.fromkeys(inherited, (0.0, 0))
        self._nearest_s = math.inf  # the least that the other zones have ever been behind
        self._held_up: list[str] = []  # the servers of the other zones, while all are behind
        self._own_link_at = -math.inf  # when an echo last proved that

    @property
    def are_held_up(self) -> bool:
        """Whether all other zones are behind. They may be dead, or the fault may be here."""
        return bool(self._held_up)

    @property
    def blame_own_link(self) -> bool:
        return self.beats - self._own_link_at < _STAYS_LATE

    def note(self, server: str, echo: int) -> None:
        if server in self._held_up:  # so it is not dead
            self._own_link_at = self.beats
        if server not in self._echoed:
            self._first[server] = echo
        self._echoed[server] = echo

    def forget(self, server: str) -> None:
        """Its link has ended."""
        self._echoed.pop(server, None)

    def beat(self, able: Collection[str], machines: Machines, step_s: float) -> dict[str, float]:
        """Counts a heartbeat, and returns by how many seconds each late server has been behind.

        `able` servers could take steps. If most of those would be late, none is.
        """
        echoed, self._first = self._echoed | self._first, {}
        behind_s = {name: (self.beats - echo) * HEARTBEAT_S for name, echo in echoed.items()}
        limit_s = max(timing().failover_s - HEARTBEAT_S, NOTICEABLE * step_s)
        own_zone = machines.zone_of(self._coordinator)
        outside = [name for name in behind_s if machines.zone_of(name) != own_zone]
        nearest_s = min(map(behind_s.__getitem__, outside), default=math.inf)
        self._nearest_s = min(self._nearest_s, nearest_s)
        are_held_up = machines.count_zones(outside) > 1 and nearest_s - self._nearest_s >= limit_s
        self._held_up = outside if are_held_up else []
        quickest_s = min(behind_s.values(), default=0.0)
        for name, own_s in behind_s.items():
            if own_s - quickest_s >= limit_s and not (are_held_up and name in outside):
                worst_s, _ = self._late.get(name, (0.0, 0))
                self._late[name] = max(worst_s, own_s - quickest_s), self.beats
        self.beats += 1
        self._late = {
            n: late for n, late in self._late.items() if self.beats - late[1] <= _STAYS_LATE
        }
        if 2 * sum(name in self._late for name in able) > len(able):
            return {}
        return {name: worst_s for name, (worst_s, _) in self._late.items()}
