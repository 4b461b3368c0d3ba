"""Begins a job at a trunk server, and detects when the job has ended.

Every server does this by itself, from its copy of the queue and from what its own process for the
job says. If several say the same thing, one notice replaces the others.

A job *fails* only when it cannot go on: most of its servers keep stopping with an error, or all the
sites that still have work do. That destroys nothing, and `splitledger retry` takes it up again.

A job that only absent sites could advance *gives up its turn* if another job is ready. It does not
fail: it waits again, and goes on by itself when its turn comes.
"""

import asyncio
import collections
import contextlib
import logging
import math
from pathlib import Path

from msgspec.structs import replace

from splitledger.concurrency import now_s, race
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
from splitledger.errors import ClosedError
from splitledger.identity.credentials import Credentials
from splitledger.installation import code
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.desk import Desk
from splitledger.installation.folders import folder_of, lay_out
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import Add, Order, Retire, Stop, StopWaiting
from splitledger.protocol.messages import Done, Propose, Status
from splitledger.protocol.notices import MOST_WORDS, Began, Ended, Grown, Reached
from splitledger.protocol.queue import CANCELLED, NO_SITE, PLACES_AHEAD, Queued
from splitledger.storage.log_end import LogEnd

log = logging.getLogger(__name__)


async def keep_jobs_going(
    copy: Copy, contacts: Contacts, desk: Desk, is_for_one_job: bool = False
) -> None:
    """Begins and ends jobs. Under `start` it knows only the first, and leaves that one open."""
    while is_for_one_job:
        if (first := copy.job(copy.config.run)) is copy.queue.running:
            await _see_out(copy, contacts, first, desk, closes=False)
        elif first in copy.queue.ready and contacts.has_heard_another:
            await _begin(copy, contacts, first)
        await asyncio.sleep(QUEUE_LOOK_S)
    turns = collections.Counter[tuple[str, int]]()  # that each attempt at a job has had
    while copy.config.name not in copy.queue.gone:
        if job := copy.queue.running:
            # A site's `serve` asks the servers in turn. The patience doubles with each turn, so
            # that two jobs which both lack a site do not keep displacing each other.
            patience_s = AWAY_S * 2 ** turns[job.run, job.attempt]
            await _see_out(copy, contacts, job, desk, patience_s + QUEUE_HOLD_S * len(copy.servers))
            turns[job.run, job.attempt] += 1
        elif job := _next_job(copy, contacts):
            await _begin(copy, contacts, job)
        else:
            await asyncio.sleep(QUEUE_LOOK_S)


def _next_job(copy: Copy, contacts: Contacts) -> Queued | None:
    """Returns the job that this server would begin, if any."""
    ready = (job for job in copy.queue.in_line if code.is_here(job.plan, folder_of(copy, job).code))
    return next(ready, None) if contacts.has_heard_another else None


async def _begin(copy: Copy, contacts: Contacts, job: Queued) -> None:
    """Not if a removal is being stored, as the others may delete on this server's word."""
    began = Began(job.run, job.attempt, copy.queue.next_place)
    await contacts.say(began, lambda: not copy.job(job.run).is_over)
    if not copy.queue.running:  # a thief may have used up the places, until it is revoked
        await asyncio.sleep(QUEUE_LOOK_S)


async def check_the_end(copy: Copy, contacts: Contacts, job: Queued, is_whole: bool) -> bool:
    """Says what the log shows of a job that a revoked key has ended. False if that is not known.

    Only a server that `is_whole` has asked all the others for more log, and may contradict it.
    """
    with _asking(lay_out(copy, job)) as operator:
        status = await operator.inspect(copy.config.name)
    if not (status and status.closed and status.durable == status.position):
        return False
    claimed = max(each.final_position for each in job.doubted_ends)  # was on two machines
    if status.finished and (is_whole or status.position >= claimed):
        end = min(claimed or status.position, status.position)
        await contacts.say(_ended(job, status, _failure_in(status), end))
    elif is_whole and job.unchecked_ends:
        await contacts.say(job.denial)
    return True


async def tell_how_far(copy: Copy, contacts: Contacts, job: Queued, end: LogEnd) -> None:
    """Tells the queue how far the job's log has come, if that is news."""
    known = copy.job(job.run).reached
    if (end.generation, end.position) > (known.generation, known.position):
        path = Credentials(Path(lay_out(copy, job).credentials)).generation
        signed = path.read_bytes() if path.exists() else b""
        await contacts.say(Reached(job.run, *end, signed))


