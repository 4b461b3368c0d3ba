"""Real blobs of several chunks, and the memory that they hold on their way."""

import asyncio
import errno
import os
from unittest import mock

from splitledger.protocol.chunks import CHUNK_BYTES, chunks_bytes
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_folder, blob_path
from splitledger.system.buffers import Recycler
from splitledger.system.concurrency import stop
from tests.contracts.benches import RealBench, on_real

DATA = os.urandom(1001) * (2 * CHUNK_BYTES // 1000)
BLOB = Blob("sum", "1", digest(DATA))


@on_real
async def test_a_damaged_blob_is_doubted_and_its_last_chunk_withheld(bench: RealBench) -> None:
    await (blobs := bench.blobs()).write(BLOB, DATA)
    assert await blobs.scan(BLOB, take := mock.AsyncMock())
    assert b"".join(call.args[0] for call in take.await_args_list) == DATA
    blob_path(bench.folder, BLOB).write_bytes(DATA[::-1])
    assert not await blobs.scan(BLOB, take := mock.AsyncMock())
    assert take.await_count == 2 and blobs.doubts(BLOB)


@on_real
async def test_a_file_system_without_direct_writes_takes_blobs_too(bench: RealBench) -> None:
    with mock.patch("fcntl.fcntl", side_effect=[OSError(errno.EINVAL, "no"), 0] * 3):
        await bench.blobs().write(BLOB, DATA)
    assert await bench.blobs().read(BLOB) == DATA


@on_real
async def test_a_sender_that_stops_halfway_holds_little_and_holds_up_nobody(bench) -> None:
    held = []

    async def fill(chunk: slice, room: memoryview) -> None:
        room[:] = DATA[chunk]
        if chunk.start:
            held.append(len(room))
            await asyncio.Future()

    blobs, most_bytes = bench.blobs(), chunks_bytes(len(DATA), servers=1)
    stuck = [asyncio.create_task(blobs.receive(BLOB, len(DATA), fill, "it")) for _ in range(12)]
    async with asyncio.timeout(60):
        while sum(held) < most_bytes:
            await asyncio.sleep(0.01)
        await blobs.write(BLOB, DATA)
        assert sum(held) == most_bytes
        await stop(*stuck)
        while len(list(blob_folder(bench.folder).iterdir())) > 1:
            await asyncio.sleep(0.01)
    assert await blobs.read(BLOB) == DATA


def test_memory_is_lent_again_only_when_no_view_of_it_is_left() -> None:
    memory = Recycler(CHUNK_BYTES, 1, aside := mock.Mock())
    view = memory.allocate(CHUNK_BYTES)[:4]
    view[:] = b"used"
    assert memory.allocate(CHUNK_BYTES) is aside.return_value
    del view
    assert memory.allocate(CHUNK_BYTES)[:4] == b"used"
