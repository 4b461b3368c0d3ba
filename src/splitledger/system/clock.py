"""The time of day as `run` records it, which setting the machine's clock does not move.

The report subtracts the times that different processes have noted. Under `run` they share a
machine, so they can all count from its boot, and add what the launcher has found the time to be.
"""

import contextlib
import os
import time
from collections.abc import Iterator

_BOOTED = "SPLITLEDGER_BOOTED_S"


def boot_time_s() -> float:
    """Returns the time since the machine was started, with any time for which it was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def time_of_day_s() -> float:
    return float(booted) + boot_time_s() if (booted := os.getenv(_BOOTED)) else time.time()


def set_ahead_s() -> float:
    """Returns how far the machine's clock is from that time, or 0 for less than a second."""
    ahead_s = min((time.time() - time_of_day_s() for _ in range(2)), key=abs)  # one may be paused
    return ahead_s if abs(ahead_s) >= 1 else 0.0


@contextlib.contextmanager
def held_steady(not_before_s: float) -> Iterator[None]:
    """Holds for this process, and for all that it starts meanwhile."""
    os.environ[_BOOTED] = repr(max(time.time(), not_before_s) - boot_time_s())
    try:
        yield
    finally:
        os.environ.pop(_BOOTED, None)
