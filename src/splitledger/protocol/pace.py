"""Keeps small hospitals from finishing early.

Left alone, every hospital saves steps about equally fast. The largest is then left to run on by
itself, and the smallest ends with a bottom and head that fit a trunk long since replaced. So a
hospital that is ahead waits for room a little, but only while those that are behind are making use
of it. One that is stalled, or on a thin link, therefore holds up nobody.
"""

import math

from splitledger.protocol.accounts import Batches

REAR_SHARE = 1 / 3  # of the job: the hospitals that have come the least far
BEHIND_SHARE = 1 / 10  # of the job: the last of the rear that are within reach. They never wait.
REACH_LEADS = 3  # one that trails the rear's foremost by more is not waited for
MOVING_S = 0.25  # they are making use of the room if one has saved a step this lately
LONGEST_WAIT_S = 2.5  # for a hospital of no size at all; the largest never waits
# How far a hospital may lead before it waits. Without a lead they would all march in step, and
# none could make up for a moment's delay: the job would go at the pace of everyone's bad luck.
LEAD_SHARE = 0.01  # of its own steps
LEAD_STEPS = 12  # of the largest's, if that is more


class Pace:
    def __init__(self) -> None:
        self.most_left = 0  # of any hospital
        self._largest = 1
        self._training: dict[str, Batches] = {}
        self._saved: dict[str, int] = {}
        self._front = 1.0  # how far the foremost of those that are behind has come
        self._moved_s = -math.inf

    def observe(self, hospitals: dict[str, Batches], now_s: float) -> None:
        saved = {name: batches.saved for name, batches in hospitals.items()}
        self._training = {name: of for name, of in hospitals.items() if saved[name] < of.total}
        totals = {name: batches.total for name, batches in self._training.items()}
        self._largest = max(totals.values(), default=1)
        self.most_left = max([total - saved[name] for name, total in totals.items()], default=0)
        for name in self._behind():
            self._front = _done(self._training[name])
            if saved[name] > self._saved.get(name, 0):
                self._moved_s = now_s
        self._saved = saved

    def holds_back(self, hospital: str, asked_s: float, now_s: float) -> bool:
        batches = self._training.get(hospital)
        if batches is None or now_s - self._moved_s >= MOVING_S:
            return False
        if _done(batches) <= self._front + self._lead():
            return False
        return now_s - asked_s < LONGEST_WAIT_S * (1 - batches.total / self._largest)

    def _lead(self) -> float:
        return max(LEAD_SHARE, LEAD_STEPS / self._largest)

    def _behind(self) -> list[str]:
        """Two at least, if the rear has them, so that one slow hospital does not set the pace."""
        done = {name: _done(batches) for name, batches in self._training.items()}
        rear = self._first(sorted(done, key=done.__getitem__), REAR_SHARE)
        reach = REACH_LEADS * self._lead()
        near = [name for name in rear if done[rear[-1]] - done[name] <= reach]
        return max(self._first(near, BEHIND_SHARE), near[:2], key=len)

    def _first(self, names: list[str], share: float) -> list[str]:
        """As many of them as it takes to exceed that share of the job."""
        steps = share * sum(batches.total for batches in self._training.values())
        for count, name in enumerate(names, 1):
            if (steps := steps - self._training[name].total) < 0:
                return names[:count]
        return names


def _done(batches: Batches) -> float:
    return batches.saved / batches.total
