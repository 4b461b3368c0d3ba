"""The arithmetic of Muon's step for one matrix, which depends on no other matrix.

Muon *orthogonalises* a matrix's momentum: it takes every singular value to about 1, and keeps the
singular vectors. *Damping* then shortens the step along the directions in which the newest gradient
is strong.

Nearly all of a round's time goes into the matrix products here. Both iterations therefore run on
the Gram matrix of the smaller side. Most of their products are symmetric, so little more than half
of each is computed. journal/muon.md has the roofline. To change the order of any operation changes
the bits that a stored run replays to.
"""

import math

import torch
from torch import Tensor

_NEWTON_SCHULZ = (3.4445, -4.7750, 2.0315)  # Keller Jordan's quintic
_NEWTON_SCHULZ_STEPS = 5
_DAMPING_STEPS = 7  # so a direction is strong if it has a 128th of the gradient's squared norm
_STRIP_ROWS = 96  # narrower strips leave out more of a symmetric product, but multiply more slowly


def step(direction: Tensor, gradient: Tensor, damping: float) -> Tensor:
    """Returns `direction` orthogonalised, less the share `damping` along the strong directions."""
    if len(direction) >= direction.shape[1]:
        return _tall_step(direction, gradient, damping)
    return _wide_step(direction, gradient, damping)


def _tall_step(direction: Tensor, gradient: Tensor, damping: float) -> Tensor:
    """Both parts multiply from the right, so they are joined while they are small."""
    factor = _orthogonaliser(direction.T.contiguous())
    if damping and (gram := _unit_gram(gradient.T.contiguous())):
        weak = _from_identity(gram[0])
        for _ in range(_DAMPING_STEPS):
            weak = _symmetric_product(weak, weak)
        factor.lerp_(weak @ factor, damping)
    return direction @ factor.T


def _wide_step(direction: Tensor, gradient: Tensor, damping: float) -> Tensor:
    """Projects through the inverse of the Gram matrix, which Newton's iteration approaches.

    The iteration reaches the strongest directions first, and stops before the weak ones.
    """
    whole = _orthogonaliser(direction) @ direction
    if damping and (gram := _unit_gram(gradient)):
        weak = _from_identity(gram[0])
        inverse = weak + torch.eye(len(weak))
        for _ in range(_DAMPING_STEPS - 1):
            weak = _symmetric_product(weak, weak)
            inverse += _symmetric_product(inverse, weak)
        whole.sub_((whole @ gradient.T @ inverse.T).div_(gram[1]) @ gradient, alpha=damping)
    return whole


def _orthogonaliser(wide: Tensor) -> Tensor:
    """Returns the matrix that orthogonalises `wide` when it multiplies from the left."""
    if not (found := _unit_gram(wide)):
        return torch.zeros(len(wide), len(wide))
    gram, squared_norm = found
    product = factor = _newton_schulz_factor(gram)
    for _ in range(_NEWTON_SCHULZ_STEPS - 1):
        gram = _symmetric_product(_symmetric_product(factor, gram), factor)
        factor = _newton_schulz_factor(gram)
        # This is symmetric too, but to mirror it would magnify the rounding a hundredfold.
        product = factor @ product
    return product.div_(math.sqrt(squared_norm))


def _newton_schulz_factor(gram: Tensor) -> Tensor:
    linear, cubic, quintic = _NEWTON_SCHULZ
    factor = _symmetric_product(gram, gram).mul_(quintic).add_(gram, alpha=cubic)
    factor.diagonal().add_(linear)
    return factor


def _unit_gram(wide: Tensor) -> tuple[Tensor, float] | None:
    """Returns the Gram matrix of the rows divided by its trace, and that trace, if it is usable."""
    gram = _symmetric_product(wide, wide)
    squared_norm = float(gram.trace())
    return (gram.div_(squared_norm), squared_norm) if 1e-30 < squared_norm < math.inf else None


def _from_identity(square: Tensor) -> Tensor:
    """Subtracts a matrix from the identity, in place."""
    square.neg_().diagonal().add_(1)
    return square


def _symmetric_product(left: Tensor, right: Tensor) -> Tensor:
    """Returns `left @ right.T`, which must be symmetric. Only its upper strips are computed."""
    rows = len(left)
    if rows < 2 * _STRIP_ROWS:
        return left @ right.T
    product = left.new_empty(rows, rows)
    for first in range(0, rows, _STRIP_ROWS):
        end = first + _STRIP_ROWS
        strip = left[first:] @ right[first:end].T
        product[first:, first:end] = strip
        product[first:end, end:] = strip[_STRIP_ROWS:].T
    return product
