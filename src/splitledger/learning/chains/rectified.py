"""Computes a bottom's first convolution together with the ReLU that follows it.

That layer has a network's largest maps, and little arithmetic for each value. So a ReLU of its own,
which reads and writes the maps again in each direction, costs more than the convolution does.
Joining the two layers changes no bit.
"""

import functools
from typing import Any

import torch
from torch import Tensor, nn

from splitledger.learning.chains import layers
from splitledger.learning.chains.routing import covered


class ConvolutionRelu(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, layer: layers.Layer, inputs: Tensor, weight: Tensor, bias: Tensor | None
    ) -> Tensor:
        output = layers.outputs(layer, inputs, weight, bias, rectifies=True)
        context.layer = layer
        context.save_for_backward(inputs, weight, output)
        return output

    @staticmethod
    def backward(context: Any, *gradient: Tensor) -> tuple[Tensor | None, ...]:
        inputs, weight, output = context.saved_tensors
        layer, wanted = context.layer, context.needs_input_grad[1:]
        if not torch.is_grad_enabled() and gradient[0].stride() == output.stride():
            return None, *layers.gradients(layer, gradient[0], inputs, weight, wanted, output)
        # A second derivative needs operations that autograd knows.
        passed = torch.ops.aten.threshold_backward(gradient[0], output, 0)
        settings = [len(weight)], *layer.settings, False, [0], 1
        return None, *torch.ops.aten.convolution_backward(passed, inputs, weight, *settings, wanted)


def join_first_layers(bottom: nn.Module) -> None:
    """Changes `bottom`'s `forward`, if it is a sequence that begins with those two layers."""
    if not isinstance(bottom, nn.Sequential) or not _is_plain(bottom, nn.Sequential) or not bottom:
        return
    if (
        len(bottom) > 1
        and _is_plain(bottom[0], nn.Conv2d, nn.Conv3d)
        and _is_plain(bottom[1], nn.ReLU)
    ):
        vars(bottom)["forward"] = functools.partial(_forward, bottom)
    else:
        join_first_layers(bottom[0])


def _is_plain(layer: nn.Module, *kinds: type) -> bool:
    """Says whether the layer is PyTorch's own, and no hook can see what goes in or comes out."""
    hooks = ("_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks")
    return type(layer) in kinds and not any(map(vars(layer).get, ("forward", *hooks)))


def _forward(sequence: Any, values: Any) -> Any:
    first, relu, *rest = sequence
    if layer := _joinable(first, values):
        values = ConvolutionRelu.apply(layer, values, first.weight, first.bias)  # type: ignore[no-untyped-call]
    else:
        values = relu(first(values))
    for each in rest:
        values = each(values)
    return values


def _joinable(first: nn.Conv2d | nn.Conv3d, inputs: Tensor) -> layers.Layer | None:
    has_own_padding = first.padding_mode != "zeros" or isinstance(first.padding, str)
    if has_own_padding or inputs.requires_grad or nn.modules.module._has_any_global_hook():  # type: ignore[no-untyped-call]
        return None
    settings = first.stride, first.padding, first.dilation, False, (0,), first.groups
    return covered(inputs, first.weight, first.bias, *settings)
