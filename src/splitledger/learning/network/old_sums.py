"""Lets an exported model add up its GroupNorms as release 0.3.0 or earlier has trained them.

Those releases gave PyTorch large maps that lay channels last, whose values it adds up one after
another in float32: see `learning/norms.py`. The weights were fitted to such sums, which can be off
by several per cent, and `predict` still makes them. An export must therefore make them too.

Keeping that layout would not do. PyTorch's sums would then depend on the number of threads, and
ONNX has no layouts. So the sums are written as a scatter, which adds in turn everywhere.
"""

from collections.abc import Collection
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

_FEWEST_PIXELS = 1024  # for which PyTorch adds up each channel by itself
_LONGEST_SOUND_SUM = 1 << 14


class GroupNorms(TorchFunctionMode):
    """Counts the calls of `group_norm`, and makes those with these numbers add up `in_turn`."""

    def __init__(self, in_turn: Collection[int] = ()) -> None:
        super().__init__()
        self._in_turn, self._calls = in_turn, 0
        self.inexact: list[int] = []  # the calls in which PyTorch itself has added up so

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if func not in (torch.group_norm, nn.functional.group_norm):
            return func(*args, **kwargs or {})
        number, self._calls = self._calls, self._calls + 1
        if number in self._in_turn:
            return _group_norm(*args, **kwargs or {})
        output = func(*args, **kwargs or {})
        if output.dim() > 3 and output.stride(1) == 1 and _has_long_sums(*args, **kwargs or {}):
            self.inexact.append(number)
        return output


class AddingInTurn(nn.Module):
    def __init__(self, model: nn.Module, calls: Collection[int]) -> None:
        super().__init__()
        self.model, self._calls = model, calls

    def forward(self, scans: Tensor) -> Any:
        with GroupNorms(self._calls):
            return self.model(scans)


def _has_long_sums(input: Tensor, num_groups: int, *_: Any, **__: Any) -> bool:
    pixels, values = input.shape[2:].numel(), input.shape[1:].numel()
    return pixels >= _FEWEST_PIXELS and values > num_groups * _LONGEST_SOUND_SUM


def _group_norm(
    input: Tensor,
    num_groups: int,
    weight: Tensor | None = None,
    bias: Tensor | None = None,
    eps: float = 1e-5,
    cudnn_enabled: bool = True,
) -> Tensor:
    rows = input.flatten(2)
    places = torch.zeros_like(rows[:1, :1], dtype=torch.int64).expand_as(rows)

    def mean(values: Tensor) -> Tensor:
        """Of each group, once for each of its channels."""
        sums = torch.zeros_like(rows[:, :, :1]).scatter_add(2, places, values)
        groups = sums.view(-1, num_groups, rows.shape[1] // num_groups, 1)
        return (groups.mean(2, keepdim=True) / rows.shape[2]).expand_as(groups).flatten(1, 2)

    middle = mean(rows)
    scale = ((mean(rows * rows) - middle * middle).clamp(min=0) + eps).rsqrt()
    normed = (rows - middle) * (scale if weight is None else scale * weight[:, None])
    return (normed if bias is None else normed + bias[:, None]).view_as(input)
