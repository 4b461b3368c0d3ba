"""Made-up hospitals whose patients are scored by two models, whose true difference is known.

`python -m tests.evaluation.paired [TRIALS]` prints how often each interval covers that difference.
"""

import collections
import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy import stats

from splitledger import Classes, Findings, Regression, Segmentation, Task
from splitledger.results.comparison.differences import (
    ALL_PATIENTS,
    MEAN_OF_FINDINGS,
    MEAN_OF_SITES,
    Pair,
    compare,
)

Chance = np.random.Generator


def noises(chance: Chance, groups: np.ndarray, alike: float, columns: int = 1) -> list[np.ndarray]:
    """Standard normal errors of two models, most of which a patient's studies have in common."""

    def one() -> np.ndarray:
        own = chance.normal(size=(groups.max() + 1, columns))[groups]
        return 0.7**0.5 * own + 0.3**0.5 * chance.normal(size=(len(groups), columns))

    common = one()
    return [alike**0.5 * common + (1 - alike) ** 0.5 * one() for _ in "ab"]


def patients(chance: Chance, count: int, most_studies: int = 3) -> np.ndarray:
    return np.repeat(np.arange(count), chance.integers(1, most_studies + 1, count))


def ranked(
    chance: Chance,
    positives: int,
    negatives: int,
    aurocs: tuple[float, float],
    alike: float,
    name: str = "a",
    findings: int = 1,
) -> Pair:
    """The findings have the same labels and nearly the same errors, so their figures correlate."""
    groups = patients(chance, positives + negatives)
    labels = np.repeat((groups < positives)[:, None], findings, 1).astype(np.float32)
    shared, own = noises(chance, groups, alike), noises(chance, groups, alike, findings)
    first, second = (
        0.8**0.5 * each + 0.2**0.5 * more + labels * 2**0.5 * stats.norm.ppf(auroc)
        for each, more, auroc in zip(shared, own, aurocs, strict=True)
    )
    return Pair(first, second, labels, groups, name)


def measured(chance: Chance, count: int, errors: tuple[float, float], name: str = "a") -> Pair:
    groups = patients(chance, count)
    labels = chance.normal(size=(len(groups), 1))
    both = zip(noises(chance, groups, 0.6), errors, strict=True)
    first, second = (labels + each * mae * (np.pi / 2) ** 0.5 for each, mae in both)
    return Pair(first, second, labels, groups, name)


def classified(chance: Chance, count: int, shares: tuple[float, float], name: str = "a") -> Pair:
    groups = patients(chance, count)
    labels = np.eye(2)[groups % 2]
    both = zip(noises(chance, groups, 0.6), shares, strict=True)
    first, second = (np.where(e < stats.norm.ppf(share), labels, 1 - labels) for e, share in both)
    return Pair(first, second, labels, groups, name)


def outlined(chance: Chance, count: int, dices: tuple[float, float]) -> Pair:
    """Most outlines are good, and a few are far off."""
    groups = patients(chance, count)
    sizes = np.full((len(groups), 2), 1000.0)
    both = zip(noises(chance, groups, 0.6), dices, strict=True)
    shares = (stats.norm.cdf(each) ** (1 / dice - 1) for each, dice in both)
    first, second = (np.stack([sizes, sizes * each], 2) for each in shares)
    return Pair(first, second, sizes, groups, "a")


class Case(NamedTuple):
    task: Task
    findings: str  # a letter for each
    sites: Callable[[Chance], list[Pair]]
    truths: dict[tuple[str, str], float]  # by hospital and finding


def of_one_site(positives: int, negatives: int, a: float, b: float, alike: float) -> Case:
    def sites(chance: Chance) -> list[Pair]:
        return [ranked(chance, positives, negatives, (a, b), alike)]

    return Case(Findings(), "x", sites, {("a", "x"): a - b})


_UNEVEN = {"a": (200, 0.93, 0.90), "b": (30, 0.90, 0.75), "c": (12, 0.85, 0.88)}
_WEIGHTS = np.array([each[0] for each in _UNEVEN.values()]) / 242
_GAINS = np.array([a - b for _, a, b in _UNEVEN.values()])


def _uneven(chance: Chance) -> list[Pair]:
    return [ranked(chance, n, 3 * n, (a, b), 0.6, name, 3) for name, (n, a, b) in _UNEVEN.items()]


def _one_cohort(chance: Chance) -> list[Pair]:
    pair = ranked(chance, 30, 90, (0.9, 0.85), 0.6, findings=4)
    return [Pair(*(each[:, [n]] for each in pair[:3]), pair.groups, "a") for n in range(4)]


def _overall(mean: float, of_all: float, *findings: str) -> dict[tuple[str, str], float]:
    rows = {MEAN_OF_SITES: mean, ALL_PATIENTS: of_all}
    return {(name, finding): truth for name, truth in rows.items() for finding in findings}


CASES = {
    "AUROC 0.85 and 0.80, 12 positive patients": of_one_site(12, 60, 0.85, 0.8, 0.5),
    "AUROC 0.97 and 0.80, 12": of_one_site(12, 60, 0.97, 0.8, 0.5),
    "AUROC 0.95 and 0.93, nearly one model, 15": of_one_site(15, 200, 0.95, 0.93, 0.95),
    "AUROC 0.99 and 0.98, 30": of_one_site(30, 100, 0.99, 0.98, 0.7),
    "AUROC 0.70 and 0.70, 30": of_one_site(30, 30, 0.7, 0.7, 0.3),
    "AUROC 0.96 and 0.92, 100": of_one_site(100, 400, 0.96, 0.92, 0.8),
    "AUROC at uneven sites": Case(
        Findings(),
        "xyz",
        _uneven,
        _overall(_GAINS.mean(), _GAINS @ _WEIGHTS, "x", MEAN_OF_FINDINGS)
        | {("b", MEAN_OF_FINDINGS): 0.15},
    ),
    "AUROC of four sites on the same studies": Case(
        Findings(), "x", _one_cohort, {(MEAN_OF_SITES, "x"): 0.05}
    ),
    "MAE, 40 and 15 patients": Case(
        Regression(-9, 9),
        "x",
        lambda chance: [measured(chance, 40, (1, 1.2)), measured(chance, 15, (1, 1.5), "b")],
        {("b", "x"): -0.5} | _overall(-0.35, -(40 * 0.2 + 15 * 0.5) / 55, "x"),
    ),
    "Sensitivity, 20 patients of a class": Case(
        Classes(),
        "xy",
        lambda chance: [classified(chance, 40, (0.93, 0.85))],
        {("a", "x"): 0.08, ("a", MEAN_OF_FINDINGS): 0.08},
    ),
    "Dice, 25 patients": Case(
        Segmentation(), "xy", lambda chance: [outlined(chance, 25, (0.9, 0.85))], {("a", "y"): 0.05}
    ),
}


def coverage(case: Case, trials: int, resamples: int = 200) -> dict[tuple[str, str], float]:
    chance, covered = np.random.default_rng(0), collections.Counter[tuple[str, str]]()
    for _ in range(trials):
        pairs = dict(zip("abcd", case.sites(chance), strict=False))
        found = compare(case.task, case.findings, pairs, resamples)
        for (name, finding), truth in case.truths.items():
            low, high = found[name][finding].interval
            covered[name, finding] += low <= truth <= high
    return {place: covered[place] / trials for place in case.truths}


if __name__ == "__main__":
    for title, case in CASES.items():
        for place, share in coverage(case, int(sys.argv[1]) if sys.argv[1:] else 1000).items():
            print(f"{title}: {', '.join(place)}: {share:.1%}", flush=True)
