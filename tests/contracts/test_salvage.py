"""What a node makes of records that seem damaged, that are damaged, or that vanish under it."""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import shutil
import sqlite3
import tracemalloc
from collections.abc import Iterable, Iterator
from pathlib import Path
from unittest import mock

import filelock
import pytest

from splitledger.errors import StartAgainError
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import TABLES, worth_taking_back
from splitledger.node.process import live_in
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import NO_OP, encode
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.ports import DamagedError, Row
from splitledger.storage import bad_sectors, memory
from splitledger.storage.files import PartFiles, identity_of, make_folder
from splitledger.storage.ownership import own_records
from splitledger.storage.records import (
    RecordImage,
    RecordReader,
    SqliteRecords,
    is_malformed,
    records_path,
    salvage,
    set_aside,
)
from splitledger.system import control_groups
from splitledger.system.concurrency import Waits
from splitledger.trunk.log import salvage as salvaging
from splitledger.trunk.log.archive import Archive, Logged
from splitledger.trunk.log.salvage import (
    _MEMORY_PER_BYTE,
    salvaged_logs,
    take_back,
    take_back_if_due,
)
from tests.trunk.lone import JOB, OPENING, chain_hash_of, encoded

PAGE_BYTES = 4096
ROWS = [("log", key, random.Random(key).randbytes(300)) for key in range(200)]
LOG = [*encoded(*OPENING), *[NO_OP] * 7]


def write(state: Path, rows: Iterable[Row]) -> Path:
    with contextlib.closing(SqliteRecords(make_folder(state), Waits())) as records:
        asyncio.run(records.write(list(rows)))
    return state


def is_sound(state: Path) -> bool:
    with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(state)) as records:
        records.check()
        return True
    return False


def test_records_are_not_malformed_because_sqlite_cannot_read_them(tmp_path: Path) -> None:
    """It reports an I/O error in these words, and the next read may succeed."""
    failed = sqlite3.DatabaseError("database disk image is malformed")
    failed.sqlite_errorcode, connect = sqlite3.SQLITE_CORRUPT, sqlite3.connect

    def failing(name: str, **options: bool) -> object:
        broken = mock.Mock(execute=mock.Mock(side_effect=failed))
        return connect(name, **options) if name == ":memory:" else broken

    write(tmp_path, ROWS)
    with mock.patch("sqlite3.connect", failing):
        assert not is_malformed(tmp_path)
        set_aside(tmp_path)
        assert list(salvage(tmp_path, ["log"])) == [ROWS]


def test_nothing_is_concluded_from_records_that_cannot_be_read(tmp_path: Path) -> None:
    write(write(tmp_path, ROWS) / "damaged-1", ROWS)
    with mock.patch.object(Path, "open", side_effect=OSError(errno.EIO, "I/O")):
        for look in (lambda: is_malformed(tmp_path)), (lambda: list(salvage(tmp_path, ["log"]))):
            with pytest.raises(OSError, match="I/O"):
                look()


@pytest.fixture
def too_large_for_an_image() -> Iterator[None]:
    with mock.patch("splitledger.storage.sqlite_image.LARGEST_BYTES", 0):
        yield


@pytest.mark.usefixtures("too_large_for_an_image")
def test_nothing_is_concluded_from_large_records_whose_reads_fail_now_and_then(tmp_path) -> None:
    failed = sqlite3.DatabaseError("database disk image is malformed")
    failed.sqlite_errorcode, chance = sqlite3.SQLITE_CORRUPT, random.Random(0)

    def unless_it_fails(_: sqlite3.Cursor, row: object) -> object:
        if chance.random() < 0.02:
            raise failed
        return row

    def flaky(*arguments: str, **options: bool) -> sqlite3.Connection:
        (connection := sqlite3.Connection(*arguments, **options)).row_factory = unless_it_fails
        return connection

    write(write(tmp_path, ROWS) / "damaged-1", ROWS)
    with mock.patch("sqlite3.connect", flaky):
        with pytest.raises(OSError, match="differently"):
            is_malformed(tmp_path)
        assert list(salvage(tmp_path, ["log"])) == [ROWS]
    assert not is_malformed(tmp_path) and list(salvage(tmp_path, ["log"])) == [ROWS]


@pytest.mark.usefixtures("too_large_for_an_image")
def test_damage_to_large_records_is_believed(tmp_path: Path) -> None:
    test_a_damaged_page_costs_only_its_own_records(tmp_path, False, page=8, most_lost=20)


