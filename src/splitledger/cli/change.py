"""The commands that change a live run: who is in it, whether it trains, and what it keeps."""

import asyncio
import functools
from pathlib import Path
from typing import Annotated

import typer

from splitledger.cli.arguments import LiveRun
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.names import name_problem
from splitledger.config.node import role_of
from splitledger.config.timing import MIRRORS_PATIENCE_S
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics
from splitledger.monitoring.escaping import one_line

app = typer.Typer()
Server = Annotated[str, typer.Argument(metavar="SERVER")]
WithAuthorities = Annotated[
    Path,
    typer.Argument(
        help="The run's folder. An operator's kit lacks authorities/, so it can remove no server.",
        metavar="DIR",
    ),
]
_PANEL = "Change a live run"


@app.command(rich_help_panel=_PANEL)
def pause(root: LiveRun) -> None:
    """Pause training until `resume`. Each hospital first finishes the steps that it has begun."""
    from splitledger.operations import orders

    status = orders.give(RunFolder(root), orders.pause)
    print(f"Paused at step {status.saved:,}. Steps that have already begun will still finish.")


@app.command(rich_help_panel=_PANEL)
def resume(root: LiveRun) -> None:
    """Continue training after `pause`."""
    from splitledger.jobs import stops
    from splitledger.operations import orders

    asyncio.run(stops.repeat_if_lost(folder := RunFolder(root)))
    if steps_left := orders.give(folder, orders.resume).steps_left:
        print(f"Training, with {steps_left:,} steps left.")
    else:
        print("The run is not paused, and has trained all its steps.")


@app.command(rich_help_panel=_PANEL)
def stop(root: LiveRun) -> None:
    """End the run early, with a final snapshot and scores. This cannot be undone."""
    from splitledger.jobs import stops
    from splitledger.operations import orders

    status = orders.give(folder := RunFolder(root), orders.stop)
    print(f"The run ends after {status.steps_left:,} more steps.")
    if status.stopped:
        asyncio.run(stops.remember(folder, status.saved))


