"""Settling: a snapshot's model has measured statistics, and an offset for each output."""

import dataclasses
import io
import math
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import Tensor, nn

from splitledger import (
    Classes,
    Findings,
    Regression,
    Segmentation,
    Setting,
    SplitNetwork,
    load_model,
)
from splitledger.audit import models
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import FIRST
from splitledger.learning import drift, own_statistics, settling
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.losses import Loss
from splitledger.learning.network.building import network_of
from splitledger.learning.offsets import Scored, fit_offsets, shifted
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.results import export
from splitledger.results.model import OwnModel

DRIFT = torch.tensor([4.0, -6.0, 2.0])
FINDINGS = ("a", "b", "c")


def in_batches(logits: Tensor, labels: Tensor) -> list[Scored]:
    return [Scored(*each) for each in zip(logits.split(32), labels.split(32), strict=True)]


def yes_or_no(logits: Tensor) -> Tensor:
    return torch.bernoulli(logits.sigmoid())


def half_unknown(logits: Tensor) -> Tensor:
    return yes_or_no(logits).where(torch.rand_like(logits) < 0.5, math.nan)


def chosen(logits: Tensor) -> Tensor:
    return torch.distributions.Categorical(logits=logits.movedim(1, -1)).sample()


def measured(logits: Tensor) -> Tensor:
    return logits + 0.3 * torch.randn_like(logits)


def overwriting(logits: Tensor, labels: Tensor) -> Tensor:
    return logits.sub_(labels.mul_(2)).abs().mean()


@pytest.mark.parametrize(
    ("loss", "draw", "pixels"),
    [
        pytest.param(Findings().loss, yes_or_no, (), id="findings"),
        pytest.param(Findings().loss, half_unknown, (), id="unknown labels"),
        pytest.param(Classes().loss, lambda x: torch.eye(3)[chosen(x)], (), id="classes"),
        pytest.param(Regression(-2, 2).loss, measured, (), id="regression"),
        pytest.param(Segmentation().loss, lambda x: chosen(x)[:, None] * 1.0, (24, 24), id="masks"),
        pytest.param(overwriting, lambda x: measured(x) / 2, (), id="own loss, with a corner"),
    ],
)
def test_the_offsets_take_out_a_drift(
    loss: Loss, draw: Callable[[Tensor], Tensor], pixels: tuple[int, ...]
) -> None:
    torch.manual_seed(0)
    true = torch.randn(1024, 3, *pixels)
    found = fit_offsets(loss, in_batches(shifted(true, DRIFT), draw(true)))
    left = found + DRIFT
    if isinstance(getattr(loss, "__self__", None), Classes | Segmentation):
        assert abs(left.mean()) < 5
        left -= left.mean()  # as only differences matter to a softmax
    assert left.abs().max() < 0.3


def test_logits_that_have_not_drifted_are_mostly_left_exactly_alone() -> None:
    torch.manual_seed(0)
    true = torch.randn(1024, 100) - 3
    found = fit_offsets(Findings().loss, in_batches(true, yes_or_no(true)))
    assert (found == 0).sum() >= 90 and found.abs().max() < 0.25


def test_a_rare_finding_is_left_alone_if_chance_explains_that_no_study_has_it() -> None:
    rare, common = torch.tensor([1.5 / 1024, 15 / 1024]).logit()
    logits = torch.tensor([rare, common]).repeat(1024, 1)
    left, lowered = fit_offsets(Findings().loss, in_batches(logits, torch.zeros_like(logits)))
    assert left == 0 and lowered < -1


@pytest.mark.parametrize("drift", [0, 2])
def test_flipped_labels_cannot_push_an_offset_far_under_a_loss_without_a_floor(drift: int) -> None:
    torch.manual_seed(0)
    true = torch.randn(1024, 200) + torch.tensor([-5.0, -2.0]).repeat_interleave(100)
    labels = yes_or_no(true)
    answers = labels.where(torch.rand_like(true) < torch.tensor(1.0).sigmoid(), 1 - labels)
    loss = Findings().loss_of_answers(nn.functional.binary_cross_entropy_with_logits, 1.0)
    left = drift + fit_offsets(loss, in_batches(true + drift, answers), are_flipped=True)
    assert left.min() > -1.5 and left[100:].abs().mean() < 0.4


