"""Starts a process for `run`, `start` or `serve`, learns its outcome, and makes sure that it ends.

The kernel kills it if its parent ends. The parent itself only ever stops it as a crash would.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Any

import psutil

from splitledger.node.process import dying_with_us
from splitledger.system.allocator import preloading_tcmalloc
from splitledger.system.outcomes import DESCRIPTOR, Notes, Outcome

SPLITLEDGER = sys.executable, "-P", "-m", "splitledger"
_LOOK_S = 0.05
_DYING_S = 5.0  # a process that waits for a disk may take any time


async def run_command(
    *arguments: object, is_quiet: bool = False, notes: Notes | None = None
) -> Outcome:
    """Runs `splitledger` to its end, in our process group, so a signal to that reaches both."""
    command = [*SPLITLEDGER, *map(str, arguments)]
    output = subprocess.DEVNULL if is_quiet else None
    with contextlib.nullcontext(notes) if notes else Notes() as notes:
        async with started(command, notes, {}, stdout=output) as process:
            return notes.outcome(await status_of(process))


@contextlib.asynccontextmanager
async def started(
    command: Sequence[str], notes: Notes, variables: dict[str, str], **options: Any
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """The block ends only once nothing is left of the process, or of a group that it leads."""
    process = subprocess.Popen(  # noqa: ASYNC220
        command,
        stdin=subprocess.DEVNULL,
        env=os.environ | preloading_tcmalloc() | variables | {DESCRIPTOR: str(notes.descriptor)},
        pass_fds=[notes.descriptor],
        preexec_fn=dying_with_us(),
        **options,
    )
    try:
        yield process
    finally:
        if "process_group" in options:
            await insist(process.pid, signal.SIGKILL, "ZX")
        elif process.poll() is None:
            await _kill_with_its_children(process)
        process.wait()


async def _kill_with_its_children(process: subprocess.Popen[bytes]) -> None:
    family: list[psutil.Process] = []
    with contextlib.suppress(psutil.Error, OSError):
        family = psutil.Process(process.pid).children(recursive=True)
    process.kill()
    for member in family:
        with contextlib.suppress(psutil.Error):
            member.kill()
    await status_of(process)
    while any(each.is_running() and not _is_in("ZX", each.pid) for each in family):
        await asyncio.sleep(_LOOK_S)


def kill_all_children() -> None:
    """For a process that is to become another program, as the kernel would leave them running."""
    family: list[psutil.Process] = []
    with contextlib.suppress(psutil.Error):
        family = psutil.Process().children(recursive=True)
    for member in family:
        with contextlib.suppress(psutil.Error, OSError):
            member.kill()
    until_s = time.monotonic() + _DYING_S
    while time.monotonic() < until_s and not all(_is_in("ZX", each.pid) for each in family):
        time.sleep(_LOOK_S)
    with contextlib.suppress(ChildProcessError):  # the next program would never reap them
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


async def status_of(process: subprocess.Popen[bytes]) -> int:
    while process.poll() is None:
        await asyncio.sleep(_LOOK_S)
    return process.returncode


async def insist(group: int, number: int, states: str) -> None:
    """Signals the group until it is in one of these states."""
    while True:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, number)
        if all(_is_in(states, pid) for pid in group_of(group)):
            return
        await asyncio.sleep(0.01)


def group_of(leader: int) -> list[int]:
    members = []
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            if os.getpgid(pid) == leader:
                members.append(pid)
    return members


def _is_in(states: str, pid: int) -> bool:
    """Of proc(5), for every thread: a process shows as a zombie while others hold its files."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError, IndexError):
                if (thread / "stat").read_text().rpartition(") ")[2][0] not in states:
                    return False
    return True
