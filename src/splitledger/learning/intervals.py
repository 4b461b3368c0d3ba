"""95% intervals for whatever a task measures, by resampling patients.

A patient's studies resemble each other, so they tell less than as many strangers' would. Each
resample therefore draws whole patients. For most figures the interval is the middle 95% of the
resamples. For a share near 1 that is too narrow, and has no width at all if every study is right.
So a share gets Wilson's interval, for as many independent trials as would vary as much as the
resamples do (Korn and Graubard), widened where patients are few.

The middle 95% also fails for a figure that is biased or skewed in small samples, as the resamples
repeat that fault. If the task names a scale on which the figure is symmetric, only the resamples'
spread is used. journal/evaluating.md has the coverage of each method.
"""

import collections
import math
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from splitledger.learning.studies import Indices
from splitledger.learning.tasks.task import Task
from splitledger.protocol.models import Measure

RESAMPLES = 1000
_Z = 1.96
_LEAST_MEASURABLE = 0.9  # of the resamples. With less, the figure rests on one or two patients.

Measuring = Callable[[Indices], Mapping[str, Measure]]  # of the studies with these numbers


class Estimate(NamedTuple):
    value: float | None
    low: float | None = None
    high: float | None = None


class Result(NamedTuple):
    """The figures of one finding at one hospital."""

    figures: dict[str, Estimate]  # the task's metric first, under its key in the report
    counts: dict[str, int]  # of studies, by kind
    patients: dict[str, int]  # who have a study of each kind


def estimate(
    task: Task, measuring: Measuring, groups: Indices, resamples: int = RESAMPLES
) -> dict[str, Result]:
    """`groups` has a number for each study, which a patient's studies share."""
    key, (_, groups) = task.metric.lower(), np.unique(groups, return_inverse=True)
    drawn = collections.defaultdict[tuple[str, str], list[float]](list)
    for rows in _resamples(groups, resamples):
        for finding, measure in measuring(rows).items():
            for name, value in {key: measure.value, **measure.others}.items():
                if value is not None and math.isfinite(value):
                    drawn[finding, name].append(value)

    def with_interval(finding: str, name: str, value: float | None) -> Estimate:
        if value is None or not math.isfinite(value):
            return Estimate(None)
        if len(values := drawn[finding, name]) < _LEAST_MEASURABLE * resamples:
            return Estimate(value)
        figure = task.explain(name)
        fewest = min(patients[finding].values(), default=groups.max() + 1)
        if figure.is_share:
            return Estimate(value, *_wilson(value, float(np.var(values)), fewest))
        if figure.scale == "linear":
            half = _students_t(fewest) * float(np.std(values))
            return Estimate(value, value - half, value + half)
        if figure.scale == "log":
            if min(value, *values) <= 0:
                return Estimate(value)
            factor = math.exp(_students_t(fewest) * np.log(values).std())
            return Estimate(value, value / factor, value * factor)
        return Estimate(value, *np.percentile(values, [2.5, 97.5]).tolist())

    patients, results = _patients(measuring, groups), {}
    for finding, measure in measuring(np.arange(len(groups))).items():
        values = {key: measure.value, **measure.others}
        figures = {name: with_interval(finding, name, value) for name, value in values.items()}
        results[finding] = Result(figures, measure.counts, patients[finding])
    return results


def _resamples(groups: Indices, count: int) -> Iterator[Indices]:
    chance, patients = np.random.default_rng(0), groups.max() + 1
    for _ in range(count):
        times = np.bincount(chance.integers(patients, size=patients), minlength=patients)
        yield np.repeat(np.arange(len(groups)), times[groups])


def _patients(measuring: Measuring, groups: Indices) -> dict[str, dict[str, int]]:
    found = collections.defaultdict[str, dict[str, int]](dict)
    for rows in np.split(np.argsort(groups), np.bincount(groups).cumsum()[:-1]):
        for finding, measure in measuring(rows).items():
            for kind, count in measure.counts.items():
                found[finding][kind] = found[finding].get(kind, 0) + (count > 0)
    return found


def _wilson(share: float, variance: float, fewest_patients: int) -> tuple[float, float]:
    """Few patients may well lack the hard cases, so one that varies all it can is counted in."""
    spread, patients = share * (1 - share), max(1, fewest_patients)
    is_telling = spread > 1e-12 and variance > 1e-12
    trials = spread / variance if is_telling else patients
    trials = (patients + 1) / (patients / trials + 1 / patients)
    pull = _students_t(patients) ** 2 / trials
    middle, half = share + pull / 2, math.sqrt(pull * max(0, spread) + pull**2 / 4)
    low, high = (middle - half) / (1 + pull), (middle + half) / (1 + pull)
    return max(0, min(low, share)), min(1, max(high, share))  # which rounding could undo


def _students_t(patients: int) -> float:
    return _Z + (_Z**3 + _Z) / (4 * max(1, patients - 1))  # to within 2%, from 10 patients