def test_an_output_without_labels_is_left_alone_and_one_without_positives_stays_finite() -> None:
    torch.manual_seed(0)
    labels = torch.tensor([math.nan, 0.0]).repeat(64, 1)
    labels[:32] = math.nan
    unlabelled, absent = fit_offsets(Findings().loss, in_batches(torch.randn(64, 2), labels))
    assert unlabelled == 0 and -4 < absent < -1


def test_a_loss_that_no_constant_changes_gets_no_offsets() -> None:
    def of_differences(logits: Tensor, labels: Tensor) -> Tensor:
        return ((logits.logsumexp(0) - logits) * labels).mean()

    torch.manual_seed(0)
    logits = torch.randn(256, 1)
    assert not fit_offsets(of_differences, in_batches(logits, yes_or_no(logits))).any()


def test_a_head_that_gives_log_probabilities_gets_no_offsets() -> None:
    def of_log_probabilities(outputs: Tensor, labels: Tensor) -> Tensor:
        return nn.functional.nll_loss(outputs, labels.argmax(1))

    torch.manual_seed(0)
    outputs = torch.randn(1024, 3).log_softmax(1)
    batches = in_batches(outputs, torch.eye(3)[chosen(outputs)])
    assert not fit_offsets(of_log_probabilities, batches).any()


@pytest.mark.parametrize("prevalence", [0.05, 0.4])
def test_a_head_that_gives_probabilities_gets_no_offsets(prevalence: float) -> None:
    """Even an offset that these studies allow could take another study's below zero."""
    torch.manual_seed(0)
    outputs = (0.1 * torch.randn(1024, 1)).sigmoid()
    labels = torch.bernoulli(torch.full_like(outputs, prevalence))
    assert not fit_offsets(nn.BCELoss(), in_batches(outputs, labels)).any()


def test_the_search_turns_back_where_a_loss_is_not_finite() -> None:
    def bounded(logits: Tensor, labels: Tensor) -> Tensor:
        return ((logits - labels).square() + 0 * (3.1 - logits).log()).mean()

    labels = torch.linspace(2.9, 3.1, 1024)[:, None]
    found = fit_offsets(bounded, in_batches(torch.zeros(1024, 1), labels))
    assert float(found) == pytest.approx(3, abs=0.02)


class Squashed(nn.Linear):
    def forward(self, features: Tensor) -> Tensor:
        return super().forward(features).clamp(-20, 20)


def build(setting: Setting, head: str = "linear", is_whole: bool = False) -> SplitNetwork:
    last = {"linear": nn.Linear(8, 3), "no bias": nn.Linear(8, 3, False), "clamp": Squashed(8, 3)}
    parts = {
        "bottom": nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.BatchNorm2d(4), nn.ReLU()),
        "trunk": nn.Sequential(nn.BatchNorm2d(4), nn.Flatten(), nn.Linear(16, 8)),
        "head": nn.Sequential(nn.BatchNorm1d(8), last[head]),
    }
    given = {"model": nn.Sequential(*parts.values())} if is_whole else parts
    return SplitNetwork(**given, input_shape=(1, 8, 8))


@dataclasses.dataclass
class Beginner:
    """A hospital after one step, whose scans are bright and whose findings are mostly present."""

    options: dict[str, object] = dataclasses.field(default_factory=dict)
    epsilon: float | None = None

    def __post_init__(self) -> None:
        cut_after = ("0", "1") if self.options.get("is_whole") else None
        self.job = Job(
            studies=(256,),
            network=NetworkChoice(
                build=f"{__name__}:build", options=self.options, cut="float32", cut_after=cut_after
            ),
            data=Data(findings=FINDINGS),
            privacy=Privacy(label_epsilon=self.epsilon),
        )
        draws = np.random.default_rng(0)
        self.scans = np.float32(draws.normal(3, 2, (256, 1, 8, 8)))
        self.labels = np.float32(draws.random((256, 3)) < 0.9)
        self.trunk = Trunk(self.job)
        self.served = self.trunk.served(self.trunk.initial_state())

    def site(self) -> BottomAndHead:
        def read(rows: np.ndarray) -> Batch:
            return Batch(self.scans[rows], self.labels[rows])

        return BottomAndHead(self.job, "hospital-0", b"secret", Studies(FINDINGS, read, read, 256))

    def state(self) -> bytes:
        first = (site := self.site()).initial_state()
        return site.apply(first, models.train_step(site, first, 0, self.trunk, self.served)[0], 0)

    def settled(self) -> tuple[bytes, bytes]:
        return models.as_in_a_snapshot(self.site(), self.state(), self.trunk, self.served)


