"""Records in SQLite. Each carries a checksum, which SQLite's own pages do not.

SQLite limits the length of a row. So a large value is stored as pieces, under the same key in the
tables `TABLE#000`, `TABLE#001` and so on. Its own row then has their number in place of the value.

Trouble with the machine is an `OSError`, and only what is read and found wrong is a `DamagedError`.
Damaged records are moved into a folder `damaged-TIME`, which nothing ever deletes, and the node
then takes back what is whole of them.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import os
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from blake3 import blake3

from splitledger.errors import StartAgainError
from splitledger.protocol.ports import DamagedError, Row
from splitledger.storage import sqlite_image, sqlite_pages
from splitledger.storage.bad_sectors import BadSectors, read_or_blank
from splitledger.storage.files import (
    drop_from_cache,
    files_in,
    identity_of,
    insist,
    is_in_use,
    move_aside,
    sync_folder,
    write_again,
    write_durably,
)
from splitledger.storage.memory import available_bytes
from splitledger.system.concurrency import Waits
from splitledger.system.threads import Threads

log = logging.getLogger(__name__)

# The keys have an index of their own. In a table `WITHOUT ROWID`, as those of release 0.2.0 are,
# a search reads the whole value of each key that it passes, and a checkpoint may have many MB.
_TABLE = """CREATE TABLE IF NOT EXISTS records (
    kind TEXT, key INTEGER, checksum BLOB, value BLOB, PRIMARY KEY (kind, key)
)"""
_SCHEMA = f"""
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = 0;  -- it would hide a sync that fails: see `_empty_the_journal`
    {_TABLE};
    BEGIN IMMEDIATE; COMMIT;  -- SQLite settles for reading if it cannot open a file for writing
"""
_DAMAGE = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,  # of the schema or the header, as the statements never change
    sqlite3.SQLITE_TOOBIG,  # of a stored length, as no row that long is written
)
_PIECE_BYTES = 256 << 20
_PIECES_OF = "kind > :table || '#' AND kind < :table || '$'"
_WITH_PIECES = "kind >= :table AND kind < :table || '$'"
_HAS_BAD_SECTORS = "bad-sectors"  # a mark in a folder of damaged records
_JOURNAL_BYTES = 2 << 20  # as estimated, at which it is emptied. It may have twice as many.
_INDEX_HEADER_BYTES = 48
_IMAGE_MEMORY_PER_BYTE = 4  # twice what it takes
_LOOKS = 3  # at records that are too large for an image
_WRITE_VERSION_AT = 18  # in the file's header. Any but these makes it read-only for good.
_WRITE_VERSIONS = (b"", b"\0", b"\1", b"\2")


class MalformedError(DamagedError):
    """SQLite says so of a bad page, but also of a read that failed with an I/O error."""


def records_path(state: Path) -> Path:
    return state / "records.sqlite"


def _is_half_made(path: Path) -> bool:
    """Only the first commit has this journal, which no reader can roll back. It has no record."""
    return Path(f"{path}-journal").exists()


class RecordReader:
    """Reads a node's records, also while the node runs."""

    def __init__(self, state: Path) -> None:
        self._path = records_path(state)
        if not self._path.exists():
            raise DamagedError(f"{self._path} is missing")
        if _is_half_made(self._path):
            self._reader = sqlite3.connect(":memory:")
            self._reader.execute(_TABLE)
            return
        with _classified(self._path):
            self._reader = sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)

    def read(self, table: str, key: int) -> bytes | None:
        query = "SELECT checksum, value FROM records WHERE kind = ? AND key = ?"
        with _classified(self._path):
            row = self._reader.execute(query, (table, key)).fetchone()
            if row is None or not isinstance(row[1], int):
                return row and self._checked(table, key, *row)
            with self._reader:  # as of one moment, so it may have changed since
                self._reader.execute("BEGIN")
                row = self._reader.execute(query, (table, key)).fetchone()
                return row and self._checked(table, key, *row)

    def listed(self) -> list[tuple[str, int]]:
        """The index has no checksum, so only a read shows that a record is really there."""
        is_sound = "typeof(kind) = 'text' AND typeof(key) = 'integer' AND kind NOT GLOB '*#*'"
        with _classified(self._path):
            query = f"SELECT kind, key FROM records WHERE {is_sound} ORDER BY kind, key"
            return self._reader.execute(query).fetchall()

    def rows(self, table: str | None = None) -> Iterator[Row]:
        """Every record of a table, or of all tables, in order of key and as of one moment."""
        where = f"WHERE {_WITH_PIECES}" if table else ""  # which come last, and so hold the moment
        query = f"SELECT kind, key, checksum, value FROM records {where} ORDER BY kind, key"
        with _classified(self._path):
            for kind, key, checksum, value in self._reader.execute(query, {"table": table}):
                value = self._checked(kind, key, checksum, value)
                if "#" not in kind:
                    yield kind, key, value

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

    def _checked(self, table: str, key: int, checksum: object, stored: object) -> bytes:
        if (value := self._whole(table, key, checksum, stored)) is None:
            raise DamagedError(f"{self._path}: record {key} of {table} fails its checksum")
        return value

    def _whole(self, table: str, key: int, checksum: object, stored: object) -> bytes | None:
        if isinstance(stored, int):
            query = "SELECT CAST(value AS BLOB) FROM records WHERE kind = ? AND key = ?"
            kinds = (_piece_of(table, number) for number in range(stored))
            pieces = (self._reader.execute(query, (kind, key)).fetchone() for kind in kinds)
            stored = b"".join(piece or b"" for (piece,) in itertools.takewhile(bool, pieces))
        if isinstance(stored, bytes) and checksum == _checksum(table, key, stored):
            return stored
        return None

    def close(self) -> None:
        self._reader.close()