def _asking(config: NodeConfig) -> contextlib.closing[Operator]:
    """This server's own process is dialled where it listens, and not as the others know it."""
    here = {config.name: (config.listen or "").replace("0.0.0.0:", "127.0.0.1:")}
    return contextlib.closing(Operator(replace(config, servers=config.servers | here)))


async def _see_out(
    copy: Copy,
    contacts: Contacts,
    job: Queued,
    desk: Desk,
    patience_s: float = math.inf,
    closes: bool = True,
) -> None:
    def is_past() -> bool:
        now = copy.queue.running
        return not now or (now.run, now.attempt) != (job.run, job.attempt)

    async def until_past() -> None:
        await copy.changed.until(is_past)

    async def take_the_lead() -> None:
        """The job has the ledger, so it must outrank any job that an old copy may yet begin."""
        if not is_past() and copy.job(job.run).place == job.place:
            await contacts.say(Began(job.run, job.attempt, copy.queue.next_place + PLACES_AHEAD))

    async def tell_of_servers(status: Status) -> None:
        now, count = copy.job(job.run), len(status.roster.places)
        if count > len(now.roster) and not _to_add(copy, now, status):
            await contacts.say(Grown(job.run, count))

    async def keep_telling() -> None:
        """Every node writes each notice to its disk, so news is told only as it doubles."""
        start = job.reached.position
        while True:
            await asyncio.sleep(LOOK_S)
            known, end = copy.job(job.run).reached, _end_in(watch.last)
            contacts.saved[job.run] = max(end.saved, contacts.saved.get(job.run, 0))
            if status := watch.now:
                desk.saved[job.run] = end.saved
                desk.is_left_open = status.finished and not (closes or _failure_in(status))
                await take_the_lead()
                await tell_of_servers(status)
            else:
                desk.saved.pop(job.run, None)
            start = min(start, known.position)  # if that was a revoked key's word
            has_doubled = end.position - start > 2 * (known.position - start)
            if has_doubled or end.generation > known.generation:
                await tell_how_far(copy, contacts, job, end)

    with _asking(lay_out(copy, job)) as operator:
        watch = _Watch(copy, operator, job.run, closes)
        giving_way = _give_way_if_stalled(copy, contacts, desk, watch, patience_s)
        with desk.waits.on(lambda: watch.awaited):
            ended = await race(until_past(), keep_telling(), giving_way, watch.until_ended())
    desk.saved.pop(job.run, None)
    await tell_how_far(copy, contacts, job, _end_in(watch.last))
    if ended:
        await contacts.say(ended)


async def _give_way_if_stalled(
    copy: Copy, contacts: Contacts, desk: Desk, watch: "_Watch", patience_s: float
) -> None:
    """Begins the next job while all the sites that the running job needs are absent.

    A site that reads its scans or rebuilds its weights is not absent, as its `serve` still calls.
    """
    progress, since_s = None, now_s()
    while True:
        before_s = now_s()
        await asyncio.sleep(LOOK_S)
        status, job = watch.now, copy.job(watch.run)
        was_stopped = now_s() - before_s > QUEUE_HOLD_S  # and so took no calls
        if not status or status.paused or status.saved != progress or was_stopped:
            progress, since_s = status and status.saved, now_s()
            continue
        needed, due_s = watch.needed_sites(job, status), now_s() - patience_s
        sound = (site for site in needed if not job.site_is(site, "failing"))
        if not needed or since_s > due_s or any(desk.has_called_since(s, due_s) for s in sound):
            continue
        # A job that retires its absent sites ends by itself, but only if it keeps its turn.
        is_retiring = now_s() < since_s + 2 * (job.job.retire_after_s or 0)
        if not is_retiring and (other := _next_job(copy, contacts)):
            log.info("job %s gives up its turn, and waits for %s", job.name, ", ".join(needed))
            await _begin(copy, contacts, other)


def _to_add(copy: Copy, job: Queued, status: Status) -> Add | None:
    """A deserted job takes in every server, as its replicas may be on any of them."""
    address = copy.enrolled.get(server := status.roster.next_name)
    return Add(server, address) if address and copy.is_deserted(job) else None


