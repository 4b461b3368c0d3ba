"""What learning asks of a hospital's data. `data/` provides it."""

from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SIDE_PIXELS = 128
SYNTHETIC_FINDINGS = 14

Shape = tuple[int, ...]
Indices = NDArray[np.intp]
Floats = NDArray[np.floating]  # always float32, which NumPy's stubs lose track of in arithmetic


class Batch(NamedTuple):
    scans: Floats  # studies × the network's `input_shape`, near zero. A flat one may have any size.
    labels: Floats  # studies × the task's `label_shape`, with NaN for what is unknown


class Identity(NamedTuple):
    """Whose a study is. This is for the hospital's own people, and never leaves."""

    name: str
    patient: str  # empty if it is not known
    group: int  # shared by a patient's studies and by copies of a scan, which are not independent
    pictures: tuple[tuple[str, bytes], ...] = ()  # its marks, which other hospitals' copies share


class Census(NamedTuple):
    """What label protection must know of a hospital's training studies as a whole."""

    studies: int
    missing: list[int]  # labels, of each finding
    ranks: dict[int, int]  # by place, of the studies whose first view an earlier one has too


def census_of(
    pictures: Sequence[bytes],
    labels: Floats,
    earlier: Census | None = None,
    changed: Container[int] = (),
    order: Indices | None = None,
) -> Census:
    """The `earlier` counts stand, and so do the ranks of the studies that have not `changed`."""
    ranks, taken = {}, set[tuple[bytes, int]]()
    last: dict[bytes, int] = {}  # so that thousands of copies do not each count from the start
    places = range(len(pictures)) if order is None else order.tolist()
    for place in sorted(places, key=changed.__contains__):
        picture = pictures[place]
        rank = earlier.ranks.get(place, 0) if earlier else 0
        while (picture, rank) in taken:
            rank = last[picture] = last.get(picture, 0) + 1
        taken.add((picture, rank))
        if rank:
            ranks[place] = rank
    missing = np.isnan(labels).sum(0).ravel().tolist()
    return Census(len(pictures), earlier.missing if earlier else missing, ranks)


@dataclass(frozen=True)
class Studies:
    """Both readers are pure functions of the studies' numbers, which count from 0 at each site."""

    findings: tuple[str, ...]
    training: Callable[[Indices], Batch]
    held_out: Callable[[Indices], Batch]
    held_out_count: int
    # Of a hospital's own studies, which it has counted itself. Others are as many as the job says.
    training_count: int | None = None
    identify_held_out: Callable[[], list[Identity]] | None = None
    is_by_place: bool = False  # so a job may call the labels what it likes
    census: Callable[[], Census] | None = None
    # Given a batch and its places, those to read, if others stand in for dropped patients' studies.
    places_read: Callable[[int, Indices], Indices] | None = None
    # For `orders.py`, unless the numbers say nothing of the studies, as those of synthetic ones.
    order: Indices | None = None  # the places to train on, by their marks. Not before 0.6.0.
    held_out_marks: Callable[[], list[bytes]] | None = None
    repeated: int = 0  # how many places give a protected label out again, as before 0.6.0
    # Stands for each training study's file and labels, however a network reads or repeats it.
    trained_on: Callable[[], frozenset[bytes]] = frozenset

    @property
    def noise_names(self) -> tuple[str, ...]:
        """Each stands for one label in every job, so that no label gets the noise of another."""
        places = (f"label {place}" for place in range(len(self.findings)))
        return tuple(places) if self.is_by_place else self.findings

    def held_out_identities(self) -> list[Identity]:
        """In the order of `held_out`. A study that is not a hospital's own stands alone."""
        if self.identify_held_out:
            return self.identify_held_out()
        return [Identity(f"held-out study {n}", "", n) for n in range(self.held_out_count)]
