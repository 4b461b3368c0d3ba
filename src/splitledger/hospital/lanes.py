"""Opens and closes the hospital's pools of lanes (`protocol/pieces.py`).

This is a part of `boundary.py`, which alone uses the pools, and only for payloads that it records.
The head of a piece holds nothing but the server's own ticket and the piece's place.
"""

import asyncio
import collections
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from splitledger.config.timing import (
    FEWER_LANES_S,
    LONGEST_QUEUE_S,
    POOL_IDLE_S,
    WARM_PAYLOAD_S,
    timing,
)
from splitledger.protocol import pieces
from splitledger.protocol.messages import Done, Lane
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    Incoming,
    LinkError,
    Network,
    Outgoing,
    Pool,
)
from splitledger.system.concurrency import Signal, now_s, race, stop

log = logging.getLogger(__name__)

P = TypeVar("P", bound=Pool)

SLOW = 0.65  # of the rate of a good payload: one below that met a narrower place than this link
_LATELY = 64  # payloads
_WARMING = 8  # payloads, within which new lanes get up to speed


@dataclass(eq=False)
class Opened(Generic[P]):
    """A pool, from the moment when its lanes are dialled."""

    name: int
    pool: P
    lanes: int
    accepted: int = 0  # lanes
    passes: int = 0  # that hold it
    is_retired: bool = False  # no further pass takes it
    changed: Signal = field(default_factory=Signal)

    def let_go(self) -> None:
        self.passes -= 1
        self.changed.notify()

    def retire(self) -> None:
        self.is_retired = True
        self.changed.notify()

    async def is_usable(self) -> bool:
        """Waits until its lanes have all been accepted, or one has failed."""
        await self.changed.until(lambda: self.accepted == self.lanes or not self.pool.is_open)
        return self.pool.is_open


