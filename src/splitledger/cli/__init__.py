"""The `splitledger` command.

Commands import what they need when they run: a ledger member or `--help` should not wait for
PyTorch, and the numerics must be pinned before anything imports it.
"""

import sys
from typing import Annotated

import typer

from splitledger.cli import (
    alliance,
    audit,
    change,
    console,
    egress,
    leakage,
    nodes,
    operate,
    results,
    run,
)
from splitledger.errors import BadInputError, FatalError
from splitledger.protocol.release import RELEASE

app = typer.Typer(
    help="U-shaped split learning in which every step is a transaction.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.add_typer(audit.app)
app.add_typer(leakage.app)
app.add_typer(egress.app)
app.add_typer(run.app)
app.add_typer(alliance.app)
app.add_typer(operate.app)
app.add_typer(console.app)
app.add_typer(change.app)
app.add_typer(results.app)
app.add_typer(nodes.app)


@app.callback(invoke_without_command=True)
def _options(
    version: Annotated[
        bool, typer.Option("--version", help="Say which release this is. All nodes need the same.")
    ] = False,
) -> None:
    if version:
        print(RELEASE)
        raise typer.Exit


def main() -> None:
    try:
        app(prog_name="splitledger")
    except (BadInputError, FatalError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, BadInputError) else 1)
