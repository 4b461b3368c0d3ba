"""Seeds in which passes lose their graphs while the faults strike, as they seldom do in others."""

import asyncio
import random

from splitledger.trunk.passes.computing import Computing
from tests.simulation.machines import FakeWorkers
from tests.simulation.run import simulate, stalled_in
from tests.simulation.test_crowding import make_rooms_large


def test_seeds_with_late_heads_and_large_rooms_keep_the_promises(monkeypatch) -> None:
    run, delays_s, repeats = FakeWorkers.run, list[float](), list[str]()

    async def computing(workers: FakeWorkers, function, *args):
        if function.__name__ == "turn" and delays_s:
            await asyncio.sleep(delays_s.pop())
        return await run(workers, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", computing)
    monkeypatch.setattr(Computing, "_note_repeat", lambda _, hospital: repeats.append(hospital))
    make_rooms_large(monkeypatch)
    for seed in range(40):
        if not stalled_in(seed):  # those seeds limit the gaps, which late heads lengthen
            delays_s[:] = random.Random(seed).choices([0, 0, 0.25, 0.4, 1.2], k=40)
            assert simulate(seed).failure is None, seed
    assert repeats
