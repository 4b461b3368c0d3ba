"""What a trunk's pass costs, and what it holds while it waits for the hospital's head.

python -m benchmarks.holding examples/alliance.toml
"""

import ctypes
import statistics
import sys
import time
from pathlib import Path

import psutil

from splitledger.config.job import load_job
from splitledger.learning import numerics

WAITING = 3


def main(job_file: Path) -> None:
    numerics.pin()
    from splitledger.data.opening import open_hospital
    from splitledger.learning.trunk import Trunk

    job = load_job(job_file)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    own, served = hospital.begin(hospital.initial_state(), 0), trunk.served(trunk.initial_state())
    gradient = own.turn(trunk.forward(served, own.activations).features)

    def pass_s() -> float:
        began_s = time.process_time()
        trunk.forward(served, own.activations).backward(gradient)
        return time.process_time() - began_s

    def resident_bytes() -> int:
        ctypes.CDLL(None).malloc_trim(0)
        return psutil.Process().memory_info().rss

    took_s, idle_bytes = statistics.median(pass_s() for _ in range(9)), resident_bytes()
    waiting = [trunk.forward(served, own.activations) for _ in range(WAITING)]
    held_mib = (resident_bytes() - idle_bytes) / len(waiting) / 2**20
    print(f"{took_s * 1e3:.0f} CPU ms a pass; it waits with {held_mib:.0f} MiB beside its input")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
