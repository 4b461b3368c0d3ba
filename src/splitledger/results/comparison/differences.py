"""The difference between two models' metric on the same studies, with a 95% interval by patient.

Both models meet the same patients, so their errors largely cancel, and the difference is known
far better than either figure. Its uncertainty is kept as *terms* whose squares add up to its
variance. Terms of the same patients can be averaged one by one, which gives the mean over findings
with all their correlations. Terms of different *cohorts* are independent. Each hospital is a
cohort, unless several hold out the same pictures.

For AUROC there is one term for each patient. This is DeLong's method, as Obuchowski extended it to
several studies of a patient. Any other metric has one term for each resample of whole patients.

The interval is the difference ± Student's t times the standard error. Two corrections keep it
honest in small samples: fewer degrees of freedom if a few patients make most of the variance, and
the variance of a patient on whom the models disagree, whom the sample may lack.
journal/comparing.md has the coverage with and without each.
"""

import collections
import functools
import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitledger.learning.intervals import (
    FEWEST_TO_VARY,
    LEAST_MEASURABLE,
    RESAMPLES,
    Patients,
    resampled,
    students_t,
)
from splitledger.learning.studies import Floats, Indices
from splitledger.learning.tasks.findings import Findings, counted
from splitledger.learning.tasks.task import Task, if_measurable
from splitledger.protocol.models import Measure

# No hospital can have these names, as they have spaces.
MEAN_OF_SITES, ALL_PATIENTS = "mean of sites", "all patients"
MEAN_OF_FINDINGS = "mean of findings"

# By how much the two models may differ on the patient whom the sample lacks.
_UNSEEN_IN_RANK, _UNSEEN_IN_A_SHARE = 0.1, 0.5


class Pair(NamedTuple):
    """One hospital's studies, with a row for each in every array."""

    first: Floats  # the predictions of model A
    second: Floats
    labels: Floats
    groups: Indices  # a number for each study, which a patient's studies share
    cohort: str  # shared by hospitals that have patients in common, who then have the same numbers
    withheld: frozenset[str] = frozenset()  # findings that one of the models does not predict
    among: np.ndarray | None = None  # which of its cohort's patients it has: see `_numbered`


class Difference(NamedTuple):
    first: float | None
    second: float | None
    counts: dict[str, int]  # of studies, by kind
    patients: int  # the fewest who have a study of any one kind
    terms: Mapping[str, np.ndarray] | None = None  # by cohort. None if there can be no interval.
    unseen: float = 0  # variance, beyond that of the terms
    freedom: float = 0  # the degrees of it

    @property
    def value(self) -> float | None:
        return None if self.first is None or self.second is None else self.first - self.second

    @property
    def variance(self) -> float:
        return self.unseen + sum(float(each @ each) for each in (self.terms or {}).values())

    @property
    def interval(self) -> tuple[float, float] | tuple[None, None]:
        if self.value is None or self.terms is None:
            return None, None
        half = students_t(self.freedom + 1) * math.sqrt(self.variance)
        return self.value - half, self.value + half


Differences = dict[str, dict[str, Difference]]  # by hospital, and then by finding


def compare(
    task: Task, findings: Sequence[str], pairs: Mapping[str, Pair], resamples: int = RESAMPLES
) -> Differences:
    """With several hospitals it adds `MEAN_OF_SITES` and `ALL_PATIENTS`."""
    cohorts = dict.fromkeys([*(pair.cohort for pair in pairs.values()), *pairs])
    seeds, is_shared = {cohort: n for n, cohort in enumerate(cohorts)}, bool(in_common(pairs))
    once = {name: _numbered(pair, [pair]) for name, pair in _each_patient_once(pairs).items()}
    pairs = {name: _numbered(pair, pairs.values()) for name, pair in pairs.items()}
    of: Callable[[list[Pair]], dict[str, Difference]]
    if type(task).measure is Findings.measure:
        of = functools.partial(_by_ranks, findings)
    else:
        of = functools.partial(_by_resampling, task, findings, seeds, resamples)
    found = {
        name: {
            finding: Difference(None, None, each.counts, each.patients)
            if finding in pair.withheld
            else each
            for finding, each in of([pair]).items()
        }
        for name, pair in pairs.items()
    }
    found = {name: with_their_mean(own) for name, own in found.items()}
    if len(pairs) == 1:
        return found

    @functools.cache
    def together(names: tuple[str, ...]) -> dict[str, Difference]:
        return of([once[name] for name in names]) if names else {}

    everyone = {}
    for finding in [each for each in next(iter(found.values())) if each != MEAN_OF_FINDINGS]:
        names = tuple(name for name, pair in once.items() if finding not in pair.withheld)
        everyone[finding] = together(names).get(finding, Difference(None, None, {}, 0))
    means = mean_of_sites(found)
    for finding in everyone.keys() & means.keys() if is_shared else ():
        means[finding] = means[finding]._replace(counts=everyone[finding].counts)
    if len(once) == 1:  # whose row would be the first hospital's
        return found | {MEAN_OF_SITES: means}
    return found | {MEAN_OF_SITES: means, ALL_PATIENTS: with_their_mean(everyone)}


