"""A model that ends with a sigmoid or a softmax gives the results of its twin that gives logits."""

import io

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.nn import functional

from splitledger import Classes, Findings, SplitNetwork, load_model
from splitledger.audit import models
from splitledger.config.job import Privacy
from splitledger.config.versions import SECOND
from splitledger.errors import BadInputError
from splitledger.learning import privacy
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_network
from splitledger.learning.network.one_model import TAUGHT
from splitledger.learning.tensors import decode, encode
from splitledger.results import export
from tests.learning.one_site import OneSite, job_of


def of_probabilities(chances, labels):
    return -(labels * (chances + 1e-12).log()).sum(1).mean()


def focal(logits, labels):
    losses = functional.binary_cross_entropy_with_logits(logits, labels, reduction="none")
    return ((1 - (-losses).exp()) ** 2 * losses).mean()


def overlap(logits, labels):
    return 1 - 2 * (logits.sigmoid() * labels).sum() / (logits.sigmoid() + labels).sum()


class AsGiven(Findings):
    def predict(self, chances):
        return chances


# A task, the model's last function in training and in `eval`, and a loss.
SAME = None
ENDINGS = {
    "findings": (Findings, lambda x: x, SAME, None),
    "classes": (Classes, lambda x: x, SAME, None),
    "sigmoid": (Findings, torch.sigmoid, SAME, nn.BCELoss()),
    "sigmoid by hand": (Findings, lambda x: (1 + (x / 2).tanh()) / 2, SAME, nn.BCELoss()),
    "sigmoid, with the task's loss": (Findings, torch.sigmoid, SAME, None),
    "sigmoid in eval": (Findings, lambda x: x, torch.sigmoid, nn.BCEWithLogitsLoss()),
    "log-sigmoid": (Findings, functional.logsigmoid, SAME, lambda x, y: nn.BCELoss()(x.exp(), y)),
    "softmax": (Classes, nn.Softmax(1), SAME, of_probabilities),
    "log-softmax": (Classes, nn.LogSoftmax(1), SAME, lambda x, y: nn.NLLLoss()(x, y.argmax(1))),
}
ALL = ENDINGS | {
    "own predict": (AsGiven, torch.sigmoid, SAME, lambda x, y: (x - y).square().mean()),
    "narrow": (Findings, lambda x: 0.4 + x.sigmoid() / 5, SAME, nn.BCELoss()),
    "focal": (Findings, lambda x: x, SAME, focal),
    "overlap": (Findings, lambda x: x, SAME, overlap),
}


class Last(nn.Linear):
    def forward(self, features):
        _, in_training, in_eval, _ = ALL[self.ending]
        return (in_training if self.training else in_eval or in_training)(super().forward(features))


def build(setting, ending):
    bottom = nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU())
    model = nn.Sequential(bottom, nn.Sequential(nn.Flatten(), nn.Linear(16, 8)), Last(8, 3))
    model[2].ending, (task, *_, loss) = ending, ALL[ending]
    return SplitNetwork(model=model, input_shape=(1, 8, 8), task=task(), loss=loss)


def site_of(ending, network=None, **keys):
    network = {"cut_after": ("0", "1")} | (network or {})
    draws = np.random.default_rng(0)
    studies = draws.normal(size=(128, 1, 8, 8)), draws.multinomial(1, [0.85, 0.1, 0.05], 128)
    return OneSite(job_of(build, {"ending": ending}, network, **keys), *studies)


def twin_of(ending, **keys):
    return site_of(ALL[ending][0].__name__.lower(), **keys)


@pytest.mark.parametrize("ending", [*ENDINGS][2:])
def test_it_trains_settles_and_predicts_as_its_twin_does(ending):
    own, twin = site_of(ending), twin_of(ending)
    torch.testing.assert_close(*(list(map(decode, each.step())) for each in (own, twin)))
    assert decode(twin.settled())["offsets"].any()
    found, wanted = (each.predictions(each.settled()) for each in (own, twin))
    np.testing.assert_allclose(found, wanted, atol=2e-3)


