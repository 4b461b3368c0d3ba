"""What the start and the end of a job wait for, from its hospitals' histories and egress records.

    python -m benchmarks.ends --hospitals 40 --servers 16 --steps 5000

Each moment is given for the first, the median and the last hospital to reach it, with the cores
that were busy until the last had. Idle cores mean that the job was waiting, and not working.
The longest gaps between a hospital's saved steps follow.
"""

import argparse
import bisect
import heapq
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.__main__ import scaled_job
from benchmarks.heat import BUILD, STEADY_SHARES, Heat
from splitledger.cluster.logbook import Logbook
from splitledger.config.folder import RunFolder
from splitledger.monitoring.cores import Cores

Moments = dict[str, float]


def run(heat: Heat) -> list[tuple[float, float]]:
    """Returns how many cores were busy, in each tenth of a second."""
    process = heat.start(
        sys.executable, "-P", "-m", "splitledger", "run", heat.job_file, "--dir", heat.folder.root
    )
    cores, busy = Cores(), []
    while process.poll() is None:
        time.sleep(0.1)
        busy.append((time.time(), cores.busy_share() * len(os.sched_getaffinity(0))))
    if process.returncode:
        raise subprocess.SubprocessError(heat.log.read_text()[-1500:])
    return busy


def times_of(folder: RunFolder, hospital: str, event: str) -> list[float]:
    lines = map(json.loads, folder.history(hospital).read_text().splitlines())
    return [line["time"] for line in lines if line["event"] == event]


def moments_of(folder: RunFolder, hospital: str) -> Moments:
    saved = times_of(folder, hospital, "saved")
    lines = map(str.split, folder.egress(hospital).read_text().splitlines())
    sent = [(float(line[0]), line[2]) for line in lines if float(line[0]) > saved[-1]]
    filed_s = next(at_s for at_s, kind in sent if kind == "Propose")
    passes = [at_s for at_s, kind in sent if kind == "Recompute" and at_s < filed_s]
    return {
        "first submitted": times_of(folder, hospital, "submitted")[0],
        "first saved": saved[0],
        "last saved": saved[-1],
        "first pass to settle": passes[0],
        "second pass": passes[:2][-1],
        "last pass": passes[-1],
        "part proposed": filed_s,
        "scored": sent[-1][0],
    }


def show(folder: RunFolder, hospitals: list[str], busy: list[tuple[float, float]]) -> None:
    moments = [moments_of(folder, name) for name in hospitals]
    saved = sorted(at_s for name in hospitals for at_s in times_of(folder, name, "saved"))
    began_s = min(each["first submitted"] for each in moments)
    rows = {name: [each[name] for each in moments] for name in moments[0]}
    rows |= {f"{share}% saved": [saved[len(saved) * share // 100]] for share in (5, 20, 80, 95)}
    rows["complete"] = [completed_s := Logbook.load(folder).completed]
    before_s = began_s
    for name, times in sorted(rows.items(), key=lambda row: max(row[1])):
        cores = [count for at_s, count in busy if before_s < at_s <= max(times) + 0.1] or [0]
        spread = (pick(times) - began_s for pick in (min, statistics.median, max))
        print(
            f"{name:21}", *(f"{s:6.2f}" for s in spread), f"s {statistics.mean(cores):5.1f} cores"
        )
        before_s = max(times)
    counts = [bisect.bisect(saved, began_s + second) for second in range(9)]
    print("saved in each first second:", *map(int.__sub__, counts[1:], counts))
    gaps = [
        (later_s - at_s, name, at_s - began_s)
        for name in hospitals
        for at_s, later_s in itertools.pairwise(times_of(folder, name, "saved"))
    ]
    for gap_s, name, at_s in heapq.nlargest(6, gaps):
        print(f"a gap of {gap_s:.2f} s at {name}, from {at_s:.1f} s")
    first, last = (round(share * len(saved)) for share in STEADY_SHARES)
    steady, whole = (last - first) / (saved[last] - saved[first]), completed_s - began_s
    print(f"steady {steady:.1f} steps/s, whole {len(saved) / whole:.1f} steps/s,", end=" ")
    print(f"the ends cost {whole - len(saved) / steady:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--held-out", type=int, default=2048, help="studies at each hospital")
    options = parser.parse_args()
    job = scaled_job(options.hospitals, options.servers, 4, options.steps)
    job = replace(job, data=replace(job.data, held_out=options.held_out))
    BUILD.mkdir(exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=BUILD) as home,
        Heat(job, RunFolder(Path(home, "run")), seconds=0) as heat,
    ):
        busy = run(heat)
        show(heat.folder, list(job.hospitals), busy)


if __name__ == "__main__":
    main()
