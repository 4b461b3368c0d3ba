"""Runs a long list of dependent tasks on all cores, in bounded memory.

A task names the values that it needs and those that it makes, and comes after all that it needs in
the list. The earliest task that is ready goes to the next idle worker, but none runs far ahead of
the oldest unfinished one, and a value is freed once its last reader is done.

Workers are processes, since threads would queue for the GIL, and are forked, so that they import
nothing again. A value is a file in memory: only its descriptor passes through this process.
"""

import asyncio
import collections
import contextlib
import gc
import heapq
import mmap
import multiprocessing
import os
import resource
import signal
import socket
from collections.abc import Awaitable, Callable, Iterator, Sequence

import msgspec

from splitledger.audit.replay.tasks import Fetching, Made, Task
from splitledger.errors import FatalError
from splitledger.protocol.entries import encode
from splitledger.system.concurrency import stop
from splitledger.system.memory_files import memory_file

_AHEAD_TASKS = 24  # for each worker
_MESSAGE_BYTES = 1 << 16
_MOST_VALUES = 64  # that one task may need or make
_decode_digests = msgspec.msgpack.Decoder(list[bytes]).decode

Perform = Callable[[bytes, list[bytes]], Made]  # of an encoded task and the values that it needs
Fetch = Callable[[Fetching, list[bytes]], Awaitable[Made]]


async def run_tasks(
    tasks: Sequence[Task],
    workers: list[socket.socket],
    fetch: Fetch,
    on_done: Callable[[Task, list[bytes]], None],
) -> None:
    """`on_done` is told each task's digests. A worker is idle while this process fetches for it."""

    async def do(number: int, worker: socket.socket) -> None:
        task, needed = tasks[number], schedule.needed_by(number)
        if isinstance(task, Fetching):
            digests, values = await fetch(task, list(map(_read, needed)))
            made = list(map(_in_memory, values))
        else:
            digests, made = await _hand_to(worker, task, needed)
        schedule.finish(number, made)
        on_done(task, digests)
        idle.append(worker)

    idle, running = list(workers), dict[asyncio.Task[None], Task]()
    with contextlib.closing(_Schedule(tasks, _AHEAD_TASKS * len(workers))) as schedule:
        try:
            while True:
                while idle and (number := schedule.take()) is not None:
                    running[asyncio.create_task(do(number, idle.pop()))] = tasks[number]
                if not running:
                    return
                for done in (await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED))[0]:
                    del running[done]
                    done.result()
        except Exception:  # or the caller's next tasks would be given these workers' late replies
            computing = (each for each, task in running.items() if not isinstance(task, Fetching))
            await asyncio.gather(*computing, return_exceptions=True)
            raise
        finally:
            await stop(*running)


async def _hand_to(
    worker: socket.socket, task: Task, needed: list[int]
) -> tuple[list[bytes], list[int]]:
    loop, has_replied = asyncio.get_running_loop(), asyncio.Event()
    socket.send_fds(worker, [encode(task)], needed)
    loop.add_reader(worker, has_replied.set)
    try:
        await has_replied.wait()
    finally:
        loop.remove_reader(worker)
    reply, made, _, _ = socket.recv_fds(worker, _MESSAGE_BYTES, _MOST_VALUES)
    if not reply:
        raise FatalError("A worker process has died. If memory ran out, use fewer `--workers`.")
    return _decode_digests(reply), made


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
def forked(perform: Perform, count: int) -> Iterator[list[socket.socket]]:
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
        yield ends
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
            digests, values = perform(received[0], list(map(_read, received[1])))
            made = [_in_memory(value) for value in values]
            socket.send_fds(own, [encode(digests)], made)
            for descriptor in *received[1], *made:
                os.close(descriptor)


def _in_memory(value: bytes) -> int:
    descriptor = memory_file("value")
    with open(descriptor, "wb", closefd=False) as file:  # as one system call moves under 2 GiB
        file.write(value)
    return descriptor


def _read(descriptor: int) -> bytes:
    """Leaves the file's position alone, which other workers share."""
    if not os.fstat(descriptor).st_size:
        return b""
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as value:
        return value[:]
