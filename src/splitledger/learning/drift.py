"""Decides whether a model has drifted, and so whether it keeps the offsets that `offsets.py` fits.

A lower loss does not show that. The offsets may fit only the studies at hand, and a loss may reward
what its user does not want: a Dice loss falls if a rare structure is never predicted. So the
studies are halved, and each half judges the offsets that the other half has fitted, by the task's
metric as well as by the loss.

The evidence is counted in studies, however many pixels each has. A structure that few studies show
is not fitted, and follows the mean of the other offsets. See journal/checked-offsets.md.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
from torch import Tensor
from torch.nn.functional import cross_entropy

from splitledger.errors import is_passing
from splitledger.learning.losses import Loss
from splitledger.learning.offsets import Scored, fit_offsets, shifted, slopes_by_study, total_loss
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.segmentation import Segmentation
from splitledger.learning.tasks.task import Task, if_measurable

FEWEST_STUDIES = 8
_FEWEST_SHOWING = 4  # studies that show a structure, for it to get an offset of its own
# Each of these is a share of the loss, or of the metric, without offsets.
_PLAIN_DRIFT = 0.1  # a fall of the loss that outweighs the metric, if labels are of whole studies
_ROUNDING = 1e-3  # a fall of the metric that counts as none
_LEAST_GAIN = 0.02  # of the metric in each half, if labels are of pixels
_MOST_HARM = 0.05  # to any one structure's metric, beside such a gain


class Metric(NamedTuple):
    task: Task
    findings: Sequence[str]

    def gains(self, batches: Sequence[Scored], offsets: Tensor) -> list[float]:
        """Returns the share by which offsets improve the mean metric, and then each finding's."""
        before, after = (self._of(batches, each) for each in (torch.zeros_like(offsets), offsets))
        if before.keys() - after.keys():
            return [-math.inf]
        pairs = [(before[name], after[name]) for name in before]
        sums = math.fsum(before.values()), math.fsum(after[name] for name in before)
        sign = 1 if self.task.higher_is_better else -1
        return [sign * (new - old) / max(abs(old), 1e-9) for old, new in (sums, *pairs)]

    def _of(self, batches: Sequence[Scored], offsets: Tensor) -> dict[str, float]:
        kept = [
            self.task.condense(self.task.predict(shifted(logits, offsets).double()), labels.clone())
            for logits, labels in batches
        ]
        predictions, labels = (torch.cat(each).numpy() for each in zip(*kept, strict=True))
        measures = if_measurable(self.task.measure, predictions, labels, self.findings)
        values = ((name, each.value) for name, each in measures.items())
        return {name: value for name, value in values if value is not None and math.isfinite(value)}


class _Verdict(NamedTuple):
    """What offsets have done to studies that did not fit them."""

    loss_before: float
    loss_after: float
    gains: list[float]  # of the mean metric, in each half
    worst_gain: float  # of any finding's metric, in either half


def checked_offsets(
    metric: Metric, loss: Loss, batches: Sequence[Scored], are_protected: bool = False
) -> Tensor:
    """Returns the offsets that take a drift out of these logits, or zeros if none is shown."""
    zeros = torch.zeros(batches[0].logits.shape[1])
    if sum(len(each.logits) for each in batches) < FEWEST_STUDIES:
        return zeros
    if metric.task.label_kind == "mask":
        return _for_pixels(metric, loss, batches, zeros)
    are_flipped = are_protected and metric.task.label_kind == "yes or no"
    units = _units(metric.task, loss, batches)
    if not (offsets := fit_offsets(loss, batches, are_flipped, units=units)).any():
        return zeros
    # A metric of protected labels would reward their noise.
    judge, moved = None if are_protected else metric, offsets != 0
    found = _verdict(judge, loss, batches, lambda each: each * moved, are_flipped, units)
    is_plain = 0 <= found.loss_after < (1 - _PLAIN_DRIFT) * found.loss_before
    is_harmless = found.loss_after < found.loss_before and min(found.gains) >= -_ROUNDING
    return offsets if is_plain or is_harmless else zeros


def _units(task: Task, loss: Loss, batches: Sequence[Scored]) -> Tensor | int:
    """Returns how much one label weighs. That is more than 1 in a summed or a weighted loss."""
    if task.label_kind != "yes or no":
        return 1
    others = [Scored(x, y.roll(1, 1) if isinstance(task, Classes) else 1 - y) for x, y in batches]
    changes = slopes_by_study(loss, others) - slopes_by_study(loss, batches)
    most = changes.nan_to_num(0, 0, 0).abs().amax(0).float()
    return most.where(most > 0, most.max()).clamp(min=1)


def _for_pixels(metric: Metric, own_loss: Loss, batches: Sequence[Scored], zeros: Tensor) -> Tensor:
    task, labels = metric.task, (label[None] for each in batches for label in each.labels)
    showing = torch.stack([task.labelled(label, len(zeros)) for label in labels]).sum(0)
    if not (is_shown := showing >= _FEWEST_SHOWING).any():
        return zeros

    def tied(offsets: Tensor) -> Tensor:
        return offsets.where(is_shown, offsets[..., is_shown].mean(-1, keepdim=True))

    best, most = zeros, _LEAST_GAIN
    for loss in (own_loss, _cross_entropy) if isinstance(task, Segmentation) else (own_loss,):
        try:
            if not (offsets := fit_offsets(loss, batches, tied=tied)).any():
                continue
            found = _verdict(metric, loss, batches, tied)
            as_kept = metric.gains(batches, offsets)
        except Exception as error:  # a user's code need not take maps that have been thinned
            if is_passing(error):
                raise
            continue
        gain = min(*found.gains, as_kept[0])
        if gain > most and min(found.worst_gain, *as_kept) >= -_MOST_HARM:
            best, most = offsets, gain
    return best


def _cross_entropy(logits: Tensor, masks: Tensor) -> Tensor:
    """Unlike a Dice loss, it gains nothing by erasing a structure that most studies lack."""
    return cross_entropy(logits, masks[:, 0].nan_to_num(-1).long(), ignore_index=-1)


def _verdict(
    metric: Metric | None,
    loss: Loss,
    batches: Sequence[Scored],
    tied: Callable[[Tensor], Tensor],
    are_flipped: bool = False,
    units: Tensor | int = 1,
) -> _Verdict:
    if len(batches) == 1:
        batches = [Scored(*(each[first::2] for each in batches[0])) for first in (0, 1)]
    halves = batches[::2], batches[1::2]
    before, after, gains = 0.0, 0.0, []
    for fitting, judging in halves, halves[::-1]:
        # All the studies have ruled out chance, which half of them might be too few to do.
        offsets = fit_offsets(
            loss, fitting, are_flipped, tied, allows_for_chance=False, units=units
        )
        before += total_loss(loss, judging, torch.zeros_like(offsets))
        after += total_loss(loss, judging, offsets)
        gains.append(metric.gains(judging, offsets) if metric else [0.0])
    return _Verdict(before, after, [each[0] for each in gains], min(map(min, gains)))
