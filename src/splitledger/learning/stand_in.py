"""The stand-in network, which a job trains unless it names another."""

import math
from collections import OrderedDict
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from splitledger.learning.network.definition import Setting, SplitNetwork
from splitledger.learning.studies import SIDE_PIXELS

_FEATURES = 128
_NORM_GROUPS = 4


def build(setting: Setting) -> SplitNetwork:
    bottom = _layers(conv=_FirstConv(), relu=nn.ReLU(inplace=True))
    trunk = _layers(
        **_block(1, nn.Conv2d(32, 32, 4, stride=4)),
        **_block(2, nn.Conv2d(32, 64, 3, stride=2, padding=1)),
        **_block(3, nn.Conv2d(64, 96, 3, stride=2, padding=1)),
        flatten=nn.Flatten(),
        linear=nn.Linear(1536, _FEATURES),
        norm=nn.LayerNorm(_FEATURES, elementwise_affine=False),
    )
    head = _layers(linear=nn.Linear(_FEATURES, setting.findings))

    # Small, so that a few steps can turn each filter into what the trunk expects of its channel.
    _draw(setting, "bottom", bottom, gain=0.1)
    _draw(setting, "trunk", trunk, gain=1)
    # The bias expects about one finding a study.
    _draw(setting, "head", head, gain=0.5, bias=0 - round(math.log(setting.findings), 2))
    shape = (1, SIDE_PIXELS, SIDE_PIXELS)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=shape)


def _layers(**named: nn.Module) -> nn.Sequential:
    return nn.Sequential(OrderedDict(named))


def _block(number: int, conv: nn.Conv2d) -> dict[str, nn.Module]:
    return {
        f"conv{number}": conv,
        f"norm{number}": nn.GroupNorm(_NORM_GROUPS, conv.out_channels),
        f"relu{number}": nn.ReLU(inplace=True),
    }


@torch.no_grad()
def _draw(setting: Setting, part: str, module: nn.Module, gain: float, bias: float = 0) -> None:
    for name, layer in module.named_modules(prefix=part):
        if isinstance(layer, nn.Conv2d | nn.Linear):
            shape = tuple(layer.weight.shape)
            bound = gain / math.sqrt(math.prod(shape[1:]))
            layer.weight.copy_((2 * setting.uniform(shape, name) - 1) * bound)
            layer.get_parameter("bias").fill_(bias)


class _FirstConv(nn.Conv2d):
    def __init__(self) -> None:
        super().__init__(1, 32, 5, stride=2, padding=2)

    def forward(self, input: Tensor) -> Tensor:
        maps: Tensor = _BottomConvolution.apply(  # type: ignore[no-untyped-call]
            input, self.weight, self.bias
        )
        return maps


class _BottomConvolution(torch.autograd.Function):
    """`conv2d` with the same bits. NumPy sums the bias's gradient in a third of oneDNN's time."""

    @staticmethod
    def forward(context: Any, images: Tensor, weight: Tensor, bias: Tensor) -> Tensor:
        context.save_for_backward(images, weight)
        return functional.conv2d(images, weight, bias, stride=2, padding=2)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, Tensor, Tensor]:
        (gradient,), (images, weight) = gradients, context.saved_tensors
        wanted = [context.needs_input_grad[0], True, False]
        of_images, of_weight, _ = torch.ops.aten.convolution_backward(
            gradient, images, weight, None, [2, 2], [2, 2], [1, 1], False, [0, 0], 1, wanted
        )
        by_place = gradient.movedim(1, -1).flatten(0, 2).numpy()
        return of_images, of_weight, torch.from_numpy(np.einsum("pc->c", by_place))
