"""The commands that change a live run: who is in it, whether it trains, and what it keeps."""

import asyncio
from typing import Annotated

import typer

from splitledger.cli.arguments import LiveRun
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.names import name_problem
from splitledger.errors import BadInputError
from splitledger.learning import numerics

app = typer.Typer()
Server = Annotated[str, typer.Argument(metavar="SERVER")]
_PANEL = "Change a live run"


@app.command(rich_help_panel=_PANEL)
def pause(root: LiveRun) -> None:
    """Have every hospital finish its open steps and submit no more, until `resume`."""
    from splitledger.operations import orders

    status = orders.give(RunFolder(root), orders.pause)
    print(f"Paused at step {status.saved:,}. The steps that are open will still be decided.")


@app.command(rich_help_panel=_PANEL)
def resume(root: LiveRun) -> None:
    """End a pause."""
    from splitledger.operations import orders

    if steps_left := orders.give(RunFolder(root), orders.resume).steps_left:
        print(f"Training, with {steps_left:,} steps left.")
    else:
        print("The run is not paused, and has trained all its steps.")


@app.command(rich_help_panel=_PANEL)
def stop(root: LiveRun) -> None:
    """End the run early, with a final snapshot and scores. This cannot be undone."""
    from splitledger.operations import orders

    status = orders.give(RunFolder(root), orders.stop)
    when = ", once it is resumed" if status.paused and status.steps_left else ""
    print(f"The run ends after {status.steps_left:,} more steps{when}.")


@app.command(rich_help_panel=_PANEL)
def admit(
    root: LiveRun,
    hospital: Annotated[str, typer.Argument(metavar="HOSPITAL")],
    studies: Annotated[
        int | None,
        typer.Option(min=1, max=2**31 - 1, help="By default, what the alliance file says."),
    ] = None,
) -> None:
    """Let a new hospital into the run. It trains all its epochs, and the run waits for that."""
    from splitledger.cluster.new_nodes import check_hospital
    from splitledger.data.medmnist import check_turn
    from splitledger.operations import orders
    from splitledger.operations.operator import Operator
    from splitledger.operations.provision import provisioned_studies

    folder = RunFolder(root)
    if problem := name_problem(hospital):
        raise BadInputError(problem)
    if not folder.is_on_one_machine:
        studies = provisioned_studies(folder, hospital, studies)
        if (job := folder.node(OPERATOR).own_job()).data.npz:
            check_turn(job, orders.give(folder, Operator.newest).studies_by_hospital, hospital)
    elif studies is None:
        raise BadInputError(f"Say how many studies {hospital} has, with `--studies`.")
    else:
        check_hospital(folder.job(), orders.give(folder, Operator.newest), hospital, studies)
    orders.give(folder, orders.admit, hospital, studies)
    print(f"{hospital} is admitted, with {studies:,} studies. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def retire(root: LiveRun, node: Annotated[str, typer.Argument(metavar="NODE")]) -> None:
    """Go on without a hospital or a trunk server that will never return. This cannot be undone."""
    from splitledger.operations import orders

    orders.give(RunFolder(root), orders.retire, node)
    print(f"{node} is retired.")


@app.command(rich_help_panel=_PANEL)
def add_server(root: LiveRun, server: Server) -> None:
    """Add a trunk server. Every node learns its address, and none is restarted."""
    from splitledger.cluster.machine import free_address
    from splitledger.operations import orders

    folder = RunFolder(root)
    address = folder.node(OPERATOR).servers.get(server)
    if not (address or folder.is_on_one_machine):
        raise BadInputError(f"Put {server} under `[hosts]` in the alliance file, and `provision`.")
    address = orders.give(folder, orders.add_server, server, address or free_address())
    print(f"{server} is added, at {address}. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def drain(
    root: LiveRun,
    server: Server,
    wait_s: Annotated[float, typer.Option(min=0, help="How long to wait for it.")] = 600,
) -> None:
    """Have a trunk server take no more steps, hand over its replicas, and leave for good."""
    from splitledger.operations import orders

    folder = RunFolder(root)
    orders.give(folder, orders.drain, server)
    print(f"{server} is draining.", flush=True)
    orders.give(folder, orders.until_drained, server, wait_s, extra_s=wait_s)
    print(f"{server} has left. Its machine can be turned off.")


@app.command(rich_help_panel=_PANEL)
def recover(
    root: LiveRun,
    without: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE",
            help="Go without this server or member. Steps that only it knows of are lost.",
        ),
    ] = None,
) -> None:
    """Replace a ledger that is spoilt or has lost too many disks, from the trunk servers' logs."""
    numerics.pin()
    from splitledger.cluster.launcher import recover_run
    from splitledger.operations.recovery import recover_ledger

    folder = RunFolder(root)
    recovery = recover_run if folder.is_on_one_machine else recover_ledger
    if status := asyncio.run(recovery(folder, without or [])):
        print(
            f"The ledger is recovered, with {status.saved:,} saved steps. Its generation "
            f"{status.generation.number} goes on from position {status.generation.start:,}."
        )
    else:
        print("The ledger works, and every trunk server follows it. Nothing has changed.")


@app.command(rich_help_panel=_PANEL)
def prune(
    root: LiveRun,
    snapshot: Annotated[
        int | None, typer.Option(min=0, help="By default, the last that is complete.")
    ] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do it. Otherwise, only say.")] = False,
) -> None:
    """Free the history before a snapshot. It first says what that makes unrecoverable."""
    numerics.pin()
    from splitledger.cluster.launcher import prune_finished_run
    from splitledger.cluster.logbook import Logbook
    from splitledger.console.terminal.status import describe_pruning
    from splitledger.operations import orders
    from splitledger.operations.operator import Operator
    from splitledger.protocol.messages import Status

    async def say_and_prune(operator: Operator) -> Status:
        status = await operator.newest()
        number = orders.snapshot_to_prune_to(status, snapshot)
        if status.snapshots[number].oldest_read <= status.pruned:
            print(f"There is nothing to prune before snapshot {number}.")
            return status
        print(*describe_pruning(status, number), sep="\n", flush=True)
        if yes:
            status = await orders.prune(operator, number)
            print(f"Pruned. The oldest version of the trunk is now {status.pruned:,}.")
        else:
            print(f"Nothing has changed. To prune, add: --snapshot {number} --yes")
        return status

    folder = RunFolder(root)
    if folder.is_on_one_machine and Logbook.load(folder).is_over:
        asyncio.run(prune_finished_run(folder, say_and_prune))
    else:
        orders.give(folder, say_and_prune)


def _how_to_start(folder: RunFolder) -> str:
    return "`run` starts it." if folder.is_on_one_machine else "Start its kit."
