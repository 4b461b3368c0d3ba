"""How soon a hospital with a mirror trains again: `python -m benchmarks.mirror`.

Its state folder is deleted while it trains. The time runs from the kill until the log has saved new
steps of it, and so includes the start of its process.
"""

import argparse
import asyncio
import shutil
import tempfile
import time
from pathlib import Path

from splitledger.learning import numerics

SITE = "hospital-0"
JOB = """
studies = [{studies}]
batch_size = {batch_size}
disks = {{mirror = true, history_mib = 128}}
"""


async def measure(home: Path, steps: int, batch_size: int, repeats: int) -> None:
    from splitledger.cluster.launcher import launch

    (job := home / "job.toml").write_text(
        JOB.format(studies=2 * steps * batch_size, batch_size=batch_size)
    )
    async with launch(job, home / "run") as cluster:
        await cluster.until_saved(steps)
        for _ in range(repeats):
            began_s = time.monotonic()
            async with cluster.nodes[SITE].down():
                shutil.rmtree(cluster.folder.state(SITE))
            # Steps that it had voted for may still be saved, but no more than it had in flight.
            await cluster.until_saved(cluster.progress.saved + 2 * cluster.job.in_flight + 1)
            took_s, status = time.monotonic() - began_s, await cluster.operator.newest()
            print(
                f"after {status.saved} steps, with versions before {status.pruned} pruned: "
                f"training again in {took_s:.1f} s",
                flush=True,
            )
            await asyncio.sleep(11)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.mirror")
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--batch-size", type=int, default=32)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    numerics.pin()
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(measure(Path(scratch), options.steps, options.batch_size, options.repeats))
