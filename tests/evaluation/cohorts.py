"""Made-up hospitals whose true figures are known, for seeing how often an interval covers them.

python -m tests.evaluation.cohorts    # the table in journal/evaluating.md
"""

import collections
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np

from splitledger import Findings, Regression, Segmentation, Task
from splitledger.learning.intervals import estimate
from splitledger.learning.tasks import ranking
from splitledger.learning.tasks.showing import Figure

Drawn = tuple[np.ndarray, np.ndarray, np.ndarray]  # predictions, labels and patients


@dataclass(frozen=True)
class Cohort:
    patients: int
    studies_each: float = 1  # on average
    prevalence: float = 0.3
    separation: float = 1.4  # of the positives' scores from the negatives', in standard deviations

    def findings(self, seed: int, times: int = 1) -> Drawn:
        chance, groups, noise = self._errors(seed, times)
        has = (chance.random(groups[-1] + 1) < self.prevalence)[groups]
        odds = self.separation * (noise + self.separation * (has - 0.5))
        chances = 1 / (1 + np.exp(-odds) * (1 - self.prevalence) / self.prevalence)
        return chances[:, None], has[:, None].astype(np.float32), groups

    def measurements(self, seed: int, times: int = 1) -> Drawn:
        chance, groups, noise = self._errors(seed, times)
        labels = chance.normal(55, 10, groups[-1] + 1)[groups, None]
        return labels + 1 + 5 * noise[:, None], labels, groups

    def outlines(self, seed: int, times: int = 1) -> Drawn:
        """Counts of pixels, as `Segmentation.condense` gives them."""
        chance, groups, noise = self._errors(seed, times)
        true = 200 * (chance.random(groups[-1] + 1) < self.prevalence)[groups]
        right = np.rint(true / (1 + np.exp(-1.4 - 0.7 * noise)))
        predicted = np.where(true, true, 20 * (noise > 1.5))
        counts = np.stack([predicted, right], 1)
        return np.stack([counts, counts], 1), np.stack([true, true], 1), groups

    def _errors(self, seed: int, times: int) -> tuple[np.random.Generator, np.ndarray, np.ndarray]:
        """Seven tenths of an error's variance are the patient's own."""
        chance, patients = np.random.default_rng(seed), self.patients * times
        groups = np.repeat(np.arange(patients), 1 + chance.poisson(self.studies_each - 1, patients))
        own, rest = chance.normal(size=patients)[groups], chance.normal(size=len(groups))
        return chance, groups, 0.7**0.5 * own + 0.3**0.5 * rest


def coverage(
    task: Task, draw: Callable[..., Drawn], trials: int, resamples: int, by_patient: bool = True
) -> dict[str, float]:
    """For each figure, the share of the intervals that hold its value among 2,000 times as many."""
    predictions, labels, _ = draw(trials, times=2000)
    findings = ["background", "it"][-labels.shape[1] :]
    whole = task.figures(predictions, labels, findings, [0.9])["it"]
    truth, hits = {task.metric.lower(): whole.value, **whole.others}, collections.defaultdict(list)
    for seed in range(trials):
        predictions, labels, groups = draw(seed)

        def measuring(rows: np.ndarray, predictions=predictions, labels=labels):
            return task.figures(predictions[rows], labels[rows], findings, [0.9])

        groups = groups if by_patient else np.arange(len(groups))
        for name, found in estimate(task, measuring, groups, resamples)["it"].figures.items():
            if found.low is not None:
                hits[name].append(found.low <= truth[name] <= found.high)
    return {name: float(np.mean(each)) for name, each in hits.items()}


class AtAThreshold(Findings):
    """As an external test measures with `--threshold`."""

    def __init__(self, threshold: float) -> None:
        self.threshold = threshold

    def figures(self, predictions, labels, findings, specificities):
        measures = super().figures(predictions, labels, findings, specificities)
        ranking.add_thresholds(measures, predictions, labels, findings, {"it": self.threshold})
        return measures


class ByPercentiles(Findings):
    def explain(self, figure: str) -> Figure:
        return Figure(figure, in_full=True)  # whose percentiles are not widened


def _line(case: tuple[str, Task, Callable[..., Drawn], bool]) -> str:
    words, task, draw, by_patient = case
    shares = coverage(task, draw, trials=1000, resamples=300, by_patient=by_patient)
    return f"{words}, {draw.__self__}: " + ", ".join(f"{n} {s:.1%}" for n, s in shares.items())


if __name__ == "__main__":
    several = Cohort(200, 4)
    cohorts = Cohort(300), several, Cohort(300, 1, 0.05), Cohort(150, 3, 0.15, separation=3)
    cases = [("as it is", Findings(), each.findings, True) for each in cohorts]
    cases += [("by percentiles", ByPercentiles(), each.findings, True) for each in cohorts[1:]]
    cases += [("by study", Findings(), several.findings, False)]
    cases += [("a regression", Regression(0, 100), several.measurements, True)]
    cases += [("a small regression", Regression(0, 100), Cohort(20).measurements, True)]
    cases += [("few calls", AtAThreshold(0.9), Cohort(300).findings, True)]
    cases += [("a rare finding", AtAThreshold(0.1), Cohort(500, 1, 0.015).findings, True)]
    cases += [("a rare structure", Segmentation(), Cohort(200, 1, 0.05).outlines, True)]
    with ProcessPoolExecutor(5) as pool:
        for line in pool.map(_line, cases):
            print(line, flush=True)
