"""Writes the history file so that a power failure neither loses a line nor repeats a line.

It is a write-ahead log. Lines go first into the `.progress` file, with the offset at which they
belong and the steps that are then open. Once that record is synced, they go into the history, which
is synced only now and then. A hospital that starts writes the record's lines again at their offset:
that changes nothing if they are there, and repairs the history if they are missing or torn. So the
history need not be read, and a batch of lines costs one sync.

The record's file has two slots, written in turn, so a torn write leaves the record before it. If
the newest record is damaged later, the history goes on beyond the one that is left. Only then are
those last lines read, as they say which steps are open.
"""

import collections
import contextlib
import fcntl
import logging
import os
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from splitledger.errors import BadInputError
from splitledger.hospital.history import caught_up
from splitledger.protocol.entries import encode
from splitledger.protocol.ports import HistoryLine
from splitledger.protocol.steps import digest
from splitledger.storage.files import insist, keep_in_place, make_folder, sync_folder
from splitledger.system.concurrency import Waits
from splitledger.system.threads import Threads

log = logging.getLogger(__name__)

_SLOT_BYTES = 1 << 18  # many times the largest record; what is not used takes no room on the disk
_UNSYNCED_BYTES = 8192  # of the history, beyond which that is synced itself


class _Record(msgspec.Struct, frozen=True, array_like=True):
    number: int
    offset: int  # the history is durable up to here
    lines: bytes  # and goes on with these
    open_steps: bytes

    @property
    def end(self) -> int:
        return self.offset + len(self.lines)


class HistoryWriter:
    """Implements `HistoryStore`, with a thread for the file."""

    def __init__(self, path: Path, waits: Waits) -> None:
        self._file, self._waits = HistoryFile(path, caught_up), waits
        self._thread = Threads(1, "history")
        self.told: collections.Counter[str] = collections.Counter()

    async def resume(self) -> bytes:
        return await insist(lambda: self._thread.run(self._file.resume), self._waits)

    async def tell(self, lines: Sequence[HistoryLine], open_steps: bytes) -> None:
        text = b"".join(msgspec.json.encode(line) + b"\n" for line in lines)
        await insist(lambda: self._thread.run(self._file.append, text, open_steps), self._waits)
        self.told.update(line.event for line in lines)

    def close(self) -> None:
        self._thread.close()
        self._file.close()


class HistoryFile:
    """The history on disk. Every method blocks, and can be called again after an `OSError`."""

    def __init__(
        self, path: Path, caught_up: Callable[[bytes, bytes], bytes] = lambda steps, lines: steps
    ) -> None:
        make_folder(path.parent)
        self._path, self._caught_up = path, caught_up
        with contextlib.ExitStack() as files:  # a lock that was left would keep its next start out
            self._slots = os.open(progress_path(path), os.O_RDWR | os.O_CREAT, 0o644)
            files.callback(os.close, self._slots)
            try:
                fcntl.flock(self._slots, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise BadInputError(
                    f"{path} is being written by another process. Stop that process, or set "
                    "`history` in the node file to another path."
                ) from None
            self._history = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
            files.callback(os.close, self._history)
            self._files = files.pop_all()
        self._record: _Record

    def resume(self) -> bytes:
        """Repairs the history, and returns the open steps that were last given to `append`."""
        sync_folder(self._path.parent)
        size_bytes = os.fstat(self._history).st_size
        record = _newest(os.pread(self._slots, 2 * _SLOT_BYTES, 0))
        self._keep(record)  # a process that was killed may have left it in the page cache alone
        if size_bytes > record.end:
            log.warning("%s is damaged or old, and is made again", progress_path(self._path))
            with self._path.open("rb") as history:
                history.seek(record.end)
                open_steps = self._caught_up(record.open_steps, history.read())
            os.fdatasync(self._history)
            self._keep(record := _Record(record.number + 1, size_bytes, b"", open_steps))
        elif size_bytes < record.offset:
            log.warning(
                "%s does not have the length that %s records, so one of them was replaced or "
                "damaged: outcomes from before this start may be missing or repeated",
                *(self._path, progress_path(self._path)),
            )
            record = _Record(record.number + 1, size_bytes, b"", record.open_steps)
            self._keep(record)
        _write(self._history, record.lines, record.offset)
        self._record = record
        return record.open_steps

    def append(self, lines: bytes, open_steps: bytes) -> None:
        last = self._record
        if len(last.lines) > _UNSYNCED_BYTES:
            self._sync_history()
            last = self._record = _Record(last.number, last.end, b"", last.open_steps)
        record = _Record(last.number + 1, last.offset, last.lines + lines, open_steps)
        self._keep(record)
        _write(self._history, lines, last.end)
        keep_in_place(self._path, self._history)
        keep_in_place(progress_path(self._path), self._slots)
        self._record = record

    def close(self) -> None:
        with self._files, contextlib.suppress(OSError):  # the next start writes the lines again
            os.fdatasync(self._history)

    def _sync_history(self) -> None:
        """A sync that fails leaves its pages marked clean, so they are always written first."""
        _write(self._history, self._record.lines, self._record.offset)
        os.fdatasync(self._history)

    def _keep(self, record: _Record) -> None:
        body = encode(record)
        sealed = digest(body) + len(body).to_bytes(4) + body
        assert len(sealed) <= _SLOT_BYTES
        _write(self._slots, sealed, record.number % 2 * _SLOT_BYTES)
        os.fdatasync(self._slots)


def _newest(slots: bytes) -> _Record:
    found = []
    for sealed in slots[:_SLOT_BYTES], slots[_SLOT_BYTES:]:
        if digest(body := sealed[20 : 20 + int.from_bytes(sealed[16:20])]) == sealed[:16]:
            found.append(msgspec.msgpack.decode(body, type=_Record))
    return max(found, key=lambda each: each.number, default=_Record(0, 0, b"", b""))


def as_repaired(history: bytes, progress: bytes) -> bytes:
    """Gives a history the last lines that a loss of power has taken, and hides no other change."""
    record = _newest(progress)
    is_cut = record.lines.startswith(history[record.offset :].partition(b"\0")[0])
    is_due = is_cut and record.offset <= len(history) <= record.end
    return history[: record.offset] + record.lines if is_due else history


def progress_path(history: Path) -> Path:
    return history.with_name(f"{history.name.removesuffix('.jsonl')}.progress")


def _write(descriptor: int, data: bytes, offset: int) -> None:
    while data:
        written = os.pwrite(descriptor, data, offset)
        data, offset = data[written:], offset + written
