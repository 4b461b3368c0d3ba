"""Each file that a running server keeps is deleted, cut or flipped. None is vouched for after that.

The files are found by listing the folders, so a new kind of file is tried too.
"""

import asyncio
import contextlib
import os
from pathlib import Path
from unittest import mock

import pytest

from splitledger.protocol.alliance import Alliance, Record
from splitledger.protocol.entries import TRUNK, Mark, Part
from splitledger.protocol.steps import Blob, digest
from splitledger.storage import blobs, stamps
from splitledger.storage.queue_log import QueueLog
from splitledger.storage.readings import Readings
from splitledger.storage.records import RecordReader
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.keeper import Keeper
from tests.trunk.lone import JOB, alone, encoded, started
from tests.trunk.test_server_process import LOG, live_in_a_later_job


def flip(path: Path) -> None:
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, at := path.stat().st_size // 2)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)
    os.utime(path, (1, 1))  # as the clock of a file system may not have moved since the write


HARMS = {"deleted": Path.unlink, "cut": lambda path: os.truncate(path, 0), "flipped": flip}
# These hold nothing of the job, and a server makes them again.
SCRAPS = {"lock", "owner", "waiting", "waiting.spare", "records.sqlite-shm"}
FILES = 6


@pytest.mark.parametrize("number", range(FILES))
@pytest.mark.parametrize("harm", [*HARMS, "decayed"])
def test_a_server_does_not_count_a_harmed_file(tmp_path, monkeypatch, harm: str, number: int):
    answers = []

    def decay(path: Path) -> None:
        """As on the medium, where no stamp shows it. SQLite may have the log in either file."""
        for each in path.parent.glob("records.sqlite*") if "sqlite" in path.name else [path]:
            each.write_bytes(each.read_bytes().replace(b"data", b"dada").replace(b"Mark", b"Murk"))

    if harm == "decayed":
        for module in stamps, blobs:
            monkeypatch.setattr(module, "stamp_in", lambda _: (1, 1, 1, 1))

    async def harm_and_count(server: Keeper) -> None:
        for kind in "sum", "state", "statistics":
            await server._ports.blobs.write(Blob(kind, "0", digest(b"data")), b"data")
        server.archive.extend([*LOG, *encoded(Mark(0), Part(0, TRUNK, 0, digest(b"data")))])
        await server.archive.until_durable(server.archive.state.position)
        await race(server._snapshots.keep_holding(), until(lambda: server._snapshots.held))
        await server._repair.scrub()
        with contextlib.closing(RecordReader(state := tmp_path / "jobs" / "state")) as reader:
            reader.check()  # as `verify` does, which is no harm
        answers.append(await server._census._own_holdings())
        files = sorted(p for p in state.rglob("*") if p.is_file() and p.name not in SCRAPS)
        assert len(files) == FILES
        HARMS.get(harm, decay)(files[number])
        reading = keep_reading(server._repair.readings)
        answers.append(await race(server._census._own_holdings(harm == "decayed"), reading))

    async def keep_reading(readings: Readings) -> None:
        while True:
            await readings.until_wanted()
            await readings.read()

    async def until(holds) -> None:
        while not holds():
            await asyncio.sleep(0.01)

    async def run(server: Keeper) -> None:
        if not answers:  # or it has noticed by itself, and has started again
            await race(harm_and_count(server), server.archive.keep_writing())

    with mock.patch.object(Waits, "NOTICE_S", 0):
        live_in_a_later_job(tmp_path, run)
    before, *after = answers
    assert (len(before.blobs), before.parts, before.is_checked) == (3, 1, True)
    assert after != [before]


@pytest.mark.parametrize("harm", HARMS)
def test_a_harmed_file_of_the_queue_is_written_again(tmp_path: Path, harm: str) -> None:
    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in sorted(tmp_path.iterdir())}

    async def play() -> None:
        copy = QueueLog(tmp_path, Alliance("run", JOB, (b"", b"")))
        copy.take(0, map(Record, range(20)))
        await copy.save()
        for path in [*(sound := files())][::6]:
            HARMS[harm](path)
            await copy.save()
            await copy.save()
            assert files() == sound

    asyncio.run(play())


@pytest.mark.parametrize("takes_s", [0.1, 2, 4, 50, 2000])
@alone
async def test_an_answer_rests_on_a_reading_however_long_that_takes(_, takes_s: float) -> None:
    readings, ended = Readings(lambda: asyncio.sleep(takes_s)), []

    async def keep_reading() -> None:
        while True:
            await readings.until_wanted()
            ended.append(await readings.read())

    reading = await started(keep_reading())
    for count in 1, 2:
        while not await readings.is_fresh():
            await asyncio.sleep(60)
        assert len(ended) == count
        await asyncio.sleep(1 if takes_s <= 2 else 601)
    reading.cancel()
