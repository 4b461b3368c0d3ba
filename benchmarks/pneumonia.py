"""Trains examples/pneumonia.toml on a real cluster, and prints its AUROC beside the baselines'.

    python -m benchmarks.pneumonia pneumoniamnist.npz --seed 1 [--skewed] [--split val]

Settings must be chosen on `--split val`. With `--skewed`, some hospitals see almost only healthy
children and the others almost only pneumonia.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.job import Data, Job, load_job
from splitledger.data.medmnist import deal

EXAMPLE = Path(__file__).parents[1] / "examples" / "pneumonia.toml"
HEALTHY_SHARES = [0.95, 0.05, 0.9, 0.05, 0.8, 0.05, 0.14]  # the last hospital has what is left, 5%


def skewed_order(job: Job, labels: np.ndarray) -> np.ndarray:
    """An order of the file's training studies that the job's deal turns into the skewed one."""
    generator = np.random.default_rng(job.seed)
    healthy, ill = (generator.permutation(np.flatnonzero(labels == n)).tolist() for n in (0, 1))
    wanted = []
    for studies, share in zip(job.studies[:-1], HEALTHY_SHARES, strict=True):
        wanted += [(healthy if n < share * studies else ill).pop() for n in range(studies)]
    order = np.empty(len(labels), np.intp)
    order[deal(job, len(labels))] = wanted + healthy + ill
    return order


def splitledger(*arguments: object) -> str:
    command = [sys.executable, "-m", "splitledger", *map(str, arguments)]
    return subprocess.check_output(command, text=True)


def measure(job: Job, home: Path) -> dict[str, Any]:
    def baseline(*how: str) -> float:
        printed = splitledger("baseline", home / "job.toml", *how, "--json")
        return float(json.loads(printed)["auroc"]["mean"])

    write_toml(home / "job.toml", job)
    splitledger("run", home / "job.toml", "--dir", home / "run")
    splitledger("verify", home / "run")
    report = json.loads((home / "run" / "report.json").read_text())
    return {
        "auroc": report["auroc"],
        "staleness_steps": report["staleness_steps"],
        "pooled": baseline("--pooled"),
        "alone": {name: baseline("--alone", name) for name in job.hospitals},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("npz", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--skewed", action="store_true")
    parser.add_argument("--split", choices=["val", "test"], default="test")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as home, np.load(arguments.npz) as arrays:
        path = Path(home) / "studies.npz"
        job = replace(load_job(EXAMPLE), seed=arguments.seed, data=Data(npz=str(path)))
        order = skewed_order(job, arrays["train_labels"]) if arguments.skewed else slice(None)
        np.savez(
            path,
            train_images=arrays["train_images"][order],
            train_labels=arrays["train_labels"][order],
            test_images=arrays[f"{arguments.split}_images"],
            test_labels=arrays[f"{arguments.split}_labels"],
        )
        print(json.dumps(measure(job, Path(home))))


if __name__ == "__main__":
    main()
