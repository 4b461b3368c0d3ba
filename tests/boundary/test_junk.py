"""How much one hospital can write to the log, in the simulator's exact time."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable

import pytest

from splitledger.config.job import Job
from splitledger.protocol.entries import Evaluation, Join, Retire, Tagged
from splitledger.protocol.messages import Done, Follow, Propose
from splitledger.protocol.ports import LinkError
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import Step, StepId
from splitledger.trunk.log.reader import LogReader
from tests.signing import secret_of, signing_by_hashes, voucher_of
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork
from tests.simulation.oracle import RUN
from tests.simulation.shape import Shape
from tests.simulation.world import Process, World

JOB = Job(studies=(320, 320), trunk_servers=1)
HOSTILE, FOR_S = JOB.hospitals[-1], 20.0
SIGNER = Signer(secret_of(HOSTILE), RUN)
LEFT_OPEN = (Step(StepId(HOSTILE, 2**20, 2**20), 2**20),) * 64


def join(number: int) -> Propose:
    entry = Join(HOSTILE, number + 1, bytes(16), LEFT_OPEN, voucher_of(HOSTILE, RUN))
    return Propose(SIGNER.signed(entry))


def junk(number: int) -> Propose:
    return Propose(SIGNER.signed(Evaluation(HOSTILE, number, (None,) * 100)))


def far_ahead(number: int) -> Follow:
    return Follow(0, 2**30, bytes(16))


def written(monkeypatch, request: Callable[[int], Tagged], is_retired: bool = False) -> list:
    """All that the server hands to the ledger. An empty entry is None."""
    entries, append = [], LogReader.append
    monkeypatch.setattr(LogReader, "append", lambda r, e: entries.append(e) or append(r, e))
    world = World(seed=0)
    world.require = lambda *_: None  # the oracle is for honest hospitals
    alliance = Alliance(world, Shape(JOB, 2, 0.002, 0.002, 0.01, 0, 0, None, {}))
    alliance.servers[0].start()

    async def ask(process: Process, opening: Tagged) -> None:
        with contextlib.suppress(LinkError):
            async with FakeNetwork(alliance.wires, process, JOB.servers).dial("trunk-0") as channel:
                await channel.send(opening)
                await channel.receive(Done)

    async def flood() -> None:
        await asyncio.sleep(1)
        entries.clear()
        for number in itertools.count():
            await ask(hostile, request(number))

    with signing_by_hashes():
        world.run(lambda: world.now_s > 2)
        if is_retired:
            operator = alliance.spawn("operator")
            operator.create_task(ask(operator, Propose(Retire(HOSTILE))))
        flooding = (hostile := alliance.spawn(HOSTILE)).create_task(flood())
        world.run(lambda: world.now_s > 3 + FOR_S)
    has_lasted = world.now_s > 3 + FOR_S and not flooding.done()
    alliance.end()
    assert has_lasted, world.failure
    return entries


def test_an_entry_that_cannot_count_is_not_written(monkeypatch) -> None:
    assert not any(written(monkeypatch, junk))


def test_long_entries_that_count_are_charged_by_their_length(monkeypatch) -> None:
    assert 5 < sum(map(bool, written(monkeypatch, join))) < 15  # of 152, if they were short


@pytest.mark.parametrize("asking", [join, junk, far_ahead])
def test_a_retired_hospital_causes_no_entry(monkeypatch, asking) -> None:
    entries = written(monkeypatch, asking, is_retired=True)
    assert not any(entries) and len(entries) < 2 * FOR_S  # as many as a quiet log has
