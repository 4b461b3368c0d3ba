"""Races between proposals, as short scripts: the entries as they land, and what they decide."""

import msgspec
import pytest

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.config.versions import FIRST
from splitledger.protocol.entries import (
    TRUNK,
    Begin,
    Closed,
    Join,
    Mark,
    Part,
    Refuse,
    Refused,
    Retire,
    Saved,
    Seal,
    Stop,
    encode,
)
from splitledger.protocol.lease import Lease
from splitledger.protocol.rights import may_propose
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A, B, close, kinds, land, prepare, save, sealed, step


def test_a_retried_save_counts_once(state: State) -> None:
    assert kinds(state, save(step(0)), save(step(0))) == ["Saved"]


def test_whichever_of_save_and_refuse_lands_first_is_final(state: State) -> None:
    assert kinds(state, save(step(0)), Refuse(step(0), "server-lost")) == ["Saved"]
    assert kinds(state, Refuse(step(1), "server-lost"), save(step(1))) == ["Refused"]


def test_a_step_cannot_overtake_an_earlier_one_of_its_hospital(state: State) -> None:
    assert kinds(state, save(step(1))) == []
    assert kinds(state, save(step(0, hospital=B))) == ["Saved"]


def test_a_saved_batch_is_not_saved_again_under_a_new_id(state: State) -> None:
    assert kinds(state, save(step(0)), save(step(1, batch=0))) == ["Saved", "Refused"]


def test_a_refused_batch_is_trained_again_while_later_steps_stand(state: State) -> None:
    land(state, Refuse(step(0), "lease-expired"), save(step(1)), save(step(2, batch=0)))
    assert (state.accounts[A].batches.below, state.refused) == (2, 1)


def test_joining_again_refuses_what_was_open_and_fences_the_old_self(state: State) -> None:
    land(state, save(step(0)))
    facts = land(state, Join(A, 2, DIGEST, (step(0), step(1), step(2))))
    assert facts[:-1] == [Refused(step(1), "fenced"), Refused(step(2), "fenced")]
    assert kinds(state, save(step(1)), save(step(3)), Join(A, 2, DIGEST, ())) == []
    assert kinds(state, save(step(0, batch=1, incarnation=2))) == ["Saved"]


def test_joining_refuses_no_other_hospitals_steps(state: State) -> None:
    assert kinds(state, Join(A, 2, DIGEST, (step(0, hospital=B),))) == ["Joined"]


@pytest.mark.parametrize("read", [{"private_version": 1}, {"version": 1}])
def test_a_step_that_read_weights_from_the_future_is_refused(
    state: State, read: dict[str, int]
) -> None:
    assert kinds(state, save(step(0), **read)) == ["Refused"]


def test_of_two_coordinators_the_first_counts(state: State) -> None:
    land(state, save(step(0)), save(step(1)), save(step(2)))
    (closed,) = land(state, close(1, 2), close(1, 3), close(2, 4))
    assert isinstance(closed, Closed)
    assert (closed.facts.steps, len(state.unapplied)) == (2, 1)


def test_a_late_step_is_saved_but_weighs_less(state: State) -> None:
    steps = [*map(step, range(4)), step(0, hospital=B)]
    facts = land(state, *map(save, steps))
    weights = [fact.weight for fact in facts if isinstance(fact, Saved)]
    assert weights == pytest.approx([1, 1, 1, 4 / 9, 1 / 4])


def test_no_round_reaches_past_a_snapshot(state: State) -> None:
    land(state, save(step(0)), Mark(0), save(step(1)))
    assert kinds(state, Part(0, TRUNK, 0, DIGEST), close(1, 2)) == []
    assert kinds(state, close(1, 1), Part(0, TRUNK, 0, DIGEST)) == ["Closed", "Filed"]


def test_a_snapshot_is_pending_until_every_party_is_in_or_retired(state: State) -> None:
    land(state, Mark(0), Part(0, TRUNK, 0, DIGEST), Join(A, 2, DIGEST, ()), Part(0, A, 1, DIGEST))
    assert state.snapshots[0].awaited == [A, B]
    land(state, Part(0, A, 2, DIGEST), Retire(B))
    assert state.snapshots[0].complete


def test_retiring_fences_a_hospital_and_lets_the_job_end(state: State) -> None:
    land(state, save(step(0, hospital=B)), save(step(1, hospital=B)))
    assert kinds(state, Retire(A)) == ["Retired", "Marked"]
    assert kinds(state, save(step(0)), Join(A, 2, DIGEST, ()), Mark(1)) == []


def test_a_step_of_a_hospital_that_is_yet_to_be_admitted_is_not_over(state: State) -> None:
    assert not state.is_over(step(0, hospital="hospital-9").id)


def test_nonsense_takes_a_position_and_decides_nothing(state: State) -> None:
    before = state.position, state.chain_hash
    assert state.read(b"\xc1 nonsense") == state.read(b"") == []
    assert (state.position - 2, state.chain_hash != before[1]) == (before[0], True)


def test_a_checkpoint_of_the_state_goes_on_as_the_state_does(state: State) -> None:
    land(state, save(step(0)), Mark(0), Refuse(step(1), "no-room"), save(step(2)))
    restored = msgspec.msgpack.decode(encode(state), type=State)
    later = close(1, 1), save(step(3, batch=1))
    assert land(restored, *later) == land(state, *later) != []


def test_a_save_decides_nothing_until_it_is_sealed(state: State) -> None:
    assert kinds(state, Seal(step(0).id, 1), prepare(step(1)), prepare(step(0))) == []
    assert kinds(state, Seal(step(1).id, 1)) == []
    assert kinds(state, Seal(step(0).id, 1), Seal(step(1).id, 1)) == ["Saved", "Saved"]


