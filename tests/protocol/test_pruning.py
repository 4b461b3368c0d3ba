"""What the coordinator may prune by itself. Here every version of the trunk is a checkpoint."""

import pytest

from splitledger.protocol import rounds
from splitledger.protocol.accounts import Account, Batches
from splitledger.protocol.entries import (
    TRUNK,
    Join,
    Mark,
    Part,
    Prune,
    PruneAround,
    PruneWithConsent,
    Refused,
    Retire,
    Waive,
)
from splitledger.protocol.screening import could_count
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A, B, close, kinds, land, save, step
from tests.signing import honest


@pytest.fixture(autouse=True)
def three_rounds(state: State, monkeypatch: pytest.MonkeyPatch) -> None:
    """A's steps read versions 0, 1 and 2, and version 3 is the newest."""
    monkeypatch.setattr(rounds, "CHECKPOINT_ROUNDS", 1)
    for number in range(3):
        land(state, save(step(number), number, version=number), close(number + 1, number + 1))


def test_nothing_goes_that_is_not_waived(state: State) -> None:
    assert kinds(state, Prune(None, 1)) == []
    land(state, Waive(A, 2))
    assert kinds(state, Prune(None, 2)) == []
    assert (kinds(state, Prune(None, 1), Prune(None, 1)), state.pruned) == (["Rearranged"], 1)


def test_only_the_hospital_itself_can_waive(state: State) -> None:
    land(state, Waive(A, 4, signature=b"x" * 64), Waive(B, 4), Prune(None, 1))
    assert state.pruned == 0


def test_a_step_that_is_saved_while_the_entry_is_on_its_way_stops_it(state: State) -> None:
    land(state, Waive(A, 3))
    assert state.prunable == 2
    assert kinds(state, save(step(0, hospital=B)), Prune(None, 2)) == ["Saved"]


def test_a_hospital_that_was_overtaken_once_holds_pruning_back(state: State) -> None:
    land(state, Waive(A, 2), Prune(None, 1))
    assert land(state, save(late := step(0, hospital=B))) == [Refused(late, "pruned")]
    land(state, Waive(A, 3), Prune(None, 2))
    assert state.pruned == 1


def test_a_hospital_that_has_finished_or_is_retired_holds_nothing_back(state: State) -> None:
    land(state, save(step(3), 3, version=2), Waive(A, 4), save(step(0, hospital=B)))
    assert state.prunable == 0
    land(state, Retire(B))
    assert state.prunable == 3


def test_the_trunk_of_a_snapshot_is_filed_before_its_version_goes(state: State) -> None:
    land(state, Mark(0), save(step(3), 3, version=3), close(4, 4), Waive(A, 4))
    assert kinds(state, Prune(None, 4)) == []
    land(state, Part(0, TRUNK, 0, DIGEST), Prune(None, 4))
    assert state.pruned == 4


def test_what_an_account_notes_is_bounded_and_errs_towards_keeping() -> None:
    account = Account(Batches(100), 100)
    for version in range(50):
        account.batches.add(version)
        account.note_need(version)
    assert len(account.needs) == 8
    account.waive(40)
    assert min(account.needs) == 7
    account.waive(51)
    assert not account.needs


def test_a_full_account_never_notes_a_later_version_than_a_step_read() -> None:
    account = Account(Batches(100), 100)
    for batch, version in enumerate([*range(8), 3]):
        account.batches.add(batch)
        account.note_need(version)
    account.waive(9)
    assert list(account.needs) == [3]


def complete_snapshot(state: State, number: int) -> None:
    parts = (Part(number, name, state.accounts[name].incarnation, DIGEST) for name in (A, B))
    land(state, Mark(number), Part(number, TRUNK, 0, DIGEST), *parts)


def test_an_operator_prunes_only_to_a_snapshot_that_every_mirror_has(state: State) -> None:
    land(state, Join(A, 2, DIGEST, (), has_mirror=True), Waive(A, 3, 9, incarnation=2))
    complete_snapshot(state, 0)
    assert kinds(state, Prune(0), Waive(B, 0, 1), Prune(0)) == []
    assert could_count(state, A, honest(waive := Waive(A, 0, 1, incarnation=2)))
    assert kinds(state, waive, Prune(0)) == ["Rearranged"]
    assert not could_count(state, A, honest(Waive(A, 0, 9, incarnation=2)))


