"""How one job stands in the queue. `alliance.py` reads the notices that change that.

Who takes part is decided for good in the job's own log: a job is planned for all the sites that it
was offered to, and the log retires those that stay away. A *newcomer* is invited later. It *enters*
once nobody's word is awaited and it is in no other open job, and the servers then admit it.
"""

from collections.abc import Set
from dataclasses import dataclass, field
from typing import Literal

from splitledger.config.job import USUAL_MEMORY_MIB, Job
from splitledger.config.names import is_hospital
from splitledger.protocol.notices import (
    Answer,
    Close,
    Finished,
    Offer,
    Plan,
    ServerReport,
    SiteReport,
)
from splitledger.protocol.turns import Turn

FIRST = "first"  # the name of the job that was provisioned
CANCELLED = "the operator has cancelled it"
NO_SITE = "no site takes part"
REMOVED = "the operator has removed it"
NO_START = "the job that it starts from has been removed"

JobState = Literal["waiting", "running", "finished", "failed"]


@dataclass
class Queued:
    """One job. What the servers and sites have reported is of its latest attempt."""

    run: str
    job: Job
    plan: Plan
    attempt: int = 0
    offered_by: int = 0  # the serial number of the certificate that signed its latest offer
    answers: list[tuple[str, Answer]] = field(default_factory=list)  # with their sites
    approved: set[str] = field(default_factory=set)
    declined: set[str] = field(default_factory=set)
    left_out: set[str] = field(default_factory=set)
    doubted: set[str] = field(default_factory=set)  # those of them that a revoked key left out
    invited: dict[str, int] = field(default_factory=dict)  # the newcomers, with their studies
    welcomed: set[tuple[str, str]] = field(default_factory=set)  # a site, and a newcomer
    entered: list[str] = field(default_factory=list)  # in the order in which the log must admit
    is_cancelled: bool = False
    stops: dict[int, int] = field(default_factory=dict)  # each `StopAt`, by its signer's serial
    is_removed: bool = False
    lacks_its_start: bool = False  # which only release 0.2.0 could bring about
    finished: Finished | None = None  # and left open
    finished_by: int = 0  # the serial number of the certificate that signed that
    grown_to: int = 0  # servers, if some have been added
    retired: frozenset[str] = frozenset()  # the sites, as a server has read in the job's log
    retired_as_of: tuple[int, int] = (0, 0)  # see `Retirements`
    retired_by: int = 0  # the serial number of the certificate that signed that
    sites: dict[str, SiteReport] = field(default_factory=dict)
    servers: dict[str, ServerReport] = field(default_factory=dict)
    ended: Close | None = None
    closed_by: int = 0  # the serial number of the certificate that signed that
    # These may be of an earlier attempt.
    opened_attempt: int | None = None  # the last that has had a turn
    had_a_turn: set[str] = field(default_factory=set)  # the sites that took part while it was open
    place: int = 0  # in the order in which jobs have been opened
    turn: int = 0  # the number of its last
    turns: list[Turn] = field(default_factory=list)  # that the ledger must still keep
    zoned_s: int = 0  # when the zones were named that the queue had as its last turn began
    end: int = 0  # of its log, when it was last closed
    runs_alone: bool = False  # as it has once had too little memory beside other jobs
    waits_until_kept: bool = False  # as its last turn kept the ledger from being trimmed
    saved: int = 0  # steps, at least
    earlier_ends: tuple[int, ...] = ()  # of the generations of a ledger that it once had to itself
    adopted_in: int = 0  # the generation of the one ledger that took it over from there

    @property
    def name(self) -> str:
        return self.plan.name

    @property
    def is_first(self) -> bool:
        """Whether the job came with the kits, which are then its folders and its approval."""
        return self.run == self.plan.alliance

    @property
    def knows_its_sites(self) -> bool:
        """Whether its offer names them all. Otherwise only its log knows whom it has admitted."""
        return not self.is_first

    def may_have(self, name: str) -> bool:
        """Whether its log can have a hospital of that name."""
        return name in self.job.hospitals if self.knows_its_sites else is_hospital(name)

    def is_offered_to(self, site: str) -> bool:
        return site in self.job.hospitals or site in self.invited

    @property
    def newcomers(self) -> list[str]:
        """Those that are invited, and may yet enter."""
        waiting = (site for site in self.invited if site not in self.entered)
        return [] if self.is_over else [site for site in waiting if not self.stays_away(site)]

    def awaited_for(self, newcomer: str, asking: Set[str]) -> list[str]:
        """Returns the sites whose approval the newcomer lacks, which may include its own.

        No node knows all the sites of the first job, so there every site that asks has a say.
        """
        sites = self.job.hospitals if self.knows_its_sites else {*asking} - {*self.newcomers}
        others = (site for site in asking if site in sites and self._occupies(site))
        unheard = sorted(site for site in others if (site, newcomer) not in self.welcomed)
        return unheard if self.is_approved_by(newcomer) else [newcomer, *unheard]

    def let_in(self, newcomer: str) -> None:
        self.entered.append(newcomer)
        if self.knows_its_sites:
            self.job = self.job.grown({site: self.invited[site] for site in self.entered})

    def holds(self, site: str) -> bool:
        return site in self.job.hospitals and self._occupies(site)

    def offer(self, attempt: int) -> Offer:
        return Offer(self.run, attempt, None if self.is_first else self.plan)

    @property
    def has_begun(self) -> bool:
        return self.opened_attempt is not None

    @property
    def has_had_a_turn(self) -> bool:
        return self.opened_attempt == self.attempt

    @property
    def is_open(self) -> bool:
        return bool(self.turns) and self.turns[-1].end is None

    @property
    def is_waiting(self) -> bool:
        return not (self.is_open or self.ended)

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

    def is_stopped_by(self, saved: int) -> bool:
        """Says whether an operator has told the job to stop after at most so many steps."""
        return any(steps <= saved for steps in self.stops.values())

    def stays_away(self, site: str) -> bool:
        return site in self.declined or site in self.left_out

    def takes_part(self, site: str) -> bool:
        return self.is_approved_by(site) and not self.stays_away(site)

    def note_sites(self) -> None:
        if self.is_open:
            self.had_a_turn.update(filter(self.takes_part, self.job.hospitals))

    @property
    def needs_the_servers(self) -> bool:
        """Whether it can share them with no other job.

        A budget that was chosen for a large network counts on a whole machine.
        """
        is_large = (self.job.chosen.trunk_memory_mib or 0) > USUAL_MEMORY_MIB
        return self.runs_alone or is_large or not self.knows_its_sites

    def excludes(self, other: "Queued") -> bool:
        """Says whether the two cannot be open together. A hospital is in one job at a time."""
        shared = (site for site in self.job.hospitals if site in other.job.hospitals)
        share_a_site = any(self._occupies(site) and other._occupies(site) for site in shared)
        return share_a_site or self.needs_the_servers or other.needs_the_servers

    def _occupies(self, site: str) -> bool:
        return self.takes_part(site) and site not in self.retired

    @property
    def has_no_site(self) -> bool:
        return all(map(self.stays_away, self.job.hospitals))

    @property
    def returning(self) -> set[str]:
        """The sites that another offer brings back, as a thief may have left the job with none."""
        return self.doubted - self.declined if self.lacks_sites else set()

    @property
    def lacks_sites(self) -> bool:
        return self.failure == NO_SITE or (self.has_no_site and self.knows_its_sites)

    @property
    def hospitals(self) -> list[str]:
        if self.ended:
            return list(self.ended.hospitals)
        return list(filter(self.takes_part, self.job.hospitals))

    @property
    def unanswered(self) -> list[str]:
        asked = (site for site in self.job.hospitals if not self.stays_away(site))
        return [site for site in asked if not self.is_approved_by(site)]

    def awaits_the_answer_of(self, site: str) -> bool:
        is_asked = site in self.unanswered or site in self.newcomers
        return is_asked and not (self.is_approved_by(site) or self.is_over)

    @property
    def failure(self) -> str:
        """Why it has failed, if it has. Only a trunk server ends a job that has begun."""
        if self.ended:
            return self.ended.failure
        reasons = {
            CANCELLED: self.is_cancelled,
            NO_SITE: self.has_no_site and self.knows_its_sites,
            NO_START: self.lacks_its_start,
        }
        found = (reason for reason, holds in reasons.items() if holds and self.is_waiting)
        return next(found, REMOVED if self.is_removed else "")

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
