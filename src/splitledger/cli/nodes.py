"""The commands that run one node in the foreground."""

import asyncio
import contextlib
import functools
import gc
import importlib
import logging
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from splitledger.cli.arguments import Kit
from splitledger.config.folder import RunFolder, load_kit, node_file_in
from splitledger.config.job import load_job
from splitledger.config.node import NodeConfig, read_node, role_of
from splitledger.config.own_settings import begin_noting
from splitledger.config.timing import adopt
from splitledger.config.versions import FIRST
from splitledger.errors import BadInputError, FatalError, NewDropError
from splitledger.learning import numerics
from splitledger.monitoring.logs import LogFormat, start_logging
from splitledger.storage.files import make_folder
from splitledger.system import extras
from splitledger.system.allocator import keep_heap_small
from splitledger.system.concurrency import SparingLoop, WakefulLoop, both
from splitledger.system.descriptors import allow_many_sockets

app = typer.Typer()
Format = Annotated[
    LogFormat,
    typer.Option(
        "--log-format", envvar="SPLITLEDGER_LOG_FORMAT", help="The format of the node's log."
    ),
]
MetricsFile = Annotated[
    Path | None,
    typer.Option(
        help="At a hospital, write metrics to this file for node_exporter.", metavar="FILE.prom"
    ),
]
_PANEL = "Run one node"


@app.command(rich_help_panel=_PANEL)
def serve(kit: Kit, form: Format = "text", metrics_file: MetricsFile = None) -> None:
    """Run a kit's node for one job after another, beginning with the job that is in the kit."""
    _serve(kit, form, metrics_file, is_for_one_job=False)


@app.command(rich_help_panel=_PANEL)
def start(kit: Kit, form: Format = "text", metrics_file: MetricsFile = None) -> None:
    """Run a kit's node (a hospital, trunk server or ledger member) for the one job in the kit."""
    _serve(kit, form, metrics_file, is_for_one_job=True)


def _serve(kit: Path, form: LogFormat, metrics_file: Path | None, is_for_one_job: bool) -> None:
    if (role := _role_in(kit, metrics_file)) == "ledger":  # which is the same for every job
        make_folder(RunFolder(Path(load_kit(kit).job).parent).queue)  # for the servers' addresses
        return ledger(kit, form)
    with _started(role, kit, form):
        numerics.pin()
        from splitledger.jobs.serving import serve
        from splitledger.jobs.start import JobEndedError

        try:
            asyncio.run(serve(node_file_in(kit), form, metrics_file, is_for_one_job))
        except JobEndedError as end:
            raise end.refusal or typer.Exit(end.status) from None


@app.command(rich_help_panel=_PANEL)
def hospital(
    kit: Kit,
    form: Format = "text",
    metrics_file: MetricsFile = None,
    # These are for `serve`, which knows how a job stands, and shows it that the hospital is there.
    ended: Annotated[bool, typer.Option("--ended", hidden=True)] = False,
    unfinished: Annotated[bool, typer.Option("--unfinished", hidden=True)] = False,
    asks: Annotated[bool, typer.Option("--asks", hidden=True)] = False,
    rebuilds: Annotated[bool, typer.Option("--rebuilds", hidden=True)] = False,
    served: Annotated[int | None, typer.Option("--served", hidden=True)] = None,
    checks_log: Annotated[bool, typer.Option("--checks-log", hidden=True)] = False,
    forks: Annotated[int | None, typer.Option("--forks", hidden=True)] = None,  # from `run`
) -> None:
    """Run a hospital, until it has trained on all its studies and stored its final snapshot."""
    if forks is not None:
        kit = _fork_hospitals(forks)
    if not (ended or unfinished or served is not None or _is_under_run("hospital", kit)):
        start(kit, form, metrics_file)
        return
    with _started("hospital", kit, form) as config:
        numerics.pin()
        keep_heap_small()
        if unfinished:
            from splitledger.hospital.keeping import keep_unfinished

            asyncio.run(keep_unfinished(config, asks))
            return
        with _lasting_objects():
            from splitledger.hospital.process import run_hospital

        try:
            with asyncio.Runner(loop_factory=SparingLoop) as runner:
                runner.run(run_hospital(config, metrics_file, ended, served, rebuilds, checks_log))
        except NewDropError:
            # If it ended, `serve` would tell the queue of a failure. Reading studies needs a fork,
            # which is unsafe beside its threads.
            logging.getLogger(__name__).info("restarts, because patients have been dropped")
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


