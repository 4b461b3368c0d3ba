"""When a hospital files its part of a snapshot, in the simulator's exact time."""

import asyncio

from splitledger.config.job import Job
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Mark, encode
from tests.simulation.disk import Harm
from tests.simulation.test_callers import training_at_length
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving


def test_a_hospitals_part_is_filed_only_once_it_could_restart_from_there(monkeypatch) -> None:
    """A snapshot whose parts are all filed may be pruned to."""
    checkpoint = Store.checkpoint

    async def slowly(self: Store, snapshot: int | None = None) -> None:
        await asyncio.sleep(0 if snapshot is None else 2)
        await checkpoint(self, snapshot)

    monkeypatch.setattr(Store, "checkpoint", slowly)
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 1.5)
        [marker] = alliance.oracle.replay.markers
        assert "hospital-1" not in marker.parts
        run_for(alliance, 2)
        assert "hospital-1" in marker.parts


def test_a_part_that_is_damaged_while_the_job_trains_is_mended_before_the_hospital_ends() -> None:
    with serving(Job(studies=(16_000,), trunk_servers=3)) as alliance:
        [hospital] = alliance.hospitals
        hospital.start()
        run_for(alliance, 1)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 0.5)
        parts = hospital.disk.parts
        sound = parts.visible[0]
        parts.replace(parts.durable | {0: Harm.GARBLED})
        assert len(parts.visible) == 1
        run_for(alliance, 30)
        assert len(parts.visible) == 2 and parts.visible[0] == sound
