"""When a hospital files its part of a snapshot, in the simulator's exact time."""

import asyncio

from splitledger.hospital.store import Store
from splitledger.protocol.entries import Mark, encode
from tests.simulation.test_callers import training_at_length
from tests.simulation.test_recoveries import run_for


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
