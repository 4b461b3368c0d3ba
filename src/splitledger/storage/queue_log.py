"""A node's copy of the queue's log, with a file for each record.

`serve` and the commands share the folder, and may write the same record at once. Each file has the
chain hash up to its record. So the copy ends before the first file that is missing, is damaged or
is of another log, and the rest is fetched again.

Each `save` also reads some of the files back from the disk, in turn, and writes any that differs
again from memory. A trunk server saves every second, so damage does not wait for its next start.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitledger.protocol.alliance import Alliance, Record, chain_after
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Imported, Notice, decode_notice
from splitledger.storage.files import (
    files_in,
    make_folder,
    read_from_disk,
    read_line,
    with_checksum,
    write_durably,
)
from splitledger.system.concurrency import Signal

_REREAD_RECORDS = 16  # by each `save`


class QueueLog:
    def __init__(self, folder: Path, empty: Alliance) -> None:
        """Reads what is on the disk, and writes nothing."""
        self._log, self.changed = empty, Signal()
        self._records_folder = folder
        self._saved = 0  # so many records are on the disk
        self._reread = 0  # so many of them have been read back in the present turn
        self._read_records()

    @property
    def queue(self) -> Alliance:
        return self._log

    @property
    def count(self) -> int:
        return len(self._log.records)

    @property
    def chain(self) -> bytes:
        return self._log.chains[-1]

    def read_again(self) -> None:
        """Takes up the records that another process has put in the folder."""
        self._read_records()

    def _read_records(self) -> None:
        before = self.count
        while (record := self._next_on_disk()) and self._log.read(record):
            self._saved += self._saved == self.count - 1
        if self.count > before:
            self.changed.notify()

    def take(self, after: int, records: Iterable[Record]) -> None:
        """Goes by these at once. They follow the first `after` records, and replace any others."""
        assert after <= self.count
        new = [*records]
        known = self._log.records[after : after + len(new)]
        if known != new[: len(known)] or (after == 0 and len(new) < self.count):
            new, known = [*self._log.records[:after], *new], []
            self._log, self._saved = self._log.anew(), min(self._saved, after)
            with contextlib.suppress(OSError):  # or the records that it drops would be read again
                self._path(len(new) + 1).unlink()
        all(map(self._log.read, new[len(known) :]))  # as far as they count
        self.changed.notify()

    async def save(self) -> None:
        """Returns once the disk has every record that this copy had when it was called."""
        queue, count = self._log, self.count
        if self._saved and not self._path(self._saved).exists():  # the folder has been emptied
            self._saved = 0
        after = self._reread if self._reread < self._saved else 0
        self._reread = min(after + _REREAD_RECORDS, self._saved)
        numbers = range(after + 1, self._reread + 1)
        if numbers and (lost := await asyncio.to_thread(self._first_lost, queue, numbers)):
            self._saved = min(self._saved, lost - 1)
        if self._log is not queue:  # whose records must not be written over those of its successor
            await self.save()
        elif self._saved < count:
            await asyncio.to_thread(self._write_records, queue, self._saved, count)
            if self._log is queue:
                self._saved = max(self._saved, count)

    def _first_lost(self, queue: Alliance, numbers: range) -> int | None:
        return next((number for number in numbers if not self._is_on_disk(queue, number)), None)

    def _is_on_disk(self, queue: Alliance, number: int) -> bool:
        with contextlib.suppress(OSError):  # a bad sector is mended by a new file too
            return read_from_disk(self._path(number)) == _file_of(queue, number)
        return False

    def _write_records(self, queue: Alliance, after: int, count: int) -> None:
        make_folder(self._records_folder)
        for number in range(after + 1, count + 1):
            write_durably(self._path(number), _file_of(queue, number), is_shared=True)

    def _next_on_disk(self) -> Record | None:
        with contextlib.suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
            content = self._path(self.count + 1).read_bytes()
            chain, record = msgspec.msgpack.decode(content, type=tuple[bytes, Record])
            return record if chain == chain_after(self.chain, [record]) else None
        return None

    def _path(self, number: int) -> Path:
        return self._records_folder / f"{number:08}.record"


def _file_of(queue: Alliance, number: int) -> bytes:
    return encode((queue.chains[number], queue.records[number - 1]))


def loose_notices(folder: Path) -> list[Notice]:
    """Returns the notices that release 0.2.0 has kept there, of the kinds that still exist."""
    found = (decode_notice(path.read_bytes()) for path in files_in(folder, "*.notice"))
    return [*filter(None, found)]


def notices_in(queue: Alliance) -> list[Notice]:
    """Returns the notices of a queue's log, and those that it has imported."""
    logged = [*filter(None, (decode_notice(each.notice) for each in queue.records))]
    imports = (each.statement for each in logged if isinstance(each.statement, Imported))
    return [*logged, *filter(None, (decode_notice(e) for one in imports for e in one.notices))]


def has_a_queue(folder: Path) -> bool:
    return any(folder.glob("*.record")) or any(folder.glob("*.notice"))


class Bookmark(msgspec.Struct, frozen=True):
    """How far a server's `serve` has read the ledger. Its jobs' processes look at this too."""

    position: int = 0
    chain: bytes = b""  # of the queue's records up to there
    generation: int = 0
    open: dict[str, int] = {}  # the number of each turn that had not ended there, by run
    saved: dict[str, int] = {}  # the steps of those jobs, in case no process starts again to tell
    wire: int = 0  # of the release that wrote this, which 0.4.0 and earlier ones did not record
    read_by_earlier: int = 0  # up to here, an earlier release may have skipped notices

    def open_through(self, run: str, generation: int, turn: int) -> int:
        """Returns a position in the ledger up to which that turn is known not to have ended."""
        return self.position if (self.generation, self.open.get(run)) == (generation, turn) else 0


class BookmarkFile:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "bookmark"

    def read(self) -> Bookmark:
        line = read_line(self._path)
        return msgspec.json.decode(line, type=Bookmark) if line else Bookmark()

    async def write(self, bookmark: Bookmark) -> None:
        make_folder(self._path.parent)
        content = with_checksum(msgspec.json.encode(bookmark))
        await asyncio.to_thread(write_durably, self._path, content, is_shared=True)
