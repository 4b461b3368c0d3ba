"""A history that cannot fit the servers' disks is pruned, or its job does not start.

A simulated trunk has a few bytes, so the servers' sums and their gauges count it as a ResNet-50.
"""

import contextlib
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Disks, Job
from splitledger.config.training import Training
from splitledger.config.versions import FIRST, SECOND
from splitledger.hospital.node import Hospital
from splitledger.protocol.disk_needs import DiskNeeds
from splitledger.protocol.entries import Pause
from splitledger.protocol.rounds import KeptHistory
from splitledger.trunk.aggregation import pruning
from splitledger.trunk.membership import room
from tests.simulation.machines import Alliance, Machine
from tests.simulation.outsiders import Operator
from tests.simulation.run import MIRRORED_SEEDS, simulate
from tests.simulation.test_mirror_losses import order, restart
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving

JOB = Job(studies=(1_600_000, 1_600_000), training=Training(round_steps=1))
LIMITED = replace(JOB, disks=Disks(history_mib=4096))
OF_0_3 = replace(JOB, versions=SECOND)
BOTH = tuple(JOB.hospitals)
BYTES = {"sum": 94 << 20, "state": 282 << 20}
DISK_BYTES = 60 << 30


@contextlib.contextmanager
def alliance_of(job: Job, mirrors: tuple[str, ...], disk_bytes: int) -> Iterator[Alliance]:
    def needs(job: Job, steps: int, *_: int) -> DiskNeeds:
        return DiskNeeds(job, steps, BYTES["sum"], BYTES["state"], 0)

    with mock.patch.object(room, "DiskNeeds", needs), serving(job, mirrors) as alliance:
        for server in alliance.servers:
            server.free_bytes = disk_bytes
        yield alliance


def train(alliance: Alliance, rounds: int, disk_bytes: int = DISK_BYTES) -> int:
    """Returns the most history that a server has held on the way to that many rounds."""
    most_bytes, until_s = 0, alliance.world.now_s + 60

    def has_trained() -> bool:
        nonlocal most_bytes
        for server in alliance.servers:
            held_bytes = sum(BYTES.get(blob.kind, 0) for blob in server.disk.blobs.visible)
            server.free_bytes, most_bytes = disk_bytes - held_bytes, max(most_bytes, held_bytes)
        return newest_round(alliance.servers[0]) >= rounds

    while not has_trained():
        assert alliance.world.now_s < until_s and not alliance.world.failure
        run_for(alliance, 0.05)
    return most_bytes


def newest_round(server: Machine) -> int:
    return max((int(b.label) for b in server.disk.blobs.visible if b.kind == "sum"), default=0)


def test_a_new_job_is_never_pruned_unasked() -> None:
    with alliance_of(JOB, BOTH, 1 << 50) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        train(alliance, 20, 1 << 50)
        for server in alliance.servers:  # so that none remembers the room that it had
            server.free_bytes = DISK_BYTES
            restart(server)
        train(alliance, 500)
        assert not alliance.oracle.replay.pruned


@pytest.mark.parametrize("restarts", [False, True])
def test_a_passing_shortage_prunes_nothing_of_a_job_that_prunes_to_fit(restarts: bool) -> None:
    with alliance_of(OF_0_3, BOTH, 1 << 50) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        train(alliance, 300, 1 << 50)
        alliance.servers[2].free_bytes = 2 << 30
        if restarts:
            restart(alliance.servers[2])
        run_for(alliance, 6)
        assert not alliance.oracle.replay.pruned


def test_a_shortage_counts_once_it_has_lasted_for_an_hour() -> None:
    readings = room._Readings()
    with mock.patch.object(room, "now_s", side_effect=range(0, 7200, 30)):
        most = [readings.most(reading) for reading in [500, *[30] * 121]]
    assert most == [500] * 120 + [30] * 2 and readings.is_complete


def test_a_job_of_0_3_keeps_to_the_disks_without_any_setting() -> None:
    with alliance_of(OF_0_3, BOTH, DISK_BYTES) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        train(alliance, 200)
        assert not alliance.oracle.replay.pruned  # as there is room
        assert train(alliance, 700) < 0.6 * DISK_BYTES < 700 * BYTES["sum"]
        restart(alliance.hospitals[0], is_wiped=True)
        site = alliance.oracle.replay.sites[BOTH[0]]
        saved = len(site.states)
        train(alliance, 1000)
        assert len(site.states) > saved + 2 * JOB.in_flight


@pytest.mark.parametrize(
    ("mirrors", "free_gib", "fix"),
    [
        ((), 60, "set `mirror` in the node file of hospital-0 and `disks.history_mib = "),
        (BOTH, 60, "or set `disks.history_mib = "),
        (BOTH, 5, "on every trunk server."),
    ],
)
def test_a_job_that_cannot_fit_one_server_does_not_start(
    mirrors: tuple[str, ...], free_gib: int, fix: str
) -> None:
    with alliance_of(JOB, mirrors, 1 << 50) as alliance:
        alliance.servers[2].free_bytes = free_gib << 30
        hospital = alliance.hospitals[0]
        with mock.patch.object(hospital, "_stopped_by") as stopped_by:
            hospital.start()
            run_for(alliance, 3)
        said = str(stopped_by.call_args.args[0])
        assert f"trunk-2, which has {free_gib}.0 GiB free" in said and fix in said
        assert not alliance.oracle.replay.outcomes


