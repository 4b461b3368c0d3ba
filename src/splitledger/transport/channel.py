"""One TLS connection, carrying one conversation at a time.

A frame is a marker byte, two lengths, a MessagePack message, and a payload of raw bytes. Between
frames each end sends single zero bytes, *keepalives*, so that a peer that is busy can be told from
one that is gone. Payloads go between TLS and the tensor's own memory without a copy, which is why
this drives a non-blocking socket itself instead of using asyncio's streams.
"""

import asyncio
import contextlib
import struct
from collections.abc import Iterator

import msgspec
import numpy

from splitledger.concurrency import now_s
from splitledger.config.timing import KEEPALIVE_S, timing
from splitledger.identity.certificates import Certificate
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Failure, Message
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import DeclinedError, LinkError, M
from splitledger.transport.tls import TlsSocket

MAX_MESSAGE_BYTES = 1 << 20
MAX_PAYLOAD_BYTES = 1 << 31
_KEEPALIVE, _FRAME = b"\0", b"\1"
_LENGTHS = struct.Struct("!II")
_BURST_BYTES = 1 << 20  # after this much, other conversations get their turn
_SMALL_BYTES = 1 << 15  # a payload this small is sent in one write with its message
_BACKLOG_BYTES = 1 << 19
_decode = msgspec.msgpack.Decoder(Message).decode


