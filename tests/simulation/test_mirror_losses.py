"""A hospital with a sound mirror loses nothing with its state disk, whatever has been pruned."""

import asyncio
import contextlib
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Disks, Job
from splitledger.config.training import Training
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.rebuilding import Recomputer
from splitledger.hospital.snapshots import OwnParts
from splitledger.operations import orders
from splitledger.protocol.entries import Mark, Pause, Prune, Retire, Stop, Waive, encode
from tests.simulation.machines import Alliance, Machine
from tests.simulation.outsiders import Operator
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving

SITE = "hospital-0"
BY_HAND = Job(studies=(3_200_000,), trunk_servers=3, training=Training(round_steps=1))
BY_ITSELF = replace(BY_HAND, disks=Disks(history_mib=1))


@contextlib.contextmanager
def training(job: Job, mirrors: tuple[str, ...] = (SITE,)) -> Iterator[tuple[Alliance, Machine]]:
    with serving(job, mirrors) as alliance:
        [hospital] = alliance.hospitals
        hospital.start()
        run_for(alliance, 3)
        assert bool(alliance.oracle.replay.pruned) == bool(job.disks.history_mib)
        yield alliance, hospital


def order(alliance: Alliance, entry: Mark | Prune | Stop, for_s: float = 1) -> None:
    alliance.log.land(encode(entry))
    run_for(alliance, for_s)


def damage_first_part(hospital: Machine) -> None:
    hospital.disk.records.rot(("snapshots", 0))
    hospital.disk.parts.rot(0)


def restart(hospital: Machine, is_wiped: bool = False) -> None:
    hospital.go_down(power=False)
    if is_wiped:
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
    hospital.come_up()


def has_first_part(alliance: Alliance, hospital: Machine) -> bool:
    return hospital.disk.parts.visible.get(0) == alliance.oracle.replay.markers[0].states[SITE]


@pytest.mark.parametrize("restarts", [True, False])
def test_a_part_that_is_damaged_before_it_is_mirrored_is_made_again(restarts: bool) -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        hospital.mirror.failing += 1
        order(alliance, Mark(0))
        damage_first_part(hospital)
        if restarts:
            restart(hospital)
        run_for(alliance, 1)
        hospital.mirror.failing -= 1
        run_for(alliance, 6)
        replay = alliance.oracle.replay
        assert has_first_part(alliance, hospital) and replay.pruned > replay.markers[0].version
        restart(hospital, is_wiped=True)
        run_for(alliance, 2)
        assert has_first_part(alliance, hospital)


def test_a_damaged_final_part_comes_back_from_the_checkpoint() -> None:
    with training(BY_HAND, mirrors=()) as (alliance, hospital):
        order(alliance, Stop(), 3)
        order(alliance, Prune(0))
        assert hospital.has_finished and alliance.oracle.replay.pruned
        damage_first_part(hospital)
        restart(hospital)
        run_for(alliance, 3)
        assert has_first_part(alliance, hospital) and hospital.has_finished


@pytest.mark.parametrize("restarts", [True, False])
def test_a_hospital_that_has_lost_a_part_for_good_trains_on_and_then_fails(restarts: bool) -> None:
    with training(BY_HAND, mirrors=()) as (alliance, hospital):
        order(alliance, Mark(0))
        order(alliance, Prune(0))
        damage_first_part(hospital)
        alliance.lost_disks.add(SITE)
        if restarts:
            restart(hospital)
        run_for(alliance, 2)
        order(alliance, Stop(), 3)
        assert alliance.oracle.histories[SITE].is_scored
        assert alliance.world.seen["hospital finished without a part"]


@pytest.mark.parametrize("has_ever_answered", [True, False])
def test_an_operator_cannot_prune_what_a_mirror_still_needs(has_ever_answered: bool) -> None:
    with serving(BY_HAND, mirrors=(SITE,)) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        hospital.start()
        run_for(alliance, 2 if has_ever_answered else 0)
        hospital.mirror.failing += 1
        run_for(alliance, 2)
        order(alliance, Mark(0))
        order(alliance, Prune(0))
        restart(hospital, is_wiped=True)
        hospital.mirror.failing -= 1
        run_for(alliance, 15)
        assert has_first_part(alliance, hospital) and replay.sites[SITE].cursor[0] == 2
        order(alliance, Prune(0))
        assert replay.pruned


