"""The time on a hospital's link that all its processes share, by a file with the credentials.

For each direction the file says until when the link is booked, by the machine's monotonic clock.
Whoever is about to move bytes books their time at the limit's speed, and waits until that time has
come. So the turns go in the order of asking, and a process that ends leaves nothing to clear up.
"""

import contextlib
import enum
import fcntl
import logging
import os
import struct
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

log = logging.getLogger(__name__)

CREDIT_S = 0.02  # of unused time may be made up for, as timers fire late
_FURTHEST_S = 10.0  # a booking beyond this is from before the machine was started, or is damaged
_LOCK_TRIES, _LOCK_S = 4, 0.0005
_BOOKED = struct.Struct("dd")


class Way(enum.IntEnum):
    UP = 0
    DOWN = 1


class Allowance:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._booked_s = [0.0, 0.0]  # which must do while the file cannot be used
        self._has_warned = False

    def book(self, times_s: Mapping[Way, float]) -> dict[Way, float]:
        """Returns how long it is until each of these times begins."""
        waits_s = None
        try:
            with self._locked() as file:
                stored = os.pread(file, _BOOKED.size, 0)
                if len(stored) == _BOOKED.size:
                    self._booked_s = [*_BOOKED.unpack(stored)]
                waits_s = {way: self._book(way, for_s) for way, for_s in times_s.items()}
                os.pwrite(file, _BOOKED.pack(*self._booked_s), 0)
        except OSError as error:
            if not self._has_warned:
                self._has_warned = True
                log.warning(
                    "cannot use %s (%s), so for now the limit holds only for each of this "
                    "hospital's processes by itself. Make that file writable.",
                    self._path,
                    error.strerror,
                )
        return waits_s or {way: self._book(way, for_s) for way, for_s in times_s.items()}

    def _book(self, way: Way, for_s: float) -> float:
        at_s, booked_s = time.monotonic(), self._booked_s[way]
        start_s = max(booked_s, at_s - CREDIT_S) if booked_s < at_s + _FURTHEST_S else at_s
        self._booked_s[way] = start_s + for_s
        return max(0.0, start_s - at_s)

    @contextlib.contextmanager
    def _locked(self) -> Iterator[int]:
        """It is opened each time, so that all use one file even if that is deleted or restored.

        A process may be paused with the lock, so the others soon go on without. At worst, a race
        then loses one booking.
        """
        file = self._open()
        try:
            for _ in range(_LOCK_TRIES):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                time.sleep(_LOCK_S)
            yield file
        finally:
            os.close(file)

    def _open(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.open(self._path, os.O_RDWR | os.O_NOFOLLOW)
        file = os.open(self._path, os.O_RDWR | os.O_NOFOLLOW | os.O_CREAT, 0o600)
        with contextlib.suppress(OSError):  # a command that root runs must not shut the service out
            owner = self._path.parent.stat()
            os.fchown(file, owner.st_uid, owner.st_gid)
        return file
