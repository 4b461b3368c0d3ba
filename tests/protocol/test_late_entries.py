"""Entries that come too early, too late, twice or from nowhere, and the edge of every bound."""

import pytest
from msgspec.structs import replace

from splitledger.protocol.entries import (
    TRUNK,
    Add,
    Admit,
    Begin,
    Drain,
    Elect,
    Enlist,
    Entry,
    Evaluation,
    Join,
    Leave,
    Mark,
    Marked,
    Part,
    Pause,
    Prune,
    Refuse,
    Resume,
    Retire,
    Retired,
    Score,
    Seal,
)
from splitledger.protocol.lease import Lease
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob
from tests.protocol.scripts import DIGEST, JOB, A, B, close, kinds, land, prepare, save, step

C = "hospital-2"


def parts(snapshot: int) -> list[Part]:
    return [Part(snapshot, party, int(party != TRUNK), DIGEST) for party in (TRUNK, A, B)]


def test_nothing_counts_before_the_run_has_begun() -> None:
    state = State.initial(JOB.grown([32], added_servers=1), "run")
    assert kinds(state, Mark(0), Retire(A), Begin("job", "numerics")) == ["Begun"]
    assert (state.position, state.grown(JOB)) == (3, JOB)


@pytest.mark.parametrize(
    "entry",
    [
        Begin("another", "numerics"),
        Mark(1),
        Part(0, A, 1, DIGEST),
        Prune(0),
        Retire("trunk-9"),
        Refuse(step(0, hospital=C), "no-room"),
        Score(C, 1, 500),
        Evaluation(A, 0, ()),
        Add("trunk-4", "there:1"),
        Enlist("trunk-0"),
        Elect("trunk-1", 2),
        Elect("trunk-9", 1),
        Resume(0),
        close(1, 0),
        prepare(step(4)),
        prepare(step(0, incarnation=2)),
    ],
    ids=lambda entry: type(entry).__name__,
)
def test_an_entry_that_does_not_find_what_it_expects_changes_nothing(
    state: State, entry: Entry
) -> None:
    before = repr(replace(state, position=0, chain_hash=b""))
    assert kinds(state, entry) == []
    assert repr(replace(state, position=0, chain_hash=b"")) == before


@pytest.mark.parametrize(
    "entry",
    [Mark(0), Retire(B), Elect("trunk-1", 1), Pause(0)],
    ids=lambda entry: type(entry).__name__,
)
def test_an_entry_that_lands_twice_counts_once(state: State, entry: Entry) -> None:
    assert (len(land(state, entry)), land(state, entry)) == (1, [])


def test_the_state_says_where_a_server_was_retired(state: State) -> None:
    land(state, Retire("trunk-1"))
    assert state.roster.places["trunk-1"].since == 4


def test_an_election_names_the_coordinator(state: State) -> None:
    land(state, Elect("trunk-1", 1), Elect("trunk-2", 1))
    assert (state.coordinator, state.elections) == ("trunk-1", 1)


def test_only_untrained_batches_are_granted_and_only_so_far_ahead(state: State) -> None:
    land(state, Refuse(step(0), "no-room"), save(step(1)), Refuse(step(2), "no-room"))
    sequences = [n for n in range(9) if state.may_grant(step(n, batch=0))]
    batches = [n for n in range(9) if state.may_grant(step(3, batch=n))]
    assert (sequences, batches, state.refused) == ([3, 4, 5, 6], [0, 2, 3], 2)


def test_a_hospital_has_no_step_before_it_has_joined(state: State) -> None:
    land(state, Admit(C, 1))
    assert not any(state.may_grant(step(0, 0, C, incarnation)) for incarnation in (0, 1))


def test_a_step_is_over_once_it_is_decided_or_fenced(state: State) -> None:
    def over() -> list[bool]:
        return [state.is_over(step(sequence).id) for sequence in (0, 1)]

    assert over() == [False, False]
    land(state, save(step(0)), prepare(step(1)))
    assert over() == [True, False]
    land(state, Retire(A))
    assert over() == [True, True] and not state.accounts[A].prepared


def test_a_seal_is_for_the_first_save_of_its_step(state: State) -> None:
    first, lease = prepare(step(0)), Lease(step(0), expires_s=10)
    land(state, first, second := replace(first, server="trunk-1"))
    assert lease.verdict(second, state, now_s=0) is None
    assert lease.verdict(first, state, now_s=0) == Seal(step(0).id, 10_000)
    assert land(state, Seal(step(0).id, 1))[0].save == first
    assert isinstance(lease.verdict(second, state, now_s=0), Refuse)


