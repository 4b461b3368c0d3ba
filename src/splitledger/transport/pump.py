"""Moves a large payload through TLS on a thread of its own, so that a node can use many cores.

OpenSSL yields one record a call. In Python, threads would fight over the interpreter's lock for
each, so the loops are in `pump.c`, which is handed the functions of the OpenSSL already loaded.
It is compiled on installation. Without a compiler, payloads go through the event loop instead.
"""

import ctypes
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal

from cryptography.hazmat.bindings._rust import _openssl

FEWEST_BYTES = 1 << 21  # less is not worth a thread's waking
TURN_MS = 50  # then the event loop has the connection back, to tick, or to give up on it

Direction = Literal["pump_in", "pump_out"]

_ffi = _openssl.ffi
_FUNCTIONS = ("SSL_read", "SSL_write", "BIO_read", "BIO_write", "BIO_get_mem_data")
_compiled = next(Path(__file__).parent.glob("_pump*.so"), None)

library = ctypes.CDLL(str(_compiled)) if _compiled else None
threads = ThreadPoolExecutor(16, "pumps")


class _Link(ctypes.Structure):
    _fields_ = [("pointers", ctypes.c_size_t * (len(_FUNCTIONS) + 3)), ("socket", ctypes.c_int)]


def run(direction: Direction, tls: tuple[Any, Any, Any], socket: int, buffer: memoryview) -> int:
    """`tls` is OpenSSL's connection, and its incoming and outgoing memory."""
    assert library is not None
    functions = [_ffi.addressof(_openssl.lib, name) for name in _FUNCTIONS]
    link = _Link(tuple(map(_address, [*functions, *tls])), socket)
    loop = library[direction]
    loop.restype = ctypes.c_long
    start = ctypes.c_void_p(_address(_ffi.from_buffer(buffer)))
    count: int = loop(ctypes.byref(link), start, ctypes.c_long(buffer.nbytes), TURN_MS)
    return count


def _address(pointer: Any) -> int:
    return int(_ffi.cast("size_t", pointer))
