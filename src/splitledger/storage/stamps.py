"""Notices, without reading it, that another program has cut, replaced or written to a file.

A count of the copies has no time to read them all. So a server notes each file's *stamp* when it
writes or reads that file, and vouches for the file only while the stamp is the same.
"""

import asyncio
import contextlib
import os
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from splitledger.config.timing import REPAIR_S
from splitledger.errors import StartAgainError
from splitledger.protocol.ports import Row
from splitledger.storage.records import SqliteRecords, records_path
from splitledger.system.concurrency import Waits

Stamp = tuple[int, int, int, int]


def stamp_in(status: os.stat_result) -> Stamp:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def stamp_of(path: Path) -> Stamp | None:
    """None if the file is missing, or cannot be looked at."""
    with contextlib.suppress(OSError):
        return stamp_in(path.stat())
    return None


class WatchedRecords(SqliteRecords):
    """A trunk server's records, whose files only its own commits may change."""

    def __init__(self, state: Path, waits: Waits) -> None:
        super().__init__(state, waits)
        self._watched = records_path(state), Path(f"{records_path(state)}-wal")
        self._as_written, self._is_touched = self._stamps(), False

    async def are_as_written(self) -> bool:
        await self._thread.start(self._look)  # between two commits
        return not self._is_touched

    async def start_again_if_touched(self) -> NoReturn:
        """A server reads all its records after a start, and sets them aside if they are damaged."""
        while await self.are_as_written():
            await asyncio.sleep(REPAIR_S)
        raise StartAgainError(f"another program has changed {self._watched[0]}")

    def _commit(self, rows: Sequence[Row], drop_below: tuple[str, int] | None) -> None:
        self._look()
        try:
            super()._commit(rows, drop_below)
        finally:
            self._as_written = self._stamps()

    def _look(self) -> None:
        then, now = self._as_written, self._stamps()
        self._is_touched |= None not in (then, now) and then != now

    def _stamps(self) -> list[tuple[int, ...]] | None:
        """Without the time of change, as SQLite sets the journal's owner whenever root reads it."""
        try:
            return [stamp_in(path.stat())[:3] for path in self._watched]
        except FileNotFoundError:
            return []
        except OSError:  # which says nothing of the files
            return None
