"""The command with which a hospital checks what has left it."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from splitledger.config.folder import RunFolder
from splitledger.config.node import load_node, role_of
from splitledger.errors import BadInputError

app = typer.Typer()


@app.command(rich_help_panel="Check a run")
def egress(
    place: Annotated[
        Path,
        typer.Argument(help="A hospital's kit or node file, or a run's folder.", metavar="KIT|DIR"),
    ],
    seal: Annotated[
        str | None, typer.Option(help="A seal from an earlier check, which must still be there.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, for scripts.")] = False,
) -> None:
    """Verify the record of all that has left a hospital, and sum it up."""
    from splitledger.audit.egress import summarise
    from splitledger.audit.log import hospitals_in, read_facts
    from splitledger.console.terminal.egress import describe
    from splitledger.protocol.entries import Saved

    files, saves = [place], []
    if place.is_dir():
        folder = RunFolder(place)
        files = [path for name in hospitals_in(folder) if (path := folder.node_file(name)).exists()]
        if any(folder.state(server).exists() for server in folder.job().servers):
            saves = [saved.save for saved in read_facts(folder).facts(Saved)]
    nodes = [node for node in map(load_node, files) if role_of(node.name) == "hospital"]
    if not nodes or (seal and len(nodes) > 1):
        raise BadInputError(f"{place} is not one hospital's. Name a hospital's node file.")
    summaries = {
        node.name: summarise(node, (s for s in saves if s.step.id.hospital == node.name), seal)
        for node in nodes
    }
    if as_json:
        print(msgspec.json.encode(summaries).decode())
    else:
        print(*(line for each in summaries.items() for line in describe(*each)), sep="\n")
    raise typer.Exit(1 if any(summary.problems for summary in summaries.values()) else 0)
