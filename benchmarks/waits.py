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

Times = dict[str, float]


def warm_steps(trace: Path) -> list[Times]:
    """Returns the last step of the start, and all after it. The first step has run alone."""
    steps = [json.loads(line) for line in trace.read_text().splitlines()]
    warm_s = min(steps[0].values()) + WARMING_S
    return steps[
        max(min(1, len(steps) - 1), sum(max(step.values()) <= warm_s for step in steps) - 1) :
    ]


def steps_per_s(steps: list[Times]) -> float:
    return (len(steps) - 1) / (max(steps[-1].values()) - max(steps[0].values()) or 1)


def in_one_line(trace: Path) -> str:
    """Returns the speed, a step's time, and the mean time until each point from the one before."""
    steps, stages = warm_steps(trace), []
    for before, point in itertools.pairwise(max(steps, key=len)):
        took_s = [s[point] - s[before] for s in steps if point in s and before in s]
        stages.append(f"{point} {1000 * statistics.mean(took_s):.0f}")
    whole_ms = sorted(1000 * (max(step.values()) - min(step.values())) for step in steps)
    p50, p99 = (whole_ms[len(whole_ms) * share // 100] for share in (50, 99))
    speed = f"{steps_per_s(steps):.3g} steps/s; p50 {p50:.0f} ms, p99 {p99:.0f} ms"
    return f"{speed}; ms until {', '.join(stages)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    print(in_one_line(parser.parse_args().trace))
