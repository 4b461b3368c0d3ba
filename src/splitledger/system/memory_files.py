"""Makes files that lie in memory and have no name, so that they are gone with their last reader.

This asks the C library, as Python has `os.memfd_create` only if it was built against a glibc that
has that function. The Pythons of conda-forge are built against an older one.
"""

import ctypes
import os

_CLOSE_ON_EXEC = 1  # MFD_CLOEXEC
_create = ctypes.CDLL(None, use_errno=True).memfd_create


def memory_file(label: str) -> int:
    """Returns the descriptor of an empty file. The label only shows in /proc."""
    if (descriptor := int(_create(label.encode(), _CLOSE_ON_EXEC))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor
