"""The console's own disk: every decided step, the chronicle, and the latest overview.

One process writes it and any may read. All but the times can be had from the log again.
Steps are read in *sheets*, of one incarnation's consecutive steps, so that a browser can find
one in the same way whether it asks the console or has only a file.
"""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.console.web.chronicle import Chronicle, Decided
from splitledger.console.web.overview import Overview
from splitledger.protocol.entries import Closed

SHEET_STEPS = 256  # page.js has the same number

_TABLES = f"""
CREATE TABLE IF NOT EXISTS latest (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE IF NOT EXISTS rounds (steps INTEGER PRIMARY KEY, version INTEGER);
CREATE TABLE IF NOT EXISTS steps (
    {", ".join(Decided._fields)}, PRIMARY KEY (hospital, incarnation, sequence)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS batches ON steps (hospital, batch);
"""
# With each step come the version of the trunk that it entered, and its batch's next try.
_SHEET = """
SELECT *,
    (SELECT version FROM rounds WHERE steps > step.place ORDER BY steps LIMIT 1),
    (SELECT hospital || '/' || incarnation || '/' || sequence FROM steps INDEXED BY batches
        WHERE step.reason IS NOT NULL AND hospital = step.hospital AND batch = step.batch
        AND (incarnation, sequence) > (step.incarnation, step.sequence)
        ORDER BY incarnation, sequence LIMIT 1)
FROM steps AS step WHERE hospital = ? AND incarnation = ? AND sequence >= ? AND sequence < ?
"""


class Store:
    """Its methods block, and may be called from any thread."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "seen.sqlite"

    def chronicle(self) -> Chronicle | None:
        stored = self._latest("chronicle")
        return msgspec.msgpack.decode(stored, type=Chronicle) if stored else None

    def overview_json(self) -> bytes | None:
        return self._latest("overview")

    def write(
        self,
        chronicle: Chronicle,
        overview: Overview | None,
        steps: list[Decided],
        rounds: list[Closed],
    ) -> None:
        latest = [("chronicle", msgspec.msgpack.encode(chronicle))]
        latest += [("overview", msgspec.json.encode(overview))] if overview else []
        ends = ((closed.round.steps, closed.round.version) for closed in rounds)
        with self._open() as database:
            blanks = ", ".join("?" * len(Decided._fields))
            database.executemany(f"REPLACE INTO steps VALUES ({blanks})", steps)
            database.executemany("REPLACE INTO rounds VALUES (?, ?)", ends)
            database.executemany("REPLACE INTO latest VALUES (?, ?)", latest)

    def sheets(self) -> list[tuple[str, int, int]]:
        with self._open() as database:
            query = f"SELECT DISTINCT hospital, incarnation, sequence / {SHEET_STEPS} FROM steps"
            return database.execute(query).fetchall()

    def sheet_json(self, hospital: str, incarnation: int, number: int) -> bytes:
        span = number * SHEET_STEPS, (number + 1) * SHEET_STEPS
        with self._open() as database:
            rows = database.execute(_SHEET, (hospital, incarnation, *span)).fetchall()
        return msgspec.json.encode(rows)

    def _latest(self, name: str) -> bytes | None:
        with self._open() as database:
            row = database.execute("SELECT value FROM latest WHERE name = ?", (name,)).fetchone()
        return row[0] if row else None

    @contextlib.contextmanager
    def _open(self) -> Iterator[sqlite3.Connection]:
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with contextlib.closing(sqlite3.connect(self.path, timeout=30)) as database, database:
            database.executescript(_TABLES)
            yield database
