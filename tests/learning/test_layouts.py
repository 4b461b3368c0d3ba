"""How maps lie in memory breaks no network, and a crash is explained. This file is the networks."""

import ctypes
import os
import signal
from pathlib import Path

import pytest
from torch import nn

from splitledger import SplitNetwork
from tests.clusters import splitledger, train, write_job


class Viewing(nn.Module):
    def forward(self, maps):
        return maps.view(len(maps), -1).view_as(maps)


class ViewingToScore(Viewing):
    def forward(self, maps):
        return maps if self.training else super().forward(maps)


class Permuting(nn.Module):
    """Its output lies channels last however its input lay, as that of a ConvNeXt block does."""

    def forward(self, maps):
        return maps.movedim(1, -1).contiguous().movedim(-1, 1)


class Faulty(nn.Module):
    def __init__(self, how):
        super().__init__()
        self.how = how

    def forward(self, maps):
        maps = maps * 2
        if self.how == "forward":
            ctypes.string_at(0)
        if self.how == "killed":
            os.kill(os.getpid(), signal.SIGKILL)
        if self.how == "backward" and maps.requires_grad:
            maps.grad_fn.register_hook(lambda *_: os.abort())
        return maps


def shortcuts(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 3, 3, padding=1), nn.Conv2d(3, 64, 1, stride=2)),
        trunk=nn.Sequential(
            nn.Conv2d(64, 7, 3, padding=1),
            Permuting(),
            nn.Conv2d(7, 64, 1, stride=2),
            nn.AdaptiveAvgPool2d(1),
            nn.Flatten(),
        ),
        head=nn.Linear(64, setting.findings),
        input_shape=(1, 64, 64),
    )


def views(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, stride=4), Viewing()),
        trunk=nn.Sequential(nn.Conv2d(4, 4, 3), ViewingToScore()),
        head=nn.Sequential(Viewing(), nn.Flatten(), nn.Linear(16, setting.findings)),
        input_shape=(1, 16, 16),
    )


def faulty(setting, how):
    network = views(setting)
    network.trunk.insert(1, Faulty(how))
    del network.bottom[1], network.head[0]
    return network


def job_with(function, options=""):
    network = f'build = "test_layouts:{function}"\npath = "{Path(__file__).parent}"\n{options}'
    return f"studies = [200]\ntrunk_servers = 1\n[network]\n{network}"


@pytest.fixture(autouse=True)
def _nodes_can_import_this_file(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))


@pytest.mark.parametrize("function", ["shortcuts", "views"])
def test_it_trains_and_replays(tmp_path: Path, function: str) -> None:
    train(tmp_path, job_with(function)).assert_promises_kept()


@pytest.mark.parametrize(
    ("how", "words"),
    [
        ("forward", ["signal 11", "`trunk.1`, Faulty(), going forward", "replace it"]),
        ("backward", ["signal 6", "`trunk.1`, Faulty(), going backward", "replace it"]),
        ("killed", ["signal 9", "`trunk.1`", "memory"]),
    ],
)
def test_run_explains_a_crash(tmp_path: Path, how: str, words: list[str]) -> None:
    job = write_job(tmp_path, job_with("faulty", f'options.how = "{how}"'))
    said = splitledger("run", job, "--dir", tmp_path / "run", status=2).stderr
    assert [each for each in ["job.toml", "`network.build`", *words] if each not in said] == []
