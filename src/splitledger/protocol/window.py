"""Bounds how many steps are between reading the trunk and being decided.

Each of those that is saved makes all the others one step staler. Room does not bound them: a step
gives its room back before its hospital has voted, and may then wait for its elders and the ledger.
So with more steps in flight than the staleness bound, each server admits only its share of it.

A step that takes far longer than most stops counting. It is weighed down when it is saved, and
meanwhile a hospital that is stalled, or on a thin link, takes no place from the others.
"""

import collections
import math
import statistics

from splitledger.config.job import Job
from splitledger.protocol.room import SLOT_S
from splitledger.protocol.steps import StepId

FEWEST_PLACES = 8  # a short job's bound is too small to share out


def places_for(job: Job) -> float:
    if len(job.hospitals) * job.in_flight <= job.staleness_steps:
        return math.inf
    return max(FEWEST_PLACES, job.staleness_steps // job.trunk_servers)


class Window:
    def __init__(self, places: float) -> None:
        self._places = places
        self._entered_s: dict[StepId, float] = {}
        self._took_s = collections.deque([0.0], maxlen=31)  # by the steps lately voted for

    def enter(self, step: StepId, now_s: float) -> None:
        self._entered_s[step] = now_s

    def leave(self, step: StepId, now_s: float, was_voted_for: bool) -> None:
        entered_s = self._entered_s.pop(step, None)
        if entered_s is not None and was_voted_for:
            self._took_s.append(now_s - entered_s)

    def is_full(self, now_s: float) -> bool:
        if len(self._entered_s) < self._places:
            return False
        counts_s = max(SLOT_S, 2 * statistics.median(self._took_s))
        return sum(now_s - each < counts_s for each in self._entered_s.values()) >= self._places
