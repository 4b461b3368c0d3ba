"""Gradients, sums and checkpoints of the trunk, each in a file that is named by its digest.

`BlobStore` decides what a server holds, and `BlobFiles` only makes the system calls for it. No read
ever deletes a file. One that cannot be read, or does not match its digest, is *in doubt*: it counts
as no replica, and stays where it is until it reads well, a good one replaces it or it is dropped.

A blob comes and goes in chunks, which take turns for memory (`_Turns`). So replicas hold no more
than `chunks_bytes` at a server, however large they are and however many are on their way.

Each chunk is synced before the next. Or hundreds of MB would gather in the page cache or in the
disk's own, and the small syncs of the log and the ledger would wait for all of them.
"""

import asyncio
import collections
import contextlib
import errno
import fcntl
import logging
import mmap
import os
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from io import FileIO
from pathlib import Path
from typing import Protocol

import msgspec
import numpy as np
from blake3 import blake3

from splitledger.protocol import chunks
from splitledger.protocol.models import Allocate, Buffer
from splitledger.protocol.ports import Fill, Take
from splitledger.protocol.steps import DIGEST_BYTES, Blob
from splitledger.storage.files import drop_from_cache, files_in, make_folder, sync_folder
from splitledger.storage.stamps import Stamp, stamp_in, stamp_of
from splitledger.system.buffers import Recycler, aligned_buffer
from splitledger.system.concurrency import Signal
from splitledger.system.threads import Threads

log = logging.getLogger(__name__)

_THREADS = 8
_NEW_S = 5.0  # for so long a gradient is on a step's path, and is read through the page cache
_CHUNKS_KEPT = 32  # any more are freed after use


def blob_folder(state: Path) -> Path:
    return state / "blobs"


def blob_path(state: Path, blob: Blob) -> Path:
    return blob_folder(state) / _name_of(blob)


def _name_of(blob: Blob) -> str:
    return f"{blob.kind}.{blob.label}.{blob.digest.hex()}.safetensors"


def blob_at(path: Path) -> Blob | None:
    """The blob that a file is named for."""
    try:
        kind, label, content, _ = path.name.split(".")
        blob = msgspec.convert((kind, label, bytes.fromhex(content)), Blob)
    except (ValueError, msgspec.ValidationError):
        return None
    return blob if path.suffix == ".safetensors" and blob.is_well_named else None


@dataclass(eq=False)
class Draft:
    """A blob that is being written."""

    blob: Blob
    so_far: blake3 = field(default_factory=blake3)
    file: FileIO | None = None
    source: memoryview | None = None  # of the next chunk, unless that has been filled already

    def fill(self, room: Buffer) -> None:
        """Copies the source and lets go of it, so that a stalled disk keeps only `room` alive."""
        source, self.source = self.source, None
        if source:
            np.copyto(np.frombuffer(room, np.uint8), np.frombuffer(source, np.uint8))


class Medium(Protocol):
    """Where blobs lie. It concludes nothing: what fails raises `OSError`."""

    def found(self) -> Iterable[Blob]:
        """Those that were there at the start."""

    async def changed(self, blobs: Sequence[Blob]) -> Sequence[Blob]:
        """Those of them that have gone or been written to, since it last wrote or read them."""

    async def read(
        self, blob: Blob, part: slice, allocate: Allocate, so_far: blake3
    ) -> tuple[Buffer, int]:
        """Returns a part of what is there and the size of it all, and hashes that part."""

    async def write(self, draft: Draft, chunk: Buffer, is_last: bool) -> None:
        """Has the draft fill a chunk, and adds it. After the last, the blob is whole and durable.

        It harms no replica that is there.
        """

    def discard(self, draft: Draft) -> None:
        """Begins to remove what is left of a draft that nobody is writing to."""

    async def remove(self, blobs: Sequence[Blob]) -> None:
        """As far as it can. What is left is found again at the next start."""


class _Turns:
    """Lets each peer hold one chunk, and all together a few more. So none can hold up another."""

    def __init__(self) -> None:
        self._held: collections.Counter[str] = collections.Counter()
        self._spare, self._ended = chunks.SPARE_CHUNKS, Signal()

    async def begin(self, peer: str) -> None:
        await self._ended.until(lambda: self._spare or not self._held[peer])
        self._spare -= self._held[peer] > 0
        self._held[peer] += 1

    def end(self, peer: str) -> None:
        self._held[peer] -= 1
        self._spare += self._held[peer] > 0
        assert 0 <= self._spare <= chunks.SPARE_CHUNKS
        self._ended.notify()


