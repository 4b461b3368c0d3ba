"""The arithmetic of Muon's step for one matrix, which depends on no other matrix.

Muon *orthogonalises* a matrix's momentum: it takes every singular value to about 1, and keeps the
singular vectors. *Damping* then shortens the step along the directions in which the newest gradient
is strong.

Nearly all of a round's time goes into the matrix products here. Both iterations therefore run on
the Gram matrix of the smaller side. Most of their products are symmetric, so little more than half
of each is computed. journal/muon.md has the roofline. To change the order of any operation changes
the bits that a stored run replays to.

The products are chains, and the rest is NumPy. PyTorch lets go of Python's lock even to slice a
tensor, and a round's owners would spend most of their time handing that lock to each other.
"""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitledger.learning.chains.layers import kernel

_NEWTON_SCHULZ = (3.4445, -4.7750, 2.0315)  # Keller Jordan's quintic
_NEWTON_SCHULZ_STEPS = 5
_DAMPING_STEPS = 7  # so a direction is strong if it has a 128th of the gradient's squared norm
_STRIP_ROWS = 96  # narrower strips leave out more of a symmetric product, but multiply more slowly

Matrix = NDArray[np.float32]


def step(direction: Tensor, gradient: Tensor, damping: float) -> Tensor:
    """Returns `direction` orthogonalised, less the share `damping` along the strong directions."""
    step_of = _tall_step if len(direction) >= direction.shape[1] else _wide_step
    given = np.ascontiguousarray(direction.numpy()), np.ascontiguousarray(gradient.numpy())
    with np.errstate(all="ignore"):  # the caller looks for values that are not finite
        return torch.from_numpy(step_of(*given, damping)) if direction.numel() else direction


def _tall_step(direction: Matrix, gradient: Matrix, damping: float) -> Matrix:
    """Both parts multiply from the right, so they are joined while they are small."""
    factor = _orthogonaliser(direction.T)
    if damping and (gram := _unit_gram(gradient.T)):
        weak = _plus_identity(-gram[0])
        for _ in range(_DAMPING_STEPS):
            weak = _symmetric_product(weak, weak)
        weak *= damping
        factor = _product(_plus_identity(weak, 1 - damping), factor)
    return _product(direction, factor.T)


def _wide_step(direction: Matrix, gradient: Matrix, damping: float) -> Matrix:
    """Projects through the inverse of the Gram matrix, which Newton's iteration approaches.

    The iteration reaches the strongest directions first, and stops before the weak ones.
    """
    whole = _product(_orthogonaliser(direction), direction)
    if damping and (gram := _unit_gram(gradient)):
        weak = _plus_identity(-gram[0])
        inverse = _plus_identity(weak.copy())
        for _ in range(_DAMPING_STEPS - 1):
            weak = _symmetric_product(weak, weak)
            inverse += _symmetric_product(inverse, weak)
        strong = _product(_product(whole, gradient.T), inverse)
        strong *= damping / gram[1]
        whole -= _product(strong, gradient)
    return whole


def _orthogonaliser(wide: Matrix) -> Matrix:
    """Returns the matrix that orthogonalises `wide` when it multiplies from the left."""
    if not (found := _unit_gram(wide)):
        return np.zeros((len(wide), len(wide)), np.float32)
    gram, squared_norm = found
    product = factor = _newton_schulz_factor(gram)
    for _ in range(_NEWTON_SCHULZ_STEPS - 1):
        gram = _symmetric_product(_symmetric_product(factor, gram), factor)
        factor = _newton_schulz_factor(gram)
        # This is symmetric too, but to mirror it would magnify the rounding a hundredfold.
        product = _product(factor, product)
    product /= math.sqrt(squared_norm)
    return product


def _newton_schulz_factor(gram: Matrix) -> Matrix:
    linear, cubic, quintic = _NEWTON_SCHULZ
    factor = _symmetric_product(gram, gram)
    factor *= quintic
    factor += cubic * gram
    return _plus_identity(factor, linear)


def _unit_gram(wide: Matrix) -> tuple[Matrix, float] | None:
    """Returns the Gram matrix of the rows divided by its trace, and that trace, if it is usable."""
    gram = _symmetric_product(wide, wide.T)
    squared_norm = math.fsum(gram.diagonal().tolist())  # NumPy's sum may depend on the processor
    if not 1e-30 < squared_norm < 1e38:
        return None
    gram /= squared_norm
    return gram, squared_norm


def _plus_identity(square: Matrix, times: float = 1) -> Matrix:
    """Adds a multiple of the identity to a contiguous matrix, in place."""
    square.reshape(-1)[:: len(square) + 1] += times
    return square


def _symmetric_product(left: Matrix, right: Matrix) -> Matrix:
    """Returns `left @ right`, which must be symmetric. Only its lower strips are computed."""
    rows = len(left)
    if rows < 2 * _STRIP_ROWS:
        return _product(left, right)
    product = np.empty((rows, rows), np.float32)
    for first in range(0, rows, _STRIP_ROWS):
        end = first + _STRIP_ROWS
        strip = _product(left[first:], right[:, first:end], product[first:, first:end])
        product[first:end, end:] = strip[_STRIP_ROWS:].T
    return product


def _product(left: Matrix, right: Matrix, room: Matrix | None = None) -> Matrix:
    """Returns `left @ right`. It takes one thread, as the owners share the cores."""
    made = np.empty((len(left), right.shape[1]), np.float32) if room is None else room
    if left.strides[1] == left.itemsize or left.shape[1] == 1:
        kernel().convolve(left, made, right, None, ((), (), ()), True, 1)
    else:
        kernel().correlate(left.T, right, made, None, ((), (), ()), True, 1)
    return made
