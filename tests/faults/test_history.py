"""Every submitted step has exactly one outcome in the history, whatever its hospital has lost."""

import asyncio
import collections
import shutil
import signal
from pathlib import Path

from splitledger.cluster.launcher import launch
from splitledger.config.folder import RunFolder
from tests.clusters import Run, splitledger, write_job
from tests.faults.strikes import Strikes

SITE = "hospital-0"


def test_a_hospital_loses_its_disk_while_every_server_forgets(tmp_path: Path) -> None:
    """It stops just as it hears that a step is saved, so that step is open when it returns."""
    job = write_job(tmp_path, "studies = [1280]\ntrunk_servers = 1")
    run, strikes = Run(RunFolder(tmp_path / "run")), Strikes(tmp_path, signal.SIGSTOP)

    async def train() -> None:
        async with launch(job, run.folder.root, strikes.command) as cluster, asyncio.timeout(240):
            await cluster.until_saved(8)
            strikes.arm("hospital.told")
            await strikes.until_struck("hospital.told", cluster.changed)
            async with cluster.nodes[SITE].down(), cluster.nodes["trunk-0"].down():
                shutil.rmtree(run.folder.state(SITE))
            await cluster.finish()

    asyncio.run(train())
    told = [line for line in run.history(SITE) if line["event"] != "submitted"]
    submitted = [line["step_id"] for line in run.history(SITE, "submitted")]
    assert collections.Counter(line["step_id"] for line in told) == dict.fromkeys(submitted, 1)
    decided = [(step["step_id"], step["outcome"]) for step in run.steps()]
    assert [(line["step_id"], line["event"]) for line in told] == decided
    run.assert_promises_kept()

    whole = run.folder.history(SITE).read_bytes()
    run.folder.history(SITE).write_bytes(whole[:-20])  # the power went just as it had finished
    splitledger("hospital", run.folder.node_file(SITE))
    assert run.folder.history(SITE).read_bytes() == whole
