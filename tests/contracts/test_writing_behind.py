"""A large file reaches the disk a chunk at a time."""

import contextlib
import ctypes
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from splitledger.protocol.chunks import CHUNK_BYTES
from splitledger.protocol.steps import Blob, StepId, digest
from splitledger.storage import write_behind
from splitledger.storage.blobs import blob_folder
from splitledger.storage.files import write_durably
from tests.contracts.benches import RealBench, on_real

DATA = os.urandom(1 << 10) * (3 * CHUNK_BYTES >> 10) + b"rest"
GRADIENT = Blob.gradient(StepId("hospital-0", 1, 0), digest(DATA))
WHOLE_CHUNKS = [CHUNK_BYTES, 2 * CHUNK_BYTES, 3 * CHUNK_BYTES]


@contextlib.contextmanager
def sizes_written_out():
    true, sizes = write_behind._sync_file_range, []

    def noting(descriptor: int, *rest: int) -> int:
        sizes.append(os.fstat(descriptor).st_size)
        return true(descriptor, *rest)

    with mock.patch.object(write_behind, "_sync_file_range", noting):
        yield sizes


def failing_with(code: int):
    def fail(*_: int) -> int:
        ctypes.set_errno(code)
        return -1

    return mock.patch.object(write_behind, "_sync_file_range", fail)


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


@on_real
async def test_a_system_without_that_call_stores_blobs_all_the_same(bench: RealBench) -> None:
    with failing_with(errno.ENOSYS):
        await (blobs := bench.blobs()).write(GRADIENT, DATA)
    assert await blobs.read(GRADIENT) == DATA
