"""`held-out` and `describe`, which look at a hospital's studies and at no model."""

import asyncio
import json
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.cli.results.shared import (
    PANEL,
)
from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.config.scans import Scans
from splitledger.data.spreadsheets import write_rows
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics

if TYPE_CHECKING:
    pass

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def held_out(
    place: Annotated[
        Path, typer.Argument(help="A hospital's kit, a run's folder or a job.", metavar="KIT|DIR")
    ],
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder or a job, the hospital to list.")
    ] = None,
    split: Annotated[
        Literal["val", "test"], typer.Option(help="The validation studies, or the test studies.")
    ] = "val",
) -> None:
    """List a hospital's held-out studies and their patients as CSV. The list is patient data."""
    numerics.pin()
    from splitledger.jobs.folders import require_record
    from splitledger.results.held_out import folder_for, held_out_in

    if (place := folder_for(place)).is_dir():
        require_record(place)
    with prints_aside():
        identities = held_out_in(place, hospital, split)
    rows = ((each.name, each.patient, each.group) for each in identities)
    write_rows(sys.stdout, [("file", "patient", "group"), *rows])


@app.command(rich_help_panel=PANEL)
def describe(
    place: Annotated[
        Path, typer.Argument(help="A hospital's kit, a run's folder or a job.", metavar="KIT|DIR")
    ],
    offered: Annotated[
        str | None,
        typer.Option("--job", help="Under `serve`, the job. By default, the last.", metavar="NAME"),
    ] = None,
    hospital: Annotated[
        str | None, typer.Option(help="In a run's folder or a job, the hospital to describe.")
    ] = None,
    numbers: Annotated[
        bool, typer.Option("--numbers", help="The findings are numbers, and not yes or no.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Count a hospital's studies, patients and labels for a job. None of the job's code runs."""
    numerics.pin()
    from splitledger.audit.baseline import check_hospital
    from splitledger.identity.credentials import Credentials
    from splitledger.jobs import commands
    from splitledger.results import describing, places

    keys = None
    if place.is_file():
        if offered:
            raise BadInputError(f"{place} is one job. Omit `--job`, or name a hospital's kit.")
        job = load_job(place)
        sites = dict.fromkeys([hospital] if hospital else job.hospitals, job.scans)
    else:
        config = places.hospital_in(place, hospital)
        job = load_job(Path(config.job)).grown(config.admitted)
        keys = Credentials(Path(config.credentials))
        usual = Scans(folder=str(RunFolder(place).scans(config.name)))
        sites = {config.name: config.scans or usual}
    if offered or RunFolder(place).queue.exists():
        copy, [name] = commands.open_copy(place), sites
        try:
            asyncio.run(commands.look(copy))
        except FatalError as error:  # the servers of a single job may be gone for good
            if offered or copy.known_jobs[1:]:
                raise
            print(f"Warning: {error} This goes by the kit's own job.", file=sys.stderr)
        own = [each.job for each in copy.queue.jobs if name in each.job.hospitals]
        job = commands.job_named(copy, offered).job if offered else [job, *own][-1]
        if offered and name not in job.hospitals:
            raise BadInputError(f"Job {offered} does not ask for {name}'s studies. Name another.")
    for name in sites:
        check_hospital(job, name, "--hospital")
    counts = {
        name: describing.describe(job, name, scans, numbers, keys) for name, scans in sites.items()
    }
    paragraphs = ("\n".join(describing.lines(*each)) for each in counts.items())
    print(json.dumps(counts) if as_json else "\n\n".join(paragraphs))
