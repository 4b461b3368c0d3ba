"""Shows that the three parts which were cut from a model compute what the whole model does.

A recording can miss things: a gradient that `forward` defines by hand, a draw from `random`. So
both are run on the same scans, with the same dropout. The weights are moved before the last trials,
as training moves them, to show up anything that is stale. Only some sizes of batch are run:
`sizes.py` answers for the others.
"""

import collections
import functools
import random
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.learning.network.cutting import CutError, InParts, Logits
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.torch_draws import KeyedDraws

_TRAINED_STUDIES = 4  # more than either recording had
_MOVED_BY = 0.02


def agreement_trials(fewest: int, batch_size: int) -> list[Callable[[SplitNetwork], None]]:
    """Returns trials that raise `CutError`, given the sizes of the shortest batch and a full one.

    Each may have a network of its own. If they share one, they must run in this order.
    """
    sizes = sorted({fewest, batch_size} - {_TRAINED_STUDIES})
    return [
        *(functools.partial(require_agreement, studies=each, training=True) for each in sizes),
        functools.partial(_try_with_moved_weights, batch_size=batch_size),
    ]


def _try_with_moved_weights(network: SplitNetwork, batch_size: int) -> None:
    assert network.model is not None
    require_agreement(network, _TRAINED_STUDIES, training=True)
    move_weights(network.model)
    # A layer that starts at zero has hidden every gradient before it until now.
    require_agreement(network, _TRAINED_STUDIES, training=True)
    for studies in sorted({1, batch_size}):
        require_agreement(network, studies, training=False)


def move_weights(model: nn.Module) -> None:
    with KeyedDraws("moved weights"), torch.no_grad():
        for weight in model.parameters():
            if weight.requires_grad:
                weight.add_(torch.rand(weight.shape) - 0.5, alpha=_MOVED_BY)


def require_agreement(network: SplitNetwork, studies: int, training: bool) -> None:
    assert network.model is not None
    whole, in_parts = Logits(network.model), InParts(**network.parts)
    generators = random.getstate(), repr(np.random.get_state())
    # A large batch's gradients would take more memory than any node has been promised.
    with_gradients = training and studies <= _TRAINED_STUDIES
    expected = _results(whole.train(training), network, studies, with_gradients)
    found = _results(in_parts.train(training), network, studies, with_gradients)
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
    forward: nn.Module, network: SplitNetwork, studies: int, with_gradients: bool
) -> dict[str, Tensor]:
    assert network.model is not None
    with DrawsInAnyLayout("agreement"), torch.set_grad_enabled(with_gradients):
        logits = forward(torch.rand(studies, *network.input_shape) - 0.5)
        pull = (logits * torch.rand(logits.shape)).sum()
    results = {"logits": logits.detach()}
    weights = {name: each for name, each in network.model.named_parameters() if each.requires_grad}
    if with_gradients and weights:
        pull = pull.requires_grad_()  # it needs none if the parts have lost every gradient
        gradients = torch.autograd.grad(pull, [*weights.values()], materialize_grads=True)
        results |= {f"gradients of `{n}`": g for n, g in zip(weights, gradients, strict=True)}
    return results


class DrawsInAnyLayout(KeyedDraws):  # type: ignore[no-untyped-call]
    """Gives the parts the draws of the whole model.

    Dropout fills its mask in the order of memory, which a tensor loses as it crosses a cut. And the
    parts leave out what only an ignored output needs, so each kind of draw is counted by itself.
    """

    def __init__(self, key: str) -> None:
        super().__init__(key)
        self._key, self._counts = key, collections.Counter[str]()

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        is_draw = torch.Tag.nondeterministic_seeded in func.tags
        if is_draw:
            given = [each.shape if isinstance(each, Tensor) else each for each in args]
            self._counts[kind := f"{func} {given}"] += 1
            self.rekey(self._key, kind, self._counts[kind])
        if not (is_draw and args and isinstance(args[0], Tensor)):
            return super().__torch_dispatch__(func, types, args, kwargs)
        drawn = super().__torch_dispatch__(func, types, (args[0].contiguous(), *args[1:]), kwargs)
        return args[0].copy_(drawn) if func._schema.is_mutable else drawn
