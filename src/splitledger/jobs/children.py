"""Starts a process for `run`, `start` or `serve`, learns its outcome, and makes sure that it ends.

The kernel kills it if its parent ends. The parent itself only ever stops it as a crash would.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from splitledger.allocator import preloading_tcmalloc
from splitledger.jobs import spare
from splitledger.jobs.spare import Spare
from splitledger.outcomes import DESCRIPTOR, Notes, Outcome
from splitledger.process import dying_with_us

SPLITLEDGER = sys.executable, "-P", "-m", "splitledger"
_LOOK_S = 0.05
Process = subprocess.Popen[bytes] | Spare


async def run_command(
    *arguments: object, is_quiet: bool = False, notes: Notes | None = None
) -> Outcome:
    """Runs `splitledger` to its end, in our process group, so a signal to that reaches both."""
    words, output = [*map(str, arguments)], subprocess.DEVNULL if is_quiet else None
    with contextlib.nullcontext(notes) if notes else Notes() as notes:
        process: Process | None = spare.unused.pop() if spare.unused else None
        if not (isinstance(process, Spare) and process.start(words, notes)):
            process = start([*SPLITLEDGER, *words], notes, {}, stdout=output)
        try:
            return notes.outcome(await status_of(process))
        finally:
            if process.poll() is None:
                await _kill_with_its_children(process)


def start(
    command: Sequence[str], notes: Notes, variables: dict[str, str], **options: Any
) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        env=os.environ | preloading_tcmalloc() | variables | {DESCRIPTOR: str(notes.descriptor)},
        pass_fds=[notes.descriptor],
        preexec_fn=dying_with_us(),
        **options,
    )


async def _kill_with_its_children(process: Process) -> None:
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


async def status_of(process: Process) -> int:
    while (status := process.poll()) is None:
        await asyncio.sleep(_LOOK_S)
    return status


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