def test_a_running_job_goes_on_while_a_latecomer_waits_for_its_mirror() -> None:
    with alliance_of(LIMITED, BOTH[:1], DISK_BYTES) as alliance:
        first, late = alliance.hospitals
        first.start()
        train(alliance, 10)
        late.start()
        run_for(alliance, 4)
        site = alliance.oracle.replay.sites[late.name]
        assert "set `mirror`" in late.says() and len(site.states) == 1
        assert any("before hospital-1 may join" in server.says() for server in alliance.servers)
        late.add_mirror()
        restart(late)
        run_for(alliance, 1)
        assert len(site.states) > 1


@pytest.mark.parametrize("consents", [False, True])
def test_only_the_hospitals_own_consent_makes_a_job_fit(monkeypatch, consents: bool) -> None:
    def saying(accepts: bool) -> Job:
        return replace(LIMITED, disks=replace(LIMITED.disks, prune_unmirrored=accepts))

    def as_accepted(name: str, run: str, _: Job, *more) -> Hospital:
        return Hospital(name, run, saying(consents), *more)

    monkeypatch.setattr("tests.simulation.machines.Hospital", as_accepted)
    with alliance_of(saying(not consents), (), DISK_BYTES) as alliance:
        with mock.patch.object(alliance.hospitals[0], "_stopped_by") as stopped_by:
            alliance.hospitals[0].start()
            alliance.world.run(lambda: stopped_by.called or alliance.oracle.replay.outcomes)
        assert stopped_by.called != consents


def test_a_stored_job_is_neither_refused_nor_pruned() -> None:
    with alliance_of(replace(JOB, versions=FIRST), BOTH[:1], DISK_BYTES) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        train(alliance, 400)
        replay = alliance.oracle.replay
        assert not replay.pruned and all(len(site.states) > 1 for site in replay.sites.values())


def test_a_disk_that_fills_later_takes_nothing_from_a_hospital_without_a_mirror() -> None:
    with alliance_of(OF_0_3, BOTH[:1], 1 << 50) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        train(alliance, 50, 1 << 50)
        restart(alliance.hospitals[1])
        train(alliance, 400)
        replay = alliance.oracle.replay
        assert not replay.pruned and len(replay.sites[BOTH[1]].states) > 100


@pytest.mark.parametrize(
    "job", [replace(JOB, disks=Disks(history_mib=1)), pytest.param(OF_0_3, marks=pytest.mark.drill)]
)
def test_an_absent_hospital_fills_no_disk_and_keeps_its_model(job: Job, monkeypatch) -> None:
    """The disks hold some 540 rounds. It returns with only a mirror, which lacks its last steps."""
    monkeypatch.setattr(pruning, "_LEAST_PATIENCE_S", 2)
    with alliance_of(job, BOTH, DISK_BYTES) as alliance:
        (present, absent), replay = alliance.hospitals, alliance.oracle.replay
        present.start(), absent.start()
        train(alliance, 60)
        absent.mirror.failing += 1
        train(alliance, 90)
        absent.go_down(power=False)
        absent.mirror.failing -= 1
        train(alliance, 700)
        restart(alliance.servers[1], is_wiped=True)
        train(alliance, 1000)
        assert min(int(each.label) for each in sums_of(alliance.servers[1])) < 90

        saved = len(replay.sites[absent.name].states)
        absent.disk.restore([{} for _ in absent.disk.shelves])
        absent.come_up()
        train(alliance, 1700)
        assert len(replay.sites[absent.name].states) > saved + 100
        assert all(int(b.label) > 700 for each in alliance.servers for b in sums_of(each))


def test_an_operator_prunes_around_an_absent_hospital_which_keeps_its_model() -> None:
    """It returns with only a mirror, which lacks its last steps."""
    with alliance_of(JOB, BOTH, 1 << 50) as alliance:
        (present, absent), replay = alliance.hospitals, alliance.oracle.replay
        site, server = replay.sites[absent.name], alliance.servers[0]
        present.start(), absent.start()
        alliance.world.run(lambda: site.waived or len(replay.versions) > 3000)
        absent.mirror.failing += 1
        train(alliance, left_at := len(replay.versions) + 30, 1 << 50)
        absent.go_down(power=False)
        absent.mirror.failing -= 1
        train(alliance, left_at + 100, 1 << 50)
        (operator := Operator(alliance)).is_calm = True
        order(alliance, Pause(0))
        operator.prune()
        run_for(alliance, 10)
        held = {int(each.label) for each in sums_of(server)}
        assert left_at - 10 in held and not held & {1, left_at + 50}

        absent.disk.restore([{} for _ in absent.disk.shelves])
        absent.come_up()
        alliance.world.run(lambda: replay.is_complete(replay.markers[0]))
        operator.prune()
        run_for(alliance, 10)
        assert all(int(each.label) > left_at - 10 for each in sums_of(server))
        assert not alliance.world.failure


@pytest.mark.drill
def test_seeds_that_prune_around_hospitals_at_once_keep_the_promises(monkeypatch) -> None:
    monkeypatch.setattr(pruning, "_LEAST_PATIENCE_S", 0.4)
    monkeypatch.setattr(pruning, "FEWEST_ROUNDS", 0)
    results = list(map(simulate, MIRRORED_SEEDS[:200]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert sum(bool(each.seen["history pruned around a hospital"]) for each in results) > 20


def sums_of(server: Machine) -> list:
    return [blob for blob in server.disk.blobs.visible if blob.kind == "sum"]


def test_no_round_is_spared_that_may_not_have_closed() -> None:
    assert KeptHistory(20, frozenset({0, 16})).spared_rounds() == [*range(1, 17)]
