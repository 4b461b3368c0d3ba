"""Opens the jobs whose turn has come, and closes each when it has ended.

Every server does this by itself, from the queue and from what its own process for the job says. If
several propose the same thing, only the first counts.

A job *fails* only when it cannot go on: most of its servers keep stopping with an error, or all the
sites that still have work do. That destroys nothing, and `splitledger retry` takes it up again.

A job that only absent sites could advance *gives up its turn* if another job is ready. It does not
fail: it waits again, and goes on by itself when its turn comes.

Jobs with different hospitals are open side by side, as long as each has memory enough in its share.
"""

import asyncio
import collections
import contextlib
import logging
import math
from dataclasses import dataclass
from typing import TYPE_CHECKING

from msgspec.structs import replace

from splitledger.concurrency import now_s, race, stop
from splitledger.config.node import NodeConfig
from splitledger.config.timing import (
    AWAY_S,
    LOOK_S,
    QUEUE_HOLD_S,
    QUEUE_LOOK_S,
    SCORING_S,
    STOPPING_S,
    STUCK_S,
)
from splitledger.errors import ClosedError, FatalError
from splitledger.jobs import code, rulings
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import Add, Order, StopWaiting
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import Done, Propose, Status
from splitledger.protocol.notices import Close, Finished, Grown, Open
from splitledger.protocol.queue import CANCELLED, NO_SITE, Queued
from splitledger.transport.bypass import Bypass
from splitledger.trunk.log.reader import TRIM_ENTRIES

if TYPE_CHECKING:  # as the API imports the upgrade, which imports this module
    from splitledger.jobs.queue_api import QueueApi

log = logging.getLogger(__name__)

_MOST_SCORINGS = 30  # times `SCORING_S`, or one site could keep the next job waiting for ever


