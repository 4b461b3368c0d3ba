"""An operator changes a run on one machine while it trains, and while its nodes are struck."""

import asyncio
import shutil
import signal
from pathlib import Path

import pytest

from splitledger.cluster.launcher import Cluster, launch
from splitledger.config.folder import RunFolder
from splitledger.config.timing import timing
from splitledger.errors import FatalError
from splitledger.node.process import waiting_path
from splitledger.operations import orders
from splitledger.protocol.messages import Status
from splitledger.system.concurrency import Waits
from tests.clusters import Run, consent_to_pruning, splitledger, wait_until, write_job

QUICK_ROUNDS = "[training]\nround_steps = 1"  # so that there is history to prune


async def say(cluster: Cluster, command: str, *arguments: object, status: int = 0) -> str:
    root = cluster.folder.root
    done = await asyncio.to_thread(splitledger, command, root, *arguments, status=status)
    return done.stdout + done.stderr


async def come_to_rest(cluster: Cluster) -> Status:
    """Pauses the run, and waits until its open steps are decided."""
    await orders.pause(cluster.operator)  # a command would take long enough for the run to end
    before, status = None, await cluster.operator.newest()
    while before is None or (before.saved, before.refused) != (status.saved, status.refused):
        await asyncio.sleep(2)
        before, status = status, await cluster.operator.newest()
    return status


def test_hospitals_and_servers_come_and_go_across_faults_and_a_restart(tmp_path: Path) -> None:
    job, root = write_job(tmp_path, "studies = [1280, 640]", QUICK_ROUNDS), tmp_path / "run"

    async def grow() -> None:
        async with launch(job, root) as cluster:
            await cluster.until_saved(5)
            await come_to_rest(cluster)
            assert "complete" in await say(cluster, "snapshot")
            assert "kept for those roles" in await say(
                cluster, "admit", "trunk-5", "--studies", 9, status=2
            )
            cluster.nodes["trunk-1"].signal(signal.SIGKILL)
            await say(cluster, "admit", "hospital-2", "--studies", 650)
            await say(cluster, "admit", "hospital-2", "--studies", 650)
            assert "650" in await say(cluster, "admit", "hospital-2", "--studies", 7, status=2)
            await say(cluster, "add-server", "trunk-3")
            await cluster.operator.until(lambda now: now.roster.counts("trunk-3"))
            assert ", paused" in await say(cluster, "status")
            await say(cluster, "resume")
            await cluster.operator.until(lambda now: now.saved_by_hospital["hospital-2"] > 0)
            async with cluster.nodes["hospital-0"].paused():  # or the run could end meanwhile
                assert "Paused" in await say(cluster, "pause")

    async def shrink() -> None:
        async with launch(job, root) as cluster:
            assert (await cluster.operator.newest()).paused
            while not all((await cluster.operator.survey()).values()):
                await asyncio.sleep(0.2)  # a drain is refused while too few servers answer
            assert "still draining" in await say(
                cluster, "drain", "trunk-0", "--wait-s", 0, status=1
            )
            cluster.nodes["trunk-0"].signal(signal.SIGKILL)
            await say(cluster, "resume")
            assert "has left" in await say(cluster, "drain", "trunk-0")
            shutil.rmtree(cluster.folder.state("trunk-0"), ignore_errors=True)
            for name in ("trunk-1", "hospital-2"):
                async with cluster.nodes[name].down():
                    shutil.rmtree(cluster.folder.state(name))
            await cluster.finish()

    asyncio.run(grow())
    asyncio.run(shrink())
    run = Run(RunFolder(root))
    run.assert_promises_kept()
    report = run.report
    assert report["saved_steps"] == 40 + 20 + 21
    assert (report["admitted"], report["drained"]) == (["hospital-2"], ["trunk-0"])
    assert (report["added_servers"], report["retired"], report["pauses"]) == (["trunk-3"], [], 2)
    assert report["auroc"]["hospitals"].keys() == {"hospital-0", "hospital-1", "hospital-2"}


@pytest.mark.drill
def test_no_step_is_refused_for_a_pause_or_a_drain(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [6400]", "lease_s = 60")

    async def operate() -> None:
        async with launch(job, tmp_path / "run") as cluster:
            await cluster.until_saved(5)
            before = await come_to_rest(cluster)
            history = Run(cluster.folder).history("hospital-0")
            await say(cluster, "add-server", "trunk-3")
            await cluster.operator.until(lambda now: now.roster.counts("trunk-3"))
            assert Run(cluster.folder).history("hospital-0") == history
            await say(cluster, "resume")
            await say(cluster, "drain", "trunk-1")
            await say(cluster, "drain", "trunk-0")
            assert "would remain" in await say(cluster, "drain", "trunk-2", status=1)
            await cluster.finish()
            assert cluster.logbook.usage["hospital-0"].starts == 1
            steps = Run(cluster.folder).steps()[before.saved + before.refused :]
            assert {step["outcome"] for step in steps} == {"saved"}
            assert "trunk-3" in {step["server"] for step in steps}

    asyncio.run(operate())


def test_pruning_says_what_it_costs_and_then_costs_that(tmp_path: Path) -> None:
    job, root = write_job(tmp_path, "studies = [1600, 960]", QUICK_ROUNDS), tmp_path / "run"
    folder, copy = RunFolder(root), tmp_path / "copy"

    def oldest_sums() -> list[Path]:
        return list(root.glob("nodes/trunk-*/blobs/sum.1.*"))

    async def prune() -> None:
        async with launch(job, root) as cluster:
            await cluster.until_saved(45)
            at_rest = await come_to_rest(cluster)
            assert "complete snapshot" in await say(cluster, "prune", status=2)
            await say(cluster, "snapshot")
            assert "rebuild from an empty disk: hospital-" in await say(cluster, "prune")
            assert "have no mirror" in await say(cluster, "prune", "--yes", status=1)
            consent_to_pruning(root)
            assert oldest_sums() and not (await cluster.operator.newest()).pruned
            async with cluster.nodes["hospital-0"].paused():
                shutil.copytree(folder.state("hospital-0"), copy)
            await say(cluster, "prune", "--yes")
            await asyncio.to_thread(wait_until, lambda: not oldest_sums())
            await say(cluster, "resume")
            await cluster.until_saved(at_rest.saved + min(10, at_rest.steps_left))
            for name in ("trunk-0", "hospital-0"):
                async with cluster.nodes[name].down():
                    shutil.rmtree(folder.state(name))
            await cluster.finish()

    with pytest.raises(FatalError, match=r"hospital-0 stopped: .* Restore a copy"):
        asyncio.run(prune())
    shutil.rmtree(folder.state("hospital-0"))
    copy.rename(folder.state("hospital-0"))
    splitledger("run", job, "--dir", root)
    Run(folder).assert_promises_kept()
    assert not oldest_sums()


def test_no_server_says_that_it_waits_for_one_that_has_left(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [6400]", "trunk_servers = 3")

    async def operate() -> None:
        async with launch(job, tmp_path / "run") as cluster:
            await cluster.until_saved(1)
            while not all((await cluster.operator.survey()).values()):  # two can save a step
                await asyncio.sleep(0.1)
            await orders.pause(cluster.operator)
            await say(cluster, "drain", "trunk-0")
            await say(cluster, "retire", "trunk-1")
            await asyncio.sleep(timing().silence_s + 2 * Waits.NOTICE_S)
            waiting = waiting_path(cluster.folder.state("trunk-2"))
            assert not waiting.exists(), waiting.read_text()

    asyncio.run(operate())
