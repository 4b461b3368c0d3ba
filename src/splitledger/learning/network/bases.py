"""Fits the directions from which a narrow cut's projections start, without any hospital's scans.

Made-up pictures go through the network as the job's public seed builds it. The codes then hold the
principal components of the patches that come out, and the widening is the best linear guess of a
patch from its code. So a pretrained trunk starts with nearly what it was trained on, and a frozen
bottom sends the most that a linear code can hold. Where a trunk's gradients are given too, the
components are those of the error that it would pass on.

Every node fits them for itself, and a log replays only from the same first weights. So the products
are chains, and nothing is sorted or pivoted: an eigensolver could turn a last bit into another sign
or order. To change a number here changes what a log replays to. See journal/narrow-cut.md.
"""

import math

import torch
from torch import Tensor
from torch.nn import functional

from splitledger.learning import draws
from splitledger.learning.chains.layers import product
from splitledger.learning.network.projections import Basis, Patches, Shape

_ITERATIONS = 6
_BLOCK_ROWS = 32
_RIDGE = 1e-5  # of the whole variance. Directions that no picture shows then stay as drawn.
_LEAST_PULL = 0.05  # of the mean, for a direction on which no gradient has pulled
_FINER = 0.6  # the contrast of each octave, beside that of the one before
_COLOUR = 0.3  # beside the contrast that all channels share
_GREY_BATCHES = 3  # for each one in colour, as most scans are grey


def made_up_pictures(count: int, shape: Shape, number: int) -> Tensor:
    """Clouds with detail at every scale, as scans have, between black at -2 and white at 2."""
    channels, *size = shape
    mode = "bilinear" if len(size) == 2 else "trilinear"
    pictures, contrast = torch.zeros(count, *shape), 1.0
    colour = _COLOUR if number % (_GREY_BATCHES + 1) == _GREY_BATCHES else 0
    for octave in range(1, (max(size) - 1).bit_length() + 1):
        cells = (count, 1 + channels, *(min(2**octave, length) for length in size))
        noise = torch.from_numpy(draws.bell(cells, "made-up pictures", number, octave))
        coarse = (noise[:, :1] + noise[:, 1:] * colour) * contrast
        pictures += functional.interpolate(coarse, size, mode=mode)
        contrast *= _FINER
    return pictures.clamp_(-2, 2)


def fitted(patches: Patches, samples: Tensor, pulls: Tensor | None = None) -> Basis:
    """The `samples`, and any gradients that pull on them, are scans × patches × values."""
    by_mean = samples.reshape(-1, patches.channels) if patches.are_maps else samples.flatten(1)
    mean = product(torch.ones(1, len(by_mean)), by_mean) / len(by_mean)
    spread, variance = _moments((by_mean - mean).view(-1, patches.width), _RIDGE)
    weighed = spread
    if pulls is not None:
        weighed = product(spread, _moments(pulls.flatten(0, 1), _LEAST_PULL / patches.width)[0])
    rows = _drawn(patches.kept, patches.width)
    for _ in range(_ITERATIONS):
        rows = _orthonormal(product(rows, weighed))
    # The widening is (R S Rᵀ)⁻¹ R S. What it adds to R is worked out apart, to spare rounding.
    white = _orthonormal(rows, spread)
    guess = product(product(rows, white.T), product(white, spread))
    widening = rows + guess - product(product(guess, rows.T), rows)
    # Each value then has a like share of the variance, and so uses all the levels of int8.
    turn = _orthonormal(_drawn(patches.kept, patches.kept))
    rows, widening = product(turn, rows), product(turn, widening)
    means = mean.repeat(1, math.prod(patches.sides)) if patches.are_maps else mean
    mean_code = product(means.view(-1, patches.width), rows.T)
    return Basis(rows, widening, mean, mean_code, math.sqrt(variance / patches.kept))


def _moments(samples: Tensor, ridge: float) -> tuple[Tensor, float]:
    """Returns the second moments as shares of their trace, and that trace."""
    moments = product(samples.T, samples) / len(samples)
    trace = math.fsum(moments.diagonal().tolist())
    if not 1e-30 < trace < 1e30:  # then no direction is known to be better than another
        return torch.eye(len(moments)), 1.0
    moments /= trace
    moments.diagonal().add_(ridge)
    return moments, trace


def _drawn(rows: int, columns: int) -> Tensor:
    return torch.from_numpy(draws.bell((rows, columns), "first directions"))


def _orthonormal(rows: Tensor, metric: Tensor | None = None) -> Tensor:
    """Gram and Schmidt's method, by blocks. It is done twice, as float32 rounds too much."""
    made, duals = torch.empty(rows.shape), torch.empty(rows.shape)
    step = _BLOCK_ROWS if len(rows) > _BLOCK_ROWS else 1
    for done in range(0, len(rows), step):
        block = rows[done : done + step]
        for _ in range(2):
            if done:
                block = block - product(product(duals[:done], block.T).T, made[:done])
            block = _orthonormal(block, metric) if len(block) > 1 else _of_length_1(block, metric)
        made[done : done + step] = block
        duals[done : done + step] = block if metric is None else product(block, metric)
    return made


def _of_length_1(row: Tensor, metric: Tensor | None) -> Tensor:
    dual = row if metric is None else product(row, metric)
    return row / math.sqrt(float(product(row, dual.T)))
