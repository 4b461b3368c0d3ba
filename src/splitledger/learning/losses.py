"""What a loss is, and the default one. This module imports torch only when that is used."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from torch import Tensor

Loss = Callable[["Tensor", "Tensor"], "Tensor"]  # of logits and labels


def loss_of_known_labels(logits: Tensor, labels: Tensor) -> Tensor:
    """Returns the mean binary cross-entropy of the labels that are not missing (NaN)."""
    from torch.nn.functional import binary_cross_entropy_with_logits

    known = ~labels.isnan()
    if known.all() and logits.shape == labels.shape and labels.numel():  # which spares two searches
        logits, labels = logits.contiguous().view(-1), labels.contiguous().view(-1)
        return binary_cross_entropy_with_logits(logits, labels)
    if not known.any():
        return logits.sum() * 0
    return binary_cross_entropy_with_logits(logits[known], labels[known])
