"""The orders in which a hospital's studies leave, for training and for scoring.

A hospital's list is sorted by name, and names often follow the labels, the dates or the wards. So
no order may depend on a study's place in that list. A secret shuffle of the places is not enough:
two jobs would show which studies an added one has moved. Each order here follows from the secret
and the studies' *marks*, which are digests of what a study shows, and never of its labels.
"""

import functools
from collections.abc import Sequence

import numpy as np

from splitledger.config.job import Job
from splitledger.learning import draws
from splitledger.learning.studies import Indices
from splitledger.protocol.steps import private_digest


def by_marks(marks: Sequence[bytes]) -> Indices:
    """Returns the places of the marks, from the lowest mark to the highest."""
    return np.array(sorted(range(len(marks)), key=marks.__getitem__), np.intp)


class SampleOrder:
    """Which studies make up each batch. Every epoch is shuffled anew, by the hospital's secret."""

    def __init__(self, job: Job, name: str, secret: bytes, shuffled: Indices | None) -> None:
        """What is `shuffled` is `Studies.order`."""
        self._job, self._name, self._secret, self._shuffled = job, name, secret, shuffled
        self._order = functools.lru_cache(maxsize=2)(self._shuffle)

    def places_in(self, batch: int) -> Indices:
        epoch, place = divmod(batch, self._job.batches_of(self._name))
        return self._order(epoch)[place * self._job.batch_size :][: self._job.batch_size]

    def _shuffle(self, epoch: int) -> Indices:
        count = self._job.studies_of(self._name)
        turns = draws.permutation(count, "sample order", self._job.seed, self._secret, epoch)
        # A baseline may train on only the first studies.
        return turns if self._shuffled is None else self._shuffled[self._shuffled < count][turns]


def to_score(marks: Sequence[bytes], secret: bytes, is_once: bool) -> list[list[int]]:
    """Returns, for each scan in the order of sending, the places that take its answer.

    If a scan `is_once` sent, its copies share an answer: a list may repeat its positive studies.
    """
    keys = [private_digest(secret, b"scoring order" + mark) for mark in marks]
    takers: dict[bytes | int, list[int]] = {}
    for place in by_marks(keys).tolist():
        takers.setdefault(keys[place] if is_once else place, []).append(place)
    return [*takers.values()]
