"""Gradients, sums and checkpoints of the trunk, each in a file that is named by its digest.

`BlobStore` decides what a server holds, and `BlobFiles` only makes the system calls for it. No read
ever deletes a file. One that cannot be read, or does not match its digest, is *in doubt*: it counts
as no replica, and stays where it is until it reads well, a good one replaces it or it is dropped.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

import msgspec

from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.files import (
    files_in,
    make_folder,
    read_from_disk,
    sync_folder,
    write_durably,
)

log = logging.getLogger(__name__)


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


class Medium(Protocol):
    """Where blobs lie. It concludes nothing: what fails raises `OSError`."""

    def found(self) -> Iterable[Blob]:
        """Those that were there at the start."""

    async def absent(self, blobs: Sequence[Blob]) -> Sequence[Blob]:
        """Those of them that are not there now."""

    async def read(self, blob: Blob) -> tuple[bytes, bytes]:
        """What is there, and its digest, which takes too long to make on the event loop."""

    async def write(self, blob: Blob, data: Buffer) -> None:
        """Durable on return, and harms no replica that is there. `data` must match the digest."""

    async def remove(self, blobs: Sequence[Blob]) -> None:
        """As far as it can. What is left is found again at the next start."""


class BlobStore:
    """Implements `Blobs`."""

    def __init__(self, medium: Medium) -> None:
        self._medium = medium
        self._writing: dict[Blob, asyncio.Task[None]] = {}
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
            for blob in await self._medium.absent(held):
                await self.read(blob)  # as it may have been written again since

    async def read(self, blob: Blob) -> bytes | None:
        if blob not in self._is_whole:
            return None
        try:
            data, content = await self._medium.read(blob)
            if content == blob.digest:
                if self.doubts(blob):
                    self._is_whole[blob] = True
                return data
            trouble = "is damaged"
        except (OSError, MemoryError) as error:
            trouble = f"cannot be read at the moment: {error!r}"
        if self.holds(blob):
            log.warning("its replica of %s %s %s", blob.kind, blob.label, trouble)
            self._is_whole[blob] = False
        return None

    async def write(self, blob: Blob, data: Buffer) -> None:
        if blob not in self._writing:  # two writers would share one draft
            self._writing[blob] = asyncio.create_task(self._medium.write(blob, data))
            self._writing[blob].add_done_callback(lambda _: self._written(blob))
        await asyncio.shield(self._writing[blob])

    async def drop(self, blobs: Sequence[Blob]) -> None:
        for blob in blobs:
            self._is_whole.pop(blob, None)
        await self._medium.remove(blobs)

    def _written(self, blob: Blob) -> None:
        writing = self._writing.pop(blob)
        if not writing.cancelled() and writing.exception() is None:
            self._is_whole[blob] = True


class BlobFiles:
    """Implements `Medium`."""

    def __init__(self, state: Path) -> None:
        self._state = state
        self._folder = make_folder(blob_folder(state))
        self._threads = ThreadPoolExecutor(8, "blobs")
        sync_folder(self._folder)  # a process that was killed may have left names unsynced
        for draft in files_in(self._folder, "*.draft"):
            draft.unlink()

    def found(self) -> Iterable[Blob]:
        return list(filter(None, map(blob_at, self._folder.iterdir())))

    async def absent(self, blobs: Sequence[Blob]) -> Sequence[Blob]:
        return await asyncio.wrap_future(self._threads.submit(self._absent, blobs))

    async def read(self, blob: Blob) -> tuple[bytes, bytes]:
        return await asyncio.wrap_future(self._threads.submit(self._read, blob))

    async def write(self, blob: Blob, data: Buffer) -> None:
        await asyncio.wrap_future(self._threads.submit(self._write, blob, data))

    async def remove(self, blobs: Sequence[Blob]) -> None:
        await asyncio.wrap_future(self._threads.submit(self._remove, blobs))

    def close(self) -> None:
        """Waits for the work under way, which must not touch a successor's files."""
        self._threads.shutdown()

    def _absent(self, blobs: Sequence[Blob]) -> list[Blob]:
        names = {path.name for path in self._folder.iterdir()}
        return [blob for blob in blobs if _name_of(blob) not in names]

    def _read(self, blob: Blob) -> tuple[bytes, bytes]:
        path = blob_path(self._state, blob)
        is_new = blob.kind == "gradient"  # and on a step's path
        data = path.read_bytes() if is_new else read_from_disk(path)
        return data, digest(data)

    def _write(self, blob: Blob, data: Buffer) -> None:
        if digest(data) != blob.digest:
            raise OSError(f"{blob.kind} {blob.label} does not match its digest")
        write_durably(blob_path(self._state, blob), data)

    def _remove(self, blobs: Sequence[Blob]) -> None:
        for blob in blobs:
            try:
                blob_path(self._state, blob).unlink(missing_ok=True)
            except OSError as error:
                log.warning("could not delete a blob: %s", error)
