"""How quickly steps are being saved, and how long training will take at that pace.

No hospital can take over another's steps, so the time left is that of the hospital that needs the
longest. A pace is measured from one saved step to a later one, so it leaves out a hospital's start.
It also leaves out every time in which training was held up, and any one unusually long wait.
"""

import itertools
import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

_RECENT_S, _RECENT_SPANS = 20.0, 8  # a pace goes back as far as both of these
_FEWEST_S = 4.0  # steps come in bursts, so a shorter time shows no pace
_GAP_S, _GAP_TIMES = 10.0, 5  # a wait is a gap if it is this long, and so many times the longest
_FAR_S, _FAR_TIMES = 10.0, 3  # a hospital is far behind if it needs so many times as long, and more


class Pace(msgspec.Struct):
    """Of a count of saved steps that is read now and then."""

    saved: int = 0
    read_s: float | None = None
    waited_s: float = 0.0  # since the count last rose
    is_timed: bool = False  # that rise was seen, and nothing has held training up since
    spans: list[tuple[float, int]] = []  # the latest waits, and the steps that each brought
    gap_s: float = 0.0  # a recent wait that was left out. If another is as long, that is the pace.

    def note(self, saved: int, now_s: float, is_held: bool = False) -> None:
        """`is_held` says that the time since the last reading tells nothing of the pace."""
        steps, since_s = saved - self.saved, self.read_s
        self.saved, self.read_s = saved, now_s
        if is_held or since_s is None or now_s < since_s or steps < 0:
            self.waited_s, self.is_timed = 0.0, False
            return
        self.waited_s += now_s - since_s
        if steps:
            if self.is_timed:
                self._add_span(steps)
            self.waited_s, self.is_timed = 0.0, True

    def _add_span(self, steps: int) -> None:
        if self.is_overdue:
            self.spans, self.gap_s = [], self.waited_s
            return
        self.spans.append((self.waited_s, steps))
        while len(self.spans) > _RECENT_SPANS and sum(s for s, _ in self.spans[1:]) >= _RECENT_S:
            self.spans, self.gap_s = self.spans[1:], 0.0

    @property
    def _longest_s(self) -> float:
        return max([self.gap_s, *(span_s for span_s, _ in self.spans)])

    @property
    def is_overdue(self) -> bool:
        return bool(self._longest_s) and self.waited_s > max(_GAP_S, _GAP_TIMES * self._longest_s)

    @property
    def steps_per_s(self) -> float | None:
        """None until enough steps have been timed, and while the next one is overdue."""
        if self.is_overdue or (timed_s := sum(span_s for span_s, _ in self.spans)) < _FEWEST_S:
            return None
        late_s = max(0.0, self.waited_s - self._longest_s)
        return sum(steps for _, steps in self.spans) / (timed_s + late_s)

    def time_for_s(self, steps: int) -> float | None:
        if not steps:
            return 0.0
        return steps / self.steps_per_s if self.steps_per_s else None


def with_rests_s(work_s: float, rests: Sequence[tuple[int, int]], time_s: float) -> float:
    """Returns how long the work takes if the hospital goes on resting as it has lately.

    The log has the start and the end of each rest so far, but not the hospital's hours.
    """
    if not (work_s and rests):
        return work_s
    back_s = rests[-1][1]
    needs_s = work_s + max(0.0, back_s - time_s)
    cycles = [(start - end, back - start) for (_, end), (start, back) in itertools.pairwise(rests)]
    if not cycles or (open_s := statistics.fmean(each for each, _ in cycles)) <= 0:
        return needs_s
    worked_s = max(0.0, time_s - back_s)
    if worked_s > 2 * max(each for each, _ in cycles):  # so it has other hours now
        return needs_s
    to_come = math.ceil((min(worked_s, open_s) + work_s) / open_s) - 1
    return needs_s + to_come * statistics.fmean(each for _, each in cycles)


class Outlook(NamedTuple):
    left_s: float | None = None  # until the last step is saved
    behind: list[str] = []  # the few hospitals that need far longer than all the others


def outlook(left_s: Mapping[str, float | None]) -> Outlook:
    """Takes the time that each hospital needs. If one is not known, nor is the job's."""
    known = {name: each_s for name, each_s in left_s.items() if each_s is not None}
    if not known or len(known) < len(left_s):
        return Outlook()
    names = sorted(known, key=known.__getitem__, reverse=True)
    for count in range(1, len(names) // 2 + 1):
        if known[names[count - 1]] > _FAR_TIMES * known[names[count]] + _FAR_S:
            return Outlook(known[names[0]], names[:count])
    return Outlook(known[names[0]])
