"""What the attacks found: as JSON, as tables, and as pictures."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from rich.console import Console
from rich.table import Table
from torch import Tensor

from splitledger.audit.leakage.labels import FROM_SCANS, LabelLeak
from splitledger.audit.leakage.scans import ScanLeak
from splitledger.audit.leakage.wiretap import Victim
from splitledger.errors import BadInputError
from splitledger.learning.tasks.guesses import SCALE, bound
from splitledger.system.whole_files import replacing

_PICTURED = 8


def describe(
    victims: list[Victim], labels: LabelLeak | None, scans: ScanLeak | None
) -> dict[str, Any]:
    privacy, recoveries = victims[0].job.privacy, scans.recoveries if scans else {}
    return {
        **(_of_labels(labels, privacy.label_epsilon, len(victims[0].findings)) if labels else {}),
        "label_epsilon": privacy.label_epsilon,
        "scan_noise": privacy.scan_noise,
        "scan_recovery": {name: each._asdict() for name, each in recoveries.items()},
        "steps": sum(len(victim.overheard) for victim in victims),
    }


def _of_labels(labels: LabelLeak, epsilon: float | None, findings: int) -> dict[str, Any]:
    return {
        "label_attack_auroc": {n: a for n, a in labels.as_sent.items() if n not in FROM_SCANS},
        "label_from_scans_auroc": {name: labels.as_sent[name] for name in FROM_SCANS},
        "shuffled_label_auroc": labels.shuffled,
        "study_epsilon": epsilon and epsilon * findings,
        "auroc_bound": epsilon and bound(epsilon),
        "auroc_margin": labels.margin,
        "studies": labels.studies,
    }


def show(found: dict[str, Any]) -> None:
    console = Console(highlight=False, markup=False)
    if "label_attack_auroc" in found:
        labels = _table(f"Labels ({SCALE})", "as sent", "shuffled")
        for name, area in (found["label_attack_auroc"] | found["label_from_scans_auroc"]).items():
            labels.add_row(
                _spelt(name), f"{area:.3f}", f"{found['shuffled_label_auroc'][name]:.3f}"
            )
        console.print("", labels, "", _verdict(found), sep="\n")
    else:
        console.print(
            "No attack suits this task's labels. Unless they are protected, assume that a trunk "
            "server knows them."
        )
    if found["scan_recovery"]:
        scans = _table("Scans (1 is a perfect reconstruction)", "likeness", "detail", "matched")
        for name, recovery in found["scan_recovery"].items():
            scans.add_row(_spelt(name), *(f"{value:.2f}" for value in recovery.values()))
        console.print(
            "",
            scans,
            "",
            "No setting stops a curious trunk server from reconstructing scans.",
            sep="\n",
        )


def draw(rows: dict[str, Tensor], path: Path) -> None:
    """A row of pictures for each name, all in the grey scale of the first."""
    first = next(iter(rows.values()))[:_PICTURED]
    figure = Figure(figsize=(1.3 * len(first) + 0.4, 1.3 * len(rows)), layout="constrained")
    grid = figure.subplots(len(rows), len(first), squeeze=False)
    for line, (name, pictures) in zip(grid, rows.items(), strict=True):
        line[0].set_ylabel(_spelt(name), fontsize=8)
        for axes, picture, true in zip(line, pictures, first, strict=False):
            axes.imshow(picture.mean(0), cmap="gray", vmin=true.min(), vmax=true.max())
            axes.set(xticks=[], yticks=[])
    try:
        with replacing(path) as file:
            figure.savefig(file, format="png")
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Give `--pictures` another path.") from None


def _verdict(found: dict[str, Any]) -> str:
    scored = (
        f"Scored on {found['studies']:,} studies, to within {found['auroc_margin']:.3f} AUROC. In "
        "the column `shuffled`, labels are shuffled between the scans, so only the gradients can "
        "reveal them. "
    )
    if found["label_epsilon"] is None:
        return scored + "Labels are not protected: set `label_epsilon` under `[privacy]`."
    return scored + (
        "Epsilon is {label_epsilon:g} for a finding and {study_epsilon:g} for a whole study, so no "
        "attack on shuffled labels can expect an AUROC above {auroc_bound:.3f}."
    ).format(**found)


def _table(title: str, *columns: str) -> Table:
    table = Table(title, box=None, pad_edge=False)
    for column in columns:
        table.add_column(column, justify="right")
    return table


def _spelt(name: str) -> str:
    return name.replace("_", " ")
