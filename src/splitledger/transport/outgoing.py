"""The end of a pool that sends.

A payload's thread sends a piece whenever it may. A lane is taken for one piece only, so a payload
that is slow to make holds up no other. Activations are made on a second thread: that takes as long
as encrypting them, and one thread that did both could not fill a fast link (journal/lanes.md).
"""

import asyncio
import select
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.concurrency import every
from splitledger.config.timing import SERVER_SILENCE_S
from splitledger.protocol.models import Buffer, Making
from splitledger.protocol.pieces import BLOCK_BYTES, KEEPALIVE, Piece, end_of_piece
from splitledger.protocol.ports import Channel, Clearing
from splitledger.transport.channel import SHIFT_BYTES, TlsChannel
from splitledger.transport.link import Link, Path, Sender
from splitledger.transport.pools import TURN_MS, TlsPool
from splitledger.transport.tls import PUMPS, TlsSocket

PIECE_S = 0.002  # of the path's time
SIDE_BY_SIDE = 4  # pieces, which the kernel spaces so that together they keep the pace
_LARGEST_PIECE_BYTES, _LOCAL_PIECE_BYTES = 1 << 19, 2 << 20
_FIRST_PART = 8  # of a payload is cleared by itself, and after that twice as much each time
_LATE_S = 0.0005  # by which a sender oversleeps, so that it wakes for more than one small piece


