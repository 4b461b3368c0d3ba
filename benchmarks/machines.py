"""The figures of runs on separate machines, from the files that their nodes leave.

    python -m benchmarks.machines calm/ faults/ --plot epoch.png

Each folder holds one run: every hospital's kit (its history, metrics and egress record are enough),
and `log.jsonl` from `splitledger log --json`. If `rss.txt` is there, with lines of a time, a node's
name and its KiB, memory is drawn too. `faults.jsonl` may list the faults, each as an `Outage` of
`cluster/logbook.py`, so that a hospital's own do not count as its gaps. The clocks must agree.
"""

import argparse
import collections
import json
from pathlib import Path
from typing import Any

import numpy
from matplotlib.figure import Figure

from splitledger.audit.disks import read_lines
from splitledger.cluster.logbook import Outage
from splitledger.console.report.scores import final_scores
from splitledger.console.report.timing import latencies_s, longest_healthy_gap_s
from splitledger.hospital.metrics import Note
from splitledger.protocol.ports import HistoryLine

BIN_S = 10


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        histories = folder.glob("**/history/*.jsonl")
        self.histories = {path.stem: list(read_lines(path, HistoryLine)) for path in histories}
        self.lines = [line for lines in self.histories.values() for line in lines]
        self.began = min(line.time for line in self.lines)
        self.saved_s = numpy.sort([e.time - self.began for e in self.lines if e.event == "saved"])

    def figures(self) -> dict[str, Any]:
        with (self.folder / "log.jsonl").open() as log:
            steps = [json.loads(line) for line in log]
        staleness = [step["staleness"] for step in steps if step["outcome"] == "saved"]
        metrics = self.folder.glob("**/metrics.jsonl")
        auroc = final_scores({path.parent.name: list(read_lines(path, Note)) for path in metrics})
        first, last = len(self.saved_s) // 5, len(self.saved_s) * 4 // 5
        return {
            "saved": len(staleness),
            "refused": len(steps) - len(staleness),
            "wall_s": self.wall_s(),
            "last_saved_s": self.saved_s[-1],
            "longest_healthy_gap_s": self.longest_healthy_gap_s(),
            "steady_steps_per_s": (last - first) / (self.saved_s[last] - self.saved_s[first]),
            "latency_s p50 p99": numpy.percentile(latencies_s(self.lines), [50, 99]).tolist(),
            "staleness p50 p99 max": numpy.percentile(staleness, [50, 99, 100]).tolist(),
            "auroc mean worst": [auroc["mean"], auroc["worst"]],
        }

    def longest_healthy_gap_s(self) -> float:
        faults = self.folder / "faults.jsonl"
        outages = list(read_lines(faults, Outage)) if faults.exists() else []
        return max(
            longest_healthy_gap_s(lines, (each for each in outages if each.node == name))
            for name, lines in self.histories.items()
        )

    def wall_s(self) -> float | None:
        """A hospital sends `Recompute` to score itself once its own part and the trunk's are in."""
        records = (path.read_text().splitlines() for path in self.folder.glob("**/egress/*.log"))
        recomputes = (
            next((line for line in lines if " Recompute " in line), "") for lines in records
        )
        return max(
            (float(line.split()[0]) - self.began for line in recomputes if line), default=None
        )

    def rss_mib(self) -> dict[str, list[tuple[float, float]]]:
        """By role, the largest in each stretch of time."""
        largest: dict[str, dict[float, float]] = collections.defaultdict(dict)
        for line in (self.folder / "rss.txt").read_text().splitlines():
            time, name, kib = line.split()
            if 0 <= (at_s := (float(time) - self.began) // BIN_S * BIN_S) <= self.saved_s[-1]:
                of_role = largest[name.partition("-")[0]]
                of_role[at_s / 60] = max(of_role.get(at_s / 60, 0), int(kib) / 1024)
        return {role: sorted(samples.items()) for role, samples in largest.items()}


def draw(runs: list[Run], path: Path) -> None:
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    speed, memory = figure.subplots(1, 2)
    for run in runs:
        counts = numpy.bincount((run.saved_s // BIN_S).astype(int)) / BIN_S
        speed.plot(numpy.arange(len(counts)) * BIN_S / 60, counts, label=run.folder.name)
    if (runs[0].folder / "rss.txt").exists():
        for role, samples in runs[0].rss_mib().items():
            memory.plot(*zip(*samples, strict=True), label=role)
    speed.set_title("Saved steps a second")
    memory.set_title(f"Largest RSS of each kind of process, MiB ({runs[0].folder.name})")
    for axes in (speed, memory):
        axes.set(xlabel="minutes", ylim=(0, None))
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.savefig(path, dpi=110)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    runs = [Run(folder) for folder in arguments.folders]
    for each in runs:
        print(each.folder.name, json.dumps(each.figures()))
    if arguments.plot:
        draw(runs, arguments.plot)
