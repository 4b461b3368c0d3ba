"""A trunk in bfloat16 is never trained on a kernel's wrong gradient."""

import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.errors import BadInputError
from splitledger.learning.network.building import as_received, network_of
from splitledger.learning.network.check_bfloat16 import check_bfloat16
from splitledger.learning.network.parts import Part
from tests.learning.one_site import job_of


@pytest.mark.parametrize("groups", [1, 16])
@pytest.mark.parametrize("sides", [(2, 6, 6), (1, 1)])
def test_a_map_that_is_smaller_than_its_filter_goes_back_in_float32(sides, groups):
    """The bits show it on any processor, whether or not its kernel has the fault."""
    network_of(job_of(build))  # which replaces the kernels
    kind = nn.Conv3d if len(sides) == 3 else nn.Conv2d
    trunk = Part("trunk", kind(16, 16, 3, padding=1, groups=groups, bias=False), arithmetic=5)
    generator = torch.Generator().manual_seed(0)
    maps, pulled = (
        as_received(torch.randn(8, 16, *sides, generator=generator).bfloat16().float()).detach()
        for _ in range(2)
    )

    def gradient(in_bfloat16):
        with torch.autocast("cpu", torch.bfloat16, in_bfloat16):
            forward = trunk.train(trunk.initial, maps)
        return forward.gradients(forward.output.float(), pulled)["trunk.weight"].bfloat16()

    assert gradient(True).equal(gradient(False))


def build(setting):
    return SplitNetwork(
        bottom=nn.Conv2d(1, 4, 3),
        trunk=nn.Sequential(nn.Conv2d(4, 4, 3), nn.BatchNorm2d(4), nn.Flatten(), nn.Linear(64, 8)),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 8, 8),
    )


def test_any_other_wrong_kernel_is_refused(monkeypatch):
    check_bfloat16(network := network_of(job_of(build)), 4)

    def spoilt(gradient, inputs, weight, stride):
        return [gradient, inputs.roll(1, 0) if inputs.dtype is torch.bfloat16 else inputs, weight]

    monkeypatch.setattr("splitledger.learning.chains.routing.safe_for_onednn", spoilt)
    with pytest.raises(BadInputError, match=r"`convolution_backward` wrongly .* \[4, 4, 3, 3\]"):
        check_bfloat16(network, 4)
