"""The trunk server's side of a step.

Computing changes nothing: the pass reads one version of the trunk, and leaves a gradient on three
disks (two, if no more are in reach). Only then, and only with the hospital's vote, which says that
its own gradients are durable, is `Save` proposed. Whatever else happens once the hospital has named
the step ends in `Refuse`, and the log decides between the two.

`train` follows the diagram in `protocol/messages.py` from top to bottom. `recompute` runs the same
pass for a hospital that is scoring, measuring or rebuilding its weights, and saves nothing.

A pass that waits for its hospital may be left with only its activations (`protocol/budget.py`). It
then goes forward again, on the same version, which gives the same bits.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from splitledger.concurrency import day_ahead_s, now_s, stop
from splitledger.config.job import studies_in
from splitledger.config.timing import (
    ANSWER_S,
    FIRST_LEASE_S,
    KEEPALIVE_S,
    LONGEST_ASK_S,
    LONGEST_QUEUE_S,
    USUAL_LEASE_S,
    timing,
)
from splitledger.monitoring.delays import BackwardPasses
from splitledger.protocol.entries import Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    Ask,
    Done,
    FeatureGradient,
    Features,
    Measured,
    Miscomputed,
    Recompute,
    Redirect,
    Submission,
    Vote,
)
from splitledger.protocol.models import Buffer, Gradients, ModelError, TrunkModel, TrunkPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Args,
    Channel,
    DeclinedError,
    R,
    Workers,
    declined_if_non_finite,
)
from splitledger.protocol.steps import MOST_NUMBER, Blob, Step, StepId, microseconds
from splitledger.trunk.aggregation.states import OtherBitsError
from splitledger.trunk.aggregation.versions import Served, Versions
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.passes.admission import Admission, Granted
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.retired import RetiredHospitals
from splitledger.trunk.passes.shares import Shares
from splitledger.trunk.passes.statistics import Statistics
from splitledger.trunk.passes.stripes import Stripes
from splitledger.trunk.passes.watch import Watch
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.replicas.teams import ROUNDS_A_TURN

log = logging.getLogger(__name__)

HUNG_TIMES = 20  # as long as such work has lately taken


class _Kept(NamedTuple):
    """What is left of a pass once its buffers are freed."""

    version: int
    version_steps: int
    gradient: Blob
    gradient_norm: float
    shard: tuple[str, ...]


@dataclass
class Passes:
    _name: str
    _model: TrunkModel
    _log: LogView
    _attachment: Attachment
    _admission: Admission
    _versions: Versions
    _replicas: Replicas
    _proposals: Proposals
    _shares: Shares
    _statistics: Statistics
    _stripes: Stripes
    _watch: Watch
    _workers: Workers
    _lease_s: float | None  # the job's
    computing_s: float = 0.0  # what going forward or backward has lately taken, queueing included
    repeated: int = 0  # the passes that have gone forward a second time
    backward: BackwardPasses = field(default_factory=BackwardPasses)

    _usual_s: dict[str, float] = field(default_factory=dict)  # the longest of late, by kind of work
    _least_s: dict[str, float] = field(default_factory=dict)  # that it is given, likewise

    async def train(self, channel: Channel, ask: Ask) -> None:
        reach("trunk.asked")
        hospital, state = channel.peer, self._log.state
        await self._check_ask(hospital, ask)
        with self._attachment.credit(hospital, ask) as credit:
            if (server := await self._until_scheduled(hospital, ask, credit)) != self._name:
                return await channel.send(Redirect(server))
            step = await self._compute_and_propose(channel, ask)
        # While this conversation lasts, the hospital knows that its step is in good hands.
        while not await self._log.until(lambda: state.is_over(step.id), KEEPALIVE_S):
            self._require_in_touch()
        if state.accounts[hospital].batches.needs(step.batch):  # after a false vote, say
            self._shares.entries.spend(hospital)
        return await channel.send(Done())

    async def _check_ask(self, hospital: str, ask: Ask) -> None:
        state = self._log.state
        await self._shares.entries.until_some_is_left(hospital)  # for the `Refuse` it may cost
        await self._require_caught_up(lambda: state.position >= ask.position)
        if state.steps_before(_last_step_of(hospital, ask)) is None:
            raise DeclinedError("fenced")
        if self._attachment.askers.count(hospital) >= 2 * state.in_flight:
            raise DeclinedError("no-room")

    async def _check_submission(self, hospital: str, submission: Submission) -> None:
        state = self._log.state
        # Without the hospital's signature, the step could never be refused.
        if submission.step.id.hospital != hospital or not state.is_from(hospital, submission):
            raise DeclinedError("forbidden")
        await self._require_caught_up(lambda: state.position >= submission.position)

    async def _until_scheduled(
        self, hospital: str, ask: Ask, credit: asyncio.Future[str]
    ) -> str | None:
        """Nothing has been read yet, and there is no lease, so waiting costs the step nothing."""
        until_s = now_s() + LONGEST_ASK_S
        while not credit.done() and now_s() < until_s:
            self._require_in_touch()
            if self._log.state.is_over(_last_step_of(hospital, ask)):
                raise DeclinedError("fenced")
            await asyncio.wait([credit], timeout=KEEPALIVE_S)
        return credit.result() if credit.done() else None

    async def _compute_and_propose(self, channel: Channel, ask: Ask) -> Step:
        hospital, state = channel.peer, self._log.state
        async with contextlib.AsyncExitStack() as memory:
            granted, announced, submission = await self._open(channel, ask, memory)
            step = submission.step
            try:
                studies = studies_in(step.batch, state.accounts[hospital].studies, state.batch_size)
                async with memory.pop_all(), self._while_open(step.id):
                    kept = await self._pass(granted, announced, step, studies)
                reach("trunk.recorded")
                lease = Lease(step, granted.expires_s)
                with self._admission.awaiting_vote(granted):
                    async with self._while_open(step.id):
                        vote = await _receive_vote(channel, lease)
                save = self._save_of(granted, kept, vote)
                if not self._log.state.is_from(hospital, save):
                    raise DeclinedError("forbidden")
            except Exception as error:  # of any kind, or the step would stay open for good
                reason = error.reason if isinstance(error, DeclinedError) else "hospital-lost"
                self._shares.entries.spend(hospital)
                self._proposals.refuse(step, reason)
                raise
        self._proposals.save(lease, save)
        return step

    async def _open(
        self, channel: Channel, ask: Ask, memory: contextlib.AsyncExitStack
    ) -> tuple[Granted, Activations, Submission]:
        """Grants `memory` and the lease, and opens the step that the hospital then names.

        A hospital may hang up instead, if it has no step for the grant. That costs no entry. On a
        cut link it cannot, and has no step to have refused either, so its silence counts instead.
        """
        hospital, stripes = channel.peer, min(ask.stripes, self._stripes.most)
        stripes_bytes = stripes * self._stripes.each_bytes
        admitting = self._admission.admit(channel, stripes_bytes, self._lease_s or ask.lease_s)
        granted = await memory.enter_async_context(admitting)
        granted_ahead_s = day_ahead_s()
        self._require_in_touch()
        granted.payloads = memory.enter_context(self._stripes.expected(channel, ask, stripes))
        # On a thin link, its keepalives may wait behind the payloads of its other steps.
        queue_s = min(LONGEST_QUEUE_S, (self._log.state.in_flight - 1) * ask.cycle_us / 1e6)
        patience_s = timing().silence_s + queue_s
        async with (
            self._while_open(_last_step_of(hospital, ask)),
            self._watch.declining("hospital-silent", lambda: channel.silent_s() >= patience_s),
        ):
            announced = await granted.announced(stripes)
        if not (submission := announced.submission):
            raise DeclinedError("forbidden")
        await self._check_submission(hospital, submission)
        self._proposals.open(submission, granted_ahead_s)
        return granted, announced, submission

    def _while_open(self, step: StepId) -> contextlib.AbstractAsyncContextManager[None]:
        """A hospital that has lost power never hangs up, and its next self needs the credit."""
        return self._watch.declining("fenced", once=lambda: self._log.state.is_over(step))

    async def _pass(
        self, granted: Granted, announced: Activations, step: Step, studies: int
    ) -> _Kept:
        """The large buffers are this function's locals, so they are gone before their grant is."""
        activations = await self._receive_activations(granted, studies, announced)
        served = self._versions.newest  # chosen as late as can be, to be the least stale
        gradients, norm = await self._there_and_back(granted, served, activations, studies)
        blob = Blob.gradient(step.id, gradients.trunk_digest)
        said = ActivationGradient(served.version, blob.digest)
        serial, turn = granted.channel.peer_serial, served.version // ROUNDS_A_TURN
        sending = asyncio.create_task(granted.send_last(said, gradients.of_activations))
        try:
            # A server that is cut off would otherwise offer a replica to every other in turn.
            async with self._watch.declining("not-ready", lambda: not self._attachment.is_in_touch):
                shard = await self._replicas.keep_gradient(blob, gradients.of_trunk, serial, turn)
            del gradients  # the trunk's lies in the workspace, which no download may keep
            self._admission.release_workspace(granted)
            await sending
        finally:
            await stop(sending)
        return _Kept(served.version, served.steps, blob, norm, shard)

    def _save_of(self, granted: Granted, kept: _Kept, vote: Vote) -> Save:
        return Save(
            step=vote.step,
            server=self._name,
            shard=kept.shard,
            version=kept.version,
            version_steps=kept.version_steps,
            private_version=vote.private_version,
            trunk_digest=kept.gradient.digest,
            private_digest=vote.private_digest,
            activation_bytes=granted.payloads.received_bytes,
            gradient_bytes=granted.payloads.sent_bytes,
            gradient_norm=kept.gradient_norm,
            signature=vote.signature,
        )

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
                        return await self._recompute(granted, request, statistics)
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

    async def _recompute(self, granted: Granted, request: Recompute, statistics: bytes) -> None:
        """Its copy of the weights is a local, and so is gone before its grant is."""
        if request.backward:
            served = await self._versions.served_at(request.version)
            await self._pass_again(granted, served, request.studies)
        else:
            served = await self._versions.to_score_on(granted.channel.peer, request.version)
            run = self._measure if request.measures else self._infer
            await run(granted, served, request, statistics)

    async def _pass_again(self, granted: Granted, served: Served, studies: int) -> None:
        activations = await self._receive_activations(granted, studies)
        gradients, norm = await self._there_and_back(granted, served, activations, studies)
        said = ActivationGradient(served.version, gradients.trunk_digest, norm)
        activation_gradient = gradients.of_activations
        del gradients
        self._admission.release_workspace(granted)
        await granted.send_last(said, activation_gradient)

    async def _measure(
        self, granted: Granted, served: Served, request: Recompute, so_far: bytes
    ) -> None:
        activations = await self._receive_activations(granted, request.studies)
        await self._admission.take_workspace(granted)
        statistics = await self._compute(self._model.measure, served.weights, activations, so_far)
        self._admission.release_workspace(granted)
        named = self._statistics.remember(granted.channel.peer, statistics, request.statistics)
        await granted.channel.send(Measured(named))

    async def _infer(
        self, granted: Granted, served: Served, request: Recompute, statistics: bytes
    ) -> None:
        activations = await self._receive_activations(granted, request.studies)
        await self._admission.take_workspace(granted)
        features = await self._compute(self._model.infer, served.weights, activations, statistics)
        self._admission.release_workspace(granted)
        with granted.hospitals_turn():
            await granted.channel.send(Features(), features)

    async def _receive_activations(
        self, granted: Granted, studies: int, announced: Activations | None = None
    ) -> Buffer:
        """Sends the grant first, unless the activations have been `announced` already."""
        cut, announced = self._model.cut, announced or await granted.announced()
        size_bytes = studies * cut.activation_bytes - announced.spared_bytes
        if not cut.may_weigh(studies, size_bytes):
            raise DeclinedError("forbidden")
        room = self._model.room(size_bytes)
        with granted.hospitals_turn():
            activations = await granted.payloads.receive(size_bytes, room)
        if len(cut.split(activations)) != studies:
            raise DeclinedError("forbidden")
        reach("trunk.received")
        return activations

    async def _forward(self, granted: Granted, served: Served, activations: Buffer) -> TrunkPass:
        await self._admission.take_workspace(granted)
        return await self._compute(self._model.forward, served.weights, activations)

    async def _there_and_back(
        self, granted: Granted, served: Served, activations: Buffer, studies: int
    ) -> tuple[Gradients, float]:
        """Returns the gradients and the norm of the trunk's. The pass then has a workspace."""
        channel, said = granted.channel, Features(microseconds(granted.payloads.upload_s))
        # This list has the only reference to the graph, so emptying it frees the workspace.
        graph = [await self._forward(granted, served, activations)]
        granted.claim.drop_graph, features = graph.clear, graph[0].features
        try:
            with granted.hospitals_turn():
                await channel.send(said, features)
                reach("trunk.forwarded")
                granted.payloads.wish = await channel.receive(FeatureGradient)
                pulled = await channel.receive_payload(studies * self._model.cut.feature_bytes)
        finally:
            granted.claim.drop_graph = None
        if not graph:
            self._note_repeat(channel.peer)
            graph.append(await self._forward(granted, served, activations))
            if graph[0].features != features:  # so the hospital's gradient is of another pass
                log.warning("refuses a step, as the trunk gave other features the second time")
                raise DeclinedError("model-failed")
        began_s = now_s()
        gradients = await self._compute(graph[0].finish, pulled)
        self.backward.note(began_s)
        reach("trunk.backwarded")
        return gradients, graph[0].gradient_norm

    def _note_repeat(self, hospital: str) -> None:
        self.repeated += 1
        if self.repeated.bit_count() == 1:  # ever more seldom
            log.info(
                "computes a pass of %s again, as other passes needed its memory while the hospital "
                "was late (%d such passes so far)",
                hospital,
                self.repeated,
            )

    async def _compute(self, function: Callable[[*Args], R], *args: *Args) -> R:
        """Work that hangs is given up without waiting for the lease, which may be minutes.

        It may only have been slow, so all such work is then given twice as long.
        """
        began_s, kind = now_s(), function.__name__
        usual_s, least_s = self._usual_s.get(kind), self._least_s.get(kind, USUAL_LEASE_S)
        first_s = max(FIRST_LEASE_S, self._lease_s or 0)
        longest_s = first_s if usual_s is None else max(least_s, HUNG_TIMES * usual_s)
        try:
            with declined_if_non_finite():
                async with asyncio.timeout(longest_s):
                    return await self._workers.run(function, *args)
        except TimeoutError:
            log.warning("gives up a pass, which has been computing for %.0f s", longest_s)
            self._least_s[kind] = 2 * least_s
            raise DeclinedError("not-ready") from None
        except ModelError as error:
            log.warning("the trunk fails in a pass (%s)", error)
            raise DeclinedError("model-failed") from None
        finally:
            took_s, budget = now_s() - began_s, self._admission.budget
            # It falls slowly, or a starved server would take all its credits after each lull.
            self.computing_s += (took_s - self.computing_s) / (
                4 if took_s > self.computing_s else 16
            )
            budget.computing_s += (took_s - budget.computing_s) / 4
            self._usual_s[kind] = max(took_s, 0.9 * self._usual_s.get(kind, 0.0))

    async def _require_caught_up(self, has_read_enough: Callable[[], bool]) -> None:
        """The hospital may have heard from a server that has read more of the log than this one."""
        self._require_in_touch()
        if not await self._log.until(has_read_enough, ANSWER_S):
            raise DeclinedError("not-ready")

    def _require_in_touch(self) -> None:
        """Declines if this server is cut off, so that the hospital tries another server."""
        if not self._attachment.is_in_touch:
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
