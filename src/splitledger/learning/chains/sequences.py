"""Runs a part that is an `nn.Sequential`, and gives some of its layers to quicker code.

A user's code may couple a batch's studies, or read or change any tensor that it can reach, in any
pass. No trial could show that it does not. So only *plain* layers are replaced: PyTorch's own, with
no hook on them or on any sequence around them. Nobody else sees what lies between two of those.

- A trunk's first convolution, if nothing comes before it: `tiles.py`.
- A bottom's last convolution, if nothing but a ReLU comes after it: likewise.
- A bottom's first convolution and its ReLU: `rectified.py`.
- Convolutions, norms and ReLUs that follow each other, if the whole part is plain: `stretches.py`.

Every other layer is called as it is, with the whole batch.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import Any

import torch
from torch import Tensor, nn

from splitledger.config.versions import FOURTH
from splitledger.learning import norms
from splitledger.learning.chains import stretches
from splitledger.learning.chains.layers import Layer, Sizes, layer_of, suggests_channels_last
from splitledger.learning.chains.rectified import ConvolutionRelu
from splitledger.learning.chains.routing import are_for_chains, covered
from splitledger.learning.chains.tiles import FirstLayer, LastLayer

_CONVOLUTIONS = nn.Conv2d, nn.Conv3d
_BATCH_NORMS = {nn.BatchNorm2d: 4, nn.BatchNorm3d: 5}  # with the dimensions of their maps
_HOOKS = "_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks"
_REPLACEMENTS = "forward", "_conv_forward", "_compiled_call_impl"


def _functions_behind_the_layers() -> list[object]:
    kinds = nn.Sequential, nn.Identity, nn.ReLU, nn.GroupNorm, *_BATCH_NORMS, *_CONVOLUTIONS
    methods = [getattr(kind, name, None) for kind in kinds for name in ("__call__", *_REPLACEMENTS)]
    functions = "conv2d", "conv3d", "relu", "group_norm", "batch_norm"
    return [*methods, *(getattr(nn.functional, name) for name in functions)]


_PYTORCHS_OWN = _functions_behind_the_layers()  # before any user's code has been imported


def is_all_plain(module: nn.Module) -> bool:
    """Whether it has no code but PyTorch's own, which carries nothing from one pass to the next."""
    return all(
        type(each).__module__.startswith("torch.nn.modules.") and _is_plain(each, type(each))
        for each in module.modules()
    )


def leading_convolution(module: Any, name: str = "") -> tuple[str, nn.Module] | None:
    """Returns its name and the layer, if that is all that ever sees the module's input."""
    while _is_plain(module, nn.Sequential) and module._modules:
        place, module = next(iter(module._modules.items()))
        name = f"{name}.{place}"
    return (name, module) if _is_plain(module, *_CONVOLUTIONS) and is_pytorch_plain() else None


def first_layer(
    trunk: nn.Module, weights: Mapping[str, Tensor], inputs: Tensor
) -> FirstLayer | None:
    """Returns it, if it can be tiled. The module is hollow, and the inputs need not have come."""
    if (found := leading_convolution(trunk, "trunk")) is None:
        return None
    name, first = found
    weight, bias = weights.get(f"{name}.weight"), weights.get(f"{name}.bias")
    if weight is None or (bias is None) != (first.bias is None):  # it keeps one as a constant
        return None
    layer = _layer_of(first, inputs, weight, bias)
    return layer and FirstLayer(layer, inputs, weight, bias)


def run_trunk(first: FirstLayer | None, trunk: Any, values: Any, is_all_plain: bool) -> Any:
    left: list[Any] = [*_opened([trunk])] if is_all_plain else [trunk]
    if first:
        while type(left[0]) is nn.Sequential:
            left[:1] = left[0]
        layer = left.pop(0)
        values = first(values, layer.weight, layer.bias)
    while left:
        values = _run_next(left, values, is_all_plain)
    return values


def _run_next(left: list[Any], values: Any, may_stretch: bool, spared: Any = None) -> Any:
    """Takes a stretch or else one layer off the list, and runs it. A stretch ends at `spared`."""
    links: list[stretches.Link] = []
    shape = tuple(values.shape) if may_stretch and _can_begin_a_stretch(values) else None
    while shape and left and left[0] is not spared and (link := _link_of(left, shape)):
        shape = link.convolution.output_shape if link.convolution else shape
        links.append(link)
        del left[: 1 + link.rectifies]
    return stretches.run(links, values) if links else left.pop(0)(values)


def _can_begin_a_stretch(maps: Any) -> bool:
    is_maps = type(maps) is Tensor and maps.dim() in (4, 5) and are_for_chains(maps)
    is_last = is_maps and suggests_channels_last(maps.shape, maps.stride())
    return is_last and not torch.is_autocast_enabled("cpu") and norms.compiles(maps)


