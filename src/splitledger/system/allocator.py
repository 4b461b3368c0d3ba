"""Decides what becomes of a freed tensor's memory.

By default glibc hands a freed 16 MiB block back to the kernel, and the next step pays for every
page of it again. If glibc is told to keep such blocks, small ones split the holes, and its heap
grows far beyond what it holds. A command without a memory budget accepts that.

A node has a budget. tcmalloc reuses large blocks without that growth, so whatever starts a node
preloads tcmalloc if it is installed: `run`, the systemd unit and the container. A node without it
hands its large blocks back, and needs a sixth more processor time. tcmalloc ignores `mallopt`.
"""

import ctypes
import ctypes.util
import functools
import os

# Options of `mallopt`, from <malloc.h>.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def keep_freed_memory() -> None:
    """Call it before threads start."""
    _set(_M_ARENA_MAX, 1)
    _set(_M_MMAP_THRESHOLD, 32 << 20)  # the most that glibc accepts
    _set(_M_TRIM_THRESHOLD, 1 << 30)


def keep_heap_small() -> None:
    """For a node. Call it after `keep_freed_memory`, and before torch is imported."""
    _set(_M_MMAP_THRESHOLD, 4 << 20)
    os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")  # huge pages for PyTorch's large tensors


def give_back_freed_memory() -> None:
    """Returns to the kernel all that this process has freed, as at the end of a node's start."""
    process = ctypes.CDLL(None)
    if release := getattr(process, "MallocExtension_ReleaseFreeMemory", None):  # of tcmalloc
        release()
    elif trim := getattr(process, "malloc_trim", None):
        trim(0)


def preloading_tcmalloc() -> dict[str, str]:
    """What to add to a node's environment. Nothing, if the user has set `LD_PRELOAD`."""
    library = _tcmalloc()
    return {"LD_PRELOAD": library} if library and "LD_PRELOAD" not in os.environ else {}


@functools.cache
def _tcmalloc() -> str | None:
    return ctypes.util.find_library("tcmalloc_minimal")


def _set(option: int, value: int) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(option, value)
