"""Under a sparse cut, the size of a message tells a watcher nothing of any one scan."""

import asyncio
import types

import numpy as np
import pytest
from torch import nn

from splitledger import SplitNetwork
from splitledger.results import predict
from tests.learning.one_site import OneSite, job_of


def build(setting):
    bottom = nn.Sequential(nn.Conv2d(1, 4, 3, bias=False), nn.ReLU())
    trunk = nn.Sequential(nn.Flatten(), nn.Linear(144, 8))
    return SplitNetwork(bottom=bottom, trunk=trunk, head=nn.Linear(8, 3), input_shape=(1, 8, 8))


def site(studies, batch_size, cut="sparse"):
    job = job_of(build, network={"cut": cut}, studies=(studies,), batch_size=batch_size)
    scans = np.random.default_rng(0).normal(size=(studies, 1, 8, 8))
    return OneSite(job, scans, np.eye(3)[np.arange(studies) % 3])


def is_whole(own, sent, studies):
    return len(sent) == studies * own.site.cut.activation_bytes


@pytest.mark.parametrize("cut", ["sparse", "sparse-int8"])
@pytest.mark.parametrize(("studies", "batch_size"), [(9, 8), (13, 8), (2, 1), (4, 2), (3, 8)])
def test_a_short_or_small_batch_keeps_its_zeros_and_its_bits(studies, batch_size, cut):
    own = site(studies, batch_size, cut)
    size = own.job.batch_studies("hospital-0", last := own.job.batches_of("hospital-0") - 1)
    assert is_whole(own, own.site.begin(own.state, last).activations, size)
    assert is_whole(own, own.site.begin_settling(own.state, [last], True).activations(last), size)
    dense = site(studies, batch_size, "float32" if cut == "sparse" else "int8")
    assert own.step(last) == dense.step(last)


def test_a_full_training_batch_leaves_them_out():
    own = site(9, 8)
    assert not is_whole(own, own.site.begin(own.state, 0).activations, 8)


def test_held_out_studies_keep_them():
    own = site(9, 8)
    assert is_whole(own, own.site.held_out_activations(own.state, 0), 8)
    assert is_whole(own, own.site.held_out_activations(own.state, 1), 1)


def test_so_does_a_new_scan():
    async def features(_, activations):
        assert is_whole(own, activations, 1)
        return own.trunk.infer(own.served, activations)

    model = (own := site(9, 8)).model(own.state)
    further = {"bottom": model.network.bottom_of(own.job, b"secret"), "chosen": None}
    trunk = types.SimpleNamespace(features=features)
    trained = types.SimpleNamespace(**vars(model), **further, trunk=trunk)
    found = 1 / (1 + np.exp(-asyncio.run(predict._through_the_trunk(trained, own.scans[:1]))))
    np.testing.assert_allclose(found, own.predictions(own.state)[:1], atol=1e-6)
