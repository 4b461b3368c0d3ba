"""Honest sites beside one that poisons, one that floods, and strangers at the door."""

import asyncio
import contextlib
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest

from splitledger.audit.log import read_facts
from splitledger.cluster.launcher import launch
from splitledger.cluster.machine import free_addresses
from splitledger.cluster.processes import node_command
from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.protocol.entries import Pause, Refuse, decode_entry
from splitledger.protocol.messages import Done, Grant, Message, Recompute
from splitledger.protocol.ports import Channel, LinkError
from splitledger.system.concurrency import now_s, race, stop
from splitledger.system.descriptors import allow_many_sockets
from splitledger.transport import limits
from splitledger.transport.network import TlsNetwork
from tests.clusters import Run, splitledger, write_job
from tests.medmnist import write_npz

HONEST, POISONER, FLOODER = ["hospital-0", "hospital-1", "hospital-2"], "hospital-3", "hospital-4"
CLOSING = 3  # one caller is let in each turn of the loop, and putting one out takes so many turns


def write_studies(path: Path) -> None:
    """The finding is a pair of faint stripes, upright or lying, in noise."""
    chance = np.random.default_rng(0)
    labels = chance.integers(2, size=(8000, 1))
    stripes = 40 * np.sin(np.arange(28) * 1.2 + chance.uniform(0, 7, (8000, 1)))
    images = np.where(labels[:, None], stripes[:, :, None], stripes[:, None, :])
    images = (images + chance.normal(128, 40, (8000, 28, 28))).clip(0, 255).astype(np.uint8)
    write_npz(path, images, labels, train=slice(128, None), test=slice(128))


def command(name: str, node_file: Path) -> list[str]:
    how = {POISONER: ["1e12", "hospital"], FLOODER: ["flood"]}.get(name)
    hostile = [sys.executable, "-m", "tests.boundary.hostile"]
    return [*hostile, *how, str(node_file)] if how else node_command(name, node_file)


def held_for(server: psutil.Process, caller: psutil.Process) -> int:
    """Connections that were all open at once. One look takes time, so it takes two."""
    theirs = {each.laddr for each in caller.net_connections()}
    before, after = ({(c.fd, c.raddr) for c in server.net_connections()} for _ in range(2))
    return sum(address in theirs for _, address in before & after)


def test_honest_sites_train_and_learn_beside_hostile_ones(tmp_path: Path) -> None:
    write_studies(tmp_path / "stripes.npz")
    size = "studies = [2048, 2048, 2048, 1280, 32]\ntrunk_servers = 2"
    job = write_job(tmp_path, size, '[data]\nnpz = "stripes.npz"')
    sockets: list[int] = []
    hostile_sockets: list[int] = []

    async def count_sockets(nodes) -> None:
        while True:
            await asyncio.sleep(0.5)
            server, flooder = (psutil.Process(nodes[name].pid) for name in ("trunk-0", FLOODER))
            sockets.append(server.num_fds())
            hostile_sockets.append(await asyncio.to_thread(held_for, server, flooder))

    async def train_once_flooded(cluster) -> None:
        """The job is held until the junk gets through, or it could be over before that."""

        def junk() -> int:
            return [decode_entry(row.entry) for row in read_facts(cluster.folder).rows].count(None)

        await cluster.operator.propose(Pause(0), lambda status: status.paused)
        async with asyncio.timeout(180):
            while await asyncio.to_thread(junk) <= 64:
                await asyncio.sleep(0.5)
        await asyncio.to_thread(splitledger, "resume", cluster.folder.root)
        before = await asyncio.to_thread(junk)
        await cluster.until_saved(cluster.job.total_steps - 1)
        assert await asyncio.to_thread(junk) > before  # so the flood went on beside the steps

    async def finish() -> tuple[Run, float]:
        async with launch(job, tmp_path / "run", command) as cluster:
            began_s = now_s()
            await race(train_once_flooded(cluster), count_sockets(cluster.nodes))
            cluster.nodes[FLOODER].vanish()
            await cluster.operator.retire(FLOODER)
            await cluster.finish()
            return Run(cluster.folder), now_s() - began_s

    run, took_s = asyncio.run(finish())
    steps, scores = run.steps(), run.report["auroc"]["hospitals"]
    saved = [step for step in steps if step["outcome"] == "saved"]
    assert min(scores[name] for name in HONEST) > 0.99
    assert max(step["weight"] for step in saved if step["hospital"] == POISONER) < 1e-12
    assert "non-finite" in {step.get("reason") for step in steps if step["hospital"] == POISONER}
    entries = [decode_entry(row.entry) for row in read_facts(run.folder).rows]
    assert not any(isinstance(e, Refuse) and e.step.id.hospital == FLOODER for e in entries)
    assert 64 < entries.count(None) < 2 * (80 + 4 * took_s)  # empty ones, in place of its junk
    most = limits.MOST_STRANGERS + limits.SITE_CONNECTIONS
    assert max(sockets) < 1.5 * most  # with its files, and the honest nodes' sockets
    assert 0 < max(hostile_sockets) <= most + CLOSING  # twice as many are tried
    splitledger("verify", run.folder.root)


