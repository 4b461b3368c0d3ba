"""What this machine's cores make of a job's network without splitledger's cluster.

    python -m benchmarks.ceilings passes job.toml   # the trunk's passes, with the job's kernels
    python -m benchmarks.ceilings ddp job.toml      # the whole network, with PyTorch's own kernels

Either has a process for each core. If so many do not fit the memory, the processes have the fewest
threads with which they do. DDP has AdamW, and the same batch at every step. The result is JSON.
"""

import argparse
import functools
import json
import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from splitledger.cluster.machine import usable_cores
from splitledger.config.job import Job, load_job
from splitledger.learning import numerics
from splitledger.system.allocator import keep_heap_small

Step = Callable[[bool], bool]  # is told whether the time is up, and returns whether to stop
_FORKS = multiprocessing.get_context("fork")


def passes(job: Job, ranks: int, home: Path) -> Callable[[int], Step]:
    """Returns what makes each rank's step: one pass through the trunk, forward and backward."""
    from splitledger.learning.network.building import network_of
    from splitledger.learning.trunk import Trunk
    from splitledger.trunk import shared_memory

    network, trunk = network_of(job), Trunk(job, in_bfloat16=job.numerics.trunk == "bfloat16")
    scans = network.made_up_scans(job.batch_size)
    sent = bytes(network.wire.pack(network.bottom.infer(network.bottom.initial, scans)))
    served = shared_memory.shared(trunk.served(trunk.initial_state()))

    def step(activations: bytearray, is_over: bool) -> bool:
        activations[:] = sent  # a pass may write over them
        forward = trunk.forward(served, memoryview(activations))
        forward.backward(forward.features)
        return is_over

    return lambda rank: functools.partial(step, bytearray(sent))


def ddp(job: Job, ranks: int, home: Path) -> Callable[[int], Step]:
    """Returns what makes each rank's step of plain PyTorch."""
    import importlib
    import sys

    import torch
    from torch import distributed, nn

    from splitledger import Setting

    sys.path.append(str(job.network.path))
    module, _, function = job.network.build.partition(":")
    build, findings = getattr(importlib.import_module(module), function), 14
    network = build(Setting(findings, (0,)), **job.network.options)
    whole = network.model or nn.Sequential(*network.parts.values())
    whole.to(memory_format=torch.channels_last)

    def join(rank: int) -> Step:
        distributed.init_process_group("gloo", f"file://{home}/store", rank=rank, world_size=ranks)
        model = nn.parallel.DistributedDataParallel(whole, gradient_as_bucket_view=True)
        optimiser = torch.optim.AdamW(model.parameters(), fused=True)
        scans = torch.randn(job.batch_size, *network.input_shape)
        labels = torch.rand(job.batch_size, findings).round()

        def step(is_over: bool) -> bool:
            optimiser.zero_grad()
            with torch.autocast("cpu", enabled=job.numerics.trunk == "bfloat16"):
                logits = model(scans.contiguous(memory_format=torch.channels_last))
            nn.functional.binary_cross_entropy_with_logits(logits.float(), labels).backward()
            optimiser.step()
            distributed.broadcast(verdict := torch.tensor([float(is_over)]), 0)
            return bool(verdict)

        return step

    return join


def measure(
    kind: str, job: Job, seconds: float, memory_bytes: float, threads: int | None
) -> dict[str, float]:
    """Adds up the ranks' rates. Each is timed after its first step, while all the others work."""
    import torch

    from splitledger.learning.trunk import sizes_of

    cores, pass_bytes = usable_cores(), sizes_of(job).pass_bytes
    fitting = (n for n in range(1, cores) if cores // n * pass_bytes <= memory_bytes)
    threads = threads or next((n for n in fitting if not cores % n), cores)
    ranks, results = cores // threads, _FORKS.SimpleQueue()
    warm, timed = _FORKS.Barrier(ranks), _FORKS.Array("b", ranks)

    def work(rank: int) -> None:
        (torch.set_num_threads if kind == "ddp" else numerics.share_passes)(threads)
        (step := join(rank))(False)
        warm.wait()
        steps, began_s, began_cpu_s = 1, time.monotonic(), time.process_time()
        while not step((time.monotonic() - began_s) * steps > seconds * max(1, steps - 1)):
            steps += 1
        took_s, cpu_s, timed[rank] = time.monotonic() - began_s, time.process_time(), True
        results.put((steps / took_s, (cpu_s - began_cpu_s) / steps))
        while kind == "passes" and not all(timed):
            step(False)

    with tempfile.TemporaryDirectory() as home:
        join = {"passes": passes, "ddp": ddp}[kind](job, ranks, Path(home))
        workers = [_FORKS.Process(target=work, args=(n,), daemon=True) for n in range(ranks)]
        for worker in workers:
            worker.start()
        while not all(timed):
            if any(worker.exitcode for worker in workers):
                raise SystemExit("A rank has died, perhaps for lack of memory.")
            time.sleep(0.2)
        rates, cpu_s = zip(*(results.get() for _ in workers), strict=True)
    return {
        "studies_per_s": round(job.batch_size * sum(rates), 2),
        "cpu_s_a_step": round(sum(cpu_s) / ranks, 3),
        "threads": threads,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("kind", choices=["passes", "ddp"])
    parser.add_argument("job", type=Path)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--memory-gib", type=float, help="by default, all that is available")
    parser.add_argument("--threads", type=int)
    asked = parser.parse_args()
    job = load_job(asked.job)
    if asked.kind == "passes":
        numerics.pin(job.numerics.trunk)
    os.environ["OMP_NUM_THREADS"] = "1"  # until it has forked
    keep_heap_small()
    memory_bytes = (asked.memory_gib or 0) * 2**30 or psutil.virtual_memory().available
    print(json.dumps(measure(asked.kind, job, asked.seconds, memory_bytes, asked.threads)))


if __name__ == "__main__":
    main()
