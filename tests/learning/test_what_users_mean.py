"""Code that works in a plain training loop gives the same results here, or is refused."""

import collections
import contextlib
import dataclasses
import itertools
import operator
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from splitledger import Findings, Measure, Regression, SplitNetwork
from splitledger.audit import models
from splitledger.config.job import Privacy
from splitledger.config.training import Training
from splitledger.config.versions import SECOND
from splitledger.errors import BadInputError
from splitledger.learning.augmentation import augmented
from splitledger.learning.network.check import check_network
from splitledger.learning.network.one_model import FIXED
from splitledger.learning.network.pretrained import load_weights
from splitledger.learning.network.user_code import imported
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Score
from splitledger.results import export
from tests.learning.one_site import OneSite, job_of

SCANS = np.random.default_rng(0).normal(size=(128, 1, 8, 8))
LABELS = np.c_[np.arange(128) % 2, np.arange(128) % 3 == 0, np.full(128, np.nan)]


def test_two_steps_never_share_what_an_augment_keeps_in_its_closure():
    kept, together = {}, threading.Barrier(2)

    def augment(study):
        kept["shift"] = shift = torch.rand(())
        with contextlib.suppress(threading.BrokenBarrierError):
            together.wait(0.5)  # for the other step, if that can get in
        return {"image": study["image"] + shift, "label": study["label"] + kept["shift"]}

    blank = torch.zeros(1, 1, 2, 2)
    with ThreadPoolExecutor(2) as threads:
        for scans, masks in threads.map(
            lambda n: augmented(augment, blank, blank.numpy(), n), "ab"
        ):
            assert (scans == masks).all()


BEFORE = {
    "nothing": lambda x: x,
    "where": lambda x: x * 0 if len(torch.where(x > 1.99)[0]) else x,
    "mask": lambda x: x * 0 if x[x > 1.99].abs().numel() else x,
    "nonzero": lambda x: x * 0 if (x > 1.99).nonzero()[:, 0].shape[0] else x,
    "unique": lambda x: x * 0 if (x > 1.99).unique().size(0) > 1 else x,
    "loop": lambda x: x + sum(1 for _ in (x > 1.99).argwhere()),
    "flat": lambda x: x * 0 if x[x[..., 0] > -9].flatten().numel() < 9 else x,
    "sliced": lambda x: x * 0 if len(x[x > -9][::2]) < 9 else x,
    "joined": lambda x: x * 0 if len(torch.cat([x[x > 9], torch.ones(5)])) > 5 else x,
    "regrouped": lambda x: (y := x[x > -9].view(len(x), -1)).view(len(y), 1, 8, 8),
    "no count": lambda x: (y := x - x[x > -9].mean()).view(len(y), *y.shape[1:]),
}
RETURNS = {
    "logits": lambda logits: logits,
    "named first": lambda logits: {"logits": logits, "other": -logits},
    "named second": lambda logits: {"other": -logits, "logits": logits},
}


class Model(nn.Sequential):
    def forward(self, scans):
        return RETURNS[self.returns](super().forward(BEFORE[self.before](scans)))


class ByF1(Findings):
    metric = "F1"

    def measure(self, predictions, labels, findings):
        said, true = predictions > 0.5, labels == 1
        with np.errstate(all="ignore"):
            precision, recall = (said & true).sum(0) / [said.sum(0), true.sum(0)]
            values = 2 * precision * recall / (precision + recall)
        values = values if self.higher_is_better else 1 - values
        return {name: Measure(float(each), {}) for name, each in zip(findings, values, strict=True)}


def build(setting, before="nothing", returns="logits", higher_is_better=None):
    bottom = nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU())
    model = Model(bottom, nn.Sequential(nn.Flatten(), nn.Linear(16, 8)), nn.Linear(8, 3))
    model.before, model.returns, task = before, returns, Findings()
    if higher_is_better is not None:
        (task := ByF1()).higher_is_better = higher_is_better
        model[2].bias.data = torch.tensor([99.0, -99, 0])  # so the second finding is never called
    return SplitNetwork(model=model, input_shape=(1, 8, 8), task=task)