class BlobStore:
    """Implements `Blobs`."""

    def __init__(self, medium: Medium) -> None:
        self._medium = medium
        self._turns, self._memory = _Turns(), Recycler(chunks.CHUNK_BYTES, _CHUNKS_KEPT)
        self._is_whole = dict.fromkeys(medium.found(), True)

    def held(self) -> Sequence[Blob]:
        return list(self._is_whole)

    def holds(self, blob: Blob) -> bool:
        return self._is_whole.get(blob, False)

    def doubts(self, blob: Blob) -> bool:
        return not self._is_whole.get(blob, True)

    async def look_again(self) -> None:
        held = list(filter(self.holds, self._is_whole))
        with contextlib.suppress(OSError):  # which says nothing of any file
            for blob in await self._medium.changed(held):
                await self.scan(blob)  # as it may have been written again since

    async def read(self, blob: Blob, allocate: Allocate = aligned_buffer) -> Buffer | None:
        found = await self._read(blob, slice(0, None), allocate, blake3())
        return found[0] if found else None

    async def scan(self, blob: Blob, take: Take | None = None, peer: str = "") -> bool:
        so_far, start, size_bytes = blake3(), 0, 1
        while start < size_bytes:
            chunk = slice(start, start + chunks.CHUNK_BYTES)
            await self._turns.begin(peer)
            try:
                if not (found := await self._read(blob, chunk, self._memory.allocate, so_far)):
                    return False
                if take:
                    await take(*found)
                start, size_bytes = chunk.stop, found[1]
                del found
            finally:
                self._turns.end(peer)
        return True

    async def write(self, blob: Blob, data: Buffer) -> None:
        async def fill(chunk: slice, room: memoryview) -> None:
            if chunk.stop < len(data):
                draft.source = memoryview(data)[chunk]
            else:  # so that the last chunk is written even if the caller leaves
                room[:] = memoryview(data)[chunk]

        draft = Draft(blob)
        try:
            await self._receive(draft, len(data), fill, "")
        finally:
            draft.source = None

    async def receive(self, blob: Blob, size_bytes: int, fill: Fill, peer: str) -> None:
        await self._receive(Draft(blob), size_bytes, fill, peer)

    async def _receive(self, draft: Draft, size_bytes: int, fill: Fill, peer: str) -> None:
        def end_turn(written: asyncio.Task[None]) -> None:
            self._turns.end(peer)
            if not written.cancelled():
                written.exception()  # marks it as seen, in case the caller has left

        writing = None
        try:
            for chunk in chunks.chunks_of(size_bytes):
                await self._turns.begin(peer)
                try:
                    await fill(chunk, room := self._memory.allocate(chunk.stop - chunk.start))
                except BaseException:
                    self._turns.end(peer)
                    raise
                writing = asyncio.create_task(self._write(draft, room, chunk.stop == size_bytes))
                writing.add_done_callback(end_turn)
                del room
                await asyncio.shield(writing)
        except BaseException:
            if writing:
                writing.add_done_callback(lambda _: self._medium.discard(draft))
            raise

    async def drop(self, blobs: Sequence[Blob]) -> None:
        for blob in blobs:
            self._is_whole.pop(blob, None)
        await self._medium.remove(blobs)

    async def _read(
        self, blob: Blob, part: slice, allocate: Allocate, so_far: blake3
    ) -> tuple[Buffer, int] | None:
        """Reads a part, and judges the blob if that fails or is its last."""
        if blob not in self._is_whole:
            return None
        try:
            data, size_bytes = await self._medium.read(blob, part, allocate, so_far)
            if part.start + len(data) < size_bytes:
                return data, size_bytes
            if so_far.digest(DIGEST_BYTES) == blob.digest:
                if self.doubts(blob):
                    self._is_whole[blob] = True
                return data, size_bytes
            trouble = "is damaged"
        except (OSError, MemoryError) as error:
            trouble = f"cannot be read at the moment: {error!r}"
        if self.holds(blob):
            log.warning("its replica of %s %s %s", blob.kind, blob.label, trouble)
            self._is_whole[blob] = False
        return None

    async def _write(self, draft: Draft, chunk: Buffer, is_last: bool) -> None:
        await self._medium.write(draft, chunk, is_last)
        if is_last:
            self._is_whole[draft.blob] = True


