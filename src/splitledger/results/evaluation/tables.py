"""An evaluation as rows of text, of which the first is the heading, and as JSON."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

from splitledger.learning.intervals import Estimate, Result
from splitledger.learning.scores import LEAST_STUDIES
from splitledger.learning.tasks.task import Task
from splitledger.results.evaluation.alliance import Pooled

Table = list[list[str]]

THIN = "†"
THIN_MEANS = (
    f"{THIN} This row's figures are unreliable, because one of its counts of studies comes from "
    f"fewer than {LEAST_STUDIES} patients."
)
_MISSING = "–"


def spelt(estimate: Estimate, in_full: bool = False) -> str:
    """A value `in_full` can be copied. Its interval has only the digits that show its width."""
    value, low, high = estimate
    if value is None:
        return _MISSING
    form = ",.3f" if abs(value) < 10 else ",.1f"
    if 0 < max(abs(each or 0) for each in estimate) < 0.01:  # as in a very large unit
        form = ".2g"
    if in_full and low is not None and high is not None and 0 < high - low < 0.01 < abs(value):
        form = f".{1 - math.floor(math.log10(high - low))}f"
    shown = f"{value}" if in_full else f"{value:{form}}"
    return shown + ("" if low is None else f" ({low:{form}} to {high:{form}})")


def is_thin(result: Result) -> bool:
    return min(result.patients.values(), default=LEAST_STUDIES) < LEAST_STUDIES


def figures_in(results: Mapping[str, Result]) -> list[str]:
    return list(dict.fromkeys(name for result in results.values() for name in result.figures))


def at_a_glance(task: Task, results: Mapping[str, Result], also: Sequence[str] = ()) -> Table:
    kinds = list(dict.fromkeys(kind for result in results.values() for kind in result.counts))
    names = [name for place, name in enumerate(figures_in(results)) if place < 2 or name in also]
    titles = [f"{task.explain(name).title} (95% interval)" for name in names]
    return [["Finding", *map(str.capitalize, kinds), *titles]] + [
        [
            f"{finding} {THIN}" if is_thin(result) else finding,
            *(f"{result.counts.get(kind, 0):,}" for kind in kinds),
            *(spelt(result.figures.get(name, Estimate(None))) for name in names),
        ]
        for finding, result in results.items()
    ]


def of_the_alliance(task: Task, pooled: Mapping[str, Pooled]) -> Table:
    key = task.metric.lower()
    kinds = list(dict.fromkeys(kind for each in pooled.values() for kind in each.counts))

    def row(finding: str, each: Pooled) -> list[str]:
        values = [Estimate(result.figures[key].value) for result in each.hospitals]
        counts = [f"{each.counts.get(kind, 0):,}+" if values else _MISSING for kind in kinds]
        span = f"{spelt(min(values))} to {spelt(max(values))}" if values else _MISSING
        return [finding, str(len(values)), str(each.suppressed), *counts, spelt(each.mean), span]

    figures = [f"Mean {task.explain(key).title} (95% interval)", "Range over hospitals"]
    heading = ["Finding", "Hospitals", "Suppressed", *map(str.capitalize, kinds), *figures]
    return [heading, *(row(finding, each) for finding, each in pooled.items())]


def as_json(results: Mapping[str, Result]) -> dict[str, Any]:
    def plain(result: Result) -> dict[str, Any]:
        (key, main), *others = result.figures.items()
        return {
            **{key: main.value, "low": main.low, "high": main.high},
            **result.counts,
            "patients": result.patients,
            "others": {name: estimate._asdict() for name, estimate in others},
        }

    return {finding: plain(result) for finding, result in results.items()}


def aligned(table: Table) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    return [
        "  ".join([name.ljust(widths[0]), *map(str.rjust, cells, widths[1:])])
        for name, *cells in table
    ]
