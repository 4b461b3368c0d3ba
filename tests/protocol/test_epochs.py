"""The log marks each epoch, finds the best one from the shared scores, and can end a run early."""

import copy

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.config.versions import FIRST, SECOND, THIRD
from splitledger.protocol.accounts import Batches
from splitledger.protocol.disk_needs import planned_snapshots
from splitledger.protocol.entries import (
    Admit,
    Begin,
    Fact,
    GroupCommit,
    Join,
    Mark,
    Marked,
    NoScore,
    Pause,
    Refuse,
    Resume,
    Retire,
    Score,
    Stop,
    StopWaiting,
)
from splitledger.protocol.snapshots import usual_snapshot
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A, B, kinds, land, save, step

JOB = Job(studies=(64, 64), epochs=10, in_flight=2, training=Training(patience=2))


def begun(job: Job = JOB, higher_is_better: bool = True) -> State:
    state, terms = State.initial(job, "run"), Begin("job", "", higher_is_better=higher_is_better)
    land(state, terms, Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ()))
    return state


def train(state: State, steps: int, hospitals: tuple[str, ...] = (A, B)) -> list[Fact]:
    facts = []
    for hospital in hospitals * steps:
        account = state.accounts[hospital]
        own = step(account.sequence, account.batches.below, hospital)
        facts += land(state, save(own, private_version=account.batches.saved))
    return facts


def score(state: State, hospital: str, *thousandths: int) -> list[str]:
    return kinds(state, *(Score(hospital, n, each) for n, each in enumerate(thousandths, start=1)))


def withhold(state: State, hospital: str, *epochs: int) -> list[str]:
    return kinds(state, *(NoScore(hospital, n, "withheld") for n in epochs))


def best(state: State) -> list[int]:
    return [each.epochs for each in state.snapshots if each.is_best]


def test_each_epoch_gets_one_snapshot_and_the_last_is_the_final_one() -> None:
    marks = [fact for fact in train(begun(), 20) if isinstance(fact, Marked)]
    assert marks == [Marked(n - 1, 4 * n, n == 10, n) for n in range(1, 11)]


def marks_of_one_write(job: Job) -> list[Marked]:
    """Both hospitals' first three epochs are saved by one write to the ledger."""
    steps = (step(n, n, hospital) for n in range(6) for hospital in (A, B))
    write = GroupCommit(tuple(entry for each in steps for entry in save(each).entries))
    return [fact for fact in land(begun(replace(job, in_flight=6)), write) if type(fact) is Marked]


def test_epochs_that_end_in_one_write_each_get_their_snapshot() -> None:
    assert marks_of_one_write(JOB) == [Marked(n - 1, 4 * n, False, n) for n in (1, 2, 3)]


def test_a_stored_job_marks_only_the_last_epoch_of_a_write() -> None:
    assert marks_of_one_write(replace(JOB, versions=THIRD)) == [Marked(0, 12, False, 3)]


UNEVEN = replace(JOB, studies=(640, 160), epochs=30)


