"""Repeats another server's pass or sum, and answers with the digest of the result (`repeats.py`).

A witness first takes the memory of one whole pass from its budget, and only then is it sent
anything. It never waits for a hospital. The activations stay in memory, as those of its own passes
do, and are gone when it answers.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from splitledger.config.timing import timing
from splitledger.protocol.chunks import receive_chunks
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Content, Expecting, Repeated, RepeatPass, RepeatSum
from splitledger.protocol.models import ModelError, NonFiniteError, TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, Workers
from splitledger.protocol.steps import digest
from splitledger.system.buffers import aligned_buffer
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.passes.admission import Admission
from splitledger.trunk.passes.watch import Watch

NON_FINITE = digest(b"non-finite")  # is a result like any other, as a faulty machine may give it


def result_of(features: bytes, of_activations: bytes, of_trunk: bytes, norm: float) -> bytes:
    """Returns one digest for the digests and the norm that a pass gives."""
    return digest(encode((features, of_activations, of_trunk, norm)))


@dataclass
class Witness:
    _model: TrunkModel
    _log: Archive
    _admission: Admission
    _versions: Versions
    _passes: Workers
    _workers: Workers
    _is_able: Callable[[], bool]
    _watch: Watch

    async def answer(self, channel: Channel, request: RepeatPass | RepeatSum) -> None:
        async with (
            # A caller that is cut off would keep the memory for as long as its step's lease.
            self._watch.declining("server-lost", lambda: channel.silent_s() >= timing().silence_s),
            self._with_memory(request),
        ):
            if isinstance(request, RepeatSum):
                result = await self._add(channel, request)
            else:
                result = await self._pass(channel, request)
        await channel.send(Repeated(result))

    @contextlib.asynccontextmanager
    async def _with_memory(self, request: RepeatPass | RepeatSum) -> AsyncIterator[None]:
        """A server with another log has other versions, and its word must not count."""
        if not self._is_able():
            raise DeclinedError("not-ready")
        try:
            async with asyncio.timeout(request.patience_us / 1e6):
                await self._log.until(lambda: self._log.state.position >= request.seen[0])
                if self._log.differs_at(*request.seen):
                    raise DeclinedError("forked")
                async with self._admission.admit_repeat():
                    yield
        except TimeoutError:
            raise DeclinedError("no-room") from None
        except (ModelError, MemoryError):
            raise DeclinedError("model-failed") from None

    async def _add(self, channel: Channel, request: RepeatSum) -> bytes:
        if max(request.sizes_bytes) > self._admission.budget.pass_bytes // 3:
            raise DeclinedError("no-room")
        await channel.send(Expecting())
        terms = [(1.0, await _receive(channel, aligned_buffer(n))) for n in request.sizes_bytes]
        return await digest_by_chunks(await self._workers.run(self._model.add, None, terms))

    async def _pass(self, channel: Channel, request: RepeatPass) -> bytes:
        """The large buffers are this function's locals, so they are gone before their memory is."""
        model, versions, state = self._model, self._versions, self._log.state
        studies, size_bytes = request.studies, request.size_bytes
        is_known = request.version <= state.version and studies <= state.batch_size
        if not (is_known and model.cut.may_weigh(studies, size_bytes)):
            raise DeclinedError("forbidden")
        weights = await versions.without_rounds(request.version)
        await channel.send(Expecting(lacks_version=weights is None))
        activations = await _receive(channel, model.room(size_bytes) or aligned_buffer(size_bytes))
        pulled_bytes = studies * model.cut.feature_bytes * request.backward
        pulled = await _receive(channel, aligned_buffer(pulled_bytes))
        if weights is None:
            await channel.receive(Content)
            weights, named = await versions.receive(channel)
            if named != self._log.closed(request.version).round.served_digest:
                return named  # so whichever of the two has spoilt them is outvoted
        try:
            graph = await self._passes.run(model.forward, weights, activations)
            if not request.backward:
                return await digest_by_chunks(graph.features)
            made = await self._passes.run(graph.finish, pulled)
        except NonFiniteError:
            return NON_FINITE
        sent = await digest_by_chunks(graph.features), await digest_by_chunks(made.of_activations)
        return result_of(*sent, made.trunk_digest, graph.gradient_norm)


async def _receive(channel: Channel, room: memoryview) -> memoryview:
    await channel.receive(Content)
    return await receive_chunks(channel, room)
