"""The trunk server's side of a step.

Computing changes nothing: the pass reads one version of the trunk, and leaves a gradient on three
disks (two, if no more are in reach). Only then, and only with the hospital's vote, which says that
its own gradients are durable, is `Save` proposed. Whatever else happens once the hospital has named
the step ends in `Refuse`, and the log decides between the two.

`train` follows the diagram in `protocol/messages.py` from top to bottom. `recompute` runs the same
pass for a hospital that is scoring, measuring or rebuilding its weights, and saves nothing.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.job import studies_in
from splitledger.config.timing import (
    ANSWER_S,
    KEEPALIVE_S,
    LONGEST_ASK_S,
    LONGEST_QUEUE_S,
    timing,
)
from splitledger.protocol.entries import Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import (
    Activations,
    Ask,
    Done,
    Miscomputed,
    Recompute,
    Redirect,
    Submission,
    Vote,
)
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
)
from splitledger.protocol.steps import MOST_NUMBER, StepId
from splitledger.system.concurrency import now_s
from splitledger.trunk.aggregation.states import OtherBitsError
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.passes.admission import Admission, Granted, SentAwayError
from splitledger.trunk.passes.computing import Computing
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.retired import RetiredHospitals
from splitledger.trunk.passes.saving import Saving
from splitledger.trunk.passes.shares import Shares
from splitledger.trunk.passes.statistics import Statistics
from splitledger.trunk.passes.timings import Timings, timed
from splitledger.trunk.passes.watch import Watch

log = logging.getLogger(__name__)


@dataclass
class Passes:
    _name: str
    _log: LogView
    _attachment: Attachment
    _admission: Admission
    _versions: Versions
    _saving: Saving
    _proposals: Proposals
    _shares: Shares
    _statistics: Statistics
    _watch: Watch
    _computing: Computing
    _lease_s: float | None  # the job's
    _redirect: Callable[[str], Redirect] = lambda hospital: Redirect([])
    _timings: Timings | None = None

    async def train(self, channel: Channel, ask: Ask) -> None:
        reach("trunk.asked")
        hospital, state = channel.peer, self._log.state
        await self._check_ask(hospital, ask)
        try:
            async with contextlib.AsyncExitStack() as memory:
                granted = await self._until_its_turn(channel, ask, memory)
                save, was_stored = await self._compute_and_propose(granted, ask, memory)
                step = save.step
        except SentAwayError:
            return await channel.send(self._redirect(hospital))
        # While this conversation lasts, the hospital knows that its step is in good hands.
        while not await self._log.until(lambda: state.is_over(step.id), KEEPALIVE_S):
            _require_ready(self._attachment.can_finish_steps)
        self._admission.note_decided(granted)
        if state.accounts[hospital].batches.needs(step.batch):  # after a false vote, say
            self._shares.entries.spend(hospital)
        elif self._timings:
            self._timings.note_saved(ask, granted, save, was_stored)
        return await channel.send(Done())

    async def _check_ask(self, hospital: str, ask: Ask) -> None:
        state = self._log.state
        await self._shares.entries.until_some_is_left(hospital)  # for the `Refuse` it may cost
        await self._require_caught_up(lambda: state.position >= ask.position)
        if state.steps_before(_last_step_of(hospital, ask)) is None:
            raise DeclinedError("fenced")

    async def _check_submission(self, hospital: str, submission: Submission) -> None:
        state = self._log.state
        # Without the hospital's signature, the step could never be refused.
        if submission.step.id.hospital != hospital or not state.is_from(hospital, submission):
            raise DeclinedError("forbidden")
        _require_ready(self._attachment.can_finish_steps)
        await self._require_read(
            lambda: state.position >= submission.position, self._attachment.patience_s
        )

    async def _until_its_turn(
        self, channel: Channel, ask: Ask, memory: contextlib.AsyncExitStack
    ) -> Granted:
        """Nothing has been read yet, and there is no lease, so waiting costs the step nothing."""
        hospital, state = channel.peer, self._log.state
        lease_s, crossing_s = self._lease_s or ask.lease_s, ask.crossing_us / 1e6
        admitting = self._admission.admit(channel, lease_s, crossing_s)
        until_s = now_s() + LONGEST_ASK_S
        async with (
            self._while_open(_last_step_of(hospital, ask)),
            self._watch.declining("not-ready", lambda: not self._attachment.is_in_touch),
        ):
            # So the grant leaves together with the news that frees the step's place in flight.
            earlier = StepId(hospital, ask.ticket.incarnation, max(0, ask.decided - 1))
            if ask.decided and not state.is_over(earlier):
                async with self._watch.declining("no-room", lambda: now_s() > until_s):
                    await self._log.until(lambda: state.is_over(earlier))
            return await memory.enter_async_context(admitting)

    async def _compute_and_propose(
        self, granted: Granted, ask: Ask, memory: contextlib.AsyncExitStack
    ) -> tuple[Save, bool]:
        """Also returns whether its gradient was stored by the time of its vote."""
        channel, hospital, state = granted.channel, granted.channel.peer, self._log.state
        announced, submission = await self._open(granted, ask)
        step = submission.step
        try:
            studies = studies_in(step.batch, state.accounts[hospital].studies, state.batch_size)
            async with memory.pop_all(), self._while_open(step.id):
                kept = await self._computing.train(granted, announced, step, studies)
            with self._admission.awaiting_vote(granted), timed(granted, "vote"):
                reach("trunk.recorded")
                lease = Lease(step, granted.expires_s)
                async with self._while_open(step.id):
                    vote = await _receive_vote(channel, lease)
            save = self._saving.save_of(granted, kept, vote)
            if not self._log.state.is_from(hospital, save):
                raise DeclinedError("forbidden")
        except Exception as error:  # of any kind, or the step would stay open for good
            reason = error.reason if isinstance(error, DeclinedError) else "hospital-lost"
            self._computing.note_refusal(hospital, reason)
            self._shares.entries.spend(hospital)
            self._proposals.refuse(step, reason)
            raise
        was_stored = bool(kept.member.shard)
        self._saving.save(kept, save)
        return save, was_stored

    async def _open(self, granted: Granted, ask: Ask) -> tuple[Activations, Submission]:
        """Sends the grant, and opens the step that the hospital then names.

        A hospital may hang up instead, if it has no step for the grant. That costs no entry. On a
        cut link it cannot, and has no step to have refused either, so its silence counts instead.
        """
        channel, at_the_grant = granted.channel, self._proposals.read_the_clocks()
        hospital = channel.peer
        _require_ready(self._attachment.is_in_touch)
        # On a thin link, its keepalives may wait behind the payloads of its other steps.
        queue_s = min(LONGEST_QUEUE_S, (self._log.state.in_flight - 1) * ask.crossing_us / 1e6)
        patience_s = timing().silence_s + queue_s
        async with (
            self._while_open(_last_step_of(hospital, ask)),
            self._watch.declining("hospital-silent", lambda: channel.silent_s() >= patience_s),
        ):
            with timed(granted, "opening"):
                announced = await granted.announced()
        if not (submission := announced.submission):
            raise DeclinedError("forbidden")
        await self._check_submission(hospital, submission)
        self._proposals.open(submission, at_the_grant)
        granted.payloads.rank = granted.claim.rank
        return announced, submission

    def _while_open(self, step: StepId) -> contextlib.AbstractAsyncContextManager[None]:
        """A hospital that has lost power never hangs up, and its next self needs the credit."""
        return self._watch.declining("fenced", once=lambda: self._log.state.is_over(step))

    async def recompute(self, channel: Channel, request: Recompute) -> None:
        """It needs no credit, as it makes nothing stale, and no lease, as it saves nothing."""
        is_retired = channel.peer in self._log.state.retired
        if is_retired and not await self._retired.may_have(channel.peer, request):
            raise DeclinedError("fenced")
        if request.studies > self._log.state.batch_size:
            raise DeclinedError("forbidden")
        await self._require_caught_up(lambda: self._log.state.version >= request.version)
        try:
            async with self._shares.remaking[channel.peer]:
                await self._versions.prepare(request.version, not request.backward)
            statistics = await self._statistics.own(channel.peer, request.statistics)
            while True:
                async with self._admission.admit(channel) as granted:
                    if not self._versions.would_queue(request.version, not request.backward):
                        return await self._computing.recompute(granted, request, statistics)
                await self._versions.until_remade()
        except OtherBitsError as error:  # the newer versions need not depend on that round
            log.error("refuses %s an old version of the trunk. %s", channel.peer, error)
            await channel.send(Miscomputed(error.made.version, error.made.server))
        except DeclinedError as error:
            if error.reason == "pruned" and channel.peer in self._log.state.retired:
                raise DeclinedError("fenced") from None  # which has let its history be pruned
            raise

    @functools.cached_property
    def _retired(self) -> RetiredHospitals:
        return RetiredHospitals(self._log)

    async def _require_caught_up(self, has_read_enough: Callable[[], bool]) -> None:
        _require_ready(self._attachment.is_in_touch)
        await self._require_read(has_read_enough)

    async def _require_read(self, has_read_enough: Callable[[], bool], more_s: float = 0) -> None:
        """The hospital may have heard from a server that has read more of the log than this one."""
        _require_ready(await self._log.until(has_read_enough, ANSWER_S + more_s))


def _require_ready(is_ready: bool) -> None:
    """Declines if this server is cut off, so that the hospital tries another server."""
    if not is_ready:
        raise DeclinedError("not-ready")


def _last_step_of(hospital: str, ask: Ask) -> StepId:
    """Returns a step that is over only once the process that has asked is fenced or retired."""
    return StepId(hospital, ask.ticket.incarnation, MOST_NUMBER)


async def _receive_vote(channel: Channel, lease: Lease) -> Vote:
    try:
        async with asyncio.timeout_at(lease.expires_s):
            vote = await channel.receive(Vote)
    except TimeoutError:
        raise DeclinedError("lease-expired") from None
    if vote.step != lease.step:
        raise DeclinedError("forbidden")
    reach("trunk.voted")
    return vote
