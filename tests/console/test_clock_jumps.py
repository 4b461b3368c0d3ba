"""The report's times, if the time of day is set during a run."""

import pytest

from splitledger.cluster.logbook import Stretch
from splitledger.console.report.timing import wall_s
from splitledger.protocol.ports import HistoryLine


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It subtracts times of day.")
def test_a_clock_that_is_put_back_takes_no_time_away() -> None:
    times = {"a": (5000, 5030), "b": (1430, 1460)}
    lines = [
        HistoryLine(time=time, step_id=step, event=event)
        for step, both in times.items()
        for time, event in zip(both, ("submitted", "saved"), strict=True)
    ]
    assert wall_s(lines, [Stretch(5000, 1460)], completed=1460) == 60
