"""What a head gives: logits, probabilities or their logarithms.

Only a user's own loss, and a task's own `predict`, are written for the head's outputs as they are.
Everything else works with logits: predictions, offsets, calibration and label protection. So a head
that ends with a sigmoid or a softmax has that layer undone by `Outputs.as_logits`.

`told_from` tells the kinds apart by the head's values, and not by its layers or its loss. With
weights and inputs far from the usual ones, logits take any value, but probabilities keep to their
bounds.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn.functional import logsigmoid

from splitledger.config.network import OutputKind

_SLACK = 1e-3  # a head may add a little to its probabilities, to keep their logarithms finite
_LEAST = 1e-30  # stands for a probability of 0
_LEAST_REST = 2.0**-25  # stands for what a probability of 1 has lost by rounding to float32


@dataclass(frozen=True)
class Outputs:
    kind: OutputKind = "logits"
    are_exclusive: bool = False  # whether the task applies a softmax to logits, and not a sigmoid
    # False for values that keep to bounds of their own, and for an activation that is not the
    # task's. Offsets would then give the loss values that the head never could.
    take_offsets: bool = True

    def as_logits(self, outputs: Tensor) -> Tensor:
        if self.kind == "logits":
            return outputs
        are_logs = self.kind == "log-probabilities"
        logs = outputs if are_logs else outputs.clamp(min=_LEAST).log()
        if self.are_exclusive:
            return logs
        rest = -outputs.expm1() if are_logs else 1 - outputs
        return logs - rest.clamp(min=_LEAST_REST).log()

    def of_logits(self, logits: Tensor) -> Tensor:
        """The inverse of `as_logits`."""
        if self.kind == "logits":
            return logits
        logs = self.logarithms(logits)
        return logs if self.kind == "log-probabilities" else logs.exp()

    def logarithms(self, logits: Tensor) -> Tensor:
        if not self.are_exclusive:
            return logsigmoid(logits)
        return logits.log_softmax(1) if self.take_offsets else logits


AS_THEY_ARE = Outputs(take_offsets=False)


class AsLogits(nn.Module):
    """`Outputs.as_logits`, as a layer."""

    def __init__(self, outputs: Outputs) -> None:
        super().__init__()
        self._outputs = outputs

    def forward(self, given: Tensor) -> Tensor:
        return self._outputs.as_logits(given)


def told_from(
    trials: Iterable[Tensor], are_exclusive: bool | None, declared: OutputKind | None
) -> Outputs | None:
    """Returns what a head gives, from its outputs in some trials, or None if they do not tell.

    `are_exclusive` is None for a task that predicts no probabilities.
    """
    low, high = torch.inf, -torch.inf
    add_up = {"probabilities": True, "log-probabilities": True}  # to 1, over a study's outputs
    for outputs in (each for each in trials if not each.isnan().any()):
        low, high = min(low, float(outputs.min())), max(high, float(outputs.max()))
        if low < -1 - _SLACK and high > 1 + _SLACK and declared in (None, "logits"):
            return Outputs()
        for name, shares in zip(add_up, (outputs, outputs.exp()), strict=True):
            add_up[name] &= bool(((shares.sum(1) - 1).abs() < 10 * _SLACK).all())
    if are_exclusive is None:
        return Outputs() if declared == "logits" else AS_THEY_ARE
    if declared:
        kind = declared
    elif low >= high:
        return None
    elif low >= -_SLACK and high <= 1 + _SLACK:
        if not (add_up[kind := "probabilities"] or (low < 0.1 and high > 0.9)):
            return None
    elif high > _SLACK:
        return AS_THEY_ARE  # logits with a bound, as after a ReLU
    elif not add_up[kind := "log-probabilities"]:
        if are_exclusive:
            return AS_THEY_ARE  # such as distances. A softmax suits them, whatever they are.
        if not (low < -2 and high > -0.1):
            return None
    if kind == "logits":
        return Outputs()
    return Outputs(kind, are_exclusive, take_offsets=add_up[kind] == are_exclusive)