def test_an_image_has_what_sqlite_finds_in_a_journal_that_is_torn_or_damaged(tmp_path) -> None:
    live, left, chance = write(tmp_path / "live", ROWS[:50]), tmp_path / "left", random.Random(0)
    with contextlib.closing(SqliteRecords(live, Waits())) as records:
        for start in range(40, 200, 20):
            asyncio.run(records.write(ROWS[start : start + 20], drop_below=("log", start // 4)))
        journal, counts = (live / "records.sqlite-wal").read_bytes(), set()
        for at in [*range(32), *chance.sample(range(len(journal)), 40), len(journal)]:
            rest = chance.choice([b"", b"\xff" + journal[at + 1 :]])
            shutil.copytree(live, left, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*-shm"))
            (left / "records.sqlite-wal").write_bytes(journal[:at] + rest)
            with contextlib.closing(RecordImage(left)) as image:
                image.check()
                rows = list(image.rows())
            with contextlib.closing(RecordReader(left)) as reader:
                assert rows == list(reader.rows())
            counts.add(len(rows))
            shutil.rmtree(left)
    assert len(counts) > 5


def test_a_second_look_finds_all_damage_that_sqlite_finds(tmp_path: Path) -> None:
    """Or a node would start again for ever."""
    whole = records_path(write(tmp_path, ROWS[:30])).read_bytes()
    places = [*range(18), *range(20, 120), *range(PAGE_BYTES - 150, PAGE_BYTES + 20)]
    for at in places:
        records_path(tmp_path).write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert is_malformed(tmp_path) != is_sound(tmp_path), at


@pytest.mark.parametrize(
    ("is_of_0_2", "page", "most_lost"),
    [
        (False, 0, 0),
        (False, 2, 0),
        (False, 8, 20),
        (True, 0, 0),
        (True, 8, 20),
        (False, 1, 0),
        (True, 1, 12),
    ],
)
def test_a_damaged_page_costs_only_its_own_records(tmp_path, is_of_0_2, page, most_lost) -> None:
    if is_of_0_2:
        with contextlib.closing(sqlite3.connect(records_path(tmp_path))) as old:
            columns = "kind TEXT, key INTEGER, checksum BLOB, value BLOB, PRIMARY KEY (kind, key)"
            old.execute(f"CREATE TABLE records ({columns}) WITHOUT ROWID")
    with records_path(write(tmp_path, ROWS)).open("r+b") as file:
        file.seek(page * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    assert is_malformed(tmp_path)
    set_aside(tmp_path)
    (rows,) = salvage(tmp_path, ["log"])
    assert set(rows) <= set(ROWS) and len(rows) >= len(ROWS) - most_lost


@pytest.mark.parametrize("copied", [600, 640])
def test_rows_of_every_size_outlive_the_pages_above_them(tmp_path: Path, copied: int) -> None:
    chance = random.Random(copied)
    sizes = [*range(4030, 4070), *(chance.randrange(20_000) for _ in range(600))]
    rows = [("log", key**5, chance.randbytes(size)) for key, size in enumerate(sizes)]
    with contextlib.closing(SqliteRecords(write(tmp_path, rows[:copied]), Waits())) as records:
        asyncio.run(records.write(rows[copied:]))  # which stay in the journal
        aside = shutil.copytree(tmp_path, tmp_path / "damaged-1")
    with records_path(aside).open("r+b") as file:
        for at, kind in enumerate(file.read()[::PAGE_BYTES]):
            if kind in (5, ord("S")):  # the inner pages, and the header
                file.seek(at * PAGE_BYTES), file.write(chance.randbytes(PAGE_BYTES))
    assert list(salvage(tmp_path, ["log"])) == [rows]


@pytest.mark.parametrize("fails", ["one page", "any page", "every page"])
def test_only_a_page_that_never_reads_has_the_records_set_aside(tmp_path, monkeypatch, fails):
    looks, pread = itertools.count(), os.pread

    def read(descriptor: int, size: int, offset: int) -> bytes:
        if fails == "every page" or offset == PAGE_BYTES * bad:
            raise OSError(errno.EIO, "I/O")
        return pread(descriptor, size, offset)

    async def node(_: Waits) -> None:
        nonlocal bad
        bad = 8 + (look := next(looks)) * (fails == "any page")
        if records_path(tmp_path).exists() and look < 9:
            raise OSError(errno.EIO, "I/O")

    bad = 8
    write(tmp_path, ROWS)
    monkeypatch.setattr(os, "pread", read)
    monkeypatch.setattr(Waits, "NOTICE_S", 0)
    monkeypatch.setattr(bad_sectors, "now_s", itertools.count(0, 20).__next__)
    asyncio.run(live_in(tmp_path, node))
    taken_back = [len(rows) > 180 for rows in salvage(tmp_path, ["log"])]
    assert taken_back == [True] * (fails == "one page")


@pytest.mark.parametrize(
    ("group", "files", "prefix"),
    [
        ("0::/unit/own", ["unit/memory.max", "unit/memory.current"], ""),
        ("4:memory:/gone", [f"memory/memory.{of}_in_bytes" for of in ("limit", "usage")], "total_"),
    ],
)
def test_a_containers_limit_counts_as_the_memory(tmp_path, monkeypatch, group, files, prefix):
    limit, usage = (tmp_path / name for name in files)
    make_folder(limit.parent), limit.write_text("900000"), usage.write_text("800000")
    limit.with_name("memory.stat").write_text(f"{prefix}active_file 1\n{prefix}inactive_file 99999")
    (tmp_path / "groups").write_text(group)
    monkeypatch.setattr(control_groups, "_OWN_GROUPS", tmp_path / "groups")
    monkeypatch.setattr(control_groups, "_GROUPS", tmp_path)
    write(tmp_path / "damaged-1", ROWS)
    assert memory.available_bytes() == 200_000 and not list(salvaged_logs(tmp_path))


def stored(entries: list[bytes], generation: Generation = FIRST_GENERATION) -> list[Row]:
    """What a server writes who has read these."""
    records = mock.Mock(read=lambda *_: None, write=mock.AsyncMock())
    (archive := Archive(JOB, "run", records, generation)).extend(entries)
    asyncio.run(archive._write_checkpoint())
    return records.write.call_args.args[0]


def lacking(rows: list[Row], table: str, key: int) -> list[Row]:
    return [row for row in rows if row[:2] != (table, key)]


LATER = Generation((6,))


@pytest.mark.parametrize(
    ("folders", "generation", "taken"),
    [
        (lambda: [lacking(stored(LOG), "checkpoint", 0)], FIRST_GENERATION, 10),
        (lambda: [lacking(stored(LOG), "log", 5)], FIRST_GENERATION, 4),
        (lambda: [lacking(stored(LOG), "log", 5), stored(LOG[:6])], FIRST_GENERATION, 10),
        (lambda: [stored(LOG[:4]), lacking(stored([b"x", *LOG]), "log", 1)], FIRST_GENERATION, 4),
        (lambda: [stored(LOG), stored([*LOG[:4], b"another"])], FIRST_GENERATION, 4),
        (lambda: [stored(LOG[:6])], LATER, 6),
        (lambda: [stored(LOG[:7])], LATER, 0),  # `recover` went without it
        (lambda: [stored(LOG, LATER)], LATER, 10),
        (lambda: [lacking(stored(LOG, LATER), "checkpoint", 0)], LATER, 0),
        (lambda: [stored(LOG, LATER)], FIRST_GENERATION, 0),
    ],
    ids=range(10),
)
def test_a_server_takes_back_what_continues_its_log(tmp_path, folders, generation, taken) -> None:
    for number, rows in enumerate(folders()):
        write(tmp_path / f"damaged-{number}", rows)
    archive = Archive(JOB, "run", mock.Mock(read=lambda *_: None), generation)
    take_back(archive, salvaged_logs(tmp_path))
    assert (archive.state.position, archive.state.chain_hash) == (taken, chain_hash_of(LOG[:taken]))


@pytest.mark.parametrize("restarts", [False, True])
def test_entries_beyond_a_gap_are_taken_back_once_another_server_fills_it(tmp_path, restarts):
    write(tmp_path / "damaged-0", lacking(lacking(stored(LOG), "log", 3), "log", 7))
    archive, beyond = Archive(JOB, "run", mock.Mock(read=lambda *_: None)), {}
    archive.note_stored(len(LOG))

    async def fill_the_gaps() -> None:
        take_back_if_due(archive, tmp_path, True, *[beyond.update] * (not restarts))
        taking = (
            None if restarts else asyncio.create_task(salvaging.keep_taking_back(archive, beyond))
        )
        for gap in 3, 7:
            assert archive.state.position == gap - 1
            archive.extend(LOG[gap - 1 : gap + 1])
            await asyncio.sleep(0)
            if not taking:
                take_back_if_due(archive, tmp_path, is_new=False)

    asyncio.run(fill_the_gaps())
    assert archive.state.chain_hash == chain_hash_of(LOG)


def test_damaged_records_never_take_more_memory_than_there_is(tmp_path: Path, caplog) -> None:
    """The server would be killed for it at every start, though the others have the log."""
    rows = [("log", key, encode(Logged(b"hash", bytes(100_000)))) for key in range(100)]
    size_bytes = records_path(write(tmp_path, rows)).stat().st_size
    archive = Archive(JOB, "run", mock.Mock(read=lambda *_: None))
    with mock.patch("psutil.virtual_memory", return_value=mock.Mock(available=size_bytes)):
        tracemalloc.start()
        try:
            is_malformed(tmp_path), set_aside(tmp_path)
            take_back(archive, salvaged_logs(tmp_path))
            _, most_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert most_bytes < size_bytes and "too little memory" in caplog.text


def test_a_folder_that_was_left_out_is_read_though_the_log_has_been_begun(tmp_path: Path) -> None:
    """A server with an old disk may have given it the first entries, and nobody has the rest."""
    write(tmp_path / "damaged-0", stored(LOG))
    archive = Archive(JOB, "run", mock.Mock(read=lambda *_: None))
    with mock.patch("psutil.virtual_memory", return_value=mock.Mock(available=0)):
        assert take_back_if_due(archive, tmp_path, is_new=True) == [tmp_path / "damaged-0"]
    archive.extend(LOG[:4])
    assert take_back_if_due(archive, tmp_path, is_new=False) == []
    assert archive.state.chain_hash == chain_hash_of(LOG)


def test_two_folders_that_fit_only_one_at_a_time_are_both_read_and_then_left_alone(
    tmp_path: Path,
) -> None:
    write(tmp_path / "damaged-0", stored(LOG[:4])), write(tmp_path / "damaged-1", stored(LOG))
    archive = Archive(JOB, "run", mock.Mock(read=lambda *_: None))

    def starts_again(is_new: bool) -> bool:
        room = iter([True, False])

        def fits(_: Path, memory_per_byte: int) -> bool:
            return memory_per_byte < _MEMORY_PER_BYTE or next(room)

        with mock.patch("splitledger.storage.records.fits_in_memory", fits):
            return bool(take_back_if_due(archive, tmp_path, is_new))

    assert not all(starts_again(is_new=not start) for start in range(9))
    assert archive.state.chain_hash == chain_hash_of(LOG)


def having_heard(facts: int) -> bytes:
    return encode(HospitalState(Batches(9), [b"weights"], b"chain hash", heard=facts))


@pytest.mark.parametrize("checkpoint_is_whole", [True, False])
def test_a_hospital_takes_back_its_latest_state_though_the_clock_has_jumped(
    tmp_path: Path, checkpoint_is_whole: bool
) -> None:
    latest = [("snapshots", 1, having_heard(50)), ("checkpoint", 0, having_heard(50))]
    latest = latest[: 1 + checkpoint_is_whole]
    earlier = [("snapshots", 0, having_heard(5)), ("checkpoint", 0, having_heard(20))]
    write(tmp_path / "damaged-1", latest), write(tmp_path / "damaged-2", earlier)
    assert set(worth_taking_back(salvage(tmp_path, TABLES))) == {*latest, earlier[0]}


@pytest.mark.parametrize("lost", ["records.sqlite", "records.sqlite-wal"])
def test_no_write_to_a_deleted_file_is_called_durable(tmp_path: Path, lost: str) -> None:
    with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
        asyncio.run(records.write(ROWS[:1]))
        (tmp_path / lost).unlink()
        with pytest.raises(StartAgainError):
            asyncio.run(records.write(ROWS[1:2]))


@pytest.mark.parametrize("lost", ["", "records.sqlite", "snapshots"])
def test_an_idle_node_that_loses_its_files_starts_again(tmp_path: Path, lost: str) -> None:
    state, starts = tmp_path / "state", []

    async def node(waits: Waits) -> None:
        async with own_records(state, "its owner", waits):
            starts.append(parts := PartFiles(state, waits))
            if len(starts) == 1:
                while looks.call_args_list.count(mock.call(state / "snapshots")) < 2:
                    await asyncio.sleep(0.01)
                (state / lost).rename(tmp_path / "lost")
                await asyncio.Event().wait()
            await parts.write(0, b"part")
            with pytest.raises(filelock.Timeout):
                filelock.FileLock(state / "lock").acquire(timeout=0)

    with mock.patch("splitledger.node.process.identity_of", wraps=identity_of) as looks:
        asyncio.run(asyncio.wait_for(live_in(state, node), 60))
    assert len(starts) == 2
