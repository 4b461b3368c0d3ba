"""A fork of a node that has just started, which becomes the node's first process for a job.

A new interpreter would import most of what the node has imported, and only once the node knows its
job. The fork is made before any thread, lock or socket exists, so it is as good as a new program.
"""

import contextlib
import os
import signal
import socket
import sys
from collections.abc import Callable

import msgspec

from splitledger.outcomes import DESCRIPTOR, Notes
from splitledger.process import dying_with_us

_MOST_BYTES = 1 << 20


class Spare:
    """The parent's end, which is like a `Popen` once it has been started."""

    def __init__(self, pid: int, way: socket.socket) -> None:
        self.pid, self._way = pid, way
        self.returncode: int | None = None

    def start(self, arguments: list[str], notes: Notes) -> bool:
        """Returns False if the fork has died meanwhile."""
        with self._way, contextlib.suppress(OSError):
            socket.send_fds(self._way, [msgspec.json.encode(arguments)], [notes.descriptor])
            return True
        return False

    def poll(self) -> int | None:
        if self.returncode is None and (found := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.returncode = os.waitstatus_to_exitcode(found[1])
        return self.returncode

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)


unused: list[Spare] = []


def fork(get_ready: Callable[[], object]) -> list[str] | None:
    """Returns None in the parent. The fork gets the arguments of the command that it is to run."""
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    die_with_us = dying_with_us()
    if pid := os.fork():
        theirs.close()
        unused.append(Spare(pid, ours))
        return None
    die_with_us()
    ours.close()
    is_ready = False
    with contextlib.suppress(Exception):
        get_ready()
        is_ready = True
    with theirs:
        told, descriptors, *_ = socket.recv_fds(theirs, _MOST_BYTES, 1)
    if not descriptors:  # the parent has gone, or no descriptor is free
        os.kill(os.getpid(), signal.SIGKILL)
    os.environ[DESCRIPTOR] = str(descriptors[0])
    arguments = msgspec.json.decode(told, type=list[str])
    sys.orig_argv[1 - len(sys.argv) :] = sys.argv[1:] = arguments
    if not is_ready:  # an import that has failed half way cannot be tried again
        os.execv(sys.executable, sys.orig_argv)
    return arguments