@pytest.mark.parametrize("network", [{"one_model": True}, {"views": 2}])
def test_its_kind_is_told_wherever_its_head_lies(network):
    job = job_of(build, {"ending": "softmax"}, network | {"cut_after": ("0", "1")})
    assert network_of(job).ending.in_scoring.kind == "probabilities"


def with_views(ending, network, **keys):
    draws = np.random.default_rng(0)
    scans = 8 * draws.normal(size=(128, 3, 8, 8))  # so that the views' logits lie far apart
    scans[:, 2, 0, :2] = np.c_[np.ones(128), np.arange(128) % 4 > 0]
    job = job_of(build, {"ending": ending}, network | {"cut_after": ("0", "1"), "views": 2}, **keys)
    return OneSite(job, scans, draws.multinomial(1, [0.6, 0.2, 0.2], 128))


@pytest.mark.parametrize("network", [{}, {"one_model": True}], ids=str)
@pytest.mark.parametrize("ending", [*ENDINGS][2:])
def test_a_study_has_the_mean_of_its_views_logits(ending, network):
    own, twin = (with_views(each, network) for each in (ending, ALL[ending][0].__name__.lower()))
    steps = (list(map(decode, each.step())) for each in (own, twin))
    torch.testing.assert_close(*steps, atol=1e-4, rtol=1e-4)
    for each in (own, twin) if network else ():  # as if a round had taught every output
        each.served = encode(decode(each.served) | {TAUGHT: torch.ones(3)})
    np.testing.assert_allclose(own.predictions(own.state), twin.predictions(twin.state), atol=1e-5)


def test_so_it_has_in_every_export(tmp_path):
    own, path = with_views("sigmoid", {}), tmp_path / "model.safetensors"
    check_network(own.job)
    model = own.model(state := own.site.apply(own.state, own.step()[0], 0))
    path.write_bytes(export.as_weights(model, own.trunk_part))
    program = torch.export.load(io.BytesIO(export.as_program(model, own.trunk_part))).module()
    wanted = with_views("findings", {}).predictions(state)
    for exported in program, load_model(path, build):
        np.testing.assert_allclose(exported(torch.tensor(own.scans)), wanted, atol=1e-5)


def test_a_stored_job_keeps_the_mean_of_probabilities_that_trained_it():
    own, one = with_views("sigmoid", {}, versions=SECOND), site_of("sigmoid", versions=SECOND)
    views = (OneSite(one.job, own.scans[:, [n]], own.labels).predictions(one.state) for n in (0, 1))
    np.testing.assert_allclose(own.predictions(own.state)[1], sum(views)[1] / 2, atol=1e-5)


@pytest.mark.parametrize("ending", ["sigmoid", "log-softmax"])
def test_its_exports_predict_as_its_snapshot_does(ending, tmp_path):
    own = site_of(ending)
    own.state = own.site.apply(own.state, own.step()[0], 0)  # or no finding counts as trained
    model, path = own.model(own.settled()), tmp_path / "model.safetensors"
    path.write_bytes(export.as_weights(model, own.trunk_part))
    program = torch.export.load(io.BytesIO(export.as_program(model, own.trunk_part))).module()
    (bare := build(None, ending).model).load_state_dict(safetensors.torch.load_file(path))
    wanted, scans = torch.tensor(own.predictions(model.own_part)).float(), torch.tensor(own.scans)
    for exported in program, load_model(path, build):
        torch.testing.assert_close(exported(scans), wanted)
    torch.testing.assert_close(bare(scans), wanted.log() if "log" in ending else wanted)


@pytest.mark.parametrize("ending", ["softmax", "sigmoid, with the task's loss"])
def test_offsets_that_the_second_release_fitted_to_probabilities_are_not_applied(ending):
    own, twin = site_of(ending, versions=SECOND), twin_of(ending)
    given = own.site, own.state, own.site.last_batches(), own.trunk, own.served, b""
    assert decode(models.settlement_of(*given))["offsets"].any()  # as its log has them
    np.testing.assert_allclose(
        own.predictions(own.settled()), twin.predictions(twin.state), atol=1e-6
    )


