"""A lease that is too short ends in a message, and the value that the message names works.

This file is also the network: 1 MiB a batch at the cut, and a trunk that is as slow as it is told.
"""

import json
import re
import subprocess
import time
from pathlib import Path

import torch
from torch import nn

from splitledger import Setting, SplitNetwork
from splitledger.config.folder import RunFolder
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, Run, splitledger, wait_until, write_job


class Slow(nn.Module):
    def __init__(self, batch_s: float) -> None:
        super().__init__()
        self._batch_s = batch_s

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        time.sleep(self._batch_s if len(features) == 32 else 0)
        return features


def build(setting: Setting, batch_s: float = 0.0) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Conv2d(1, 8, 3, stride=2, padding=1),
        trunk=nn.Sequential(nn.AvgPool2d(8), nn.Flatten(), nn.Linear(128, 8), Slow(batch_s)),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 64, 64),
    )


def job_lines(home: Path, studies: int, lease_s: float, batch_s: float = 0.0) -> list[str]:
    (home / "code").mkdir(exist_ok=True)
    source = Path(__file__).read_text().partition("\n\ndef job_lines")[0]
    (home / "code/slow.py").write_text(re.sub(r"from tests\..*\n", "", source))
    return [
        f"studies = [{studies}]\ntrunk_servers = 1\nlease_s = {lease_s}\n[data]\nheld_out = 32",
        f'[network]\nbuild = "slow:build"\npath = "code"\noptions = {{ batch_s = {batch_s} }}',
    ]


def link(mbit_s: float) -> str:
    return f'[[pace]]\ntarget = "hospital-0"\nlink_mbit_s = {mbit_s}\nrtt_ms = 20'


def run_to_an_end(home: Path, *lines: str, status: int = 0) -> str:
    command = [*SPLITLEDGER, "run", write_job(home, *lines), "--dir", home / "run"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=180)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stderr


def value_named(said: str) -> int:
    return int(re.findall(r"[Rr]aise (?:it|`lease_s`(?: in every job file)?) to (\d+)", said)[-1])


def test_a_held_out_batch_that_takes_longer_than_a_lease_is_scored(tmp_path: Path) -> None:
    run_to_an_end(tmp_path, *job_lines(tmp_path, studies=2, lease_s=2), link(mbit_s=3))
    assert "hospital-0" in Run(RunFolder(tmp_path / "run")).report["auroc"]["hospitals"]


def test_a_slow_network_stops_the_run_with_a_lease_that_works(tmp_path: Path) -> None:
    said = run_to_an_end(tmp_path, *job_lines(tmp_path, 128, lease_s=1, batch_s=1.5), status=1)
    assert "Every step overruns its lease" in said
    run_to_an_end(tmp_path, *job_lines(tmp_path, 128, value_named(said), batch_s=1.5))
    assert Run(RunFolder(tmp_path / "run")).report["saved_steps"] == 4
    splitledger("verify", tmp_path / "run")  # with the trial passes in the egress record


def test_without_a_lease_no_step_is_refused_however_slow_link_and_network_are(tmp_path: Path):
    """A pass takes 6 s on the link and 6 s in the trunk, and the usual lease is 10 s."""
    size, network = job_lines(tmp_path, 96, lease_s=0, batch_s=6)
    size = size.replace("lease_s = 0", "").replace("held_out = 32", "held_out = 2")
    run_to_an_end(tmp_path, "# It sets no lease_s.", size, network, link(mbit_s=3))
    report = Run(RunFolder(tmp_path / "run")).report
    assert (report["saved_steps"], report["refused_steps"]) == (3, 0)


def test_the_lease_that_run_advises_for_a_thin_link_works(tmp_path: Path) -> None:
    """The network is as slow as the link, so a lease that fits the link alone saves nothing."""
    said = run_to_an_end(tmp_path, *job_lines(tmp_path, 96, 1, batch_s=2), link(12), status=2)
    run_to_an_end(tmp_path, *job_lines(tmp_path, 96, value_named(said), batch_s=2), link(12))
    assert Run(RunFolder(tmp_path / "run")).report["saved_steps"] == 3


def test_preflight_fails_a_lease_that_is_too_short_for_the_network(tmp_path: Path) -> None:
    with Kits(tmp_path, *job_lines(tmp_path, 64, lease_s=1, batch_s=1.5)) as kits:
        kits.provision("--trial")
        kits.start("trunk-0")
        wait_until(lambda: kits.waiting("trunk-0"))
        for name in ("trunk-0", "hospital-0"):
            said = splitledger("preflight", kits.kit(name), "--json", status=1).stdout
            assert json.loads(said)["lease"]["verdict"] == "failed" and value_named(said) >= 6