def _end_in(status: Status | None) -> LogEnd:
    return LogEnd(status.generation.number, status.durable, status.saved) if status else LogEnd()


class _Watch:
    """Watches one attempt at one job, to find out when and how that attempt ends."""

    def __init__(self, copy: Copy, operator: Operator, run: str, closes: bool = True) -> None:
        self._closes = closes  # a finished job, which then takes no `prune` and no evaluation
        self.last: Status | None = None  # the furthest that this server's process has reported
        self.now: Status | None = None  # its latest answer, if it has the ledger
        self.awaited = ""  # before the job can be declared finished
        self._copy, self._name, self._operator, self.run = copy, copy.config.name, operator, run
        self._since_s: dict[object, float] = {}
        self._is_hurried = False  # by a cancellation, so it waits for no more scores

    async def until_ended(self) -> Ended:
        while True:
            status = await self._operator.inspect(self._name)
            self._copy.read_again()  # that process may have heard that a thief cancelled the job
            job = self._copy.job(self.run)
            # The process that kept the job while it was closed may answer a last time.
            self.now = status if status and status.ready and not status.closed else None
            if status and _end_in(status) >= _end_in(self.last):
                self.last = status
            is_in_job = self.last or self._name in job.job.servers  # or it knows nothing of it
            stopping_s = job.job.lengthened(STOPPING_S)
            self._is_hurried = job.is_cancelled and self._has_held("cancelled", 2 * stopping_s)
            if status and (order := _to_add(self._copy, job, status)):
                await self._propose(order)
            if status and status.ready:
                await self._give_orders(job, status)
            if status and status.finished:
                if (self._closes or job.is_cancelled) and (
                    end := await self._end_of_log(job, status)
                ):
                    return _ended(job, status, _failure_in(status), end)
            elif is_in_job and (failure := self._failure(job, status)):
                return _ended(job, self.last, CANCELLED if job.is_cancelled else failure)
            elif job.is_cancelled and is_in_job and await self._is_late(stopping_s):
                return _ended(job, self.last, CANCELLED)
            if job.is_cancelled and self._has_held("cancelled", 3 * stopping_s):
                return _ended(job, self.last, CANCELLED)
            await asyncio.sleep(LOOK_S)

    async def _is_late(self, stopping_s: float) -> bool:
        """With its final snapshot. This server may be the only one not to know of that."""
        if not self._has_held("cancelled", stopping_s):
            return False
        return not any(each and each.finished for each in (await self._operator.survey()).values())

    def _has_held(self, what: object, for_s: float) -> bool:
        return now_s() - self._since_s.setdefault(what, now_s()) >= for_s

    async def _give_orders(self, job: Queued, status: Status) -> None:
        away = [site for site in _unretired(status) if job.stays_away(site) and not status.finished]
        orders: list[Order] = [] if _has_no_site(job, status) else [*map(Retire, away)]
        gone = self._copy.queue.gone.intersection(status.roster.at("added", "serving", "draining"))
        orders += [Retire(server) for server in sorted(gone) if status.roster.may_retire(server)]
        if job.is_cancelled and status.steps_left and (status.paused or not status.stopped):
            orders.append(Stop(is_cancellation=True))
        if status.finished and status.may_change_best and not self._yet_to_judge(job, status):
            orders.append(StopWaiting())
        for order in orders:
            await self._propose(order)

    async def _propose(self, order: Order) -> None:
        with contextlib.suppress(ClosedError):  # its process has yet to be started anew
            await self._operator.ask(self._name, Propose(order), Done)

    def _failure(self, job: Queued, status: Status | None) -> str | None:
        if _has_no_site(job, self.now):
            return NO_SITE
        # A server may run a job that it has not been added to. Only a deserted job needs it then.
        gone = self._copy.queue.gone
        needed = {*(job.server_errors if self._copy.is_deserted(job) else job.roster)} - gone
        errors = {name: error for name, error in job.server_errors.items() if name in needed}
        if errors and 2 * len(errors) > len({*job.roster} - gone):
            why = (
                f"most of its trunk servers keep stopping with an error. {min(errors)} says: "
                f"{errors[min(errors)]}"
            )
        elif (sites := _awaited(job, status)) and all(job.site_is(s, "failing") for s in sites):
            why = f"it keeps stopping with an error at {', '.join(sites)}, whose logs say why"
        else:
            self._since_s.pop("stuck", None)
            return None
        # A node that has been mended says so only after a while, but its steps show it at once.
        if status and self._since_s.get("saved", math.nan) != status.saved:
            self._since_s |= {"saved": status.saved, "stuck": now_s()}
        return why if self._has_held("stuck", STUCK_S) else None

    def needed_sites(self, job: Queued, status: Status) -> list[str]:
        """Returns the sites that could advance the job just now."""
        return self._yet_to_judge(job, status) if status.finished else _awaited(job, status)

    def _yet_to_judge(self, job: Queued, status: Status) -> list[str]:
        """The best epoch is a result of the job, so it waits for them as long as for any step."""
        final, patience_s = status.snapshots[-1], job.job.retire_after_s or math.inf
        if not final.epochs or self._is_hurried or self._has_held("finished", patience_s):
            return []
        return [site for site in _scoring(job, status) if site not in final.scores]

    async def _end_of_log(self, job: Queued, status: Status) -> int | None:
        """Where the log may be closed, once the sites have scored and two zones have it all."""
        if unheard := self._yet_to_judge(job, status):
            self.awaited = f"{', '.join(unheard)} to score the epochs of job {job.name}"
            return None
        if status.may_change_best:  # by an entry beyond the end, which only some servers would have
            self.awaited = f"the ledger to record which epoch of job {job.name} is the best"
            return None
        self.awaited = ""
        # They evaluate the best epoch only now.
        is_overdue = self._is_hurried or self._has_held("judged", job.job.lengthened(SCORING_S))
        if not status.settled or (_scoring(job, status) and not is_overdue):
            return None
        before = [each for each in (await self._operator.survey()).values() if each]
        if not (is_overdue or all(each.settled for each in before)):
            return None
        end = max([status.position, *(each.position for each in before)])
        await asyncio.sleep(2 * LOOK_S)
        after = (await self._operator.survey()).items()
        holders = [name for name, of in after if of and of.settled and of.durable >= end]
        roster = status.roster
        if roster.machines.survive_a_loss(holders, serving := roster.at("serving")):
            return end
        self.awaited = (
            f"a second {roster.machines.unit} to store all of job {job.name}, which has trained "
            f"all its steps. Start or replace one of: "
            f"{', '.join(s for s in serving if s not in holders)}"
        )
        return None


