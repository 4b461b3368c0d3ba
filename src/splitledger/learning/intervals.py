"""95% intervals for whatever a task measures, by resampling patients.

A patient's studies resemble each other, so they tell less than as many strangers' would. Each
resample therefore draws whole patients. For most figures the interval is the middle 95% of the
resamples. For a share near 1 that is too narrow, and has no width at all if every study is right.
So a share gets Wilson's interval, for as many independent trials as would vary as much as the
resamples do (Korn and Graubard). Every interval is widened where the figure rests on few patients,
and each figure has its own: a predictive value rests only on those who were called.

The middle 95% also fails for a figure that is biased or skewed in small samples, as the resamples
repeat that fault. If the task names a scale on which the figure is symmetric, only the resamples'
spread is used. A sample that happens to lack large errors understates both their size and how much
that size varies. So if the task names such a figure's `spread`, the interval also takes in the
studentised one. journal/evaluating.md has the coverage of each method.
"""

import collections
import functools
import itertools
import math
import os
import statistics
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from splitledger.learning.studies import Indices
from splitledger.learning.tasks.showing import Figure
from splitledger.learning.tasks.task import Task, if_measurable
from splitledger.protocol.models import Measure

RESAMPLES = 1000
_Z = 1.96
FEWEST_TO_VARY = 3  # patients, whose resamples say anything of a mean's spread
LEAST_MEASURABLE = 0.9  # of the resamples. With less, the figure rests on one or two patients.
_MOST_THREADS = 8
_FEWEST_FOR_THREADS = 10_000  # studies. NumPy holds the interpreter's lock for most of less work.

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
    whole, measuring = (
        measuring(np.arange(len(groups))),
        functools.partial(if_measurable, measuring),
    )
    drawn = collections.defaultdict[tuple[str, str], list[float]](list)
    infinite = collections.defaultdict[tuple[str, str], list[float]](list)
    for measures in _side_by_side(measuring, resampled(groups, resamples), len(groups)):
        for place, value in _measured(key, measures, lambda e: not math.isnan(e)).items():
            (drawn if math.isfinite(value) else infinite)[place].append(value)

    def with_interval(finding: str, name: str, value: float | None) -> Estimate:
        if value is None or not math.isfinite(value):
            return Estimate(None)
        if len(values := drawn[finding, name]) < LEAST_MEASURABLE * resamples:
            return Estimate(value)
        beyond = infinite[finding, name]  # as a ratio is whose denominator was not drawn
        if (unbounded := 100 * max(map(beyond.count, (-math.inf, math.inf))) / resamples) > 2.5:
            return Estimate(value)
        figure = task.explain(name)
        fewest = patients.behind(finding, name, figure)
        if figure.is_share:
            return Estimate(value, *_wilson(value, float(np.var(values)), fewest))
        if figure.scale == "linear":
            half = students_t(fewest) * float(np.std(values))
            return Estimate(value, value - half, value + half)
        if figure.scale == "log":
            if min(value, *values) <= 0:
                return Estimate(value)
            factor = math.exp(students_t(fewest) * np.log(values).std())
            return Estimate(value, value / factor, value * factor)
        if fewest < FEWEST_TO_VARY and not figure.in_full:
            return Estimate(value)
        tail = 2.5 if figure.in_full else _tail_percent(fewest)  # a threshold is not a mean
        if unbounded > tail:
            return Estimate(value)
        every = np.clip(values + beyond, min(values), max(values))
        ends = np.percentile(every, [tail, 100 - tail]).tolist()
        if figure.spread:
            own, theirs = (
                figure.spread(_of(finding, each)) for each in (_measured(key, whole), drawn)
            )
            ends += _studentised(value, np.array(values), own, theirs, tail)
        return Estimate(value, max(figure.lowest, min(ends)), max(ends))

    patients, results = Patients(key, measuring, groups, whole), {}
    for finding, measure in whole.items():
        values = {key: measure.value, **measure.others}
        figures = {name: with_interval(finding, name, value) for name, value in values.items()}
        results[finding] = Result(figures, measure.counts, patients.by_kind(finding))
    return results


def method_of(figure: Figure) -> str:
    """Says how `estimate` makes this figure's interval."""
    if figure.is_share:
        return "Wilson's interval, with the effective sample size that the resamples give"
    if figure.scale:
        return f"Student's t with the resamples' standard deviation, on a {figure.scale} scale"
    if figure.spread:
        return "The wider ends of the percentile interval and of the studentised interval"
    return "Percentiles of the resamples" + ("" if figure.in_full else ", widened for few patients")


def resampled(groups: Indices, count: int, seed: int = 0) -> Iterator[Indices]:
    """Yields the studies of as many patients as there are, drawn with replacement."""
    chance, patients = np.random.default_rng(seed), groups.max() + 1
    for _ in range(count):
        times = np.bincount(chance.integers(patients, size=patients), minlength=patients)
        yield np.repeat(np.arange(len(groups)), times[groups])


