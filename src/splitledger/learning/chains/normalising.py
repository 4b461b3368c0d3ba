"""Gives BatchNorm and GroupNorm to the compiled kernel, for maps that lie channels last."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitledger.learning.chains.layers import Array, dense, kernel

Found = tuple[Tensor | None, Tensor | None, Tensor | None]  # for the inputs, weight and bias


def is_covered(maps: Tensor, *vectors: Tensor | None) -> bool:
    """The `vectors` are the layer's weights and statistics."""
    return (
        maps.dtype in (torch.float32, torch.bfloat16)
        and maps.numel() > 0
        and all(each is None or each.dtype is torch.float32 for each in vectors)
        and _pixels(maps).flags.c_contiguous
    )


def forward(
    inputs: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,
    groups: int | None,
    eps: float,
    rectifies: bool = False,
) -> tuple[Tensor, Array]:
    """Returns the output, and the means, scales and variances. BatchNorm has no `groups`."""
    shape = (inputs.shape[0], groups) if groups else (1, inputs.shape[1])
    made, statistics = torch.empty_like(inputs), np.empty((3, *shape), np.float32)
    arrays = _pixels(inputs), None, _pixels(made), dense(weight), dense(bias), statistics
    kernel().normalise(*arrays, None, None, eps, rectifies, False, torch.get_num_threads())
    return made, statistics


def backward(
    gradient: Tensor,
    inputs: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,  # which is needed only if it `rectifies`
    statistics: Array,
    wanted: Sequence[bool],
    rectifies: bool = False,
    is_fixed: bool = False,
) -> Found:
    """A norm `is_fixed` if it uses its running statistics."""
    pulled = _pixels(gradient) if gradient.dtype is inputs.dtype else None
    if pulled is None or not pulled.flags.c_contiguous:
        pulled = _pixels(torch.empty_like(inputs).copy_(gradient))
    made = torch.empty_like(inputs) if wanted[0] else None
    of_weight, of_bias = (
        inputs.new_empty(inputs.shape[1], dtype=torch.float32) if each else None
        for each in wanted[1:]
    )
    maps = _pixels(inputs), pulled, None if made is None else _pixels(made)
    vectors = dense(weight), dense(bias), statistics, dense(of_weight), dense(of_bias)
    kernel().normalise(*maps, *vectors, 0, rectifies, is_fixed, torch.get_num_threads())
    return made, of_weight, of_bias


def statistics_of(mean: Tensor, spread: Tensor, matrices: int, eps: float | None = None) -> Array:
    """Returns them as `forward` does. The `spread` is the scale, or with an `eps` the variance."""
    scale = spread.numpy(force=True)
    if eps is not None:
        with np.errstate(all="ignore"):
            scale = 1 / np.sqrt(scale + np.float32(eps))
    return np.array([mean.numpy(force=True), scale, scale], np.float32).reshape(3, matrices, -1)


def blend(
    mean: Tensor | None, variance: Tensor | None, statistics: Array, momentum: float, of: Tensor
) -> None:
    """Moves a BatchNorm's running statistics towards those `of` some maps."""
    rows = of.numel() // of.shape[1]
    shares = momentum, momentum * rows / max(1, rows - 1)
    with np.errstate(all="ignore"):  # the pass looks for values that are not finite
        for running, own, share in zip((mean, variance), statistics[::2, 0], shares, strict=True):
            if running is not None:
                values = running.numpy(force=True)
                values *= np.float32(1 - momentum)
                values += own * np.float32(share)


def _pixels(maps: Tensor) -> NDArray[Any]:
    if maps.dtype is torch.bfloat16:
        maps = maps.detach().view(torch.int16)
    return maps.numpy(force=True).transpose(0, *range(2, maps.dim()), 1)
