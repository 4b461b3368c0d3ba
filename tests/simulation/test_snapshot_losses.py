"""A hospital's parts and scores of snapshots, in orders of events that few seeds bring."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Any

import pytest

from splitledger.config.job import Disks, Job
from splitledger.config.training import Training
from splitledger.hospital.node import Hospital
from splitledger.protocol.entries import Admit, Join, Mark, Score, encode
from tests.signing import signing_by_hashes
from tests.simulation.disk import FakeRecords, Harm
from tests.simulation.machines import Alliance
from tests.simulation.shape import Shape
from tests.simulation.test_recoveries import run_for
from tests.simulation.world import World

_QUICKLY = {"hospital.mirror.MIRROR_EVERY_S": 0.3, "trunk.aggregation.pruning.LOOK_S": 0.05}


@contextlib.contextmanager
def serving(job: Job, mirrors: tuple[str, ...] = ()) -> Iterator[Alliance]:
    shape = Shape(job, 4, 0.002, 0.002, 0.01, 0, 0, "hospital", _QUICKLY, mirrors=mirrors)
    alliance = Alliance(World(seed=0), shape)
    for machine in alliance.servers:
        machine.start()
    try:
        with shape.constants_set(), signing_by_hashes():
            yield alliance
    finally:
        alliance.end()


def test_a_part_whose_checkpoint_is_damaged_before_it_is_mirrored_outlives_the_state_disk() -> None:
    disks, training = Disks(history_mib=1), Training(round_steps=1)
    job = Job(studies=(3_200_000,), trunk_servers=3, disks=disks, training=training)
    with serving(job, mirrors=("hospital-0",)) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        hospital.start()
        run_for(alliance, 1)
        hospital.mirror.failing += 1
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 1)
        hospital.go_down(power=False)
        records = hospital.disk.records
        records.replace(records.durable | {("snapshots", 0): Harm.GARBLED})
        hospital.mirror.failing -= 1
        hospital.come_up()
        run_for(alliance, 6)
        assert replay.pruned > replay.markers[0].version + 16
        hospital.go_down(power=False)
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
        hospital.come_up()
        run_for(alliance, 3)
        assert hospital.disk.parts.visible.get(0) == replay.markers[0].states[hospital.name]


def test_a_hospital_that_comes_late_shares_its_score_only_once_it_has_joined(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The log ignores all that it signs before. So no epoch may end without it."""
    join, landed = Hospital._join, list[type]()

    async def slowly(self: Hospital, last: int) -> None:
        await asyncio.sleep(1)
        await join(self, last)

    job = Job(studies=(320,), epochs=30, trunk_servers=3, training=Training(keep_best=True))
    with serving(job) as alliance:
        [early], replay = alliance.hospitals, alliance.oracle.replay
        read = replay.read

        def note(entry: object) -> None:
            if isinstance(entry, Join | Score) and entry.hospital == "hospital-1":
                landed.append(type(entry))
            read(entry)

        monkeypatch.setattr(replay, "read", note)
        early.start()
        run_for(alliance, 0.3)
        alliance.log.land(encode(Admit("hospital-1", 32)))
        run_for(alliance, 3)
        monkeypatch.setattr(Hospital, "_join", slowly)
        alliance.welcome("hospital-1")
        run_for(alliance, 4)
    assert landed[0] is Join and Score in landed


def test_a_hospital_with_a_slow_new_disk_goes_on_from_its_mirror(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It hears that the history is pruned while the mirror's checkpoint is still being synced."""
    write = FakeRecords.write

    async def slowly(self: FakeRecords, *args: Any, **more: Any) -> None:
        await write(self, *args, **more)
        await asyncio.sleep(2 if asyncio.get_running_loop() is hospital.process else 0)

    disks, training = Disks(history_mib=1), Training(round_steps=1)
    job = Job(studies=(3_200_000,), trunk_servers=3, disks=disks, training=training)
    with serving(job, mirrors=("hospital-0",)) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        hospital.start()
        run_for(alliance, 4)
        assert replay.pruned
        hospital.go_down(power=False)
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
        monkeypatch.setattr(FakeRecords, "write", slowly)
        hospital.come_up()
        run_for(alliance, 10)
        assert replay.sites[hospital.name].cursor[0] == 2
