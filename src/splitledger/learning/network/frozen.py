"""Finds the weights that may get no gradient in a step, although they ask for one.

They lie under `torch.no_grad()` or before a `detach()`, perhaps in a later part, or a pass leaves
them unused. PyTorch's optimisers pass such a weight over. A step here gives it a gradient of zero,
with which weight decay and momentum would still move it, so `optimisers.update` must know of it.
"""

from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.joined import layers_of
from splitledger.learning.network.recording import READS_VALUES
from splitledger.learning.network.torch_draws import KeyedDraws


class ValuesRead(TorchFunctionMode):
    """A context. A pass that reads a tensor's values may use other weights the next time."""

    has_read = False

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        self.has_read |= bool(READS_VALUES.fullmatch(getattr(func, "__name__", "")))
        return func(*args, **(kwargs or {}))


def reached_weights(network: SplitNetwork, scans: Tensor) -> set[str]:
    """Those to which one pass of the uncut network leads back, by their names in any part."""
    with KeyedDraws("reached weights"), torch.enable_grad():
        forward = nn.Sequential(layers_of(network))
        logits = forward(scans.clone(memory_format=torch.contiguous_format))
    waiting: list[Any] = [logits.grad_fn]
    seen = set()
    while waiting:
        if (node := waiting.pop()) is not None and node not in seen:
            seen.add(node)
            waiting += [earlier for earlier, _ in node.next_functions]
    reached = {id(getattr(node, "variable", None)) for node in seen}
    return {
        name
        for part in ("bottom", "trunk", "head")
        for module in [network.parts[part] if network.model is None else network.model]
        for name, weight in module.named_parameters(part, remove_duplicate=False)
        if id(weight) in reached
    }
