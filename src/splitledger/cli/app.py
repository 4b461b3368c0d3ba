"""All the commands, in the order in which `--help` lists them."""

from typing import Annotated

import typer

from splitledger.cli import (
    alliance,
    audit,
    change,
    jobs,
    nodes,
    operate,
    privacy,
    results,
    run,
    upgrading,
)
from splitledger.protocol.release import RELEASE

app = typer.Typer(
    help="Train one neural network across hospitals with split learning. Add --help to a command "
    "to see its options.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
for group in (run, audit, privacy, results, alliance, jobs, upgrading, operate, change, nodes):
    app.add_typer(group.app)


@app.callback(invoke_without_command=True)
def _options(
    version: Annotated[
        bool,
        typer.Option("--version", help="Print the release. All nodes need the same wire."),
    ] = False,
) -> None:
    if version:
        print(RELEASE)
        raise typer.Exit
