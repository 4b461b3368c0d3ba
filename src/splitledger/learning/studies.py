"""What learning asks of a hospital's data. `data/` provides it."""

from collections.abc import Callable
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
