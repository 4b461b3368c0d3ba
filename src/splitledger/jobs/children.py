"""Starts the process of one job at a hospital, learns its outcome, and makes sure that it ends.

It stays in the process group of `serve`, so a signal to the group reaches both, and the kernel
kills it if `serve` ends. `serve` itself only ever stops it as a crash would.
"""

import asyncio
import contextlib
import importlib
import logging
import os
import signal
import traceback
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
        process = _Fork([*map(str, arguments)], told.fileno())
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


class _Fork:
    """Runs a command in a fork, which has to import only what `serve` has not."""

    def __init__(self, arguments: list[str], told: int) -> None:
        self.returncode: int | None = None
        die_with_us = dying_with_us()
        self.pid = os.fork()
        if self.pid:
            return
        status = 1
        try:
            die_with_us()
            signal.set_wakeup_fd(-1)
            nothing = os.open(os.devnull, os.O_RDWR)
            for each in map(int, os.listdir("/proc/self/fd")):
                if each > 2 and each not in (told, nothing):
                    os.dup2(nothing, each)  # so that no old object closes a new file
            os.environ[DESCRIPTOR], sys.argv[1:] = str(told), arguments
            logging.getLogger().handlers.clear()
            importlib.import_module("splitledger.cli").main()
        except SystemExit as end:
            status = int(end.code or 0)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)

    def poll(self) -> int | None:
        if self.returncode is None and (found := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.returncode = os.waitstatus_to_exitcode(found[1])
        return self.returncode

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
