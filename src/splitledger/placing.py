"""Gives each pass and each payload the least used core of a machine that many nodes share.

On a full machine Linux leaves several threads queued on one core while others idle. So the nodes of
a crowded `run` share a *table* of the cores that such work has been given, and whoever wakes a
thread for it first moves that thread. The table has no lock, because a wrong row costs only time.
A node on a machine of its own has no table. journal/placing.md has the measurements.
"""

import contextlib
import functools
import mmap
import os
from collections.abc import Iterator
from pathlib import Path

from splitledger.memory_files import memory_file

_VARIABLE = "SPLITLEDGER_PLACES"
_ROWS = 2048  # A thread's number picks its row. That is a byte: its core, counted from 1, or 0.
_MOST_CORES = 255


@contextlib.contextmanager
def new_table() -> Iterator[dict[str, str]]:
    """Yields what a node needs in its environment to share the table, and this process's cores."""
    with os.fdopen(memory_file("places"), "r+b") as file:
        file.truncate(_ROWS)
        yield {_VARIABLE: f"{os.getpid()} {file.fileno()}"}


def place(thread: int) -> None:
    """Moves a thread that is about to be woken. Its core counts as used until `vacate`."""
    if shared := _table():
        table, cores = shared
        used, first = table[:].translate(None, b"\0"), thread % len(cores)
        marks = (*range(first + 1, len(cores) + 1), *range(1, first + 1))
        table[thread % _ROWS] = mark = min(marks, key=used.count)
        with contextlib.suppress(OSError):  # it has ended, or the core is no longer ours
            os.sched_setaffinity(thread, [cores[mark - 1]])


def vacate(thread: int) -> None:
    if shared := _table():
        shared[0][thread % _ROWS] = 0


@contextlib.contextmanager
def vacating() -> Iterator[None]:
    """Holds the work of a process that another has placed."""
    try:
        yield
    finally:
        vacate(os.getpid())


@functools.cache
def _table() -> tuple[mmap.mmap, list[int]] | None:
    with contextlib.suppress(KeyError, OSError, ValueError):
        owner, descriptor = map(int, os.environ[_VARIABLE].split())
        with Path(f"/proc/{owner}/fd/{descriptor}").open("r+b") as file:
            table = mmap.mmap(file.fileno(), _ROWS)
        table[:] = bytes(_ROWS)  # as this process may replace one that was killed at its work
        return table, sorted(os.sched_getaffinity(owner))[:_MOST_CORES]
    return None
