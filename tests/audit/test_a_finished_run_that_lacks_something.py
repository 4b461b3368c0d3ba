"""What `run` and `recover` make of a finished run that has lost some of its files."""

import asyncio
import shutil
from unittest import mock

import pytest

from splitledger.audit.log import read_facts
from splitledger.cluster import resuming
from splitledger.cluster.launcher import Cluster, recover_run
from splitledger.cluster.resuming import has_lost_a_model
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.hospital.metrics import metrics_path
from splitledger.storage.files import part_path

SITE = "hospital-1"


def test_a_rebuild_is_not_over_until_it_is_scored(folder: RunFolder) -> None:
    assert not has_lost_a_model(folder)
    metrics_path(folder.state(SITE)).write_bytes(b"")
    assert has_lost_a_model(folder)


def test_an_empty_part_is_a_lost_one(folder: RunFolder) -> None:
    for part in folder.state(SITE).glob("snapshots/*.safetensors"):
        part.write_bytes(b"")
    assert has_lost_a_model(folder)


def test_the_best_epochs_part_counts_as_well(folder: RunFolder) -> None:
    snapshots = (log := read_facts(folder)).state.snapshots
    snapshots[0].is_best, snapshots[0].epochs = True, 1
    with mock.patch.object(resuming, "read_facts", return_value=log):
        assert not has_lost_a_model(folder)
        part_path(folder.state(SITE), 0).unlink()
        assert has_lost_a_model(folder)


def test_the_ledger_can_be_recovered_for_a_rebuild(folder: RunFolder) -> None:
    with mock.patch.object(Cluster, "recover") as recover:
        with pytest.raises(FatalError, match="has finished"):
            asyncio.run(recover_run(folder, []))
        shutil.rmtree(folder.state(SITE))
        asyncio.run(recover_run(folder, []))
    recover.assert_awaited_once()


@pytest.mark.parametrize("is_emptied", [False, True])
def test_nobody_waits_for_trunk_servers_that_have_lost_everything(
    folder: RunFolder, is_emptied: bool
) -> None:
    for server in folder.job().servers:
        shutil.rmtree(folder.state(server))
        if is_emptied:
            folder.state(server).mkdir()
    with pytest.raises(FatalError, match="trunk servers"):
        has_lost_a_model(folder)


@pytest.mark.parametrize("lost", ["records.*", "snapshots/*", "blobs/sum.*"])
def test_a_trunk_server_that_lacks_anything_is_repaired(folder: RunFolder, lost: str) -> None:
    for path in folder.state("trunk-1").glob(lost):
        path.unlink()
    assert has_lost_a_model(folder)


def test_nobody_waits_for_a_sum_that_every_server_has_lost(folder: RunFolder) -> None:
    for path in folder.root.glob("nodes/trunk-*/blobs/sum.*"):
        path.unlink()
    with pytest.raises(FatalError, match="cannot be replayed or repaired"):
        has_lost_a_model(folder)
