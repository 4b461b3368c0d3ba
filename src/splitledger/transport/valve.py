"""Holds all of a hospital's connections together to its `limits.mbit_s`, in both directions.

While there is a limit, TLS is given one end of a pair of sockets in place of the connection. The
valve moves the encrypted bytes between the other end and the connection, so it meets every kind of
message, and nothing above it need know. journal/own-limits.md has the figures.

- Bytes move in *turns*, which are booked in the `Allowance`. A turn also pays for the headers of
  the packets that the kernel has counted in both directions, and for what it has sent again.
- A turn has room for a whole TLS record, so the peer hears something with each. A short message
  goes ahead of the turns that wait, so no keepalive, vote or outcome queues behind a payload.
- Inwards, a sender can fill only the kernel's buffer, which opens again as fast as the valve reads.
  That *window* is just wide enough for the limit on this path. What the windows let come ahead of
  its turn is taken off the speed, so that the limit holds over any `HOLDS_OVER_S`.

A new speed applies to the next turn. A connection's window is fixed, so one that was made for
another is not used again. Those that were made with no limit have no valve, and are hung up.
"""

import asyncio
import collections
import contextlib
import fcntl
import math
import socket
import struct
import sys
import termios
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.limits import Limits
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import both
from splitledger.transport.allowance import CREDIT_S, Allowance, Way
from splitledger.transport.routes import until_readable

HOLDS_OVER_S = 5.0
TURN_S = 0.01
_RECORD_BYTES = (1 << 14) + 22
_LARGEST_TURN_BYTES, _LARGEST_WINDOW_BYTES = 1 << 20, 1 << 26
_SHORT_BYTES = 1 << 10
_SHORT_TURNS_AHEAD = 3
_WINDOWS_AT_ONCE = 4  # that may be filled together, as each step in flight has one
_HEADER_BYTES = 38 + 20 + 32  # Ethernet with its preamble and gap, IP, and TCP with timestamps
_SEGMENT_BYTES = 1460  # also within one machine, where a segment could outgrow the window
_TCP_NOTSENT_LOWAT = 25  # from <linux/tcp.h>, as not every Python names it
_COUNTERS = struct.Struct("136xII4xI56xQ")  # segs_out, segs_in, min_rtt and bytes_retrans


@dataclass(eq=False)
class _Connection:
    outer: socket.socket
    inner: socket.socket
    paid: tuple[int, int, int] = 0, 0, 0  # packets out, packets in, and bytes that were sent again
    task: asyncio.Task[None] = field(init=False)

    def unpaid_bytes(self) -> dict[Way, int]:
        """Returns what the wire has carried since the last call, beyond the stream itself."""
        out, come, _, again = _counters_of(self.outer)
        before, self.paid = self.paid, (out, come, again)
        out, come, again = ((new - old) % 2**32 for new, old in zip(self.paid, before, strict=True))
        return {Way.UP: out * _HEADER_BYTES + again, Way.DOWN: come * _HEADER_BYTES}


