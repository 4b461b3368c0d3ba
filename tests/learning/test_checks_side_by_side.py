"""A large network's checks run in processes of their own, and nodes of `run` do not repeat them."""

import signal
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Numerics
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import code_digest
from splitledger.node import crashes
from splitledger.node.process import CHECKED_CODE
from splitledger.protocol.entries import TRUNK

CODE = """
import os, random
from torch import nn
from splitledger import SplitNetwork

class Trunk(nn.Linear):
    def forward(self, values):
        if self.fault == "fails on 7" and len(values) == 7:
            raise ValueError("not seven")
        if self.fault == "exits on 3" and len(values) == 3:
            os._exit(0)
        return super().forward(values) * (random.random() if self.fault == "draws" else 1)

def build(setting, fault):
    (trunk := Trunk(36, 8)).fault = fault
    bottom = nn.Sequential(nn.Conv2d(1, 1, 3), nn.Flatten())
    head = nn.Linear(8, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 8, 8))
"""


def job_with(fault: str, folder: Path) -> Job:
    (folder / "beside.py").write_text(CODE)
    network = NetworkChoice(build="beside:build", path=str(folder), options={"fault": fault})
    return Job(studies=(35, 39), network=network)


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("code")


def test_checks_in_processes_of_their_own_find_the_same_faults(folder: Path, monkeypatch) -> None:
    monkeypatch.setattr(crashes, "_WORTH_FORKS_BYTES", 0)
    crashes.check_in_child(job_with("", folder), cores=3)
    with pytest.raises(BadInputError, match="the trunk is not deterministic"):
        crashes.check_in_child(job_with("draws", folder), cores=3)
    with pytest.raises(BadInputError, match=r"ended the process .* was `trunk`, Trunk"):
        crashes.check_in_child(job_with("exits on 3", folder), cores=3)


def test_the_first_check_in_the_list_is_blamed_and_no_later_one_is_awaited(tmp_path: Path) -> None:
    def first() -> None:
        while not (tmp_path / "third").exists():  # which begins once the second has failed
            time.sleep(0.01)
        raise BadInputError("the cause")

    def second() -> None:
        raise BadInputError("a consequence")

    def third() -> None:
        (tmp_path / "third").touch()
        signal.pause()

    with pytest.raises(BadInputError, match="the cause"):
        crashes.in_children([first, second, third], Job(studies=(32,)), at_once=2)


def test_a_node_leaves_out_only_what_its_launcher_has_checked(folder: Path, monkeypatch) -> None:
    job = job_with("draws", folder)
    monkeypatch.setenv(CHECKED_CODE, code_digest(job.network))
    crashes.check_in_child(job, node=TRUNK)
    with pytest.raises(BadInputError, match="not deterministic"):
        crashes.check_in_child(replace(job, numerics=Numerics(trunk="native")), node=TRUNK)

    other = job_with("fails on 7", folder)
    monkeypatch.setenv(CHECKED_CODE, code_digest(other.network))
    with pytest.raises(BadInputError, match="not deterministic"):
        crashes.check_in_child(job, node=TRUNK)
    with pytest.raises(BadInputError, match="batch of 7, which is the size of hospital-1's last"):
        crashes.check_in_child(other, node="hospital-1")
