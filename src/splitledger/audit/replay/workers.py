"""Runs a long list of dependent tasks on all cores, in bounded memory.

A task names the values that it needs and those that it makes, and comes after all that it needs in
the list. The earliest task that is ready goes to the next idle worker, but none runs far ahead of
the oldest unfinished one, and a value is freed once its last reader is done.

Workers are processes, since threads would queue for the GIL, and are forked, so that they import
nothing again. A value is a file in memory: only its descriptor passes through this process.
"""

import collections
import contextlib
import gc
import heapq
import multiprocessing
import os
import resource
import selectors
import signal
import socket
from collections.abc import Callable, Iterator, Sequence

from splitledger.audit.replay.tasks import Task
from splitledger.errors import FatalError
from splitledger.protocol.entries import encode

_AHEAD_TASKS = 24  # for each worker
_MESSAGE_BYTES = 1 << 16
_MOST_VALUES = 64  # that one task may need or make


# In a worker: from an encoded task and the values that it needs, to a reply and those it makes.
Perform = Callable[[bytes, list[bytes]], tuple[bytes, list[bytes]]]


def run_tasks(
    tasks: Sequence[Task], recall: Callable[[Task], bytes | None], perform: Perform, workers: int
) -> Iterator[tuple[Task, bytes]]:
    """Yields each task that a worker finishes, with its reply.

    A task for which `recall` has the value needs no worker: this process has the connections.
    """
    with (
        _forked(perform, workers) as idle,
        selectors.DefaultSelector() as selector,
        contextlib.closing(_Schedule(tasks, _AHEAD_TASKS * workers)) as schedule,
    ):
        running: dict[socket.socket, int] = {}
        for worker in idle:
            selector.register(worker, selectors.EVENT_READ, worker)
        while True:
            while idle and (number := schedule.take()) is not None:
                if (value := recall(tasks[number])) is not None:
                    schedule.finish(number, [_in_memory(value)])
                    continue
                running[worker := idle.pop()] = number
                socket.send_fds(worker, [encode(tasks[number])], schedule.needed_by(number))
            if not running:
                return
            for key, _ in selector.select():
                reply, made, _, _ = socket.recv_fds(key.data, _MESSAGE_BYTES, _MOST_VALUES)
                if not reply:
                    raise FatalError("A worker has died. If memory ran out, use fewer `--workers`.")
                idle.append(key.data)
                schedule.finish(number := running.pop(key.data), made)
                yield tasks[number], reply


class _Schedule:
    """Which tasks are ready, by their numbers in the list, and which values are still needed."""

    def __init__(self, tasks: Sequence[Task], ahead: int) -> None:
        self._tasks = tasks
        self._ahead = ahead
        self._readers = collections.Counter(name for task in tasks for name in task.needs)
        self._values: dict[str, int] = {}  # file descriptors
        self._waiting: dict[str, list[int]] = collections.defaultdict(list)  # on one missing value
        self._ready: list[int] = []
        self._finished: set[int] = set()  # those after the oldest that is not
        self._oldest = self._admitted = 0

    def take(self) -> int | None:
        """The earliest task that is ready, if any is."""
        while self._admitted < min(self._oldest + self._ahead, len(self._tasks)):
            self._consider(self._admitted)
            self._admitted += 1
        return heapq.heappop(self._ready) if self._ready else None

    def needed_by(self, number: int) -> list[int]:
        return [self._values[name] for name in self._tasks[number].needs]

    def finish(self, number: int, made: list[int]) -> None:
        task = self._tasks[number]
        self._values.update(zip(task.makes, made, strict=True))
        self._readers.subtract(task.needs)
        for name in {*task.needs, *task.makes}:
            if not self._readers[name]:
                os.close(self._values.pop(name))
                del self._readers[name]
        for name in task.makes:
            for waiter in self._waiting.pop(name, ()):
                self._consider(waiter)
        self._finished.add(number)
        while self._oldest in self._finished:
            self._finished.remove(self._oldest)
            self._oldest += 1

    def close(self) -> None:
        for descriptor in self._values.values():
            os.close(descriptor)

    def _consider(self, number: int) -> None:
        for name in self._tasks[number].needs:
            if name not in self._values:
                return self._waiting[name].append(number)
        return heapq.heappush(self._ready, number)


@contextlib.contextmanager
def _forked(perform: Perform, count: int) -> Iterator[list[socket.socket]]:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.freeze()  # or a worker's collector would write to, and so copy, every page that it shares
    ends: list[socket.socket] = []
    processes = []
    try:
        for _ in range(count):
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            ends.append(ours)
            with theirs:
                fork = multiprocessing.get_context("fork")
                processes.append(fork.Process(target=_work, args=(theirs, ends, perform)))
                processes[-1].start()
        yield list(ends)
    finally:
        for end in ends:
            end.close()
        for process in processes:
            process.join()
        gc.unfreeze()


def _work(own: socket.socket, inherited: list[socket.socket], perform: Perform) -> None:
    """Ends when the other end is closed, as it also is if the parent is killed."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for end in inherited:
        end.close()
    with contextlib.suppress(ConnectionError):
        while (received := socket.recv_fds(own, _MESSAGE_BYTES, _MOST_VALUES))[0]:
            reply, values = perform(received[0], [_read_and_close(each) for each in received[1]])
            made = [_in_memory(value) for value in values]
            socket.send_fds(own, [reply], made)
            for descriptor in made:
                os.close(descriptor)


def _in_memory(value: bytes) -> int:
    descriptor = os.memfd_create("value")
    os.write(descriptor, value)
    return descriptor


def _read_and_close(descriptor: int) -> bytes:
    value = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    os.close(descriptor)
    return value
