"""What learning asks of a hospital's data. `data/` provides it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SIDE_PIXELS = 128

Shape = tuple[int, ...]
Indices = NDArray[np.intp]
Floats = NDArray[np.floating]  # always float32, which NumPy's stubs lose track of in arithmetic


class Batch(NamedTuple):
    scans: Floats  # studies × channels × height × width, centred near zero; grey needs no channels
    labels: Floats  # studies × the task's `label_shape`, with NaN for what is unknown


@dataclass(frozen=True)
class Studies:
    """Both readers are pure functions of the studies' numbers, which count from 0 at each site."""

    findings: tuple[str, ...]
    training: Callable[[Indices], Batch]
    held_out: Callable[[Indices], Batch]
    held_out_count: int
