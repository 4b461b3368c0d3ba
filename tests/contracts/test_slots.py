"""What becomes of gradients in their slots, when writes tear, syncs fail and bits flip."""

import asyncio
import contextlib
import errno
import os
import threading
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore, blob_folder
from splitledger.storage.files import make_folder
from splitledger.storage.slots import HEADER_BYTES, MOST_FREE_SLOTS, slot_paths
from tests.contracts.benches import RealBench, on_real


def gradient(sequence: int, size_bytes: int = 40) -> tuple[Blob, bytes]:
    data = bytes([sequence + 1]) * size_bytes
    return Blob("gradient", f"hospital-0_1_{sequence}", digest(data)), data


OLD, OLD_DATA = gradient(0, 80)
NEW, NEW_DATA = gradient(1)


def slots_of(bench: RealBench) -> list[Path]:
    return slot_paths(blob_folder(bench.folder))


@on_real
async def test_a_slot_that_is_used_again_costs_one_sync(bench: RealBench) -> None:
    blobs, synced = bench.blobs(), []

    def note(descriptor: int) -> None:
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        synced.append("folder" if path.is_dir() else path.read_bytes()[HEADER_BYTES:][:40])

    with mock.patch("os.fsync", note), mock.patch("os.fdatasync", note):
        await blobs.write(OLD, OLD_DATA)
        await blobs.drop([OLD])
        await blobs.write(NEW, NEW_DATA)
    assert synced == [OLD_DATA[:40], "folder", NEW_DATA]
    assert len(slots_of(bench)) == 1
    for each in (blobs, bench.blobs()):
        assert (each.held(), await each.read(NEW)) == ([NEW], NEW_DATA)


@on_real
async def test_gradients_that_linger_keep_their_slots_and_few_stay_free(bench: RealBench) -> None:
    blobs, many = bench.blobs(), dict(map(gradient, range(1, MOST_FREE_SLOTS + 9)))
    await blobs.write(OLD, OLD_DATA)
    for _ in range(2):
        await asyncio.gather(*map(blobs.write, many, many.values()))
        assert [await blobs.read(blob) for blob in many] == list(many.values())
        await blobs.drop(list(many))
        assert len(slots_of(bench)) == 1 + MOST_FREE_SLOTS
    again = bench.blobs()
    await again.drop([blob for blob in again.held() if blob != OLD])
    await again.write(NEW, NEW_DATA)
    assert (await again.read(OLD), len(slots_of(bench))) == (OLD_DATA, 1 + MOST_FREE_SLOTS)


@on_real
async def test_a_write_torn_anywhere_gives_nothing_wrong(bench: RealBench) -> None:
    blobs, (kept, kept_data) = bench.blobs(), gradient(2)
    await blobs.write(OLD, OLD_DATA)
    [path] = slots_of(bench)
    before = path.read_bytes()
    await blobs.write(kept, kept_data)
    await blobs.drop([OLD])
    await blobs.write(NEW, NEW_DATA)
    after = path.read_bytes()
    for at in range(0, len(after), 4):
        for torn in (after[:at] + before[at:], before[:at] + after[at:], after[:at]):
            path.write_bytes(torn)
            again = bench.blobs()
            for blob in again.held():
                assert (data := await again.read(blob)) is None or digest(data) == blob.digest
            assert again.holds(kept) and set(again.held()) <= {OLD, NEW, kept}


@on_real
async def test_a_write_that_fails_leaves_nothing_and_harms_no_replica(bench: RealBench) -> None:
    blobs = bench.blobs()
    await blobs.write(OLD, OLD_DATA)
    failure = {"side_effect": OSError(errno.EIO, "I/O")}
    calls = {"os.fdatasync": failure, "os.fsync": failure, "os.pwrite": {"return_value": 1}}
    for call, how in calls.items():
        for blob, data in (OLD, OLD_DATA), (NEW, NEW_DATA):
            with mock.patch(call, **how), pytest.raises(OSError):
                await blobs.write(blob, data)
    with pytest.raises(OSError, match="does not match"):
        await blobs.write(NEW, OLD_DATA)
    for each in (blobs, bench.blobs()):
        assert (each.held(), await each.read(OLD)) == ([OLD], OLD_DATA)


@pytest.mark.parametrize("spoilt", [0, 1])
def test_of_two_slots_with_one_gradient_the_whole_one_is_read(tmp_path: Path, spoilt: int) -> None:
    async def test(bench: RealBench) -> None:
        blobs = bench.blobs()
        for _ in range(5):
            await blobs.write(OLD, OLD_DATA)
        paths = slots_of(bench)
        assert len(paths) == 2
        paths[spoilt].write_bytes(paths[spoilt].read_bytes()[:-1])
        assert await bench.blobs().read(OLD) == OLD_DATA

    RealBench(tmp_path).run(test)


@on_real
async def test_of_three_slots_with_one_gradient_the_whole_one_is_read(bench: RealBench) -> None:
    await bench.blobs().write(OLD, OLD_DATA)
    [path] = slots_of(bench)
    whole = path.read_bytes()
    for number, content in enumerate([whole[:-1], whole, whole[:-1]]):
        path.with_name(f"gradient.{number}.slot").write_bytes(content)
    assert await bench.blobs().read(OLD) == OLD_DATA


