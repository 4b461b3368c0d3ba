"""The program at the other end of `forks.py`, and the messages between the two.

The fork server pins the trunk's numerics, checks and builds the network, and from then on only
forks, as that of `multiprocessing` does. It never has a second thread, so it can fork safely, and
all its forks share its PyTorch. A fork obeys one order after another, until its socket is closed.

It answers every order once, with two exceptions. `arrived` has no answer: see `head_starts.py`. And
`backward` may be asked to say beforehand how much of the activations' gradient is `Made`.
"""

import contextlib
import errno
import functools
import gc
import logging
import mmap
import os
import signal
import socket
import sys
import traceback
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

import msgspec

from splitledger.config.job import Job
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.learning import numerics
from splitledger.monitoring.logs import LogFormat, start_logging
from splitledger.node.process import PASS_NICENESS, dying_with_us, yield_by
from splitledger.protocol.entries import TRUNK, Begin
from splitledger.protocol.models import (
    Buffer,
    Cut,
    ModelError,
    NonFiniteError,
    RoundFacts,
    TrunkSizes,
)
from splitledger.system.allocator import give_back_freed_memory, keep_heap_small
from splitledger.trunk import shared_memory
from splitledger.trunk.calls import Call, Wait, blocking

if TYPE_CHECKING:
    from splitledger.learning.trunk import Trunk
    from splitledger.learning.trunk_pass import Pass, Prepared

log = logging.getLogger(__name__)

_MOST_BLOBS = 3  # with one message
_FIRST_TOLD_PART = 8  # of the activations' gradient


class Setup(msgspec.Struct):
    """Tells the fork server the job. Initial weights follow, unless they come from the seed."""

    job: Job
    log_as: list[tuple[str, LogFormat]]
    aside: str | None  # the folder for what is set aside


class Built(msgspec.Struct, tag=True):
    """Says that the fork server has built the trunk. The trunk's initial state follows."""

    cut: Cut
    sizes: TrunkSizes
    served_bytes: int
    terms: Begin | None  # if its kernels are the hospitals'
    can_start_early: bool  # with the activations of a batch's first studies


class Forked(msgspec.Struct):
    """The first message on a fork's socket. The fork server sends it, as the fork may hang."""

    pid: int


class Order(msgspec.Struct):
    verb: str
    size_bytes: int = 0  # of the activations, in the room that is the first blob
    facts: RoundFacts | None = None
    rooms: list[int] = []  # the number of that room, and then of all that the server still has
    head_start: int = 0  # the number of one that this begins or goes on with
    arrived_bytes: int = 0
    tells_progress: bool = False


class Made(msgspec.Struct, tag=True):
    """Says that the first bytes of the activations' gradient are final."""

    final_bytes: int
    size_bytes: int  # of it all


class Answer(msgspec.Struct, tag=True):
    """A fork's answer to an order, with either the result or the error."""

    size_bytes: int = 0  # of the activations' gradient, which takes their place in the room
    gradient_norm: float = 0.0
    gradient_bytes: int = 0  # of the trunk's gradient, which ends where the shared memory does
    gradient_digest: bytes = b""
    error: str = ""
    is_passing: bool = False


def sending(connection: socket.socket, message: msgspec.Struct, *blobs: Buffer) -> Call[None]:
    """Sends a blob in shared memory as its descriptor, and any other as it is, without a copy."""
    files = [shared_memory.file_of(blob) for blob in blobs]
    sizes = [(len(blob), file is not None) for blob, file in zip(blobs, files, strict=True)]
    head = msgspec.msgpack.encode((message, sizes))
    shared = [file for file in files if file is not None]
    inline = (blob for blob, file in zip(blobs, files, strict=True) if file is None)
    parts = [memoryview(part) for part in (len(head).to_bytes(8) + head, *inline)]
    while parts:
        try:
            sent_bytes, shared = socket.send_fds(connection, parts, shared), []
        except BlockingIOError:
            yield Wait(connection, is_to_write=True)
            continue
        while parts and sent_bytes >= len(parts[0]):
            sent_bytes -= len(parts.pop(0))
        parts[:1] = [part[sent_bytes:] for part in parts[:1]]


