"""No round makes a trunk that is not finite, whatever the hospitals send."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splitledger.audit.models import evaluate, train_step
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.config.versions import SECOND
from splitledger.data.opening import open_hospital
from splitledger.learning.network.building import network_of
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import NonFiniteError, RoundFacts
from tests.clusters import splitledger

FAILING_AT_LAST = """
import torch
from torch import nn
from splitledger import SplitNetwork

class Failing(torch.optim.Adam):
    def step(self):
        super().step()
        for weight, state in self.state.items():
            weight.data /= state["step"] < 9

def build(setting):
    return SplitNetwork(
        bottom=nn.Conv2d(1, 4, 4, 4),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(64, 8)),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 16, 16),
        optimisers={"trunk": Failing},
    )
"""
PLAIN = Job(studies=(64,), training=Training(round_steps=1, schedule="constant"))
BATCH_NORM = replace(
    PLAIN, network=NetworkChoice(build="tests.learning.networks:build"), data=Data(held_out=32)
)


class Rounds:
    """One honest hospital and the trunk, with rounds of one step."""

    def __init__(self, job: Job) -> None:
        self.hospital, self.trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
        self.state, self._version = self.trunk.initial_state(), 0

    @property
    def served(self) -> bytes:
        return self.trunk.served(self.state)

    def honest_gradient(self) -> bytes:
        own = self.hospital.initial_state()
        return train_step(self.hospital, own, 0, self.trunk, self.served)[1]

    def close_round(self, gradient: bytes, weight: float = 1.0, staleness: float = 0.0) -> None:
        self._version += 1
        facts = RoundFacts(self._version, 1, weight, staleness, 0.5)
        self.state = self.trunk.advance(
            self.state, self.trunk.add(None, [(weight, gradient)]), facts
        )

    def is_finite(self) -> bool:
        tensors = [*decode(self.state).values(), *decode(self.served).values()]
        return all(tensor.isfinite().all() for tensor in tensors)


def filled(gradient: bytes, value: float) -> bytes:
    return encode({name: torch.full_like(each, value) for name, each in decode(gradient).items()})


@pytest.mark.parametrize("weight", [1e-40, 1e-45, 1e-47, 0.0, 1.0])
def test_a_round_of_any_weight_leaves_the_statistics_alone(
    weight: float, caplog: pytest.LogCaptureFixture
) -> None:
    run = Rounds(BATCH_NORM)
    before = decode(run.state)["trunk.1.running_var"]
    run.close_round(run.honest_gradient(), weight)
    assert run.is_finite()
    assert torch.equal(decode(run.state)["trunk.1.running_var"], before)
    assert "skips" not in caplog.text


@pytest.mark.parametrize("optimiser", ["muon", "adam", "sgd", "the network's own"])
@pytest.mark.parametrize("value", [1e30, 3e38, np.inf, np.nan])
def test_no_sum_makes_a_state_that_is_not_finite(optimiser: str, value: float) -> None:
    chosen = replace(PLAIN, training=replace(PLAIN.training, optimiser=optimiser))
    run = Rounds(BATCH_NORM if "own" in optimiser else chosen)
    hostile = filled(run.honest_gradient(), value)
    for _ in range(3):
        run.close_round(hostile, staleness=100.0)
        assert run.is_finite()


def test_no_step_is_trained_after_a_round_that_was_skipped() -> None:
    run = Rounds(BATCH_NORM)
    in_flight = run.honest_gradient()
    for gradient in filled(in_flight, 1e30), in_flight:
        run.close_round(gradient)
        with pytest.raises(NonFiniteError, match="skipped a round"):
            run.honest_gradient()
    assert evaluate(run.hospital, run.hospital.initial_state(), run.trunk, run.served).loss < 9


def test_a_stored_job_reports_a_round_that_is_skipped_and_trains_on(
    caplog: pytest.LogCaptureFixture,
) -> None:
    run = Rounds(BATCH_NORM.with_versions(SECOND))
    run.close_round(run.honest_gradient())
    before = run.served
    run.close_round(filled(run.honest_gradient(), 1e30))
    assert run.served == before
    assert "skips round 2" in caplog.text
    run.close_round(run.honest_gradient())
    assert run.served != before
    assert "skips round 3" not in caplog.text


def test_a_step_with_enormous_activations_spoils_no_other_hospitals_scores() -> None:
    run = Rounds(BATCH_NORM)
    own, wire = run.hospital.initial_state(), network_of(BATCH_NORM).wire
    honest = run.hospital.begin(own, 0)
    hostile = run.trunk.forward(run.served, wire.pack(1e4 * wire.unpack(honest.activations)))
    run.close_round(hostile.backward(bytes(len(hostile.features)))[1])
    untouched = Rounds(BATCH_NORM)
    scores = [evaluate(each.hospital, own, each.trunk, each.served) for each in (run, untouched)]
    assert scores[0].loss == pytest.approx(scores[1].loss, rel=1e-3)


def test_a_run_fails_if_its_trunk_skips_the_last_round(tmp_path) -> None:
    (tmp_path / "net.py").write_text(FAILING_AT_LAST)
    keys = "studies = [288]", "trunk_servers = 1", "training.round_steps = 1"
    (job := tmp_path / "job.toml").write_text(
        "\n".join([*keys, 'network = { build = "net:build", path = "." }'])
    )
    ended = splitledger("run", job, "--dir", tmp_path / "run", status=1)
    assert "Saved 9 steps" in ended.stdout and "has skipped a round" in ended.stderr
    options = "--hospital", "hospital-0", "--out", tmp_path / "model.pt2"
    assert (
        "has skipped a round" in splitledger("export", tmp_path / "run", *options, status=1).stderr
    )


def test_a_run_fails_if_its_last_step_makes_the_head_not_finite(tmp_path) -> None:
    (tmp_path / "net.py").write_text(FAILING_AT_LAST.replace('"trunk": Failing', '"head": Failing'))
    keys = "studies = [288]", "trunk_servers = 1", 'network = { build = "net:build", path = "." }'
    (job := tmp_path / "job.toml").write_text("\n".join(keys))
    why = "the model gives NaN or infinity at hospital-0"
    ended = splitledger("run", job, "--dir", tmp_path / "run", status=1)
    assert "Saved 9 steps" in ended.stdout and why in ended.stderr
    job.write_text("\n".join([*keys, 'start = { run = "run" }']))
    assert why in splitledger("run", job, "--dir", tmp_path / "heir", status=2).stderr
