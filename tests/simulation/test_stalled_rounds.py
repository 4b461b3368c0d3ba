"""Large gradients do not pile up on the disks behind a round that is stalled."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol import disk_needs
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.passes import groups
from tests.simulation.run import GROUPED, simulate
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.test_snapshot_losses import serving

JOB = Job(
    studies=(320_000, 320_000),
    trunk_servers=3,
    lease_s=10.0,
    training=Training(round_steps=4, staleness_steps=100),
)


@pytest.mark.parametrize("is_large", [True, False])
def test_steps_are_held_back_by_the_size_of_what_waits(monkeypatch, is_large: bool) -> None:
    total, is_stalled = Sums.total, [True]

    async def stalled(sums: Sums, steps, side):
        while is_stalled:
            await asyncio.sleep(0.1)
        return await total(sums, steps, side)

    monkeypatch.setattr(disk_needs, "_WAITING_BYTES", 1 if is_large else 1 << 30)
    with mock.patch.object(Sums, "total", stalled), serving(JOB) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        run_for(alliance, 4)
        waiting = len(alliance.oracle.replay.steps)
        assert 5 <= waiting <= 5 + JOB.open_steps if is_large else waiting > 100
        is_stalled.clear()
        assert saves_within(alliance, 5)


def test_the_room_that_is_asked_for_follows_that_bound() -> None:
    job, size = Job(studies=(3_200_000,), trunk_servers=3), 340_000_000
    assert disk_needs.most_stored_gradients(job, size) == 30 < job.staleness_steps
    whole, without = (disk_needs.DiskNeeds(job, steps, size, 0, 0) for steps in (240, 0))
    blobs = (whole.taken_bytes(1, False) - without.taken_bytes(1, False)) // size
    assert blobs == 240 // job.round_steps + 30 + job.trunk_servers


def test_three_servers_with_a_vit_need_less_than_70_gib_together() -> None:
    job, size = Job(studies=(3_200_000,), trunk_servers=3), 340_300_000
    needs = disk_needs.DiskNeeds(job, 4800, size, 3 * size, 0)
    assert "75.7 GiB" in needs.history_in_words() and "to 13306 or" in needs.history_in_words()
    fitted = needs.fitted
    assert not fitted.history_in_words()
    assert fitted.needed_bytes(1, True) + 2 * fitted.taken_bytes(1, True) < 66 << 30


@pytest.mark.parametrize("most_rounds", [32, 33, 47, 48, 500])
def test_a_huge_trunks_history_keeps_to_its_limit_if_mirrors_lag_a_little(most_rounds: int) -> None:
    assert 8 <= disk_needs.unpruned_rounds(most_rounds, 1 << 30) <= most_rounds - 16 - 8


def test_seeds_keep_the_promises_if_few_gradients_may_wait_or_be_stored_at_once(
    monkeypatch,
) -> None:
    monkeypatch.setattr(disk_needs, "_WAITING_BYTES", 1)
    monkeypatch.setattr(groups, "_STORING_BYTES", 1)
    results = map(simulate, [*range(1000, 1008), *range(GROUPED + 1000, GROUPED + 1012)])
    assert {result.seed: result.failure for result in results if result.failure} == {}