@pytest.mark.parametrize("way_out", [Retire(A), Join(A, 4, DIGEST, ()), Waive(A, 3, 1, 3)])
def test_a_hospital_that_starts_again_must_vouch_for_its_mirror_again(state, way_out) -> None:
    land(state, Join(A, 2, DIGEST, (), has_mirror=True))
    complete_snapshot(state, 0)
    land(state, Waive(A, 3, 1, 2), Join(A, 3, DIGEST, (), has_mirror=True), Prune(0))
    assert not state.pruned
    land(state, way_out, Prune(0))
    assert state.pruned == 3


@pytest.mark.parametrize("mirrored", [1, None], ids=["mirror", "consent"])
@pytest.mark.parametrize("way_out", [Retire(A), Waive(A, 0, None, 3), Waive(A, 3, 1, 3)])
def test_a_join_takes_back_what_an_order_to_prune_rested_on(state, mirrored, way_out) -> None:
    """B has saved no step, and so has nothing to lose."""
    land(state, Join(A, 2, DIGEST, (), has_mirror=bool(mirrored)))
    complete_snapshot(state, 0)
    land(state, Waive(A, 3, mirrored, 2), Join(A, 3, DIGEST, ()), PruneWithConsent(0))
    assert not state.pruned
    land(state, way_out, PruneWithConsent(0))
    assert state.pruned == 3


def test_a_waiver_does_not_outlast_the_process_whose_mirror_it_spoke_of(state: State) -> None:
    """The next process may have another mirror, which is empty."""
    land(state, Waive(A, 3), Waive(B, 3))
    version = state.prunable
    land(state, Join(A, 2, DIGEST, (), has_mirror=True), Prune(None, version))
    assert not state.pruned
    assert kinds(state, Waive(A, 3, incarnation=2), Prune(None, version)) == ["Rearranged"]


def test_a_waiver_that_lands_after_the_next_join_counts_for_nothing(state: State) -> None:
    complete_snapshot(state, 0)
    land(state, Waive(B, 3), Join(A, 2, DIGEST, (), has_mirror=True), late := Waive(A, 3, 1))
    assert kinds(state, Prune(None, 1), Prune(0)) == []
    assert not could_count(state, A, honest(late))


@pytest.mark.parametrize(("is_stored", "spared"), [(False, [1, 2]), (True, [1, 2, 3, 4])])
def test_only_what_a_hospital_may_need_is_spared(state: State, is_stored: bool, spared) -> None:
    state.newest_read = None if is_stored else state.newest_read
    for number in range(3):
        saved = save(step(number, hospital=B), number, version=3 + number)
        land(state, saved, close(4 + number, 4 + number))
    land(state, Waive(A, 2), Waive(B, 3))
    assert kinds(state, PruneAround(7), PruneAround(5), PruneAround(5)) == ["Rearranged"]
    land(state, Join(A, 2, DIGEST, (), has_mirror=True), PruneAround(5), PruneAround(4))
    assert [each for each in range(5) if not state.is_pruned(each)] == state.spared == spared
    land(state, Waive(A, 4, 0, incarnation=2), PruneAround(5))
    assert (state.pruned, state.spared) == (5, [])


@pytest.mark.parametrize(("rules", "spared"), [(3, [0, 1, 2]), (4, [])])
def test_a_complete_snapshot_frees_what_was_spared_though_nothing_newer_can_go(
    state: State, rules: int, spared: list[int]
) -> None:
    state.rules = rules
    land(state, Mark(0), Part(0, TRUNK, 0, DIGEST), PruneAround(3), Prune(0))
    assert (state.pruned, state.spared) == (3, [0, 1, 2])
    land(state, *(Part(0, name, 1, DIGEST) for name in state.snapshots[0].awaited))
    assert kinds(state, Prune(None, 3), PruneWithConsent(0)) == []
    land(state, Prune(0))
    assert (state.pruned, state.spared, kinds(state, Prune(0))) == (3, spared, [])
