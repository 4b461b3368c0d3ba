"""Keeps large writes from queueing at a disk ahead of the small syncs on which everybody waits.

The log and the ledger may share a disk with gradients of hundreds of MB. A file's `fsync` would
queue all of the file at once. So a large file goes to the disk a chunk at a time, while its next
chunk is being made. journal/slow-disks.md has the measurements.
"""

import ctypes
import errno
import os

_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint
_WAIT_AND_WRITE = 3  # SYNC_FILE_RANGE_WAIT_BEFORE and SYNC_FILE_RANGE_WRITE
_NOT_OFFERED = errno.ENOSYS, errno.EOPNOTSUPP, errno.EPERM  # by a sandbox or a file system


def write_behind(descriptor: int) -> None:
    """Waits for what the last call has sent to the disk, and sends the rest. It syncs nothing.

    If this raises, the file is spoilt, as a later `fsync` would not report that error again.
    """
    has_failed = _sync_file_range(descriptor, 0, 0, _WAIT_AND_WRITE)
    if has_failed and (code := ctypes.get_errno()) not in _NOT_OFFERED:
        raise OSError(code, os.strerror(code))
