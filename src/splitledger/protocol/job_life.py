"""Decides a job's life: when it opens, what its log and the queue must hear, and how it ends.

Twice a second, every trunk server takes a `Look` at each open job, and does what `decide` returns.
If several servers propose the same thing, only the first counts. So a server that forgets all it
has seen, or that is cut off, costs only time.

    waiting --Open--> open --Close--> finished, or failed until `splitledger retry`
       ^                |
       +--- gives way --+

A job *fails* only when it cannot go on: most of its servers keep stopping with an error, or all the
sites that still have work do. That destroys nothing.

A job *gives way* if only absent or resting sites could advance it and another job is ready, if it
lacks memory beside the other open jobs, or if it keeps the ledger from being trimmed.

A hospital that has not been upgraded may stay away for weeks. Once only such hospitals have steps
left, the job takes a snapshot, from which the others can make their models.
"""

import dataclasses
import math
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from splitledger.config.timing import AWAY_S, QUEUE_HOLD_S, SCORING_S, STOPPING_S, STUCK_S
from splitledger.config.versions import Versions
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.entries import TRUNK, Add, Admit, Mark, Order, Retire, Stop, StopWaiting
from splitledger.protocol.limits import rests_of
from splitledger.protocol.messages import Status
from splitledger.protocol.notices import MOST_WORDS, Close, Finished, Grown, Retirements, Statement
from splitledger.protocol.queue import CANCELLED, NO_SITE, Queued
from splitledger.protocol.snapshots import SKIPPED, usual_snapshot

_MOST_SCORINGS = 30  # times `SCORING_S`, or one site could keep the next job waiting for ever


@dataclass(frozen=True, kw_only=True)
class Look:
    """All that one server knows of one open job, at one moment."""

    now_s: float
    server: str
    queue: Alliance
    job: Queued
    status: Status | None  # from this server's process for the job
    survey: Mapping[str, Status | None] | None = None  # from every server's, if it was asked for
    addresses: Mapping[str, str] = field(default_factory=dict)  # of every server there has been
    is_deserted: bool = False  # the job needs other servers than its own
    in_line: Sequence[Queued] = ()  # the jobs that this server could open
    most_jobs: Mapping[str, int] = field(default_factory=dict)  # as in `next_job`
    called_s: Mapping[str, float] = field(default_factory=dict)  # each site's last call, anywhere
    saved: int = 0  # steps, as this server has last noted them
    holds_up_the_ledger: bool = False  # which grows long, as too few servers store this job's log
    is_left_open: bool = False  # once it has finished, so that it takes `prune` and evaluations

    @property
    def working(self) -> Status | None:
        """The process that kept the job while it was closed may answer a last time."""
        status = self.status
        return status if status and status.ready and not status.closed else None


@dataclass(frozen=True)
class Memory:
    """What a server carries from one look to the next, during one turn of a job."""

    earlier_turns: int = 0  # that this attempt at the job has had
    furthest: Status | None = None
    since_s: Mapping[object, float] = field(default_factory=dict)  # when each wait began
    saved: int | None = None  # steps, at the last look
    looked_s: float = -math.inf


@dataclass(frozen=True)
class Decision:
    memory: Memory
    needs_survey: bool = False  # so nothing else is decided: look again, with the survey
    orders: Sequence[Order] = ()  # for the job's log
    news: Sequence[Statement] = ()  # for the queue
    close: Close | None = None
    words: str = ""  # why the job gives way, or else what it waits for before it may close


def next_job(
    line: list[Queued], opened: list[Queued], most_jobs: Mapping[str, int]
) -> Queued | None:
    """No job passes one that it would hold up, or small jobs could starve a large one.

    `most_jobs` has how many jobs may be open, as each open job's process has said.
    """
    free = (job for n, job in enumerate(line) if not any(map(job.excludes, opened + line[:n])))
    job = next(free, None)

    def has_room(other: Queued) -> bool:
        """Until its process says, it is taken to have, unless the job has tried that."""
        assert job
        unsaid = math.inf if job.place < other.place else 0
        return most_jobs.get(other.run, unsaid) > len(opened)

    return job if job and all(map(has_room, opened)) else None


