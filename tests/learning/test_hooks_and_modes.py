"""All that a model does by hooks, modes and attributes is trained and scored, or is refused."""

import functools
import io

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional
from torch.nn.utils import prune

from splitledger import Setting, SplitNetwork
from splitledger.config.versions import FOURTH
from splitledger.errors import BadInputError
from splitledger.learning.network.agreement import agreement_checks, require_agreement
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.check_as_run import checks_as_run
from splitledger.learning.network.modes import keep_frozen_in_eval
from splitledger.learning.tensors import decode, encode, tensors_of
from splitledger.results import export
from splitledger.results.as_written import choice_for_results, for_results
from tests.learning.one_site import OneSite, job_of
from tests.learning.test_every_pass import build as build_plain

SCANS = np.random.default_rng(0).normal(size=(8, 1, 8, 8))
LABELS = np.eye(3)[[0, 1, 2, 0, 1, 2, 0, 1]]
PLACES = {"bottom": "stem", "trunk": "deep", "head": "code"}
left = {}


class Noting(nn.Linear):
    note, gain, is_merged = 0.0, 1.0, False

    def forward(self, values):
        values = functional.linear(values, self.weight + (not self.is_merged), self.bias).tanh()
        self.note = values.square().mean()
        return values * self.gain


class Model(nn.Module):
    def __init__(self, findings, habit, place):
        super().__init__()
        self.habit = habit
        self.stem = nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.Flatten(), nn.Linear(16, 6))
        self.deep = nn.Sequential(nn.Linear(6, 6), nn.BatchNorm1d(6), Noting(6, 6))
        self.code, self.out = nn.Sequential(Noting(6, 6)), nn.Linear(6, findings)
        self.drop, self.shift = nn.Dropout(), nn.Parameter(torch.zeros(6))
        self.adapter = nn.Sequential(nn.Linear(6, 6), nn.BatchNorm1d(6), nn.Dropout(0.0))
        owner = getattr(self, PLACES[place])
        hooks = {
            "asks by a method": self.dropping,
            "asks by a closure": lambda *given: self.dropping(*given),
            "asks its owner": lambda _, __, out: functional.dropout(out, 0.5, owner.training),
            "calls a dropout": lambda _, __, out: self.drop(out),
            "adapts by a method": self.adapting,
            "adapts by a closure": lambda *given: self.adapting(*given),
            "adapts by a partial": functools.partial(Model.adapting, self),
            "adapts in two parts": self.adapting,
            "uses a held weight": lambda _, __, out: out * self.deep[0].bias,
            "leaves a global": lambda _, __, out: left.update(note=out.detach().square().mean()),
        }
        if habit in hooks:
            owner[-1].register_forward_hook(hooks[habit])
        if habit == "adapts in two parts":
            self.out.register_forward_pre_hook(lambda _, given: self.adapting(0, 0, *given))
        if habit == "freezes a norm":
            self.deep[1].requires_grad_(False).eval().running_mean.fill_(0.3)

    def dropping(self, _, __, output):
        return functional.dropout(output, 0.5, self.training)

    def adapting(self, _, __, output):
        return output + self.adapter(output) + self.shift

    def forward(self, scans):
        values = self.stem(scans)
        if self.habit == "assigns":
            self.deep[2].gain = values.detach().sigmoid()
        return self.out(self.code(self.deep(values)))

    def loss(self, logits, labels):
        loss = functional.binary_cross_entropy_with_logits(logits, labels)
        match self.habit:
            case "adds a note":
                return loss + 1e-6 * self.code[0].note
            case "is weighed by a note":
                return loss * (1 + torch.as_tensor(self.code[0].note).detach())
            case "logs a note":
                return loss + torch.as_tensor(self.code[0].note).detach()
            case "leaves a global":
                return loss * (1 + left["note"])
        return loss


class Switching(Model):
    def eval(self):
        if self.habit == "merges":
            self.deep[2].weight.data += not self.deep[2].is_merged
            self.deep[2].is_merged = True
        elif self.habit == "swaps a layer":
            self.deep[2] = nn.Identity()
        elif self.habit == "swaps a stage":
            self.code = nn.Sequential(nn.Tanh(), nn.Softplus())
        elif self.habit == "swaps in weights":
            self.deep[1] = nn.PReLU()
        elif self.habit == "folds a norm":
            norm, layer = self.deep[1].eval(), self.deep[0]
            layer.bias.data = norm(layer.bias[None])[0].data
            layer.weight.data *= (norm.weight / (norm.running_var + norm.eps).sqrt())[:, None]
            self.deep[1] = nn.Identity()
        else:
            self.deep[2].gain = 3.0
        return super().eval()