def _link_of(left: list[Any], shape: Sizes) -> stretches.Link | None:
    """Describes the next layer, if it would meet the kernel and leave its maps channels last."""
    layer, convolution = left[0], None
    if type(layer) in _CONVOLUTIONS and _is_simple(layer) and layer.groups == 1:
        sizes = *_sizes_of(layer), (0,)
        if not (convolution := layer_of(shape, layer.weight.shape, False, *sizes)):
            return None
        shape = convolution.output_shape
    elif _channels_of_norm(layer, len(shape)) != shape[1]:
        return None
    # With one channel or one pixel, PyTorch may take the maps for plain ones.
    if min(shape[1], math.prod(shape[2:])) < 2:
        return None
    return stretches.Link(layer, convolution, rectifies=type(next(iter(left[1:]), 0)) is nn.ReLU)


def _channels_of_norm(layer: Any, dimensions: int) -> int | None:
    """Returns None unless it normalises such maps by their own statistics."""
    if type(layer) is nn.GroupNorm:
        return layer.num_channels
    is_batch_norm = _BATCH_NORMS.get(type(layer)) == dimensions and layer.training
    return int(layer.num_features) if is_batch_norm else None


class BottomRun:
    """Runs a bottom once. If that finds a `last` layer to tile, the output is unfinished."""

    def __init__(self, is_tiled: bool = False) -> None:
        self._is_tiled = is_tiled
        self.last: LastLayer | None = None

    def __call__(self, bottom: nn.Module, values: Any, is_all_plain: bool = False) -> Any:
        if not is_pytorch_plain():
            return bottom(values)
        left: list[Any] = [bottom]
        is_first, has_sibling = True, False
        convolutions = (each for each in _opened(left) if type(each) in _CONVOLUTIONS)
        spared = [None, *convolutions][-1]  # which may be tiled
        while left:
            if _is_plain(layer := left.pop(0), nn.Sequential):
                left[:0], is_first, has_sibling = layer, is_first and len(layer) > 0, len(layer) > 1
                continue
            if _is_plain(layer, *_CONVOLUTIONS) and type(values) is Tensor:
                given = values, layer.weight, layer.bias
                rectifies = _rectifies_and_no_more(left) if self._is_tiled else None
                if rectifies is not None and (described := _layer_of(layer, *given)):
                    self.last = LastLayer(described, *given, rectifies)
                    # An earlier layer may use its output's memory again in the next pass. Autograd
                    # refuses that, but only in a pass that has a gradient.
                    if not (output := self.last(*given)).requires_grad and not is_first:
                        self.last.forward_until(self.last.studies)
                    return output
                joins = is_first and has_sibling and _is_plain(left[0], nn.ReLU)
                if joins and not values.requires_grad and (described := _layer_of(layer, *given)):
                    values, is_first = ConvolutionRelu.apply(described, *given), False  # type: ignore[no-untyped-call]
                    del left[0]
                    continue
            left.insert(0, layer)
            values, is_first = _run_next(left, values, is_all_plain, spared), False
        return values


def _rectifies_and_no_more(layers: Iterable[Any]) -> bool | None:
    """Returns whether the layers amount to a ReLU or to nothing, or None if they do more."""
    rest = [*islice(_opened(layers), 2)]
    return bool(rest) if len(rest) < 2 and all(_is_plain(each, nn.ReLU) for each in rest) else None


def _opened(layers: Iterable[Any]) -> Iterator[nn.Module]:
    for layer in layers:
        if _is_plain(layer, nn.Sequential):
            yield from _opened(layer)
        elif not _is_plain(layer, nn.Identity):
            yield layer


def _is_plain(layer: object, *kinds: type) -> bool:
    return type(layer) in kinds and not any(map(vars(layer).get, (*_REPLACEMENTS, *_HOOKS)))


def is_pytorch_plain() -> bool:
    has_hook = nn.modules.module._has_any_global_hook()  # type: ignore[no-untyped-call]
    return not has_hook and _functions_behind_the_layers() == _PYTORCHS_OWN


def _layer_of(
    convolution: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None
) -> Layer | None:
    """Returns None unless the chains would compute it, and just as it stands."""
    if not _is_simple(convolution) or torch.is_autocast_enabled("cpu"):
        return None
    return covered(inputs, weight, bias, *_sizes_of(convolution), False, (0,), convolution.groups)


def _sizes_of(convolution: Any) -> list[Sizes]:
    """PyTorch also takes a list, or one number for all axes, as a user may have assigned."""
    sizes = [convolution.stride, convolution.padding, convolution.dilation]
    if norms.arithmetic_now() <= FOURTH.arithmetic:  # where the failure chose the layout
        return sizes
    return [tuple(each) if isinstance(each, Iterable) else (each,) for each in sizes]


def _is_simple(convolution: Any) -> bool:
    return convolution.padding_mode == "zeros" and not isinstance(convolution.padding, str)
