"""Where a closed job's log ends. The job's process writes this for `serve`, as its last act."""

from pathlib import Path
from typing import NamedTuple

from splitledger.storage.files import read_line, with_checksum, write_durably


class LogEnd(NamedTuple):
    generation: int = 0
    position: int = 0
    saved: int = 0  # steps
    is_unfinished: int = 0  # 1 if the log is known to have no final snapshot

    @classmethod
    def read(cls, state: Path) -> "LogEnd | None":
        line = read_line(state / "end")
        return cls(*map(int, line.split())) if line else None

    def write(self, state: Path) -> None:
        write_durably(state / "end", with_checksum(b"%d %d %d %d" % self))
