"""The log saves a group of steps whole, or voids it and decides nothing."""

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.config.versions import THIRD
from splitledger.protocol.entries import (
    Begin,
    Join,
    Mark,
    Refuse,
    Retire,
    SaveGroup,
    SealGroup,
    concerned,
    encode,
)
from splitledger.protocol.groups import (
    SMALL_BYTES,
    bytes_for_groups,
    groups_in,
    usual_members,
    whole_groups,
)
from splitledger.protocol.lease import seal_for
from splitledger.protocol.rights import may_propose
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A, B, close, kinds, land, prepare, save, step

JOB = Job(studies=(320, 320), training=Training(round_steps=4, staleness_steps=8))
SUM = b"the sum's digest"
A0, A1, A2, B0 = (prepare(each) for each in (step(0), step(1), step(2), step(0, hospital=B)))
LARGE = 100 << 20


def begun(job: Job = JOB) -> State:
    state = State.initial(job, "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ()))
    return state


def prepared(state: State, *saves) -> SealGroup:
    assert land(state, SaveGroup(saves, SUM)) == []
    return SealGroup(saves[0].step.id, state.position, lease_left_ms=1)


def accounts(state: State) -> bytes:
    return encode((state.accounts, state.saved, state.usual_norms, state.unapplied))


def test_a_group_is_saved_by_its_seal_as_its_steps_would_be_in_turn() -> None:
    state, alone = begun(), begun()
    facts = land(state, prepared(state, A0, B0, A1))
    singly = land(alone, *(save(each.step) for each in (A0, B0, A1)))
    assert [msgspec.structs.astuple(each)[:5] for each in facts] == [
        msgspec.structs.astuple(each) for each in singly
    ]
    assert state.accounts == alone.accounts
    assert state.unsummed() == {SaveGroup((A0, B0), SUM).blob: A0}
    assert by_first_of_shard(state.unapplied) == [facts[:1]]


def test_no_hospital_is_told_who_shares_its_group() -> None:
    state = begun()
    of_a, of_b = land(state, prepared(state, A0, B0))
    assert (concerned(of_a), concerned(of_b)) == ([A], [B])
    assert B.encode() not in encode(of_a) and A.encode() not in encode(of_b)


def test_entries_that_land_again_save_nothing_more() -> None:
    state, group = begun(), SaveGroup((A0, B0), SUM)
    seal = prepared(state, A0, B0)
    assert kinds(state, group, seal, seal, group, seal, save(B0.step)) == ["SavedInGroup"] * 2


@pytest.mark.parametrize(
    "saves",
    [
        (A0, A2),
        (A0, A0),
        (B0, A1, A0),
        (A0, prepare(step(1, batch=0))),
        (A0, prepare(step(1, batch=10))),
        (A0, prepare(step(1), private_version=2)),
        (A0, prepare(step(0, hospital=B), version=1)),
        (A0, replace(B0, gradient_norm=120.0)),
    ],
    ids=["gap", "twice", "order", "one batch", "no batch", "weights", "version", "norm"],
)
def test_a_group_with_a_step_that_does_not_fit_is_void(saves: tuple) -> None:
    before = accounts(state := begun())
    assert land(state, prepared(state, *saves)) == []
    assert accounts(state) == before


@pytest.mark.parametrize(
    "meanwhile", [Refuse(B0.step, "server-lost"), Join(B, 2, DIGEST, ()), Retire(B), save(B0.step)]
)
def test_a_step_that_is_over_voids_its_group_and_the_rest_can_be_saved(meanwhile) -> None:
    seal = prepared(state := begun(), A0, B0, A1)
    land(state, meanwhile)
    assert land(state, seal) == [] and state.is_next(A0.step.id)
    assert [each.save for each in land(state, prepared(state, A0, A1))] == [A0, A1]


@pytest.mark.parametrize(
    "meanwhile", [Refuse(A0.step, "server-lost"), Join(A, 2, DIGEST, ()), Retire(A)]
)
def test_a_group_and_its_sum_are_given_up_with_its_first_step(meanwhile) -> None:
    seal = prepared(state := begun(), A0, B0)
    assert list(state.unsummed().values()) == [A0]
    land(state, meanwhile)
    assert state.unsummed() == {} and land(state, seal) == []


def test_a_group_is_void_after_a_lease_or_a_pruning() -> None:
    seal = prepared(state := begun(), A0, B0)
    assert land(state, replace(seal, lease_left_ms=0), seal) == []
    seal, state.pruned = prepared(state, A0, B0), 1
    assert land(state, seal) == []


def test_a_seal_counts_only_for_the_group_that_its_server_has_read() -> None:
    seal = prepared(state := begun(), A0, B0)
    assert seal_for(SaveGroup((A0, B0), SUM), state, 0.0015) == seal
    later = prepared(state, A0, A1)
    assert seal_for(SaveGroup((A0, B0), SUM), state, 1) is None
    assert land(state, seal) == [] and len(land(state, later)) == 2


@pytest.mark.parametrize(
    "second",
    [
        replace(B0, signature=A0.signature),
        replace(B0, trunk_digest=SUM),
        replace(B0, shard=("trunk-1",)),
        replace(B0, server="trunk-1"),
    ],
)
def test_each_step_needs_its_own_vote_and_the_one_shard(second) -> None:
    state = begun()
    assert land(state, prepared(state, A0, second)) == []


def test_an_earlier_releases_job_has_no_groups() -> None:
    state = begun(job := replace(JOB, versions=THIRD))
    assert land(state, prepared(state, A0, B0)) == []
    assert usual_members(job, LARGE) == 1


def test_a_group_weighs_as_its_latest_step_unless_that_is_far_less() -> None:
    state = begun()
    land(state, *(save(step(n), private_version=n) for n in range(8)))
    first, second = (prepare(step(n, hospital=B)) for n in range(2))
    third, fourth = (prepare(step(n), private_version=8) for n in (8, 9))
    assert land(state, prepared(state, first, second, third, fourth)) == []
    weights = [each.weight for each in land(state, prepared(state, first, third))]
    assert weights == [(8 / 9) * (8 / 9)] * 2


def test_rounds_and_snapshots_take_whole_groups() -> None:
    state = begun()
    seal = prepared(state, A0, A1, A2)
    land(state, save(B0.step), Mark(0), seal, Mark(1))
    assert [each.steps for each in state.snapshots] == [1, 4]
    assert [len(each) for each in groups_in(state.unapplied)] == [1, 3]
    assert [len(whole_groups(state.unapplied, most)) for most in (1, 3, 4, 9)] == [1, 1, 4, 4]
    assert kinds(state, close(1, 1), close(2, 2), close(2, 3)) == ["Closed"]
    assert len(whole_groups(state.unapplied, 2)) == 3
    assert kinds(state, close(2, 4)) == ["Closed"]


def test_a_checkpoint_keeps_prepared_and_saved_groups() -> None:
    state = begun()
    land(state, prepared(state, A0, B0))
    seal = prepared(state, A1, A2)
    again = msgspec.msgpack.decode(encode(state), type=State)
    assert again == state and land(again, seal) == land(state, seal) != []


def test_groups_are_for_large_gradients_and_keep_within_staleness_and_memory() -> None:
    job = Job(studies=(3_200_000,), trunk_servers=3)
    assert usual_members(job, SMALL_BYTES) == 1 and not bytes_for_groups(job, SMALL_BYTES, 1 << 40)
    assert usual_members(job, LARGE) == 12
    assert usual_members(replace(job, trunk_servers=16), LARGE) == 3
    spare = [-LARGE, 2 * LARGE, 7 * LARGE + 1, 1000 * LARGE]
    assert [bytes_for_groups(job, LARGE, each) / LARGE for each in spare] == [0, 0, 7, 25]


def test_only_a_server_may_have_another_propose_a_groups_seal() -> None:
    seal, callers = SealGroup(step(0).id, 1, 1), (A, "operator", "ledger-0", "trunk-1")
    assert [name for name in callers if may_propose(name, seal)] == ["trunk-1"]