@app.command(rich_help_panel=_PANEL)
def admit(
    root: LiveRun,
    hospital: Annotated[str, typer.Argument(metavar="HOSPITAL")],
    studies: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=10**9,  # more is a slip, and the order of so many studies would not fit in memory
            help="How many studies the hospital has. By default, the number in the alliance file.",
        ),
    ] = None,
) -> None:
    """Add a hospital to a running job. The job lasts until that hospital has trained all epochs."""
    from splitledger.cluster.new_nodes import check_hospital
    from splitledger.data.medmnist import check_turn
    from splitledger.jobs import leaving, newcomers
    from splitledger.operations import orders
    from splitledger.operations.operator import Operator
    from splitledger.operations.provision import provisioned_studies

    folder = RunFolder(root)
    if problem := name_problem(hospital):
        raise BadInputError(problem)
    if copy := asyncio.run(leaving.installation_of(folder, must_ask=True)):
        if is_first := (run := folder.run_id()) == copy.config.run:
            studies = provisioned_studies(folder, hospital, studies)
        else:
            enrolled_with = newcomers.studies_of(copy, hospital)
            studies = studies or enrolled_with
        status = orders.give(folder, orders.require_room_for, hospital)
        if is_first and (job := folder.node(OPERATOR).own_job()).data.npz:
            check_turn(job, status.studies_by_hospital, hospital)
        # A kit is the approval of the first job, so only other sites can hold that one up.
        is_new = hospital not in status.studies_by_hospital
        if not is_first or (is_new and copy.queue.asking - {hospital}):
            if is_new and (status.stopped or not status.steps_left):
                raise FatalError("The job has no steps left. Submit a job that starts from it.")
            invited = asyncio.run(newcomers.invite(copy, run, hospital, studies))
            waits = [*newcomers.described(copy.queue, invited)]
            print(*(waits if hospital in invited.newcomers else [f"{hospital} joins."]), sep="\n")
            return
    elif studies is None:
        raise BadInputError(f"Say how many studies {hospital} has, with `--studies`.")
    else:
        check_hospital(folder, orders.give(folder, Operator.newest), hospital, studies)
    orders.give(folder, orders.admit, hospital, studies)
    print(f"{hospital} is admitted, with {studies:,} studies. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def retire(root: WithAuthorities, node: Annotated[str, typer.Argument(metavar="NODE")]) -> None:
    """Remove a hospital or a trunk server that will never return. This cannot be undone."""
    from splitledger.jobs import leaving
    from splitledger.operations import orders

    folder = RunFolder(root)
    if orders.is_at_rest(folder) and not folder.report.exists():
        numerics.pin()
        from splitledger.cluster.launcher import retire_from_run

        asyncio.run(retire_from_run(folder, node))
    elif role_of(node) == "trunk" and (copy := asyncio.run(leaving.installation_of(folder))):
        asyncio.run(leaving.retire(copy, node))
    else:
        orders.give(folder, orders.retire, node)
    print(f"{node} is retired.", *_of_its_machine(folder, node, is_lost=True))


@app.command(rich_help_panel=_PANEL)
def add_server(root: LiveRun, server: Server) -> None:
    """Add a trunk server to the run. No other node needs to be restarted."""
    from splitledger.cluster.machine import free_address
    from splitledger.jobs import leaving
    from splitledger.operations import orders

    folder = RunFolder(root)
    address = leaving.kit_of(folder).node(OPERATOR).servers.get(server)
    if not (address or folder.is_on_one_machine):
        raise BadInputError(
            f"Put {server} under `[hosts]` in the alliance file, and run `splitledger provision` "
            "again."
        )
    notes = folder.added_servers if folder.is_on_one_machine else None
    copy = asyncio.run(leaving.installation_of(folder, must_ask=True))
    gone = {n: at for n, at in copy.enrolled.items() if n in copy.queue.gone} if copy else {}
    then = "run this command again"
    if leaving.kit_of(folder).root != folder.root:
        then = f"run `splitledger retire` for each lost server. The job then adds {server} itself"
    advice = f"If its other servers are gone for good, start {server} now, and {then}."
    address = address or free_address()
    advice = advice if copy else ""  # `run` starts every server itself
    address = orders.give(folder, orders.add_server, server, address, notes, gone, advice)
    print(f"{server} is added, at {address}. {_how_to_start(folder)}")


@app.command(rich_help_panel=_PANEL)
def drain(
    root: WithAuthorities,
    server: Server,
    wait_s: Annotated[
        float, typer.Option(min=0, help="How many seconds to wait for the server.")
    ] = 600,
) -> None:
    """Move a trunk server's data to the other servers, and remove it from the run permanently."""
    from splitledger.jobs import leaving
    from splitledger.operations import orders

    @functools.cache
    def has_begun() -> None:
        print(f"{server} is draining.", flush=True)

    folder = RunFolder(root)
    if copy := asyncio.run(leaving.installation_of(folder)):
        asyncio.run(leaving.drain(copy, server, wait_s, has_begun))
    else:
        orders.give(folder, orders.drain, server)
        has_begun()
        orders.give(folder, orders.until_drained, server, wait_s, extra_s=wait_s)
    print(f"{server} has left.", *_of_its_machine(folder, server, is_lost=False))


@app.command(rich_help_panel=_PANEL)
def reinstate(root: LiveRun, server: Server) -> None:
    """Give work again to a trunk server that has computed wrongly, once it is mended."""
    from splitledger.operations import orders

    if orders.give(RunFolder(root), orders.reinstate, server):
        print(f"{server} takes steps again. Another server checks each of its first passes.")
    else:
        print(f"Nothing is held against {server} in this job, so nothing has changed.")


@app.command(rich_help_panel=_PANEL)
def recover(
    root: LiveRun,
    # Lets the recovery go on while a node is down. The time that this saves was not measured. It is
    # off because steps that only that node has recorded are lost. Give it for a node that will
    # never come back. See journal/recovery.md.
    without: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE",
            help="Do not wait for this server or member. Steps that only it has recorded are lost.",
        ),
    ] = None,
    # Lets a run go on that could not otherwise. The gain was not measured. It is off because saved
    # steps are lost. Give it only if no disk with the rest of the log can come back. See
    # journal/bugs/recover-cut-off-saved-steps.md.
    accept_loss_after: Annotated[
        int | None,
        typer.Option(
            metavar="POSITION",
            min=0,
            help="Go on even if the servers have lost the log after this position. The steps "
            "that were saved there are lost for good.",
        ),
    ] = None,
) -> None:
    """Rebuild a ledger that is corrupt or has lost too many disks, from the trunk servers' logs."""
    numerics.pin()
    from splitledger.cluster.launcher import recover_run
    from splitledger.operations.recovery import recover_ledger

    folder = RunFolder(root)
    recovery = recover_run if folder.is_on_one_machine else recover_ledger
    status = asyncio.run(recovery(folder, without or [], loss_after=accept_loss_after))
    if status and status.generation.cuts:  # so the ledger holds several logs
        print("The ledger is recovered. `splitledger jobs DIR` shows each job's saved steps.")
    elif status:
        print(
            f"The ledger is recovered, with {status.saved:,} saved steps. Its generation "
            f"{status.generation.number} continues from position {status.generation.start:,} of "
            "the log."
        )
    else:
        print("The ledger works, and every trunk server follows it. Nothing has changed.")


