"""Trains on X-rays at eight sites, and scores the one model at a site that took no part.

    python -m benchmarks.unseen pneumoniamnist.npz one-model --seeds 1 2 3 4 5 [--norm batch]
    python -m benchmarks.unseen pneumoniamnist.npz fedavg --seeds 1 2 3 4 5
    python -m benchmarks.unseen pneumoniamnist.npz pooled --tune --split val --seeds 11 12

The sites differ in size, scanner and prevalence. The unseen site's scanner lies outside the range of
theirs. It scans every X-ray of `--split`, and each healthy one four times, which lowers its
prevalence. `one-model` trains from folders of PNG files on real processes, and then uses `verify`,
`export`, `calibrate` and `predict` as a user would. `simulated` trains the same job in one process.
`fedavg` and `pooled` use the recipe that `--tune` found best on the validation split. Every method is
scored as it is, and again once it is calibrated to the site's prevalence. See journal/one-model.md.
"""

import argparse
import csv
import io
import itertools
import json
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

from benchmarks.staleness import Simulation, Timing  # first, as it pins the numerics

# isort: split
import numpy as np
import torch
from msgspec.structs import replace
from PIL import Image
from torch import Tensor, nn

from benchmarks import fedavg, unseen_network, xrays
from benchmarks.fedavg import Recipe
from benchmarks.pneumonia import splitledger
from splitledger import Findings, Setting
from splitledger.config.files import write_toml
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.scans import Scans
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch
from splitledger.learning.tasks.findings import auroc
from splitledger.learning.tensors import decode
from splitledger.results.calibrating import offsets_for

SITES = [
    xrays.Site(112, 48, 1.0, 1.0, 0.0),
    xrays.Site(26, 230, 0.7, 0.8, 0.04, brightness=0.2, blur=0.5),
    xrays.Site(194, 158, 1.4, 1.2, 0.07, brightness=-0.2),
    xrays.Site(24, 456, 0.85, 1.3, 0.0, brightness=0.1, blur=-0.5),
    xrays.Site(274, 334, 1.2, 0.7, 0.04, brightness=-0.1, blur=0.8),
    xrays.Site(77, 691, 1.0, 1.1, 0.1, brightness=0.3),
    xrays.Site(278, 650, 0.75, 0.9, 0.04, brightness=-0.3, blur=-0.3),
    xrays.Site(229, 927, 1.3, 1.0, 0.0, blur=0.3),
]
UNSEEN = xrays.Site(0, 0, 1.9, 1.4, 0.14, brightness=0.5, blur=1.0)
EPOCHS = 10
_HEALTHY_SCANS = 4
_BINS = 10

_RATES = {"sgd": (0.01, 0.03, 0.1), "adam": (0.001, 0.003, 0.01), "muon": (0.005, 0.015, 0.045)}
_ROUNDS = {"pooled": [(1, 0.0)], "fedavg": list(itertools.product((10, 50), (0.0, 0.6)))}
BEST = {}


def in_8_bits(scans: np.ndarray) -> np.ndarray:
    return np.uint8(((scans / 4 + 0.5).clip(0, 1) * 255).round())


def studies_in(npz: Path, split: str, seed: int) -> tuple[list[tuple[Batch, Batch]], Batch]:
    """Returns each site's training and validation studies, and those of the unseen site."""

    def as_stored(studies: Batch) -> Batch:
        return Batch(np.float32(4 * (in_8_bits(studies.scans) / 255 - 0.5)), studies.labels)

    with np.load(npz) as arrays:
        pixels, labels = arrays[f"{split}_images"], arrays[f"{split}_labels"]
    rows = np.repeat(np.arange(len(labels)), np.where(labels[:, 0], 1, _HEALTHY_SCANS))
    unseen = xrays.scanned(UNSEEN, pixels[rows], labels[rows], np.random.default_rng(0))
    dealt = xrays.deal(npz, SITES, "val", seed)
    return [(as_stored(own), as_stored(held_out)) for own, held_out in dealt], as_stored(unseen)


def figures(as_it_is: np.ndarray, calibrated: np.ndarray, truth: np.ndarray) -> dict[str, float]:
    def calibration_error(chances: np.ndarray) -> float:
        bins = np.minimum(chances * _BINS, _BINS - 1).astype(int)
        return float(np.abs(np.bincount(bins, chances - truth)).sum() / len(truth))

    return {
        "auroc": auroc(as_it_is, truth),
        "error_as_it_is": calibration_error(as_it_is),
        "error_calibrated": calibration_error(calibrated),
    }


def figures_of_logits(logits: Tensor, unseen: Batch) -> dict[str, float]:
    offsets = offsets_for(Findings(), logits, {0: float(unseen.labels.mean())})
    chances = (each.double().sigmoid().numpy()[:, 0] for each in (logits, logits + offsets))
    return figures(*chances, unseen.labels[:, 0])


def job_of(norm: str, seed: int) -> Job:
    network = NetworkChoice(
        build="benchmarks.unseen_network:build", options={"norm": norm}, one_model=True
    )
    studies, data = tuple(site.healthy + site.ill for site in SITES), Data(findings=xrays.FINDINGS)
    return Job(
        studies=studies, seed=seed, epochs=EPOCHS, trunk_servers=3, network=network, data=data
    )


