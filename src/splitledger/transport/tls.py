"""Mutual TLS 1.3 on a non-blocking socket, fast enough for 16 MiB a step.

The event loop moves what is small, and no call of its blocks: one that can do nothing yet says so.
A large payload goes to a *pump*, a thread that has the connection to itself for a turn, so that a
node can use many cores. All failures are `OSError`s.
"""

import contextlib
import socket
import threading
from typing import Literal

from splitledger.knobs import knob
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, copied_to_memory
from splitledger.protocol.models import Buffer
from splitledger.protocol.release import WIRE_LABEL
from splitledger.threads import Threads
from splitledger.transport.session import Session, Sessions, sessions_with
from splitledger.transport.tuning import Tuning

PUMPED_BYTES = 3 << 17  # less is not worth waking a thread for
_TURN_MS = 100  # then the event loop has the connection back, to send a keepalive or to give up
# A pump on a thin link mostly sleeps, so there is one for each payload that a budget is likely to
# admit, however few the cores. They are started as they are needed.
PUMPS = Threads(256, "pumps")

Direction = Literal["pump_in", "pump_out"]


class Tls:
    """Turns plain connections into secure ones, on the side that dials or on the other."""

    def __init__(self, credentials: Credentials, is_server: bool, label: str = WIRE_LABEL) -> None:
        """Both ends name their `label` in the handshake: see `protocol/release.py`."""
        self._is_server, self._label = is_server, label
        self._credentials = credentials
        self._sessions = self._load()

    def _load(self) -> Sessions:
        own = self._credentials
        stamp = own.stamp()
        authorities = [own.core_authority, *([own.edge_authority] if self._is_server else [])]
        try:
            with copied_to_memory(own.certificate, own.key, *authorities) as copies:
                certificate, key, *trusted = copies
                loaded = sessions_with(certificate, key, trusted, self._is_server, self._label)
        except OSError as error:
            raise BadInputError(
                f"{own.folder}: cannot load the credentials ({error.strerror or error}). "
                "Restore that folder."
            ) from None
        self._stamp = stamp
        return loaded

    def secure(self, plain: socket.socket) -> "TlsSocket":
        """With the certificate that is installed now, so a renewal needs no restart."""
        if self._credentials.stamp() != self._stamp:
            with contextlib.suppress(BadInputError):  # half installed: the next one tries again
                self._sessions = self._load()
        return TlsSocket(plain, self._sessions(plain))


import ctypes, os
_cpu = ctypes.PyDLL(None).sched_getcpu


class TlsSocket:
    _paced = _window = 0
    arriving = None
    """A socket and its session. The event loop drives it, except while a pump has it."""

    def __init__(self, plain: socket.socket, session: Session) -> None:
        self.is_pumping = False  # the connection is then another thread's, and takes no call
        self.tuning = Tuning(plain)
        self._plain = plain
        self._session = session
        self._pump_lock = threading.Lock()

    def fileno(self) -> int:
        return self._plain.fileno()

    def hang_up(self) -> None:
        """Whoever is using the connection, at either end, finds that it has ended."""
        with contextlib.suppress(OSError):
            self._plain.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if self.is_pumping:
            self.hang_up()
        with self._pump_lock:  # or the pump could go on with the next socket to get this number
            self._session.forget_socket()
            self._plain.close()

    @property
    def peer_release(self) -> str | None:
        """After the handshake. The side that dials can tell only whether it is the same."""
        return repr(self._session.peer_release())[2:-1] or None

    def shake_hands(self) -> Certificate | None:
        """Goes as far as it can without waiting. Once done, returns the peer's certificate."""
        shown = self._session.shake_hands()
        return Certificate.from_der(shown) if shown else None

    def read_into(self, buffer: memoryview) -> int:
        """Returns how much came. If the buffer is not full, any more is still in the socket."""
        return 0 if self.is_pumping else self._session.read_into(buffer, 0)

    def write(self, data: Buffer) -> int:
        """Takes a chunk whenever the one before has left. Returns how much it took."""
        return 0 if self.is_pumping else self._session.write(data, 0)

    def flush(self) -> bool:
        """Returns whether the socket has taken all that was written."""
        return not self.is_pumping and self._session.flush()

    def lend(self, lock: threading.Lock) -> Session:
        """Gives its session for good to whoever has this lock."""
        self.is_pumping, self._pump_lock = True, lock
        return self._session

    async def pump(self, direction: Direction, buffer: memoryview) -> int:
        """Like `read_into` or `write`, on a thread that waits for the socket for one turn."""
        if self.is_pumping:
            raise OSError("a large payload is on its way in the other direction")
        self.is_pumping = True
        try:
            return await PUMPS.run(self._pump, direction, buffer)
        finally:
            self.is_pumping = False

    def _pump(self, direction: Direction, buffer: memoryview) -> int:
        with self._pump_lock:
            plain, big = self._plain, len(buffer) > 2 << 20
            if knob("paced") and not self._paced:
                self._paced = True
                plain.setsockopt(socket.SOL_SOCKET, 47, 0x7FFFFFFF.to_bytes(8, "big")[::-1][:4] + b"\x10\0\0\0")
            if direction == "pump_out":
                if big and knob("follow"):
                    os.sched_setaffinity(0, {_cpu()})
                try:
                    return self._session.write(buffer, _TURN_MS)
                finally:
                    if big and knob("follow"):
                        os.sched_setaffinity(0, os.sched_getaffinity(os.getpid()))
            if (window := knob("window")) or self._window:
                self._window = window
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window << 17 or 30 << 20)
            if not big:
                return self._session.read_into(buffer, _TURN_MS)
            done, follows, lowat, turn = 0, knob("follow"), knob("lowat"), _TURN_MS + knob("streaming")
            try:
                if follows:
                    done = self._session.read_into(buffer[: 1 << 14], _TURN_MS)
                    os.sched_setaffinity(0, {plain.getsockopt(socket.SOL_SOCKET, 49)})
                tail = len(buffer) - (1 << 19)
                if lowat:
                    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1 << 18)
                while done < tail:
                    end = min(tail, done + (2 << 20)) if self.arriving else tail
                    done += self._session.read_into(buffer[done:end], turn)
                    if done < end:
                        return done
                    if self.arriving:
                        self.arriving(len(buffer) - done)
                if lowat:
                    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, lowat := 1)
                return done + self._session.read_into(buffer[done:], turn)
            finally:
                if lowat:
                    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
                if follows:
                    os.sched_setaffinity(0, os.sched_getaffinity(os.getpid()))
