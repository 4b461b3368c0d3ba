"""Computes a *stretch* of plain convolutions, norms and ReLUs as one node of autograd's graph.

Each ReLU is done by the layer before it, so it reads and writes no maps of its own. And the layers
go straight to the kernel, which spares them PyTorch's dispatcher in both directions. They meet the
same kernel as if they were called one by one, so a stretch changes no bit.

A stretch has no second derivative. `sequences.py` makes one only in a part without a user's code.
"""

from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from splitledger.learning.chains import layers, normalising
from splitledger.learning.chains.layers import Array, Layer


class Link(NamedTuple):
    """A convolution or a norm, and the ReLU after it if it `rectifies`."""

    module: Any
    convolution: Layer | None
    rectifies: bool


def run(links: list[Link], inputs: Tensor) -> Tensor:
    weights = [each for link in links for each in (link.module.weight, link.module.bias)]
    with layers.unwatched():
        output: Tensor = Stretch.apply(links, inputs, *weights)  # type: ignore[no-untyped-call]
    return output


class Stretch(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, links: list[Link], values: Tensor, *weights: Any) -> Tensor:
        kept: list[Tensor | None] = []
        context.links, context.statistics = links, []
        for link, weight, bias in zip(links, weights[::2], weights[1::2], strict=True):
            inputs, statistics = values, None
            if link.convolution:
                values = layers.outputs(link.convolution, inputs, weight, bias, link.rectifies)
            else:
                values, statistics = _normalised(link, inputs, weight, bias)
            kept += inputs, weight, bias, values if link.convolution and link.rectifies else None
            context.statistics.append(statistics)
        context.save_for_backward(*kept)
        context.set_materialize_grads(False)  # as no gradient is not the same as one of zero
        return values

    @staticmethod
    def backward(context: Any, *given: Any) -> tuple[Tensor | None, ...]:
        assert not torch.is_grad_enabled()
        with layers.unwatched():
            return _gradients(context, *given)


def last_operation(node: Any) -> str:
    """Returns the name that autograd would have given to a stretch's last layer."""
    last = node.links[-1]
    if last.rectifies or last.convolution:
        return "Relu" if last.rectifies else "Convolution"
    return "NativeGroupNorm" if type(last.module) is nn.GroupNorm else "NativeBatchNorm"


def _normalised(link: Link, inputs: Tensor, weight: Any, bias: Any) -> tuple[Tensor, Array]:
    norm = link.module
    groups = norm.num_groups if type(norm) is nn.GroupNorm else None
    output, statistics = normalising.forward(inputs, weight, bias, groups, norm.eps, link.rectifies)
    if not groups and norm.track_running_stats:
        for hook in norm._forward_pre_hooks.values():  # by which `Part` weighs a layer's calls
            hook(norm, (inputs,))
        normalising.blend(norm.running_mean, norm.running_var, statistics, norm.momentum, inputs)
    return output, statistics


def _gradients(context: Any, gradient: Any) -> tuple[Tensor | None, ...]:
    kept, needed = context.saved_tensors, context.needs_input_grad[1:]
    found: list[Tensor | None] = []
    for place, link in reversed([*enumerate(context.links)]):
        inputs, weight, bias, rectified = kept[4 * place : 4 * place + 4]
        wanted = any(needed[: 2 * place + 1]), *needed[2 * place + 1 : 2 * place + 3]
        of_weights: list[Tensor | None] = [None, None]
        if gradient is None or not any(wanted):
            gradient = None
        elif link.convolution:
            if rectified is not None:
                gradient = torch.ops.aten.threshold_backward(gradient, rectified, 0)
            layer = link.convolution, gradient, inputs, weight
            gradient, *of_weights = layers.gradients(*layer, wanted)
        else:
            norm = gradient, inputs, weight, bias, context.statistics[place]
            gradient, *of_weights = normalising.backward(*norm, wanted, link.rectifies)
        found[:0] = of_weights
    return None, gradient, *found
