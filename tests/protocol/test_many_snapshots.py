"""A run never has more snapshots than a hospital can follow and list."""

import asyncio
from unittest import mock

import pytest

from splitledger.errors import FatalError
from splitledger.hospital.state import MOST_SNAPSHOTS
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import TRUNK, Mark, Part, SettledPart, encode
from splitledger.protocol.messages import Snapshots
from splitledger.protocol.state import State
from splitledger.transport.channel import MAX_MESSAGE_BYTES
from tests.protocol.scripts import DIGEST, A, land


@pytest.mark.parametrize(("kept_epochs", "room"), [(0, 4999), (30, 4970)])
def test_an_operators_snapshots_leave_room_for_the_runs_own(
    state: State, kept_epochs: int, room: int
) -> None:
    if kept_epochs:
        state.keeps_best, state.epochs = True, kept_epochs
    land(state, *map(Mark, range(MOST_SNAPSHOTS + 1)))
    assert len(state.snapshots) == room
    land(state, Part(0, TRUNK, 0, DIGEST), SettledPart(0, A, 1, DIGEST, settlement=DIGEST))
    told = state.snapshots[0].as_told_to(A)
    told.steps = told.version = told.epochs = 2**31 - 1
    told.statistics = told.settlements = {"x" * 32: DIGEST}  # the longest name of a hospital
    told.parts = told.statistics | {TRUNK: DIGEST}
    assert len(encode(Snapshots(state.terms, [told] * 5000, []))) < MAX_MESSAGE_BYTES


def test_the_command_says_that_there_is_no_room() -> None:
    operator = mock.AsyncMock(_marking=asyncio.Lock())
    operator.as_of_now.return_value = mock.Mock(snapshots=[], may_mark=False)
    with pytest.raises(FatalError, match="5,000 snapshots"):
        asyncio.run(Operator.snapshot(operator))
