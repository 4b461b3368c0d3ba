"""Finds how fast a sender may go on a path or a link.

TCP's windows alone let a payload out in one burst, which a short queue drops and a long one makes
every small message wait behind. So pieces are *paced*, and the pace follows what is acknowledged:

- Until the path is first *full*, the pace only spreads TCP's windows over a round trip.
- It is full only if packets queued or were lost in numbers. Windows, a busy processor and stray
  losses thus never lower the pace. On a *thin* path, where a payload takes long and small windows
  soon recover, it takes far more of either. Filling such a path is best left to TCP.
- The sender then *rests* just below the best rate of late, which is its speed.
- After a rest it *probes* with a gain: as much as would build only a short queue before that was
  noticed. While the rate keeps up, the gain doubles. Each probe that fails halves the next one,
  and doubles the rest before it. So a speed that was found in another sender's queue does not last.
  Jitter or lateness hides a small gain. The gain then doubles anyway, until the path is full or the
  gain is at its most.
- The speed falls only if the path stays full in rests, and only to the best rates of those. So it
  cannot sink below what really arrives. If the rate then falls along with the pace, and nothing is
  lost, the path was not to blame. The speed then returns, and only losses lower it for a while.
- A sender that wakes late, as on a busy host, *catches up* by as much as the path has lately
  queued without overflowing. Time that it loses all the same never counts against the path.
- Large windows need seconds to recover if a short queue overflows. So each such overflow lowers the
  pace by a *margin*, for a while.

journal/lanes.md has what else was tried.
"""

import collections
import math
import statistics
from typing import NamedTuple

from splitledger.protocol.pieces import BLOCK_BYTES

LEAST_GAIN, MOST_GAIN = 1.05, 2.0
RISKED_S = 0.008  # of queue, by a gain on a path that is full already
RESTING_GAIN = 0.97
SHORTEST_REST, LONGEST_REST = 2, 32  # rounds
QUEUE_S = 0.006  # beyond the shortest round trip. A shorter queue shows itself by its losses.
LOST_SHARE = 0.005
LEAST_CATCH_UP_S, _MOST_CATCH_UP_S = 0.0007, 0.03
_JITTERS = 3  # times the jitter: a shorter queue may be no more than that
_LEAST_PUNCTUAL = 0.1
_BURST_SHARE = 0.04  # of a round's bytes. So many are lost only to a queue.
_MARGIN_STEP, _LEAST_MARGIN, _MENDS = 0.04, 0.8, 100  # rounds, in which one step is taken back
_LARGE_WINDOWS_BYTES = 2 << 20
_THIN_QUEUE, _THIN_LOST_SHARE = 0.05, 0.08  # of a payload's time, and of its bytes
_WINDOWS_GAIN = 1.25  # as they have grown since the last look
_TELLING_GAIN = 1.2  # a rate that keeps up with this is no error in timing
_BURST_BYTES = 16 << 20  # after about so much, a sender pauses by itself
_LATELY = 8  # rounds
_SOON, _DOUBTING = 4 * _LATELY, 16 * _LATELY  # likewise
_NEARLY = 0.85  # of the speed: a queue beside a lower rate is none of this sender's making
_SHORT = 0.97  # of the pace: if less than this arrives in rests, the path has become slower
_ROUND_LOOKS = 5  # of which none falls on the start or the end of a payload
_LOOK_BYTES = 1 << 20
_PIECES_APART = 3  # times the least piece's time at the pace: a longer silence ends a payload
_SHORTEST_LOOK_S, _LONGEST_LOOK_S = 0.006, 0.05


class Look(NamedTuple):
    """What TCP has counted on some lanes since the last look at them."""

    arrived_bytes: int
    lost_bytes: int
    queue_s: float
    round_trip_s: float
    windows_bytes_s: float = math.inf  # that their windows allow
    late_s: float = 0.0  # of its pace, which the sender has lost by its own fault
    jitter_s: float = 0.0  # by which round trips differ from each other
    is_busy: bool = False  # packets are on their way


class _Round(NamedTuple):
    bytes_s: float
    is_full: bool
    is_lossy: bool


