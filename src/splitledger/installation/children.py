"""Starts the process of one job at this node, reads its output, and makes sure that it ends.

It stays in the process group of `serve`, so a signal to the group reaches both, and the kernel
kills it if `serve` ends. `serve` itself only ever stops it as a crash would.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from typing import IO, NamedTuple

import psutil

from splitledger.allocator import preloading_tcmalloc
from splitledger.process import dying_with_us

_LOOK_S = 0.05
_LAST_WORDS_S = 1.0  # what it has started may keep its pipe open


class Exit(NamedTuple):
    status: int
    error: str  # what it said last


async def run_command(*arguments: object, is_quiet: bool = False) -> Exit:
    """Runs `splitledger` to its end. If it is cancelled, it returns once that is gone."""
    process = subprocess.Popen(  # noqa: ASYNC220
        [sys.executable, "-P", "-m", "splitledger", *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL if is_quiet else None,
        stderr=subprocess.PIPE,
        env=os.environ | preloading_tcmalloc(),
        preexec_fn=dying_with_us(),
    )
    last: list[str] = []
    passing_on = threading.Thread(target=_pass_on, args=(process.stderr, last), daemon=True)
    try:
        passing_on.start()
        while process.poll() is None:
            await asyncio.sleep(_LOOK_S)
    finally:
        await _kill(process)
    await asyncio.to_thread(passing_on.join, _LAST_WORDS_S)
    if process.returncode < 0:
        return Exit(process.returncode, f"it was killed by signal {-process.returncode}")
    return Exit(process.returncode, "".join(last).removeprefix("error: ") or "it says nothing")


def _pass_on(said: IO[bytes], last: list[str]) -> None:
    """Keeps the last error, or else the last line."""
    with said:
        for line in _lines(said):
            with contextlib.suppress(OSError):
                os.write(sys.stderr.fileno(), line)
            text = line.decode(errors="replace").rstrip()
            if text.startswith("error: ") or not "".join(last).startswith("error: "):
                last[:] = [text]


def _lines(said: IO[bytes]) -> Iterator[bytes]:
    while True:
        try:
            yield from iter(said.readline, b"")
            return
        except (OSError, MemoryError):
            time.sleep(_LOOK_S)


async def _kill(process: subprocess.Popen[bytes]) -> None:
    """With all that it has started, such as an etcd whose ports the next job needs."""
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