def job_with(**options):
    return job_of(build, options, {"cut_after": ("0", "1")})


def after_a_step(**options):
    own = OneSite(job_with(**options), SCANS, LABELS)
    own.state = own.site.apply(own.state, own.step()[0], 0)
    return own


@pytest.mark.parametrize(
    "before", ["where", "mask", "nonzero", "unique", "loop", "flat", "sliced", "joined"]
)
def test_a_traced_forward_may_not_count_the_values_that_meet_a_condition(before):
    with pytest.raises(BadInputError, match="size that depends on"):
        check_network(job_with(before=before))


def test_it_may_use_those_values_and_a_stored_job_may_count_them():
    check_network(job_with(before="no count", returns="named first"))
    check_network(job_with(before="regrouped"))
    check_network(job_with(before="where").with_versions(SECOND))


def test_a_tensor_is_not_taken_for_the_logits_if_another_has_that_name():
    with pytest.raises(BadInputError, match="before its `logits`"):
        check_network(job_with(returns="named second"))


def scores_of(own):
    return models.evaluate(own.site, own.state, own.trunk, own.served)


def test_a_finding_that_the_model_misses_does_not_improve_its_mean():
    scores = scores_of(after_a_step(higher_is_better=True))
    assert [each.value for each in scores.measures.values()] == [pytest.approx(2 / 3), 0, None]
    assert scores_of(after_a_step(higher_is_better=False)).mean is None


@pytest.mark.parametrize(
    ("value", "of_a_good_model", "is_partial"),
    [(np.inf, 9, False), (-np.inf, 9, True), (np.nan, -1, True)],
)
def test_zero_stands_in_only_where_it_is_a_bad_score(
    monkeypatch, value, of_a_good_model, is_partial
):
    def measure(_, predictions, labels, findings):
        is_made_up = np.isin(predictions, (0, 1)).all()
        return {"a": Measure(0.5, {}), "b": Measure(of_a_good_model if is_made_up else value, {})}

    own = after_a_step(higher_is_better=True)
    monkeypatch.setattr(ByF1, "measure", measure)
    scores = scores_of(own)
    assert scores.measures["b"].value != 0 and scores.is_partial == is_partial


@pytest.mark.parametrize("sign", [1, -1])
def test_an_infinitely_good_metric_beats_every_finite_one(monkeypatch, sign):
    def measure(_, predictions, labels, findings):
        said, true = predictions[:, :2] > 0.5, labels[:, :2] == 1
        with np.errstate(all="ignore"):
            ratios = sign * (said & true).sum(0) / (said & ~true).sum(0)
        return {name: Measure(float(e), {}) for name, e in zip(findings, ratios, strict=False)}

    def shared(*false_alarms):
        said = np.nan_to_num(LABELS)
        for column, count in enumerate(false_alarms):
            said[np.flatnonzero(said[:, column] == 0)[:count], column] = 1
        monkeypatch.setattr(own.site, "held_out", lambda _: (said, own.labels, 0.0))
        return sign * Score.of("hospital-0", 1, own.site.score(own.state, []).mean or 0).value

    own = after_a_step(higher_is_better=sign > 0)
    monkeypatch.setattr(ByF1, "measure", measure)
    assert shared(1, 9) < shared(0, 9) < shared(0, 8) < shared(0, 0)


def test_the_export_of_a_job_with_views_can_start_another(tmp_path):
    job = job_of(build, network={"cut_after": ("0", "1"), "views": 2})
    own = OneSite(job, SCANS.repeat(3, 1), LABELS)
    file = export.as_weights(own.model(own.state), own.trunk_part)
    (path := tmp_path / "model.safetensors").write_bytes(file)
    load_weights(model := build(None).model, [model[0], model[1]], path)
    assert model[1][1].weight.equal(safetensors.torch.load(file)["model.1.1.weight"])


