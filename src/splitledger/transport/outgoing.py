"""The end of a pool that sends.

A payload's thread sends a *volley* at a time: a piece on each of a few lanes, which the kernel
spaces so that together they keep the pace. Further lanes take what their windows leave over.

The first payload that has anything ready has the lanes, so one that is slow to make holds up no
other. Activations are made on a second thread, as that takes as long as encrypting them, and one
thread that did both could not fill a fast link (journal/lanes.md).
"""

import asyncio
import math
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

VOLLEY_S = 0.008  # of the path's time
# Times its share of the pace, a lane may go to make up for slower lanes, or for a late volley.
SLACK = 1.33
# The kernel wakes each millisecond for each lane that it paces, so a volley takes only a few.
FEWEST_LANES, WINDOW_BYTES = 4, 3 << 19  # that one is to keep on its way
LEAST_PIECE_BYTES, _LARGEST_PIECE_BYTES = 1 << 16, 1 << 20  # unless its lane's window is smaller
FIRST_PART = (
    4  # this part of a payload is cleared by itself, and after that twice as much each time
)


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
            due_bytes = min(size_bytes, 2 * told_bytes or size_bytes // FIRST_PART)
            if made_bytes > told_bytes and made_bytes >= due_bytes:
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
        self._lanes: dict[int, tuple[TlsChannel, TlsSocket]] = {}
        self._writable = select.poll()
        self._ready: list[Sender] = []  # that have anything to send
        self._changed = threading.Condition()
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
        try:
            while sent_bytes < size_bytes and not payload.is_given_up:
                self._require_unbroken()
                wanted_bytes = min(size_bytes, sent_bytes + self._width * self._piece_bytes)
                if making and payload.ready_bytes < wanted_bytes:
                    self._note_ready(sender, False)
                    payload.ready_bytes = next(making)
                elif end_of_piece(sent_bytes, 0, payload.ready_bytes, size_bytes) == sent_bytes:
                    self._note_ready(sender, False)
                    payload.wait(TURN_MS / 1000)
                elif not self._until_first(sender):
                    continue
                elif (wait_s := self._link.wait_s(sender)) > 0:
                    payload.wait(min(wait_s, TURN_MS / 1000))
                else:
                    with self._closing_on_failure(), self._pen:
                        sent_bytes = self._send_volley(payload, sender, sent_bytes)
        finally:
            self._note_ready(sender, False)

    def _note_ready(self, sender: Sender, is_ready: bool) -> None:
        if is_ready != (sender in self._ready):
            with self._changed:
                (self._ready.append if is_ready else self._ready.remove)(sender)
                self._changed.notify_all()

    def _until_first(self, sender: Sender) -> bool:
        def is_first() -> bool:
            return min(each.order for each in self._ready) == sender.order

        self._note_ready(sender, True)
        with self._changed:
            return self._changed.wait_for(is_first, TURN_MS / 1000)

    @property
    def _width(self) -> int:
        speed, lanes = self._path.speed, len(self._lanes)
        if not speed.bytes_s:
            return lanes
        windows = math.ceil(speed.bytes_s * speed.round_trip_s / WINDOW_BYTES)
        return min(max(windows, FEWEST_LANES), lanes)

    @property
    def _piece_bytes(self) -> int:
        share_bytes = self._path.speed.pace_bytes_s * VOLLEY_S / self._width
        least_bytes = min(LEAST_PIECE_BYTES, max(16 * share_bytes, BLOCK_BYTES))  # on a thin link
        return int(min(max(share_bytes, least_bytes), _LARGEST_PIECE_BYTES))

    def _send_volley(self, payload: _Payload, sender: Sender, start: int) -> int:
        """Returns how much of the payload has now been sent."""
        free = [self._lanes[number] for number, _ in sorted(self._writable.poll(TURN_MS))]
        if not free:
            self._require_progress()
            return start
        speed, size_bytes, lanes = self._path.speed, len(payload.data), self._width
        share_bytes_s = speed.pace_bytes_s / lanes
        # What is ready is spread evenly over whole volleys, so that the lanes end together.
        ready_bytes = payload.ready_bytes
        volleys = max(1, round((ready_bytes - start) / (lanes * self._piece_bytes)))
        even_bytes = (
            math.ceil((ready_bytes - start) / (lanes * volleys * BLOCK_BYTES)) * BLOCK_BYTES
        )
        volley, end = [], start
        for channel, connection in free:
            tuning = connection.tuning
            # A little more than its window takes, or that would never grow.
            most_bytes = int(min(even_bytes, tuning.room_bytes() + BLOCK_BYTES))
            piece = Piece(
                payload.ticket, end, end_of_piece(end, most_bytes, ready_bytes, size_bytes)
            )
            if piece.end == end or end - start >= lanes * even_bytes:
                break
            channel.count(piece.end - end)
            tuning.limit_backlog(4 * _LARGEST_PIECE_BYTES)
            tuning.limit_rate(share_bytes_s * (1 if speed.has_overrun else SLACK), share_bytes_s)
            volley.append((connection, piece))
            end = piece.end
        self._link.book(sender, end - start)
        self._write(payload, volley)
        for connection, piece in volley:  # which is free again once it holds less than half of this
            connection.tuning.limit_backlog(2 * max(piece.end - piece.start, BLOCK_BYTES))
        return end

    def _write(self, payload: _Payload, volley: list[tuple[TlsSocket, Piece]]) -> None:
        """No lane can go on from the middle of a piece."""
        parts = list[tuple[TlsSocket, memoryview]]()
        for connection, piece in volley:
            body = payload.data[piece.start : piece.end]
            parts.append((connection, memoryview(piece.head + body[:SHIFT_BYTES])))
            parts.append((connection, body[SHIFT_BYTES:]))
        counts, self._wrote_s = TlsSocket.write_each(parts), time.monotonic()
        for (connection, part), done_bytes in zip(parts, counts, strict=True):
            while done_bytes < len(part) or not connection.flush_for(TURN_MS):
                if count := connection.write_for(part[done_bytes:], TURN_MS):
                    done_bytes, self._wrote_s = done_bytes + count, time.monotonic()
                elif payload.is_given_up:
                    raise OSError("a pass has ended in the middle of a piece")
                self._require_progress()

    def _require_progress(self) -> None:
        self._require_unbroken()
        if time.monotonic() - self._wrote_s > SERVER_SILENCE_S:
            raise OSError(f"the peer has taken nothing for {SERVER_SILENCE_S:g} s")
