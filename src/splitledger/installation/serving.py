"""`splitledger serve`: keeps this node's copy of the queue fresh, and runs what that calls for.

Each role reads from the queue its *duties*, and has a child process for each:

    ledger member  the job that has the ledger
    hospital       the running job, if it has approved it; and a finished job whose model it lacks
    trunk server   the job that has the ledger; and closed jobs, when somebody asks for one or the
                   server lacks its replicas

A child that a signal ends is started again. One that keeps stopping with an error is reported as
failing, and is still tried again now and then, since a person may have mended it.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, Literal, NamedTuple

from splitledger.concurrency import Waits, now_s, race, stop
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.timing import FAILING_APART_S, HEALTHY_AFTER_S, LOOK_S, QUEUE_LOOK_S
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.installation import code, consent
from splitledger.installation.children import Exit, run_command
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.desk import Desk
from splitledger.installation.folders import (
    done_path,
    empty_state,
    folder_of,
    inherit,
    lay_out,
    policy_of,
)
from splitledger.installation.steward import keep_jobs_going
from splitledger.protocol.notices import MOST_WORDS, ServerReport, SiteReport
from splitledger.protocol.queue import Queued
from splitledger.storage.files import exclusive
from splitledger.transport.door import Door
from splitledger.transport.upkeep import keep_up

log = logging.getLogger(__name__)

_ERRORS, _SIGNALS = 2, 10  # so many ends of that kind in a row are a failure
_TURN_S = 3600.0
_MOST_OPENED = 2  # closed jobs at once, or any caller could fill a server's memory with them


class Duty(NamedTuple):
    run: str
    attempt: int
    is_closed: bool = False


async def serve(node_file: Path, options: list[str], metrics_file: Path | None) -> None:
    """`options` are for every child."""
    copy = Copy(node_file)
    with exclusive(copy.kit.queue), contextlib.ExitStack() as stack:
        kind = {"hospital": _Site, "trunk": _Server, "ledger": _Node}[role_of(copy.config.name)]
        node = kind(copy, options, metrics_file)
        stack.enter_context(node.contacts)
        await node.run()


def _one_of(lacking: list[Queued]) -> list[Queued]:
    """They take turns, so that one whose replicas are lost for good holds up no other."""
    return [lacking[int(now_s() / _TURN_S) % len(lacking)]] if lacking else []


class _Node:
    """A ledger member, and what the other roles share with it."""

    def __init__(self, copy: Copy, options: list[str], metrics_file: Path | None) -> None:
        self._copy, self._name = copy, copy.config.name
        self._options, self._metrics_file = options, metrics_file
        self._children: dict[Duty, asyncio.Task[None]] = {}
        self._configs: dict[str, NodeConfig] = {}  # of each job, as last laid out
        self._given_up: set[Duty] = set()
        self._emptied: set[str] = set()  # the jobs that are removed
        self._told: dict[str, str] = {}  # the last thing that was logged of each matter
        self._waits = Waits()
        self.contacts = self._make_contacts()

    def _make_contacts(self) -> Contacts:
        return Contacts(self._copy, self._copy.config.queue_egress_path)

    async def run(self, *more: Coroutine[Any, Any, None]) -> None:
        contacts = self.contacts

        async def once_compared() -> None:
            with contextlib.suppress(OSError):
                await contacts.compare_with_all()  # or it might start a job that is long over
            await self._work()

        through = contacts.revoked if role_of(self._name) == "hospital" else None
        try:
            await race(once_compared(), keep_up(contacts.network, self._waits, through), *more)
        finally:
            await stop(*self._children.values())

    async def _work(self, *more: Coroutine[Any, Any, None]) -> None:
        await race(self.contacts.keep_comparing(), self._keep(self._see_to_duties), *more)

    async def _keep(
        self, chore: Callable[[], Awaitable[None]], apart_s: float = QUEUE_LOOK_S
    ) -> None:
        """Does it again and again, whatever becomes of the disk or the node file meanwhile."""
        while True:
            try:
                await chore()
            except Exception as error:
                if not (isinstance(error, OSError | BadInputError) or is_passing(error)):
                    raise
                self._tell(chore.__name__, f"waits for an error to pass: {error}")
            await asyncio.sleep(apart_s)

    def _tell(self, matter: str, words: str) -> None:
        if self._told.get(matter) != words:
            self._told[matter] = words
            log.info("%s", words)

    def _duties(self) -> list[Duty]:
        job = self._copy.queue.open
        return [Duty(job.run, job.attempt)] if job else []

    async def _see_to_duties(self) -> None:
        self._copy.read_again()
        queue, waiting = self._copy.queue, self._waits.describe()
        if waiting or "servers" in self._told:
            self._tell("servers", f"waiting for {waiting}" if waiting else "no longer waiting")
        for job in queue.jobs:
            why = f", as {job.failure}" if job.failure else ""
            self._tell(job.run, f"job {job.name} ({job.run}) is {queue.state_of(job)}{why}")
        duties = [duty for duty in self._duties() if duty not in self._given_up]
        for duty, child in list(self._children.items()):
            if duty not in duties or child.done():
                del self._children[duty]
                if child.done():
                    child.result()
                    return  # as its end may have changed the duties
                await stop(child)
        for duty in duties:
            if duty not in self._children:
                self._children[duty] = asyncio.create_task(self._do(duty))
        for job in queue.jobs:  # whose child, if it had one, is gone by now
            if (
                job.is_removed
                and role_of(self._name) != "hospital"
                and job.run not in self._emptied
            ):
                await asyncio.to_thread(empty_state, lay_out(self._copy, job))
                self._emptied.add(job.run)

    def _job(self, duty: Duty) -> Queued:
        return self._copy.queue.by_run[duty.run]

    def _lacks(self, job: Queued) -> bool:
        """Whether the node has yet to get all that it should of a job that has ended."""
        if job.run not in self._configs:
            self._configs[job.run] = lay_out(self._copy, job)
        return not done_path(self._configs[job.run], job).exists()

    async def _do(self, duty: Duty) -> None:
        errors = signals = 0

        async def until_healthy() -> Exit:
            nonlocal errors, signals
            await asyncio.sleep(HEALTHY_AFTER_S)
            errors = signals = 0
            await self._report(duty, "")
            return await asyncio.Future()

        while True:
            status, error = await race(self._run_once(duty), until_healthy())
            if status == 0 or "has been retired" in error:
                await self._finish(duty, is_retired=status != 0)
                return
            errors, signals = errors + (status > 0), signals + (status < 0)
            if is_failing := errors >= _ERRORS or signals >= _SIGNALS:
                log.warning("job %s fails here: %s", self._job(duty).name, error)
                await self._report(duty, error)
                if self._job(duty).is_over and role_of(self._name) != "ledger":
                    self._given_up.add(duty)
                    return
            await asyncio.sleep(FAILING_APART_S if is_failing else LOOK_S)

    async def _run_once(self, duty: Duty) -> Exit:
        try:
            while not (config := await self._prepare(self._job(duty))):
                await asyncio.sleep(2 * LOOK_S)
        except BadInputError as error:
            return Exit(2, str(error))
        node_file = folder_of(self._copy, job := self._job(duty)).node_file(self._name)
        self._configs[job.run] = config
        arguments = node_file if job.plan else self._copy.node_file, *self._arguments(duty)
        return await run_command(role_of(self._name), *arguments, *self._options)

    async def _prepare(self, job: Queued) -> NodeConfig | None:
        """None while something has yet to come from another node."""
        config = lay_out(self._copy, job)
        if job.plan is None or role_of(self._name) == "ledger":
            return config
        folder, heir = folder_of(self._copy, job).code, Credentials(Path(config.credentials))
        if not await self.contacts.fetch_code(job.plan, folder):
            self._tell("needs", f"waits for a trunk server with the code of job {job.name}")
            return None
        await asyncio.to_thread(code.require_as_offered, job.plan, folder)
        if job.plan.start and not await inherit(self._copy, job.plan.start, heir):
            self._tell("needs", f"waits for its part of the snapshot that {job.name} needs")
            return None
        return config

    def _arguments(self, duty: Duty) -> list[object]:
        return []

    async def _report(self, duty: Duty, error: str) -> None:
        """Nobody waits for a member's word."""

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        self._given_up.add(duty)

    async def _fetch_code(self) -> None:
        """Before it is needed: a site reviews it, and a server hands it on."""
        is_server = role_of(self._name) == "trunk"
        for job in self._copy.queue.jobs:
            if job.plan and (is_server or (self._name in job.job.hospitals and not job.is_over)):
                try:
                    code.require_well_formed(job.plan)
                except BadInputError as error:
                    self._tell(f"code of {job.run}", str(error))
                    continue
                await self.contacts.fetch_code(job.plan, folder_of(self._copy, job).code)


