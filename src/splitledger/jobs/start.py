"""All that `splitledger start` adds to `serve`: it is for one job, and exits when that has ended.

It begins no other job, but keeps and repairs them all. Its exit status is that of the job's
process, which is started again only if a signal has ended it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from splitledger.config.timing import FAILING_APART_S
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.jobs import consent
from splitledger.jobs.duties import Duty, Node, Work
from splitledger.jobs.folders import policy_of
from splitledger.jobs.site import Site
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import now_s
from splitledger.system.outcomes import Outcome

log = logging.getLogger(__name__)


class JobEndedError(Exception):
    """Ends `start` with the exit status of its job's process, which has said why if it began."""

    def __init__(self, status: int, refusal: BadInputError | None = None) -> None:
        self.status, self.refusal = status, refusal


class ForOneJob(Node):
    _refusal: BadInputError | None = None  # to start that job's process

    @property
    def _own(self) -> Queued:
        return self._copy.job(self._copy.config.run)

    def _ends_with(self, duty: Duty) -> bool:
        raise NotImplementedError

    async def _end(self, duty: Duty, outcome: Outcome, end: JobEndedError) -> None:
        raise end

    async def _until_prepared(self, duty: Duty) -> None:
        try:
            await super()._until_prepared(duty)
        except BadInputError as error:
            if self._ends_with(duty) and not is_passing(error):
                self._refusal = error
            raise

    async def _run_once(self, duty: Duty) -> Outcome:
        outcome = await super()._run_once(duty)
        if outcome.status >= 0 and self._ends_with(duty):
            await self._end(duty, outcome, JobEndedError(outcome.status, self._refusal))
        return outcome


class SiteForOneJob(ForOneJob, Site):
    _ended: JobEndedError | None = None  # as its process has

    async def run(self, *beside: Work) -> None:
        try:
            await super().run(*beside)
        except JobEndedError as end:
            if not end.status:  # or its last line could be one that says what it waits for
                if self._gauges:
                    await self._gauges.write(None, is_done=True)
                log.info("has checked all that it keeps, and exits")
            raise

    def _chores(self) -> list[Callable[[], Awaitable[None]]]:
        return [*super()._chores(), self._exit_once_all_is_kept]

    def _trains(self, job: Queued) -> bool:
        return job.run == self._own.run and super()._trains(job)

    def _own_duties(self) -> list[Duty]:
        """It has a process even for a finished job, as its exit status is the check."""
        own = self._own
        duty = Duty(own.run, own.attempt, own.is_over, basis="start")
        return [] if self._reason_to_exit() else [duty]

    def _ends_with(self, duty: Duty) -> bool:
        return duty.basis == "start"

    def _can_refill(self, job: Queued) -> bool:
        has_a_process = any(duty.run == job.run for duty in self._own_duties())
        return not has_a_process and super()._can_refill(job)

    async def _awaited_consent(self, duty: Duty) -> str:
        """Whoever types `start` consents anew, so it waits for no server."""
        if not self._ends_with(duty):
            return await super()._awaited_consent(duty)
        if (policy := policy_of(self._copy)).max_total_label_epsilon and not self._own.is_over:
            consent.require_within_total(self._copy, self._own, policy)
        return ""

    async def _end(self, duty: Duty, outcome: Outcome, end: JobEndedError) -> None:
        if outcome.kind == "retired":
            await self._finish(duty, is_retired=True)
        elif outcome.status:
            self._failed_s[duty.run] = now_s()
        else:
            await self._note_whole(Duty(duty.run, duty.attempt))
            await self._say(duty, "done")
        self._ended = end
        await asyncio.Future()  # until it is seen to be a duty no longer

    def _has_models_in(self, job: Queued) -> bool:
        has_just_finished = self._ended and not self._ended.status and job.run == self._own.run
        return has_just_finished or super()._has_models_in(job)

    def _reason_to_exit(self) -> Exception | None:
        if self._ended:
            return self._ended
        if (job := self._own).stays_away(self._name):
            return FatalError("This hospital has declined its job, or has been left out of it.")
        if job.failure and not job.has_final_snapshot:
            return FatalError(f"The job has failed, because {job.failure}. Tell the operator.")
        return JobEndedError(0) if job.is_removed else None

    async def _exit_once_all_is_kept(self) -> None:
        if not (reason := self._reason_to_exit()):
            return
        # Its own process has done all for its job that another could.
        seen_to = self._own.run if self._ended and self._takes_part_in(self._own) else None
        jobs = [job for job in self._kept() if job.run != seen_to]
        failing = [job.name for job in jobs if self._is_failing(job.run)]
        if all(job.name in failing or self._is_checked(job) for job in jobs):
            with contextlib.suppress(TimeoutError):  # as a mirror may hang
                async with asyncio.timeout(2 * FAILING_APART_S):
                    for job in filter(self._has_models_in, self._copy.queue.jobs):
                        await self._seal(job)
            if failing and isinstance(reason, JobEndedError) and not reason.status:
                raise FatalError(
                    f"This hospital could not repair these jobs: {', '.join(failing)}. The lines "
                    "above say why."
                )
            raise reason

    def _is_checked(self, job: Queued) -> bool:
        duty = self._keeping(job)
        needs_a_look = self._copy.config.mirror and not duty.is_unfinished
        return self._is_whole(duty) and (job.run in self._mirror_due_s or not needs_a_look)
