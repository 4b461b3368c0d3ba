"""The end of a pool that sends. `pieces.h` chooses each piece's lane, and keeps the link's pace."""

import time
from array import array
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from splitledger.config.timing import SERVER_SILENCE_S
from splitledger.protocol.models import Buffer
from splitledger.protocol.pieces import KEEPALIVE
from splitledger.protocol.ports import Channel
from splitledger.system.concurrency import both
from splitledger.transport import session
from splitledger.transport.channel import TlsChannel
from splitledger.transport.link import READY, SENT, Link, Path, Sender
from splitledger.transport.pools import TURN_S, Payload, TlsPool
from splitledger.transport.tls import TlsSocket
from splitledger.transport.tuning import Tuning


@dataclass(eq=False)
class _Leaving(Payload):
    cells: "array[float]"  # as in `Sender`


class Outgoing(TlsPool[_Leaving]):
    def __init__(self, is_trusted: Callable[[TlsChannel], bool], link: Link) -> None:
        super().__init__(is_trusted)
        self._link, self._path = link, Path()
        self._tunings: list[Tuning] = []
        self._is_keepalive_due = self._has_backlog = False
        self._carried_bytes, self._stuck_s = 0, 0.0

    async def carry(self, channel: Channel) -> None:
        try:
            await super().carry(channel)
        finally:
            self._path.lanes = [each for each in self._path.lanes if each not in self._tunings]

    async def send(
        self,
        ticket: int,
        data: Buffer,
        rank: float = 0.0,
        cleared: AsyncIterator[int] | None = None,
    ) -> None:
        async def clear(sender: Sender, cleared: AsyncIterator[int]) -> None:
            async for size_bytes in cleared:
                if not payload.is_given_up:
                    sender.cells[READY] = size_bytes
                    self._ring()

        self._path.speed.payload_bytes = memoryview(data).nbytes
        with self._link.sending(self._path, rank) as sender:
            payload = _Leaving(ticket, memoryview(data).cast("B"), sender.cells)
            if cleared:
                await both(clear(sender, cleared), self._move(payload))
            else:
                sender.cells[READY] = len(payload.memory)
                await self._move(payload)

    def _add(self, channel: TlsChannel, connection: TlsSocket) -> None:
        self._tunings.append(connection.tuning)
        self._path = self._link.path_to(channel.peer)
        self._path.lanes = [*self._path.lanes, connection.tuning]

    def _give_up(self, payload: _Leaving) -> None:
        payload.cells[READY] = -1
        super()._give_up(payload)

    def _keep_alive(self) -> None:
        self._is_keepalive_due = True
        self._wake()

    def _has_chores(self) -> bool:
        return self._is_keepalive_due or self._has_backlog

    def _take_turn(self, payloads: list[_Leaving]) -> list[_Leaving]:
        began_s, given = time.monotonic(), tuple((e.ticket, e.memory, e.cells) for e in payloads)
        ways = self._path.cells, self._link.cells
        with self._lanes_lock:
            if self._is_keepalive_due:
                self._is_keepalive_due = False
                for lane in self._sessions:
                    lane.write(KEEPALIVE, 0)
            told = session.compiled().scatter(self._sessions, given, self._bell, TURN_S, *ways)
        lanes = self._heed(told)
        self._has_backlog = any(lane.has_backlog for lane in lanes)
        self._require_progress(sum(lane.carried_bytes for lane in lanes), payloads, began_s)
        return [each for each in payloads if each.cells[SENT] == len(each.memory)]

    def _require_progress(
        self, carried_bytes: int, payloads: list[_Leaving], began_s: float
    ) -> None:
        is_waiting = self._has_backlog or any(e.cells[READY] == len(e.memory) for e in payloads)
        is_stuck = is_waiting and carried_bytes == self._carried_bytes
        self._stuck_s = self._stuck_s + min(time.monotonic() - began_s, TURN_S) if is_stuck else 0.0
        self._carried_bytes = carried_bytes
        if self._stuck_s > SERVER_SILENCE_S:
            raise OSError(f"the peer has taken nothing for {SERVER_SILENCE_S:g} s")
