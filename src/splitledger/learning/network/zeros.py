"""Proves that a bottom throws away the gradient of every activation that is zero.

A ReLU gives exactly +0.0 back wherever it gave zero, whatever gradient arrives there. That stays
true through any operation that only picks values or moves them, as pooling by the maximum does,
because it hands each gradient to the value that it came from. So the proof follows autograd's graph
back from the activations, and holds if every path meets a ReLU before any arithmetic. Skips that
leave a path on the way only add to gradients that are thrown away, or that have not changed.

Dropout may lie on a path too. It multiplies the gradient of what it dropped by zero, which leaves
only a sign. So a bottom's gradients are given without any -0.0, in every format.
"""

from typing import Any

import torch
from torch import Tensor

from splitledger.learning import draws
from splitledger.learning.chains.rectified import ConvolutionRelu
from splitledger.learning.chains.stretches import Stretch, last_operation
from splitledger.learning.chains.tiles import TiledConvolutionRelu
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import Tensors, encode, is_missing

_RELUS = {"Relu", ConvolutionRelu.__name__, TiledConvolutionRelu.__name__}
_PICKING = {
    *("Alias", "Cat", "Clone", "Permute", "ReshapeAlias", "Select", "Slice", "Split", "Squeeze"),
    *("SplitWithSizes", "Stack", "T", "Transpose", "Unbind", "UnsafeView", "Unsqueeze", "View"),
    *("AdaptiveMaxPool2D", "AdaptiveMaxPool3D", "MaxPool2DWithIndices", "MaxPool3DWithIndices"),
}


def last_arithmetic(activations: Tensor) -> str | None:
    """The name of an operation that stands in the way of the proof for this pass, if any does."""
    nodes: list[Any] = [activations.grad_fn]
    while nodes:
        if (node := nodes.pop()) is None:  # nothing before it is trained
            continue
        name = type(node).__name__.partition("Backward")[0]
        if getattr(node, "_forward_cls", None) is Stretch:
            name = last_operation(node)
        if name in _PICKING or (name == "Mul" and _is_dropout(node)):
            nodes += [earlier for earlier, _ in node.next_functions]
        elif not (name in _RELUS or (name == "Hardtanh" and node._saved_min_val == 0)):  # ReLU6
            return name or "a backward hook"
    return None


def _is_dropout(product: Any) -> bool:
    """A factor below 1 could round a value to zero, whose gradient would still count."""
    if product.next_functions[-1][0] is not None or not hasattr(product, "_saved_other"):
        return False
    factors = torch.as_tensor(product._saved_other)
    return bool(((factors == 0) | (factors >= 1)).all())


def without_minus_zero(gradients: Tensors) -> Tensors:
    return {name: each if is_missing(each) else each + 0.0 for name, each in gradients.items()}


def why_zeros_matter(bottom: Part, scans: Tensor) -> str | None:
    """Also tries it, since a hook on a tensor can read the whole gradient and is in no graph."""
    if name := last_arithmetic(bottom.train(bottom.initial, scans.clone()).output):
        return f"its last operation is `{name}`, and not a ReLU"

    def gradients(is_sparse: bool) -> bytes:
        forward = bottom.train(bottom.initial, scans.clone())
        pulled = torch.tensor(draws.uniform(tuple(forward.output.shape), "made-up gradient"))
        if is_sparse:
            pulled.masked_fill_(forward.output == 0, 0)
        return encode(without_minus_zero(forward.gradients(forward.output, pulled)))

    return None if gradients(True) == gradients(False) else "its gradients differ in a trial"
