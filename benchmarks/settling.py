"""What settling does to each site's held-out loss, when the sites finish evenly and unevenly.

    python -m benchmarks.settling [CASE ...] [--seeds 1 2 3 4 5] [--npz pneumoniamnist.npz]

Each case is trained in one process for each seed. Each line gives means over the seeds, for all
sites and for the one whose loss grows most if it is not settled. A site is *harmed* if settling
raises its loss by more than both 0.01 and the deviation between seeds. Choose settings with other
seeds than 1 to 5. See journal/settling.md.
"""

import argparse
import functools
import itertools
import json
import multiprocessing
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.staleness import Simulation, Site, Timing  # first, as it pins the numerics

# isort: split
import numpy as np
from torch import nn

from benchmarks import late, xrays
from splitledger import Classes, Findings, Regression, Segmentation, Setting, SplitNetwork
from splitledger.audit import models
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Optimiser, Training
from splitledger.learning import offsets
from splitledger.learning.studies import Batch, Studies
from splitledger.protocol.accounts import MEASURED_BATCHES

SIDE, HELD_OUT = 32, 1024
TOGETHER, FIRST, LAST = (0, 0, 0), (1, 0, 1), (0, 1, 0)  # each site's turn. Site 1 differs.
Figures = dict[str, list[tuple[float, float]]]


class Case(NamedTuple):
    task: str
    turns: tuple[int, ...] = TOGETHER
    optimiser: Optimiser = "muon"
    sizes: tuple[int, ...] = (1280,) * 3
    epsilon: float | None = None
    has_batch_norm: bool = True
    epochs: int = 10


UNEVEN = {
    "first": Case("findings", FIRST),
    "first-adam": Case("findings", FIRST, "adam"),
    "first-sgd": Case("findings", FIRST, "sgd"),
    "first-group-norm": Case("findings", FIRST, has_batch_norm=False),
    "first-protected": Case("findings", FIRST, "adam", epsilon=2),
    "first-protected-more": Case("findings", FIRST, "adam", epsilon=1),
    "first-rare-protected": Case("rare", FIRST, "adam", (12_800,) * 3, epsilon=1, epochs=1),
    "first-regression": Case("regression", FIRST),
    "first-classes": Case("classes", FIRST, "adam"),
    "first-masks": Case("masks", FIRST, "adam", (320,) * 3),
    "last-adam": Case("findings", LAST, "adam"),
    "quarter": Case("findings", sizes=(1280, 320, 1280)),
    "tiny": Case("findings", sizes=(1280, 32, 1280)),
    "xrays-first": Case("val", (1, 1, 0, 1, 1, 1, 1, 1)),
}
EVEN = {
    "even": Case("findings"),
    "even-regression": Case("regression"),
    "even-classes": Case("classes"),
    "even-masks": Case("masks", sizes=(320,) * 3),
    "rare": Case("rare", sizes=(12_800,) * 3, epochs=1),
    "rare-protected": Case("rare", sizes=(48_000,) * 3, epsilon=2, epochs=1),
    "rare-protected-more": Case("rare", sizes=(48_000,) * 3, epsilon=1, epochs=1),
    "xrays": Case("val", (0,) * 8),
    "xrays-shifted": Case("test", (0,) * 8),
}
CASES = UNEVEN | EVEN
OUTPUTS = {"findings": 1, "regression": 1, "classes": 3, "masks": 3, "rare": 8}


def build(setting: Setting, task: str, has_batch_norm: bool) -> SplitNetwork:
    def block(inputs: int, outputs: int, stride: int = 2) -> nn.Module:
        norm = nn.BatchNorm2d(outputs) if has_batch_norm else nn.GroupNorm(4, outputs)
        return nn.Sequential(nn.Conv2d(inputs, outputs, 3, stride, 1), norm, nn.ReLU())

    if task == "masks":
        trunk = nn.Sequential(block(8, 8, 1), nn.Conv2d(8, 8, 3, padding=1))
        head = nn.ConvTranspose2d(8, setting.findings, 2, 2)
    else:
        trunk = nn.Sequential(block(8, 16), nn.Flatten(), nn.Linear(SIDE * SIDE, 64))
        head = nn.Linear(64, setting.findings)
    tasks = {"regression": Regression(0, 100), "classes": Classes(), "masks": Segmentation()}
    parts = {"bottom": block(1, 8), "trunk": trunk, "head": head}
    return SplitNetwork(**parts, input_shape=(1, SIDE, SIDE), task=tasks.get(task, Findings()))


