"""In int8, no tensor is rounded by the scale of another that shares its payload."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.versions import THIRD
from splitledger.learning.network.bases import made_up_pictures
from splitledger.learning.network.building import network_of
from splitledger.learning.wire import wire_of
from tests.learning import shaped
from tests.learning.networks import Apply
from tests.learning.one_site import job_of


def loud(setting):
    """Its activations are in the thousands."""
    bottom = nn.Sequential(nn.Conv2d(1, 4, 3), nn.ReLU(), Apply(lambda maps: 3000 * maps))
    trunk = nn.Sequential(Apply(lambda maps: maps / 3000), nn.Flatten(), nn.Linear(144, 8))
    head = nn.Linear(8, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 8, 8))


def logits(job):
    packing, bottom, trunk = (network := network_of(job)).packing, network.bottom, network.trunk
    shape = packing.view_shape(network.input_shape)
    pictures = made_up_pictures(8, shape, 0).numpy().reshape(4, 2, *shape)
    scans = network.images(np.array([packing.pack([*each], [], shape) for each in pictures]))
    sent = network.wire.pack(bottom.infer(bottom.initial, scans))
    return trunk.infer(trunk.initial, network.wire.unpack(sent))


def test_one_model_keeps_a_view_beside_large_activations():
    def job_with(cut):
        return job_of(loud, {}, {"cut": cut, "one_model": True, "views": 2}, studies=(4,))

    wanted, job = logits(job_with("float32")), job_with("int8")
    assert (logits(job) - wanted).abs().max() < 0.01
    assert (logits(replace(job, versions=THIRD)) - wanted).abs().max() > 0.1  # it keeps its bits


@pytest.mark.parametrize("views", [1, 2])
@pytest.mark.parametrize("one_model", [False, True])
def test_a_large_number_does_not_round_away_the_maps_beside_it(one_model, views):
    keys = {"cut": "int8", "cut_after": ("coarse", "middle"), "one_model": one_model}
    network = network_of(job_of(shaped.build, {"kind": "branching"}, keys | {"views": views}))
    scans = network.images(made_up_pictures(4, network.input_shape, 0).numpy())
    sent = network.bottom.infer(network.bottom.initial, scans)
    is_small = sent.abs() < 10
    assert sent.max() > 100 and is_small.sum() >= sent.numel() - 4 * views
    assert (network.wire.unpack(network.wire.pack(sent)) - sent)[is_small].abs().max() < 0.02


@pytest.mark.parametrize("cut", ["int8", "sparse-int8"])
def test_each_tensors_gradient_has_its_own_scale(cut):
    wire = wire_of(cut, (5,), (3, 2))
    bitmaps = wire.bitmaps_in(wire.pack(torch.ones(2, 5)))
    gradient = torch.tensor([[1e-6, -2e-6, 3e-6, 50, -70], [4, 5, -6, 1e-9, 2e-9]])
    found = wire.unpack_gradient(wire.pack_gradient(gradient, bitmaps), bitmaps)
    torch.testing.assert_close(found, gradient, rtol=0.02, atol=0)
