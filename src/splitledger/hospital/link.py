"""Flow control for a hospital's link: when a step uploads, and how fast.

TCP alone fills a queue in each direction. The acknowledgements of one direction then wait behind
the payloads of the other, so both run in fits and starts, and every small message of a step waits
too. This keeps the queues short instead (journal/flow-control.md):

- Whoever receives a payload times it. The best recent rates of a direction give its speed.
- Payloads are *paced* just below that speed. Every fourth is a *probe*, and goes just above it.
  While probes arrive as fast as they were sent, all payloads are probes, and ever bolder ones.
  A payload gets its pace only as it leaves, so that the one before has been timed.
- Uploads follow a timetable: each begins as the last byte of the one before is due to leave.
- On a thin link downloads take turns too, or they lose packets until their servers seem silent.
- A payload has as many stripes as it takes to keep the path full with small windows.
- No more steps are open than can finish within their leases, judging by the last that was saved.
"""

import collections
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.concurrency import Signal, now_s
from splitledger.config.timing import LONGEST_QUEUE_S, WARM_PAYLOAD_S, timing
from splitledger.protocol.steps import MOST_NUMBER

PACE = 0.95  # of the measured speed
# How far above the pace a probe goes, by the direction's boldness. A gentle one builds too short a
# queue to lose a packet. It comes twice, as an error in timing often lets one seem to keep up.
PROBES = 0.09, 0.09, 0.2, 0.4, 0.7
# The kernel may fall several percent short of a pace, so only a probe of this boldness proves that
# the link is the limit. Probes are so bold while the lanes are new, and now and then afterwards.
TELLING = 2
KEPT_UP = 0.7  # of what a probe adds to the pace: if so much of it arrives, nothing held it back
GAINED = 0.1  # on the pace: a probe that gains so much has found a higher speed, if not its own
SLOW = 0.65  # of the rate of a good payload: one below that met a narrower place than this link
LONGEST_TURN = 1.1  # times a download. The next step's backward pass may overlap what is left.
LEASE_SHARE = 0.75  # that steps are planned to use. The rest is for a link that falters.
# That a stripe is to keep on its way. TCP keeps so much even if 1% of its packets are lost.
STRIPE_WINDOW_BYTES = 1 << 14
LEAST_STRIPE_BYTES = 1 << 19
_REMEMBERED = 256  # payloads. So many, since too high a pace costs less than too low a one.
_LATELY = 64  # payloads
_WARMING = 8  # payloads, within which new lanes get up to speed
_PROBE_EVERY = 4  # payloads
_RESTING = 16  # payloads between two probes if one was slow, as the first probably cost a packet
_QUEUED_BYTES = 3 << 20  # in both directions together, at worst
_LEAST_S = 1e-4
# Of a payload's time, so much passes in starting and ending its stripes. If that counted, no probe
# of a fast link would keep up.
_HANDLING_S = 0.004


class Pace(NamedTuple):
    bytes_s: int  # or 0 for no limit
    probe: float = 0.0  # by what share that is above the usual pace


_UNPACED = Pace(0)


