"""A part's norm layers give plain PyTorch's results, although its maps lie channels last."""

import copy

import pytest
import torch
from torch import nn

from splitledger.config.versions import NEWEST
from splitledger.learning.chains.routing import reroute_layers
from splitledger.learning.network.building import as_received
from splitledger.learning.network.parts import Part


class Plain(nn.Module):
    def forward(self, maps):
        return maps.contiguous()


CASES = {
    "instance": (nn.InstanceNorm2d(4), (1, 4, 6, 6)),
    "instance, with gains": (nn.InstanceNorm3d(4, affine=True), (1, 4, 3, 5, 6)),
    "instance, in one dimension": (nn.InstanceNorm1d(4), (1, 4, 9)),
    "batch, of plain maps": (nn.Sequential(Plain(), nn.BatchNorm2d(4)), (1, 4, 6, 6)),
    "batch, of one channel": (nn.BatchNorm2d(1), (8, 1, 256, 256)),
    "batch, of single pixels": (nn.BatchNorm2d(4), (9, 4, 1, 1)),
    "batch, of large pictures": (nn.BatchNorm2d(4), (3, 4, 256, 256)),
    "batch, of a large volume": (nn.BatchNorm3d(4, affine=False), (1, 4, 64, 64, 64)),
    "batch, of a long series": (nn.BatchNorm1d(4), (2, 4, 100_000)),
    "group, of plain maps": (nn.Sequential(Plain(), nn.GroupNorm(2, 4)), (1, 4, 6, 6)),
    "group, of a large volume": (nn.GroupNorm(2, 4), (1, 4, 64, 64, 64)),
}


@pytest.mark.parametrize("case", CASES)
def test_its_outputs_gradients_and_statistics_are_those_of_float64(case):
    reroute_layers()
    torch.manual_seed(0)
    norm, shape = CASES[case]
    for weight in norm.parameters():
        weight.data.uniform_(0.5, 1.5)
    maps, pulled = torch.randn(shape), torch.randn(shape) + 0.5
    if maps.numel() > 1000:
        maps[:, :, shape[2] // 8 :] = -1.7  # a constant background
        pulled += maps.square()  # or the gains' gradients would be all rounding
    exact, given = copy.deepcopy(norm).double(), maps.double().requires_grad_()
    (output := exact(given)).backward(pulled.double())
    wanted = {name: each.grad for name, each in exact.named_parameters("trunk")}
    wanted |= {name: each for name, each in exact.named_buffers("trunk") if "running" in name}

    part = Part("trunk", copy.deepcopy(norm), NEWEST.arithmetic)
    forward = part.train(part.initial, received := as_received(maps))
    found = forward.gradients(forward.output, as_received(pulled).detach(), inputs=received)
    part.blend_statistics(part.initial, found)
    found |= {name: part.initial[name] for name in part.momenta} | {"output": forward.output}
    for name, each in (wanted | {"inputs": given.grad, "output": output}).items():
        assert each.dist(found[name]) < 2e-5 * each.norm(), name
