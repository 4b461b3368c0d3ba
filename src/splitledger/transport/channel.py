"""One TLS connection, carrying one conversation at a time.

A frame is a marker byte, two lengths, a MessagePack message, and a payload of raw bytes. Between
frames each end sends single zero bytes, *keepalives*, so that a peer that is busy can be told from
one that is gone. Payloads go straight between TLS and the tensor's own memory, which is why this
drives a non-blocking socket itself instead of using asyncio's streams.

Most frames are small, and what they cost is the event loop's bookkeeping. So the socket stays
watched from one frame to the next, what comes is read at once into an *inbox*, and a task is woken
only if that is more than keepalives. Timers are left to run out, and then see whether they are due.

Keys are changed by changing connections, since Python's `ssl` cannot send a KeyUpdate.
"""

import asyncio
import contextlib
import select
import struct
import time
from collections.abc import Iterator

import msgspec

from splitledger.knobs import knob, _flags
from splitledger.buffers import aligned_buffer
from splitledger.config.timing import KEEPALIVE_S, timing
from splitledger.identity.certificates import Certificate
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Failure, Message
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import DeclinedError, LinkError, M
from splitledger.transport.tls import PUMPED_BYTES, TlsSocket

MAX_MESSAGE_BYTES = 2 << 20  # a hospital must be able to read the list of all snapshots
MAX_PAYLOAD_BYTES = 1 << 31
# RFC 8446 allows one AES-GCM key 360 GiB. A connection is not used again once it has carried this
# much in both directions together, and a conversation that goes on to twice as much is ended.
WORN_BYTES = 32 << 30
_KEEPALIVE, _FRAME = b"\0", 1
_HEAD = struct.Struct("!BII")
_INBOX_BYTES = 1 << 12
_MOST_KEEPALIVES = 1024  # at once, so that a flood of them does not hold the event loop
_SMALL_BYTES = 1 << 15  # a payload this small is sent in one write with its message
# So much of a larger one is, too. A tensor begins at a page, and OpenSSL's buffer just after one.
# AMD's Zen 3 copies very slowly between such places, so the other records start in mid-page.
_SHIFT_BYTES = 1 << 10
_BACKLOG_BYTES = 1 << 20
_BROKEN = (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_decode = msgspec.msgpack.Decoder(Message).decode


class TlsChannel:
    """`protocol.ports.Channel`. It gives up on a peer that has been silent for `patience_s`."""

    def __init__(self, connection: TlsSocket, patience_s: float) -> None:
        self.peer, self.peer_serial = "", b""  # once the handshake is over
        self.patience_s = patience_s
        self.is_local = False
        self.most_message_bytes = MAX_MESSAGE_BYTES
        self.payload_bytes_sent = 0
        self.payload_bytes_received = 0
        self.handshake_cpu_s = 0.0
        self._carried_bytes = 0
        self._queue_s = 0.0
        self._socket = connection
        self._loop = asyncio.get_running_loop()
        self._heard_s = self._spoke_s = self._loop.time()
        self._scratch = memoryview(bytearray(_INBOX_BYTES))
        self._inbox = b""  # read from TLS, and not yet received
        self._unread_bytes = 0  # of the frame that is being received, with those in the inbox
        self._mid_send = False  # anything else sent now would land inside a frame
        self._is_conversing = False
        self._is_opened = True
        self._is_keepalive_due = False  # one could not be sent, as a pump had the connection
        self._is_watched = False
        self._is_severed = False  # by this end, which the kernel reports like a hang-up
        self._reader: asyncio.Future[None] | None = None
        self._keepalive_timer: asyncio.TimerHandle | None = None
        self._silence_timer: asyncio.TimerHandle | None = None

    @property
    def peer_release(self) -> str | None:
        return self._socket.peer_release

    async def shake_hands(self) -> Certificate:
        try:
            while not (certificate := self._go_on_shaking_hands()):
                await self._until_readable()
        except OSError as error:
            raise LinkError(str(error)) from None
        self.peer, self._heard_s = certificate.name, self._loop.time()
        self.peer_serial = certificate.serial.to_bytes(20)  # the most that X.509 allows
        return certificate

    def _go_on_shaking_hands(self) -> Certificate | None:
        began_s = time.thread_time()
        try:
            return self._socket.shake_hands()
        finally:
            self.handshake_cpu_s += time.thread_time() - began_s

    @property
    def unread_bytes(self) -> int:
        return self._unread_bytes

    @property
    def is_worn(self) -> bool:
        return self._carried_bytes >= WORN_BYTES

    @contextlib.contextmanager
    def conversation(self, is_opened: bool = True) -> Iterator[None]:
        """Keepalives are sent, and payload bytes counted, for as long as this block lasts.

        Whoever is dialled says nothing until our first message, so its silence counts from then.
        """
        self._is_opened = is_opened
        self._heard_s = self._spoke_s = self._loop.time()
        self.payload_bytes_sent = self.payload_bytes_received = 0
        self._queue_s = 0.0
        self._is_conversing = True
        if not self._keepalive_timer:
            self._keepalive_timer = self._loop.call_later(KEEPALIVE_S, self._keepalive)
        try:
            yield
        finally:
            self._is_conversing = False

    def lend(self) -> TlsSocket:
        """Gives up the connection for good, to be a lane."""
        if self._unread_bytes or self._inbox.lstrip(_KEEPALIVE):
            raise LinkError(f"{self.peer} sent a piece before its lane was open")
        self._unwatch()
        self._is_conversing = False
        return self._socket

    def note_carried(self, size_bytes: int) -> None:
        """Is told how much it has carried as a lane."""
        self._carried_bytes = size_bytes
        if size_bytes >= 2 * WORN_BYTES:
            raise OSError("a connection has reached the usage limit of its TLS keys")

    def is_idle(self) -> bool:
        """Still open, and between frames in both directions."""
        try:
            return not self._is_in_frame() and not self._mid_send
        except (LinkError, OSError):
            return False

    def close(self) -> None:
        self._unwatch()
        for timer in filter(None, (self._keepalive_timer, self._silence_timer)):
            timer.cancel()
        self._socket.close()
        self._wake_reader()

    def hang_up(self) -> None:
        self._is_severed = True
        self._socket.hang_up()

    def has_hung_up(self) -> bool:
        """Says whether the peer's machine has ended the connection, which no cut link can do."""
        watched = select.poll()
        watched.register(self._socket.fileno(), select.POLLRDHUP)
        return not self._is_severed and bool(watched.poll(0))

    def silent_s(self) -> float:
        try:
            if not self._unread_bytes and self._is_in_frame():
                self._wake_reader()  # the socket may have nothing left to wake it for
                if self._is_head_whole():
                    return 0.0  # it has spoken, and we are the ones to be slow
        except (LinkError, OSError):
            self._wake_reader()  # which meets the failure again
        return self._loop.time() - self._heard_s

    def bear(self, queue_s: float) -> None:
        self._queue_s = queue_s

    def post(self, message: Message) -> None:
        with contextlib.suppress(LinkError, OSError):
            frame = self._begin_frame(message, 0)
            if self._socket.write(frame) == len(frame) and self._socket.flush():
                return self._end_frame(0)
        self.hang_up()
        raise LinkError(f"{self.peer} has hung up, or stopped reading long ago")

    async def send(self, message: Message, payload: Buffer = b"") -> None:
        head = self._begin_frame(message, len(payload))
        try:
            if len(payload) <= _SMALL_BYTES:
                await self._write(head + payload)
            else:
                # The kernel would take it all at once, and uploads would pile up on a thin link.
                self._socket.tuning.limit_backlog(
                    min(_BACKLOG_BYTES, max(PUMPED_BYTES, len(payload) // 4))
                )
                await self._write(head + payload[:_SHIFT_BYTES])
                await self._write(memoryview(payload)[_SHIFT_BYTES:])
        except OSError as error:
            raise LinkError(str(error)) from None
        self._end_frame(len(payload))

    async def receive(self, expected: type[M]) -> M:
        message = await self.receive_any()
        if not isinstance(message, expected):
            raise LinkError(f"{self.peer} sent {type(message).__name__}, not {expected.__name__}")
        return message

    async def receive_any(self) -> Message:
        if self._unread_bytes:
            raise LinkError(f"{self.peer} sent an unexpected payload")
        try:
            while not (self._is_in_frame() and self._is_head_whole()):
                if not (self._inbox and self._take_in()):
                    await self._until_readable()
            _, body_bytes, payload_bytes = _HEAD.unpack_from(self._inbox)
            if body_bytes > self.most_message_bytes or payload_bytes > MAX_PAYLOAD_BYTES:
                raise LinkError(f"{self.peer} sent an oversized frame")
            self._carried_bytes += _HEAD.size + body_bytes + payload_bytes
            message: Message = _decode(await self._read_body(body_bytes, payload_bytes))
        except _BROKEN as error:
            raise LinkError(str(error)) from None
        if isinstance(message, Failure):
            raise DeclinedError(message.reason)
        return message

    async def receive_payload(
        self, size: int | None = None, into: memoryview | None = None
    ) -> memoryview:
        if size is not None and size != self._unread_bytes:
            raise LinkError(f"{self.peer} sent {self._unread_bytes} bytes, not {size}")
        payload = into or aligned_buffer(self._unread_bytes)
        try:
            if len(payload) >= PUMPED_BYTES:
                self._socket.tuning.open_window()
            await self._read_into(payload)
        except OSError as error:
            raise LinkError(str(error)) from None
        self.payload_bytes_received += len(payload)
        return payload

    # Sending

    def _begin_frame(self, message: Message, payload_bytes: int) -> bytes:
        if self._mid_send:
            raise LinkError("an earlier frame was cut short")
        if self._carried_bytes >= 2 * WORN_BYTES:
            raise LinkError(
                f"the connection to {self.peer} has reached the usage limit of its TLS keys"
            )
        body = encode(message)
        self._carried_bytes += _HEAD.size + len(body) + payload_bytes
        self._mid_send = True
        if not self._is_opened:
            self._is_opened, self._heard_s = True, self._loop.time()
        return _HEAD.pack(_FRAME, len(body), payload_bytes) + body

    def _end_frame(self, payload_bytes: int) -> None:
        self.payload_bytes_sent += payload_bytes
        self._mid_send, self._spoke_s = False, self._loop.time()

    async def _write(self, data: Buffer) -> None:
        left = memoryview(data)
        while True:
            if is_pumped := len(data) >= (2 << 20 if knob('unpumped') else PUMPED_BYTES) and len(left) > 0:
                count = await self._socket.pump("pump_out", left)
            else:
                count = self._socket.write(left)
            if not (left := left[count:]) and self._socket.flush():
                return
            if self._is_in_frame():
                self._wake_reader()
                if len(data) > _SMALL_BYTES:
                    await self.receive(Failure)  # nothing else may interrupt, and that raises
            if not (is_pumped and count):
                await self._until_writable()

    async def _until_writable(self) -> None:
        left_s = min(self._patience_left_s(), KEEPALIVE_S)  # to see to what has come meanwhile
        writable, descriptor = self._loop.create_future(), self._socket.fileno()
        timer = self._loop.call_later(left_s, _wake, writable)
        self._loop.add_writer(descriptor, _wake, writable)
        try:
            await writable
        finally:
            timer.cancel()
            self._loop.remove_writer(descriptor)

    def _keepalive(self) -> None:
        self._keepalive_timer = None
        if not self._is_conversing:
            return
        if self._loop.time() - self._spoke_s > KEEPALIVE_S / (8 if knob('grid') else 2):
            self._spoke_s = self._loop.time()
            if not self._mid_send and not self._is_deaf():
                self._send_keepalive()
        self._keepalive_timer = self._loop.call_at((self._loop.time() // KEEPALIVE_S + 1) * KEEPALIVE_S + .001 if knob('grid') else self._spoke_s + KEEPALIVE_S, self._keepalive)

    def _send_keepalive(self) -> None:
        with contextlib.suppress(OSError):
            self._is_keepalive_due = not self._socket.write(_KEEPALIVE)

    def _is_deaf(self) -> bool:
        """Whether nothing reaches us any more. We then fall silent, so that the peer gives up.

        Otherwise a link that works only one way would keep it waiting for ever.
        """
        deaf_s = timing().deaf_s
        return self._loop.time() - self._heard_s > deaf_s and self.silent_s() > deaf_s

    # Receiving

    def _is_in_frame(self) -> bool:
        """Reads what has arrived up to the next frame, and returns whether one has begun."""
        if self._unread_bytes:
            return True
        self._skip_keepalives()
        if not self._inbox and self._take_in():
            self._skip_keepalives()
        if self._inbox and self._inbox[0] != _FRAME:
            raise LinkError(f"{self.peer} sent an invalid frame")
        return bool(self._inbox)

    def _is_head_whole(self) -> bool:
        return len(self._inbox) >= _HEAD.size

    def _skip_keepalives(self) -> None:
        rest = self._inbox.lstrip(_KEEPALIVE)
        if len(self._inbox) - len(rest) >= _MOST_KEEPALIVES:
            raise LinkError(f"{self.peer} sends nothing but keepalives")
        self._inbox = rest

    def _take_in(self) -> bool:
        if count := self._socket.read_into(self._scratch):
            self._inbox += self._scratch[:count]
            self._heard_s = self._loop.time()
        return count > 0

    async def _read_body(self, body_bytes: int, payload_bytes: int) -> Buffer:
        inbox, end = self._inbox, _HEAD.size + body_bytes
        if len(inbox) >= end:
            self._inbox, self._unread_bytes = inbox[end:], payload_bytes
            return inbox[_HEAD.size : end]
        self._inbox, self._unread_bytes = inbox[_HEAD.size :], body_bytes + payload_bytes
        body = memoryview(bytearray(body_bytes))
        await self._read_into(body)
        return body

    async def _read_into(self, buffer: memoryview) -> None:
        done = min(len(self._inbox), len(buffer))
        buffer[:done], self._inbox = self._inbox[:done], self._inbox[done:]
        while left := buffer[done:]:
            if len(buffer) >= (2 << 20 if knob('unpumped') == 2 else PUMPED_BYTES):
                self._unwatch()
                count = await self._socket.pump("pump_in", left)
                if self._is_keepalive_due and not self._mid_send:
                    self._send_keepalive()
            else:
                count = self._socket.read_into(left)
            if count:
                done, self._heard_s = done + count, self._loop.time()
            if count < min(len(left), _SMALL_BYTES):  # others have their turn while it drips
                await self._until_readable()
        self._unread_bytes -= len(buffer)

    def _until_readable(self) -> asyncio.Future[None]:
        left_s = self._patience_left_s()
        if not self._silence_timer:
            self._silence_timer = self._loop.call_later(left_s, self._on_silence)
        if not self._is_watched:
            self._loop.add_reader(self._socket.fileno(), self._on_readable)
            self._is_watched = True
        self._reader = self._loop.create_future()
        return self._reader

    def _patience_left_s(self) -> float:
        """Silence is judged just after a fruitless attempt to read.

        A node that was itself paused thus reads what came meanwhile before it blames the peer.
        """
        left_s = self._heard_s + self.patience_s + self._queue_s - self._loop.time()
        if left_s <= 0:
            raise LinkError(f"{self.peer or 'the peer'} has been silent for {self.patience_s} s")
        return left_s

    def _on_readable(self) -> None:
        """What cannot be read here is left to a task, which also meets any failure again."""
        if self.peer and not (self._inbox or self._unread_bytes or self._socket.is_pumping):
            try:
                if self._is_in_frame():
                    self._wake_reader()
                return
            except (LinkError, OSError):
                pass
        self._unwatch()
        self._wake_reader()

    def _on_silence(self) -> None:
        self._silence_timer = None
        self._wake_reader()

    def _wake_reader(self) -> None:
        if self._reader:
            _wake(self._reader)

    def _unwatch(self) -> None:
        if self._is_watched:
            self._is_watched = False
            self._loop.remove_reader(self._socket.fileno())


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
