"""Passes that are slow beside the lease either succeed, or end with a lease that would do."""

import asyncio
import collections
import contextlib
import re
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol.messages import Ask, Recompute
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.model import SETTLED_BATCHES, TrunkHashes
from tests.simulation.network import End
from tests.simulation.shape import Shape
from tests.simulation.world import World

JOB = Job(studies=(320,), trunk_servers=1, lease_s=2.0)
Uploads = dict[type, float]


@pytest.fixture
def upload_s(monkeypatch: pytest.MonkeyPatch) -> Uploads:
    """How long activations are on a link alone, by what opened the pass. Uploads share a link."""
    alone_s: Uploads = collections.defaultdict(float)
    at_once, receive_payload = collections.Counter[str](), End.receive_payload

    async def slowly(end: End, size: int | None = None, into=None) -> memoryview:
        left_s = 0 if end.payload_bytes_received else alone_s[type(end.opening)]
        at_once[end.peer] += 1
        try:
            while left_s > 0:
                await asyncio.sleep(0.1)
                left_s -= 0.1 / at_once[end.peer]
        finally:
            at_once[end.peer] -= 1
        return await receive_payload(end, size, into)

    monkeypatch.setattr(End, "receive_payload", slowly)
    return alone_s


@pytest.fixture
def _memory_for_one_pass(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(TrunkHashes, "held_bytes", lambda *_: JOB.trunk_memory_mib << 20)


@contextlib.contextmanager
def running(job: Job, settles: bool = True) -> Iterator[Alliance]:
    shape = Shape(job, 8, 0.002, 0.002, 0.002, 0, 0, None, {}, settles=settles)
    alliance = Alliance(World(seed=0), shape)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        yield alliance
    finally:
        alliance.end()


def finishes(alliance: Alliance, within_s: float) -> bool:
    def is_over() -> bool:
        return all(each.has_finished for each in alliance.hospitals)

    world = alliance.world
    until_s = world.now_s + within_s
    world.run(lambda: is_over() or world.now_s > until_s)
    return is_over() and not world.failure


def outcomes(alliance: Alliance) -> collections.Counter[str]:
    return collections.Counter(each.word for each in alliance.oracle.replay.outcomes.values())


@pytest.mark.parametrize("takes_s", [5, 100], ids=["a-few-leases", "longer-than-any-conversation"])
def test_scoring_may_take_as_long_as_it_needs(upload_s: Uploads, takes_s: float) -> None:
    upload_s[Recompute] = takes_s
    with running(JOB, settles=False) as alliance:  # so the one pass that scores is the only one
        assert finishes(alliance, within_s=10 * takes_s)


@pytest.mark.parametrize("takes_s", [5, 100], ids=["a-few-leases", "longer-than-any-conversation"])
def test_settling_on_a_thin_link_adds_only_its_own_uploads(upload_s: Uploads, takes_s: float):
    upload_s[Recompute] = takes_s
    with running(JOB) as alliance:
        assert finishes(alliance, within_s=(10 + SETTLED_BATCHES) * takes_s)


def test_a_lost_disk_is_rebuilt_over_a_link_that_fits_one_step_in_a_lease(upload_s: Uploads):
    upload_s[Ask] = upload_s[Recompute] = 0.6 * JOB.lease_s
    with running(JOB) as alliance:
        [hospital] = alliance.hospitals
        alliance.world.run(
            lambda: len(alliance.oracle.replay.steps) >= 8 or alliance.world.now_s > 200
        )
        hospital.go_down(power=False)
        for shelf in hospital.disk.shelves:
            shelf.replace({})
        hospital.come_up()
        assert finishes(alliance, within_s=200)
        assert alliance.world.seen["gradient recomputed"] >= 8


@pytest.mark.usefixtures("_memory_for_one_pass")
def test_two_slow_sites_do_not_cut_each_other_short_for_ever(upload_s: Uploads) -> None:
    upload_s[Recompute] = 10 * JOB.lease_s
    with running(replace(JOB, studies=(64, 64))) as alliance:
        assert finishes(alliance, within_s=400)


@pytest.mark.usefixtures("_memory_for_one_pass")
def test_slow_scoring_keeps_a_step_waiting_for_two_seconds_at_most(upload_s: Uploads) -> None:
    """The small site ends an epoch, and so is scored, while the large one has far to go."""
    upload_s[Recompute] = 1000
    with running(replace(JOB, studies=(32, 320_000), epochs=2, lease_s=5.0)) as alliance:
        world, steps = alliance.world, alliance.oracle.replay.steps
        for _ in range(30):
            before, until_s = len(steps), world.now_s + 2
            world.run(lambda: world.now_s > until_s)  # noqa: B023
            assert len(steps) > before and not world.failure


def test_steps_that_overrun_only_side_by_side_are_run_one_at_a_time(upload_s: Uploads) -> None:
    upload_s[Ask] = 0.6 * JOB.lease_s
    with running(JOB) as alliance:
        assert finishes(alliance, within_s=60)
        assert outcomes(alliance)["refused"] <= 2 * JOB.in_flight


def test_a_hospital_that_can_save_no_step_stops_with_a_lease_that_works(upload_s: Uploads) -> None:
    upload_s[Ask] = upload_s[Recompute] = 3 * JOB.lease_s
    with running(JOB) as alliance:
        assert not finishes(alliance, within_s=120)
        [lease_s] = {*re.findall(r"in every job file to (\d+)", str(alliance.world.failure))}
    with running(replace(JOB, lease_s=float(lease_s))) as alliance:
        assert finishes(alliance, within_s=200)


def test_a_hospital_that_has_trained_outlasts_ten_minutes_of_a_slow_link(upload_s: Uploads) -> None:
    with running(replace(JOB, studies=(3200,))) as alliance:
        alliance.world.run(
            lambda: len(alliance.oracle.replay.steps) >= 8 or alliance.world.now_s > 200
        )
        upload_s[Ask] = upload_s[Recompute] = 3 * JOB.lease_s
        assert not finishes(alliance, within_s=600) and not alliance.world.failure
        upload_s.clear()
        assert finishes(alliance, within_s=60)


@pytest.mark.usefixtures("_memory_for_one_pass")
def test_sites_whose_heads_are_slow_finish_with_no_change_of_settings(monkeypatch) -> None:
    """Each once lost its memory to the other whenever it computed its head."""
    job, run = replace(JOB, studies=(320, 320), in_flight=1, lease_s=20.0), FakeWorkers.run

    async def slow_in_the_head(self: FakeWorkers, function, *args):
        if function.__name__ == "turn":
            self = FakeWorkers(self._process, self._machine, compute_s=4.0)
        return await run(self, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", slow_in_the_head)
    with running(job) as alliance:
        assert finishes(alliance, within_s=300)


@pytest.mark.parametrize(("pass_leases", "for_s"), [(0.6, 120), (3, 30)], ids=["tight", "brief"])
def test_a_passing_fault_at_the_start_does_not_stop_a_hospital(
    upload_s: Uploads, pass_leases: float, for_s: float
) -> None:
    upload_s[Ask], upload_s[Recompute] = 3 * JOB.lease_s, pass_leases * JOB.lease_s
    with running(JOB) as alliance:
        assert not finishes(alliance, within_s=for_s) and not alliance.world.failure
        upload_s.clear()
        assert finishes(alliance, within_s=60)


def test_training_does_not_outrun_the_scores_that_are_to_stop_it(upload_s: Uploads) -> None:
    upload_s[Recompute] = 0.5
    job = replace(JOB, studies=(64,), epochs=100, training=Training(patience=2))
    with running(job) as alliance:
        assert finishes(alliance, within_s=1000)
        assert outcomes(alliance)["saved"] < job.total_steps / 2
