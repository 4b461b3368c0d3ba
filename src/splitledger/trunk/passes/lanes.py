"""Moves a pass's activations and their gradient, whole or in pieces (`protocol/pieces.py`).

A hospital can name only pools of its own, and a pool takes only pieces of that hospital's passes.
"""

import asyncio
import collections
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from splitledger.protocol.messages import ActivationGradient, Done, Failure, Grant, Lane
from splitledger.protocol.models import Arriving, Leaving
from splitledger.protocol.pieces import MOST_LANES
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    Incoming,
    LinkError,
    Network,
    Outgoing,
    Pool,
)
from splitledger.protocol.steps import MOST_NUMBER
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import now_s, race, stop

P = TypeVar("P", bound=Pool)

# Of a hospital in each direction. The oldest then goes, as whoever has lost power never hangs up.
_MOST_POOLS = 4


class _Pools(Generic[P]):
    """One hospital's pools of one direction, by name."""

    def __init__(self, new: Callable[[], P]) -> None:
        self._new = new
        self._open: dict[int, tuple[P, list[Channel]]] = {}

    def __iter__(self) -> Iterator[int]:
        return iter(self._open)

    def named(self, name: int) -> P:
        if name not in self._open:
            raise LinkError("the hospital's lanes have been closed")
        return self._open[name][0]

    async def carry(self, channel: Channel, name: int) -> None:
        if name not in self._open:
            if len(self._open) >= _MOST_POOLS:
                self._open.pop(next(iter(self._open)))[0].close()
            self._open[name] = self._new(), []
        pool, lanes = opened = self._open[name]
        if len(lanes) >= MOST_LANES:
            raise DeclinedError("forbidden")
        lanes.append(channel)
        try:
            channel.post(Done())
            await pool.carry(channel)
        finally:
            pool.close()
            if self._open.get(name) is opened:
                del self._open[name]


class _Site:
    def __init__(self, network: Network) -> None:
        self.expected: set[int] = set()  # the ticket of each upload
        self.up = _Pools[Incoming](lambda: network.incoming(self.expected.__contains__))
        self.down = _Pools[Outgoing](network.outgoing)


class Lanes:
    def __init__(self, network: Network) -> None:
        self._sites = collections.defaultdict[str, _Site](lambda: _Site(network))
        self._tickets, self._has_pools = itertools.count(), network.has_pools

    async def carry(self, channel: Channel, lane: Lane) -> None:
        if not self._has_pools:
            raise DeclinedError("forbidden")
        site = self._sites[channel.peer]
        await (site.up if lane.is_up else site.down).carry(channel, lane.pool)
        raise LinkError("a lane carries no further conversation")

    @contextlib.contextmanager
    def payloads(self, channel: Channel) -> Iterator["Payloads"]:
        """Gives the pass in this conversation a ticket, for the block."""
        site, ticket = self._sites[channel.peer], next(self._tickets) % MOST_NUMBER
        site.expected.add(ticket)
        pools = *(Lane(name, True) for name in site.up), *(Lane(name, False) for name in site.down)
        try:
            yield Payloads(site, channel, ticket, Grant(ticket if self._has_pools else None, pools))
        finally:
            site.expected.discard(ticket)


@dataclass
class Payloads:
    """The two large payloads of one pass."""

    _site: _Site
    _channel: Channel
    _ticket: int
    grant: Grant
    rank: float = 0.0  # of its download, where the lowest has the link first
    received_bytes: int = 0
    sent_bytes: int = 0
    upload_s: float = 0.0
    _down: Outgoing | None = None
    _leaving: asyncio.Task[None] | None = None
    _final: asyncio.Queue[int] = field(default_factory=asyncio.Queue)  # bytes of the gradient

    async def receive(
        self,
        pool: int | None,
        size_bytes: int,
        room: memoryview | None,
        arriving: Arriving | None = None,
    ) -> memoryview:
        channel, activations = self._channel, room or aligned_buffer(size_bytes)
        began_s = now_s()
        try:
            if pool is None:
                await channel.receive_payload(size_bytes, into=activations)
            else:
                receiving = self._site.up.named(pool).receive(self._ticket, activations, arriving)
                await race(receiving, self._until_over())
        finally:
            self._site.expected.discard(self._ticket)
        self.received_bytes, self.upload_s = size_bytes, now_s() - began_s
        return activations

    def answer_on(self, pool: int | None) -> None:
        if pool is not None:
            self._down = self._site.down.named(pool)

    @property
    def leaving(self) -> Leaving | None:
        """Begins the gradient while it is still being made, and before `send` has its message."""
        return self._let_leave if self._down else None

    async def send(self, said: ActivationGradient, gradient: memoryview) -> None:
        if self._down and gradient:
            self._let_leave(gradient, len(gradient))
        await self._channel.send(said, b"" if self._down else gradient)
        if self._leaving:
            await self._leaving
        self.sent_bytes = len(gradient)

    async def aclose(self) -> None:
        """Returns once nothing reads the gradient any more."""
        if self._leaving:
            leaving, self._leaving = self._leaving, None  # whose error may refer to that memory
            await stop(leaving)

    def _let_leave(self, gradient: memoryview, final_bytes: int) -> None:
        assert self._down
        self._final.put_nowait(final_bytes)
        if not self._leaving:
            sending = self._down.send(
                self._ticket, gradient, self.rank, self._cleared(len(gradient))
            )
            self._leaving = asyncio.create_task(sending)

    async def _cleared(self, size_bytes: int) -> AsyncIterator[int]:
        final_bytes = 0
        while final_bytes < size_bytes:
            yield (final_bytes := await self._final.get())

    async def _until_over(self) -> None:
        """Nothing else may come before the features, and a `Failure` raises."""
        await self._channel.receive(Failure)
