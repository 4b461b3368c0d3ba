"""A hospital's `serve`.

It has a process for the open job in which it takes part, and for one closed job at a time of which
it may lack something. It also answers jobs by its policy, and keeps its finished models.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

from splitledger.config.own_limits import own_limits
from splitledger.config.timing import (
    ENDED_SCRUB_S,
    FAILED_APART_S,
    FAILING_APART_S,
    LOOK_S,
    METRICS_EVERY_S,
    REFILL_TURN_S,
)
from splitledger.errors import BadInputError, LostStartError
from splitledger.hospital.welcome import Welcome
from splitledger.identity.credentials import Credentials
from splitledger.jobs import consent, keeping
from splitledger.jobs.children import run_command
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.duties import Duty, Node, Work
from splitledger.jobs.folders import (
    folder_of,
    is_mirrored,
    lay_out,
    mirror_of,
    note_servers,
    policy_of,
)
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.site_gauges import SiteGauges
from splitledger.jobs.twins import Twins
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.notices import Answer, Inheritance, SiteReport
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import now_s, race
from splitledger.system.outcomes import Outcome

log = logging.getLogger(__name__)


class Site(Node):
    def __init__(
        self, copy: QueueReplica, contacts: Contacts, log_format: str, metrics_file: Path | None
    ) -> None:
        super().__init__(copy, contacts, log_format)
        trust = contacts.network.trust
        self._gauges = SiteGauges(metrics_file, copy, trust, self._waits) if metrics_file else None
        self._laid_out: object = None
        self._mirror_due_s: dict[str, float] = {}  # by run: when it is next checked
        self._mirrored: dict[str, tuple[set[str], float]] = {}  # its files, and when to look again
        self._sealed: dict[str, tuple[object, float]] = {}  # by run: as it stood, and until when
        self._awaiting: set[str] = set()  # the runs for which the job of their start is refilled
        self._unasked: set[str] = set()  # runs that are as last checked, while no server answers
        self._allowed_pruning: dict[str, bool] = {}  # by run: without a mirror, when last seen
        self._sealing = asyncio.Lock()  # as `start` also seals before it exits
        self._policy_told: object = None  # how it stood when the queue last agreed with it
        self._twins = Twins(copy, contacts)
        self._last_outcomes: dict[str, str] = {}  # the kind, of each job's last process

    async def run(self, *beside: Work) -> None:
        self._twins.require_not_replaced()
        await super().run(*beside, self._keep_doing(self._write_gauges))

    async def _write_gauges(self) -> None:
        if self._gauges:
            unfinished = (job for job in self._copy.queue.open if not job.finished)
            await self._gauges.write(next(filter(self._trains, unfinished), None))
        await asyncio.sleep(METRICS_EVERY_S / 2)

    async def _start_up(self) -> None:
        with contextlib.suppress(OSError):  # it asks again soon
            await self._contacts.compare_with_all()

    async def _run_once(self, duty: Duty) -> Outcome:
        self._twins.stop_if_replaced()
        total, outcome = self._total(), await super()._run_once(duty)
        # A process ends at a new total, so that `_prepare` checks it. That is no failure.
        while outcome.kind == "failed" and total != (total := self._total()):
            outcome = await super()._run_once(duty)
        if duty.is_unfinished and outcome.kind == "lost part":  # which takes code and consent
            outcome = await super()._run_once(
                duty._replace(is_unfinished=False, only_rebuilds=True)
            )
        if outcome.kind == "replaced":
            self._twins.stop_for_good()
        self._last_outcomes[duty.run] = outcome.kind
        return outcome

    def _total(self) -> float | None:
        with contextlib.suppress(OSError, BadInputError):  # of which the process tells
            return policy_of(self._copy).max_total_label_epsilon
        return None

    def _check_secret(self, job: Queued) -> str:
        """Returns what it waits for. The queue knows nothing of a job that ran without `serve`."""
        if job.is_first or lay_out(self._copy, job).history_path.exists():
            return ""
        consent.require_one_secret(self._copy)
        first = next(filter(self._takes_part_in, self._copy.queue.closed), job)
        if first is job or self._copy.has_joined:
            return ""
        if self._last_outcomes.get(first.run) == "other secret":
            raise consent.other_secret(f"job {first.name}")
        if first.run in self._last_outcomes or not first.has_final_snapshot:
            return ""
        self._lacking.setdefault(first.run, REFILL_TURN_S)
        return f"job {first.name} to show whether this hospital has its own secret"

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        talking = self._contacts.keep_comparing, self._twins.announce, self._hand_in_answers
        upkeep = self._note_addresses, self._check_mirrors, self._seal_models, self._renew_waivers
        answering = self._answer, self._tell_of_retirements, self._see_to_newcomers
        return [*super()._chores(), *talking, *answering, *upkeep, self._spread_drops]

    async def _spread_drops(self) -> None:
        """The kit or the mirror may be from a backup, while no job has a process."""
        from splitledger.hospital.dropping import spread_lists  # which a server must not import

        trouble = await spread_lists(self._copy.config) if self._copy.config.scans else ""
        await asyncio.sleep(FAILING_APART_S if trouble else ENDED_SCRUB_S)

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
        """Every job of which it may have anything and in which it does not train just now.

        So also one that has failed, waits to go on, is removed, or runs on without this site.
        """
        return [job for job in self._copy.queue.jobs if self._was_in(job) and not self._trains(job)]

    def _was_in(self, job: Queued) -> bool:
        """A job may have failed by the word of a server that had not read of its admission."""
        known = job.ended.known if job.ended and job.has_final_snapshot else ()
        is_known = self._name in (known or job.job.hospitals)
        return job.has_begun and is_known and job.is_approved_by(self._name)

    def _trains(self, job: Queued) -> bool:
        has_ended = job.site_is(self._name, "done") or self._name in job.retired
        return job.is_open and self._takes_part_in(job) and not has_ended

    def _keeping(self, job: Queued) -> Duty:
        """A job without a model is looked at again whenever its log may have grown."""
        has_model = job.has_final_snapshot or (job.is_open and job.site_is(self._name, "done"))
        if has_model and self._takes_part_in(job) and not job.is_removed:
            return Duty(job.run, job.attempt)
        return Duty(job.run, job.attempt, is_unfinished=True, basis=job.end)

    def _wants_code_of(self, job: Queued) -> bool:
        """Offers may be many. A person who reviews one fetches its code with `jobs`."""
        if self._name in job.had_a_turn and job.is_approved_by(self._name):
            return not job.is_removed  # as `export` needs it, however the job has ended
        if not job.is_offered_to(self._name) or job.is_over or job.stays_away(self._name):
            return False
        is_approved = job.is_approved_by(self._name)
        return is_approved or consent.may_approve(self._copy, job, policy_of(self._copy))

    def _own_duties(self) -> list[Duty]:
        return [Duty(job.run, job.attempt) for job in filter(self._trains, self._copy.queue.open)]

    def _duties(self) -> list[Duty]:
        """A process that refills a job must never pass for one that trains, if the job goes on."""
        refills = [self._keeping(job)._replace(is_closed=True) for job in self._to_refill()]
        return self._own_duties() + refills

    async def _prepare(self, duty: Duty) -> str:
        if duty.is_unfinished:  # it needs neither the code nor consent, as it computes nothing
            state, kept = self._state_of(self._job(duty)), duty._replace(is_closed=False)
            self._unasked.discard(duty.run)
            is_alone = not self._contacts.current
            if is_alone and await asyncio.to_thread(keeping.is_whole, state, kept.stamp):
                self._unasked.add(duty.run)
            return ""
        if self._name in (job := self._job(duty)).newcomers:  # whom no server would know yet
            sites = ", ".join(job.awaited_for(self._name, self._copy.queue.asking))
            return f"{sites or 'the queue'} to let this site join job {job.name}"
        awaited = await self._awaited_consent(duty) or await self._enter_late(self._job(duty))
        return awaited or await super()._prepare(duty)

    async def _awaited_consent(self, duty: Duty) -> str:
        """The site's copy of the queue may have lacked its withdrawal, or its other approvals.

        One server's word ends a job, and the site may then still share a score.
        """
        may_tell = not (job := self._job(duty)).is_over or policy_of(self._copy).share_scores
        only_rebuilds = duty.only_rebuilds and self._name not in job.declined
        consents = only_rebuilds or self._takes_part_in(job)
        if may_tell and not (self._contacts.has_heard_all and consents):
            return (
                f"{self._contacts.awaited}, which may know that this site has declined job "
                f"{job.name}. Check this site's firewall, or tell the operator"
            )
        is_in_doubt = may_tell and self._contacts.may_lack_a_withdrawal
        if is_in_doubt and not self._copy.approval_mark(job.run).is_intact:
            return (
                f"{', '.join(self._contacts.silent)}, which may know that this site declined job "
                f"{job.name} before its kit was restored. If it did not, run `splitledger approve "
                f"KIT {job.name}`"
            )
        if not job.is_over:
            if awaited := self._check_secret(job):
                return awaited
            consent.require_within_total(self._copy, job, policy_of(self._copy))
        return ""

    async def _enter_late(self, job: Queued) -> str:
        """A site that has noted that it was never in the first job takes that back in the queue.

        A backup with that note could otherwise hide what the site is about to spend.
        """
        copy = self._copy
        if not job.is_first or job.is_over or not consent.has_noted_absence(copy):
            return ""
        if (self._name, approval := consent.answer(copy, job, "approved")) in job.answers:
            return ""
        consent.require_acceptable(copy, job, policy_of(copy))
        is_told = await self._contacts.say(approval) and await self._contacts.confirm()
        return "" if is_told else f"the ledger to record that this site joins job {job.name}"

    async def _inherit(self, duty: Duty, start: Inheritance, heir: Credentials) -> str:
        """Copies the sealed model. If that is lost, it waits while the earlier job is mended."""
        job, earlier = self._job(duty), self._copy.queue.by_run.get(start.run)
        was_refilled = duty.run in self._awaiting and start.run not in self._lacking
        self._awaiting.discard(duty.run)
        if not (trouble := await self._hand_over(job)):
            return ""
        is_behind = not (earlier and earlier.ended)  # in its copy of the queue
        sites = {*earlier.hospitals, *start.parts.keys() - earlier.declined} if earlier else set()
        is_rebuilt = earlier in self._kept() and self._name in sites
        may_help = is_rebuilt and not (was_refilled or self._is_failing(start.run))
        if is_behind or may_help:
            self._awaiting.add(duty.run)
            self._lacking.setdefault(start.run, REFILL_TURN_S)
            return f"its part of the snapshot that job {job.name} starts from"
        # A finished job can be rebuilt only as it was divided, so it can do without the record.
        if job.has_final_snapshot and not await self._hand_over(job, needs_record=False):
            return ""
        raise LostStartError(
            f"This node has lost its part of the snapshot that job {job.name} starts from, or its "
            "record of the studies that "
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
        from splitledger.jobs.models import Models  # which a server must not import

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
        for job in filter(self._has_models_in, queue.jobs):
            heirs = [each.run for each in queue.heirs_of(job) if each.is_approved_by(name)]
            is_busy = any(duty.run == job.run for duty in self._children)
            standing = heirs, is_busy, job.is_over, self._has_left(job)
            stood, until_s = self._sealed.get(job.run, (None, 0.0))
            if stood != standing or now_s() > until_s:
                self._sealed[job.run] = standing, now_s() + await self._seal(job)

    def _has_left(self, job: Queued) -> bool:
        """Says whether it has withdrawn, or has been left out or retired."""
        is_unnamed = self._name not in job.hospitals and bool(job.ended)
        is_retired = is_unnamed or Duty(job.run, job.attempt) in self._given_up
        return is_retired or self._name in job.retired or job.stays_away(self._name)

    def _has_models_in(self, job: Queued) -> bool:
        is_done = job.has_final_snapshot or job.site_is(self._name, "done")
        return (is_done or self._has_left(job)) and job.has_begun and job.is_approved_by(self._name)

    async def _seal(self, job: Queued) -> float:
        """Returns how soon the job's models are to be looked at again."""
        from splitledger.jobs.models import Models  # which a server must not import

        try:
            for with_mirror in False, True:  # a mirror that is away must not cost the first copy
                async with self._sealing:
                    await Models(self._copy, with_mirror).keep_all_of(job, self._has_left(job))
        except (OSError, BadInputError) as error:
            words = f"cannot store both copies of its model of job {job.name} yet: {error!r}"
            self._tell(f"model of {job.run}", words)
            return FAILING_APART_S
        return ENDED_SCRUB_S

    def _arguments(self, duty: Duty) -> list[object]:
        self._twins.stop_if_replaced()  # as it may have heard that while it got ready
        if duty.is_unfinished:
            return ["--unfinished", *self._questions_about(self._job(duty))]
        if duty.only_rebuilds:
            return ["--ended", "--rebuilds"]
        if self._job(duty).is_over:
            return ["--ended"]
        metrics = ["--metrics-file", self._gauges.file_of_the_process()] if self._gauges else []
        # A hospital that has finished needs no server under `start`, but asks one that is there.
        is_under_way = self._contacts.current and not self._job(duty).finished
        return ["--served", self._twins.turn, *metrics, *["--checks-log"] * bool(is_under_way)]

    def _questions_about(self, job: Queued) -> list[str]:
        """Only the log knows whether an empty folder has lost anything."""
        may_rebuild = job.saved and self._name not in job.declined
        if job.is_removed or not (may_rebuild or lay_out(self._copy, job).history_path.exists()):
            return []
        return [] if job.run in self._unasked else ["--asks"]

    async def _report(self, duty: Duty, error: str) -> None:
        """The error itself may name a study, and stays here."""
        if not duty.is_closed and (error or self._job(duty).site_is(self._name, "failing")):
            await self._say(duty, "failing" if error else "running")

    async def _tell_of_retirements(self) -> None:
        """Its process for the job may be stopped before that has heard."""
        for job in self._copy.queue.open:
            if self._name in job.retired:
                self._tell(f"retirement from {job.run}", f"has been retired from job {job.name}")

    async def _see_to_newcomers(self) -> None:
        queue = self._copy.queue
        for job in queue.open:
            with contextlib.suppress(OSError):  # its credentials may be older than the approval
                for site in (each for by, each in job.welcomed if by == self._name):
                    Welcome(self._copy.credentials, job.run).approve(site)
            for site in (each for each in job.newcomers if each != self._name):
                if self._name in job.awaited_for(site, queue.asking):
                    command = f"`splitledger approve KIT {job.name} --newcomer {site}`"
                    words = f"{site} can join job {job.name} only if this site runs {command}"
                    self._tell(f"{site} in {job.run}", words)
        stamp = consent.stamp_of_policy(self._copy), self._name in queue.asking
        if self._contacts.current and stamp != self._policy_told:
            with contextlib.suppress(BadInputError):  # of which its process tells
                word = consent.word_on_newcomers(self._copy)
                # Half a node file must not let a newcomer in.
                if word and await consent.stays_unedited(self._copy, stamp[0]):
                    await self._contacts.say(word)
                self._policy_told = None if word else stamp
        await asyncio.sleep(2 * LOOK_S)

    async def _say(self, duty: Duty, says: Literal["running", "failing", "done"]) -> bool:
        """Returns whether the queue has heard it, or need not."""
        job = self._job(duty)
        if job.is_over or job.site_is(self._name, says):
            return True
        turn = job.sites[self._name].turn + 1 if self._name in job.sites else 0
        return await self._contacts.say(SiteReport(job.run, job.attempt, turn, says))

    async def _finish(self, duty: Duty, is_retired: bool) -> None:
        was_refill, duty = duty.is_closed, duty._replace(is_closed=False)
        if is_retired:
            self._given_up.add(Duty(duty.run, duty.attempt))
            return
        await self._note_whole(duty)  # at once, while the folder is as the process has left it
        if not (was_refill or await self._share_evaluation(duty)):
            return  # so that its process starts again
        while not (was_refill or await self._say(duty, "done")):
            await asyncio.sleep(2 * LOOK_S)

    async def _share_evaluation(self, duty: Duty) -> bool:
        """The alliance's table of them is in the job's log, which closes when the job ends.

        Returns False if the state folder has been harmed meanwhile.
        """
        while policy_of(self._copy).share_evaluation and not (job := self._job(duty)).is_over:
            folder = folder_of(self._copy, job).root
            with self._waits.on(f"its hours of work, to evaluate job {job.name}"):
                await self._until_hours(are_on=True)
            evaluation = run_command("evaluate", folder, "--once", is_quiet=True)
            outcome = await race(self._until_hours(are_on=False), evaluation)
            if not await asyncio.to_thread(keeping.is_whole, self._state_of(job), duty.stamp):
                return False
            if outcome and not outcome.status:
                break
            await asyncio.sleep(10 * LOOK_S)
        return True

    async def _until_hours(self, are_on: bool) -> Outcome | None:
        limits = own_limits(self._copy.config, self._copy.credentials.enrolment)
        while (limits().back_at_s(time.time()) is None) != are_on:
            await asyncio.sleep(LOOK_S)
        return None

    async def _check(self, duty: Duty) -> None:
        """Only an unfinished job's own process can tell whether its mirror is behind.

        The same goes for whether the log of a job that runs on still agrees with its history.
        """
        job = self._job(duty)
        may_differ = not job.is_over and lay_out(self._copy, job).history_path.exists()
        if duty.is_unfinished and (self._copy.config.mirror or may_differ):
            self._lacking.setdefault(duty.run, REFILL_TURN_S)
        await super()._check(duty)

    async def _renew_waivers(self) -> None:
        """An open job may be pruned, so its log must hear of another mirror or policy here."""
        for job in filter(self._takes_part_in, self._copy.queue.open):
            allows = policy_of(self._copy).allow_pruning_without_mirror
            if job.site_is(self._name, "done") and self._allowed_pruning.get(job.run) != allows:
                self._lacking.setdefault(job.run, REFILL_TURN_S)  # its process joins again
            self._allowed_pruning[job.run] = allows
        await asyncio.sleep(2 * LOOK_S)

    async def _check_mirrors(self) -> None:
        """Only a job's own process writes its mirror, so it is started if that lacks anything."""
        await asyncio.sleep(LOOK_S)
        for job in self._kept() if self._copy.config.mirror else ():
            is_busy = job.run in self._lacking or any(d.run == job.run for d in self._children)
            is_due = now_s() > self._mirror_due_s.get(job.run, -math.inf)
            if is_due and not (is_busy or self._keeping(job).is_unfinished):
                self._mirror_due_s[job.run] = now_s() + await self._check_mirror(job)
            if is_busy:
                self._mirrored.pop(job.run, None)
            else:
                await self._glance_at_mirror(job)

    async def _glance_at_mirror(self, job: Queued) -> None:
        """A mirror may be replaced or emptied under `serve`, and its next check be a day away."""
        had, due_s = self._mirrored.get(job.run, (set(), -math.inf))
        if now_s() > due_s:
            names = had
            with contextlib.suppress(OSError):  # it has lost nothing by being away
                names = {*await mirror_of(self._copy, lay_out(self._copy, job))[0].names()}
            self._mirrored[job.run] = names, now_s() + FAILING_APART_S
            if had - names:
                self._lacking.setdefault(job.run, REFILL_TURN_S)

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

    async def _hand_in_answers(self) -> None:
        """Tells the queue of the answers that it lacks. A withdrawal goes before any approval."""
        copy, is_revoked = self._copy, self._contacts.network.trust.is_revoked
        for answer in sorted(copy.answers.plans, key=lambda each: each.says != "declined"):
            job = copy.queue.by_run.get(answer.run)
            is_due = job and (self._name, answer) not in job.answers and not is_revoked
            if is_due and not await self._contacts.say(answer):
                await asyncio.sleep(10 * LOOK_S)
                return

    async def _answer_in_turn(self, job: Queued, answer: Answer, why: str, known: Alliance) -> None:
        """If a command is under way, or has just answered, the policy decides afresh later."""
        with contextlib.suppress(TimeoutError), consent.turn_to_answer(self._copy, waits=False):
            if self._copy.queue is known:
                log.info("has %s job %s by its policy: %s", answer.says, job.name, why)
                self._copy.record(answer)

    async def _answer(self) -> None:
        """One job at a time, as each answer bears on the privacy that is left for the next."""
        from splitledger.jobs.models import seal_start  # which a server must not import

        for job in (known := self._copy.queue).jobs:
            if not job.awaits_the_answer_of(self._name):
                continue
            words = (
                f"job {job.name} waits for this site's answer: see `splitledger jobs KIT "
                f"{job.name}`"
            )
            try:
                stamp, policy = consent.stamp_of_policy(self._copy), policy_of(self._copy)
                if doubt := consent.doubt_about_total(self._contacts, policy):
                    words = f"job {job.name} cannot be approved yet. {doubt}"
                elif found := consent.automatic_answer(self._copy, job, policy):
                    if found[0].says == "declined" or await seal_start(self._copy, job):
                        if await consent.stays_unedited(self._copy, stamp):
                            await self._answer_in_turn(job, *found, known)
                        return
                    words = f"job {job.name} waits for the model that it starts from to be repaired"
            except BadInputError as error:
                words = str(error)
            self._tell(f"answer to {job.run}", words)
