"""A norm layer that only some passes run is measured all the same."""

import numpy as np
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.versions import FOURTH
from splitledger.learning.measuring import unmeasured
from splitledger.learning.network.building import network_of
from splitledger.learning.tensors import decode, encode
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


def left_out(job):
    own = trained_site(job)
    measured = own.trunk.measure(own.served, own.site.begin(own.state, 0).activations, b"")
    return unmeasured(decode(measured), network_of(job).trunk, decode(own.served))


def test_one_batch_measures_every_block_of_stochastic_depth():
    job = job_of(build, studies=(32,))
    assert not left_out(job)
    assert left_out(job.with_versions(FOURTH))  # whose digests are in its log
