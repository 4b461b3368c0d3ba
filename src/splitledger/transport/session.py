"""One end of a TLS 1.3 connection, on a non-blocking socket.

`session.c` does this on the system's OpenSSL, and is compiled on installation. Where that was not
possible, `SslSession` stands in for it, at about twice the cost (journal/transport.md). The two
talk to each other, and all their failures are `OSError`s in OpenSSL's words.
"""

import contextlib
import functools
import importlib
import logging
import os
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Protocol

from splitledger.protocol.models import Buffer

log = logging.getLogger(__name__)

CHUNK_BYTES = 1 << 18  # of records, the most that a session holds on their way: see `session.c`
_CHUNK_BYTES = 1 << 16  # `ssl` never gives back the room that a connection's largest took


class Session(Protocol):
    """A call waits for the socket for `for_ms` at most. Only one thread may call at a time."""

    def shake_hands(self) -> bytes | None:
        """Goes as far as it can without waiting. Once done, returns the peer's certificate."""

    def peer_release(self) -> bytes:
        """What the peer named in the handshake. If that is not our own, it may not be known."""

    def read_into(self, buffer: memoryview, for_ms: int) -> int:
        """Returns how much came. If the buffer is not full, any more is still in the socket."""

    def write(self, data: Buffer, for_ms: int) -> int:
        """Takes a chunk whenever the one before has left. Returns how much it took."""

    def flush(self) -> bool:
        """Returns whether the socket has taken all that was written."""

    def forget_socket(self) -> None:
        """Before the socket is closed, as the next one will be given its number."""


Sessions = Callable[[socket.socket], Session]


@functools.cache
def compiled() -> Any:
    """The module that `session.c` is compiled to, or None."""
    try:
        return importlib.import_module("splitledger.transport._session")
    except ImportError as error:
        log.warning(
            "TLS will take twice the processor time, and each payload only one connection, as its "
            "compiled part is missing (%s). Install a C compiler and the headers of Python and "
            "OpenSSL 3, and then reinstall splitledger.",
            error,
        )
        return None


def sessions_with(
    certificate: Path, key: Path, authorities: Sequence[Path], is_server: bool, release: str
) -> Sessions:
    """Releases are compared within the handshake, as ALPN, which costs no round trip."""
    if module := compiled():
        loaded = module.load_context(*map(os.fsencode, (certificate, key, *authorities)))
        return lambda plain: module.Session(loaded, plain.fileno(), is_server, release)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.set_alpn_protocols([release])
    if is_server:
        context.num_tickets = 0  # so every connection shows a certificate that is valid now
    with _in_plain_words():
        context.load_cert_chain(certificate, key)
        for authority in authorities:
            context.load_verify_locations(authority)
    return lambda plain: SslSession(context, plain, is_server)


class SslSession:
    def __init__(self, context: ssl.SSLContext, plain: socket.socket, is_server: bool) -> None:
        self._plain = plain
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server)
        self._unsent = b""
        self._failure: OSError | None = None  # of a read, and so of every later one

    def shake_hands(self) -> bytes | None:
        self._fill()
        try:
            with _in_plain_words(), contextlib.suppress(ssl.SSLWantReadError):
                self._tls.do_handshake()
                return self._tls.getpeercert(binary_form=True)
            return None
        finally:
            with contextlib.suppress(OSError):  # an alert tells the peer why it was rejected
                self.flush()

    def peer_release(self) -> bytes:
        return (self._tls.selected_alpn_protocol() or "").encode()

    def read_into(self, buffer: memoryview, for_ms: int) -> int:
        until_s, done = time.monotonic() + for_ms / 1000, 0
        try:
            done = 0 if self._failure else self._decrypt_into(buffer)
            while done < len(buffer) and not self._failure:
                if self._fill():
                    done += self._decrypt_into(buffer[done:])
                if done < len(buffer) and not self._becomes_ready(select.POLLIN, until_s):
                    break
        except OSError as error:
            self._failure = error
        if self._failure and not done:
            raise type(self._failure)(*self._failure.args)
        return done

    def write(self, data: Buffer, for_ms: int) -> int:
        until_s, done, view = time.monotonic() + for_ms / 1000, 0, memoryview(data)
        while True:
            while not self.flush():
                if not self._becomes_ready(select.POLLOUT, until_s):
                    return done
            if done == len(view) or (done and for_ms and time.monotonic() >= until_s):
                return done
            with _in_plain_words():
                done += self._tls.write(view[done : done + _CHUNK_BYTES])

    def flush(self) -> bool:
        self._unsent += self._outgoing.read()
        with contextlib.suppress(BlockingIOError):
            while self._unsent:
                self._unsent = self._unsent[self._plain.send(self._unsent) :]
        return not self._unsent

    def forget_socket(self) -> None:
        """A socket object knows when it is closed."""

    def _decrypt_into(self, buffer: memoryview) -> int:
        read: Any = self._tls.read  # given a buffer it returns a count, whatever its type says
        done = 0
        try:
            with _in_plain_words(), contextlib.suppress(ssl.SSLWantReadError):
                while done < len(buffer):
                    if not (count := read(len(buffer) - done, buffer[done:])):
                        raise ConnectionError("the peer hung up")
                    done += count
        except OSError as error:
            self._failure = error
        return done

    def _fill(self) -> bool:
        try:
            records = self._plain.recv(_CHUNK_BYTES)
        except BlockingIOError:
            return False
        if not records:
            raise ConnectionError("the peer hung up")
        return self._incoming.write(records) > 0

    def _becomes_ready(self, event: int, until_s: float) -> bool:
        if (left_s := until_s - time.monotonic()) <= 0:
            return False
        watched = select.poll()
        watched.register(self._plain, event)
        return bool(watched.poll(1000 * left_s))


@contextlib.contextmanager
def _in_plain_words() -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        raise OSError(f"certificate verify failed: {error.verify_message}") from None
    except ssl.SSLError as error:
        raise OSError((error.reason or str(error)).lower().replace("_", " ")) from None
