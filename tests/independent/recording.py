"""Runs a job with a tap in every hospital and trunk server, and says how it ended."""

import asyncio
import subprocess
import sys
from pathlib import Path

from splitledger.cluster.launcher import Cluster, launch
from splitledger.errors import FatalError
from splitledger.system.concurrency import now_s, race
from tests.independent.evidence import role_of
from tests.independent.orders import give

STALL_S = 90.0  # with nothing saved for this long, a run is taken to wait for good


def tapped(root: Path, name: str, node_file: Path) -> list[str]:
    tap = [sys.executable, "-P", str(Path(__file__).with_name("tap.py")), str(root / "taps")]
    return [*tap, role_of(name), str(node_file)]


async def record(job_file: Path, root: Path, meddle=None, orders: str = "") -> str:
    """Returns "finished", "stopped: WHY", "waits: WHAT FOR" or "hangs"."""
    try:
        async with launch(job_file, root, lambda *node: tapped(root, *node)) as cluster:
            meddling = [meddle(cluster)] if meddle else []
            return await race(_finish(cluster, orders), _stall(cluster), *meddling)
    except FatalError as error:
        return f"stopped: {error}"


async def _finish(cluster: Cluster, orders: str) -> str:
    await give(cluster, orders)
    await cluster.finish()
    return "finished"


async def _stall(cluster: Cluster) -> str:
    saved, since_s = 0, now_s()
    while now_s() - since_s < STALL_S:
        await asyncio.sleep(1)
        if cluster.progress.saved != saved:
            saved, since_s = cluster.progress.saved, now_s()
    notices = sorted(cluster.folder.root.glob("nodes/*/waiting"))
    said = "; ".join(f"{path.parent.name} for {path.read_text().strip()}" for path in notices)
    return f"waits: {said}" if said else "hangs"


async def start_a_twin(cluster: Cluster) -> None:
    """While hospital-0 is paused, starts a second one on an empty disk. Then wakes the first."""
    await cluster.until_saved(cluster.job.total_steps // 4)
    own = cluster.folder.node_file("hospital-0")
    twin = own.with_suffix(".twin")
    elsewhere = own.read_text().replace("nodes/hospital-0", "twin")
    elsewhere = elsewhere.replace("history/hospital-0", "twin-history/hospital-0")
    history = cluster.folder.root / "twin-history/hospital-0.jsonl"
    twin.write_text(elsewhere.replace("egress/hospital-0", "egress/twin"))
    with cluster.folder.log("twin").open("ab") as log:
        command = tapped(cluster.folder.root, "hospital-0", twin)
        process = await asyncio.create_subprocess_exec(*command, stderr=log)
    try:
        async with cluster.nodes["hospital-0"].paused():
            while not history.exists() or "/hospital-0/2/5" not in history.read_text():
                await asyncio.sleep(0.05)
        await asyncio.Future()
    finally:
        process.kill()


async def kill_the_launcher(job_file: Path, root: Path, told: int) -> None:
    """Runs the job in another process, and kills that once so many steps are reported saved."""
    command = [sys.executable, "-m", __package__, "record", str(job_file), str(root)]
    launcher = await asyncio.create_subprocess_exec(*command, stdin=subprocess.DEVNULL)
    while launcher.returncode is None:
        await asyncio.sleep(0.05)
        if _saved_lines(root) >= told:
            launcher.kill()
            await launcher.wait()


def _saved_lines(root: Path) -> int:
    return sum(path.read_text().count('"saved"') for path in root.glob("history/*.jsonl"))
