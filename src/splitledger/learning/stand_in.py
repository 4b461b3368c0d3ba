"""The stand-in network, which a job trains unless it names another."""

import math
from collections import OrderedDict

import torch
from torch import Tensor, nn

from splitledger.learning.network.definition import Setting, SplitNetwork
from splitledger.learning.studies import SIDE_PIXELS

_FEATURES = 128
_NORM_GROUPS = 4
_BANK_NORM = 0.6


def build(setting: Setting) -> SplitNetwork:
    bottom = _layers(conv=nn.Conv2d(1, 32, 5, stride=2, padding=2), relu=nn.ReLU(inplace=True))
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
    if not setting.is_secret:
        bottom.get_parameter("conv.weight").detach().copy_(_filter_bank())
    _draw(setting, "trunk", trunk, gain=1)
    # The bias expects about one finding a study.
    _draw(setting, "head", head, gain=1, bias=0 - round(math.log(setting.findings), 2))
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


def _filter_bank() -> Tensor:
    """The 16 smoothest orthogonal 5×5 filters, with both signs so that the ReLU loses nothing."""
    rows = [[1, 1, 1, 1, 1], [-2, -1, 0, 1, 2], [2, -1, -2, -1, 2], [-1, 2, 0, -2, 1]]
    units = torch.tensor([[each / math.hypot(*row) for each in row] for row in rows])
    filters = torch.kron(units, units) * _BANK_NORM
    return torch.stack([filters, -filters], 1).view(32, 1, 5, 5)


@torch.no_grad()
def _draw(setting: Setting, part: str, module: nn.Module, gain: float, bias: float = 0) -> None:
    for name, layer in module.named_modules(prefix=part):
        if isinstance(layer, nn.Conv2d | nn.Linear):
            shape = tuple(layer.weight.shape)
            bound = gain / math.sqrt(math.prod(shape[1:]))
            layer.weight.copy_((2 * setting.uniform(shape, name) - 1) * bound)
            layer.get_parameter("bias").fill_(bias)
