"""A hospital that is slow to read its scans is not absent."""

import asyncio
import contextlib
import errno
import shutil
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest
from msgspec.structs import replace

from splitledger.concurrency import Waits, race
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import NodeConfig
from splitledger.hospital import process, showing
from splitledger.hospital.egress import EgressFile, anchor_path
from splitledger.transport.network import TlsNetwork
from tests.alliance.kits import Kits
from tests.scans.sites import make_scans
from tests.scans.test_corrections import NAME


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_a_hospital_shows_the_job_that_it_is_there_while_it_reads_its_scans(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    text = make_scans(tmp_path, "--hospitals", 1, "--studies", 96, "--epochs", 1).read_text()
    with Kits(tmp_path, "trunk_servers = 1", text) as kits:
        kits.provision("--trial")
    config = load_kit(RunFolder(kits.kit(NAME)).root)
    job, record = replace(config.own_job(), retire_after_s=0.4), config.egress_path

    def read_slowly(*_: object) -> None:
        until_s = time.monotonic() + 30
        while not record.exists() or record.read_text().count(" Follow ") < 2:
            assert time.monotonic() < until_s, "it has not shown itself twice"
            time.sleep(0.02)
        raise EOFError

    channel = mock.AsyncMock(peer="trunk-0")
    monkeypatch.setattr(TlsNetwork, "dial", lambda *_: contextlib.nullcontext(channel))
    monkeypatch.setattr(NodeConfig, "own_job", lambda _: job)
    monkeypatch.setattr(process, "check_in_child", mock.Mock())
    monkeypatch.setattr(process, "open_held", read_slowly)
    before = set(psutil.Process().children())
    with pytest.raises(EOFError):
        asyncio.run(process.run_hospital(config))
    assert set(psutil.Process().children()) <= before
    EgressFile(record, kits.credentials(NAME).secret(), Waits()).close()  # it is free again
    assert "broken off" not in record.read_text()

    # One error may pass, so it shows itself in the next reading too.
    record.rename(record.with_name("earlier"))
    anchor_path(record).unlink()
    with pytest.raises(EOFError):
        asyncio.run(process.run_hospital(config))

    # But one that keeps failing must be retired in the end.
    def fail_again(*_: object) -> None:
        time.sleep(2)
        raise EOFError

    for _ in range(showing.MOST_UNFINISHED):
        with mock.patch.object(showing, "time", mock.Mock(monotonic=iter([0, 100]).__next__)):
            showing.Readings(config).may_show()
    sent = record.read_text()
    monkeypatch.setattr(process, "open_held", fail_again)
    with pytest.raises(EOFError):
        asyncio.run(process.run_hospital(config))
    assert record.read_text() == sent


def test_a_hospital_that_is_killed_in_each_reading_falls_silent_until_one_gets_further(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = mock.Mock(credentials=tmp_path)

    def shown_in(minutes: int) -> list[int]:
        """Each reading just breaks off."""
        clock = mock.Mock(monotonic=mock.Mock(side_effect=range(0, 60 * minutes + 1, 60)))
        monkeypatch.setattr(showing, "time", clock)
        readings = showing.Readings(config)
        return [minute for minute in range(1, minutes + 1) if readings.may_show()]

    assert [shown_in(2) for _ in range(5)] == [[1, 2]] * 3 + [[]] * 2
    assert shown_in(6) == [5, 6]
    showing.Readings.forget(config)
    assert shown_in(2) == [1, 2]


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_a_reading_has_finished_even_if_no_server_answers(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
    showing.Readings(config := load_kit(kits.kit(NAME))).may_show()
    note = Path(config.credentials, "unfinished-readings")

    async def until_forgotten() -> None:
        async with asyncio.timeout(60):
            while await asyncio.to_thread(note.exists):
                await asyncio.sleep(0.05)

    assert note.exists()
    asyncio.run(race(process.run_hospital(config, turn=1 << 30), until_forgotten()))


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_a_hospital_without_room_for_its_records_shows_itself(tmp_path: Path, monkeypatch) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
    errors = [OSError(errno.ENOSPC, "full"), EOFError]
    monkeypatch.setattr(process, "records_of", mock.Mock(side_effect=errors))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: mock.Mock(free=0))
    monkeypatch.setattr(Waits, "NOTICE_S", 0)
    monkeypatch.setattr(showing, "show_itself_to_all", shown := mock.AsyncMock())
    with pytest.raises(EOFError):
        asyncio.run(process.run_hospital(load_kit(kits.kit(NAME))))
    shown.assert_awaited_once()