@dataclass(eq=False)
class _Payload:
    ticket: int
    data: memoryview
    ready_bytes: int = 0
    is_given_up: bool = False
    bell: threading.Event = field(default_factory=threading.Event)

    def make(self, making: Making, tell: Callable[[int], None]) -> None:
        """Tells of each part that is to be cleared."""
        told_bytes, size_bytes = 0, len(self.data)
        for made_bytes in making:
            if self.is_given_up:
                return
            if (
                told_bytes
                < made_bytes
                >= min(size_bytes, 2 * told_bytes or size_bytes // _FIRST_PART)
            ):
                tell(told_bytes := made_bytes)

    def wait(self, for_s: float) -> None:
        if self.bell.wait(for_s):
            self.bell.clear()

    def give_up(self) -> None:
        self.is_given_up = True
        self.bell.set()


class Outgoing(TlsPool):
    def __init__(self, is_trusted: Callable[[TlsChannel], bool], link: Link) -> None:
        super().__init__(is_trusted)
        self._link, self._path = link, Path()
        self._lanes: dict[int, tuple[TlsChannel, TlsSocket]] = {}  # the longest idle comes first
        self._writable = select.poll()
        self._free: list[int] = []  # of them, at the last look
        self._pen = threading.Lock()  # whoever has it may write to the lanes
        self._wrote_s = time.monotonic()

    async def carry(self, channel: Channel) -> None:
        try:
            await super().carry(channel)
        finally:
            own = [connection.tuning for _, connection in list(self._lanes.values())]
            self._path.lanes = [each for each in self._path.lanes if each not in own]

    async def send(
        self,
        ticket: int,
        data: Buffer,
        making: Making | None = None,
        rank: float = 0.0,
        clearing: Clearing | None = None,
    ) -> None:
        parts = asyncio.Queue[int]()

        def tell(size_bytes: int) -> None:
            self._loop.call_soon_threadsafe(parts.put_nowait, size_bytes)

        async def clear(clearing: Clearing) -> None:
            while payload.ready_bytes < len(view):
                size_bytes = await parts.get()
                while not parts.empty():  # so a slow disk is waited for once, and not for each
                    size_bytes = parts.get_nowait()
                await clearing(size_bytes)
                payload.ready_bytes = size_bytes
                payload.bell.set()

        view = memoryview(data).cast("B")
        payload, making = _Payload(ticket, view), making or iter([len(view)])
        with self._link.sending(self._path, rank) as sender:
            if not clearing:
                return await PUMPS.run(self._send, payload, sender, making, give_up=payload.give_up)
            await every(
                [
                    PUMPS.run(payload.make, making, tell, give_up=payload.give_up),
                    PUMPS.run(self._send, payload, sender, None, give_up=payload.give_up),
                    clear(clearing),
                ]
            )
        return None

    def _add(self, channel: TlsChannel, connection: TlsSocket, unread: bytes) -> None:
        self._lanes[connection.fileno()] = channel, connection
        self._writable.register(connection.fileno(), select.POLLOUT)
        if connection.tuning.has_a_link:
            self._path = self._link.path_to(channel.peer)
            self._path.lanes = [*self._path.lanes, connection.tuning]

    def _keep_alive(self) -> None:
        if self._pen.acquire(blocking=False):
            try:
                for _, connection in self._lanes.values():
                    connection.write_for(KEEPALIVE, 0)
            except OSError as error:
                self.close(str(error))
            finally:
                self._pen.release()

    def _send(self, payload: _Payload, sender: Sender, making: Making | None) -> None:
        sent_bytes, size_bytes = 0, len(payload.data)
        while sent_bytes < size_bytes and not payload.is_given_up:
            self._require_unbroken()
            if end_of_piece(sent_bytes, 0, payload.ready_bytes, size_bytes) > sent_bytes:
                with self._closing_on_failure():
                    sent_bytes, wait_s = self._try_a_piece(payload, sender, sent_bytes)
                if wait_s:
                    payload.wait(wait_s + _LATE_S)
            elif making:
                payload.ready_bytes = next(making)
            else:
                payload.wait(TURN_MS / 1000)

    def _try_a_piece(self, payload: _Payload, sender: Sender, start: int) -> tuple[int, float]:
        """Returns how much has now been sent, and how long to wait before the next try."""
        if not self._pen.acquire(timeout=TURN_MS / 1000):
            return start, 0.0
        try:
            if not (number := self._free_lane()):
                return start, 0.0
            channel, connection = self._lanes[number]
            tuning, pace_bytes_s = connection.tuning, self._path.speed.pace_bytes_s
            most_bytes = _LOCAL_PIECE_BYTES if len(self._lanes) == 1 else _LARGEST_PIECE_BYTES
            if tuning.has_a_link:
                # More than its window takes, or that would never grow.
                room_bytes = tuning.room_bytes() + BLOCK_BYTES
                most_bytes = int(min(pace_bytes_s * PIECE_S, room_bytes, _LARGEST_PIECE_BYTES))
            end = end_of_piece(start, most_bytes, payload.ready_bytes, len(payload.data))
            if tuning.has_a_link:
                if wait_s := self._link.book(sender, end - start):
                    return start, wait_s
                tuning.limit_backlog(2 * _LARGEST_PIECE_BYTES)
                side_by_side = min(SIDE_BY_SIDE, (len(self._lanes) + 1) // 2)
                tuning.limit_rate(pace_bytes_s / side_by_side, pace_bytes_s / len(self._lanes))
            self._lanes[number] = self._lanes.pop(self._free.pop(0))
            channel.count(end - start)
            self._write(connection, payload, Piece(payload.ticket, start, end))
            if tuning.has_a_link:  # it is free again once it holds less than half of this
                tuning.limit_backlog(2 * BLOCK_BYTES)
            return end, 0.0
        finally:
            self._pen.release()

    def _free_lane(self) -> int:
        """Looks again only once each free lane has had a piece, as a look lets other threads in."""
        if not self._free:
            free = dict(self._writable.poll(TURN_MS))
            self._free = [number for number in list(self._lanes) if number in free]
        if self._free:
            self._wrote_s = time.monotonic()
            return self._free[0]
        self._require_progress()
        return 0

    def _write(self, connection: TlsSocket, payload: _Payload, piece: Piece) -> None:
        """No lane can go on from the middle of a piece."""
        body = payload.data[piece.start : piece.end]
        first = memoryview(piece.head + body[:SHIFT_BYTES])
        for left in first[connection.write_for(first, 0) :], body[SHIFT_BYTES:]:
            while left and (left := left[(count := connection.write_for(left, TURN_MS)) :]):
                if payload.is_given_up and not count:
                    raise OSError("a pass has ended in the middle of a piece")
                if count:
                    self._wrote_s = time.monotonic()
                self._require_progress()
        while not connection.flush_for(TURN_MS):
            if payload.is_given_up:
                raise OSError("a pass has ended in the middle of a piece")
            self._require_progress()

    def _require_progress(self) -> None:
        self._require_unbroken()
        if time.monotonic() - self._wrote_s > SERVER_SILENCE_S:
            raise OSError(f"the peer has taken nothing for {SERVER_SILENCE_S:g} s")
