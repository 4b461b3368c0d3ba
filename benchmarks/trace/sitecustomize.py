"""Loaded into a node, to show where its steps wait. `benchmarks/waits.py` reads what it writes.

Each step gets a line of JSON in the file `BENCHMARK_TRACE`, with the time at which it reached each
point of `protocol/points.py`. It is for calm runs: a step that fails after its vote confuses it.
"""

import collections
import contextvars
import json
import os
import time
from pathlib import Path

from splitledger.protocol import points

_Times = dict[str, float]
_step = contextvars.ContextVar[_Times | None]("step", default=None)  # a step's tasks inherit it
_open = collections.deque[_Times]()  # a hospital hears of outcomes in another task, but in order


def _observe(point: points.Point) -> None:
    name = point.partition(".")[2]
    if point in ("hospital.submitted", "trunk.asked"):
        _step.set(begun := _Times())
        if name == "submitted":
            _open.append(begun)
    times = _step.get()
    if name in ("told", "applied"):
        while _open and "voted" not in _open[0]:
            _open.popleft()
        times = _open[0] if _open else None
    if times is None:
        return
    times.setdefault(name, time.time())
    if name in ("applied", "decided"):
        with Path(os.environ["BENCHMARK_TRACE"]).open("a") as trace:
            print(json.dumps(times), file=trace)
        if name == "applied":
            _open.popleft()


if "BENCHMARK_TRACE" in os.environ:
    points.observers.append(_observe)
if "BENCHMARK_HOPS" in os.environ:
    import hops

    hops.record_in(Path(os.environ["BENCHMARK_HOPS"]))