@app.command(rich_help_panel=_PANEL)
def prune(
    root: LiveRun,
    snapshot: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="Prune up to this snapshot. By default, the last complete snapshot. If none "
            "is complete, the last one that waits only for hospitals.",
        ),
    ] = None,
    yes: Annotated[
        bool, typer.Option("--yes", help="Really prune. This cannot be undone.")
    ] = False,
) -> None:
    """Delete the trunk's updates before a snapshot. Without --yes, only say what would be lost."""
    numerics.pin()
    from splitledger.cluster.launcher import prune_finished_run
    from splitledger.cluster.logbook import Logbook
    from splitledger.console.terminal.status import describe_pruning
    from splitledger.operations import orders
    from splitledger.operations.operator import Operator
    from splitledger.protocol.messages import Status
    from splitledger.protocol.rounds import CHECKPOINT_ROUNDS

    async def say_and_prune(operator: Operator) -> Status:
        status = await operator.newest()
        number = orders.snapshot_to_prune_to(status, snapshot)
        last = orders.last_stored_snapshot(status)
        frees_more = last > number and status.snapshots[last].oldest_read > status.pruned
        if snapshot is None and frees_more:
            print(f"A later snapshot is pending. To prune that far, add: --snapshot {last}")
        if status.snapshots[number].oldest_read <= status.pruned and not status.spared:
            print(f"There is nothing to prune before snapshot {number}.")
            return status
        print(*map(one_line, describe_pruning(status, number)), sep="\n", flush=True)
        if yes:
            # In the folder of a `run`, the one job file is each hospital's own.
            is_asked = folder.job().disks.prune_unmirrored
            if needs_consent := not (is_asked and folder.is_on_one_machine):
                wait_s = MIRRORS_PATIENCE_S if is_asked else 0
                await orders.require_consent_to_prune(operator, number, wait_s)
            before = status.pruned, status.spared
            status = await orders.prune(operator, number, needs_consent)
            is_as_before = (status.pruned, status.spared) == before
            done = "Nothing more could be pruned" if is_as_before else "Pruned"
            print(f"{done}. The oldest version of the trunk is now {status.pruned:,}.")
            if status.spared:
                print(
                    f"{len(status.spared) * CHECKPOINT_ROUNDS:,} earlier rounds stay, as a "
                    "hospital may need them. Pruning to a later, complete snapshot frees them."
                )
        else:
            print(f"Nothing has changed. To prune, add: --snapshot {number} --yes")
        return status

    folder = RunFolder(root)
    if folder.is_on_one_machine and Logbook.load(folder).is_over:
        asyncio.run(prune_finished_run(folder, say_and_prune))
    else:
        orders.give(folder, say_and_prune)


def _of_its_machine(folder: RunFolder, node: str, is_lost: bool) -> list[str]:
    """Says what else runs on the machine of a server that has left, if `node` is a server."""
    from splitledger.jobs.leaving import kit_of
    from splitledger.operations.layout import neighbours_of

    if role_of(node) != "trunk" or folder.is_on_one_machine:
        return []
    neighbours = neighbours_of(node, kit_of(folder).node(OPERATOR))
    if neighbours is None:
        return ["Before you turn its machine off, check that no ledger member runs there."]
    members = [name for name in neighbours if role_of(name) == "ledger"]
    servers = [name for name in neighbours if name not in members]
    words = []
    if members:
        advice = "If that machine is lost," if is_lost else "Keep that machine on, or first"
        words += [
            f"The ledger member {', '.join(members)} is on the same machine. {advice} replace the "
            "member, as the ledger stops while two members are away."
        ]
    if servers:
        words += [f"That machine is also needed until {', '.join(servers)} has left."]
    if not (neighbours or is_lost):
        words += ["No other server or member is on its machine, which can be turned off."]
    return words


def _how_to_start(folder: RunFolder) -> str:
    return (
        "`splitledger run` starts it automatically."
        if folder.is_on_one_machine
        else "Start it on its machine with `splitledger start KIT` or `splitledger serve KIT`."
    )