def in_common(pairs: Mapping[str, Pair]) -> list[str]:
    """Returns the hospitals that share their cohort with another."""
    sizes = collections.Counter(pair.cohort for pair in pairs.values())
    return [name for name, pair in pairs.items() if sizes[pair.cohort] > 1]


def _each_patient_once(pairs: Mapping[str, Pair]) -> dict[str, Pair]:
    """Leaves each patient to the first hospital that has them, so that all are independent."""
    met, once = collections.defaultdict[str, list[int]](list), {}
    for name, pair in pairs.items():
        if (is_new := ~np.isin(pair.groups, met[pair.cohort])).any():
            first, second, labels = (each[is_new] for each in pair[:3])
            once[name] = Pair(first, second, labels, pair.groups[is_new], name, pair.withheld)
            met[pair.cohort] += pair.groups.tolist()
    return once


def with_their_mean(findings: dict[str, Difference]) -> dict[str, Difference]:
    if len(findings) < 2:
        return findings
    known = [each for each in findings.values() if each.value is not None]
    fewest = min((each.patients for each in known), default=0)
    return findings | {MEAN_OF_FINDINGS: _mean(known, {}, fewest)}


def mean_of_sites(sites: Differences) -> dict[str, Difference]:
    """Each hospital that can measure a finding has the same weight."""

    def of(finding: str) -> Difference:
        own = (each[finding] for each in sites.values() if finding in each)
        known = [each for each in own if each.value is not None]
        counts = _added([each.counts for each in known])
        return _mean(known, counts, min((each.patients for each in known), default=0))

    return {finding: of(finding) for finding in {f: 0 for own in sites.values() for f in own}}


def _mean(parts: list[Difference], counts: dict[str, int], patients: int) -> Difference:
    if not parts:
        return Difference(None, None, counts, patients)
    first = statistics.fmean(each.first or 0 for each in parts)
    second = statistics.fmean(each.second or 0 for each in parts)
    if any(each.terms is None for each in parts):
        return Difference(first, second, counts, patients)
    terms: dict[str, np.ndarray] = {}
    for cohort, own in (item for each in parts for item in (each.terms or {}).items()):
        terms[cohort] = terms.get(cohort, 0) + own / len(parts)
    unseen = sum(each.unseen for each in parts) / len(parts) ** 2
    # Welch and Satterthwaite's. Parts with the same patients cannot add up their freedom.
    spread = sum(each.variance**2 / each.freedom for each in parts)
    freedom = sum(each.variance for each in parts) ** 2 / spread if spread else 1
    most = {(*(each.terms or ()),): each.freedom for each in sorted(parts, key=lambda e: e.freedom)}
    freedom = min(freedom, sum(most.values()))
    return Difference(first, second, counts, patients, terms, unseen, freedom)


def _numbered(pair: Pair, every: Iterable[Pair]) -> Pair:
    """Numbers its patients from 0, in the order in which they stand `among` those of its cohort."""
    cohort = np.unique(np.concatenate([e.groups for e in every if e.cohort == pair.cohort]))
    own, groups = np.unique(pair.groups, return_inverse=True)
    return pair._replace(groups=groups, among=np.isin(cohort, own))


def _spread(terms: np.ndarray, pair: Pair) -> np.ndarray:
    """Returns a term for each patient of the pair's cohort."""
    assert pair.among is not None
    spread = np.zeros(len(pair.among))
    spread[pair.among] = terms
    return spread


def _added(counts: list[dict[str, int]]) -> dict[str, int]:
    kinds = {kind: 0 for each in counts for kind in each}
    return {kind: sum(each.get(kind, 0) for each in counts) for kind in kinds}


def _joined(pairs: list[Pair]) -> tuple[Pair, list[int]]:
    """Returns all their studies, and the number at which each hospital's patients begin."""
    starts = np.cumsum([0, *(pair.groups.max() + 1 for pair in pairs)]).tolist()
    groups = np.concatenate([pair.groups + at for pair, at in zip(pairs, starts, strict=False)])
    first, second, labels = (np.concatenate([pair[n] for pair in pairs]) for n in range(3))
    return Pair(first, second, labels, groups, ""), starts


def _by_ranks(findings: Sequence[str], pairs: list[Pair]) -> dict[str, Difference]:
    whole, starts = _joined(pairs)

    def of(first: Floats, second: Floats, labels: Floats) -> Difference:
        sides, counts = (labels > 0.5, labels <= 0.5), counted(labels)
        patients = [np.count_nonzero(np.bincount(whole.groups[side])) for side in sides]
        if not (fewest := int(min(patients))):
            return Difference(None, None, counts, 0)
        of_first, of_second = (_placements(each, *sides) for each in (first, second))
        both = float(of_first[0].mean()), float(of_second[0].mean())
        if fewest < FEWEST_TO_VARY:
            return Difference(*both, counts, fewest)
        terms = np.zeros(starts[-1])
        for side, count, own, other in zip(sides, patients, of_first, of_second, strict=True):
            gains = (own - other - (both[0] - both[1])) / len(own)
            summed = np.bincount(whole.groups[side], gains, len(terms))
            terms += summed * math.sqrt(count / (count - 1))
        parts = np.split(terms, starts[1:-1])
        if len(pairs) > 1:  # the hospitals are fixed, so how they differ is no part of the error
            parts = [*map(_centred, parts)]
        by_cohort = {
            pair.cohort: _spread(part, pair) for pair, part in zip(pairs, parts, strict=True)
        }
        unseen = 0 if np.array_equal(first, second) else (_UNSEEN_IN_RANK / fewest) ** 2
        freedom = min(fewest - 1, _freedom_of(np.concatenate(parts)))
        return Difference(*both, counts, fewest, by_cohort, unseen, freedom)

    columns = (np.ascontiguousarray(each.T) for each in whole[:3])
    return dict(zip(findings, map(of, *columns), strict=True))


