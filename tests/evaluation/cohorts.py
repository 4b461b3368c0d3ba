"""Made-up hospitals whose true figures are known, for seeing how often an interval covers them.

python -m tests.evaluation.cohorts    # the table in journal/evaluating.md
"""

import collections
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np

from splitledger import Findings, Regression, Task
from splitledger.learning.intervals import estimate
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
    whole = task.figures(predictions, labels, ["it"], [0.9])["it"]
    truth, hits = {task.metric.lower(): whole.value, **whole.others}, collections.defaultdict(list)
    for seed in range(trials):
        predictions, labels, groups = draw(seed)

        def measuring(rows: np.ndarray, predictions=predictions, labels=labels):
            return task.figures(predictions[rows], labels[rows], ["it"], [0.9])

        groups = groups if by_patient else np.arange(len(groups))
        for name, found in estimate(task, measuring, groups, resamples)["it"].figures.items():
            if found.low is not None:
                hits[name].append(found.low <= truth[name] <= found.high)
    return {name: float(np.mean(each)) for name, each in hits.items()}


class ByPercentiles(Findings):
    def explain(self, figure: str) -> Figure:
        return Figure(figure)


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
    with ProcessPoolExecutor(5) as pool:
        for line in pool.map(_line, cases):
            print(line, flush=True)
