"""`predict` and `calibrate`, which give a model scans that have no labels."""

import asyncio
import contextlib
import json
import sys
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.results.shared import (
    PANEL,
    Number,
    PlaceOrModel,
    baseline_at,
    doubt_the_scale,
    exported_at,
    in_words,
    names_a_dataset,
    say,
    writing,
)
from splitledger.config.folder import RunFolder
from splitledger.data.spreadsheets import write_rows
from splitledger.errors import BadInputError
from splitledger.learning import numerics
from splitledger.results.about import PROGRAM

if TYPE_CHECKING:
    from splitledger.results.predict import Model

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def predict(
    place: PlaceOrModel,
    scans: Annotated[
        list[Path],
        typer.Argument(help="Files or folders, or a Dataset's module:function.", metavar="SCANS"),
    ],
    snapshot: Number = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder, the hospital whose model to use.")
    ] = None,
    out: Annotated[
        Path | None, typer.Option(help="Write the CSV to this file, not to the screen.")
    ] = None,
    masks: Annotated[
        Path | None,
        typer.Option(help="Write a segmentation's masks to this folder.", metavar="DIR"),
    ] = None,
    as_json: AsJson = False,
    more_scans: Annotated[
        Path | None, typer.Option(hidden=True)
    ] = None,  # a JSON list, from Python
) -> None:
    """Score new scans through the trunk, and write the predictions as CSV."""
    numerics.pin()
    from splitledger.results import predict as scoring

    scans = [*scans, *map(Path, json.loads(more_scans.read_text()) if more_scans else ())]
    is_dataset, screen, rows = names_a_dataset(scans), sys.stdout, list[Mapping[str, object]]()

    async def score() -> int:
        async with _model_at(place, snapshot, hospital) as model:
            if not is_dataset:
                doubt_the_scale(model)
            if masks and model.network.task.label_kind != "mask":
                raise BadInputError("This network does not predict masks. Leave `--masks` out.")
            if masks and scoring.are_listed(scans):
                raise BadInputError("`--masks` needs files or folders as SCANS, and not a table.")
            if warning := model.untrained.warning():
                if masks and model.untrained.is_wholly:
                    raise BadInputError(f"{warning} Choose a later snapshot with `--snapshot`.")
                say(f"Warning: {warning} Such cells are left empty.")
            new = (
                scoring.in_dataset(str(scans[0]), model)
                if is_dataset
                else scoring.in_files(scans, model)
            )
            unread, reading = 0, (model.network.input_shape, model.reading.version)
            heading = ["file", *scoring.columns(model), *(["mask"] if masks else [])]
            with writing(out, "w") if out else contextlib.nullcontext(screen) as file:
                write_rows(file, [heading] if out or not as_json else [])
                async for name, found in scoring.predict(model, new, not is_dataset):
                    spelt = name.encode(errors="surrogateescape").decode(errors="backslashreplace")
                    if isinstance(found, str):
                        unread += 1
                        say(f"{name}: {found}")
                        rows.append({"file": spelt, "problem": found})
                        continue
                    row = [spelt, *scoring.cells(model, found)]
                    if masks:
                        row.append(str(scoring.write_mask(masks, name, new[name], found, *reading)))
                    write_rows(file, [row] if out or not as_json else [])
                    rows.extend([dict(zip(heading, row, strict=True))] if as_json else [])
            if as_json:
                print(json.dumps(rows), file=screen)
            say(f"Scored {len(new) - unread:,} of {len(new):,} scans, using {in_words(model)}.")
            return unread

    with prints_aside():
        raise typer.Exit(1 if asyncio.run(score()) else 0)


@app.command(rich_help_panel=PANEL)
def calibrate(
    model_file: Annotated[Path, typer.Argument(help="An exported model.", metavar="MODEL")],
    scans: Annotated[
        list[Path],
        typer.Argument(help="Files or folders, or a Dataset's module:function.", metavar="SCANS"),
    ],
    prevalence: Annotated[
        list[str],
        typer.Option(help="The share of such scans with a finding, as in 0.3 or effusion=0.3."),
    ],
    out: Annotated[Path, typer.Option(help="The .pt2 file to write.")],
) -> None:
    """Calibrate an exported model to a site, from its prevalences and some unlabelled scans."""
    if out.suffix != PROGRAM or model_file.is_dir():
        raise BadInputError(f"MODEL and `--out` must both be {PROGRAM} files. Check their names.")
    numerics.pin()
    from splitledger.results import calibrating
    from splitledger.results import predict as scoring
    from splitledger.results.exported import ExportedModel

    model, is_dataset = ExportedModel(model_file), names_a_dataset(scans)
    prevalences = calibrating.prevalences_in(prevalence, model)
    if not is_dataset:
        doubt_the_scale(model)
    with prints_aside():
        new = (
            scoring.in_dataset(str(scans[0]), model)
            if is_dataset
            else scoring.in_files(scans, model)
        )
        logits = asyncio.run(calibrating.logits_of(model, new, not is_dataset))
    if doubt := calibrating.doubt(model, len(logits), prevalences):
        say(f"Warning: {doubt}")
    offsets = calibrating.offsets_for(model.network.task, logits, prevalences)
    content = calibrating.calibrated(model, offsets, prevalences)
    with writing(out, "wb") as file:
        file.write(content)
    print(f"Wrote {out}, calibrated on {len(logits):,} scans. It adds to the logits:")
    for place in sorted(prevalences):
        print(f"  {model.findings[place]}: {offsets[place]:+.2f}")


@contextlib.asynccontextmanager
async def _model_at(place: Path, number: int | None, name: str | None) -> AsyncIterator["Model"]:
    from splitledger.results import places
    from splitledger.results.model import open_model
    from splitledger.results.rechecking import rechecked

    if exported := exported_at(place, number, name):
        yield exported
        return
    if baseline_at(place, number):
        raise BadInputError(f"{place} is a baseline. Export its model, and name that file here.")
    folder, config = RunFolder(place), places.hospital_in(place, name)
    async with open_model(folder, config, number, places.has_stopped(folder)) as model:
        yield (await rechecked(model)).for_own_eyes()
