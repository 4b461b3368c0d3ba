"""A hospital that is slow to read its scans is not absent."""

import asyncio
import contextlib
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest
from msgspec.structs import replace

from splitledger.concurrency import Waits
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import NodeConfig
from splitledger.hospital import process
from splitledger.hospital.egress import EgressFile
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

    # Its reading has failed, and one that keeps failing must be retired in the end.
    def fail_again(*_: object) -> None:
        assert set(psutil.Process().children()) <= before
        raise EOFError

    monkeypatch.setattr(process, "open_held", fail_again)
    with pytest.raises(EOFError):
        asyncio.run(process.run_hospital(config))
