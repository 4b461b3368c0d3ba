"""What a set of notices says: how each job stands, and which job has the machines.

Only the job that has begun in the highest place can be running. A server with an old set gives a
low place, and a job that has reached the ledger takes a place far ahead, so whoever knows little
cannot stop a job that trains. Until then, nodes may disagree on which job runs. That costs only
time: each job has its own folders, log and keys, and the one that gives way simply waits again.

What must be agreed for good is decided in the job's own log: a job is planned for all the sites
that it was offered to, and the log retires those that stay away.

What a revoked certificate has signed is *doubted* (see `belief.py`). It still says that a job
exists, has begun or is over, so that nothing vanishes or runs again. But no node waits for a
position that it names, and it gives way to whatever a certificate in force says.
"""

import collections
import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.zones import NO_ZONES, latest
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Denied,
    Dismissed,
    Ended,
    Enrolled,
    Grown,
    Key,
    LeftOut,
    Offer,
    Plan,
    Reached,
    Removed,
    ServerReport,
    SiteReport,
    Statement,
    ZonesNamed,
    rank_of,
)
from splitledger.protocol.steps import digest

FIRST = "first"  # the name of the job that was provisioned
CANCELLED = "the operator has cancelled it"
NO_SITE = "no site takes part"
REMOVED = "the operator has removed it"
NO_START = "the job that it starts from has been removed"
PLACES_AHEAD = 100  # more than the jobs that an old set could begin, and give up, without a ledger

JobState = Literal["waiting", "running", "finished", "failed"]


