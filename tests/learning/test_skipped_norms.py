"""A norm layer that only some passes run is measured all the same."""

import asyncio
import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.folder import RunFolder
from splitledger.config.versions import FOURTH
from splitledger.errors import BadInputError
from splitledger.learning import own_statistics
from splitledger.learning.network.building import network_of
from splitledger.learning.settling import statistics_batches
from splitledger.learning.tensors import decode, encode
from splitledger.results import mending
from splitledger.results.evaluation import command
from splitledger.results.model import TrainedModel
from tests.learning.one_site import OneSite, job_of


class Block(nn.BatchNorm1d):
    survival = 0.25

    def forward(self, values):
        is_skipped = self.training and torch.rand(()) > self.survival
        return values if is_skipped else values + super().forward(values)


class SeldomSkipped(Block):
    survival = 0.95


class Expert(nn.BatchNorm1d):
    def forward(self, values):
        return super().forward(values) if values.max() > 100 else values


def build(setting, kind="Block"):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4), nn.Flatten()),
        trunk=nn.Sequential(*(globals()[kind](4) for _ in range(16))),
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


def model_of(own):
    config, job = SimpleNamespace(name="hospital-0"), own.job
    bottom = network_of(job).bottom_of(job, b"secret")
    return TrainedModel(
        **vars(own.model(own.state)), config=config, bottom=bottom, chosen=None, trunk=None
    )


def test_one_batch_measures_every_block_of_stochastic_depth():
    assert not blank_in(decode(measured(trained_site(job_of(build, studies=(32,))))))


def test_a_stored_jobs_missing_statistics_are_measured_for_its_results(monkeypatch, caplog):
    own = trained_site(job_of(build, studies=(32,)).with_versions(FOURTH))
    before = decode(part := own_statistics.in_place(own.served, measured(own)))
    assert blank_in(before)  # as their digest is in its log
    model = model_of(own)

    monkeypatch.setattr(mending, "_site_of", lambda _: own.site)
    after = decode(mending.mended(model, part)[1])
    changed = [name for name in before if "var" in name and not after[name].equal(before[name])]
    assert changed == blank_in(before) and not caplog.text

    monkeypatch.setattr(mending, "_site_of", lambda _: None)
    with pytest.raises(BadInputError, match=f"`{changed[0].removesuffix('.running_var')}`"):
        mending.mended(model, part)


def at_a_kit(kind, is_stored):
    job = job_of(build, {"kind": kind}, studies=(32,))
    return mending.mended(model_of(trained_site(job.with_versions(FOURTH) if is_stored else job)))


def test_a_kit_does_not_score_through_servers_that_may_lack_a_blocks_statistics():
    with pytest.raises(BadInputError, match=r"often skips `trunk\.0`.* `export --trunk`"):
        at_a_kit("Block", is_stored=True)
    assert at_a_kit("Block", is_stored=False) and at_a_kit("SeldomSkipped", is_stored=True)


def test_that_refusal_lets_serve_end_the_job(monkeypatch, tmp_path):
    async def models_in(*_):
        yield model_of(trained_site(job_of(build, studies=(32,)).with_versions(FOURTH)))

    monkeypatch.setattr(command, "models_in", models_in)
    monkeypatch.setattr(command, "has_declined", lambda _: False)
    given = RunFolder(tmp_path), None, None, (), None, print
    assert asyncio.run(command.of_hospitals(*given, is_once=True)) == command.Outcome()
    with pytest.raises(BadInputError, match="often skips"):
        asyncio.run(command.of_hospitals(*given))


def test_an_expert_that_no_study_reaches_is_neither_exported_nor_run(monkeypatch):
    own = trained_site(job := job_of(build, {"kind": "Expert"}, studies=(32,)))
    part = own_statistics.in_place(own.served, measured(own))
    monkeypatch.setattr(mending, "_site_of", lambda _: own.site)
    with pytest.raises(BadInputError, match=r"no statistics: `trunk\.0`.* An exported model"):
        mending.mended(model_of(own), part)

    on_disk = dataclasses.replace(model_of(own), trunk=mending._AtHand(job, part, []))
    trunk, chosen = mending.mended(on_disk)[0].trunk, SimpleNamespace(number=0)
    usual, rare = (network_of(job).wire.pack(torch.full((1, 4), each)) for each in (1.0, 200.0))
    assert asyncio.run(trunk.features(chosen, usual)) == own.trunk.infer(own.served, usual)
    with pytest.raises(BadInputError, match="A scan runs one of them"):
        asyncio.run(trunk.features(chosen, rare))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/some-models-are-still-misscored.md",
)
def test_nor_does_a_server_run_it_for_a_kit():
    own = trained_site(job := job_of(build, {"kind": "Expert"}, studies=(32,)))
    rare = network_of(job).wire.pack(torch.full((1, 4), 200.0))
    with pytest.raises(BadInputError):
        own.trunk.infer(own.served, rare, measured(own))


def test_a_trunk_that_skips_norm_layers_is_measured_on_all_the_last_batches():
    assert statistics_batches(job := job_of(build)) == 32
    assert statistics_batches(job.with_versions(FOURTH)) == 8
