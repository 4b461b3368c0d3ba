"""Small records, in SQLite. Each carries a checksum, which SQLite's own pages do not.

Trouble with the machine is an `OSError`, and only what is read and found wrong is a `DamagedError`.
Damaged records are moved into a folder `damaged-TIME`, which nothing ever deletes.
"""

import asyncio
import contextlib
import errno
import sqlite3
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.concurrency import Waits
from splitledger.protocol.ports import DamagedError, Row
from splitledger.protocol.steps import digest
from splitledger.storage.files import files_in, insist, move_aside, sync_folder, write_again

_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS records (
        kind TEXT, key INTEGER, checksum BLOB, value BLOB, PRIMARY KEY (kind, key)
    ) WITHOUT ROWID;
    BEGIN IMMEDIATE; COMMIT;  -- SQLite settles for reading if it cannot open a file for writing
"""
_PASSING = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_READONLY,
)
_WRITE_VERSION_AT = 18  # in the file's header. Any but these makes it read-only for good.
_WRITE_VERSIONS = (b"", b"\0", b"\1", b"\2")


class MalformedError(DamagedError):
    """SQLite says so of a bad page, but also of a read that failed with an I/O error."""


def records_path(state: Path) -> Path:
    return state / "records.sqlite"


class RecordReader:
    """Reads a node's records, also while the node runs."""

    def __init__(self, state: Path) -> None:
        self._path = records_path(state)
        if not self._path.exists():
            raise DamagedError(f"{self._path} is missing")
        with _classified(self._path):
            self._reader = sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)

    def read(self, table: str, key: int) -> bytes | None:
        query = "SELECT checksum, value FROM records WHERE kind = ? AND key = ?"
        with _classified(self._path):
            row = self._reader.execute(query, (table, key)).fetchone()
        return None if row is None else self._checked(table, key, *row)

    def rows(self, table: str | None = None, skip_damaged: bool = False) -> Iterator[Row]:
        """Every record of a table, or of all tables, in order of key and as of one moment."""
        where, values = ("WHERE kind = ?", [table]) if table else ("", [])
        query = f"SELECT kind, key, checksum, value FROM records {where} ORDER BY kind, key"
        with _classified(self._path):
            for kind, key, checksum, value in self._reader.execute(query, values):
                if not skip_damaged or _is_whole(kind, key, checksum, value):
                    yield kind, key, self._checked(kind, key, checksum, value)

    def check_pages(self) -> bool:
        """Looks for damage between the records. Returns whether their table has been made yet."""
        with _classified(self._path):
            (verdict,) = self._reader.execute("PRAGMA integrity_check(1)").fetchone()
            tables = self._reader.execute("SELECT name FROM sqlite_master").fetchall()
        if verdict != "ok":
            raise MalformedError(f"{self._path}: {' '.join(verdict.split())}")
        return bool(tables)

    def check(self) -> None:
        """Reads everything, and raises `DamagedError` if any of it is."""
        for _ in self.rows() if self.check_pages() else ():
            pass

    def _checked(self, table: str, key: int, checksum: object, value: bytes) -> bytes:
        if not _is_whole(table, key, checksum, value):
            raise DamagedError(f"{self._path}: record {key} of {table} fails its checksum")
        return value

    def close(self) -> None:
        self._reader.close()


class SqliteRecords(RecordReader):
    """Writes on a thread of its own, so that neither the node nor its reads wait for an fsync."""

    def __init__(self, state: Path, waits: Waits) -> None:
        self._waits = waits
        self._thread = ThreadPoolExecutor(1, "records")
        path = records_path(state)
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(_WRITE_VERSION_AT + 1)[_WRITE_VERSION_AT:] not in _WRITE_VERSIONS:
                raise DamagedError(f"{path}: its header is damaged")
        # SQLite would write on behind a commit whose sync failed, and ignores all behind a hole.
        with contextlib.suppress(FileNotFoundError):
            write_again(Path(f"{path}-wal"))
        with contextlib.ExitStack() as unless_opened, _classified(path):
            self._writer = sqlite3.connect(path, check_same_thread=False)
            unless_opened.callback(self._writer.close)
            self._writer.executescript(_SCHEMA)
            sync_folder(state)
            super().__init__(state)
            unless_opened.pop_all()

    async def write(self, rows: Sequence[Row], drop_below: tuple[str, int] | None = None) -> None:
        run = asyncio.get_running_loop().run_in_executor
        await insist(lambda: run(self._thread, self._commit, rows, drop_below), self._waits)

    def _commit(self, rows: Sequence[Row], drop_below: tuple[str, int] | None) -> None:
        checked = [(table, key, _checksum(table, key, value), value) for table, key, value in rows]
        with _classified(self._path), self._writer as writer:
            # Many rows a statement: each statement gives up the GIL and must win it back.
            for start in range(0, len(checked), 128):
                some = checked[start : start + 128]
                marks = ", ".join(["(?, ?, ?, ?)"] * len(some))
                values = [value for row in some for value in row]
                writer.execute(f"INSERT OR REPLACE INTO records VALUES {marks}", values)
            if drop_below:
                writer.execute("DELETE FROM records WHERE kind = ? AND key < ?", drop_below)

    def close(self) -> None:
        self._thread.shutdown()
        super().close()
        self._writer.close()


def record_files(state: Path) -> list[Path]:
    """The database comes last, as SQLite deletes a journal that it finds without one."""
    return files_in(state, f"{records_path(state).name}*")[::-1]


def set_aside(state: Path) -> Path:
    """Makes way for new records. Returns the folder that has the old."""
    return move_aside(record_files(state), state, "damaged")


def is_malformed(state: Path) -> bool:
    """A second look, once the records are closed. It raises `OSError` while they cannot be read."""
    try:
        with contextlib.closing(RecordReader(state)) as records:
            records.check()
    except DamagedError:
        for path in record_files(state):
            with path.open("rb") as file:
                while file.read(1 << 20):
                    pass
        return True
    return False


def salvage(state: Path, tables: Sequence[str]) -> list[Row]:
    """What is whole of these tables, in the records that were last set aside."""
    rows: list[Row] = []
    for aside in sorted(state.glob("damaged-*"))[-1:]:
        for table in tables:
            with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(aside)) as old:
                rows.extend(old.rows(table, skip_damaged=True))
    return rows


def _checksum(table: str, key: int, value: bytes) -> bytes:
    return digest(f"{table}/{key}/".encode() + value)[:8]


def _is_whole(table: str, key: int, checksum: object, value: object) -> bool:
    return isinstance(value, bytes) and checksum == _checksum(table, key, value)


@contextlib.contextmanager
def _classified(path: Path) -> Iterator[None]:
    """A disk that refuses a call may take the next. One that returns nonsense is damaged."""
    try:
        yield
    except (sqlite3.Error, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code in _PASSING:
            raise OSError(errno.EIO, str(error), str(path)) from None
        kind = MalformedError if code == sqlite3.SQLITE_CORRUPT else DamagedError
        raise kind(f"{path}: {error}") from None
