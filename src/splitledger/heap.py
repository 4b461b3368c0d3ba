"""Keeps freed tensors for the next step, within an allowance.

By default glibc hands a freed 16 MiB block back to the kernel, and the next step pays for every
page of it again: on a virtual machine, more than for all its arithmetic. So nothing is handed back
until the process has outgrown its allowance. With another C library this does nothing.
"""

import ctypes

import psutil

_LIBC = ctypes.CDLL(None)

# Options of `mallopt`, from <malloc.h>.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def keep_freed_memory() -> None:
    """Call it before threads start."""
    if mallopt := getattr(_LIBC, "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)  # the most that it accepts
        mallopt(_M_TRIM_THRESHOLD, 1 << 30)


class Heap:
    """Small blocks split the holes that large ones leave, so a heap outgrows what it holds."""

    def __init__(self, allowance_bytes: int) -> None:
        self._process = psutil.Process()
        self._limit_bytes = self._process.memory_info().rss + allowance_bytes

    def trim_if_large(self) -> None:
        trim = getattr(_LIBC, "malloc_trim", None)
        if trim and self._process.memory_info().rss > self._limit_bytes:
            trim(0)
