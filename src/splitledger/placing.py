"""Gives each pass and each payload the least used core of a machine that many nodes share.

On a full machine Linux leaves several threads queued on one core while others idle, as it looks for
an idle core less and less. So the nodes of a crowded `run` share a *table* of the cores that such
work has been given, and whoever wakes a thread for it first moves that thread. The table has no
lock, because a wrong entry costs only time. journal/placing.md has the measurements.
"""

import contextlib
import functools
import mmap
import os
from collections.abc import Iterator

from splitledger.knobs import knob
from splitledger.memory_files import memory_file

_VARIABLE = "SPLITLEDGER_PLACES"
_ROWS = 2048  # A thread's number picks its row, which holds its core counted from 1, or 0.
_MOST_CORES = 255


@contextlib.contextmanager
def new_table() -> Iterator[dict[str, str]]:
    """Yields what a node needs in its environment to share it, and to use this process's cores."""
    with os.fdopen(memory_file("places"), "r+b") as file:
        file.truncate(_ROWS)
        yield {_VARIABLE: f"{os.getpid()} {file.fileno()}"}


@functools.cache
def _table() -> tuple[mmap.mmap, list[int]] | None:
    with contextlib.suppress(KeyError, OSError, ValueError):
        owner, descriptor = map(int, os.environ[_VARIABLE].split())
        with open(f"/proc/{owner}/fd/{descriptor}", "r+b") as file:
            cores = sorted(os.sched_getaffinity(owner))[:_MOST_CORES]
            return mmap.mmap(file.fileno(), _ROWS), cores
    return None


def place(thread: int, level: int = 1) -> bool:
    """Moves a thread that is about to be woken. Its core counts as used until `vacate`."""
    if knob("place") >= level and thread and (shared := _table()):
        table, cores = shared
        used, first = table[:].translate(None, b"\0"), thread % len(cores)
        marks = (*range(first + 1, len(cores) + 1), *range(1, first + 1))
        used += bytes(range(1, len(cores) + 1, 4)) * knob("spare")
        if knob("near"):
            own = os.sched_getaffinity(os.getpid())
            marks = sorted(marks, key=lambda mark: cores[mark - 1] not in own)
        table[thread % _ROWS] = mark = min(marks, key=used.count)
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread, [cores[mark - 1]])
        return True
    return False


def loosen(thread: int) -> None:
    if knob("hint") == (1 if thread else 2):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread, _table()[1])


def vacate(thread: int) -> None:
    if shared := _table():
        shared[0][thread % _ROWS] = 0
