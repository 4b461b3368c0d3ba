"""All the commands, in the order in which `--help` lists them."""

from typing import Annotated

import typer

from splitledger.cli import alliance, audit, change, jobs, nodes, operate, privacy, results, run
from splitledger.protocol.release import RELEASE

app = typer.Typer(
    help="U-shaped split learning in which every step is a transaction.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
for group in (run, audit, privacy, results, alliance, jobs, operate, change, nodes):
    app.add_typer(group.app)


@app.callback(invoke_without_command=True)
def _options(
    version: Annotated[
        bool, typer.Option("--version", help="Say which release this is. All nodes need the same.")
    ] = False,
) -> None:
    if version:
        print(RELEASE)
        raise typer.Exit