def test_a_bare_state_dict_gives_no_number_for_an_untrained_finding(tmp_path):
    own, bare = after_a_step(), build(None).model
    file = export.as_weights(own.model(own.state), own.trunk_part)
    bare.load_state_dict(safetensors.torch.load(file))
    found = bare(torch.tensor(own.scans)).sigmoid().detach()
    np.testing.assert_allclose(found, own.predictions(own.state) * [1, 1, np.nan], atol=1e-5)
    (path := tmp_path / "model.safetensors").write_bytes(file)
    load_weights(next_jobs := build(None).model, [next_jobs[0], next_jobs[1]], path)
    assert next_jobs[2].bias.isfinite().all() and next_jobs[2].bias[:2].equal(bare[2].bias[:2])


class WarmingUp(nn.Module):
    def __init__(self, calls):
        super().__init__()
        self.calls = calls

    def forward(self, logits, labels):
        self.calls += 1
        return (logits - labels).square().mean() * (1 + (self.calls > 999))


def build_counting(setting, where):
    kept = {"calls": 0, "log": []}

    def in_a_closure(logits, labels):
        kept["calls"] += 1
        return (logits - labels).square().mean() * (1 + (kept["calls"] > 999))

    def logging(logits, labels):
        kept["last"] = loss = (logits - labels).square().mean()
        kept["log"].append(loss.item())
        return loss

    def by_a_history(logits, labels):
        kept.setdefault("all calls", []).append(None)
        return (logits - labels).square().mean() * (1 + (len(kept["all calls"]) > 999))

    def on_itself(logits, labels):
        on_itself.calls = getattr(on_itself, "calls", 0) + 1
        return (logits - labels).square().mean() * (1 + (on_itself.calls > 999))

    losses = {"number": WarmingUp(0), "tensor": WarmingUp(torch.tensor(0)), "closure": in_a_closure}
    losses |= {"history": by_a_history, "function": on_itself}
    return dataclasses.replace(build(setting), loss=losses.get(where, logging))


@pytest.mark.parametrize("where", ["number", "tensor", "closure", "history", "function", "nowhere"])
def test_a_loss_may_not_count_its_calls(where):
    refusal = pytest.raises(BadInputError, match=r"the loss changes `.*calls")
    with contextlib.nullcontext() if where == "nowhere" else refusal:
        check_network(job_of(build_counting, {"where": where}, {"cut_after": ("0", "1")}))


@dataclasses.dataclass(slots=True)
class Slotted:
    step: int = 0


def stepped(holder):
    holder.step = getattr(holder, "step", 0) + 1
    return holder


def with_a_default():
    return lambda calls=[]: calls.append(None) or len(calls)


STEP = operator.attrgetter("step")
# How each kind of count begins, goes up by one, and is read.
TALLIES = {
    "number": (int, lambda calls: calls + 1, int),
    "tensor": (lambda: torch.zeros(1), lambda calls: calls.add_(1), int),
    "array": (lambda: np.zeros(2, int), lambda calls: calls + 1, np.max),
    "NumPy's number": (np.int64, lambda calls: calls + 1, int),
    "iterator": (itertools.count, lambda calls: calls, next),
    "list": (list, lambda calls: calls.append(None) or calls, len),
    "deque": (collections.deque, lambda calls: calls.append(None) or calls, len),
    "set": (set, lambda calls: calls.add(len(calls)) or calls, len),
    "dict": (dict, lambda calls: calls.update({len(calls): None}) or calls, len),
    "new list": (list, lambda calls: [*calls, None], len),
    "tuple": (tuple, lambda calls: (*calls, None), len),
    "range": (lambda: iter(range(10**9)), lambda calls: calls, next),
    "default": (with_a_default, lambda calls: calls, operator.call),
    "namespace": (types.SimpleNamespace, stepped, STEP),
    "class": (lambda: type("Settings", (), {}), stepped, STEP),
    "slots": (Slotted, stepped, STEP),
    "only a log": (list, lambda calls: calls.append(None) or calls, lambda calls: 0),
}


