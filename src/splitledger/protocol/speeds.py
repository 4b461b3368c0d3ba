"""Finds how fast a sender may go on a path or a link.

TCP's windows alone let a payload out in one burst, which a short queue drops and a long one makes
every small message wait behind. So pieces are *paced*, and the pace follows what is acknowledged:

- It is a *gain* above the best rate so far: as much as would build only a short queue before that
  was noticed. While the rate keeps up and nothing queues, the gain doubles.
- A rate says that the path is full only if packets also queued or were lost in numbers. Windows,
  a busy processor and stray losses thus never lower the pace.
- Once the path is full the sender *rests* just below its speed.
- The speed falls only if the path stays full through a rest, and only to the best rates of that
  rest. So it cannot sink below what really arrives.

journal/lanes.md has what else was tried.
"""

import collections
import math
import statistics
from typing import NamedTuple

LEAST_GAIN, MOST_GAIN = 1.05, 1.5
RISKED_S = 0.008  # of queue, by a gain on a path that is full already
_BURST_BYTES = 16 << 20  # after about so much, a sender pauses by itself
RESTING_GAIN = 0.97
RESTING_ROUNDS = 16
QUEUE_S = 0.006  # beyond the shortest round trip. A shorter queue shows itself by its losses.
LOST_SHARE = 0.005
_LATELY = 8  # rounds
_NEARLY = 0.85  # of the speed: a queue beside a lower rate is none of this sender's making
_SHORT = 0.99  # of the pace: if less than this arrives through a rest, the path has become slower
_ROUND_LOOKS = 5  # of which none falls on the start or the end of a payload
# The first round is brief. New lanes double their windows in bursts, until one overflows a queue.
_FIRST_LOOKS, _FIRST_LOOK_S = 2, 0.002
_LOOK_BYTES = 1 << 20
_SHORTEST_LOOK_S, _LONGEST_LOOK_S = 0.006, 0.05


class Look(NamedTuple):
    """What TCP has counted on some lanes since the last look at them."""

    arrived_bytes: int
    lost_bytes: int
    queue_s: float
    round_trip_s: float


class Speed:
    def __init__(self) -> None:
        self.bytes_s = 0.0  # until a round has ended
        self.round_trip_s = 0.0
        self.full_s = -math.inf  # when it was last found full
        self._gain, self._resting = LEAST_GAIN, 0
        self._rates = collections.deque[float](maxlen=_LATELY)
        self._rested: list[tuple[float, bool, bool]] = []  # as `_rest` is given them
        self._round: list[tuple[float, Look, bool]] = []
        self._looked_s = self._counts_from_s = -math.inf
        self._was_arriving = False
        self.has_overrun = False  # its last gain was noticed only once packets were lost
        self._last: tuple[float, Look, bool] | None = None  # which counts if bytes go on arriving

    @property
    def pace_bytes_s(self) -> float:
        gain = RESTING_GAIN if self._resting else self._gain
        return gain * self.bytes_s or math.inf

    @property
    def look_s(self) -> float:
        """How far apart its looks should be."""
        if not self.bytes_s:
            return _FIRST_LOOK_S
        return min(max(_LOOK_BYTES / self.pace_bytes_s, _SHORTEST_LOOK_S), _LONGEST_LOOK_S)

    def note(self, at_s: float, look: Look, is_the_limit: bool = True) -> None:
        """Unless this pace `is_the_limit` of the senders, a low rate says nothing of the path."""
        since_s, self._looked_s = self._looked_s, at_s
        was_arriving, self._was_arriving = self._was_arriving, look.arrived_bytes > 0
        last, self._last = self._last, None
        if last and look.arrived_bytes:
            self._round.append(last)
        if was_arriving and look.arrived_bytes and self._counts_from_s <= since_s < at_s:
            self._last = at_s - since_s, look, is_the_limit
        if len(self._round) == (_ROUND_LOOKS if self.bytes_s else _FIRST_LOOKS):
            pace_bytes_s = self.pace_bytes_s
            self._end_round(at_s)
            if self.pace_bytes_s != pace_bytes_s:
                self._counts_from_s, self._last = at_s + look.round_trip_s, None

    def _end_round(self, at_s: float) -> None:
        spans_s, looks, limits = zip(*self._round, strict=True)
        self._round.clear()
        arrived_bytes = sum(look.arrived_bytes for look in looks)
        bytes_s = arrived_bytes / sum(spans_s)
        is_lossy = sum(look.lost_bytes for look in looks) > LOST_SHARE * arrived_bytes
        has_queue = min(look.queue_s for look in looks[len(looks) // 2 :]) > QUEUE_S
        if is_full := (is_lossy or has_queue) and statistics.median(limits) > 0:
            self.round_trip_s = 0.0
        self.full_s = at_s
        has_grown = bytes_s > (self.bytes_s + self.pace_bytes_s) / 2
        if self._resting:
            self._rest(bytes_s, is_full, is_lossy)
        elif is_full and not has_grown and (is_lossy or bytes_s > _NEARLY * self.bytes_s):
            self._resting, self.has_overrun = RESTING_ROUNDS, is_lossy
        # One round alone may seem quick, if acknowledgements were held up before it.
        if not (is_full and self._resting and self.bytes_s):
            self._rates.append(bytes_s)
            self.bytes_s = max(self.bytes_s, sorted(self._rates)[-2:][0])
        self.round_trip_s = looks[-1].round_trip_s
        unnoticed_s = min(self.round_trip_s + sum(spans_s), _BURST_BYTES / self.bytes_s)
        gain = LEAST_GAIN if self.has_overrun else max(1 + RISKED_S / unnoticed_s, LEAST_GAIN)
        if has_grown and not (self._resting or is_lossy or looks[-1].queue_s > QUEUE_S / 2):
            gain = max(gain, 2 * self._gain - 1)
        self._gain = min(gain, MOST_GAIN)

    def _rest(self, bytes_s: float, is_full: bool, is_lossy: bool) -> None:
        self._rested.append((bytes_s, is_full, is_lossy))
        self._resting -= 1
        rates, fulls, losses = zip(*self._rested, strict=True)
        # A pace that is too high costs little unless it loses packets.
        is_costly = all(losses) and 2 * len(losses) == RESTING_ROUNDS
        if is_costly or not self._resting:
            good_bytes_s = sorted(rates)[len(rates) * (2 if is_costly else 3) // 4]
            if 2 * sum(fulls) > len(fulls) and good_bytes_s < _SHORT * RESTING_GAIN * self.bytes_s:
                self.bytes_s, self._resting = good_bytes_s, RESTING_ROUNDS
                self._rates.clear()
        if self._resting in (0, RESTING_ROUNDS):
            self._rested.clear()
