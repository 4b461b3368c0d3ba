"""Shows that the three parts which were cut from a model compute what the whole model does.

A recording can miss things: a gradient that `forward` defines by hand, a branch for one size of
batch, a draw from `random`. So both are run on the same scans, with the same dropout.
"""

import random
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.learning.network.cutting import CutError, Logits
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.recording import tensors_in
from splitledger.learning.network.torch_draws import KeyedDraws

_TRAINED_STUDIES = 4  # more than either recording had


def check_agreement(network: SplitNetwork, batches: tuple[int, int]) -> None:
    """Raises `CutError`. `batches` are the sizes of the shortest batch and of a full one."""
    assert network.model is not None
    whole, (bottom, trunk, head) = Logits(network.model), network.parts.values()

    def in_parts(scans: Tensor) -> Any:
        activations, *skips = tensors_in(bottom(scans))
        return head(trunk(activations), *skips)

    trials = {(True, min(batches[0], _TRAINED_STUDIES)), (True, _TRAINED_STUDIES)}
    for training, studies in sorted({*trials, (False, 1), (False, batches[1])}):
        generators = random.getstate(), repr(np.random.get_state())
        expected = _results(whole.train(training), whole.model, network, studies, training)
        for part in network.parts.values():
            part.train(training)
        found = _results(in_parts, whole.model, network, studies, training)
        if generators != (random.getstate(), repr(np.random.get_state())):
            raise CutError(
                "`forward` draws from `random` or NumPy", "Use torch's random functions instead."
            )
        scale = max([1e-30, *(float(each.norm()) for each in [*expected.values()][1:])])
        for name, wanted in expected.items():
            # Of a weight that has no effect, as a bias before a norm has none, it is all rounding.
            allowed = 1e-3 * wanted.norm() + (1e-4 * scale if name != "logits" else 0)
            if found[name].shape != wanted.shape or (found[name] - wanted).norm() > allowed:
                raise CutError(
                    f"the three parts give other {name} than the whole model does, in "
                    f"{'training' if training else '`eval`'} on a batch of {studies}",
                    "Move whatever `forward` does besides calling layers into a layer of its own, "
                    "or give `SplitNetwork` a bottom, a trunk and a head in place of `model`.",
                )


def _results(
    forward: Any, model: nn.Module, network: SplitNetwork, studies: int, training: bool
) -> dict[str, Tensor]:
    with _DrawsInAnyLayout("agreement"), torch.set_grad_enabled(training):
        logits = forward(torch.rand(studies, *network.input_shape) - 0.5)
        pull = (logits * torch.rand(logits.shape)).sum()
    results = {"logits": logits.detach()}
    weights = {name: each for name, each in model.named_parameters() if each.requires_grad}
    if training and weights:
        pull = pull.requires_grad_()  # it needs none if the parts have lost every gradient
        gradients = torch.autograd.grad(pull, [*weights.values()], materialize_grads=True)
        results |= {f"gradients of `{n}`": g for n, g in zip(weights, gradients, strict=True)}
    return results


class _DrawsInAnyLayout(KeyedDraws):  # type: ignore[no-untyped-call]
    """Dropout fills its mask in the order of memory, which a tensor loses as it crosses a cut."""

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        is_draw = torch.Tag.nondeterministic_seeded in func.tags
        if not (is_draw and args and isinstance(args[0], Tensor)):
            return super().__torch_dispatch__(func, types, args, kwargs)
        drawn = super().__torch_dispatch__(func, types, (args[0].contiguous(), *args[1:]), kwargs)
        return args[0].copy_(drawn) if func._schema.is_mutable else drawn
