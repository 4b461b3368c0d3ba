"""Limits on a trunk server's incoming connections, so that nobody can take them all.

Until its handshake is over a caller is a *stranger*, known only by its address. When there are too
many, the address with the most loses its oldest: turning the newcomer away would let a flood keep
everyone out. After the handshake each hospital has a limit of its own, and can only hinder itself.

A handshake costs the server a signature, and a caller that replays its first message nothing. So an
address is charged the processor time of its handshakes that fail. While it is over its share, its
connections are closed unread. Handshakes that succeed are free, however many share an address.
"""

import asyncio
import collections
import contextlib
import logging
import math
import re
from collections.abc import AsyncIterator, Iterator

from splitledger.config.node import role_of
from splitledger.config.timing import HANDSHAKE_S, HANDSHAKES_OWED_S, REJECTIONS_EVERY_S
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import now_s
from splitledger.transport.channel import TlsChannel

log = logging.getLogger(__name__)

MOST_STRANGERS = 256
FAILED_HANDSHAKES_SHARE = 0.2  # of the event loop's time, for each address
SITE_CONNECTIONS = 192  # for 64 steps in flight and their lanes, and what a restart leaves behind
SITE_MESSAGE_BYTES = 5120  # a hospital's longest is a `Join` with 64 steps, each under its name
CORE_ANSWER_BYTES = 1 << 27  # a `Status` has about 30 bytes for each party in each snapshot
MOST_TOLD = 20  # rejections in `REJECTIONS_EVERY_S`


class ConnectionLimits:
    def __init__(self) -> None:
        self._strangers: dict[asyncio.Timeout, str] = {}  # their addresses, the oldest first
        self._connections: collections.Counter[str] = collections.Counter()
        self._paid_off_s: dict[str, float] = {}  # when, for each address that owes anything
        self._told: set[tuple[str, str]] = set()
        self._told_since_s = -math.inf

    def turns_away(self, address: str) -> bool:
        if is_over := self._paid_off_s.get(address, -math.inf) > now_s() + HANDSHAKES_OWED_S:
            self.tell(address, "too many of its handshakes fail")
        return is_over

    @contextlib.contextmanager
    def charged_if_failed(self, channel: TlsChannel, address: str) -> Iterator[None]:
        try:
            yield
        except (LinkError, asyncio.CancelledError):  # as it is when a stranger is put out
            now = now_s()
            owing = {each: at_s for each, at_s in self._paid_off_s.items() if at_s > now}
            owed_s = channel.handshake_cpu_s / FAILED_HANDSHAKES_SHARE
            self._paid_off_s = owing | {address: owing.get(address, now) + owed_s}
            raise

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
                if deadline.expired():
                    is_evicted = deadline not in self._strangers
                    self.tell(
                        address,
                        "too many handshakes at once" if is_evicted else "handshake timeout",
                    )
                self._strangers.pop(deadline, None)

    @contextlib.contextmanager
    def known(self, channel: TlsChannel, address: str) -> Iterator[None]:
        """Counts the connection against its peer's limit, for as long as the block lasts."""
        if role_of(channel.peer) == "hospital":
            channel.most_message_bytes = SITE_MESSAGE_BYTES
            if self._connections[channel.peer] >= SITE_CONNECTIONS:
                self.tell(address, reason := f"{channel.peer} has too many connections")
                raise LinkError(reason)
        self._connections[channel.peer] += 1
        try:
            yield
        finally:
            self._connections[channel.peer] -= 1

    def tell(self, address: str, reason: str) -> None:
        """Logs why a caller is turned away: once a minute, and never enough to fill a disk."""
        if now_s() - self._told_since_s > REJECTIONS_EVERY_S:
            self._told, self._told_since_s = set(), now_s()
        has_left = re.search("hung up|reset by peer", reason)
        if not has_left and (address, reason) not in self._told and len(self._told) < MOST_TOLD:
            self._told.add((address, reason))
            log.warning("rejected a connection from %s: %s", address, reason)
            if len(self._told) == MOST_TOLD:
                log.warning("further rejections in this minute are not logged")

    def _evict_a_stranger(self) -> None:
        [(busiest, _)] = collections.Counter(self._strangers.values()).most_common(1)
        oldest = next(each for each, address in self._strangers.items() if address == busiest)
        del self._strangers[oldest]
        if not oldest.expired():
            oldest.reschedule(0)  # its deadline is now
