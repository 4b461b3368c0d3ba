"""Facts are not signed. These are the ones that a hospital will not take from any server."""

import pytest

from splitledger.hospital.state import MOST_SNAPSHOTS, HospitalState
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import (
    TRUNK,
    Fact,
    Filed,
    Joined,
    Marked,
    Part,
    Paused,
    Refused,
    Saved,
)
from splitledger.protocol.messages import Follow, Item
from tests.protocol.scripts import DIGEST, A, B, prepare, step


def standing(**more: object) -> HospitalState:
    """Two steps are applied, and it still has the weights that one step ago made."""
    fields = {"position": 9, "incarnation": 1, "sequence": 2, "parts": {0: DIGEST}} | more
    return HospitalState(Batches(4, below=2), [b"1", b"2"], DIGEST, unfiled=[0], **fields)


def saved(sequence: int = 2, batch: int = 2, read: int = 2, progress: float = 0.0) -> Saved:
    return Saved(prepare(step(sequence, batch), private_version=read), 0, 1.0, progress)


def filed(snapshot: int, party: str) -> Filed:
    return Filed(Part(snapshot, party, 0, DIGEST), 0)


@pytest.mark.parametrize(
    ("true", "false"),
    [
        (saved(), saved(sequence=3)),
        (saved(batch=3), saved(batch=1)),
        (saved(read=2), saved(read=3)),
        (saved(read=1), saved(read=0)),
        (saved(progress=0), saved(progress=-0.5)),
        (saved(progress=1), saved(progress=1.5)),
        (Refused(step(2), "no-room"), Refused(step(3), "no-room")),
        (Joined(A, 2, DIGEST, b"", 64), Joined(A, 3, DIGEST, b"", 64)),
        (Joined(A, 2, DIGEST, b"", 64), Joined(B, 2, DIGEST, b"", 64)),
        (Marked(1, 0, False), Marked(0, 0, False)),
        (filed(0, A), filed(1, A)),
        (filed(1, TRUNK), filed(1, A)),
    ],
    ids=lambda fact: type(fact).__name__,
)
def test_of_two_facts_only_one_could_come_next(true: Fact, false: Fact) -> None:
    assert standing().can_follow(Item(9, DIGEST, true), A)
    assert not standing().can_follow(Item(9, DIGEST, false), A)


def test_a_feed_does_not_go_back_in_the_log() -> None:
    items = [Item(position, DIGEST, Paused(True)) for position in (8, 9)]
    assert [standing().can_follow(item, A) for item in items] == [False, True]


def test_snapshots_cannot_fill_its_disk() -> None:
    full = standing(parts=dict.fromkeys(range(MOST_SNAPSHOTS), DIGEST))
    assert not full.can_follow(Item(9, DIGEST, Marked(MOST_SNAPSHOTS, 0, False)), A)


def test_a_new_hospital_asks_from_the_start() -> None:
    new = HospitalState(Batches(4), [b"0"], DIGEST)
    assert (new.follow, new.next_step(A)) == (Follow(0, 0, DIGEST), step(0, incarnation=0).id)
    assert not new.paused and not new.scored


def test_it_keeps_the_weights_that_a_step_in_flight_may_have_read() -> None:
    state = standing()
    for batch, weights in (2, b"3"), (3, b"4"):
        state.add_step(batch, weights, in_flight=3)
    assert list(map(state.state_after, (2, 3, 4))) == state.states == [b"2", b"3", b"4"]
