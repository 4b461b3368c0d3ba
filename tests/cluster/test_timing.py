"""What counts towards a run's time, and towards a hospital's longest gap."""

import pytest

from splitledger.cluster.logbook import Outage, Stretch
from splitledger.console.report.timing import latencies_s, longest_healthy_gap_s, wall_s
from splitledger.protocol.ports import HistoryLine


def history(submitted: list[float], saved: list[float]) -> list[HistoryLine]:
    events = (("submitted", submitted), ("saved", saved))
    return [
        HistoryLine(time, str(n), event) for event, times in events for n, time in enumerate(times)
    ]


@pytest.mark.parametrize(
    ("outages", "gap_s"),
    [
        ([], 20),
        ([Outage("h", False, 13, 25)], 7),  # getting going after a cut counts
        ([Outage("h", True, 13, 25)], 2),  # starting and rebuilding, until 30, does not
        ([Outage("h", True, 20, 25)], 8),  # nor does a fault excuse the wait before it
        ([Outage("h", False, 13, 20), Outage("h", False, 15, 28)], 4),
        ([Outage("h", True, 15, None)], 3),
        ([Outage("h", False, 90, 99)], 20),  # with no studies left, nothing is a gap
    ],
)
def test_the_longest_healthy_gap(outages: list[Outage], gap_s: float) -> None:
    assert longest_healthy_gap_s(history([10, 11, 30], [11, 12, 32]), outages) == gap_s


def test_the_wait_for_the_first_saved_step_is_a_gap() -> None:
    assert longest_healthy_gap_s(history([10, 11], [19, 20]), []) == 9


def test_time_between_stretches_and_before_the_first_submission_is_left_out() -> None:
    lines = history([10, 11, 105], [12, 16, 108])
    stretches = [Stretch(0, 15), Stretch(100, 109), Stretch(200, 210), Stretch(300, 310)]
    assert wall_s(lines, stretches, completed=203) == (16 - 10) + (109 - 105) + (203 - 200)


def test_an_outcome_that_is_reported_twice_has_one_latency() -> None:
    assert latencies_s([*history([10], [12]), HistoryLine(50, "0", "saved")]) == [2]