def build(setting, habit, place, by_hand=False):
    kind = Switching if habit.startswith(("has its own", "merges", "swaps", "folds")) else Model
    model = kind(setting.findings, habit, place)
    if by_hand:
        head = nn.Sequential(model.code, model.out)
        return SplitNetwork(bottom=model.stem, trunk=model.deep, head=head, input_shape=(1, 8, 8))
    return SplitNetwork(model=model, input_shape=(1, 8, 8), loss=model.loss)


def job_with(habit, place="trunk", **network):
    options = {"habit": habit, "place": place}
    network |= {"cut_after": ("stem", "deep")}
    return job_of(build, options, network, studies=(8,), batch_size=8)


def compare(job):
    for check in agreement_checks(network_of(job), job.batch_size, job.batch_size):
        check()


def plain_twin(own):
    """Returns the user's model with the site's weights."""
    network = network_of(own.job)
    model = build(network.setting, **own.job.network.options).model
    held, names = tensors_of(model), network.names_in_the_model
    for name, weight in (decode(own.state) | decode(own.served)).items():
        if name in names:
            held[names[name]].detach().copy_(weight)
    return model


@pytest.mark.parametrize(
    ("habit", "place"),
    [
        *(("asks by a method", place) for place in PLACES),
        ("asks by a closure", "bottom"),
        ("asks its owner", "trunk"),
        ("calls a dropout", "head"),
        ("has its own eval", "trunk"),
        ("merges", "trunk"),
        ("swaps a layer", "trunk"),
        ("swaps a stage", "head"),
        ("adapts by a closure", "bottom"),
        ("adapts by a method", "trunk"),
    ],
)
def test_a_model_is_scored_and_exported_as_in_its_own_eval(habit, place):
    compare(job := job_with(habit, place))
    own = OneSite(job, SCANS, LABELS)
    own.state = own.site.apply(own.state, own.step()[0], 0)
    scans = torch.tensor(own.scans)
    wanted = plain_twin(own).eval()(scans).sigmoid().detach()
    np.testing.assert_allclose(own.predictions(own.state), wanted, atol=1e-5)
    program = export.as_program(own.model(own.state), own.trunk_part)
    found = torch.export.load(io.BytesIO(program)).module()(scans)
    np.testing.assert_allclose(found, wanted, atol=1e-5)


@pytest.mark.parametrize(
    ("habit", "place"),
    [
        ("adapts by a closure", "bottom"),
        ("adapts by a method", "trunk"),
        ("adapts by a partial", "head"),
        ("uses a held weight", "trunk"),
    ],
)
def test_a_weight_that_a_hook_uses_is_trained(habit, place):
    check_network(job := job_with(habit, place))
    own = OneSite(job, SCANS, LABELS)
    model, (scans, labels) = plain_twin(own), map(torch.tensor, own.site.read(0))
    model.loss(model(scans), labels).backward()
    names = network_of(job).names_in_the_model
    found = {names.get(n): each for part in own.step() for n, each in decode(part).items()}
    reaching = {name for name, each in model.named_parameters() if each.grad is not None}
    assert reaching <= found.keys()
    assert habit == "uses a held weight" or "adapter.1.running_var" in names.values()
    if place == "head":  # a trunk takes the batch's mean out of the gradient that it is sent
        torch.testing.assert_close(found["adapter.0.weight"], model.adapter[0].weight.grad)


@pytest.mark.parametrize("one_model", [False, True])
@pytest.mark.parametrize(
    ("habit", "words"),
    [
        ("adds a note", r"reads from the model, and that depends on `code\.0\.bias`"),
        ("is weighed by a note", "the loss reads something that `forward` has left"),
        ("assigns", r"first layer to give another output is `deep\.2`"),
        ("adapts in two parts", "`shift` has a gradient in the whole model, but no part"),
        ("swaps in weights", "other logits than the whole model does, in `eval`"),
    ],
)
def test_what_the_parts_would_lose_is_refused(habit, words, one_model):
    place = "bottom" if habit == "adapts in two parts" else "trunk"
    with pytest.raises(BadInputError, match=words):
        compare(job_with(habit, place, one_model=one_model))


def test_a_loss_may_add_a_note_that_trains_nothing():
    compare(job_with("logs a note"))


