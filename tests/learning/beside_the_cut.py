"""Networks whose layers beside the cut can be tiled, and others that only look as if they could."""

from collections.abc import Callable

import torch
from torch import Tensor, nn

from splitledger import Setting, SplitNetwork

Sequence = nn.Sequential


class Doing(nn.Module):
    def __init__(self, function: Callable[[Tensor], Tensor]) -> None:
        super().__init__()
        self.function = function

    def forward(self, maps: Tensor) -> Tensor:
        return self.function(maps)


class Residual(nn.Sequential):
    def forward(self, maps: Tensor) -> Tensor:
        return maps + super().forward(maps)


class Centring(nn.Conv2d):
    def forward(self, maps: Tensor) -> Tensor:
        return centred(super().forward(centred(maps)))


class Stopped(torch.autograd.Function):
    @staticmethod
    def forward(_: object, maps: Tensor) -> Tensor:
        return maps.clone()

    @staticmethod
    def backward(_: object, gradient: Tensor) -> None:
        return None


def centred(maps: Tensor) -> Tensor:
    return maps - maps.mean(0)


def centred_behind_pytorchs_back(maps: Tensor) -> Tensor:
    values = maps.detach().numpy()
    values -= values.mean(0)
    return maps


def in_one_buffer(maps: Tensor, buffers: dict = {}) -> Tensor:  # noqa: B006
    return buffers.setdefault(maps.shape, maps).copy_(maps)


def stem(channels: int = 8) -> nn.Conv2d:
    return nn.Conv2d(1, channels, 5, 1, 2)


def same(**settings: object) -> nn.Conv2d:
    return nn.Conv2d(8, 8, 3, **{"padding": 1} | settings)


def changed(layer: nn.Module, change: Callable[[nn.Module], object]) -> nn.Module:
    change(layer)
    return layer


def hooked(layer: nn.Module) -> nn.Module:
    return changed(layer, lambda _: _.register_forward_hook(lambda _, __, maps: centred(maps)))


def hooked_before(layer: nn.Module) -> nn.Module:
    return changed(layer, lambda _: _.register_forward_pre_hook(lambda _, maps: centred(*maps)))


def with_a_weights_hook(layer: nn.Module) -> nn.Module:
    return changed(layer, lambda _: _.weight.register_hook(centred))


def frozen(layer: nn.Module, *names: str) -> nn.Module:
    return changed(layer, lambda _: [getattr(layer, n).requires_grad_(False) for n in names])


def hooking_the_layer_before(maps: Tensor) -> Tensor:
    """As `register_backward_hook` does."""
    if maps.grad_fn:
        maps.grad_fn.register_hook(lambda found, _: (centred(found[0]), *found[1:]))
    return maps


def twice(layer: nn.Module) -> list[nn.Module]:
    return [layer, nn.Tanh(), layer]


