"""Each weight follows the rule of its own part, and each output counts as trained only if it is."""

import numpy as np
import pytest
import torch
from torch import nn

from splitledger import Classes, Segmentation, SplitNetwork
from splitledger.config.training import Training
from splitledger.learning.network.building import network_of
from splitledger.learning.network.one_model import OF_THE_HEAD, TAUGHT
from splitledger.learning.tensors import decode, encode
from splitledger.protocol.models import RoundFacts
from tests.learning.one_site import OneSite, job_of


class Clipping(torch.optim.SGD):
    def step(self):
        nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 0.01)
        return super().step()


LOSSES = {
    "smoothed": nn.CrossEntropyLoss(label_smoothing=0.2),
    "weighted": nn.CrossEntropyLoss(torch.tensor([1.0, 9, 9])),
    "dice": lambda logits, masks: dice(logits.softmax(1), masks),
}


def dice(chances, masks):
    truth = masks == torch.arange(3).view(3, 1, 1)
    return -((chances * truth).sum((0, 2, 3)) / (chances + truth).sum((0, 2, 3))).mean()


def build(setting, has_masks=False, clips=False, loss=None, biases=None):
    last = () if has_masks else (nn.AdaptiveAvgPool2d(1), nn.Flatten())
    parts = {
        "bottom": nn.Conv2d(1, 4, 3, padding=1),
        "trunk": nn.Conv2d(4, 8, 1),
        "head": nn.Sequential(nn.Conv2d(8, 3, 1), *last),
    }
    as_if_loaded = torch.Generator().manual_seed(0)
    for weight in nn.ModuleDict(parts).parameters():
        weight.data.normal_(0, 0.2, generator=as_if_loaded)
    if biases:
        parts["head"][0].bias.data = torch.tensor(biases)
    optimisers = {"head": lambda weights: Clipping(weights, lr=1)} if clips else {}
    task = Segmentation() if has_masks else Classes()
    return SplitNetwork(
        **parts, input_shape=(1, 8, 8), task=task, optimisers=optimisers, loss=LOSSES.get(loss)
    )


def after_a_round(has_masks=False, options=None, **keys):
    """No study has the third class."""
    draws = np.random.default_rng(0)
    scans = draws.normal(size=(128, 1, 8, 8))
    labels = scans > 1 if has_masks else draws.multinomial(1, [0.9, 0.1, 0], 128)
    own = OneSite(
        job_of(build, {"has_masks": has_masks, **(options or {})}, {"one_model": True}, **keys),
        scans,
        labels,
    )
    total = own.trunk.add(None, [(1.0, own.step()[1])])
    after = own.trunk.advance(own.trunk_part, total, RoundFacts(1, 1, 1.0, 0.0, 0.5))
    return decode(own.trunk_part), decode(after)


def test_a_rate_of_zero_freezes_the_one_models_pretrained_head():
    before, after = after_a_round(training=Training(head_learning_rate=0))
    moved = {name for name in before if not before[name].equal(after[name])}
    assert "trunk.trunk.weight" in moved and not any(n.startswith(OF_THE_HEAD) for n in moved)


@pytest.mark.parametrize("has_masks", [False, True])
def test_a_class_that_no_study_had_is_not_taught_to_the_one_model(has_masks):
    assert after_a_round(has_masks)[1][TAUGHT].tolist() == [1, 1, 0]


@pytest.mark.parametrize(
    ("loss", "biases", "taught"),
    [
        ("smoothed", [9.0, 3, 0], [0, 0, 0]),
        ("smoothed", [0.0, 0, 0], [1, 1, 0]),
        ("weighted", [9.0, 3, 0], [1, 1, 0]),
        ("dice", [3.0, -3, 3], [1, 0, 0]),
    ],
)
def test_nor_by_a_loss_that_pulls_up_other_classes(loss, biases, taught):
    after = after_a_round(loss == "dice", {"loss": loss, "biases": biases})[1]
    assert after[TAUGHT].tolist() == taught


@pytest.mark.parametrize("has_masks", [False, True])
def test_a_hospital_scores_with_the_true_logit_of_a_class_that_no_study_had(has_masks):
    job = job_of(build, {"has_masks": has_masks, "biases": [-5.0, -5, -9]}, {"one_model": True})
    scans = np.random.default_rng(0).normal(size=(128, 1, 8, 8))
    own, found = OneSite(job, scans, scans > 1 if has_masks else np.eye(3)[[0, 1] * 64]), []
    for taught in [1.0, 1, 1], [1.0, 1, 0]:
        own.served = encode(decode(own.served) | {TAUGHT: torch.tensor(taught)})
        found.append(own.predictions(own.state))
    np.testing.assert_allclose(*found, rtol=1e-5)
    assert own.model(own.settled()).untrained.findings == ["c"]


def test_an_optimiser_that_clips_does_not_pass_the_variables_on_to_the_trunk():
    job = job_of(build, {"clips": True}, {"variables": {"age": (0, 100)}})

    def second_gradient(age):
        draws = np.random.default_rng(0)
        scans = draws.normal(size=(128, *network_of(job).input_shape))
        scans[:, -1, 0, :2] = 1, age
        own = OneSite(job, scans, draws.multinomial(1, [0.8, 0.1, 0.1], 128))
        own.state = own.site.apply(own.state, own.step()[0], 0.5)
        assert decode(own.state)["head.study.regression.of_age"].any()
        return own.step(1)[1]

    assert second_gradient(0.1) == second_gradient(2)
