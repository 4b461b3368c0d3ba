"""Shows where a whole model could be cut."""

import collections
import json
from typing import Any

from rich.console import Console
from rich.table import Table

from splitledger.audit.leakage.scans import Recovery
from splitledger.learning.network.candidates import Candidate, Candidates

Attacks = dict[str, dict[str, Recovery]]  # by the layer of the first cut

_WIDEST_COLUMNS = 1000


def describe(found: Candidates, attacks: Attacks) -> dict[str, Any]:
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
        }

    return {
        "cut_after": found.chosen,
        "first": [row(each, 0) for each in found.first],
        "second": [row(each, 1) for each in found.second],
    }


def show(described: dict[str, Any]) -> None:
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
    print("Each step sends the listed MiB to the trunk, and receives the same amount.")
    print("With `network.one_model`, it sends any skips too, and receives only the logits.")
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
    for heading in ("MiB per step", "hospital's work", *likeness):
        table.add_column(heading, justify="right")
    for row in rows:
        table.add_row(
            row["layer"],
            _spelt(row["tensors"]),
            f"{row['step_bytes'] / 2**20:,.2f}",
            f"{row['hospital_share']:.1%}",
            *(f"{each:.2f}" for each in row["scan_likeness"].values()),
        )
    return table


def _spelt(shapes: list[tuple[int, ...]]) -> str:
    counted = collections.Counter("×".join(map(str, shape)) or "1" for shape in shapes)
    return " + ".join(each if n == 1 else f"{n} of {each}" for each, n in counted.items())
