"""A node that runs short of descriptors or memory as it starts waits, and then starts afresh.

It becomes a new program under the same process ID, because an import that has failed half way,
PyTorch's above all, cannot be tried again. Once it runs, `process.live_in` does the waiting.
"""

import contextlib
import mmap
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from splitledger.errors import is_passing
from splitledger.system.concurrency import first_cause

_APART_S = 1.0
_THREAD_BYTES = 1 << 20  # more than a thread needs beside its stack
_start_thread = threading.Thread.start


@contextlib.contextmanager
def shortages_outlasted() -> Iterator[None]:
    threading.Thread.start = _start_if_there_is_memory  # type: ignore[assignment, method-assign]
    try:
        yield
    except Exception as error:
        cause = first_cause(error)
        if not is_passing(cause):
            raise
        with contextlib.suppress(OSError):
            print(f"will restart once this temporary error has passed: {cause!r}", file=sys.stderr)
        while True:
            time.sleep(_APART_S)
            with contextlib.suppress(OSError, MemoryError, subprocess.CalledProcessError):
                # There is no way back from `execv`, so first see that a program gets this far.
                trial = [sys.executable, "-P", "-c", f"import {__name__}"]
                subprocess.run(trial, check=True, capture_output=True)
                os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def _start_if_there_is_memory(thread: threading.Thread) -> None:
    """Python's own `start` waits for ever for a thread that gets a used stack and then no memory.

    Any pool may start a thread from the event loop, and asyncio does as it ends.
    """
    try:
        mmap.mmap(-1, _THREAD_BYTES, mmap.MAP_PRIVATE).close()
    except OSError:
        raise RuntimeError("can't start new thread") from None
    _start_thread(thread)
