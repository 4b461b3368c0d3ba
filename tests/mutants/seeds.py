"""What a mutant meets last: the simulator, a seed to a test, so that the first failure ends it."""

import pytest

from tests.simulation.run import BEST_EPOCH_SEEDS, MIRRORED_SEEDS, simulate


@pytest.mark.parametrize("seed", [*MIRRORED_SEEDS[:10], *BEST_EPOCH_SEEDS[:10], *range(100)])
def test_a_seed(seed: int) -> None:
    assert not simulate(seed).failure
