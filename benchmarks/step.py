"""CPU ms of each stage of a step's arithmetic, with whole batches and with tiles in turn.

    python -m benchmarks.step [--kernels native] [--lanes 8] [NETWORK ...]

Nothing is sent or recorded. Payloads are copied through a ring of buffers, so that each stage finds
its memory outside the cache, as on a node. `exposed` is the arithmetic that a step would wait for,
as no wire could hide it. The figures are medians, and a digest shows that the bits are the same.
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
from splitledger.learning import numerics
from splitledger.protocol.steps import digest
from splitledger.system.buffers import aligned_buffer

ROOT = Path(__file__).parents[1]
SHAPES, EXAMPLES = str(ROOT / "benchmarks/shapes"), str(ROOT / "examples/networks")
NETWORKS = {
    "stand-in": NetworkChoice(),
    "other": NetworkChoice(build="other:build", path=SHAPES, cut="float32"),
    "other-sparse": NetworkChoice(build="other:build", path=SHAPES),
    "small": NetworkChoice(build="small:build", path=EXAMPLES),
    "vit": NetworkChoice(build="vit:build", path=EXAMPLES, options={"layers": 1}),
}
STAGES = "read", "begin", "forward", "turn", "backward", "finish", "apply"
PIECE_BYTES = 512 << 10
PARTS = 8  # in which a trunk hears of its activations. Its gradient leaves after the first.


class Stepper:
    def __init__(self, job: Job, is_streamed: bool) -> None:
        from splitledger.data.opening import open_hospital
        from splitledger.learning.trunk import Trunk

        self.hospital, self.trunk = open_hospital(job, job.hospitals[0], bytes(32)), Trunk(job)
        self.state, self.is_streamed = self.hospital.initial_state(), is_streamed
        self.served = self.trunk.served(self.trunk.initial_state())
        size_bytes = job.batch_size * self.trunk.cut.activation_bytes
        self.ring = itertools.cycle([aligned_buffer(size_bytes) for _ in range(7)])
        self.steps: list[collections.Counter[str]] = []
        self.reading: list[Callable[[], None]] = []
        self.hospital.reading.later = self.reading.append

    def timed(self, stage: str, work: Callable[..., Any], *given: Any, hides: bool = False) -> Any:
        began = time.thread_time()
        result = work(*given)
        ms = 1000 * (time.thread_time() - began)
        self.steps[-1].update({stage: ms, "all": ms, "exposed": 0 if hides else ms})
        return result

    def step(self) -> None:
        batch, timed = len(self.steps), self.timed
        self.steps.append(collections.Counter())
        while self.reading:
            timed("read", self.reading.pop(), hides=self.is_streamed)
        outer = timed("begin", self.hospital.begin, self.state, batch)
        inner, room = self.up(outer)
        pushed = self.backward(inner, timed("turn", outer.turn, inner.features), room)
        into = next(self.ring)[: len(pushed)]
        arriving = timed("finish", outer.arriving, into, hides=True) if self.is_streamed else None
        for end in self.pieces(pushed, into, [len(into)]):
            if arriving:
                timed("finish", arriving, end, hides=end < len(into))
        own = timed("finish", outer.finish, into)
        self.state = timed("apply", self.hospital.apply, self.state, own, 0.5)

    def pieces(self, source: memoryview, target: memoryview, ends: Any) -> Iterator[int]:
        done = 0
        for end in ends:
            while done < end:
                piece = slice(done, done := min(end, done + PIECE_BYTES))
                target[piece] = source[piece]
                yield done

    def up(self, outer: Any) -> tuple[Any, memoryview]:
        timed, trunk = self.timed, self.trunk
        if not self.is_streamed:
            timed("begin", lambda: outer.activations)
        sent, make = outer.leaving()
        room, told = next(self.ring)[: len(sent)], 0
        is_early = self.is_streamed and trunk.can_start_early
        given = self.served, room, True
        early = timed("forward", trunk.prepare, *given, hides=True) if is_early else None
        shares = 1 / 4, 1
        parts = [int(share * len(sent)) for share in shares]
        ends = (timed("begin", make, end, hides=end > parts[0]) or end for end in parts)
        for end in self.pieces(sent, room, ends):
            if early and told + len(room) / PARTS <= end < len(room):
                timed("forward", early.arrived, told := end, hides=True)
        prepared = early or timed("forward", trunk.prepare, self.served, room)
        return timed("forward", trunk.go_on, prepared, True), room

    def backward(self, inner: Any, pulled: bytes, room: memoryview) -> memoryview:
        leaves_s = []

        def tell(final_bytes: int, size_bytes: int) -> None:
            if self.is_streamed and final_bytes >= size_bytes / PARTS:
                leaves_s.append(time.thread_time())

        pushed = self.timed("backward", inner.finish, pulled, None, None, tell).of_activations
        self.steps[-1]["exposed"] -= 1000 * (time.thread_time() - leaves_s[0]) if leaves_s else 0
        self.timed("backward", room.__setitem__, slice(len(pushed)), pushed)
        return room[: len(pushed)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=NETWORKS, help=", ".join(NETWORKS))
    parser.add_argument("--kernels", choices=["portable", "native"], default="portable")
    parser.add_argument("--lanes", type=int, default=16, help="8 holds the chains to AVX2")
    parser.add_argument("--steps", type=int, default=30)
    asked = parser.parse_args()
    numerics.pin(asked.kernels)
    from splitledger.learning.chains.layers import kernel

    kernel().limit_lanes(asked.lanes)
    for name in asked.networks:
        job = Job(studies=(80_000,), network=NETWORKS[name])
        steppers = {"whole": Stepper(job, False), "streamed": Stepper(job, True)}
        for each in [*steppers.values()] * asked.steps:
            each.step()
        for way, each in steppers.items():
            medians = (
                f"{stage} {statistics.median(step[stage] for step in each.steps):.1f}"
                for stage in ("all", "exposed", *STAGES)
            )
            print(f"{name}, {way}: {', '.join(medians)}; {digest(each.state).hex()[:8]}")


if __name__ == "__main__":
    main()
