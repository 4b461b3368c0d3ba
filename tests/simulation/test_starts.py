"""A hospital that has rewound a pruned job goes on from a checkpoint that the log has."""

import msgspec
from msgspec.structs import replace

from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import RESUMES, REWOUND, STARTING_POINTS, STARTS
from splitledger.protocol.entries import Pause, Resume, encode
from tests.simulation.machines import Machine
from tests.simulation.test_mirror_losses import BY_HAND, BY_ITSELF, SITE, order, restart, training
from tests.simulation.test_recoveries import run_for


def starts_of(hospital: Machine) -> list[bytes]:
    return [
        stored for (table, _), stored in hospital.disk.records.visible.items() if table == STARTS
    ]


def test_it_passes_over_a_start_of_the_lost_time() -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        hospital.mirror.failing += 1  # so that nothing later is pruned, as in a backup
        restart(hospital)
        run_for(alliance, 1)
        [kept] = starts_of(hospital)
        state = msgspec.msgpack.decode(kept, type=HospitalState)
        lost = replace(state, heard=state.heard + 1, chain_hash=bytes(16), states=[b"other"])

        hospital.go_down(power=False)
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
        hospital.disk.records.replace({(REWOUND, 0): encode(lost), (REWOUND, 1): kept})
        hospital.mirror.restore([{} for _ in hospital.mirror.shelves])
        hospital.mirror.failing -= 1
        hospital.come_up()
        site = alliance.oracle.replay.sites[SITE]
        saved = len(site.states)
        run_for(alliance, 10)
        assert len(site.states) > saved + 2 * BY_ITSELF.in_flight


def test_a_hospital_that_waives_nothing_keeps_no_start() -> None:
    with training(BY_HAND, mirrors=()) as (alliance, hospital):
        restart(hospital)
        run_for(alliance, 1)
        assert not starts_of(hospital)


def test_it_keeps_the_steps_that_ended_during_a_pause() -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        order(alliance, Pause(0), for_s=3)
        saved = len(alliance.oracle.replay.sites[SITE].states) - 1
        order(alliance, Resume(0), for_s=3)
        kept = hospital.disk.records.visible[RESUMES, 0]
        assert msgspec.msgpack.decode(kept, type=HospitalState).applied == saved


def test_a_start_survives_the_loss_of_the_state_disk() -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        restart(hospital)
        run_for(alliance, 5)
        [kept] = starts_of(hospital)
        restart(hospital, is_wiped=True)
        run_for(alliance, 3)
        assert kept in starts_of(hospital)


def test_the_checkpoint_that_replaces_that_of_an_old_disk_is_kept_as_a_start() -> None:
    with training(BY_ITSELF) as (alliance, hospital):
        old = [dict(shelf.visible) for shelf in hospital.disk.shelves]
        run_for(alliance, 5)
        hospital.go_down(power=False)
        run_for(alliance, 1)
        waived = alliance.oracle.replay.sites[SITE].waived
        hospital.disk.restore(old)
        hospital.come_up()
        run_for(alliance, 3)
        records = hospital.disk.records.visible.items()
        kept = [stored for (table, _), stored in records if table in STARTING_POINTS]
        steps = [msgspec.msgpack.decode(each, type=HospitalState).applied for each in kept]
        assert min(steps) < waived <= max(steps)
