"""When a job is said to be whole, and what is done until it is, in simulated time."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.timing import ABSENT_S, CENSUS_S
from splitledger.config.zones import Zones
from splitledger.operations import orders
from splitledger.protocol.messages import Inspect, Status
from splitledger.protocol.steps import Blob, StepId, digest
from splitledger.trunk.replicas import repair
from splitledger.trunk.replicas.census import Census
from splitledger.trunk.replicas.placement import Replicas
from tests.simulation.disk import FakeBlobFiles, Harm
from tests.simulation.machines import Alliance, Machine
from tests.simulation.outsiders import Operator
from tests.simulation.test_lost_servers import training_on
from tests.simulation.test_recoveries import run_for


def status_at(alliance: Alliance, server: Machine) -> Status:
    asking = Operator(alliance)._ask(server.name, Inspect(counts=True), Status)
    task = alliance.spawn("operator").create_task(asking)
    alliance.world.run(task.done)
    return task.result()


def wipe(server: Machine) -> None:
    server.go_down(power=True)
    server.disk.restore([{} for _ in server.disk.shelves])
    server.come_up()


def lacking(alliance: Alliance, *servers: Machine) -> list[Blob]:
    needed = alliance.oracle.replay.needed
    return [blob for blob in needed if not any(each.disk.blobs.whole(blob) for each in servers)]


def stop_training(alliance: Alliance) -> None:
    alliance.hospitals[0].go_down(power=True)
    run_for(alliance, 5)


def test_a_job_that_trains_is_whole_at_every_count() -> None:
    with training_on(*"abc") as alliance:
        run_for(alliance, 1)
        statuses = [status_at(alliance, server) for server in alliance.servers]
        assert [(each.whole, each.shortfall) for each in statuses] == [(True, "")] * 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a store outlasts a count's two looks"
)
def test_so_is_one_whose_blobs_take_seconds_to_store(monkeypatch: pytest.MonkeyPatch) -> None:
    write = FakeBlobFiles.write

    async def slowly(*given) -> None:
        await asyncio.sleep(2)
        await write(*given)

    with training_on(*"abc", lease_s=30) as alliance:
        monkeypatch.setattr(FakeBlobFiles, "write", slowly)
        run_for(alliance, 3)
        assert all(status_at(alliance, server).whole for server in alliance.servers)


def test_a_job_that_gains_zones_is_whole_only_once_its_replicas_have_moved() -> None:
    with training_on(*"abcd", is_trial=False) as alliance:
        *north, south = alliance.servers
        south.disk.failing += 1
        run_for(alliance, 4)
        stop_training(alliance)
        of = {server.name: "north" for server in north} | {south.name: "south"}
        north[1].zones = Zones(named_s=1, of=of)
        north[1].go_down(power=False)
        north[1].come_up()
        run_for(alliance, 10)
        assert status_at(alliance, north[0]).shortfall.startswith("two zones are not known to hold")
        south.disk.failing -= 1
        run_for(alliance, 10)
        assert status_at(alliance, north[0]).whole and lacking(alliance, south) == []


@pytest.mark.parametrize("fault", ["full", "down"])
def test_what_a_stand_in_kept_is_made_again_within_seconds_of_its_loss(fault: str) -> None:
    with training_on(*"aabb", is_trial=False) as alliance:
        *_, unable, stand_in = alliance.servers
        unable.disk.failing += 1
        run_for(alliance, 4)
        stop_training(alliance)
        if fault == "down":
            unable.go_down(power=True)
        wipe(stand_in)
        run_for(alliance, 10)
        assert lacking(alliance, unable, stand_in) == []


def test_a_job_is_not_whole_until_a_lost_disk_is_full_again_and_a_drain_waits_for_that() -> None:
    with training_on(*"aab", is_trial=False) as alliance:
        first, draining, lost = alliance.servers
        run_for(alliance, 1)
        stop_training(alliance)
        (operator := Operator(alliance)).is_calm = True
        operator.drain(draining.name)
        run_for(alliance, 1.5)  # in which it hands over all that it has
        lost.disk.failing += 1
        wipe(lost)
        run_for(alliance, 2 * CENSUS_S)
        assert alliance.oracle.replay.servers_at("draining") == [draining.name]
        assert "the job to be whole" in draining.says()
        assert (
            "two machines are not known to hold the log, " in status_at(alliance, first).shortfall
        )
        lost.disk.failing -= 1
        run_for(alliance, 2 * CENSUS_S)
        assert alliance.oracle.replay.servers_at("drained") == [draining.name]
        assert status_at(alliance, first).whole and lacking(alliance, lost) == []


def test_a_lost_disk_gets_the_gradients_of_steps_that_wait_for_their_votes() -> None:
    with training_on(*"ab", is_trial=False, lease_s=120) as alliance:
        replay, [hospital] = alliance.oracle.replay, alliance.hospitals
        hospital.disk.failing += 1
        run_for(alliance, 3)
        lost = alliance.servers[1]
        gradients = [blob for blob in lost.disk.blobs.durable if blob.kind == "gradient"]
        of_open_steps = [blob for blob in gradients if replay.is_open(blob.step)]
        wipe(lost)
        run_for(alliance, 10)
        still_open = [blob for blob in of_open_steps if replay.is_open(blob.step)]
        assert still_open and all(map(lost.disk.blobs.whole, still_open))


@pytest.mark.parametrize("are_counted", [True, False], ids=["as-it-is", "open-steps-not-counted"])
def test_a_job_is_not_called_whole_while_one_host_has_an_open_steps_gradient(
    monkeypatch: pytest.MonkeyPatch, are_counted: bool
) -> None:
    """Fewer than one seed in a hundred shows that bug, so it is planted here."""
    if not are_counted:
        monkeypatch.setattr(Census, "_may_be_named", lambda *_: False)
    with training_on(*"ab", is_trial=False, lease_s=120) as alliance:
        replay, [hospital], (kept, lost) = (
            alliance.oracle.replay,
            alliance.hospitals,
            alliance.servers,
        )
        hospital.disk.failing += 1
        run_for(alliance, 3)
        wipe(lost)
        until_s = alliance.world.now_s + 30
        while not status_at(alliance, kept).whole:
            assert alliance.world.now_s < until_s
            run_for(alliance, 0.1)
        gradients = [blob for blob in kept.disk.blobs.durable if blob.kind == "gradient"]
        still_open = [blob for blob in gradients if replay.is_open(blob.step)]
        assert still_open and all(map(lost.disk.blobs.whole, still_open)) == are_counted


def test_a_job_is_whole_without_a_silent_server_only_once_that_can_hide_no_step() -> None:
    with training_on(*"abc", lease_s=3600) as alliance:
        alliance.servers[2].go_down(power=True)
        run_for(alliance, 4)
        assert "No answer from trunk-2" in status_at(alliance, alliance.servers[0]).shortfall
        run_for(alliance, 1)
        stop_training(alliance)
        run_for(alliance, ABSENT_S)
        assert status_at(alliance, alliance.servers[1]).whole


def test_a_silent_server_may_hide_a_step_that_is_still_open_until_its_lease_is_over() -> None:
    with training_on(*"abc", lease_s=60) as alliance:
        stop_training(alliance)
        alliance.servers[2].go_down(power=True)
        run_for(alliance, ABSENT_S + 10)
        assert "an open step" in status_at(alliance, alliance.servers[0]).shortfall
        run_for(alliance, 60)
        assert status_at(alliance, alliance.servers[0]).whole


def test_files_that_a_server_has_not_read_since_it_started_do_not_count() -> None:
    with training_on(*"ab") as alliance:
        run_for(alliance, 3)
        stop_training(alliance)
        first, second = alliance.servers
        second.go_down(power=False)
        second.come_up()
        with mock.patch.object(repair.Repair, "scrub", lambda _: asyncio.sleep(10_000)):
            run_for(alliance, 10)
        assert "still being checked at trunk-1" in status_at(alliance, first).shortfall


def test_a_finished_job_needs_no_gradient_that_was_left_over() -> None:
    """Nothing copies one once the job is closed, so that job would never be whole."""
    with training_on(*"ab") as alliance:
        (operator := Operator(alliance)).is_calm = True
        operator._begin(operator._give(orders.stop))
        run_for(alliance, 10)
        first, second = alliance.servers
        second.go_down(power=False)
        left_over = Blob.gradient(StepId("hospital-0", 1, 10**6), digest(b"gradient"))
        second.disk.blobs.change({left_over: b"gradient"})
        with mock.patch.object(Replicas, "add_to", mock.AsyncMock(return_value=False)):
            second.come_up()
            run_for(alliance, 10)
            status = status_at(alliance, first)
        assert status.finished and status.whole


def test_a_scrub_finds_a_damaged_part_of_a_snapshot(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(repair, "SCRUB_S", 5.0)
    with training_on(*"ab") as alliance:
        (operator := Operator(alliance)).is_calm = True
        operator.snapshot()
        run_for(alliance, 2)
        stop_training(alliance)
        first, second = alliance.servers
        part = second.disk.parts.visible[0]
        second.disk.parts.visible[0], second.disk.failing = Harm.GARBLED, 1
        run_for(alliance, 6)
        assert "a part of a snapshot" in status_at(alliance, first).shortfall
        second.disk.failing = 0
        run_for(alliance, 2)
        assert second.disk.parts.visible[0] == part


def test_files_that_were_deleted_under_a_server_do_not_count_and_are_made_again() -> None:
    with training_on(*"ab") as alliance:
        run_for(alliance, 2)
        stop_training(alliance)
        first, second = alliance.servers
        for contents in first.disk.blobs.visible, first.disk.blobs.durable:
            contents.update(dict.fromkeys(contents, Harm.MISSING))
        first.disk.failing = 1
        assert lacking(alliance, first) and not status_at(alliance, second).whole
        first.disk.failing = 0
        run_for(alliance, 10)
        assert not lacking(alliance, first) and status_at(alliance, second).whole
