"""A node warns of a disk that is filling, well before it is full."""

import asyncio
import itertools
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest

from splitledger.storage import room
from splitledger.system.concurrency import race

GIB = 1 << 30


@pytest.mark.parametrize(
    ("free_gib", "words"),
    [
        (itertools.count(500, -1), "471.0 GiB free, which will last about 78 minutes"),
        (itertools.repeat(1), "1.0 GiB free. A full disk loses nothing"),
        (itertools.count(500, -0.1), None),
    ],
)
def test_it_warns_only_if_the_room_will_not_last(
    free_gib: Iterator[float],
    words: str | None,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
) -> None:
    readings: list[float] = []

    def disk_usage(_: Path) -> SimpleNamespace:
        readings.append(next(free_gib))
        return SimpleNamespace(free=readings[-1] * GIB)

    monkeypatch.setattr(room.shutil, "disk_usage", disk_usage)
    monkeypatch.setattr(room, "ROOM_EVERY_S", 0)
    monkeypatch.setattr(room, "now_s", lambda: 10.0 * len(readings))

    async def enough_readings() -> None:
        while len(readings) < 40:
            await asyncio.sleep(0)

    asyncio.run(race(room.keep_watching(Path("state")), enough_readings()))
    assert words in caplog.messages[0] if words else not caplog.messages
