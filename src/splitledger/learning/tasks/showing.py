"""How a task tells `splitledger evaluate` what its figures mean and what to draw, as plain data."""

from collections.abc import Callable, Mapping, Sequence
from typing import Literal, NamedTuple

import numpy as np

Point = tuple[float, float]


class Figure(NamedTuple):
    """One of the numbers in a `Measure`, for a reader who is not a statistician."""

    title: str
    meaning: str = ""
    is_share: bool = False  # it lies from 0 to 1, and so gets an interval that does too
    # On which its estimates vary as a bell curve does, if it is known. See `learning/intervals.py`.
    scale: Literal["linear", "log"] | None = None
    in_full: bool = False  # it is never rounded, as a threshold would then be another
    # It is a share of all labelled studies, or compares one class with all the other classes.
    among: Literal["all", "classes"] | None = None
    # Given all figures of a finding, a number to which this one's standard error is proportional.
    spread: Callable[[Mapping[str, np.ndarray]], np.ndarray] | None = None
    lowest: float = -np.inf  # that it can be


def short_of_one(name: str) -> Callable[[Mapping[str, np.ndarray]], np.ndarray]:
    """Returns the `spread` of a figure that varies the less, the nearer it is to a perfect 1."""
    return lambda figures: np.asarray(1 - figures[name])


class Plot(NamedTuple):
    title: str
    x_label: str
    y_label: str
    x: np.ndarray  # for bars, their names
    y: np.ndarray
    style: Literal["line", "steps", "marks", "dots", "bars"] = "line"
    guides: Sequence[tuple[Point, Point]] = ()  # the ends of dashed lines, to compare with
    is_of_shares: bool = False  # both axes run from 0 to 1