@dataclass
class Queued:
    """One job. What the servers and sites have reported is of its latest attempt."""

    run: str
    job: Job
    plan: Plan
    attempt: int = 0
    approved: set[str] = field(default_factory=set)
    declined: set[str] = field(default_factory=set)
    left_out: set[str] = field(default_factory=set)
    is_cancelled: bool = False
    is_withdrawn: bool = False  # it was cancelled while it waited, whoever has begun it since
    is_overtaken: bool = False  # another job has begun in a higher place
    removal: Removed | None = None
    is_removed: bool = False  # unless that removal has come too late
    settled_by: set[str] = field(default_factory=set)  # the servers that call the removal final
    is_removed_in_time: bool = False  # as this copy shows, whatever any server calls final
    is_to_be_deleted: bool = False  # that is so, and enough keys in force call the removal final
    is_deleted: bool = False  # some node may have deleted it, so it stays removed
    lacks_its_start: bool = False
    is_left_open: bool = False  # it has finished under `start`. Only `jobs` asks, to show that.
    grown_to: int = 0  # servers, if some have been added
    sites: dict[str, SiteReport] = field(default_factory=dict)
    servers: dict[str, ServerReport] = field(default_factory=dict)
    # These three may be of an earlier attempt.
    last_begun: Began | None = None
    last_reached: Reached | None = None
    last_ended: Ended | None = None
    # And these come of doubted notices.
    may_have_grown: bool = False
    once_settled_by: set[str] = field(default_factory=set)
    doubted_answers: list[tuple[str, Answer]] = field(default_factory=list)  # with their sites
    doubted_ends: list[Ended] = field(default_factory=list)  # that say that it is finished
    last_denied: Denied | None = None

    @property
    def name(self) -> str:
        return self.plan.name

    @property
    def is_first(self) -> bool:
        """Whether the job came with the kits, which are then its folders and its approval."""
        return self.run == self.plan.alliance

    def offer(self, attempt: int) -> Offer:
        return Offer(self.run, attempt, None if self.is_first else self.plan)

    @property
    def has_begun(self) -> bool:
        return self.last_begun is not None

    @property
    def has_had_a_turn(self) -> bool:
        return self.last_begun is not None and self.last_begun.attempt == self.attempt

    @property
    def is_waiting(self) -> bool:
        """Its latest attempt has not begun, or that beginning does not count."""
        return not self.has_had_a_turn or self.is_overtaken or self.is_withdrawn

    @property
    def place(self) -> int:
        """In the order in which jobs have begun."""
        return self.last_begun.place if self.last_begun else 0

    @property
    def reached(self) -> Reached:
        return self.last_reached or Reached(self.run)

    @property
    def ended(self) -> Ended | None:
        """A final snapshot ends the job for every attempt."""
        last = self.last_ended
        return last if last and (last.attempt == self.attempt or last.final_position) else None

    @property
    def closed_at(self) -> int:
        """The position up to which a server waits for the log of the closed job."""
        return self.ended.final_position if self.ended and not self.doubted_ends else 0

    @property
    def has_outlived_its_removal(self) -> bool:
        """A key in force says that a later attempt has finished, so nobody has deleted it."""
        ended, removal = self.ended, self.removal
        return bool(self.closed_at and ended and removal and ended.attempt > removal.attempt)

    @property
    def unchecked_ends(self) -> list[Ended]:
        denied = self.last_denied.ends if self.last_denied else ()
        return [each for each in self.doubted_ends if digest(encode(each)) not in denied]

    @property
    def denial(self) -> Denied:
        """What a server says if the log shows that the job is not finished."""
        turn = self.last_denied.turn + 1 if self.last_denied else 0
        return Denied(self.run, turn, tuple(digest(encode(each)) for each in self.doubted_ends))

    @property
    def roster(self) -> list[str]:
        """The servers that were ever in its log. The others only keep the job once it is closed."""
        return [f"trunk-{number}" for number in range(max(self.grown_to, self.job.trunk_servers))]

    @property
    def label(self) -> str:
        """As `Credentials.job` has it."""
        return "" if self.is_first else self.run

    def is_approved_by(self, site: str) -> bool:
        """To take a kit for the first job was to approve that job."""
        return site in self.approved or self.is_first

    def stays_away(self, site: str) -> bool:
        """Only this counts against a site. Its approval may merely be missing from this copy."""
        return site in self.declined or site in self.left_out

    def takes_part(self, site: str) -> bool:
        return self.is_approved_by(site) and not self.stays_away(site)

    @property
    def has_no_site(self) -> bool:
        return all(map(self.stays_away, self.job.hospitals))

    @property
    def hospitals(self) -> list[str]:
        if self.ended:
            return list(self.ended.hospitals)
        return list(filter(self.takes_part, self.job.hospitals))

    @property
    def unanswered(self) -> list[str]:
        asked = (site for site in self.job.hospitals if not self.stays_away(site))
        return [site for site in asked if not self.is_approved_by(site)]

    @property
    def failure(self) -> str:
        """Why it has failed, if it has. Only a trunk server ends a job that has begun."""
        if self.ended:
            return self.ended.failure
        reasons = {
            CANCELLED: self.is_cancelled,
            NO_SITE: self.has_no_site and not self.is_first,  # or its log may have others
            NO_START: self.lacks_its_start,
        }
        found = (reason for reason, holds in reasons.items() if holds and self.is_waiting)
        return next(found, REMOVED if self.is_removed else "")

    @property
    def is_over(self) -> bool:
        return bool(self.ended or self.failure)

    @property
    def has_final_snapshot(self) -> bool:
        return bool(self.ended and self.ended.final_position)

    def site_is(self, site: str, says: str) -> bool:
        return site in self.sites and self.sites[site].says == says

    @property
    def server_errors(self) -> dict[str, str]:
        return {server: report.error for server, report in self.servers.items() if report.error}

    def _note(self, about: str, statement: Statement) -> None:
        match statement:
            case Answer():
                (self.approved if statement.says == "approved" else self.declined).add(about)
            case LeftOut():
                self.left_out.add(about)
            case Removed(is_final=True):
                self.settled_by.add(about)
            case Removed():
                self.removal = statement
            case Grown():
                self.grown_to = statement.servers
            case Began():
                self.last_begun = statement
            case Reached():
                self.last_reached = statement
            case Ended():
                self.last_ended = statement
            case Denied():
                self.last_denied = statement
            case Cancelled() if statement.attempt == self.attempt:
                self.is_cancelled, self.is_withdrawn = True, statement.was_waiting
            case SiteReport() if statement.attempt == self.attempt:
                self.sites[about] = statement
            case ServerReport() if statement.attempt == self.attempt:
                self.servers[about] = statement

    def _note_doubted(self, doubted: list[tuple[str, Statement]]) -> None:
        """After all the others. A report counts for nothing, as its node makes it again."""
        for about, statement in doubted:
            match statement:
                case Answer():
                    known = self.approved if statement.says == "approved" else self.declined
                    self.doubted_answers += [] if about in known else [(about, statement)]
                    known.add(about)
                case Began():
                    begun = replace(statement, attempt=min(statement.attempt, self.attempt))
                    self.last_begun = max(self.last_begun or begun, begun, key=rank_of)
                case Cancelled() if statement.attempt == self.attempt and not self.is_cancelled:
                    self.is_cancelled = self.is_withdrawn = True  # which stops no log for good
                case Grown():
                    self.may_have_grown = True
                case Removed():
                    self.once_settled_by.add(about)
                case Reached() if not self.last_reached:  # no member may begin its ledger afresh
                    self.last_reached = replace(statement, generation=0, position=1, saved=0)
        left_out = {about for about, statement in doubted if isinstance(statement, LeftOut)}
        if not left_out.issuperset(self.job.founding):  # which may leave the job no site
            self.left_out |= left_out
        if not self.has_final_snapshot:
            self._note_doubted_ends([each for _, each in doubted if isinstance(each, Ended)])

    def _note_doubted_ends(self, ends: list[Ended]) -> None:
        """A finished job stays so until a server has read its log, and denies that."""
        self.doubted_ends = [each for each in ends if each.final_position or not each.failure]
        others = (each for each in ends if each not in self.doubted_ends)
        if self.unchecked_ends:
            self.last_ended = replace(max(self.unchecked_ends, key=rank_of), attempt=self.attempt)
            self.last_begun = self.last_begun or Began(self.run, 0, 0)  # so that servers keep it
        elif not self.ended:
            self.last_ended = next(
                (e for e in others if e.attempt == self.attempt), self.last_ended
            )


