"""Computes a large server's passes in forked processes, each with an interpreter of its own.

PyTorch hands over Python's lock for every tensor, some hundreds of times a pass, and with more than
a few threads those hand-overs are all that a process does (journal/workers.md). So here a thread
only passes the work on and waits. The activations, and then their gradient, lie in a *slot* of
memory that one fork shares with the server. A pass goes backward in the fork that went forward.

A fork that ends, or runs short of memory, fails the passes that it holds, and another takes its
place. A server with threads and locks cannot safely fork, so all forks come from the *nursery*: a
process that was forked at the start and does nothing else.
"""

import collections
import contextlib
import logging
import mmap
import os
import select
import signal
import socket
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
import numpy as np

from splitledger.config.job import Job
from splitledger.learning.trunk import Trunk
from splitledger.process import PASS_NICENESS, dying_with_us, spoils_thread
from splitledger.protocol.models import Buffer, ModelError, NonFiniteError, TrunkPass

log = logging.getLogger(__name__)

MOST_THREADS = 4  # that can share an interpreter to any profit
_SLOTS = 4  # of each fork. With none free, a pass is computed by the server itself
_CLOSED = -1  # a closed socket's number
_ERRORS = {error.__name__: error for error in (ModelError, NonFiniteError)}

T = TypeVar("T")


class _Order(msgspec.Struct, array_like=True):
    start: int  # of the slot
    size_bytes: int
    is_forward: bool
    data: bytes  # the features' gradient, or the weights unless they are the fork's last
    ended: list[int]  # slots whose passes are over, whether or not they went backward


class _Answer(msgspec.Struct, array_like=True):
    data: bytes  # the features, the trunk's gradient, or what went wrong
    gradient_norm: float = 0.0
    size_bytes: int = 0  # of the activations' gradient, which a sparse cut makes shorter
    error: str = ""
    is_spoilt: bool = False  # the fork can compute no more


