"""What `Records`, `Blobs` and `Parts` promise, of the real ones and of the simulator's."""

import asyncio
import contextlib
import errno
import os
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore, Draft, blob_folder, blob_path
from splitledger.storage.files import make_folder, write_durably
from splitledger.storage.records import RecordReader, records_path, set_aside
from tests.clusters import without_descriptors
from tests.contracts.benches import Bench, RealBench, on_both, on_real

DATA = b"a sum of gradients"
BLOB = Blob("sum", "1", digest(DATA))


@on_both
async def test_records_outlast_their_process(bench: Bench) -> None:
    await bench.records().write([("log", key, b"old") for key in range(300)])
    await bench.records().write([("log", 1, b"new")])
    read = bench.records().read
    assert [read("log", key) for key in (1, 299, 300)] == [b"new", b"old", None]
    assert read("rounds", 1) is None


@on_both
async def test_records_are_dropped_below_a_key_of_one_table(bench: Bench) -> None:
    records = bench.records()
    await records.write([("a", 1, b"x"), ("b", 1, b"x"), ("b", 2, b"x")])
    await records.write([("c", 1, b"x")], drop_below=("b", 2))
    keys = [("a", 1), ("b", 1), ("b", 2), ("c", 1)]
    assert [records.read(*key) for key in keys] == [b"x", None, b"x", b"x"]


@on_both
async def test_a_garbled_record_is_not_returned(bench: Bench) -> None:
    await bench.records().write([("log", 1, b"one"), ("log", 2, b"two")])
    bench.garble_record("log", 1)
    with pytest.raises(DamagedError):
        bench.records().read("log", 1)
    assert bench.records().read("log", 2) == b"two"


@on_real
async def test_a_garbled_database_is_set_aside(bench: RealBench) -> None:
    records_path(bench.folder).write_bytes(bytes(range(256)) * 64)
    with pytest.raises(DamagedError):
        bench.records()
    set_aside(bench.folder)
    assert bench.records().read("log", 1) is None


@on_real
async def test_nothing_that_is_set_aside_is_lost(bench: RealBench) -> None:
    for turn in b"12":
        for name in ("records.sqlite", "records.sqlite-wal"):
            (bench.folder / name).write_bytes(bytes([turn]))
        set_aside(bench.folder)
    kept = sorted(path.read_bytes() for path in bench.folder.rglob("records.*"))
    assert kept == [b"1", b"1", b"2", b"2"]


@on_real
async def test_records_that_cannot_be_opened_are_not_damaged(bench: RealBench) -> None:
    await bench.records().write([("log", 1, b"one")])
    with without_descriptors(os.getpid()), pytest.raises(OSError, match="unable to open"):
        RecordReader(bench.folder).read("log", 1)


@on_real
async def test_records_are_synced_at_every_commit(bench: RealBench) -> None:
    full = 2
    assert bench.records()._writer.execute("PRAGMA synchronous").fetchone() == (full,)


@on_both
async def test_a_blob_is_held_from_its_write_until_it_is_dropped(bench: Bench) -> None:
    blobs = bench.blobs()
    assert await blobs.read(BLOB) is None
    await asyncio.gather(blobs.write(BLOB, DATA), blobs.write(BLOB, memoryview(DATA)))
    for each in (blobs, bench.blobs()):
        assert (each.held(), each.holds(BLOB), await each.read(BLOB)) == ([BLOB], True, DATA)
    await blobs.drop([BLOB])
    assert blobs.held() == bench.blobs().held() == []


@on_both
async def test_a_blob_is_not_held_before_it_is_durable(bench: Bench) -> None:
    blobs = bench.blobs()
    writing = asyncio.create_task(blobs.write(BLOB, DATA))
    await asyncio.sleep(0)
    assert not blobs.holds(BLOB)
    writing.cancel()  # which does not stop the write
    while not blobs.holds(BLOB):
        await asyncio.sleep(0.01)