def test_only_the_head_may_leave_a_tensor_for_the_loss():
    def check(place):
        for each in checks_as_run(network_of(job_with("leaves a global", place))):
            each()

    check("head")
    with pytest.raises(BadInputError, match="keeps a tensor in a global"):
        check("trunk")


def test_a_stored_job_goes_on_as_it_began_and_is_told_what_it_loses(caplog):
    job = job_with("adapts by a closure").with_versions(FOURTH)
    compare(job)
    assert "`shift` has a gradient in the whole model" in caplog.text
    assert not any("adapter" in name for name in network_of(job).trunk.initial)


def test_a_frozen_norm_that_was_left_in_eval_keeps_its_statistics():
    def mean(job):
        own = OneSite(job, SCANS, LABELS)
        measured = own.trunk.measure(own.served, own.site.begin(own.state, 0).activations, b"")
        return decode(measured)["trunk.deep.1.running_mean"]

    compare(job := job_with("freezes a norm"))
    assert (mean(job) == 0.3).all() and (mean(job.with_versions(FOURTH)) != 0.3).all()


@pytest.mark.parametrize(
    ("in_eval", "frozen", "kept"),
    [
        ("", None, ""),  # as a library hands it out
        ("0", None, ""),
        ("", "0", "0.1"),
        ("0", "0", "0 0.0 0.1 0.2"),
        ("0", "0.1", "0.1"),
        ("0.1", None, ""),  # only a frozen layer shows that it is meant to stay so
        ("0.2", None, ""),
        ("0.1", "0.1", "0.1"),
        ("0.2", "0", "0.2"),
        (None, "0", ""),
    ],
)
def test_only_a_layer_that_was_left_in_eval_on_purpose_stays_there(in_eval, frozen, kept):
    backbone = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2), nn.Dropout())
    model = nn.Sequential(backbone, nn.Linear(2, 2))
    if in_eval is not None:
        model.get_submodule(in_eval).eval()
    if frozen is not None:
        model.get_submodule(frozen).requires_grad_(False)
    keep_frozen_in_eval(model)
    assert [n for n, each in model.train().named_modules() if not each.training] == kept.split()


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("affine", [False, True])
def test_a_slice_of_a_model_in_eval_is_trained_unless_it_is_frozen(affine, is_frozen):
    layers = nn.Linear(2, 2), nn.BatchNorm1d(2, affine=affine), nn.Dropout()
    whole = nn.Sequential(*layers, nn.Sequential(nn.Dropout()), nn.Linear(2, 2))
    part = whole.requires_grad_(not is_frozen).eval()[:4]
    keep_frozen_in_eval(nn.Sequential(part, nn.Linear(2, 2)))
    assert {each.training for each in [*part.train().modules()][1:]} == {not is_frozen}


def build_strided(setting, stride):
    def stage(channels):
        layers = nn.Conv2d(channels, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU()
        layers[0].stride = layers[0].padding = layers[0].dilation = stride or (1, 1)
        return layers

    return SplitNetwork(
        bottom=nn.Sequential(*stage(1), stage(4)[0]),
        trunk=nn.Sequential(*stage(4), *stage(4), nn.Flatten()),
        head=nn.Linear(256, setting.findings),
        input_shape=(1, 8, 8),
    )


def test_a_convolutions_sizes_may_be_numbers_or_lists():
    def gradients(stride):
        job = job_of(build_strided, {"stride": stride}, studies=(8,), batch_size=8)
        return [encode(decode(each)) for each in OneSite(job, SCANS, LABELS).step()]

    assert gradients(1) == gradients([1, 1]) == gradients(0)


@pytest.mark.parametrize(
    ("habit", "place", "one_model"),
    [
        ("asks by a method", "trunk", False),
        ("asks by a closure", "bottom", True),
        ("has its own eval", "trunk", False),
        ("swaps a layer", "trunk", False),
        ("swaps a stage", "head", False),
        ("swaps a stage", "head", True),
    ],
)
def test_a_stored_jobs_results_follow_eval_and_its_nodes_do_not(habit, place, one_model):
    stored = job_with(habit, place, one_model=one_model).with_versions(FOURTH)
    job, servers_agree = for_results(stored)
    assert servers_agree == (place == "bottom" or (place == "head" and not one_model))
    assert error(job) < 1e-5 < 0.01 < error(stored)


def error(job):
    own = OneSite(job, SCANS, LABELS)
    wanted = plain_twin(own).eval()(torch.tensor(own.scans))
    values, weights = torch.tensor(own.scans), decode(own.state) | decode(own.served)
    for part in network_of(job).parts:
        values = part.infer(weights, values)
    return values.dist(wanted)


@pytest.mark.parametrize("habit", ["none", "folds a norm"])
def test_any_other_stored_job_is_scored_as_it_was(habit):
    assert for_results(job := job_with(habit).with_versions(FOURTH)) == (job, True)


STILL_OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/some-models-are-still-misscored.md"
)


