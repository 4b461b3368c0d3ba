"""A trunk server's `serve`.

It has a process for each open job. It has one for a closed job while somebody asks for that job, or
while the server lacks some of its log or replicas.
"""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import Awaitable, Callable

import msgspec

from splitledger.config.node import role_of
from splitledger.config.timing import (
    CLOSED_WRITE_S,
    ENDED_SCRUB_S,
    FAILING_APART_S,
    LOOK_S,
    OPENING_S,
    QUEUE_GOSSIP_S,
    REFILL_TURN_S,
    RETRY_S,
)
from splitledger.config.versions import FOLDER_FORMAT
from splitledger.errors import LostStartError
from splitledger.identity.credentials import Credentials
from splitledger.jobs import code, upgrade
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.duties import Duty, Node, Work
from splitledger.jobs.folders import folder_of, inherit_trunk
from splitledger.jobs.lifecycle import JobLifecycle, is_kept
from splitledger.jobs.queue_api import QueueApi
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.reopen_requests import ReopenRequests
from splitledger.jobs.start import ForOneJob
from splitledger.ledger.client import EtcdLedger, members_nearest_first
from splitledger.ledger.succession import until_replaced
from splitledger.protocol.notices import (
    MOST_WORDS,
    Enrolled,
    Finished,
    Inheritance,
    Kept,
    RevokeOnly,
    ServerReport,
    ZonesNamed,
)
from splitledger.protocol.ports import LedgerUnavailableError
from splitledger.protocol.queue import Queued
from splitledger.protocol.release import NUMBERS
from splitledger.protocol.sightings import Roll
from splitledger.storage.log_end import LogEnd
from splitledger.storage.queue_log import BookmarkFile
from splitledger.storage.readings import Readings, has_decayed
from splitledger.storage.roll import write_roll
from splitledger.system.concurrency import now_s, race
from splitledger.system.outcomes import Flag
from splitledger.transport.door import Door
from splitledger.transport.resting import stir
from splitledger.trunk.share import Closing, Share, reserve_path

log = logging.getLogger(__name__)


