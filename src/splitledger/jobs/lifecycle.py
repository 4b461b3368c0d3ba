"""Looks at a trunk server's jobs, and does what `protocol/job_life.py` decides about each."""

import asyncio
import collections
import contextlib
import dataclasses
import logging

from splitledger.config.timing import LOOK_S, QUEUE_LOOK_S
from splitledger.errors import ClosedError, FatalError
from splitledger.jobs import code
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.own_process import operator_for
from splitledger.jobs.queue_api import QueueApi
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.operator import Operator
from splitledger.protocol.generations import Generation
from splitledger.protocol.job_life import Decision, Look, Memory, decide, next_job
from splitledger.protocol.messages import Done, Propose, Status
from splitledger.protocol.notices import Open
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import now_s, stop
from splitledger.transport.bypass import Bypass
from splitledger.transport.resting import doze
from splitledger.trunk.log.reader import TRIM_ENTRIES

log = logging.getLogger(__name__)


@dataclasses.dataclass
class JobLifecycle:
    _copy: QueueReplica
    _follower: QueueFollower
    _api: QueueApi
    _contacts: Contacts
    _only: str | None = None  # the one run that it opens, and which it leaves open

    def __post_init__(self) -> None:
        self._most_jobs: dict[str, int] = {}  # as each open job's process here has said, by run

    async def keep_jobs_going(self) -> None:
        watches: dict[tuple[str, int], asyncio.Task[None]] = {}  # by run and turn
        turns = collections.Counter[tuple[str, int]]()  # that each attempt at a job has had
        try:
            while self._copy.config.name not in (queue := self._copy.queue).gone:
                opened = {(job.run, job.turn): job for job in queue.open}
                for key, watch in [*watches.items()]:
                    if watch.done():
                        watches.pop(key).result()
                    elif key not in opened:
                        await stop(watches.pop(key))
                for key in opened.keys() - watches.keys():
                    attempt = opened[key].run, opened[key].attempt
                    watches[key] = asyncio.create_task(self._watch(*key, Memory(turns[attempt])))
                    turns[attempt] += 1
                if job := self._next_job():
                    await self._follower.say(Open(job.run, job.attempt, job.turn + 1))
                await doze(QUEUE_LOOK_S)
        finally:
            await stop(*watches.values())

    def _in_line(self) -> list[Queued]:
        """Returns the jobs that wait only for their turn, and whose code is here."""
        known = (job for job in self._copy.queue.in_line if self._only in (None, job.run))
        return [job for job in known if code.is_here(job.plan, folder_of(self._copy, job).code)]

    def _next_job(self) -> Queued | None:
        opened = self._copy.queue.open
        # A job whose code may be on its way keeps its place. One whose code is lost holds up none.
        line = self._copy.queue.in_line if self._contacts.fetches else self._in_line()
        job = next_job(line, opened, self._most_jobs)
        return job if job in self._in_line() else None

    async def _watch(self, run: str, turn: int, memory: Memory) -> None:
        """Sees one turn of a job to its end."""
        copy, api, decision = self._copy, self._api, Decision(memory)
        asking = operator_for(lay_out(copy, job := copy.job(run)), self._contacts.bypass_for(run))
        released = job.end
        try:
            with asking as operator, api.waits.on(lambda: "" if decision.close else decision.words):
                while True:
                    look = self._look(run, await operator.inspect(copy.config.name))
                    self._pass_on(look)
                    if (new := decide(look, decision.memory)).needs_survey:
                        look = self._look(run, look.status, await operator.survey())
                        new = decide(look, decision.memory)
                    if look.job.turn != turn:
                        return
                    if new.close and new.close.gives_way and new.words != decision.words:
                        log.info("job %s gives up its turn, as %s", job.name, new.words)
                    await self._carry_out(decision := new, operator)
                    if not look.working and (furthest := decision.memory.furthest):
                        released = await self._release(copy.job(run), furthest, released)
                    await asyncio.sleep(LOOK_S)
        finally:
            for told in api.saved, api.awaited, api.paused, self._most_jobs:
                told.pop(run, None)

    def _look(
        self, run: str, status: Status | None, survey: dict[str, Status | None] | None = None
    ) -> Look:
        copy, job = self._copy, self._copy.job(run)
        # A site may be unable to reach only this server.
        calls = self._api.called_s, *self._contacts.called_s.values()
        in_order = sorted((call for each in calls for call in each.items()), key=lambda its: its[1])
        return Look(
            now_s=now_s(),
            server=copy.config.name,
            queue=copy.queue,
            job=job,
            status=status,
            survey=survey,
            addresses=copy.enrolled,
            is_deserted=copy.is_deserted(job),
            in_line=self._in_line(),
            most_jobs=self._most_jobs,
            called_s=dict(in_order),
            saved=self._follower.saved.get(run, 0),
            holds_up_the_ledger=self._follower.is_held_up_by(job),
            is_left_open=run == self._only,
        )

    def _pass_on(self, look: Look) -> None:
        """Tells the rest of `serve` what the job's process has said."""
        api, run, status, heard = self._api, look.job.run, look.working, self._contacts.saved
        api.awaited[run] = look.status.waiting.get(look.server, "") if look.status else ""
        api.paused[run] = bool(status and status.paused)
        if status:
            api.saved[run] = self._follower.saved[run] = status.saved
            heard[run], self._most_jobs[run] = (
                max(status.saved, heard.get(run, 0)),
                status.most_jobs,
            )
        else:
            api.saved.pop(run, None)

    async def _carry_out(self, decision: Decision, operator: Operator) -> None:
        """Whatever does not count is decided anew at the next look."""
        for order in decision.orders:
            with contextlib.suppress(ClosedError):  # its process has yet to be started anew
                await operator.ask(self._copy.config.name, Propose(order), Done)
        for statement in filter(None, [*decision.news, decision.close]):
            await self._follower.say(statement)

    async def _release(self, job: Queued, furthest: Status, released: int) -> int:
        """A job whose servers still build its network has no coordinator to free the ledger.

        Returns how much of its log it has tried to release.
        """
        if not (job.is_open and self._follower.is_in_touch):
            return released
        through = job.turns[-1].in_log(self._follower.position) - 2 * TRIM_ENTRIES
        if not released + TRIM_ENTRIES <= through <= furthest.durable:
            return released
        generation, bypass = self._api.generation_of(job), self._contacts.bypass_for(job.run)
        is_safe = await is_kept(self._copy, job, generation, through, bypass)
        if is_safe and generation == self._api.generation_of(job):
            await self._follower.release(job.run, through)
        return through


async def is_kept(
    copy: QueueReplica,
    job: Queued,
    generation: Generation,
    end: int = 0,
    bypass: Bypass | None = None,
) -> bool:
    """Says whether servers in two zones have the log on their disks, by default all of it."""
    end = end or job.end
    with operator_for(lay_out(copy, job), bypass) as operator:
        statuses = (await operator.survey()).items()
        alike = {name: of for name, of in statuses if of and of.generation == generation}
        ends = {
            name: (of.durable, of.chain_hash) for name, of in alike.items() if of.durable >= end
        }
        longest = max(ends, key=ends.__getitem__, default="")
        for seen in {each for each in ends.values() if each != ends[longest]}:
            try:  # if the logs differ, the ledger must decide
                if seen[0] == ends[longest][0] or not await operator.inspect(longest, seen):
                    return False
            except FatalError:
                return False
    return copy.survive_a_loss(ends)