def drawn(task: str, draws: np.random.Generator, count: int, differs: bool) -> Batch:
    """Draws noise, with faint stripes for each output. A site that `differs` has other patients."""
    shape, ramp = (count, OUTPUTS[task]), np.arange(SIDE)
    stripes = np.stack([np.cos(ramp * np.pi * (16 - 2 * n) / SIDE + 0.8) for n in range(shape[1])])
    if task == "masks":
        radii = draws.uniform(0, 14 if differs else 8, (count, 1, 1, 1))
        rows, columns = draws.uniform(8, 24, (2, count, 1, 1, 1))
        apart = np.hypot(ramp[:, None] - rows, ramp - columns)
        labels = 1.0 * (apart < radii) + (apart < radii / 2)
        marks = 0.4 * labels
    else:
        labels = {
            "findings": draws.random(shape) < (0.8 if differs else 0.3),
            "rare": draws.random(shape) < np.geomspace(0.01, 0.15, shape[1]) * (1 + differs),
            "regression": draws.normal(35 if differs else 60, 12, shape).clip(0, 100),
            "classes": draws.multinomial(1, [0.1, 0.2, 0.7][:: 1 if differs else -1], count),
        }[task]
        depth = {"regression": 0.005, "rare": 0.1}.get(task, 0.06)
        marks = depth * (labels @ stripes)[:, None, None]
    scans = draws.normal(0, 0.5, (count, 1, SIDE, SIDE)) + marks
    return Batch(np.float32(1.3 * scans + 0.4 if differs else scans), np.float32(labels))


def with_own_prevalence(training: Batch, held_out: Batch, draws: np.random.Generator) -> Batch:
    """Draws the held-out X-rays again, so that as many are ill as at the site."""
    is_ill, share = held_out.labels[:, 0] == 1, training.labels.mean()
    chances = np.where(is_ill, share / is_ill.sum(), (1 - share) / (~is_ill).sum()).astype(float)
    rows = draws.choice(len(chances), HELD_OUT, p=chances / chances.sum())
    return Batch(held_out.scans[rows], held_out.labels[rows])


def job_of(case: Case, seed: int, npz: Path) -> tuple[Job, list[Studies]]:
    draws = np.random.default_rng(seed)
    if case.task in OUTPUTS:
        options = {"task": case.task, "has_batch_norm": case.has_batch_norm}
        network = NetworkChoice(build="benchmarks.settling:build", options=options, cut="float32")
        findings = tuple("abcdefgh"[: OUTPUTS[case.task]])
        sites = [
            tuple(drawn(case.task, draws, count, n == 1) for count in (size, HELD_OUT))
            for n, size in enumerate(case.sizes)
        ]
    else:
        network = NetworkChoice(build="benchmarks.late:flattening", cut="float32")
        dealt, findings = xrays.deal(npz, late.XRAY_SITES, case.task, seed), xrays.FINDINGS
        sites = [(own, with_own_prevalence(own, held_out, draws)) for own, held_out in dealt]
    head_rate = 0.05 if case.task == "masks" else None  # as in examples/tasks/masks.toml
    job = Job(
        studies=tuple(len(training.labels) for training, _ in sites),
        seed=seed,
        epochs=case.epochs,
        network=network,
        data=Data(findings=findings),
        privacy=Privacy(label_epsilon=case.epsilon),
        training=Training(optimiser=case.optimiser, head_learning_rate=head_rate),
    )
    return job, [xrays.studies_of(*each, findings) for each in sites]


class InTurns(Simulation):
    """Lets groups of sites train one after another, and keeps the trunk as each site left it."""

    turns: tuple[int, ...]
    at_own_ends: dict[int, bytes]

    def _turn_of(self, site: Site) -> float:
        return 1e9 * self.turns[[*self.sites.values()].index(site)] + super()._turn_of(site)

    def _close_round(self, steps_before: int) -> None:
        super()._close_round(steps_before)
        for number, site in enumerate(self.sites.values()):
            if site.started == site.steps and not site.open and number not in self.at_own_ends:
                self.at_own_ends[number] = self.trunk.served(self.state)


