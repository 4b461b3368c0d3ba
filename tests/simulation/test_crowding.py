"""Neither a hung pass, a crowded ledger nor slow hospitals may keep steps from being saved."""

import asyncio
import dataclasses
import itertools
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.config.timing import FIRST_LEASE_S
from splitledger.protocol import budget
from splitledger.protocol.entries import GroupCommit, Seal
from splitledger.protocol.messages import Recompute
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk import server
from splitledger.trunk.coordination import commits
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.passes.serving import Passes
from splitledger.trunk.passes.shares import Shares
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.model import TrunkHashes
from tests.simulation.network import End
from tests.simulation.test_slow_passes import finishes, outcomes, running


def give_memory_for(passes: int, job: Job, monkeypatch: pytest.MonkeyPatch) -> None:
    budget_bytes = job.trunk_memory_mib << 20
    monkeypatch.setattr(TrunkHashes, "held_bytes", lambda *_: budget_bytes // passes)


def make_rooms_large(monkeypatch: pytest.MonkeyPatch) -> None:
    """Makes a room a third of a pass, as in the main job. Otherwise it is next to nothing."""
    for module in budget, server:
        monkeypatch.setattr(module, "room_bytes", lambda model, size: model.held_bytes(size) // 3)


def longest_gap_s(alliance: Alliance, hospital: str, from_s: float, until_s: float) -> float:
    alliance.world.run(lambda: alliance.world.now_s > until_s)
    saved_s = (at for at in alliance.oracle.histories[hospital].saved_s if at > from_s)
    return max(later - at for at, later in itertools.pairwise([from_s, *saved_s, until_s]))


def test_a_hung_pass_does_not_wait_for_a_long_lease(monkeypatch) -> None:
    """The first step after a hospital's start has a lease of minutes."""
    run, is_to_hang = FakeWorkers.run, []

    async def hanging_once(self: FakeWorkers, function, *args):
        if function.__name__ == "finish" and is_to_hang and is_to_hang.pop():
            await asyncio.Future()  # until it is given up, and its fork is ended
        return await run(self, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", hanging_once)
    with running(Job(studies=(640,), trunk_servers=1, in_flight=1)) as alliance:
        world, [hospital] = alliance.world, alliance.hospitals
        world.run(lambda: len(alliance.oracle.replay.steps) >= 4)
        hospital.go_down(power=False)
        up_s = world.now_s + 5
        world.run(lambda: world.now_s > up_s)
        is_to_hang.append(True)
        hospital.come_up()
        assert finishes(alliance, within_s=FIRST_LEASE_S / 10) and not is_to_hang
        assert 1 <= outcomes(alliance)["refused"] <= 2  # the restart may have fenced one too


def test_steps_are_saved_when_the_ledger_is_what_limits_their_rate(monkeypatch) -> None:
    propose, dead = LogReader.propose, []

    async def slowly(self: LogReader, entry, **named):
        if isinstance(entry, GroupCommit):
            steps = (
                each.step if isinstance(each, Seal) else each.step.id for each in entry.entries
            )
            dead.extend(filter(self._state.is_over, steps))
            await asyncio.sleep(0.05)
        return await propose(self, entry, **named)

    monkeypatch.setattr(LogReader, "propose", slowly)
    monkeypatch.setattr(commits, "MOST_ENTRIES", 2)
    with running(Job(studies=(320,) * 20, trunk_servers=2, lease_s=1.0)) as alliance:
        assert finishes(alliance, within_s=30) and not dead
        assert outcomes(alliance)["refused"] < outcomes(alliance)["saved"] / 10


@pytest.mark.parametrize(
    ("slow", "servers", "passes"), [(3, 2, 2), (1, 1, 1)], ids=["three-slow", "room-for-one"]
)
def test_slow_uploads_leave_room_for_a_quick_hospital(monkeypatch, slow, servers, passes) -> None:
    job = Job(studies=(320_000,) * (slow + 1), trunk_servers=servers, lease_s=30)
    quick, receive_payload = job.hospitals[0], End.receive_payload

    async def slowly(end: End, size: int | None = None, into=None) -> memoryview:
        if end.peer in job.hospitals[1:] and not end.payload_bytes_received:
            await asyncio.sleep(8)
        return await receive_payload(end, size, into)

    monkeypatch.setattr(End, "receive_payload", slowly)
    give_memory_for(passes, job, monkeypatch)
    with running(job) as alliance:
        assert longest_gap_s(alliance, quick, from_s=3, until_s=30) < 2


def test_hospitals_whose_heads_are_slow_still_finish(monkeypatch) -> None:
    job, run = Job(studies=(320,) * 6, trunk_servers=2, lease_s=20.0), FakeWorkers.run

    async def slow_in_the_head(self: FakeWorkers, function, *args):
        if function.__name__ == "turn":
            self = FakeWorkers(self._process, self._machine, compute_s=4.0)
        return await run(self, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", slow_in_the_head)
    give_memory_for(2, job, monkeypatch)
    with running(job) as alliance:
        assert finishes(alliance, within_s=300)


def test_a_rebuild_holds_no_weights_outside_the_budget() -> None:
    channel = mock.Mock(peer="hospital-0")
    versions, admission = mock.AsyncMock(), mock.MagicMock()
    admission.admit.return_value.__aenter__.side_effect = DeclinedError("no-room")
    log = mock.AsyncMock(state=mock.Mock(retired=(), batch_size=32))
    parts = {field.name: mock.Mock() for field in dataclasses.fields(Passes)}
    own = {"_versions": versions, "_admission": admission, "_log": log, "_shares": Shares(4)}
    passes = Passes(**parts | own | {"_statistics": mock.AsyncMock()})
    with pytest.raises(DeclinedError, match="no-room"):
        asyncio.run(passes.recompute(channel, Recompute(0, 32, True)))
    assert not versions.served_at.called
