"""Says when a step asks for its grant, and how many steps may be open.

- A step asks when the bytes ahead of it will last only until its grant has come.
- No more steps are open than can finish within their leases, judging by the last that was saved.
"""

import collections
import math
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.concurrency import Signal, now_s
from splitledger.config.timing import timing

SLOW = 0.65  # of the rate of a good payload: one below that met a narrower place than this link
ASKS_AHEAD = 3  # times the quickest ask, as most take longer
HITCHES = 1.1  # times the best case is how long a step takes a site that runs flat out
LEASE_SHARE = 0.75  # that steps are planned to use. The rest is for a link that falters.
_LATELY = 64  # payloads
_LEAST_S = 1e-4


class _Direction:
    """Measures the uplink or the downlink from its recent payloads."""

    def __init__(self) -> None:
        self._rates = collections.deque[float](maxlen=_LATELY)
        self.bytes_s = self.last_bytes_s = math.inf

    def note(self, size_bytes: int, took_s: float) -> bool:
        """Takes note of a payload, and returns whether it was slow."""
        self.last_bytes_s = size_bytes / max(took_s, _LEAST_S)
        self._rates.append(self.last_bytes_s)
        self.bytes_s = sorted(self._rates)[len(self._rates) * 3 // 4]
        return self.last_bytes_s < SLOW * self.bytes_s


@dataclass(eq=False)
class Crossing:
    """One step's use of the link. About as many bytes come down as go up."""

    size_bytes: int
    up_bytes_s: float  # at which the upload should go
    cycle_s: float  # how often this hospital could start such a step, if nothing held it back
    upload_s: float = 0.0
    began_s: float = 0.0
    were_slow: tuple[bool, bool] = False, False  # its upload and its download

    @property
    def left_s(self) -> float:
        spent_s = max(0.0, now_s() - self.began_s)
        return max(0.0, self.size_bytes / self.up_bytes_s - spent_s)


class Link:
    def __init__(self, in_flight: int, size_bytes: int) -> None:
        """`size_bytes` is what a payload is taken to weigh, until one has crossed."""
        self._in_flight, self._size_bytes = in_flight, size_bytes
        self.most_steps = 1  # that may be open
        self.crossing_s = 0.0  # for which the last step's two payloads were on the link
        self._up, self._down = _Direction(), _Direction()
        self.ask_s = 0.0  # the quickest ever, since all recent ones may have waited for credits
        self.most_asks = 1  # that may await their answers
        self.has_waited = False  # the last ask took so long that others must have come first
        self._saved_s = collections.deque([-math.inf], maxlen=in_flight)  # when the last steps were
        self._is_thin = False  # an upload is too long for another step to wait out
        self._step_s = 0.0  # what a step takes, by the last that was saved, if credits are free
        self._queue: list[Crossing] = []  # of the open steps, from their grants to their features
        self._changed = Signal()

    async def until_time_to_ask(self, asks: Callable[[], int]) -> None:
        """Waits until the uplink will be free once a grant has come, beside those of `asks`.

        A grant that comes early holds a server's memory, which may be reclaimed.
        """
        if self._is_thin:  # so the upload under way may end long after it is due
            await self._changed.until(lambda: not asks() and not self._queue)
        ahead_s = min(ASKS_AHEAD * self.ask_s, timing().reclaim_s / 2)
        upload_s = self._size_bytes / self._up.bytes_s
        await self._wait_out(lambda: self._busy_s + asks() * upload_s - ahead_s)

    def note_fewer_asks(self) -> None:
        self._changed.notify()

    def plan(self) -> Crossing:
        size_bytes, bytes_s = self._size_bytes, self._likely_bytes_s(self._up)
        cycle_s = max(size_bytes / min(bytes_s, self._down.bytes_s), self._step_s / self._in_flight)
        return Crossing(size_bytes, bytes_s, cycle_s)

    def _likely_bytes_s(self, way: _Direction) -> float:
        return way.last_bytes_s if self._is_thin else way.bytes_s

    def note_ask(self, took_s: float) -> None:
        self.ask_s = min(self.ask_s or took_s, took_s)
        self.has_waited = took_s > ASKS_AHEAD * self.ask_s

    def enqueue(self, crossing: Crossing) -> None:
        """Gives a step the next place in the uplink's timetable."""
        crossing.began_s = now_s() + self._busy_s
        self._queue.append(crossing)

    def dequeue(self, crossing: Crossing) -> None:
        """Takes a step out of the timetable, unless it is out already."""
        if crossing in self._queue:
            self._queue.remove(crossing)
            self._changed.notify()

    @property
    def _busy_s(self) -> float:
        return sum(each.left_s for each in self._queue)

    async def _wait_out(self, left_s: Callable[[], float]) -> None:
        """An upload that is answered sooner than it was due gives up the rest of its time."""
        while not await self._changed.until(lambda: left_s() < _LEAST_S, left_s()):
            pass

    def note_uploaded(self, crossing: Crossing, took_s: float) -> None:
        self._size_bytes, crossing.upload_s = crossing.size_bytes, took_s
        crossing.were_slow = self._up.note(crossing.size_bytes, took_s), False
        self._is_thin = crossing.size_bytes / self._up.bytes_s > timing().reclaim_s / 2
        self.dequeue(crossing)

    def note_downloaded(self, crossing: Crossing, took_s: float, is_empty: bool = False) -> None:
        """Notes a download. With one model it `is_empty`, and says nothing of the link."""
        self.crossing_s = crossing.upload_s + took_s
        was_slow = not is_empty and self._down.note(crossing.size_bytes, took_s)
        crossing.were_slow = crossing.were_slow[0], was_slow

    def note_saved(self, took_s: float, longest_stage_s: float, lease_s: float) -> None:
        """Each further step can hold one up for as long as it takes in its busiest stage."""
        self._step_s = HITCHES * (took_s + self.ask_s)
        # Asks go one at a time, unless steps follow each other more closely than a round trip.
        apart_s = (now_s() - self._saved_s[0]) / len(self._saved_s)
        self._saved_s.append(now_s())
        self.most_asks = min(
            self._in_flight, 1 + int(HITCHES * self.ask_s / max(apart_s, _LEAST_S))
        )
        spare_s = max(0.0, LEASE_SHARE * lease_s - took_s)
        self.most_steps = min(self._in_flight, 1 + int(spare_s / max(longest_stage_s, _LEAST_S)))

    def note_overrun(self) -> None:
        """Whatever was measured has proved wrong, if only because a server lied about it."""
        self.most_steps, self._up, self._down = 1, _Direction(), _Direction()
