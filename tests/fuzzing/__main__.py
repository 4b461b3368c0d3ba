"""python -m tests.fuzzing --cases 1000000 --jobs 4

Cases come in batches, each in a process of its own that may grow by 512 MiB and take ten minutes.
A seed repeats a batch's records exactly, but not its frames, as those depend on real time.
"""

import argparse
import asyncio
import collections
import faulthandler
import logging
import os
import random
import resource
import sys
import tempfile
import time
import warnings
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import psutil

from tests.fuzzing import checks, records
from tests.fuzzing.frames import Storm
from tests.fuzzing.queues import Thefts

BATCH_CASES = 20_000
SHARES = {
    "databases": 0.1,
    "blobs": 0.07,
    "progress records": 0.1,
    "egress records": 0.15,
}
FRAMES_SHARE = 0.1  # each costs a handshake or two
CHECKS_SHARE = 0.1  # for each kind
NOTICES_SHARE = 0.1
ENTRIES_SHARE = 0.5  # a new kind of case comes on top, and takes nothing from the others


def run_batch(seed: int, cases: int) -> tuple[collections.Counter[str], int]:
    """Returns what was tried, and the process's peak memory in MiB."""
    logging.disable()
    warnings.simplefilter("ignore")
    most_bytes = psutil.Process().memory_info().vms + (512 << 20)
    resource.setrlimit(resource.RLIMIT_AS, (most_bytes, most_bytes))
    faulthandler.dump_traceback_later(600, exit=True)
    memory = Path("/dev/shm")
    with tempfile.TemporaryDirectory(dir=memory if memory.is_dir() else None) as folder:
        counts = asyncio.run(_try_all(Path(folder), seed, cases))
    return counts, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


async def _try_all(folder: Path, seed: int, cases: int) -> collections.Counter[str]:
    storm = Storm(folder / "frames", random.Random(seed))
    await storm.blow(round(FRAMES_SHARE * cases))
    counts = storm.counts
    for kind, spoil in records.ON_DISK.items():
        counts[kind] = round(SHARES[kind] * cases)
        (folder / kind).mkdir()
        await spoil(folder / kind, random.Random(seed), counts[kind])
    counts["log entries"] = round(ENTRIES_SHARE * cases)
    records.log_entries(storm.ledger.entries, random.Random(seed), counts["log entries"])
    for kind, check in ("checked feeds", checks.feeds), ("checked logs", checks.logs):
        counts[kind] = round(CHECKS_SHARE * cases)
        check(storm.ledger.entries, random.Random(seed), counts[kind])
    counts["notices"] = round(NOTICES_SHARE * cases)
    await Thefts(folder / "notices", random.Random(seed)).play(counts["notices"])
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"cases": 1_000_000, "jobs": 2, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments, began_s = parser.parse_args(), time.monotonic()
    cases, total, peak_mib = arguments.cases, collections.Counter(), 0
    sizes = [min(BATCH_CASES, cases - done) for done in range(0, cases, BATCH_CASES)]
    seeds = range(arguments.seed, arguments.seed + len(sizes))
    os.environ["MALLOC_ARENA_MAX"] = "1"  # or a heap for each thread would use up the limit
    with ProcessPoolExecutor(arguments.jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for counts, batch_mib in pool.map(run_batch, seeds, sizes):
            total, peak_mib = total + counts, max(peak_mib, batch_mib)
            print(f"{total.total():,} so far", file=sys.stderr)
    print(*(f"{count:>11,} {kind}" for kind, count in total.items()), sep="\n")
    took_s = time.monotonic() - began_s
    print(f"{total.total():>11,} in all, in {took_s:.0f} s and {peak_mib} MiB: nothing failed")


if __name__ == "__main__":
    from tests.fuzzing.__main__ import main  # under a name that the batches' processes can import

    main()