class EverStronger:
    def __init__(self, tally):
        begin, self.add, self.read = TALLIES[tally]
        self.calls = begin()

    def strength(self):
        self.calls = self.add(self.calls)
        return 1 + (self.read(self.calls) > 999)

    def augment(self, study):
        return study | {"image": study["image"] + torch.rand(()) * self.strength()}

    def loss(self, logits, labels):
        return (logits - labels).square().mean() * self.strength()


def build_ever_stronger(setting, role, tally):
    return dataclasses.replace(build(setting), **{role: getattr(EverStronger(tally), role)})


@pytest.mark.parametrize("tally", TALLIES)
@pytest.mark.parametrize(("role", "views"), [("augment", 1), ("augment", 2), ("loss", 1)])
def test_a_count_of_calls_is_found_however_it_is_kept(role, views, tally):
    network = {"cut_after": ("0", "1"), "views": views}
    refusal = pytest.raises(BadInputError, match=f"{role}`? changes `self.calls")
    with contextlib.nullcontext() if tally == "only a log" else refusal:
        check_network(job_of(build_ever_stronger, {"role": role, "tally": tally}, network))


def build_with_a_bare_head(setting, sigmoid_in):
    bottom, *layers = build(setting).model
    parts = {"trunk": nn.Sequential(*layers), "head": nn.Sequential(nn.Flatten())}
    parts[sigmoid_in].append(nn.Sigmoid())
    return SplitNetwork(bottom=bottom, **parts, input_shape=(1, 8, 8))


def test_a_last_sigmoid_gives_the_trunk_one_gradient_on_either_side_of_the_cut():
    def gradient(part):
        job = job_of(build_with_a_bare_head, {"sigmoid_in": part}, studies=(128,) * 8)
        return decode(OneSite(job, SCANS, LABELS).step()[1])

    torch.testing.assert_close(gradient("trunk"), gradient("head"), atol=1e-4, rtol=0.02)


def test_a_users_module_cannot_change_the_number_of_threads(tmp_path):
    (tmp_path / "greedy.py").write_text("import torch\ntorch.set_num_threads(7)")
    before = torch.get_num_threads()
    imported("greedy", str(tmp_path))
    assert torch.get_num_threads() == before


@pytest.mark.parametrize("epsilon", [None, 2])
def test_the_variables_regression_does_not_amplify_what_was_learnt_from_noise(epsilon):
    network = {"cut_after": ("0", "1"), "variables": {"age": (0, 100)}}
    job = job_of(build, network=network, privacy=Privacy(label_epsilon=epsilon))
    gradients = decode(OneSite(job, SCANS.repeat(2, 1), np.nan_to_num(LABELS)).step()[0])
    assert gradients["head.study.regression.of_age"].any()
    assert gradients["head.study.regression.gain"].any() == (epsilon is None)


@pytest.mark.parametrize("rate", [None, 0])
def test_a_frozen_one_model_keeps_the_statistics_that_it_starts_from(rate):
    training = Training(trunk_learning_rate=0, head_learning_rate=rate)
    job = job_of(build, network={"cut_after": ("0", "1"), "one_model": True}, training=training)
    start = encode(decode(Trunk(job).initial_state()) | {FIXED: torch.ones(1)})
    assert decode(Trunk(job, start).initial_state())[FIXED] == (rate == 0)


def build_regressor(setting, last):
    (network := build(setting)).model.append(getattr(nn, last)())
    return dataclasses.replace(network, task=Regression(0, 100))


@pytest.mark.parametrize("last", ["Softplus", "ReLU", "Sigmoid", "Tanh", "Identity"])
def test_a_regressor_must_be_able_to_reach_its_scaled_labels(last):
    refusal = pytest.raises(BadInputError, match="from -2 to 2")
    with contextlib.nullcontext() if last == "Identity" else refusal:
        check_network(job_of(build_regressor, {"last": last}, {"cut_after": ("0", "1")}))
