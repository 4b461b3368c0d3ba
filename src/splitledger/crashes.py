"""Runs a user's network for the first time in a child process, so that a crash can be explained.

A fault in a native library ends a process with a signal and no words. So the child notes each layer
as it begins, in memory that it shares with its parent, and the parent names the last one. The child
is a fork, which spares importing PyTorch again.
"""

import logging
import mmap
import os
import signal
import time
import traceback
from collections.abc import Callable
from typing import BinaryIO, NoReturn

import msgspec

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.learning.network.building import fault
from splitledger.learning.network.check import check_network
from splitledger.learning.network.parts import follow_layers
from splitledger.process import dying_with_us

log = logging.getLogger(__name__)

_NOTE_BYTES = 400
_NOTICE_S = 60.0


class _Outcome(msgspec.Struct):
    job: Job | None = None
    problem: str = ""
    is_passing: bool = False
    is_the_users: bool = True


def check_in_child(job: Job, findings: int | None = None, node: str = "") -> None:
    """As `check_network`, but a crash is a `BadInputError` too."""

    def check(job: Job) -> Job:
        check_network(job, findings, node)
        return job

    in_child(check, job)


def in_child(work: Callable[[Job], Job], job: Job) -> Job:
    """Returns `work(job)`.

    The child would inherit the locks of any thread that is at work, or still ending after `join`.
    So a node calls this before it starts its first thread.
    """
    if job.network.build == STAND_IN:
        return work(job)
    die_with_us = dying_with_us()
    with mmap.mmap(-1, _NOTE_BYTES) as note, os.fdopen(os.memfd_create(""), "w+b", 0) as file:
        if not (child := os.fork()):
            _be_child(lambda: work(job), die_with_us, note, file)
        status = _until_ended(child, note)
        file.seek(0)
        written, where = file.read(), _where(note)
    if written:
        outcome = msgspec.msgpack.decode(written, type=_Outcome)
    else:
        problem = str(fault(job.network, _explained(status, where)))
        outcome = _Outcome(problem=problem, is_passing=status == -signal.SIGKILL)
    if outcome.job:
        return outcome.job
    error = (BadInputError if outcome.is_the_users else FatalError)(outcome.problem)
    error.__context__ = MemoryError() if outcome.is_passing else None  # which a node outlasts
    raise error


def _be_child(
    work: Callable[[], Job], die_with_us: Callable[[], None], note: mmap.mmap, file: BinaryIO
) -> NoReturn:
    def tell(layer: str) -> None:
        note[:] = layer.encode()[:_NOTE_BYTES].ljust(_NOTE_BYTES, b"\0")

    try:
        try:
            die_with_us()
            follow_layers(tell)
            outcome = _Outcome(work())
        except Exception as error:
            outcome = _Outcome(problem=str(error), is_passing=is_passing(error))
            if not (isinstance(error, BadInputError) or outcome.is_passing):
                outcome.problem, outcome.is_the_users = traceback.format_exc(), False
        file.write(msgspec.msgpack.encode(outcome))
    finally:
        os._exit(1)  # it must never return into its parent's work


def _until_ended(child: int, note: mmap.mmap) -> int:
    """Returns its exit status. A large network takes long, so there is no limit but a notice."""
    notice_s = time.monotonic() + _NOTICE_S
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        time.sleep(0.02)
        if time.monotonic() > notice_s:
            log.warning("Process %d is still testing the neural network. %s", child, _where(note))
            notice_s += _NOTICE_S
    return os.waitstatus_to_exitcode(ended[1])


def _where(note: mmap.mmap) -> str:
    layer = note[:].rstrip(b"\0").decode(errors="replace")
    return f"The last layer to begin was {layer}." if layer else "No layer had begun yet."


def _explained(status: int, where: str) -> str:
    if status >= 0:
        return f"its code ended the process that was testing it. {where} Remove any call to `exit`."
    killed = (
        f"signal {-status} ({signal.strsignal(-status)}) ended the process that was testing it."
    )
    if status == -signal.SIGKILL:
        return f"{killed} {where} Linux does that when memory runs out: make the network smaller."
    return (
        f"{killed} {where} That is a fault in compiled code, such as PyTorch's. Give that layer "
        "other sizes, or replace it with one that computes the same. If that does not help, try "
        "the layers that ran before it."
    )
