"""Sees every commit, and knows what each log must hold. It uses no arithmetic of `turns.py`."""

import collections

from splitledger.config.job import Job
from splitledger.protocol.alliance import Record
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.notices import decode_notice, holder_of
from splitledger.protocol.release import QUEUE
from splitledger.protocol.turns import unlabelled
from tests.notices import unfounded
from tests.simulation.world import World


class Oracle:
    def __init__(self, world: World, first_job: Job) -> None:
        self.world, self.queue = world, unfounded(first_job)
        self.logs = collections.defaultdict[str, list[bytes]](list)  # by run
        self.generation = FIRST_GENERATION  # the latest that has begun
        self.position = self.trimmed_to = 0
        self.may_be_removed: set[str] = set()
        self.on_close = lambda job, close: None
        self._mark = b""

    def landed(self, position: int, entry: bytes) -> None:
        self.world.require(position == self.position + 1, f"ledger: {position} is out of turn")
        self.position, queue = position, self.queue
        value = entry.removeprefix(self._mark) if entry.startswith(self._mark) else b""
        (label, content), were_open = unlabelled(value), queue.open
        if label == QUEUE and content:
            revoked, ended = {*queue.revoked}, [job.ended for job in queue.jobs]
            if queue.read(Record(position, content)):
                self._check(decode_notice(content), revoked, ended)
        for job in were_open:
            if job.is_open:
                self.logs[job.run].append(content if label == job.label else b"")

    def _check(self, notice, revoked: set[int], ended: list) -> None:
        queue, kind, require = self.queue, type(notice.statement).__name__, self.world.require
        self.world.seen[f"{kind} counted"] += 1
        self.world.note("queue", self.position, notice.statement)
        if holder_of(notice.certificate).serial in revoked:
            is_harmless = kind == "Close" and ended == [job.ended for job in queue.jobs]
            require(is_harmless, f"revocation: a revoked key's {kind} has counted")
        if kind == "Close":
            self.on_close(queue.by_run[notice.statement.run], notice.statement)
        sites = [site for job in queue.open for site in job.job.hospitals if job.takes_part(site)]
        require(len(sites) == len({*sites}), "turns: a hospital is in two open jobs")
        self.world.seen["jobs open side by side"] += len(queue.open) > 1
        for job in (each for each in queue.jobs if each.is_removed):
            require(job.run in self.may_be_removed, "removal: nobody has warranted it")
            require(not (job.is_open or queue.heirs_of(job)), "removal: the job is needed")

    def bootstrapped(self, trimmed: int, carried: list[bytes]) -> None:
        self.world.require(trimmed + len(carried) >= self.position, "ledger: entries are lost")
        # Carried entries are one value, which only the next bootstrap can leave behind.
        self.trimmed_to = max(self.trimmed_to, trimmed + len(carried))
        for position, entry in enumerate(carried, trimmed + 1):
            if position > self.position:
                self.landed(position, entry)

    def trimmed(self, through: int) -> None:
        self.world.seen["shared ledger trimmed"] += 1
        self.trimmed_to = max(self.trimmed_to, through)

    def begin(self, generation: Generation) -> None:
        end, cuts = generation.ends[-1], generation.cuts[generation.number - 1]
        records, self.queue = self.queue.records, self.queue.anew()
        for record in *(each for each in records if each.position <= end), Record(end, cuts=cuts):
            self.queue.read(record)
        for run, log in self.logs.items():
            del log[job.end if (job := self.queue.by_run.get(run)) else 0 :]
        self.generation, self.position, self.trimmed_to = generation, end, end
        self._mark = b"generation %d:" % generation.number

    def elected(self, *_: object) -> None:
        """The other seeds check the members."""

    founded = committed_on = elected
