"""What the egress record costs a step, on this disk and if every sync took 5 ms longer.

python -m benchmarks.egress
"""

import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path
from unittest import mock

from splitledger.concurrency import Waits
from splitledger.hospital.boundary import Outlet, Parcel
from splitledger.hospital.egress import EgressFile
from splitledger.protocol.messages import (
    Activations,
    Ask,
    FeatureGradient,
    Submission,
    Ticket,
    Vote,
)
from splitledger.protocol.steps import Step, StepId

STEPS = 300


class Nowhere:
    """A channel that goes nowhere."""

    peer = "trunk-0"

    async def send(self, *_) -> None:
        pass


async def send_steps(record: EgressFile) -> None:
    activations, gradient = Parcel.of(bytes(16 << 20)), bytes(16 << 10)
    for number in range(STEPS):
        step = Step(StepId("hospital-0", 1, number), number)
        sizes = {Activations: len(activations.data), FeatureGradient: len(gradient)}
        outlet = Outlet("hospital-0", Nowhere(), record, sizes)
        await outlet.send(Ask(Ticket(1, number), number))
        await outlet.send(Activations(0, Submission(step, number)), activations)
        await outlet.send(FeatureGradient(), Parcel.of(gradient))
        await outlet.send(Vote(step, 0, 0, bytes(16), bytes(16)))


def slower_syncs(added_s: float) -> contextlib.AbstractContextManager:
    sync = os.fdatasync
    return mock.patch.object(os, "fdatasync", lambda file: (sync(file), time.sleep(added_s)))


def main() -> None:
    for added_s in (0, 0.005):
        with tempfile.TemporaryDirectory(dir=".") as folder, slower_syncs(added_s):
            path = Path(folder, "egress.log")
            with contextlib.closing(EgressFile(path, b"secret", Waits())) as record:
                cpu_s, wall_s = time.process_time(), time.monotonic()
                asyncio.run(send_steps(record))
                cpu_s, wall_s = time.process_time() - cpu_s, time.monotonic() - wall_s
            cost = f"{cpu_s / STEPS * 1e3:.2f} CPU-ms, {wall_s / STEPS * 1e3:.1f} ms"
            size = f"{path.stat().st_size // STEPS} bytes"
            print(f"with {added_s * 1e3:g} ms added to a sync: {cost} and {size} a step")
    payloads = [os.urandom(16 << 20) for _ in range(8)]
    cpu_s = time.process_time()
    for payload in payloads:
        Parcel.of(payload)
    print(f"digest of 16 MiB: {(time.process_time() - cpu_s) / len(payloads) * 1e3:.1f} CPU-ms")


if __name__ == "__main__":
    main()
