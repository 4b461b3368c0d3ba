"""Shows where a whole model could be cut, and what a job would send over a link."""

import collections
import datetime
import json
import math
from typing import Any

from rich.console import Console
from rich.table import Table

from splitledger.audit.leakage.scans import Recovery
from splitledger.hospital.traffic import in_words, spelt
from splitledger.learning.network.candidates import Candidate, Candidates
from splitledger.operations.thin_links import WANTED_EPOCH_S, Cost, OnALink, Option

Attacks = dict[str, dict[str, Recovery]]  # by the layer of the first cut

_WIDEST_COLUMNS = 1000


def describe(
    found: Candidates, attacks: Attacks, costs: dict[tuple[str, str], Cost]
) -> dict[str, Any]:
    def row(candidate: Candidate, cut: int) -> dict[str, Any]:
        layer = candidate.cut_after[cut]
        if candidate.problem:
            return {"layer": layer, "refused": candidate.problem}
        attacked = attacks.get(layer, {}) if cut == 0 else {}
        return {
            "layer": layer,
            "tensors": candidate.tensors[cut],
            "step_bytes": candidate.step_bytes,
            "hospital_share": candidate.hospital_share,
            "scan_likeness": {name: each.likeness for name, each in attacked.items()},
        } | (costs[candidate.cut_after]._asdict() if costs else {})

    return {
        "cut_after": found.chosen,
        "first": [row(each, 0) for each in found.first],
        "second": [row(each, 1) for each in found.second],
    }


def describe_link(found: OnALink) -> dict[str, Any]:
    def row(option: Option) -> dict[str, Any]:
        return {"keys": option.keys, "study_bytes": option.study_bytes} | option.cost._asdict()

    return {
        "mbit_s": found.mbit_s,
        "job": row(found.own),
        "options": [*map(row, found.options)],
        "suggested": row(found.suggested),
        "is_quick": found.is_quick,
    }


def show_link(described: dict[str, Any], has_own_scans: bool) -> None:
    own, suggested = described["job"], described["suggested"]
    print(f"In this job, {own['hospital']} sends the most: {in_words(own['sent_bytes'])}.")
    table = Table("under [network]", box=None)
    for heading in "KiB per study", "sent in the job", f"at {described['mbit_s']:g} Mbit/s":
        table.add_column(heading, justify="right")
    for row in [own] * (own not in described["options"]) + described["options"]:
        keys = _as_written(row["keys"]) + " (this job)" * (row == own)
        table.add_row(keys, f"{row['study_bytes'] / 1024:,.1f}", *_cost_cells(row))
    Console(markup=False, highlight=False, width=_WIDEST_COLUMNS).print(table)
    print("The times are those of the bytes alone, so computing may make the job longer.")
    if has_own_scans:
        print("They go by `studies` and `scans.held_out_share`, as no hospital's table is read.")
    if any("sparse" in str(row["keys"]) for row in described["options"]):
        print("Sparse sizes are for made-up pictures. Your scans may give more or fewer zeros.")
    limit = f"an epoch's bytes take at most {WANTED_EPOCH_S // 60} minutes"
    why = f"It is the mildest setting with which {limit}."
    if not described["is_quick"]:
        why = (
            f"An epoch's bytes then still take over {WANTED_EPOCH_S // 60} minutes. A smaller "
            "`cut_kib` is more likely to cost accuracy, so try it before you rely on it."
        )
    print(f"Suggested: {_as_written(suggested['keys'])}. {why}")


def _as_written(keys: dict[str, str | int]) -> str:
    written = ", ".join(f"{key} = {json.dumps(value)}" for key, value in keys.items())
    return written or "neither `cut` nor `cut_kib`"


def _cost_cells(row: dict[str, Any]) -> list[str]:
    if "link_s" not in row:
        return []
    time = datetime.timedelta(seconds=math.ceil(row["link_s"]))
    return [spelt(sum(row["sent_bytes"].values())), str(time)]


def show(described: dict[str, Any], cut_kib: int | None) -> None:
    # A name that was folded to fit the screen could not be copied into the job.
    console = Console(markup=False, highlight=False, width=_WIDEST_COLUMNS)
    first, second = described["cut_after"]
    titles = {
        "first": f"The first cut, with the second after {second}",
        "second": f"The second cut, with the first after {first}",
    }
    for cut, title in titles.items():
        print(f"{title}:")
        console.print(_table([row for row in described[cut] if "refused" not in row]))
        for row in described[cut]:
            if "refused" in row:
                print(f"Cannot cut after {row['layer']}: {row['refused']}.")
        print()
    print("Layers that run more than once are left out, because you cannot cut after them.")
    print("Each step sends up to the listed MiB to the trunk, and receives at most as much.")
    if cut_kib:
        print(f"The shapes are those before `cut_kib = {cut_kib}` narrows them.")
    if "link" in described:
        print("The job's bytes and time are those of its largest hospital, with every zero sent.")
    print("The hospital's work is its share of the multiplications.")
    if any(row.get("scan_likeness") for row in described["first"]):
        print("Likeness is the correlation of a reconstruction with the true scan, from 0 to 1,")
        print("for an attacker who knows the bottom and for one who does not.")
    else:
        print("To see how well scans are reconstructed from a first cut, add `--attack LAYER`.")
    print(
        "Choose the cuts under [network] in the job file, for example: cut_after = "
        f"{json.dumps([first, second])}"
    )


def _table(rows: list[dict[str, Any]]) -> Table:
    table = Table(box=None)
    for heading in ("after", "shape per study"):
        table.add_column(heading)
    is_attacked = any(row["scan_likeness"] for row in rows)
    likeness = ["likeness, known", "likeness, secret"] if is_attacked else []
    costs = ["sent in the job", "on the link"] if any("link_s" in row for row in rows) else []
    for heading in ("MiB per step", *costs, "hospital's work", *likeness):
        table.add_column(heading, justify="right")
    for row in rows:
        table.add_row(
            row["layer"],
            _spelt(row["tensors"]),
            f"{row['step_bytes'] / 2**20:,.2f}",
            *_cost_cells(row),
            f"{row['hospital_share']:.1%}",
            *(f"{each:.2f}" for each in row["scan_likeness"].values()),
        )
    return table


def _spelt(shapes: list[tuple[int, ...]]) -> str:
    counted = collections.Counter("×".join(map(str, shape)) or "1" for shape in shapes)
    return " + ".join(each if n == 1 else f"{n} of {each}" for each, n in counted.items())
