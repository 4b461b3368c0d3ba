"""A small fleet with ResNet-50's sizes: see `large_rounds.py`."""

from tests.simulation.large_rounds import Fleet, play


def test_rounds_of_a_large_trunk_keep_up_with_few_servers() -> None:
    print(result := play(fleet := Fleet(servers=3, passes=2, pass_s=0.3, round_steps=8)))
    assert result.steps_per_s > 6 and not result.elections
    assert result.median_staleness < 8 * fleet.round_steps and "AddUp" not in result.mb_a_step
