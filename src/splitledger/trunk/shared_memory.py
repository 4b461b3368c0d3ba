"""Memory that a trunk server and its forks hand to each other by its descriptor, without a copy.

Whoever allocates a buffer fills it once, and nobody changes it afterwards. Whoever receives it gets
a private mapping, so even a user's code that writes to a weight spoils no other process's. The
kernel frees the memory when the last process has let go of it.

A buffer *ends* on a cache line. Most tensors fill whole lines, so they then begin on one too, and a
pass can read them where they lie.
"""

import mmap
import os
import weakref

import numpy as np

from splitledger.learning.layout import private_memory
from splitledger.protocol.models import Buffer

_LINE_BYTES = 64


class _Mapping(mmap.mmap):
    file: int
    size_bytes: int  # of the buffer, which is less than a line shorter than the mapping


def allocate(size_bytes: int) -> memoryview:
    """Returns new memory. A process that is out of descriptors gets private memory instead."""
    try:
        file = os.memfd_create("trunk")
    except OSError:
        return private_memory(size_bytes)
    try:
        return _mapped(file, size_bytes, is_new=True)
    except OSError:
        return private_memory(size_bytes)


def shared(buffer: Buffer) -> Buffer:
    """Returns the same bytes in shared memory."""
    if file_of(buffer) is not None:
        return buffer
    copy = allocate(len(buffer))
    np.copyto(np.frombuffer(copy, np.uint8), np.frombuffer(buffer, np.uint8))
    return copy


def file_of(buffer: Buffer) -> int | None:
    """Returns the descriptor by which another process can `attach` the buffer, if it has one."""
    mapping = memoryview(buffer).obj
    is_whole = isinstance(mapping, _Mapping) and mapping.size_bytes == len(buffer)
    return mapping.file if isinstance(mapping, _Mapping) and is_whole else None


def attach(file: int, size_bytes: int) -> memoryview:
    """Returns another process's buffer, and takes the descriptor over."""
    return _mapped(file, size_bytes, is_new=False)


def _mapped(file: int, size_bytes: int, is_new: bool) -> memoryview:
    padding_bytes = _LINE_BYTES - size_bytes % _LINE_BYTES
    try:
        if is_new:
            os.ftruncate(file, padding_bytes + size_bytes)
        access = mmap.ACCESS_WRITE if is_new else mmap.ACCESS_COPY
        mapping = _Mapping(file, padding_bytes + size_bytes, access=access)
    except BaseException:
        os.close(file)
        raise
    mapping.file, mapping.size_bytes = file, size_bytes
    weakref.finalize(mapping, os.close, file)
    return memoryview(mapping)[padding_bytes:]