TILED_BOTTOMS = {
    "rectified": lambda: Sequence(stem(), nn.ReLU(inplace=True)),
    "patches": lambda: nn.Conv2d(1, 8, 4, 4),
    "nested": lambda: Sequence(Sequence(stem()), Sequence(nn.Identity(), nn.ReLU()), Sequence()),
    "deep": lambda: Sequence(stem(), nn.ReLU(), same(stride=2, bias=False), nn.ReLU()),
    "after a norm": lambda: Sequence(stem(), nn.BatchNorm2d(8), nn.Dropout(0.2), same(dilation=2)),
    "after plain maps": lambda: Sequence(stem(), Doing(Tensor.contiguous), same(), nn.ReLU()),
    "after coupling": lambda: Sequence(stem(), Doing(centred), same(), nn.ReLU()),
    "tied": lambda: Sequence(stem(), *twice(same())),
    "with a weight's hook": lambda: Sequence(with_a_weights_hook(stem()), nn.ReLU()),
    "frozen weight": lambda: Sequence(stem(), frozen(same(), "weight"), nn.ReLU()),
    "frozen after a buffer": lambda: Sequence(
        Doing(in_one_buffer), frozen(stem(), "weight", "bias")
    ),
    "frozen": lambda: Sequence(stem(), frozen(same(), "weight", "bias"), nn.ReLU()),
}
WHOLE_BOTTOMS = {
    "resnet": lambda: Sequence(stem(), nn.BatchNorm2d(8), nn.ReLU(), nn.MaxPool2d(3, 2, 1)),
    "coupling": lambda: Sequence(stem(), nn.ReLU(), Doing(centred)),
    "coupling unseen": lambda: Sequence(stem(), Doing(centred_behind_pytorchs_back)),
    "dropout": lambda: Sequence(stem(), nn.ReLU(), nn.Dropout(0.3)),
    "subclass": lambda: Centring(1, 8, 3),
    "residual": lambda: Sequence(stem(), Residual(same(), nn.ReLU())),
    "hooked": lambda: Sequence(hooked(stem()), nn.ReLU()),
    "hooked relu": lambda: Sequence(stem(), hooked(nn.ReLU())),
    "hooked identity": lambda: Sequence(stem(), hooked(nn.Identity())),
    "hooked sequence": lambda: hooked(Sequence(stem(), nn.ReLU())),
    "own forward": lambda: Sequence(
        stem(), changed(nn.ReLU(), lambda _: setattr(_, "forward", centred))
    ),
    "reflected": lambda: Sequence(stem(), same(padding_mode="reflect")),
    "groups": lambda: Sequence(stem(), same(groups=2)),
}
TILED_TRUNKS = {
    "strided": lambda: [nn.Conv2d(8, 8, 4, 4), nn.GroupNorm(2, 8), nn.ReLU(inplace=True)],
    "nested": lambda: [Sequence(Sequence(same(bias=False)), nn.BatchNorm2d(8))],
    "in place": lambda: [same(), nn.ReLU(inplace=True), nn.Dropout(0.2)],
    "wide": lambda: [nn.Conv2d(8, 700, 9, 9), nn.Conv2d(700, 8, 1)],
    "then coupling": lambda: [same(), Doing(centred_behind_pytorchs_back), Doing(centred)],
    "then a hook": lambda: [same(), Doing(hooking_the_layer_before)],
    "then no gradient": lambda: [same(), Doing(Stopped.apply), same()],
    "then a sign": lambda: [same(), Doing(torch.sgn), same()],
    "tied": lambda: twice(same()),
    "with a weight's hook": lambda: [with_a_weights_hook(same())],
    "frozen": lambda: [frozen(same(), "weight", "bias"), same()],
}
WHOLE_TRUNKS = {
    "norm": lambda: [nn.BatchNorm2d(8), same()],
    "coupling unseen": lambda: [Doing(centred_behind_pytorchs_back), same()],
    "in place": lambda: [nn.ReLU(inplace=True), same()],
    "dropout": lambda: [nn.Dropout(0.3), same()],
    "view": lambda: [Doing(lambda maps: maps.flip(0).transpose(2, 3)), same()],
    "subclass": lambda: [Centring(8, 8, 3)],
    "residual": lambda: [Residual(same())],
    "hooked": lambda: [hooked_before(same())],
    "hooked sequence": lambda: [hooked_before(Sequence(same()))],
    "same": lambda: [same(padding="same")],
}
BOTTOMS = {"tiled": TILED_BOTTOMS, "whole": WHOLE_BOTTOMS}
TRUNKS = {"tiled": TILED_TRUNKS, "whole": WHOLE_TRUNKS}


def build(
    setting: Setting, bottom: str = "tiled/rectified", trunk: str = "tiled/strided"
) -> SplitNetwork:
    (kind, name), (other_kind, other_name) = bottom.split("/"), trunk.split("/")
    layers = TRUNKS[other_kind][other_name]()
    return SplitNetwork(
        bottom=BOTTOMS[kind][name](),
        trunk=Sequence(*layers, nn.AdaptiveAvgPool2d(2), nn.Flatten(), nn.Linear(32, 12)),
        head=nn.Linear(12, setting.findings),
        input_shape=(1, 37, 29),
    )
