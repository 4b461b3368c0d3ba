"""Adds up a round's gradients on the servers that already hold those gradients.

The steps of a team make one *subtotal*. A server that applies the round asks one of its adders for
each subtotal (`sides.py`), and adds the subtotals up. So no gradient moves again once it is
durable, and an applier takes in one blob for each other team, however many steps a round has.

The log says which steps make a subtotal and in what order they are added (`protocol/rounds.py`).
If an adder fails, the applier fetches the gradients and comes to the same bits.

All adders work at once, but an applier takes in only a few subtotals at a time. Gradients and
subtotals lie in three buffers, or in as many as fit `_MEMORY_BYTES`, and in a few further ones if
the servers are many. If faults call for more, those are set aside on the disk, so no sum ever waits
for another's memory.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.timing import RETRY_S
from splitledger.protocol import chunks
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import Saved
from splitledger.protocol.messages import AddUp, Content, Done, Side
from splitledger.protocol.models import Allocate, Buffer, TrunkModel
from splitledger.protocol.ports import Blobs, Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.protocol.standing import Standing
from splitledger.system.buffers import Recycler
from splitledger.system.concurrency import Waits, every, race, stop
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.sides import held_by_each
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, patience_s

log = logging.getLogger(__name__)

_MEMORY_BYTES = 24 << 20  # each batch waits twice for a busy event loop, so small trunks have more
_FEWEST_BUFFERS, _MOST_BUFFERS = 3, 48
SHUNNED_S = 600.0  # for which a server that computes wrongly is done without


class Sum(NamedTuple):
    data: Buffer  # in memory that the fork for rounds can read without a copy
    digest: bytes
    differing: tuple[str, ...] = ()  # the adders whose subtotals it has checked, and not used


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
    _aside: Allocate | None = None
    _further_buffers: int = 0

    def __post_init__(self) -> None:
        buffers = min(_MOST_BUFFERS, max(_FEWEST_BUFFERS, _MEMORY_BYTES // self._gradient_bytes))
        self._memory = Recycler(self._gradient_bytes, buffers + self._further_buffers, self._aside)
        batches = 2 if buffers >= 2 * _FEWEST_BUFFERS else 1
        self._at_once = buffers // batches - 1  # beside the subtotal that they join
        # A server that fetches leaves its other buffers to the subtotals that others send it.
        self._fetched_at_once = max(1, self._at_once - 1)
        self._at_once += self._further_buffers
        self._sum_bytes = 0  # of the last
        # Fetching may wait for a server that is away, and must not hold up the answers.
        self._reading, self._fetching = asyncio.Semaphore(batches), asyncio.Semaphore(batches)

    async def total(self, steps: list[Saved], side: Side) -> Sum:
        """Returns a round's sum."""
        total, shares, differing = None, by_first_of_shard(steps), set[str]()
        turns = [asyncio.Event() for _ in shares[:: self._at_once]]
        coming = [
            asyncio.create_task(
                self._subtotal(share, side, turns[place // self._at_once], differing)
            )
            for place, share in enumerate(shares)
        ]
        spare = shared_memory.Spare()
        try:
            if self._sum_bytes > SMALL_BYTES:
                turns[0].set()
                await self._workers.run(spare.prepare, self._sum_bytes)
            for turn in turns:
                turn.set()
                terms = [(1.0, subtotal) for subtotal in await every(coming[: self._at_once])]
                total = await self._workers.run(self._model.add, total, terms, spare.allocate)
                del terms, coming[: self._at_once]
        finally:
            await stop(*coming)
        assert total is not None
        self._sum_bytes = len(total)
        return Sum(total, await digest_by_chunks(total), tuple(sorted(differing)))

    async def answer(self, channel: Channel, request: AddUp) -> None:
        async with self._reading:
            subtotal = await self._add_up(request.steps, self._read, self._at_once)
        if request.is_early:
            await channel.receive(Done)
        said = Content(chunks.after_first_chunk(len(subtotal)))
        await chunks.send_chunks(channel, said, subtotal)

    async def _subtotal(
        self, steps: list[Saved], side: Side, turn: asyncio.Event, differing: set[str]
    ) -> Buffer:
        """Returns a subtotal, for which it takes no memory here before its `turn`.

        A doubted server returns its own, and adds an adder that had another to `differing`.
        """
        held, name, able = held_by_each(steps), self._peers.name, (Standing.FIT, Standing.SLOW)
        adders = (each for each in side.adders if self._peers.standing(each, "adder") in able)
        adder = max([name, *adders], key=held.__getitem__)
        if adder == name:
            await turn.wait()
            return await self._fetch_and_add_up(steps)
        theirs = await self._from_adder(steps, adder, turn)
        if not side.is_doubted:
            return theirs
        own = await self._fetch_and_add_up(steps)
        if await digest_by_chunks(own) != await digest_by_chunks(theirs):
            log.error(
                "adds up gradients differently from %s, and does without that server for a while. "
                "If it says the same of no other, check that server's memory and processor",
                adder,
            )
            self._peers.rest(adder, "adder", SHUNNED_S)
            differing.add(adder)
        return own

    async def _from_adder(self, steps: list[Saved], adder: str, turn: asyncio.Event) -> Buffer:
        """A slow adder is raced, not given up on: fetching its steps is slower."""
        has_failed = asyncio.Event()
        if self._peers.is_slow(adder):
            has_failed.set()

        async def fetch_instead() -> Buffer:
            await turn.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_s(len(steps) * self._gradient_bytes // 2)):
                    await has_failed.wait()
            return await self._fetch_and_add_up(steps)

        async def ask() -> Buffer:
            with contextlib.suppress(LinkError):
                async with self._network.dial(adder) as channel:
                    await channel.send(request := AddUp(steps, is_early=not turn.is_set()))
                    if request.is_early:
                        await turn.wait()
                        await channel.send(Done())
                    room = await self._memory.obtain(await chunks.announced_bytes(channel))
                    with self._replicas.timed(adder, len(room)):
                        return await chunks.receive_chunks(channel, room)
            has_failed.set()
            return await asyncio.Future()  # never: the race is left to `fetch_instead`

        return await race(ask(), fetch_instead())

    async def _fetch_and_add_up(self, steps: list[Saved]) -> Buffer:
        async with self._fetching:
            return await self._add_up(steps, self._fetch, self._fetched_at_once)

    async def _add_up(
        self, steps: list[Saved], gradient_of: Callable[[Saved], Awaitable[Buffer]], at_once: int
    ) -> Buffer:
        async def add(total: Buffer | None, some: list[Saved]) -> Buffer:
            gradients = await every(map(gradient_of, some))
            terms = [(saved.weight, each) for saved, each in zip(some, gradients, strict=True)]
            return await self._workers.run(self._model.add, total, terms, self._memory.allocate)

        total = None
        for start in range(0, len(steps), at_once):
            total = await add(total, steps[start : start + at_once])
        assert total is not None
        return total

    async def _read(self, saved: Saved) -> Buffer:
        """A team that is short of members leaves an adder some gradients to fetch."""
        if self._peers.name in (shard := saved.save.shard):
            gradient = await self._blobs.read(saved.blob, self._memory.allocate)
        else:
            gradient = await self._replicas.fetch(saved.blob, shard[::-1], self._memory)
        if gradient:
            return gradient
        raise DeclinedError("not-found")

    async def _fetch(self, saved: Saved) -> Buffer:
        blob, shard = saved.blob, saved.save.shard
        with self._waits.on(f"a server that holds a step's gradient ({', '.join(shard)})"):
            while not (gradient := await self._replicas.fetch(blob, shard[::-1], self._memory)):
                await asyncio.sleep(RETRY_S)
        return gradient