class _Site(_Node):
    async def _work(self, *more: Coroutine[Any, Any, None]) -> None:
        await super()._work(self._keep(self._fetch_code, 2 * LOOK_S), self._keep(self._answer))

    def _duties(self) -> list[Duty]:
        queue, name = self._copy.queue, self._name
        jobs = [job for job in queue.jobs if job.takes_part(name) and name in job.hospitals]
        running = [job for job in jobs if job is queue.running and not job.site_is(name, "done")]
        needed = {job.plan.start.run for job in running if job.plan and job.plan.start}
        whole = (job for job in reversed(jobs) if job.has_final_snapshot and not job.is_removed)
        left = [job for job in whole if Duty(job.run, job.attempt) not in self._given_up]
        lacking = sorted(filter(self._lacks, left), key=lambda job: job.run not in needed)
        return [Duty(job.run, job.attempt) for job in [*running, *lacking[:1]]]

    def _arguments(self, duty: Duty) -> list[object]:
        is_measured = self._metrics_file and not self._job(duty).is_over
        return ["--metrics-file", self._metrics_file] if is_measured else []

    async def _report(self, duty: Duty, error: str) -> None:
        """The error itself may name a study, and stays here."""
        if error or self._job(duty).site_is(self._name, "failing"):
            await self._say(duty, "failing" if error else "running")

    async def _say(self, duty: Duty, says: Literal["running", "failing", "done"]) -> None:
        job = self._job(duty)
        if not (job.is_over or job.site_is(self._name, says)):
            turn = job.sites[self._name].turn + 1 if self._name in job.sites else 0
            await self.contacts.say(SiteReport(job.run, job.attempt, turn, says))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        if is_retired:
            self._given_up.add(duty)
            return
        config = self._configs[duty.run]
        done_path(config, self._job(duty)).touch()
        # The alliance's table of evaluations is in the job's log, which the next job closes.
        while config.policy and config.policy.share_evaluation and not self._job(duty).is_over:
            folder = Path(config.job).parent
            if not (await run_command("evaluate", folder, is_quiet=True)).status:
                break
            await asyncio.sleep(10 * LOOK_S)
        await self._say(duty, "done")

    async def _answer(self) -> None:
        """One job at a time, as each answer bears on the privacy that is left for the next."""
        for job in self._copy.queue.jobs:
            if self._name not in job.unanswered or job.is_over:
                continue
            words = f"job {job.name} waits for this site's answer: see `splitledger jobs`"
            try:
                if found := consent.automatic_answer(self._copy, job, policy_of(self._copy)):
                    log.info("has %s job %s by its policy: %s", found[0].says, job.name, found[1])
                    await self.contacts.say(found[0])
                    return
            except BadInputError as error:
                words = str(error)
            self._tell(f"answer to {job.run}", words)


