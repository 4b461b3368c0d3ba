"""A system call that fails for a while costs no data, and ends no node."""

import asyncio
import contextlib
import errno
import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from splitledger.errors import StartAgainError
from splitledger.hospital.egress import EgressFile, anchor_path, read_record
from splitledger.identity.authorities import Authorities
from splitledger.node.process import live_in
from splitledger.protocol.ports import Departure
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import make_folder
from splitledger.storage.records import MalformedError, RecordReader, SqliteRecords, records_path
from splitledger.system.concurrency import Waits
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.replicas.placement import Replicas
from tests.clusters import without_descriptors
from tests.contracts.unwritten import UnwrittenPages

SECRET = b"secret"


@pytest.mark.parametrize("shortage", ["memory", "threads", "descriptors", "a read"])
def test_a_node_starts_again_with_its_records(tmp_path: Path, shortage: str) -> None:
    credentials = Authorities.found(tmp_path / "authorities").issue("trunk-0", tmp_path / "own")
    found = []

    def run_short() -> None:
        if shortage == "descriptors":
            with without_descriptors(os.getpid()):
                TlsNetwork(credentials, {})
        raise {
            "memory": MemoryError(),
            "threads": RuntimeError("can't start new thread"),
            "a read": MalformedError("database disk image is malformed"),
        }[shortage]

    async def node(waits: Waits) -> None:
        with contextlib.closing(SqliteRecords(tmp_path, waits)) as records:
            found.append(records.read("log", 1))
            await records.write([("log", 1, b"one")])
            if len(found) == 1:
                run_short()

    with mock.patch.object(Waits, "NOTICE_S", 0):
        asyncio.run(live_in(tmp_path, node))
    assert found == [None, b"one"]


def test_a_draining_server_waits_for_a_copy_that_it_cannot_read(tmp_path: Path) -> None:
    blob, copies_kept = Blob("sum", "1", digest(b"sum")), mock.AsyncMock(return_value=["trunk-1"])
    peers = mock.Mock(keepers=lambda _: ["trunk-1"], is_absent=lambda _: False, others=list)
    peers.ring = peers.best_first = lambda _: []

    async def drain() -> None:
        await (blobs := BlobStore(BlobFiles(tmp_path))).write(blob, b"sum")
        with (
            mock.patch("pathlib.Path.read_bytes", side_effect=[OSError(errno.EIO, "I/O"), b"sum"]),
            mock.patch.object(Replicas, "_keep", copies_kept),
        ):
            await Replicas(peers, blobs, mock.Mock(), Waits()).hand_over(blob)

    asyncio.run(drain())
    copies_kept.assert_awaited_once_with(blob, b"sum", ["trunk-1"])


@pytest.fixture
def egress(tmp_path: Path) -> Path:
    """Three lines, of which the anchor vouches for none, as after a loss of power."""
    path = tmp_path / "egress.log"
    with contextlib.closing(EgressFile(path, SECRET, Waits())) as record:
        anchor = anchor_path(path).read_bytes()
        for size in range(3):
            asyncio.run(record.note(Departure("trunk-0", "Vote", "-", size, bytes(16))))
    anchor_path(path).write_bytes(anchor)
    return path


@pytest.mark.parametrize("unreadable", ["egress.log", "egress.log.anchor"])
def test_an_egress_record_outlasts_a_read_that_fails(egress: Path, unreadable: str) -> None:
    true_open = Path.open

    def failing(path: Path, mode: str = "r", *more: Any) -> Any:
        if (path.name, mode) == (unreadable, "rb"):
            raise OSError(errno.EMFILE, "no descriptors")
        return true_open(path, mode, *more)

    with mock.patch.object(Path, "open", failing), contextlib.suppress(OSError):
        EgressFile(egress, SECRET, Waits()).close()
    EgressFile(egress, SECRET, Waits()).close()
    assert len(list(read_record(egress, SECRET))) == 3


def test_what_is_cut_from_an_egress_record_is_kept(egress: Path) -> None:
    egress.write_bytes(spoilt := egress.read_bytes().replace(b"Vote - 1", b"Vote - 9"))
    EgressFile(egress, SECRET, Waits()).close()
    (torn,) = egress.parent.glob("*.torn-*")
    assert len(list(read_record(egress, SECRET))) == 1
    assert egress.read_bytes() + torn.read_bytes() == spoilt


def test_an_egress_record_is_not_anchored_past_lines_whose_sync_failed(egress: Path) -> None:
    unwritten = UnwrittenPages(egress, start=0)
    with mock.patch.object(Path, "touch"):  # which would pass for a write
        EgressFile(egress, SECRET, Waits()).close()
    unwritten.cut_power()
    assert len(list(read_record(egress, SECRET))) == 3


