"""The commands that change a live run: who is in it, whether it trains, and what it keeps."""

import asyncio
from collections.abc import Awaitable
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from splitledger.cli.operate import Root, as_operator
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, FatalError

if TYPE_CHECKING:
    from splitledger.operations.operator import Operator

T = TypeVar("T")

app = typer.Typer()
Wait = Annotated[float, typer.Option(min=0, help="How long to wait for it.")]
_PANEL = "Change a live run"
_LEDGER_S = 60.0


@app.command(rich_help_panel=_PANEL)
def pause(root: Root) -> None:
    """Have every hospital finish its open steps and submit no more, until `resume`."""
    from splitledger.operations import orders

    status = as_operator(RunFolder(root), lambda operator: _in_time(orders.pause(operator)))
    print(f"Paused at step {status.saved:,}. The steps that are open will still be decided.")


@app.command(rich_help_panel=_PANEL)
def resume(root: Root) -> None:
    """End a pause."""
    from splitledger.operations import orders

    status = as_operator(RunFolder(root), lambda operator: _in_time(orders.resume(operator)))
    print(f"Training, with {status.steps_left:,} steps left.")


@app.command(rich_help_panel=_PANEL)
def admit(
    root: Root,
    hospital: Annotated[str, typer.Argument(metavar="HOSPITAL")],
    studies: Annotated[
        int | None,
        typer.Option(min=1, max=2**31 - 1, help="By default, what the alliance file says."),
    ] = None,
) -> None:
    """Let a new hospital into the run. It trains all its epochs, and the run waits for that."""
    from splitledger.operations import orders

    folder = RunFolder(root)
    count = _studies_of(folder, hospital, studies)

    async def let_in(operator: "Operator") -> None:
        if folder.launcher.exists():  # which would stop the run if it could not start the hospital
            from splitledger.data.hospital import check_data, open_studies

            job, known = folder.job(), (await operator.newest()).studies_by_hospital
            job = job.grown([*(known | {hospital: count}).values()][len(job.studies) :])
            check_data(job)
            if job.scans and hospital in job.hospitals:
                open_studies(job, hospital)
        await orders.admit(operator, hospital, count)

    as_operator(folder, lambda operator: _in_time(let_in(operator)))
    print(f"{hospital} is admitted, with {count:,} studies. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def add_server(root: Root, server: Annotated[str, typer.Argument(metavar="SERVER")]) -> None:
    """Add a trunk server. Every node learns its address, and none is restarted."""
    from splitledger.cluster.machine import free_addresses
    from splitledger.operations import orders

    folder = RunFolder(root)
    address = folder.node(OPERATOR).servers.get(server, "")
    if not address and folder.launcher.exists():
        with free_addresses(1) as [address]:
            pass
    if not address:
        raise BadInputError(f"Put {server} under `[hosts]` in the alliance file, and `provision`.")
    added = as_operator(folder, lambda op: _in_time(orders.add_server(op, server, address)))
    address = added.roster.addresses.get(server, address)
    print(f"{server} is added, at {address}. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def drain(
    root: Root, server: Annotated[str, typer.Argument(metavar="SERVER")], wait_s: Wait = 600
) -> None:
    """Have a trunk server take no more steps, hand over its copies, and leave for good."""
    from splitledger.operations import orders

    async def see_off(operator: "Operator") -> None:
        await _in_time(orders.drain(operator, server))
        print(f"{server} is draining.", flush=True)
        leaving = operator.until_final(lambda now: now.roster.stage_of(server) != "draining")
        status = await _in_time(leaving, wait_s, f"{server} is still draining, and will go on")
        if status.roster.stage_of(server) == "serving":
            raise FatalError(f"{server} serves again, as too few others are left. Add one first.")

    as_operator(RunFolder(root), see_off)
    print(f"{server} has left. Its machine can be turned off.")


@app.command(rich_help_panel=_PANEL)
def replace(root: Root, member: Annotated[str, typer.Argument(metavar="MEMBER")]) -> None:
    """Give a ledger member's place to the new machine that the alliance file names for it."""
    from splitledger.operations import orders

    folder = RunFolder(root)
    if folder.launcher.exists():
        raise BadInputError(
            f"{root} is a run on one machine, where a member has nowhere to move. To replace one, "
            "delete its state folder and kill it: `run` starts it again."
        )
    members = folder.node(OPERATOR).members
    if member not in members:
        raise BadInputError(f"{member} is not a ledger member. Name one of {', '.join(members)}.")

    as_operator(folder, lambda operator: _in_time(orders.move(operator, member, members[member])))
    print(f"{member} is now at {members[member].client}. Start its kit there.")


@app.command(rich_help_panel=_PANEL)
def prune(
    root: Root,
    snapshot: Annotated[
        int | None, typer.Option(min=0, help="By default, the last that is complete.")
    ] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do it. Otherwise, only say.")] = False,
) -> None:
    """Free the history before a snapshot. It first says what that makes unrecoverable."""
    from splitledger.console.terminal.status import describe_pruning
    from splitledger.operations import orders

    async def free(operator: "Operator") -> str:
        status = await _in_time(operator.newest())
        number = orders.snapshot_to_prune_to(status, snapshot)
        if status.snapshots[number].oldest_read <= status.pruned:
            return f"There is nothing to prune before snapshot {number}."
        print(*describe_pruning(status, number), sep="\n", flush=True)
        if not yes:
            return f"Nothing has changed. To prune, add: --snapshot {number} --yes"
        status = await _in_time(orders.prune(operator, number))
        return f"Pruned. The oldest version of the trunk is now {status.pruned:,}."

    print(as_operator(RunFolder(root), free))


def _studies_of(folder: RunFolder, hospital: str, given: int | None) -> int:
    job = folder.job().grown(folder.node(OPERATOR).admitted)
    provided = job.studies_of(hospital) if hospital in job.hospitals else None
    if role_of(hospital) != "hospital":
        raise BadInputError(f"{hospital} is not a hospital's name. Use hospital-N.")
    if folder.launcher.exists():
        if given is None:
            raise BadInputError(f"Say how many studies {hospital} has, with `--studies`.")
        return given
    if provided is None or given not in (None, provided):
        raise BadInputError(
            f"Put {hospital}'s number of studies in `admitted` in the alliance file, "
            "and `provision` again."
        )
    return provided


def _how_to_start(folder: RunFolder) -> str:
    return "`run` starts it." if folder.launcher.exists() else "Start its kit."


async def _in_time(
    errand: Awaitable[T], timeout_s: float = _LEDGER_S, why: str = "The ledger did not answer"
) -> T:
    try:
        return await asyncio.wait_for(errand, timeout_s)
    except TimeoutError:
        raise FatalError(
            f"{why}. `splitledger status` says more, and the command can be given again."
        ) from None
