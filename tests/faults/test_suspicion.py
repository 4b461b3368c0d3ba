"""Nothing is destroyed on suspicion, and damage costs no more than what it has hit."""

import asyncio
import contextlib
import shutil
import sqlite3
from pathlib import Path

from splitledger.cluster.launcher import Cluster, launch
from splitledger.config.folder import RunFolder, load_kit
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import Content, Fetch
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_at
from splitledger.storage.files import part_path
from splitledger.storage.records import records_path
from splitledger.transport.network import TlsNetwork
from tests.clusters import (
    Run,
    consent_to_pruning,
    splitledger,
    train,
    wait_until,
    without_descriptors,
    write_job,
)

SITE = "hospital-0"


def test_nodes_that_can_open_no_file_lose_none(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [1600, 1600]\ntrunk_servers = 3")
    folder = RunFolder(tmp_path / "run")

    async def starve() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(300):
            await cluster.until_saved(30)
            path = min(folder.state("trunk-0").glob("blobs/sum.*.safetensors"))
            blob, addresses = blob_at(path), load_kit(folder.node_file("trunk-1")).servers
            network = TlsNetwork(Credentials(folder.credentials("trunk-1")), addresses)
            nodes = [cluster.nodes[name] for name in (*cluster.job.servers, *cluster.job.hospitals)]
            with contextlib.closing(network):
                assert digest(await fetch(network, blob)) == blob.digest
                with without_descriptors(*(pid for of in nodes for pid in (of.pid, of.job_pid))):
                    assert await fetch(network, blob) == b""  # on the connection that it had
                    await asyncio.sleep(3)
                    assert path.exists()
            await cluster.finish()
            assert [node.usage.starts for node in nodes] == [1] * 5

    asyncio.run(starve())
    assert list(folder.root.glob("nodes/*/damaged-*")) == []
    Run(folder).assert_promises_kept()


async def fetch(network: TlsNetwork, blob: Blob) -> bytes:
    async with network.dial("trunk-0") as channel:
        await channel.send(Fetch(blob))
        await channel.receive(Content)
        return bytes(await channel.receive_payload())


def flip_part(state: Path, snapshot: int) -> None:
    path = part_path(state, snapshot)
    path.write_bytes((content := path.read_bytes())[:-1] + bytes([content[-1] ^ 1]))


def garble_record(state: Path, table: str, key: int) -> None:
    with contextlib.closing(sqlite3.connect(records_path(state))) as database, database:
        change = "UPDATE records SET value = x'00' WHERE kind = ? AND key = ?"
        assert database.execute(change, (table, key)).rowcount == 1


async def command(cluster: Cluster, name: str, *more: object) -> None:
    await asyncio.to_thread(splitledger, name, cluster.folder.root, *more)


def test_damage_to_old_snapshots_after_pruning_costs_no_weights(tmp_path: Path) -> None:
    """Part 0 is lost for good. Part 1 comes from its checkpoint, and part 2 is computed again."""
    job = write_job(tmp_path, "studies = [9600]\ntrunk_servers = 1\n[training]\nround_steps = 1")
    folder = RunFolder(tmp_path / "run")
    run, state = Run(folder), folder.state(SITE)

    async def harm() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(400):
            for _ in range(3):
                await cluster.until_saved(cluster.progress.saved + 10)
                await command(cluster, "pause")
                await command(cluster, "snapshot")
                await command(cluster, "resume")
            consent_to_pruning(folder.root)
            await command(cluster, "prune", "--snapshot", 1, "--yes")
            async with cluster.nodes[SITE].down():
                for snapshot in range(3):
                    flip_part(state, snapshot)
                for snapshot in (0, 2):
                    garble_record(state, "snapshots", snapshot)
            await cluster.finish()
            assert "lost its part of these snapshots: 0." in str(cluster.nodes[SITE].loss)

    asyncio.run(harm())
    assert run.report["saved_steps"] == 300
    assert "its part of snapshot 0 is lost" in run.said_by(SITE)
    found = splitledger("verify", folder.root, status=1)
    problems = [
        line for line in (found.stdout + found.stderr).splitlines() if "the part of" in line
    ]
    assert len(problems) == 1 and "snapshot 0" in problems[0]


def test_a_server_comes_back_with_a_disk_of_another_run(tmp_path: Path) -> None:
    (tmp_path / "other").mkdir()
    other = train(tmp_path / "other", "studies = [320]\ntrunk_servers = 1").folder.state("trunk-0")
    job = write_job(tmp_path, "studies = [960]\ntrunk_servers = 3")
    folder = RunFolder(tmp_path / "run")
    state = folder.state("trunk-0")

    async def swap() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(120):
            await cluster.until_saved(5)
            async with cluster.nodes["trunk-0"].down():
                shutil.rmtree(state)
                shutil.copytree(other, state, ignore=shutil.ignore_patterns("owner"))
            await asyncio.to_thread(wait_until, lambda: list(state.glob("foreign-*")), 100)
            await cluster.finish()

    asyncio.run(swap())
    kept = {path.name for path in state.glob("foreign-*/blobs/*")}
    assert kept and kept == {path.name for path in other.glob("blobs/*")}
    Run(folder).assert_promises_kept()
