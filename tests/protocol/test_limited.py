"""What the log keeps of a hospital's own limits."""

from msgspec.structs import replace

from splitledger.protocol.entries import Limit, Limited, Retire, encode
from splitledger.protocol.limits import is_to_be_stated
from splitledger.protocol.screening import could_count
from splitledger.protocol.state import State
from tests.protocol.scripts import A, B, land
from tests.signing import honest

REST, BACK = Limited(A, Limit(1, rest_s=3600, back_minute=60)), Limited(A, Limit(2))


def test_a_late_or_repeated_rest_changes_nothing(state: State) -> None:
    assert not could_count(state, A, honest(BACK)) and could_count(state, A, honest(REST))
    assert land(state, BACK, REST) == [] and state.limits == {A: REST.limit}
    land(state, BACK, REST)
    assert state.limits == {A: BACK.limit} and not could_count(state, A, honest(REST))
    land(state, Retire(A), Limited(A, Limit(3, rest_s=9)))
    assert not state.limits and state.limit_of(A) == Limit()


def test_nobody_else_can_say_that_a_hospital_rests(state: State) -> None:
    for forged in REST, replace(honest(replace(REST, hospital=B)), hospital=A):
        state.read(encode(forged))
    assert not state.limits


def test_a_rest_is_stated_again_only_if_it_has_changed() -> None:
    logged = REST.limit
    assert not is_to_be_stated(Limit(rest_s=1800, back_minute=60), logged)
    for own in Limit(), replace(logged, rest_s=7200), replace(logged, kbit_s=1000):
        assert is_to_be_stated(own, logged)
