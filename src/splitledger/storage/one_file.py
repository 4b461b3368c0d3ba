"""A trial: all gradients in the slots of one file, with one sync for all that have come meanwhile.

The file is written with `O_DIRECT`, so the newest gradients stay in memory for their round's sum,
which neither reads nor hashes them. All gradients must be of one size. `verify` cannot read it.
"""

import asyncio
import mmap
import os
import struct
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.files import sync_folder

_FIELDS = struct.Struct("!88s16sQ")
_HEADER_BYTES = _FIELDS.size + 16
_RECENT_BYTES = 32 << 20


class OneFile:
    """Implements `Medium`, for gradients."""

    def __init__(self, folder: Path) -> None:
        self._file = os.open(folder / "gradients", os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o666)
        self._thread = ThreadPoolExecutor(1, "blobs")
        self._buffer = mmap.mmap(-1, mmap.PAGESIZE)  # aligned, and one slot long once that is known
        self._size_bytes = self._slots = 0
        self._filled: dict[Blob, int] = {}
        self._free: list[int] = []
        self._recent: dict[Blob, Buffer] = {}
        self._waiting: list[tuple[int, Blob, Buffer]] = []
        self._done: asyncio.Future[None] | None = None  # of the batch that is being gathered
        self._writing = asyncio.Lock()
        os.fdatasync(self._file)
        sync_folder(folder)
        while os.preadv(self._file, [self._buffer], self._slots * len(self._buffer)):
            fields = self._buffer[: _FIELDS.size]
            if digest(fields) == self._buffer[_FIELDS.size : _HEADER_BYTES]:
                label, content, size_bytes = _FIELDS.unpack(fields)
                self._fit(size_bytes)
                self._filled[Blob("gradient", label.rstrip(b"\0").decode(), content)] = self._slots
            self._slots += 1

    def found(self) -> Iterable[Blob]:
        return list(self._filled)

    async def read(self, blob: Blob) -> tuple[bytes, bytes]:
        if blob in self._recent:
            return bytes(self._recent[blob]), blob.digest
        if blob not in self._filled:
            raise FileNotFoundError(f"gradient {blob.label} is in no slot")
        return await asyncio.wrap_future(self._thread.submit(self._read, self._filled[blob]))

    async def write(self, blob: Blob, data: Buffer) -> None:
        if not self._free:
            self._free.append(self._slots)
            self._slots += 1
        self._waiting.append((slot := self._free.pop(), blob, data))
        self._done = self._done or asyncio.create_task(self._write_waiting())
        try:
            await self._done
        except OSError:
            self._free.append(slot)
            raise
        await self.remove([blob])
        self._filled[blob], self._recent[blob] = slot, data
        if len(self._recent) * len(data) > _RECENT_BYTES:
            del self._recent[next(iter(self._recent))]

    async def remove(self, blobs: Iterable[Blob]) -> None:
        for blob in filter(self._filled.__contains__, blobs):
            self._free.append(self._filled.pop(blob))
            self._recent.pop(blob, None)

    async def _write_waiting(self) -> None:
        async with self._writing:
            batch, self._waiting, self._done = self._waiting, [], None
            await asyncio.wrap_future(self._thread.submit(self._write, batch))

    def _fit(self, size_bytes: int) -> None:
        if not self._size_bytes:
            pages = -(-(_HEADER_BYTES + size_bytes) // mmap.PAGESIZE)
            self._size_bytes, self._buffer = size_bytes, mmap.mmap(-1, pages * mmap.PAGESIZE)

    def _read(self, slot: int) -> tuple[bytes, bytes]:
        os.preadv(self._file, [self._buffer], slot * len(self._buffer))
        data = self._buffer[_HEADER_BYTES : _HEADER_BYTES + self._size_bytes]
        return data, digest(data)

    def _write(self, batch: list[tuple[int, Blob, Buffer]]) -> None:
        for slot, blob, data in batch:
            self._fit(len(data))
            if len(data) != self._size_bytes or digest(data) != blob.digest:
                raise OSError(f"gradient {blob.label} does not match its digest")
            fields = _FIELDS.pack(blob.label.encode(), blob.digest, len(data))
            self._buffer[:_HEADER_BYTES] = fields + digest(fields)
            self._buffer[_HEADER_BYTES : _HEADER_BYTES + len(data)] = data
            if os.pwrite(self._file, self._buffer, slot * len(self._buffer)) < len(self._buffer):
                raise OSError("the disk is full")
        os.fdatasync(self._file)