@on_both
async def test_a_blob_must_match_its_name(bench: Bench) -> None:
    blobs = bench.blobs()
    with pytest.raises(OSError, match="sum 1"):
        await blobs.write(BLOB, b"something else")
    assert blobs.held() == []


@on_both
async def test_a_garbled_blob_is_no_copy_but_stays_until_a_good_one_comes(bench: Bench) -> None:
    blobs = bench.blobs()
    await blobs.write(BLOB, DATA)
    bench.garble_blob(BLOB)
    assert await blobs.read(BLOB) is None
    assert (blobs.holds(BLOB), blobs.doubts(BLOB), bench.blobs().held()) == (False, True, [BLOB])
    await blobs.write(BLOB, DATA)
    assert (blobs.holds(BLOB), blobs.doubts(BLOB), await blobs.read(BLOB)) == (True, False, DATA)


@on_real
async def test_a_blob_outlasts_a_read_that_fails(bench: RealBench) -> None:
    blobs = bench.blobs()
    await blobs.write(BLOB, DATA)
    for error in OSError(errno.EMFILE, "no descriptors"), OSError(errno.EIO, "I/O"), MemoryError:
        with mock.patch("pathlib.Path.open", side_effect=error):
            assert (await blobs.read(BLOB), blobs.holds(BLOB)) == (None, False)
        assert (await blobs.read(BLOB), blobs.holds(BLOB)) == (DATA, True)


@on_real
async def test_a_blob_is_synced_before_it_is_named_and_its_folder_after(bench: RealBench) -> None:
    blobs, path, synced = bench.blobs(), blob_path(bench.folder, BLOB), []

    def note(descriptor: int) -> None:
        is_folder = os.path.samestat(os.fstat(descriptor), path.parent.stat())
        synced.append(("folder" if is_folder else os.fstat(descriptor).st_size, path.exists()))

    with mock.patch("os.fsync", note):
        await blobs.write(BLOB, DATA)
    assert synced == [(len(DATA), False), ("folder", True)]


@on_real
async def test_a_failed_fsync_leaves_no_blob(bench: RealBench) -> None:
    blobs = bench.blobs()
    with mock.patch("os.fsync", side_effect=OSError(errno.EIO, "I/O")), pytest.raises(OSError):
        await blobs.write(BLOB, DATA)
    assert blobs.held() == bench.blobs().held() == []


@on_real
async def test_a_write_that_fails_harms_no_replica(bench: RealBench) -> None:
    await (blobs := bench.blobs()).write(BLOB, DATA)
    with mock.patch("os.fsync", side_effect=OSError(errno.EIO, "I/O")), pytest.raises(OSError):
        await blobs.write(BLOB, DATA)
    for each in (blobs, bench.blobs()):
        assert (each.held(), await each.read(BLOB)) == ([BLOB], DATA)


@on_real
async def test_no_write_lands_after_closing(bench: RealBench) -> None:
    files = BlobFiles(bench.folder)
    with mock.patch("os.fsync", lambda _: time.sleep(0.05)):
        writing = asyncio.create_task(files.write(Draft(BLOB), DATA, is_last=True))
        await asyncio.sleep(0)
        files.close()
        assert bench.blobs().held() == [BLOB]
        await writing


@on_both
async def test_a_part_is_replaced_whole(bench: Bench) -> None:
    await bench.parts().write(0, b"a longer first part")
    await bench.parts().write(0, b"second")
    assert [await bench.parts().read(snapshot) for snapshot in (0, 1)] == [b"second", None]


@on_real
async def test_a_part_waits_out_a_full_disk(bench: RealBench) -> None:
    parts = bench.parts()
    with mock.patch("os.fsync", side_effect=[OSError(errno.ENOSPC, "full"), None, None]):
        await parts.write(0, DATA)
    assert await parts.read(0) == DATA


