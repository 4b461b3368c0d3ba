"""Gradients on disk: each lies in a *slot*, a file that is written over again and again.

A gradient lives for about a second, and all are of one size. So nothing is made, renamed or deleted
for it, and the file system has nothing to journal. To store one is a write and an `fdatasync`, and
to drop one is to remember that its slot is free. A header in the slot names its gradient.

Only a free slot is written to, so a torn write harms nothing that is needed. What it leaves does
not match the digest in its header. A gradient that was dropped is found again after a restart, if
its slot has not been used since. It is as true as it ever was, and is dropped once more.

A slot whose header cannot be read at the start counts as no replica, and is not written to. It is
tried again whenever a gradient is sought in vain.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import re
import struct
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from pathlib import Path
from typing import NamedTuple

from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.files import sync_folder

log = logging.getLogger(__name__)

MOST_FREE_SLOTS = 64
_FIELDS = struct.Struct("!88s16sQ")  # label, digest and size. The digest of these three follows.
HEADER_BYTES = _FIELDS.size + 16
_NAME = re.compile(r"gradient\.([0-9]+)\.slot")


class Header(NamedTuple):
    blob: Blob
    size_bytes: int


def slot_paths(folder: Path) -> list[Path]:
    """Unlike `glob`, it fails if the folder cannot be read."""
    return sorted(path for path in folder.iterdir() if _NAME.fullmatch(path.name))


def read_header(path: Path) -> Header | None:
    """None if the slot was never written. Raises `DamagedError` if it names no gradient."""
    with _opened(path, os.O_RDONLY) as slot:
        stored = os.pread(slot, HEADER_BYTES, 0)
    if not any(stored):
        return None
    fields, checksum = stored[: _FIELDS.size], stored[_FIELDS.size :]
    if digest(fields) != checksum:
        raise DamagedError(f"{path}: its header is damaged")
    label, content, size_bytes = _FIELDS.unpack(fields)
    return Header(Blob("gradient", label.rstrip(b"\0").decode(), content), size_bytes)


def read_content(path: Path, size_bytes: int) -> bytes:
    with _opened(path, os.O_RDONLY) as slot:
        return os.pread(slot, size_bytes, HEADER_BYTES)


class _Filled(NamedTuple):
    path: Path
    size_bytes: int


class Slots:
    """Implements `Medium`, for gradients."""

    def __init__(self, folder: Path, threads: Executor) -> None:
        self._folder = folder
        self._threads = threads
        self._filled: dict[Blob, list[_Filled]] = {}  # after a restart, one may be in several
        self._free: list[Path] = []
        self._unread: dict[Path, Future[Header | None]] = {}  # with the latest attempt
        paths = slot_paths(folder)
        numbers = (int(path.name.split(".")[1]) for path in paths)
        self._numbers = itertools.count(max(numbers, default=-1) + 1)
        for path in paths:
            try:
                self._take_stock(path, functools.partial(_synced_header, path))
            except OSError as error:
                log.warning("a slot cannot be read just now, and counts as no replica: %s", error)

    def found(self) -> Iterable[Blob]:
        return list(self._filled)

    def found_late(self) -> Iterable[Blob]:
        """It waits for nothing, since a bad sector may take long to fail."""
        found: list[Blob] = []
        for path in [path for path, attempt in self._unread.items() if attempt.done()]:
            with contextlib.suppress(OSError, MemoryError):
                found += self._take_stock(path, self._unread.pop(path).result)
        return found

    def has_unread(self) -> bool:
        return bool(self._unread)

    async def read(self, blob: Blob) -> tuple[bytes, bytes]:
        if blob not in self._filled:
            raise FileNotFoundError(f"gradient {blob.label} is in no slot")
        return await asyncio.wrap_future(self._threads.submit(_read, blob, self._filled[blob]))

    async def write(self, blob: Blob, data: Buffer) -> None:
        is_new = not self._free
        path = self._folder / f"gradient.{next(self._numbers)}.slot" if is_new else self._free.pop()
        await asyncio.wrap_future(self._threads.submit(_write, path, is_new, blob, data))
        replaced = self._filled.get(blob, [])
        self._filled[blob] = [_Filled(path, len(data))]
        await self._release(replaced)

    async def remove(self, blobs: Iterable[Blob]) -> None:
        await self._release([slot for blob in blobs for slot in self._filled.pop(blob, [])])

    def _take_stock(self, path: Path, read: Callable[[], Header | None]) -> list[Blob]:
        try:
            header = read()
        except (OSError, MemoryError):
            self._unread[path] = self._threads.submit(_synced_header, path)
            raise
        except DamagedError as error:
            log.warning("%s. It is left as it is, and you may delete it.", error)
            return []
        if header is None:
            self._free.append(path)
            return []
        self._filled.setdefault(header.blob, []).append(_Filled(path, header.size_bytes))
        return [header.blob]

    async def _release(self, slots: list[_Filled]) -> None:
        self._free += [slot.path for slot in slots]
        if surplus := self._free[MOST_FREE_SLOTS:]:
            del self._free[MOST_FREE_SLOTS:]
            await asyncio.wrap_future(self._threads.submit(_delete, surplus))


def _synced_header(path: Path) -> Header | None:
    if header := read_header(path):
        with _opened(path, os.O_RDONLY) as slot:
            os.fdatasync(slot)  # a process that was killed may have left it in the page cache alone
    return header


def _read(blob: Blob, slots: list[_Filled]) -> tuple[bytes, bytes]:
    for slot in slots[:-1]:
        with contextlib.suppress(OSError):
            if digest(data := read_content(*slot)) == blob.digest:
                return data, blob.digest
    data = read_content(*slots[-1])
    return data, digest(data)


def _write(path: Path, is_new: bool, blob: Blob, data: Buffer) -> None:
    fields = _FIELDS.pack(blob.label.encode(), blob.digest, len(data))
    try:
        if digest(data) != blob.digest:
            raise OSError(f"gradient {blob.label} does not match its digest")
        with _opened(path, os.O_WRONLY | (os.O_CREAT | os.O_EXCL if is_new else 0)) as slot:
            for offset, part in (0, fields + digest(fields)), (HEADER_BYTES, data):
                if os.pwrite(slot, part, offset) < len(part):
                    raise OSError(f"{path}: the disk is full")
            os.fdatasync(slot)
        if is_new:
            sync_folder(path.parent)
    except BaseException:
        # After a failed sync the cached pages say nothing about the disk: never try them again.
        _delete([path])
        raise


def _delete(paths: list[Path]) -> None:
    for path in paths:
        try:
            path.unlink(missing_ok=True)
        except OSError as error:
            log.warning("could not delete a free slot: %s", error)


@contextlib.contextmanager
def _opened(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    except OSError as error:
        if error.errno:  # a call on a descriptor names no file
            error.filename = str(path)
        raise
    finally:
        os.close(descriptor)
