"""How many steps a second one node made, and how long they took from each point to the next.

PYTHONPATH=benchmarks/trace BENCHMARK_TRACE=steps.jsonl splitledger start KIT
python benchmarks/waits.py steps.jsonl
"""

import argparse
import itertools
import json
import statistics
from pathlib import Path

WARMING_S = 12


def in_one_line(trace: Path) -> str:
    """Returns the speed, and the mean time until each point from the point before."""
    steps = [json.loads(line) for line in trace.read_text().splitlines()]
    warm_s = min(steps[0].values()) + WARMING_S
    ends_s = [max(step.values()) for step in steps]
    first = max(0, sum(end_s <= warm_s for end_s in ends_s) - 1)
    stages = []
    for before, point in itertools.pairwise(max(steps, key=len)):
        took_s = [s[point] - s[before] for s in steps[first:] if point in s and before in s]
        stages.append(f"{point} {1000 * statistics.mean(took_s):.0f}")
    steps_per_s = (len(steps) - 1 - first) / (ends_s[-1] - ends_s[first])
    return f"{steps_per_s:.2f} steps/s; ms until {', '.join(stages)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    print(in_one_line(parser.parse_args().trace))
