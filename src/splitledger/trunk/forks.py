"""Computes the trunk in other processes, so the server loads neither PyTorch nor users' code.

A pass has a *fork* to itself while it computes, and keeps its graph there. So no pass waits for
another's interpreter, and a crash or a lack of memory costs that one step. The activations, and
then their gradient, lie in a *room*, which any fork can map. So a pass can give up its fork and go
forward again in another. Forks and rooms wait for the next pass, which uses the same pages. Rounds
have forks of their own. Each version of the trunk lies once in memory (`shared_memory.py`).

An idle fork may begin a pass while its activations are arriving (`head_starts.py`), and their
gradient may begin to leave while the fork is still making it.

All forks come from the fork server (`fork_server.py`), a program that has the trunk's numerics and
has built the network. A call here only passes the work on, and waits for it (`calls.py`).
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import math
import mmap
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn, cast

import numpy as np
from msgspec.structs import replace

from splitledger import placing
from splitledger.config.job import Job
from splitledger.config.numerics import PORTABLE
from splitledger.config.timing import LOOK_S
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.adding import add_up, is_halted, served_of
from splitledger.memory_files import memory_file
from splitledger.monitoring.logs import started_as
from splitledger.process import dying_with_us
from splitledger.protocol.budget import room_bytes
from splitledger.protocol.entries import Begin
from splitledger.protocol.models import (
    Allocate,
    Arriving,
    Buffer,
    Cut,
    Gradients,
    Leaving,
    ModelError,
    NonFiniteError,
    RoundFacts,
    TrunkPass,
    TrunkSizes,
)
from splitledger.protocol.ports import R
from splitledger.protocol.steps import digest
from splitledger.transport.routes import until_readable
from splitledger.trunk import shared_memory
from splitledger.trunk.calls import Call, Wait, blocking
from splitledger.trunk.fork_server import (
    Answer,
    Built,
    Forked,
    Made,
    Order,
    Setup,
    receive,
    receiving,
    send,
    sending,
)
from splitledger.trunk.head_starts import HeadStart

log = logging.getLogger(__name__)

FORK_BYTES = 12 << 20  # that a fork takes, whatever it computes
_ROUNDS_FORK_BYTES = 48 << 20  # that the fork for rounds takes, with its sockets' buffers
_FROZEN_COPIES = 4  # as built, for passes, in version 0, and in a snapshot's version
_LOOKS_OF_GRACE = 4  # for which a fork may go on with work that nobody wants any more
_ERRORS = {each.__name__: each for each in (ModelError, NonFiniteError, BadInputError, FatalError)}
_ANSWERS = Answer | Made

_Hear = Callable[[Made], None] | None
_Meanwhile = Callable[[], None] | None  # is called once the fork has its order


def beside_a_pass(weights_bytes: int) -> int:
    """Its fork, the version that it keeps alive, and its gradient in shared memory."""
    return max(FORK_BYTES, 2 * weights_bytes)


def beside_the_rounds(sizes: TrunkSizes) -> int:
    """What a server takes for rounds, apart from its copies of the weights that they change."""
    frozen_bytes = _FROZEN_COPIES * sizes.frozen_bytes
    return _ROUNDS_FORK_BYTES + frozen_bytes + sizes.optimiser_bytes + sizes.moving_bytes


class ForkedTrunk:
    """Implements `TrunkModel` with the job's numerics. Its first use waits for the fork server."""

    def __init__(self, job: Job, start: bytes | None = None, aside: Path | None = None) -> None:
        """The calling thread must outlive it. What it sets aside lies in the folder `aside`."""
        self._job, self._aside = job, str(aside.absolute()) if aside else None
        self._idle: dict[str, list[_Fork]] = collections.defaultdict(list)
        self._idle_rooms: list[_Room] = []
        self._for_served = shared_memory.Spare()  # is prepared while the fork applies a round
        self._rooms: set[int] = set()  # the numbers of all, idle or not
        self._room_numbers, self._head_starts = itertools.count(), itertools.count(1)
        self._choosing = threading.RLock()  # among the idle forks
        self._forks_for_passes = weakref.WeakSet[_Fork]()
        self.limit_bytes: float = math.inf  # for rooms and those forks together
        self._fork_server, theirs = socket.socketpair()
        with theirs:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", Setup.__module__, str(theirs.fileno())],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
                pass_fds=[theirs.fileno()],
                preexec_fn=dying_with_us(),
            )
        self._fork_server_pid = process.pid
        self.close = weakref.finalize(self, _end, process, self._fork_server)
        with contextlib.suppress(ConnectionError):  # which `_built` will find too
            send(self._fork_server, Setup(job, started_as, self._aside), start or b"")

    async def until_built(self) -> None:
        """Returns once its first use would not wait for the job's code, which may never return."""
        await until_readable(self._fork_server)

    @property
    def cut(self) -> Cut:
        return self._built[0].cut

    @property
    def sizes(self) -> TrunkSizes:
        return self._built[0].sizes

    @property
    def served_bytes(self) -> int:
        return self._built[0].served_bytes

    def terms(self) -> Begin:
        """Those on which this machine would serve: see `learning/terms.py`."""
        if (terms := self._built[0].terms) is None:
            # The log records the hospitals' fingerprint too, and that needs their kernels.
            with contextlib.closing(ForkedTrunk(replace(self._job, numerics=PORTABLE))) as portable:
                terms = replace(portable.terms(), job=self._job.identity())
        if self._job.numerics != PORTABLE:
            with contextlib.closing(self._fork("rounds")) as fork:
                try:
                    fingerprint = bytes(fork.ask(Order("fingerprint"))[1]).decode()
                except ModelError as error:
                    if isinstance(error.__context__, OSError | MemoryError):  # a node outlasts it
                        raise MemoryError("the process that tries the trunk was ended") from None
                    raise
            terms = replace(terms, trunk_numerics=fingerprint)
        return replace(terms, trunk=digest(self.initial_state()))

    def held_bytes(self, studies: int) -> int:
        """A fork keeps the memory of its largest pass, so a short batch counts as a full one.

        The fork itself counts too, unless the budget would then have no room for a single pass.
        """
        whole_bytes = self.sizes.pass_bytes + beside_a_pass(self.sizes.weights_bytes)
        return max(self.sizes.pass_bytes, min(whole_bytes, self._job.trunk_memory_mib << 20))

    def room(self, size_bytes: int) -> memoryview | None:
        with contextlib.suppress(ModelError):  # which `forward` will meet again
            return self._lend_room().data[:size_bytes]
        return None

    def arriving(self, room: memoryview, served: Callable[[], Buffer]) -> Arriving:
        if not (isinstance(lent := room.obj, _LentRoom) and self._built[0].can_start_early):
            return lambda _: None
        lent.room.head_start = early = HeadStart(next(self._head_starts), len(room), served)
        return functools.partial(self._note_arrival, lent.room, early)

    def _note_arrival(self, room: "_Room", early: HeadStart, size_bytes: int) -> None:
        if not early.is_worth_telling(size_bytes, now_s := time.monotonic()):
            return
        with self._choosing:
            blobs: list[Buffer] = []
            fork = self._idle_fork_for(early, now_s) if room.head_start is early else None
            if fork is None or (early.served is not None and fork.head_start is not early):
                return
            if early.served is None:
                blobs = [room.memory, early.begin(now_s)]
            rooms = [room.number, *self._rooms] if blobs else []
            order = Order("arrived", early.size_bytes, None, rooms, early.number, size_bytes)
            if fork.tell(order, *blobs):
                fork.head_start, early.told_bytes = early, size_bytes

    def _idle_fork_for(self, early: HeadStart | None, now_s: float) -> "_Fork | None":
        """The one that has begun this pass, or else the latest that has begun no other."""
        latest_first = self._idle["passes"][::-1]
        own = (each for each in latest_first if early and each.head_start is early)
        free = (e for e in latest_first if not e.head_start or e.head_start.is_over(now_s))
        return next(itertools.chain(own, free), None)

    def initial_state(self) -> Buffer:
        return self._built[1]

    def served(self, state: Buffer) -> Buffer:
        return served_of(shared_memory.checked(state), self._for_served.allocate)

    def shared(self, served: Buffer) -> Buffer:
        return shared_memory.shared(served)

    def add(
        self,
        total: Buffer | None,
        gradients: Sequence[tuple[float, Buffer]],
        allocate: Allocate | None = None,
    ) -> Buffer:
        return add_up(total, gradients, allocate)

    @blocking
    def forward(self, served: Buffer, activations: Buffer) -> Call[TrunkPass]:
        return _ForkedPass(*(yield from self._reading("forward", served, activations)))

    @blocking
    def measure(self, served: Buffer, activations: Buffer, so_far: bytes) -> Call[bytes]:
        return (yield from self._reading("measure", served, activations, so_far))[-1]

    @blocking
    def infer(self, served: Buffer, activations: Buffer, statistics: bytes = b"") -> Call[bytes]:
        return (yield from self._reading("infer", served, activations, statistics))[-1]

    def _reading(
        self, verb: str, served: Buffer, activations: Buffer, *more: bytes
    ) -> Call[tuple["_LentRoom", "_LentFork", bytes]]:
        """Has a fork read the activations. Returns their room, that fork and its result."""
        if isinstance(owner := memoryview(activations).obj, _LentRoom):
            lent: _LentRoom = owner
        else:
            lent = self._lend_room()
            lent[: len(activations)] = np.frombuffer(activations, np.uint8)
        room = lent.room
        early, room.head_start = room.head_start, None
        worker = self._lend_fork(early)
        number = early.end(served, len(activations)) if early else 0
        order = Order(verb, len(activations), None, [room.number, *self._rooms], number)
        _, result = yield from room.asking(worker.fork, order, room.memory, served, *more)
        return lent, worker, bytes(result)

    def advance(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        return self._for_rounds(Order("advance", facts=facts), state, total)

    def advance_in_place(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        own = shared_memory.changeable(state)
        prepare = functools.partial(self._for_served.prepare, self.served_bytes)
        return self._for_rounds(Order("apply", facts=facts), own, total, meanwhile=prepare) or own

    def set_aside(self, data: Buffer) -> Buffer:
        return shared_memory.set_aside(self._aside, data)

    def whole(self, state: Buffer) -> Buffer:
        if not self.sizes.frozen_bytes:
            return shared_memory.checked(state)
        return self._for_rounds(Order("whole"), state)

    def is_spoilt(self, state: Buffer) -> bool:
        return is_halted(state)

    def _for_rounds(
        self, order: Order, state: Buffer, *more: Buffer, meanwhile: _Meanwhile = None
    ) -> Buffer:
        fork = self._take("rounds")
        try:
            _, result = fork.ask(order, shared_memory.checked(state), *more, meanwhile=meanwhile)
            return shared_memory.checked(result)
        finally:
            self._idle["rounds"] = [fork]  # a second would keep its owners' memory too

    async def end_with_the_fork_server(self) -> None:
        """Kills this process once the fork server has ended, which is otherwise silent."""
        ended, loop = asyncio.Event(), asyncio.get_running_loop()
        assert self._built
        loop.add_reader(descriptor := self._fork_server.fileno(), ended.set)
        try:
            await ended.wait()
        finally:
            loop.remove_reader(descriptor)
        _end_without_fork_server()

    @functools.cached_property
    def _built(self) -> tuple[Built, Buffer]:
        try:
            built, [state] = receive(self._fork_server, Built | Answer)
        except ConnectionError:
            self.close()
            raise MemoryError("the process that builds the network was ended") from None
        if isinstance(built, Answer):
            self.close()
            raise _error_in(built, state)
        return built, shared_memory.checked(state)

    def _lend_room(self) -> "_LentRoom":
        """Returns a room, which is idle again once no view of it is left."""
        try:
            room = self._idle_rooms.pop()
        except IndexError:
            room = _Room(next(self._room_numbers), self._job.batch_size * self.cut.activation_bytes)
            self._rooms.add(room.number)
            self._keep_to_the_limit()
        lent = _LentRoom((len(room.memory),), np.uint8, room.memory)
        lent.room, room.head_start = room, None
        weakref.finalize(lent, self._take_back, room).atexit = False
        return lent

    def _take_back(self, room: "_Room") -> None:
        if room.head_start:  # of an upload that has failed
            room.head_start.end(b"", 0)
        (self._free if room.is_spoilt else self._idle_rooms.append)(room)

    def _free(self, room: "_Room") -> None:
        self._rooms.remove(room.number)
        with contextlib.suppress(OSError):
            if not room.is_spoilt:  # a fork with a head start may yet read it, and must not crash
                return cast(mmap.mmap, room.memory.obj).madvise(mmap.MADV_REMOVE)
        return os.ftruncate(room.file, 0)  # as idle forks still have it mapped

    def _lend_fork(self, early: HeadStart | None) -> "_LentFork":
        """Returns a fork's shared memory. The fork is idle again once no view of that is left."""
        fork = self._take("passes", early)
        if fork not in self._forks_for_passes:
            self._forks_for_passes.add(fork)
            self._keep_to_the_limit()
        lent = _LentFork((len(fork.memory),), np.uint8, fork.memory)
        lent.fork = fork
        weakref.finalize(lent, self._idle["passes"].append, fork)
        return lent

    def _keep_to_the_limit(self) -> None:
        """Frees idle rooms and forks, which keep their pages, if the budget has other uses."""
        each_bytes = room_bytes(self, self._job.batch_size)
        fork_bytes = self.held_bytes(self._job.batch_size) - each_bytes
        forks = self._forks_for_passes
        while len(self._rooms) * each_bytes + len(forks) * fork_bytes > self.limit_bytes:
            if self._idle_rooms:
                self._free(self._idle_rooms.pop(0))
            elif self._idle["passes"]:
                with self._choosing:
                    forks.remove(fork := self._idle["passes"].pop(0))
                fork.close()
            else:  # a pass that has ended has yet to let go of its buffers
                return

    def _take(self, work: str, early: HeadStart | None = None) -> "_Fork":
        """The last to have finished, whose caches are warm. Any thread may come here at once."""
        with self._choosing:
            while idle := self._idle[work]:
                best = self._idle_fork_for(early, time.monotonic()) if work == "passes" else None
                idle.remove(fork := best or idle[-1])
                fork.head_start = None
                if not fork.has_ended():
                    return fork
                log.warning("replaces a worker process that computed its %s and has died", work)
                fork.close()
        try:
            return self._fork(work)
        except OSError as error:
            raise ModelError(f"no worker process can be started: {error!r}") from error

    def _fork(self, work: str) -> "_Fork":
        assert self._built
        try:
            # No gradient is longer than a version, unless its header is. Unused pages are free.
            shared_bytes = mmap.PAGESIZE + (2 * self.served_bytes if work == "passes" else 0)
            shared_bytes += -shared_bytes % mmap.PAGESIZE
            return _Fork(self._fork_server, self._fork_server_pid, work, shared_bytes)
        except ConnectionError:
            _end_without_fork_server()
            raise


def _end_without_fork_server() -> None:
    log.error("its fork server has been killed, so this server exits and must be restarted")
    signal.raise_signal(signal.SIGKILL)  # an exit status would ask for a person


class _Fork:
    def __init__(
        self, fork_server: socket.socket, fork_server_pid: int, work: str, shared_bytes: int
    ) -> None:
        """Its memory is new, since a fork that was given up may still be writing to its own."""
        self._socket, theirs = socket.socketpair()
        self.close: Callable[[], object] = weakref.finalize(self, self._socket.close)
        with theirs, os.fdopen(memory_file("shared"), "r+b") as file:
            file.truncate(shared_bytes)
            self.memory = memoryview(mmap.mmap(file.fileno(), shared_bytes))
            socket.send_fds(fork_server, [work.encode()], [theirs.fileno(), file.fileno()])
        self._socket.setblocking(False)
        self._pid, self._fork_server_pid = 0, fork_server_pid
        self.head_start: HeadStart | None = None  # that it has been given while idle

    def has_ended(self) -> bool:
        if self._socket.fileno() < 0:
            return True
        (poll := select.poll()).register(self._socket, select.POLLHUP)
        return bool(poll.poll(0))

    def tell(self, order: Order, *blobs: Buffer) -> bool:
        """Sends an order that has no answer, unless that would block. A small one goes whole."""
        if any(shared_memory.file_of(each) is None for each in blobs):
            return False
        with contextlib.suppress(OSError):
            return next(sending(self._socket, order, *blobs), None) is None
        return False

    def asking(
        self, order: Order, *blobs: Buffer, hear: _Hear = None, meanwhile: _Meanwhile = None
    ) -> Call[tuple[Answer, Buffer]]:
        try:
            answer, result = yield from self._watching(
                self._exchanging(order, blobs, hear, meanwhile)
            )
        except BaseException as error:
            self.close()  # or the next pass could be given this one's answer
            if isinstance(error, OSError | MemoryError):
                raise ModelError(f"the worker process was lost: {error!r}") from error
            raise
        if answer.is_passing:  # oneDNN never makes a kernel again, once it has lacked the memory
            self.close()
        if answer.error:
            raise _error_in(answer, result)
        return answer, result

    ask = blocking(asking)

    def _exchanging(
        self, order: Order, blobs: Sequence[Buffer], hear: _Hear, meanwhile: _Meanwhile
    ) -> Call[tuple[Answer, Buffer]]:
        self._pid = self._pid or (yield from receiving(self._socket, Forked))[0].pid
        is_placed = order.verb in ("forward", "backward") and placing.place(self._pid)
        yield from sending(self._socket, order, *blobs)
        if is_placed:
            placing.loosen(self._pid)
        if meanwhile:
            meanwhile()
        while True:
            yield Wait(self._socket)  # as a read would come too early
            answer, [result] = yield from receiving(self._socket, _ANSWERS)
            if isinstance(answer, Answer):
                return answer, result
            assert hear
            hear(answer)

    def _watching(self, call: Call[R]) -> Call[R]:
        """Makes a call, and kills a fork that would keep its pass's memory and credit for good.

        One that is seen suspended only once may be waking from a pause of the whole server.
        """
        look_s, suspended_looks, unwanted_looks = time.monotonic() + LOOK_S, 0, 0
        try:
            wait = next(call)
            while True:
                wait = call.send(is_given_up := (yield wait))
                if time.monotonic() < look_s:
                    continue
                look_s, pid = time.monotonic() + LOOK_S, self._pid or self._fork_server_pid
                suspended_looks = suspended_looks + 1 if _is_suspended(pid) else 0
                unwanted_looks += is_given_up
                if suspended_looks == 2:
                    log.warning("kills its worker process %d, which has been suspended", pid)
                    _kill(pid)
                if unwanted_looks == _LOOKS_OF_GRACE:
                    log.warning(
                        "kills a worker process, which has not ended work that was given up"
                    )
                    _kill(self._pid)
        except StopIteration as end:
            result: R = end.value
            return result


class _Room:
    """Shared memory for the activations of one pass, and then for their gradient."""

    def __init__(self, number: int, size_bytes: int) -> None:
        self.number, self.is_spoilt = number, False
        self.head_start: HeadStart | None = None  # of the activations that are arriving
        self.memory = shared_memory.allocate(size_bytes + -size_bytes % mmap.PAGESIZE)
        if (file := shared_memory.file_of(self.memory)) is None:
            raise ModelError("no memory can be shared with a worker process")
        self.file = file

    def asking(
        self, fork: _Fork, order: Order, *blobs: Buffer, hear: _Hear = None
    ) -> Call[tuple[Answer, Buffer]]:
        """Asks a fork to work here. One that is given up may write on, which spoils the room."""
        try:
            return (yield from fork.asking(order, *blobs, hear=hear))
        except BaseException:
            self.is_spoilt |= fork.has_ended()
            raise


class _LentRoom(np.ndarray[tuple[int], np.dtype[np.uint8]]):
    room: _Room


class _LentFork(np.ndarray[tuple[int], np.dtype[np.uint8]]):
    fork: _Fork


class _ForkedPass:
    def __init__(self, lent: _LentRoom, worker: _LentFork, features: bytes) -> None:
        self._lent, self._worker = lent, worker
        self.features, self.gradient_norm = features, 0.0

    @blocking
    def backward(self, feature_gradient: Buffer) -> Call[tuple[memoryview, bytes]]:
        activation_gradient, gradient, _ = yield from self._finishing(feature_gradient)
        return activation_gradient, bytes(gradient)

    @blocking
    def finish(
        self,
        feature_gradient: Buffer,
        allocate: Allocate | None = None,
        leaving: Leaving | None = None,
    ) -> Call[Gradients]:
        return self._finishing(feature_gradient, leaving)

    def _finishing(self, pulled: Buffer, leaving: Leaving | None = None) -> Call[Gradients]:
        def hear(made: Made) -> None:
            assert leaving
            leaving(lent.data[: made.size_bytes], made.final_bytes)

        lent, worker = self._lent, self._worker
        order = Order("backward", tells_progress=bool(leaving))
        answer, _ = yield from lent.room.asking(worker.fork, order, pulled, hear=hear)
        self.gradient_norm, gradient = answer.gradient_norm, worker.data[-answer.gradient_bytes :]
        return Gradients(lent.data[: answer.size_bytes], gradient, answer.gradient_digest)


def _is_suspended(pid: int) -> bool:
    with contextlib.suppress(OSError):  # it has ended, which its socket will show
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")
    return False


def _kill(pid: int) -> NoReturn:
    """Lets the caller go on at once, even if the kernel cannot end the process yet."""
    if pid:
        os.kill(pid, signal.SIGKILL)
    raise ConnectionError("it has been killed")


def _error_in(answer: Answer, words: Buffer) -> Exception:
    error = _ERRORS[answer.error](bytes(words).decode())
    error.__context__ = MemoryError() if answer.is_passing else None  # which a node outlasts
    return error


def _end(fork_server: subprocess.Popen[bytes], connection: socket.socket) -> None:
    fork_server.kill()
    fork_server.wait()
    connection.close()
