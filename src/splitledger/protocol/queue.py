"""What a set of notices says: how each job stands, and which job has the machines.

Nodes whose sets differ may disagree for a while on which job runs. That costs only time. Each job
has its own folders, log and keys, so to be stopped for another job is like any other crash. What
must be agreed for good is decided in the job's own log: a job is planned for all the sites that it
was offered to, and the log retires those that stay away.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from splitledger.config.job import Job
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Ended,
    Gone,
    Key,
    LeftOut,
    Offer,
    Plan,
    Removed,
    ServerReport,
    SiteReport,
    Statement,
)

FIRST = "first"  # the name of the job that was provisioned
CANCELLED = "the operator has cancelled it"
NO_SITE = "no site takes part"

JobState = Literal["waiting", "running", "finished", "failed"]


@dataclass
class Queued:
    """One job. What the servers and sites have reported is of its latest attempt."""

    run: str
    job: Job
    plan: Plan | None = None
    attempt: int = 0
    approved: set[str] = field(default_factory=set)
    declined: set[str] = field(default_factory=set)
    left_out: set[str] = field(default_factory=set)
    place: int | None = None  # in the order in which jobs have begun
    last_place: int | None = None  # also of an earlier attempt
    is_cancelled: bool = False
    is_removed: bool = False
    sites: dict[str, SiteReport] = field(default_factory=dict)
    servers: dict[str, ServerReport] = field(default_factory=dict)
    gone: set[str] = field(default_factory=set)  # servers
    ended: Ended | None = None
    last_end: Ended | None = None  # also of an earlier attempt

    @property
    def name(self) -> str:
        return self.plan.name if self.plan else FIRST

    @property
    def has_begun(self) -> bool:
        return self.last_place is not None

    @property
    def label(self) -> str:
        """As `Credentials.job` has it."""
        return self.run if self.plan else ""

    def is_approved_by(self, site: str) -> bool:
        """To take a kit for the first job was to approve that job."""
        return site in self.approved or self.plan is None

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
        if self.is_removed or (self.is_cancelled and self.place is None):
            return CANCELLED
        if self.place is not None:
            return ""
        return NO_SITE if self.has_no_site else ""

    @property
    def is_over(self) -> bool:
        return bool(self.ended or self.failure)

    @property
    def has_final_snapshot(self) -> bool:
        return bool(self.ended and self.ended.has_final_snapshot)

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
            case Removed() if statement.attempt == self.attempt:
                self.is_removed = True
            case Gone():
                self.gone.add(about)
            case Began():
                self.last_place = statement.place
                self.place = statement.place if statement.attempt == self.attempt else self.place
            case Ended():
                self.last_end = statement
                is_in_force = statement.attempt == self.attempt or statement.has_final_snapshot
                self.ended = statement if is_in_force else None
            case Cancelled() if statement.attempt == self.attempt:
                self.is_cancelled = True
            case SiteReport() if statement.attempt == self.attempt:
                self.sites[about] = statement
            case ServerReport() if statement.attempt == self.attempt:
                self.servers[about] = statement


class Queue:
    def __init__(self, first_run: str, first_job: Job, said: Mapping[Key, Statement]) -> None:
        jobs = {first_run: Queued(first_run, first_job, place=0)}
        for offer in (each for each in said.values() if isinstance(each, Offer)):
            job = offer.plan.job if offer.plan else first_job
            jobs[offer.run] = Queued(offer.run, job, offer.plan, offer.attempt)
        jobs[first_run].last_place = 0
        for (run, _, about), statement in said.items():
            jobs[run]._note(about, statement)
        self.jobs = sorted(jobs.values(), key=lambda each: (each.attempt, each.run))
        self.by_run = jobs
        # Whoever removed a job may not have heard of one that starts from it.
        while needed := [job for job in self.jobs if job.is_removed and self.heirs_of(job)]:
            needed[0].is_removed = False
        begun = [each for each in self.jobs if each.has_begun]
        self._begun = sorted(begun, key=lambda each: each.last_place or 0)

    @property
    def running(self) -> Queued | None:
        begun = (each for each in self._begun if each.place is not None)
        return next((each for each in begun if not each.is_over), None)

    @property
    def open(self) -> Queued | None:
        """The job that has the ledger. One that has finished keeps it until the next begins."""
        lingering = (each for each in self._begun[-1:] if each.ended and not each.failure)
        return self.running or next((each for each in lingering if not each.is_removed), None)

    @property
    def ready(self) -> list[Queued]:
        """The jobs that could begin now. One that waits for an answer holds up no other."""
        waiting = (each for each in self.jobs if each.place is None and not each.is_over)
        return [] if self.running else [each for each in waiting if not each.unanswered]

    @property
    def next_attempt(self) -> int:
        return 1 + self.jobs[-1].attempt

    @property
    def next_place(self) -> int:
        return 1 + max((each.last_place or 0 for each in self._begun), default=0)

    def gone_since(self, job: Queued) -> tuple[str, ...]:
        """The servers that later jobs have given up. A closed job's own log cannot say so."""
        later = (each for each in self._begun if (each.last_place or 0) > (job.last_place or 0))
        return tuple(sorted({server for each in later for server in each.gone}))

    def heirs_of(self, job: Queued) -> list[Queued]:
        """The jobs that start from it, and need it to make up for a lost disk."""
        kept = (each for each in self.jobs if not each.is_removed)
        return [e for e in kept if e.plan and e.plan.start and e.plan.start.run == job.run]

    def state_of(self, job: Queued) -> JobState:
        if job.is_over:
            return "failed" if job.failure else "finished"
        return "running" if job is self.running else "waiting"

    def named(self, name: str) -> list[Queued]:
        """Two operators may have chosen one name at the same time. A run ID tells those apart."""
        if name in self.by_run:
            return [self.by_run[name]]
        return [each for each in self.jobs if each.name == name]
