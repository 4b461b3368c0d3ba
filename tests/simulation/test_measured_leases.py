"""Without `lease_s`, every step gets a lease that fits, and a long one does not bind the others."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import LONGEST_LEASE_S, USUAL_LEASE_S
from splitledger.protocol.lease import LeaseGauge
from splitledger.protocol.messages import Ask
from splitledger.trunk.replicas.placement import Replicas
from tests.simulation import shape
from tests.simulation.machines import FakeWorkers
from tests.simulation.model import TrunkHashes
from tests.simulation.network import End
from tests.simulation.run import simulate
from tests.simulation.test_slow_passes import finishes, outcomes, running, upload_s  # noqa: F401

JOB = Job(studies=(640,), trunk_servers=1)


def slow_down(monkeypatch, what: str, by_s: float) -> None:
    """Each pass, or each step's replicas."""
    run, keep = FakeWorkers.run, Replicas.keep_gradient

    async def compute(self, function, *args):
        await asyncio.sleep(by_s if function.__name__ == "finish" else 0)
        return await run(self, function, *args)

    async def replicate(self, *args):
        await asyncio.sleep(by_s)
        return await keep(self, *args)

    if what == "trunk":
        monkeypatch.setattr(FakeWorkers, "run", compute)
    else:
        monkeypatch.setattr(Replicas, "keep_gradient", replicate)


@pytest.mark.parametrize("what", ["link", "trunk", "replicas"])
def test_no_step_is_refused_whatever_is_slow(what, upload_s, monkeypatch) -> None:  # noqa: F811
    """16 MiB there and back take 45 s at 6 Mbit/s."""
    if what == "link":
        upload_s[Ask] = 45
    else:
        slow_down(monkeypatch, what, by_s=45)
    with running(JOB) as alliance:
        assert finishes(alliance, within_s=1200)
        assert outcomes(alliance) == {"saved": 20}


def test_leases_grow_when_the_servers_become_slow(monkeypatch) -> None:
    with running(replace(JOB, studies=(1280,))) as alliance:
        alliance.world.run(lambda: len(alliance.oracle.replay.steps) >= 20)
        slow_down(monkeypatch, "replicas", by_s=30)
        assert finishes(alliance, within_s=400)
        assert 0 < outcomes(alliance)["refused"] <= 2 * JOB.in_flight


def test_leases_shrink_so_that_a_hung_server_costs_only_the_usual_one(monkeypatch) -> None:
    with running(replace(JOB, studies=(32_000,))) as alliance:
        world = alliance.world
        world.run(lambda: len(alliance.oracle.replay.steps) >= 20)
        slow_down(monkeypatch, "replicas", by_s=1000)
        hung_s = world.now_s
        world.run(lambda: outcomes(alliance)["refused"] or world.now_s > 100)
        on_its_clock_s = (world.now_s - hung_s) * alliance.servers[0].process.clock_rate
        assert USUAL_LEASE_S - 1 < on_its_clock_s < USUAL_LEASE_S + 1


@pytest.mark.parametrize(("passes", "hostile"), [(1, 1), (4, 2)])
def test_the_longest_lease_holds_no_memory_against_another_site(passes, hostile, monkeypatch):
    """The hostile sites could take all the memory, and never finish an upload."""
    receive, measured = End.receive_payload, LeaseGauge.lease_s.fget
    job = replace(JOB, studies=(64_000,) * (1 + hostile))

    async def dripping(end: End, size: int | None = None, into=None) -> memoryview:
        if isinstance(end.opening, Ask) and end.peer in job.hospitals[1:]:
            await asyncio.sleep(LONGEST_LEASE_S)
        return await receive(end, size, into)

    def asked(gauge: LeaseGauge) -> float:
        return measured(gauge) if asyncio.get_running_loop() is honest.process else LONGEST_LEASE_S

    monkeypatch.setattr(
        TrunkHashes, "held_bytes", lambda *_: (job.trunk_memory_mib << 20) // passes
    )
    with running(job) as alliance:
        world, honest = alliance.world, alliance.hospitals[0]
        world.run(lambda: len(alliance.oracle.replay.steps) >= 60)
        monkeypatch.setattr(LeaseGauge, "lease_s", property(asked))
        monkeypatch.setattr(End, "receive_payload", dripping)
        world.run(lambda: world.now_s > 60)
        saved_s = [*alliance.oracle.histories[honest.name].saved_s]
        if alliance.oracle.replay.sites[honest.name].untrained:  # or it has nothing to wait for
            saved_s.append(world.now_s)
        assert not world.failure
        # A lease runs on the server's clock, and the seed decides whether that is fast or slow.
        clock_rate = alliance.servers[0].process.clock_rate
    assert clock_rate * max(b - a for a, b in itertools.pairwise(saved_s)) < USUAL_LEASE_S + 2


@pytest.mark.parametrize("seed", range(1, 6))
def test_the_promises_hold_through_faults(seed, monkeypatch) -> None:
    drawn = shape._job
    monkeypatch.setattr(shape, "_job", lambda *given: replace(drawn(*given), lease_s=None))
    assert simulate(seed).failure is None
