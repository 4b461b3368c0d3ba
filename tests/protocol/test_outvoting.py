"""What the log makes of servers whose results differ."""

import itertools

import pytest
from msgspec.structs import replace

from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.entries import Differed, Refused, Reinstate, Retire, Seal
from splitledger.protocol.rights import may_propose
from splitledger.protocol.standing import Observed, Rest, Standing, standing
from splitledger.protocol.state import State
from splitledger.protocol.verdicts import doubts_after, is_confirmed, sides_by, why_unchecked
from tests.protocol.scripts import A, kinds, land, prepare, save, step

T0, T1, T2 = "trunk-0", "trunk-1", "trunk-2"
AGAINST_T0 = Differed("pass", ((T1, T2), (T0,)), seen=3)
DISPUTE = Differed("pass", ((T0,), (T1,)), seen=3)


def outvoted(state: State) -> list[str]:
    return [name for name, doubt in state.roster.doubts.items() if doubt.is_outvoted]


@pytest.mark.parametrize("count", [1, 2, 3, 4])
def test_only_a_server_that_is_alone_against_one_agreeing_side_is_outvoted(count: int) -> None:
    for given in itertools.product("abcd", repeat=count):
        results = {f"trunk-{number}": result for number, result in enumerate(given)}
        shared = {result for result in given if given.count(result) > 1}
        doubts = doubts_after(Differed("pass", sides := sides_by(results), 0))
        for server, result in results.items():
            assert is_confirmed(server, sides) == (shared == {result})
            is_outvoted = len(shared) == 1 and result not in shared
            assert (server in doubts and doubts[server].is_outvoted) == is_outvoted
            assert (server in doubts) == (len(set(given)) > 1 and shared != {result})


def test_no_step_of_an_outvoted_server_is_saved_until_it_is_reinstated(state: State) -> None:
    land(state, prepare(step(0)), AGAINST_T0)
    assert land(state, Seal(step(0).id, 1)) == [Refused(step(0), "miscomputed")]
    land(state, Reinstate(T0, seen=2))
    assert kinds(state, save(step(1, batch=0))) == ["Refused"]
    land(state, Reinstate(T0, seen=3))
    assert kinds(state, save(step(2, batch=0))) == ["Saved"]


def test_an_entry_that_lands_late_undoes_nothing(state: State) -> None:
    land(state, AGAINST_T0, Reinstate(T0, seen=3), AGAINST_T0, DISPUTE)
    assert not state.roster.doubts
    land(state, replace(AGAINST_T0, seen=state.position), Reinstate(T0, seen=3))
    assert outvoted(state) == [T0]


def test_an_outvoted_server_has_no_vote_so_two_always_remain(state: State) -> None:
    land(state, AGAINST_T0, Differed("round", ((T0, T1), (T2,)), seen=4))
    assert outvoted(state) == [T0] and len(state.roster.doubts) == 1


def test_a_dispute_names_both_and_a_verdict_clears_the_sound_one(state: State) -> None:
    land(state, DISPUTE)
    assert [*state.roster.doubts] == [T0, T1] and kinds(state, save(step(0))) == ["Saved"]
    land(state, AGAINST_T0)
    assert [*state.roster.doubts] == outvoted(state) == [T0]
    land(state, Retire(T0))
    assert not state.roster.doubts


@pytest.mark.parametrize(
    "sides", [(), ((T0,),), ((T1, T1), (T0,)), ((T1, "trunk-9"), (T0,)), ((T1, A), (T0,))]
)
def test_a_malformed_difference_counts_for_nothing(state: State, sides) -> None:
    land(state, Differed("sum", sides, seen=3))
    assert not state.roster.doubts


def test_only_an_operator_reinstates() -> None:
    asking = "operator", T0, A
    assert [may_propose(name, Reinstate(T0, 3)) for name in asking] == [True, False, False]


@pytest.mark.parametrize("limit_bytes", range(10, 60))
def test_checked_steps_leave_room_for_a_repeat_and_nothing_exceeds_the_budget(limit_bytes) -> None:
    """Otherwise two servers whose steps each awaited the other would wait for their leases."""
    budget = Budget(limit_bytes, pass_bytes=10, room_bytes=3, wants_a_copy=lambda _: True)
    while budget.grant_room(Claim(A, 3, float, lease_s=1), is_late=lambda _: True):
        pass
    assert {claim.has_a_copy for claim in budget.held} == {limit_bytes >= 16}
    budget.to_repeat.append(object())
    budget.ready += budget.held
    budget.grant_workspaces(lambda _: False, lambda _: True)
    assert budget.peak_bytes <= limit_bytes and (budget.repeats or not budget.can_check)


def test_a_job_says_what_it_leaves_unchecked(state: State) -> None:
    def words(*short_of_memory: str) -> str:
        return why_unchecked(state.roster.sound("serving", "draining"), [*short_of_memory])

    land(state, AGAINST_T0)
    assert not words() and f"the passes of {T1} are unchecked" in words(T1)
    land(state, *(Retire(each) for each in state.roster.sound("serving")[1:]))
    assert "the job is unchecked" in words()


def test_only_a_sound_server_that_has_the_log_can_work(state: State) -> None:
    land(state, AGAINST_T0)
    for server, *seen in itertools.product([T0, T1], *[[False, True]] * 3):
        found = standing(state.roster, server, "checker", observed := Observed(*seen, {}), 0)
        assert found.is_sound == (server == T1)
        assert found.can_work == (server == T1 and observed.is_live and observed.is_ready)


def test_a_rest_is_from_one_role_and_ends(state: State) -> None:
    def resting(role, rested, at_s: float = 5) -> bool:
        seen = Observed(True, True, False, {rested: Rest(0, 10)})
        return standing(state.roster, T1, role, seen, at_s) is Standing.RESTING

    assert resting("checker", "checker") and not resting("checker", "checker", at_s=10)
    assert resting("witness", "holder") and not resting("holder", "witness")