def test_the_best_is_an_epoch_that_every_hospital_has_had() -> None:
    train(state := begun(UNEVEN), 600, hospitals=(A,))
    assert [each.epochs for each in state.snapshots] == [0, 0, 0, 9, 16, 23]
    assert [each.steps // 20 for each in state.snapshots] == [3, 5, 9, 11, 18, 25]
    assert all(each.behind == [B] and not each.as_told_to(A).behind for each in state.snapshots[3:])
    for hospital in A, B:
        score(state, hospital, *range(900, 870, -1))
    assert not (best(state) or state.stopped)
    train(state, 150, hospitals=(B,))
    for hospital in A, B:
        score(state, hospital, *range(900, 870, -1))
    assert best(state) == [24]


def test_the_epochs_without_a_hospital_count_once_it_is_retired() -> None:
    train(state := begun(UNEVEN), 500, hospitals=(A,))
    score(state, A, *range(900, 870, -1))
    land(state, Retire(B))
    assert best(state) == [9] and state.stopped


def test_a_short_absence_costs_no_epoch() -> None:
    state = begun(replace(UNEVEN, studies=(640, 640), training=Training(keep_best=True)))
    for _ in range(150):
        train(state, 1, hospitals=(A, A, B))
    train(state, 200, hospitals=(A,))
    train(state, 100)
    train(state, 350, hospitals=(B,))
    assert [each.epochs for each in state.snapshots] == [*range(1, 8), 0, *range(8, 31)]
    assert not any(each.behind for each in state.snapshots)


def test_the_estimates_of_disk_space_count_the_spare_snapshots() -> None:
    state = begun(job := replace(UNEVEN, studies=(640, 640), training=Training(keep_best=True)))
    for _ in range(3):
        train(state, 200, hospitals=(A,))
        train(state, 200, hospitals=(B,))
    assert job.epochs < len(state.snapshots) <= planned_snapshots(job)


def test_a_stop_makes_no_epoch_of_a_hospital_that_is_far_behind() -> None:
    train(state := begun(UNEVEN), 300, hospitals=(A,))
    land(state, Stop())
    train(state, 2)
    assert state.snapshots[-1].final and state.snapshots[-1].behind == [B]


@pytest.mark.parametrize("times_as_fast", [2, 5])
def test_a_hospital_that_is_only_slower_keeps_every_epoch(times_as_fast: int) -> None:
    state = begun(replace(UNEVEN, studies=(320, 320)))
    for _ in range(300):
        train(state, min(times_as_fast, state.accounts[A].batches.left), hospitals=(A,))
        train(state, 1, hospitals=(B,))
    assert [(e.epochs, e.behind) for e in state.snapshots] == [(n + 1, []) for n in range(30)]


def test_epochs_pass_without_a_hospital_that_has_died() -> None:
    train(state := begun(replace(UNEVEN, studies=(640, 640))), 45)
    train(state, 555, hospitals=(A,))
    assert [each.epochs for each in state.snapshots if each.behind] == [11, 18, 25]


def test_a_stored_job_marks_its_epochs_as_it_did() -> None:
    train(state := begun(UNEVEN.with_versions(SECOND)), 200, hospitals=(A,))
    assert not state.snapshots


def test_no_epoch_passes_while_a_hospital_is_away() -> None:
    """Or the others would use up the run's patience alone."""
    train(state := begun(), 20, hospitals=(A,))
    assert not state.snapshots
    train(state, 2, hospitals=(B,))
    assert [each.epochs for each in state.snapshots] == [1]


def test_a_job_that_does_not_keep_its_best_marks_no_epoch_and_heeds_no_score() -> None:
    train(state := begun(replace(JOB, training=Training())), 20)
    assert score(state, A, *range(10)) == [] and len(state.snapshots) == 1 and best(state) == []


def test_only_epochs_that_every_sharing_hospital_has_scored_are_compared() -> None:
    train(state := begun(), 8)
    land(state, Score(B, 1, 500), Score(B, 2, 700))
    score(state, A, 800, 700, 990)
    assert best(state) == [2] and usual_snapshot(state.snapshots) == 1
    land(state, Retire(B))
    assert best(state) == [3]


def test_the_best_error_is_the_lowest_and_the_first_of_its_equals() -> None:
    train(state := begun(higher_is_better=False), 8)
    withhold(state, B, 1, 2, 3)
    score(state, A, 900, 400, 400)
    assert best(state) == [2]


def test_a_score_cannot_be_changed_or_given_before_its_snapshot() -> None:
    land(state := begun(), Score(A, 2, 999))
    train(state, 4)
    withhold(state, B, 1, 2)
    land(state, Score(A, 1, 600), Score(A, 2, 500), Score(A, 2, 900))
    assert best(state) == [1]


def test_a_hospital_is_told_the_best_epoch_and_nobodys_scores() -> None:
    train(state := begun(), 2)
    withhold(state, B, 1)
    score(state, A, 600)
    told = state.snapshots[0].as_told_to(B)
    assert told.is_best and A not in repr(told)


def test_the_run_stops_when_its_patience_is_spent_and_not_before() -> None:
    train(state := begun(), 8)
    withhold(state, B, 1, 2, 3, 4)
    assert score(state, A, 500, 700, 700) == []
    assert kinds(state, Score(A, 4, 600)) == ["Stopped"]
    marks = [fact for fact in train(state, 2) if isinstance(fact, Marked)]
    assert marks == [Marked(4, 20, True, 5)]


@pytest.mark.parametrize(("rules", "chosen"), [(4, 5), (5, 2)])
def test_an_epoch_that_only_late_scores_let_be_trained_is_not_the_best(rules, chosen) -> None:
    train(state := begun(replace(JOB, versions=replace(JOB.versions, rules=rules))), 10)
    withhold(state, B, 1, 2, 3, 4, 5)
    assert score(state, A, 500, 700, 600, 600, 900) == ["Stopped"] and best(state) == [chosen]


def test_no_run_is_stopped_before_its_slowest_hospital_has_given_its_first_score() -> None:
    train(state := begun(), 8)
    assert score(state, A, 900, 900, 900, 900) == [] and best(state) == []
    assert score(state, B, 500, 600, 700, 800) == [] and best(state) == [4]


def test_a_hospital_that_stops_sharing_counts_no_more_and_counts_again_once_it_has_shared() -> None:
    train(state := begun(replace(JOB, training=Training(keep_best=True))), 6)
    score(state, A, 500, 600, 700)
    score(state, B, 900)
    withhold(state, B, 1, 2, 3)
    assert best(state) == [3]
    score(state, B, 100, 500, 500)
    assert best(state) == [1]


def test_a_run_pauses_once_if_no_hospital_shares_its_scores() -> None:
    train(state := begun(), 4)
    assert withhold(state, A, 1, 2) == []
    assert withhold(state, B, 1) == ["Paused"] and state.paused
    land(state, Resume(0))
    assert withhold(state, B, 1, 2) == [] and not state.paused


def test_a_hospital_that_never_came_does_not_keep_a_run_without_scores_going() -> None:
    state = State.initial(JOB, "run")
    land(state, Begin("job", ""), Join(A, 1, DIGEST, ()), Retire(B))
    train(state, 2, hospitals=(A,))
    assert withhold(state, A, 1) == ["Paused"]


@pytest.mark.parametrize(("job", "steps"), [(JOB.with_versions(FIRST), 4), (JOB, 20)])
def test_neither_an_old_run_nor_a_trained_one_pauses_for_scores(job: Job, steps: int) -> None:
    train(state := begun(job), steps)
    assert withhold(state, A, 1) + withhold(state, B, 1) == [] and not state.paused


def test_a_hospital_whose_scores_are_of_other_studies_counts_no_more() -> None:
    train(state := begun(), 6)
    score(state, A, 500, 600, 700)
    score(state, B, 900)
    land(state, *(Score(B, n, 100, held_out=b"corrected labels") for n in (1, 2, 3)))
    assert best(state) == [3] and not state.stopped


def test_no_epoch_is_the_best_once_nobody_shares() -> None:
    train(state := begun(), 4)
    score(state, A, 900)
    withhold(state, B, 1, 2)
    withhold(state, A, 2)
    assert best(state) == [] and usual_snapshot(state.snapshots) == 1


def test_an_epoch_that_a_hospital_has_failed_to_score_is_not_the_best_and_holds_up_no_other() -> (
    None
):
    train(state := begun(), 6)
    score(state, A, 900, 600, 700)
    land(state, NoScore(B, 1, "failed"), NoScore(B, 1, "withheld"), Score(B, 2, 900))
    land(state, Score(B, 3, 500))
    assert best(state) == [2]


def test_a_hospital_that_can_never_score_itself_leaves_the_choice_to_the_others() -> None:
    train(state := begun(), 4)
    score(state, A, 900, 600)
    land(state, NoScore(B, 1, "failed"), NoScore(B, 2, "failed"))
    assert best(state) == [1]


def test_the_best_epoch_is_one_in_which_an_admitted_hospital_has_a_part() -> None:
    train(state := begun(), 2)
    land(state, Score(A, 1, 900), Score(B, 1, 900), Admit(late := "hospital-2", 64))
    assert best(state) == []
    land(state, Join(late, 1, DIGEST, ()))
    train(state, 6, hospitals=(A, B, late))
    land(state, *(Score(name, n, 1000 - 100 * n) for name in (A, B) for n in (2, 3)))
    assert withhold(state, late, 2, 3) == [] and best(state) == [2]


@pytest.mark.parametrize("unit", [1e-7, 1.0, 1e6])
def test_the_best_epoch_is_the_same_in_any_unit(unit: float) -> None:
    train(state := begun(higher_is_better=False), 6)
    errors = list(enumerate([0.815, 0.1829, 0.1831], start=1))
    land(state, *(Score.of(name, n, unit * error) for name in (A, B) for n, error in errors))
    assert best(state) == [2]


def test_a_stop_leaves_every_batch_that_may_be_open_and_no_other() -> None:
    state = begun()
    land(state, Refuse(step(0), "no-room"), save(step(1)))  # so batches 0 and 2 may be open
    assert kinds(state, Stop(), Stop(), Admit("hospital-2", 64)) == ["Stopped"]
    assert [state.may_grant(step(2, batch)) for batch in range(4)] == [True, False, True, False]
    assert state.steps_left == 4


def test_a_hospital_that_counts_its_studies_after_a_stop_trains_no_more_for_that() -> None:
    land(state := State.initial(JOB, "run"), Begin("job", ""), Stop())
    land(state, Join(A, 1, DIGEST, (), studies=200))
    assert state.steps_left == 4


def test_a_stop_ends_a_pause_and_no_later_pause_holds_the_last_steps() -> None:
    land(state := begun(), Pause(0))
    assert kinds(state, Stop()) == ["Stopped", "Paused"] and not state.paused
    assert kinds(state, Pause(0), Pause(1), Resume(0), Stop()) == []


def test_a_run_whose_patience_is_spent_in_a_pause_stays_paused_until_it_is_told_to_stop() -> None:
    train(state := begun(), 8)
    withhold(state, B, 1, 2, 3, 4)
    land(state, Pause(0))
    score(state, A, 500, 700, 700, 600)
    assert state.stopped and state.paused
    assert kinds(state, Stop()) == ["Paused"] and not state.paused


@pytest.mark.parametrize("first", [False, True])
@pytest.mark.parametrize("second", [False, True])
def test_a_cancellation_counts_before_or_after_a_stop(first: bool, second: bool) -> None:
    land(state := begun(), Stop(first))
    steps_left = state.steps_left
    assert kinds(state, Stop(second)) == [] and state.steps_left == steps_left
    assert state.cancelled == (first or second)


def test_a_stopped_run_can_be_cancelled_until_its_final_snapshot_is_complete() -> None:
    land(state := begun(), Stop())
    train(state, state.steps_left)
    assert state.is_trained and not state.finished
    late = copy.deepcopy(state)
    late.snapshots[-1].awaited = []
    for each in state, late:
        land(each, Stop(is_cancellation=True))
    assert state.cancelled and late.finished and not late.cancelled


def test_a_stop_after_the_end_changes_nothing() -> None:
    train(state := begun(), 20)
    assert kinds(state, Stop()) == [] and not state.stopped


def test_a_stop_leaves_no_gap_below_a_saved_batch() -> None:
    for saved, total in ((), 1), ((5, 3), 6):
        batches = Batches(10, above=[*saved])
        batches.cut_short(in_flight=1)
        assert batches.total == total


def test_the_final_snapshot_ends_the_last_epoch_though_no_other_was_marked() -> None:
    train(state := begun(), 20, hospitals=(A,))
    land(state, Retire(B))
    assert [each.epochs for each in state.snapshots] == [10]


def test_a_snapshot_that_ends_no_epoch_takes_no_score() -> None:
    state = begun()
    assert usual_snapshot(state.snapshots) == 0
    land(state, Mark(0), Score(A, 0, 900))
    assert not state.snapshots[0].scores


def test_the_scores_are_named_by_the_runs_terms() -> None:
    land(state := State.initial(JOB, "run"), Begin("job", "", metric="Dice"))
    assert state.metric == "Dice"


def test_the_best_epoch_is_open_to_change_until_the_log_says_otherwise() -> None:
    """Although all have answered, for a hospital may come to share the scores that it withheld."""
    train(state := begun(Job(studies=(64, 64), epochs=2, training=Training(keep_best=True))), 4)
    for snapshot in state.snapshots:
        snapshot.awaited, snapshot.parts = [], dict.fromkeys((A, B), DIGEST)
    land(state, Score(A, 1, 500), Score(A, 2, 600), *(NoScore(B, n, "withheld") for n in (1, 2)))
    assert not state.may_change_best and state.is_best_open
    land(state, StopWaiting(), Score(B, 1, 900), Score(B, 2, 100))
    assert usual_snapshot(state.snapshots) == 1 and not state.is_best_open


def test_the_last_scores_are_given_up_only_once_the_run_has_finished() -> None:
    land(state := begun(), StopWaiting())
    train(state, 20)
    assert state.may_change_best
    state.snapshots[-1].awaited = []
    land(state, StopWaiting())
    assert not state.may_change_best


@pytest.mark.parametrize("has_stopped_waiting", [False, True])
def test_a_score_that_was_given_up_changes_no_best_epoch(has_stopped_waiting: bool) -> None:
    """The other hospitals may have shared their evaluations of the best so far."""
    train(state := begun(Job(studies=(64, 64), epochs=2, training=Training(keep_best=True))), 4)
    for snapshot in state.snapshots:
        snapshot.awaited, snapshot.parts = [], dict.fromkeys((A, B), DIGEST)
    land(state, Score(A, 1, 500), Score(B, 1, 500), Score(A, 2, 900))
    land(state, *[StopWaiting()] * has_stopped_waiting, Score(B, 2, 900))
    assert usual_snapshot(state.snapshots) == (0 if has_stopped_waiting else 1)
