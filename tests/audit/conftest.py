"""One small real run, made once for all of these tests, of which each gets a copy to spoil."""

import asyncio
import shutil
from collections.abc import Iterator
from pathlib import Path

import filelock
import pytest

from splitledger.cluster.launcher import launch
from splitledger.config.folder import RunFolder
from splitledger.console.report.figures import write_report
from tests.audit.forger import Forger
from tests.clusters import write_job

JOB = ["in_flight = 2", "studies = [200, 100]", "[training]", "round_steps = 2"]


@pytest.fixture(scope="session")
def real_run(tmp_path_factory: pytest.TempPathFactory, worker_id: str) -> Path:
    base = tmp_path_factory.getbasetemp()
    home = (base if worker_id == "master" else base.parent) / "audited"
    home.mkdir(exist_ok=True)
    folder = RunFolder(home / "run")
    with filelock.FileLock(home / "lock"):
        if not folder.report.exists():
            asyncio.run(_train_with_an_early_snapshot(write_job(home, *JOB), folder.root))
            write_report(folder)
    return folder.root


async def _train_with_an_early_snapshot(job_file: Path, root: Path) -> None:
    async with launch(job_file, root) as cluster:
        async with cluster.nodes["hospital-0"].down():
            await cluster.operator.snapshot()
        await cluster.finish()


@pytest.fixture
def folder(real_run: Path, tmp_path: Path) -> Iterator[RunFolder]:
    shutil.copytree(real_run, tmp_path / "run", ignore=shutil.ignore_patterns("ledger-*"))
    yield RunFolder(tmp_path / "run")
    shutil.rmtree(tmp_path / "run")


@pytest.fixture
def forger(folder: RunFolder) -> Forger:
    return Forger(folder)
