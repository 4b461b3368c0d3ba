"""Plays every schedule and some random drills, several at once, each in a process of its own."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.independent.schedules import SCHEDULES

_CORES_A_RUN = 2.5
_LONGEST = (
    *("long-log", "revoking", "many-sites", "replacing", "stale-files", "own-scans"),
    *("log-syncers", "aggregators", "partial-aggregators", "coordinators"),
)


def sweep(home: Path, seed: int) -> bool:
    """Keeps the folders of those that fail."""
    drawn = [f"wide-{seed}", f"random-{seed}", f"random-{seed + 1}"]
    names = list(dict.fromkeys([*_LONGEST, *drawn, *SCHEDULES]))

    def passes(name: str) -> bool:
        began_s = time.monotonic()
        command = [sys.executable, "-m", __package__, "drill", str(home), name]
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
