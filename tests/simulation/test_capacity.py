"""Steps go where the cores are. Simulated, so that a busy machine changes no figure."""

import asyncio
import collections

import pytest

from splitledger.config.job import Job
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.shape import Shape
from tests.simulation.world import World

PASS_S = 0.1  # forward and backward
WARM_UP_S, MEASURED_S = 8.0, 8.0


class Cores:
    def __init__(self, workers: FakeWorkers, count: int) -> None:
        self._workers, self._free = workers, asyncio.Semaphore(count)

    async def run(self, function, *args):
        async with self._free:
            return await self._workers.run(function, *args)


def use_of_cores(
    cores: list[int], credits: list[int], hospitals: int, seed: int = 0
) -> list[float]:
    """For each server, the share of the time in which its cores worked on steps."""
    job = Job(studies=(80_000,) * hospitals, lease_s=10, trunk_servers=len(cores))
    world = World(seed, False)
    alliance = Alliance(world, Shape(job, 0, 0.005, 0.002, 0.002, 0, 0, None, {}))
    for machine, count, own_credits in zip(alliance.servers, cores, credits, strict=True):
        machine.credits = own_credits
        machine.passes = lambda process, machine=machine, count=count: Cores(
            FakeWorkers(process, machine, PASS_S / 2), count
        )
    steps = alliance.oracle.replay.steps

    async def story() -> int:
        for machine in alliance.servers + alliance.hospitals:
            machine.start()
        await asyncio.sleep(WARM_UP_S)
        before = len(steps)
        await asyncio.sleep(MEASURED_S)
        return before

    told = alliance.spawn("operator").create_task(story())
    try:
        world.run(is_over=told.done)
        assert not world.failure
        served = collections.Counter(step.save.server for step in steps[told.result() :])
    finally:
        alliance.end()
    return [
        served[name] * PASS_S / MEASURED_S / n for name, n in zip(job.servers, cores, strict=True)
    ]


@pytest.mark.parametrize("is_told", [True, False], ids=["threads-as-cores", "threads-all-alike"])
def test_large_and_small_servers_are_all_kept_busy(is_told: bool) -> None:
    cores = [1, 4] * 6  # with equal shares of the steps, 0.4 of them would work
    used = use_of_cores(cores, [2 * count if is_told else 8 for count in cores], hospitals=40)
    assert sum(each * count for each, count in zip(used, cores, strict=True)) > 0.7 * sum(cores)


class StarvedCores:
    """Its threads share what little time the machine gives them."""

    def __init__(self, threads: int, pass_s: float) -> None:
        self._free, self._busy, self._half_s = asyncio.Semaphore(threads), 0, pass_s / 2

    async def run(self, function, *args):
        async with self._free:
            self._busy += 1
            try:
                left_s = self._half_s
                while left_s > 0:
                    await asyncio.sleep(0.1)
                    left_s -= 0.1 / self._busy
            finally:
                self._busy -= 1
        return function(*args)


def test_overloaded_servers_begin_no_more_steps_than_end_within_their_leases() -> None:
    """A server's eight credits would be 16 s of work, and a lease is 10 s."""
    job, pass_s, for_s = Job(studies=(80_000,) * 10, trunk_servers=4, lease_s=10), 2.0, 60.0
    alliance = Alliance(world := World(0), Shape(job, 8, 0.005, 0.002, 0.002, 0, 0, None, {}))
    for machine in alliance.servers:
        machine.passes = lambda _: StarvedCores(threads=4, pass_s=pass_s)
    try:
        for machine in alliance.servers + alliance.hospitals:
            machine.start()
        outcomes = alliance.oracle.replay.outcomes
        world.run(lambda: world.now_s > 3 * job.lease_s)  # in which they find out
        before = len(outcomes)
        world.run(lambda: world.now_s > 3 * job.lease_s + for_s)
    finally:
        alliance.end()
    words = collections.Counter(each.word for each in list(outcomes.values())[before:])
    assert not world.failure and words["refused"] < 0.1 * words["saved"]
    assert words["saved"] * pass_s > 0.5 * for_s * len(job.servers)
