"""Tells a hospital's kit from a backup of it, which lacks the later starts and withdrawals.

The hospital keeps a *mark* beside its copy of the queue, and notes among its credentials when the
file system last changed that file. No program can copy that time, so the note does not fit a mark
that has been restored. An image of the whole disk does keep the time, and goes unnoticed.
"""

import contextlib
import os
from pathlib import Path

from splitledger.storage.files import write_durably


class Mark:
    def __init__(self, path: Path, note: Path) -> None:
        self._path, self._note = path, note

    @property
    def was_made(self) -> bool:
        return self._note.exists()

    @property
    def is_intact(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return self._note.read_bytes() == self._stamp()
        return False

    def make(self) -> None:
        """A failure holds up nothing else. At worst, the hospital then waits for every server."""
        with contextlib.suppress(OSError):
            write_durably(self._path, os.urandom(16), is_shared=True)
            write_durably(self._note, self._stamp(), is_shared=True)

    def remove(self) -> None:
        self._path.unlink(missing_ok=True)

    def _stamp(self) -> bytes:
        return str(self._path.stat().st_ctime_ns).encode()
