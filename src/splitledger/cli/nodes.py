"""The commands that run one node in the foreground."""

import asyncio
import logging
from pathlib import Path
from typing import Annotated

import typer

from splitledger.config.folder import load_kit
from splitledger.config.node import NodeConfig, role_of
from splitledger.errors import BadInputError
from splitledger.learning import numerics

app = typer.Typer()
Kit = Annotated[Path, typer.Argument(help="The node's kit, or its node file.", metavar="KIT")]
_PANEL = "Run one node"


@app.command(rich_help_panel=_PANEL)
def start(kit: Kit) -> None:
    """Run the node that a kit is for, whatever its role."""
    role = role_of(load_kit(kit).name)
    if role not in (commands := {"hospital": hospital, "trunk": trunk, "ledger": ledger}):
        raise BadInputError(f"{kit} is an operator's, and runs no node. Try `splitledger status`.")
    commands[role](kit)


@app.command(rich_help_panel=_PANEL)
def hospital(kit: Kit) -> None:
    """Run a hospital, until its studies are trained and its final snapshot is filed."""
    config = _start("hospital", kit)
    numerics.pin()
    from splitledger.hospital.process import run_hospital

    asyncio.run(run_hospital(config))


@app.command(rich_help_panel=_PANEL)
def trunk(kit: Kit) -> None:
    """Run a trunk server."""
    config = _start("trunk", kit)
    numerics.pin()
    from splitledger.trunk.process import run_server

    asyncio.run(run_server(config))


@app.command(rich_help_panel=_PANEL)
def ledger(kit: Kit) -> None:
    """Run a ledger member: etcd, behind a gate."""
    config = _start("ledger", kit)
    from splitledger.ledger.member import run_member

    asyncio.run(run_member(config))


def _start(role: str, kit: Path) -> NodeConfig:
    config = load_kit(kit)
    if role_of(config.name) != role:
        raise BadInputError(f"{kit}: `name` is {config.name}. Use `splitledger start`.")
    from splitledger.transport.identity import Credentials

    Credentials(Path(config.credentials)).require_valid(config.name)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name}: %(message)s")
    return config
