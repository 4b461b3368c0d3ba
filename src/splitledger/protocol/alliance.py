"""Reads the queue: how each job stands, which jobs are open, and which servers there are.

It is a pure function of the notices in the ledger's order, so every node that has read equally far
agrees. Any notice may be stale, or there twice. One that counts becomes a `Record`, and the records
are the queue's log. No rule here may depend on a node's own files, which differ.

What a certificate has signed before its `Revoke` counts, and nothing after that. An operator undoes
a thief's earlier notices with `cancel` and `retry`. What cannot be undone needs a warrant.
"""

import bisect
import collections
import contextlib
from collections.abc import Callable, Iterable
from functools import partial

import msgspec
from cryptography import x509
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.names import is_hospital
from splitledger.config.zones import NO_ZONES, latest
from splitledger.protocol import notices
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import UNCUT
from splitledger.protocol.notices import (
    Adopted,
    Answer,
    Asks,
    Cancelled,
    Close,
    Dismissed,
    Enrolled,
    Finished,
    Grown,
    Holder,
    Imported,
    Invited,
    Kept,
    LeftOut,
    Notice,
    Offer,
    Open,
    Plan,
    Removed,
    Retirements,
    Revoke,
    RevokeOnly,
    ServerReport,
    Serving,
    SiteReport,
    Statement,
    StopAt,
    Welcomed,
    ZonesNamed,
    decode_notice,
    ends_turn,
)
from splitledger.protocol.queue import FIRST, JobState, Queued
from splitledger.protocol.steps import Number, first_chain_hash, next_chain_hash
from splitledger.protocol.turns import FIRST_TURN, Turn

# Each of these bounds what one certificate can make every node keep.
MOST_OFFERS = 200  # not counting the jobs that have been removed
MOST_LEFT_OUT = 1000  # of the first job, whose hospitals no node knows for sure
MOST_INVITED = 1000  # to one job
MOST_NOTICES = 20_000
MOST_BYTES = 1 << 28
MOST_NOTICE_BYTES = 1 << 19


