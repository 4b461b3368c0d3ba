"""Large gradients do not pile up on the disks behind a round that is stalled."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol import disk_needs
from splitledger.trunk.aggregation.sums import Sums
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

    async def stalled(sums: Sums, steps):
        while is_stalled:
            await asyncio.sleep(0.1)
        return await total(sums, steps)

    monkeypatch.setattr(disk_needs, "_WAITING_BYTES", 1 if is_large else 1 << 30)
    with mock.patch.object(Sums, "total", stalled), serving(JOB) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        run_for(alliance, 4)
        waiting = len(alliance.oracle.replay.steps)
        assert 11 <= waiting <= 11 + JOB.open_steps if is_large else waiting > 100
        is_stalled.clear()
        assert saves_within(alliance, 5)


def test_the_room_that_is_asked_for_follows_that_bound() -> None:
    job, size = Job(studies=(3_200_000,), trunk_servers=3), 340_000_000
    assert disk_needs.most_stored_gradients(job, size) == 71 < job.staleness_steps
    whole, without = (disk_needs.DiskNeeds(job, steps, size, 0, 0) for steps in (240, 0))
    blobs = (whole.taken_bytes(1, False) - without.taken_bytes(1, False)) // size
    assert blobs == 240 // job.round_steps + 71 + job.open_steps
