"""Whether DenseNet's servers stay within a set size: `python -m benchmarks.disks`.

A trunk server, a hospital and a ledger member each lose their disk on the way. Every state folder
is measured twice a second, and the peaks are printed below what `run` would have estimated.
"""

import argparse
import asyncio
import collections
import contextlib
import tempfile
import time
from pathlib import Path

from splitledger.concurrency import race
from splitledger.learning import numerics

NETWORKS = Path(__file__).parent.parent / "examples" / "networks"
JOB = """
studies = [{studies}, {studies}]
trunk_memory_mib = 2560
batch_size = 4
in_flight = 2
event = [
    {{at = 0.3, action = "wipe", target = "trunk-1", for_s = 2}},
    {{at = 0.5, action = "wipe", target = "hospital-0", for_s = 2}},
    {{at = 0.7, action = "wipe", target = "ledger-0", for_s = 2}},
]
network.build = "densenet:build"
network.path = "{networks}"
network.cut_after = ["features.pool0", "class_layers.flatten"]
network.options.side = 32
data.held_out = 16
training.optimiser = "adam"
disks.mirror = true
disks.history_mib = {history_mib}
"""


def size_bytes(folder: Path, pattern: str) -> int:
    total = 0
    for path in folder.glob(pattern):
        with contextlib.suppress(OSError):
            total += path.stat().st_size
    return total


async def measure(job: Path, root: Path) -> None:
    from splitledger.cluster.launcher import launch
    from splitledger.cluster.machine import usable_cores
    from splitledger.operations.estimates import on_one_machine

    peaks = collections.Counter[tuple[str, str]]()

    async def watch() -> None:
        while True:
            for name in [*cluster.job.servers, *cluster.job.hospitals]:
                for what, pattern in ("history", "blobs/s*.safetensors"), ("folder", "**/*"):
                    found = size_bytes(cluster.folder.state(name), pattern)
                    peaks[name, what] = max(peaks[name, what], found)
            await asyncio.sleep(0.5)

    async with launch(job, root) as cluster:
        print(*on_one_machine(cluster.job, root, usable_cores()), sep="\n", flush=True)
        began_s = time.monotonic()
        await race(cluster.finish(), watch())
        print(f"{cluster.progress.saved} steps in {time.monotonic() - began_s:.0f} s")
        for name in [*cluster.job.servers, *cluster.job.hospitals]:
            print(
                f"{name}: at most {peaks[name, 'history'] >> 20} MiB of history, "
                f"{peaks[name, 'folder'] >> 20} MiB in its state folder and "
                f"{cluster.nodes[name].usage.peak_rss_bytes >> 20} MiB of memory"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.disks")
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--history-mib", type=int, default=2048)
    parser.add_argument("--job", type=Path, help="measure this job instead")
    parser.add_argument("--dir", type=Path, help="keep the run in this folder")
    options = parser.parse_args()
    numerics.pin()
    with tempfile.TemporaryDirectory() as scratch:
        if not (job := options.job):
            sizes = {"studies": 2 * options.steps, "history_mib": options.history_mib}
            (job := Path(scratch, "job.toml")).write_text(JOB.format(networks=NETWORKS, **sizes))
        asyncio.run(measure(job, options.dir or Path(scratch, "run")))