@dataclass
class JobLifecycle:
    _copy: QueueReplica
    _follower: QueueFollower
    _api: "QueueApi"
    _contacts: Contacts
    _is_for_one_job: bool  # as under `start`, which opens only the first job, and leaves it open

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
                    watches[key] = asyncio.create_task(self._see_out(*key, turns[attempt]))
                    turns[attempt] += 1
                if job := self._next_job():
                    await self._follower.say(Open(job.run, job.attempt, job.turn + 1))
                await asyncio.sleep(QUEUE_LOOK_S)
        finally:
            await stop(*watches.values())

    def _leaves_open(self, job: Queued) -> bool:
        return self._is_for_one_job and job.is_first

    def _in_line(self) -> list[Queued]:
        """Returns the jobs that wait only for their turn, and whose code is here."""
        known = (e for e in self._copy.queue.in_line if e.is_first or not self._is_for_one_job)
        return [job for job in known if code.is_here(job.plan, folder_of(self._copy, job).code)]

    def _next_job(self) -> Queued | None:
        opened = self._copy.queue.open
        # A job whose code may be on its way keeps its place. One whose code is lost holds up none.
        line = self._copy.queue.in_line if self._contacts.fetches else self._in_line()
        job = rulings.next_job(line, opened, self._most_jobs)
        return job if job in self._in_line() else None

    async def _see_out(self, run: str, turn: int, earlier_turns: int) -> None:
        copy, api = self._copy, self._api
        # A site's `serve` asks the servers in turn. The patience doubles with each turn, so that
        # two jobs which both lack a site do not keep displacing each other.
        patience_s = AWAY_S * 2**earlier_turns + QUEUE_HOLD_S * len(copy.servers)
        try:
            with _asking(lay_out(copy, copy.job(run)), self._contacts.bypass_for(run)) as operator:
                watch = _Watch(copy, operator, run, closes=not self._leaves_open(copy.job(run)))
                with api.waits.on(lambda: watch.awaited):
                    stalled = self._until_stalled(watch, patience_s), self._until_in_the_way(run)
                    telling = self._keep_telling(watch), self._keep_releasing(watch)
                    close = await race(*telling, *stalled, watch.until_ended())
            is_counted = watch.last or close.has_final_snapshot
            saved = close.saved if is_counted else self._follower.saved.get(run, 0)
            # If this does not count, the next watch decides anew.
            await self._follower.say(replace(close, turn=turn, saved=saved))
        finally:
            api.saved.pop(run, None)
            api.awaited.pop(run, None)
            api.paused.pop(run, None)
            self._most_jobs.pop(run, None)

    async def _keep_telling(self, watch: "_Watch") -> Close:
        """Passes on what the job's process says. Returns if the job came last, and has no room."""
        copy, api, run, saved = self._copy, self._api, watch.run, self._contacts.saved
        while True:
            await asyncio.sleep(LOOK_S)
            api.awaited[run] = watch.waiting
            api.paused[run] = bool(watch.now and watch.now.paused)
            if rulings.crowds_another(job := copy.job(run), copy.queue.open, self._most_jobs):
                log.info("job %s would leave an earlier job too little memory, and waits", job.name)
                return Close(run, job.turn, saved=self._follower.saved.get(run, 0), gives_way=True)
            if not (status := watch.now):
                api.saved.pop(run, None)
                continue
            api.saved[run], saved[run] = status.saved, max(status.saved, saved.get(run, 0))
            job, count = copy.job(run), len(status.roster.places)
            self._most_jobs[run], self._follower.saved[run] = status.most_jobs, status.saved
            if sum(each.place <= job.place for each in copy.queue.open) > status.most_jobs:
                log.info("job %s has too little memory beside the other jobs, and waits", job.name)
                return Close(run, job.turn, saved=status.saved, gives_way=True, runs_alone=True)
            if count > len(job.roster) and not _to_add(copy, job, status):
                await self._follower.say(Grown(run, count))
            if retirements := rulings.retirements_to_tell(job, status):
                await self._follower.say(retirements)
            if news := self._news_of_its_end(job, status):
                await self._follower.say(news)

    def _news_of_its_end(self, job: Queued, status: Status) -> Finished | None:
        """No `Close` tells the queue of a job that is left open."""
        if not status.finished:
            is_doubted = job.finished and job.finished_by in self._copy.queue.revoked
            return Finished(job.run, job.attempt, 0, None) if is_doubted else None
        if self._leaves_open(job) and not (job.finished or rulings.failure_in(status)):
            close = rulings.ended(job, status, "", has_final_snapshot=True)
            return Finished(job.run, job.attempt, status.position, close)
        return None

    async def _keep_releasing(self, watch: "_Watch") -> Close:
        """A job whose servers still build its network has no coordinator to free the ledger."""
        released = self._copy.job(watch.run).end
        while True:
            await asyncio.sleep(LOOK_S)
            job, last = self._copy.job(watch.run), watch.last
            if watch.now or not (last and job.is_open and self._follower.is_in_touch):
                continue
            through = job.turns[-1].in_log(self._follower.position) - 2 * TRIM_ENTRIES
            if released + TRIM_ENTRIES <= through <= last.durable:
                released, generation = through, self._api.generation_of(job)
                bypass = self._contacts.bypass_for(job.run)
                is_safe = await is_kept(self._copy, job, generation, through, bypass)
                if is_safe and generation == self._api.generation_of(job):
                    await self._follower.release(job.run, through)

    async def _until_in_the_way(self, run: str) -> Close:
        """Returns once the job keeps the ledger from being trimmed, while others fill it.

        Every server stores a closed job's log, so the ledger is then free before the next turn.
        """
        while len(self._copy.queue.open) < 2 or not self._follower.is_held_up_by(
            self._copy.job(run)
        ):
            await asyncio.sleep(LOOK_S)
        job = self._copy.job(run)
        log.info("job %s gives up its turn, as too few of its servers store its log", job.name)
        return Close(run, job.turn, gives_way=True, until_kept=True)

    async def _until_stalled(self, watch: "_Watch", patience_s: float) -> Close:
        """Returns once all the sites that the job needs are absent, and it holds up another job.

        A site that reads its scans or rebuilds its weights is not absent, as its `serve` calls.
        """
        progress, since_s, has_called = None, now_s(), self._has_called
        while True:
            before_s = now_s()
            await asyncio.sleep(LOOK_S)
            status, job = watch.now, self._copy.job(watch.run)
            was_stopped = now_s() - before_s > QUEUE_HOLD_S  # and so took no calls
            if not status or status.paused or status.saved != progress or was_stopped:
                progress, since_s = status and status.saved, now_s()
                continue
            needed, due_s = watch.needed_sites(job, status), now_s() - patience_s
            sound = (site for site in needed if not job.site_is(site, "failing"))
            if not needed or since_s > due_s or any(has_called(site, due_s) for site in sound):
                continue
            # A job that retires its absent sites ends by itself, but only if it keeps its turn.
            is_retiring = now_s() < since_s + 2 * (job.job.retire_after_s or 0)
            if not is_retiring and self._holds_up_another(job, status):
                log.info("job %s gives up its turn, and waits for %s", job.name, ", ".join(needed))
                return Close(job.run, job.turn, saved=status.saved, gives_way=True)

    def _has_called(self, site: str, since_s: float) -> bool:
        """At any server, as the site may be unable to reach only this one."""
        elsewhere = (each.get(site, since_s) for each in self._contacts.called_s.values())
        return self._api.has_called_since(site, since_s) or any(s > since_s for s in elsewhere)

    def _holds_up_another(self, job: Queued, status: Status) -> bool:
        is_full = status.most_jobs <= len(self._copy.queue.open)
        return any(is_full or job.excludes(other) for other in self._in_line())


