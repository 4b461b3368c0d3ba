"""What a failed fsync leaves behind: pages that read well, and that the disk has never had."""

import os
from pathlib import Path


class UnwrittenPages:
    """The file's bytes from `start` to its present end, unless somebody writes them again.

    It cannot see which bytes are written. So call `note_writes` before anything is appended.
    """

    def __init__(self, path: Path, start: int) -> None:
        self._path, self._start, self._end = path, start, path.stat().st_size
        self._are_written: bool | None = None
        os.utime(path, (0, 0))

    def note_writes(self) -> None:
        if self._are_written is None:
            self._are_written = self._path.stat().st_mtime > 0

    def cut_power(self) -> None:
        self.note_writes()
        if not self._are_written:
            with self._path.open("r+b") as file:
                file.seek(self._start)
                file.write(bytes(self._end - self._start))