class BlobFiles:
    """Implements `Medium`."""

    def __init__(self, state: Path) -> None:
        self._folder = make_folder(blob_folder(state))
        self._threads = Threads(_THREADS, "blobs")
        self._stamps: dict[Blob, Stamp | None] = {}  # as each was last written, or read to its end
        sync_folder(self._folder)  # a process that was killed may have left names unsynced
        for draft in files_in(self._folder, "*.draft"):
            draft.unlink()

    def found(self) -> Iterable[Blob]:
        return list(filter(None, map(blob_at, self._folder.iterdir())))

    async def changed(self, blobs: Sequence[Blob]) -> Sequence[Blob]:
        return await self._threads.start(self._changed, blobs)

    async def read(
        self, blob: Blob, part: slice, allocate: Allocate, so_far: blake3
    ) -> tuple[Buffer, int]:
        return await self._threads.start(self._read, blob, part, allocate, so_far)

    async def write(self, draft: Draft, chunk: Buffer, is_last: bool) -> None:
        await self._threads.start(self._write, draft, chunk, is_last)

    def discard(self, draft: Draft) -> None:
        with contextlib.suppress(RuntimeError):  # without a thread, the next start removes it
            self._threads.start(_discard, draft)

    async def remove(self, blobs: Sequence[Blob]) -> None:
        await self._threads.start(self._remove, blobs)

    def close(self) -> None:
        """Waits for the work under way, which must not touch a successor's files."""
        self._threads.close()

    def _changed(self, blobs: Sequence[Blob]) -> list[Blob]:
        """A file that has not been read since the start is left to the first scrub."""
        stamps = ((blob, stamp_of(self._folder / _name_of(blob))) for blob in blobs)
        return [blob for blob, now in stamps if not now or now != self._stamps.get(blob, now)]

    def _read(
        self, blob: Blob, part: slice, allocate: Allocate, so_far: blake3
    ) -> tuple[Buffer, int]:
        path = self._folder / _name_of(blob)
        with path.open("rb") as file:
            size_bytes = (status := os.fstat(file.fileno())).st_size
            is_to_be_added = part.stop is None and size_bytes > chunks.CHUNK_BYTES
            is_new = is_to_be_added or abs(time.time() - status.st_mtime) < _NEW_S
            if not (part.start or (blob.kind == "gradient" and is_new)):
                drop_from_cache(path)
            data = allocate(len(range(size_bytes)[part]))
            file.seek(part.start)
            if file.readinto(data) < len(data):
                raise OSError(f"{path} has become shorter")
        if blob.kind == "gradient" and len(data) > chunks.CHUNK_BYTES:
            drop_from_cache(path)  # it is added only once, and the next one can have its pages
        so_far.update(data)
        if part.start + len(data) >= size_bytes and so_far.digest(DIGEST_BYTES) == blob.digest:
            self._stamps[blob] = stamp_in(status)
        return data, size_bytes

    def _write(self, draft: Draft, chunk: Buffer, is_last: bool) -> None:
        blob, path = draft.blob, self._folder / _name_of(draft.blob)
        try:
            draft.fill(chunk)
            draft.so_far.update(chunk)
            if is_last and draft.so_far.digest(DIGEST_BYTES) != blob.digest:
                raise OSError(f"{blob.kind} {blob.label} does not match its digest")
            draft.file = file = draft.file or _new_draft(path)
            _append(file, memoryview(chunk), is_cached=blob.kind == "gradient")  # to be added up
            if not is_last:
                os.fdatasync(file.fileno())
                return
            os.fsync(file.fileno())
            file.close()
            Path(file.name).replace(path)
            draft.file, self._stamps[blob] = None, stamp_of(path)
        except OSError:
            _discard(draft)  # after a failed fsync, its cached pages say nothing about the disk
            raise
        sync_folder(self._folder)

    def _remove(self, blobs: Sequence[Blob]) -> None:
        for blob in blobs:
            self._stamps.pop(blob, None)
            try:
                (self._folder / _name_of(blob)).unlink(missing_ok=True)
            except OSError as error:
                log.warning("could not delete a blob: %s", error)


def _new_draft(path: Path) -> FileIO:
    try:
        return FileIO(path.with_suffix(".draft"), "x")
    except FileExistsError:  # another sender of the same blob may have stopped halfway
        return FileIO(path.with_suffix(f".{os.urandom(4).hex()}.draft"), "x")


def _append(file: FileIO, data: memoryview, is_cached: bool) -> None:
    """Writes whole pages past the page cache if it may, for a quarter of the processor time."""
    direct_bytes = 0 if is_cached else len(data) - len(data) % mmap.PAGESIZE
    if direct_bytes:
        try:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
            data = data[file.write(data[:direct_bytes]) :]
        except OSError as error:
            if error.errno != errno.EINVAL:  # by which a file system says that it cannot
                raise
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
    while data:
        data = data[file.write(data) :]


def _discard(draft: Draft) -> None:
    file, draft.file = draft.file, None
    if file:
        with contextlib.suppress(OSError), contextlib.closing(file):  # which may be closed
            Path(file.name).unlink()  # or else the next start removes it
