"""Makes each thing that can limit a job true in a real run, and prints what the report names.

    python -m benchmarks.bottlenecks FOLDER [CASE...]

A part that is *slow* sleeps, so that it is slow while the machine's cores are idle, as on a small
machine of its own. A part that is *heavy* computes.
"""

import json
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

NETWORK = """
import time
from pathlib import Path

import psutil
import torch
from torch import nn

from splitledger import SplitNetwork


class Slow(nn.Module):
    def __init__(self, where):
        super().__init__()
        lineage = [psutil.Process(), *psutil.Process().parents()]
        self.is_here = any(f"/{where}" in " ".join(each.cmdline()) for each in lineage)

    def forward(self, features):
        time.sleep(0.25 * self.is_here)
        return features


class SlowToStep(torch.optim.SGD):
    def step(self, closure=None):
        time.sleep(0.25)
        return super().step(closure)


def build(setting, channels=2, depth=0, slow_bottom="-", slow_trunk="-", slow_rounds=False):
    width, own = 16, {"trunk": lambda weights: SlowToStep(weights, 0.01)}
    heavy = [nn.Conv2d(channels, channels, 5, padding=2) for _ in range(depth)]
    last = [nn.Flatten(), nn.Linear(channels * 16, width), nn.ReLU(), nn.Linear(width, width)]
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, channels, 3, padding=1), Slow(slow_bottom)),
        trunk=nn.Sequential(Slow(slow_trunk), *heavy, nn.AvgPool2d(8), *last),
        head=nn.Linear(width, setting.findings),
        input_shape=(1, 32, 32),
        optimisers=own if slow_rounds else {},
    )
"""
ROUNDS = "[training]\nround_steps = 1\nstaleness_steps = 2"
WIDE = "channels = 32"  # 1 MiB of activations in a step


class Case(NamedTuple):
    cause: str
    options: str = ""
    tables: str = ""
    steps: int = 60


def slowed(target: str) -> str:
    return f'[[event]]\nat = 0\naction = "slow"\ntarget = "{target}"\nfor_s = 25'


CASES = {
    "link": Case("link", WIDE, '[[pace]]\ntarget = "hospital-1"\nlink_mbit_s = 30'),
    "own-limit": Case("own limit", WIDE, '[[limits]]\ntarget = "hospital-1"\nmbit_s = 30'),
    "limit-above-link": Case(
        "link",
        WIDE,
        '[[pace]]\ntarget = "hospital-1"\nlink_mbit_s = 30\n'
        '[[limits]]\ntarget = "hospital-1"\nmbit_s = 100',
    ),
    "distance": Case("round trips", tables='[[pace]]\ntarget = "hospital-1"\nrtt_ms = 200'),
    "slow-hospital": Case("hospital", 'slow_bottom = "hospital-1"', steps=120),
    "slow-trunk": Case("passes", 'slow_trunk = "trunk-"'),
    "one-slow-trunk": Case("passes", 'slow_trunk = "trunk-1"', steps=120),
    "heavy-trunk": Case("machine", "channels = 64, depth = 6"),
    "starved-server": Case("server", tables=slowed("trunk-1"), steps=40),
    "ledger": Case("ledger", tables=slowed("ledger-*"), steps=40),
    "rounds": Case("rounds", "slow_rounds = true", ROUNDS, steps=30),
}


def write_job(case: Case, home: Path) -> Path:
    (home / "code").mkdir(parents=True)
    (home / "code" / "parts.py").write_text(NETWORK)
    (path := home / "job.toml").write_text(
        f"studies = {[8 * case.steps] * 2}\nbatch_size = 8\nin_flight = 4\ntrunk_servers = 2\n"
        f'[network]\nbuild = "parts:build"\npath = "code"\ncut = "float32"\n'
        f"options = {{{case.options}}}\n[data]\nheld_out = 8\n{case.tables}\n"
    )
    return path


def main(folder: Path, names: list[str]) -> None:
    for name in names or CASES:
        job, run = write_job(CASES[name], folder / name), folder / name / "run"
        command = [sys.executable, "-m", "splitledger", "run", str(job), "--dir", str(run)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        report = json.loads((run / "report.json").read_text())
        found = report["limited_by"]
        verdict = "right" if found["cause"] == CASES[name].cause else "WRONG"
        print(f"{name}, {report['wall_s']:.0f} s, {verdict}: {found['words']}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
