"""Finds how fast a sender may go on a path or a link, and spaces its pieces accordingly.

TCP's windows alone let a payload out in one burst, which a short queue drops and a long one makes
every small message wait behind. So pieces are *paced*, and the pace follows what is acknowledged:

- It is a *gain* above the best rate so far. While that rate grows, so does the gain.
- A rate says that the path is full only if packets also queued or were lost in numbers. Windows,
  a busy processor and stray losses thus never lower the pace.
- Once the path is full the sender *rests* just below its speed, and then tries the least gain.
- The speed falls only if the path stays full through a rest, and only to the best rates of that
  rest. So it cannot sink below what really arrives.

journal/lanes.md has what else was tried.
"""

import math
import statistics
from typing import NamedTuple

GAINS = 1.06, 1.12, 1.25, 1.5, 2.0
RESTING_GAIN = 0.97
RESTING_ROUNDS = 16
QUEUE_S = 0.004  # beyond the shortest round trip. A shorter queue shows itself by its losses.
LOST_SHARE = 0.005
LEAD_S = 0.003  # by which the first sender may be ahead of a timetable, or late and lose nothing
_ROUND_LOOKS = 7  # whose median is its rate, since some fall on a payload's start or end
_LOOK_BYTES = 1 << 18
_SHORTEST_LOOK_S, _LONGEST_LOOK_S = 0.003, 0.05


class Look(NamedTuple):
    """What TCP has counted on some lanes since the last look at them."""

    arrived_bytes: int
    lost_bytes: int
    queue_s: float
    round_trip_s: float


class Speed:
    def __init__(self, most_gain: float = GAINS[-1]) -> None:
        self.bytes_s = 0.0  # until a round has ended
        self.full_s = -math.inf  # when it was last found full
        self._gains = [gain for gain in GAINS if gain <= most_gain]
        self._rung, self._resting = len(self._gains) - 1, 0
        self._rested: list[tuple[float, bool]] = []  # each round's rate, and if the path was full
        self._round: list[tuple[float, Look, bool]] = []
        self._looked_s = self._counts_from_s = -math.inf
        self._was_arriving = False

    @property
    def pace_bytes_s(self) -> float:
        gain = RESTING_GAIN if self._resting else self._gains[self._rung]
        return gain * self.bytes_s or math.inf

    @property
    def look_s(self) -> float:
        """How far apart its looks should be."""
        return min(max(_LOOK_BYTES / self.pace_bytes_s, _SHORTEST_LOOK_S), _LONGEST_LOOK_S)

    def note(self, at_s: float, look: Look, is_the_limit: bool = True) -> None:
        """Unless this pace `is_the_limit` of the senders, a low rate says nothing of the path."""
        since_s, self._looked_s = self._looked_s, at_s
        was_arriving, self._was_arriving = self._was_arriving, look.arrived_bytes > 0
        if was_arriving and look.arrived_bytes > 0 and self._counts_from_s <= since_s < at_s:
            self._round.append((look.arrived_bytes / (at_s - since_s), look, is_the_limit))
        if len(self._round) == _ROUND_LOOKS:
            pace_bytes_s = self.pace_bytes_s
            self._end_round(at_s)
            if self.pace_bytes_s != pace_bytes_s:
                self._counts_from_s = at_s + look.round_trip_s

    def _end_round(self, at_s: float) -> None:
        rates, looks, limits = zip(*self._round, strict=True)
        self._round.clear()
        bytes_s = min(statistics.median(rates), self.pace_bytes_s)
        arrived_bytes = sum(look.arrived_bytes for look in looks)
        is_lossy = sum(look.lost_bytes for look in looks) > LOST_SHARE * arrived_bytes
        has_queue = min(look.queue_s for look in looks[_ROUND_LOOKS // 2 :]) > QUEUE_S
        if is_full := (is_lossy or has_queue) and statistics.median(limits) > 0:
            self.full_s = at_s
        if self._resting:
            self._rest(bytes_s, is_full)
        elif bytes_s > self.bytes_s * (1 + (self._gains[self._rung] - 1) / 2):
            self._rung = min(self._rung + 1, len(self._gains) - 1)
        elif is_full:
            self._rung, self._resting = 0, RESTING_ROUNDS
        else:
            self._rung = max(self._rung - 1, 0)
        self.bytes_s = max(self.bytes_s, bytes_s)

    def _rest(self, bytes_s: float, is_full: bool) -> None:
        self._rested.append((bytes_s, is_full))
        self._resting -= 1
        if not self._resting:
            rates, fulls = zip(*self._rested, strict=True)
            self._rested.clear()
            good_bytes_s = sorted(rates)[len(rates) * 3 // 4]
            if 2 * sum(fulls) > len(fulls) and good_bytes_s < self.bytes_s * RESTING_GAIN:
                self.bytes_s, self._resting = good_bytes_s, RESTING_ROUNDS


class Timetable:
    """Shares a path or a link between senders, piece by piece.

    The earlier a sender's place, the further ahead it may book. So it has all the time that it can
    use, and the next gets the rest. Whoever is slow or stalled books nothing, and holds up nobody.
    """

    def __init__(self) -> None:
        self._free_s = -math.inf

    def wait_s(self, at_s: float, place: int) -> float:
        return self._free_s - at_s - LEAD_S / (1 + place)

    def book(self, at_s: float, takes_s: float) -> None:
        self._free_s = max(self._free_s, at_s) + takes_s
