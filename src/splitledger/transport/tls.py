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
from collections.abc import Iterator
from typing import Any

from OpenSSL import SSL, crypto
from OpenSSL._util import ffi, lib  # its own `recv_into` and `bio_read` each copy once more

from splitledger.concurrency import to_the_end
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.protocol.models import Buffer
from splitledger.protocol.release import RELEASE
from splitledger.transport import pump
from splitledger.transport.pump import Direction

CHUNK_BYTES = 1 << 18
_RECORD_BYTES = 1 << 14
_allocate = ffi.new_allocator(should_clear_after_alloc=False)


class TlsError(OSError):
    """The peer's certificate or ours was rejected, or what came is not TLS."""


class Tls:
    """Turns plain connections into secure ones, on the side that dials or on the other."""

    def __init__(self, credentials: Credentials, is_server: bool) -> None:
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
        context.clear_mode(lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
        # Releases are compared within the handshake, which costs no round trip.
        if self._is_server:
            context.set_alpn_select_callback(_choose_release)
        else:
            context.set_alpn_protos([RELEASE.encode()])
        try:
            context.use_certificate_chain_file(credentials.certificate)
            context.use_privatekey_file(credentials.key)
            context.check_privatekey()
            context.load_verify_locations(credentials.core_authority)
            if self._is_server:
                context.load_verify_locations(credentials.edge_authority)
        except (SSL.Error, crypto.Error) as error:
            raise BadInputError(
                f"{credentials.folder}: cannot load the credentials ({_reason(error)}). "
                "Restore that folder."
            ) from None
        self._stamp = stamp
        return context

    def secure(self, plain: socket.socket) -> "TlsSocket":
        if self._credentials.stamp() != self._stamp:
            with contextlib.suppress(BadInputError):  # half installed: the next one tries again
                self._context = self._load()
        connection = SSL.Connection(self._context, plain)
        (connection.set_accept_state if self._is_server else connection.set_connect_state)()
        return TlsSocket(plain, connection)


class TlsSocket:
    def __init__(self, plain: socket.socket, connection: SSL.Connection) -> None:
        self._plain = plain
        self._connection = connection
        self._ssl = connection._ssl
        self._unsent: Buffer = b""  # records that the socket has not taken yet
        self._is_pumping = False  # the connection is then another thread's, and takes no call
        self._pump_lock = threading.Lock()
        self._attach_buffers()

    def fileno(self) -> int:
        return self._plain.fileno()

    def close(self) -> None:
        if self._is_pumping:
            with contextlib.suppress(OSError):
                self._plain.shutdown(socket.SHUT_RDWR)
        with self._pump_lock:  # or the pump could go on with the next socket to get this number
            self._plain.close()

    @property
    def peer_release(self) -> str | None:
        """After the handshake. The side that dials can tell only whether it is the same."""
        named = self._connection.get_alpn_proto_negotiated() or self._connection.get_app_data()
        return repr(named)[2:-1] if named else None

    def shake_hands(self) -> Certificate | None:
        """Goes as far as it can. Returns what the peer has proved to be its own, once it has."""
        while True:
            try:
                with self._as_tls_error():
                    self._connection.do_handshake()
                    peer = self._connection.get_peer_certificate(as_cryptography=True)
                    assert peer is not None
                    return Certificate(peer)
            except SSL.WantReadError:
                pass
            finally:
                with contextlib.suppress(OSError):  # an alert tells the peer why it was rejected
                    self.flush()
            if not self._fill(_RECORD_BYTES):
                return None

    def read_into(self, buffer: memoryview) -> int:
        """Reads what has come, but of the socket no more than a chunk. Returns how much."""
        if self._is_pumping:
            return 0
        done = self._decrypt_into(buffer)
        if done < len(buffer) and self._fill(len(buffer) - done):
            done += self._decrypt_into(buffer[done:])
        return done

    def write(self, data: memoryview) -> int:
        """Takes a chunk at most, or nothing while the last has not left. `flush` after the last."""
        if self._is_pumping or not self.flush():
            return 0
        count: int = lib.SSL_write(self._ssl, ffi.from_buffer(data), min(len(data), CHUNK_BYTES))
        if count <= 0:
            self._raise_failure(count)
        self._has_grown |= count > 2 * _RECORD_BYTES
        self.flush()
        return count

    async def pump(self, direction: Direction, buffer: memoryview) -> int:
        """Like `read_into` or `write`, but much more at a time. It leaves a little to those."""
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
            while unsent := self._unsent or _drain(self._outgoing):
                self._unsent = unsent
                self._unsent = unsent[self._plain.send(unsent) :] or b""
        return not self._unsent

    def shrink(self) -> None:
        """Lets go of the room that a payload's chunks took. Most connections are idle."""
        if not self._has_grown:
            return
        unread = _drain(self._incoming)
        self._unsent = b"".join([self._unsent, _drain(self._outgoing)])
        self._attach_buffers()
        if unread:
            lib.BIO_write(self._incoming, ffi.from_buffer(unread), len(unread))

    def _pump(self, direction: Direction, buffer: memoryview) -> int:
        with self._pump_lock:
            tls = self._ssl, self._incoming, self._outgoing
            return pump.run(direction, tls, self._plain.fileno(), buffer)

    def _attach_buffers(self) -> None:
        self._has_grown = False
        self._incoming, self._outgoing = lib.BIO_new(lib.BIO_s_mem()), lib.BIO_new(lib.BIO_s_mem())
        lib.SSL_set_bio(self._ssl, self._incoming, self._outgoing)  # it frees them, and the old

    def _fill(self, wanted_bytes: int) -> bool:
        try:
            records = self._plain.recv(min(wanted_bytes + _RECORD_BYTES, CHUNK_BYTES))
        except BlockingIOError:
            return False
        if not records:
            raise ConnectionError("the peer hung up")
        lib.BIO_write(self._incoming, records, len(records))
        self._has_grown |= len(records) > 2 * _RECORD_BYTES
        return True

    def _decrypt_into(self, buffer: memoryview) -> int:
        # One record a call, and a thousand to a payload, so this loop is kept bare.
        read, ssl = lib.SSL_read, self._ssl
        start, size, done = ffi.from_buffer(buffer), len(buffer), 0
        while done < size:
            if (count := read(ssl, start + done, size - done)) <= 0:
                if lib.SSL_get_error(ssl, count) != lib.SSL_ERROR_WANT_READ:
                    self._raise_failure(count)
                break
            done += count
        return done

    def _raise_failure(self, result: int) -> None:
        with self._as_tls_error():
            self._connection._raise_ssl_error(self._ssl, result)
        raise TlsError("TLS has failed")

    @contextlib.contextmanager
    def _as_tls_error(self) -> Iterator[None]:
        try:
            yield
        except SSL.WantReadError:
            raise
        except SSL.Error as error:
            verdict = lib.SSL_get_verify_result(self._ssl)
            flaw = ffi.string(lib.X509_verify_cert_error_string(verdict)).decode()
            raise TlsError(f"{_reason(error)}: {flaw}" if verdict else _reason(error)) from None


def _choose_release(connection: SSL.Connection, offered: list[bytes]) -> Any:
    connection.set_app_data(offered[0] if offered else None)
    return RELEASE.encode() if RELEASE.encode() in offered else SSL.NO_OVERLAPPING_PROTOCOLS


def _drain(memory: Any) -> memoryview:
    size = lib.BIO_get_mem_data(memory, ffi.new("char **"))
    block = _allocate("char[]", size)
    lib.BIO_read(memory, block, size)
    return memoryview(ffi.buffer(block))


def _reason(error: Exception) -> str:
    """OpenSSL's own words, such as "certificate verify failed"."""
    stack = error.args[0] if error.args and isinstance(error.args[0], list) else []
    return str(stack[0][-1]) if stack else "the peer hung up"
