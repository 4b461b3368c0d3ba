"""A norm layer that only some passes run is measured all the same."""

from types import SimpleNamespace

import numpy as np
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.versions import FOURTH
from splitledger.learning import own_statistics
from splitledger.learning.network.building import network_of
from splitledger.learning.settling import statistics_batches
from splitledger.learning.tensors import decode, encode
from splitledger.results import mending
from splitledger.results.model import TrainedModel
from tests.learning.one_site import OneSite, job_of


class Block(nn.BatchNorm1d):
    def forward(self, values):
        is_skipped = self.training and torch.rand(()) > 0.25
        return values if is_skipped else values + super().forward(values)


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4), nn.Flatten()),
        trunk=nn.Sequential(*(Block(4) for _ in range(16))),
        head=nn.Linear(4, setting.findings),
        input_shape=(1, 4, 4),
    )


def trained_site(job):
    draws = np.random.default_rng(0)
    own = OneSite(job, draws.normal(size=(32, 1, 4, 4)), draws.random((32, 3)) < 0.5)
    weights = decode(own.served)
    own.served = encode(weights | {n: each + 0.1 for n, each in weights.items() if "bias" in n})
    return own


def blank_in(tensors):
    return [name for name, each in tensors.items() if "running_var" in name and (each == 1).all()]


def measured(own):
    return own.trunk.measure(own.served, own.site.begin(own.state, 0).activations, b"")


def test_one_batch_measures_every_block_of_stochastic_depth():
    assert not blank_in(decode(measured(trained_site(job_of(build, studies=(32,))))))


def test_a_stored_jobs_missing_statistics_are_measured_for_its_results(monkeypatch, caplog):
    own = trained_site(job := job_of(build, studies=(32,)).with_versions(FOURTH))
    before = decode(part := own_statistics.in_place(own.served, measured(own)))
    assert blank_in(before)  # as their digest is in its log
    config, bottom = SimpleNamespace(name="hospital-0"), network_of(job).bottom_of(job, b"secret")
    model = TrainedModel(
        **vars(own.model(own.state)), config=config, bottom=bottom, chosen=None, trunk=None
    )

    monkeypatch.setattr(mending, "_site_of", lambda _: own.site)
    after = decode(mending.mended(model, part)[1])
    changed = [name for name in before if "var" in name and not after[name].equal(before[name])]
    assert changed == blank_in(before) and not caplog.text

    monkeypatch.setattr(mending, "_site_of", lambda _: None)
    assert decode(mending.mended(model, part)[1]).keys() == before.keys()
    assert f"`{changed[0].removesuffix('.running_var')}`" in caplog.text


def test_a_trunk_that_skips_norm_layers_is_measured_on_all_the_last_batches():
    assert statistics_batches(job := job_of(build)) == 32
    assert statistics_batches(job.with_versions(FOURTH)) == 8
