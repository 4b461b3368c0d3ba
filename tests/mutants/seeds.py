"""What a mutant meets last: the simulator, a seed to a test, so that the first failure ends it."""

import pytest

from tests.simulation.run import BEST_EPOCH_SEEDS, BOUNDED_SEEDS, MIRRORED_SEEDS, simulate

SEEDS = [*MIRRORED_SEEDS[:10], *BEST_EPOCH_SEEDS[:10], *BOUNDED_SEEDS[:5], *range(95)]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_seed(seed: int) -> None:
    assert not simulate(seed).failure
