"""Keeps freed tensors for the next step.

By default glibc hands a freed 16 MiB block back to the kernel, and the next step pays for every
page of it again: on a virtual machine, more than for all its arithmetic.
"""

import ctypes

# Options of `mallopt`, from <malloc.h>.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def keep_freed_memory() -> None:
    """Call it before threads start."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)  # the most that glibc accepts
        mallopt(_M_TRIM_THRESHOLD, 1 << 30)
