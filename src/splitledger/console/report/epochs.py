"""What the report says of each epoch and of the best one, with how far each hospital had come."""

import collections
from collections.abc import Iterator
from typing import Any

from splitledger.audit.log import Log
from splitledger.config.folder import RunFolder
from splitledger.console.report import scores
from splitledger.hospital.metrics import Note, lines_of, notes_in
from splitledger.protocol.entries import Saved

_APART_EPOCHS = 2  # hospitals that train together differ by less


def figures(log: Log, notes: dict[str, list[Note]]) -> dict[str, Any]:
    by_epoch, best = scores.by_epoch(notes), None
    rows = {n: _row(n, each) for n, each in by_epoch.items()}
    for number, (each, trained) in enumerate(zip(log.state.snapshots, _trained(log), strict=True)):
        if each.epochs and each.epochs in rows:
            where = {"epoch": each.epochs, "snapshot": number, "trained": trained}
            rows[each.epochs] |= where | {"behind": log.remaining(each.behind)}
            if each.is_best:
                best = where | {log.state.metric.lower(): by_epoch[each.epochs]}
    return {"epochs": [*rows.values()], "best": best, "stopped_early": log.state.stopped}


def scored_by_all(folder: RunFolder, hospitals: list[str]) -> list[dict[str, Any]]:
    """For a run that goes on: the epochs that each of these hospitals has scored or passed over."""

    def notes_of(name: str) -> list[Note]:
        return [*notes_in(line for line in lines_of(folder.state(name)) if b'"scores"' in line)]

    notes = {name: notes_of(name) for name in hospitals}
    last = min((max((n.epochs for n in own), default=0) for own in notes.values()), default=0)
    return [_row(n, each) for n, each in scores.by_epoch(notes).items() if n <= last]


def _row(epoch: int, summary: dict[str, Any]) -> dict[str, Any]:
    return {"epoch": epoch} | {key: summary[key] for key in ("mean", "hospitals", "left_out")}


def _trained(log: Log) -> Iterator[dict[str, float]]:
    """Yields for each snapshot how many epochs each hospital had trained."""
    saved = [each.save.step.id.hospital for each in log.facts(Saved)]
    steps, hospitals = collections.Counter[str](), log.remaining(log.job.hospitals)
    for snapshot in log.state.snapshots:
        steps.update(saved[steps.total() : snapshot.steps])
        yield {name: round(steps[name] / log.job.batches_of(name), 2) for name in hospitals}


def summary(report: dict[str, Any]) -> Iterator[str]:
    if best := report["best"]:
        of_best = best[report["metric"].lower()]
        without = f" without {', '.join(of_best['left_out'])}" if of_best["left_out"] else ""
        yield (
            f"The best epoch was {best['epoch']}, with {report['metric']} {of_best['mean']:.3f}"
            f"{without}. That is snapshot {best['snapshot']}, which `evaluate`, `predict` and "
            "`export` use."
        )
        most, trained = best["epoch"] + _APART_EPOCHS, best["trained"].items()
        if ahead := [f"{name} had trained {n:.0f} epochs" for name, n in trained if n > most]:
            yield f"In that snapshot, {', '.join(ahead)}."
    if missed := [each for each in report["epochs"] if each.get("behind")]:
        names = sorted({name for each in missed for name in each["behind"]})
        yield (
            f"These epochs could not be the best, because they passed without {', '.join(names)}: "
            f"{', '.join(str(each['epoch']) for each in missed)}. `epochs` in report.json has "
            "their scores and snapshots."
        )