def test_a_hospital_waives_the_final_snapshot_before_it_ends() -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        assert hospital.has_finished
        order(alliance, Prune(0))
        assert alliance.oracle.replay.pruned


def test_a_hospital_that_waits_for_its_mirror_is_not_retired_as_absent() -> None:
    with training(replace(BY_ITSELF, retire_after_s=6.0)) as (alliance, hospital):
        hospital.mirror.failing += 1
        restart(hospital, is_wiped=True)
        run_for(alliance, 20)
        assert "its mirror" in hospital.says() and not alliance.oracle.replay.retired
        hospital.mirror.failing -= 1
        run_for(alliance, 3)
        assert alliance.oracle.replay.sites[SITE].cursor[0] == 2


def test_nor_is_it_if_another_hospital_shows_that_the_servers_can_be_reached() -> None:
    """A lone hospital is never retired, whatever it does."""
    job = replace(BY_ITSELF, studies=(3_200_000, 32), retire_after_s=6.0)
    with serving(job, (SITE, "hospital-1")) as alliance:
        for each in alliance.hospitals:
            each.start()
        run_for(alliance, 3)
        (hospital := alliance.hospitals[0]).mirror.failing += 1
        restart(hospital, is_wiped=True)
        run_for(alliance, 20)
        assert "its mirror" in hospital.says() and not alliance.oracle.replay.retired


def test_a_machine_that_returns_reports_its_open_steps_although_the_mirror_is_past_them() -> None:
    with training(BY_HAND) as (alliance, hospital):
        hospital.go_down(power=False)
        left_open = alliance.oracle.histories[SITE].open
        assert (steps := set(left_open[SITE]))
        alliance.hospitals.append(spare := Machine(alliance, SITE, "spare"))
        spare.start()
        run_for(alliance, 4)
        spare.go_down(power=False)
        hospital.come_up()
        run_for(alliance, 4)
        assert alliance.oracle.replay.sites[SITE].cursor[0] == 3
        assert not steps & set(left_open[SITE])


def test_a_mirror_that_a_finished_hospital_adds_holds_pruning_back_until_it_is_written() -> None:
    with training(BY_HAND, mirrors=()) as (alliance, hospital):
        order(alliance, Stop(), 3)
        assert hospital.has_finished
        hospital.add_mirror()
        for hospital.mirror.failing in 1, 0:
            restart(hospital)
            run_for(alliance, 3)
            order(alliance, Prune(0))
            assert bool(alliance.oracle.replay.pruned) != bool(hospital.mirror.failing)


def test_the_oracle_excuses_a_twin_only_while_it_lacks_what_the_mirror_has_lost() -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        oracle, empty = alliance.oracle, [{}, {}, {}]
        alliance.hospitals.append(twin := Machine(alliance, SITE, "twin"))
        twin.start()
        run_for(alliance, 5)
        assert hospital.is_superseded
        oracle.swap(SITE, twin.mirror, empty)
        assert not oracle.is_exposed(SITE)
        behind = Machine(alliance, SITE, "behind")
        oracle.mirrors[SITE].settle()
        assert oracle.is_exposed(SITE)
        oracle.mirrors[SITE].disks.remove(behind.disk)
        run_for(alliance, 3)
        restart(twin)
        assert not oracle.is_exposed(SITE)


