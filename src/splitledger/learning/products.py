"""Keeps PyTorch's matrix products off SSE2, which is all that MKL uses once it is pinned.

MKL has no wider mode that AMD and Intel processors share. oneDNN has: it is held to AVX2, and is
three times as quick. So in a pinned process it makes every large product of two float32 matrices,
whoever asks: a linear layer, its backward pass, or Muon.

While a thread uses the chains, those make all its products of float32 matrices instead.
"""

import functools
import os
import warnings

import torch
from torch import Tensor

from splitledger.learning.chains.layers import product
from splitledger.learning.chains.routing import are_for_chains

_FEWEST_MULTIPLICATIONS = 1 << 19  # MKL has finished less before oneDNN has begun
_FEWEST_IN_A_STACK = 1 << 11  # multiplications in each product, below which PyTorch is quicker


@functools.cache  # which also keeps the library, and so its kernels, alive
def reroute_products() -> torch.library.Library:
    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    if "MKL_CBWR" in os.environ:
        with warnings.catch_warnings(action="ignore"):  # that a kernel is being replaced
            library.impl("mm", _mm, "CPU")  # type: ignore[no-untyped-call]
            library.impl("addmm", _addmm, "CPU")  # type: ignore[no-untyped-call]
            library.impl("bmm", _bmm, "CPU")  # type: ignore[no-untyped-call]
    return library


def _bmm(left: Tensor, right: Tensor) -> Tensor:
    if (
        _suits_chains(left, right, dimensions=3)
        and left.shape[1] * right[0].numel() >= _FEWEST_IN_A_STACK
    ):
        return product(left, right)
    return torch.bmm(left, right, out=left.new_empty(0))


def _mm(left: Tensor, right: Tensor) -> Tensor:
    if _suits_chains(left, right):
        return product(left, right)
    if _suits_onednn(left, right):
        return _by_onednn(left, right)
    return torch.mm(left, right, out=left.new_empty(0))  # with `out`, it is still MKL's


def _addmm(
    bias: Tensor, left: Tensor, right: Tensor, *, beta: float = 1, alpha: float = 1
) -> Tensor:
    if _suits_chains(left, right) and (beta, alpha, bias.dtype) == (1, 1, torch.float32):
        is_a_row = bias.shape == right.shape[1:]
        return product(left, right, bias) if is_a_row else product(left, right).add_(bias)
    if _suits_onednn(left, right) and (beta, alpha, bias.dtype) == (1, 1, torch.float32):
        return _by_onednn(left, right).add_(bias)
    return torch.addmm(bias, left, right, beta=beta, alpha=alpha, out=left.new_empty(0))


def _suits_chains(left: Tensor, right: Tensor, dimensions: int = 2) -> bool:
    return (
        are_for_chains(left, right)
        and left.dim() == right.dim() == dimensions
        and (*left.shape[:-2], left.shape[-1]) == right.shape[:-1]
        and left.numel() * right.numel() > 0
    )


def _suits_onednn(left: Tensor, right: Tensor) -> bool:
    return (
        left.dtype == right.dtype == torch.float32
        and left.dim() == right.dim() == 2
        and left.shape[1] == len(right)
        and left.numel() * right.shape[1] >= _FEWEST_MULTIPLICATIONS
    )


def _by_onednn(left: Tensor, right: Tensor) -> Tensor:
    weight = right.T if right.T.is_contiguous() else right.contiguous().T
    made: Tensor = torch.ops.mkldnn._linear_pointwise.default(left, weight, None, "none", [], "")
    return made
