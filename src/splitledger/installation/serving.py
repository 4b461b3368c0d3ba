"""`splitledger serve`, and the duties that each role reads from the queue.

ledger member  the running job
hospital       the running job, if it takes part in it; and a closed job that it may lack some of
trunk server   the running job; and closed jobs, when somebody asks for one or the server lacks its
               replicas

`splitledger start` is the same for the first job alone, and ends when that job's process does.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
from msgspec.structs import replace

from splitledger.concurrency import now_s
from splitledger.config.node import role_of
from splitledger.config.timing import (
    ENDED_SCRUB_S,
    FAILED_APART_S,
    FAILING_APART_S,
    LOOK_S,
    REFILL_TURN_S,
)
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.installation import code, consent
from splitledger.installation.children import Exit, run_command
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.desk import Desk
from splitledger.installation.duties import (
    LOST_START,
    Duty,
    LostStartError,
    Member,
    Node,
    Party,
    Work,
)
from splitledger.installation.folders import (
    folder_of,
    inherit_trunk,
    is_mirrored,
    lay_out,
    note_servers,
    policy_of,
)
from splitledger.installation.steward import check_the_end, keep_jobs_going, tell_how_far
from splitledger.installation.wishes import Wishes
from splitledger.protocol.notices import (
    MOST_REPLACED,
    MOST_WORDS,
    Answer,
    Enrolled,
    Inheritance,
    ServerReport,
    Serving,
    SiteReport,
    ZonesNamed,
    rank_of,
)
from splitledger.protocol.queue import Queued
from splitledger.storage.files import exclusive, write_durably
from splitledger.storage.log_end import LogEnd
from splitledger.transport.door import Door

log = logging.getLogger(__name__)

_REPLACED = "Another process has joined as this hospital"
_OTHER_SECRET = "This hospital joined the run with a different secret"


async def serve(
    node_file: Path, log_format: str, metrics_file: Path | None, is_for_one_job: bool = False
) -> None:
    copy = Copy(node_file)
    config, role = copy.config, role_of(copy.config.name)
    with exclusive(copy.kit.queue):
        door = Door(copy.credentials, config.servers, config.listen) if role == "trunk" else None
        with Contacts(copy, config.queue_egress_path, door) as contacts:
            node: Node
            beside = []
            if door:
                node = server = _Server(copy, contacts, log_format, desk := Desk(copy))
                jobs = server.inboxes, server.open, server.running_label
                beside.append(door.serve_jobs(desk.answer, *jobs))
            elif role == "hospital":
                node = _Site(copy, contacts, log_format, metrics_file)
            else:
                node = Member(copy, contacts, log_format)
            node.is_for_one_job = is_for_one_job
            await node.run(*beside)


class _Site(Party):
    def __init__(
        self, copy: Copy, contacts: Contacts, log_format: str, metrics_file: Path | None
    ) -> None:
        super().__init__(copy, contacts, log_format)
        self._metrics_file = metrics_file
        self._laid_out: object = None
        self._mirror_due_s: dict[str, float] = {}  # by run: when it is next checked
        self._sealed: dict[str, tuple[object, float]] = {}  # by run: as it stood, and until when
        self._awaiting: set[str] = set()  # the runs for which the job of their start is refilled
        self._has_caught_up = False
        self._replaced_note = copy.kit.queue / "replaced"
        self._last_errors: dict[str, str] = {}  # of each job's last process
        self._process, self._began_s = secrets.token_bytes(16), time.monotonic()
        self._not_newer = {self._process, *(each.process for each in copy.servings)}

    async def run(self, *beside: Work) -> None:
        if self._replaced_note.exists():
            raise self._replaced()
        await super().run(*beside)

    def _replaced(self) -> FatalError:
        return FatalError(
            "Another copy of this hospital has taken over, so this one takes part in no job. If it "
            f"is the right one, stop the other, delete {self._replaced_note}, and start again."
        )

    def _stop_for_good(self) -> NoReturn:
        """A copy that is replaced stays away, as it would throw out the other by joining again."""
        with contextlib.suppress(OSError):
            write_durably(self._replaced_note, b"")
        raise self._replaced()

    def _stop_if_replaced(self) -> None:
        """A copy that started while this one was cut off could not name it, so their starts decide.

        No clock can stop a copy for a notice that it had already, or for one from the future.
        """
        for each in self._copy.servings:
            # To a restored copy, a forerunner whose clock was ahead looks like a newer one.
            if each.started_s > time.time() or self._copy.may_be_restored:
                self._not_newer.add(each.process)
            is_newer = self._started_s() < each.started_s
            if self._process in each.replaces or (is_newer and each.process not in self._not_newer):
                self._stop_for_good()

    def _started_s(self) -> int:
        """By the clock as it is now, which may have been set since."""
        return max(0, int(time.time() - (time.monotonic() - self._began_s)))

    def _serving(self) -> Serving:
        """It takes over from the copy that spoke last.

        Each names only copies whose notices outrank its own, so no two name each other.
        """
        copy = self._copy
        own = Serving(copy.config.run, 1, self._process, (), copy.has_joined)
        own = replace(own, started_s=self._started_s())
        last = max(copy.servings, key=rank_of, default=None)
        if last and last.process == self._process:
            own = replace(last, has_joined=own.has_joined)
        elif last:
            replaces = (last.process, *last.replaces)[:MOST_REPLACED]
            own = replace(own, turn=last.turn + 1, replaces=replaces)
        return copy.sealed(own)

    async def _announce(self) -> None:
        """It listens first, or its notice could hide an older copy's without naming that copy."""
        self._stop_if_replaced()
        if self._contacts.has_heard_all and not self._copy.has_signed(own := self._serving()):
            self._not_newer |= {each.process for each in self._copy.servings}
            await self._contacts.say(own)

    async def _run_once(self, duty: Duty) -> Exit:
        self._stop_if_replaced()
        if (end := await super()._run_once(duty)).error.startswith(_REPLACED):
            self._stop_for_good()
        self._last_errors[duty.run] = end.error
        return end

    def _check_secret(self, job: Queued) -> str:
        """Returns what it waits for. The queue knows nothing of a job that ran without `serve`."""
        if job.is_first or lay_out(self._copy, job).history_path.exists():
            return ""
        consent.require_one_secret(self._copy)
        first = next(filter(self._takes_part_in, self._copy.queue.closed), job)
        if first is job or self._copy.has_joined:
            return ""
        if self._last_errors.get(first.run, "").startswith(_OTHER_SECRET):
            raise consent.other_secret(f"job {first.name}")
        if first.run in self._last_errors or not first.has_final_snapshot:
            return ""
        self._lacking.setdefault(first.run, REFILL_TURN_S)
        return f"job {first.name} to show whether this hospital has its own secret"

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        own = self._announce, self._answer, self._note_addresses, self._check_mirrors
        return [*super()._chores(), *own, self._seal_models]

    async def _note_addresses(self) -> None:
        """The site's commands look for a closed job's servers in that job's node file."""
        closed = [job for job in self._copy.queue.closed if job.is_approved_by(self._name)]
        if (known := ([job.run for job in closed], self._copy.servers)) != self._laid_out:
            for job in closed:
                lay_out(self._copy, job)
            note_servers(self._copy)  # also while the first job runs, in case the disk is lost
            self._laid_out = known

    def _takes_part_in(self, job: Queued) -> bool:
        is_retired = Duty(job.run, job.attempt) in self._given_up
        consents = job.is_approved_by(self._name) and self._name not in job.declined
        return consents and self._name in job.hospitals and not is_retired

    def _kept(self) -> list[Queued]:
        """Also a job that has failed, or waits to go on, as its history may be pruned."""
        running = self._copy.queue.running  # which may wait long for another site's last part
        done = [running] if running and running.site_is(self._name, "done") else []
        # A removed job's model can no longer be rebuilt, so its two copies are all that there is.
        removed = (job for job in self._copy.queue.jobs if job.has_begun and job.is_removed)
        jobs = *(removed if self._copy.config.mirror else ()), *self._copy.queue.closed, *done
        return [job for job in jobs if self._takes_part_in(job) or self._only_keeps(job)]

    def _only_keeps(self, job: Queued) -> bool:
        """What it has of such a job is still copied, which sends nothing.

        It has declined the job after its end. Or the job has failed by the word of a server that
        had not read of its admission.
        """
        if self._takes_part_in(job) or job is self._copy.queue.running:
            return False
        is_admitted = (name := self._name) in job.job.hospitals and name not in job.job.founding
        is_unknown = is_admitted and job.takes_part(name) and not job.has_final_snapshot
        return is_unknown or consent.has_withdrawn_late(job, name)

    def _keeping(self, job: Queued) -> Duty:
        has_model = job.has_final_snapshot or job is self._copy.queue.running
        only_copies = not has_model or job.is_removed or self._only_keeps(job)
        return Duty(job.run, job.attempt, is_unfinished=only_copies)

    def _wants_code_of(self, job: Queued) -> bool:
        """Offers may be many. A person who reviews one fetches its code with `jobs`."""
        if self._name not in job.job.hospitals or job.is_over or job.stays_away(self._name):
            return False
        is_approved = job.is_approved_by(self._name)
        return is_approved or consent.may_approve(self._copy, job, policy_of(self._copy))

    def _first_duty(self) -> Duty:
        """Returns what `start` does, even for a finished job: its exit status is the check."""
        job = self._copy.job(self._copy.config.run)
        if job.stays_away(self._name):
            raise FatalError("This hospital has declined its job, or has been left out of it.")
        if job.failure and not job.has_final_snapshot:
            raise FatalError(f"The job has failed, because {job.failure}. Tell the operator.")
        return Duty(job.run, job.attempt, is_closed=job.is_over)

    def _duties(self) -> list[Duty]:
        if self.is_for_one_job:
            return [self._first_duty()]
        running = filter(self._takes_part_in, filter(None, [self._copy.queue.running]))
        undone = (job for job in running if not job.site_is(self._name, "done"))
        # A process that refills a job must never pass for one that trains, if the job goes on.
        refills = (self._keeping(job)._replace(is_closed=True) for job in self._to_refill())
        return [*(Duty(job.run, job.attempt) for job in undone), *refills]

    async def _prepare(self, duty: Duty) -> str:
        """The site's copy of the queue may have lacked its withdrawal, or its other approvals.

        One server's word ends a job, and the site may then still share a score.
        """
        if duty.is_unfinished:  # it needs neither the code nor consent, as it sends nothing
            lay_out(self._copy, self._job(duty))
            return ""
        if self.is_for_one_job:  # whoever types `start` consents anew, so it waits for no server
            return await super()._prepare(duty)
        may_tell = not (job := self._job(duty)).is_over or policy_of(self._copy).share_scores
        if may_tell and not (self._contacts.has_heard_all and self._takes_part_in(job)):
            silent = ", ".join(self._contacts.silent) or "the trunk servers"
            return (
                f"{silent}, which may know that this site has declined job {job.name}. Check "
                "this site's firewall, or have the operator start or retire those servers"
            )
        if not job.is_over:
            if awaited := self._check_secret(job):
                return awaited
            consent.require_within_total(self._copy, job, policy_of(self._copy))
        return await super()._prepare(duty)

    async def _inherit(self, duty: Duty, start: Inheritance, heir: Credentials) -> str:
        """Copies the sealed model. If that is lost, it waits while the earlier job is mended."""
        job, earlier = self._job(duty), self._copy.queue.by_run.get(start.run)
        was_refilled = duty.run in self._awaiting and start.run not in self._lacking
        self._awaiting.discard(duty.run)
        if not (trouble := await self._hand_over(job)):
            return ""
        is_behind = not (earlier and earlier.ended)  # in its copy of the queue
        may_help = earlier in self._kept() and not (was_refilled or self._is_failing(start.run))
        if is_behind or may_help:
            self._awaiting.add(duty.run)
            self._lacking.setdefault(start.run, REFILL_TURN_S)
            return f"its part of the snapshot that job {job.name} starts from"
        # A finished job can be rebuilt only as it was divided, so it can do without the record.
        if job.has_final_snapshot and not await self._hand_over(job, needs_record=False):
            return ""
        raise LostStartError(
            f"{LOST_START} that job {job.name} starts from, or its record of the studies that "
            f"trained those weights. {trouble} Restore {start.run}.model-{start.snapshot} in "
            f"{heir.enrolment} or the earlier job's files, or have the operator leave this "
            "node out."
        )

    def _can_refill(self, job: Queued) -> bool:
        """A job that waits for its start gives up its turn until that is mended, or beyond help."""
        run = job.plan.start.run if job.plan.start and job.run in self._awaiting else ""
        return super()._can_refill(job) and (run not in self._lacking or self._is_failing(run))

    async def _hand_over(self, job: Queued, needs_record: bool = True) -> str:
        """Returns why the job cannot be given its start, if it cannot."""
        from splitledger.installation.models import Models  # which a server must not import

        if await Models(self._copy, with_mirror=False).hand_to(job, needs_record):
            return ""
        try:
            is_found = await Models(self._copy, with_mirror=True).hand_to(job, needs_record)
        except OSError as error:
            return f"Its mirror cannot be read just now: {str(error) or 'it does not answer'}."
        return "" if is_found else "It cannot recreate it."

    async def _seal_models(self) -> None:
        """Looks at each job's models daily, and whenever the job is mended or gains an heir."""
        await asyncio.sleep(LOOK_S)
        queue, name = self._copy.queue, self._name
        for job in queue.jobs:
            has_left = job.stays_away(name) or Duty(job.run, job.attempt) in self._given_up
            is_done = has_left or job.has_final_snapshot or job.site_is(name, "done")
            if is_done and job.has_begun and job.is_approved_by(name):
                heirs = [each.run for each in queue.heirs_of(job) if each.is_approved_by(name)]
                is_busy = any(duty.run == job.run for duty in self._children)
                standing = heirs, is_busy, job.is_over
                stood, until_s = self._sealed.get(job.run, (None, 0.0))
                if stood != standing or now_s() > until_s:
                    self._sealed[job.run] = standing, now_s() + await self._seal(job)

    async def _seal(self, job: Queued) -> float:
        """Returns how soon the job's models are to be looked at again."""
        from splitledger.installation.models import Models  # which a server must not import

        try:
            for with_mirror in False, True:  # a mirror that is away must not cost the first copy
                await Models(self._copy, with_mirror).keep_all_of(job)
        except (OSError, BadInputError) as error:
            words = f"cannot store both copies of its model of job {job.name} yet: {error!r}"
            self._tell(f"model of {job.run}", words)
            return FAILING_APART_S
        return ENDED_SCRUB_S

    def _arguments(self, duty: Duty) -> list[object]:
        self._stop_if_replaced()  # as it may have heard that while it got ready
        if duty.is_unfinished:
            return ["--unfinished"]
        if self._job(duty).is_over:
            return ["--ended"]
        metrics = ["--metrics-file", self._metrics_file] if self._metrics_file else []
        return ["--served", self._serving().turn, *metrics]

    async def _report(self, duty: Duty, error: str) -> None:
        """The error itself may name a study, and stays here."""
        if not duty.is_closed and (error or self._job(duty).site_is(self._name, "failing")):
            await self._say(duty, "failing" if error else "running")

    async def _say(self, duty: Duty, says: Literal["running", "failing", "done"]) -> None:
        job = self._job(duty)
        if not (job.is_over or job.site_is(self._name, says)):
            turn = job.sites[self._name].turn + 1 if self._name in job.sites else 0
            await self._contacts.say(SiteReport(job.run, job.attempt, turn, says))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        was_refill, duty = duty.is_closed, duty._replace(is_closed=False)
        if is_retired:
            self._given_up.add(duty)
            return
        if not (was_refill or self.is_for_one_job):
            await self._share_evaluation(duty)
        await self._note_whole(duty)
        if not was_refill:
            await self._say(duty, "done")
        if self.is_for_one_job:  # which now exits
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._seal(self._job(duty)), 2 * FAILING_APART_S)

    async def _share_evaluation(self, duty: Duty) -> None:
        """The alliance's table of them is in the job's log, which closes when the job ends."""
        while policy_of(self._copy).share_evaluation and not (job := self._job(duty)).is_over:
            folder = folder_of(self._copy, job).root
            if not (await run_command("evaluate", folder, "--once", is_quiet=True)).status:
                break
            await asyncio.sleep(10 * LOOK_S)

    async def _check(self, duty: Duty) -> None:
        """Only an unfinished job's own process can tell whether its mirror is behind."""
        if duty.is_unfinished and self._copy.config.mirror:
            self._lacking.setdefault(duty.run, REFILL_TURN_S)
        await super()._check(duty)

    async def _check_mirrors(self) -> None:
        """Only a job's own process writes its mirror, so it is started if that lacks anything."""
        await asyncio.sleep(LOOK_S)
        for job in self._kept() if self._copy.config.mirror else ():
            is_busy = job.run in self._lacking or any(d.run == job.run for d in self._children)
            is_due = now_s() > self._mirror_due_s.get(job.run, -math.inf)
            if is_due and not (is_busy or self._keeping(job).is_unfinished):
                self._mirror_due_s[job.run] = now_s() + await self._check_mirror(job)

    async def _check_mirror(self, job: Queued) -> float:
        """Returns how soon it is to be checked again."""
        matter = f"mirror of {job.run}"
        try:
            with self._waits.on("its mirror to answer"):
                if await is_mirrored(self._copy, job):
                    return ENDED_SCRUB_S
        except OSError as error:
            self._tell(matter, f"cannot check its mirror of job {job.name}: {error}")
            return FAILING_APART_S
        self._tell(matter, f"its mirror lacks some of job {job.name}, and is written again")
        self._lacking.setdefault(job.run, REFILL_TURN_S)
        return FAILED_APART_S

    async def _note_caught_up(self) -> None:
        """Once every server has told it, the site has all its answers, whatever disk it had.

        From then on it knows them, so it can tell a restore from a backup that touches the mark.
        """
        is_intact = self._copy.mark.is_intact
        self._has_caught_up |= is_intact or not self._contacts.silent
        if self._has_caught_up and not is_intact and self._copy.has_its_answers_on_disk():
            await asyncio.to_thread(self._copy.mark.make)

    async def _repeat_answers(self) -> None:
        """At the servers a thief's may have replaced them, and a new disk would then lack them."""
        for job in self._copy.queue.jobs:
            for site, answer in job.doubted_answers:
                if site == self._name and not self._contacts.network.trust.is_revoked:
                    await self._contacts.say(answer)

    async def _answer_in_turn(self, job: Queued, answer: Answer, why: str) -> None:
        """If a command is under way, or has just answered, the policy decides afresh later."""
        known = self._copy.count
        with contextlib.suppress(TimeoutError), consent.turn_to_answer(self._copy, waits=False):
            if self._copy.count == known:
                log.info("has %s job %s by its policy: %s", answer.says, job.name, why)
                await self._contacts.say(answer)

    async def _answer(self) -> None:
        """One job at a time, as each answer bears on the privacy that is left for the next."""
        await self._copy.until_taken()
        await self._note_caught_up()
        await self._repeat_answers()
        for job in self._copy.queue.jobs:
            if self._name not in job.unanswered or job.is_over:
                continue
            words = (
                f"job {job.name} waits for this site's answer: see `splitledger jobs KIT "
                f"{job.name}`"
            )
            try:
                policy = policy_of(self._copy)
                if doubt := consent.doubt_about_total(self._contacts, policy):
                    words = f"job {job.name} cannot be approved yet. {doubt}"
                elif found := consent.automatic_answer(self._copy, job, policy):
                    await self._answer_in_turn(job, *found)
                    return
            except BadInputError as error:
                words = str(error)
            self._tell(f"answer to {job.run}", words)


