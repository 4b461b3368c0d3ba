"""A trunk server's note of how much of the log is known to have been stored, by any server.

It lies beside the server's credentials, where the loss of the state folder leaves it. Without it,
`splitledger recover` could not tell servers that have lost their logs from ones that had no more.
It falls only if a working ledger has a shorter log, as after the other servers were restored.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from pathlib import Path

from splitledger.config.timing import NOTE_REACHED_EVERY_S
from splitledger.storage.files import files_in, read_line, with_checksum, write_durably


def noted_in(credentials: Iterable[Path], run: str) -> int:
    """Returns the furthest position that these servers have noted, in their latest generation."""
    paths = (path for folder in credentials for path in files_in(folder, f"stored-{run}-*"))
    notes = [(path.name.rpartition("-")[2], read_line(path)) for path in paths]
    whole = ((int(number), int(line)) for number, line in notes if line and number.isdecimal())
    return max(whole, default=(0, 0))[1]


class StoredNote:
    def __init__(self, credentials: Path, run: str, generation: int) -> None:
        self._path = credentials / f"stored-{run}-{generation}"
        self.position = int(read_line(self._path) or 0)

    async def keep_noting(self, stored: Callable[[], int]) -> None:
        while True:
            await asyncio.sleep(NOTE_REACHED_EVERY_S)
            if (position := stored()) != self.position:
                line = with_checksum(b"%d" % position)
                with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
                    await asyncio.to_thread(write_durably, self._path, line)
                    self.position = position