def decide(look: Look, memory: Memory) -> Decision:
    case = _Case(look, memory)
    orders, news, close = case.orders(), case.news(), case.ending() or case.giving_way()
    if case.needs_survey:
        return Decision(memory, needs_survey=True)
    saved = look.status.saved if look.status else memory.saved
    memory = dataclasses.replace(
        memory, furthest=case.furthest, since_s=case.since_s, saved=saved, looked_s=look.now_s
    )
    return Decision(memory, False, orders, news, close, case.words)


class _Case:
    """The working of one decision. It changes neither the look nor the memory."""

    def __init__(self, look: Look, memory: Memory) -> None:
        self._look, self._memory, self._job, self._status = look, memory, look.job, look.status
        self.since_s, self.furthest = dict(memory.since_s), memory.furthest
        self.needs_survey, self.words = False, ""
        self._note(look.status)
        self._has_advanced = bool(look.status and look.status.saved != memory.saved)
        self._stopping_s = look.job.job.lengthened(STOPPING_S)
        self._is_hurried = self._is_cancelled_for(2)  # so it waits for no more scores
        self._resting_scorers: list[str] = []
        self._wait_out_rests()

    def _note(self, status: Status | None) -> None:
        known = filter(None, (status, self.furthest))
        self.furthest = max(known, key=lambda of: (of.generation.number, of.durable), default=None)

    def _survey(self) -> dict[str, Status]:
        """Asking every server is too dear for every look."""
        self.needs_survey |= self._look.survey is None
        return {name: of for name, of in (self._look.survey or {}).items() if of}

    def _has_held(self, what: str, for_s: float) -> bool:
        return self._look.now_s - self.since_s.setdefault(what, self._look.now_s) >= for_s

    def _wait_out_rests(self) -> None:
        """A finished job's waits for scores begin only when the sites that owe those are back."""
        if not (self._status and self._status.finished):
            return
        rests = rests_of(self._status.limits, self._scoring(self._status))
        now_s, back_s = self._look.now_s, []
        for site, limit in rests.items():
            back_s.append(self.since_s.setdefault((site, limit.number), now_s) + limit.rest_s)
        if now_s < max(back_s, default=-math.inf):
            self._resting_scorers = [*rests]
            for wait in "finished", "scored", "judged":
                self.since_s.pop(wait, None)

    def _is_cancelled_for(self, phases: int) -> bool:
        """A cancelled job gets one each for its final snapshot, its scores and its end."""
        return self._job.is_cancelled and self._has_held("cancelled", phases * self._stopping_s)

    # What the log and the queue have yet to hear of each other.

    def _additions(self) -> list[Order]:
        """A deserted job takes in every server, as its replicas may be on any of them."""
        server = self._status.roster.next_name if self._status else ""
        address = self._look.is_deserted and self._look.addresses.get(server)
        return [Add(server, address)] if address else []

    def orders(self) -> list[Order]:
        job, status, orders = self._job, self._status, self._additions()
        if not (status and status.ready):
            return orders
        if not (status.finished or self._has_no_site(status)):
            orders += [Retire(site) for site in _unretired(status) if job.stays_away(site)]
        if status.steps_left and not status.stopped:  # one at a time, as their order counts
            new = [site for site in job.entered if site not in status.saved_by_hospital]
            orders += [Admit(site, job.invited[site]) for site in new[:1]]
        gone = self._look.queue.gone.intersection(status.roster.at("added", "serving", "draining"))
        orders += [Retire(server) for server in sorted(gone) if status.roster.may_retire(server)]
        is_short = bool(status.steps_left or status.stopped) and not status.finished
        if job.is_cancelled and is_short and (status.paused or not status.cancelled):
            orders.append(Stop(is_cancellation=True))
        elif status.steps_left and not status.stopped and job.is_stopped_by(status.saved):
            orders.append(Stop())
        if status.finished and status.may_change_best and not self._yet_to_judge(status):
            orders.append(StopWaiting())
        if self._is_left_to_the_late(status) and self._has_held("late", STUCK_S):
            is_marked = status.snapshots and status.snapshots[-1].steps == status.saved
            orders += [] if is_marked or not status.may_mark else [Mark(len(status.snapshots))]
        return orders

    def _is_left_to_the_late(self, status: Status) -> bool:
        """Says whether every site that has steps left calls on another wire."""
        seen = status.releases.items()
        late = {site for site, its in seen if not its.shares_wire and its.age_s < AWAY_S}
        is_so = bool(late and status.steps_left) and late.issuperset(self._awaited())
        if self._has_advanced or not is_so:
            self.since_s.pop("late", None)
        return is_so

    def news(self) -> list[Statement]:
        job, news = self._job, list[Statement]()
        if not (status := self._look.working):
            return news
        if (count := len(status.roster.places)) > len(job.roster) and not self._additions():
            news.append(Grown(job.run, count))
        # The queue needs no word of a site that has left the log only because it stays away.
        sites = sorted(filter(job.may_have, status.retired))
        retired = tuple(site for site in sites if site in job.retired or not job.stays_away(site))
        is_news = not all(map(job.stays_away, job.retired ^ {*retired}))
        if is_news and (as_of := (status.generation.number, status.position)) > job.retired_as_of:
            news.append(Retirements(job.run, as_of, retired))
        if job.finished and not status.finished and job.finished_by in self._look.queue.revoked:
            news.append(Finished(job.run, job.attempt, 0, None))
        elif self._look.is_left_open and status.finished and not job.finished:
            close = self._ended(status, has_final_snapshot=True)
            if not close.failure:
                news.append(Finished(job.run, job.attempt, status.position, close))
        return news

    # How it ends.

    def ending(self) -> Close | None:
        job, status = self._job, self._status
        if status and status.finished:
            if (job.is_cancelled or not self._look.is_left_open) and self._may_close(status):
                return self._ended(status, has_final_snapshot=True)
        elif self.furthest or self._look.server in job.job.servers:  # or it knows nothing of it
            failure = self._failure()
            # This server may be the only one not to know of the final snapshot.
            is_late = self._is_cancelled_for(1) and not any(
                each.finished for each in self._survey().values()
            )
            if failure or is_late:
                return self._ended(self.furthest, CANCELLED if job.is_cancelled else failure)
        return self._ended(self.furthest, CANCELLED) if self._is_cancelled_for(3) else None

    def _ended(
        self, status: Status | None, failure: str = "", has_final_snapshot: bool = False
    ) -> Close:
        job = self._job
        if job.finished and job.finished.close and not has_final_snapshot:
            return replace(job.finished.close, turn=job.turn)  # no later error can fail it
        if status and status.finished and (has_final_snapshot or not status.may_change_best):
            failure, has_final_snapshot = _failure_in(status, job.job.versions), True
        sites = _unretired(status) if status else job.job.hospitals
        staying = tuple(site for site in sites if has_final_snapshot or not job.stays_away(site))
        known = tuple(status.saved_by_hospital) if status else ()
        saved = status.saved if status else self._look.saved
        return Close(
            job.run, job.turn, failure[:MOST_WORDS], staying, has_final_snapshot, known, saved
        )

    def _failure(self) -> str:
        lacks_sites, of_servers = self._has_no_site(self._look.working), self._fault_of_servers()
        why = NO_SITE if lacks_sites else of_servers or self._fault_of_sites()
        # Without the log it cannot tell which sites are needed, or even that the job is unfinished.
        if why and not self._look.working:
            others = [of for name, of in self._survey().items() if name != self._look.server]
            for status in others:
                self._note(status)
            if not of_servers and any((of.ready or of.finished) and not of.closed for of in others):
                why = ""
        # A node that has been mended says so only after a while, but its steps show it at once.
        if self._has_advanced or not why:
            self.since_s.pop("stuck", None)
        return why if why and (lacks_sites or self._has_held("stuck", STUCK_S)) else ""

    def _has_no_site(self, status: Status | None) -> bool:
        """Only its log says which hospitals are retired."""
        sites = (_unretired(status) or [*status.saved_by_hospital]) if status else []
        return self._job.lacks_sites or (bool(sites) and all(map(self._job.stays_away, sites)))

    def _fault_of_servers(self) -> str:
        """A server may run a job that it has not been added to. Only a deserted job needs it."""
        job, gone = self._job, self._look.queue.gone
        needed = {*(job.server_errors if self._look.is_deserted else job.roster)} - gone
        errors = {name: error for name, error in job.server_errors.items() if name in needed}
        if 2 * len(errors) <= len({*job.roster} - gone):
            return ""
        name = min(errors)
        return f"most of its trunk servers keep stopping with an error. {name} says: {errors[name]}"

    def _fault_of_sites(self) -> str:
        if (sites := self._awaited()) and all(self._job.site_is(s, "failing") for s in sites):
            return f"it keeps stopping with an error at {', '.join(sites)}, whose logs say why"
        return ""

    def _awaited(self) -> list[str]:
        """The sites that have steps left or, if none has, those that the final snapshot awaits."""
        job, status = self._job, self._status
        if not (status and status.ready):
            return [s for s in job.job.hospitals if job.knows_its_sites and not job.stays_away(s)]
        staying = _unretired(status)
        left = [s for s in staying if status.saved_by_hospital[s] < status.steps_by_hospital[s]]
        parties = {party for snapshot in status.snapshots for party in snapshot.awaited}
        return left or [site for site in staying if site in parties]

    def _scoring(self, status: Status) -> list[str]:
        job = self._job
        return [s for s in _unretired(status) if not (job.stays_away(s) or job.site_is(s, "done"))]

    def _yet_to_judge(self, status: Status) -> list[str]:
        """The best epoch is a result of the job, so it waits for them as long as for any step."""
        final, patience_s = status.snapshots[-1], self._job.job.retire_after_s or math.inf
        if not final.epochs or self._is_hurried or self._has_held("finished", patience_s):
            return []
        return [site for site in self._scoring(status) if site not in final.scores]

    def _has_waited_for_scores(self) -> bool:
        """The time begins anew while the servers compute for a site, but not for ever."""
        scoring_s = self._job.job.lengthened(SCORING_S)
        is_endless = self._has_held("scored", _MOST_SCORINGS * scoring_s)
        is_due = self._has_held("judged", scoring_s / 2) and not is_endless
        if is_due and any(status.held_bytes for status in self._survey().values()):
            self.since_s["judged"] = self._look.now_s
        return self._has_held("judged", scoring_s)

    def _may_close(self, status: Status) -> bool:
        """Says whether the sites have scored a finished job, and the servers have stored it."""
        name, roster = self._job.name, status.roster
        if unheard := self._yet_to_judge(status):
            self.words = f"{', '.join(unheard)} to score the epochs of job {name}"
            return False
        if status.may_change_best:
            self.words = f"the ledger to record which epoch of job {name} is the best"
            return False
        # They evaluate the best epoch only now.
        is_overdue = self._is_hurried or self._has_waited_for_scores()
        if self._resting_scorers and not is_overdue:
            sites = ", ".join(self._resting_scorers)
            self.words = f"the hours of {sites} to begin, for the scores of job {name}"
        if not status.settled or (self._scoring(status) and not is_overdue):
            return False
        statuses = {server: of for server, of in self._survey().items() if server in roster.places}
        # One that cannot read the ledger is no nearer to that than one that is down.
        if not (is_overdue or all(of.settled for of in statuses.values() if of.ready)):
            return False
        holders = [server for server, of in statuses.items() if of.settled]
        if roster.machines.survive_a_loss(holders, serving := roster.at("serving")):
            return True
        lacking = ", ".join(server for server in serving if server not in holders)
        self.words = (
            f"a second {roster.machines.unit} to store all of job {name}, which has trained all "
            f"its steps. Start or replace one of: {lacking}"
        )
        return False

    # How it gives way.

    def giving_way(self) -> Close | None:
        look, job, status = self._look, self._job, self._look.working
        earlier = [each for each in look.queue.open if each.place < job.place]
        close = Close(
            job.run, job.turn, saved=status.saved if status else look.saved, gives_way=True
        )
        # It may have been opened before an earlier job's process could say how much that needs.
        if any(look.most_jobs.get(each.run, math.inf) <= len(earlier) for each in earlier):
            self.words = "it would leave an earlier job too little memory"
        elif status and status.most_jobs <= len(earlier):
            self.words = "it has too little memory beside the other jobs"
            return replace(close, runs_alone=True)
        elif look.holds_up_the_ledger and len(look.queue.open) > 1:
            self.words = "too few of its servers store its log"
            return replace(close, until_kept=True)  # as every server stores a closed job's
        elif absent := self._absent_sites():
            self.words = f"it waits for {', '.join(absent)}"
            # Or in each of its turns another job would be opened beside it, and lose its place.
            return replace(close, runs_alone=bool(status and status.most_jobs <= 1))
        else:
            return None
        return close

    def _absent_sites(self) -> list[str]:
        """Returns the sites that the job needs, if all are absent and it holds up another job.

        A site that reads its scans or rebuilds its weights is not absent, as its `serve` calls. One
        that rests counts as absent, but the job keeps its turn if the other job's sites rest too.
        """
        look, job, status = self._look, self._job, self._look.working
        was_stopped = look.now_s - self._memory.looked_s > QUEUE_HOLD_S  # and so took no calls
        if not status or status.paused or self._has_advanced or was_stopped:
            self.since_s.pop("stalled", None)
            return []
        # A site's `serve` asks the servers in turn. The patience doubles with each turn, so that
        # two jobs which both lack a site do not keep displacing each other.
        servers = len(look.addresses.keys() - look.queue.gone)
        patience_s = AWAY_S * 2**self._memory.earlier_turns + QUEUE_HOLD_S * servers
        if not self._has_held("stalled", patience_s):
            return []
        needed = self._yet_to_judge(status) if status.finished else self._awaited()
        if self._is_left_to_the_late(status) and status.snapshots:  # a closed job takes no parts
            if TRUNK in (owing := status.snapshots[-1].awaited):
                return []
            needed = [*dict.fromkeys([*needed, *owing])]
        needed, resting = needed or self._resting_scorers, rests_of(status.limits, status.limits)
        # A job that retires its absent sites ends by itself, but only if it keeps its turn.
        retiring_s = 2 * (job.job.retire_after_s or 0) if resting.keys().isdisjoint(needed) else 0
        if not self._has_held("stalled", retiring_s):
            return []
        sound = (site for site in needed if not (job.site_is(site, "failing") or site in resting))
        if any(look.called_s.get(site, -math.inf) > look.now_s - patience_s for site in sound):
            return []
        is_full = status.most_jobs <= len(look.queue.open)
        able = (other for other in look.in_line if _has_a_site_beside(other, resting))
        return needed if any(is_full or job.excludes(other) for other in able) else []


def _has_a_site_beside(job: Queued, resting: Container[str]) -> bool:
    sites = [site for site in job.job.hospitals if not job.stays_away(site)]
    return not sites or any(site not in resting for site in sites)


def _unretired(status: Status) -> list[str]:
    return [site for site in status.saved_by_hospital if site not in status.retired]


def _failure_in(status: Status, versions: Versions) -> str:
    """Of a log that has a final snapshot."""
    if status.cancelled:
        return CANCELLED
    if any(each.is_spoilt for each in status.snapshots):
        return SKIPPED
    if status.snapshots:
        result = status.snapshots[usual_snapshot(status.snapshots)]
        if why := result.why_diverged(versions, _unretired(status)):
            return why
    return NO_SITE if status.retired and not _unretired(status) else ""