class _Server(Party):
    def __init__(self, copy: Copy, contacts: Contacts, log_format: str, desk: Desk) -> None:
        super().__init__(copy, contacts, log_format)
        self._desk, self.inboxes = desk, f"@splitledger-{secrets.token_hex(8)}"
        self._wishes, self._waits = Wishes(), desk.waits
        self._ends: dict[str, LogEnd] = {}  # of this server's log of each closed job
        self._was_whole: dict[str, bool] = {}  # as each closed job's last process was told
        self._ends_checked: dict[str, object] = {}  # how each job stood then
        self._code_due_s: dict[str, float] = {}  # by run: when a waiting job's is next checked

    def running_label(self) -> str | None:
        return job.label if (job := self._copy.queue.running) else None

    def open(self, caller: str, label: str) -> bool:
        """Somebody has asked for a job that has no process here. Returns whether one is coming."""
        run = label or self._copy.config.run
        is_kept = any(job.run == run for job in self._kept())
        if not is_kept or self._is_failing(run) or caller == self._name:
            return False
        self._wishes.note(caller, run)
        return True

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        own = self._keep_jobs_going, self._desk.try_the_disk, self._enrol, self._check_ends
        return [*super()._chores(), *own, self._settle_removals]

    async def _enrol(self) -> None:
        """The nodes that were provisioned before this server learn of it from the queue.

        They learn of the zones in its node file in the same way.
        """
        config, queue = self._copy.config, self._copy.queue
        if self._copy.has_later_zones and not self._contacts.network.trust.is_revoked:
            await self._contacts.say(ZonesNamed(config.run, config.zones))
        is_known = self._name in (*queue.by_run[config.run].job.servers, *queue.surely_enrolled)
        if not is_known and (address := config.servers.get(self._name)):
            await self._contacts.say(Enrolled(config.run, address))

    async def _settle_removals(self) -> None:
        """Calls a removal final once no server can begin a job that would take it back.

        A server that has gone by a removal says so with every key that it gets.
        """
        if self._contacts.network.trust.is_revoked:
            return
        for job in (each for each in self._copy.queue.jobs if self._name not in each.settled_by):
            if job.removal and (self._final_note(job).exists() or self._may_settle(job)):
                await self._note_final(job)
                await self._contacts.say(replace(job.removal, is_final=True))
                return  # as the queue may have changed meanwhile

    def _may_settle(self, job: Queued) -> bool:
        if not (job.removal and job.is_removed_in_time) or job.is_to_be_deleted:
            return False
        if unaware := ", ".join(self._contacts.unaware_of(job.removal)):
            words = f"keeps job {job.name} until {unaware} has heard that it is removed"
            self._tell(f"removal of {job.run}", words)
        return not unaware

    async def _check_ends(self) -> None:
        """Each is checked at once, and again when this server has all the log that there is."""
        await asyncio.sleep(LOOK_S)
        for job in (e for e in self._kept() if e.doubted_ends and not self._is_failing(e.run)):
            is_whole, away = self._is_whole(self._keeping(job)), ", ".join(self._contacts.absent)
            standing = job.doubted_ends, job.last_denied, is_whole, away
            if self._ends_checked.get(job.run) != standing:
                self._wishes.note(self._name, job.run)
                # A log's end is on two machines. One may have an old disk, and the other be away.
                if await check_the_end(self._copy, self._contacts, job, is_whole and not away):
                    self._ends_checked[job.run] = standing
            elif is_whole and away:
                words = f"waits for {away}, to check the end that a revoked key gave job {job.name}"
                self._tell(f"end of {job.run}", words)

    async def _keep_jobs_going(self) -> None:
        await keep_jobs_going(self._copy, self._contacts, self._desk, self.is_for_one_job)

    def _is_in(self, job: Queued) -> bool:
        """Under `start`, the job's process finds out by itself that it has left, and says how."""
        is_in = self._copy.runs_on(job, self._name) and not self._has_left(job)
        return is_in or self.is_for_one_job

    def _has_left(self, job: Queued) -> bool:
        return Duty(job.run, job.attempt) in self._given_up or self._name in self._copy.queue.gone

    def _kept(self) -> list[Queued]:
        """Also a job that waits to go on, and a job that ran before this server was enrolled."""
        closed = (job for job in self._copy.queue.closed if self._runs(job.run))
        return [job for job in closed if not self._has_left(job)]

    def _keeping(self, job: Queued) -> Duty:
        """The job is checked again whenever a server tells of more log, or comes, or goes."""
        reached = job.reached.generation, job.reached.position
        servers, leaving = sorted(self._copy.servers), sorted(self._copy.leaving)
        among = (*servers,), self._contacts.absent, (*leaving,)
        duty = Duty(job.run, job.attempt, True, reached, *among, job.closed_at)
        return duty._replace(zoned_s=self._copy.machines.zones.named_s)

    def _wants_code_of(self, job: Queued) -> bool:
        return not job.is_removed and self._name not in self._copy.queue.gone

    def _duties(self) -> list[Duty]:
        open_duties = [duty for duty in super()._duties() if self._is_in(self._job(duty))]
        sound = {job.run: job for job in self._kept() if not self._is_failing(job.run)}
        wanted = self._wishes.granted({*sound}) | {job.run for job in self._to_refill()}
        closed = (job for run, job in sound.items() if run in wanted)
        return [*open_duties, *map(self._keeping, closed)]

    async def _scrub(self) -> None:
        """It first finds out which servers are absent, or every job would be checked twice."""
        if not self._unheard():
            await super()._scrub()

    def _unheard(self) -> list[str]:
        return [server for server in self._contacts.silent if server not in self._contacts.absent]

    async def _check(self, duty: Duty) -> None:
        await self._check_code(self._job(duty))
        await super()._check(duty)
        if duty.run not in self._lacking:
            await self._tell_of_log(duty)

    async def _tell_of_log(self, duty: Duty) -> None:
        """The members need this, as they must never begin afresh the ledger of a job with a log."""
        job = self._job(duty)
        if end := LogEnd.read(self._state_of(job)):
            self._ends[job.run], self._desk.saved[job.run] = end, end.saved
            await tell_how_far(self._copy, self._contacts, job, end)

    def _describe_repairs(self) -> str:
        if unheard := self._unheard():  # so its copy of the queue may lack whole jobs
            return f"{', '.join(unheard)}, before it checks and repairs the earlier jobs"
        names = ", ".join(job.name for job in self._desk.backups.lacking())
        unsaved = names and f"the ledger members' backups, to finish the repair of: {names}"
        # An offer's code may never have arrived, but a site that has approved it has had the code.
        waiting = (job for job in self._not_begun() if not job.is_over)
        approved = (job for job in waiting if any(map(job.is_approved_by, job.job.hospitals)))
        needed = *self._kept(), *approved
        bare = [job.name for job in needed if not job.is_first and job.run not in self._with_code]
        uncopied = f"a copy of the code of: {', '.join(bare)}" if bare else ""
        present = self._copy.servers.keys() - self._contacts.absent
        is_alone = self._kept() and not self._copy.survive_a_loss(present)
        second = f"a trunk server {self._copy.machines.in_words('a second')}"
        alone = f"{second}, to hold the earlier jobs" if is_alone else ""
        return "; ".join(filter(None, [super()._describe_repairs(), unsaved, uncopied, alone]))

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
        if not duty.is_closed:
            self._desk.backups.forget(self._job(duty))
            self._desk.saved.pop(duty.run, None)
            await self._check_code(self._job(duty))
            return await super()._prepare(duty)
        await self._check(duty)  # as a process that is told `--whole` asks no other server
        with contextlib.suppress(LostStartError):
            await super()._prepare(duty)
        return ""

    async def _inherit(self, duty: Duty, start: Inheritance, heir: Credentials) -> str:
        name, earlier = self._job(duty).name, self._copy.queue.by_run.get(start.run)
        if await inherit_trunk(self._copy, start, heir):
            return ""
        if earlier and earlier.ended and earlier.is_removed:
            raise LostStartError(
                f"{LOST_START} that job {name} starts from, and cannot recreate it. Restore the "
                "earlier job's state folder, or have the operator leave this node out."
            )
        self._lacking.setdefault(start.run, REFILL_TURN_S)
        return f"its part of the snapshot that job {name} starts from"

    def _arguments(self, duty: Duty) -> list[object]:
        job = self._job(duty)
        claimed = (each.final_position for each in job.unchecked_ends)  # which all must deny
        ends = "--closed-at", duty.closed_at, "--reached", max([job.reached.position, *claimed])
        closing = ends if duty.is_closed else ()
        without = [f"--without={server}" for server in duty.without]
        among = [f"--among={server}={self._copy.enrolled[server]}" for server in duty.servers]
        among += [f"--leaving={server}" for server in duty.leaving]
        among += [f"--zones={msgspec.json.encode(self._copy.machines.zones).decode()}"]
        self._was_whole[duty.run] = duty.is_closed and self._is_whole(duty)
        whole = ["--whole"] if self._was_whole[duty.run] else []
        return ["--listen", f"{self.inboxes}/{job.label}", *closing, *among, *without, *whole]

    async def _report(self, duty: Duty, error: str) -> None:
        job, error = self._job(duty), error[:MOST_WORDS]
        if not (duty.is_closed or job.is_over) and error != job.server_errors.get(self._name, ""):
            turn = job.servers[self._name].turn + 1 if self._name in job.servers else 0
            await self._contacts.say(ServerReport(job.run, job.attempt, turn, error))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        if is_retired or not duty.is_closed:  # or it is drained
            self._given_up.add(Duty(duty.run, duty.attempt))
            return
        end = LogEnd.read(self._state_of(self._job(duty))) or LogEnd()
        has_met_damage = duty.run in self._lacking or end != self._ends.get(duty.run)
        if self._was_whole[duty.run] and has_met_damage:
            self._lacking[duty.run] = REFILL_TURN_S
            self._wishes.forget(duty.run)
            return
        try:
            await self._note_whole(duty._replace(reached=max(duty.reached, end[:2])))
        finally:  # not sooner, as this task ends with the wish, and its note would seem another's
            self._wishes.forget(duty.run)
        await self._tell_of_log(duty)
