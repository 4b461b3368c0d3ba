"""Muon's step in the first arithmetic, which the runs of release 0.2.0 need to keep their bits.

`muon.py` computes the same function many times faster. Nothing here may change.
"""

import math

import torch
from torch import Tensor

_NEWTON_SCHULZ = (3.4445, -4.7750, 2.0315)
_NEWTON_SCHULZ_STEPS = 5
_DAMPING_STEPS = 7


def step(direction: Tensor, gradient: Tensor, damping: float) -> Tensor:
    """Returns `direction` orthogonalised, less the share `damping` along the strong directions."""
    whole = _orthogonalise(direction)
    if damping:
        whole.sub_(_along_strong_directions(whole, gradient), alpha=damping)
    return whole


def _orthogonalise(matrix: Tensor) -> Tensor:
    """Takes every singular value to about 1, and keeps the singular vectors.

    Each Newton–Schulz step multiplies a wide matrix from the left by a polynomial of its Gram
    matrix. So the steps are run on the small Gram matrix alone, and their product applied once.
    """
    if len(matrix) > matrix.shape[1]:
        return _orthogonalise(matrix.T).T
    gram = matrix @ matrix.T
    squared_norm = float(gram.trace())
    if not 1e-30 < squared_norm < math.inf:
        return torch.zeros_like(matrix)
    gram /= squared_norm
    product = torch.eye(len(gram)) / math.sqrt(squared_norm)
    linear, cubic, quintic = _NEWTON_SCHULZ
    for steps_left in reversed(range(_NEWTON_SCHULZ_STEPS)):
        factor = (gram @ gram).mul_(quintic).add_(gram, alpha=cubic)
        factor.diagonal().add_(linear)
        product = factor @ product
        if steps_left:
            gram = factor @ gram @ factor
    return product @ matrix


def _along_strong_directions(step: Tensor, gradient: Tensor) -> Tensor:
    """Projects the rows of `step` onto the strong directions among those of `gradient`.

    That takes the inverse of the Gram matrix. Newton's iteration finds it for the strongest
    directions first, and is stopped before it comes to the weak ones.
    """
    gram = gradient @ gradient.T
    squared_norm = float(gram.trace())
    if not 1e-30 < squared_norm < math.inf:
        return torch.zeros_like(step)
    gram /= squared_norm
    inverse = torch.eye(len(gram))
    for _ in range(_DAMPING_STEPS):
        inverse = 2 * inverse - inverse @ gram @ inverse
    return step @ gradient.T @ inverse @ (gradient / squared_norm)
