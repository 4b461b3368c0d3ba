"""What the timetable is for, in the simulator's exact time. Without it these figures are missed."""

import asyncio
import contextlib
import functools
import itertools
import statistics
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import USUAL_BATCH_SIZE, Job
from splitledger.config.training import Training
from splitledger.hospital.boundary import Exchange
from splitledger.protocol import points
from splitledger.protocol.timetable import Timetable
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.run import STALL_COST_S
from tests.simulation.shape import Shape
from tests.simulation.world import World

SIZES = (1, 1, 2, 2, 3, 4, 6, 9)  # as uneven as the main job's
FROM_S, FOR_S = 5.0, 30.0


@pytest.fixture(params=[True, False], ids=["scheduled", "every-request-granted-at-once"])
def is_scheduled(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    if not request.param:
        monkeypatch.setattr(Timetable, "_due", lambda timetable, *_: [*timetable.waiting])
    return request.param


@contextlib.contextmanager
def training(job: Job, credits: int = 8) -> Iterator[Alliance]:
    shape = Shape(job, credits, 0.01, 0.002, 0.02, 0, 0, "hospital", {})
    alliance = Alliance(World(seed=0), shape)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            yield alliance
        assert not alliance.world.failure
    finally:
        alliance.end()


def uneven(steps: int) -> Job:
    return Job(
        studies=tuple(USUAL_BATCH_SIZE * steps * size for size in SIZES),
        lease_s=10,
        trunk_servers=4,
    )


def test_sites_of_uneven_sizes_finish_together(is_scheduled: bool) -> None:
    with training(job := uneven(steps=25)) as alliance:
        steps = alliance.oracle.replay.steps
        alliance.world.run(lambda: len(steps) == job.total_steps)
        last = {step.save.step.id.hospital: index for index, step in enumerate(steps)}
    first_done = min(last.values()) / job.total_steps
    print(f"the first site finishes {first_done:.0%} of the way through the job")
    assert (first_done > 0.8) == is_scheduled


def test_they_finish_together_too_when_a_step_takes_seconds(monkeypatch) -> None:
    """With spacings of at most 2 s, the first finished a third of the way through the job."""
    run = FakeWorkers.run

    async def slow_backward(self: FakeWorkers, function, *args):
        await asyncio.sleep(4 if function.__name__ == "finish" else 0)
        return await run(self, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", slow_backward)
    with training(job := replace(uneven(steps=15), lease_s=None)) as alliance:
        steps = alliance.oracle.replay.steps
        alliance.world.run(lambda: len(steps) == job.total_steps)
        last = {step.save.step.id.hospital: index for index, step in enumerate(steps)}
    assert min(last.values()) / job.total_steps > 0.8


def test_staleness_stays_within_what_the_job_bears(is_scheduled: bool) -> None:
    bearing = Training(round_steps=4, staleness_steps=32)
    job = Job(studies=(32_000,) * 30, lease_s=10, trunk_servers=4, training=bearing)
    with training(job, credits=32) as alliance:
        steps = alliance.oracle.replay.steps
        alliance.world.run(lambda: len(steps) >= 1000)
        stalenesses = [index - step.save.version_steps for index, step in enumerate(steps)]
    print(f"the median staleness is {statistics.median(stalenesses)}")
    assert (statistics.median(stalenesses) <= job.staleness_steps) == is_scheduled


@functools.cache
def saved_meanwhile(trouble: str | None = None, site: int = 0) -> list[int]:
    """By each site."""
    with training(uneven(steps=1000)) as alliance:
        world, machine = alliance.world, alliance.hospitals[site]
        world.run(lambda: world.now_s > FROM_S)
        if trouble == "paused":
            machine.process.pause()
        elif trouble == "thin-link":
            alliance.wires.slowness[machine.host] = 1000 / 30  # Mbit/s
        alliance.wires.refresh()
        world.run(lambda: world.now_s > FROM_S + FOR_S)
        histories = alliance.oracle.histories.values()
        return [sum(at_s > FROM_S for at_s in history.saved_s) for history in histories]


@pytest.mark.parametrize("trouble", ["paused", "thin-link"])
@pytest.mark.parametrize("site", [4, 7], ids=["middling", "largest"])
def test_a_site_in_trouble_does_not_slow_the_others(trouble: str, site: int) -> None:
    calm, troubled = saved_meanwhile(), saved_meanwhile(trouble, site)
    speed = (sum(troubled) - troubled[site]) / (sum(calm) - calm[site])
    print(f"the others go {speed:.3f} times as fast: {troubled} against {calm}")
    assert troubled[site] < 0.7 * calm[site]
    assert speed > 0.97
    assert speed < 1.03 or SIZES[site] == max(SIZES)  # which no longer sets the others' pace


def test_a_hospital_whose_processors_hang_does_not_keep_the_memory_for_a_lease() -> None:
    """Its connection lives, so it is not silent. The server has memory for one pass."""
    job = Job(studies=(32_000,) * 2, in_flight=1, lease_s=10, trunk_servers=1, trunk_memory_mib=1)
    with training(job) as alliance, contextlib.ExitStack() as stack:
        world, (hung, healthy) = alliance.world, alliance.hospitals

        def hang(point: points.Point) -> None:
            if point == "hospital.granted" and asyncio.get_running_loop() is hung.process:
                hung.slowness = 10_000

        world.run(lambda: world.now_s > FROM_S)
        points.observers.append(hang)
        stack.callback(points.observers.remove, hang)
        world.run(lambda: world.now_s > FROM_S + 1.5 * job.lease_s)
        saved_s = [*alliance.oracle.histories[healthy.name].saved_s, world.now_s]
    assert hung.slowness > 1
    assert max(b - a for a, b in itertools.pairwise(saved_s)) <= STALL_COST_S["hospital"]


def test_a_hospital_that_hangs_in_every_step_never_stalls_another_twice_running() -> None:
    """The server has memory for one pass and one credit, so the others seldom queue there."""
    job = Job(studies=(32_000,) * 3, lease_s=10, trunk_servers=1, trunk_memory_mib=1)
    with training(job, credits=1) as alliance, pytest.MonkeyPatch.context() as patch:
        world, (hung, *healthy), turn_back = alliance.world, alliance.hospitals, Exchange.turn_back

        async def late(self: Exchange, *args) -> memoryview:
            await asyncio.sleep(5 if asyncio.get_running_loop() is hung.process else 0)
            return await turn_back(self, *args)

        world.run(lambda: world.now_s > FROM_S)
        patch.setattr(Exchange, "turn_back", late)
        world.run(lambda: world.now_s > FROM_S + FOR_S)
        for machine in healthy:
            saved_s = [*alliance.oracle.histories[machine.name].saved_s, world.now_s]
            assert max(b - a for a, b in itertools.pairwise(saved_s)) <= STALL_COST_S["hospital"]
        assert "Raise `trunk_memory_mib` or `timing.reclaim_s`" in hung.says()


def test_a_hospital_that_lost_power_in_a_pass_does_not_wait_out_its_old_lease() -> None:
    """Its old self never hung up, and holds all of the site's share of the memory."""
    job = Job(studies=(32_000,) * 2, in_flight=1, lease_s=10, trunk_servers=1, trunk_memory_mib=1)
    with training(job) as alliance, contextlib.ExitStack() as stack:
        world, (machine, other) = alliance.world, alliance.hospitals
        granted = list[points.Point]()
        other.go_down(power=False)
        world.run(lambda: world.now_s > FROM_S)
        points.observers.append(granted.append)
        stack.callback(points.observers.remove, granted.append)
        world.run(lambda: "hospital.granted" in granted)
        machine.go_down(power=True)
        machine.come_up()
        saved, lost_s = len(alliance.oracle.replay.steps), world.now_s
        world.run(lambda: len(alliance.oracle.replay.steps) > saved)
        assert world.now_s - lost_s < job.lease_s / 4