def test_a_tasks_own_predict_is_given_the_outputs_as_they_are():
    own, twin = site_of("own predict"), site_of("findings")
    np.testing.assert_allclose(
        own.predictions(own.settled()), twin.predictions(twin.state), atol=1e-6
    )


def test_outputs_that_cannot_be_told_need_the_key():
    with pytest.raises(BadInputError, match=r"Set `network\.outputs`"):
        check_network(site_of("narrow").job)
    own = site_of("narrow", network={"outputs": "probabilities"})
    check_network(own.job)
    assert abs(own.predictions(own.state).mean() - 0.5) < 0.03


def test_the_key_is_not_applied_to_the_logits_of_a_model_that_ends_otherwise_in_eval():
    ending = network_of(site_of("sigmoid in eval", {"outputs": "probabilities"}).job).ending
    assert (ending.in_training.kind, ending.in_scoring.kind) == ("logits", "probabilities")


def build_headless(setting, ending):
    model = build(setting, ending).model
    return SplitNetwork(bottom=model[0], trunk=model[1:], head=nn.Identity(), input_shape=(1, 8, 8))


@pytest.mark.parametrize("network", [{}, {"one_model": True}, {"views": 2}], ids=str)
@pytest.mark.parametrize(("ending", "kind"), [("sigmoid", "probabilities"), ("findings", "logits")])
def test_its_kind_is_told_if_the_trunk_has_the_last_layer(network, ending, kind):
    job = job_of(build_headless, {"ending": ending}, network)
    assert network_of(job, 3).ending.in_scoring.kind == kind


class Ordinal(nn.Linear):
    def __init__(self):
        super().__init__(8, 1)
        self.cuts = nn.Parameter(torch.tensor([-1.0, 1]))

    def forward(self, features):
        below = (self.cuts - super().forward(features)).sigmoid()
        return functional.pad(below, (0, 1), value=1) - functional.pad(below, (1, 0))


class Mixed(nn.Linear):
    def __init__(self):
        super().__init__(8, 6)
        self.share = nn.Parameter(torch.tensor(0.5))

    def forward(self, features):
        return torch.lerp(*super().forward(features).sigmoid().chunk(2, 1), self.share)


def build_bounded(setting, is_ordinal):
    bottom, trunk, _ = build(setting, "findings").model
    head, task = (Ordinal(), Classes()) if is_ordinal else (Mixed(), Findings())
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 8, 8), task=task)


@pytest.mark.parametrize("is_ordinal", [False, True])
def test_probabilities_are_told_if_their_bounds_rest_on_a_few_weights(is_ordinal):
    network = network_of(job_of(build_bounded, {"is_ordinal": is_ordinal}))
    assert network.ending.in_scoring.kind == "probabilities"


def test_variables_are_not_added_to_probabilities():
    network = {"variables": {"age": (0, 100)}, "cut_after": ("0", "1")}
    with pytest.raises(BadInputError, match="are added to logits"):
        check_network(job_of(build, {"ending": "sigmoid"}, network))


@pytest.mark.parametrize("ending", ["sigmoid", "focal"])
def test_label_protection_leaves_the_mean_of_any_loss_of_single_labels(ending):
    network, flipped = network_of(site_of(ending).job), (1 - privacy.share_kept(2, 1.0)) / 2
    protected = network.ending.training_loss(1.0)
    outputs, truth = torch.tensor([[0.2, 0.6, 0.9]]), torch.tensor([[1.0, 0, 1]])
    mean = (1 - flipped) * protected(outputs, truth) + flipped * protected(outputs, 1 - truth)
    torch.testing.assert_close(mean, network.loss(outputs, truth))
    check_network(site_of(ending, privacy=Privacy(label_epsilon=1.0)).job)


def test_label_protection_refuses_a_loss_that_it_cannot_correct():
    with pytest.raises(BadInputError, match="not a sum with a term for each label"):
        check_network(site_of("overlap", privacy=Privacy(label_epsilon=1.0)).job)