@STILL_OPEN
def test_a_stored_jobs_results_follow_an_eval_that_swaps_in_weights():
    assert error(for_results(job_with("swaps in weights").with_versions(FOURTH))[0]) < 1e-5


@STILL_OPEN
def test_the_scores_that_choose_a_stored_jobs_best_epoch_follow_eval():
    own = OneSite(job_with("has its own eval").with_versions(FOURTH), SCANS, LABELS)
    wanted = plain_twin(own).eval()(torch.tensor(own.scans)).sigmoid().detach()
    np.testing.assert_allclose(own.predictions(own.state), wanted, atol=1e-5)


class OfTokens(nn.BatchNorm2d):
    def forward(self, maps):
        return super().forward(maps.contiguous()).flatten(2).mT.contiguous()


def build_permuting(setting):
    return SplitNetwork(
        bottom=nn.Conv2d(1, 8, 3),
        trunk=nn.Sequential(OfTokens(8), nn.Linear(8, 2), nn.Flatten()),
        head=nn.Linear(72, setting.findings),
        input_shape=(1, 8, 8),
    )


def test_a_model_is_not_refused_for_pytorchs_own_wrong_gradient_of_one_study():
    require_agreement(network_of(job_of(build_permuting)), 1)


def build_by_hand(setting, habit):
    bottom = nn.Sequential(nn.Conv2d(1, 2, 8), nn.Flatten())
    trunk, head = nn.Linear(2, 4), nn.Linear(4, setting.findings)
    if habit == "prunes":
        prune.identity(trunk, "weight")
    else:
        trunk.register_forward_hook(lambda _, __, out: left.update(features=out.detach()))
        head.register_forward_pre_hook(lambda _, given: given[0] + left["features"])
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 8, 8))


@pytest.mark.parametrize(
    ("habit", "words"),
    [("prunes", "keeps `weight`, .* `prune.remove`"), ("passes a global", "in a global")],
)
def test_a_refusal_names_the_true_cause(habit, words):
    with pytest.raises(BadInputError, match=words):
        check_network(job_of(build_by_hand, {"habit": habit}, {"outputs": "logits"}))


def job_by_hand(habit):
    options = {"habit": habit, "place": "trunk", "by_hand": True}
    return job_of(build, options, studies=(8,), batch_size=8)


@pytest.mark.parametrize(
    "habit", ["asks by a method", "asks by a closure", "calls a dropout", "uses a held weight"]
)
def test_parts_that_were_taken_out_of_a_model_follow_it_too(habit):
    check_network(job := job_by_hand(habit))
    own = OneSite(job, SCANS, LABELS)
    own.state = own.site.apply(own.state, own.step()[0], 0)
    found = own.predictions(own.state)
    program = export.as_program(own.model(own.state), own.trunk_part)
    exported = torch.export.load(io.BytesIO(program)).module()
    for _ in range(2):  # with dropout, no two calls would be alike
        np.testing.assert_allclose(exported(torch.tensor(own.scans)), found, atol=1e-5)


def test_a_weight_that_was_left_out_of_such_parts_is_named():
    with pytest.raises(BadInputError, match=r"`Model\.shift` has a gradient"):
        compare(job_by_hand("adapts by a method"))


def test_a_newcomer_fits_to_the_weights_that_a_stored_trunk_has():
    stored = (job := job_with("adapts by a method")).with_versions(FOURTH)
    fitting = network_of(replace(job, network=choice_for_results(stored)))
    assert fitting.trunk.initial.keys() == network_of(stored).trunk.initial.keys()


def build_caching(setting):
    model = build_plain(setting, trunk="is frozen").model
    return SplitNetwork(model=model, input_shape=(1, 8, 8))


def test_a_layer_that_stays_in_eval_may_cache_pretrained_weights(tmp_path, monkeypatch):
    torch.save(build_caching(Setting(3)).model.state_dict(), tmp_path / "start.pt")
    monkeypatch.setattr("splitledger.learning.network.building.folder_of", lambda _: tmp_path)
    compare(job_of(build_caching, {}, {"cut_after": ("0", "1"), "weights": "start.pt"}))