@on_real
async def test_a_start_syncs_what_it_finds_and_takes_only_blobs_for_blobs(bench: RealBench) -> None:
    await bench.blobs().write(BLOB, DATA)
    await bench.blobs().write(gradient := Blob("gradient", "hospital-0_1_0", digest(DATA)), DATA)
    folder, content = blob_folder(bench.folder), digest(DATA).hex()
    strays = ["sum.2.%s.old", "sum.two.%s.safetensors", "gradient.2.%s.safetensors"]
    for name in [*strays, "sum.2.%s.draft"]:
        (folder / (name % content)).write_bytes(DATA)
    with mock.patch("os.fsync") as sync_names:
        assert set(bench.blobs().held()) == {BLOB, gradient}
    assert sync_names.call_count == 1
    assert len(list(folder.iterdir())) == 2 + len(strays)


@on_real
async def test_a_blob_that_is_dropped_while_it_is_read_stays_dropped(_: RealBench) -> None:
    for data in DATA, b"garbled":
        medium = mock.Mock(found=lambda: [BLOB], remove=mock.AsyncMock())
        medium.read = lambda _, __, ___, so_far, data=data: asyncio.sleep(
            0.01, (so_far.update(data) and data, len(data))
        )
        blobs = BlobStore(medium)
        await asyncio.gather(blobs.read(BLOB), blobs.drop([BLOB]))
        assert (blobs.held(), blobs.doubts(BLOB), await blobs.read(BLOB)) == ([], False, None)


def test_a_new_folder_is_synced_into_each_one_above_it(tmp_path: Path) -> None:
    synced, descriptors = [], psutil.Process().num_fds()
    with mock.patch("os.fsync", lambda it: synced.append(Path(f"/proc/self/fd/{it}").readlink())):
        for _ in range(2):
            assert make_folder(tmp_path / "a/b").is_dir()
    assert synced == [tmp_path, tmp_path / "a"] and psutil.Process().num_fds() <= descriptors


def test_a_write_that_fails_leaves_the_old_file_and_no_draft(tmp_path: Path) -> None:
    write_durably(path := tmp_path / "file", b"old")
    for call in "os.fsync", "pathlib.Path.open":
        failing = mock.patch(call, side_effect=OSError(errno.EIO, "I/O"))
        with failing, pytest.raises(OSError, match="I/O"):
            write_durably(path, b"new")
        assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"old")


def test_a_write_that_is_cancelled_as_its_node_ends_leaves_no_replica() -> None:
    async def end_while_writing() -> None:
        asyncio.get_running_loop().set_exception_handler(complain)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(blobs.write(BLOB, DATA), 0.01)

    complain = mock.Mock()
    blobs = BlobStore(mock.Mock(found=list, write=lambda *_: asyncio.sleep(1000)))
    asyncio.run(end_while_writing())
    assert not blobs.held() and not complain.called


def test_a_shared_file_is_whole_though_another_writes_it_meanwhile(tmp_path, monkeypatch) -> None:
    def another_writes(_: int) -> None:
        monkeypatch.undo()
        write_durably(path, b"another's", is_shared=True)

    monkeypatch.setattr(os, "fsync", another_writes)
    write_durably(path := tmp_path / "file", b"own", is_shared=True)
    assert path.read_bytes() == b"own"


def test_the_next_write_takes_the_place_of_a_draft_that_a_crash_left(tmp_path: Path) -> None:
    with mock.patch.object(os, "fsync", side_effect=SystemExit), pytest.raises(SystemExit):
        write_durably(tmp_path / "file", b"old")
    write_durably(path := tmp_path / "file", b"new")
    assert list(tmp_path.iterdir()) == [path]


def test_blobs_are_closed_only_once_a_write_under_way_has_ended(tmp_path, monkeypatch) -> None:
    async def write_and_close() -> None:
        files = BlobFiles(tmp_path)
        monkeypatch.setattr(os, "fsync", lambda _: time.sleep(0.05))
        writing = asyncio.create_task(files.write(Draft(BLOB), DATA, is_last=True))
        await asyncio.sleep(0)
        files.close()
        assert blob_path(tmp_path, BLOB).read_bytes() == DATA
        await writing

    asyncio.run(write_and_close())
