"""Trains a job as staleness.py does, with the cut compressed, and prints what it learned.

    python -m benchmarks.compression examples/alliance.toml --share 0.1 --cut int8 --seed 1

Runs with the same seed differ in nothing but the cut.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from benchmarks.staleness import Simulation, Timing
from splitledger.config.job import load_job
from splitledger.config.network import CutFormat


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("job", type=Path)
    parser.add_argument("--cut", choices=get_args(CutFormat), required=True)
    parser.add_argument("--share", type=float, default=1, help="of each site's studies")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    job = load_job(arguments.job)
    job = replace(
        job,
        seed=arguments.seed,
        studies={name: round(count * arguments.share) for name, count in job.founding.items()},
        network=replace(job.network, cut=arguments.cut),
    )
    with ThreadPoolExecutor(arguments.threads) as threads:
        auroc = Simulation(job, Timing(), threads).run()["auroc"]
    print(json.dumps({"mean": auroc["mean"], "worst": auroc["worst"]}))


if __name__ == "__main__":
    main()
