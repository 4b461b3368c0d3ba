"""Starts a run's hospitals as forks of one *ancestor*, so that PyTorch is imported only once.

That import is nearly all of a hospital's start, and forty of them keep a machine busy while its
first hospitals already train (journal/ends-of-a-job.md). The ancestor reads no job, key or study.
Each fork goes on as `splitledger hospital` would, in a process group of its own.

Only a hospital's first process is a fork. It restarts as it would on a machine of its own. It also
starts in that way if the ancestor has failed, and then says for itself what is wrong.

The ancestor is the forks' parent, so it tells the launcher how each has ended, on a socket for that
fork. The kernel kills the forks if the ancestor ends, and the ancestor if the launcher does.
"""

import asyncio
import contextlib
import ctypes
import os
import select
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from splitledger.jobs.children import SPLITLEDGER, insist
from splitledger.node.process import dying_with_us
from splitledger.system.allocator import preloading_tcmalloc
from splitledger.system.outcomes import DESCRIPTOR, Notes

_MESSAGE_BYTES = 1 << 13
_BORN = b"pid "  # a fork that ends before it has said this leaves only its status
_TITLE_ROOM = 128  # in the ancestor's command line, which a fork overwrites with its own
_PATIENCE_S = 10.0  # for a fork to be made
_LOOK_S = 0.05


@dataclass
class Fork:
    pid: int
    _line: socket.socket

    async def status(self) -> int:
        said = await asyncio.get_running_loop().sock_recv(self._line, _MESSAGE_BYTES)
        return int(said or -signal.SIGKILL)

    @contextlib.asynccontextmanager
    async def living(self) -> AsyncIterator[None]:
        """The block ends only once nothing is left of its group."""
        with self._line:
            try:
                yield
            finally:
                await insist(self.pid, signal.SIGKILL, "ZX")


class Ancestor:
    """The launcher's end. It makes no fork outside `running`."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._settled = asyncio.Event()  # it has done its imports, or has ended
        self._settled.set()

    @contextlib.asynccontextmanager
    async def running(self, root: Path, variables: dict[str, str]) -> AsyncIterator[None]:
        loop, (self._orders, theirs) = asyncio.get_running_loop(), _pair()

        def settle() -> None:
            loop.remove_reader(self._orders)
            self._settled.set()

        with self._orders:
            with theirs:
                option = f"--forks={theirs.fileno():0{_TITLE_ROOM}}"
                self._process = subprocess.Popen(  # noqa: ASYNC220
                    [*SPLITLEDGER, "hospital", root, option],
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    env=os.environ | preloading_tcmalloc() | variables | {DESCRIPTOR: ""},
                    pass_fds=[theirs.fileno()],
                    process_group=0,
                    preexec_fn=dying_with_us(),
                )
            try:
                self._settled.clear()
                loop.add_reader(self._orders, settle)
                yield
            finally:
                settle()
                self._end()

    async def until_settled(self) -> None:
        await self._settled.wait()

    def fork(self, node_file: Path, log: int, notes: Notes) -> Fork | None:
        """Blocks for a moment, as `Popen` does, so that no fault can miss the new process."""
        if not self._process:
            return None
        line, theirs = _pair()
        try:
            with theirs:
                descriptors = [theirs.fileno(), log, notes.descriptor]
                socket.send_fds(self._orders, [os.fsencode(node_file)], descriptors)
            line.settimeout(_PATIENCE_S)
            pid = int(line.recv(_MESSAGE_BYTES).partition(_BORN)[2])
        except (OSError, ValueError):
            line.close()
            self._end()  # or it could yet make a second process for this hospital
            return None
        line.setblocking(False)
        return Fork(pid, line)

    def _end(self) -> None:
        if process := self._process:
            self._process = None
            process.kill()
            process.wait()


def _pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def be_the_ancestor(descriptor: int) -> Path:
    """Returns only in a fork, with the node file of the hospital that it is to be."""
    lines: dict[int, socket.socket] = {}
    die_with_us = dying_with_us()
    with socket.socket(fileno=descriptor) as orders, contextlib.ExitStack() as others:
        orders.send(b"ready")
        (watched := select.poll()).register(orders, select.POLLIN)
        while True:
            if watched.poll(1000 * _LOOK_S if lines else None):
                name, descriptors, _, _ = socket.recv_fds(orders, _MESSAGE_BYTES, 3)
                line, log, notes = socket.socket(fileno=descriptors[0]), *descriptors[1:]
                others.enter_context(line)
                if not (pid := os.fork()):
                    die_with_us()
                    _take_over(node_file := Path(os.fsdecode(name)), log, notes)
                    line.send(b"%b%d" % (_BORN, os.getpid()))  # only now may it be paused
                    return node_file
                lines[pid] = line
                os.close(log)
                os.close(notes)
            while lines and (ended := os.waitpid(-1, os.WNOHANG))[0]:
                with lines.pop(ended[0]) as line, contextlib.suppress(OSError):
                    line.send(b"%d" % os.waitstatus_to_exitcode(ended[1]))


def _take_over(node_file: Path, log: int, notes: int) -> None:
    """Gives this fork all that it would have if it had been started for this hospital."""
    os.setpgid(0, 0)
    for output in sys.stdout, sys.stderr:
        os.dup2(log, output.fileno())
    os.close(log)
    os.environ[DESCRIPTOR] = str(notes)
    sys.argv[2:] = sys.orig_argv[-2:] = [str(node_file)]
    with contextlib.suppress(OSError):  # for `ps`, which reads the arguments' own memory
        fields = Path("/proc/self/stat").read_text().rpartition(") ")[2].split()
        start, end = map(int, fields[45:47])
        title = b"\0".join(map(os.fsencode, sys.orig_argv))[: end - start - 1]
        if start:
            ctypes.memmove(start, title.ljust(end - start, b"\0"), end - start)