class Record(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """An entry of the queue's log: a notice, or else the end of a generation of the ledger."""

    position: Number  # in the ledger
    notice: bytes = b""
    cuts: dict[str, Number] = {}  # as in `Generation`


class Alliance:
    def __init__(self, first_run: str, first_job: Job, authorities: tuple[bytes, bytes]) -> None:
        """`authorities` are the certificates of the core's and of the edge's."""
        self.anew: Callable[[], Alliance] = partial(Alliance, first_run, first_job, authorities)
        self._run, self._authorities = first_run, authorities
        self.records: list[Record] = []
        self.chains = [first_chain_hash(first_run)]  # the chain hash after so many records
        self.generation = 0  # of the ledger
        self.is_founded = False  # by its `Imported`, before which no other notice counts
        # Each kit has the first job's file, code and servers, so its plan brings none of them.
        plan = Plan(first_run, FIRST, job_file="", code="", files={}, servers={})
        first = Queued(first_run, first_job, plan, opened_attempt=0, turns=[FIRST_TURN])
        first.note_sites()
        self.first, self.by_run = first, {first_run: first}
        self.jobs = [first]  # in the order of their latest offers
        self.servings: dict[tuple[str, int], Serving] = {}  # by site and serial number
        self.asks: dict[str, Asks] = {}  # the last, by site
        self.enrolled: dict[str, str] = {}
        self.zones, self._zoned_by = NO_ZONES, ""
        self.gone, self.leaving, self.dismissals = set[str](), set[str](), 0
        self.revoked: set[int] = set()  # serial numbers
        self._names: dict[int, str] = {}  # of those that have signed, by serial number
        self._left_out = collections.defaultdict[int, list[LeftOut]](list)  # likewise
        self._notices, self._bytes = collections.Counter[int](), collections.Counter[int]()

    # What the queue says.

    @property
    def open(self) -> list[Queued]:
        return [job for job in self.jobs if job.is_open]

    @property
    def closed(self) -> list[Queued]:
        """The jobs that have begun, and are neither open nor removed."""
        return [job for job in self.jobs if job.has_begun and not (job.is_open or job.is_removed)]

    @property
    def in_line(self) -> list[Queued]:
        """The jobs that wait only for their turn. One that waits for an answer holds up no other.

        A job that has given up its turn goes behind those that have waited since.
        """
        waiting = (each for each in self.jobs if each.is_waiting and not each.is_over)
        answered = (each for each in waiting if not (each.unanswered or each.waits_until_kept))
        return sorted(answered, key=lambda each: each.place if each.has_had_a_turn else -1)

    @property
    def ready(self) -> list[Queued]:
        """The jobs that could be opened now."""
        opened = self.open
        return [job for job in self.in_line if not any(map(job.excludes, opened))]

    @property
    def asking(self) -> set[str]:
        """The sites whose approval a newcomer to their jobs needs."""
        return {site for site, said in self.asks.items() if said.asks}

    def is_busy(self, site: str, but_for: Queued) -> bool:
        """The first job runs alone, so what only a node's own file says of it has no say here."""
        return any(job.holds(site) for job in self.open if job.run != but_for.run)

    @property
    def planned(self) -> dict[str, str]:
        """The servers' addresses, as the offers of certificates in force have them."""
        plans = (job.plan for job in self.jobs if job.offered_by not in self.revoked)
        return {name: at for plan in plans for name, at in plan.servers.items()}

    @property
    def next_attempt(self) -> int:
        return 1 + self.jobs[-1].attempt

    @property
    def chain_of_notices(self) -> bytes:
        """The chain hash at the last notice, whether or not a generation's end has followed it."""
        counts = range(len(self.records), 0, -1)
        return self.chains[next((count for count in counts if self.records[count - 1].notice), 0)]

    def chain_at(self, position: int) -> bytes:
        """Returns the chain hash of the records up to that position in the ledger."""
        return self.chains[bisect.bisect(self.records, position, key=lambda each: each.position)]

    def heirs_of(self, job: Queued) -> list[Queued]:
        """Returns the jobs that start from it. A server with a new disk needs it for those."""
        kept = (each for each in self.jobs if not each.is_removed)
        return [e for e in kept if e.plan.start and e.plan.start.run == job.run]

    def is_end_doubted(self, job: Queued) -> bool:
        """That it has a final snapshot may be a thief's word. Its log then decides."""
        is_by_a_thief = job.has_final_snapshot and job.closed_by in self.revoked
        return is_by_a_thief and not (job.is_removed or self.heirs_of(job))

    def state_of(self, job: Queued) -> JobState:
        if job.is_over or job.finished:
            return "failed" if job.failure else "finished"
        return "running" if job.is_open else "waiting"

    def named(self, name: str) -> list[Queued]:
        """Under release 0.2.0, two jobs could get one name. A run ID tells those apart."""
        if name in self.by_run:
            return [self.by_run[name]]
        return [each for each in self.jobs if each.name == name]

    def has_room_for(self, run: str, serial: int) -> bool:
        """Says whether that certificate may offer the job. Only a new job is ever turned away."""
        own = [job for job in self.jobs if job.offered_by == serial and not job.is_removed]
        return run in self.by_run or len(own) < MOST_OFFERS

    def is_spent(self, serial: int) -> bool:
        """Says whether that certificate has signed all that one may, and must be renewed."""
        return self._notices[serial] >= MOST_NOTICES or self._bytes[serial] >= MOST_BYTES

    def is_in_force(self, order: Statement, author: str) -> bool:
        """Says whether things are as a command's statement asks, by that one or by an earlier."""
        if not (job := self.by_run.get(order.run)):
            return False
        match order:
            case Offer(attempt=attempt):
                return job.attempt >= attempt or not (job.is_over or job.is_cancelled)
            case LeftOut(site=site):
                return site in job.left_out
            case Invited(site=site, studies=studies):
                return job.invited.get(site) == studies
            case Asks(asks=asks):
                return (author in self.asking) == asks
            case Welcomed(newcomer=place):
                return any((author, each) in job.welcomed for each in [*job.invited][place:][:1])
            case Cancelled():
                return job.is_cancelled or job.is_over
            case StopAt(saved=saved):
                return job.is_stopped_by(saved)
            case Removed():
                return job.is_removed
            case Dismissed(server=server, has_left=has_left):
                return server in self.gone or (server in self.leaving and not has_left)
            case Answer():
                return (author, order) in job.answers
        raise AssertionError(f"no command says {order}")

    # How it is read.

    def read(self, record: Record) -> bool:
        """Returns whether the record counts. If not, nothing has changed."""
        if not record.notice:
            self._recover(record)
        elif not ((notice := decode_notice(record.notice)) and self._read(notice, record)):
            return False
        self.records.append(record)
        self.chains.append(chain_after(self.chains[-1], [record]))
        return True

    def would_count(self, notice: Notice) -> bool:
        statement, signer = notice.statement, self.signer_of(notice)
        if not signer or signer.serial in self.revoked or self.is_spent(signer.serial):
            return False
        if isinstance(statement, Imported):
            return statement.run == self._run and not self.is_founded
        is_short = len(encode(notice)) <= MOST_NOTICE_BYTES
        is_sound = self.is_founded and is_short and self._is_sound(statement, signer)
        return is_sound and self._is_due(statement, signer)

    def _read(self, notice: Notice, record: Record) -> bool:
        statement, counts = notice.statement, self.would_count(notice)
        ending = [job for job in self.open if ends_turn(statement, job.run, job.turn)]
        for job in ending:  # which only wait again, unless the notice counts
            job.end = job.turns[-1].in_log(record.position - 1)
            job.turns[-1] = replace(job.turns[-1], end=job.end)
        if counts:
            signer = notices.holder_of(notice.certificate)
            self._notices[signer.serial] += 1
            self._bytes[signer.serial] += len(record.notice)
            self._apply(statement, signer, record.position)
        return counts or bool(ending)

    def signer_of(self, notice: Notice) -> Holder | None:
        """Returns who has signed it, if that one may say it."""
        is_signed = notices.author_of(notice, self._authorities)
        return notices.holder_of(notice.certificate) if is_signed else None

    def _is_sound(self, statement: Statement, signer: Holder) -> bool:
        """Says whether the statement makes sense, however its job stands."""
        job = self.by_run.get(statement.run)
        if isinstance(statement, Offer):
            return job.offer(statement.attempt) == statement if job else self._is_a_job(statement)
        if job is None:
            return False
        if isinstance(statement, LeftOut | Answer | SiteReport):
            site = statement.site if isinstance(statement, LeftOut) else signer.name
            return job.is_offered_to(site) if job.knows_its_sites else is_hospital(site)
        if isinstance(statement, Invited):
            return _may_join(job, statement)
        if isinstance(statement, Welcomed):
            is_its_site = not job.knows_its_sites or signer.name in job.job.hospitals
            return is_its_site and statement.newcomer < len(job.invited)
        if isinstance(statement, Retirements):
            return all(map(job.may_have, statement.sites))
        is_general = isinstance(
            statement, Dismissed | Asks | Serving | Enrolled | ZonesNamed | Revoke
        )
        return job.is_first or not is_general

    def _is_a_job(self, offer: Offer) -> bool:
        if plan := offer.plan:
            with contextlib.suppress(
                msgspec.DecodeError, ValueError, RecursionError, OverflowError
            ):
                encode(plan.job.network)  # as its digest will, though TOML's integers have no limit
                is_plain = plan.job == plan.job.grown(())
                return is_plain and (plan.alliance, plan.run) == (self._run, offer.run)
        return False

    def _is_due(self, statement: Statement, signer: Holder) -> bool:
        """Says whether a sound statement is news, and comes at a time when it may."""
        if isinstance(statement, Offer):
            return self._may_offer(statement, signer.serial)
        job, name = self.by_run[statement.run], signer.name
        if getattr(statement, "attempt", job.attempt) != job.attempt:
            return False
        match statement:
            case LeftOut(site=site):
                has_room = len(job.left_out) < MOST_LEFT_OUT or site in job.job.founding
                return site not in job.left_out and has_room and not job.has_final_snapshot
            case Invited(site=site):
                is_new = site not in job.invited and len(job.invited) < MOST_INVITED
                return is_new and job.is_open and not (job.is_cancelled or job.finished)
            case Asks(turn=turn):
                return turn == (self.asks[name].turn + 1 if name in self.asks else 0)
            case Welcomed():
                return not self.is_in_force(statement, name)
            case Cancelled():
                return not (job.is_cancelled or job.is_over)
            case StopAt(saved=saved):
                return not job.is_stopped_by(saved)
            case Removed():
                return job.is_over and not (job.is_removed or self.heirs_of(job))
            case Dismissed(server=server):
                return statement.turn == self.dismissals and server not in self.gone
            case Answer():
                return (name, statement) not in job.answers
            case SiteReport() | ServerReport():
                last = job.sites.get(name) or job.servers.get(name)
                return not job.is_over and (last is None or statement.turn > last.turn)
            case Serving():
                other = self.servings.get((name, signer.serial))
                return not other or _rank_of(statement) > _rank_of(other)
            case Enrolled(address=address):
                return self.enrolled.get(name) != address
            case ZonesNamed(zones=zones):
                return zones.named_s > self.zones.named_s
            case Revoke():
                return not self._serials_in(statement) <= self.revoked
            case Grown(servers=count):
                return count > job.grown_to
            case Retirements(as_of=as_of, sites=sites):
                return job.is_open and as_of > job.retired_as_of and {*sites} != job.retired
            case Open():
                return statement.turn == job.turn + 1 and any(job is each for each in self.ready)
            case Close():
                return job.is_open and statement.turn == job.turn
            case Finished(close=None):
                is_doubted = bool(job.finished) and job.finished_by in self.revoked
                return is_doubted or self.is_end_doubted(job)
            case Finished(close=Close(has_final_snapshot=True, failure="", run=run)):
                return job.is_open and run == job.run and not job.finished
            case Kept(turn=turn, end=end):
                return bool(job.turns) and (turn, end) == (job.turn, job.turns[-1].end)
        return False

    def _may_offer(self, offer: Offer, serial: int) -> bool:
        if not 0 < offer.attempt <= self.next_attempt:
            return False
        if job := self.by_run.get(offer.run):
            is_final = job.is_removed or (job.has_final_snapshot and not self.is_end_doubted(job))
            return job.is_over and offer.attempt > job.attempt and not is_final
        assert offer.plan
        if start := offer.plan.start:
            earlier = self.by_run.get(start.run)
            if not (earlier and earlier.has_final_snapshot) or earlier.is_removed:
                return False
        return not self.named(offer.plan.name) and self.has_room_for(offer.run, serial)

    def _apply(self, statement: Statement, signer: Holder, position: int) -> None:
        name = self._names[signer.serial] = signer.name
        if isinstance(statement, Offer):
            self._offer(statement, signer.serial)
        job = self.by_run[statement.run]
        match statement:
            case LeftOut():
                job.left_out.add(statement.site)
                self._left_out[signer.serial].append(statement)
            case Invited():
                job.invited[statement.site] = statement.studies
            case Asks():
                self.asks[name] = statement
            case Welcomed():
                job.welcomed.add((name, [*job.invited][statement.newcomer]))
            case Cancelled():
                job.is_cancelled = True
            case StopAt():
                job.stops[signer.serial] = statement.saved
            case Removed():
                job.is_removed, job.turns = True, []
                for heir in self.heirs_of(job):
                    heir.lacks_its_start = True
            case Dismissed(server=server):
                self.dismissals = max(self.dismissals, statement.turn + 1)
                self.gone |= {server} if statement.has_left else set()
                self.leaving = (self.leaving | {server}) - self.gone
                self.leaving -= {server} if statement.stays else set()
            case Answer():
                job.answers.append((name, statement))
                (job.approved if statement.says == "approved" else job.declined).add(name)
            case SiteReport():
                job.sites[name] = statement
            case ServerReport():
                job.servers[name] = statement
            case Serving():
                self.servings[name, signer.serial] = statement
            case Enrolled():
                self.enrolled[name] = statement.address
            case ZonesNamed():
                self.zones, self._zoned_by = latest(self.zones, statement.zones), name
            case Revoke():
                self._revoke(serials := self._serials_in(statement) - self.revoked)
                self._doubt_left_out(serials, at_once=not isinstance(statement, RevokeOnly))
            case Retirements():
                job.retired, job.retired_as_of = frozenset(statement.sites), statement.as_of
                job.retired_by = signer.serial
            case Grown():
                job.grown_to = max(job.grown_to, statement.servers)
            case Open():
                job.opened_attempt, job.turn = job.attempt, statement.turn
                job.zoned_s = self.zones.named_s
                job.place = 1 + max(each.place for each in self.jobs)
                job.turns.append(Turn(position, job.end))
            case Close():
                job.saved = max(0 if statement.has_final_snapshot else job.saved, statement.saved)
                job.runs_alone |= statement.runs_alone
                job.waits_until_kept = statement.until_kept
                job.ended, job.closed_by = None if statement.gives_way else statement, signer.serial
            case Finished():
                job.ended = None if self.is_end_doubted(job) else job.ended
                job.finished = statement if statement.close else None
                job.finished_by = signer.serial
                job.saved = statement.close.saved if statement.close else 0
            case Kept():
                job.turns, job.waits_until_kept = [], False
            case Imported():
                self._import(statement)
        if self._let_newcomers_in() or isinstance(statement, Open | Answer | Revoke):
            for each in self.open:
                each.note_sites()

    def _let_newcomers_in(self) -> bool:
        """Any notice may be the last that one has waited for. Returns whether one has entered."""
        has_grown = False
        for job in (each for each in self.jobs if each.invited and each.is_open):
            for site in () if job.is_cancelled or job.finished else job.newcomers:
                if not (job.awaited_for(site, self.asking) or self.is_busy(site, but_for=job)):
                    job.let_in(site)
                    has_grown = True
        return has_grown

    def _offer(self, offer: Offer, serial: int) -> None:
        if not (job := self.by_run.get(offer.run)):
            assert offer.plan
            job = self.by_run[offer.run] = Queued(offer.run, offer.plan.job, offer.plan)
        job.left_out, job.doubted = job.left_out - job.returning, job.doubted - job.returning
        job.finished = None
        job.attempt, job.offered_by, job.waits_until_kept = offer.attempt, serial, False
        job.ended, job.is_cancelled, job.sites, job.servers = None, False, {}, {}
        self.jobs = sorted(self.by_run.values(), key=lambda each: each.attempt)

    def _serials_in(self, revoke: Revoke) -> set[int]:
        serials = set()
        for content, authority in zip((revoke.core, revoke.edge), self._authorities, strict=True):
            with contextlib.suppress(ValueError, x509.InvalidVersion):  # then it revokes nothing
                signed = x509.load_der_x509_crl(content)
                if signed.is_signature_valid(notices.holder_of(authority).key):
                    serials |= {each.serial_number for each in signed}
        return serials

    def _revoke(self, serials: set[int]) -> None:
        """Also forgets what their holders say again by themselves, in case a thief has said it."""
        self.revoked |= serials
        for job in self.jobs:
            job.stops = {by: steps for by, steps in job.stops.items() if by not in serials}
            if job.retired_by in serials:
                job.retired, job.retired_as_of = frozenset(), (0, 0)
        for name in (self._names[serial] for serial in serials & self._names.keys()):
            self.zones = NO_ZONES if name == self._zoned_by else self.zones
            for job in self.jobs:
                job.sites.pop(name, None)
                job.servers.pop(name, None)
                job.grown_to = min(job.grown_to, len({*self.first.job.servers, *self.enrolled}))

    def _doubt_left_out(self, serials: set[int], at_once: bool) -> None:
        """A revoked key leaves no job without sites for good: `retry` brings them back.

        Release 0.3.0 did so `at_once`, and the later records of its queues count on that.
        """
        emptied = {job.run for job in self.jobs if all(map(job.stays_away, job.job.founding))}
        for order in (each for serial in serials for each in self._left_out[serial]):
            if not at_once:
                self.by_run[order.run].doubted.add(order.site)
            elif order.run in emptied:
                self.by_run[order.run].left_out.discard(order.site)

    def _import(self, imported: Imported) -> None:
        self.is_founded = True
        self.take_up(filter(None, map(decode_notice, imported.notices)))
        for adopted in imported.jobs:
            if job := self.by_run.get(adopted.run):
                _adopt(job, adopted, self.generation)

    def take_up(self, earlier: Iterable[Notice]) -> None:
        """Goes by notices of release 0.2.0, which have no order. Each needs its own signature."""
        signed = [(each, self.signer_of(each)) for each in earlier]
        said = [(notice.statement, signer) for notice, signer in signed if signer]
        said.sort(key=lambda each: (not isinstance(each[0], Offer), _rank_of(each[0])))
        for statement, signer in said:
            is_old = not isinstance(statement, Open | Close | Kept | Imported | Invited)
            if is_old and self._is_sound(statement, signer):
                job = self.by_run.get(statement.run)
                is_of_an_attempt = isinstance(statement, Cancelled | SiteReport | ServerReport)
                if not (job and is_of_an_attempt and _rank_of(statement)[0] != job.attempt):
                    self._apply(statement, signer, position=0)

    def _recover(self, record: Record) -> None:
        """The new ledger has none of the old one's entries, so each open turn begins anew."""
        self.generation += 1
        for job in self.jobs:
            if (cut := record.cuts.get(job.label, job.end)) not in (job.end, UNCUT):
                job.finished = (
                    job.finished if job.finished and job.finished.position <= cut else None
                )
                job.end, job.saved = cut, job.saved if job.finished else 0
            job.turns = [Turn(record.position, job.end)] if job.is_open else []
            job.waits_until_kept = False


def chain_after(chain: bytes, records: Iterable[Record]) -> bytes:
    for record in records:
        chain = next_chain_hash(chain, encode(record))
    return chain


def _may_join(job: Queued, invited: Invited) -> bool:
    """Each node may know other sites of the first job, so those are left to its log."""
    if not is_hospital(invited.site) or not job.knows_its_sites:
        return is_hospital(invited.site)
    with contextlib.suppress(ValueError):
        job.job.grown(job.invited | {invited.site: invited.studies})
        return invited.site not in job.job.founding
    return False


def _rank_of(statement: Statement) -> tuple[int, ...]:
    """Orders the statements of one kind that one signer has made about one thing."""
    return tuple(getattr(statement, field, 0) for field in ("attempt", "turn", "has_joined"))


def _adopt(job: Queued, adopted: Adopted, generation: int) -> None:
    job.opened_attempt, job.place = adopted.attempt, adopted.place
    job.had_a_turn.update(job.job.hospitals)
    job.ended, job.saved = adopted.ended, adopted.saved
    if not job.is_first:
        job.earlier_ends, job.adopted_in = adopted.ends, generation
    if (tail := adopted.tail) and tail.end is not None and not job.is_removed:
        job.end, job.turns = tail.end, [tail]
    elif not job.turns or job.has_final_snapshot or job.end < adopted.end:
        job.end, job.turns = adopted.end, []  # or else the rest of the first job's log is here
