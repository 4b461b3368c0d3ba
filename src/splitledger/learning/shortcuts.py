"""Keeps a network's convolutions away from two kernels of oneDNN that corrupt the heap.

A strided 1×1 convolution is the usual shortcut of a residual block. To find its weights' gradient,
oneDNN's AVX2 kernel gathers the input in blocks of eight channels. If the input lies channels last
and has fewer channels, the kernel writes past its buffer. So that one backward pass is given plain
tensors, whoever asks for it and however its input came to lie that way.

In bfloat16, the weights' gradient is wrong for a map that is smaller than its filter along some
axis, as a thin volume soon is. So that backward pass is computed in float32.
"""

import itertools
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


def fails_in_bfloat16(
    gradient: Tensor, inputs: Tensor, weight: Tensor, dilation: Sequence[int], is_transposed: bool
) -> bool:
    """Returns whether a convolution's backward pass must be computed in float32 instead."""
    sides = map(min, inputs.shape[2:], gradient.shape[2:]) if is_transposed else inputs.shape[2:]
    axes = zip(sides, weight.shape[2:], itertools.cycle(dilation))
    is_small = any(side <= (taps - 1) * apart for side, taps, apart in axes)
    return is_small and inputs.dtype is torch.bfloat16
