"""Settling cures a drift, and leaves a model alone that has not drifted, whatever its loss."""

import asyncio
import dataclasses
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn

from splitledger import BadInputError, Classes, Findings, Regression, Segmentation, SplitNetwork
from splitledger.config.versions import NEWEST, SECOND
from splitledger.learning import settling
from splitledger.learning.drift import Metric, checked_offsets
from splitledger.learning.offsets import Scored, shifted
from splitledger.learning.tensors import decode, encode
from splitledger.results import rechecking
from splitledger.results.model import TrainedModel
from tests.learning.one_site import FINDINGS, OneSite, job_of

DRIFT = torch.tensor([3.0, -3.0, 0.0])


def build(setting, drift=0.0):
    """A pixel's brightness is its class, and the network knows that."""
    layers = [nn.Conv2d(1, 1, 1), nn.Conv2d(1, 1, 1), nn.Conv2d(1, 3, 1)]
    biases = torch.tensor([0.0, -4, -16]) + drift * DRIFT
    for layer, weight, bias in zip(layers, ([1], [1], [0, 8, 16]), ([0], [0], biases), strict=True):
        layer.weight.data = torch.tensor(weight).float().view_as(layer.weight)
        layer.bias.data = torch.as_tensor(bias).float()
    parts = dict(zip(("bottom", "trunk", "head"), layers, strict=True))
    return SplitNetwork(**parts, input_shape=(1, 24, 24), task=Segmentation())


def segmenter(every=12, drift=0.0, **keys):
    """Every study has an organ, and one in `every` has a tumour."""
    masks = np.zeros((24, 1, 24, 24))
    masks[:, :, :12], masks[::every, :, :6, :12] = 1, 2
    scans = masks + np.random.default_rng(0).normal(0, 0.25, masks.shape)
    job = job_of(build, {"drift": drift}, studies=(24,), batch_size=2, **keys)
    return OneSite(job, scans, masks)


def dice(own, state):
    (predicted, right), masks = own.predictions(state).sum(0).T, own.labels.astype(int).ravel()
    return 2 * right / (predicted + np.bincount(masks))


