"""What a hospital asks of its home server apart from steps. Each is tried until it works."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

from splitledger.concurrency import Signal, Waits
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary, Parcel, begin_pass
from splitledger.hospital.servers import Servers
from splitledger.protocol.entries import Join, Part, Refuse, Save, Score
from splitledger.protocol.messages import Borrow, Follow, News
from splitledger.protocol.models import HospitalModel, NonFiniteError, Scores
from splitledger.protocol.ports import DeclinedError, LinkError, Workers

T = TypeVar("T")


class PrunedError(FatalError):
    """The trunk no longer has a version that this hospital needs."""


class Recomputed(NamedTuple):
    gradient: bytes
    trunk_digest: bytes


class Errands:
    def __init__(
        self,
        job: Job,
        model: HospitalModel,
        boundary: Boundary,
        servers: Servers,
        workers: Workers,
        changed: Signal,
        waits: Waits,
    ) -> None:
        self._job = job
        self._model = model
        self._boundary = boundary
        self._servers = servers
        self._workers = workers
        self._changed = changed
        self._waits = waits

    async def news(self, follow: Follow) -> News:
        what = "a trunk server that is in touch with the ledger"
        return await self._insist(what, lambda server: self._boundary.follow(server, follow))

    async def propose(self, entry: Join | Refuse | Part, is_settled: Callable[[], bool]) -> None:
        """A timeout means unknown, so this asks again until the feed shows how it ended."""

        async def unless_settled(server: str) -> None:
            if not is_settled():
                await self._boundary.propose(server, entry)

        while not is_settled():
            await self._insist("the ledger to take an entry", unless_settled)
            await self._changed.until(is_settled, 1.0)

    async def share(self, score: Score) -> None:
        what = "the ledger to take its score"
        await self._insist(what, lambda server: self._boundary.propose(server, score))

    async def recompute(self, save: Save, state: bytes) -> Recomputed:
        """The gradient of a saved step, on the weights that it read at the time."""
        run, step = self._workers.run, save.step
        studies = self._job.batch_studies(step.id.hospital, step.batch)

        async def once(server: str) -> Recomputed:
            own, activations = await run(begin_pass, self._model, state, step.batch)
            async with self._boundary.exchange(server, studies) as exchange:
                await exchange.ask(Borrow(save.version, studies, backward=True))
                await exchange.upload(activations)
                feature_gradient = await run(own.turn, await exchange.features())
                activation_gradient = await exchange.turn_back(feature_gradient)
            return Recomputed(await run(own.finish, activation_gradient), exchange.trunk_digest)

        try:
            return await self._insist("the trunk, to rebuild its weights", once)
        except NonFiniteError:
            return Recomputed(b"", b"")  # it was finite at the time, so this is another result

    async def score(self, state: bytes, version: int) -> Scores:
        features = [
            await self._held_out_features(state, version, batch)
            for batch in range(self._model.held_out_batches)
        ]
        return await self._workers.run(self._model.score, state, features)

    async def _held_out_features(self, state: bytes, version: int, batch: int) -> bytes:
        activations = await self._workers.run(self._model.held_out_activations, state, batch)
        parcel = await self._workers.run(Parcel.of, activations)
        studies = len(activations) // self._model.cut.activation_bytes

        async def once(server: str) -> bytes:
            async with self._boundary.exchange(server, studies) as exchange:
                await exchange.ask(Borrow(version, studies, backward=False))
                await exchange.upload(parcel)
                return bytes(await exchange.features())

        return await self._insist("the trunk, to score its held-out studies", once)

    async def _insist(self, what: str, errand: Callable[[str], Awaitable[T]]) -> T:
        with self._waits.on(what):
            while True:
                server = self._servers.home
                try:
                    return await errand(server)
                except LinkError as error:
                    _stop_if_hopeless(server, error)
                    self._servers.failed(server)
                    await asyncio.sleep(0.05)


def _stop_if_hopeless(server: str, error: LinkError) -> None:
    match error:
        case DeclinedError(reason="non-finite"):
            raise NonFiniteError
        case DeclinedError(reason="forbidden"):
            raise FatalError(
                f"{server} does not know this hospital. Check its credentials and job."
            )
        case DeclinedError(reason="pruned"):
            raise PrunedError(
                "This hospital cannot rebuild its weights, as the run's history has been pruned. "
                "Restore a copy of its state folder made since the snapshot that was pruned to, "
                "or have the operator retire it."
            )
        case DeclinedError(reason="forked"):
            raise FatalError(
                f"{server} has another log than this hospital was told of. More disks were lost "
                "than the run can survive: start a new run from a snapshot."
            )
