"""Finds the weights that a model freezes with `torch.no_grad()`, and not with `requires_grad`.

PyTorch gives them no gradient, so its optimisers pass them over. A step here would give them a
gradient of zero, and weight decay would then shrink them.
"""

from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from splitledger.learning.network.recording import tensors_in
from splitledger.learning.tensors import Tensors


class WithoutGradient(TorchFunctionMode):
    """A context, for one pass. A weight that the pass leaves unused is not taken for frozen."""

    def __init__(self) -> None:
        super().__init__()
        self._used: set[int] = set()

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        if not torch.is_grad_enabled() and tensors_in(result):
            self._used |= set(map(id, tensors_in((args, kwargs))))
        return result

    def frozen_among(self, weights: Tensors, outputs: list[Tensor]) -> set[str]:
        """Those that were used without a gradient, and that no other way leads back to."""
        waiting: list[Any] = [each.grad_fn for each in outputs]
        seen, frozen = set(), set(self._used)
        while waiting:
            if (node := waiting.pop()) is not None and node not in seen:
                seen.add(node)
                frozen.discard(id(getattr(node, "variable", None)))
                waiting += [earlier for earlier, _ in node.next_functions]
        return {name for name, weight in weights.items() if id(weight) in frozen}
