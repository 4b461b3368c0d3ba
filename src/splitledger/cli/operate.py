"""The commands that look into a live run, or take a snapshot of it."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Annotated

import typer

from splitledger.cli.arguments import AsJson, LiveRun
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.monitoring.escaping import one_line
from splitledger.monitoring.logs import text_handler
from splitledger.system.concurrency import race

app = typer.Typer()
_PANEL = "Operate a live run"


@app.command(rich_help_panel=_PANEL)
def status(root: LiveRun, as_json: AsJson = False) -> None:
    """Show the progress of the run, and what each node is waiting for."""
    from splitledger.console.terminal.status import describe, in_json
    from splitledger.operations.operator import Operator
    from splitledger.operations.orders import is_at_rest
    from splitledger.protocol.release import QUEUE

    async def look(folder: RunFolder) -> list[str]:
        with contextlib.closing(Operator(folder.node(OPERATOR))) as operator:
            if is_at_rest(folder):
                raise operator.unanswered(folder)
            statuses = await operator.counted(await operator.survey())
            if not any(statuses.values()):
                raise operator.unanswered(folder)
            raft_roles = None if as_json else await operator.raft_roles(statuses)
        if all(each.closed for each in statuses.values() if each):  # which no node calls
            with contextlib.closing(Operator(folder.node(OPERATOR), QUEUE)) as of_the_queue:
                raft_roles = await of_the_queue.raft_roles(statuses) or raft_roles
                for name, of_serve in (await of_the_queue.survey()).items():
                    if of_serve and (of_the_job := statuses.get(name)):
                        of_the_job.releases.update(of_serve.releases)
        return [in_json(statuses)] if as_json else list(describe(folder, statuses, raft_roles))

    print(*map(one_line, asyncio.run(look(folder := RunFolder(root)))), sep="\n")
    if not as_json and any(folder.queue.parent.glob("*/job.toml")):
        print(
            "This is the status of the first job. For a later job: splitledger status "
            f"{folder.later_job('NAME').root}"
        )


@app.command(rich_help_panel=_PANEL)
def snapshot(
    root: LiveRun,
    wait_s: Annotated[
        float, typer.Option(min=0, help="How many seconds to wait for the snapshot to be complete.")
    ] = 60,
) -> None:
    """Take a snapshot of all weights while training continues."""
    from splitledger.console.terminal.status import describe_snapshot
    from splitledger.operations import orders

    taken = orders.give(RunFolder(root), orders.snapshot, wait_s, extra_s=wait_s)
    print(one_line(describe_snapshot(*taken)))


@app.command(rich_help_panel=_PANEL)
def console(
    root: LiveRun,
    listen: Annotated[
        str,
        typer.Option(
            help="The address to listen on. If other machines can reach it, add --tls.",
            metavar="HOST:PORT",
        ),
    ] = "127.0.0.1:7480",
    tls: Annotated[
        tuple[Path, Path] | None,
        typer.Option(help="Serve HTTPS with these PEM files.", metavar="CERTIFICATE KEY"),
    ] = None,
    html: Annotated[
        Path | None, typer.Option(help="Write the page to this file, and exit.", metavar="FILE")
    ] = None,
) -> None:
    """Serve a web page that shows the state of the run, and serve metrics for Prometheus."""
    from splitledger.console.web.following import Following
    from splitledger.console.web.page import write_page
    from splitledger.console.web.server import serve
    from splitledger.console.web.watch import keep_watch
    from splitledger.identity.credentials import Credentials
    from splitledger.jobs.renewing import keep_signing
    from splitledger.jobs.switching.machine import Machine
    from splitledger.jobs.switching.switcher import keep_up_with

    folder = RunFolder(root)
    config = folder.node(OPERATOR)
    logging.basicConfig(level=logging.INFO, handlers=[text_handler("%(asctime)s %(message)s")])
    if html:
        asyncio.run(write_page(folder, html))
        print(f"Wrote {html}.")
        return
    credentials = Credentials(Path(config.credentials))
    credentials.require_valid(config.name)
    following = Following(folder)
    with contextlib.suppress(KeyboardInterrupt):
        watching = [following.run(), keep_watch(following), keep_signing(folder)]
        if not folder.is_on_one_machine:
            machine = Machine(OPERATOR, folder.node_file(OPERATOR))
            watching.append(keep_up_with(machine, credentials))
        asyncio.run(race(serve(following, listen, tls), *watching))
