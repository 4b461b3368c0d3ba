"""Every hospital answers for every epoch, whatever happens to its policy and its disk."""

import asyncio

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.config.training import Training
from splitledger.config.versions import FIRST, NEWEST, Versions
from splitledger.hospital.attempt import Attempts
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Resume, encode
from splitledger.protocol.planner import START_S
from tests.simulation import machines
from tests.simulation.disk import FakeParts
from tests.simulation.machines import Alliance
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving

JOB = Job(studies=(320,), epochs=12, trunk_servers=3, training=Training(keep_best=True))
EPOCHS = list(range(1, 13))


def run_until(alliance: Alliance, epochs: int) -> None:
    """Until the hospital has shared the score of that epoch."""
    world, markers = alliance.world, alliance.oracle.replay.markers
    world.run(lambda: any(each.scores for each in markers[epochs - 1 :]) or world.now_s > 60)
    assert world.now_s <= 60 and not world.failure


def shared(alliance: Alliance) -> list[int]:
    return [each.epochs for each in alliance.oracle.replay.markers if each.scores]


def test_a_part_that_cannot_be_read_for_a_while_is_scored_all_the_same(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    read = FakeParts.read

    async def unreadable(self: FakeParts, snapshot: int) -> bytes | None:
        if asyncio.get_running_loop() is not alliance.hospitals[0].process:
            return await read(self, snapshot)
        monkeypatch.undo()
        return None

    with serving(JOB) as alliance:
        alliance.hospitals[0].start()
        run_until(alliance, 2)
        monkeypatch.setattr(Store, "checkpoint_at", lambda *_: None)
        monkeypatch.setattr(FakeParts, "read", unreadable)
        run_until(alliance, 12)
        assert shared(alliance) == EPOCHS


@pytest.mark.parametrize("versions", [FIRST, NEWEST], ids=["stored", "new"])
def test_a_hospital_that_begins_to_share_shares_its_earlier_epochs_too(
    monkeypatch: pytest.MonkeyPatch, versions: Versions
) -> None:
    monkeypatch.setattr(machines, "Policy", lambda **_: Policy(share_scores=False))
    with serving(JOB.with_versions(versions)) as alliance:
        [hospital], markers = alliance.hospitals, alliance.oracle.replay.markers
        hospital.start()
        if versions != FIRST:  # so the run pauses for want of a score, until it is resumed
            run_for(alliance, 10)
            assert 0 < len(markers) <= 6
            alliance.log.land(encode(Resume(0)))
        alliance.world.run(lambda: len(markers) > 6)
        hospital.go_down(power=False)
        monkeypatch.undo()
        hospital.come_up()
        run_until(alliance, 12)
        assert shared(alliance) == EPOCHS


def test_a_hospital_that_goes_on_from_its_mirror_notes_every_epochs_scores_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The report reads them from the state disk."""
    noted = set[int]()
    with serving(JOB, mirrors=("hospital-0",)) as alliance:
        [hospital] = alliance.hospitals
        hospital.start()
        run_until(alliance, 10)
        hospital.go_down(power=False)
        hospital.disk.restore([{} for _ in hospital.disk.shelves])
        monkeypatch.setattr(alliance.oracle, "scored", lambda _, epochs, *__: noted.add(epochs))
        hospital.come_up()
        run_until(alliance, 12)
        run_for(alliance, 1)
    assert sorted(noted) == EPOCHS


LONG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The others would have to wait."
)


@pytest.mark.parametrize("away_s", [10, pytest.param(15, marks=LONG)])
def test_an_absent_hospital_costs_the_others_no_early_epoch(away_s: int) -> None:
    with serving(replace(JOB, studies=(320, 64))) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
            run_for(alliance, away_s)
        states = alliance.oracle.replay.sites["hospital-0"].states
        epochs = (each for each in alliance.oracle.replay.markers if each.epochs)
        kept = [states.index(each.states["hospital-0"]) for each in epochs]
        assert min(kept) <= 3 * JOB.batches_of("hospital-0")


@pytest.mark.parametrize("dies", [True, False])
def test_a_hospital_that_dies_or_turns_slow_holds_nobody_back(monkeypatch, dies) -> None:
    async def slowly(self, *arguments):
        if asyncio.get_running_loop() is alliance.hospitals[1].process:
            await asyncio.sleep(2)
        await make(self, *arguments)

    make = Attempts.make
    with serving(replace(JOB, studies=(320, 320))) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
        run_until(alliance, 1)
        monkeypatch.setattr(Attempts, "make", slowly)
        if dies:
            alliance.hospitals[1].go_down(power=False)
        run_for(alliance, 4)  # which is just enough at full speed
        assert not alliance.oracle.replay.sites["hospital-0"].untrained


def test_a_hospital_that_starts_late_catches_up_and_misses_no_epoch() -> None:
    with serving(job := replace(JOB, studies=(320, 320))) as alliance:
        for hospital in alliance.hospitals:
            hospital.start()
            run_for(alliance, START_S / 2)
        run_until(alliance, 12)
        assert shared(alliance) == EPOCHS
        for marker in alliance.oracle.replay.markers:
            for name, site in alliance.oracle.replay.sites.items():
                trained = site.states.index(marker.states[name]) / job.batches_of(name)
                assert marker.epochs <= trained <= marker.epochs + 2
