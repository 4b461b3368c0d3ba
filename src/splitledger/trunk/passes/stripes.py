"""Moves a pass's activations and their gradient, whole or in stripes (`protocol/stripes.py`).

A lane's conversation only lends its connection to a pass, which does all the reading and writing.
So nothing touches a pass's memory once the pass has ended, however it ended. A pass that ends in
the middle of a stripe breaks that lane, and the hospital opens another.
"""

import contextlib
from collections.abc import AsyncIterator, Hashable, Iterator
from dataclasses import dataclass

from splitledger.buffers import aligned_buffer
from splitledger.concurrency import Signal, every, now_s
from splitledger.config.timing import LANE_S, timing
from splitledger.protocol.messages import (
    ActivationGradient,
    Ask,
    Done,
    FeatureGradient,
    Listen,
    Stripe,
    Ticket,
)
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.protocol.stripes import Span, arrival_s, striped


class Whole:
    """Moves each payload on the pass's own connection."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self.received_bytes = self.sent_bytes = 0  # of the activations, and of their gradient
        self.upload_s = 0.0  # what the activations took to arrive
        self.wish = FeatureGradient()  # which says where and how fast the gradient is to be sent

    async def receive(self, size_bytes: int, room: memoryview | None) -> memoryview:
        before = self._channel.waiting_bytes, now_s()
        activations = await self._channel.receive_payload(size_bytes, into=room)
        self.received_bytes = size_bytes
        self.upload_s = arrival_s([Span(*before, now_s())], size_bytes)
        return activations

    async def send(self, said: ActivationGradient, gradient: memoryview) -> None:
        self._channel.pace(self.wish.pace_bytes_s)
        await self._channel.send(said, gradient)
        self.sent_bytes = len(gradient)


@dataclass(eq=False)
class _Lane:
    channel: Channel
    is_lent: bool = False
    is_used: bool = False  # it has carried a whole stripe
    is_broken: bool = False


class Stripes:
    """Brings the passes and their lanes together. A hospital can name only lanes of its own."""

    def __init__(self, most: int, each_bytes: int) -> None:
        """A pass may have up to `most` stripes, and each takes `each_bytes` of the budget."""
        self.most, self.each_bytes = most, each_bytes
        self._uploading: dict[tuple[str, Ticket], int] = {}  # the stripes of each such pass
        self._lanes: dict[Hashable, _Lane] = {}  # by hospital and opening message
        self._changed = Signal()

    @contextlib.contextmanager
    def expected(self, channel: Channel, ask: Ask, stripes: int) -> Iterator[Whole]:
        """Yields what moves the payloads of the pass that is granted to this `Ask`."""
        if not stripes:
            yield Whole(channel)
            return
        if (key := (channel.peer, ask.ticket)) in self._uploading:
            raise DeclinedError("forbidden")
        self._uploading[key] = stripes
        try:
            yield _Striped(channel, self, ask, stripes)
        finally:
            del self._uploading[key]
            self._changed.notify()

    def expects(self, hospital: str, stripe: Stripe) -> bool:
        return stripe.index < self._uploading.get((hospital, stripe.ticket), 0)

    async def take(self, channel: Channel, stripe: Stripe) -> None:
        """Returns once a pass has read this stripe of its activations."""
        with self._offered(channel, stripe) as lane:
            await self._changed.until(
                lambda: lane.is_used or lane.is_broken or not self.expects(channel.peer, stripe)
            )
        if not lane.is_used:
            raise LinkError("the stripe's pass has ended")

    async def carry(self, channel: Channel, listen: Listen) -> None:
        """Lets passes send on this lane for a while. Its certificate is checked before the next."""
        with self._offered(channel, listen) as lane:
            await self._changed.until(lambda: lane.is_broken, LANE_S)
            del self._lanes[channel.peer, listen]  # so that no further pass takes it
            await self._changed.until(lambda: not lane.is_lent)
        if lane.is_broken:
            raise LinkError("a pass has ended in the middle of its stripe")
        await channel.send(Done())

    @contextlib.contextmanager
    def _offered(self, channel: Channel, opening: Stripe | Listen) -> Iterator[_Lane]:
        if (key := (channel.peer, opening)) in self._lanes:
            raise DeclinedError("forbidden")
        self._lanes[key] = lane = _Lane(channel)
        self._changed.notify()
        try:
            yield lane
        finally:
            if self._lanes.get(key) is lane:
                del self._lanes[key]

    @contextlib.asynccontextmanager
    async def borrowed(
        self, hospital: str, opening: Stripe | Listen, within_s: float | None = None
    ) -> AsyncIterator[Channel]:
        """Waits until the lane that began with this message is free, and has it for the block."""

        def is_free() -> bool:
            lane = self._lanes.get((hospital, opening))
            return bool(lane and not lane.is_lent and not lane.is_broken)

        if not await self._changed.until(is_free, within_s):
            raise LinkError(f"a stripe of {hospital} has not come in {within_s:g} s")
        lane = self._lanes[hospital, opening]
        lane.is_lent = True
        try:
            yield lane.channel
            lane.is_used = True
        except BaseException:
            lane.is_broken = True
            raise
        finally:
            lane.is_lent = False
            self._changed.notify()


class _Striped(Whole):
    """Moves each payload on the hospital's lanes."""

    def __init__(self, channel: Channel, stripes: Stripes, ask: Ask, count: int) -> None:
        super().__init__(channel)
        self._stripes, self._ask, self._count = stripes, ask, count

    async def receive(self, size_bytes: int, room: memoryview | None) -> memoryview:
        async def receive(index: int, stripe: memoryview) -> Span:
            # A stripe is lost without a word if the lane breaks after the hospital has written it.
            opening, within_s = Stripe(self._ask.ticket, index), 2 * timing().silence_s
            async with self._stripes.borrowed(self._channel.peer, opening, within_s) as lane:
                before = lane.waiting_bytes, now_s()
                await lane.receive_payload(len(stripe), into=stripe)
                return Span(*before, now_s())

        activations = room or aligned_buffer(size_bytes)
        spans = await every(map(receive, range(self._count), striped(activations, self._count)))
        self.received_bytes, self.upload_s = size_bytes, arrival_s(spans, size_bytes)
        return activations

    async def send(self, said: ActivationGradient, gradient: memoryview) -> None:
        async def send(index: int, stripe: memoryview) -> None:
            async with self._stripes.borrowed(self._channel.peer, Listen(lanes, index)) as lane:
                lane.pace(-(-self.wish.pace_bytes_s // self._count))
                await lane.send(Stripe(self._ask.ticket, index), stripe)

        if not gradient:
            return await super().send(said, gradient)
        if self.wish.lanes is None:
            raise DeclinedError("forbidden")
        lanes = self.wish.lanes
        await self._channel.send(said)
        await every(map(send, range(self._count), striped(gradient, self._count)))
        self.sent_bytes = len(gradient)
        return None
