"""A value may be longer than a row of SQLite. Here a row may have 3,000 bytes, and not 1 GB."""

import asyncio
import contextlib
import random
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import pytest

from splitledger.protocol.ports import DamagedError
from splitledger.storage import records
from splitledger.storage.records import SqliteRecords, salvage, set_aside
from splitledger.system.concurrency import Waits

LARGE = random.Random(0).randbytes(20_500)
ROWS = [("state", 1, LARGE), ("state", 2, LARGE[:4000]), ("states", 1, b"small")]


@pytest.fixture(autouse=True)
def small_pieces(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(records, "_PIECE_BYTES", 2000, raising=False)


@contextlib.contextmanager
def written(state: Path, *arguments) -> Iterator[SqliteRecords]:
    with contextlib.closing(SqliteRecords(state, Waits())) as store:
        store._writer.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 3000)
        asyncio.run(store.write(*arguments))
        yield store


def test_a_large_value_is_read_and_taken_back_whole(tmp_path: Path) -> None:
    with written(tmp_path, ROWS) as store:
        assert store.read("state", 1) == LARGE
        assert [*store.rows("state")] == ROWS[:2] and [*store.rows()] == ROWS
        assert all(store.read(table, key) == value for table, key, value in store.rows())
        store.check()
    set_aside(tmp_path)
    assert [*salvage(tmp_path, ["state"])] == [ROWS[:2]]


def test_the_pieces_go_with_their_value_also_after_a_restart(tmp_path: Path) -> None:
    with written(tmp_path, ROWS):
        pass
    with written(tmp_path, [("state", 2, b"now small")], ("state", 2)) as store:
        assert [*store.rows()] == [("state", 2, b"now small"), ROWS[2]]
        assert store._reader.execute("SELECT count(*) FROM records").fetchone() == (2,)


@pytest.mark.parametrize("harm", ["DELETE FROM records", "UPDATE records SET value = x'00'"])
def test_a_lost_or_changed_piece_is_damage(tmp_path: Path, harm: str) -> None:
    with written(tmp_path, ROWS) as store:
        with store._writer as writer:
            writer.execute(f"{harm} WHERE kind = 'state#003'")
        for look in store.check, lambda: store.read("state", 1):
            with pytest.raises(DamagedError):
                look()
        assert store.read("state", 2) == LARGE[:4000]


def test_an_error_that_says_nothing_of_the_disk_is_not_damage(tmp_path: Path) -> None:
    with written(tmp_path, ROWS[2:]) as store:
        store._reader.set_progress_handler(lambda: True, 1)
        with pytest.raises(OSError, match="interrupted"):
            store.read("states", 1)
