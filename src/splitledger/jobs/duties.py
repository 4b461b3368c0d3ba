"""Keeps a child process for each *duty* that follows from a node's copy of the queue.

A child that a signal ends is started again. One that keeps stopping with an error is reported as
failing, and is still tried again now and then, since a person may have mended it.
"""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, NamedTuple

from splitledger.config.node import role_of
from splitledger.config.timing import (
    ENDED_SCRUB_S,
    FAILED_APART_S,
    FAILING_APART_S,
    HEALTHY_AFTER_S,
    LOOK_S,
    QUEUE_LOOK_S,
    REFILL_AFTER_S,
    REFILL_TURN_S,
    REST_TICK_S,
)
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.jobs import code, keeping, removal
from splitledger.jobs.children import run_command
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out, node_file_of, state_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import Inheritance
from splitledger.protocol.queue import Queued
from splitledger.storage.ownership import has_an_unknown_owner
from splitledger.system.concurrency import Waits, now_s, race, stop
from splitledger.system.outcomes import Flag, Notes, Outcome, outcome_of
from splitledger.transport.renewals import keep_renewing
from splitledger.transport.resting import doze, stir
from splitledger.transport.upkeep import keep_up

log = logging.getLogger(__name__)

Work = Coroutine[Any, Any, None]

_ERRORS, _SIGNALS = 2, 10  # so many ends of that kind in a row are a failure


class Duty(NamedTuple):
    run: str
    attempt: int
    is_closed: bool = False
    is_unfinished: bool = False  # so a hospital has no model to make, and only keeps what it has
    basis: object = None  # all else on which its process depends, so that a change starts another
    only_rebuilds: bool = False  # a hospital's snapshots of an unfinished job

    @property
    def stamp(self) -> object:
        """What a node has checked, when it notes that a job is whole."""
        return self.run, self.attempt, self.is_closed, self.is_unfinished, self.basis


class Running(NamedTuple):
    began_s: float
    notes: Notes


