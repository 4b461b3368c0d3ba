"""Moves a pass's activations and their gradient, whole or in stripes (`protocol/stripes.py`).

A stripe's conversation only lends its connection to the pass, which does all the reading and
writing. So nothing touches the pass's memory once the pass has ended, however it ended.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

from splitledger.buffers import aligned_buffer
from splitledger.concurrency import Signal, every, race
from splitledger.protocol.messages import (
    ActivationGradient,
    Ask,
    Content,
    Done,
    Download,
    Failure,
    Ticket,
    Upload,
)
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.protocol.stripes import striped


class Whole:
    """Moves each payload on the pass's own connection."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self.received_bytes = self.sent_bytes = 0  # of the activations, and of their gradient

    async def receive(self, size_bytes: int, room: memoryview | None) -> memoryview:
        activations = await self._channel.receive_payload(size_bytes, into=room)
        self.received_bytes = len(activations)
        return activations

    async def send(self, said: ActivationGradient, gradient: memoryview) -> None:
        await self._channel.send(said, gradient)
        self.sent_bytes = len(gradient)


class _Loan(NamedTuple):
    channel: Channel
    went_well: asyncio.Future[bool]  # is set once the pass has done with the connection


class Striped(Whole):
    """Moves each payload on the connections that the hospital opens for its stripes."""

    def __init__(self, channel: Channel, stripes: int, pace_bytes_s: int) -> None:
        super().__init__(channel)
        self._stripes, self._pace_bytes_s = stripes, pace_bytes_s
        self._loans: dict[tuple[type, int], _Loan] = {}  # by direction and index
        self._lent = Signal()

    async def receive(self, size_bytes: int, room: memoryview | None) -> memoryview:
        async def fill(channel: Channel, stripe: memoryview) -> None:
            await channel.receive_payload(len(stripe), into=stripe)
            await channel.send(Done())

        activations = room or aligned_buffer(size_bytes)
        async with self._borrowed(Upload) as channels:
            await every(map(fill, channels, striped(activations, self._stripes)))
        self.received_bytes = size_bytes
        return activations

    async def send(self, said: ActivationGradient, gradient: memoryview) -> None:
        async def send(channel: Channel, stripe: memoryview) -> None:
            channel.pace(-(-self._pace_bytes_s // self._stripes))
            await channel.send(Content(), stripe)

        async with self._borrowed(Download) as channels:
            await self._channel.send(said)
            await every(map(send, channels, striped(gradient, self._stripes)))
        self.sent_bytes = len(gradient)

    async def lend(self, channel: Channel, opening: Upload | Download) -> None:
        """Returns once the pass has moved this stripe, and raises if the pass has failed."""
        if opening.index >= self._stripes or (key := (type(opening), opening.index)) in self._loans:
            raise DeclinedError("forbidden")
        self._loans[key] = loan = _Loan(channel, asyncio.get_running_loop().create_future())
        self._lent.notify()
        if not await loan.went_well:  # it may have stopped in the middle of a frame
            raise LinkError("the pass has ended")

    def end(self) -> None:
        """Ends the conversations of the stripes that the pass has not moved."""
        for loan in self._loans.values():
            _give_back(loan, went_well=False)

    @contextlib.asynccontextmanager
    async def _borrowed(self, direction: type) -> AsyncIterator[list[Channel]]:
        keys = [(direction, index) for index in range(self._stripes)]

        def have_come() -> bool:
            return all(key in self._loans for key in keys)

        async def notice_a_hang_up() -> bool:
            await self._channel.receive(Failure)  # nothing else may come now, and that raises
            return False

        if not have_come():
            await race(self._lent.until(have_come), notice_a_hang_up())
        yield [self._loans[key].channel for key in keys]
        for key in keys:
            _give_back(self._loans[key], went_well=True)


def _give_back(loan: _Loan, went_well: bool) -> None:
    if not loan.went_well.done():
        loan.went_well.set_result(went_well)


class Stripes:
    """Finds the pass to which a stripe belongs. A hospital can name only passes of its own."""

    def __init__(self, most: int, each_bytes: int) -> None:
        """A pass may have up to `most` stripes, and each takes `each_bytes` of the budget."""
        self.most, self.each_bytes = most, each_bytes
        self._passes: dict[tuple[str, Ticket], Striped] = {}

    @contextlib.contextmanager
    def expected(self, channel: Channel, ask: Ask, stripes: int) -> Iterator[Whole]:
        """Yields what moves the payloads of the pass that is granted to this `Ask`."""
        if not stripes:
            channel.pace(ask.pace_bytes_s)
            yield Whole(channel)
            return
        if (key := (channel.peer, ask.ticket)) in self._passes:
            raise DeclinedError("forbidden")
        self._passes[key] = payloads = Striped(channel, stripes, ask.pace_bytes_s)
        try:
            yield payloads
        finally:
            self._passes.pop(key).end()

    def pass_of(self, hospital: str, opening: Upload | Download) -> Striped | None:
        return self._passes.get((hospital, opening.ticket))
