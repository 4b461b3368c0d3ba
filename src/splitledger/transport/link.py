"""Shares a node's link between the payloads that it sends, at the speeds of `protocol/speeds.py`.

Each peer has a path with a speed of its own. The link is to blame for a queue if several paths
together carry about what the fastest can alone, and only then has it a speed. Many thin paths that
fill a link are left to share it as TCP does. The event loop looks at TCP's counters, also after the
kernel has a payload, and sets the *cells* by which the pools' threads go (`pieces.h`).

A thread books the path and the link for each piece. The earlier a sender's place, the further ahead
it may book the link. So it has all the time that it can use, and the next gets the rest. Whoever is
slow or stalled books nothing, and holds up nobody.
"""

import asyncio
import contextlib
import itertools
import math
import time
from array import array
from collections.abc import Iterator
from dataclasses import dataclass, field

from splitledger.config.timing import LOOK_S
from splitledger.protocol.speeds import LEAST_CATCH_UP_S, RESTING_GAIN, Look, Speed
from splitledger.transport.tuning import Tuning, look_at

# The cells of a path: when it is next free, its pace, how much lateness its sender may make up for,
# and how much time that has lost in all. A link has the first two.
FREE_S, BYTES_S, CATCH_UP_S, LATE_S = range(4)
SENT, READY, LEAD_S = range(3)  # of a sender
_MOST_LEAD_S = 0.001  # by which the first sender may book ahead
_THIN = 0.5  # of the fastest path: a slower one cannot make up for lost time, and so goes first
_ALIKE = 0.7, 1.25  # times the fastest path's speed
_KNOWN_S = 10.0  # for which the link's speed counts, after it was last found full


@dataclass(eq=False)
class Path:
    speed: Speed = field(default_factory=Speed)
    cells: "array[float]" = field(
        default_factory=lambda: array("d", [0.0, math.inf, LEAST_CATCH_UP_S, 0.0])
    )
    lanes: list[Tuning] = field(default_factory=list)
    late_s: float = 0.0  # at the last look
    renewed_s: float = -math.inf

    def look(self) -> Look:
        before_s, self.late_s = self.late_s, self.cells[LATE_S]
        return look_at(self.lanes)._replace(late_s=self.late_s - before_s)


@dataclass(eq=False)
class Sender:
    path: Path
    order: tuple[float, int]
    cells: "array[float]" = field(default_factory=lambda: array("d", [0.0, 0.0, 0.0]))


class Link:
    def __init__(self) -> None:
        self.cells = array("d", [0.0, math.inf])
        self._paths: dict[str, Path] = {}
        self._speed = Speed()
        self._senders: list[Sender] = []
        self._busy: set[Path] = set()  # that have a sender, or bytes on their way
        self._numbers = itertools.count()
        self._fastest_bytes_s = 0.0  # of the paths' speeds
        self._looked_s = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    @property
    def bytes_s(self) -> float:
        """Is infinite unless the link itself has been full."""
        if time.monotonic() - self._speed.full_s > _KNOWN_S:
            return math.inf
        return max(self._speed.bytes_s, self._fastest_bytes_s)

    def path_to(self, peer: str) -> Path:
        if peer not in self._paths:
            known = (e.speed.bytes_s for e in self._paths.values() if e.speed.full_s > -math.inf)
            self._paths[peer] = Path(Speed(min(known, default=0.0)))
        return self._paths[peer]

    @contextlib.contextmanager
    def sending(self, path: Path, rank: float) -> Iterator[Sender]:
        in_use = [each.path for each in self._senders]
        for cells, is_idle in (path.cells, path not in in_use), (self.cells, not in_use):
            if is_idle:  # so there is nothing to catch up on
                cells[FREE_S] = max(cells[FREE_S], time.monotonic())
        self._senders.append(sender := Sender(path, (rank, next(self._numbers))))
        self._give_places()
        if path.lanes:
            self._busy.add(path)
            self._timer = self._timer or asyncio.get_running_loop().call_later(0, self._look)
        try:
            yield sender
        finally:
            self._senders.remove(sender)
            self._give_places()

    def _give_places(self) -> None:
        """A pool sends its own payloads in order, so all of one path have its best place."""
        places: dict[Path, int] = {}
        for sender in sorted(self._senders, key=lambda e: (not self._is_thin(e.path), e.order)):
            sender.cells[LEAD_S] = _MOST_LEAD_S / (1 + places.setdefault(sender.path, len(places)))

    def _is_thin(self, path: Path) -> bool:
        return path.speed.pace_bytes_s < _THIN * self._fastest_bytes_s

    def _look(self) -> None:
        at_s, fastest_bytes_s = time.monotonic(), self._fastest_bytes_s
        span_s, self._looked_s = at_s - self._looked_s, at_s
        looks = {path: path.look() for path in self._busy}
        total = _together([*looks.values()])
        least, most = (times * fastest_bytes_s * span_s for times in _ALIKE)
        are_several = sum(look.arrived_bytes > 0 for look in looks.values()) > 1
        may_be_to_blame = are_several and total.arrived_bytes < most
        self._speed.note(at_s, total, may_be_to_blame)
        for path, look in looks.items():
            path.speed.note(at_s, look, not may_be_to_blame or total.arrived_bytes < least)
            path.cells[BYTES_S] = path.speed.pace_bytes_s
            path.cells[CATCH_UP_S] = path.speed.catch_up_s
            if at_s > path.renewed_s + LOOK_S:
                path.renewed_s = at_s
                for lane in path.lanes:
                    lane.spare_it_the_pause(path.speed.bytes_s / len(path.lanes))
            is_sending = any(each.path is path for each in self._senders)
            if not (is_sending or look.arrived_bytes or look.is_busy):
                self._busy.remove(path)
        self._fastest_bytes_s = max(path.speed.bytes_s for path in self._paths.values())
        least_bytes_s = RESTING_GAIN * self._speed.margin * self.bytes_s
        self.cells[BYTES_S] = max(self._speed.pace_bytes_s, least_bytes_s)
        look_s = min(path.speed.look_s for path in looks)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(look_s, self._look) if self._busy else None


def _together(looks: list[Look]) -> Look:
    """A queue that these share holds up all that are in use."""
    if len(looks) == 1:
        return looks[0]
    used = [look for look in looks if look.arrived_bytes]
    return Look(
        sum(look.arrived_bytes for look in looks),
        sum(look.lost_bytes for look in looks),
        min((look.queue_s for look in used), default=0.0),
        max((look.round_trip_s for look in used), default=0.0),
        sum(look.windows_bytes_s for look in looks),
        max((look.late_s for look in looks), default=0.0),
        min((look.jitter_s for look in used), default=0.0),
    )
