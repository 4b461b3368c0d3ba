"""Moves a large payload through TLS on a thread of its own, so that a node can use many cores.

OpenSSL yields one record a call. In Python, threads would fight over the interpreter's lock for
each, so the loops are in `pump.c`, which is handed the functions of the OpenSSL already loaded.
It is compiled on installation. Without a compiler, payloads go through the event loop instead.
"""

import ctypes
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

from splitledger.transport.openssl import Cipher, address_of

FEWEST_BYTES = 1 << 21  # less is not worth waking a thread for
TURN_MS = 50  # then the event loop has the connection back, to send a keepalive or to give up on it

Direction = Literal["pump_in", "pump_out"]  # the two functions of pump.c

_compiled = next(Path(__file__).parent.glob("_pump*.so"), None)

library = ctypes.CDLL(str(_compiled)) if _compiled else None
threads = ThreadPoolExecutor(16, "pumps")


class _Link(ctypes.Structure):
    """`struct link` of pump.c."""

    _fields_ = [("pointers", ctypes.c_size_t * 8), ("socket", ctypes.c_int)]


def run(direction: Direction, cipher: Cipher, socket: int, buffer: memoryview) -> int:
    """Blocks for one turn at most, and returns how many of the buffer's bytes it has moved."""
    assert library is not None
    link = _Link(cipher.addresses(), socket)
    loop = library[direction]
    loop.restype = ctypes.c_long
    start = ctypes.c_void_p(address_of(buffer))
    count: int = loop(ctypes.byref(link), start, ctypes.c_long(buffer.nbytes), TURN_MS)
    return count
