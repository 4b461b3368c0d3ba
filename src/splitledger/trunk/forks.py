"""Computes the trunk in other processes, so the server loads neither PyTorch nor users' code.

Each pass has a *fork* to itself, from the upload until its gradient is sent. So no pass waits
for another's interpreter, and a crash or a lack of memory costs that one step. The activations, and
then their gradient, lie in memory that the fork shares with the server. A fork that has finished
waits for the next pass. Rounds have forks of their own. Each version of the trunk lies once in
memory, however many forks read it (`shared_memory.py`).

All forks come from the fork server (`fork_server.py`), a program that has the trunk's numerics and
has built the network. A call here only passes the work on, and blocks until it is done.
"""

import asyncio
import collections
import contextlib
import functools
import logging
import mmap
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.numerics import PORTABLE
from splitledger.config.timing import LOOK_S
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.adding import add_up, served_of
from splitledger.monitoring.logs import started_as
from splitledger.process import dying_with_us, given_up
from splitledger.protocol.entries import Begin
from splitledger.protocol.models import (
    Buffer,
    Cut,
    ModelError,
    NonFiniteError,
    RoundFacts,
    TrunkPass,
    TrunkSizes,
)
from splitledger.protocol.steps import digest
from splitledger.trunk import shared_memory
from splitledger.trunk.fork_server import Answer, Built, Forked, Order, Setup, receive, send

log = logging.getLogger(__name__)

FORK_BYTES = 12 << 20  # that a fork takes, whatever it computes
_ROUNDS_FORK_BYTES = 48 << 20  # that the fork for rounds takes, with its sockets' buffers
_FROZEN_COPIES = 4  # as built, for passes, in version 0, and in a snapshot's version
_LOOKS_OF_GRACE = 4  # for which a fork may go on with work that nobody wants any more
_ERRORS = {each.__name__: each for each in (ModelError, NonFiniteError, BadInputError, FatalError)}


def beside_a_pass(weights_bytes: int) -> int:
    """Its fork, the version that it keeps alive, and the server's own copy of its gradient."""
    return max(FORK_BYTES, 2 * weights_bytes)


def beside_the_rounds(sizes: TrunkSizes) -> int:
    """What a server takes for rounds, apart from its copies of the weights that they change."""
    return _ROUNDS_FORK_BYTES + _FROZEN_COPIES * sizes.frozen_bytes + sizes.optimiser_bytes


