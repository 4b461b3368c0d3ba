"""Which job the console shows, and what it says of the others.

Under `serve`, a console on an operator's kit reads the queue of jobs, and moves on to each job as
it begins. A job that has finished says nothing of the alliance, so it is shown as sound only while
a server confirms that no other job has begun.
"""

import asyncio
import contextlib
import logging
import math
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.console.terminal.status import some_of
from splitledger.console.web.overview import Notice, Overview
from splitledger.console.web.store import Store
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import RaftRole, Surroundings
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)

_ASK_EVERY_S = 2.0
_ASKED_OF_MEMBERS = 3  # servers
_SEEK_EVERY_S = 10.0  # while it is not known whether the servers keep a queue at all


class Following:
    def __init__(self, home: RunFolder) -> None:
        self.home = self.folder = home  # the one that was named, and that of the job shown
        self.beside: list[RunFolder] = []  # of the other running jobs, which have metrics too
        self._queue: Alliance | None = None  # None unless the servers are known to keep one
        self._is_answered = True
        self._asked_s = math.inf  # when the question was put that still awaits its answers
        self.serving: dict[str, bool] = {}  # with the next, how the nodes are, also between jobs
        self.surroundings: Surroundings | None = None
        self.machines: Machines | None = None

    async def run(self) -> None:
        if not self._may_have_a_queue():
            await asyncio.sleep(math.inf)
        while True:
            with self._reading_the_queue(), self._contacts() as (copy, contacts):
                while True:
                    await self._ask(copy, contacts)
                    await asyncio.sleep(_ASK_EVERY_S if copy.is_in_use else _SEEK_EVERY_S)
            await asyncio.sleep(_SEEK_EVERY_S)

    async def ask_once(self) -> None:
        if self._may_have_a_queue():
            with self._reading_the_queue(), self._contacts() as (copy, contacts):
                await self._ask(copy, contacts)

    def _may_have_a_queue(self) -> bool:
        credentials = Credentials(Path(self.home.node(OPERATOR).credentials))
        return not (self.home.is_on_one_machine or credentials.job)

    @contextlib.contextmanager
    def _reading_the_queue(self) -> Iterator[None]:
        try:
            yield
        except (OSError, BadInputError, FatalError) as error:
            log.warning("the console cannot read the queue of jobs: %s", error)
            self._is_answered, self.serving, self.surroundings = False, {}, None

    @contextlib.contextmanager
    def _contacts(self) -> Iterator[tuple[QueueReplica, Contacts]]:
        copy = QueueReplica(self.home.node_file(OPERATOR))
        with Contacts(copy, copy.config.answers_egress_path) as contacts:
            yield copy, contacts

    def notices(self, overview: Overview) -> Iterator[Notice]:
        if self._queue:
            yield from queue_notices(self._queue, overview, self._is_answered)
            if overview.is_over and self._is_answered and now_s() > self._asked_s + _ASK_EVERY_S:
                yield Notice(False, "A trunk server or the ledger is slow to answer", "")

    def has_ended_unfinished(self, run: str) -> bool:
        job = self._queue.by_run.get(run) if self._queue else None
        return bool(job and job.is_over and not job.has_final_snapshot)

    def has_ended(self, run: str, position: int) -> bool:
        """Whether that is all of a closed job's log, so no server need keep it open to be asked."""
        job = self._queue.by_run.get(run) if self._queue else None
        return bool(job and (job.is_removed or (job.is_over and position >= job.end)))

    async def _ask(self, copy: QueueReplica, contacts: Contacts) -> None:
        self._take(copy)
        # A server that keeps no queue logs each question about one.
        if copy.is_in_use or not await asyncio.to_thread(self._is_job_at_work):
            self._asked_s = now_s()
            self._is_answered = bool(answered := await contacts.compare_with_all())
            self._take(copy)
            if copy.is_in_use:
                self.serving = {name: name in answered for name in copy.servers}
                self.machines = copy.machines
                self.surroundings = await _members_seen_by(answered, contacts)
            self._asked_s = math.inf

    def _take(self, copy: QueueReplica) -> None:
        copy.read_again()
        self._queue = copy.queue if copy.is_in_use else None
        job = _shown_job(copy.queue)
        if (folder := folder_of(copy, job)).root.resolve() != self.folder.root.resolve():
            lay_out(copy, job)
            log.info("the console now shows job %s", job.name)
            self.folder = self.home if job.is_first else folder
        beside = {each.run: folder_of(copy, each) for each in copy.queue.open if each is not job}
        for run, folder in beside.items():
            if folder not in self.beside:
                lay_out(copy, copy.job(run))
        self.beside = list(beside.values())

    def _is_job_at_work(self) -> bool:
        with contextlib.suppress(sqlite3.Error, msgspec.DecodeError):
            stored = Store(self.folder.console).overview_json()
            overview = msgspec.json.decode(stored or b"", type=Overview)
            return not overview.is_over and any(each.vitals for each in overview.servers)
        return False


async def _members_seen_by(servers: list[str], contacts: Contacts) -> Surroundings | None:
    """Asks a few servers, as one of them may be cut off from a member that works."""
    seen = list[dict[str, RaftRole]]()

    async def ask(server: str) -> None:
        seen.append((await contacts.surroundings(server)).members)

    if not (servers and await contacts.with_each(ask, servers[:_ASKED_OF_MEMBERS])):
        return None
    roles = (pair for members in seen for pair in members.items())
    return Surroundings(dict(sorted(roles, key=lambda pair: pair[1] != "leaderless")))


def _shown_job(queue: Alliance) -> Queued:
    """Returns the running job that was opened first, or else the last that has ended."""
    ended = (job for job in queue.jobs if job.has_had_a_turn and job.is_over and not job.is_removed)
    last = max(ended, key=lambda job: job.place, default=queue.first)
    return min(queue.open, key=lambda job: job.place, default=last)


def queue_notices(queue: Alliance, overview: Overview, is_answered: bool) -> Iterator[Notice]:
    """An urgent one also sets the metric `queue_needs_operator`."""
    see = "See `splitledger jobs DIR`."
    others = [job for job in queue.jobs if job.run != overview.run and not job.is_over]
    if overview.is_over and not is_answered:
        words = "No trunk server answers, so the console cannot tell how later jobs stand"
        yield Notice(True, words, "Are they running?")
    beside = [] if overview.is_over else [job for job in others if job.is_open]
    for job in beside:
        advice = f"To watch it, give the console the folder jobs/{job.name}."
        yield Notice(False, f"Job {job.name} is running too", advice)
    for job in [job for job in others if overview.is_over or job.unanswered][:3]:
        awaited = f" for an answer from {some_of(job.unanswered)}" if job.unanswered else ""
        yield Notice(False, f"Job {job.name} is {queue.state_of(job)}{awaited}", see)
    begun = [job for job in queue.jobs if job.has_begun]
    for job in (job for job in begun if job.failure and not (job.is_cancelled or job.is_removed)):
        if not any(later.place > job.place and _takes_over(later, job) for later in begun):
            yield Notice(True, f"Job {job.name} has failed, because {job.failure}", see)


def _takes_over(later: Queued, job: Queued) -> bool:
    """Says whether the later job can only have begun once the other had ended."""
    share_a_site = not {*later.job.hospitals}.isdisjoint(job.job.hospitals)
    return share_a_site or later.needs_the_servers or job.needs_the_servers
