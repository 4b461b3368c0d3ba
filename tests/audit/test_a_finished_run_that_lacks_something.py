"""What `run` and `recover` make of a finished run that has lost some of its files."""

import asyncio
import shutil
from unittest import mock

import pytest

from splitledger.cluster.launcher import Cluster, recover_run
from splitledger.cluster.resuming import has_lost_a_model
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.hospital.metrics import metrics_path

SITE = "hospital-1"


def test_a_rebuild_is_not_over_until_it_is_scored(folder: RunFolder) -> None:
    assert not has_lost_a_model(folder)
    metrics_path(folder.state(SITE)).write_bytes(b"")
    assert has_lost_a_model(folder)


def test_an_empty_part_is_a_lost_one(folder: RunFolder) -> None:
    for part in folder.state(SITE).glob("snapshots/*.safetensors"):
        part.write_bytes(b"")
    assert has_lost_a_model(folder)


def test_the_ledger_can_be_recovered_for_a_rebuild(folder: RunFolder) -> None:
    with mock.patch.object(Cluster, "recover") as recover:
        with pytest.raises(FatalError, match="has finished"):
            asyncio.run(recover_run(folder, []))
        shutil.rmtree(folder.state(SITE))
        asyncio.run(recover_run(folder, []))
    recover.assert_awaited_once()


def test_nobody_waits_for_trunk_servers_that_have_lost_everything(folder: RunFolder) -> None:
    for server in folder.job().servers:
        shutil.rmtree(folder.state(server))
    with pytest.raises(FatalError, match="trunk servers"):
        has_lost_a_model(folder)
