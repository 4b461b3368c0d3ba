"""Plays schedules and some random drills, several at once, each in a process of its own."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.independent.schedules import SCHEDULES

_CORES_A_RUN = 2.5
_LONGEST_S = 1200  # after which a drill has failed
_LONGEST = (
    *("lagging-server", "long-log", "revoking", "many-sites", "lost-host", "recovering"),
    *("returning-disks", "replacing", "stale-files", "own-scans", "twelve-servers", "aggregators"),
    *("partial-aggregators", "coordinators", "mirrors", "gone-for-good", "stopped-job"),
)
# At least one for each promise in PROMISES.md.
BRIEF = (
    *("revoking", "lost-host", "recovering", "gone-for-good", "returning-disks", "replacing"),
    *("own-scans", "fast", "named-leases", "late-saves", "zombies", "twins", "pruning"),
    *("admitting", "sleeper", "miscounted", "wild-norms", "forks", "two-disks", "wrong-disks"),
    *("killed-launcher", "no-disks", "relapses", "growing", "stale-files", "slow-rebuild"),
    *("no-disks-by-hand", "mirrors", "native", "stopping", "running-statistics", "lagging-server"),
    "stopped-job",
)


def sweep(home: Path, seed: int, is_brief: bool = False) -> bool:
    """Keeps the folders of those that fail."""
    drawn = [f"wide-{seed}", f"random-{seed}", f"sparse-{seed + 1}"]
    queues = [f"queue-{seed}", f"queue-{seed + 1}"]  # with three servers, and with four
    every = [*queues, *_LONGEST, *drawn, f"random-{seed + 2}", *SCHEDULES]
    names = [queues[0], *drawn, *BRIEF] if is_brief else list(dict.fromkeys(every))

    def passes(name: str) -> bool:
        began_s = time.monotonic()
        drill = [sys.executable, "-m", __package__, "drill", str(home), name]
        command = ["timeout", "--signal=KILL", str(_LONGEST_S), *drill]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        verdict = "FAILED" if done.returncode else "passed"
        print(f"{done.stdout}  {name} {verdict} in {time.monotonic() - began_s:.0f} s", flush=True)
        if not done.returncode:
            shutil.rmtree(home / name)
        return not done.returncode

    with ThreadPoolExecutor(max(1, round(len(os.sched_getaffinity(0)) / _CORES_A_RUN))) as threads:
        failed = [
            name for name, ok in zip(names, threads.map(passes, names), strict=True) if not ok
        ]
    print(f"{len(names) - len(failed)} of {len(names)} passed.", *failed)
    return not failed
