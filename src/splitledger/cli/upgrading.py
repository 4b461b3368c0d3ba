"""The command by which an alliance switches to a later release."""

import asyncio
import json
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.arguments import AsJson, prints_aside
from splitledger.config.folder import RunFolder, load_kit, node_file_in
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics
from splitledger.monitoring.escaping import one_line
from splitledger.protocol.release import RUNNING, VERSION_PATTERN

if TYPE_CHECKING:
    from splitledger.jobs.queue_replica import QueueReplica

app = typer.Typer()


@app.command(rich_help_panel="Run many jobs")
def upgrade(
    place: Annotated[Path, typer.Argument(help="The alliance's folder, or a kit.", metavar="DIR")],
    to: Annotated[
        str | None,
        typer.Option(help="Order every node to switch. This is final.", metavar="RELEASE"),
    ] = None,
    as_json: AsJson = False,
    # An earlier release gives these: see `jobs/switching/rehearsal.py`.
    rehearse: Annotated[bool, typer.Option("--rehearse", hidden=True)] = False,
    with_job: Annotated[bool, typer.Option("--job", hidden=True)] = False,
) -> None:
    """Show which nodes are ready for a later release. In a node's kit, check that node."""
    if rehearse:
        numerics.pin()
        from splitledger.jobs.switching import rehearsal

        with prints_aside():
            pytorch = rehearsal.rehearse(node_file_in(place), with_job)
        print(f"\n{pytorch}")
        return
    if to is not None and not re.fullmatch(VERSION_PATTERN, to):
        raise BadInputError(f"`--to` cannot be {to!r}. Give three numbers, as in 0.6.0.")
    if to and as_json:
        raise BadInputError("Give `--to` or `--json`, not both.")
    if RunFolder(place).is_on_one_machine or _kit_of(place).is_on_one_machine:
        raise BadInputError(
            f"{place} belongs to a `splitledger run`, which needs no order. Stop the run, install "
            "the release, and run the same command again."
        )
    from splitledger.jobs import commands

    if not to and role_of(name := load_kit(place).name) != "operator":
        asyncio.run(_check(name, node_file_in(place), as_json))
        return
    copy = commands.open_copy(place, "operator", "order an upgrade")
    asyncio.run(_order(copy, to) if to else _show(copy, as_json))


def _kit_of(place: Path) -> RunFolder:
    return RunFolder(Path(load_kit(place).job).parent)


async def _check(name: str, node_file: Path, as_json: bool) -> None:
    from splitledger.jobs.queue_replica import QueueReplica
    from splitledger.jobs.switching.machine import Machine, open_jobs_of, ready_in
    from splitledger.jobs.switching.programs import releases_folder

    jobs = [] if role_of(name) == "ledger" else open_jobs_of(QueueReplica(node_file))
    ready = ready_in(verdicts := await Machine(name, node_file, lambda: jobs).verdicts())
    if as_json:
        print(json.dumps({"ready_for": [each.version for each in sorted(ready)]}))
    else:
        for program, verdict in verdicts.items():
            print(one_line(f"{verdict.describe(program, RUNNING)}."))
    if not ready:
        raise FatalError(
            f"{name} runs {RUNNING}, and has no later release ready. Install one in a folder in "
            f"{releases_folder()}."
        )


async def _show(copy: "QueueReplica", as_json: bool) -> None:
    from splitledger.console.terminal import upgrades as shown
    from splitledger.jobs.switching.ordering import Ordering

    with Ordering(copy) as ordering:
        await ordering.follow_an_order()
        survey = await ordering.survey()
        if as_json:
            print(json.dumps(shown.as_json(survey)))
        else:
            lines = shown.describe(survey, lambda each: ordering.objection(each, survey.seen))
            print(*map(one_line, lines), sep="\n")


async def _order(copy: "QueueReplica", version: str) -> None:
    from splitledger.console.terminal.upgrades import describe_readiness
    from splitledger.jobs.switching.ordering import Ordering

    with Ordering(copy) as ordering:
        await ordering.follow_an_order()
        release, survey = await ordering.give(version)
    if survey:
        print(*map(one_line, describe_readiness(survey, release)), sep="\n")
    print(
        f"{release.version} {'is' if survey else 'had already been'} ordered. Each node switches "
        "as soon as it is ready. Follow that with `splitledger upgrade DIR`."
    )