@app.command(rich_help_panel=_PANEL)
def trunk(
    kit: Kit,
    form: Format = "text",
    share: Annotated[str | None, typer.Option(hidden=True)] = None,  # from `serve`, as JSON
) -> None:
    """Run a trunk server."""
    if not (share or _is_under_run("trunk", kit)):
        start(kit, form)
        return
    with _started("trunk", kit, form) as config:
        numerics.pin()
        keep_heap_small()
        from splitledger.trunk.process import run_server
        from splitledger.trunk.share import Share

        with asyncio.Runner(loop_factory=WakefulLoop) as runner:  # for the leases
            runner.run(run_server(config, msgspec.json.decode(share or "null", type=Share | None)))


@app.command(rich_help_panel=_PANEL)
def ledger(kit: Kit, form: Format = "text") -> None:
    """Run a ledger member, which starts and watches its own etcd."""
    with _started("ledger", kit, form) as config:
        numerics.pin()  # or NumPy would start a thread for each core
        asyncio.run(_run_member(kit, config))


async def _run_member(kit: Path, config: NodeConfig) -> None:
    from splitledger.ledger.member.process import run_member

    job_file = Path(config.job)
    if RunFolder(job_file.parent).is_on_one_machine:
        await run_member(config)
        return
    from splitledger.jobs.switching.machine import Machine
    from splitledger.jobs.switching.switcher import keep_ready

    switching = functools.partial(keep_ready, Machine(config.name, node_file_in(kit)))
    if load_job(job_file).versions != FIRST:
        await run_member(config, switching)
        return
    from splitledger.jobs import upgrade
    from splitledger.jobs.queue_replica import QueueReplica

    upgrade.forget_a_removed_ledger(copy := QueueReplica(node_file_in(kit)))
    await both(run_member(config, switching), upgrade.at_a_member(copy))


@app.command(rich_help_panel=_PANEL)
def rewind(
    kit: Kit,
    snapshot: Annotated[
        int | None,
        typer.Option(
            min=0, help="The last snapshot in the servers' backup. By default, the job's beginning."
        ),
    ] = None,
) -> None:
    """At a stopped hospital: set aside the steps that the servers have lost since their backup."""
    if role_of((config := load_kit(kit)).name) != "hospital":
        raise BadInputError(f"{kit} is the kit of {config.name}. Name a hospital's kit.")
    from splitledger.hospital import rewinding
    from splitledger.jobs.rewind import require_unfinished

    require_unfinished(config)
    folders = asyncio.run(rewinding.rewind(config, snapshot))
    point = "the job's beginning" if snapshot is None else f"snapshot {snapshot}"
    print(f"{config.name} will go on from {point}. Its earlier weights and history are kept in:")
    print(*folders, sep="\n")


def _fork_hospitals(descriptor: int) -> Path:
    """Imports what every hospital needs, and returns in each fork, with its node file."""
    numerics.pin()
    keep_heap_small()
    with _lasting_objects():
        importlib.import_module("splitledger.hospital.process")
        from splitledger.cluster.forking import be_the_ancestor
    return be_the_ancestor(descriptor)


def _is_under_run(role: str, kit: Path) -> bool:
    """Any other node must follow the queue, so its command means `start`."""
    return RunFolder(Path(_node_file_of(role, kit).job).parent).is_on_one_machine


def _node_file_of(role: str, kit: Path) -> NodeConfig:
    config = load_kit(kit)
    if role_of(config.name) != role:
        raise BadInputError(
            f"{kit}: `name` is {config.name}, which is not a {role} node. Use `splitledger start "
            f"{kit}`."
        )
    return config


def _role_in(kit: Path, metrics_file: Path | None) -> str:
    role = role_of(load_kit(kit).name)
    if role not in ("hospital", "trunk", "ledger"):
        raise BadInputError(
            f"{kit} is an operator's kit, which runs no node. Try `splitledger status {kit}`."
        )
    if metrics_file and role != "hospital":
        raise BadInputError(
            "`--metrics-file` is only for hospitals. For the metrics of other nodes, use "
            "`splitledger console DIR`."
        )
    return role


@contextlib.contextmanager
def _lasting_objects() -> Iterator[None]:
    """A fifth of the time that PyTorch takes to import is spent looking for garbage in it."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


@contextlib.contextmanager
def _started(role: str, kit: Path, form: LogFormat) -> Iterator[NodeConfig]:
    """Checks the kit and starts the node's log. A log in JSON also gets the error that ends it."""
    config = _node_file_of(role, kit)
    extras.require(role)
    from splitledger.identity.credentials import Credentials

    allow_many_sockets()
    start_logging(config.name, form)
    adopt(load_job(Path(config.job)).timing_of_nodes)
    try:
        Credentials(Path(config.credentials)).require_valid(config.name)
        begin_noting(path := node_file_in(kit), read_node(path))
        yield config
    except (BadInputError, FatalError) as error:
        if form == "json":
            logging.getLogger(__name__).error("%s", error)
        raise