async def is_kept(
    copy: QueueReplica,
    job: Queued,
    generation: Generation,
    end: int = 0,
    bypass: Bypass | None = None,
) -> bool:
    """Says whether servers in two zones have the log on their disks, by default all of it."""
    end = end or job.end
    with _asking(lay_out(copy, job), bypass) as operator:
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


async def gone_from(copy: QueueReplica, job: Queued) -> list[str]:
    """Returns the servers that have left the job, as far as this server's process for it says."""
    with _asking(lay_out(copy, job)) as operator:
        status = await operator.inspect(copy.config.name)
    return status.roster.at("drained", "retired") if status else []


def _asking(config: NodeConfig, bypass: Bypass | None = None) -> contextlib.closing[Operator]:
    """This server's own process is dialled where it listens, and not as the others know it."""
    here = {config.name: (config.listen or "").replace("0.0.0.0:", "127.0.0.1:")}
    operator = Operator(replace(config, servers=config.servers | here))
    operator.network.bypass = bypass
    return contextlib.closing(operator)


def _to_add(copy: QueueReplica, job: Queued, status: Status) -> Add | None:
    """A deserted job takes in every server, as its replicas may be on any of them."""
    address = copy.enrolled.get(server := status.roster.next_name)
    return Add(server, address) if address and copy.is_deserted(job) else None


