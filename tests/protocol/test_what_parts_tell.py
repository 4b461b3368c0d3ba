"""The log notes a trunk that has skipped a round, and the scans that have trained the one model."""

import pytest

from splitledger.protocol.entries import TRUNK, DescribedPart, Mark, Part, SpoiltPart
from splitledger.protocol.models import Inputs
from splitledger.protocol.snapshots import SpoiltError
from splitledger.protocol.state import State
from splitledger.results.trunks import choose
from tests.protocol.scripts import DIGEST, A, B, land


def test_a_hospital_gets_no_model_of_a_trunk_that_has_skipped_a_round(state: State) -> None:
    for number, kind in enumerate([Part, SpoiltPart]):
        land(state, Mark(number), kind(number, TRUNK, 0, DIGEST))
        land(state, Part(number, A, 1, DIGEST), Part(number, B, 1, DIGEST))
    told = [each.as_told_to(A) for each in state.snapshots]
    assert choose(told, 0).number == 0
    for asked in None, 1:
        with pytest.raises(SpoiltError):
            choose(told, asked)


def test_only_the_operator_is_told_what_scans_a_hospital_has(state: State) -> None:
    land(state, Mark(0), DescribedPart(0, A, 1, DIGEST, inputs=Inputs(takes_grey=True)))
    [snapshot] = state.snapshots
    assert snapshot.inputs == {A: Inputs(takes_grey=True)} and A in snapshot.settlements
    assert not snapshot.as_told_to(B).inputs
