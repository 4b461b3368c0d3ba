"""How fast a hospital that has lost its disk rebuilds its weights: `python -m benchmarks.rebuild`.

The run is paused meanwhile, so the time is the rebuild's own. It runs from the first step that the
hospital sends again to the last, as its egress record has them.
"""

import argparse
import asyncio
import shutil
import tempfile
from pathlib import Path

from benchmarks import processor
from splitledger.learning import numerics

STEP_MBIT = (16 << 20) * 8e-6  # each way
JOB = """
studies = [32000, 32000]
lease_s = 60
[training]
round_steps = 8
[[pace]]
target = "hospital-0"
link_mbit_s = {mbit_s}
rtt_ms = {rtt_ms}
"""


async def measure(home: Path, steps: int, mbit_s: int, rtt_ms: int, repeats: int) -> None:
    from splitledger.cluster.launcher import launch
    from splitledger.hospital.egress import read_record
    from splitledger.identity.credentials import Credentials
    from splitledger.operations import orders

    (job := home / "job.toml").write_text(JOB.format(mbit_s=mbit_s, rtt_ms=rtt_ms))
    async with launch(job, home / "run") as cluster:
        name, folder, operator = "hospital-0", cluster.folder, cluster.operator
        secret = Credentials(folder.credentials(name)).secret()

        def times_of(kind: str) -> list[float]:
            lines = read_record(folder.egress(name), secret)
            return [line.time for line in lines if line.departure.kind == kind]

        await operator.until(lambda status: status.saved_by_hospital[name] >= steps)
        await orders.pause(operator)
        await asyncio.sleep(5)
        saved = (await operator.newest()).saved_by_hospital[name]
        for _ in range(repeats):
            async with cluster.nodes[name].down():
                shutil.rmtree(folder.state(name))
                before = len(times_of("FeatureGradient"))
            while len(times := times_of("FeatureGradient")[before:]) < saved:
                await asyncio.sleep(1)
            per_s = (saved - 1) / (times[-1] - times[0])
            share = per_s * STEP_MBIT / mbit_s
            print(f"{saved} steps at {per_s:.2f} a second, {share:.0%} of the link", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.rebuild")
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--mbit-s", type=int, default=1000)
    parser.add_argument("--rtt-ms", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    numerics.pin()
    print(processor.described(), flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        link = options.mbit_s, options.rtt_ms
        asyncio.run(measure(Path(scratch), options.steps, *link, options.repeats))