class _Watch:
    """Watches one turn of one job, to find out when and how the job ends."""

    def __init__(
        self, copy: QueueReplica, operator: Operator, run: str, closes: bool = True
    ) -> None:
        self._closes = closes  # a finished job, which then takes no `prune` and no evaluation
        self.last: Status | None = None  # the furthest that it has heard of
        self.now: Status | None = None  # its latest answer, if it has the ledger
        self.waiting = ""  # what that process has last said that it waits for
        self.awaited = ""  # before the job can be declared finished
        self._copy, self._name, self._operator, self.run = copy, copy.config.name, operator, run
        self._since_s: dict[object, float] = {}
        self._is_hurried = False  # by a cancellation, so it waits for no more scores

    async def until_ended(self) -> Close:
        while True:
            status = await self._operator.inspect(self._name)
            self.waiting = status.waiting.get(self._name, "") if status else ""
            job = self._copy.job(self.run)
            # The process that kept the job while it was closed may answer a last time.
            self.now = status if status and status.ready and not status.closed else None
            self._note(status)
            is_in_job = self.last or self._name in job.job.servers  # or it knows nothing of it
            stopping_s = job.job.lengthened(STOPPING_S)
            self._is_hurried = job.is_cancelled and self._has_held("cancelled", 2 * stopping_s)
            if status and (order := _to_add(self._copy, job, status)):
                await self._propose(order)
            if status and status.ready:
                await self._give_orders(job, status)
            if status and status.finished:
                if (self._closes or job.is_cancelled) and await self._may_close(job, status):
                    return rulings.ended(
                        job, status, rulings.failure_in(status), has_final_snapshot=True
                    )
            elif is_in_job and (failure := await self._failure(job, status)):
                return rulings.ended(job, self.last, CANCELLED if job.is_cancelled else failure)
            elif job.is_cancelled and is_in_job and await self._is_late(stopping_s):
                return rulings.ended(job, self.last, CANCELLED)
            if job.is_cancelled and self._has_held("cancelled", 3 * stopping_s):
                return rulings.ended(job, self.last, CANCELLED)
            await asyncio.sleep(LOOK_S)

    def _note(self, status: Status | None) -> None:
        self.last = max(filter(None, (status, self.last)), key=rulings.progress_in, default=None)

    async def _hear_the_others(self) -> bool:
        """Returns whether another server runs the job, and so can judge it better."""
        others = [*filter(None, (await self._operator.survey(but=self._name)).values())]
        for status in others:
            self._note(status)
        return any((status.ready or status.finished) and not status.closed for status in others)

    async def _is_late(self, stopping_s: float) -> bool:
        """With its final snapshot. This server may be the only one not to know of that."""
        if not self._has_held("cancelled", stopping_s):
            return False
        return not any(each and each.finished for each in (await self._operator.survey()).values())

    def _has_held(self, what: object, for_s: float) -> bool:
        return now_s() - self._since_s.setdefault(what, now_s()) >= for_s

    async def _give_orders(self, job: Queued, status: Status) -> None:
        orders = rulings.orders_for(job, status, self._copy.queue.gone)
        if status.finished and status.may_change_best and not self._yet_to_judge(job, status):
            orders.append(StopWaiting())
        for order in orders:
            await self._propose(order)

    async def _propose(self, order: Order) -> None:
        with contextlib.suppress(ClosedError):  # its process has yet to be started anew
            await self._operator.ask(self._name, Propose(order), Done)

    async def _failure(self, job: Queued, status: Status | None) -> str | None:
        copy, lacks_sites = self._copy, rulings.has_no_site(job, self.now)
        of_servers = rulings.fault_of_the_servers(job, copy.queue.gone, copy.is_deserted(job))
        why = NO_SITE if lacks_sites else of_servers or rulings.fault_of_the_sites(job, status)
        # Without the log it cannot tell which sites are needed, or even that the job is unfinished.
        if why and not self.now and await self._hear_the_others() and not of_servers:
            why = ""
        if not why:
            self._since_s.pop("stuck", None)
            return None
        if lacks_sites:
            return why
        # A node that has been mended says so only after a while, but its steps show it at once.
        if status and self._since_s.get("saved", math.nan) != status.saved:
            self._since_s |= {"saved": status.saved, "stuck": now_s()}
        return why if self._has_held("stuck", STUCK_S) else None

    def needed_sites(self, job: Queued, status: Status) -> list[str]:
        """Returns the sites that could advance the job just now."""
        return self._yet_to_judge(job, status) if status.finished else rulings.awaited(job, status)

    def _yet_to_judge(self, job: Queued, status: Status) -> list[str]:
        """The best epoch is a result of the job, so it waits for them as long as for any step."""
        final, patience_s = status.snapshots[-1], job.job.retire_after_s or math.inf
        if not final.epochs or self._is_hurried or self._has_held("finished", patience_s):
            return []
        return [site for site in rulings.scoring(job, status) if site not in final.scores]

    async def _has_waited_for_scores(self, job: Queued) -> bool:
        """The time begins anew while the servers compute for a site, but not for ever."""
        scoring_s = job.job.lengthened(SCORING_S)
        is_endless = self._has_held("scored", _MOST_SCORINGS * scoring_s)
        if self._has_held("judged", scoring_s / 2) and not is_endless:
            statuses = filter(None, (await self._operator.survey()).values())
            if any(status.held_bytes for status in statuses):
                self._since_s["judged"] = now_s()
        return self._has_held("judged", scoring_s)

    async def _may_close(self, job: Queued, status: Status) -> bool:
        """Says whether the sites have scored a finished job, and the servers have stored it."""
        if unheard := self._yet_to_judge(job, status):
            self.awaited = f"{', '.join(unheard)} to score the epochs of job {job.name}"
            return False
        if status.may_change_best:
            self.awaited = f"the ledger to record which epoch of job {job.name} is the best"
            return False
        self.awaited = ""
        # They evaluate the best epoch only now.
        is_overdue = self._is_hurried or await self._has_waited_for_scores(job)
        if not status.settled or (rulings.scoring(job, status) and not is_overdue):
            return False
        survey, roster = await self._operator.survey(), status.roster
        statuses = {name: of for name, of in survey.items() if of and name in roster.places}
        holders = [name for name, of in statuses.items() if of.settled]
        # One that cannot read the ledger is no nearer to that than one that is down.
        if not (is_overdue or all(of.settled for of in statuses.values() if of.ready)):
            return False
        if roster.machines.survive_a_loss(holders, serving := roster.at("serving")):
            return True
        self.awaited = (
            f"a second {roster.machines.unit} to store all of job {job.name}, which has trained "
            f"all its steps. Start or replace one of: "
            f"{', '.join(s for s in serving if s not in holders)}"
        )
        return False
