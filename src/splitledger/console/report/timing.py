"""How long things took, from the hospitals' histories and the launcher's logbook.

Only time within a *stretch*, while a launcher kept the nodes going, is counted.
"""

import math
from collections.abc import Iterable, Iterator

from splitledger.cluster.logbook import Outage, Stretch
from splitledger.protocol.ports import HistoryLine

Span = tuple[float, float]


def by_steady_clock(lines: Iterable[HistoryLine]) -> list[HistoryLine]:
    """Returns the lines with the times of the launcher's logbook: see `system/clock.py`."""
    return [HistoryLine(line.time - line.clock_set_s, line.step_id, line.event) for line in lines]


def by_stretch(lines: list[HistoryLine], stretches: list[Stretch]) -> Iterator[list[HistoryLine]]:
    """Cut where each starts, since a launcher that is killed cannot note its end."""
    starts = [stretch.start for stretch in stretches]
    for start, end in zip(starts, [*starts[1:], math.inf], strict=True):
        yield [line for line in lines if start <= line.time < end]


def wall_s(lines: list[HistoryLine], stretches: list[Stretch], completed: float) -> float:
    """From the first submission of each stretch to its end, or to the complete final snapshot."""
    total_s = 0.0
    for stretch, within in zip(stretches, by_stretch(lines, stretches), strict=True):
        submitted = [line.time for line in within if line.event == "submitted"]
        # With nothing left to submit, all of a stretch goes on finishing the snapshot.
        start = min(submitted, default=stretch.start if total_s else math.inf)
        end = max([stretch.end, *(line.time for line in within)])
        total_s += max(0.0, min(end, completed) - start)
    return total_s


def latencies_s(lines: list[HistoryLine]) -> list[float]:
    """From a step's submission until its hospital is told that it is saved."""
    submitted = {line.step_id: line.time for line in lines if line.event == "submitted"}
    saved = (line for line in lines if line.event == "saved" and line.step_id in submitted)
    return [line.time - submitted.pop(line.step_id) for line in saved]


def longest_healthy_gap_s(lines: list[HistoryLine], outages: Iterable[Outage]) -> float:
    """The longest that one hospital went without a saved step, in one stretch, while healthy.

    It is watched from its first submission to its last saved step. Its own pause or cut is left
    out for as long as it is in force, and no longer. Its own death is left out until it has
    restarted and rebuilt its weights, which shows in its next submission.
    """
    submitted = [line.time for line in lines if line.event == "submitted"]
    saved = [line.time for line in lines if line.event == "saved"]
    if not submitted or not saved:
        return 0.0
    excused: list[Span] = [(time, time) for time in saved]
    for outage in outages:
        end = outage.end or math.inf
        if outage.restarts:
            end = min((time for time in submitted if time >= end), default=math.inf)
        excused.append((outage.start, end))
    longest_s, since, last = 0.0, min(submitted), max(saved)
    for start, end in sorted(excused):
        longest_s = max(longest_s, min(start, last) - since)
        since = max(since, end)
    return longest_s
