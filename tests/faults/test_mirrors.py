"""Hospitals that mirror their checkpoints, and servers whose history is bounded."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

from splitledger.cluster.launcher import Cluster, launch
from splitledger.config.folder import RunFolder
from splitledger.config.job import Disks, Job
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob
from splitledger.storage.blobs import blob_path
from tests.clusters import Run, consent_to_pruning, splitledger, train, wait_until, write_job

SITE = "hospital-0"
# Small steps, and a round for each, so that there is soon history to prune.
QUICK = "batch_size = 2\nstudies = [400, 200]\ntraining.round_steps = 1"


def sums_in(folder: RunFolder) -> set[int]:
    return {int(path.name.split(".")[1]) for path in folder.root.glob("nodes/*/blobs/sum.*")}


def test_a_lost_disk_after_pruning_waits_for_the_mirror_and_goes_on_from_it(tmp_path: Path) -> None:
    job = write_job(tmp_path, QUICK, "disks = {mirror = true, history_mib = 80}")
    folder = RunFolder(tmp_path / "run")
    run, unmounted = Run(folder), tmp_path / "unmounted"

    async def lose_the_disk() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(400):
            await cluster.until_saved(5)
            await cluster.operator.snapshot()
            await cluster.operator.until(lambda status: status.pruned >= 32)
            async with cluster.nodes[SITE].down():
                shutil.rmtree(folder.state(SITE))
                folder.mirror.rename(unmounted)
            await asyncio.to_thread(wait_until, lambda: "have pruned" in run.said_by(SITE))
            unmounted.rename(folder.mirror)
            await cluster.finish()

    asyncio.run(lose_the_disk())
    assert "restored missing files of its state folder from its mirror" in run.said_by(SITE)
    assert min(sums_in(folder)) > 32
    run.assert_promises_kept()  # which covers its part of the snapshot from before the pruning


def test_a_damaged_mirror_and_another_hospitals_cost_only_time(tmp_path: Path) -> None:
    job = write_job(tmp_path, "batch_size = 2\nstudies = [200, 200]\ndisks.mirror = true")
    folder = RunFolder(tmp_path / "run")

    def checkpoints(hospital: str) -> list[Path]:
        found = folder.mirror.glob(f"*.{hospital}/checkpoint-*")
        return [path for path in found if not path.suffix]

    async def spoil() -> None:
        async with launch(job, folder.root) as cluster, asyncio.timeout(400):
            await asyncio.to_thread(wait_until, lambda: checkpoints(SITE))
            await asyncio.to_thread(wait_until, lambda: checkpoints("hospital-1"))
            async with cluster.nodes[SITE].down(), cluster.nodes["hospital-1"].down():
                shutil.rmtree(folder.state(SITE))
                # A quick job has finished by now, and its snapshot is a whole checkpoint too.
                for own in folder.mirror.glob(f"*.{SITE}/*"):
                    own.write_bytes(own.read_bytes()[:-1])
                shutil.copy(checkpoints("hospital-1")[0], own.with_name("checkpoint-999"))
            await cluster.finish()

    asyncio.run(spoil())
    said = Run(folder).said_by(SITE)
    assert (
        "skips checkpoint-999" in said
        and "restored missing files of its state folder from its mirror" not in said
    )
    Run(folder).assert_promises_kept()


def test_unmirrored_history_is_pruned_only_with_consent_also_once_finished(
    tmp_path: Path,
) -> None:
    run = train(tmp_path, QUICK, "disks.history_mib = 80")
    assert "cannot prune" in "".join(map(run.said_by, run.folder.job().servers))
    assert "Nothing has changed" in splitledger("prune", run.folder.root).stdout
    assert "have no mirror" in splitledger("prune", run.folder.root, "--yes", status=1).stderr
    assert 1 in sums_in(run.folder)
    consent_to_pruning(run.folder.root)
    said = splitledger("prune", run.folder.root, "--yes").stdout
    oldest = int(said.rpartition("is now ")[2].rstrip(".\n"))
    assert min(sums_in(run.folder)) == checkpoint_of(oldest) + 1 > 128
    run.assert_promises_kept()


def test_with_consent_history_is_pruned_without_mirrors(tmp_path: Path) -> None:
    job = write_job(tmp_path, QUICK, "disks = {history_mib = 80, prune_unmirrored = true}")
    folder = RunFolder(tmp_path / "run")
    said = splitledger("run", job, "--dir", folder.root).stdout
    assert "Each trunk server needs up to about" in said
    assert "cannot survive a lost disk" in Run(folder).said_by(SITE)
    assert 1 not in sums_in(folder)
    splitledger("verify", folder.root)


def test_a_size_that_the_history_cannot_keep_to_is_refused(tmp_path: Path) -> None:
    job = write_job(tmp_path, QUICK, "disks.history_mib = 10")
    said = splitledger("run", job, "--dir", tmp_path / "run", status=2).stderr
    assert "`disks.history_mib` is 10" in said and "Raise it to 66" in said


def test_a_run_ends_only_after_its_last_pruning(tmp_path: Path) -> None:
    """Every server has settled, but the coordinator has yet to act on the last waiver."""
    job, folder = Job(studies=(640,), disks=Disks(history_mib=80)), RunFolder(tmp_path)
    old_sum = blob_path(folder.state("trunk-0"), Blob("sum", "1", bytes(16)))
    old_sum.parent.mkdir(parents=True)
    old_sum.touch()
    statuses = {"trunk-0": mock.Mock(position=9, spared=[], to_be_pruned=16, retired=[])}
    operator = mock.Mock(survey=mock.AsyncMock(return_value=statuses))

    async def finish() -> None:
        logbook = mock.MagicMock(is_over=False)
        cluster = Cluster(job, folder, logbook, mock.Mock(), operator, mock.Mock())
        asyncio.get_running_loop().call_later(0.1, old_sum.unlink)
        with mock.patch.object(cluster, "_has_settled"):
            await cluster.finish()

    asyncio.run(finish())
    assert not old_sum.exists()


def test_so_does_a_short_run_of_real_processes(tmp_path: Path) -> None:
    """Its last steps are waived as the hospital ends, however long the job has taken."""
    short = "batch_size = 2\nstudies = [200]\ntraining.round_steps = 1"
    run = train(tmp_path, short, "disks = {history_mib = 66, prune_unmirrored = true}")
    assert len(sums_in(run.folder)) < 40