class _Server(_Node):
    def _make_contacts(self) -> Contacts:
        config, self._inboxes = self._copy.config, f"@splitledger-{secrets.token_hex(8)}-"
        self._asked_for: list[str] = []  # closed jobs, the latest last
        self._desk = Desk(self._copy)
        self._copy.credentials.require_valid(config.name)
        door = Door(self._copy.credentials, config.servers, config.listen, self._inbox, self._open)
        return Contacts(self._copy, config.queue_egress_path, door)

    async def run(self, *more: Coroutine[Any, Any, None]) -> None:
        await super().run(self.contacts.network.serve(self._desk.answer))

    async def _work(self, *more: Coroutine[Any, Any, None]) -> None:
        async def keep_going() -> None:
            await keep_jobs_going(self._copy, self.contacts, self._desk.saved)

        await super()._work(self._keep(self._fetch_code, 2 * LOOK_S), self._keep(keep_going))

    def _inbox(self, label: str) -> str:
        return f"{self._inboxes}{label}"

    def _open(self, label: str) -> bool:
        """Somebody has asked for a job that has no process here. Returns whether one is coming."""
        job = self._copy.queue.by_run.get(label or self._copy.config.run)
        if not (job and job in self._closed()):
            return False
        self._asked_for = [*(run for run in self._asked_for if run != job.run), job.run]
        self._asked_for = self._asked_for[-_MOST_OPENED:]
        return True

    def _is_in(self, job: Queued) -> bool:
        """A server that was added to the first job is in no job file."""
        return job.plan is None or self._name in job.job.servers

    def _closed(self) -> list[Queued]:
        queue = self._copy.queue
        ended = (job for job in queue.jobs if job.ended and not job.is_removed)
        ended = (job for job in ended if job is not queue.open)
        tried = (job for job in ended if Duty(job.run, job.attempt, True) not in self._given_up)
        return list(filter(self._is_in, tried))

    def _duties(self) -> list[Duty]:
        closed, queue = self._closed(), self._copy.queue
        lacking = list(filter(self._lacks, reversed(closed)))
        wanted = [job for job in closed if job.run in self._asked_for or job in _one_of(lacking)]
        duties = [Duty(job.run, job.attempt, is_closed=True) for job in wanted]
        return [*(super()._duties() if queue.open and self._is_in(queue.open) else []), *duties]

    def _arguments(self, duty: Duty) -> list[object]:
        job = self._job(duty)
        closing = ["--closed-at", job.ended.position] if duty.is_closed and job.ended else []
        return ["--listen", self._inbox(job.label), *closing]

    async def _report(self, duty: Duty, error: str) -> None:
        job, error = self._job(duty), error[:MOST_WORDS]
        if not job.is_over and error != job.server_errors.get(self._name, ""):
            turn = job.servers[self._name].turn + 1 if self._name in job.servers else 0
            await self.contacts.say(ServerReport(job.run, job.attempt, turn, error))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        if is_retired or not duty.is_closed:  # or it is drained
            self._given_up |= {duty, duty._replace(is_closed=True)}
        else:
            done_path(self._configs[duty.run], self._job(duty)).touch()
            self._asked_for = [run for run in self._asked_for if run != duty.run]
