"""`run` refuses a new job whose history cannot fit, and names the settings that would."""

import re
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from splitledger.config.job import Disks, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Numerics
from splitledger.config.training import Training
from splitledger.errors import BadInputError
from splitledger.learning.trunk import sizes_of
from splitledger.operations import estimates
from splitledger.protocol.models import ModelError
from splitledger.trunk.forks import ForkedTrunk
from splitledger.trunk.process import check_budget

LONG = Job(studies=(3_200_000,), epochs=10)


def test_only_a_new_run_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def prepare(name: str, free_gib: int, more: str = "") -> None:
        monkeypatch.setattr(estimates, "_free_bytes", lambda _: free_gib << 30)
        (job_file := tmp_path / "long.toml").write_text(f"studies = [3200000]\nepochs = 10\n{more}")
        with prepared(job_file, RunFolder(tmp_path / name)):
            pass

    with pytest.raises(BadInputError, match=r"only 20\.0 GiB free. If you set ") as refusal:
        prepare("run", 20)
    with pytest.raises(BadInputError, match=r"If you set `history_mib = \d+` under"):
        prepare("run", 20, "disks.mirror = true")
    assert not (tmp_path / "run").exists()
    prepare("pruned", 20, "\n".join(["[disks]", *re.findall(r"`(\w+ = \w+)`", str(refusal.value))]))
    prepare("run", 1000)
    prepare("run", 1)


@pytest.mark.parametrize(
    ("job", "fix"),
    [
        (replace(LONG, disks=Disks(history_mib=99_000, mirror=True)), r"`history_mib = \d{4}`"),
        (replace(LONG, epochs=900, training=Training(keep_best=True)), "lower `epochs`"),
    ],
)
def test_the_fix_suits_the_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, job: Job, fix: str
) -> None:
    monkeypatch.setattr(estimates, "_free_bytes", lambda _: 20 << 30)
    with pytest.raises(BadInputError, match=fix):
        estimates.check_room(job, tmp_path / "job.toml", tmp_path)


def test_a_large_trunks_memory_is_estimated_near_its_budget() -> None:
    network = NetworkChoice(build="benchmarks.heavy:build", options={"blocks": 100})
    job = Job(studies=(32,), in_flight=1, network=network, trunk_memory_mib=900)
    check_budget(job, Path("job.toml"), sizes_of(job))
    estimate = estimates.Estimate(job)
    estimate._start = 0, 0  # which is PyTorch's own memory, and lies outside the budget
    assert 0.8 < estimate.server_memory_bytes / (job.trunk_memory_mib << 20) < 1.5


def test_a_worker_that_is_lost_while_the_job_is_timed_ends_no_run(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(ForkedTrunk, "forward", Mock(side_effect=ModelError("it was lost")))
    job = Job(studies=(32,), batch_size=2, numerics=Numerics(trunk="native"))
    assert "could not be estimated" in next(estimates.on_one_machine(job, tmp_path, cores=2))