@pytest.mark.parametrize("at", [3, HEADER_BYTES + 3])
def test_a_damaged_slot_is_not_written_over(tmp_path: Path, at: int) -> None:
    async def test(bench: RealBench) -> None:
        await bench.blobs().write(OLD, OLD_DATA)
        [path] = slots_of(bench)
        damaged = bytearray(path.read_bytes())
        damaged[at] ^= 1
        path.write_bytes(damaged)
        blobs = bench.blobs()
        assert (await blobs.read(OLD), blobs.holds(OLD)) == (None, False)
        await blobs.write(NEW, NEW_DATA)
        await blobs.write(OLD, OLD_DATA)
        assert (path.read_bytes(), await blobs.read(OLD)) == (damaged, OLD_DATA)

    RealBench(tmp_path).run(test)


@on_real
async def test_a_slot_outlasts_a_read_that_fails(bench: RealBench) -> None:
    blobs = bench.blobs()
    await blobs.write(OLD, OLD_DATA)
    with mock.patch("os.pread", side_effect=OSError(errno.EIO, "I/O")):
        assert (await blobs.read(OLD), blobs.doubts(OLD)) == (None, True)
    assert (await blobs.read(OLD), await bench.blobs().read(OLD)) == (OLD_DATA, OLD_DATA)


@on_real
async def test_a_slot_that_cannot_be_read_holds_up_no_start_and_is_not_given_up(
    bench: RealBench,
) -> None:
    await bench.blobs().write(OLD, OLD_DATA)
    [path], pread = slots_of(bench), os.pread

    def with_a_bad_sector(descriptor: int, *where: int) -> bytes:
        if Path(f"/proc/self/fd/{descriptor}").readlink() == path:
            raise OSError(errno.EIO, "I/O")
        return pread(descriptor, *where)

    with mock.patch("os.pread", with_a_bad_sector):
        with mock.patch("splitledger.storage.slots.log") as log:
            blobs = bench.blobs()
        assert str(path) in str(log.warning.call_args.args[1])
        for _ in range(3):
            await blobs.write(NEW, NEW_DATA)
            assert (await blobs.read(NEW), await blobs.read(OLD)) == (NEW_DATA, None)
            assert not blobs.holds(OLD) and blobs.may_hold_more()
    for _ in range(3000):
        if await blobs.read(OLD):
            break
        await asyncio.sleep(0.01)
    assert (await blobs.read(OLD), blobs.holds(OLD)) == (OLD_DATA, True)
    assert not blobs.may_hold_more()


@on_real
async def test_slots_that_come_back_are_all_found_and_none_is_waited_for(bench: RealBench) -> None:
    blobs, pread, mended = bench.blobs(), os.pread, threading.Event()
    await blobs.write(OLD, OLD_DATA)
    await blobs.write(NEW, NEW_DATA)
    absent, _ = gradient(2)

    def slow_to_mend(*arguments: int) -> bytes:
        if threading.current_thread() is threading.main_thread():
            raise OSError(errno.EIO, "I/O")
        mended.wait(10)
        return pread(*arguments)

    with mock.patch("os.pread", slow_to_mend):
        files = BlobFiles(bench.folder)
        blobs = BlobStore(files)
        assert (await blobs.read(absent), blobs.held()) == (None, [])
        mended.set()
        files.close()  # which waits for both
    assert await blobs.read(absent) is None
    assert blobs.holds(OLD) and blobs.holds(NEW)


@on_real
async def test_an_error_in_a_slot_names_its_file(bench: RealBench) -> None:
    failure = OSError(errno.EIO, "I/O")
    with (
        mock.patch("os.fdatasync", side_effect=failure),
        pytest.raises(OSError, match=r"\.0\.slot"),
    ):
        await bench.blobs().write(OLD, OLD_DATA)


@on_real
async def test_no_write_lands_after_closing(bench: RealBench) -> None:
    files, pwrite = BlobFiles(bench.folder), os.pwrite
    with mock.patch("os.pwrite", lambda *arguments: time.sleep(0.05) or pwrite(*arguments)):
        writing = asyncio.create_task(files.write(OLD, OLD_DATA))
        await asyncio.sleep(0)
        files.close()
        assert bench.blobs().held() == [OLD]
        await writing


@on_real
async def test_free_slots_are_used_up_before_a_new_one_is_made(bench: RealBench) -> None:
    (make_folder(blob_folder(bench.folder)) / "gradient.0.slot").touch()
    (blob_folder(bench.folder) / "gradient.1.slot").write_bytes(bytes(HEADER_BYTES))
    blobs, many = bench.blobs(), dict(map(gradient, range(3)))
    descriptors = psutil.Process().num_fds()
    for _ in range(2):
        for blob, data in many.items():
            await blobs.write(blob, data)
        for blob in many:
            await blobs.drop([blob])
    assert len(slots_of(bench)) == 3
    assert psutil.Process().num_fds() <= descriptors


@on_real
async def test_a_gradient_that_is_in_no_slot_cannot_be_read(bench: RealBench) -> None:
    with contextlib.closing(BlobFiles(bench.folder)) as files, pytest.raises(OSError):
        await files.read(OLD)
