"""Warns of a disk that is filling, early enough for a person to make room."""

import asyncio
import collections
import contextlib
import logging
import math
import shutil
from pathlib import Path

from splitledger.config.timing import RETRY_S, ROOM_EVERY_S, ROOM_NOTICE_S
from splitledger.protocol.messages import Disk
from splitledger.system.concurrency import now_s

log = logging.getLogger(__name__)

LEAST_FREE_BYTES = 2 << 30
_FASTEST_BYTES_S = 1 << 30  # at which a disk fills, so a fuller one is looked at more often
_READINGS = 30  # over which the rate is taken, as pruning makes the room come and go


class Gauge:
    """Keeps a reading at hand, so that a disk which hangs holds up nobody who asks."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._latest: Disk | None = None

    def read(self) -> Disk | None:
        return self._latest

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
                usage = await asyncio.to_thread(shutil.disk_usage, self._folder)
                self._latest = Disk(usage.used, usage.free)
            lasts_s = self._latest.free_bytes / _FASTEST_BYTES_S if self._latest else math.inf
            await asyncio.sleep(min(ROOM_EVERY_S, max(RETRY_S, lasts_s)))


async def keep_watching(folder: Path) -> None:
    readings = collections.deque[tuple[float, int]](maxlen=_READINGS)  # when, and the bytes free
    warned_s = -math.inf
    while True:
        await asyncio.sleep(ROOM_EVERY_S)
        with contextlib.suppress(OSError, RuntimeError):  # the latter for want of a thread
            free_bytes = (await asyncio.to_thread(shutil.disk_usage, folder)).free
            readings.append((now_s(), free_bytes))
            since_s, had_bytes = readings[0]
            is_falling = len(readings) == _READINGS and had_bytes > free_bytes
            used_bytes = had_bytes - free_bytes
            left_s = free_bytes * (now_s() - since_s) / used_bytes if is_falling else math.inf
            is_short = free_bytes < LEAST_FREE_BYTES or left_s < ROOM_NOTICE_S
            if is_short and now_s() - warned_s > _READINGS * ROOM_EVERY_S:
                warned_s = now_s()
                log.warning(_warning(folder, free_bytes, left_s))


def _warning(folder: Path, free_bytes: int, left_s: float) -> str:
    lasts = f", which will last about {left_s / 60:,.0f} minutes" if left_s < math.inf else ""
    return (
        f"The disk of {folder} has {free_bytes / 2**30:,.1f} GiB free{lasts}. A full disk loses "
        "nothing, but its node waits. Free some space, or have the operator run `splitledger prune "
        "DIR`."
    )
