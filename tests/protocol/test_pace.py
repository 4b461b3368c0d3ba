"""Which hospitals are held back, so that all finish together."""

import pytest

from splitledger.protocol.accounts import Batches
from splitledger.protocol.pace import LONGEST_WAIT_S, MOVING_S, Pace


@pytest.fixture
def pace() -> Pace:
    pace = Pace()
    done = {"large": Batches(1000, 100), "twin": Batches(1000, 300), "small": Batches(100, 20)}
    pace.observe(done, now_s=10)
    return pace


def test_only_a_smaller_hospital_that_is_ahead_waits(pace: Pace) -> None:
    held = [name for name in ("large", "twin", "small") if pace.holds_back(name, 10, now_s=10)]
    assert held == ["small"]


def test_nobody_waits_for_a_hospital_that_has_stalled(pace: Pace) -> None:
    later_s = 10 + MOVING_S
    pace.observe({"large": Batches(1000, 100), "small": Batches(100, 21)}, later_s)
    assert not pace.holds_back("small", later_s, later_s)


def test_a_small_lead_is_no_reason_to_wait(pace: Pace) -> None:
    pace.observe({"large": Batches(1000, 200), "small": Batches(100, 21)}, now_s=10)
    assert not pace.holds_back("small", 10, now_s=10)


def test_nobody_waits_for_long(pace: Pace) -> None:
    assert not pace.holds_back("small", asked_s=10 - LONGEST_WAIT_S, now_s=10)


def held_among_twenty(saved: list[int]) -> list[int]:
    """The others of twenty equal hospitals have saved 5,000 steps, and a larger one is far on."""
    pace, counts = Pace(), saved + [5000] * (20 - len(saved))
    done = {str(number): Batches(10_000, count) for number, count in enumerate(counts)}
    pace.observe(done | {"largest": Batches(12_000, 9000)}, now_s=10)
    return [number for number in range(20) if pace.holds_back(str(number), 10, now_s=10)]


def test_the_rear_waits_for_its_own_last_tenth() -> None:
    assert held_among_twenty([4800] * 3) == list(range(3, 20))


def test_nobody_waits_for_one_alone_or_for_those_out_of_reach() -> None:
    assert held_among_twenty([4800]) == held_among_twenty([4000] * 3) == []