class Queue:
    def __init__(
        self,
        first_run: str,
        first_job: Job,
        said: Mapping[Key, Statement],
        doubted: Iterable[tuple[Key, Statement]] = (),
    ) -> None:
        doubted = sorted(doubted, key=lambda each: (each[0], rank_of(each[1])), reverse=True)
        both = [*doubted, *said.items()]
        # Each kit has the first job's file, code and servers, so its plan brings none of them.
        first = Plan(first_run, FIRST, job_file="", code="", files={}, servers={})
        jobs = {first_run: Queued(first_run, first_job, first)}
        offers = (each for _, each in both if isinstance(each, Offer))
        for offer in sorted(offers, key=lambda each: each.attempt):
            job = offer.plan.job if offer.plan else first_job
            jobs[offer.run] = Queued(offer.run, job, offer.plan or first, offer.attempt)
        jobs[first_run].last_begun = Began(first_run, attempt=0, place=0)
        for (run, _, about), statement in said.items():
            jobs[run]._note(about, statement)
        doubted_of = collections.defaultdict[str, list[tuple[str, Statement]]](list)
        for (run, _, about), statement in doubted:
            doubted_of[run].append((about, statement))
        for each in jobs.values():
            each._note_doubted(doubted_of[each.run])
        self._foretold = {getattr(statement, "attempt", 0) for _, statement in doubted}
        self.jobs = sorted(jobs.values(), key=lambda each: (each.attempt, each.run))
        self.by_run = jobs
        self.enrolled = {key[2]: it.address for key, it in both if isinstance(it, Enrolled)}
        self.surely_enrolled = {key[2] for key, it in said.items() if isinstance(it, Enrolled)}
        named = (each.zones for each in said.values() if isinstance(each, ZonesNamed))
        self.zones = latest(NO_ZONES, *named)
        offered = {each.run for each in said.values() if isinstance(each, Offer)}
        plans = (job.plan for job in self.jobs if job.run in offered)
        self.planned = {name: at for plan in plans for name, at in plan.servers.items()}
        dismissed = [each for each in said.values() if isinstance(each, Dismissed)]
        self.gone = {each.server for each in dismissed if each.has_left}
        self.leaving = {each.server for each in dismissed if not each.stays} - self.gone
        self.dismissal_turns = {each.server: each.turn for each in dismissed}
        self._settle_removals({*first_job.servers, *self.enrolled} - self.gone)
        begun = [each for each in self.jobs if each.has_begun]
        self._latest = max(begun, key=lambda each: each.place)  # in a tie, the earliest offer
        for each in begun:
            each.is_overtaken = each is not self._latest

    def _settle_removals(self, servers: set[str]) -> None:
        """A removal may cross a `retry`, or the offer of a job that starts from the removed one.

        The removal wins unless that other job has begun. A server that has the removal begins
        neither. So once every server has it, the removal is made final, and only then carried out.
        Two servers must say so. As both keys may be stolen, no node deletes on a revoked key's
        word, or if it can see that the removal has come too late. And revoked keys overrule a
        beginning only if a server has gone by their word, and so repeats it with a key in force.
        """
        enough = 2 if len(servers) > 1 else 1
        in_time = self._removed(deleted=set())
        for job in self.jobs:
            is_settled = len(job.settled_by) >= enough
            was_settled = len(job.settled_by | job.once_settled_by) >= enough
            job.is_removed_in_time = job.run in in_time
            job.is_to_be_deleted = is_settled and job.is_removed_in_time
            is_upheld = bool(job.settled_by) and not job.has_outlived_its_removal
            job.is_deleted = is_settled or (was_settled and (is_upheld or job.is_removed_in_time))
        for run in self._removed(deleted={job.run for job in self.jobs if job.is_deleted}):
            self.by_run[run].is_removed = True
        for removed in (job for job in self.jobs if job.is_removed):
            for heir in self.heirs_of(removed):
                heir.lacks_its_start = True

    def _removed(self, deleted: set[str]) -> set[str]:
        """The runs that are `deleted`, and those whose removal no beginning has taken back."""
        removed, starts = {*deleted}, {}
        for job in self.jobs:
            began = job.last_begun
            if job.removal and job.removal.attempt >= (began.attempt if began else 0):
                removed.add(job.run)
            if began and job.plan.start:
                starts[job.run] = job.plan.start.run
        while needed := ({starts[run] for run in starts.keys() - removed} & removed) - deleted:
            removed -= needed
        return removed

    @property
    def running(self) -> Queued | None:
        """The job that has the ledger."""
        return None if self._latest.is_waiting or self._latest.is_over else self._latest

    @property
    def closed(self) -> list[Queued]:
        """The jobs that have begun, and are neither running nor removed."""
        running, begun = self.running, (each for each in self.jobs if each.has_begun)
        return [each for each in begun if each is not running and not each.is_removed]

    @property
    def in_line(self) -> list[Queued]:
        """The jobs that wait only for their turn. One that waits for an answer holds up no other.

        A job that has given up its turn goes behind those that have waited since.
        """
        waiting = (each for each in self.jobs if each.is_waiting and not each.is_over)
        answered = (each for each in waiting if not each.unanswered)
        return sorted(answered, key=lambda each: each.place if each.has_had_a_turn else -1)

    @property
    def ready(self) -> list[Queued]:
        """The jobs that could begin now."""
        return [] if self.running else self.in_line

    @property
    def next_attempt(self) -> int:
        """One that a revoked key has not cancelled or ended in advance."""
        later = itertools.count(1 + self.jobs[-1].attempt)
        return next(attempt for attempt in later if attempt not in self._foretold)

    @property
    def next_place(self) -> int:
        return 1 + self._latest.place

    def heirs_of(self, job: Queued) -> list[Queued]:
        """Returns the jobs that start from it. A server with a new disk needs it for those."""
        kept = (each for each in self.jobs if not each.is_removed)
        return [e for e in kept if e.plan.start and e.plan.start.run == job.run]

    def state_of(self, job: Queued) -> JobState:
        if job.is_over or job.is_left_open:
            return "failed" if job.failure else "finished"
        return "running" if job is self.running else "waiting"

    def named(self, name: str) -> list[Queued]:
        """Two operators may have chosen one name at the same time. A run ID tells those apart."""
        if name in self.by_run:
            return [self.by_run[name]]
        return [each for each in self.jobs if each.name == name]
