"""Whom the coordinator names when the history has outgrown its limit."""

from unittest.mock import Mock

import pytest

from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, checkpoint_of
from splitledger.trunk.aggregation.pruning import Pruning


@pytest.mark.parametrize("history_mib", [64, 600])
def test_only_a_hospital_that_lags_by_checkpoints_is_in_the_way(history_mib: int) -> None:
    sizes = Mock(weights_bytes=9 << 20, state_bytes=27 << 20)
    for version in range(20 * CHECKPOINT_ROUNDS, 21 * CHECKPOINT_ROUNDS):
        needs = {"prompt": checkpoint_of(version - 2), "absent": 0}
        state = Mock(version=version, pruned=0, oldest_needed=needs.copy, doubted_mirrors=list)
        assert Pruning(history_mib, state, Mock(), sizes, Mock())._in_the_way() == ["absent"]
