"""A hospital's first `Join` says how many studies it has, and nothing changes that afterwards."""

import pytest

from splitledger.protocol.entries import Admit, Begin, Join, Retire
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, JOB, A, B, kinds, land, save, step


@pytest.fixture
def state() -> State:
    """The job plans 4 steps for A and 2 for B, and neither has joined."""
    state = State.initial(JOB, "run")
    land(state, Begin("job", "numerics"))
    return state


def join(hospital: str, studies: int, incarnation: int = 1) -> Join:
    return Join(hospital, incarnation, DIGEST, (), studies=studies)


def test_the_run_ends_with_the_last_counted_batch_and_no_sooner(state: State) -> None:
    land(state, join(A, 5), save(step(0)))
    assert kinds(state, save(step(1), private_version=1)) == ["Refused"]
    assert not state.is_trained
    land(state, join(B, 65), *(save(step(n, hospital=B), private_version=n) for n in range(2)))
    assert kinds(state, save(step(2, hospital=B), private_version=2)) == ["Saved", "Marked"]


def test_a_later_or_rival_count_changes_nothing_and_the_hospital_is_told(state: State) -> None:
    told = land(state, join(A, 200), join(A, 90), join(A, 90, incarnation=2))
    assert [fact.studies for fact in told] == [200, 200] and state.steps_left == 7 + 2


def test_a_hospital_cannot_stretch_the_run_without_bound(state: State) -> None:
    assert kinds(state, join(B, 257)) == [] and state.steps_left == 6
    assert kinds(state, join(B, 256)) == ["Joined"]


def test_a_hospital_is_retired_with_the_steps_that_it_counted(state: State) -> None:
    land(state, join(A, 500), Retire(A))
    assert state.steps_left == 2


def test_an_admitted_hospital_counts_too_and_the_plan_stays(state: State) -> None:
    land(state, Admit("hospital-2", 40), join("hospital-2", 100), join(A, 1))
    job = state.grown(JOB)
    assert [job.steps_of(name) for name in job.hospitals] == [1, 2, 4]
    assert (job.admitted, job.total_steps, job.identity()) == (
        {"hospital-2": 40},
        6,
        JOB.identity(),
    )


def test_a_hospital_has_the_planned_studies_until_it_has_counted(state: State) -> None:
    land(state, join(A, 200))
    assert [state.accounts[name].studies for name in (A, B)] == [200, 64]