def test_a_finished_hospital_can_waive_although_it_never_heard_of_the_last_join() -> None:
    """That may be another process's, or its own that landed as it ended."""
    with training(BY_HAND) as (alliance, hospital):
        replay = alliance.oracle.replay
        order(alliance, Stop(), 3)
        hospital.mirror.failing += 1
        alliance.hospitals.append(spare := Machine(alliance, SITE, "spare"))
        spare.start()
        alliance.world.run(lambda: replay.sites[SITE].cursor[0] == 2)
        spare.go_down(power=False)
        hospital.mirror.failing -= 1
        restart(hospital)
        run_for(alliance, 5)
        order(alliance, Prune(0))
        assert replay.pruned


def test_a_finished_hospital_that_moves_to_another_mirror_holds_pruning_back_again() -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        assert hospital.has_finished
        alliance.oracle.swap(SITE, hospital.mirror, [{}, {}, {}])
        for hospital.mirror.failing in 1, 0:
            restart(hospital)
            run_for(alliance, 3)
            order(alliance, Prune(0))
            assert bool(alliance.oracle.replay.pruned) != bool(hospital.mirror.failing)


def test_a_finished_hospital_that_is_retired_does_not_wait_to_join() -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        order(alliance, Retire(hospital.name))
        hospital.mirror.failing = 1
        restart(hospital)
        run_for(alliance, 8)
        assert hospital.has_finished and not hospital.process


def test_a_finished_hospital_tells_of_a_failing_mirror_however_long_that_takes() -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        assert hospital.has_finished
        hospital.mirror.failing = 1
        alliance.wires.cuts.update((hospital.host, server.host) for server in alliance.servers)
        restart(hospital)
        run_for(alliance, 30)
        alliance.wires.cuts.clear()
        run_for(alliance, 10)
        order(alliance, Prune(0))
        assert hospital.has_finished and not alliance.oracle.replay.pruned


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("moves", [1, 2])
def test_no_late_entry_speaks_for_a_finished_hospitals_new_mirror(
    monkeypatch, moves: int, is_wiped: bool
) -> None:
    """A server may hold a copy of any entry back. The mirror fails after every other start."""
    proposed, propose = list[bytes](), Boundary.propose

    async def noting(boundary: Boundary, server: str, entry) -> None:
        proposed.append(encode(entry))
        await propose(boundary, server, entry)

    monkeypatch.setattr(Boundary, "propose", noting)
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        restart(hospital, is_wiped)
        run_for(alliance, 5)
        for hospital.mirror.failing in (1, 0)[:moves]:
            assert hospital.has_finished
            late = list(proposed)
            restart(hospital)
            run_for(alliance, 3)
        for entry in late:
            alliance.log.land(entry)
        order(alliance, Prune(0))
        assert bool(alliance.oracle.replay.pruned) != bool(hospital.mirror.failing)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_withdrawal_that_lands_after_the_hospital_has_finished_does_nothing(monkeypatch) -> None:
    """A server holds it back, and the hospital is started again before it has an answer."""
    held, propose = list[bytes](), Boundary.propose

    async def holding(boundary: Boundary, server: str, entry) -> None:
        if isinstance(entry, Waive) and entry.is_withdrawal:
            held.append(encode(entry))
            await asyncio.Event().wait()
        await propose(boundary, server, entry)

    monkeypatch.setattr(Boundary, "propose", holding)
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Mark(0))
        order(alliance, Pause(0), 5)
        hospital.mirror.failing = 1
        run_for(alliance, 10)
        hospital.mirror.failing = 0
        restart(hospital)
        order(alliance, Stop(), 5)
        alliance.log.land(held[0])
        order(alliance, Prune(1))
        assert hospital.has_finished and alliance.oracle.replay.pruned


def test_an_operator_cannot_prune_under_a_hospital_that_rebuilds(monkeypatch) -> None:
    async def slowly(*arguments):
        await asyncio.sleep(0 if is_quick else 3)
        return await saved_step(*arguments)

    saved_step, is_quick = Recomputer.saved_step, False
    monkeypatch.setattr(Recomputer, "saved_step", slowly)
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Mark(0), 6)
        hospital.mirror.restore([{} for _ in hospital.mirror.shelves])
        restart(hospital, is_wiped=True)
        run_for(alliance, 2)
        order(alliance, Prune(0))
        assert not alliance.oracle.replay.pruned
        is_quick = True
        run_for(alliance, 10)
        assert has_first_part(alliance, hospital)


