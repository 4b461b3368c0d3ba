"""Runs a user's network for the first time in a child process, so that a crash can be explained.

A fault in a native library ends a process with a signal and no words. So the child notes each layer
as it begins, in memory that it shares with its parent, and the parent names the last one. The child
is a fork, which spares importing PyTorch again.

A large network's checks take minutes in all. So the child builds the network, and then runs each
check in a child of its own, as many at once as the cores and the memory allow.
"""

import contextlib
import logging
import mmap
import os
import signal
import time
import traceback
from collections.abc import Callable, Sequence
from typing import NoReturn

import msgspec
import psutil

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.learning.network.building import fault, network_of
from splitledger.learning.network.check import Check, checks_of, own_checks
from splitledger.learning.network.parts import follow_layers
from splitledger.learning.network.user_code import code_digest
from splitledger.node.process import CHECKED_CODE, dying_with_us, usable_memory_bytes
from splitledger.protocol.entries import TRUNK
from splitledger.system.memory_files import memory_file

log = logging.getLogger(__name__)

_NOTE_BYTES = 400
_NOTICE_S = 60.0
_LOOK_S = 0.02
_WORTH_FORKS_BYTES = 256 << 20  # of a pass. The checks of a smaller one take a few seconds.
_CHECK_COPIES = 8  # of the weights, which one check may hold
_CHECK_STUDIES = 8  # whose activations one check may hold, unless it tries a whole batch
_MEMORY_SHARE = 0.25  # of what is available, as other nodes may be starting on this machine

_notes: list[mmap.mmap] = []  # in a child: its own, and those of the children above it


class _Outcome(msgspec.Struct):
    job: Job | None = None
    problem: str | None = None
    is_passing: bool = False
    is_the_users: bool = True


def check_in_child(job: Job, findings: int | None = None, node: str = "", cores: int = 1) -> None:
    """Does what `check_network` does, but a crash is a `BadInputError` too.

    A node of `run` leaves out what its launcher has just checked, with the same libraries.
    """
    checked = os.environ.get(CHECKED_CODE)
    is_checked = checked is not None and checked == code_digest(job.network)
    is_checked &= node != TRUNK or job.numerics.trunk == "portable"

    def check(job: Job) -> Job:
        if is_checked:
            for own in own_checks(job, findings, node):
                own()
        else:
            check_side_by_side(job, findings, node, cores)
        return job

    in_child(check, job)


def check_side_by_side(job: Job, findings: int | None, node: str, cores: int) -> None:
    """Does what `check_network` does, on up to so many cores. Call it within `in_child`."""
    checks, network = checks_of(job, findings, node), network_of(job, findings)
    pass_bytes = network.held_bytes(job.batch_size)
    each_bytes = network.held_bytes(_CHECK_STUDIES) + _CHECK_COPIES * network.trunk.weights_bytes
    memory_bytes = _MEMORY_SHARE * min(usable_memory_bytes(), psutil.virtual_memory().available)
    at_once = min(cores, int((memory_bytes - pass_bytes) / each_bytes))
    if at_once > 1 and pass_bytes >= _WORTH_FORKS_BYTES:
        return in_children(checks, job, at_once)
    for check in checks:
        check()
    return None


def in_child(work: Callable[[Job], Job], job: Job) -> Job:
    """Returns `work(job)`.

    The child would inherit the locks of any thread that is at work, or still ending after `join`.
    So a node calls this before it starts its first thread.
    """
    if job.network.build == STAND_IN:
        return work(job)
    with contextlib.closing(_Child(lambda: work(job), job)) as child:
        while not child.has_ended():
            time.sleep(_LOOK_S)
        result = child.result()
    assert result is not None
    return result


def in_children(checks: Sequence[Check], job: Job, at_once: int) -> None:
    """Runs each check in a child. Raises the error of the first in the list that fails."""
    children: list[_Child] = []
    with contextlib.ExitStack() as stack:
        for place in range(len(checks)):
            while place == len(children) or not children[place].has_ended():
                free = at_once - sum(not child.has_ended() for child in children)
                for check in checks[len(children) :][:free]:
                    children.append(stack.enter_context(contextlib.closing(_Child(check, job))))
                time.sleep(_LOOK_S)
            children[place].result()


class _Child:
    """A process that has been forked to do one piece of work with a job's network."""

    def __init__(self, work: Callable[[], object], job: Job) -> None:
        self._job, self._note = job, mmap.mmap(-1, _NOTE_BYTES)
        self._file = os.fdopen(memory_file(""), "w+b", 0)
        self._status: int | None = None
        self._notice_s = time.monotonic() + _NOTICE_S
        die_with_us = dying_with_us()
        self._pid = os.fork() or self._be(work, die_with_us)

    def has_ended(self) -> bool:
        """Looks without waiting. A large network takes long, so there is no limit but a notice."""
        if self._status is None and (ended := os.waitpid(self._pid, os.WNOHANG))[0]:
            self._status = os.waitstatus_to_exitcode(ended[1])
        if self._status is None and not _notes and time.monotonic() > self._notice_s:
            log.warning(
                "Process %d is still testing the neural network. %s", self._pid, self._where()
            )
            self._notice_s += _NOTICE_S
        return self._status is not None

    def result(self) -> Job | None:
        """Returns the job that the work has returned, if any, or raises what stopped the work."""
        assert self._status is not None
        self._file.seek(0)
        if written := self._file.read():
            outcome = msgspec.msgpack.decode(written, type=_Outcome)
        else:
            problem = str(fault(self._job.network, _explained(self._status, self._where())))
            outcome = _Outcome(problem=problem, is_passing=self._status == -signal.SIGKILL)
        if outcome.problem is None:
            return outcome.job
        error = (BadInputError if outcome.is_the_users else FatalError)(outcome.problem)
        error.__context__ = MemoryError() if outcome.is_passing else None  # which a node outlasts
        raise error

    def close(self) -> None:
        if self._status is None:
            os.kill(self._pid, signal.SIGKILL)
            os.waitpid(self._pid, 0)
        self._note.close()
        self._file.close()

    def _be(self, work: Callable[[], object], die_with_us: Callable[[], None]) -> NoReturn:
        try:
            try:
                die_with_us()
                if not _notes:
                    follow_layers(_tell)
                _notes.append(self._note)
                outcome = _Outcome(result if isinstance(result := work(), Job) else None)
            except Exception as error:
                outcome = _Outcome(problem=str(error), is_passing=is_passing(error))
                if not (isinstance(error, BadInputError) or outcome.is_passing):
                    outcome.problem, outcome.is_the_users = traceback.format_exc(), False
            self._file.write(msgspec.msgpack.encode(outcome))
        finally:
            os._exit(1)  # it must never return into its parent's work

    def _where(self) -> str:
        layer = self._note[:].rstrip(b"\0").decode(errors="replace")
        return f"The last layer to begin was {layer}." if layer else "No layer had begun yet."


def _tell(layer: str) -> None:
    for note in _notes:
        note[:] = layer.encode()[:_NOTE_BYTES].ljust(_NOTE_BYTES, b"\0")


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
