"""The bytes and the arithmetic of a pass that has been granted its memory.

A pass that waits for its hospital may be left with only its activations (`protocol/budget.py`). It
then goes forward again, on the same version, which gives the same bits.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from splitledger.config.timing import (
    FIRST_LEASE_S,
    USUAL_LEASE_S,
)
from splitledger.monitoring.delays import BackwardPasses
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    FeatureGradient,
    Features,
    Measured,
    Recompute,
)
from splitledger.protocol.models import (
    Buffer,
    Gradients,
    ModelError,
    NonFiniteError,
    TrunkModel,
    TrunkPass,
)
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Args,
    DeclinedError,
    R,
    Workers,
)
from splitledger.protocol.steps import Reason, Step, microseconds
from splitledger.system.concurrency import now_s, stop
from splitledger.trunk.aggregation.versions import Served, Versions
from splitledger.trunk.passes.admission import Admission, Granted
from splitledger.trunk.passes.repeats import Check, NonFinitePassError, Repeats
from splitledger.trunk.passes.saving import Kept, Saving
from splitledger.trunk.passes.statistics import Statistics
from splitledger.trunk.passes.timings import timed

log = logging.getLogger(__name__)

HUNG_TIMES = 20  # as long as such work has lately taken


@dataclass
class Computing:
    _model: TrunkModel
    _admission: Admission
    _versions: Versions
    _saving: Saving
    _statistics: Statistics
    _workers: Workers
    _lease_s: float | None  # the job's
    _repeats: Repeats
    computing_s: float = 0.0  # what going forward or backward has lately taken, queueing included
    repeated: int = 0  # the passes that have gone forward a second time
    backward: BackwardPasses = field(default_factory=BackwardPasses)

    _usual_s: dict[str, float] = field(default_factory=dict)  # the longest of late, by kind of work
    _least_s: dict[str, float] = field(default_factory=dict)  # that it is given, likewise

    async def train(
        self, granted: Granted, announced: Activations, step: Step, studies: int
    ) -> Kept:
        """The large buffers are this function's locals, so they are gone before their grant is."""
        head_start: list[Served] = []

        def weights() -> Buffer:
            head_start.append(self._versions.newest)
            return head_start[0].weights

        activations = await self._receive_activations(granted, studies, announced, weights)
        served = self._versions.newest  # chosen as late as can be, to be the least stale
        if head_start and head_start[0].version >= served.version - 1:
            served = head_start[0]
        head_start.clear()
        async with (
            contextlib.aclosing(granted.payloads),
            self._repeats.checking(granted, served, activations, studies) as check,
        ):
            return await self._train_on(check, activations, step)

    def note_refusal(self, hospital: str, reason: Reason) -> None:
        if reason == "non-finite":
            self._repeats.note_non_finite(hospital)
        elif reason == "miscomputed":
            self._repeats.note_spoilt()

    async def _train_on(self, check: Check, activations: Buffer, step: Step) -> Kept:
        granted, served, studies = check.granted, check.served, check.studies
        gradients, norm = await self._there_and_back(granted, served, activations, studies, check)
        check.has_given(gradients.of_activations, gradients.trunk_digest, norm)
        said = ActivationGradient(served.version, self._saving.named(step, gradients).digest)
        sending = asyncio.create_task(_download(check, said, gradients.of_activations))
        try:
            kept = await self._saving.keep(granted, step, served, gradients, norm)
            del gradients  # the trunk's lies in the workspace, which no download may keep
            self._admission.release_workspace(granted)
            await sending
        finally:
            await stop(sending)
        await check.until_passed()
        return kept

    async def recompute(self, granted: Granted, request: Recompute, statistics: bytes) -> None:
        """Its copy of the weights is a local, and so is gone before its grant is."""
        if request.backward:
            served = await self._versions.served_at(request.version)
            async with contextlib.aclosing(granted.payloads):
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
        statistics = await self._go_forward(self._model.measure, served, activations, so_far)
        self._admission.release_workspace(granted)
        named = self._statistics.remember(granted.channel.peer, statistics, request.statistics)
        await granted.channel.send(Measured(named))

    async def _infer(
        self, granted: Granted, served: Served, request: Recompute, statistics: bytes
    ) -> None:
        activations = await self._receive_activations(granted, request.studies)
        await self._admission.take_workspace(granted)
        features = await self._go_forward(self._model.infer, served, activations, statistics)
        self._admission.release_workspace(granted)
        with granted.hospitals_turn():
            await granted.channel.send(Features(microseconds(granted.payloads.upload_s)), features)

    async def _go_forward(
        self,
        run: Callable[[Buffer, Buffer, bytes], bytes],
        served: Served,
        sent: Buffer,
        own: bytes,
    ) -> bytes:
        """Computes a pass that goes only forward. A lone server does so twice, on one upload."""
        result = await self._compute(run, served.weights, sent, own)
        if self._repeats.is_alone and result != await self._compute(run, served.weights, sent, own):
            log.error("has computed a pass twice, with two results. Test its memory and processor.")
            raise DeclinedError("miscomputed")
        return result

    async def _receive_activations(
        self,
        granted: Granted,
        studies: int,
        announced: Activations | None = None,
        weights: Callable[[], Buffer] | None = None,
    ) -> Buffer:
        """Sends the grant first, unless the activations have been `announced` already."""
        cut, announced = self._model.cut, announced or await granted.announced()
        size_bytes = studies * cut.activation_bytes - announced.spared_bytes
        if not cut.may_weigh(studies, size_bytes):
            raise DeclinedError("forbidden")
        room = self._model.room(size_bytes)
        arriving = (
            self._model.arriving(room, weights)
            if room and weights and announced.pool is not None
            else None
        )
        with granted.hospitals_turn(), timed(granted, "upload"):
            activations = await granted.payloads.receive(announced.pool, size_bytes, room, arriving)
        if len(cut.split(activations)) != studies:
            raise DeclinedError("forbidden")
        granted.claim.is_uploaded = True
        reach("trunk.received")
        return activations

    async def _forward(self, granted: Granted, served: Served, activations: Buffer) -> TrunkPass:
        asked_s = now_s()
        await self._admission.take_workspace(granted)
        granted.claim.workspace_s += now_s() - asked_s
        return await self._compute(self._model.forward, served.weights, activations)

    async def _there_and_back(
        self,
        granted: Granted,
        served: Served,
        activations: Buffer,
        studies: int,
        check: Check | None = None,
    ) -> tuple[Gradients, float]:
        """Returns the gradients and the norm of the trunk's. The pass then has a workspace."""
        channel, said = granted.channel, Features(microseconds(granted.payloads.upload_s))
        # This list has the only reference to the graph, so emptying it frees the workspace.
        graph = [await self._forward(granted, served, activations)]
        granted.claim.drop_graph, features = graph.clear, graph[0].features
        if check:
            check.features = features
        try:
            with granted.hospitals_turn(), timed(granted, "head"):
                await channel.send(said, features)
                reach("trunk.forwarded")
                granted.payloads.answer_on((await channel.receive(FeatureGradient)).pool)
                pulled = await channel.receive_payload(studies * self._model.cut.feature_bytes)
        finally:
            granted.claim.drop_graph = None
        if check:
            check.goes_backward(pulled)
        if not graph:
            self._note_repeat(channel.peer)
            graph.append(await self._forward(granted, served, activations))
            if graph[0].features != features:  # so the hospital's gradient is of another pass
                log.warning("refuses a step, as the trunk gave other features the second time")
                raise DeclinedError("model-failed")
        began_s = now_s()
        gradients = await self._compute(graph[0].finish, pulled, None, granted.payloads.leaving)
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
            async with asyncio.timeout(longest_s):
                return await self._workers.run(function, *args)
        except NonFiniteError:
            raise NonFinitePassError from None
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


async def _download(check: Check, said: ActivationGradient, gradient: memoryview) -> None:
    with timed(check.granted, "download"):
        await check.granted.send_last(replace(said, receipt=await check.receipt()), gradient)
