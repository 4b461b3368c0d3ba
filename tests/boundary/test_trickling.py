"""What a slow site costs the others at servers with memory for one pass, in simulated time."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.messages import Activations, Grant, Recompute
from splitledger.protocol.ports import LinkError
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance
from tests.simulation.model import HospitalHashes, Overflows, TrunkHashes
from tests.simulation.network import End, FakeNetwork
from tests.simulation.shape import Shape
from tests.simulation.world import World

JOB = Job(studies=(320_000,) * 4, lease_s=10)
*QUICK, SLOW = JOB.hospitals
FROM_S, UNTIL_S = 3.0, 30.0


@contextlib.contextmanager
def slowed(monkeypatch, servers: int, upload_s: dict[str, float]) -> Iterator[Alliance]:
    """Each of those sites takes so long over an upload, and never falls silent."""
    job = replace(JOB, trunk_servers=servers)
    receive_payload = End.receive_payload

    async def slowly(end: End, size: int | None = None, into=None) -> memoryview:
        if end.peer in upload_s and not end.payload_bytes_received:
            await asyncio.sleep(upload_s[end.peer])
        return await receive_payload(end, size, into)

    monkeypatch.setattr(End, "receive_payload", slowly)
    monkeypatch.setattr(TrunkHashes, "held_bytes", lambda *_: job.trunk_memory_mib << 20)
    alliance = Alliance(World(seed=0), Shape(job, 2, 0.002, 0.002, 0.02, 0, 0, None, {}))
    with signing_by_hashes():
        try:
            yield alliance
        finally:
            alliance.end()


def train(alliance: Alliance, hospitals: list) -> dict[str, list[float]]:
    """When each hospital's steps were saved."""
    for machine in alliance.servers + hospitals:
        machine.start()
    alliance.world.run(lambda: alliance.world.now_s > UNTIL_S)
    assert not alliance.world.failure
    return {name: [*history.saved_s] for name, history in alliance.oracle.histories.items()}


def longest_gap_s(saved_s: dict[str, list[float]], quick: list[str] = QUICK) -> float:
    times = ([FROM_S, *(at for at in saved_s[name] if at > FROM_S), UNTIL_S] for name in quick)
    return max(later - at for each in times for at, later in itertools.pairwise(each))


@pytest.mark.parametrize("servers", [2, 3])
def test_a_site_that_trickles_to_every_server_stalls_nobody(monkeypatch, servers: int) -> None:
    async def trickle(network: FakeNetwork, server: str) -> None:
        own = HospitalHashes(JOB, SLOW, Overflows()).begin(b"", 0)
        await asyncio.sleep(FROM_S)
        while True:
            with contextlib.suppress(LinkError):
                async with network.dial(server) as channel:
                    await channel.send(Recompute(0, 32, True))
                    await channel.receive(Grant)
                    await channel.send(Activations(), own.activations)
                    await channel.receive(Grant)
            await asyncio.sleep(0.05)

    with slowed(monkeypatch, servers, {SLOW: UNTIL_S}) as alliance:
        alliance.world.require = lambda *_: None  # the oracle is for honest hospitals
        names, hostile = [each.name for each in alliance.servers], alliance.spawn(SLOW)
        for server in names * 2:
            hostile.create_task(trickle(FakeNetwork(alliance.wires, hostile, names), server))
        assert longest_gap_s(train(alliance, alliance.hospitals[:-1])) < 2


def test_a_thin_link_neither_stalls_the_others_nor_starves(monkeypatch) -> None:
    with slowed(monkeypatch, 2, {SLOW: 4.0}) as alliance:
        saved_s = train(alliance, alliance.hospitals)
    assert longest_gap_s(saved_s) < 2
    assert len(saved_s[SLOW]) >= 5  # of the 7 that its link could carry


def test_as_many_slow_sites_as_servers_neither_stall_the_others_nor_starve(monkeypatch) -> None:
    with slowed(monkeypatch, 2, {QUICK[-1]: 4.0, SLOW: 4.0}) as alliance:
        saved_s = train(alliance, alliance.hospitals)
    assert longest_gap_s(saved_s, QUICK[:-1]) < 2
    assert min(len(saved_s[QUICK[-1]]), len(saved_s[SLOW])) >= 2  # of the 7 that one server can run
