"""Keeps within the limit of a proxy that makes further connections wait, and does not say so.

Such a proxy shows its limit only by being late. A node may then be waiting for the place of one of
its own idle connections, so it closes those. A dead server or a lost packet makes a proxy late too,
so at first it keeps the connections that are in constant use.

If connections come again and again only once others were closed, the proxy is *crowded*. For a
while the node then opens no new lane, and closes an idle connection before it opens any other.
"""

import asyncio
import collections
import logging
import math
import socket
from collections.abc import Awaitable, Callable

from splitledger.config.timing import FEWER_LANES_S, KEEPALIVE_S, LOOK_S, REUSE_S
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import now_s
from splitledger.transport.channel import TlsChannel

log = logging.getLogger(__name__)

_TIMES = 3  # within `REUSE_S`

# The connections that are kept for reuse, by peer and purpose, and since when each is idle.
Idle = dict[tuple[str, str], list[tuple[TlsChannel, float]]]


def close_idle(idle: Idle, since_s: float) -> int:
    """Closes the connections that have been idle since then or longer, and counts them."""
    closed = 0
    for kept in idle.values():
        while kept and kept[0][1] <= since_s:
            kept.pop(0)[0].close()
            closed += 1
    return closed


class Crowding:
    def __init__(self, idle: Idle, connect: Callable[[str], Awaitable[socket.socket]]) -> None:
        self._idle, self._connect = idle, connect
        self._quickest_s: dict[str, float] = {}  # in which the proxy has answered, by address
        self._made_room_s = -math.inf
        self._helped_s = collections.deque([-math.inf] * _TIMES, _TIMES)
        self._crowded_until_s = -math.inf

    async def connect(self, address: str, is_lane: bool) -> socket.socket:
        if is_crowded := (asked_s := now_s()) < self._crowded_until_s:
            if is_lane:
                raise LinkError("the proxy has no room for another lane")
            oldest_s = min((kept[0][1] for kept in self._idle.values() if kept), default=0.0)
            close_idle(self._idle, oldest_s)
        late_s = KEEPALIVE_S + 2 * self._quickest_s.get(address, KEEPALIVE_S)
        making_room = asyncio.create_task(self._make_room(late_s, 0 if is_crowded else LOOK_S))
        try:
            plain = await self._connect(address)
        finally:
            making_room.cancel()
        self._quickest_s[address] = min(now_s() - asked_s, self._quickest_s.get(address, LOOK_S))
        if self._helped_s[-1] < asked_s <= self._made_room_s - late_s:
            self._note_help()
        return plain

    async def _make_room(self, late_s: float, idle_s: float) -> None:
        await asyncio.sleep(late_s)
        while True:
            if close_idle(self._idle, now_s() - idle_s):
                self._made_room_s = now_s()
            await asyncio.sleep(KEEPALIVE_S)

    def _note_help(self) -> None:
        self._helped_s.append(now_s())
        if now_s() - self._helped_s[0] < REUSE_S:
            if now_s() >= self._crowded_until_s:
                log.warning("keeps fewer connections for a while, as the proxy makes them wait")
            self._crowded_until_s = now_s() + FEWER_LANES_S
