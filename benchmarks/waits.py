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

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    steps = [json.loads(line) for line in parser.parse_args().trace.read_text().splitlines()]
    warm_s = min(steps[0].values()) + WARMING_S
    steps = [step for step in steps if max(step.values()) > warm_s]
    print(f"{len(steps) / (max(steps[-1].values()) - warm_s):.2f} steps/s")
    for before, point in itertools.pairwise(max(steps, key=len)):
        took_ms = [1000 * (s[point] - s[before]) for s in steps if point in s and before in s]
        median, mean = statistics.median(took_ms), statistics.mean(took_ms)
        print(f"until {point:<12} median {median:6.0f} ms, mean {mean:6.0f} ms")
