"""What a server's process runs beside the server itself."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.node import NodeConfig
from splitledger.config.zones import NO_ZONES
from splitledger.errors import BadInputError, StartAgainError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.turns import Turn, labelled
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import race
from splitledger.trunk import process
from splitledger.trunk.keeper import Keeper, ServerPorts
from splitledger.trunk.log.comparing import BlankedLogError
from splitledger.trunk.share import Share
from tests.trunk.lone import JOB, OPENING, T0, ScriptedLedger, chain_hash_of, encoded

LOG = encoded(replace(OPENING[0], job=JOB.identity()), *OPENING[1:])


def test_a_server_reads_its_records_from_the_disk_again_and_again(tmp_path: Path) -> None:
    own = Authorities.found(tmp_path / "authorities").issue(T0, tmp_path / "credentials")
    paths = {"job": "", "credentials": str(own.folder), "state": str(tmp_path / "state")}
    config = NodeConfig(name=T0, run="run", servers={}, **paths)

    def make(ports: ServerPorts) -> Keeper:
        return Keeper(T0, "run", JOB, None, ports)

    async def until_read_twice(server: Keeper) -> None:
        scrubbing = asyncio.create_task(server._repair._keep_scrubbing())
        while reread.await_count < 2:
            await asyncio.sleep(0.01)
        scrubbing.cancel()

    with (
        mock.patch("splitledger.trunk.replicas.repair.SCRUB_S", 0.01),
        mock.patch.object(SqliteRecords, "reread") as reread,
        mock.patch.object(process, "EtcdLedger", return_value=mock.AsyncMock()),
    ):
        living = process._live(config, JOB, make, until_read_twice, is_open=False)
        asyncio.run(asyncio.wait_for(living, 60))


def live_in_a_later_job(home: Path, run) -> None:
    """Runs a server's process on real files, with a ledger that holds the job's opening."""
    own = Authorities.found(home / "authorities").issue(T0, home / "credentials")
    later = own.for_job("run", home / "jobs" / "credentials")
    paths = {"job": "", "credentials": str(later.folder), "state": str(home / "jobs" / "state")}
    config = NodeConfig(name=T0, run="run", servers={}, **paths)
    turns = [Turn(0, 0, len(LOG))]
    share = Share("", str(home / "queue"), NO_ZONES, 0, FIRST_GENERATION, turns, 1)
    ledger = ScriptedLedger()
    ledger.entries, ledger.close = [labelled("run", e) for e in LOG], mock.AsyncMock()

    def make(ports: ServerPorts) -> Keeper:
        return Keeper(T0, "run", JOB, None, ports)

    with mock.patch.object(process, "EtcdLedger", return_value=ledger):
        asyncio.run(asyncio.wait_for(process._live(config, JOB, make, run, False, share), 60))


def test_a_server_that_starts_over_on_an_emptied_disk_reads_its_own_jobs_log(tmp_path) -> None:
    logs = []

    async def read_and_lose_the_disk(server: Keeper) -> None:
        await server._reader.read_the_rest(len(LOG))
        logs.append(server.archive.state.chain_hash)
        if len(logs) == 1:
            shutil.rmtree(tmp_path / "jobs")
            raise StartAgainError("its disk has been emptied")

    live_in_a_later_job(tmp_path, read_and_lose_the_disk)
    assert logs == [chain_hash_of(LOG)] * 2


def test_a_later_jobs_credentials_never_pass_for_the_first_jobs(tmp_path: Path) -> None:
    own = Authorities.found(tmp_path / "authorities").issue(T0, tmp_path / "credentials")
    later = own.for_job("run", tmp_path / "later").folder
    assert (own.job, Credentials(later).job) == ("", "run")
    (later / "job.json").unlink()
    with pytest.raises(BadInputError, match="nor job"):
        _ = Credentials(later).job


def test_a_blanked_log_is_set_aside_for_the_true_one_and_never_taken_back(tmp_path: Path) -> None:
    blanked, found = [b""] * 5, []
    ends = [DamagedError("a bit"), ExceptionGroup("", [BlankedLogError("trunk-1", LOG)])]
    ends.append(DamagedError("another bit"))

    async def store_and_end(server: Keeper) -> None:
        archive = server.archive
        archive.extend([] if found else blanked)
        found.append(archive.state.chain_hash)
        await race(archive.keep_writing(), archive.until_durable(archive.state.position))
        if ends:
            raise ends.pop(0)

    live_in_a_later_job(tmp_path, store_and_end)
    assert found == [chain_hash_of(blanked)] * 2 + [chain_hash_of(LOG)] * 2
    assert list((tmp_path / "jobs" / "state").glob("blanked-*/records.sqlite"))