class Valve:
    def __init__(self, limits: Callable[[], Limits], allowance: Allowance) -> None:
        self._limits, self._allowance = limits, allowance
        self._bytes_s = math.inf
        self._round_trips_s: dict[object, float] = {}  # the shortest of each peer's address
        self._windows_bytes = weakref.WeakKeyDictionary[socket.socket, int]()  # or 0 for no valve
        self._connections: set[_Connection] = set()
        self._lines = collections.defaultdict[Way, asyncio.Lock](asyncio.Lock)

    @property
    def is_limited(self) -> bool:
        return self._bytes_s < math.inf

    def look(self) -> None:
        """Takes up an edit of the node file."""
        before, self._bytes_s = self._bytes_s, (self._limits().mbit_s or math.inf) * 1e6 / 8
        if self._bytes_s < before == math.inf:
            for plain in [each for each, window in self._windows_bytes.items() if not window]:
                with contextlib.suppress(OSError):
                    plain.shutdown(socket.SHUT_RDWR)

    def prepare(self, plain: socket.socket) -> None:
        """Call this before the socket connects, as TCP offers its first window then."""
        self.look()
        self._windows_bytes[plain] = window_bytes = self._window_bytes
        if window_bytes:
            # Linux doubles the size for its own bookkeeping, which needs only a part of that.
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window_bytes * 3 // 4)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT_BYTES)
            # Otherwise a path that has stalled would be given all that has piled up at once.
            plain.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, self._turn_bytes)

    def fitted_to(self, plain: socket.socket) -> socket.socket:
        """Returns the socket to use for this connection. Closing that closes both."""
        if not self._windows_bytes.get(plain):
            return plain
        try:
            peer, trip_s = plain.getpeername(), min(_counters_of(plain)[2] / 1e6, 1.0)
            own, inner = socket.socketpair()
        except OSError as error:
            plain.close()
            raise LinkError(f"cannot open a connection: {error.strerror}") from None
        self._round_trips_s[peer] = min(trip_s, self._round_trips_s.get(peer, trip_s))
        self._windows_bytes[own] = self._windows_bytes[plain]
        for each in own, inner:
            each.setblocking(False)
        # The pair is a queue too, and a payload must not seem to have left while it lies there.
        own.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * self._turn_bytes)
        self._begin(_Connection(plain, inner))
        return own

    def suits(self, fitted: socket.socket) -> bool:
        """Says whether a connection's window is near enough to that of a new one."""
        has_bytes, wanted_bytes = self._windows_bytes.get(fitted, 0), self._window_bytes
        return 0.8 * wanted_bytes <= has_bytes <= 1.25 * wanted_bytes

    @property
    def _turn_bytes(self) -> int:
        return int(min(max(self._bytes_s * TURN_S, _RECORD_BYTES), _LARGEST_TURN_BYTES))

    @property
    def _window_bytes(self) -> int:
        if not self.is_limited:
            return 0
        on_the_path = self._bytes_s * max(self._round_trips_s.values(), default=0.0)
        return int(min(on_the_path + self._turn_bytes, _LARGEST_WINDOW_BYTES))

    def _booked_bytes_s(self, way: Way) -> float:
        """Returns the limit, less all that may get ahead of its time."""
        ahead_bytes = (1 + _SHORT_TURNS_AHEAD) * self._turn_bytes
        ahead_bytes += _WINDOWS_AT_ONCE * self._window_bytes if way is Way.DOWN else 0
        return self._bytes_s / (1 + (CREDIT_S + ahead_bytes / self._bytes_s) / HOLDS_OVER_S)

    def _begin(self, connection: _Connection) -> None:
        async def keep() -> None:
            with contextlib.suppress(OSError, _EndedError):
                await both(self._carry_up(connection), self._carry_down(connection))

        def close(_: object) -> None:  # even if the task is cancelled before it has begun
            self._connections.remove(connection)
            connection.outer.close()
            connection.inner.close()

        self._connections.add(connection)
        connection.task = asyncio.create_task(keep())
        connection.task.add_done_callback(close)

    async def _carry_up(self, connection: _Connection) -> None:
        """If the peer has hung up, the node must still read why, so only its own end ends it."""
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            await self._carry(connection, Way.UP, connection.inner, connection.outer)
            raise _EndedError
        connection.inner.shutdown(socket.SHUT_RD)

    async def _carry_down(self, connection: _Connection) -> None:
        await self._carry(connection, Way.DOWN, connection.outer, connection.inner)
        raise _EndedError

    async def _carry(
        self, connection: _Connection, way: Way, source: socket.socket, sink: socket.socket
    ) -> None:
        """Until the source ends. It reads only once it has paid, as reading opens the window."""
        loop = asyncio.get_running_loop()
        while size_bytes := await _until_waiting(source):
            if size_bytes <= _SHORT_BYTES:
                ahead_s = _SHORT_TURNS_AHEAD * self._turn_bytes / self._bytes_s
                await asyncio.sleep(self._pay(connection, way, size_bytes) - ahead_s)
            else:
                # One booking at a time, so that none lies far ahead when the speed changes.
                async with self._lines[way]:
                    size_bytes = min(_waiting_bytes(source), self._turn_bytes)
                    await asyncio.sleep(self._pay(connection, way, size_bytes))
            await loop.sock_sendall(sink, source.recv(size_bytes))

    def _pay(self, connection: _Connection, way: Way, size_bytes: int) -> float:
        """Returns how long it must wait."""
        self.look()
        owed = connection.unpaid_bytes()
        owed[way] += size_bytes
        return self._allowance.book({to: owed[to] / self._booked_bytes_s(to) for to in Way})[way]


class _EndedError(Exception):
    """One direction of a connection has ended, and with it the other."""


def _counters_of(plain: socket.socket) -> tuple[int, int, int, int]:
    facts = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _COUNTERS.size)
    return _COUNTERS.unpack(facts.ljust(_COUNTERS.size, b"\0"))


async def _until_waiting(source: socket.socket) -> int:
    """Returns how much can be read, which is 0 only at the end."""
    while True:
        with contextlib.suppress(BlockingIOError):
            return _waiting_bytes(source) if source.recv(1, socket.MSG_PEEK) else 0
        await until_readable(source)


def _waiting_bytes(source: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(source, termios.FIONREAD, bytes(4)), sys.byteorder)