def in_pytorch(job: Job, sites: list[Batch], unseen: Batch, recipe: Recipe) -> dict[str, float]:
    torch.manual_seed(job.seed)
    model = nn.Sequential(*unseen_network.build(Setting(1), **job.network.options).parts.values())
    moved_bytes = fedavg.train(model, sites, job.epochs, recipe)
    with torch.no_grad():
        logits = model.eval()(torch.from_numpy(unseen.scans)).nan_to_num()  # a rate may diverge
    return figures_of_logits(logits, unseen) | {"megabytes": moved_bytes / 1e6 * (len(sites) > 1)}


def simulated(job: Job, dealt: list[tuple[Batch, Batch]], unseen: Batch) -> dict[str, float]:
    sites = (xrays.studies_of(*each, xrays.FINDINGS) for each in dealt)
    with ThreadPoolExecutor(1) as threads:
        studies = dict(zip(job.hospitals, sites, strict=True))
        simulation = Simulation(job, Timing(pass_ticks=12, round_ticks=3), threads, studies)
        at_home = simulation.run()
    network = network_of(job)
    activations = network.bottom.infer(network.bottom.initial, network.images(unseen.scans))
    logits = network.trunk.infer(decode(simulation.served), activations)
    return figures_of_logits(logits, unseen) | {
        "auroc_at_home": at_home["auroc"]["mean"],
        "loss_at_home": fmean(at_home["loss"].values()),
    }


def write_folder(folder: Path, *sides: Batch) -> None:
    """Writes the training studies, and any held-out ones, as PNG files with a table of labels."""
    folder.mkdir(parents=True)
    rows = [f"file,{xrays.FINDINGS[0]},held_out"]
    for is_held_out, studies in enumerate(sides):
        for scan, label in zip(in_8_bits(studies.scans), studies.labels, strict=True):
            Image.fromarray(scan[0]).save(folder / (name := f"{len(rows):05}.png"))
            rows.append(f"{name},{label[0]:.0f},{is_held_out}")
    (folder / "labels.csv").write_text("\n".join(rows) + "\n")


def on_processes(
    job: Job, dealt: list[tuple[Batch, Batch]], unseen: Batch, home: Path
) -> dict[str, float]:
    for name, sides in zip(job.hospitals, dealt, strict=True):
        write_folder(home / "scans" / name, *sides)
    write_folder(outside := home / "unseen", unseen)
    shutil.copy(unseen_network.__file__, home)
    scans = Scans(folder=str(home / "scans" / "{hospital}"), one_study_per_patient=True)
    network = replace(job.network, build="unseen_network:build", path=str(home))
    write_toml(home / "job.toml", replace(job, scans=scans, network=network))
    splitledger("run", home / "job.toml", "--dir", run := home / "run")
    splitledger("verify", run)
    splitledger("export", run, "--out", model := home / "model.pt2")
    prevalence, local = float(unseen.labels.mean()), home / "local.pt2"
    splitledger("calibrate", model, outside, "--prevalence", prevalence, "--out", local)

    def chances(path: Path) -> np.ndarray:
        _, *rows = csv.reader(io.StringIO(splitledger("predict", path, outside)))
        return np.array([float(chance) for _, chance in sorted(rows)])

    report = json.loads((run / "report.json").read_text())
    return figures(chances(model), chances(local), unseen.labels[:, 0]) | {
        "auroc_at_home": report["auroc"]["mean"],
        "megabytes": (report["activation_bytes"] + report["gradient_bytes"]) / 1e6,
        "staleness": report["staleness_steps"]["p50"],
    }


def measure(asked: argparse.Namespace, seed: int, recipe: Recipe | None) -> dict[str, float]:
    job, (dealt, unseen) = job_of(asked.norm, seed), studies_in(asked.npz, asked.split, seed)
    if recipe:
        sites = [own for own, _ in dealt]
        if asked.method == "pooled":
            sites = [Batch(*(np.concatenate([own[n] for own in sites]) for n in (0, 1)))]
        return in_pytorch(job, sites, unseen, recipe)
    if asked.method == "simulated":
        return simulated(job, dealt, unseen)
    with tempfile.TemporaryDirectory() as home:
        return on_processes(job, dealt, unseen, Path(home))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("npz", type=Path)
    parser.add_argument("method", choices=["one-model", "simulated", *_ROUNDS])
    parser.add_argument("--norm", choices=["group", "batch"], default="group")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--split", choices=["val", "test"], default="test")
    parser.add_argument("--tune", action="store_true", help="try every recipe")
    asked = parser.parse_args()
    recipes = [BEST.get((asked.method, asked.norm))]
    if asked.tune:
        if asked.split != "val" or asked.method not in _ROUNDS:
            parser.error("--tune is for fedavg and pooled, with --split val")
        steps = [(name, rate) for name, rates in _RATES.items() for rate in rates]
        recipes = [Recipe(*step, *rounds) for step in steps for rounds in _ROUNDS[asked.method]]
    for recipe in recipes:
        found = []
        for seed in asked.seeds:
            found.append(measure(asked, seed, recipe))
            print(json.dumps({"seed": seed} | found[-1]), flush=True)
        means = {name: round(fmean(each[name] for each in found), 4) for name in found[0]}
        print(json.dumps({"recipe": recipe, "mean": means}), flush=True)


if __name__ == "__main__":
    main()
