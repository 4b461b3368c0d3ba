"""Fills the place of a dropped study in each batch with another of the hospital's studies.

The servers know how many studies the hospital has, and so how large each batch must be. A shorter
batch would tell them that a patient has left, and which of the earlier batches had that patient. A
blank scan would tell them the same. So a *stand-in* is drawn by the hospital's secret, anew for
each batch, and no count, size or learning rate changes.

A draw passes over the dropped places. So a later drop changes only the batches that have read one
of its own studies, whether in its place or as a stand-in.
"""

import itertools
from dataclasses import dataclass

from splitledger.errors import DroppedError
from splitledger.learning import draws
from splitledger.learning.studies import Indices


@dataclass
class StandIns:
    _secret: bytes
    _count: int  # of all places
    replaced: frozenset[int]
    _order: Indices | None = None  # `Studies.order`, so that no draw shows a place in the list

    def places_read(self, batch: int, places: Indices) -> Indices:
        """Returns what the batch reads, whose `places` these were before any drop."""
        if not (replaced := self.replaced) or replaced.isdisjoint(given := places.tolist()):
            return places
        if len(replaced) >= self._count:
            raise DroppedError("All the patients that this job trains on have been dropped.")
        read, taken = places.copy(), set(given) - replaced
        for row in (row for row, place in enumerate(given) if place in replaced):
            if len(taken) + len(replaced) >= self._count:  # so the batch must repeat a study
                taken = set()
            drawn = (self._drawn(batch, row, turn) for turn in itertools.count())
            read[row] = next(each for each in drawn if each not in replaced and each not in taken)
            taken.add(int(read[row]))
        return read

    def _drawn(self, batch: int, row: int, turn: int) -> int:
        drawn = int(draws.words(1, "stand-in", self._secret, batch, row, turn)[0]) % self._count
        return drawn if self._order is None else int(self._order[drawn])