def _side_by_side(
    measuring: Measuring, draws: Iterator[Indices], studies: int
) -> Iterator[Mapping[str, Measure]]:
    """Keeps their order, so that no figure depends on the number of cores."""
    count = min(_MOST_THREADS, len(os.sched_getaffinity(0)))
    if count == 1 or studies < _FEWEST_FOR_THREADS:
        yield from map(measuring, draws)
        return
    with ThreadPoolExecutor(count) as threads:
        while some := [*itertools.islice(draws, 8 * count)]:  # all of them would fill the memory
            yield from threads.map(measuring, some)


def _measured(
    key: str, measures: Mapping[str, Measure], counts: Callable[[float], bool] = math.isfinite
) -> dict[tuple[str, str], float]:
    """Returns the figures that have a value, by finding and name."""
    return {
        (finding, name): value
        for finding, measure in measures.items()
        for name, value in {key: measure.value, **measure.others}.items()
        if value is not None and counts(value)
    }


def _of(finding: str, figures: Mapping[tuple[str, str], object]) -> dict[str, np.ndarray]:
    return {name: np.array(each) for (whose, name), each in figures.items() if whose == finding}


def _studentised(
    value: float, drawn: np.ndarray, spread: np.ndarray, spreads: np.ndarray, tail_percent: float
) -> list[float]:
    """Returns the interval's ends. A resample that has drawn one error alone has no spread."""
    if not (has_spread := spreads > 1e-4 * spread).any():
        return []
    errors = (drawn - value)[has_spread] / spreads[has_spread]
    return [*map(float, np.percentile(value - spread * errors, [tail_percent, 100 - tail_percent]))]


class Patients:
    """Finds out whom each count and figure rests on, by measuring every patient alone."""

    def __init__(
        self, key: str, measuring: Measuring, groups: Indices, whole: Mapping[str, Measure]
    ) -> None:
        self._whole, self._most_studies = whole, np.sort(np.bincount(groups))[::-1].cumsum()
        self._key, self._measuring, self._groups = key, measuring, groups
        self._nobody = functools.partial(np.zeros, groups.max() + 1, bool)
        self._counted = collections.defaultdict[str, dict[str, np.ndarray]](
            lambda: collections.defaultdict(self._nobody)
        )
        self._measurable = collections.defaultdict[tuple[str, str], np.ndarray](self._nobody)
        self._without: dict[bytes, dict[tuple[str, str], float]] = {}
        each_patient = np.split(np.argsort(groups), np.bincount(groups).cumsum()[:-1])
        for patient, measures in enumerate(map(measuring, each_patient)):
            for finding, measure in measures.items():
                for kind, count in measure.counts.items():
                    self._counted[finding][kind][patient] = count > 0
            for place in _measured(key, measures):
                self._measurable[place][patient] = True

    def by_kind(self, finding: str) -> dict[str, int]:
        """If no patient can be measured alone, it gives the fewest who could have the studies."""
        fewest = {
            kind: min(count, 1 + int(np.searchsorted(self._most_studies[:-1], count)))
            for kind, count in self._whole[finding].counts.items()
        }
        return fewest | {kind: int(has.sum()) for kind, has in self._counted[finding].items()}

    def behind(self, finding: str, name: str, figure: Figure) -> int:
        """Counts the patients of a figure's denominator, or of the smallest group it compares."""
        if figure.among == "all":
            return self._counted_for([finding])
        own = self._measurable[finding, name]
        if own.all() or (own.any() and (finding, name) not in self._measured_without(own)):
            return int(own.sum())
        compared = [*self.by_kind(finding).values()]
        if figure.among == "classes":
            compared.append(self._counted_for(self._counted.keys() - {finding}))
        return min(compared, default=len(own))

    def _measured_without(self, patients: np.ndarray) -> dict[tuple[str, str], float]:
        """Most figures of a finding ask about the same patients, so the answer is kept."""
        if (whom := np.packbits(patients).tobytes()) not in self._without:
            others = np.flatnonzero(~patients[self._groups])
            self._without[whom] = _measured(self._key, self._measuring(others))
        return self._without[whom]

    def _counted_for(self, findings: Iterable[str]) -> int:
        kinds = (has for finding in findings for has in self._counted[finding].values())
        return int(functools.reduce(np.logical_or, kinds, self._nobody()).sum())


def _wilson(share: float, variance: float, fewest_patients: int) -> tuple[float, float]:
    """Few patients may well lack the hard cases, so one that varies all it can is counted in."""
    spread, patients = share * (1 - share), max(1, fewest_patients)
    is_telling = spread > 1e-12 and variance > 1e-12
    trials = spread / variance if is_telling else patients
    trials = (patients + 1) / (patients / trials + 1 / patients)
    pull = students_t(patients) ** 2 / trials
    middle, half = share + pull / 2, math.sqrt(pull * max(0, spread) + pull**2 / 4)
    low, high = (middle - half) / (1 + pull), (middle + half) / (1 + pull)
    return max(0, min(low, share)), min(1, max(high, share))  # which rounding could undo


def _tail_percent(patients: int) -> float:
    """Resamples of few patients vary too little, so less is cut off at each end (Hesterberg)."""
    widened = students_t(patients) * math.sqrt(patients / max(1, patients - 1))
    return 100 * statistics.NormalDist().cdf(-max(_Z, widened))


def students_t(patients: float) -> float:
    return _Z + (_Z**3 + _Z) / (4 * max(1, patients - 1))  # to within 2%, from 10 patients