def test_a_server_holds_exactly_as_many_connections_as_it_says(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Twice as many are tried of each kind, and all are held until they have been counted."""
    monkeypatch.setattr(limits, "HANDSHAKE_S", 600.0)
    allow_many_sockets()
    authorities = Authorities.found(tmp_path / "authorities")
    trunk, site = (authorities.issue(name, tmp_path / name) for name in ("trunk-0", FLOODER))

    async def grant_for_ever(channel: Channel, _: Message) -> None:
        await channel.send(Grant())
        await channel.receive(Done)

    async def flood(address: str, held: contextlib.AsyncExitStack) -> tuple[int, int]:
        serving = asyncio.create_task(TlsNetwork(trunk, {}, address).serve(grant_for_ever))
        held.push_async_callback(stop, serving)
        await asyncio.sleep(0)
        network, granted = TlsNetwork(site, {"trunk-0": address}), 0
        held.callback(network.close)
        for _ in range(2 * limits.SITE_CONNECTIONS):
            with contextlib.suppress(LinkError):
                channel = await held.enter_async_context(network.dial("trunk-0"))
                await channel.send(Recompute(0, 32, True))
                await channel.receive(Grant)
                granted += 1
        strangers = []
        for _ in range(2 * limits.MOST_STRANGERS):
            reader, writer = await asyncio.open_connection(*split_address(address))
            held.callback(writer.close)
            strangers.append(reader)
        await strangers[limits.MOST_STRANGERS - 1].read()  # the last that must be put out
        await asyncio.sleep(0.1)
        return granted, sum(not reader.at_eof() for reader in strangers)

    async def count(address: str) -> tuple[int, int]:
        async with asyncio.timeout(120), contextlib.AsyncExitStack() as held:
            return await flood(address, held)

    with free_addresses(1) as [address]:
        assert asyncio.run(count(address)) == (192, 256)  # as docs/explanation/privacy.md has them


async def linger(own: limits.ConnectionLimits, address: str) -> None:
    with contextlib.suppress(TimeoutError):
        async with own.stranger(address):
            await asyncio.Future()


def test_a_flood_of_strangers_puts_out_only_its_own() -> None:
    async def flood() -> tuple[bool, int]:
        own = limits.ConnectionLimits()
        addresses = ["honest", *["flood"] * 2 * limits.MOST_STRANGERS]
        tasks = [asyncio.create_task(linger(own, address)) for address in addresses]
        for _ in range(10):
            await asyncio.sleep(0)
        return tasks[0].done(), sum(not task.done() for task in tasks)

    assert asyncio.run(flood()) == (False, limits.MOST_STRANGERS)


def test_a_handshake_has_a_deadline(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(limits, "HANDSHAKE_S", 0.01)
    asyncio.run(asyncio.wait_for(linger(limits.ConnectionLimits(), "anywhere"), 60))