def figures(name: str, seed: int, asked: argparse.Namespace) -> Figures:
    """Returns each site's held-out loss and metric, by the way in which its model is scored."""
    case = CASES[name]
    job, studies = job_of(case, seed, asked.npz)
    # Made-up sites are all as fast, so a small one ends early. Those with X-rays are paced.
    timing = Timing(pass_ticks=1, round_ticks=1, pacing=case.task not in OUTPUTS)
    with ThreadPoolExecutor(1) as threads:
        run = InTurns(job, timing, threads, dict(zip(job.hospitals, studies, strict=True)))
        run.turns, run.at_own_ends = case.turns, {}
        run.run()

    def scored(trunks: Iterable[bytes], is_settled: bool = True) -> list[tuple[float, float]]:
        scores = []
        for site, served in zip(run.sites.values(), trunks, strict=False):
            site.model.settles = is_settled
            scores.append(models.evaluate(site.model, site.state, run.trunk, served))
        return [(each.loss, each.mean or 0.0) for each in scores]

    last, usual = itertools.repeat(run.served), offsets.STANDARD_ERRORS
    found = {
        "own end": scored(served for _, served in sorted(run.at_own_ends.items())),
        "bare": scored(last, is_settled=False),
        "settled": scored(last),
    }
    for errors in asked.standard_errors:
        offsets.STANDARD_ERRORS = errors
        found[f"with {errors:g}"] = scored(last)
    offsets.STANDARD_ERRORS = usual
    for count in asked.batches:
        found[f"measured on {count}"] = [*on_fewer(run, count, MEASURED_BATCHES)]
        found[f"also fitted on {count}"] = [*on_fewer(run, count, count)]
    return found


def on_fewer(run: Simulation, measured: int, fitted: int) -> Iterator[tuple[float, float]]:
    """Scores each site with statistics and a settlement from so many of its last batches."""
    for site in run.sites.values():
        own, trunk = (site.model, site.state), (run.trunk, run.served)
        last = site.model.last_batches()
        site.model.statistics_batches = measured
        statistics = models.statistics_of(*own, last, *trunk)
        settlement = models.settlement_of(*own, last[-fitted:], *trunk, statistics)
        settled = site.model.settled(site.state, settlement)
        scores = models.evaluate(site.model, settled, *trunk, statistics)
        yield scores.loss, scores.mean or 0.0


def row_of(name: str, runs: list[Figures]) -> dict[str, Any]:
    both = {way: np.array([each[way] for each in runs]) for way in runs[0]}
    by_seed = {way: each[..., 0] for way, each in both.items()}
    means = {way: each.mean(0) for way, each in by_seed.items()}
    worst = (means["bare"] / means["own end"]).argmax()
    is_harmed = means["settled"] - means["bare"] > np.maximum(0.01, by_seed["bare"].std(0))
    growth = by_seed["settled"] / by_seed["own end"]
    return {
        "case": name,
        "that site": {way: round(each[worst], 4) for way, each in means.items()},
        "all sites": {way: round(each.mean(), 4) for way, each in means.items()},
        "metric": {way: round(each[..., 1].mean(), 4) for way, each in both.items()},
        "most growth": round((means["settled"] / means["own end"]).max(), 3),
        "most growth in one seed": round(growth.max(), 3),
        "most harm": round((means["settled"] - means["bare"]).max(), 4),
        "harmed": f"{is_harmed.sum()} of {len(is_harmed)}",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("cases", nargs="*", default=[*CASES], help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--npz", type=Path, default=Path("pneumoniamnist.npz"))
    parser.add_argument(
        "--standard-errors",
        type=float,
        nargs="*",
        default=[],
        help="others to try. With 0 nothing is put down to chance, and with 1000 everything is",
    )
    parser.add_argument("--batches", type=int, nargs="*", default=[], help="fewer to try")
    asked = parser.parse_args()
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        work = functools.partial(figures, asked=asked)
        runs = itertools.product(asked.cases, asked.seeds)
        begun = iter([pool.apply_async(work, each) for each in runs])
        for name in asked.cases:
            print(json.dumps(row_of(name, [next(begun).get() for _ in asked.seeds])), flush=True)


if __name__ == "__main__":
    main()
