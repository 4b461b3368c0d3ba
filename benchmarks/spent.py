"""Where the time of one job went, from the files that `benchmarks.separate` leaves.

    python -m benchmarks.spent calm/

It prints Markdown tables: when half, 90% and all of the hospitals had finished each phase, what
steps and machines did until the 90%, and what sets the last hospitals apart. The clocks must agree.
"""

import argparse
import bisect
import itertools
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy

from benchmarks.waits import Times

# What a hospital's step does until it reaches each point of `protocol/points.py`.
STAGES = {
    "granted": "waiting for its grant",
    "uploaded": "making and sending activations",
    "turned": "waiting for the trunk, and the head",
    "downloaded": "receiving the gradient",
    "voted": "the bottom's gradient, and the disk",
    "saved": "waiting for the ledger, and the update",
}
SHARES = "busy", "on disk", "withheld"
LAST = 4


def lines_of(path: Path) -> list[dict[str, Any]]:
    """Without a line that a kill has torn."""
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def show(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in head, ["---"] * len(head), *rows:
        cells = (f"{cell:.1f}" if isinstance(cell, float) else cell for cell in row)
        print("|", " | ".join(map(str, cells)), "|")
    print()


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        histories = {path.stem: lines_of(path) for path in folder.glob("**/history/*.jsonl")}
        self._histories = histories
        self.began = min(lines[0]["time"] for lines in histories.values())
        self.saved_s = {
            name: [line["time"] - self.began for line in lines if line["event"] == "saved"]
            for name, lines in histories.items()
        }
        self.refused = sum(
            line["event"] == "refused" for line in itertools.chain(*histories.values())
        )
        self.most_done_s = _ranks(saved_s[-1] for saved_s in self.saved_s.values())[1]

    def scored_s(self, name: str) -> float:
        """Returns when a hospital asked for its last pass, which scores its model."""
        lines = next(self.folder.glob(f"**/egress/{name}.log")).read_text().splitlines()
        asks = (float(line.split()[0]) for line in lines if " Recompute " in line)
        return max(asks, default=math.inf) - self.began

    def steps(self, name: str) -> list[Times]:
        """Their outcomes are the histories', as a refusal confuses a trace from the vote on."""
        steps = []
        for path in self.folder.glob(f"**/{name}.steps.jsonl"):
            own = self._histories.get(path.name.partition(".")[0])
            lines = own or [*itertools.chain(*self._histories.values())]
            saved_s = {each["step_id"]: each["time"] for each in lines if each["event"] == "saved"}
            begun = sorted((e["time"], e["step_id"]) for e in lines if e["event"] == "submitted")
            for step in (each for each in lines_of(path) if "submitted" in each):
                _, step_id = begun[bisect.bisect(begun, (step["submitted"], "~")) - 1]
                steps += [step | {"saved": saved_s[step_id]}] if step_id in saved_s else []
        return [step for step in steps if step.keys() >= STAGES.keys()]

    def load(self, node: str, until_s: float) -> list[list[float]]:
        """Returns each such machine's `SHARES`, and the MB that it sent and wrote in a second."""
        machines = []
        for path in self.folder.glob(f"**/{node}/load.jsonl" if node else "load.jsonl"):
            looks = [look for look in lines_of(path) if 0 <= look["time"] - self.began <= until_s]
            first, last = looks[0], looks[-1]
            shares = [statistics.mean(look[share] for look in looks) for share in SHARES]
            speeds = [
                (last[key] - first[key]) / (last["time"] - first["time"]) / 1e6
                for key in ("sent", "written")
            ]
            machines.append([*map(float, shares), *speeds])
        return machines


def _ranks(times_s: Iterable[float]) -> list[float]:
    return numpy.percentile([*times_s], [50, 90, 100], method="inverted_cdf").tolist()


def stages_ms(steps: list[Times]) -> numpy.ndarray:
    return 1000 * numpy.diff([[step[point] for point in ("submitted", *STAGES)] for step in steps])


def show_phases(run: Run) -> None:
    phases = {
        "saved its first step": (saved_s[0] for saved_s in run.saved_s.values()),
        "saved half of its steps": (each[len(each) // 2] for each in run.saved_s.values()),
        "saved its last step": (saved_s[-1] for saved_s in run.saved_s.values()),
        "settled and scored": map(run.scored_s, run.saved_s),
    }
    head = "seconds until a hospital had", "half of them", "90%", "the last"
    show(head, ([phase, *_ranks(times_s)] for phase, times_s in phases.items()))
    gap_s = max(numpy.diff(saved_s).max() for saved_s in run.saved_s.values())
    saved = sum(map(len, run.saved_s.values()))
    print(f"{saved:,} steps saved, {run.refused} refused, and a longest gap of {gap_s:.1f} s\n")


def show_steps(run: Run) -> None:
    steps = [step for step in run.steps("*") if step["saved"] - run.began <= run.most_done_s]
    took_ms = stages_ms(steps)
    columns = dict(zip(STAGES.values(), took_ms.T, strict=True))
    columns |= {"from the grant on": took_ms[:, 1:].sum(1), "the whole step": took_ms.sum(1)}
    show(
        ("a step's ms", "median", "slowest 1%", "mean"),
        (
            [stage, *(round(ms) for ms in (*numpy.percentile(each, [50, 99]), each.mean()))]
            for stage, each in columns.items()
        ),
    )


def show_machines(run: Run) -> None:
    rows = []
    kinds = {"servers": "trunk-*", "members": "ledger-*", "hospitals": "hospital-*", "the one": ""}
    for kind, nodes in kinds.items():
        if machines := run.load(nodes, run.most_done_s):
            columns = zip(*machines, strict=True)
            rows.append([kind, *(f"{statistics.mean(c):.0f} ({max(c):.0f})" for c in columns)])
    shares = (f"% {share}" for share in SHARES)
    show(("machines: mean (most)", *shares, "MB/s sent", "MB/s written"), rows)


def show_the_last(run: Run) -> None:
    rows = []
    for name in sorted(run.saved_s, key=lambda name: -run.saved_s[name][-1])[:LAST]:
        saved_s, steps = run.saved_s[name], run.steps(name)
        means_ms = ", ".join(f"{ms:.0f}" for ms in stages_ms(steps).mean(0)) if steps else ""
        withheld = [machine[SHARES.index("withheld")] for machine in run.load(name, saved_s[-1])]
        figures = len(saved_s), saved_s[-1], len(saved_s) / saved_s[-1], sum(withheld)
        rows.append([name, *figures, means_ms])
    show(("the last", "steps", "seconds", "steps/s", "% withheld", "mean ms of each stage"), rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    whole = Run(parser.parse_args().folder)
    for part in show_phases, show_steps, show_machines, show_the_last:
        part(whole)
