"""`python -m tests.simulation --seeds 0:10000`, or `--seeds 17 --trace` to read one run."""

import argparse
import collections
import logging
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from tests.simulation.run import STALLED, simulate, stalled_in

NEAR = 0.7  # a seed that uses this share of a time limit shows what a rarer one may fail by


def seed_range(text: str) -> range:
    numbers = [int(number) for number in text.split(":")]
    return range(*numbers) if len(numbers) > 1 else range(numbers[0], numbers[0] + 1)


def sweep(seeds: range, jobs: int) -> bool:
    seen: collections.Counter[str] = collections.Counter()
    gaps_s: dict[str | None, float] = collections.defaultdict(float)
    failed, simulated_s, began_s = 0, 0.0, time.monotonic()
    with ProcessPoolExecutor(jobs) as pool:
        for result in pool.map(simulate, seeds, chunksize=10):
            seen.update(result.seen.keys())
            simulated_s += result.simulated_s
            stalled = stalled_in(result.seed)
            gaps_s[stalled] = max(gaps_s[stalled], result.longest_healthy_gap_s)
            if result.failure:
                failed += 1
                print(f"seed {result.seed}: {result.failure.splitlines()[0]}", flush=True)
            elif (share := result.nearest_miss[0]) > NEAR:
                words = result.nearest_miss[1]
                print(
                    f"near miss in {result.seed}, at {share:.0%} of the limit: {words}", flush=True
                )
    for what, count in sorted(seen.items()):
        print(f"{count:7} seeds: {what}")
    for role in STALLED.values():
        print(f"Longest healthy gap beside a stalled {role}: {gaps_s[role]:.2f} s")
    print(
        f"{len(seeds) - failed} of {len(seeds)} seeds passed: "
        f"{simulated_s / 3600:.1f} simulated hours in {time.monotonic() - began_s:.0f} s"
    )
    return not failed


def tell(seed: int) -> bool:
    result = simulate(seed, tracing=True)
    print(*result.trace or [], sep="\n")
    return not result.failure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.simulation")
    parser.add_argument("--seeds", type=seed_range, default="0:300", help="N, or FIRST:END[:STEP]")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="processes to use")
    parser.add_argument("--trace", action="store_true", help="print all that happens")
    options = parser.parse_args()
    logging.disable()  # the nodes warn of every fault that is put in their way
    passed = all(map(tell, options.seeds)) if options.trace else sweep(options.seeds, options.jobs)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
