"""Gradients, sums and checkpoints of the trunk: one file each, named by its digest.

A gradient lives for about a second, and all are of one size. So the file of one that is dropped is
kept as a *spare*, and written over: that takes half the processor time of making a new one.
"""

import asyncio
import itertools
import logging
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.files import make_folder, sync_folder, write_durably

log = logging.getLogger(__name__)

_MOST_SPARES = 64


def blob_path(state: Path, blob: Blob) -> Path:
    return state / "blobs" / f"{blob.kind}.{blob.label}.{blob.digest.hex()}.safetensors"


def blob_at(path: Path) -> Blob | None:
    """The blob that a file is named for."""
    try:
        kind, label, content, _ = path.name.split(".")
        blob = msgspec.convert((kind, label, bytes.fromhex(content)), Blob)
        _ = blob.step if blob.kind == "gradient" else int(blob.label)
    except (ValueError, msgspec.ValidationError):
        return None
    return blob if path.suffix == ".safetensors" else None


class BlobFiles:
    def __init__(self, state: Path) -> None:
        self._state = state
        self._threads = ThreadPoolExecutor(8, "blobs")
        self._writing: dict[Blob, asyncio.Future[None]] = {}
        self._held: dict[Blob, None] = {}
        self._spares: list[Path] = []
        self._spare_numbers = itertools.count()
        for path in make_folder(state / "blobs").iterdir():
            if blob := blob_at(path):
                self._held[blob] = None
            elif path.suffix == ".draft":
                path.unlink()

    def held(self) -> Sequence[Blob]:
        return list(self._held)

    def holds(self, blob: Blob) -> bool:
        return blob in self._held

    async def read(self, blob: Blob) -> bytes | None:
        if blob not in self._held:
            return None
        data = await asyncio.wrap_future(self._threads.submit(self._read, blob))
        if data is None and blob in self._held:
            log.warning("%s is damaged", blob_path(self._state, blob))
            await self._drop([blob], recycled=[])
        return data

    async def write(self, blob: Blob, data: Buffer) -> None:
        if blob not in self._writing:  # two writers would share one draft
            spare = self._spares.pop() if self._spares and blob.kind == "gradient" else None
            writing = asyncio.wrap_future(self._threads.submit(self._write, blob, data, spare))
            writing.add_done_callback(lambda _: self._written(blob))
            self._writing[blob] = writing
        await asyncio.shield(self._writing[blob])

    async def drop(self, blobs: Sequence[Blob]) -> None:
        gradients = [blob for blob in blobs if blob.kind == "gradient"]
        await self._drop(blobs, gradients[: max(0, _MOST_SPARES - len(self._spares))])

    async def _drop(self, blobs: Sequence[Blob], recycled: list[Blob]) -> None:
        for blob in blobs:
            self._held.pop(blob, None)
        spares = await asyncio.wrap_future(self._threads.submit(self._remove, blobs, recycled))
        self._spares += spares

    def _written(self, blob: Blob) -> None:
        if self._writing.pop(blob).exception() is None:
            self._held[blob] = None

    def _read(self, blob: Blob) -> bytes | None:
        try:
            data = blob_path(self._state, blob).read_bytes()
        except OSError:
            return None
        return data if digest(data) == blob.digest else None

    def _write(self, blob: Blob, data: Buffer, spare: Path | None) -> None:
        if digest(data) != blob.digest:
            raise OSError(f"{blob.kind} {blob.label} does not match its digest")
        write_durably(blob_path(self._state, blob), data, spare)

    def _remove(self, blobs: Sequence[Blob], recycled: list[Blob]) -> list[Path]:
        folder, spares = self._state / "blobs", []
        for blob in blobs:
            path = blob_path(self._state, blob)
            try:
                if blob in recycled:
                    name = f"gradient.spare-{next(self._spare_numbers)}.draft"
                    spares.append(path.rename(folder / name))
                else:
                    path.unlink(missing_ok=True)
            except OSError as error:
                log.warning("could not delete a blob: %s", error)
        try:
            sync_folder(folder)  # or after a loss of power, new contents might have an old name
        except OSError:
            return []
        return spares
