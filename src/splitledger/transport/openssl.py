"""The calls into OpenSSL that pyOpenSSL's public interface does not offer. All of them are here.

pyOpenSSL copies every record once more than it needs to (journal/transport.md has the cost). So we
let it set a connection up, and then call OpenSSL on our own buffers, through the same C bindings
that it uses. Neither library promises to keep those bindings or `Connection._ssl`, so
pyproject.toml bounds both, and `check_libraries` says what is missing if a release drops one.
"""

from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

from splitledger.errors import BadInputError
from splitledger.protocol.models import Buffer

_ffi, _lib = Binding.ffi, Binding.lib
_allocate = _ffi.new_allocator(should_clear_after_alloc=False)

_PUMP_CALLS = ("SSL_read", "SSL_write", "BIO_read", "BIO_write", "BIO_get_mem_data")
_BINDINGS = (
    *_PUMP_CALLS,
    "BIO_new",
    "BIO_s_mem",
    "ERR_get_error",
    "ERR_reason_error_string",
    "SSL_ERROR_WANT_READ",
    "SSL_MODE_ENABLE_PARTIAL_WRITE",
    "SSL_get_error",
    "SSL_get_verify_result",
    "SSL_set_bio",
    "X509_verify_cert_error_string",
)


class TlsError(OSError):
    """The peer's certificate or ours was rejected, or what came is not TLS."""


def check_libraries() -> None:
    _require("cryptography", _lib, *_BINDINGS)
    _require("pyOpenSSL", SSL.Context, "clear_mode", "set_tls13_ciphersuites")
    _require("pyOpenSSL", SSL.Connection(SSL.Context(SSL.TLS_METHOD)), "_ssl")


def _require(library: str, owner: object, *names: str) -> None:
    if missing := [name for name in names if not hasattr(owner, name)]:
        raise BadInputError(
            f"The installed {library} has no `{missing[0]}`, which splitledger needs. "
            "Install splitledger again, so that pip chooses a release that it allows."
        )


def write_whole_chunks(context: SSL.Context) -> None:
    """By default one call of `SSL_write` makes only one record."""
    context.clear_mode(_lib.SSL_MODE_ENABLE_PARTIAL_WRITE)


def address_of(buffer: memoryview) -> int:
    return _address(_ffi.from_buffer(buffer))


class Cipher:
    """Turns a connection's bytes into TLS records and back. It never touches the socket.

    Records wait in two memory buffers: *incoming* to be decrypted, and *outgoing* to be sent.
    """

    def __init__(self, connection: SSL.Connection) -> None:
        self._ssl = connection._ssl
        self._attach_buffers()

    def encrypt(self, data: memoryview) -> int:
        count: int = _lib.SSL_write(self._ssl, _ffi.from_buffer(data), len(data))
        if count <= 0:
            raise _queued_error()
        return count

    def take_outgoing(self) -> memoryview:
        return _drain(self._outgoing)

    def add_incoming(self, records: bytes) -> None:
        _lib.BIO_write(self._incoming, records, len(records))

    def decrypt_into(self, buffer: memoryview) -> int:
        """As much as the incoming records hold. Returns how much that was."""
        # One record a call, and a thousand to a payload, so this loop is kept bare.
        read, ssl = _lib.SSL_read, self._ssl
        start, size, done = _ffi.from_buffer(buffer), len(buffer), 0
        while done < size:
            if (count := read(ssl, start + done, size - done)) <= 0:
                if _lib.SSL_get_error(ssl, count) != _lib.SSL_ERROR_WANT_READ:
                    raise _queued_error()
                break
            done += count
        return done

    def shrink(self) -> None:
        """OpenSSL's buffers only ever grow, so this moves what they hold into new ones."""
        incoming, outgoing = _drain(self._incoming), _drain(self._outgoing)
        self._attach_buffers()
        _refill(self._incoming, incoming)
        _refill(self._outgoing, outgoing)

    def certificate_flaw(self) -> str | None:
        """Why the peer's certificate was rejected, if it was."""
        verdict = _lib.SSL_get_verify_result(self._ssl)
        return _text(_lib.X509_verify_cert_error_string(verdict)) if verdict else None

    def addresses(self) -> tuple[int, ...]:
        """The pointers of `struct link` in pump.c, in its order."""
        calls = [getattr(_lib, name) for name in _PUMP_CALLS]
        return tuple(map(_address, [*calls, self._ssl, self._incoming, self._outgoing]))

    def _attach_buffers(self) -> None:
        self._incoming = _lib.BIO_new(_lib.BIO_s_mem())
        self._outgoing = _lib.BIO_new(_lib.BIO_s_mem())
        _lib.SSL_set_bio(self._ssl, self._incoming, self._outgoing)  # it frees them, and the old


def _drain(memory: Any) -> memoryview:
    size = _lib.BIO_get_mem_data(memory, _ffi.new("char **"))
    block = _allocate("char[]", size)
    _lib.BIO_read(memory, block, size)
    return memoryview(_ffi.buffer(block))


def _refill(memory: Any, records: Buffer) -> None:
    if records:
        _lib.BIO_write(memory, _ffi.from_buffer(records), len(records))


def _queued_error() -> TlsError:
    """Empties this thread's queue of errors, or the next connection would be blamed for them."""
    codes = list(iter(_lib.ERR_get_error, 0))
    return TlsError(_text(_lib.ERR_reason_error_string(codes[0])) if codes else "the peer hung up")


def _text(pointer: Any) -> str:
    return str(_ffi.string(pointer).decode()) if pointer else "TLS has failed"


def _address(pointer: Any) -> int:
    return int(_ffi.cast("size_t", pointer))
