"""When the servers retire a hospital by themselves, which is final, in simulated time."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest

from splitledger.config.job import Job
from splitledger.config.versions import FIRST, NEWEST
from splitledger.hospital.snapshots import OwnParts
from splitledger.protocol.entries import Mark, encode
from splitledger.protocol.messages import Departures
from splitledger.protocol.sightings import Roll, Sightings
from splitledger.system.concurrency import now_s
from splitledger.trunk.coordination.attendance import Attendance
from tests.simulation.machines import Alliance, Machine
from tests.simulation.members import Member
from tests.simulation.outsiders import Operator
from tests.simulation.shape import Shape
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.world import World

RETIRE_AFTER_S = 30.0


@contextlib.contextmanager
def running(
    *studies: int, absent: int | None = None, zones: str = "", **keys: object
) -> Iterator[Alliance]:
    keys = {"retire_after_s": RETIRE_AFTER_S} | keys
    job = Job(studies=studies, lease_s=10, trunk_servers=3, **keys)
    named = dict(zip(job.servers, zones, strict=False))
    shape = Shape(job, 4, 0.002, 0.002, 0.03, 0, 0, "hospital", {}, zones=named)
    alliance = Alliance(World(seed=0), shape)
    for machine in alliance.servers + alliance.hospitals:
        if absent is None or machine not in alliance.hospitals[absent:]:
            machine.start()
    try:
        alliance.world.run(lambda: bool(alliance.oracle.replay.steps))
        yield alliance
        assert not alliance.world.failure
    finally:
        alliance.end()


@contextlib.contextmanager
def cut(alliance: Alliance, some: list[Machine], others: list[Machine | Member]) -> Iterator[None]:
    links = [(one.host, other.host) for one in some for other in others]
    links += [(other, one) for one, other in links]
    alliance.wires.cuts.update(links)
    alliance.wires.refresh()
    yield
    alliance.wires.cuts.subtract(links)
    alliance.wires.refresh()


def coordinator_of(alliance: Alliance) -> Machine:
    name = alliance.oracle.replay.coordinator
    return next(server for server in alliance.servers if server.name == name)


@pytest.mark.parametrize("hospitals", [1, 2])
def test_nobody_is_retired_while_no_hospital_can_reach_the_servers(hospitals: int) -> None:
    with running(*[32_000] * hospitals) as alliance:
        with cut(alliance, alliance.hospitals, alliance.servers):
            run_for(alliance, 3 * RETIRE_AFTER_S)
            assert not alliance.oracle.replay.retired
            assert "`splitledger retire DIR hospital-0`" in coordinator_of(alliance).says()
        assert saves_within(alliance, 15)


@pytest.mark.parametrize("versions", [FIRST, NEWEST])
@pytest.mark.parametrize("is_trained_meanwhile", [False, True])
def test_nobody_is_retired_on_the_word_of_a_hospital_beside_the_servers(
    is_trained_meanwhile: bool, versions
) -> None:
    """Their uplink is down. That hospital may even store its final part."""
    studies = 3200 if is_trained_meanwhile else 3_200_000
    with running(studies, 32, 32, versions=versions) as alliance:
        (beside, *far), replay = alliance.hospitals, alliance.oracle.replay
        beside.slowness = 10
        alliance.world.run(lambda: not any(replay.sites[each.name].untrained for each in far))
        with cut(alliance, far, alliance.servers):
            run_for(alliance, 2.5 * RETIRE_AFTER_S)
            assert not replay.retired and beside.has_finished == is_trained_meanwhile
            assert "`splitledger retire DIR hospital-1`" in coordinator_of(alliance).says()


def test_absent_hospitals_are_retired_though_they_are_the_majority(monkeypatch) -> None:
    """Their programs were seen to end, so it is not the servers that are cut off."""
    with running(640, 3_200_000, 3_200_000) as alliance:
        for absent in alliance.hospitals[1:]:
            absent.is_gone = True
            absent.go_down(power=False)
        monkeypatch.setattr(Attendance, "roll", Roll(stopped=("hospital-1", "hospital-2")))
        run_for(alliance, 3)
        monkeypatch.setattr(Attendance, "roll", Roll())
        run_for(alliance, 2.5 * RETIRE_AFTER_S)
        assert len(alliance.oracle.replay.retired) == 2


@pytest.mark.parametrize("how", ["hung_up_s", "fell_silent_s", "never came"])
def test_a_majority_that_left_before_the_job_is_retired_unless_it_fell_silent(monkeypatch, how):
    left = {} if how == "never came" else {how: {"hospital-1": -50.0, "hospital-2": -50.0}}
    roll = property(lambda _: Roll(departures=Departures(-100, **left).shifted(now_s())))
    monkeypatch.setattr(Attendance, "roll", roll)
    with running(32, 32, 32, absent=1) as alliance:
        run_for(alliance, 1.5 * RETIRE_AFTER_S)
        assert len(alliance.oracle.replay.retired) == (0 if how == "fell_silent_s" else 2)


@pytest.mark.parametrize("zones", ["", "aab"])  # as a cloud's zones may share one gateway
def test_servers_that_restart_behind_a_cut_uplink_retire_nobody(monkeypatch, zones) -> None:
    with running(640, 3_200_000, 3_200_000, zones=zones) as alliance:
        run_for(alliance, 3)
        monkeypatch.setattr(Attendance, "roll", Roll(departures=Departures(0)))
        with cut(alliance, alliance.hospitals[1:], alliance.servers):
            run_for(alliance, 2 * RETIRE_AFTER_S)
            assert not alliance.oracle.replay.retired


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a cut.")
def test_a_majority_that_has_lost_power_is_retired() -> None:
    with running(640, 3_200_000, 3_200_000) as alliance:
        for absent in alliance.hospitals[1:]:
            absent.is_gone = True
            absent.go_down(power=True)
        run_for(alliance, 2.5 * RETIRE_AFTER_S)
        assert len(alliance.oracle.replay.retired) == 2


def test_a_hospital_whose_program_runs_is_not_retired_though_it_asks_for_nothing(monkeypatch):
    monkeypatch.setattr(Attendance, "roll", Roll(present=("hospital-1",)))
    with running(32, 32, absent=1) as alliance:
        run_for(alliance, 3 * RETIRE_AFTER_S)
        assert not alliance.oracle.replay.retired
        monkeypatch.setattr(Attendance, "roll", Roll())
        run_for(alliance, 1.5 * RETIRE_AFTER_S)
        assert list(alliance.oracle.replay.retired) == ["hospital-1"]


def test_a_hospital_that_only_a_dead_connection_keeps_on_the_roll_is_no_witness(monkeypatch):
    """The uplink has returned for a moment, in which only that hospital has connected."""
    monkeypatch.setattr(Attendance, "roll", Roll(present=("hospital-1",)))
    with running(640, 3_200_000, 3_200_000) as alliance:
        run_for(alliance, 3)
        with cut(alliance, alliance.hospitals[1:], alliance.servers):
            run_for(alliance, 2 * RETIRE_AFTER_S)
            assert not alliance.oracle.replay.retired


def test_a_finished_hospital_that_has_fallen_silent_too_is_no_witness(monkeypatch) -> None:
    monkeypatch.setattr(Attendance, "roll", Roll(present=("hospital-0", "hospital-1")))
    with running(640, 32) as alliance:
        finished, late = alliance.hospitals
        alliance.world.run(lambda: not alliance.oracle.replay.sites[late.name].untrained)
        with cut(alliance, [late], alliance.servers):
            alliance.world.run(lambda: finished.has_finished)
            monkeypatch.setattr(Attendance, "roll", Roll())
            run_for(alliance, 3 * RETIRE_AFTER_S)
            assert not alliance.oracle.replay.retired


def test_by_default_a_run_waits_for_an_absent_hospital_and_says_so() -> None:
    """The hospital may be down, or read its scans, or wait for room on a disk or for a server."""
    by_default = Job(studies=(32,)).retire_after_s
    assert by_default is None
    with running(640, 32, absent=1, retire_after_s=by_default) as alliance:
        run_for(alliance, 3 * RETIRE_AFTER_S)
        assert "`splitledger retire DIR hospital-1`" in coordinator_of(alliance).says()
        alliance.hospitals[1].start()
        run_for(alliance, 15)
        assert all(each.has_finished for each in alliance.hospitals)
        assert not alliance.oracle.replay.retired and not coordinator_of(alliance).says()


def test_nobody_is_retired_while_every_other_hospital_has_steps_left() -> None:
    with running(3_200_000, 32, absent=1) as alliance:
        alliance.hospitals[0].slowness = 100
        run_for(alliance, 2 * RETIRE_AFTER_S)
        assert not alliance.oracle.replay.retired


def test_a_hospital_that_waits_for_room_for_a_snapshot_is_not_absent(monkeypatch) -> None:
    write = OwnParts.write

    async def once_there_is_room(self: OwnParts, *given) -> None:
        await asyncio.sleep(1.5 * RETIRE_AFTER_S * (self._hospital == "hospital-1"))
        await write(self, *given)

    monkeypatch.setattr(OwnParts, "write", once_there_is_room)
    with running(32, 3_200_000) as alliance:
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 2 * RETIRE_AFTER_S)
        assert not alliance.oracle.replay.retired
        assert 0 in alliance.hospitals[1].disk.parts.visible


@pytest.mark.parametrize("calls", [False, True])
def test_nor_is_one_that_calls_with_a_release_of_another_wire(monkeypatch, calls: bool) -> None:
    monkeypatch.setattr(Sightings, "turned_away_since", lambda *_: ["hospital-1"] * calls)
    with running(32, 32, absent=1, versions=FIRST) as alliance:
        run_for(alliance, 2 * RETIRE_AFTER_S)
        assert bool(alliance.oracle.replay.retired) != calls


def test_by_default_a_run_waits_for_a_hospital_whose_egress_record_has_no_room(monkeypatch) -> None:
    with running(32, 3_200_000, retire_after_s=Job(studies=(32,)).retire_after_s) as alliance:
        disk = alliance.hospitals[1].disk
        monkeypatch.setattr(disk, "wait_out_errors", lambda _: asyncio.sleep(2 * RETIRE_AFTER_S))
        run_for(alliance, 2 * RETIRE_AFTER_S)
        assert not alliance.oracle.replay.retired


def test_nobody_is_retired_in_a_pause_though_another_hospital_has_finished() -> None:
    with running(32, 32, absent=1, retire_after_s=10.0) as alliance:
        (operator := Operator(alliance)).is_calm = True
        operator.pause(20)
        run_for(alliance, 20)
        assert not alliance.oracle.replay.retired
        run_for(alliance, 20)
        assert list(alliance.oracle.replay.retired) == ["hospital-1"]


def test_nobody_is_retired_while_the_servers_take_no_new_connections() -> None:
    """One hospital's connection has outlived the servers' certificates."""
    with running(640, 32, absent=1) as alliance:
        for server in alliance.servers:
            server.has_a_valid_certificate = False
        run_for(alliance, 3 * RETIRE_AFTER_S)
        assert not alliance.oracle.replay.retired


@pytest.mark.parametrize("fault", ["outage", "pause", "election"])
def test_the_count_of_an_absence_goes_on_after_an_interruption(fault: str) -> None:
    with running(640, 32, absent=1) as alliance:
        retired, operator = alliance.oracle.replay.retired, Operator(alliance)
        operator.is_calm = True
        for turn in range(4):
            run_for(alliance, RETIRE_AFTER_S * 0.4)
            assert turn > 1 or not retired
            if fault == "pause" and not retired:
                operator.pause(4)
            elif fault == "election":
                (coordinator := coordinator_of(alliance)).go_down(power=True)
                alliance.world.after(4, coordinator.come_up)
            alliance.log.outages += fault == "outage"
            run_for(alliance, 4)
            alliance.log.outages = 0
        assert list(retired) == ["hospital-1"]


def test_a_new_coordinator_does_not_go_by_a_count_from_before_a_hospital_came_back() -> None:
    with running(640, 32, 3_200_000) as alliance:
        first, stale, last = alliance.servers
        away, replay = alliance.hospitals[1], alliance.oracle.replay
        alliance.hospitals[2].slowness = 100
        run_for(alliance, 5)
        away.process.pause()
        run_for(alliance, RETIRE_AFTER_S * 0.8)
        with cut(alliance, [stale], [first, last, *alliance.hospitals, *alliance.members]):
            run_for(alliance, 3)
            away.process.resume()
            run_for(alliance, 8)
            away.process.pause()
            first.go_down(power=True)
            run_for(alliance, 3)
        with cut(alliance, [last], alliance.members):  # so that it is not elected itself
            run_for(alliance, 8)
        run_for(alliance, RETIRE_AFTER_S * 0.6)
        assert coordinator_of(alliance) is stale and not replay.retired
        run_for(alliance, RETIRE_AFTER_S * 0.7)
        assert list(replay.retired) == [away.name]


def test_a_job_ends_without_a_hospital_that_vanishes_when_the_others_are_leaving() -> None:
    with running(640, 32) as alliance:
        leaving, vanished = alliance.hospitals
        alliance.world.run(lambda: not alliance.oracle.replay.sites[vanished.name].untrained)
        vanished.go_down(power=True)
        alliance.world.run(lambda: alliance.oracle.replay.is_closing)
        run_for(alliance, 5)
        leaving.go_down(power=False)
        run_for(alliance, RETIRE_AFTER_S + 5)
        assert list(alliance.oracle.replay.retired) == [vanished.name]
