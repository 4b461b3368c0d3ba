"""Adds up a round's gradients on the servers that already hold those gradients.

The shards of many servers begin with the same server (`first_of_shard`). The coordinator asks each
such server for the subtotal of its steps, and adds the subtotals up. So no gradient moves again
once it is durable, and the coordinator takes in only a few blobs, however many steps a round has.

The log says which steps make a subtotal and in what order they are added (`protocol/rounds.py`).
If one of those servers fails, the coordinator fetches other replicas and comes to the same bits.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitledger.concurrency import Waits, every, race
from splitledger.config.timing import RETRY_S
from splitledger.protocol.entries import Saved
from splitledger.protocol.messages import AddUp, Content
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import Blobs, Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, patience_s

_SUBTOTALS_AT_ONCE = 12
# Every batch waits twice for a busy event loop, so a small trunk's steps are read all at once.
_BATCH_BYTES = 24 << 20
_GRADIENTS_AT_ONCE = 2  # at least
_BATCHES_AT_ONCE = 2  # at least


@dataclass
class Sums:
    _model: TrunkModel
    _gradient_bytes: int
    _peers: Peers
    _replicas: Replicas
    _blobs: Blobs
    _network: Network
    _workers: Workers
    _waits: Waits

    def __post_init__(self) -> None:
        # So that a large trunk's sums stay within their share of the memory (`ROUND_COPIES`).
        fitting = _BATCH_BYTES // self._gradient_bytes
        self._at_once = max(_GRADIENTS_AT_ONCE, fitting)
        batches = max(_BATCHES_AT_ONCE, 2 * fitting)
        # Fetching may wait for a server that is away, and must not hold up the answers.
        self._reading, self._fetching = asyncio.Semaphore(batches), asyncio.Semaphore(batches)

    async def total(self, steps: list[Saved]) -> Buffer:
        total, shares = None, by_first_of_shard(steps)
        at_once = min(_SUBTOTALS_AT_ONCE, self._at_once)
        for start in range(0, len(shares), at_once):
            subtotals = await every(map(self._subtotal, shares[start : start + at_once]))
            terms = [(1.0, subtotal) for subtotal in subtotals]
            total = await self._workers.run(self._model.add, total, terms)
        assert total is not None
        return total

    async def answer(self, channel: Channel, request: AddUp) -> None:
        async with self._reading:
            subtotal = await self._add_up(request.steps, self._read)
        await channel.send(Content(), subtotal)

    async def _subtotal(self, steps: list[Saved]) -> Buffer:
        """A slow server is raced, not given up on: fetching its steps is slower."""
        first, has_failed = steps[0].save.shard[0], asyncio.Event()
        if first == self._peers.name or not self._peers.is_live(first):
            return await self._fetch_and_add_up(steps)

        async def fetch_instead() -> Buffer:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_s(len(steps) * self._gradient_bytes // 2)):
                    await has_failed.wait()
            return await self._fetch_and_add_up(steps)

        async def ask() -> Buffer:
            with contextlib.suppress(LinkError):
                async with self._network.dial(first) as channel:
                    await channel.send(AddUp(steps))
                    await channel.receive(Content)
                    return await channel.receive_payload()
            has_failed.set()
            return await asyncio.Future()  # never: the race is left to `fetch_instead`

        return await race(ask(), fetch_instead())

    async def _fetch_and_add_up(self, steps: list[Saved]) -> Buffer:
        async with self._fetching:
            return await self._add_up(steps, self._fetch)

    async def _add_up(
        self, steps: list[Saved], gradient_of: Callable[[Saved], Awaitable[Buffer]]
    ) -> Buffer:
        async def add(total: Buffer | None, some: list[Saved]) -> Buffer:
            gradients = await every(map(gradient_of, some))
            terms = [(saved.weight, each) for saved, each in zip(some, gradients, strict=True)]
            return await self._workers.run(self._model.add, total, terms)

        total = None
        for start in range(0, len(steps), self._at_once):
            total = await add(total, steps[start : start + self._at_once])
        assert total is not None
        return total

    async def _read(self, saved: Saved) -> Buffer:
        if gradient := await self._blobs.read(saved.save.blob):
            return gradient
        raise DeclinedError("not-found")

    async def _fetch(self, saved: Saved) -> Buffer:
        shard = saved.save.shard
        with self._waits.on(f"a server that holds a step's gradient ({', '.join(shard)})"):
            while not (gradient := await self._replicas.fetch(saved.save.blob, shard[::-1])):
                await asyncio.sleep(RETRY_S)
        return gradient
