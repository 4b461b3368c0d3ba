"""Keeps large writes from queueing at a disk ahead of the small syncs on which everybody waits.

The log and the ledger may share a disk with gradients of hundreds of MB. A file's `fsync` would
queue all of the file at once, so a large file goes to the disk a chunk at a time (`write_out`).
Only so many chunks are at the disk as it can write in a moment (`Pacer`). journal/slow-disks.md has
the measurements.
"""

import contextlib
import ctypes
import errno
import os
import threading
import time
from collections.abc import Iterator

QUEUE_S = 0.1  # for which a sync may wait behind chunks. The shortest timeouts are 0.7 s.

_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint
_WRITE_AND_WAIT = 7  # SYNC_FILE_RANGE_WAIT_BEFORE, _WRITE and _WAIT_AFTER
_NOT_OFFERED = errno.ENOSYS, errno.EOPNOTSUPP, errno.EPERM  # by a sandbox or a file system


def write_out(descriptor: int) -> None:
    """Returns once the disk has taken all that was written to a file. It makes nothing durable.

    If this raises, the file is spoilt, as a later `fsync` would not report that error again.
    """
    has_failed = _sync_file_range(descriptor, 0, 0, _WRITE_AND_WAIT)
    if has_failed and (code := ctypes.get_errno()) not in _NOT_OFFERED:
        raise OSError(code, os.strerror(code))


class Pacer:
    """Lets as many threads write at once as the disk serves in `QUEUE_S`, by its last write."""

    def __init__(self, most: int) -> None:
        self._most, self._allowed, self._writing = most, 1, 0
        self._ended = threading.Condition()

    @contextlib.contextmanager
    def turn(self) -> Iterator[None]:
        with self._ended:
            self._ended.wait_for(lambda: self._writing < self._allowed)
            self._writing = place = self._writing + 1
        began_s = time.monotonic()
        try:
            yield
        finally:
            each_s = max(QUEUE_S / self._most, (time.monotonic() - began_s) / place)
            with self._ended:
                self._allowed, self._writing = max(1, int(QUEUE_S / each_s)), self._writing - 1
                self._ended.notify(max(0, self._allowed - self._writing))
