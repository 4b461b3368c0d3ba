"""A hospital that comes back without its own disk rebuilds its weights, and says so."""

import asyncio
import shutil
from pathlib import Path

from splitledger.cluster.launcher import launch
from splitledger.config.folder import RunFolder
from tests.clusters import Run, event, train, write_job


def test_a_hospital_comes_back_with_the_disk_of_another(tmp_path: Path) -> None:
    job, folder = write_job(tmp_path, "studies = [3200, 3200]"), RunFolder(tmp_path / "run")

    async def swap_and_finish() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(240):
            await cluster.until_saved(100)
            async with cluster.nodes["hospital-0"].down(), cluster.nodes["hospital-1"].down():
                shutil.rmtree(folder.state("hospital-0"))
                shutil.copytree(folder.state("hospital-1"), folder.state("hospital-0"))
            await cluster.finish()

    asyncio.run(swap_and_finish())
    assert "its state folder belonged to hospital-1" in Run(folder).said_by("hospital-0")
    Run(folder).assert_promises_kept()


def test_a_rebuild_of_many_short_steps_is_reported_as_one_wait(tmp_path: Path) -> None:
    # On this link a step's activations take a seventh of a second, so 40 take twice `NOTICE_S`.
    link = '[[pace]]\ntarget = "hospital-0"\nlink_mbit_s = 900'
    run = train(tmp_path, "studies = [1600]", link, event(0.8, "wipe", "hospital-0"))
    assert "its weights to be rebuilt from the log" in run.said_by("hospital-0")