class Node:
    """The part of `serve` that starts and watches the jobs' processes."""

    def __init__(self, copy: QueueReplica, contacts: Contacts, log_format: str) -> None:
        self._copy, self._contacts, self._log_format = copy, contacts, log_format
        self._name, self._role = copy.config.name, role_of(copy.config.name)
        self._children: dict[Duty, asyncio.Task[None]] = {}
        self._given_up: set[Duty] = set()
        self._failed_s: dict[str, float] = {}  # when, of the jobs that have ended
        self._emptied_s: dict[str, float] = {}  # when last, of the jobs that are removed
        self._leftovers: dict[str, Path] = {}  # the folders of those that may not be emptied
        self._told: dict[str, str] = {}  # the last thing that was logged of each matter
        self._waits = Waits()
        self._lacking: dict[str, float] = {}  # by run: how long its next turn at refilling is
        self._turn = "", -math.inf, 0  # whose it is, since when, and its replicas at the start
        self._with_code: set[str] = set()  # the runs whose code was here at the last look
        self._with_false_code: set[str] = set()  # and those whose code is not worth fetching again
        self._scrubbed_s: dict[Duty, float] = {}
        self._states: dict[str, Path] = {}  # by run, as to lay a job out takes time
        self._glances: dict[str, list[int]] = {}  # the last at each of those folders
        self._sizes: dict[str, tuple[int, float]] = {}  # their bytes, and when to count them again
        self._begun = "", -math.inf  # the last job to run here, and since when
        self._read_to = copy.count, copy.chain  # the queue, at the last look
        self._running: dict[Duty, Running] = {}

    async def run(self, *beside: Work) -> None:
        contacts = self._contacts

        async def once_started() -> None:
            if self._role != "hospital":  # it takes others' notices, so it must know whom to shun
                await contacts.network.swap_lists_with_all()
            await self._start_up()
            await race(*map(self._keep_doing, self._chores()))

        through = contacts.revoked if self._role == "hospital" else None
        renewing = keep_renewing(contacts.network, self._copy.credentials, contacts.renewal)
        beside += renewing, self._keep_doing(self._stir_while_busy)
        try:
            with self._waits.on(self._describe_repairs), self._waits.on(self._describe_leftovers):
                await race(once_started(), keep_up(contacts.network, self._waits, through), *beside)
        finally:
            await stop(*self._children.values())

    # What a hospital and a trunk server do differently.

    async def _start_up(self) -> None:
        """Brings the copy up to date, or the node might start a job that is long over."""

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        return [self._see_to_duties, self._tell_of_jobs, self._fetch_code, self._scrub]

    def _duties(self) -> list[Duty]:
        raise NotImplementedError

    def _kept(self) -> list[Queued]:
        """The jobs that are not running, and of which this node should hold its part."""
        raise NotImplementedError

    def _keeping(self, job: Queued) -> Duty:
        """The duty by which this node makes sure of such a job."""
        return Duty(job.run, job.attempt)

    def _wants_code_of(self, job: Queued) -> bool:
        """Before it is needed: a site reviews it, and a server hands it on."""
        raise NotImplementedError

    async def _inherit(self, duty: Duty, start: Inheritance, heir: Credentials) -> str:
        """Gives a job the weights that it starts from. Returns what has yet to come, if any."""
        raise NotImplementedError

    def _arguments(self, duty: Duty) -> list[object]:
        return []

    async def _report(self, duty: Duty, error: str) -> None:
        """Tells the queue that the job keeps stopping here, or that it no longer does."""

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        self._given_up.add(duty)

    # What all do alike.

    async def _keep_doing(self, chore: Callable[[], Awaitable[None]]) -> None:
        """Whatever becomes of the disk or the node file meanwhile."""
        while True:
            try:
                await chore()
            except Exception as error:
                if not (isinstance(error, OSError | BadInputError) or is_passing(error)):
                    raise
                self._tell(chore.__name__, f"waits for a temporary error to pass: {error}")
            await doze(QUEUE_LOOK_S)

    async def _stir_while_busy(self) -> None:
        """It rests only while the queue stands still, and it neither runs nor awaits a job."""
        copy = self._copy
        while True:
            chain = copy.chain
            has_news = await copy.changed.until(lambda: copy.chain != chain, REST_TICK_S)  # noqa: B023
            has_work = copy.queue.open or copy.queue.in_line or self._children
            if has_news or has_work or self._waits.describe(at_once=True):
                stir()

    def _tell(self, matter: str, words: str) -> None:
        if self._told.get(matter) != words:
            self._told[matter] = words
            log.info("%s", words)

    async def _tell_of_jobs(self) -> None:
        queue, waiting = self._copy.queue, self._waits.describe()
        if waiting or "servers" in self._told:
            self._tell("servers", f"waiting for {waiting}" if waiting else "no longer waiting")
        for job in queue.jobs:
            why = f", as {job.failure}" if job.failure else ""
            self._tell(job.run, f"job {job.name} ({job.run}) is {queue.state_of(job)}{why}")

    async def _see_to_duties(self) -> None:
        self._copy.read_again()
        self._forget_a_lost_time()
        jobs, duties = self._copy.queue.jobs, self._duties()
        duties = [duty for duty in duties if duty not in self._given_up]
        for duty, child in list(self._children.items()):
            if child.done():
                del self._children[duty]
                child.result()
                return  # as its end may have changed the duties
            if duty not in duties:
                await stop(self._children.pop(duty))
        for duty in duties:
            if duty not in self._children:
                self._children[duty] = asyncio.create_task(self._do(duty))
        await self._delete_removed(jobs)  # whose children, if they had any, are gone by now

    def _forget_a_lost_time(self) -> None:
        """The servers may have been restored. What this node knew of each job may then be false."""
        (count, chain), copy = self._read_to, self._copy
        if copy.queue.chains[count : count + 1] != [chain]:
            for known in self._given_up, self._failed_s, self._contacts.saved:
                known.clear()
            for duty in (each for each in self._scrubbed_s if each.is_unfinished):
                self._lacking.setdefault(duty.run, REFILL_TURN_S)  # its history may be of that time
        self._read_to = copy.count, copy.chain

    async def _delete_removed(self, jobs: list[Queued]) -> None:
        """A job whose folder is damaged or unreadable must not keep the others on the disk."""
        errors = []
        for job in jobs:
            is_due = now_s() > self._emptied_s.get(job.run, -math.inf) + FAILING_APART_S
            if job.is_removed and self._role != "hospital" and is_due:  # a disk may come back
                try:
                    await asyncio.to_thread(removal.at_a_server, self._copy, job)
                    state = state_of(self._copy, job)
                    if await asyncio.to_thread(has_an_unknown_owner, state):
                        self._leftovers[job.name] = state
                    else:
                        self._leftovers.pop(job.name, None)
                    self._emptied_s[job.run] = now_s()
                except OSError as error:
                    errors.append(error)
        if errors:
            raise errors[0]

    def _describe_leftovers(self) -> str:
        """The folder may be a wrong disk, with the only copy of another run's model."""
        return "; ".join(
            f"a person to delete the files of the removed job {name} in {state}, which are too "
            "damaged to show whose they are"
            for name, state in self._leftovers.items()
        )

    def _job(self, duty: Duty) -> Queued:
        return self._copy.job(duty.run)

    def _is_failing(self, run: str) -> bool:
        """Of a job that has ended. Nobody is likely to mend it, so it is seldom tried."""
        return now_s() < self._failed_s.get(run, -math.inf) + FAILED_APART_S

    def _state_of(self, job: Queued) -> Path:
        return Path(lay_out(self._copy, job).state)

    async def _do(self, duty: Duty) -> None:
        errors = signals = 0

        async def until_healthy() -> Outcome:
            nonlocal errors, signals
            saved = self._contacts.saved.get(duty.run, 0)
            await asyncio.sleep(HEALTHY_AFTER_S)
            # An error may be slow to come, so only a saved step counts, unless none can be saved.
            while self._contacts.saved.get(duty.run, 0) <= saved and not self._is_resting(duty):
                await asyncio.sleep(LOOK_S)
            errors = signals = 0
            with contextlib.suppress(OSError):
                await self._report(duty, "")
            return await asyncio.Future()

        while True:
            outcome = await race(self._run_once(duty), until_healthy())
            status, error = outcome.status, outcome.words
            if outcome.kind in ("done", "retired"):
                await self._finish(duty, is_retired=outcome.kind == "retired")
                return
            errors, signals = errors + (status > 0), signals + (status < 0)
            is_lost = duty.is_closed and outcome.kind == "lost start"
            if is_failing := is_lost or errors >= _ERRORS or signals >= _SIGNALS:
                log.warning("job %s fails here: %s", self._job(duty).name, error)
                await self._report(duty, error)
                if duty.is_closed or self._job(duty).is_over:
                    self._failed_s[duty.run] = now_s()
            await asyncio.sleep(FAILING_APART_S if is_failing else LOOK_S)

    def _is_resting(self, duty: Duty) -> bool:
        """Says whether its process would work if the job were not paused."""
        return duty in self._running and self._running[duty].notes.has(Flag.RESTING)

    async def _run_once(self, duty: Duty) -> Outcome:
        try:
            await self._until_prepared(duty)
        except BadInputError as error:
            if is_passing(error):
                raise
            return outcome_of(error, 2, str(error))
        return await self._run_process(duty)

    async def _until_prepared(self, duty: Duty) -> None:
        awaited = ""
        with self._waits.on(lambda: awaited):
            while awaited := self._awaited_certificate() or await self._prepare(duty):
                await asyncio.sleep(2 * LOOK_S)

    def _awaited_certificate(self) -> str:
        """A process would stop at once, and that would fail the job as soon as it is renewed."""
        trust = self._contacts.network.trust
        return (trust.own.has_expired and trust.certificate_obstacle) or ""

    async def _run_process(self, duty: Duty) -> Outcome:
        node_file = node_file_of(self._copy, self._job(duty))
        options = "--log-format", self._log_format, *self._arguments(duty)
        with Notes() as notes:
            self._running[duty] = Running(now_s(), notes)
            notes.callback(self._running.pop, duty)
            return await run_command(self._role, node_file, *options, notes=notes)

    def _describe_repairs(self) -> str:
        unsure = (job for job in self._kept() if not self._is_whole(self._keeping(job)))
        names = ", ".join(job.name for job in unsure)
        return names and f"its share of these jobs to be checked and repaired: {names}"

    def _is_whole(self, duty: Duty) -> bool:
        """Whether this node has checked the job since it started, and lacks nothing of it."""
        return duty.run not in self._lacking and self._scrubbed_s.get(duty, -math.inf) > -math.inf

    async def _fetch_code(self) -> None:
        for job in filter(self._wants_code_of, self._copy.queue.jobs):
            try:
                if job.run not in self._with_false_code:
                    code.require_well_formed(job.plan)
                    if not code.is_here(job.plan, folder := folder_of(self._copy, job).code):
                        self._with_code.discard(job.run)
                    if await self._contacts.fetch_code(job.plan, folder):
                        self._with_code.add(job.run)
            except BadInputError as error:
                if isinstance(error, code.FalseDigestError):
                    self._with_false_code.add(job.run)
                self._tell(f"code of {job.run}", str(error))
        await asyncio.sleep(LOOK_S)

    async def _prepare(self, duty: Duty) -> str:
        """Returns what has yet to come from another node, if anything."""
        job = self._job(duty)
        config, plan = lay_out(self._copy, job), job.plan
        if job.is_open and job.run != self._begun[0]:
            self._begun = job.run, now_s()
        folder, heir = folder_of(self._copy, job).code, Credentials(Path(config.credentials))
        if not await self._contacts.fetch_code(plan, folder):
            return f"a trunk server that has the code of job {job.name}"
        await asyncio.to_thread(code.require_as_offered, plan, folder)
        return await self._inherit(duty, plan.start, heir) if plan.start else ""

    async def _scrub(self) -> None:
        """Finds the jobs of which this node has lost something."""
        await asyncio.sleep(LOOK_S)  # for a job that has just begun to be started
        duties = map(self._keeping, self._kept())
        self._scrubbed_s = {duty: self._scrubbed_s.get(duty, -math.inf) for duty in duties}
        # In a random order, so that a job whose files cannot be read holds up no other.
        for duty, last_s in random.sample([*self._scrubbed_s.items()], len(self._scrubbed_s)):
            await self._notice_a_new_disk(duty)
            is_busy = any(each.run == duty.run for each in self._children)
            if not is_busy and now_s() > max(
                last_s + ENDED_SCRUB_S, self._begun[1] + REFILL_AFTER_S
            ):
                await self._check(duty)

    async def _notice_a_new_disk(self, duty: Duty) -> None:
        """A disk may be replaced or emptied under `serve`, and the next check may be a day away."""
        if self._is_whole(duty):
            if duty.run not in self._states:
                self._states[duty.run] = self._state_of(self._job(duty))
            before = self._glances[duty.run]
            now = await asyncio.to_thread(keeping.glance, self._states[duty.run])
            is_unchanged = now and now == before and await self._has_its_size(duty.run)
            has_just_noted = self._glances[duty.run] is not before
            if not (has_just_noted or is_unchanged):
                self._lacking.setdefault(duty.run, REFILL_TURN_S)

    async def _has_its_size(self, run: str) -> bool:
        """A job may have very many files, so counting them gets a small share of the time."""
        (size_bytes, due_s), began_s = self._sizes[run], now_s()
        if began_s < due_s:
            return True
        found_bytes = await asyncio.to_thread(keeping.stored_bytes, self._states[run])
        pause_s = max(REFILL_AFTER_S, 50 * len(self._sizes) * (now_s() - began_s))
        self._sizes[run] = self._sizes[run][0], now_s() + min(pause_s, FAILED_APART_S)
        return found_bytes == size_bytes

    async def _take_stock(self, run: str, state: Path) -> None:
        glance = await asyncio.to_thread(keeping.glance, state)
        size_bytes = await asyncio.to_thread(keeping.stored_bytes, state)
        self._glances[run], self._sizes[run] = glance, (size_bytes, -math.inf)

    async def _check(self, duty: Duty) -> None:
        state = self._state_of(self._job(duty))
        await self._take_stock(duty.run, state)
        if not await asyncio.to_thread(keeping.is_whole, state, duty.stamp):
            self._lacking.setdefault(duty.run, REFILL_TURN_S)
        self._scrubbed_s[duty] = now_s()

    def _can_refill(self, job: Queued) -> bool:
        return not self._is_failing(job.run)

    def _to_refill(self) -> list[Queued]:
        """One at a time. A turn is as long as the shortest that any of them is due.

        A job that is cut short is due twice as much, so each ends at last, and one that is beyond
        help holds up none. A job that has gained replicas keeps its turn.
        """
        sound = filter(self._can_refill, reversed(self._kept()))
        lacking = {job.run: job for job in sound if job.run in self._lacking}
        for start in (job.plan.start for job in self._copy.queue.open):
            if start and start.run in lacking:
                return [lacking[start.run]]
        run, since_s, had = self._turn
        due = min(filter(run.__ne__, lacking), key=self._lacking.__getitem__, default=None)
        turn_s = min(map(self._lacking.__getitem__, lacking), default=0.0)
        if due and (run not in lacking or now_s() > since_s + turn_s):
            if run not in lacking:
                run = due
            elif self._replicas_of(lacking[run]) <= had:
                self._lacking[run], run = max(self._lacking[run], 2 * turn_s), due
            self._turn = run, now_s(), self._replicas_of(lacking[run])
        return [lacking[run]] if lacking else []

    def _replicas_of(self, job: Queued) -> int:
        return keeping.count_replicas(state_of(self._copy, job))

    async def _note_whole(self, duty: Duty) -> None:
        """With the duty, since an old disk has a true note of a time when less was asked."""
        state = self._state_of(self._job(duty))
        await asyncio.to_thread(keeping.note_whole, state, duty.stamp)
        await self._take_stock(duty.run, state)
        self._lacking.pop(duty.run, None)
        self._scrubbed_s[duty] = now_s()
