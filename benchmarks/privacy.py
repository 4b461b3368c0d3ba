"""Trains a job under each of several privacy settings, and attacks its smallest site.

    python -m benchmarks.privacy examples/alliance.toml --every 8 --out privacy
    python -m benchmarks.privacy examples/pneumonia.toml "" "scan_noise = 1" --out pneumonia

Training is simulated as in staleness.py, and the attacks are those of `splitledger leakage`.
It prints a line for each setting, and writes OUT.json, OUT-labels.png and OUT-scans.png.
"""

import argparse
import json
import os
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from typing import Any, NamedTuple

from splitledger.learning import numerics

numerics.pin()  # before torch is imported

# ruff: noqa: E402
import msgspec
from matplotlib.figure import Figure
from msgspec.structs import replace
from torch import Tensor

from benchmarks.staleness import Simulation, Timing
from splitledger.audit.baseline import THREADS, baseline, mock_secret
from splitledger.audit.leakage.labels import attack_labels
from splitledger.audit.leakage.scans import attack_scans
from splitledger.audit.leakage.wiretap import Victim
from splitledger.config.job import Job, Privacy, load_job
from splitledger.console.terminal.leakage import describe, draw
from splitledger.data.opening import open_studies

SMALLEST = "hospital-0"
SETTINGS = [
    "",
    *(f"label_epsilon = {epsilon}" for epsilon in (4, 3, 2, 1)),
    *(f"scan_noise = {spread}" for spread in (0.25, 0.5, 1)),
]


class Outcome(NamedTuple):
    found: dict[str, Any]
    pictures: dict[str, Tensor]


def measure(job: Job, setting: str, timing: Timing) -> Outcome:
    job = replace(job, privacy=msgspec.toml.decode(setting, type=Privacy))
    victim = Victim(job, SMALLEST, mock_secret(job, SMALLEST), open_studies(job, SMALLEST))
    with ThreadPoolExecutor(THREADS) as threads:
        simulation = Simulation(job, timing, threads)
        simulation.sites[SMALLEST].model = victim
        return attack(victim, setting, simulation.run())


def attack(victim: Victim, setting: str, trained: dict[str, Any]) -> Outcome:
    scans = attack_scans(victim)
    found = {"setting": setting, **trained, **describe([victim], attack_labels([victim]), scans)}
    print(
        f"{setting or 'no protection':<22} model {found['auroc']['mean']:.3f}",
        f"smallest site {found['auroc']['hospitals'][SMALLEST]:.3f}",
        f"labels {max(found['label_attack_auroc'].values()):.3f}",
        f"shuffled {max(found['shuffled_label_auroc'].values()):.3f}",
        *(
            "{}: {likeness:.2f} {detail:.2f} {matched:.2f}".format(name, **recovery)
            for name, recovery in found["scan_recovery"].items()
        ),
        sep=", ",
        flush=True,
    )
    return Outcome(found, scans.pictures)


def write(outcomes: list[Outcome], alone: float, out: str) -> None:
    rows = [outcome.found for outcome in outcomes]
    Path(f"{out}.json").write_text(json.dumps({"alone": alone, "settings": rows}, indent=1))
    plot([row for row in rows if not row["scan_noise"]], alone, Path(f"{out}-labels.png"))
    pictures = {"scan": outcomes[0].pictures["scan"]}
    for found, made in outcomes:
        if (noise := found["scan_noise"]) or not found["setting"]:
            veil = f",\nnoise {noise:g}" if noise else ""
            pictures |= {name + veil: made[name] for name in found["scan_recovery"]}
    draw(pictures, Path(f"{out}-scans.png"))


def plot(rows: list[dict[str, Any]], alone: float, path: Path) -> None:
    figure = Figure(figsize=(6.4, 4), layout="constrained")
    axes = figure.subplots()
    leaks = [max(row["label_attack_auroc"].values()) for row in rows]
    means = [row["auroc"]["mean"] for row in rows]
    axes.plot(leaks, means, "o-", label="the mean of the sites")
    smallest = [row["auroc"]["hospitals"][SMALLEST] for row in rows]
    axes.plot(leaks, smallest, "s-", label="the smallest site")
    axes.axhline(alone, color="C1", linestyle="--", label="the smallest site alone")
    for row, leak, height in zip(rows, leaks, map(max, means, smallest), strict=True):
        text = f"ε = {row['label_epsilon']:g}" if row["label_epsilon"] else "none"
        side = "right" if row["label_epsilon"] else "left"
        axes.annotate(text, (leak, height), (0, 7), textcoords="offset points", ha=side)
    axes.set(xlabel="AUROC of the strongest attack on the gradients", ylabel="AUROC of the model")
    axes.margins(0.12)
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("job", type=Path)
    parser.add_argument("settings", nargs="*", default=SETTINGS, help="each a [privacy] table")
    parser.add_argument("--every", type=int, default=1, help="take one hospital in so many")
    parser.add_argument("--out", default="privacy")
    arguments = parser.parse_args()
    job = load_job(arguments.job)
    job = replace(job, studies=(*job.founding.values(),)[:: arguments.every], pace=(), event=())
    # Fewer sites make quicker passes, or none would be waiting and the small ones would end early.
    timing = Timing(pass_ticks=Timing().pass_ticks / arguments.every)
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as processes:
        alone = processes.submit(baseline, job, SMALLEST)
        outcomes = list(processes.map(measure, repeat(job), arguments.settings, repeat(timing)))
    print(f"the smallest site alone: {alone.result()['mean']:.3f}")
    write(outcomes, alone.result()["mean"], arguments.out)


if __name__ == "__main__":
    main()
