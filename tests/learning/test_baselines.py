"""`baseline` is what a hospital would get alone, or all of them from pooled studies."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.audit.baseline import baseline
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice

NETWORK = """from torch import nn
from splitledger import SplitNetwork

def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(64, 8), nn.BatchNorm1d(8)),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 16, 16),
    )
"""


@pytest.fixture
def job(tmp_path: Path) -> Job:
    (tmp_path / "normalised.py").write_text(NETWORK)
    network = NetworkChoice(build="normalised:build", path=str(tmp_path))
    return Job(studies=(20, 13), epochs=2, batch_size=8, network=network, data=Data(held_out=64))


@pytest.mark.parametrize("keys", [{"one_model": True}, {"cut": "int8"}], ids=str)
def test_what_only_splitting_needs_changes_nothing(job: Job, keys: dict) -> None:
    split = replace(job, network=replace(job.network, **keys))
    assert baseline(split, "hospital-0") == baseline(job, "hospital-0")


def test_a_pool_may_leave_one_study_over(job: Job) -> None:
    assert [*baseline(job)["hospitals"]] == job.hospitals
