"""The commands that look into a live run, or ask something of it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError, FatalError

if TYPE_CHECKING:
    from splitledger.operations.operator import Operator

T = TypeVar("T")

app = typer.Typer()
Root = Annotated[
    Path, typer.Argument(help="The run's folder, or an operator's kit.", metavar="DIR")
]
_PANEL = "Operate a live run"


@app.command(rich_help_panel=_PANEL)
def status(
    root: Root, as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False
) -> None:
    """Show how far the run has come, and what anyone waits for."""
    from splitledger.console.terminal.status import describe

    async def look(operator: "Operator") -> str:
        statuses = await operator.survey()
        if as_json:
            named = {name: each and msgspec.structs.asdict(each) for name, each in statuses.items()}
            return msgspec.json.encode(named).decode()
        lines = list(describe(folder, statuses, await operator.offices(statuses)))
        # Of a node whose state is in this folder, that has been read from there.
        away = [name for name in statuses if statuses[name] and not folder.state(name).exists()]
        said = zip(away, await asyncio.gather(*map(operator.waiting, away)), strict=True)
        return "\n".join(lines + [f"{name}: waiting for {words}" for name, words in said if words])

    folder = RunFolder(root)
    print(as_operator(folder, look))


@app.command(rich_help_panel=_PANEL)
def snapshot(
    root: Root,
    wait_s: Annotated[float, typer.Option(help="How long to wait for every party's part.")] = 60,
) -> None:
    """Take a snapshot while training goes on."""
    from splitledger.console.terminal.status import describe_snapshot

    async def take(operator: "Operator") -> str:
        try:
            number = await asyncio.wait_for(operator.snapshot(), max(wait_s, 10))
        except TimeoutError:
            raise FatalError("The ledger did not answer. `splitledger status` says why.") from None
        return describe_snapshot(number, await operator.until_complete(number, wait_s))

    folder = RunFolder(root)
    print(as_operator(folder, take))


@app.command(rich_help_panel=_PANEL)
def retire(root: Root, node: Annotated[str, typer.Argument(metavar="NODE")]) -> None:
    """Go on without a hospital or a trunk server that will never return. This cannot be undone."""
    folder = RunFolder(root)

    async def give_up(operator: "Operator") -> None:
        statuses = await operator.survey()
        known = filter(None, statuses.values())
        if not any(node in (*each.saved_by_hospital, *each.roster.places) for each in known):
            raise BadInputError(f"The run in {root} has no hospital or trunk server {node}.")
        if not any(status for server, status in statuses.items() if server != node):
            raise FatalError(f"No trunk server but {node} answers, so it is still needed.")
        await operator.retire(node)

    as_operator(folder, give_up)
    print(f"{node} is retired.")


async def _require_answer(operator: "Operator", folder: RunFolder) -> None:
    if not await operator.finds_a_server():
        mend = f"It is over: see {folder.report}." if folder.report.exists() else "Is it running?"
        if (obstacle := operator.network.trust.obstacle) and not folder.report.exists():
            mend += f" This needs {obstacle}."
        raise FatalError(f"No trunk server of the run in {folder.root} answers. {mend}")


def as_operator(folder: RunFolder, errand: Callable[["Operator"], Awaitable[T]]) -> T:
    from splitledger.operations.operator import Operator

    async def run() -> T:
        with contextlib.closing(Operator(folder.node(OPERATOR))) as operator:
            await _require_answer(operator, folder)
            return await errand(operator)

    return asyncio.run(run())