class RecordImage(RecordReader):
    """Records that nobody writes, read once and without an error. So their damage is real.

    Records that are too large for that stay on the disk: see `_damage_in`.
    """

    def __init__(self, state: Path) -> None:
        self._path, self.progress = records_path(state), 0
        self.is_on_disk = (
            not self._path.exists()
            or _size_bytes(state) > sqlite_image.LARGEST_BYTES
            or not fits_in_memory(state, _IMAGE_MEMORY_PER_BYTE)
        )
        if self.is_on_disk:
            _read_through(state)
            super().__init__(state)
            self._reader.set_progress_handler(self._note_progress, 100)  # of SQLite's instructions
            return
        image = sqlite_image.read_image(self._path)
        with _classified(self._path):
            self._reader = sqlite3.connect(":memory:")
            if image:
                self._reader.deserialize(image)

    def _note_progress(self) -> None:
        self.progress += 1

    def damage(self) -> str:
        """The first that is found, if any."""
        try:
            self.check()
        except DamagedError as error:
            return str(error)
        return ""


def _size_bytes(state: Path) -> int:
    return sum(path.stat().st_size for path in record_files(state))


def fits_in_memory(state: Path, memory_per_byte: int) -> bool:
    return _size_bytes(state) * memory_per_byte <= available_bytes()


def _damage_in(state: Path) -> str:
    """Damage ends every reading at the same place, and errors that come and go do not."""
    first = None
    for _ in range(_LOOKS):
        with contextlib.closing(RecordImage(state)) as records:
            found = records.damage()
        if not records.is_on_disk:
            break
        if (first := first or (found, records.progress)) != (found, records.progress):
            raise OSError(errno.EIO, "it reads differently each time", str(records_path(state)))
    return found


def _read_through(state: Path) -> None:
    for path in record_files(state):
        with path.open("rb") as file:
            while file.read(1 << 20):
                pass


