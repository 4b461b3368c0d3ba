"""Computes a bottom's first convolution together with the ReLU that follows it.

That layer has a network's largest maps, and little arithmetic for each value. So a ReLU of its own,
which reads and writes the maps again in each direction, costs more than the convolution does.
Joining the two layers changes no bit.
"""

from typing import Any

import torch
from torch import Tensor

from splitledger.learning.chains import layers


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