class Speed:
    def __init__(self, likely_bytes_s: float = 0.0) -> None:
        """The node's other paths say what is `likely`, in case its first queue is only jitter."""
        self._likely_bytes_s = likely_bytes_s
        self.bytes_s = 0.0  # until a round has ended
        self.full_s = -math.inf  # when it was last found full
        self.margin = 1.0
        self.payload_bytes = 0  # the last one's size
        self.catch_up_s, self._borne_s = LEAST_CATCH_UP_S, _MOST_CATCH_UP_S
        self._windows_bytes_s = math.inf
        self._gain, self._resting, self._next_rest = LEAST_GAIN, 0, SHORTEST_REST
        self._rates = collections.deque[float](maxlen=_LATELY)
        self._rested = collections.deque[_Round](maxlen=_LATELY)
        self._jitter_s = self._rested_at_bytes_s = 0.0
        self._late_s = self._busy_s = 0.0  # since the last round
        self._late_shares = collections.deque([0.0], maxlen=_LATELY)
        self._fell_from = 0.0, -math.inf  # a speed, and the round in which a queue alone lowered it
        self._rounds = self._doubts_until = 0  # that a queue is of its own making
        self._round: list[tuple[float, Look, bool]] = []
        self._looked_s = self._counts_from_s = -math.inf
        self._was_arriving = False
        self._between_pieces: Look | None = None
        self._last: tuple[float, Look, bool] | None = None  # which counts if bytes go on arriving

    @property
    def pace_bytes_s(self) -> float:
        if self.full_s == -math.inf:
            return _WINDOWS_GAIN * self._windows_bytes_s
        return self.bytes_s * self.margin * (RESTING_GAIN if self._resting else self._gain)

    @property
    def _punctual(self) -> float:
        """The share of its pace that the sender has lately kept."""
        return max(1 - statistics.median_high(self._late_shares), _LEAST_PUNCTUAL)

    @property
    def look_s(self) -> float:
        """How far apart its looks should be."""
        look_s = _LOOK_BYTES / self.pace_bytes_s if self.bytes_s else 0.0
        return min(max(look_s, _SHORTEST_LOOK_S), _LONGEST_LOOK_S)

    def note(self, at_s: float, look: Look, is_the_limit: bool = True) -> None:
        """Unless this pace `is_the_limit` of the senders, a low rate says nothing of the path."""
        self._windows_bytes_s = look.windows_bytes_s or math.inf
        # At a very low pace, most looks fall between two pieces. Those count with the next look.
        apart_s = _PIECES_APART * BLOCK_BYTES / self.pace_bytes_s
        if before := self._between_pieces:
            look = look._replace(lost_bytes=look.lost_bytes + before.lost_bytes)
            look = look._replace(late_s=look.late_s + before.late_s)
            self._was_arriving &= at_s < self._looked_s + apart_s + 2 * _LONGEST_LOOK_S
        is_early = self._was_arriving and not look.arrived_bytes and at_s < self._looked_s + apart_s
        self._between_pieces = look if is_early else None
        if is_early:
            return
        since_s, self._looked_s = self._looked_s, at_s
        was_arriving, self._was_arriving = self._was_arriving, look.arrived_bytes > 0
        self._late_s += look.late_s  # which shows a round trip later, and so is of no one round
        self._busy_s += at_s - since_s if was_arriving else look.late_s
        last, self._last = self._last, None
        if last and look.arrived_bytes:
            self._round.append(last)
        if was_arriving and look.arrived_bytes and self._counts_from_s <= since_s < at_s:
            self._last = at_s - since_s, look, is_the_limit
        # Looks come more often than it needs if a faster path is busy too.
        has_lasted = sum(each[0] for each in self._round) >= (_ROUND_LOOKS - 1) * self.look_s
        if len(self._round) >= _ROUND_LOOKS and has_lasted:
            pace_bytes_s = self.pace_bytes_s
            self._end_round(at_s)
            if self.pace_bytes_s != pace_bytes_s:
                self._counts_from_s, self._last = at_s + look.round_trip_s, None

    def _end_round(self, at_s: float) -> None:
        spans_s, looks, limits = zip(*self._round, strict=True)
        self._round.clear()
        self._late_shares.append(self._late_s / self._busy_s)
        self._late_s, self._busy_s, self._rounds = 0.0, 0.0, self._rounds + 1
        jitter_s = statistics.fmean(look.jitter_s for look in looks)
        self._jitter_s = max(jitter_s, self._jitter_s * (1 - 1 / _LATELY))
        arrived_bytes = sum(look.arrived_bytes for look in looks)
        lost_share = sum(look.lost_bytes for look in looks) / arrived_bytes
        best_bytes_s = max(self.bytes_s, bytes_s := arrived_bytes / sum(spans_s))
        are_windows_large = best_bytes_s * looks[-1].round_trip_s > _LARGE_WINDOWS_BYTES
        spare_s = _THIN_QUEUE * self.payload_bytes / best_bytes_s
        is_thin = spare_s > 2 * QUEUE_S and not are_windows_large
        is_lossy = lost_share > (_THIN_LOST_SHARE if is_thin else LOST_SHARE)
        full_s = max(spare_s if is_thin else QUEUE_S, _JITTERS * self._jitter_s)
        has_queue = min(look.queue_s for look in looks[len(looks) // 2 :]) > full_s
        is_full = (is_lossy or has_queue) and statistics.median(limits) > 0
        was_bold = self.pace_bytes_s > _TELLING_GAIN * self.bytes_s
        unnoticed_s = min(looks[-1].round_trip_s + sum(spans_s), _BURST_BYTES / best_bytes_s)
        self._follow(_Round(bytes_s, is_full, is_lossy), is_thin, unnoticed_s)
        if is_full:
            self.full_s = at_s
        queue_s = max(look.queue_s for look in looks)
        self._note_queue(queue_s, lost_share > _BURST_SHARE / 2 and not was_bold)
        is_costly = is_full and queue_s < QUEUE_S and are_windows_large
        change = _MARGIN_STEP * (-1 if is_costly and lost_share > _BURST_SHARE else 1 / _MENDS)
        self.margin = min(max(self.margin + change, _LEAST_MARGIN), 1.0)

    def _follow(self, ended: _Round, is_thin: bool, unnoticed_s: float) -> None:
        """Sets the speed and the gain. A probe that is too quick goes on for `unnoticed_s`."""
        has_kept_up = ended.bytes_s > max(self.bytes_s, (self.bytes_s + self.pace_bytes_s) / 2)
        # One round alone may seem quick, if acknowledgements were held up before it.
        if not (ended.is_full and self._resting):
            self._rates.append(ended.bytes_s)
            self.bytes_s = max(self.bytes_s, sorted(self._rates)[-2:][0])
        if ended.is_full and self.full_s == -math.inf:  # the rates before were of small windows
            likely_bytes_s = 0.0 if ended.is_lossy else self._likely_bytes_s
            self.bytes_s, has_kept_up = max(self.bytes_s, ended.bytes_s, likely_bytes_s), False
        is_noisy = _JITTERS * self._jitter_s > QUEUE_S or self._punctual < _NEARLY
        is_noisy &= self.catch_up_s > LEAST_CATCH_UP_S and self.full_s > -math.inf
        if self._resting:
            self._rest(ended)
        elif has_kept_up:
            self._next_rest = SHORTEST_REST if self._gain >= _TELLING_GAIN else self._next_rest
            self._gain = min(self._gain if ended.is_lossy else 2 * self._gain - 1, MOST_GAIN)
        elif not ended.is_full and (is_thin or (is_noisy and 2 * self._gain - 1 < MOST_GAIN)):
            self._gain = min(2 * self._gain - 1, MOST_GAIN)
        elif is_noisy or (
            ended.is_full and (ended.is_lossy or ended.bytes_s > _NEARLY * self.bytes_s)
        ):
            if _NEARLY * self.bytes_s > self._rested_at_bytes_s:
                self._next_rest = SHORTEST_REST
                self._rested.clear()  # those rests were of a slower path
            self._resting, self._next_rest = self._next_rest, min(2 * self._next_rest, LONGEST_REST)
            risked_s = 0.0 if ended.is_lossy else RISKED_S * SHORTEST_REST / self._resting
            self._gain = min(max(1 + risked_s / unnoticed_s, LEAST_GAIN), MOST_GAIN)
            self._rested_at_bytes_s = self.bytes_s

    def _note_queue(self, queue_s: float, has_overflowed: bool) -> None:
        """TCP's times are smoothed, so they show about half of a stall or a burst."""
        if has_overflowed and self.catch_up_s > LEAST_CATCH_UP_S:
            self._borne_s = self.catch_up_s / 2
        self._borne_s = min(self._borne_s + _MOST_CATCH_UP_S / _MENDS / 2, _MOST_CATCH_UP_S)
        shown_s = max(2 * queue_s * (queue_s > QUEUE_S), self.catch_up_s * (1 - 1 / _LATELY))
        self.catch_up_s = max(min(shown_s, self._borne_s), LEAST_CATCH_UP_S)

    def _rest(self, ended: _Round) -> None:
        self._rested.append(ended)
        self._resting -= 1
        rates, fulls, losses = zip(*self._rested, strict=True)
        # A pace that is too high costs little unless it loses packets.
        good_bytes_s = sorted(rates)[len(rates) * (2 if all(losses) else 3) // 4] / self._punctual
        is_slower = good_bytes_s < _SHORT * RESTING_GAIN * self.margin * self.bytes_s
        if is_slower and 2 * sum(fulls) > len(fulls) == _LATELY:
            if not any(losses):
                good_bytes_s = self._unless_doubted(good_bytes_s)
            self.bytes_s, self.margin, self._next_rest = good_bytes_s, 1.0, SHORTEST_REST
            self._resting = min(self._resting, _LATELY)
            self._rates.clear()
            self._rested.clear()

    def _unless_doubted(self, lower_bytes_s: float) -> float:
        """Returns the speed after slow rests with a queue, which may be only jitter."""
        former_bytes_s, fell_in = self._fell_from
        if self._rounds < self._doubts_until:
            return self.bytes_s
        if self._rounds < fell_in + _SOON:
            self._doubts_until = self._rounds + _DOUBTING
            return max(former_bytes_s, self.bytes_s)
        self._fell_from = self.bytes_s, self._rounds
        return lower_bytes_s
