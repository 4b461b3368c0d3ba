"""Decodes many scans on several cores. They are processes: JPEG 2000 holds Python's lock."""

import functools
import math
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Generator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import TypeVar

import numpy as np

from splitledger.errors import BadInputError, SourceError, is_passing
from splitledger.learning.studies import Floats, Shape

Decode = Callable[[], Floats]
Source = TypeVar("Source")
Read = TypeVar("Read")

DECODERS = min(8, len(os.sched_getaffinity(0)))  # each may hold a full-size picture several times
_SCANS_AT_ONCE = 256
_PIXELS_TOGETHER = 1 << 18  # in one parcel, which then has 1 MiB


def decoded(
    scans: list[Decode], in_parallel: bool, shape: Shape | None = None
) -> Generator[Floats | str, None, None]:
    """Yields each scan in turn, or its problem and the fix."""
    return from_decoders(attempt, scans, in_parallel, shape)


def from_decoders(
    read: Callable[[Source], Read], sources: list[Source], in_parallel: bool, shape: Shape | None
) -> Generator[Read | str, None, None]:
    """Yields what `read` makes of each source in turn, or a problem if that crashes its decoder.

    A `Dataset` may not bear a fork. Scans of a small `shape` go to a decoder several at a time,
    because handing one over can cost as much as decoding it. Closing this ends the decoders.
    """
    if not in_parallel:
        yield from map(read, sources)
        return
    done, processes = 0, min(DECODERS, len(sources))
    fitting = _PIXELS_TOGETHER // math.prod(shape) if shape else 1
    # Each decoder gets several parcels of a batch, so that none waits long for the others.
    together = max(1, min(fitting, min(len(sources), _SCANS_AT_ONCE) // (4 * DECODERS)))
    work = functools.partial(_result_or_error, read)
    while done < len(sources):
        fork = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(processes, fork, follow_parent) as pool:
            try:
                while batch := sources[done : done + _SCANS_AT_ONCE]:
                    for result in pool.map(work, batch, chunksize=together):
                        if isinstance(result, Exception):
                            raise result
                        done += 1
                        yield result
            except BrokenProcessPool:
                # Only with one file at a time is it known which file was to blame.
                if processes == together == 1:
                    done += 1
                    yield unreadable("its decoder crashed")
                processes = together = 1


def _result_or_error(read: Callable[[Source], Read], source: Source) -> Read | Exception:
    """Returns an error as a result, so that it is raised at its own scan's turn in a parcel."""
    try:
        return read(source)
    except Exception as error:
        return error


def why(error: Exception) -> str:
    return " ".join(str(error).split()).rstrip(".") or type(error).__name__


def raise_if_passing(error: BaseException | None) -> None:
    """It says nothing of the file. Libraries wrap such an error in their own, so look beneath."""
    while error:
        if is_passing(error) and not isinstance(error, BadInputError):
            raise error from None
        error = error.__cause__ or error.__context__


def attempt(decode: Decode) -> Floats | str:
    """Returns the scan, or its problem and the fix."""
    try:
        scan = decode()
    except SourceError:
        raise
    except Exception as error:
        raise_if_passing(error)
        return str(error) if isinstance(error, BadInputError) else unreadable(why(error))
    return scan if np.isfinite(scan).all() else unreadable("it has pixels that are NaN or infinite")


def unreadable(cause: str) -> str:
    return f"cannot be read ({cause}). Replace it, or leave it out."


def follow_parent() -> None:
    """A decoder that outlived a killed parent would hold on to its locks."""

    def watch() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.set_wakeup_fd(-1)  # the parent's event loop must not take our signals for its own
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    threading.Thread(target=watch, daemon=True).start()
