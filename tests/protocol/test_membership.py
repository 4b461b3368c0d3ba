"""Races between an operator's orders and everything else."""

from splitledger.protocol.entries import (
    TRUNK,
    Add,
    Admit,
    Admitted,
    Drain,
    Enlist,
    Join,
    Leave,
    Mark,
    Part,
    Pause,
    Prune,
    Refused,
    Resume,
    Retire,
)
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.state import State
from splitledger.protocol.steps import StepId
from tests.protocol.scripts import DIGEST, A, B, close, kinds, land, save, step

C = "hospital-2"


def test_a_pause_that_lands_late_does_not_undo_its_resumption(state: State) -> None:
    land(state, Pause(0), Resume(0), Pause(0))
    assert not state.paused
    land(state, Pause(1), Resume(0))
    assert state.paused


def test_a_hospital_is_admitted_once_and_told_of_a_pause_that_it_missed(state: State) -> None:
    assert not state.is_over(StepId(C, 1, 0))  # or a server that is behind would drop its gradients
    before = state.accounts[A].planned + state.accounts[B].planned
    [_, admitted] = land(state, Pause(0), Admit(A, 1), Admit(C, 33), Admit(C, 64))
    assert admitted == Admitted(C, 33, state.terms, paused=True, studies_before=before)
    assert state.steps_left == 4 + 2 + 2


def test_no_hospital_is_admitted_once_the_final_snapshot_is_marked(state: State) -> None:
    land(state, Retire(A), Retire(B))
    assert kinds(state, Admit(C, 1), Join(C, 1, DIGEST, ())) == []


def test_a_server_counts_from_when_it_enlists_until_it_leaves(state: State) -> None:
    roster = state.roster
    land(state, Enlist("trunk-3"), Add("trunk-3", "there:1"), Add("trunk-3", "elsewhere:1"))
    assert not roster.counts("trunk-3") and roster.addresses == {"trunk-3": "there:1"}
    land(state, Enlist("trunk-3"), Leave("trunk-0", 0), Drain("trunk-0", 0))
    assert roster.counts("trunk-3") and kinds(state, save(step(0))) == ["Saved"]
    land(state, Leave("trunk-0", roster.places["trunk-0"].since))
    assert not roster.counts("trunk-0") and kinds(state, save(step(1))) == ["Refused"]


def test_drains_never_leave_fewer_than_two_servers(state: State) -> None:
    assert kinds(state, Drain("trunk-0", 0), Drain("trunk-1", 0)) == ["Rearranged"]
    assert state.roster.at("draining") == ["trunk-0"]
    leave = Leave("trunk-0", state.roster.places["trunk-0"].since)
    land(state, Retire("trunk-2"), leave)
    assert state.roster.at("serving") == ["trunk-0", "trunk-1"]


def test_a_new_server_takes_its_share_of_the_rounds_and_moves_no_other() -> None:
    before = Roster({f"trunk-{index}": Place() for index in range(16)}, 16)
    after = Roster(before.places | {"trunk-16": Place()}, 16)
    moved = [n for n in range(16 * 17 * 10) if before.first_for(n) != after.first_for(n)]
    assert len(moved) == 16 * 10 and {after.first_for(n) for n in moved} == {16}


def test_a_retired_server_closes_no_round(state: State) -> None:
    land(state, save(step(0)), Retire("trunk-0"), close(1, 1))
    assert (state.saved, state.version) == (1, 0)


def test_pruning_keeps_what_later_steps_read_and_refuses_older_reads(
    state: State,
) -> None:
    land(state, save(step(0)), close(1, 1), save(step(1), 1), close(2, 2), Mark(0))
    land(state, save(step(2), 2, version=1), Part(0, TRUNK, 0, DIGEST), Part(0, A, 1, DIGEST))
    assert kinds(state, Prune(0)) == []
    land(state, Part(0, B, 1, DIGEST), Prune(0))
    assert state.pruned == 1
    assert land(state, save(late := step(0, hospital=B))) == [Refused(late, "pruned")]


def test_the_newest_server_takes_its_share_from_those_added_before_it_too() -> None:
    roster = Roster({f"trunk-{index}": Place() for index in range(4)}, 1)
    assert [roster.first_for(number) for number in range(7)] == [3, 0, 1, 2, 3, 0, 2]
