"""Bugs of a bootstrap, which few random seeds would show. Each has a scene that leads to it."""

from contextlib import nullcontext

import pytest

from splitledger.config.job import MEMBERS
from splitledger.ledger.member import rules
from splitledger.ledger.member.disk import Disk
from splitledger.protocol.entries import NO_OP
from tests.simulation.machines import Alliance
from tests.simulation.members import Member
from tests.simulation.test_cut_links import between, cut, mend, speed, training


def cut_off(alliance: Alliance, member: str) -> None:
    cut(alliance, between([member], [name for name in MEMBERS if name != member]))


def crash(members: list[Member]) -> None:
    for member in members:
        member.go_down(power=False)


def start(members: list[Member]) -> None:
    for member in members:
        member.come_up()


def longest_copy_taken_for_the_most_recent(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(rules.Copy, "rank", property(lambda self: (0, 0, self.position)))


def a_deposed_leader_has_the_longest_log(alliance: Alliance) -> None:
    cut_off(alliance, alliance.log.leader.host)
    for _ in range(1000):
        alliance.log.land(NO_OP)
    assert speed(alliance, 5)
    crash(alliance.members)
    mend(alliance)
    start(alliance.members)


def bootstrap_reads_too_few_disks(patch: pytest.MonkeyPatch) -> None:
    """It still waits for three members, but believes what two of them have found."""
    decide = rules.decide

    def from_two(disks, generation):
        names = sorted(disks)
        second = disks[names[:2][-1]]
        return decide(disks | dict.fromkeys(names[2:], second), generation)

    patch.setattr(rules, "decide", from_two)


def one_member_lags_and_another_has_an_old_disk(alliance: Alliance) -> None:
    lagging, restored = alliance.members[:2]
    cut_off(alliance, lagging.name)
    image, credentials = restored.image(), dict(restored.credentials)
    assert speed(alliance, 5)
    crash(alliance.members)
    restored.disk.files, restored.credentials = image, credentials
    mend(alliance)
    start(alliance.members)


def epoch_forgotten(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Disk, "note_epoch", lambda self, epoch: None)


def only_its_lost_leader_has_a_clusters_first_write(alliance: Alliance) -> None:
    def leave_the_leader_down() -> None:
        others = [each for each in alliance.members if each.host != alliance.log.leader.host]
        crash(alliance.members)
        start(others)

    alliance.log.at_next("founding", leave_the_leader_down)
    crash(alliance.members)
    start(alliance.members)


@pytest.mark.parametrize("is_planted", [False, True])
@pytest.mark.parametrize(
    ("plant", "scene", "promise"),
    [
        (longest_copy_taken_for_the_most_recent, a_deposed_leader_has_the_longest_log, "final"),
        (bootstrap_reads_too_few_disks, one_member_lags_and_another_has_an_old_disk, "final"),
        (epoch_forgotten, only_its_lost_leader_has_a_clusters_first_write, "epochs"),
    ],
)
def test_the_checker_catches(plant, scene, promise: str, is_planted: bool, monkeypatch) -> None:
    if is_planted:
        plant(monkeypatch)
    with training("abc") as alliance:
        scene(alliance)
        with pytest.raises(RuntimeError, match=f"^{promise}") if is_planted else nullcontext():
            speed(alliance, 10)
            assert speed(alliance, 2)
