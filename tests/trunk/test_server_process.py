"""What a server's process runs beside the server itself."""

import asyncio
from pathlib import Path
from unittest import mock

from splitledger.config.node import NodeConfig
from splitledger.identity.authorities import Authorities
from splitledger.storage.records import SqliteRecords
from splitledger.trunk import process
from splitledger.trunk.keeper import Keeper, ServerPorts
from tests.trunk.lone import JOB, T0


def test_a_server_reads_its_records_from_the_disk_again_and_again(tmp_path: Path) -> None:
    own = Authorities.found(tmp_path / "authorities").issue(T0, tmp_path / "credentials")
    paths = {"job": "", "credentials": str(own.folder), "state": str(tmp_path / "state")}
    config = NodeConfig(name=T0, run="run", servers={}, **paths)

    def make(ports: ServerPorts) -> Keeper:
        return Keeper(T0, "run", JOB, None, ports)

    async def until_read_twice(_: Keeper) -> None:
        while reread.await_count < 2:
            await asyncio.sleep(0.01)

    with (
        mock.patch("splitledger.storage.records.SCRUB_S", 0.01),
        mock.patch.object(SqliteRecords, "reread") as reread,
        mock.patch.object(process, "EtcdLedger", return_value=mock.AsyncMock()),
    ):
        living = process._live(config, JOB, make, until_read_twice, is_open=False)
        asyncio.run(asyncio.wait_for(living, 60))
