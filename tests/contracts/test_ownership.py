"""A node keeps what is its own in a state folder, and moves aside what is another's."""

import asyncio
import contextlib
import errno
import shutil
import sqlite3
from pathlib import Path
from unittest import mock

import pytest

from splitledger.errors import StartAgainError
from splitledger.storage.files import with_checksum
from splitledger.storage.ownership import own_records
from splitledger.storage.records import records_path
from splitledger.system.concurrency import Waits

OWN = "hospital-0 of run first"
LEFT = {"snapshots/0.safetensors", "blobs/sum"}


def files(folder: Path) -> set[str]:
    return {name for name in LEFT if (folder / name).exists()}


def start(state: Path, owner: str) -> bytes | None:
    """Returns the checkpoint that it finds, and leaves one."""

    async def open_and_write() -> bytes | None:
        async with own_records(state, owner, Waits()) as records:
            found = records.read("checkpoint", 0)
            await records.write([("checkpoint", 0, owner.encode())])
            return found

    return asyncio.run(open_and_write())


@pytest.fixture
def state(tmp_path: Path) -> Path:
    start(tmp_path, OWN)
    for name in LEFT:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    return tmp_path


@pytest.mark.parametrize("other", ["hospital-1 of run first", "hospital-0 of run second"])
@pytest.mark.parametrize("lost", [[], ["owner"], ["records.sqlite"], ["owner", "records.sqlite"]])
def test_what_another_left_is_moved_aside_once(state: Path, other: str, lost: list[str]) -> None:
    for name in lost:
        (state / name).write_bytes(b"garbled" * 100)
    records = records_path(state).read_bytes()
    assert [start(state, other), start(state, other)] == [None, other.encode()]
    (aside,) = state.glob("foreign-*")
    assert (files(state), files(aside), records_path(aside).read_bytes()) == (set(), LEFT, records)


def test_anothers_unfinished_write_is_moved_aside_with_its_records(state: Path) -> None:
    records_path(state).unlink()  # or SQLite would tidy up as it looks for the owner
    (state / "records.sqlite-wal").write_bytes(b"theirs")
    start(state, "hospital-1 of run first")
    assert [path.read_bytes() for path in state.glob("foreign-*/*-wal")] == [b"theirs"]


def test_a_damaged_or_missing_owner_costs_a_node_nothing(state: Path) -> None:
    path = state / "owner"
    whole = path.read_bytes()
    for place in range(len(whole)):
        path.write_bytes(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
        assert start(state, OWN) == OWN.encode()
    path.unlink()
    assert start(state, OWN) == OWN.encode()
    assert (files(state), path.read_bytes()) == (LEFT, whole)


def test_an_owner_that_cannot_be_read_is_not_replaced(state: Path) -> None:
    whole = (state / "owner").read_bytes()
    failing = mock.patch("pathlib.Path.read_bytes", side_effect=OSError(errno.EIO, "I/O"))
    with failing, pytest.raises(OSError, match="I/O"):
        start(state, "hospital-1 of run first")
    assert (files(state), (state / "owner").read_bytes()) == (LEFT, whole)


def test_a_folder_that_cannot_be_listed_is_not_taken_for_empty(state: Path) -> None:
    """From Python 3.12 on, `glob` says nothing of the error."""
    with (
        mock.patch.object(Path, "glob", return_value=[]),
        mock.patch.object(Path, "iterdir", side_effect=OSError(errno.EMFILE, "no descriptors")),
        pytest.raises(OSError, match="no descriptors"),
    ):
        start(state, "hospital-1 of run first")


def test_records_are_never_adopted_on_the_word_of_the_first_look(state: Path) -> None:
    with mock.patch("splitledger.storage.ownership._take_over"), pytest.raises(StartAgainError):
        start(state, "hospital-1 of run first")


def test_a_node_starts_after_it_was_killed_as_it_made_its_records(tmp_path: Path) -> None:
    """Until its first write is over, SQLite has a journal that only a writer can roll back."""
    (state := tmp_path / "state").mkdir()
    with contextlib.closing(sqlite3.connect(records_path(tmp_path))) as making:
        making.executescript("PRAGMA cache_size = 1; BEGIN; CREATE TABLE t (value)")
        making.execute("INSERT INTO t VALUES (zeroblob(100000))")
        for path in tmp_path.glob("records.*"):
            shutil.copy(path, state)
    (state / "owner").write_bytes(with_checksum(OWN.encode()))
    assert [start(state, OWN), start(state, OWN)] == [None, OWN.encode()]
