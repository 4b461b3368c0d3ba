"""Every script begins with a run that both hospitals have joined."""

import pytest

from splitledger.protocol.entries import (
    Begin,
    Join,
)
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, JOB, A, B, land


@pytest.fixture
def state() -> State:
    state = State.initial(JOB, "run")
    land(state, Begin("job", "numerics"), Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ()))
    return state