def _placements(values: Floats, has: np.ndarray, lacks: np.ndarray) -> list[np.ndarray]:
    """For the positives and the negatives, the share of the others that each is ranked right with.

    The mean of either is the AUROC.
    """
    _, ranks = np.unique(values, return_inverse=True)

    def shares_below(side: np.ndarray) -> np.ndarray:
        tied = np.bincount(ranks[side], minlength=ranks.max() + 1)
        return np.asarray((tied.cumsum() - tied / 2) / tied.sum())

    return [shares_below(lacks)[ranks[has]], 1 - shares_below(has)[ranks[lacks]]]


def _centred(terms: np.ndarray) -> np.ndarray:
    return np.asarray((terms - terms.mean()) * math.sqrt(len(terms) / max(1, len(terms) - 1)))


def _freedom_of(terms: np.ndarray) -> float:
    """That of a chi-square which varies as much as the sum of these terms' squares does."""
    squares = np.square(terms)
    varying = len(squares) * float(squares.var())
    return max(2, 2 * float(squares.sum()) ** 2 / varying) if varying else math.inf


def _by_resampling(
    task: Task, findings: Sequence[str], seeds: Mapping[str, int], resamples: int, pairs: list[Pair]
) -> dict[str, Difference]:
    whole, _ = _joined(pairs)
    key, every = task.metric.lower(), np.arange(len(whole.labels))
    cohort = pairs[0].cohort if len(pairs) == 1 else ALL_PATIENTS

    def measuring(predictions: Floats) -> Callable[[Indices], Mapping[str, Measure]]:
        """Choosing rows makes copies, to which a user's metric may write."""
        return lambda rows: task.measure(predictions[rows], whole.labels[rows], findings)

    both = measuring(whole.first), measuring(whole.second)
    first, second = (each(every) for each in both)
    patients = Patients(key, functools.partial(if_measurable, both[0]), whole.groups, first)
    drawn = np.empty((resamples, 2, len(first)))
    for row, rows in zip(drawn, _within_hospitals(pairs, seeds, resamples), strict=True):
        row[:] = [_values(if_measurable(each, rows), first) for each in both]

    def of(finding: str, differences: np.ndarray) -> Difference:
        values = (_values(each, [finding])[0] for each in (first, second))
        own, other = (None if math.isnan(each) else each for each in values)
        fewest = min(patients.by_kind(finding).values(), default=int(whole.groups.max()) + 1)
        plain, known = Difference(own, other, first[finding].counts, fewest), ~np.isnan(differences)
        if plain.value is None or fewest < FEWEST_TO_VARY or known.mean() < LEAST_MEASURABLE:
            return plain
        terms = np.nan_to_num(differences - differences[known].mean())
        terms *= math.sqrt(fewest / (fewest - 1) / (known.sum() - 1))
        may_differ = task.explain(key).is_share and not np.array_equal(whole.first, whole.second)
        unseen = (_UNSEEN_IN_A_SHARE / fewest) ** 2 if may_differ else 0
        return plain._replace(terms={cohort: terms}, unseen=unseen, freedom=fewest - 1)

    return dict(zip(first, map(of, first, (drawn[:, 0] - drawn[:, 1]).T), strict=True))


def _within_hospitals(pairs: list[Pair], seeds: Mapping[str, int], count: int) -> Iterator[Indices]:
    """Hospitals of one cohort draw the same patients."""
    starts = np.cumsum([0, *(len(pair.labels) for pair in pairs)])

    def drawn(pair: Pair) -> Iterator[Indices]:
        assert pair.among is not None
        for patients in resampled(np.arange(len(pair.among)), count, seeds[pair.cohort]):
            times = np.bincount(patients, minlength=len(pair.among))[pair.among]
            yield np.repeat(np.arange(len(pair.groups)), times[pair.groups])

    for each in zip(*map(drawn, pairs), strict=True):
        yield np.concatenate([rows + at for rows, at in zip(each, starts, strict=False)])


def _values(measures: Mapping[str, Measure], findings: Iterable[str]) -> list[float]:
    """NaN stands for a metric that is missing or not finite."""
    values = (measures[each].value if each in measures else None for each in findings)
    return [each if each is not None and math.isfinite(each) else math.nan for each in values]