@pytest.mark.parametrize("fault", ["failing", "hung"])
def test_a_waiver_does_not_outlive_the_mirror_of_a_hospital_that_runs(fault: str) -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Mark(0))
        order(alliance, Pause(0), 5)
        for is_lost in 1, 0:  # so the next failure is the second one of this pause
            setattr(hospital.mirror, fault, is_lost)
            run_for(alliance, 10)
        for is_lost in 1, 0:
            setattr(hospital.mirror, fault, is_lost)
            run_for(alliance, 10)
            order(alliance, Prune(0))
            assert bool(alliance.oracle.replay.pruned) != is_lost


def test_a_finished_hospital_that_gives_its_mirror_up_takes_its_waiver_back(monkeypatch) -> None:
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Stop(), 3)
        site = alliance.oracle.replay.sites[SITE]
        assert hospital.has_finished and site.mirrored
        monkeypatch.setattr("tests.simulation.machines.FakeMirror", lambda *_: None)
        alliance.wires.cuts.update((hospital.host, server.host) for server in alliance.servers)
        restart(hospital)
        run_for(alliance, 10)
        alliance.wires.cuts.clear()
        run_for(alliance, 10)
        assert hospital.has_finished and site.mirrored is None


@pytest.mark.parametrize("mirrors", [(), (SITE,)])
def test_an_old_part_is_checked_and_mended_once_the_hospital_has_joined(monkeypatch, mirrors):
    async def noting(parts, snapshot):
        checked.setdefault(snapshot, alliance.oracle.replay.sites[SITE].cursor[0])
        return await restore(parts, snapshot)

    restore, checked = OwnParts.restore, {}
    with training(BY_HAND, mirrors) as (alliance, hospital):
        for number in range(12):
            order(alliance, Mark(number), 0.3)
        run_for(alliance, 2)
        damage_first_part(hospital)
        monkeypatch.setattr(OwnParts, "restore", noting)
        restart(hospital)
        run_for(alliance, 10)
        assert has_first_part(alliance, hospital)
        assert [each for each, incarnation in checked.items() if incarnation == 1] == [
            *range(4, 12)
        ]


def test_prune_stops_for_a_hospital_that_gives_its_mirror_up_meanwhile(monkeypatch) -> None:
    async def prune(connection) -> None:
        with pytest.raises(FatalError, match="Nothing was pruned"):
            await orders.prune(connection, 0)

    with training(BY_HAND) as (alliance, hospital):
        hospital.mirror.failing += 1
        order(alliance, Pause(0))
        order(alliance, Mark(0))
        (operator := Operator(alliance)).is_calm = True
        operator._begin(operator._give(prune))
        run_for(alliance, 1)
        monkeypatch.setattr("tests.simulation.machines.FakeMirror", lambda *_: None)
        restart(hospital)
        run_for(alliance, 5)
        replay = alliance.oracle.replay
        assert replay.sites[SITE].mirrored is None and not replay.pruned


def test_a_join_without_a_mirror_that_overtakes_the_order_stops_the_pruning(monkeypatch) -> None:
    async def prune(connection) -> None:
        connection.propose = delayed
        with contextlib.suppress(TimeoutError):
            await orders.prune(connection, 0)

    delayed = mock.AsyncMock(side_effect=TimeoutError)
    with training(BY_HAND) as (alliance, hospital):
        order(alliance, Pause(0))
        order(alliance, Mark(0), for_s=3)
        (operator := Operator(alliance)).is_calm = True
        operator._begin(operator._give(prune))
        run_for(alliance, 1)
        monkeypatch.setattr("tests.simulation.machines.FakeMirror", lambda *_: None)
        restart(hospital)
        run_for(alliance, 3)
        order(alliance, delayed.await_args.args[0])
        replay = alliance.oracle.replay
        assert replay.sites[SITE].mirrored is None and not replay.pruned
