"""Seeds in which passes lose their graphs while the faults strike, as they seldom do in others."""

import asyncio
import random

from splitledger.trunk.passes.serving import Passes
from tests.simulation.machines import FakeWorkers
from tests.simulation.run import simulate, stalled_in
from tests.simulation.test_crowding import make_rooms_large


def test_seeds_with_late_heads_and_large_rooms_keep_the_promises(monkeypatch) -> None:
    keep_the_promises_with_late_heads(monkeypatch)


def test_a_pass_that_differs_the_second_time_is_not_saved(monkeypatch) -> None:
    forward, begun = Passes._forward, list[object]()

    async def on_spoilt_activations(passes: Passes, granted, served, activations):
        made = await forward(passes, granted, served, activations)
        if any(each is granted for each in begun):
            made.features, made._so_far = made.features[::-1], made._so_far[::-1]
        begun.append(granted)
        return made

    monkeypatch.setattr(Passes, "_forward", on_spoilt_activations)
    keep_the_promises_with_late_heads(monkeypatch)


def keep_the_promises_with_late_heads(monkeypatch) -> None:
    run, delays_s, repeats = FakeWorkers.run, list[float](), list[str]()

    async def computing(workers: FakeWorkers, function, *args):
        if function.__name__ == "turn" and delays_s:
            await asyncio.sleep(delays_s.pop())
        return await run(workers, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", computing)
    monkeypatch.setattr(Passes, "_note_repeat", lambda _, hospital: repeats.append(hospital))
    make_rooms_large(monkeypatch)
    for seed in range(40):
        if not stalled_in(seed):  # those seeds limit the gaps, which late heads lengthen
            delays_s[:] = random.Random(seed).choices([0, 0, 0.25, 0.4, 1.2], k=40)
            assert simulate(seed).failure is None, seed
    assert repeats
