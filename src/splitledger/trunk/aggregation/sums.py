"""Adds up a round's gradients on the servers that already hold those gradients.

The shards of a team begin with its summer (`teams.py`). The coordinator asks each summer for the
subtotal of its steps, and adds the subtotals up. So no gradient moves again once it is durable, and
the coordinator takes in one blob for each team, however many steps a round has.

The log says which steps make a subtotal and in what order they are added (`protocol/rounds.py`).
If one of those servers fails, the coordinator fetches other replicas and comes to the same bits.

All summers work at once, but the coordinator takes in only a few subtotals at a time. Gradients and
subtotals lie in three buffers, or in as many as fit `_MEMORY_BYTES`. If faults call for more, those
are set aside on the disk, so no sum ever waits for another's memory.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitledger.buffers import Recycler
from splitledger.concurrency import Waits, every, race, stop
from splitledger.config.timing import RETRY_S
from splitledger.protocol import chunks
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import Saved
from splitledger.protocol.messages import AddUp, Content, Done
from splitledger.protocol.models import Allocate, Buffer, TrunkModel
from splitledger.protocol.ports import Blobs, Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.running import RunningSubtotal
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, patience_s

_MEMORY_BYTES = 24 << 20  # each batch waits twice for a busy event loop, so small trunks have more
_FEWEST_BUFFERS, _MOST_BUFFERS = 3, 48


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
    _running: RunningSubtotal
    _aside: Allocate | None = None

    def __post_init__(self) -> None:
        buffers = min(_MOST_BUFFERS, max(_FEWEST_BUFFERS, _MEMORY_BYTES // self._gradient_bytes))
        self._memory = Recycler(self._gradient_bytes, buffers, self._aside)
        batches = 2 if buffers >= 2 * _FEWEST_BUFFERS else 1
        self._at_once = buffers // batches - 1  # beside the subtotal that they join
        # Fetching may wait for a server that is away, and must not hold up the answers.
        self._reading, self._fetching = asyncio.Semaphore(batches), asyncio.Semaphore(batches)

    async def keep_adding(self) -> None:
        """Keeps a running subtotal, unless gradients are so small that a batch costs less."""
        if self._gradient_bytes > SMALL_BYTES:
            await self._running.run(self._read_if_whole, self._add)
        await asyncio.Future()

    async def total(self, steps: list[Saved]) -> Buffer:
        """Returns a round's sum, in memory that the fork for rounds can read without a copy."""
        total, shares = None, by_first_of_shard(steps)
        turns = [asyncio.Event() for _ in shares[:: self._at_once]]
        coming = [
            asyncio.create_task(self._subtotal(share, turns[place // self._at_once]))
            for place, share in enumerate(shares)
        ]
        try:
            for turn in turns:
                turn.set()
                terms = [(1.0, subtotal) for subtotal in await every(coming[: self._at_once])]
                total = await self._workers.run(
                    self._model.add, total, terms, shared_memory.allocate
                )
                del terms, coming[: self._at_once]
        finally:
            await stop(*coming)
        assert total is not None
        return total

    async def answer(self, channel: Channel, request: AddUp) -> None:
        async with self._reading:
            subtotal = await self._add_up(request.steps, self._read, self._at_once)
        if request.is_early:
            await channel.receive(Done)
        said = Content(chunks.after_first_chunk(len(subtotal)))
        await chunks.send_chunks(channel, said, subtotal)

    async def _subtotal(self, steps: list[Saved], turn: asyncio.Event) -> Buffer:
        """Returns a subtotal, for which it takes no memory here before its `turn`.

        A slow server is raced, not given up on: fetching its steps is slower.
        """
        first, has_failed = steps[0].save.shard[0], asyncio.Event()
        if first == self._peers.name or not self._peers.is_live(first):
            await turn.wait()
            return await self._fetch_and_add_up(steps)

        if self._peers.is_slow(first):
            has_failed.set()

        async def fetch_instead() -> Buffer:
            await turn.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_s(len(steps) * self._gradient_bytes // 2)):
                    await has_failed.wait()
            return await self._fetch_and_add_up(steps)

        async def ask() -> Buffer:
            with contextlib.suppress(LinkError):
                async with self._network.dial(first) as channel:
                    await channel.send(request := AddUp(steps, is_early=not turn.is_set()))
                    if request.is_early:
                        await turn.wait()
                        await channel.send(Done())
                    room = await self._memory.obtain(await chunks.announced_bytes(channel))
                    with self._replicas.timed(first, len(room)):
                        return await chunks.receive_chunks(channel, room)
            has_failed.set()
            return await asyncio.Future()  # never: the race is left to `fetch_instead`

        return await race(ask(), fetch_instead())

    async def _fetch_and_add_up(self, steps: list[Saved]) -> Buffer:
        async with self._fetching:
            # One buffer is left for the subtotal that another server sends meanwhile.
            return await self._add_up(steps, self._fetch, max(1, self._at_once - 1))

    async def _add_up(
        self, steps: list[Saved], gradient_of: Callable[[Saved], Awaitable[Buffer]], at_once: int
    ) -> Buffer:
        async def add(total: Buffer | None, some: list[Saved]) -> Buffer:
            gradients = await every(map(gradient_of, some))
            terms = [(saved.weight, each) for saved, each in zip(some, gradients, strict=True)]
            return await self._add(total, terms)

        is_own = steps[0].save.shard[:1] == (self._peers.name,)
        total, added = await self._running.take(steps) if is_own else (None, 0)
        for start in range(added, len(steps), at_once):
            total = await add(total, steps[start : start + at_once])
        assert total is not None
        return total

    async def _add(self, total: Buffer | None, terms: list[tuple[float, Buffer]]) -> Buffer:
        return await self._workers.run(self._model.add, total, terms, self._memory.allocate)

    async def _read_if_whole(self, saved: Saved) -> Buffer | None:
        return await self._blobs.read(saved.blob, self._memory.allocate)

    async def _read(self, saved: Saved) -> Buffer:
        if gradient := await self._read_if_whole(saved):
            return gradient
        raise DeclinedError("not-found")

    async def _fetch(self, saved: Saved) -> Buffer:
        blob, shard = saved.blob, saved.save.shard
        with self._waits.on(f"a server that holds a step's gradient ({', '.join(shard)})"):
            while not (gradient := await self._replicas.fetch(blob, shard[::-1], self._memory)):
                await asyncio.sleep(RETRY_S)
        return gradient
