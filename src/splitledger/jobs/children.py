"""Starts the process of one job at a hospital, learns its outcome, and makes sure that it ends.

It stays in the process group of `serve`, so a signal to the group reaches both, and the kernel
kills it if `serve` ends. `serve` itself only ever stops it as a crash would.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
from collections.abc import Callable

import psutil

from splitledger.allocator import preloading_tcmalloc
from splitledger.memory_files import memory_file
from splitledger.outcomes import DESCRIPTOR, RESTING, Outcome, outcome_told
from splitledger.process import dying_with_us

_LOOK_S = 0.05


async def run_command(
    *arguments: object, is_quiet: bool = False, rests: Callable[[], None] = lambda: None
) -> Outcome:
    """Runs `splitledger` to its end. If it is cancelled, it returns once that is gone.

    `rests` is called once the process has said that it takes part in a paused job.
    """
    with os.fdopen(memory_file("outcome"), "rb") as told:
        process = subprocess.Popen(  # noqa: ASYNC220
            [sys.executable, "-P", "-m", "splitledger", *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL if is_quiet else None,
            env=os.environ | preloading_tcmalloc() | {DESCRIPTOR: str(told.fileno())},
            pass_fds=[told.fileno()],
            preexec_fn=dying_with_us(),
        )
        try:
            while process.poll() is None:
                if os.pread(told.fileno(), len(RESTING), 0) == RESTING:
                    rests()
                await asyncio.sleep(_LOOK_S)
        finally:
            await _kill(process)
        return outcome_told(process.returncode, told.read())


async def _kill(process: subprocess.Popen[bytes]) -> None:
    """Kills the process and all that it has started."""
    family: list[psutil.Process] = []
    if process.poll() is None:
        with contextlib.suppress(psutil.Error, OSError):
            family = psutil.Process(process.pid).children(recursive=True)
        process.kill()
    for member in family:
        with contextlib.suppress(psutil.Error):
            member.kill()
    while process.poll() is None or any(map(_is_alive, family)):
        await asyncio.sleep(_LOOK_S)


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False
