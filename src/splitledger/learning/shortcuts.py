"""Keeps a network's strided 1×1 convolutions away from a kernel of oneDNN that corrupts the heap.

Such a layer is the usual shortcut of a residual block. To find its weights' gradient, oneDNN's
AVX2 kernel gathers the input in blocks of eight channels. If the input lies channels last and has
fewer channels, the kernel writes past its buffer. So that one backward pass is given plain tensors,
whoever asks for it and however its input came to lie that way.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

_BLOCK_CHANNELS = 8


def safe_for_onednn(
    gradient: Tensor, inputs: Tensor, weight: Tensor, stride: Sequence[int]
) -> list[Tensor]:
    """Returns the three tensors of a convolution's backward pass, as plain copies if need be."""
    tensors = [gradient, inputs, weight]
    is_shortcut = max(weight.shape[2:]) == 1 < max(stride)
    if is_shortcut and any(channels % _BLOCK_CHANNELS for channels in weight.shape[:2]):
        # With one channel, `contiguous` would leave the strides that choose the kernel.
        return [each.clone(memory_format=torch.contiguous_format) for each in tensors]
    return tensors
