"""Real processes, whose hospitals have names of their own."""

import asyncio
from pathlib import Path

from splitledger.cluster.launcher import launch
from splitledger.operations import orders
from tests.clusters import Run, event, splitledger, write_job
from tests.protocol.test_names import LONGEST, scans_file


def test_named_hospitals_train_through_faults_and_others_are_admitted(tmp_path: Path) -> None:
    job_file = write_job(
        tmp_path,
        "batch_size = 4\ntrunk_servers = 2\ndisks.mirror = true",
        f"[studies]\nst-marys = 100\n{LONGEST} = 80",
        f'[data]\nnpz = "{scans_file(tmp_path, 220)}"',
        '[[pace]]\ntarget = "st-marys"\nrtt_ms = 10',
        event(0.3, "wipe", "st-marys"),
        event(0.6, "kill", "hospital-*"),
    )

    async def operate() -> Run:
        async with launch(job_file, tmp_path / "run") as cluster:
            await orders.pause(cluster.operator)
            for name in ("zurich", "aachen"):
                admit = "admit", cluster.folder.root, name, "--studies", 20
                await asyncio.to_thread(splitledger, *admit)
            await orders.resume(cluster.operator)
            await cluster.finish()
        return Run(cluster.folder)

    run = asyncio.run(operate())
    run.assert_promises_kept()
    assert (run.report["saved_steps"], run.report["admitted"]) == (55, ["zurich", "aachen"])
    assert all(run.report["starts"][name] >= 2 for name in ("st-marys", LONGEST))
    assert run.report["auroc"]["hospitals"].keys() == {"st-marys", LONGEST, "zurich", "aachen"}
