"""A replica whose file is deleted under a running server stops counting."""

import asyncio
import contextlib
from pathlib import Path

from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore, blob_path


def test_only_the_deleted_file_is_in_doubt_after_another_look(tmp_path: Path) -> None:
    kept, deleted = (Blob("sum", label, digest(b"sum")) for label in "12")

    async def play(store: BlobStore) -> None:
        for blob in kept, deleted:
            await store.write(blob, b"sum")
        blob_path(tmp_path, deleted).unlink()
        await store.look_again()
        assert store.holds(kept) and store.doubts(deleted)

    with contextlib.closing(BlobFiles(tmp_path)) as files:
        asyncio.run(play(BlobStore(files)))
