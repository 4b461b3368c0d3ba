"""Attention, made of the chains' matrix products and PyTorch's softmax.

PyTorch's own kernel multiplies with MKL, which portable bits hold to SSE2. Like that kernel, this
one keeps no scores for the backward pass, and holds only a few heads' scores at a time.
"""

from collections.abc import Iterator

import torch
from torch import Tensor

from splitledger.learning.chains.layers import product

_MOST_SCORES_A_HEAD = 1 << 20  # PyTorch needs less memory for longer sequences
_SCORES_A_THREAD = 1 << 17  # which stay in a core's cache


def is_covered(query: Tensor, key: Tensor, value: Tensor) -> bool:
    return (
        query.dim() == key.dim() == 4
        and key.shape == value.shape == (*query.shape[:2], key.shape[2], query.shape[3])
        and query.numel() > 0
        and 0 < query.shape[2] * key.shape[2] <= _MOST_SCORES_A_HEAD
    )


def forward(query: Tensor, key: Tensor, value: Tensor, scale: float) -> tuple[Tensor, Tensor]:
    """Returns the output, and the logarithm of each softmax's denominator."""
    outputs, logarithms = [], []
    for queries, keys, values in _few_heads(query * scale, key, value):
        scores = product(queries, keys.mT)
        shares = scores.softmax(-1)
        outputs.append(product(shares, values))
        # Only PyTorch's own backward pass reads these.
        logarithms.append(scores.amax(-1) - shares.amax(-1).log())
    return _joined(outputs, like=query), torch.cat(logarithms).view(query.shape[:3])


def backward(
    gradient: Tensor, query: Tensor, key: Tensor, value: Tensor, output: Tensor, scale: float
) -> tuple[Tensor, Tensor, Tensor]:
    """Returns the gradients of the query, the key and the value."""
    of_query, of_key, of_value = [], [], []
    means = (gradient * output).sum(-1, keepdim=True)  # of the shares' gradient, by those shares
    for queries, keys, values, pulled, mean in _few_heads(
        query * scale, key, value, gradient, means
    ):
        shares = product(queries, keys.mT).softmax(-1)
        of_scores = product(pulled, values.mT).sub_(mean).mul_(shares)
        of_query.append(product(of_scores, keys).mul_(scale))
        of_key.append(product(of_scores.mT, queries))
        of_value.append(product(shares.mT, pulled))
    return _joined(of_query, like=query), _joined(of_key, like=key), _joined(of_value, like=value)


def _few_heads(query: Tensor, key: Tensor, *others: Tensor) -> Iterator[tuple[Tensor, ...]]:
    scores = query.shape[2] * key.shape[2]
    heads = torch.get_num_threads() * max(1, _SCORES_A_THREAD // scores)
    return zip(
        *(torch.split(each.flatten(0, 1), heads) for each in (query, key, *others)), strict=True
    )


def _joined(heads: list[Tensor], like: Tensor) -> Tensor:
    return torch.empty_like(like).copy_(torch.cat(heads).view(like.shape))
