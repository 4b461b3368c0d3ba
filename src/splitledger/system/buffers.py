"""Makes the memory into which a payload is received."""

import asyncio
import contextlib
import mmap
import weakref
from collections.abc import Callable

import numpy

_LARGE_BYTES = 4 << 20  # is worth huge pages, and a thread if it has to be made on a disk


def aligned_buffer(size_bytes: int) -> memoryview:
    """Returns memory that is not zeroed, and is aligned so that it can be a tensor as it is."""
    block = numpy.empty(size_bytes + 64, numpy.uint8)
    start = -block.ctypes.data % 64
    return block[start : start + size_bytes].data


class Recycler:
    """Lends up to `most` blocks of memory again and again, as fresh pages cost ten copies.

    A block comes back when no view of it is left. So a thread whose work was given up can never
    write to the next borrower's memory. Any thread may borrow.
    """

    def __init__(
        self, block_bytes: int = 0, most: int = 0, aside: Callable[[int], memoryview] | None = None
    ) -> None:
        """`aside` makes memory on a disk, for a large buffer that no block is free for."""
        self._block_bytes, self._aside = block_bytes, aside
        self._idle: list[mmap.mmap | None] = [None] * most  # None has yet to be made

    def allocate(self, size_bytes: int) -> memoryview:
        """Returns memory that is not zeroed. It may wait for a disk."""
        make = self._aside if self._aside and size_bytes >= _LARGE_BYTES else aligned_buffer
        return self._lend(size_bytes) or make(size_bytes)

    async def obtain(self, size_bytes: int) -> memoryview:
        """Does what `allocate` does, and never stops the event loop."""
        if self._aside and size_bytes >= _LARGE_BYTES:
            return self._lend(size_bytes) or await asyncio.to_thread(self._aside, size_bytes)
        return self.allocate(size_bytes)

    def _lend(self, size_bytes: int) -> memoryview | None:
        if not 0 < size_bytes <= self._block_bytes:
            return None
        try:
            block = self._idle.pop() or mmap.mmap(-1, self._block_bytes, flags=mmap.MAP_PRIVATE)
        except IndexError:
            return None
        except OSError:  # for want of memory, which may pass
            self._idle.insert(0, None)
            return None
        loan = numpy.ndarray((size_bytes,), numpy.uint8, block)
        weakref.finalize(loan, self._idle.append, block)
        if size_bytes >= _LARGE_BYTES:
            with contextlib.suppress(OSError):  # this kernel has no huge pages
                block.madvise(mmap.MADV_HUGEPAGE)
        return loan.data
