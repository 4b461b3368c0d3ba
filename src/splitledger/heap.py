"""Keeps freed tensors for the next step.

By default glibc hands a freed 16 MiB block back to the kernel, and the next step pays for every
page of it again: on a virtual machine, more than for all its arithmetic. If glibc is told to keep
them, small blocks split the holes, and its heap grows to several times what it holds.

So a node's large blocks have a heap of their own, `heap.c`. If that could not be compiled, a node
hands them back and is slower. Other commands have no budget, and let glibc keep all.
"""

import ctypes
import os
import re
import sys
from pathlib import Path

_LIBC = ctypes.CDLL(None)
_LARGE_BYTES = 4 << 20  # as in heap.c

# Options of `mallopt`, from <malloc.h>.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8

_mapped_from_bytes = 32 << 20  # the most that glibc accepts


def set_large_blocks_apart() -> None:
    """Call it first of all. Only the loader can replace `malloc`, so the program starts again."""
    global _mapped_from_bytes
    _mapped_from_bytes = _LARGE_BYTES
    library = str(next(Path(__file__).parent.glob("_heap*.so"), ""))
    preloaded = os.environ.get("LD_PRELOAD", "")
    # The loader would take a space or a colon for the end of the path.
    if library not in preloaded and not re.search("[ :]", library):
        environment = os.environ | {"LD_PRELOAD": f"{preloaded} {library}".strip()}
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)


def keep_freed_memory() -> None:
    """Call it before threads start."""
    if mallopt := getattr(_LIBC, "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, _mapped_from_bytes)
        mallopt(_M_TRIM_THRESHOLD, 1 << 30)