class Server(Node):
    _only: str | None = None  # the one run that it opens, if it does not open them all

    def __init__(self, copy: QueueReplica, contacts: Contacts, log_format: str, door: Door) -> None:
        super().__init__(copy, contacts, log_format)
        self._door, self._inboxes = door, f"@splitledger-{secrets.token_hex(8)}"
        self._revocations, bookmarks = door.trust.revocations, BookmarkFile(copy.kit.queue)
        self._follower = QueueFollower(
            self._name, copy, bookmarks, contacts.hear, copy.sign, self._waits, self._learn
        )
        self._api, self._reopening = (
            QueueApi(copy, self._follower, self._waits, self._has_log),
            ReopenRequests(),
        )
        self._api.sightings = door.sightings
        door.bypass = door.new_bypass(lambda cut: copy.survive_a_loss(copy.servers.keys() - cut))
        door.is_removed = self._is_removed
        self._readings = Readings(self._look_for_decay)
        self._api.read_the_disk = self._after_reading
        self._ends: dict[str, LogEnd] = {}  # of this server's log of each closed job
        self._was_whole: dict[str, bool] = {}  # as each closed job's last process was told
        self._asked_s: dict[str, float] = {}  # by run: since when it is asked for on a full disk
        self._code_due_s: dict[str, float] = {}  # by run: when a waiting job's is next checked

    async def run(self, *beside: Work) -> None:
        self._api.withdrawals.read()
        answering = self._door.serve_jobs(self._api.answer, self._inboxes, self.open)
        await super().run(answering, self._keep_doing(self._read), *beside)

    def _learn(self, addresses: dict[str, str]) -> list[str]:
        self._contacts.network.learn(addresses)
        return [*self._contacts.network.servers]

    async def _read(self) -> None:
        """Has the follower read each generation of the ledger."""
        copy, revocations = self._copy, self._revocations
        while True:
            generation = revocations.generation
            tls = revocations.guard(copy.credentials.client_context())
            members = members_nearest_first(copy.config)
            ledger = EtcdLedger(members, tls, generation.number, reads_in_batches=True)
            try:
                later = until_replaced(generation.rank, revocations, copy.credentials, members)
                await race(self._follower.run(ledger, generation), later)
            finally:
                await ledger.close()

    async def _start_up(self) -> None:
        """An old copy would have it start jobs that are long over. That costs only time."""
        until_s = now_s() + 2 * QUEUE_GOSSIP_S
        while not self._follower.is_in_touch and now_s() < until_s:
            await asyncio.sleep(RETRY_S)

    def _is_removed(self, label: str) -> bool:
        return any(job.is_removed and job.label == label for job in self._copy.queue.jobs)

    def open(self, caller: str, label: str) -> bool:
        """Somebody has asked for a job that has no process here. Returns whether one is coming."""
        run = label or self._copy.config.run
        job = next((job for job in self._kept() if job.run == run), None)
        # Its own watch and the members may still call a job that has just been closed.
        is_needed = job and (job.turns if caller == self._name else role_of(caller) != "ledger")
        if not is_needed or self._is_failing(run) or self._api.has_a_dead_disk:
            return False
        self._reopening.note(caller, run)
        stir()
        if not self._api.has_a_full_disk:
            self._asked_s.clear()
            return True
        # It may never start or open its records, and the caller should then ask another server.
        began_s = (its.began_s for of, its in self._running.items() if of.run == run)
        return now_s() <= min([self._asked_s.setdefault(run, now_s()), *began_s]) + CLOSED_WRITE_S

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        lifecycle = JobLifecycle(self._copy, self._follower, self._api, self._contacts, self._only)
        revoking = self._pass_on_revocations, self._take_back_false_ends
        own = self._found, self._enrol, *revoking, self._free_the_ledger
        apis = self._api.try_the_disk, self._api.withdrawals.hand_in, self._call_the_roll
        return [*super()._chores(), lifecycle.keep_jobs_going, *apis, *own, self._read_if_asked]

    async def _call_the_roll(self) -> None:
        """Only a job that retires its absent hospitals needs to know whose `serve` runs."""
        retiring = [job.job for job in self._copy.queue.open if job.job.retire_after_s]
        hospitals = (name for job in retiring for name in job.hospitals)
        self._door.sightings.note(self._name, NUMBERS, now_s(), self._door.trust.can_run())
        folder, roll = self._copy.kit.queue, self._door.roll(hospitals)
        if not retiring:
            roll = Roll(other_wires=roll.other_wires)
        await asyncio.to_thread(write_roll, folder, roll)

    async def _found(self) -> None:
        """Begins the queue, with whatever release 0.2.0 has left."""
        awaited = ""
        with self._waits.on(lambda: "" if self._copy.queue.is_founded else awaited):
            while not self._copy.queue.is_founded:
                if await self._follower.read_to_the_end() and not self._copy.queue.is_founded:
                    with contextlib.suppress(LedgerUnavailableError):
                        found = await upgrade.imported(
                            self._copy, self._contacts, self._follower.carry
                        )
                        awaited = found if isinstance(found, str) else ""
                        if not isinstance(found, str):
                            await self._follower.say(found)
                await asyncio.sleep(QUEUE_GOSSIP_S if awaited else RETRY_S)

    async def _enrol(self) -> None:
        """The nodes that were provisioned before this server learn of it from the queue.

        They learn of the zones in its node file in the same way.
        """
        config, queue = self._copy.config, self._copy.queue
        if self._copy.has_later_zones:
            await self._follower.say(ZonesNamed(config.run, config.zones))
        address, is_later = (
            config.servers.get(self._name),
            self._name not in queue.first.job.servers,
        )
        if address and is_later and queue.enrolled.get(self._name) != address:
            await self._follower.say(Enrolled(config.run, address))
        await asyncio.sleep(LOOK_S)

    async def _pass_on_revocations(self) -> None:
        core, edge = self._revocations.core, self._revocations.edge
        if not self._copy.queue.revoked.issuperset([*core.serials, *edge.serials]):
            await self._follower.say(RevokeOnly(self._copy.config.run, core.content, edge.content))

    async def _take_back_false_ends(self) -> None:
        """A thief may have said that a job has its final snapshot. The job's own log decides."""
        for job in filter(self._copy.queue.is_end_doubted, self._kept()):
            end = self._ends.get(job.run, LogEnd())
            if end.is_unfinished and end.position >= job.end and self._is_whole(self._keeping(job)):
                await self._follower.say(Finished(job.run, job.attempt, 0, None))

    async def _free_the_ledger(self) -> None:
        """The ledger cannot be trimmed until the servers have read a closed job to its end."""
        for job in (each for each in self._kept() if each.turns):
            if self._follower.is_in_touch:
                kept = Kept(job.run, job.turn, job.end)
                bypass = self._contacts.bypass_for(job.run)
                if await is_kept(self._copy, job, self._api.generation_of(job), bypass=bypass):
                    await self._follower.say(kept)
                await asyncio.sleep(QUEUE_GOSSIP_S)

    def _is_in(self, job: Queued) -> bool:
        return self._copy.runs_on(job, self._name) and not self._has_left(job)

    def _has_left(self, job: Queued) -> bool:
        return Duty(job.run, job.attempt) in self._given_up or self._name in self._copy.queue.gone

    def _has_log(self, job: Queued) -> bool:
        is_in = self._copy.runs_on(job, self._name) or not job.is_open
        is_spared = self._is_failing(job.run) and not job.turns  # or it would hold `recover` up
        return is_in and not (self._has_left(job) or is_spared)

    def _kept(self) -> list[Queued]:
        """Also a job that waits to go on, and a job that ran before this server was enrolled."""
        return [job for job in self._copy.queue.closed if not self._has_left(job)]

    def _keeping(self, job: Queued) -> Duty:
        """The job is checked again after each turn or upgrade, and if a server comes or goes."""
        copy = self._copy
        among = tuple(sorted(copy.servers)), self._follower.absent, tuple(sorted(copy.leaving))
        basis = self._turn_of(job), job.end, *among, copy.machines.zones.named_s, FOLDER_FORMAT
        return Duty(job.run, job.attempt, is_closed=True, basis=basis)

    def _turn_of(self, job: Queued) -> object:
        """A process is good for one turn of its job, in one generation of the ledger."""
        return job.turn, self._follower.generation.rank

    def _wants_code_of(self, job: Queued) -> bool:
        return not job.is_removed and self._name not in self._copy.queue.gone

    def _duties(self) -> list[Duty]:
        is_known = self._copy.queue.is_founded or not upgrade.holds_back(self._copy)
        if not (is_known or self._follower.generation.is_ending):
            return []
        opened = filter(self._is_in, self._copy.queue.open)
        open_duties = [Duty(job.run, job.attempt, basis=self._turn_of(job)) for job in opened]
        sound = {job.run: job for job in self._kept() if not self._is_failing(job.run)}
        self._hear_of_starts()
        wanted = self._reopening.granted({*sound}, self._follower.generation.is_ending)
        wanted |= {job.run for job in self._to_refill()}
        closed = (job for run, job in sound.items() if run in wanted)
        return [*open_duties, *map(self._keeping, closed)]

    def _hear_of_starts(self) -> None:
        """A job keeps its place while its network is built, unless its code seems to stall."""
        for duty, (began_s, notes) in self._running.items():
            if now_s() < began_s + 2 * OPENING_S and notes.take(Flag.STARTING):
                self._reopening.note_starting(duty.run)

    async def _scrub(self) -> None:
        """It first finds out which servers are absent, or every job would be checked twice."""
        if not self._follower.unheard:
            await super()._scrub()

    async def _read_if_asked(self) -> None:
        while True:
            await self._readings.until_wanted()
            await self._readings.read()

    async def _look_for_decay(self) -> None:
        for job in self._kept():
            if self._is_whole(self._keeping(job)) and await has_decayed(self._state_of(job)):
                self._lacking.setdefault(job.run, REFILL_TURN_S)
                self._have_checked_again(self._keeping(job))
                reserve_path(self._copy.kit.queue, job.run).unlink(missing_ok=True)

    async def _after_reading(self) -> str:
        """Returns the repairs that are due, by a fresh reading of the closed jobs."""
        is_fresh = await self._readings.is_fresh()
        unread = "" if is_fresh else "its files of the earlier jobs to be checked"
        return self._describe_repairs() or unread

    async def _check(self, duty: Duty) -> None:
        await self._check_code(self._job(duty))
        await super()._check(duty)
        if duty.run not in self._lacking:
            self._note_log(duty)

    def _have_checked_again(self, duty: Duty) -> None:
        if duty in self._running:
            self._running[duty].notes.take(Flag.CHECKED)

    async def _notice_a_new_disk(self, duty: Duty) -> None:
        """Also hears a process say that it holds all, although a caller keeps it from ending."""
        was_whole = self._is_whole(duty)
        await super()._notice_a_new_disk(duty)
        if was_whole and not self._is_whole(duty):
            self._have_checked_again(duty)
        elif not was_whole and (its := self._running.get(duty)) and its.notes.has(Flag.CHECKED):
            self._reopening.note(self._name, duty.run)  # or it would end with its turn at repairs
            await self._note_whole(duty)

    def _note_log(self, duty: Duty) -> None:
        if end := LogEnd.read(self._state_of(self._job(duty))):
            self._ends[duty.run], self._api.saved[duty.run] = end, end.saved

    def _describe_repairs(self) -> str:
        if unheard := self._follower.unheard:
            return f"{', '.join(unheard)}, before it checks and repairs the earlier jobs"
        # An offer's code may never have arrived, but a site that has approved it has had the code.
        waiting = (job for job in self._not_begun() if not job.is_over)
        approved = (job for job in waiting if any(map(job.is_approved_by, job.job.hospitals)))
        needed = *self._kept(), *approved
        bare = [job.name for job in needed if not job.is_first and job.run not in self._with_code]
        uncopied = f"a copy of the code of: {', '.join(bare)}" if bare else ""
        present = self._copy.servers.keys() - self._follower.absent
        is_alone = self._kept() and not self._copy.survive_a_loss(present)
        second = f"a trunk server {self._copy.machines.in_words('a second')}"
        alone = f"{second}, to hold the earlier jobs" if is_alone else ""
        held = ", ".join(job.name for job in self._kept() if job.turns)
        unstored = held and f"{second}, to store all the log of: {held}"
        return "; ".join(filter(None, [super()._describe_repairs(), uncopied, alone or unstored]))

    def _not_begun(self) -> list[Queued]:
        offered = (job for job in self._copy.queue.jobs if not job.has_begun)
        return [*filter(self._wants_code_of, offered)]

    async def _fetch_code(self) -> None:
        """The code of a job that has begun is checked with the rest of that job."""
        for job in self._not_begun():
            if now_s() >= self._code_due_s.get(job.run, -math.inf):
                self._code_due_s[job.run] = now_s() + FAILING_APART_S  # if it cannot be read
                await self._check_code(job)
                self._code_due_s[job.run] = now_s() + ENDED_SCRUB_S
        await super()._fetch_code()

    async def _check_code(self, job: Queued) -> None:
        await asyncio.to_thread(code.discard_if_damaged, job.plan, folder_of(self._copy, job).code)

    async def _prepare(self, duty: Duty) -> str:
        """A closed job's log and replicas are kept even without its code or its first weights."""
        awaited = ""
        if duty.is_closed:
            await self._check(duty)  # as a process that is told that it is whole asks no other
            with contextlib.suppress(LostStartError):
                await super()._prepare(duty)
        else:
            self._api.saved.pop(duty.run, None)
            await self._check_code(self._job(duty))
            awaited = await super()._prepare(duty)
        generation = self._follower.generation
        is_behind = self._copy.queue.generation != generation.number and not generation.is_ending
        return awaited or "the queue, as far as `splitledger recover` has kept it" * is_behind

    async def _inherit(self, duty: Duty, start: Inheritance, heir: Credentials) -> str:
        name, earlier = self._job(duty).name, self._copy.queue.by_run.get(start.run)
        if await inherit_trunk(self._copy, start, heir):
            return ""
        if earlier and earlier.ended and earlier.is_removed:
            raise LostStartError(
                f"This node has lost its part of the snapshot that job {name} starts from, and "
                "cannot recreate it. Restore the "
                "earlier job's state folder, or have the operator leave this node out."
            )
        self._lacking.setdefault(start.run, REFILL_TURN_S)
        return f"its part of the snapshot that job {name} starts from"

    def _arguments(self, duty: Duty) -> list[object]:
        copy, job = self._copy, self._job(duty)
        self._was_whole[duty.run] = duty.is_closed and self._is_whole(duty)
        closing = Closing(
            job.end if job.turns or job.has_final_snapshot else 0,
            job.end,
            self._follower.absent,
            self._was_whole[duty.run],
            copy.servers,
            sorted(copy.leaving),
            is_in_the_ledger=bool(job.turns),
            saved=job.saved,
        )
        share = Share(
            f"{self._inboxes}/{job.label}",
            str(copy.kit.queue),
            copy.machines.zones,
            copy.queue.generation,
            self._api.generation_of(job),
            job.turns,
            job.turn,
            closing if duty.is_closed else None,
            min(job.zoned_s, copy.machines.zones.named_s),  # as a revocation may have dropped them
        )
        return ["--share", msgspec.json.encode(share).decode()]

    def _is_resting(self, duty: Duty) -> bool:
        return self._api.paused.get(duty.run, False)

    async def _report(self, duty: Duty, error: str) -> None:
        job, error = self._job(duty), error[:MOST_WORDS]
        if not (duty.is_closed or job.is_over) and error != job.server_errors.get(self._name, ""):
            turn = job.servers[self._name].turn + 1 if self._name in job.servers else 0
            await self._follower.say(ServerReport(job.run, job.attempt, turn, error))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        self._asked_s.pop(duty.run, None)
        if is_retired or not duty.is_closed:  # or it is drained
            self._given_up.add(Duty(duty.run, duty.attempt))
            return
        end = LogEnd.read(self._state_of(self._job(duty))) or LogEnd()
        has_met_damage = duty.run in self._lacking or end != self._ends.get(duty.run)
        if self._was_whole[duty.run] and has_met_damage:
            self._lacking[duty.run] = REFILL_TURN_S
            self._reopening.forget(duty.run)
            return
        try:
            await self._note_whole(duty)
        finally:  # not sooner: this task ends with the request, and its note would seem foreign
            self._reopening.forget(duty.run)
        self._note_log(duty)


class ServerForOneJob(ForOneJob, Server):
    def __init__(self, copy: QueueReplica, contacts: Contacts, log_format: str, door: Door) -> None:
        super().__init__(copy, contacts, log_format, door)
        self._only = copy.config.run

    def _is_in(self, job: Queued) -> bool:
        """The job's process finds out by itself that it has left, and says how."""
        return super()._is_in(job) or self._ends_with(Duty(job.run, job.attempt))

    def _ends_with(self, duty: Duty) -> bool:
        """A closed job's process ends whenever it is idle, and another job may need this server."""
        begun = *self._copy.queue.open, *self._copy.queue.closed
        return not duty.is_closed and all(job.run == self._only for job in begun)
