"""What a mutant meets last: the simulator, a seed to a test, so that the first failure ends it."""

import pytest

from tests.simulation.run import simulate


@pytest.mark.parametrize("seed", range(120))
def test_a_seed(seed: int) -> None:
    assert not simulate(seed).failure
