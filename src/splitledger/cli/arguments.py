"""The arguments and options that several groups of commands take."""

import contextlib
import sys
from pathlib import Path
from typing import Annotated

import typer

JobFile = Annotated[Path, typer.Argument(help="The job file.", metavar="JOB.toml")]
Kit = Annotated[Path, typer.Argument(help="The node's kit, or its node file.", metavar="KIT")]
LiveRun = Annotated[
    Path, typer.Argument(help="The run's folder, or an operator's kit.", metavar="DIR")
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON, for scripts.")]


def prints_aside() -> contextlib.AbstractContextManager[object]:
    """What a user's network or `Dataset` prints must not land in the JSON or the CSV."""
    return contextlib.redirect_stdout(sys.stderr)
