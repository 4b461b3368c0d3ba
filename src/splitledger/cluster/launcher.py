"""Runs a job on this machine, one process a node.

    async with launch(job_file, root) as cluster:
        await cluster.finish()

Leaving the block kills every node, which loses nothing: nodes have no other way to stop. Launching
the same job in the same folder goes on from there.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from splitledger.cluster.drill import Drill
from splitledger.cluster.forking import Ancestor
from splitledger.cluster.links import Links
from splitledger.cluster.logbook import EVERY_NODE, SAVED_EVERY_S, Logbook, Stretch
from splitledger.cluster.machine import cores_for
from splitledger.cluster.new_nodes import grown, set_up
from splitledger.cluster.preparation import prepared, write_node_files
from splitledger.cluster.processes import Command, NodeProcess, node_command, variables_of
from splitledger.cluster.progress import Progress
from splitledger.cluster.resuming import check_finished, has_lost_a_model
from splitledger.cluster.step_times import StepTimesOfARun
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Job
from splitledger.config.timing import LOOK_S
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.lost_job_records import take_back_lost_job_records
from splitledger.node.process import waiting_for
from splitledger.operations import orders
from splitledger.operations.operator import Operator
from splitledger.operations.recovery import recover_ledger
from splitledger.protocol.generations import AWAITED_LOG, AWAITED_RECOVERY
from splitledger.protocol.limits import rests_of
from splitledger.protocol.messages import Status
from splitledger.protocol.rounds import KeptHistory
from splitledger.protocol.sightings import Roll
from splitledger.storage import room
from splitledger.storage.blobs import blob_at, blob_folder
from splitledger.storage.roll import write_roll
from splitledger.system.clock import held_steady, time_of_day_s
from splitledger.system.concurrency import Signal, every, first_cause, now_s, race, stop
from splitledger.system.descriptors import allow_many_sockets
from splitledger.system.whole_files import files_in

log = logging.getLogger(__name__)

T = TypeVar("T")

_RECOVERY_NOTICE_S = 5.0  # a node that has just started may not have heard of a recovery yet
_LOST_LOOKS = 6  # as servers that each have a part of the log may yet copy it from each other
_THOROUGH_EVERY_S = 10  # a server's forks are slow to measure, and keep the memory that they had
_START_S = 120.0  # for every trunk server to answer


@contextlib.asynccontextmanager
async def launch(
    job_file: Path, root: Path, command: Command = node_command
) -> AsyncIterator["Cluster"]:
    """A run that is over starts no node. A node that stops with an error raises it in the block."""
    with _set_up(job_file, RunFolder(root), command) as cluster:
        if cluster.logbook.is_over:
            for name in cluster.job.hospitals:
                if cluster.folder.node_file(name).exists():
                    await take_back_lost_job_records(cluster.folder.node(name))
            check_finished(cluster.job, cluster.folder)
        with held_steady(not_before_s=cluster.logbook.latest_s):
            async with contextlib.nullcontext() if cluster.is_over else cluster.running():
                yield cluster


async def recover_run(
    folder: RunFolder, without: list[str], loss_after: int | None = None
) -> Status | None:
    """`splitledger recover`, for a run on this machine that has stopped."""
    with _set_up(folder.job_file, folder, node_command) as cluster:
        if cluster.is_over:
            raise FatalError(
                f"The run in {folder.root} has finished, so its ledger need not be recovered."
            )
        return await cluster.recover(without, loss_after)


async def retire_from_run(folder: RunFolder, node: str) -> None:
    """`splitledger retire`, for a run that has stopped, as it does if a hospital cannot start."""

    async def retire() -> None:
        await cluster.operator.newest()
        await orders.retire(cluster.operator, node)

    with _set_up(folder.job_file, folder, node_command) as cluster:
        if cluster.logbook.is_over:
            raise FatalError(
                f"The run in {folder.root} has finished, so nobody need be retired. If a hospital "
                "cannot rebuild its model, restore its state folder from a backup."
            )
        if node in cluster.job.servers:
            cluster.nodes[node].vanish()
        await cluster.carry_out(retire(), f"retire {node}")


async def prune_finished_run(
    folder: RunFolder, prune: Callable[[Operator], Awaitable[Status]]
) -> None:
    """Starts the servers and the ledger again, for as long as it takes them to delete."""

    async def prune_and_wait() -> None:
        status = await prune(cluster.operator)
        await cluster.until_deleted(status.pruned, status)

    with _set_up(folder.job_file, folder, node_command, is_starting=True) as cluster:
        await cluster.carry_out(prune_and_wait(), "finish pruning")


def _has_pruned_sums(kept: KeptHistory, state: Path) -> bool:
    blobs = filter(None, map(blob_at, files_in(blob_folder(state), "sum.*")))
    return not all(map(kept.has, blobs))


@contextlib.contextmanager
def _set_up(
    job_file: Path, folder: RunFolder, command: Command, is_starting: bool = False
) -> Iterator["Cluster"]:
    allow_many_sockets()
    with prepared(job_file, folder) as (job, logbook), Links(job, folder) as links:
        is_over = logbook.is_over and not has_lost_a_model(folder)
        if is_starting or not is_over:
            write_node_files(job, logbook.run, folder, links)
        with contextlib.closing(Operator(folder.node(OPERATOR))) as operator:
            yield Cluster(job, folder, logbook, links, operator, command, is_over)


class Cluster:
    """The processes of one run, and the tasks that watch them. `changed` fires at any news."""

    def __init__(
        self,
        job: Job,
        folder: RunFolder,
        logbook: Logbook,
        links: Links,
        operator: Operator,
        command: Command,
        is_over: bool = False,
    ) -> None:
        self.job, self.folder, self.logbook, self.operator = job, folder, logbook, operator
        self.changed = changed = Signal()
        self._links, self._command = links, command
        self._ancestor = Ancestor() if command is node_command else None
        self.nodes = {name: self._node(name) for name in job.nodes}
        self.progress = Progress([self.nodes[n] for n in job.servers], operator, logbook, changed)
        self._drill = Drill(
            job, folder, logbook, self.nodes, links, operator, self.progress, changed
        )
        self._step_times = StepTimesOfARun(logbook.step_times)
        self._is_drill_over = False
        self.is_over = is_over  # and no node has anything to make again

    async def until_saved(self, steps: int) -> None:
        await self.changed.until(lambda: self.progress.saved >= steps)

    async def finish(self) -> None:
        """Returns when the final snapshot is complete and every node has caught up with it."""
        await self.changed.until(lambda: self.is_over or self._has_settled())
        self._note_step_times()
        if self.job.disks.history_mib and not self.is_over:
            with contextlib.suppress(TimeoutError):  # which costs only room on the disk
                await asyncio.wait_for(self._until_pruned(), _START_S)
            await self.changed.until(self._has_settled)
        self.is_over = self.logbook.is_over = True

    async def _until_pruned(self) -> None:
        """The hospitals have waived their last steps just now, as they ended."""
        if statuses := list(filter(None, (await self.operator.survey()).values())):
            newest = max(statuses, key=lambda status: status.position)
            await self.until_deleted(newest.to_be_pruned, newest)

    async def until_deleted(self, oldest: int, status: Status) -> None:
        """Until no server that is still in the run has the history before that version."""
        servers = [name for name in self.job.servers if name not in status.retired]
        kept = KeptHistory(oldest, frozenset(status.spared))
        living = [self.folder.state(name) for name in servers if not self.nodes[name].is_gone]
        while any(_has_pruned_sums(kept, state) for state in living):
            await asyncio.sleep(LOOK_S)

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        stretch = Stretch(time_of_day_s(), time_of_day_s())
        self.logbook.stretches.append(stretch)
        self.logbook.save(self.folder)
        self._links.start_relays()
        work = [
            *map(self._keep_going, self.nodes.values()),
            self.progress.run(),
            self._run_drill(),
            self._keep_logbook(stretch),
            self._links.watch_relays(),
            self._start_new_nodes(),
            self._note_pauses(),
            self._note_rests(),
            self._stop_if_beyond_repair(),
            room.keep_watching(self.folder.root),
        ]
        try:
            variables, ancestor = variables_of(self.logbook), self._ancestor
            forking = ancestor and ancestor.running(self.folder.root, variables)
            async with forking or contextlib.nullcontext(), asyncio.TaskGroup() as group:
                tasks = [group.create_task(each) for each in work]
                yield
                await stop(*tasks)
        except BaseExceptionGroup as errors:
            raise first_cause(errors) from None
        finally:
            stretch.end = time_of_day_s()
            self.logbook.save(self.folder)

    def awaited(self) -> Iterator[str]:
        """The hospitals and trunk servers that are still in the run, and not yet done with it."""
        newest = self.progress.newest
        job = grown(self.job, newest) if newest else self.job
        for name in (*job.hospitals, *job.servers):
            node = self.nodes.get(name)
            if node is None or not (node.is_done or node.is_gone or self._is_settled(node)):
                yield name

    def _is_settled(self, node: NodeProcess) -> bool:
        """It is retired, or a server that holds all it should and has heard every late order."""
        newest, status = self.progress.newest, self.progress.status_of(node)
        if newest is None or node.name in newest.retired:
            return newest is not None
        if status is None or newest.roster.stage_of(node.name) != "serving":
            return False
        outlook = (status.retired, status.roster, status.pruned)
        return status.settled and outlook == (newest.retired, newest.roster, newest.pruned)

    def _has_settled(self) -> bool:
        return (
            self._is_drill_over and self.logbook.completed is not None and not any(self.awaited())
        )

    async def _keep_going(self, node: NodeProcess) -> NoReturn:
        """A node may fail before it hears that it is retired, as one does whose scans are gone."""
        while True:
            try:
                await node.run()
            except (BadInputError, FatalError):
                if not await self._is_retired(node.name):
                    raise
                node.vanish()
                self.changed.notify()

    async def _is_retired(self, node: str) -> bool:
        status = self.progress.newest
        # A new run has retired nobody, and a server's failure may be that of all who could say.
        if node in self.job.hospitals and (status or len(self.logbook.stretches) > 1):
            with contextlib.suppress(TimeoutError):
                status = await asyncio.wait_for(self.operator.newest(), _START_S)
        return status is not None and node in status.retired

    async def _run_drill(self) -> None:
        await self._drill.run()
        self._is_drill_over = True
        self.changed.notify()

    async def _start_new_nodes(self) -> None:
        """Those that an operator lets in."""

        def has_grown(status: Status | None) -> bool:
            return status is not None and grown(self.job, status) != self.job

        async with asyncio.TaskGroup() as group:
            while True:
                await self.changed.until(lambda: has_grown(self.progress.newest))
                status = await self.operator.until(has_grown)
                self.job = grown(self.job, status)
                set_up(self.job, status, self.folder, self.logbook, self._links)
                for name in [name for name in self.job.nodes if name not in self.nodes]:
                    self.nodes[name] = node = self._node(name)
                    group.create_task(self._keep_going(node))
                    if name in self.job.servers:
                        group.create_task(self.progress.watch(node))

    def _node(self, name: str) -> NodeProcess:
        cores, command = cores_for(name, self.job), self._command
        ancestor = self._ancestor if name in self.job.hospitals else None
        return NodeProcess(name, self.folder, self.logbook, command, self.changed, cores, ancestor)

    async def _stop_if_beyond_repair(self) -> None:
        """A node would wait for `splitledger recover`, but whoever called us may be a script."""
        before: set[tuple[str, str]] = set()
        lost_looks = 0  # in a row, at which every server lacked the log
        while True:
            await asyncio.sleep(_RECOVERY_NOTICE_S)
            living = (name for name, node in self.nodes.items() if node.pid and not node.is_paused)
            said = {(name, waiting_for(self.folder.state(name))) for name in living}
            lacking = {name for name, words in said if AWAITED_LOG in words}
            is_lost = all(name in lacking or self.nodes[name].is_gone for name in self.job.servers)
            lost_looks = lost_looks + 1 if is_lost else 0
            for name, words in sorted(said & before):
                if AWAITED_RECOVERY in words or (name in lacking and lost_looks >= _LOST_LOOKS):
                    raise FatalError(
                        f"More disks were lost than the run can survive by itself: {name} waits "
                        f"for {words}. Run that command with the folder {self.folder.root}, and "
                        "then `splitledger run` again."
                    )
            before = said

    async def with_the_core(self, work: Coroutine[Any, Any, T]) -> T:
        """Runs the trunk servers and the members alone, until this work is done."""
        self._links.start_relays()
        core = (
            self._keep_going(self.nodes[name]) for name in (*self.job.servers, *self.job.members)
        )

        async def keep_running() -> NoReturn:
            await every([*core, self._links.watch_relays()])
            raise AssertionError("the relays are watched for ever")

        return await race(keep_running(), work)

    async def carry_out(self, order: Coroutine[Any, Any, None], words: str) -> None:
        try:
            await self.with_the_core(asyncio.wait_for(order, _START_S))
        except TimeoutError:
            raise FatalError(
                f"The trunk servers did not {words} within {_START_S:g} s. Their logs in "
                f"{self.folder.log('trunk-0').parent} say why. You can run the command again."
            ) from None

    async def recover(self, without: list[str], loss_after: int | None) -> Status | None:
        status = await self.with_the_core(
            recover_ledger(self.folder, without, _START_S, loss_after)
        )
        self.logbook.seen = None
        self.logbook.save(self.folder)
        return status

    async def _note_pauses(self) -> None:
        """So that the report does not take a pause for a gap at a healthy hospital."""

        def is_paused() -> bool:
            return self.progress.newest is not None and self.progress.newest.paused

        while True:
            await self.changed.until(is_paused)
            with self.logbook.outage(EVERY_NODE, restarts=False):
                await self.changed.until(lambda: not is_paused())

    async def _note_rests(self) -> None:
        """Likewise for the time that a hospital spends outside its hours."""
        outages: dict[str, contextlib.ExitStack] = {}

        def resting() -> set[str]:
            limits = self.progress.newest.limits if self.progress.newest else {}
            return {*rests_of(limits, limits)}

        while await self.changed.until(lambda: resting() != outages.keys()):
            for name in resting() - outages.keys():
                outages[name] = contextlib.ExitStack()
                outages[name].enter_context(self.logbook.outage(name, False, is_rest=True))
            for name in outages.keys() - resting():
                outages.pop(name).close()

    def _note_step_times(self) -> None:
        for name in self.job.servers:
            if (node := self.nodes.get(name)) and (status := self.progress.status_of(node)):
                self._step_times.note(name, status.whole_times)

    def _roll(self) -> Roll:
        sites = [node for name, node in self.nodes.items() if name in self.job.hospitals]
        present = tuple(site.name for site in sites if site.pid and not site.is_paused)
        return Roll(present, tuple(site.name for site in sites if site.name not in present))

    async def _keep_logbook(self, stretch: Stretch) -> None:
        """Saves as it goes, so that little is forgotten if the launcher is killed."""
        while True:
            await asyncio.sleep(SAVED_EVERY_S)
            for place, node in enumerate(self.nodes.values()):
                node.measure(is_thorough=(int(now_s()) + place) % _THOROUGH_EVERY_S == 0)
            stretch.end = time_of_day_s()
            self._note_step_times()
            try:
                self.logbook.save(self.folder)
                if self.job.retire_after_s:
                    write_roll(self.folder.launcher, self._roll())
            except OSError as error:
                log.warning("cannot write to %s: %s", self.folder.launcher, error.strerror)