class ForkedTrunk:
    """Implements `TrunkModel` with the job's numerics. Its first use waits for the fork server."""

    def __init__(self, job: Job, start: bytes | None = None, aside: Path | None = None) -> None:
        """The calling thread must outlive it. What it sets aside lies in the folder `aside`."""
        self._job, self._aside = job, str(aside.absolute()) if aside else None
        self._idle: dict[str, list[_Fork]] = collections.defaultdict(list)
        self._asked: dict[_Fork, threading.Event] = {}  # with the event of `given_up`
        self._fork_server, theirs = socket.socketpair()
        with theirs:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", Setup.__module__, str(theirs.fileno())],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
                pass_fds=[theirs.fileno()],
                preexec_fn=dying_with_us(),
            )
        self._fork_server_pid, self._fork_server_status = process.pid, process.poll
        self.close = weakref.finalize(self, _end, process, self._fork_server)
        with contextlib.suppress(ConnectionError):  # which `_built` will find too
            send(self._fork_server, Setup(job, started_as, self._aside), start or b"")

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
        if self._job.numerics == PORTABLE:
            terms = self._built[0].terms
            assert terms is not None
            return replace(terms, trunk=digest(self.initial_state()))
        # The log records the hospitals' fingerprint too, and that needs their kernels.
        with contextlib.closing(ForkedTrunk(replace(self._job, numerics=PORTABLE))) as portable:
            with contextlib.closing(self._fork("rounds")) as fork:
                fingerprint = bytes(fork.ask(Order("fingerprint"))[1]).decode()
            own = {"job": self._job.identity(), "trunk": digest(self.initial_state())}
            return replace(portable.terms(), trunk_numerics=fingerprint, **own)

    def held_bytes(self, studies: int) -> int:
        """A fork keeps the memory of its largest pass, so a short batch counts as a full one.

        The fork itself counts too, unless the budget would then have no room for a single pass.
        """
        whole_bytes = self.sizes.pass_bytes + beside_a_pass(self.sizes.weights_bytes)
        return max(self.sizes.pass_bytes, min(whole_bytes, self._job.trunk_memory_mib << 20))

    def room(self, size_bytes: int) -> memoryview | None:
        with contextlib.suppress(ModelError):  # which `forward` will meet again
            return self._share(size_bytes).data
        return None

    def initial_state(self) -> Buffer:
        return self._built[1]

    def served(self, state: Buffer) -> Buffer:
        return served_of(shared_memory.checked(state), shared_memory.allocate)

    def shared(self, served: Buffer) -> Buffer:
        return shared_memory.shared(served)

    def add(self, total: Buffer | None, gradients: Sequence[tuple[float, Buffer]]) -> Buffer:
        return add_up(total, gradients)

    def forward(self, served: Buffer, activations: Buffer) -> TrunkPass:
        return _ForkedPass(self._in_shared(activations), served)

    def measure(self, served: Buffer, activations: Buffer, so_far: bytes) -> bytes:
        shared = self._in_shared(activations)
        return shared.fork.read("measure", served, len(shared), so_far)

    def infer(self, served: Buffer, activations: Buffer, statistics: bytes = b"") -> bytes:
        shared = self._in_shared(activations)
        return shared.fork.read("infer", served, len(shared), statistics)

    def advance(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        return self._for_rounds(Order("advance", facts=facts), state, total)

    def advance_in_place(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        own = shared_memory.changeable(state)
        return self._for_rounds(Order("apply", facts=facts), own, total) or own

    def set_aside(self, data: Buffer) -> Buffer:
        return shared_memory.set_aside(self._aside, data)

    def whole(self, state: Buffer) -> Buffer:
        if not self.sizes.frozen_bytes:
            return shared_memory.checked(state)
        return self._for_rounds(Order("whole"), state)

    def _for_rounds(self, order: Order, state: Buffer, *more: Buffer) -> Buffer:
        fork = self._take("rounds")
        try:
            return shared_memory.checked(fork.ask(order, shared_memory.checked(state), *more)[1])
        finally:
            self._idle["rounds"] = [fork]  # a second would keep its owners' memory too

    async def keep_ending_the_stopped(self) -> NoReturn:
        """A call cannot be cancelled, so a paused or hung fork would keep its credit for good.

        One that is seen stopped only once may be waking from a pause of the whole server.
        """
        before: set[int] = set()
        looks: dict[threading.Event, int] = {}
        while True:
            await asyncio.sleep(LOOK_S)
            if self._fork_server_status() is not None:
                _end_without_fork_server()
            for pid in before & (stopped := set(_stopped_in_family(self._fork_server_pid))):
                log.warning("kills its worker process %d, which has been suspended", pid)
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            before = stopped
            unwanted = {event: fork for fork, event in self._asked.copy().items() if event.is_set()}
            looks = {event: looks.get(event, 0) + 1 for event in unwanted}
            for event in (event for event in unwanted if looks[event] == _LOOKS_OF_GRACE):
                log.warning("kills a worker process, which has not ended work that was given up")
                unwanted[event].kill()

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

    def _share(self, size_bytes: int) -> "_Shared":
        """Its fork is idle again once no view of it is left."""
        fork = self._take("passes")
        shared = _Shared((size_bytes,), np.uint8, fork.memory)
        shared.fork = fork
        weakref.finalize(shared, self._idle["passes"].append, fork)
        return shared

    def _in_shared(self, activations: Buffer) -> "_Shared":
        if isinstance(room := memoryview(activations).obj, _Shared):
            return room
        shared = self._share(len(activations))
        shared[:] = np.frombuffer(activations, np.uint8)
        return shared

    def _take(self, work: str) -> "_Fork":
        """The last to have finished, whose caches are warm. Any thread may come here at once."""
        with contextlib.suppress(IndexError):
            while (fork := self._idle[work].pop()).has_ended():
                log.warning("replaces a worker process that computed its %s and has died", work)
                fork.close()
            return fork
        try:
            return self._fork(work)
        except OSError as error:
            raise ModelError(f"no worker process can be started: {error!r}") from error

    def _fork(self, work: str) -> "_Fork":
        try:
            shared_bytes = self._job.batch_size * self.cut.activation_bytes
            return _Fork(self._fork_server, work, shared_bytes, self._asked)
        except ConnectionError:
            _end_without_fork_server()
            raise


def _end_without_fork_server() -> None:
    log.error("its fork server has been killed, so this server exits and must be restarted")
    signal.raise_signal(signal.SIGKILL)  # an exit status would ask for a person


class _Fork:
    def __init__(
        self,
        fork_server: socket.socket,
        work: str,
        shared_bytes: int,
        asked: dict["_Fork", threading.Event],
    ) -> None:
        """Its memory is new, since a fork that was given up may still be writing to its own."""
        self._socket, theirs = socket.socketpair()
        self.close: Callable[[], object] = weakref.finalize(self, self._socket.close)
        with theirs, os.fdopen(os.memfd_create("shared"), "r+b") as file:
            file.truncate(shared_bytes)
            self.memory = memoryview(mmap.mmap(file.fileno(), shared_bytes))
            socket.send_fds(fork_server, [work.encode()], [theirs.fileno(), file.fileno()])
        self._pid, self._asked = 0, asked

    def kill(self) -> None:
        """Whoever waits for its answer is let go, even if the kernel cannot end it yet."""
        if self._pid and not self.has_ended():
            with contextlib.suppress(OSError):
                os.kill(self._pid, signal.SIGKILL)
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def has_ended(self) -> bool:
        if self._socket.fileno() < 0:
            return True
        (poll := select.poll()).register(self._socket, select.POLLHUP)
        return bool(poll.poll(0))

    def read(self, verb: str, served: Buffer, size_bytes: int, *more: bytes) -> bytes:
        """Returns the result for the activations that are in its shared memory."""
        return bytes(self.ask(Order(verb, size_bytes), served, *more)[1])

    def ask(self, order: Order, *blobs: Buffer) -> tuple[Answer, Buffer]:
        try:
            if event := given_up.get():
                self._asked[self] = event
            self._pid = self._pid or receive(self._socket, Forked)[0].pid
            send(self._socket, order, *blobs)
            answer, [result] = receive(self._socket, Answer)
        except (OSError, MemoryError) as error:
            self.close()  # or the next pass could be given this one's answer
            raise ModelError(f"the worker process was lost: {error!r}") from error
        finally:
            self._asked.pop(self, None)
        if answer.is_passing:  # oneDNN never makes a kernel again, once it has lacked the memory
            self.close()
        if answer.error:
            raise _error_in(answer, result)
        return answer, result


class _Shared(np.ndarray[tuple[int], np.dtype[np.uint8]]):
    fork: _Fork


class _ForkedPass:
    def __init__(self, shared: _Shared, served: Buffer) -> None:
        self._shared, self.gradient_norm = shared, 0.0
        self.features = shared.fork.read("forward", served, len(shared))

    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        answer, gradient = self._shared.fork.ask(Order("backward"), feature_gradient)
        self.gradient_norm = answer.gradient_norm
        return self._shared.data[: answer.size_bytes], bytes(gradient)


def _stopped_in_family(parent: int) -> Iterator[int]:
    family = [parent]
    with contextlib.suppress(OSError):
        family += map(int, Path(f"/proc/{parent}/task/{parent}/children").read_text().split())
    for pid in family:
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T"):
                yield pid


def _error_in(answer: Answer, words: Buffer) -> Exception:
    error = _ERRORS[answer.error](bytes(words).decode())
    error.__context__ = MemoryError() if answer.is_passing else None  # which a node outlasts
    return error


def _end(fork_server: subprocess.Popen[bytes], connection: socket.socket) -> None:
    fork_server.kill()
    fork_server.wait()
    connection.close()
