"""How many steps a server lets be open at once, so that none grows too stale."""

import math

from splitledger.config.job import Job
from splitledger.protocol.steps import StepId
from splitledger.protocol.window import Window, places_for


def step(number: int) -> StepId:
    return StepId(f"hospital-{number}", 1, 0)


def test_only_an_alliance_that_could_pass_the_bound_is_rationed() -> None:
    assert places_for(Job(studies=(80_000,) * 40, trunk_servers=16)) == math.inf
    large = Job(studies=(80_000,) * 400, trunk_servers=64)
    assert places_for(large) * 64 == large.staleness_steps == 6 * 128


def test_a_place_is_free_once_its_step_is_decided() -> None:
    window = Window(2)
    window.enter(step(0), 0.0)
    window.enter(step(1), 0.0)
    assert window.is_full(0.1)
    window.leave(step(0), 0.2, was_voted_for=True)
    assert not window.is_full(0.2)


def test_stalled_hospitals_keep_their_places_for_a_second_however_often_they_stall() -> None:
    window = Window(1)
    for number in range(50):
        window.enter(step(number), entered_s := 10.0 * number)
        assert window.is_full(entered_s + 0.9)
        assert not window.is_full(entered_s + 1.1)
        window.leave(step(number), entered_s + 10, was_voted_for=False)


def test_slow_steps_count_when_most_are_slow_but_not_when_few_are() -> None:
    for slow_in_four, counts in ((1, False), (3, True)):
        window = Window(1)
        for number in range(40):
            window.enter(step(number), 0.0)
            window.leave(step(number), 4.0 if number % 4 < slow_in_four else 0.3, True)
        window.enter(step(0), 10.0)
        assert window.is_full(13.0) == counts
