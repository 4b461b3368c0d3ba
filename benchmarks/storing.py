"""What a step of a large trunk costs disks and links, in a fixed time from the first saved step.

    python -m benchmarks.storing vit-b16 --seconds 60 --set disks.history_mib=13306

The job is that of `benchmarks.networks`, with cheap passes. That one times whole rounds, and so
says nothing of a job whose steps are mostly refused. This one also runs with 0.4.0 installed. The
loopback, the disk and the processors are the whole machine's, so leave it nothing else to do.
`saved` and `refused` count the whole run, with its start and its end.
"""

import asyncio
import collections
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

from benchmarks import processor
from benchmarks.networks import NETWORKS, Figures, Look, bytes_moved, job_options, job_text, watch
from splitledger.audit.log import read_facts
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.protocol.entries import Refused, Saved

_PARTS = 4  # of the time, whose speeds are also printed
_FIRST_STEP_S = 180  # after which a job that has saved no step is given up
_SYNC_EVERY_S = 0.5


class _Machine(threading.Thread):
    """Reads the machine's counters, and times small syncs like the ledger's on the run's disk."""

    def __init__(self, path: Path) -> None:
        super().__init__(daemon=True)
        self._path, self._is_over = path, threading.Event()
        self._syncs_s: list[float] = []

    def run(self) -> None:
        with self._path.open("wb", buffering=0) as file:
            while not (self._syncs_s and self._is_over.wait(_SYNC_EVERY_S)):
                began_s = time.monotonic()
                file.write(bytes(4096))
                os.fdatasync(file.fileno())
                self._syncs_s.append(time.monotonic() - began_s)

    def begin(self) -> None:
        self._began_s, self._written = time.monotonic(), psutil.disk_io_counters().write_bytes
        psutil.cpu_times_percent()
        self.start()

    def end(self) -> None:
        written, shares = psutil.disk_io_counters().write_bytes, psutil.cpu_times_percent()
        self._figures = {
            "disk_mb_s": round(
                (written - self._written) / (time.monotonic() - self._began_s) / 1e6
            ),
            "idle_percent": round(shares.idle + shares.iowait),
            "stolen_percent": shares.steal,
        }
        self._is_over.set()

    def figures(self) -> Figures:
        self.join()
        syncs_s = statistics.median(self._syncs_s), max(self._syncs_s)
        return self._figures | {"sync_s_p50_max": [round(each, 3) for each in syncs_s]}


def measure(job_file: Path, seconds: float) -> Figures:
    folder, said = RunFolder(job_file.with_name("run")), job_file.with_name("said")
    running = [sys.executable, "-P", "-m", "splitledger", "run", job_file, "--dir", folder.root]
    free_bytes = [shutil.disk_usage(job_file).free]
    moved: list[tuple[int, int]] = []
    machine, began_s = _Machine(job_file.with_name("synced")), time.time()

    def is_enough(looks: list[Look]) -> bool:
        free_bytes.append(shutil.disk_usage(job_file).free)
        first = next((look for look in looks if look.saved), None)
        is_over = bool(first and time.time() - first.time_s >= seconds)
        if is_over or (first and not moved):
            moved.append(bytes_moved(training.pid))
            (machine.end if is_over else machine.begin)()
        is_stuck = not first and time.time() - began_s > _FIRST_STEP_S
        return is_over or is_stuck or training.poll() is not None

    with said.open("w") as out, subprocess.Popen(running, stdout=out, stderr=out) as training:
        try:
            while not folder.node_file(OPERATOR).exists() and training.poll() is None:
                time.sleep(0.1)
            if training.poll() is None:
                looks = asyncio.run(watch(folder.node(OPERATOR), is_enough))
            if training.poll() is not None:
                sys.exit(said.read_text()[-1000:])
        finally:
            training.terminate()
    log, looks = read_facts(folder), [look for look in looks if look.saved]
    refused = collections.Counter(each.reason for each in log.facts(Refused))
    if not looks:
        sys.exit(f"No step was saved in {_FIRST_STEP_S} s. Refused: {dict(refused)}")
    ends_s = [looks[0].time_s + seconds * part / _PARTS for part in range(_PARTS + 1)]
    saved = [max(look.saved for look in looks if look.time_s <= end_s) for end_s in ends_s]
    steps, all_saved = max(1, saved[-1] - saved[0]), log.facts(Saved)
    return {
        "steps_per_s": round((saved[-1] - saved[0]) / seconds, 2),
        "by_quarters": [
            round((saved[n + 1] - saved[n]) * _PARTS / seconds, 1) for n in range(_PARTS)
        ],
        "rounds": looks[-1].version,
        "saved": len(all_saved),
        "refused": refused,
        "steps_a_sum": round(len(all_saved) / sum(getattr(s, "leads", 1) for s in all_saved), 1),
        "stalest": max(step.staleness for step in all_saved),
        "loopback_mb_a_step": round((moved[1][0] - moved[0][0]) / steps / 1e6),
        "written_mb_a_step": round((moved[1][1] - moved[0][1]) / steps / 1e6),
        "peak_disk_gib": round((free_bytes[0] - min(free_bytes)) / 2**30, 1),
        "last_disk_gib": round((free_bytes[0] - free_bytes[-1]) / 2**30, 1),
        "first_step_s": round(looks[0].time_s - began_s),
    } | machine.figures()


def main() -> None:
    parser = job_options(__doc__)
    parser.add_argument("--dir", type=Path, help="a new folder, in which the run is kept")
    parser.set_defaults(side=32, batch=4, seconds=60)
    asked = parser.parse_args()
    print(processor.described(), *sys.argv[1:], flush=True)
    (build := NETWORKS.parents[1] / "build").mkdir(exist_ok=True)  # as /tmp may be in memory
    with tempfile.TemporaryDirectory(dir=build) as scratch:
        (home := asked.dir or Path(scratch)).mkdir(parents=True, exist_ok=not asked.dir)
        job_file = home / "job.toml"
        job_file.write_text("disks.mirror = true\n" + job_text(asked))
        print(json.dumps(measure(job_file, asked.seconds)), flush=True)


if __name__ == "__main__":
    main()