def test_a_save_that_was_first_seen_after_its_lease_is_refused(state: State) -> None:
    lease, result = Lease(step(0), expires_s=10), prepare(step(0))
    assert lease.verdict(result, state, now_s=9.9) is None
    assert lease.verdict(result, state, now_s=10) == Refuse(step(0), "lease-expired")
    land(state, result)
    assert lease.verdict(result, state, now_s=9.5) == Seal(step(0).id, 500)
    assert land(state, lease.verdict(result, state, now_s=10)) == [
        Refused(step(0), "lease-expired")
    ]


def test_a_step_is_unsummed_from_its_save_until_its_round(state: State) -> None:
    land(state, save(step(0)), save(step(1)), prepare(step(2)), close(1, 1))
    assert set(state.unsummed().values()) == {prepare(step(1)), prepare(step(2))}


def test_joining_forgets_what_the_old_self_had_prepared(state: State) -> None:
    land(state, prepare(step(0)), Join(A, 2, DIGEST, ()))
    assert kinds(state, Seal(step(0, incarnation=2).id, 1)) == []


@pytest.mark.parametrize(
    "entry", [Join(A, 2, DIGEST, ()), Refuse(step(0), "no-room"), Part(0, A, 1, DIGEST)]
)
def test_a_hospital_speaks_only_for_itself(entry: Join | Refuse | Part) -> None:
    assert [may_propose(name, entry) for name in (A, B, "operator")] == [True, False, False]


@pytest.mark.parametrize("entry", [Mark(0), Retire(B)])
def test_only_operators_operate(entry: Mark | Retire) -> None:
    assert [may_propose(name, entry) for name in (A, "operator")] == [False, True]


def test_a_site_with_enormous_gradients_can_neither_use_them_nor_move_the_bound() -> None:
    state = State.initial(Job(studies=(3200, 3200)), "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ()))

    def weight(hospital: str, number: int, norm: float) -> float:
        entry = prepare(step(number, hospital=hospital), private_version=number)
        [saved] = land(state, sealed(msgspec.structs.replace(entry, gradient_norm=norm)))
        return saved.weight

    assert weight(B, 0, 1e9) < 1e-12
    assert weight(A, 0, 0.5) == 1
    assert [weight(B, number, 40) for number in range(1, 12)] == pytest.approx([0.01] * 11)
    assert weight(A, 1, 3.9) == 1


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_site_that_begins_first_raises_the_bound_only_if_it_is_alone(is_alone: bool) -> None:
    state = State.initial(Job(studies=(3200, 3200)), "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()), *[Retire(B)] * is_alone)
    for number in range(16):
        entry = prepare(step(number), private_version=number)
        [saved] = land(state, sealed(msgspec.structs.replace(entry, gradient_norm=1e4)))
    assert saved.weight == pytest.approx(1 if is_alone else 1e-4)


@pytest.mark.parametrize(("studies", "weight"), [((3200,), 1), ((3200, 3200), 0.25)])
def test_only_a_lone_site_without_staleness_has_no_bound_on_its_gradient(studies, weight) -> None:
    training = Training(round_steps=1, staleness_steps=0)
    state = State.initial(Job(studies=studies, training=training), "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()))
    [saved] = land(state, sealed(msgspec.structs.replace(prepare(step(0)), gradient_norm=200.0)))
    assert saved.weight == weight


def test_a_round_knows_what_share_of_the_job_belongs_to_unfinished_hospitals(state: State) -> None:
    of_a, of_b = (state.accounts[name].batches.total for name in (A, B))
    steps = land(state, *(save(step(n)) for n in range(of_a)), save(step(0, hospital=B)))
    assert [each.unfinished for each in steps] == [*[1] * of_a, of_b / (of_a + of_b)]
    assert state.round_facts(1, steps).unfinished == of_b / (of_a + of_b)


def late_round(state: State) -> list[Saved]:
    """Saves all the steps of A, and then the first two of B. Returns those two."""
    land(state, *(save(step(n)) for n in range(state.accounts[A].batches.total)))
    return land(state, *(save(step(n, hospital=B)) for n in range(2)))[:2]


def test_a_rounds_progress_is_that_of_its_own_hospitals_if_they_are_behind(state: State) -> None:
    of_b, steps = state.accounts[B].batches.total, late_round(state)
    assert state.round_facts(1, steps).progress == pytest.approx(0.5 / of_b)


def test_a_rounds_progress_is_that_of_the_job_if_its_hospitals_are_ahead(state: State) -> None:
    total, steps = state.steps_left, land(state, *(save(step(n)) for n in range(4)))
    assert state.round_facts(1, steps[-1:]).progress == 3 / total


def test_under_the_first_rules_a_rounds_progress_is_that_of_the_job(state: State) -> None:
    state.rules, total = FIRST.rules, state.steps_left
    steps = late_round(state)
    assert state.round_facts(1, steps).progress == (state.saved - 1) / total


def test_a_stop_leaves_the_facts_of_a_round_that_is_being_computed() -> None:
    state = State.initial(Job(studies=(3200, 3200)), "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ()))
    land(state, *(save(step(n, hospital=B), private_version=n) for n in range(8)))
    steps = land(state, *(save(step(n)) for n in range(2)))
    before = state.round_facts(1, steps)
    land(state, Stop())
    assert state.accounts[A].batches.total < 100 and state.round_facts(1, steps) == before
