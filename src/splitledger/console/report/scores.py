"""What the hospitals have noted of their learning, gathered from their folders, and its picture."""

import collections
from pathlib import Path
from typing import Any

import numpy

from splitledger.config.folder import RunFolder
from splitledger.hospital.metrics import Note, lines_of, notes_in
from splitledger.learning.scores import summarise
from splitledger.protocol.models import Scores
from splitledger.system.whole_files import replacing

_MOST_NAMED = 41  # hospitals along an axis
_CURVE_POINTS = 50
_STRONG, _FAINT = "#0b5394", "#9fb8d0"


def read_notes(folder: RunFolder, hospitals: list[str]) -> dict[str, list[Note]]:
    return {name: list(notes_in(lines_of(folder.state(name)))) for name in hospitals}


def final_scores(notes: dict[str, list[Note]]) -> dict[str, Any]:
    finals = {name: n.scores for name in notes for n in notes[name] if n.final and n.scores}
    return _summed_up(finals, list(notes))


def by_epoch(notes: dict[str, list[Note]]) -> dict[int, dict[str, Any]]:
    """Like `final_scores`, for each epoch that any hospital has scored."""
    found = collections.defaultdict[int, dict[str, Scores]](dict)
    for name, own in notes.items():
        for note in own:
            if note.scores:
                found[note.epochs][name] = note.scores
    return {epochs: _summed_up(found[epochs], list(notes)) for epochs in sorted(found)}


def _summed_up(scores: dict[str, Scores], hospitals: list[str]) -> dict[str, Any]:
    """A mean over some of the hospitals must not pass for that of all."""
    summary = summarise(scores)
    summary["left_out"] = [name for name in hospitals if name not in summary["hospitals"]]
    if silent := [name for name in hospitals if name not in scores]:
        summary["warnings"].append(
            f"there is no score of {', '.join(silent)}: left out of the mean."
        )
    return summary


def draw_curves(metric: str, notes: dict[str, list[Note]], path: Path) -> None:
    from matplotlib.figure import Figure  # slow to import, and not needed until a run ends

    figure = Figure(figsize=(11, 4), layout="constrained")
    losses, held_out = figure.subplots(1, 2)
    for own in notes.values():
        losses.plot(*_mean_losses(own), color=_FAINT, linewidth=0.7)
    everyone = [note for own in notes.values() for note in own]
    losses.plot(*_mean_losses(everyone), color=_STRONG, linewidth=2, label="all hospitals")
    losses.set(title="Training loss at each hospital", xlabel="saved steps")
    losses.legend(frameon=False)
    curves = [{n.epochs: n.scores.mean for n in own if n.scores} for own in notes.values()]
    if all(len(curve) <= 1 for curve in curves):
        means = final_scores(notes)["hospitals"]
        held_out.plot(range(len(means)), list(means.values()), "o", color=_STRONG)
        named = range(0, len(means), 1 + len(means) // _MOST_NAMED)
        held_out.set_xticks(named, list(means)[:: named.step], rotation=90, fontsize="small")
        held_out.set(title=f"Final held-out {metric}")
    else:
        for curve in filter(None, curves):  # a hospital may have been unable to score itself
            held_out.plot(*zip(*sorted(curve.items()), strict=True), ".-", color=_STRONG, alpha=0.5)
        held_out.set(title=f"Held-out {metric} at each hospital", xlabel="epochs")
        held_out.locator_params(axis="x", integer=True, min_n_ticks=1)
    if final_scores(notes)["warnings"]:
        held_out.set_ylabel("few studies, or differing findings: see report.json")
    for axes in (losses, held_out):
        axes.spines[["top", "right"]].set_visible(False)
    with replacing(path) as file:
        figure.savefig(file, format="png", dpi=110)


def _mean_losses(notes: list[Note]) -> tuple[list[float], list[float]]:
    """Averaged over neighbouring steps, as one batch's loss is mostly noise."""
    losses = sorted((n.step, n.loss) for n in notes if n.step is not None and n.loss is not None)
    if not losses:
        return [], []
    groups = numpy.array_split(numpy.array(losses), min(_CURVE_POINTS, 1 + len(losses) // 4))
    return [group[:, 0].mean() for group in groups], [group[:, 1].mean() for group in groups]