def test_no_record_is_written_behind_a_commit_whose_sync_failed(tmp_path: Path) -> None:
    """Each copy of the folder is what a process leaves behind that is killed."""
    first, second, third = (tmp_path / name for name in "123")
    with contextlib.closing(SqliteRecords(make_folder(first), Waits())) as records:
        synced_bytes = (first / "records.sqlite-wal").stat().st_size
        asyncio.run(records.write([("log", 1, b"its sync failed")]))
        shutil.copytree(first, second)
    unwritten = UnwrittenPages(second / "records.sqlite-wal", synced_bytes)
    with contextlib.closing(SqliteRecords(second, Waits())) as records:
        unwritten.note_writes()
        asyncio.run(records.write([("log", 2, b"durable")]))
        unwritten.cut_power()
        shutil.copytree(second, third)
    with contextlib.closing(SqliteRecords(third, Waits())) as records:
        assert records.read("log", 2) == b"durable"


def test_a_folder_whose_name_could_not_be_synced_is_synced_at_the_next_try(tmp_path) -> None:
    with mock.patch("os.fsync", side_effect=[OSError(errno.EIO, "I/O"), None]) as fsync:
        with pytest.raises(OSError, match="I/O"):
            make_folder(tmp_path / "new")
        assert make_folder(tmp_path / "new").is_dir() and fsync.call_count == 2


def test_no_page_is_lost_whose_sync_fails_after_a_reader_has_held_it_up(tmp_path: Path) -> None:
    """SQLite copies the journal as far as a reader allows, and syncs that only with the rest."""
    rows = [("log", key, bytes([key]) * 100_000) for key in range(60)]
    failure = sqlite3.OperationalError("disk I/O error")
    failure.sqlite_errorcode = sqlite3.SQLITE_IOERR_FSYNC
    with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
        asyncio.run(records.write(rows[:20]))
        synced = (path := records_path(tmp_path)).read_bytes()
        with contextlib.closing(RecordReader(tmp_path)) as other:
            next(reading := other.rows())
            asyncio.run(records.write(rows[20:]))
            reading.close()
        assert path.stat().st_size > len(synced)
        path.write_bytes(synced.ljust(path.stat().st_size, b"\0"))  # all that the disk gets

        def execute(statement: str, *values: object) -> object:
            if "wal_checkpoint" in statement:
                raise failure
            return writer.execute(statement, *values)

        writer = records._writer
        records._writer = mock.MagicMock(execute=execute, close=writer.close)
        records._writer.__enter__.return_value = writer
        records._writer.__exit__.side_effect = writer.__exit__
        with contextlib.suppress(StartAgainError):
            asyncio.run(records.write([("rounds", 1, b"one")]))
    with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
        assert list(records.rows("log")) == rows


KILLED_AT_A_FAILED_SYNC = """
import asyncio, os, pathlib, sys
from splitledger.system.concurrency import Waits
from splitledger.storage.records import SqliteRecords

records = SqliteRecords(pathlib.Path(sys.argv[1]), Waits())
for keys in range(10), range(10, 60):
    asyncio.run(records.write([("log", key, bytes([key]) * 100_000) for key in keys]))
    print(flush=True), input()
os._exit(0)
"""
READS_ON = """
import pathlib, sys
from splitledger.storage.records import RecordReader

records = RecordReader(pathlib.Path(sys.argv[1]))
next(reading := records.rows())
print(flush=True), input()
print(1 + len(list(reading)), flush=True), input()
records.check()
"""


def test_no_page_is_lost_by_a_kill_at_a_failed_sync_while_a_reader_stays(tmp_path: Path) -> None:
    """The reader keeps SQLite's index of the journal alive, which says what has been copied."""

    def start(program: str) -> subprocess.Popen[bytes]:
        command, pipe = [sys.executable, "-c", program, tmp_path], subprocess.PIPE
        child = children.enter_context(subprocess.Popen(command, 0, stdin=pipe, stdout=pipe))
        assert child.stdout.readline()
        return child

    def go_on(child: subprocess.Popen[bytes]) -> bytes:
        child.stdin.write(b"\n")
        return child.stdout.readline()

    with contextlib.ExitStack() as children:
        writer, reader = start(KILLED_AT_A_FAILED_SYNC), start(READS_ON)
        synced = (path := records_path(tmp_path)).read_bytes()
        go_on(writer), go_on(writer)
        assert writer.wait() == 0 and path.stat().st_size > len(synced)
        assert go_on(reader) == b"10\n"
        path.write_bytes(synced.ljust(path.stat().st_size, b"\0"))  # all that the disk gets
        with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
            asyncio.run(records.write([("rounds", 1, b"one")]))
            assert [key for _, key, _ in records.rows("log")] == [*range(60)]
        go_on(reader)
        assert reader.wait() == 0
