"""Shares a node's link between the payloads that it sends, by the rules of `protocol/speeds.py`.

Each peer has a path with a speed of its own. The link's speed counts only if several paths have
lately filled it, and a path alone is never held back by what was found for others. Senders ask from
their own threads. The event loop looks at TCP's counters, also after the kernel has a payload.
"""

import asyncio
import contextlib
import itertools
import math
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from splitledger.protocol.speeds import Look, Speed, Timetable
from splitledger.transport.tuning import Tuning

_THIN = 0.5  # of the fastest path: a slower one cannot make up for lost time, and so goes first
_DOUBLES_S = 5.0  # its speed is taken to double in this time, unless it is found full again


@dataclass(eq=False)
class Path:
    speed: Speed = field(default_factory=Speed)
    timetable: Timetable = field(default_factory=Timetable)
    lanes: list[Tuning] = field(default_factory=list)
    looked_s: float = -math.inf


@dataclass(eq=False)
class Sender:
    path: Path
    order: tuple[float, int]


class Link:
    def __init__(self) -> None:
        self._paths: dict[str, Path] = {}
        self._speed, self._timetable = Speed(), Timetable()
        self._senders: list[Sender] = []
        self._busy: set[Path] = set()  # that have a sender, or bytes on their way
        self._numbers = itertools.count()
        self._fastest_bytes_s = 0.0  # of the paths' paces
        self._lock = threading.Lock()
        self._timer: asyncio.TimerHandle | None = None

    @property
    def bytes_s(self) -> float:
        """Is infinite unless the link itself has been full."""
        doublings = (time.monotonic() - self._speed.full_s) / _DOUBLES_S
        speeds = [self._speed, *(path.speed for path in self._paths.values())]
        return max(each.bytes_s for each in speeds) * 2**doublings if doublings < 8 else math.inf

    def path_to(self, peer: str) -> Path:
        return self._paths.setdefault(peer, Path())

    @contextlib.contextmanager
    def sending(self, path: Path, rank: float) -> Iterator[Sender]:
        sender = Sender(path, (rank, next(self._numbers)))
        self._senders = [*self._senders, sender]  # a new list, as threads may be reading the old
        if path.lanes:
            self._busy.add(path)
            self._timer = self._timer or asyncio.get_running_loop().call_later(0, self._look)
        try:
            yield sender
        finally:
            self._senders = [each for each in self._senders if each is not sender]

    def wait_s(self, sender: Sender) -> float:
        """Returns how long the sender must wait before it books any more."""

        def order(each: Sender) -> tuple[bool, tuple[float, int]]:
            return not self._is_thin(each.path), each.order

        others = (each for each in self._senders if each.path is not sender.path)
        place, at_s = sum(order(each) < order(sender) for each in others), time.monotonic()
        return max(sender.path.timetable.wait_s(at_s, 0), self._timetable.wait_s(at_s, place))

    def book(self, sender: Sender, size_bytes: int) -> None:
        pace_bytes_s, at_s = sender.path.speed.pace_bytes_s, time.monotonic()
        link_bytes_s = max(self._own_bytes_s, self._fastest_bytes_s, pace_bytes_s)
        with self._lock:
            sender.path.timetable.book(at_s, size_bytes / pace_bytes_s)
            self._timetable.book(at_s, size_bytes / link_bytes_s)

    @property
    def _own_bytes_s(self) -> float:
        is_known = time.monotonic() - self._speed.full_s < 2 * _DOUBLES_S
        return self._speed.pace_bytes_s if is_known else math.inf

    def _is_thin(self, path: Path) -> bool:
        return path.speed.pace_bytes_s < _THIN * self._fastest_bytes_s

    def _look(self) -> None:
        at_s, busy = time.monotonic(), list(self._busy)
        look_s = min(path.speed.look_s for path in busy)
        looks = []
        for path in busy:
            if at_s - path.looked_s >= path.speed.look_s:
                looks.append(look := _together([lane.look() for lane in path.lanes]))
                path.speed.note(at_s, look, len(busy) == 1 or self._is_thin(path))
                path.looked_s = at_s
                is_sending = any(each.path is path for each in self._senders)
                if not (is_sending or look.arrived_bytes or any(e.is_busy for e in path.lanes)):
                    self._busy.remove(path)
        if looks:
            self._speed.note(
                at_s, _together(looks), sum(look.arrived_bytes > 0 for look in looks) > 1
            )
        speeds = [path.speed for path in self._paths.values() if path.speed.bytes_s]
        self._fastest_bytes_s = max((each.pace_bytes_s for each in speeds), default=0.0)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(look_s, self._look) if self._busy else None


def _together(looks: list[Look]) -> Look:
    """A queue that these share holds up all that are in use."""
    used = [look for look in looks if look.arrived_bytes]
    return Look(
        sum(look.arrived_bytes for look in looks),
        sum(look.lost_bytes for look in looks),
        min((look.queue_s for look in used), default=0.0),
        max((look.round_trip_s for look in used), default=0.0),
    )
