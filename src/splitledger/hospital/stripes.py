"""The hospital's end of its lanes, on which payloads travel in stripes (`protocol/stripes.py`).

This is a part of `boundary.py`, which alone calls it, and only with a payload that it has recorded.
A `Stripe` holds nothing but the ticket of a recorded `Ask`, and its place from 0 up.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from splitledger.concurrency import every, now_s, race, stop
from splitledger.config.timing import FEWER_LANES_S
from splitledger.protocol.messages import MOST_STRIPES, Done, Listen, Stripe, Ticket
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network
from splitledger.protocol.stripes import Span, arrival_s, striped

log = logging.getLogger(__name__)


class Striping(NamedTuple):
    """Says how the payloads of one step travel."""

    server: str
    ticket: Ticket
    stripes: int
    pace_bytes_s: int  # of all the upload's stripes together
    queue_s: float  # see `Channel.pace`


class _Awaited(NamedTuple):
    into: memoryview
    span: asyncio.Future[Span | Exception]


@dataclass
class _Downlink:
    """The lanes from one server. If one fails, all are given up and their name is never reused."""

    name: Ticket
    listeners: dict[int, asyncio.Task[None]] = field(default_factory=dict)  # by index
    awaited: dict[Stripe, _Awaited] = field(default_factory=dict)


class Lanes:
    def __init__(
        self, network: Network, send: Callable[[Channel, Listen], Awaitable[None]], most_bytes: int
    ) -> None:
        """`send` records a message and sends it. No gradient weighs more than `most_bytes`."""
        self._network, self._send, self._most_bytes = network, send, most_bytes
        self._downlinks: dict[str, _Downlink] = {}
        self._listeners: set[asyncio.Task[None]] = set()
        self._fewer, self._fewer_until_s = MOST_STRIPES, -math.inf

    @property
    def most_stripes(self) -> int:
        return self._fewer if now_s() < self._fewer_until_s else MOST_STRIPES

    async def aclose(self) -> None:
        """Stops listening, which outlasts the steps that began it."""
        await stop(*self._listeners)

    async def upload(self, striping: Striping, activations: Buffer) -> None:
        """Returns once the kernel has taken every stripe."""

        async def upload(index: int, stripe: memoryview) -> None:
            async with self.dial(striping.server, f"upload {index}", striping.stripes) as lane:
                lane.pace(-(-striping.pace_bytes_s // striping.stripes), striping.queue_s)
                await lane.send(Stripe(striping.ticket, index), stripe)

        try:
            await every(
                map(upload, range(striping.stripes), striped(activations, striping.stripes))
            )
        except DeclinedError as declined:  # which says nothing of the step
            raise LinkError(f"a stripe is declined: {declined}") from None

    async def download(
        self,
        striping: Striping,
        into: memoryview,
        ask_for_it: Callable[[Ticket], Awaitable[None]],
        hear_of_a_failure: Callable[[], Coroutine[Any, Any, Any]],
    ) -> float:
        """Receives a gradient, and returns how long it took to arrive.

        `ask_for_it` names the lanes to the server. `hear_of_a_failure` then ends only by raising.
        """
        downlink = self._downlinks.setdefault(striping.server, _Downlink(striping.ticket))
        new_future = asyncio.get_running_loop().create_future
        own = {
            Stripe(striping.ticket, index): _Awaited(stripe, new_future())
            for index, stripe in enumerate(striped(into, striping.stripes))
        }
        downlink.awaited |= own
        try:
            for index in sorted({*range(striping.stripes)} - downlink.listeners.keys()):
                listener = asyncio.create_task(self._keep_listening(striping, downlink, index))
                downlink.listeners[index] = listener
                self._listeners.add(listener)
                listener.add_done_callback(self._listeners.discard)
            await ask_for_it(downlink.name)
            return float(await race(_took_s(own.values(), len(into)), hear_of_a_failure()))
        finally:
            for stripe in own:
                downlink.awaited.pop(stripe, None)

    @contextlib.asynccontextmanager
    async def dial(
        self, server: str, purpose: str = "", stripes: int = 0
    ) -> AsyncIterator[Channel]:
        """Dials a server, for a lane of one of so many `stripes` or for any other conversation.

        If a lane cannot be opened, later steps have half as many stripes for a while. So they have
        if no connection can be opened beside live lanes, as those may have used up a proxy's limit.
        """
        async with contextlib.AsyncExitStack() as conversation:
            try:
                dialling = self._network.dial(server, purpose)
                lane = await conversation.enter_async_context(dialling)
            except LinkError as error:
                if not stripes and server in self._downlinks:
                    stripes = len(self._downlinks[server].listeners)
                if stripes > 1 and stripes // 2 < self.most_stripes:
                    log.warning("opens fewer connections for a while: %s", error)
                    self._fewer = stripes // 2
                    self._fewer_until_s = now_s() + FEWER_LANES_S
                raise
            yield lane

    async def _keep_listening(self, striping: Striping, downlink: _Downlink, index: int) -> None:
        """Listens on one lane, until the server ends that while no step awaits a stripe on it.

        Nobody awaits this task, so the steps that await stripes get its error, whatever that is.
        """
        try:
            while any(stripe.index == index for stripe in downlink.awaited):
                async with self.dial(
                    striping.server, f"download {index}", striping.stripes
                ) as lane:
                    lane.pace(0, striping.queue_s)
                    await self._send(lane, Listen(downlink.name, index))
                    await self._receive_stripes(lane, downlink)
            del downlink.listeners[index]
        except Exception as error:
            if self._downlinks.get(striping.server) is downlink:
                del self._downlinks[striping.server]
            for each in downlink.awaited.values():
                _settle(each, error)
            for other in downlink.listeners.keys() - {index}:
                downlink.listeners[other].cancel()

    async def _receive_stripes(self, lane: Channel, downlink: _Downlink) -> None:
        while not isinstance(said := await lane.receive_any(), Done):
            if not isinstance(said, Stripe) or lane.unread_bytes > self._most_bytes:
                raise LinkError(f"{lane.peer} violates the protocol")
            if (awaited := downlink.awaited.get(said)) and not awaited.span.done():
                before = lane.waiting_bytes, now_s()
                await lane.receive_payload(len(awaited.into), into=awaited.into)
                _settle(awaited, Span(*before, now_s()))
            else:  # its step has been given up, and the next step's stripe comes after it
                await lane.receive_payload()
            del awaited  # or its buffer would stay until the next stripe


async def _took_s(stripes: Iterable[_Awaited], size_bytes: int) -> float:
    spans = []
    for stripe in stripes:
        if isinstance(span := await stripe.span, LinkError):
            raise LinkError(str(span))
        if isinstance(span, Exception):
            raise span
        spans.append(span)
    return arrival_s(spans, size_bytes)


def _settle(awaited: _Awaited, span: Span | Exception) -> None:
    if not awaited.span.done():
        awaited.span.set_result(span)