class _Fork:
    def __init__(self, nursery: socket.socket, size_bytes: int) -> None:
        """Its memory is new, since a fork that was given up may still be writing to its own."""
        line, theirs = socket.socketpair()
        with theirs, os.fdopen(os.memfd_create("slots"), "r+b") as file:
            file.truncate(size_bytes)
            self.memory = memoryview(mmap.mmap(file.fileno(), size_bytes))
            socket.send_fds(nursery, [b"."], [theirs.fileno(), file.fileno()])
        # The last to be freed is the next to be used, so the others' pages are never touched.
        self.free = list(range(0, size_bytes, size_bytes // _SLOTS))
        self._ended: collections.deque[int] = collections.deque()
        self.line, self._lock, self._served = line, threading.Lock(), b""

    def release(self, start: int) -> None:
        """Any thread may come here at any moment, so it takes no lock."""
        self._ended.append(start)
        self.free.append(start)

    def ask(self, start: int, size_bytes: int, is_forward: bool, data: bytes) -> _Answer:
        with self._lock:
            if is_forward:
                data, self._served = b"" if data is self._served else data, data
            ended = [self._ended.popleft() for _ in range(len(self._ended))]
            try:
                _send(self.line, _Order(start, size_bytes, is_forward, data, ended))
                answer = _receive(self.line, _Answer)
            except (OSError, MemoryError) as error:
                words = f"a process that computes passes is lost: {error!r}"
                answer = _Answer(words.encode(), error=ModelError.__name__, is_spoilt=True)
            if answer.is_spoilt:
                self.line.close()  # or the next pass could be given this one's answer
        if answer.error:
            raise _ERRORS[answer.error](answer.data.decode())
        return answer


class ForkedTrunk(Trunk):
    """Make it before any thread starts or any folder is locked."""

    def __init__(self, job: Job, start: bytes | None, forks: int) -> None:
        super().__init__(job, start)
        pages = -(-job.batch_size * self.cut.activation_bytes // mmap.PAGESIZE)
        self._slot_bytes = pages * mmap.PAGESIZE
        self._choosing = threading.Lock()
        self._nursery, theirs = socket.socketpair()
        with theirs:
            _run_in_child("nursery", self._nursery, lambda: self._rear(theirs))
        self._forks = [self._fork() for _ in range(forks)]

    def forward(self, served: bytes, activations: Buffer) -> TrunkPass:
        with self._choosing:
            self._replace_the_lost()
            fork = max(self._forks, key=lambda each: len(each.free))
            start = fork.free.pop() if fork.free and len(activations) <= self._slot_bytes else None
        if start is None:
            return super().forward(served, activations)
        slot = np.frombuffer(fork.memory, np.uint8, len(activations), start)
        weakref.finalize(slot, fork.release, start)
        slot[:] = np.frombuffer(activations, np.uint8)
        return _ForkedPass(fork, start, slot.data, served)

    def _replace_the_lost(self) -> None:
        lines, ended = [fork.line.fileno() for fork in self._forks], select.poll()
        for line in set(lines) - {_CLOSED}:
            ended.register(line, select.POLLHUP)
        lost = {_CLOSED, *dict(ended.poll(0))}
        for place, line in enumerate(lines):
            if line in lost:
                log.warning("replaces a process that computed its passes")
                self._forks[place] = self._fork()

    def _fork(self) -> _Fork:
        try:
            return _Fork(self._nursery, _SLOTS * self._slot_bytes)
        except ConnectionError:
            log.error("its nursery of forks has been killed, so it ends, to be started again")
            signal.raise_signal(signal.SIGKILL)  # an exit status would ask for a person
            raise

    def _rear(self, orders: socket.socket) -> None:
        """Makes a fork for each line and memory that the server sends."""
        os.nice(PASS_NICENESS)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # so that the kernel reaps the forks
        while files := socket.recv_fds(orders, 1, 2)[1]:
            with contextlib.suppress(OSError):  # the server will find the line closed, and ask anew
                _run_in_child("passes", orders, lambda: self._serve(*files))
            for file in files:
                os.close(file)

    def _serve(self, line_file: int, memory_file: int) -> NoReturn:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        line, memory = socket.socket(fileno=line_file), memoryview(mmap.mmap(memory_file, 0))
        passes: dict[int, TrunkPass] = {}
        served = b""
        while True:
            order = _receive(line, _Order)
            for start in order.ended:
                passes.pop(start, None)
            slot = memory[order.start : order.start + order.size_bytes]
            try:
                if order.is_forward:
                    served = order.data or served
                    passes[order.start] = super().forward(served, slot)
                    answer = _Answer(passes[order.start].features)
                else:
                    answer = _go_backward(passes.pop(order.start), order.data, slot)
            except (ModelError, NonFiniteError) as error:
                answer = _Answer(str(error).encode(errors="replace"), error=type(error).__name__)
                answer.is_spoilt = spoils_thread(error)
            _send(line, answer)


class _ForkedPass:
    """Its slot is free again once this and the gradient that it returns are both gone."""

    def __init__(self, fork: _Fork, start: int, slot: memoryview, served: bytes) -> None:
        self._fork, self._start, self._slot = fork, start, slot
        self.features = fork.ask(start, len(slot), True, served).data
        self.gradient_norm = 0.0

    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        answer = self._fork.ask(self._start, len(self._slot), False, bytes(feature_gradient))
        self.gradient_norm = answer.gradient_norm
        return self._slot[: answer.size_bytes], answer.data


def _run_in_child(name: str, parents_own: socket.socket, work: Callable[[], object]) -> None:
    die_with_us = dying_with_us()
    if os.fork():
        return
    with contextlib.suppress(BaseException):
        die_with_us()
        parents_own.close()
        with contextlib.suppress(OSError):
            Path("/proc/self/comm").write_text(name)  # for `top`
        work()
    os._exit(1)


def _go_backward(trunk_pass: TrunkPass, feature_gradient: bytes, slot: memoryview) -> _Answer:
    packed, gradient = trunk_pass.backward(np.frombuffer(feature_gradient, np.uint8).copy().data)
    slot[: len(packed)] = packed
    return _Answer(gradient, trunk_pass.gradient_norm, len(packed))


def _send(line: socket.socket, message: _Order | _Answer) -> None:
    body = msgspec.msgpack.encode(message)
    line.sendall(len(body).to_bytes(8) + body)


def _receive(line: socket.socket, kind: type[T]) -> T:
    return msgspec.msgpack.decode(_read(line, int.from_bytes(_read(line, 8))), type=kind)


def _read(line: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := line.recv(size - len(data), socket.MSG_WAITALL)):
            raise ConnectionError("it has ended")
        data += more
    return data