class _Direction:
    """Measures the uplink or the downlink from its recent payloads."""

    def __init__(self) -> None:
        self._rates = collections.deque[float](maxlen=_REMEMBERED)  # in bytes a second
        self._boldness = len(PROBES) - 1
        self._planned = self._noted = self._probed = self._rests_until = 0  # payloads
        self.bytes_s = math.inf  # the pace of a payload that is no probe

    def note(self, size_bytes: int, took_s: float, pace: Pace) -> bool:
        """Takes note of a payload that was sent at this pace, and returns whether it was slow."""
        on_the_link_s = max(took_s - _HANDLING_S, took_s / 2, _LEAST_S)
        bytes_s = min(size_bytes / on_the_link_s, pace.bytes_s or math.inf)
        self._noted += 1
        if pace.probe:
            gain = bytes_s * (1 + pace.probe) / pace.bytes_s - 1
            change = 1 if gain >= KEPT_UP * pace.probe else 0 if gain >= GAINED else -1
            self._boldness = min(max(self._boldness + change, 0), len(PROBES) - 1)
        elif took_s > WARM_PAYLOAD_S:
            self._boldness = 0
        if took_s <= WARM_PAYLOAD_S and (self._noted < _WARMING or not self._noted % _REMEMBERED):
            self._boldness = max(self._boldness, TELLING)
        if bytes_s > 1.15 * self.bytes_s:  # so the link has grown, or a connection has got warm
            self._rates.clear()
        self._rates.append(bytes_s)
        # Not the very best, which may be an error in timing.
        self.bytes_s = PACE * sorted(self._rates)[-1 - len(self._rates) // 32]
        lately = sorted(list(self._rates)[-_LATELY:])
        if is_slow := bytes_s < SLOW * lately[len(lately) * 3 // 4]:
            self._rests_until = self._probed + _RESTING
        return is_slow

    @property
    def last_bytes_s(self) -> float:
        return self._rates[-1] if self._rates else math.inf

    @property
    def good_bytes_s(self) -> float:
        """The best rate of the last few payloads."""
        return max(itertools.islice(reversed(self._rates), _WARMING))

    def paced(self, bytes_s: float, may_probe: bool = True) -> Pace:
        """Returns the next payload's limit, which is `bytes_s` unless that payload is a probe."""
        self._planned += 1
        is_its_turn = self._planned > self._rests_until and not self._planned % _PROBE_EVERY
        is_due = self._boldness > 0 or is_its_turn
        probe = PROBES[self._boldness] if may_probe and is_due else 0.0
        self._probed = self._planned if probe else self._probed
        bytes_s *= 1 + probe
        return Pace(math.ceil(bytes_s), probe) if bytes_s < MOST_NUMBER else _UNPACED


@dataclass(eq=False)
class Crossing:
    """One step's use of the link. About as many bytes come down as go up."""

    size_bytes: int
    stripes: int
    up_bytes_s: float  # at which the upload should go
    cycle_s: float  # that a payload takes in the slower direction
    up_pace: Pace = _UNPACED  # until its turn has come
    down_pace: Pace = _UNPACED
    upload_s: float = 0.0
    began_s: float | None = None
    is_sent: bool = False  # the kernel has taken all of the upload, but may still hold its end
    were_slow: tuple[bool, bool] = False, False  # its upload and its download

    @property
    def left_s(self) -> float:
        spent_s = 0 if self.began_s is None else now_s() - self.began_s
        return max(0.0, self.size_bytes / self.up_bytes_s - spent_s)


class Link:
    def __init__(self, in_flight: int, size_bytes: int) -> None:
        """`size_bytes` is what a payload is taken to weigh, until one has crossed."""
        self._in_flight, self._size_bytes = in_flight, size_bytes
        self.most_steps = 1  # that may be open
        self.crossing_s = 0.0  # for which the last step's two payloads were on the link
        self._up, self._down = _Direction(), _Direction()
        self.ask_s = 0.0  # the quickest ever, since all recent ones may have waited for credits
        self._widest = 0  # the most stripes that an upload has had
        self._is_thin = False  # an upload is too long for another step to wait out
        self._queue: list[Crossing] = []  # of the open steps, from their grants to their features
        self._turn_s = 0.0  # for which the last download had the downlink to itself
        self._next_upload_s = self._next_download_s = -math.inf
        self._changed = Signal()

    def plan(self, most_stripes: int = 0) -> Crossing:
        size_bytes, bytes_s = self._size_bytes, self._likely_bytes_s(self._up)
        cycle_s = size_bytes / min(bytes_s, self._down.bytes_s)
        return Crossing(size_bytes, self._stripes(most_stripes), bytes_s, cycle_s)

    def _likely_bytes_s(self, way: _Direction) -> float:
        return way.last_bytes_s if self._is_thin else way.bytes_s

    def _stripes(self, most: int) -> int:
        """Returns how many stripes the path's measured speed calls for, or 0 for a whole payload.

        If windows have limited that speed, they were larger than `STRIPE_WINDOW_BYTES`. So the
        number grows until something else is the limit.
        """
        rates = map(self._likely_bytes_s, (self._up, self._down))
        bytes_s = max(filter(math.isfinite, rates), default=0)  # of the ways that were measured
        windows = math.ceil(bytes_s * self.ask_s / STRIPE_WINDOW_BYTES)
        stripes = min(
            1 << max(0, windows - 1).bit_length(),  # few changes, as each new lane is slow at first
            self._size_bytes // LEAST_STRIPE_BYTES,
            most,
        )
        return stripes if stripes > 1 else 0

    @property
    def queue_s(self) -> float:
        """How long a keepalive may wait, as no pace holds back a new connection's first burst.

        On a thin link it may also be lost again and again, until another step's payload has ended.
        """
        queued_s = _QUEUED_BYTES / min(self._up.bytes_s, self._down.bytes_s)
        return min(max(queued_s, self._turn_s), LONGEST_QUEUE_S)

    def note_ask(self, took_s: float) -> None:
        self.ask_s = min(self.ask_s or took_s, took_s)

    def enqueue(self, crossing: Crossing) -> None:
        """Gives a step the next place in the uplink's timetable."""
        self._queue.append(crossing)

    def dequeue(self, crossing: Crossing) -> None:
        """Takes a step out of the timetable, unless it is out already."""
        if crossing in self._queue:
            self._queue.remove(crossing)
            self._changed.notify()

    async def until_its_turn(self, crossing: Crossing) -> None:
        def ahead() -> list[Crossing]:
            return self._queue[: self._queue.index(crossing)]

        await self._changed.until(lambda: all(each.is_sent for each in ahead()))
        await self._wait_out(lambda: self._busy_s(ahead()))
        crossing.began_s, crossing.up_bytes_s = now_s(), self._likely_bytes_s(self._up)
        if crossing.stripes > self._widest:  # so fewer windows may have limited what was measured
            self._widest = crossing.stripes
        else:
            crossing.up_pace = self._up.paced(self._up.bytes_s)
        # If uploads came more often than turns, steps would queue for those in a server's memory.
        self._next_upload_s = crossing.began_s + self._turn_s

    @contextlib.asynccontextmanager
    async def downlink(self, crossing: Crossing) -> AsyncIterator[None]:
        """Holds a step's turn, from sending its features' gradient to having the activations'.

        Downloads begin as often as uploads do, so a slower pace would only make them overlap. On a
        thin link a download is never a probe, as it would crowd out the keepalives of the step that
        is uploading.
        """
        await self._wait_out(lambda: self._next_download_s - now_s())
        bytes_s = max(self._up.bytes_s, self._down.bytes_s)
        crossing.down_pace = self._down.paced(bytes_s, may_probe=not self._is_thin)
        download_s = crossing.size_bytes / self._down.last_bytes_s if self._is_thin else 0.0
        began_s = now_s()
        self._next_download_s = ends_s = began_s + LONGEST_TURN * download_s
        try:
            yield
        finally:
            self._turn_s = min(now_s(), ends_s) - began_s
            if now_s() < ends_s:
                self._next_download_s = -math.inf
                self._changed.notify()

    def _busy_s(self, ahead: list[Crossing]) -> float:
        """How long until the timetable has room for an upload after these."""
        return max(sum(each.left_s for each in ahead), self._next_upload_s - now_s())

    async def _wait_out(self, left_s: Callable[[], float]) -> None:
        """An upload that is answered sooner than it was due gives up the rest of its time."""
        while not await self._changed.until(lambda: left_s() < _LEAST_S, left_s()):
            pass

    def note_sent(self, crossing: Crossing) -> None:
        crossing.is_sent = True
        self._changed.notify()

    def note_uploaded(self, crossing: Crossing, took_s: float) -> None:
        self._size_bytes, crossing.upload_s = crossing.size_bytes, took_s
        crossing.were_slow = self._up.note(crossing.size_bytes, took_s, crossing.up_pace), False
        # New lanes are slow at first. If steps took turns for that, the lanes would never get warm.
        shown_s = took_s if took_s > WARM_PAYLOAD_S else crossing.size_bytes / self._up.good_bytes_s
        self._is_thin = shown_s > timing().reclaim_s / 2
        self.dequeue(crossing)

    def note_downloaded(self, crossing: Crossing, took_s: float, is_empty: bool = False) -> None:
        """Notes a download. With one model it `is_empty`, and says nothing of the link."""
        self.crossing_s = crossing.upload_s + took_s
        was_slow = not is_empty and self._down.note(crossing.size_bytes, took_s, crossing.down_pace)
        crossing.were_slow = crossing.were_slow[0], was_slow

    def note_saved(self, took_s: float, longest_stage_s: float, lease_s: float) -> None:
        """Each further step can hold one up for as long as it takes in its busiest stage."""
        spare_s = max(0.0, LEASE_SHARE * lease_s - took_s)
        self.most_steps = min(self._in_flight, 1 + int(spare_s / max(longest_stage_s, _LEAST_S)))

    def note_overrun(self) -> None:
        """Whatever was measured has proved wrong, if only because a server lied about it."""
        self.most_steps, self._up, self._down = 1, _Direction(), _Direction()
        self._widest = 0
