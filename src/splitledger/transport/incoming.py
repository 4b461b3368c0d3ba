"""The end of a pool that receives.

Each payload that is being received has a thread, and one of those at a time is the *reader*. It
puts each piece straight into its payload's memory, whichever that is. It leaves off once its own
payload has grown, to compute with that, and another thread may read meanwhile.

A lane waits at a piece whose payload is expected but has no memory yet. Any other piece is of a
pass that has been given up, and is dropped.
"""

import os
import select
import threading
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.timing import KEEPALIVE_S, SERVER_SILENCE_S, timing
from splitledger.protocol.models import Arriving
from splitledger.protocol.pieces import HEAD_BYTES, KEEPALIVE, Assembly, Piece, PieceError
from splitledger.protocol.ports import LinkError
from splitledger.transport.channel import MAX_PAYLOAD_BYTES, TlsChannel
from splitledger.transport.pools import TURN_MS, TlsPool
from splitledger.transport.tls import PUMPS, TlsSocket

_TELL_BYTES = 1 << 20  # `Arriving` is told of so much at least
_REST_MS = (
    4  # for which the reader waits for the rest of its pieces, while other lanes may have more
)
_DROPPED = memoryview(bytearray(1 << 16))  # which nobody reads


@dataclass(eq=False)
class _Payload:
    ticket: int
    into: memoryview | None  # until its pass has let go
    assembly: Assembly
    wanted_bytes: int = 0  # of its first, for which its thread waits
    is_given_up: bool = False

    @property
    def has_what_it_wants(self) -> bool:
        return self.is_given_up or self.assembly.whole_bytes >= self.wanted_bytes


@dataclass(eq=False)
class _Lane:
    channel: TlsChannel
    connection: TlsSocket
    unread: bytes  # that came with its opening
    opened_s: float = field(default_factory=time.monotonic)
    heard_s: float = field(default_factory=time.monotonic)
    head: bytes = b""
    piece: Piece | None = None  # from its head to its end
    payload: _Payload | None = None  # once the piece has been let in
    done_bytes: int = 0  # of the piece
    may_have_more: bool = True  # in TLS, which no poll sees
    is_watched: bool = False
    keepalives: int = 0

    def read_unread(self, into: memoryview) -> int:
        count = min(len(into), len(self.unread))
        into[:count], self.unread = self.unread[:count], self.unread[count:]
        return count

    def note_read(self, count: int, wanted_bytes: int) -> None:
        self.may_have_more = count == wanted_bytes
        if count:
            self.heard_s = time.monotonic()