@pytest.fixture(params=[False, True], ids=["small", "as if large"])
def size(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(settling, "_MOST_HELD_BYTES", 1)
        monkeypatch.setattr(settling, "_MOST_FITTED_VALUES", 10_000, raising=False)


@pytest.mark.parametrize("versions", [SECOND, NEWEST], ids=["stored", "new"])
def test_a_rare_structure_is_not_erased(versions, size):
    own = segmenter(versions=versions)
    assert (dice(own, own.settled()) >= dice(own, own.state) - 0.01).all()


@pytest.mark.parametrize("every", [1, 4])
def test_a_segmentations_drift_is_cured(every, size):
    own, before = segmenter(every, drift=1.0), segmenter(every)
    wanted = dice(before, before.state)
    assert dice(own, own.state)[1] < 0.5 and (dice(own, own.settled()) > wanted - 0.02).all()


@pytest.mark.parametrize(("stored", "is_kept"), [([1.0, -1, 0], True), ([1.0, 0, -21], False)])
def test_a_stored_segmentation_keeps_moderate_offsets_from_many_studies(stored, is_kept):
    own = OneSite(job_of(build, versions=SECOND), *np.zeros((2, 128, 1, 24, 24)))
    state = own.site.settled(own.state, encode({"offsets": torch.tensor(stored)}))
    assert decode(state)["offsets"].tolist() == (stored if is_kept else [0, 0, 0])


@pytest.mark.parametrize(
    ("task", "draw"),
    [
        (Findings(), lambda logits: torch.bernoulli(logits.sigmoid())),
        (Classes(), lambda logits: torch.distributions.OneHotCategorical(logits=logits).sample()),
        (Regression(-2, 2), lambda logits: logits + 0.3 * torch.randn_like(logits)),
    ],
    ids=["findings", "classes", "regression"],
)
@pytest.mark.parametrize("studies", [4, 32, 256])
def test_a_drift_of_whole_studies_is_cured_unless_there_are_only_a_few(task, draw, studies):
    torch.manual_seed(0)
    labels = draw(true := torch.randn(studies, 3))
    batches = list(map(Scored, shifted(true, DRIFT).split(32), labels.split(32)))
    offsets = checked_offsets(Metric(task, FINDINGS), task.loss, batches)
    if studies == 4:
        assert not offsets.any()
    else:
        assert task.loss(true + DRIFT + offsets, labels) < 1.25 * task.loss(true, labels)


def test_an_offset_is_dropped_if_it_harms_the_studies_that_did_not_fit_it():
    task, logits = Findings(), torch.zeros(64, 3)
    batches = [
        Scored(logits, (torch.arange(64) < n).float()[:, None].repeat(1, 3)) for n in (60, 26)
    ]
    assert not checked_offsets(Metric(task, FINDINGS), task.loss, batches).any()


@pytest.mark.parametrize(
    "option",
    [{"reduction": "sum"}, {"weight": torch.tensor([300, 1, 1])}],
    ids=["summed", "weighted"],
)
def test_a_loss_of_any_scale_leaves_a_rare_finding_alone_and_cures_a_drift(option):
    torch.manual_seed(0)
    labels = torch.bernoulli(torch.tensor([0, 0.3, 0.3]).repeat(1024, 1))
    logits = torch.tensor([1.5 / 1024, 0.3, 0.8]).logit().repeat(1024, 1)
    batches = list(map(Scored, logits.split(32), labels.split(32)))
    found = checked_offsets(Metric(Findings(), FINDINGS), nn.BCEWithLogitsLoss(**option), batches)
    assert found[0] == 0 and found[2] == pytest.approx(-2.2, abs=0.2)


def test_a_drift_is_cured_although_a_users_metric_fails_on_half_of_the_studies():
    class Fussy(Classes):
        def measure(self, predictions, labels, findings):
            assert labels.any(0).all(), "a class is missing"
            return super().measure(predictions, labels, findings)

    labels = torch.eye(3)[[2, *[0, 0, 1] * 40]]
    scored = [Scored(2 * labels + DRIFT, labels)]
    offsets = checked_offsets(Metric(task := Fussy(), FINDINGS), task.loss, scored)
    assert offsets[1] - offsets[0] > 4


def build_summing(setting):
    (head := nn.Linear(2, 3)).bias.data.fill_(-5)
    head.weight.data.zero_()
    trunk, loss = (
        nn.Sequential(nn.Flatten(), nn.Linear(2, 2)),
        nn.BCEWithLogitsLoss(reduction="sum"),
    )
    return SplitNetwork(
        bottom=nn.Conv2d(1, 2, 4), trunk=trunk, head=head, input_shape=(1, 4, 4), loss=loss
    )


def stored_site(monkeypatch, build, labels):
    """Returns a site of release 0.3.0, and its model as a command opens it."""
    own = OneSite(job_of(build, versions=SECOND), np.ones((128, 1, 4, 4)), labels)
    monkeypatch.setattr(rechecking, "open_as_trained", Mock(return_value=own.site))
    config, plain = Mock(credentials="", state=""), vars(own.model(own.settled()))
    return own, TrainedModel(**plain, config=config, bottom=None, chosen=None, trunk=None)


def test_a_stored_job_with_a_summed_loss_keeps_its_rare_finding_and_its_cure(monkeypatch):
    labels = np.zeros((128, 3))
    labels[np.arange(128) % 4 == 0, 0] = 1
    own, model = stored_site(monkeypatch, build_summing, labels)
    rare = own.predictions(own.state)[:, 1:].mean()
    assert own.predictions(model.own_part)[:, 1:].mean() < rare / 2
    found = own.predictions(asyncio.run(rechecking.rechecked(model, own.trunk_part)).own_part)
    assert found[:, 1:].mean() == pytest.approx(rare)
    assert found[:, 0].mean() == pytest.approx(0.25, abs=0.07)
    rechecking.open_as_trained.side_effect = BadInputError("They are gone.")
    with pytest.raises(rechecking.UncheckableError, match=r"summed loss.*They are gone"):
        asyncio.run(rechecking.rechecked(model))


def build_weighing(setting):
    loss = nn.BCEWithLogitsLoss(pos_weight=torch.full((3,), 10.0))
    return dataclasses.replace(build_summing(setting), loss=loss)


def test_a_stored_job_whose_loss_is_a_mean_keeps_its_offsets(monkeypatch):
    _, model = stored_site(monkeypatch, build_weighing, np.eye(3)[np.arange(128) % 3])
    assert decode(model.own_part)["offsets"].min() > 1
    assert asyncio.run(rechecking.rechecked(model)) is model
