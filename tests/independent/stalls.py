"""Times how long one hospital that is paused, or on a very thin link, holds up three others."""

import asyncio
import itertools
import shutil
import time
from pathlib import Path

from splitledger.cluster.launcher import Cluster, launch
from splitledger.errors import BadInputError
from tests.independent.evidence import lines_in

_SLOW, _OTHERS = "hospital-3", ("hospital-0", "hospital-1", "hospital-2")
_TRICKLE = f'[[pace]]\ntarget = "{_SLOW}"\nlink_mbit_s = 10'  # 13 s for each payload
_WATCHED_S, _PAUSE_S = 45.0, 5.0
_SERVERS_AND_MIB = ((3, 512), (1, 144), (2, 48), (1, 48))  # two steps need 144 MiB


async def _pause_often(cluster: Cluster) -> None:
    for _ in range(round(_WATCHED_S / _PAUSE_S / 1.5)):
        await asyncio.sleep(_PAUSE_S / 2)
        async with cluster.nodes[_SLOW].paused():
            await asyncio.sleep(_PAUSE_S)


async def _watch(job_file: Path, root: Path, is_paused: bool) -> str:
    async with launch(job_file, root) as cluster:
        await cluster.until_saved(20)
        began_s = time.time()
        await (_pause_often(cluster) if is_paused else asyncio.sleep(_WATCHED_S))
        ended_s = time.time()
    gaps_s = []
    for name in _OTHERS:
        history = lines_in(root / f"history/{name}.jsonl")
        saved_s = (line["time"] for line in history if line["event"] == "saved")
        times_s = [began_s, *(at_s for at_s in saved_s if began_s < at_s < ended_s), ended_s]
        gaps_s += [later_s - at_s for at_s, later_s in itertools.pairwise(times_s)]
    rate = (len(gaps_s) - len(_OTHERS)) / (ended_s - began_s)
    return f"longest gap {max(gaps_s):.1f} s, {rate:.1f} steps/s"


def time_stalls(home: Path) -> None:
    home.mkdir(parents=True, exist_ok=True)
    for (servers, budget_mib), is_paused in itertools.product(_SERVERS_AND_MIB, (True, False)):
        job = f"studies = {[64000] * 4}\ntrunk_servers = {servers}\ntrunk_memory_mib = {budget_mib}"
        (job_file := home / "job.toml").write_text(f"{job}\n{'' if is_paused else _TRICKLE}")
        try:
            result = asyncio.run(_watch(job_file, home.absolute() / "run", is_paused))
            shutil.rmtree(home / "run")
        except BadInputError as refusal:
            result = f"refused: {refusal}"
        how = "paused" if is_paused else "thin link"
        print(f"{servers} servers of {budget_mib} MiB, {how}: {result}", flush=True)
