"""What each fault cost the hospitals that it did not strike, from their histories.

A line of the list of faults is `TIME|WHAT|HOSPITALS`: when it struck, as `date +%s.%N` gives it, a
name for it, and the hospitals that were not healthy until the next line. The last line only ends
the list. The machines' clocks must agree, but for whole days.
"""

import itertools
import json
from pathlib import Path

_DAY_S = 86_400  # by which the audit sets clocks wrong
_LEAD_S = 1.5  # a gap that begins this long before a fault is still laid to it


def describe_gaps(root: Path, faults_file: Path) -> str:
    faults = [line.split("|") for line in faults_file.read_text().splitlines()]
    began_s = float(faults[0][0])
    saved_s = {path.stem: _saved_s(path, began_s) for path in root.glob("history/*.jsonl")}
    lines = []
    for (at, what, struck), (until, *_) in itertools.pairwise(faults):
        from_s, to_s = float(at) - began_s, float(until) - began_s
        gaps_s = [
            later_s - at_s
            for name in saved_s.keys() - struck.split()
            for at_s, later_s in itertools.pairwise(saved_s[name])
            if from_s <= min(later_s, at_s + _LEAD_S) < to_s
        ]
        saved = sum(from_s <= at_s < to_s for times_s in saved_s.values() for at_s in times_s)
        lines.append(f"{from_s:4.0f} {what:40} gap {max(gaps_s, default=0):4.1f} s, {saved} saved")
    return "\n".join(lines)


def _saved_s(history: Path, began_s: float) -> list[float]:
    """When each step was first reported saved."""
    first_s: dict[str, float] = {}
    for line in map(json.loads, history.read_text().splitlines()):
        if line["event"] == "saved":
            since_s = line["time"] - began_s
            first_s.setdefault(line["step_id"], since_s - round(since_s / _DAY_S) * _DAY_S)
    return sorted(first_s.values())