def test_each_part_is_measured_on_what_it_is_given_when_it_scores() -> None:
    case = Beginner()
    state, statistics = case.settled()
    weights = decode(case.served) | decode(statistics) | decode(state)
    parts = nn.ModuleDict(build(Setting(3)).parts).eval().requires_grad_(False)
    parts.load_state_dict(weights, strict=False)
    convolved = parts.bottom[0](scans := torch.tensor(case.scans)).transpose(0, 1).flatten(1)
    for name, given in ("bottom.1", convolved), ("head.0", parts.trunk(parts.bottom(scans)).T):
        torch.testing.assert_close(weights[f"{name}.running_mean"], given.mean(1))
        torch.testing.assert_close(weights[f"{name}.running_var"], given.var(1), rtol=0.1, atol=0)


def test_the_held_out_scores_have_the_offsets_unless_the_first_release_began_the_run() -> None:
    def mean_prediction(case: Beginner) -> float:
        site, (state, statistics) = case.site(), case.settled()
        results = models.held_out_results(site, state, case.trunk, case.served, statistics)
        return site.held_out(results).predictions.mean()

    case = Beginner()
    assert mean_prediction(case) == pytest.approx(0.9, abs=0.03)
    case.job = case.job.with_versions(FIRST)
    assert case.settled()[0] == case.state()
    assert mean_prediction(case) < 0.7


def test_a_settlement_depends_on_no_label_but_through_its_protected_answer() -> None:
    def answers() -> np.ndarray:
        return case.site().task.answers(Batch(case.scans, case.labels), FINDINGS, 1.0, b"secret")

    case = Beginner(epsilon=1.0)
    true, said, before = case.labels, answers(), case.settled()
    case.labels = 1 - true
    case.labels = np.where(answers() == said, case.labels, true)
    assert (case.labels != true).mean() > 0.3 and (answers() == said).all()
    assert case.settled() == before and decode(before[0])["offsets"].all()


@pytest.mark.parametrize("epsilon", [None, 1.0])
def test_the_search_is_told_whether_the_labels_are_flipped(epsilon: float | None) -> None:
    with mock.patch.object(drift, "fit_offsets", wraps=fit_offsets) as search:
        Beginner(epsilon=epsilon).settled()
    assert search.call_args.args[2] == (epsilon is not None)


def test_large_features_are_held_for_fewer_batches(monkeypatch: pytest.MonkeyPatch) -> None:
    site = Beginner().site()
    for most_bytes, batches in (1, [7]), (2 * 32 * 4 * (8 + 3 + 3), [6, 7]):
        monkeypatch.setattr(settling, "_MOST_HELD_BYTES", most_bytes)
        assert site.begin_settling(site.initial_state(), [*range(8)], True).batches == batches


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("head", ["linear", "no bias", "clamp"])
def test_both_forms_of_an_export_predict_as_the_snapshot_does(
    head: str, is_whole: bool, tmp_path: Path
) -> None:
    case = Beginner({"head": head, "is_whole": is_whole})
    site, (state, statistics) = case.site(), case.settled()
    results = models.held_out_results(site, state, case.trunk, case.served, statistics)
    wanted = torch.tensor(site.held_out(results).predictions).float()
    model = OwnModel(case.job, b"secret", FINDINGS, network_of(case.job), state, {})
    part = own_statistics.in_place(case.trunk.initial_state(), statistics)
    (path := tmp_path / "model.safetensors").write_bytes(export.as_weights(model, part))
    program = torch.export.load(io.BytesIO(export.as_program(model, part))).module()
    for exported in program, load_model(path, build):
        torch.testing.assert_close(exported(torch.tensor(case.scans)), wanted)
    # Where a bias can take the offsets, the model's own `load_state_dict` needs no help.
    assert ("splitledger.offsets" in safetensors.torch.load_file(path)) == (head != "linear")
