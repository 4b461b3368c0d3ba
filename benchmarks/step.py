"""CPU ms of each stage of a step's arithmetic, with release 0.2.0's kernels and today's in turn.

    python -m benchmarks.step [--kernels native] [--lanes 8]

Nothing is sent or recorded. Payloads are copied through a ring of buffers, untimed, so that each
stage finds its input outside the cache, as on a node. The figures are medians.
"""

import argparse
import collections
import itertools
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import FIRST, NEWEST
from splitledger.learning import numerics

ROOT = Path(__file__).parents[1]
NETWORKS = {
    "stand-in": NetworkChoice(),
    "other shapes": NetworkChoice(
        build="other:build", path=str(ROOT / "benchmarks/shapes"), cut="float32"
    ),
    "small example": NetworkChoice(build="small:build", path=str(ROOT / "examples/networks")),
}
STAGES = {
    "hospital": ("begin", "turn", "finish", "apply"),
    "trunk": ("forward", "backward", "copy"),
}


def steps(job: Job, taken: dict[str, list[float]]) -> Iterator[None]:
    import torch

    from splitledger.data.opening import open_hospital
    from splitledger.learning.trunk import Trunk

    hospital, trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
    state, served = hospital.initial_state(), trunk.served(trunk.initial_state())
    ring = itertools.cycle(torch.zeros(8, 1 << 24, dtype=torch.uint8).numpy())

    def crossed(payload: Any) -> memoryview:
        (room := next(ring).data[: len(payload)])[:] = payload
        next(ring)[:] = next(ring)
        return room

    def timed(stage: str, work: Callable[..., Any], *given: Any) -> Any:
        began = time.thread_time()
        result = work(*given)
        taken[stage].append(1000 * (time.thread_time() - began))
        return result

    for batch in itertools.count():
        outer = timed("begin", hospital.begin, state, batch)
        shared = crossed(outer.activations)
        inner = timed("forward", trunk.forward, served, shared, True)
        pulled = timed("turn", outer.turn, inner.features)
        gradient = timed("backward", inner.backward, crossed(pulled))[0]
        timed("copy", shared.__setitem__, slice(len(gradient)), gradient)
        own = timed("finish", outer.finish, crossed(gradient))
        timed("apply", hospital.apply, state, own, 0.5)
        yield


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kernels", choices=["portable", "native"], default="portable")
    parser.add_argument("--lanes", type=int, default=16, help="8 holds the chains to AVX2")
    parser.add_argument("--steps", type=int, default=30)
    asked = parser.parse_args()
    numerics.pin(asked.kernels)
    from splitledger.learning.chains.layers import kernel

    kernel().limit_lanes(asked.lanes)
    for name, network in NETWORKS.items():
        taken = {each: collections.defaultdict(list) for each in (FIRST, NEWEST)}
        jobs = [Job(studies=(80_000,), network=network, versions=each) for each in taken]
        for each in [steps(job, taken[job.versions]) for job in jobs] * asked.steps:
            next(each)
        for versions, times in taken.items():
            print(f"{name}, arithmetic {versions.arithmetic}:", end="")
            for side, stages in STAGES.items():
                ms = {stage: statistics.median(times[stage]) for stage in stages}
                parts = " ".join(f"{stage} {each:.1f}" for stage, each in ms.items())
                print(f" {side} {sum(ms.values()):.1f} ({parts})", end="")
            print()


if __name__ == "__main__":
    main()