class TlsChannel:
    """`protocol.ports.Channel`. It gives up on a peer that has been silent for `patience_s`."""

    def __init__(self, connection: TlsSocket, patience_s: float) -> None:
        self.peer = ""  # its name, once the handshake is over
        self.patience_s = patience_s
        self.most_message_bytes = MAX_MESSAGE_BYTES
        self.payload_bytes_sent = 0
        self.payload_bytes_received = 0
        self._socket = connection
        self._loop = asyncio.get_running_loop()
        self._heard_s = now_s()
        self._payload_left = 0
        self._in_frame = False  # the peer's marker has been read, but not all of its frame
        self._mid_send = False  # anything else sent now would land inside a frame
        # A keepalive could not be sent, as a pump had the connection.
        self._is_keepalive_due = False
        self._moved: asyncio.Future[None] | None = None
        self._keepalive_timer: asyncio.TimerHandle | None = None

    @property
    def peer_release(self) -> str | None:
        return self._socket.peer_release

    async def shake_hands(self) -> Certificate:
        with _as_link_error():
            while not (certificate := self._socket.shake_hands()):
                await self._wait(write=False)
        self.peer, self._heard_s = certificate.name, now_s()
        return certificate

    @contextlib.contextmanager
    def conversation(self) -> Iterator[None]:
        """Keepalives are sent, and payload bytes counted, for as long as this block lasts."""
        self._heard_s = now_s()
        self.payload_bytes_sent = self.payload_bytes_received = 0
        self._keepalive_timer = self._loop.call_later(KEEPALIVE_S, self._keepalive)
        try:
            yield
        finally:
            self._keepalive_timer.cancel()

    def is_idle(self) -> bool:
        """Still open, and between frames in both directions."""
        try:
            self._skip_keepalives()
        except (LinkError, OSError):
            return False
        return not self._in_frame and not self._mid_send

    def close(self) -> None:
        self._socket.close()

    def hang_up(self) -> None:
        self._socket.hang_up()

    def silent_s(self) -> float:
        with contextlib.suppress(LinkError, OSError):
            self._skip_keepalives()
        if self._in_frame and not self._payload_left:
            self._wake()  # TLS may hold the whole frame now, and the socket nothing to wake for
            return 0.0  # it has spoken, and we are the ones to be slow
        return now_s() - self._heard_s

    async def send(self, message: Message, payload: Buffer = b"") -> None:
        if self._mid_send:
            raise LinkError("an earlier frame was cut short")
        body = encode(message)
        head = _FRAME + _LENGTHS.pack(len(body), len(payload)) + body
        self._mid_send = True
        with _as_link_error():
            if len(payload) <= _SMALL_BYTES:
                await self._write(head + payload)
            else:
                # The kernel would take it all at once, and uploads would pile up on a thin link.
                self._socket.limit_backlog(max(_BACKLOG_BYTES, len(payload) // 6))
                await self._write(head)
                await self._write(payload)
        self._socket.shrink()
        self.payload_bytes_sent += len(payload)
        self._mid_send = False

    def post(self, message: Message) -> None:
        body = encode(message)
        frame = memoryview(_FRAME + _LENGTHS.pack(len(body), 0) + body)
        with _as_link_error():
            while frame and not self._mid_send and (count := self._socket.write(frame)):
                frame = frame[count:]
            if not frame and self._socket.flush():
                return
        self._mid_send = True
        self.hang_up()
        raise LinkError(f"{self.peer} has long stopped reading")

    async def receive(self, expected: type[M]) -> M:
        message = await self.receive_any()
        if not isinstance(message, expected):
            raise LinkError(f"{self.peer} sent {type(message).__name__}, not {expected.__name__}")
        return message

    async def receive_any(self) -> Message:
        if self._payload_left:
            raise LinkError(f"{self.peer} sent a payload where none belongs")
        with _as_link_error():
            while not self._skip_keepalives():
                await self._wait(write=False)
            body_bytes, payload_bytes = _LENGTHS.unpack(await self._read(_LENGTHS.size))
            if body_bytes > self.most_message_bytes or payload_bytes > MAX_PAYLOAD_BYTES:
                raise LinkError(f"{self.peer} sent an oversized frame")
            message: Message = _decode(await self._read(body_bytes))
        self._payload_left, self._in_frame = payload_bytes, payload_bytes > 0
        if isinstance(message, Failure):
            raise DeclinedError(message.reason)
        return message

    async def receive_payload(self, size: int | None = None) -> memoryview:
        if size is not None and size != self._payload_left:
            raise LinkError(f"{self.peer} sent {self._payload_left} bytes, not {size}")
        payload = _aligned_buffer(self._payload_left)
        with _as_link_error():
            await self._read_into(payload)
        self._socket.shrink()
        self.payload_bytes_received += len(payload)
        self._payload_left, self._in_frame = 0, False
        return payload

    async def _read(self, size: int) -> memoryview:
        buffer = memoryview(bytearray(size))
        await self._read_into(buffer)
        return buffer

    async def _read_into(self, buffer: memoryview) -> None:
        done = 0
        while done < len(buffer):
            count = await self._socket.pump("pump_in", buffer[done:])
            if self._is_keepalive_due and not self._mid_send:
                self._send_keepalive()
            if not (count := count or self._socket.read_into(buffer[done:])):
                await self._wait(write=False)
                continue
            self._heard_s = now_s()
            done += count
            await _take_turns(done, count)

    async def _write(self, data: Buffer) -> None:
        view, done = memoryview(data), 0
        while done < len(view) or not self._socket.flush():
            if count := await self._socket.pump("pump_out", view[done:]):
                done += count
                if done < len(view) and self._skip_keepalives():
                    await self._raise_interruption()
            elif done < len(view) and (count := self._socket.write(view[done:])):
                done += count
                await _take_turns(done, count)
            elif self._skip_keepalives():
                await self._raise_interruption()
            else:
                await self._wait(write=True)

    async def _raise_interruption(self) -> None:
        """The peer spoke while we were sending. Only a `Failure` may, and receiving one raises."""
        await self.receive(Failure)

    def _skip_keepalives(self) -> bool:
        """Reads what has arrived up to the next frame, and returns whether one has begun."""
        byte = memoryview(bytearray(1))
        for _ in range(1024):  # a flood of keepalives must not hold the event loop
            if self._in_frame or not self._socket.read_into(byte):
                break
            if byte not in (_KEEPALIVE, _FRAME):
                raise LinkError(f"{self.peer} sent something that is no frame")
            self._heard_s, self._in_frame = now_s(), byte == _FRAME
        else:
            raise LinkError(f"{self.peer} sends nothing but keepalives")
        return self._in_frame

    async def _wait(self, write: bool) -> None:
        """Sleeps until the socket may have moved.

        Silence is judged on the way in, just after a fruitless attempt. A node that was itself
        paused thus reads what came meanwhile before it blames the peer.
        """
        left_s = self._heard_s + self.patience_s - now_s()
        if left_s <= 0:
            raise LinkError(f"{self.peer or 'the peer'} has been silent for {self.patience_s} s")
        self._moved = self._loop.create_future()
        descriptor = self._socket.fileno()
        timer = self._loop.call_later(min(left_s, KEEPALIVE_S) if write else left_s, self._wake)
        (self._loop.add_writer if write else self._loop.add_reader)(descriptor, self._wake)
        try:
            await self._moved
        finally:
            timer.cancel()
            (self._loop.remove_writer if write else self._loop.remove_reader)(descriptor)

    def _wake(self) -> None:
        if self._moved and not self._moved.done():
            self._moved.set_result(None)

    def _keepalive(self) -> None:
        self._keepalive_timer = self._loop.call_later(KEEPALIVE_S, self._keepalive)
        if not self._mid_send and not self._is_deaf():
            self._send_keepalive()

    def _send_keepalive(self) -> None:
        with contextlib.suppress(OSError):
            self._is_keepalive_due = not self._socket.write(memoryview(_KEEPALIVE))

    def _is_deaf(self) -> bool:
        """Whether nothing reaches us any more. We then fall silent, so that the peer gives up.

        Otherwise a link that works only one way would keep it waiting for ever.
        """
        return now_s() - self._heard_s > timing().deaf_s and self.silent_s() > timing().deaf_s


async def _take_turns(done_bytes: int, last_bytes: int) -> None:
    """Yields to the event loop each time that another burst is done."""
    if done_bytes % _BURST_BYTES < last_bytes:
        await asyncio.sleep(0)


@contextlib.contextmanager
def _as_link_error() -> Iterator[None]:
    try:
        yield
    except (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise LinkError(str(error)) from None


def _aligned_buffer(size: int) -> memoryview:
    """Not zeroed, and aligned as PyTorch aligns its own, so that it can be a tensor as it is."""
    block = numpy.empty(size + 64, numpy.uint8)
    start = -block.ctypes.data % 64
    return block[start : start + size].data