class SqliteRecords(RecordReader):
    """Writes on a thread of its own, so that neither the node nor its reads wait for an fsync."""

    def __init__(self, state: Path, waits: Waits) -> None:
        self._waits = waits
        self._thread = Threads(1, "records")
        path, journal = records_path(state), Path(f"{records_path(state)}-wal")
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(_WRITE_VERSION_AT + 1)[_WRITE_VERSION_AT:] not in _WRITE_VERSIONS:
                raise DamagedError(f"{path}: its header is damaged")
        # SQLite would write on behind a commit whose sync failed, and ignores all behind a hole.
        with contextlib.suppress(FileNotFoundError):
            write_again(journal)
        _forget_what_was_copied(path)
        with contextlib.ExitStack() as unless_opened, _classified(path):
            self._writer = sqlite3.connect(path, check_same_thread=False)
            unless_opened.callback(self._writer.close)
            self._writer.executescript(_SCHEMA)
            pieces = self._writer.execute("SELECT DISTINCT kind FROM records WHERE kind GLOB '*#*'")
            self._in_pieces = {str(kind).partition("#")[0] for (kind,) in pieces}  # these tables
            sync_folder(state)
            self._opened = {each: identity_of(each) for each in (path, journal)}
            self._journal_bytes, self._must_keep_journal = journal.stat().st_size, False
            super().__init__(state)
            unless_opened.callback(self._reader.close)
            self._reader.execute("PRAGMA user_version").fetchall()  # now it has the journal open
            self._file = path.open("rb", 0)  # to close it sooner would release SQLite's locks
            unless_opened.pop_all()

    async def write(self, rows: Sequence[Row], drop_below: tuple[str, int] | None = None) -> None:
        await insist(lambda: self._thread.start(self._commit, rows, drop_below), self._waits)

    def _commit(self, rows: Sequence[Row], drop_below: tuple[str, int] | None) -> None:
        checked = [stored for row in rows for stored in _as_stored(*row)]
        self._in_pieces |= {table for table, _, value in rows if len(value) > _PIECE_BYTES}
        self._require_in_place()
        with _classified(self._path), self._writer as writer:
            if replaced := [{"table": t, "key": key} for t, key, _ in rows if t in self._in_pieces]:
                writer.executemany(
                    f"DELETE FROM records WHERE {_PIECES_OF} AND key = :key", replaced
                )
            # Many rows a statement: each statement gives up the GIL and must win it back.
            for start in range(0, len(checked), 128):
                some = checked[start : start + 128]
                marks = ", ".join(["(?, ?, ?, ?)"] * len(some))
                values = [value for row in some for value in row]
                writer.execute(f"INSERT OR REPLACE INTO records VALUES {marks}", values)
            if drop_below:
                writer.execute("DELETE FROM records WHERE kind = ? AND key < ?", drop_below)
            if drop_below and drop_below[0] in self._in_pieces:
                below = {"table": drop_below[0], "key": drop_below[1]}
                writer.execute(f"DELETE FROM records WHERE {_PIECES_OF} AND key < :key", below)
        self._require_in_place()
        pages = 3 + len({table for table, _, _ in rows})  # about so many change besides the values
        self._journal_bytes += pages * sqlite_pages.PAGE_BYTES + sum(
            len(value) for _, _, value in rows
        )
        if self._journal_bytes >= _JOURNAL_BYTES:
            self._empty_the_journal()

    def _empty_the_journal(self) -> None:
        """SQLite copies it as far as readers allow, and syncs that only once it has copied all.

        It never copies a page twice. So if that sync fails, the records must be opened again.
        """
        if self._must_keep_journal:  # and whoever was told so had given up
            raise StartAgainError(f"{self._path} could not be synced")
        try:
            _, pages, copied = self._writer.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        except sqlite3.Error as error:  # the commit is durable, and the next one tries again
            if getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_IOERR_FSYNC:
                self._must_keep_journal = True
                raise StartAgainError(f"{self._path} could not be synced") from None
        else:
            if pages == copied >= 0:
                self._journal_bytes = 0

    async def reread(self) -> None:
        """Replaces what is cached of the records with what the disk has, for a scrub to find."""

        def from_the_disk() -> None:
            with contextlib.suppress(OSError, ValueError):  # SQLite will meet the same error
                drop_from_cache(Path(f"{self._path}-wal"))
                os.posix_fadvise(self._file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                self._file.seek(0)
                while self._file.read(1 << 20):  # so that the node's own reads need not wait
                    pass

        await asyncio.to_thread(from_the_disk)
        with contextlib.suppress(sqlite3.Error):
            self._reader.execute("PRAGMA shrink_memory")

    def _require_in_place(self) -> None:
        """SQLite goes on writing to a file that has been deleted, and calls that durable."""
        for path, opened in self._opened.items():
            if identity_of(path) != opened:
                raise StartAgainError(f"{path} has been deleted or replaced")

    def close(self) -> None:
        """The connection that closes last empties the journal, unless it can only read."""
        self._thread.close()
        if self._must_keep_journal:
            self._writer.close()
        super().close()
        self._writer.close()
        self._file.close()


def _forget_what_was_copied(path: Path) -> None:
    """The journal's index says how far the journal has been copied, even if that was never synced.

    A reader keeps the index alive across a restart. SQLite makes it anew if its header is spoilt,
    as by a writer that died there, and that disturbs no reader.
    """
    with contextlib.suppress(FileNotFoundError), Path(f"{path}-shm").open("r+b", 0) as index:
        index.write(bytes(_INDEX_HEADER_BYTES))


def record_files(state: Path) -> list[Path]:
    """The database comes last, as SQLite deletes a journal that it finds without one."""
    return files_in(state, f"{records_path(state).name}*")[::-1]


def set_aside(state: Path) -> Path:
    """Makes way for new records. Returns the folder that has the old."""
    return move_aside(record_files(state), state, "damaged")


def set_aside_if_unreadable(state: Path, bad_sectors: BadSectors) -> Path | None:
    """For a node that keeps failing, once it has closed its records."""
    if not bad_sectors.have_lasted(record_files(state)):
        return None
    write_durably(mark := state / _HAS_BAD_SECTORS, b"")
    return move_aside([mark, *record_files(state)], state, "damaged")


def is_malformed(state: Path) -> bool:
    """A second look, once the records are closed. It raises `OSError` while they cannot be read."""
    try:
        return bool(_damage_in(state))
    except DamagedError:
        return True


@contextlib.contextmanager
def records_to_check(state: Path) -> Iterator[RecordReader]:
    """A read that fails raises `OSError`, and so is not called damage."""
    # SQLite writes an index beside the records even to read them, which an image does not need.
    is_read_only = not os.access(state, os.W_OK) and records_path(state).exists()
    reader = RecordImage if is_read_only and not is_in_use(state) else RecordReader
    try:
        with contextlib.closing(reader(state)) as records:
            yield records
    except MalformedError:
        if is_malformed(state):
            raise
        raise OSError(errno.EIO, "a read has failed", str(records_path(state))) from None


def salvage(
    state: Path,
    tables: Sequence[str],
    memory_per_byte: int = 0,
    leave_out: Callable[[Path], None] = lambda _: None,
    first: Sequence[Path] = (),
) -> Iterator[list[Row]]:
    """What is whole of these tables, in each folder of records that were set aside."""
    for aside in dict.fromkeys([*first, *files_in(state, "damaged-*")]):
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            if fits_in_memory(aside, memory_per_byte):
                yield _whole_rows(aside, tables)
            else:
                log.warning("has too little memory to take anything back from %s", aside)
                leave_out(aside)


def _whole_rows(aside: Path, tables: Sequence[str]) -> list[Row]:
    """A read that fails raises `OSError`, unless these records were set aside for that reason."""
    read = read_or_blank if (aside / _HAS_BAD_SECTORS).exists() else sqlite_pages.read_page
    whole: dict[tuple[str, int], bytes] = {}
    in_pieces: list[tuple[str, int, int | bytes, int]] = []

    def keep(table: str, key: int, checksum: object, value: bytes) -> None:
        if checksum == _checksum(table, key, value):
            whole.setdefault((table, key), value)

    for kind, key, checksum, stored in sqlite_pages.rows_in(records_path(aside), read):
        table = kind.decode(errors="replace") if isinstance(kind, bytes) else ""
        if table.partition("#")[0] in tables and isinstance(key, int):
            if isinstance(stored, int):
                in_pieces.append((table, key, checksum, stored))
            else:
                keep(table, key, checksum, stored)
    for table, key, checksum, count in in_pieces:
        pieces = (whole.get((_piece_of(table, number), key), b"") for number in range(count))
        keep(table, key, checksum, b"".join(itertools.takewhile(bool, pieces)))
    return [(*of, whole[of]) for table in tables for of in sorted(whole) if of[0] == table]


def _checksum(table: str, key: int, value: bytes | memoryview) -> bytes:
    """Hashes the value where it lies, as copying a checkpoint takes longer than hashing it."""
    return blake3(f"{table}/{key}/".encode()).update(value).digest(8)


def _piece_of(table: str, number: int) -> str:
    return f"{table}#{number:03}"


def _as_stored(table: str, key: int, value: bytes | memoryview) -> Iterator[tuple[object, ...]]:
    starts = range(0, len(value), _PIECE_BYTES) if len(value) > _PIECE_BYTES else ()
    yield table, key, _checksum(table, key, value), len(starts) or value
    for number, start in enumerate(starts):
        piece = memoryview(value)[start : start + _PIECE_BYTES]
        yield from _as_stored(_piece_of(table, number), key, piece)


@contextlib.contextmanager
def _classified(path: Path) -> Iterator[None]:
    """A disk that refuses a call may take the next. One that returns nonsense is damaged."""
    try:
        yield
    except (sqlite3.Error, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        # Python raises these two without a code if stored text is not UTF-8.
        is_garbled = not code and isinstance(error, sqlite3.OperationalError | UnicodeDecodeError)
        if code not in _DAMAGE and not is_garbled:
            raise OSError(errno.EIO, str(error), str(path)) from None
        kind = MalformedError if code == sqlite3.SQLITE_CORRUPT else DamagedError
        raise kind(f"{path}: {error}") from None