def receiving(connection: socket.socket, kind: Any) -> Call[tuple[Any, list[Buffer]]]:
    while True:
        try:
            begun, files, flags, _ = socket.recv_fds(connection, 8, _MOST_BLOBS)
            break
        except BlockingIOError:
            yield Wait(connection)
    try:
        if flags & socket.MSG_CTRUNC:
            raise OSError(errno.EMFILE, "no descriptor is free for shared memory")
        begun += yield from _reading(connection, 8 - len(begun))
        head = yield from _reading(connection, int.from_bytes(begun))
        message, sizes = _decoder_of(kind).decode(head)
        blobs: list[Buffer] = []
        for size, is_shared in sizes:
            if is_shared:
                blobs.append(shared_memory.attach(files.pop(0), size))
            else:
                blobs.append((yield from _reading(connection, size)))
        return message, blobs
    finally:
        for file in files:
            os.close(file)


send, receive = blocking(sending), blocking(receiving)


@functools.cache
def _decoder_of(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(tuple[kind, list[tuple[int, bool]]])


def _reading(connection: socket.socket, size_bytes: int) -> Call[bytes]:
    parts = []
    while size_bytes:
        try:
            parts.append(connection.recv(size_bytes, socket.MSG_WAITALL))
        except BlockingIOError:
            yield Wait(connection)
            continue
        if not parts[-1]:
            raise ConnectionError("it has ended")
        size_bytes -= len(parts[-1])
    return b"".join(parts)


def _tell(connection: socket.socket, error: Exception) -> None:
    passes = is_passing(error) or is_passing(error.__cause__)
    if not isinstance(error, ModelError | NonFiniteError | BadInputError | FatalError):
        error = BadInputError(repr(error)) if passes else FatalError(traceback.format_exc())
    words = str(error).encode(errors="replace")
    send(connection, Answer(error=type(error).__name__, is_passing=passes), words)


def _serve_forks(server: socket.socket) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    setup, [start] = receive(server, Setup)
    for node, form in setup.log_as:
        start_logging(node, form)
    try:
        trunk, built = _build(setup.job, bytes(start) or None)
        send(server, built, shared_memory.set_aside(setup.aside, trunk.initial_state()))
    except Exception as error:
        return _tell(server, error)
    give_back_freed_memory()  # the checks have taken several times the trunk's size
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # so that the kernel reaps the forks
    while True:
        work, files, _, _ = socket.recv_fds(server, 16, 2)
        if not work:
            return None
        die_with_us = dying_with_us()
        # The server will find its socket closed, and ask anew. With no free descriptor, none comes.
        with contextlib.suppress(OSError, IndexError):
            if not (pid := os.fork()):
                with contextlib.suppress(BaseException):
                    die_with_us()
                    server.close()
                    _Computer(setup, trunk, *files).serve(work.decode())
                os._exit(1)
            with socket.socket(fileno=files.pop(0)) as forks:  # which is silent until asked
                send(forks, Forked(pid))
        for file in files:
            os.close(file)


def _build(job: Job, start: bytes | None) -> tuple["Trunk", Built]:
    numerics.pin(job.numerics.trunk)
    keep_heap_small()
    gc.disable()  # a fifth of the time that PyTorch takes to import is spent looking for garbage
    from splitledger.learning.terms import own_terms
    from splitledger.learning.trunk import Trunk, sizes_of
    from splitledger.node.crashes import check_in_child

    gc.freeze()
    gc.enable()
    if slowness := numerics.slowness_of(job.numerics.trunk):
        log.warning("%s", slowness)
    check_in_child(job, node=TRUNK, cores=len(os.sched_getaffinity(0)))
    trunk = Trunk(job, start, in_bfloat16=job.numerics.trunk == "bfloat16")
    terms = own_terms(job) if job.numerics.trunk == "portable" else None
    _ = trunk.frozen_weights  # which all forks then share
    gc.freeze()  # or a fork's collector would write to, and so copy, every page that it shares
    return trunk, Built(trunk.cut, sizes_of(job), trunk.served_bytes, terms, trunk.can_start_early)


class _Computer:
    """What a fork holds between orders."""

    def __init__(self, setup: Setup, trunk: "Trunk", socket_file: int, shared_file: int) -> None:
        self._job, self._trunk = setup.job, trunk
        self._allocate_aside = functools.partial(shared_memory.allocate_aside, setup.aside)
        self._socket = socket.socket(fileno=socket_file)
        self._shared = memoryview(mmap.mmap(shared_file, 0))
        self._pass: tuple[Pass, memoryview] | None = None  # with its activations
        self._head_start: tuple[int, Prepared] | None = None  # with its number
        self._rooms: dict[int, memoryview] = {}

    def serve(self, work: str) -> NoReturn:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        with contextlib.suppress(OSError):
            Path("/proc/self/comm").write_text(work)  # for `top`
        yield_by(PASS_NICENESS if work == "passes" else 0)
        numerics.share_passes(self._job.numerics.threads_a_pass)
        while True:
            self._answer()

    def _answer(self) -> None:
        """The blobs are this function's locals, so an idle fork keeps no old version alive."""
        order, blobs = receive(self._socket, Order)
        if order.verb == "arrived":
            return self._go_ahead(order, *blobs)
        try:
            send(self._socket, *self._obey(order, *blobs))
        except (ModelError, NonFiniteError, BadInputError) as error:
            _tell(self._socket, error)

    def _go_ahead(self, order: Order, *blobs: Buffer) -> None:
        """The first such order brings the room and the weights. `forward` will meet any error."""
        with contextlib.suppress(ModelError, NonFiniteError, MemoryError):
            if blobs:
                self._pass = self._head_start = None
                activations = self._mapped(order.rooms, blobs[0])[: order.size_bytes]
                prepared = self._trunk.prepare(blobs[1], activations, is_early=True)
                self._head_start = order.head_start, prepared
            if self._head_start:
                self._head_start[1].arrived(order.arrived_bytes)

    def _backward(self, begun: "Pass", room: memoryview, order: Order, pulled: Buffer) -> Answer:
        told_bytes = 0

        def tell(final_bytes: int, size_bytes: int) -> None:
            """Ever more seldom, as it gains on the wire and each word wakes the server."""
            nonlocal told_bytes
            least_bytes = max(2 * told_bytes, size_bytes / _FIRST_TOLD_PART)
            if order.tells_progress and least_bytes <= final_bytes < size_bytes:
                send(self._socket, Made(told_bytes := final_bytes, size_bytes), b"")

        packed, gradient, named = begun.finish(pulled, self._room_for_gradient, tell=tell)
        room[: len(packed)] = packed
        return Answer(len(packed), begun.gradient_norm, len(gradient), named)

    def _room_for_gradient(self, size_bytes: int) -> memoryview:
        assert size_bytes <= len(self._shared)
        return self._shared[-size_bytes:]

    def _obey(self, order: Order, *blobs: Buffer) -> tuple[Answer, Buffer]:
        held, self._pass = self._pass, None
        early, self._head_start = self._head_start, None
        prepared = early[1] if early and early[0] == order.head_start else None
        if order.verb == "backward" and held:
            return self._backward(*held, order, blobs[0]), b""
        del held, early  # a pass that was refused on its way, or has lost its workspace
        if order.facts:
            return Answer(), self._round(order.verb, order.facts, *blobs)
        if order.verb == "whole":
            return Answer(), self._trunk.whole_in(blobs[0], self._allocate_aside)
        if order.verb == "fingerprint":
            from splitledger.learning.terms import trunk_fingerprint

            return Answer(), trunk_fingerprint(self._job, self._trunk).encode()
        room = self._mapped(order.rooms, blobs[0])
        served, activations = blobs[1], room[: order.size_bytes]
        if order.verb == "infer":
            return Answer(), self._trunk.infer(served, activations, bytes(blobs[2]))
        if order.verb == "measure":
            return Answer(), self._trunk.measure(served, activations, bytes(blobs[2]))
        if prepared:
            begun = self._trunk.go_on(prepared, may_overwrite=True)
        else:
            begun = self._trunk.forward(served, activations, may_overwrite=True)
        self._pass = begun, activations
        return Answer(), begun.features

    def _mapped(self, numbers: list[int], attached: Buffer) -> memoryview:
        """Returns a room for writing. It stays mapped, which spares a fault for every page."""
        self._rooms = {number: self._rooms[number] for number in numbers if number in self._rooms}
        room = self._rooms.get(numbers[0]) or shared_memory.to_change(attached)
        assert room is not None
        self._rooms[numbers[0]] = room
        return room

    def _round(self, verb: str, facts: RoundFacts, state: Buffer, total: Buffer) -> Buffer:
        """Returns the next state, or nothing if the server's own has been changed."""
        own = shared_memory.to_change(state) if verb == "apply" else None
        if own is None:
            after = self._trunk.next_state(state, total, facts, self._allocate_aside)
        else:
            after = self._trunk.apply(own, total, facts, self._allocate_aside)
        if len(after) > len(state):
            give_back_freed_memory()  # the optimiser's first tensors were made on the heap
        return b"" if after is own else after


if __name__ == "__main__":
    with contextlib.suppress(ConnectionError):
        _serve_forks(socket.socket(fileno=int(sys.argv[1])))