class Way:
    """Times the payloads of one direction, and spaces those that travel whole, as no pool does."""

    def __init__(self) -> None:
        self.last_s = 0.0
        self._lately_s = collections.deque[float](maxlen=_LATELY)
        self._ended_s = self._free_s = -math.inf
        self._line, self._changed = asyncio.Lock(), Signal()
        self.writing = asyncio.Lock()  # until the kernel has taken a whole payload

    @property
    def good_s(self) -> float:
        """What a payload has lately taken if nothing held it up."""
        return sorted(self._lately_s)[len(self._lately_s) // 4] if self._lately_s else 0.0

    @property
    def is_thin(self) -> bool:
        """Whether a payload takes too long for another step to wait out.

        New lanes are slow at first, so it takes several slow payloads, or a very slow one.
        """
        shown_s = min(list(self._lately_s)[-_WARMING:], default=0.0)
        return self.last_s > WARM_PAYLOAD_S or shown_s > timing().reclaim_s / 2

    @property
    def likely_s(self) -> float:
        return self.last_s if self.is_thin else min(self._lately_s, default=0.0)

    @property
    def was_slow(self) -> bool:
        return SLOW * self.last_s > self.good_s

    def note(self, took_s: float, is_in_pieces: bool) -> float:
        """Returns a payload's time, less that for which it waited in a pool for the one before."""
        self.last_s = min(took_s, now_s() - self._ended_s) if is_in_pieces else took_s
        self._ended_s = now_s()
        self._lately_s.append(self.last_s)
        return self.last_s

    @contextlib.asynccontextmanager
    async def turn(self, share: float) -> AsyncIterator[None]:
        """The next turn begins after the block, or after this share of a payload's likely time."""
        async with self._line:
            await self._changed.until(
                lambda: now_s() >= self._free_s, max(0, self._free_s - now_s())
            )
            self._free_s = own_s = now_s() + share * self.likely_s
        try:
            yield
        finally:
            if self._free_s == own_s:
                self._free_s = -math.inf
                self._changed.notify()


class Lanes:
    def __init__(self, network: Network, send: Callable[[Channel, Lane], Awaitable[None]]) -> None:
        """`send` records a message and sends it."""
        self._expected: set[tuple[str, int]] = set()  # the server and ticket of each download
        self.uploads, self.downloads = Way(), Way()
        self.are_in_use = False  # by the last upload
        self._network, self._send = network, send
        self._up: dict[str, Opened[Outgoing]] = {}
        self._down: dict[str, Opened[Incoming]] = {}
        self._keepers: dict[asyncio.Task[None], tuple[str, Opened[Any]]] = {}
        self._fewer: dict[str, tuple[int, float]] = {}  # lanes to a server, and since when

    @property
    def crossing_s(self) -> float:
        """For how long the last two payloads were on their way."""
        return self.uploads.last_s + self.downloads.last_s

    @property
    def payload_s(self) -> float:
        """What one payload is likely to take in the slower direction."""
        return max(self.uploads.likely_s, self.downloads.likely_s)

    @property
    def queue_s(self) -> float:
        """How long a keepalive may wait, as a thin link can lose it until a payload has ended."""
        return min(max(self.uploads.last_s, self.downloads.last_s), LONGEST_QUEUE_S)

    def forget_times(self) -> None:
        """After an overrun, as they have proved wrong, if only because a server lied about them."""
        self.uploads, self.downloads = Way(), Way()

    async def aclose(self) -> None:
        """Closes the pools, which outlast the passes that opened them."""
        await stop(*self._keepers)

    def up(self, channel: Channel, ticket: int, size_bytes: int) -> Opened[Outgoing] | None:
        """Returns the pool for a payload of this size, which the caller must `let_go` of."""
        lane = Lane(ticket, is_up=True)
        return self._pool(self._up, self._network.outgoing, channel, lane, size_bytes)

    def down(self, channel: Channel, ticket: int, size_bytes: int) -> Opened[Incoming] | None:
        def new() -> Incoming:
            return self._network.incoming(lambda ticket: (server, ticket) in self._expected)

        server = channel.peer
        return self._pool(self._down, new, channel, Lane(ticket, is_up=False), size_bytes)

    def accepted_by(self, server: str) -> dict[Lane, Opened[Any]]:
        """Returns the pools that any later `Grant` of this server must name."""
        both: dict[bool, Opened[Any] | None] = {
            True: self._up.get(server),
            False: self._down.get(server),
        }
        return {Lane(of.name, is_up): of for is_up, of in both.items() if of and of.accepted}

    @contextlib.contextmanager
    def expecting(self, server: str, ticket: int) -> Iterator[None]:
        """Keeps the pieces of this download, even if they come before it is being received."""
        self._expected.add((server, ticket))
        try:
            yield
        finally:
            self._expected.discard((server, ticket))

    @contextlib.asynccontextmanager
    async def dial(self, server: str, lanes: int = 0) -> AsyncIterator[Channel]:
        """Dials a server, for one of so many `lanes` or for any other conversation.

        If a lane cannot be opened, pools have half as many for a while. So they have if no
        connection can be opened beside live lanes, as those may have used up a proxy's limit.

        A conversation that breaks off shows that the server has failed instead. Its pools then go
        too, as a lane that only listens would never learn that its other end has lost power.
        """
        began_s = now_s()
        async with contextlib.AsyncExitStack() as conversation:
            try:
                dialling = self._network.dial(server, "lane" if lanes else "")
                channel = await conversation.enter_async_context(dialling)
            except LinkError as error:
                if not lanes and (live := self._up.get(server)) and live.pool.is_open:
                    lanes = live.lanes
                if lanes > 1 and lanes // 2 < self._most_lanes(server):
                    log.warning("opens fewer connections for a while: %s", error)
                    self._fewer[server] = lanes // 2, now_s()
                    self._retire(server)
                raise
            try:
                yield channel
            except LinkError as error:
                if not (lanes or isinstance(error, DeclinedError)):
                    if server in self._fewer and self._fewer[server][1] >= began_s:
                        del self._fewer[server]
                    self._retire(server)
                raise

    def _retire(self, server: str) -> None:
        for opened in self._up.get(server), self._down.get(server):
            if opened:
                opened.retire()

    def _most_lanes(self, server: str) -> int:
        fewer, since_s = self._fewer.get(server, (0, -math.inf))
        return fewer if now_s() < since_s + FEWER_LANES_S else pieces.MOST_LANES

    def _pool(
        self,
        pools: dict[str, Opened[P]],
        new: Callable[[], P],
        channel: Channel,
        lane: Lane,
        size_bytes: int,
    ) -> Opened[P] | None:
        server, most = channel.peer, self._most_lanes(channel.peer)
        # On fewer lanes, or within one machine, a pass's own connection is as quick and costs less.
        lanes = min(size_bytes // pieces.LANE_BYTES, most)
        if channel.is_local or lanes < 2 or not self._network.has_pools:
            return None
        opened = pools.get(server)
        if opened and (not opened.pool.is_open or opened.pool.is_worn or lanes >= 2 * opened.lanes):
            opened.retire()
        if not opened or opened.is_retired:
            is_closing = (each.is_retired for to, each in self._keepers.values() if to == server)
            if most < pieces.MOST_LANES and any(is_closing):  # whose connections the proxy counts
                return None
            pools[server] = opened = Opened(lane.pool, new(), lanes)
            keeper = asyncio.create_task(self._keep(server, opened, lane))
            self._keepers[keeper] = server, opened
            keeper.add_done_callback(self._keepers.pop)
        opened.passes += 1
        opened.changed.notify()
        return opened

    async def _keep(self, server: str, opened: Opened[P], lane: Lane) -> None:
        async def carry() -> None:
            async with self.dial(server, opened.lanes) as channel:
                channel.bear(self.queue_s)
                await self._send(channel, lane)
                await channel.receive(Done)
                opened.accepted += 1
                opened.changed.notify()
                await opened.pool.carry(channel)
                raise _ClosedError

        async def until_unused() -> None:
            changed = opened.changed
            while await changed.until(lambda: opened.passes or opened.is_retired, POOL_IDLE_S):
                if not opened.passes:
                    return
                await changed.until(lambda: not opened.passes)

        try:
            await race(until_unused(), *(carry() for _ in range(opened.lanes)))
        except Exception as error:  # nobody awaits this task, and a pass meets any lasting cause
            log.debug("its lanes to %s have ended: %r", server, error)
        finally:
            opened.pool.close()
            opened.retire()


class _ClosedError(Exception):
    """Makes a lane's conversation hang up."""