def _ended(job: Queued, status: Status | None, failure: str, end: int = 0) -> Ended:
    """`end` is where a log with a final snapshot may be closed."""
    sites = _unretired(status) if status else job.job.hospitals
    hospitals = tuple(site for site in sites if end or not job.stays_away(site))
    known = tuple(status.saved_by_hospital if status else ())
    return Ended(job.run, job.attempt, failure[:MOST_WORDS], hospitals, end, known)


def _failure_in(status: Status) -> str:
    """Of a log that has a final snapshot."""
    if status.cancelled:
        return CANCELLED
    return NO_SITE if status.retired and not _unretired(status) else ""


def _unretired(status: Status) -> list[str]:
    return [site for site in status.saved_by_hospital if site not in status.retired]


def _has_no_site(job: Queued, status: Status | None) -> bool:
    """Only its log says which hospitals are retired, and which the first job has admitted."""
    if job.has_no_site and not job.is_first:
        return True
    sites = (_unretired(status) or [*status.saved_by_hospital]) if status else []
    return bool(sites) and all(map(job.stays_away, sites))


def _scoring(job: Queued, status: Status) -> list[str]:
    sites = _unretired(status)
    return [site for site in sites if not (job.stays_away(site) or job.site_is(site, "done"))]


def _awaited(job: Queued, status: Status | None) -> list[str]:
    """The sites that have steps left or, if none has, those that the final snapshot waits for.

    Without its log, nothing is known of the first job's.
    """
    if not (status and status.ready):
        return [] if job.is_first else [s for s in job.job.hospitals if not job.stays_away(s)]
    staying = _unretired(status)
    left = [s for s in staying if status.saved_by_hospital[s] < status.steps_by_hospital[s]]
    awaited = {party for snapshot in status.snapshots for party in snapshot.awaited}
    return left or [site for site in staying if site in awaited]
