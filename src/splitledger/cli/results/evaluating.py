"""`evaluate`: the figures of one model."""

import asyncio
import json
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.results.shared import (
    PANEL,
    Labels,
    Number,
    PlaceOrModel,
    baseline_at,
    doubt_the_scale,
    exported_at,
    say,
)
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.config.scans import Scans, Split, scans_named
from splitledger.errors import BadInputError
from splitledger.learning import numerics

if TYPE_CHECKING:
    from splitledger.results.evaluation.cohort import Cohort
    from splitledger.results.exported import ExportedModel

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def evaluate(
    place: PlaceOrModel,
    scans: Annotated[
        str | None,
        typer.Argument(
            help="For a model: a labelled folder, a Dataset's module:function, or a TOML file "
            "with a table `scans`.",
            metavar="[SCANS]",
        ),
    ] = None,
    snapshot: Number = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder, evaluate only this hospital.")
    ] = None,
    split: Annotated[
        Literal["train", "val", "test", "all"] | None,
        typer.Option(
            help="The studies to score. In KIT or DIR, val by default, or test. For a model, it "
            "is needed if the table marks several splits, or train."
        ),
    ] = None,
    record: Annotated[
        Path | None,
        typer.Option(
            help="For a model: its job's kit or folder, whose record then says which studies are "
            "train and val. All others count as test.",
            metavar="KIT|DIR",
        ),
    ] = None,
    specificity: Annotated[
        list[float] | None,
        typer.Option(help="Report the sensitivity at this specificity. By default, 0.9 and 0.95."),
    ] = None,
    out: Annotated[
        Path | None,
        typer.Option(
            help="The folder to write to, in which no other results are replaced. By default, "
            "evaluation/ or evaluation/test/ in KIT or DIR.",
            metavar="FOLDER",
        ),
    ] = None,
    labels: Labels = None,
    by: Annotated[
        list[str] | None,
        typer.Option(help="Report a column's subgroups, as in sex or age:40,65.", metavar="COLUMN"),
    ] = None,
    threshold: Annotated[
        list[str] | None,
        typer.Option(help="Apply a threshold, as in 0.3 or effusion=0.3.", metavar="PROBABILITY"),
    ] = None,
    as_json: AsJson = False,
    once: Annotated[bool, typer.Option("--once", hidden=True)] = False,  # for `serve`
) -> None:
    """Measure a model on held-out studies or a labelled folder, with confidence intervals."""
    if not all(0 < each < 1 for each in specificity or ()):
        raise BadInputError("`--specificity` must be between 0 and 1. For 90%, give 0.9.")
    numerics.pin()
    points = specificity or (0.9, 0.95)
    if model := exported_at(place, snapshot, None if record else hospital):
        from splitledger.results.evaluation.cohort import Cohort, record_in

        cohort = Cohort(split, *(record_in(record, hospital, model.path) if record else ()))
        asked = by or (), threshold or (), points
        _test(model, _labelled(scans, labels), cohort, *asked, out, as_json)
        return
    if scans or labels or by or threshold or record or split in ("train", "all"):
        raise BadInputError(
            "SCANS, `--labels`, `--by`, `--threshold`, `--record` and `--split train` or `all` are "
            f"for an exported model. First run `splitledger export {place} --out model.pt2`, and "
            "then name model.pt2 here."
        )
    from rich.console import Console

    from splitledger.results.evaluation import command, files

    folder, is_test = RunFolder(place), split == "test"
    own_folder = folder.evaluation / "test" if is_test else folder.evaluation
    to = files.Out(out or own_folder, is_named=out is not None)
    with prints_aside(), Console(stderr=True).status("reading the log") as status:
        scored: Split = "test" if is_test else "val"
        if baseline := baseline_at(place, snapshot):
            outcome = command.of_a_baseline(baseline, hospital, points, to, status.update, scored)
        elif (own := folder.lone_node()) and role_of(own.name) == "operator" and not hospital:
            if is_test:
                raise BadInputError(
                    "The figures of the test split stay at the hospitals. Ask each to run "
                    "`splitledger evaluate KIT --split test`."
                )
            outcome = command.of_the_alliance(own, snapshot, to)
        else:
            tell = status.update
            work = command.of_hospitals(folder, hospital, snapshot, points, to, tell, once, scored)
            outcome = asyncio.run(work)
    print(json.dumps(outcome.figures) if as_json else "\n".join(outcome.lines).strip())


def _labelled(scans: str | None, labels: Path | None) -> Scans:
    if scans is None:
        raise BadInputError(
            "An exported model has no held-out studies. Name a labelled folder as SCANS."
        )
    return scans_named(scans, labels)


def _test(
    model: "ExportedModel",
    scans: Scans,
    cohort: "Cohort",
    by: Sequence[str],
    thresholds: Sequence[str],
    specificities: Sequence[float],
    out: Path | None,
    as_json: bool,
) -> None:
    from rich.console import Console

    from splitledger.results.evaluation import external, files, site, subgroups

    if scans.folder:
        doubt_the_scale(model)
    asked = [*map(subgroups.Grouping.of, by)], external.thresholds_in(thresholds, model)
    with prints_aside(), Console(stderr=True).status("reading the scans") as status:
        tested = external.evaluate(model, scans, *asked, specificities, status.update, cohort)
    for warning in filter(None, [model.untrained.warning(), *tested.warnings]):
        say(f"Warning: {warning}")
    print(json.dumps(tested.as_json()) if as_json else "\n".join(tested.lines(model)))
    if out:
        rows = site.rows_of(model, tested.identities, tested.predictions, tested.labels)
        path = out / f"{model.path.stem}-predictions.csv"
        files.Out(out).write_tables({path: files.with_heading([*rows])})
        say(f"The predictions, which are patient data, are in {path}.")
