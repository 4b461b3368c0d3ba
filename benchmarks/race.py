"""Finds the bytes and the time in which splitledger and tuned FedAvg reach a stated AUROC.

    python -m benchmarks.race pneumoniamnist.npz resnet --auroc 0.95 --cuts whole 5 --seeds 1 2 3
    python -m benchmarks.race pneumoniamnist.npz small --auroc 0.92 --cuts whole 1

Four sites train finetuning.py's pretrained ResNet-18, or unseen.py's small network from scratch, in
one process. The AUROC is the mean over the sites and the seeds, on the test split as each site's
scanner shows it. Each method tries its budgets from the cheapest up, and stops at the first that
reaches the AUROC. FedAvg tries every recipe at each budget, and is judged by its best on that same
split, which favours it. splitledger keeps its defaults.

The bytes are all that the largest site uploads, with splitledger's settling but without either
method's scoring. The time is worked out, and not measured: it is those bytes and the round trips on
the link, and that site's share of the processor time, with nothing hidden behind anything else.
See journal/narrow-cut.md.
"""

import argparse
import itertools
import json
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

from benchmarks.staleness import Simulation, Timing  # first, as it pins the numerics

# isort: split
import torch
from torch import nn

from benchmarks import fedavg, finetuning, unseen_network, xrays
from benchmarks.fedavg import Recipe
from splitledger import Setting, SplitNetwork
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch
from splitledger.learning.tasks.findings import auroc
from splitledger.operations.sending import Sending, study_bytes

STUDIES = tuple(site.healthy + site.ill for site in finetuning.SITES)
EPOCHS = {"resnet": (1, 2, 4), "small": (1, 2, 4, 8, 16)}
ROUNDS = 1, 2, 4, 8, 16, 32
RATES = {
    "resnet": [("adam", 0.0003), ("adam", 0.001), ("adam", 0.003), ("sgd", 0.03)],
    "small": [("adam", 0.001), ("adam", 0.003), ("sgd", 0.03), ("sgd", 0.1), ("muon", 0.015)],
}
_STEP_TRIPS = 4


class Outcome(NamedTuple):
    auroc: float
    up_bytes: int
    waiting_bytes: int  # that cross one after the other, in either direction
    round_trips: float
    processor_s: float


def build(setting: Setting, kind: str) -> SplitNetwork:
    if kind == "small":
        return unseen_network.build(setting, "group")
    return finetuning.build(setting, kind)


def job_of(kind: str, seed: int, epochs: int, cut: str = "whole") -> Job:
    kib = None if cut == "whole" else int(cut)
    network = NetworkChoice(build="benchmarks.race:build", options={"kind": kind}, cut_kib=kib)
    data = Data(findings=xrays.FINDINGS)
    return Job(studies=STUDIES, seed=seed, epochs=epochs, network=network, data=data)


def split(npz: Path, job: Job) -> Outcome:
    dealt = xrays.deal(npz, finetuning.SITES, "test", job.seed)
    sites = (xrays.studies_of(*each, xrays.FINDINGS) for each in dealt)
    with ThreadPoolExecutor(1) as threads:
        run = Simulation(job, Timing(5, 2), threads, dict(zip(job.hospitals, sites, strict=True)))
        began_s = time.process_time()
        run.train()
        took_s, found = time.process_time() - began_s, run.scores()["auroc"]["mean"]
    name, sent = Sending(job).most(study_bytes(network_of(job)))
    size_bytes = sum(sent.values()) - sent["scoring"]
    trips = _STEP_TRIPS * job.steps_of(name) / job.in_flight
    return Outcome(found, size_bytes, size_bytes, trips, took_s)


def averaged(npz: Path, job: Job, recipe: Recipe) -> Outcome:
    torch.manual_seed(job.seed)
    model = nn.Sequential(*build(Setting(1), **job.network.options).parts.values())
    dealt, images = xrays.deal(npz, finetuning.SITES, "test", job.seed), network_of(job).images
    sites = [Batch(images(own.scans).numpy(), own.labels) for own, _ in dealt]
    began_s = time.process_time()
    moved_bytes = fedavg.train(model, sites, job.epochs, recipe) // len(sites)
    took_s = time.process_time() - began_s
    with torch.no_grad():
        logits = (model.eval()(images(each.scans)).nan_to_num() for _, each in dealt)
        found = fmean(auroc(each.numpy()[:, 0], dealt[0][1].labels[:, 0]) for each in logits)
    # A site can make the first weights itself, so it downloads only each round's result.
    return Outcome(found, moved_bytes // 2, moved_bytes, recipe.rounds, took_s)


def race(
    method: str,
    tries: Iterable[tuple[dict[str, Any], Callable[[int], Outcome]]],
    asked: argparse.Namespace,
) -> None:
    for budget, train in tries:
        runs = [train(seed) for seed in asked.seeds]
        mean = Outcome(*map(fmean, zip(*runs, strict=True)))
        link_s = mean.waiting_bytes * 8e-6 / asked.mbit_s + mean.round_trips * asked.rtt_ms / 1000
        figures = {
            "auroc": round(mean.auroc, 4),
            "by_seed": [round(each.auroc, 3) for each in runs],
            "megabytes_up": round(mean.up_bytes / 1e6, 2),
            "link_s": round(link_s, 2),
            "processor_s": round(own_s := mean.processor_s * max(STUDIES) / sum(STUDIES), 1),
            "hours": round((link_s + own_s) / 3600, 5),
            "has_reached": mean.auroc >= asked.auroc,
        }
        print(json.dumps({"method": method} | budget | figures), flush=True)
        if figures["has_reached"]:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("npz", type=Path)
    parser.add_argument("kind", choices=[*EPOCHS])
    parser.add_argument("--auroc", type=float, required=True)
    parser.add_argument("--cuts", nargs="*", default=["whole"], help="or values of `cut_kib`")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--mbit-s", type=float, default=100)
    parser.add_argument("--rtt-ms", type=float, default=20)
    asked = parser.parse_args()
    npz, kind = asked.npz, asked.kind

    def with_cut(cut: str, epochs: int) -> tuple[dict[str, Any], Callable[[int], Outcome]]:
        return {"epochs": epochs}, lambda seed: split(npz, job_of(kind, seed, epochs, cut))

    def with_recipe(epochs: int, recipe: Recipe) -> tuple[dict[str, Any], Callable[[int], Outcome]]:
        budget = {"epochs": epochs} | recipe._asdict()
        return budget, lambda seed: averaged(npz, job_of(kind, seed, epochs), recipe)

    for cut in asked.cuts:
        race(f"splitledger, {cut}", (with_cut(cut, epochs) for epochs in EPOCHS[kind]), asked)
    grid = itertools.product(ROUNDS, EPOCHS[kind], RATES[kind])
    race("FedAvg", (with_recipe(n, Recipe(*rate, rounds)) for rounds, n, rate in grid), asked)


if __name__ == "__main__":
    main()
