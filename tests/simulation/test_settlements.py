"""A hospital's settlements of snapshots, in orders of events that few seeds bring."""

import pytest

from splitledger.config.job import Disks, Job
from splitledger.config.training import Training
from splitledger.protocol.entries import Mark, encode
from tests.simulation.disk import Harm
from tests.simulation.model import SettlingHashes
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving

LONG = Job(studies=(3_200_000,), trunk_servers=3)


@pytest.fixture
def fits(monkeypatch: pytest.MonkeyPatch) -> list[bytes]:
    """Has each settlement that a hospital has made through the trunk."""
    made, finish = list[bytes](), SettlingHashes.finish

    def noting(self: SettlingHashes, features: list[bytes]) -> bytes:
        made.append(finish(self, features))
        return made[-1]

    monkeypatch.setattr(SettlingHashes, "finish", noting)
    return made


@pytest.mark.parametrize("loses", ["file", "records", "disk"])
def test_a_settlement_is_made_again_only_if_both_its_copies_are_lost(
    loses: str, fits: list[bytes]
) -> None:
    with serving(LONG) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        hospital.start()
        run_for(alliance, 0.5)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 1.5)
        filed, disk = replay.markers[0].settlements[hospital.name], hospital.disk
        hospital.go_down(power=False)
        if loses != "records":
            disk.settlements.replace({0: Harm.GARBLED})
        if loses != "file":
            disk.records.replace({})
        fits.clear()
        hospital.come_up()
        run_for(alliance, 4)
        assert disk.settlements.durable[0] == filed
        assert fits == ([filed] if loses == "disk" else [])


def test_a_hospital_that_was_away_settles_on_a_snapshot_that_is_older_than_all_history() -> None:
    disks, training = Disks(history_mib=1), Training(round_steps=1)
    job = Job(studies=(640, 3_200_000), trunk_servers=3, disks=disks, training=training)
    with serving(job, mirrors=("hospital-0", "hospital-1")) as alliance:
        [early, late], replay = alliance.hospitals, alliance.oracle.replay
        early.start()
        run_for(alliance, 4)
        early.go_down(power=False)
        late.start()
        run_for(alliance, 1)
        alliance.log.land(encode(Mark(0)))
        run_for(alliance, 6)
        [marker] = replay.markers
        assert replay.pruned > marker.version + 16 and early.name not in marker.parts
        early.come_up()
        run_for(alliance, 3)
        assert early.disk.settlements.durable[0] == marker.settlements[early.name]


def test_a_settlement_comes_back_from_the_mirror_without_a_server() -> None:
    with serving(Job(studies=(640,), trunk_servers=3), mirrors=("hospital-0",)) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        hospital.start()
        run_for(alliance, 5)
        for machine in *alliance.servers, hospital:
            machine.go_down(power=False)
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
        hospital.come_up()
        run_for(alliance, 3)
        assert hospital.disk.settlements.durable[0] == replay.markers[0].settlements[hospital.name]
