"""Our way with convolutions gives PyTorch's bits, for any layer, or is not taken."""

import copy

import pytest
import torch
from torch import nn

from splitledger.config.job import Job
from splitledger.learning.network import convolutions
from splitledger.learning.network.building import network_of

FUSED = nn.Sequential(nn.Conv2d(3, 16, 3, padding=1), nn.ReLU())
OURS = {
    "a stem": (nn.Conv2d(3, 64, 7, 2, 3, bias=False), (4, 3, 64, 64)),
    "a dense layer": (nn.Conv2d(128, 32, 3, padding=1, bias=False), (3, 128, 8, 8)),
    "patches": (nn.Conv2d(32, 32, 4, 4), (2, 32, 30, 30)),
    "uneven sides": (nn.Conv2d(5, 48, (2, 3), (1, 2), (0, 1)), (3, 5, 17, 11)),
    "with a ReLU": (FUSED, (3, 3, 20, 21)),
}
PYTORCHS = {
    "one pixel": (nn.Conv2d(16, 16, 1), (2, 16, 8, 8)),
    "few filters": (nn.Conv2d(16, 8, 3), (2, 16, 8, 8)),
    "groups": (nn.Conv2d(16, 16, 3, groups=2), (2, 16, 8, 8)),
    "dilated": (nn.Conv2d(16, 16, 3, dilation=2), (2, 16, 8, 8)),
    "reflected": (nn.Conv2d(16, 16, 3, padding=1, padding_mode="reflect"), (2, 16, 8, 8)),
    "named padding": (nn.Conv2d(16, 16, 3, padding="same"), (2, 16, 8, 8)),
    # These two pass for ours until they are tried.
    "large patches": (nn.Conv2d(3, 32, 16, 16), (8, 3, 64, 64)),
    "one small study": (nn.Conv2d(16, 16, 3), (1, 16, 24, 24)),
}


def maps(shape):
    noise = torch.randn(shape, generator=torch.Generator().manual_seed(0))
    return noise.contiguous(memory_format=torch.channels_last)


def quickened(module):
    assert convolutions.library, "run `make install`"
    module = copy.deepcopy(module)
    convolutions.quicken(module)
    return module


def is_ours(output) -> bool:
    return output.grad_fn.name() == "_ConvolutionBackward"


def bits(module, inputs):
    output = module(inputs)
    wanted = [each for each in (inputs, *module.parameters()) if each.requires_grad]
    results = output, *torch.autograd.grad(output, wanted, maps(output.shape))
    return [each.detach().numpy().tobytes() for each in results]


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("name", OURS | PYTORCHS)
def test_a_layer_gives_pytorchs_bits(name, is_first) -> None:
    plain, shape = (OURS | PYTORCHS)[name]
    quick, inputs = quickened(plain), maps(shape).requires_grad_(not is_first)

    assert bits(quick, inputs) == bits(plain, inputs)
    assert is_ours(quick(inputs)) == (name in OURS and (is_first or plain is not FUSED))


def test_maps_that_lie_channels_first_are_left_to_pytorch() -> None:
    inputs = maps((2, 3, 8, 8)).contiguous()
    assert bits(quickened(FUSED), inputs) == bits(FUSED, inputs)


def test_a_hook_sees_the_maps_before_their_relu() -> None:
    quick, seen = quickened(FUSED), []
    quick[0].register_forward_hook(lambda _, __, output: seen.append(output.min()))
    quick(maps((2, 3, 8, 8)))
    assert seen[0] < 0


def test_a_relu_hides_no_nan() -> None:
    inputs = maps((2, 3, 8, 8))
    inputs[1, 1, 4, 4] = torch.nan
    assert torch.equal(quickened(FUSED)(inputs).isnan(), FUSED(inputs).isnan())


def test_a_gradient_can_be_differentiated() -> None:
    def second(module):
        loss = module(maps((2, 3, 8, 8))).square().sum()
        [first] = torch.autograd.grad(loss, module[0].weight, create_graph=True)
        return torch.autograd.grad(first.square().sum(), module[0].weight)

    torch.testing.assert_close(second(quickened(FUSED)), second(FUSED))


def test_a_jobs_network_is_quickened() -> None:
    network = network_of(Job(studies=(32,)))
    bottom = network.bottom
    assert is_ours(bottom.train(bottom.initial, network.made_up_scans(4)).output)
