"""Lets a user's loss take the answers that `protection.py` has stretched, without seeing them.

A stretched answer lies beyond 0 or 1, where a focal loss means nothing and torch's cross-entropy
raises an error. But it is a weighted sum of plain answers, with some weights below zero. So the
loss is called with those plain answers, and its results are added up with the same weights.
"""

import torch
from torch import Tensor

from splitledger.learning.losses import Loss


def for_findings(loss: Loss) -> Loss:
    """Each finding has a stretch of its own, and each stretch costs one more call of `loss`."""

    def of_stretched(logits: Tensor, answers: Tensor) -> Tensor:
        said = answers.clamp(0, 1)
        beyond = (answers - said).abs().nan_to_num().amax(0)
        others = [  # first, as a loss may write to its arguments
            (by, loss(logits.clone(), torch.where(beyond == by, 1 - said, said)))
            for by in sorted({*beyond.tolist()} - {0})
        ]
        return _away_from(others, loss(logits, said))

    return of_stretched


def for_classes(loss: Loss) -> Loss:
    """A stretch costs one call of `loss` for each class."""

    def of_stretched(logits: Tensor, answers: Tensor) -> Tensor:
        said, by = answers.clamp(0, 1), -float(answers.nan_to_num().min())
        shifts = range(1, answers.shape[1]) if by > 0 else ()
        others = [(by, loss(logits.clone(), said.roll(shift, 1))) for shift in shifts]
        return _away_from(others, loss(logits, said))

    return of_stretched


def _away_from(others: list[tuple[float, Tensor]], own: Tensor) -> Tensor:
    return sum((by * (own - other) for by, other in others), own)
