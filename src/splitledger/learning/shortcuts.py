"""Keeps a network's strided 1×1 convolutions away from a kernel of oneDNN that corrupts the heap.

Such a layer is the usual shortcut of a residual block. To find its weights' gradient, oneDNN's
AVX2 kernel gathers the input in blocks of eight channels. If the input lies channels last and has
fewer channels, the kernel writes past its buffer. So that one backward pass is given plain tensors,
whoever asks for it and however its input came to lie that way.
"""

import functools
import warnings
from typing import Any

import torch
from torch import Tensor

_BLOCK_CHANNELS = 8


@functools.cache  # which also keeps the library, and so its kernel, alive
def guard_shortcuts() -> torch.library.Library:
    pytorchs = torch.library.get_kernel("aten::convolution_backward", "CPU")

    def backward(
        keys: Any, gradient: Tensor, inputs: Tensor, weight: Tensor, biases: Any, *layer: Any
    ) -> Any:
        tensors, stride = [gradient, inputs, weight], layer[0]
        is_shortcut = max(weight.shape[2:]) == 1 < max(stride)
        if is_shortcut and any(channels % _BLOCK_CHANNELS for channels in weight.shape[:2]):
            # With one channel, `contiguous` would leave the strides that choose the kernel.
            tensors = [each.clone(memory_format=torch.contiguous_format) for each in tensors]
        return pytorchs.call_boxed(keys, *tensors, biases, *layer)

    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    with warnings.catch_warnings(action="ignore"):  # that a kernel is being replaced
        library.impl(  # type: ignore[no-untyped-call]
            "convolution_backward", backward, "CPU", with_keyset=True
        )
    return library
