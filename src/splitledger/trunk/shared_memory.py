"""Memory that a trunk server and its forks hand to each other by its descriptor, without a copy.

Whoever allocates a buffer fills it once, and nobody changes it afterwards. Whoever receives it gets
a private mapping, so even a user's code that writes to a weight spoils no other process's. The
kernel frees the memory when the last process has let go of it. The one exception is a *changeable*
buffer, which holds the latest state while the fork for rounds updates it.

What is seldom needed is *set aside* in a file that has no name. The kernel then keeps it in memory
only while that memory is spare, and a crash leaves nothing behind. A disk may change what it
holds, so such a buffer is `checked` before each use.

A buffer *ends* on a cache line. Most tensors fill whole lines, so they then begin on one too, and a
pass can read them where they lie.
"""

import contextlib
import logging
import mmap
import os
import signal
import tempfile
import weakref
from collections.abc import Callable
from pathlib import Path

import numpy as np

from splitledger.learning.layout import private_memory
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import digest
from splitledger.system.memory_files import memory_file

log = logging.getLogger(__name__)

_LINE_BYTES = 64


class _Mapping(mmap.mmap):
    file: int
    size_bytes: int  # of the buffer, which is less than a line shorter than the mapping
    is_changeable = False
    found_no_room = False  # on the disk, so it lies in memory that no budget counts
    digest = b""  # if it lies on a disk


def allocate(size_bytes: int) -> memoryview:
    """Returns new memory. A process that is out of descriptors gets private memory instead."""
    try:
        file = memory_file("trunk")
    except OSError:
        return private_memory(size_bytes)
    try:
        return _mapped(file, size_bytes, mmap.ACCESS_WRITE, os.ftruncate)
    except OSError:
        return private_memory(size_bytes)


class Spare:
    """Has a buffer's pages before it is needed, as fresh pages cost ten times the filling."""

    def __init__(self) -> None:
        self._ready: list[memoryview] = []  # so that two threads cannot both take it

    def prepare(self, size_bytes: int) -> None:
        with contextlib.suppress(MemoryError):  # which `allocate` will meet again
            room = self.allocate(size_bytes)
            np.frombuffer(room, np.uint8)[:: mmap.PAGESIZE] = 0
            self._ready.append(room)

    def allocate(self, size_bytes: int) -> memoryview:
        with contextlib.suppress(IndexError):
            if len(ready := self._ready.pop()) == size_bytes:
                return ready
        return allocate(size_bytes)


def allocate_aside(folder: str | None, size_bytes: int) -> memoryview:
    """As `allocate`, but a large buffer lies on the disk of `folder`, if that has room."""
    if folder and size_bytes > SMALL_BYTES:
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=folder) as file:
            return _mapped(os.dup(file.fileno()), size_bytes, mmap.ACCESS_WRITE, _reserve)
        buffer = allocate(size_bytes)
        if isinstance(buffer.obj, _Mapping):
            buffer.obj.found_no_room = True
        return buffer
    return allocate(size_bytes)


def found_no_room(buffer: Buffer) -> bool:
    """Whether it was to be set aside on a disk that was full. No cache should then keep it."""
    mapping = memoryview(buffer).obj
    return isinstance(mapping, _Mapping) and mapping.found_no_room


def shared(buffer: Buffer) -> Buffer:
    """Returns the same bytes in shared memory."""
    return _fill(allocate(len(buffer)), buffer) if file_of(buffer) is None else buffer


def set_aside(folder: str | None, buffer: Buffer) -> Buffer:
    """Returns the same bytes where `allocate_aside` would put them, and never changeable."""
    may_stay = not folder or len(buffer) <= SMALL_BYTES or _is_on_disk(buffer)
    if file_of(buffer) is None or _is_changeable(buffer) or not may_stay:
        buffer = _fill(allocate_aside(folder, len(buffer)), buffer)
    return checked(buffer)


def checked(buffer: Buffer) -> Buffer:
    """Returns the buffer, but ends the process if a disk has changed it since the first call."""
    mapping = memoryview(buffer).obj
    if isinstance(mapping, _Mapping) and _is_on_disk(buffer):
        found = digest(buffer)
        if found != (mapping.digest or found):
            log.error("its disk has changed a copy of the trunk, so it exits and must be restarted")
            signal.raise_signal(signal.SIGKILL)  # an exit status would ask for a person
        mapping.digest = found
    return buffer


def changeable(buffer: Buffer) -> Buffer:
    """Returns the buffer if it came from this function, and otherwise a changeable copy."""
    if _is_changeable(buffer):
        return buffer
    copy = _fill(allocate(len(buffer)), checked(buffer))
    if isinstance(copy.obj, _Mapping):
        copy.obj.is_changeable = True
    return copy


def to_change(buffer: Buffer) -> memoryview | None:
    """Returns an attached buffer so that its sender sees the changes, or None if it is a copy."""
    file = file_of(buffer)
    return None if file is None else _mapped(os.dup(file), len(buffer), mmap.ACCESS_WRITE)


def file_of(buffer: Buffer) -> int | None:
    """Returns the descriptor by which another process can `attach` the buffer, if it has one."""
    mapping = memoryview(buffer).obj
    is_whole = isinstance(mapping, _Mapping) and mapping.size_bytes == len(buffer)
    return mapping.file if isinstance(mapping, _Mapping) and is_whole else None


def attach(file: int, size_bytes: int) -> memoryview:
    """Returns another process's buffer, and takes the descriptor over."""
    return _mapped(file, size_bytes, mmap.ACCESS_COPY)


def _is_changeable(buffer: Buffer) -> bool:
    mapping = memoryview(buffer).obj
    return isinstance(mapping, _Mapping) and mapping.is_changeable


def _is_on_disk(buffer: Buffer) -> bool:
    file = file_of(buffer) if len(buffer) > SMALL_BYTES else None
    return file is not None and not Path(f"/proc/self/fd/{file}").readlink().match("/memfd:*")


def _fill(room: memoryview, buffer: Buffer) -> memoryview:
    """Writes through the descriptor if it can, which spares a fault for every page."""
    file, done_bytes = file_of(room), 0
    if file is None:
        np.copyto(np.frombuffer(room, np.uint8), np.frombuffer(buffer, np.uint8))
    while file is not None and done_bytes < len(room):
        rest = memoryview(buffer)[done_bytes:]
        done_bytes += os.pwrite(file, rest, _padding_bytes(len(room)) + done_bytes)
    return room


def _reserve(file: int, size_bytes: int) -> None:
    """Takes the disk's blocks now, as a full disk would later kill whoever writes to a mapping."""
    os.posix_fallocate(file, 0, size_bytes)


def _padding_bytes(size_bytes: int) -> int:
    return _LINE_BYTES - size_bytes % _LINE_BYTES


def _mapped(
    file: int, size_bytes: int, access: int, resize: Callable[[int, int], None] | None = None
) -> memoryview:
    padding_bytes = _padding_bytes(size_bytes)
    try:
        if resize:
            resize(file, padding_bytes + size_bytes)
        mapping = _Mapping(file, padding_bytes + size_bytes, access=access)
    except BaseException:
        os.close(file)
        raise
    mapping.file, mapping.size_bytes = file, size_bytes
    weakref.finalize(mapping, os.close, file)
    return memoryview(mapping)[padding_bytes:]
