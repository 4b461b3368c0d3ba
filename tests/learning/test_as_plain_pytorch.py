"""`run` trains awkward models as PyTorch does in a process of its own, and then replays them."""

import json
import shutil
import subprocess
import sys

import pytest
import safetensors.torch
import torch

from tests.clusters import splitledger
from tests.learning import plain_twins
from tests.learning.plain_twins import ALL, CASES, DRILLS, MOMENTUM, RATE, STEPS

CODE = """
import plain_twins
import splitledger

case = plain_twins.ALL["{name}"]

def build(setting):
    given = dict(input_shape=case.shape, task=splitledger.{case.task}, loss=case.loss)
    return splitledger.SplitNetwork(model=case.model(), **given)

def studies(hospital):
    return tuple(
        [dict(image=x, label=y, patient=f"{{side}} {{n}}") for n, (x, y) in enumerate(zip(*each))]
        for side, each in zip("ab", plain_twins.studies(case))
    )
"""
JOB = f"""
studies = [{{case.batch_size}}]
batch_size = {{case.batch_size}}
epochs = {STEPS}
in_flight = 1
trunk_servers = 1
data.findings = ["a", "b", "c"]
scans = {{{{ dataset = "net:studies", path = "." }}}}
network = {{{{ build = "net:build", path = ".", cut_after = {{cuts}}, weights = "start.pt" }}}}

[training]
round_steps = 1
staleness_steps = 0
optimiser = "sgd"
momentum = {MOMENTUM}
schedule = "constant"
bottom_learning_rate = {RATE}
trunk_learning_rate = {RATE}
head_learning_rate = {RATE}
"""


@pytest.mark.parametrize(
    "name", [*CASES, *(pytest.param(name, marks=pytest.mark.drill) for name in DRILLS)]
)
def test_it_trains_predicts_and_replays_as_in_plain_pytorch(name, tmp_path):
    def in_plain_pytorch(verb):
        subprocess.run([sys.executable, "plain_twins.py", verb, name], cwd=tmp_path, check=True)

    case, run = ALL[name], tmp_path / "run"
    shutil.copy(plain_twins.__file__, tmp_path)
    (tmp_path / "net.py").write_text(CODE.format(name=name, case=case))
    (tmp_path / "job.toml").write_text(JOB.format(case=case, cuts=json.dumps(case.cut_after)))
    in_plain_pytorch("start")
    splitledger("run", tmp_path / "job.toml", "--dir", run)
    for file in "model.safetensors", "model.pt2":
        splitledger("export", run, "--hospital", "hospital-0", "--out", tmp_path / file)
    in_plain_pytorch("train")

    start, (wanted, predictions) = (torch.load(tmp_path / f"{n}.pt") for n in ("start", "plain"))
    found = safetensors.torch.load_file(tmp_path / "model.safetensors")
    assert max(wanted[key].dist(start[key]) for key in wanted) > 1e-3
    for key, weight in wanted.items():
        rounding = 1e-6 * (1 + weight.norm())
        assert weight.dist(found[key]) <= 2e-3 * weight.dist(start[key]) + rounding, key
    program = torch.export.load(tmp_path / "model.pt2").module()
    torch.testing.assert_close(
        program(plain_twins.studies(case)[1][0]), predictions, atol=1e-4, rtol=0
    )
    splitledger("replay", run)
