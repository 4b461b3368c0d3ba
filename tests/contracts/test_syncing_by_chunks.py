"""A large file reaches the disk a chunk at a time."""

import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from splitledger.protocol.chunks import CHUNK_BYTES
from splitledger.protocol.steps import Blob, StepId, digest
from splitledger.storage.blobs import blob_folder
from splitledger.storage.files import write_durably
from tests.contracts.benches import RealBench, on_real

DATA = os.urandom(1 << 10) * (3 * CHUNK_BYTES >> 10) + b"rest"
GRADIENT = Blob.gradient(StepId("hospital-0", 1, 0), digest(DATA))
WHOLE_CHUNKS = [CHUNK_BYTES, 2 * CHUNK_BYTES, 3 * CHUNK_BYTES]


@contextlib.contextmanager
def sizes_written_out():
    true, sizes = os.fdatasync, []

    def noting(descriptor: int) -> None:
        sizes.append(os.fstat(descriptor).st_size)
        true(descriptor)

    with mock.patch.object(os, "fdatasync", noting):
        yield sizes


def failing_with(code: int):
    return mock.patch.object(os, "fdatasync", side_effect=OSError(code, os.strerror(code)))


@on_real
async def test_a_gradients_sync_has_only_its_last_chunk_to_write(bench: RealBench) -> None:
    with sizes_written_out() as sizes:
        await (blobs := bench.blobs()).write(GRADIENT, DATA)
    assert sizes == WHOLE_CHUNKS and await blobs.read(GRADIENT) == DATA


def test_so_has_that_of_a_snapshots_part(tmp_path: Path) -> None:
    with sizes_written_out() as sizes:
        write_durably(tmp_path / "part", DATA)
        write_durably(tmp_path / "note", b"small")
    assert sizes == WHOLE_CHUNKS and (tmp_path / "part").read_bytes() == DATA


@on_real
async def test_an_error_that_no_sync_would_repeat_leaves_no_file(bench: RealBench) -> None:
    blobs = bench.blobs()
    with failing_with(errno.EIO):
        with pytest.raises(OSError, match="Input/output"):
            await blobs.write(GRADIENT, DATA)
        with pytest.raises(OSError, match="Input/output"):
            write_durably(blob_folder(bench.folder) / "part", DATA)
    assert not blobs.held() and not [*blob_folder(bench.folder).iterdir()]