def test_what_a_new_self_has_prepared_is_not_its_old_selfs(state: State) -> None:
    land(state, Join(A, 2, DIGEST, ()), prepare(step(0, incarnation=2)))
    assert state.prepared(step(0).id) is None


def test_a_step_that_read_weights_which_its_hospital_has_dropped_is_refused() -> None:
    state = State.initial(replace(JOB, in_flight=2), "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()))
    assert kinds(state, *map(save, map(step, range(3)))) == ["Saved", "Saved", "Refused"]


def test_a_score_does_not_take_the_place_of_a_later_one(state: State) -> None:
    land(state, Score(A, 2, 600), Score(A, 2, 700), Score(A, 1, 500), Retire(A), Score(A, 3, 800))
    assert state.accounts[A].score.digits == 700


def test_a_hospital_files_its_part_once_and_need_not_wait_for_the_trunks(state: State) -> None:
    assert land(state, save(step(0)), Mark(0))[-1] == Marked(0, 1, final=False)
    assert kinds(state, Part(0, A, 1, DIGEST), Part(0, A, 1, b"\1" * 16)) == ["Filed"]
    assert (state.snapshots[0].parts, state.snapshots[0].trunk_blob) == ({A: DIGEST}, None)
    land(state, close(1, 1), save(step(1)), close(2, 2), Part(0, TRUNK, 0, DIGEST))
    assert state.snapshots[0].trunk_blob == Blob("state", "1", DIGEST)


def test_a_hospital_is_told_nothing_of_the_others_parts(state: State) -> None:
    land(state, Mark(0), *parts(0)[:2])
    assert state.snapshots[0].as_told_to(B) == Snapshot(0, False, 0, ["someone"], {TRUNK: DIGEST})
    land(state, *parts(0))
    assert state.snapshots[0].as_told_to(B).parts.keys() == {TRUNK, B}
    assert state.snapshots[0].as_told_to(B).complete


def test_the_run_waits_for_hospitals_until_their_last_parts_are_in(state: State) -> None:
    land(state, Mark(0), *parts(0), Admit(C, 1), Retire(C))
    assert (state.awaited_hospitals(), state.finished) == ([A, B], False)
    steps = [*map(step, range(4)), step(0, hospital=B), step(1, hospital=B)]
    land(state, *map(save, steps), close(1, 6), *parts(1)[:2])
    assert (state.awaited_hospitals(), state.finished) == ([B], False)
    land(state, *parts(1))
    assert (state.awaited_hospitals(), state.finished) == ([], True)


def test_pruning_waits_for_every_earlier_snapshot_and_never_goes_back(state: State) -> None:
    for number in range(3):
        land(state, save(step(number), version=number), close(number + 1, number + 1), Mark(number))
    land(state, save(step(3), version=3), *parts(1), *parts(2))
    assert kinds(state, Prune(1)) == []
    land(state, *parts(0))
    assert kinds(state, Prune(3)) == []
    assert (kinds(state, Prune(1), Prune(1), Prune(0)), state.pruned) == (["Rearranged"], 2)


def test_a_drain_that_was_called_off_is_not_finished_by_its_late_entries(state: State) -> None:
    roster = state.roster
    land(state, drain := Drain("trunk-0", 0))
    leave = Leave("trunk-0", roster.places["trunk-0"].since)
    land(state, Retire("trunk-1"), Add("trunk-3", "there:1"), Enlist("trunk-3"))
    assert kinds(state, drain) == []
    land(state, Drain("trunk-0", roster.places["trunk-0"].since))
    assert roster.places["trunk-0"].since == state.position
    assert kinds(state, leave) == []
    land(state, Add("trunk-4", "there:2"), Retire("trunk-4"))  # two stay, so the drain goes on
    assert land(state, Leave("trunk-0", roster.places["trunk-0"].since))[-1] == Retired("trunk-0")


def test_a_job_grows_by_the_nodes_that_have_come(state: State) -> None:
    land(state, Admit(C, 33), Add("trunk-3", "there:1"))
    assert state.grown(JOB) == JOB.grown([33], added_servers=1).counting({A: 128, B: 64})
