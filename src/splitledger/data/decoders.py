"""Decodes many scans on several cores. They are processes: JPEG 2000 holds Python's lock."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool

import numpy as np

from splitledger.errors import BadInputError, is_passing
from splitledger.learning.studies import Floats

Decode = Callable[[], Floats]

DECODERS = min(8, len(os.sched_getaffinity(0)))  # each may hold a full-size picture several times
_SCANS_AT_ONCE = 256


def decoded(scans: list[Decode], in_parallel: bool) -> Iterator[Floats | str]:
    """Yields each scan in turn, or its problem and the fix. A `Dataset` may not bear a fork."""
    if not in_parallel:
        yield from map(_attempt, scans)
        return
    done, processes = 0, min(DECODERS, len(scans))
    while done < len(scans):
        fork = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(processes, fork, _follow_parent) as pool:
            try:
                while batch := scans[done : done + _SCANS_AT_ONCE]:
                    for result in pool.map(_attempt, batch):
                        done += 1
                        yield result
            except BrokenProcessPool:
                # Only with a single process is it known which file was to blame.
                if processes == 1:
                    done += 1
                    yield _unreadable("its decoder crashed")
                processes = 1


def why(error: Exception) -> str:
    return " ".join(str(error).split()).rstrip(".") or type(error).__name__


def raise_if_passing(error: BaseException | None) -> None:
    """It says nothing of the file. Libraries wrap such an error in their own, so look beneath."""
    while error:
        if is_passing(error) and not isinstance(error, BadInputError):
            raise error from None
        error = error.__cause__ or error.__context__


def _attempt(decode: Decode) -> Floats | str:
    try:
        scan = decode()
    except Exception as error:
        raise_if_passing(error)
        return str(error) if isinstance(error, BadInputError) else _unreadable(why(error))
    return (
        scan if np.isfinite(scan).all() else _unreadable("it has pixels that are NaN or infinite")
    )


def _unreadable(cause: str) -> str:
    return f"cannot be read ({cause}). Replace it, or leave it out."


def _follow_parent() -> None:
    """A decoder that outlived a killed parent would hold on to its locks."""

    def watch() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.set_wakeup_fd(-1)  # the parent's event loop must not take our signals for its own
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    threading.Thread(target=watch, daemon=True).start()
