"""Tells the closed jobs of a server what room its open jobs keep: see `membership/reserve.py`."""

import asyncio
import contextlib
import shutil
from pathlib import Path

from splitledger.config.timing import ROOM_EVERY_S
from splitledger.protocol.disk_needs import reserve_bytes
from splitledger.storage.files import read_line, with_checksum, write_durably
from splitledger.storage.queue_log import BookmarkFile
from splitledger.trunk.share import reserve_path


async def keep_reserving(note: Path, weights_bytes: int, frozen_bytes: int) -> None:
    """The state may have up to four tensors for each weight."""
    size_bytes = reserve_bytes(weights_bytes, 4 * weights_bytes, frozen_bytes)

    def write() -> None:
        if read_line(note) != (line := str(size_bytes).encode()):
            write_durably(note, with_checksum(line))

    while True:
        with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
            await asyncio.to_thread(write)
        await asyncio.sleep(ROOM_EVERY_S)


def is_reserved(queue: Path, state: Path) -> bool:
    """It reads the free room afresh, as a repair can fill a reserve between two readings."""
    with contextlib.suppress(OSError):
        notes = (read_line(reserve_path(queue, run)) for run in BookmarkFile(queue).read().open)
        return shutil.disk_usage(state).free < sum(int(each or 0) for each in notes)
    return False
