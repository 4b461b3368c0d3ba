"""What a hospital that begins after all the others teaches the trunk, and what that costs them.

    python -m benchmarks.late waves [--together] [--seeds 1 2 3 4 5]
    python -m benchmarks.late xrays --npz pneumoniamnist.npz [--split val]
    python -m benchmarks.late stand-in

It trains in one process, under the first release's rule and under today's, and prints a line for
each. In `waves` and `stand-in`, only the late hospital labels the second finding. Choose settings
with other seeds than 1 to 5, and on `--split val`. See journal/late-hospitals.md.
"""

import argparse
import dataclasses
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

from benchmarks.staleness import Simulation, Timing  # first, as it pins the numerics

# isort: split
import numpy as np
from torch import nn

from benchmarks import xrays
from splitledger import Setting, SplitNetwork
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import FIRST, NEWEST
from splitledger.data.opening import open_studies
from splitledger.learning.studies import Batch, Studies

LATE = 3  # the number of the late hospital
WAVES = "columns", "rows"
XRAY_SITES = [
    xrays.Site(112, 48, 1.0, 1.0, 0.0),
    xrays.Site(26, 230, 0.7, 0.8, 0.05),
    xrays.Site(194, 158, 1.4, 1.2, 0.1),
    xrays.Site(77, 691, 1.0, 1.1, 0.15),
    xrays.Site(24, 456, 0.85, 1.3, 0.0),
    xrays.Site(274, 334, 1.2, 0.7, 0.05),
    xrays.Site(278, 650, 0.75, 0.9, 0.05),
    xrays.Site(229, 927, 1.3, 1.0, 0.0),
]


def block(inputs: int, outputs: int) -> nn.Module:
    return nn.Sequential(nn.Conv2d(inputs, outputs, 3, 2, 1), nn.BatchNorm2d(outputs), nn.ReLU())


def pooling(setting: Setting) -> SplitNetwork:
    trunk = nn.Sequential(block(8, 16), block(16, 32), nn.AdaptiveAvgPool2d(1), nn.Flatten())
    head = nn.Linear(32, setting.findings)
    return SplitNetwork(bottom=block(1, 8), trunk=trunk, head=head, input_shape=(1, 28, 28))


def flattening(setting: Setting) -> SplitNetwork:
    trunk = nn.Sequential(block(16, 32), block(32, 32), nn.Flatten(), nn.Linear(512, 64), nn.ReLU())
    head = nn.Linear(64, setting.findings)
    return SplitNetwork(bottom=block(1, 16), trunk=trunk, head=head, input_shape=(1, 28, 28))


def wavy(seed: int, labels_rows: bool) -> Studies:
    """Draws noise, with a faint wave along the columns or the rows for each finding."""
    draws = np.random.default_rng(seed)
    labels = np.float32(draws.random((1792, 2)) < 0.3)
    waves = (
        0.2 * labels[..., None] * np.sin(1.3 * np.arange(28) + draws.uniform(0, 6, (1792, 2, 1)))
    )
    noise = draws.normal(0, 0.5, (1792, 1, 28, 28))
    scans = np.float32(noise + waves[:, :1, None, :] + waves[:, 1:, :, None])
    if not labels_rows:
        labels[:, 1] = np.nan
    training, held_out = Batch(scans[:1280], labels[:1280]), Batch(scans[1280:], labels[1280:])
    return xrays.studies_of(training, held_out, WAVES)


def without_second_finding(studies: Studies) -> Studies:
    def hiding(read):
        def hidden(rows: np.ndarray) -> Batch:
            scans, labels = read(rows)
            return Batch(scans, np.where(np.arange(labels.shape[1]) == 1, np.nan, labels))

        return hidden

    readers = {"training": hiding(studies.training), "held_out": hiding(studies.held_out)}
    return dataclasses.replace(studies, **readers)


def case_of(asked: argparse.Namespace, seed: int) -> tuple[Job, list[Studies], Timing]:
    if asked.case == "stand-in":
        job = Job(studies=(16_000,) * 6, seed=seed, data=Data(held_out=2048))
        whole = [open_studies(job, name) for name in job.hospitals]
        sites = [own if n == LATE else without_second_finding(own) for n, own in enumerate(whole)]
        return job, sites, Timing(pass_ticks=16, round_ticks=6)
    if asked.case == "waves":
        build, sizes, epochs, timing = "pooling", (1280,) * 4, 5, Timing(1, 1)
        sites = [wavy(10 * seed + n, labels_rows=n == LATE) for n in range(4)]
    else:
        dealt = xrays.deal(asked.npz, XRAY_SITES, asked.split, seed)
        sizes = tuple(len(training.labels) for training, _ in dealt)
        build, epochs, timing = "flattening", 10, Timing(pass_ticks=8, round_ticks=3)
        sites = [xrays.studies_of(*each, xrays.FINDINGS) for each in dealt]
    network = NetworkChoice(build=f"benchmarks.late:{build}", cut="float32")
    data = Data(findings=sites[0].findings)
    return Job(studies=sizes, seed=seed, epochs=epochs, network=network, data=data), sites, timing


def figures(job: Job, sites: list[Studies], timing: Timing) -> dict[str, float | None]:
    with ThreadPoolExecutor(1) as threads:
        studies = dict(zip(job.hospitals, sites, strict=True))
        result = Simulation(job, timing, threads, studies).run()
    others, auroc = list(job.hospitals), result["auroc"]
    late = others.pop(LATE)
    by_finding = list(auroc["hospitals_by_finding"][late].values())
    return {
        "late_finding_auroc": by_finding[1] if len(by_finding) > 1 else None,
        "late_auroc": auroc["hospitals"][late],
        "others_auroc": fmean(auroc["hospitals"][name] for name in others),
        "others_loss": fmean(result["loss"][name] for name in others),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("case", choices=["waves", "xrays", "stand-in"])
    parser.add_argument("--npz", type=Path, default=Path("pneumoniamnist.npz"))
    parser.add_argument("--split", choices=["val", "test"], default="test")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--together", action="store_true", help="no hospital is late")
    asked = parser.parse_args()
    for seed in asked.seeds:
        job, sites, timing = case_of(asked, seed)
        timing = timing._replace(latecomer=-1 if asked.together else LATE)
        for versions in FIRST, NEWEST:
            run = {"case": asked.case, "together": asked.together, "seed": seed}
            found = figures(job.with_versions(versions), sites, timing)
            print(json.dumps(run | {"rules": versions.rules} | found), flush=True)


if __name__ == "__main__":
    main()
