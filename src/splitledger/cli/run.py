"""The commands that run a whole alliance on this machine."""

import asyncio
import contextlib
import json
import logging
import signal
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.arguments import JobFile
from splitledger.cli.epochs import EPOCH
from splitledger.config.chosen import Chosen, left_open, only
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.errors import FatalError
from splitledger.learning import numerics
from splitledger.system import extras
from splitledger.system.concurrency import race

if TYPE_CHECKING:
    from splitledger.cluster.launcher import Cluster

app = typer.Typer()
_PANEL = "Run an alliance on this machine"
_LOOK_EVERY_S = 1.0
_STOPS = (signal.SIGTERM, signal.SIGINT)  # a shell's `&` leaves SIGINT ignored


@app.command(rich_help_panel=_PANEL)
def run(
    job_file: JobFile,
    root: Annotated[
        Path,
        typer.Option(
            "--dir", help="The folder for the run's weights, logs and report.", metavar="DIR"
        ),
    ],
    console: Annotated[
        str | None,
        typer.Option(help="Serve the web console at this address.", metavar="127.0.0.1:PORT"),
    ] = None,
    tell_epochs: Annotated[bool, typer.Option("--tell-epochs", hidden=True)] = False,  # for `train`
) -> None:
    """Start every node on this machine, and train to the end. Run the command again to resume."""
    extras.require("hospital")
    numerics.pin()
    from splitledger.console.report.figures import summary, write_report
    from splitledger.console.terminal.progress import Printer, outlive_the_terminal
    from splitledger.console.web.page import write_page
    from splitledger.protocol.snapshots import SpoiltError

    outlive_the_terminal()
    logging.basicConfig(level=logging.INFO, handlers=[Printer()])
    with contextlib.ExitStack() as until_reported:
        try:
            losses = asyncio.run(_train(job_file, root, console, tell_epochs, until_reported))
        except (KeyboardInterrupt, asyncio.CancelledError):
            raise FatalError(
                "Stopped, with no saved step lost. Run the same command to resume."
            ) from None
        folder = RunFolder(root)
        print(*summary(report := write_report(folder)), sep="\n")
        asyncio.run(write_page(folder, folder.page))
    print(f"The report is {folder.report}. To see it in a browser, open {folder.page}.")
    print(
        f"For each finding's metrics, confidence intervals and plots: splitledger evaluate {root}"
    )
    if losses:
        raise losses[0]
    for number, snapshot in enumerate(report["snapshots"]):
        if "spoilt" in snapshot:
            raise SpoiltError(number)
    if why := report.get("diverged"):
        raise FatalError(
            f"The job has failed, because {why}. Train a new job with lower learning rates."
        )


@app.command(rich_help_panel=_PANEL)
def drill(
    job_file: JobFile,
    out: Annotated[Path, typer.Option(help="The job file to write.", metavar="DRILL.toml")],
    seed: Annotated[int, typer.Option(min=0, help="The same seed gives the same faults.")] = 0,
    faults: Annotated[int, typer.Option(min=1, help="How many faults to add.")] = 30,
) -> None:
    """Write a copy of a job with random, overlapping faults, to test that a run survives them."""
    from splitledger.cluster.random_faults import with_random_faults

    job = with_random_faults(load_job(job_file), seed, faults)
    usual = Chosen(
        in_flight=job.in_flight,
        trunk_memory_mib=job.trunk_memory_mib,
        threads_a_pass=job.numerics.threads_a_pass,
        round_steps=job.training.round_steps,
    )
    write_toml(out, job.with_chosen(only(left_open(job_file), usual)))  # so `run` still chooses
    print(f"Wrote a job with {len(job.event)} faults. To run it: splitledger run {out} --dir DIR")


async def _train(
    job_file: Path,
    root: Path,
    console: str | None,
    tell_epochs: bool,
    until_reported: contextlib.ExitStack,
) -> list[Exception]:
    """Returns the errors of hospitals that have finished without a part of some snapshot."""
    from splitledger.cluster.launcher import launch
    from splitledger.console.terminal.progress import show_progress
    from splitledger.console.web.following import Following
    from splitledger.console.web.server import served_beside
    from splitledger.console.web.watch import keep_watch
    from splitledger.learning.network.approval import load_approved_job
    from splitledger.node.process import in_background

    # Preparing the folder never awaits, and can take minutes, so only an exception can stop it.
    # Once nodes run, a signal cancels this task instead, which stops them in good order.
    for number in _STOPS:
        signal.signal(number, signal.default_int_handler)
    if not RunFolder(job_file.parent).is_on_one_machine:  # it may be a job offered to a hospital
        load_approved_job(job_file)
    async with launch(job_file, root) as cluster:
        if task := asyncio.current_task():
            for number in _STOPS:
                asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        if cluster.is_over:
            print(f"The run in {root} has already finished.")
            return []
        verb = "Resuming" if len(cluster.logbook.stretches) > 1 else "Starting"
        print(f"{verb} run {cluster.logbook.run} in {root}: {_describe(cluster.job)}", flush=True)
        counts = cluster.logbook.counts
        with contextlib.ExitStack() as stack:
            if verb == "Starting" and cluster.job.has_long_passes:  # whose advice takes a minute
                stack.enter_context(in_background(lambda: _advise(cluster.job, root, counts)))
            elif verb == "Starting":
                _advise(cluster.job, root, counts)
            following = Following(cluster.folder)
            if console:
                until_reported.enter_context(served_beside(following, console))
            beside = [show_progress(cluster), keep_watch(following)]
            await race(cluster.finish(), *beside, *([_tell_epochs(cluster)] if tell_epochs else []))
        return [node.loss for node in cluster.nodes.values() if node.loss]


async def _tell_epochs(cluster: "Cluster") -> None:
    """Prints each epoch's scores once, as soon as no hospital can add to them."""
    from splitledger.console.report.epochs import scored_by_all

    told = 0
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        if status := cluster.progress.newest:
            names = [name for name in status.saved_by_hospital if name not in status.retired]
            with contextlib.suppress(OSError):  # a drill may be striking that hospital's disk
                for row in scored_by_all(cluster.folder, names):
                    if row["epoch"] > told:
                        told = row["epoch"]
                        print(f"{EPOCH}{json.dumps(row)}\n", end="", flush=True)  # in one write


def _advise(job: Job, root: Path, counts: dict[str, tuple[int, int]]) -> None:
    """Says what a new run will need, and warns if its network cannot be exported."""
    from splitledger.cluster.machine import usable_cores
    from splitledger.operations.estimates import on_one_machine
    from splitledger.results.export import export_warning

    print(*on_one_machine(job, root, usable_cores(), counts), sep="\n", flush=True)
    if warning := export_warning(job):
        logging.getLogger(__name__).warning(warning)


def _describe(job: Job) -> str:
    from splitledger.learning.network.building import network_of

    size = f"hospitals {len(job.hospitals)}, trunk servers {job.trunk_servers}"
    if (epsilon := job.privacy.label_epsilon) is None:
        labels = (
            "Labels are not protected: a trunk server could infer them from the gradients. "
            "Set `label_epsilon` under `[privacy]` to protect them."
        )
    else:
        labels = network_of(job).task.protection(epsilon)
    about = "about " if job.data.findings else ""  # each hospital counts its own studies
    return f"{size}, steps {about}{job.total_steps:,}.\n{labels}"
