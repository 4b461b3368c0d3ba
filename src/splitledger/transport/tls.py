"""TLS 1.3 on a non-blocking socket, fast enough for 16 MiB a step.

TLS cuts a payload into records of 16 KiB, and `ssl` makes three system calls for each. Here OpenSSL
reads and writes memory instead, and the socket is fed a *chunk* of records at a time, small enough
to stay in the processor's cache. The OpenSSL is the one that comes with `cryptography`, whose AES
is twice as fast as that of older systems. journal/transport.md has the measurements.

No call blocks. One that can do nothing yet says so, and all failures are `OSError`s. The bulk of a
large payload goes through `pump.py`.
"""

import contextlib
import socket
import threading
from typing import Any

from OpenSSL import SSL, crypto

from splitledger.concurrency import to_the_end
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.protocol.models import Buffer
from splitledger.protocol.release import RELEASE
from splitledger.transport import openssl, pump
from splitledger.transport.openssl import Cipher, TlsError
from splitledger.transport.pump import Direction

CHUNK_BYTES = 1 << 18
_RECORD_BYTES = 1 << 14


class Tls:
    """Turns plain connections into secure ones, on the side that dials or on the other."""

    def __init__(self, credentials: Credentials, is_server: bool) -> None:
        openssl.check_libraries()
        self._is_server = is_server
        self._credentials = credentials
        self._context = self._load()

    def _load(self) -> SSL.Context:
        credentials, context = self._credentials, SSL.Context(SSL.TLS_METHOD)
        stamp = credentials.stamp()
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384")
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        # No session is resumed, so every connection shows a certificate that is valid now.
        context.set_options(SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        openssl.write_whole_chunks(context)
        # Releases are compared within the handshake, which costs no round trip.
        if self._is_server:
            context.set_alpn_select_callback(_choose_release)
        else:
            context.set_alpn_protos([RELEASE.encode()])
        try:
            credentials.key.read_bytes()  # OpenSSL does not tell a passing failure from a bad file
            context.use_certificate_chain_file(credentials.certificate)
            context.use_privatekey_file(credentials.key)
            context.check_privatekey()
            context.load_verify_locations(credentials.core_authority)
            if self._is_server:
                context.load_verify_locations(credentials.edge_authority)
        except (OSError, SSL.Error, crypto.Error) as error:
            raise BadInputError(
                f"{credentials.folder}: cannot load the credentials ({_reason(error)}). "
                "Restore that folder."
            ) from None
        self._stamp = stamp
        return context

    def secure(self, plain: socket.socket) -> "TlsSocket":
        """With the certificate that is installed now, so a renewal needs no restart."""
        if self._credentials.stamp() != self._stamp:
            with contextlib.suppress(BadInputError):  # half installed: the next one tries again
                self._context = self._load()
        connection = SSL.Connection(self._context, plain)
        (connection.set_accept_state if self._is_server else connection.set_connect_state)()
        return TlsSocket(plain, connection)


class TlsSocket:
    """A socket and its cipher. The event loop drives it, except while a pump has it."""

    def __init__(self, plain: socket.socket, connection: SSL.Connection) -> None:
        self._plain = plain
        self._connection = connection
        self._cipher = Cipher(connection)
        self._unsent: Buffer = b""  # records that the socket has not taken yet
        self._is_pumping = False  # the connection is then another thread's, and takes no call
        self._pump_lock = threading.Lock()
        self._has_grown = False  # the cipher's buffers have held a chunk: see `shrink`

    def fileno(self) -> int:
        return self._plain.fileno()

    def hang_up(self) -> None:
        """Whoever is using the connection, at either end, finds that it has ended."""
        with contextlib.suppress(OSError):
            self._plain.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if self._is_pumping:
            self.hang_up()
        with self._pump_lock:  # or the pump could go on with the next socket to get this number
            self._plain.close()

    @property
    def peer_release(self) -> str | None:
        """After the handshake. The side that dials can tell only whether it is the same."""
        named = self._connection.get_alpn_proto_negotiated() or self._connection.get_app_data()
        return repr(named)[2:-1] if named else None

    def shake_hands(self) -> Certificate | None:
        """Goes as far as it can without waiting. Once done, returns the peer's certificate."""
        while True:
            try:
                self._connection.do_handshake()
                peer = self._connection.get_peer_certificate(as_cryptography=True)
                assert peer is not None
                return Certificate(peer)
            except SSL.WantReadError:
                pass
            except SSL.Error as error:
                flaw = self._cipher.certificate_flaw()
                raise TlsError(f"{_reason(error)}: {flaw}" if flaw else _reason(error)) from None
            finally:
                with contextlib.suppress(OSError):  # an alert tells the peer why it was rejected
                    self.flush()
            if not self._fill(_RECORD_BYTES):
                return None

    def read_into(self, buffer: memoryview) -> int:
        """Reads what has come, but of the socket no more than a chunk. Returns how much."""
        if self._is_pumping:
            return 0
        done = self._cipher.decrypt_into(buffer)
        if done < len(buffer) and self._fill(len(buffer) - done):
            done += self._cipher.decrypt_into(buffer[done:])
        return done

    def write(self, data: memoryview) -> int:
        """Takes a chunk at most, and none until the one before has left. Returns how much."""
        if self._is_pumping or not self.flush():
            return 0
        count = self._cipher.encrypt(data[:CHUNK_BYTES])
        self._has_grown |= count > 2 * _RECORD_BYTES
        self.flush()
        return count

    async def pump(self, direction: Direction, buffer: memoryview) -> int:
        """Like `read_into` or `write`, on a thread. Returns 0 if too little is left for that."""
        if not pump.library or len(buffer) < pump.FEWEST_BYTES or not self.flush():
            return 0
        self._is_pumping = self._has_grown = True
        try:
            return await to_the_end(pump.threads.submit(self._pump, direction, buffer))
        finally:
            self._is_pumping = False

    def limit_backlog(self, size_bytes: int) -> None:
        """The kernel is to take no more than this beyond what it has put on the wire."""
        self._plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, size_bytes)

    def flush(self) -> bool:
        """Returns whether the socket has taken all that was written."""
        with contextlib.suppress(BlockingIOError):
            while unsent := self._unsent or self._cipher.take_outgoing():
                self._unsent = unsent  # in case `send` would block
                self._unsent = unsent[self._plain.send(unsent) :] or b""
        return not self._unsent

    def shrink(self) -> None:
        """Lets go of the room that a payload's chunks took. Most connections are idle."""
        if self._has_grown:
            self._has_grown = False
            self._cipher.shrink()

    def _pump(self, direction: Direction, buffer: memoryview) -> int:
        with self._pump_lock:
            return pump.run(direction, self._cipher, self._plain.fileno(), buffer)

    def _fill(self, wanted_bytes: int) -> bool:
        """Passes records from the socket to the cipher. Returns whether there were any."""
        try:
            records = self._plain.recv(min(wanted_bytes + _RECORD_BYTES, CHUNK_BYTES))
        except BlockingIOError:
            return False
        if not records:
            raise ConnectionError("the peer hung up")
        self._cipher.add_incoming(records)
        self._has_grown |= len(records) > 2 * _RECORD_BYTES
        return True


def _choose_release(connection: SSL.Connection, offered: list[bytes]) -> Any:
    connection.set_app_data(offered[0] if offered else None)
    return RELEASE.encode() if RELEASE.encode() in offered else SSL.NO_OVERLAPPING_PROTOCOLS


def _reason(error: Exception) -> str:
    """OpenSSL's own words, such as "certificate verify failed"."""
    if isinstance(error, OSError) and error.strerror:
        return error.strerror
    stack = error.args[0] if error.args and isinstance(error.args[0], list) else []
    return str(stack[0][-1]) if stack else "the peer hung up"
