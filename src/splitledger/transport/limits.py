"""Limits on a trunk server's incoming connections, so that nobody can take them all.

Until its handshake is over a caller is a *stranger*, known only by its address. When there are too
many, the address with the most loses its oldest: turning the newcomer away would let a flood keep
everyone out. After the handshake each hospital has a limit of its own, and can only hinder itself.
"""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator, Iterator

from splitledger.config.node import role_of
from splitledger.config.timing import HANDSHAKE_S
from splitledger.protocol.ports import LinkError
from splitledger.transport.channel import TlsChannel

MOST_STRANGERS = 256
SITE_CONNECTIONS = 192  # for 64 steps in flight, and as many that a restart has left behind
SITE_MESSAGE_BYTES = 4096  # a hospital's longest names 64 steps


class ConnectionLimits:
    def __init__(self) -> None:
        self._strangers: dict[asyncio.Timeout, str] = {}  # their addresses, the oldest first
        self._connections: collections.Counter[str] = collections.Counter()

    @contextlib.asynccontextmanager
    async def stranger(self, address: str) -> AsyncIterator[None]:
        """Raises `TimeoutError` if the block takes too long, or its place is needed."""
        if len(self._strangers) >= MOST_STRANGERS:
            self._evict_a_stranger()
        async with asyncio.timeout(HANDSHAKE_S) as deadline:
            self._strangers[deadline] = address
            try:
                yield
            finally:
                self._strangers.pop(deadline, None)

    @contextlib.contextmanager
    def known(self, channel: TlsChannel) -> Iterator[None]:
        """Counts the connection against its peer's limit, for as long as the block lasts."""
        if role_of(channel.peer) == "hospital":
            channel.most_message_bytes = SITE_MESSAGE_BYTES
            if self._connections[channel.peer] >= SITE_CONNECTIONS:
                raise LinkError(f"{channel.peer} has too many connections")
        self._connections[channel.peer] += 1
        try:
            yield
        finally:
            self._connections[channel.peer] -= 1

    def _evict_a_stranger(self) -> None:
        [(busiest, _)] = collections.Counter(self._strangers.values()).most_common(1)
        oldest = next(each for each, address in self._strangers.items() if address == busiest)
        del self._strangers[oldest]
        if not oldest.expired():
            oldest.reschedule(0)  # its deadline is now