class Incoming(TlsPool):
    def __init__(
        self, is_trusted: Callable[[TlsChannel], bool], is_expected: Callable[[int], bool]
    ) -> None:
        super().__init__(is_trusted)
        self._is_expected = is_expected
        self._lanes: dict[int, _Lane] = {}
        self._payloads: dict[int, _Payload] = {}
        self._changed = threading.Condition()
        self._has_a_reader = False
        self._filling: list[_Payload | None] = []  # whose memory the reader is writing to
        self._moved_s = 0.0  # when the last byte of a piece came, or a payload was first awaited
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)  # which wakes the reader
        weakref.finalize(self, os.close, self._bell)
        self._readable = select.poll()
        self._readable.register(self._bell, select.POLLIN)

    async def receive(
        self, ticket: int, into: memoryview, arriving: Arriving | None = None
    ) -> None:
        def give_up() -> None:
            with self._changed:
                payload.is_given_up = True
                self._changed.notify_all()
            os.eventfd_write(self._bell, 1)

        payload = _Payload(ticket, into.cast("B"), Assembly(into.nbytes))
        await PUMPS.run(self._gather, payload, into.nbytes, arriving, give_up=give_up)

    def _add(self, channel: TlsChannel, connection: TlsSocket, unread: bytes) -> None:
        connection.tuning.open_window()
        lane = _Lane(channel, connection, unread)
        self._lanes = self._lanes | {connection.fileno(): lane}  # as a reader may have the old

    def _gather(self, payload: _Payload, size_bytes: int, arriving: Arriving | None) -> None:
        with self._changed:
            if self._payloads.setdefault(payload.ticket, payload) is not payload:
                raise LinkError("two passes have been given one ticket")
            self._moved_s = time.monotonic()
        os.eventfd_write(self._bell, 1)
        try:
            whole_bytes = 0
            while whole_bytes < size_bytes:
                payload.wanted_bytes = (
                    min(whole_bytes + _TELL_BYTES, size_bytes) if arriving else size_bytes
                )
                self._until_come(payload)
                if payload.is_given_up:
                    return
                whole_bytes = payload.assembly.whole_bytes
                if arriving:
                    arriving(whole_bytes)
        finally:
            with self._changed:
                del self._payloads[payload.ticket]
                payload.into = None
                self._changed.wait_for(lambda: payload not in self._filling)

    def _until_come(self, payload: _Payload) -> None:
        with self._changed:
            self._changed.wait_for(lambda: payload.has_what_it_wants or not self._has_a_reader)
            if payload.has_what_it_wants:
                return
            self._has_a_reader = True
        try:
            while not payload.has_what_it_wants:
                with self._closing_on_failure():
                    self._read_lanes()
        finally:
            with self._changed:
                self._has_a_reader = False
                self._changed.notify_all()

    def _read_lanes(self) -> None:
        """Reads a piece at most from each lane."""
        lanes = self._lanes
        for number, lane in lanes.items():
            if lane.is_watched == self._waits(lane):
                lane.is_watched = not lane.is_watched
                self._readable.register(number, select.POLLIN if lane.is_watched else 0)
        is_pending = any(lane.is_watched and lane.may_have_more for lane in lanes.values())
        for number, events in self._readable.poll(0 if is_pending else TURN_MS):
            if number == self._bell:
                os.eventfd_read(number)
            else:
                lanes[number].may_have_more = True
                if not events & select.POLLIN:
                    raise OSError("the peer has hung up")
        for lane in lanes.values():
            if lane.may_have_more and not lane.piece:
                self._read_head(lane)
        begun = [
            (each, each.piece) for each in lanes.values() if each.piece and not self._waits(each)
        ]
        if any(lane.may_have_more for lane, _ in begun):
            self._read_bodies(begun)
        self._require_heard()

    def _waits(self, lane: _Lane) -> bool:
        if not lane.piece or lane.payload or lane.done_bytes:
            return False
        return self._is_expected(lane.piece.ticket) and lane.piece.ticket not in self._payloads

    def _read_head(self, lane: _Lane) -> None:
        more = memoryview(bytearray(HEAD_BYTES - len(lane.head)))
        if not (count := lane.read_unread(more)):
            lane.note_read(count := lane.connection.read_for(more, 0), len(more))
        come = lane.head + more[:count]
        lane.head = come.lstrip(KEEPALIVE)
        lane.keepalives += len(come) - len(lane.head)
        if lane.keepalives > (time.monotonic() - lane.opened_s + SERVER_SILENCE_S) / KEEPALIVE_S:
            raise PieceError("nothing but keepalives")
        if len(lane.head) == HEAD_BYTES:
            lane.piece, lane.head, lane.done_bytes = Piece.of(lane.head), b"", 0
            if lane.piece.end > MAX_PAYLOAD_BYTES:
                raise PieceError("an oversized piece")
            lane.channel.count(lane.piece.end - lane.piece.start)

    def _read_bodies(self, begun: list[tuple[_Lane, Piece]]) -> None:
        parts: list[tuple[TlsSocket, memoryview]] = []
        try:
            with self._changed:
                parts += [(lane.connection, self._room_for(lane, piece)) for lane, piece in begun]
                self._filling = [lane.payload for lane, _ in begun]
            if any(lane.unread for lane, _ in begun):
                counts = [
                    lane.read_unread(part[1]) for (lane, _), part in zip(begun, parts, strict=True)
                ]
            else:
                counts = TlsSocket.read_each(parts, _REST_MS)
                for (lane, _), count, part in zip(begun, counts, parts, strict=True):
                    lane.note_read(count, len(part[1]))
            for (lane, piece), count in zip(begun, counts, strict=True):
                lane.done_bytes += count
                if piece.start + lane.done_bytes == piece.end:
                    if lane.payload:
                        lane.payload.assembly.end(piece)
                    lane.piece = lane.payload = None
            if any(counts):
                self._moved_s = time.monotonic()
        finally:
            for _, room in parts:  # as an error's traceback may go to another pass
                room.release()
            with self._changed:
                filled, self._filling = self._filling, []
                if any(
                    each and (each.into is None or each.has_what_it_wants) for each in set(filled)
                ):
                    self._changed.notify_all()

    def _room_for(self, lane: _Lane, piece: Piece) -> memoryview:
        if not (lane.payload or lane.done_bytes) and piece.ticket in self._payloads:
            self._payloads[piece.ticket].assembly.begin(piece)
            lane.payload = self._payloads[piece.ticket]
        if lane.payload and lane.payload.into is not None:
            return lane.payload.into[piece.start + lane.done_bytes : piece.end]
        return _DROPPED[: piece.end - piece.start - lane.done_bytes]

    def _require_heard(self) -> None:
        """A lane that is cut loses its pieces without a word, while the others' keepalives go on.

        On a thin link keepalives are lost beside a payload, so no lane is judged while one moves.
        """
        at_s, silence_s = time.monotonic(), timing().silence_s
        if at_s - self._moved_s < silence_s:
            return
        lanes = [lane for lane in self._lanes.values() if not lane.may_have_more]
        silences_s = [at_s - lane.heard_s for lane in lanes]
        if len(lanes) == len(self._lanes) > 0 and min(silences_s) > silence_s:
            # The peer may only be paused, which is borne as long as in its conversations.
            self._moved_s = at_s
            if min(silences_s) > lanes[0].channel.patience_s + silence_s:
                raise OSError("they have all been silent")
        elif min(at_s - self._moved_s, max(silences_s, default=0.0)) > 2 * silence_s:
            raise OSError("one of them has been silent")
