"""Fits the offsets that are added to a hospital's logits: one for each output of the head.

When the trunk moves on without a hospital, what that hospital's head gives is wrong by about one
constant for each output. The offsets take those constants out. They minimise

    the sum of the losses(logits + offsets)  +  the sum of (offset² / 2 + price × |offset|)

The square keeps an offset finite if all its labels are alike. An output's *price* is high if chance
could explain the losses' slope at zero, and low if it could not, as in an adaptive lasso. So a head
that has not drifted gets offsets of exactly zero for most outputs, even from few labels or from
noisy ones. The numbers are in journal/settling.md.

A user's loss may have no floor. `nll_loss` falls for ever as the outputs rise. Under label
protection any loss may do so as a rare finding's logit falls, if chance has flipped few labels to
yes. Such an offset is shrunk as far as the loss leaves it uncertain, which can be to zero. A loss
that refuses some outputs gets no offsets. `drift.py` decides whether a model keeps its offsets.

The search is Rprop, which uses only the signs of slopes. It therefore needs no scale, and suits a
user's loss that has corners. `torch.optim` is not used, for the reasons in `optimisers.py`.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn

from splitledger.errors import is_passing
from splitledger.learning.losses import Loss
from splitledger.learning.tensors import slope_of

STANDARD_ERRORS = 2.0  # a slope within so many of zero is put down to chance entirely
_FIRST_STRIDE, _LAST_STRIDE = 0.25, 2**-9
_LONGER, _SHORTER = 1.25, 0.5  # for a stride, while its slope keeps its sign and when that turns
_MOST_STRIDES = 60
_FAR = 20.0  # a loss with a floor is flat so far beyond its best logit, or rises

Tie = Callable[[Tensor], Tensor]
_Losses = Callable[[Tensor], tuple[float, Tensor]]
_UNTIED: Tie = nn.Identity()


class Scored(NamedTuple):
    """One batch."""

    logits: Tensor
    labels: Tensor


class Shifting(nn.Module):
    """A layer that adds the offsets to the logits."""

    offsets: Tensor

    def __init__(self, offsets: Tensor) -> None:
        super().__init__()
        self.register_buffer("offsets", offsets)

    def forward(self, logits: Tensor) -> Tensor:
        return shifted(logits, self.offsets)


def shifted(logits: Tensor, offsets: Tensor) -> Tensor:
    """Adds each output's offset, at every pixel if there are any. Each study may have its own."""
    return logits + offsets.view(*offsets.shape, *[1] * (logits.dim() - 2))


def fit_offsets(
    loss: Loss,
    batches: Sequence[Scored],
    are_flipped: bool = False,
    tied: Tie = _UNTIED,
    allows_for_chance: bool = True,
    units: Tensor | int = 1,
) -> Tensor:
    """Returns the best offsets that the search has met. It begins at zero, so none are worse.

    `are_flipped` says that the labels are yes or no, and that some were flipped to protect them.
    `tied` makes the offsets from the numbers that are searched for. `units` has, for each output,
    the slope that one surprising label gives.
    """
    zeros = torch.zeros(batches[0].logits.shape[1])
    try:
        for far in -_FAR, _FAR:  # any offset could take a later study's output out of its range
            _losses(loss, batches[:1], zeros + far)
        losses = functools.partial(_losses, loss, batches, tied=tied)
        return tied(_search(losses, zeros, are_flipped, STANDARD_ERRORS * allows_for_chance, units))
    except Exception as error:
        if is_passing(error):
            raise
        _losses(loss, batches, zeros)  # which raises again, unless an offset was the cause
        return zeros


def slopes_by_study(loss: Loss, batches: Sequence[Scored]) -> Tensor:
    return _losses(loss, batches, torch.zeros(batches[0].logits.shape[1]))[1]


def total_loss(loss: Loss, batches: Sequence[Scored], offsets: Tensor) -> float:
    return _losses(loss, batches, offsets)[0]


def _search(
    losses: _Losses, zeros: Tensor, are_flipped: bool, standard_errors: float, units: Tensor | int
) -> Tensor:
    best = offsets = zeros
    least, by_study = losses(offsets)
    if len(by_study) < 2:  # so nothing says what chance can do
        return best
    at_zero, variance = by_study.sum(0), _variance(by_study)
    if not are_flipped:
        # One more surprising label is counted. Otherwise a rare finding that none of these studies
        # has would seem to owe nothing to chance.
        variance += units**2
    # These outweigh a slope at zero just if it is within the standard errors.
    prices = standard_errors**2 * variance / at_zero.abs().clamp(min=1e-30)
    signs = _uphill(at_zero, units * offsets, prices)
    strides = torch.full_like(offsets, _FIRST_STRIDE)
    for _ in range(_MOST_STRIDES):
        if not ((signs != 0) & (strides >= _LAST_STRIDE)).any():
            break
        offsets = offsets - signs * strides
        total, by_study = losses(offsets)
        total += float((units * offsets.square() / 2 + prices * offsets.abs()).sum())
        if total < least:  # which is false of NaN
            least, best = total, offsets
        before, signs = signs, _uphill(by_study.sum(0), units * offsets, prices)
        strides = strides * torch.where(before * signs < 0, _SHORTER, _LONGER).where(before != 0, 1)
    return _tamed(losses, best, at_zero, variance) if best.any() else best


def _tamed(losses: _Losses, offsets: Tensor, at_zero: Tensor, variance: Tensor) -> Tensor:
    """Shrinks each offset beyond which the loss still falls, by the offset's standard error."""
    onwards = offsets.sign()
    there, far_beyond = (losses(each)[1].sum(0) for each in (offsets, offsets + _FAR * onwards))
    # That error is the slope's own, divided by the loss's curvature between zero and the offset.
    taken_out = (at_zero - there).square()
    trust = taken_out / (taken_out + variance * offsets.square())
    return (offsets * trust.float()).where(far_beyond * onwards < -1, offsets)


def _losses(
    loss: Loss, batches: Sequence[Scored], offsets: Tensor, tied: Tie = _UNTIED
) -> tuple[float, Tensor]:
    """Returns the sum of the losses, and each study's slopes with respect to the offsets."""
    totals, slopes = [], []
    for logits, labels in batches:
        own = offsets.repeat(len(logits), 1).requires_grad_()
        mean = loss(shifted(logits, tied(own)), labels.clone())  # a loss may write to its labels
        known = int((~labels.isnan()).sum())  # a batch's loss is a mean over its known labels
        slope = slope_of(mean, own)
        totals.append(known * mean.item() if known else 0.0)
        slopes.append(known * slope.double() if known else torch.zeros(own.shape).double())
    return math.fsum(totals) if all(map(math.isfinite, totals)) else math.nan, torch.cat(slopes)


def _variance(by_study: Tensor) -> Tensor:
    """Returns the variance of the sum of the studies' slopes, for each output."""
    whole, studies = by_study.sum(0), len(by_study)
    return (by_study - whole / studies).square().sum(0) * studies / (studies - 1)


def _uphill(of_losses: Tensor, offsets: Tensor, prices: Tensor) -> Tensor:
    """Returns the sign of the whole slope for each offset, given the slope of the losses."""
    slopes = of_losses + offsets + prices * offsets.sign()
    signs = slopes.sign() * ((offsets != 0) | (slopes.abs() > prices))
    return signs.float().where(slopes.isfinite(), offsets.sign())  # after an overflow, turn back
