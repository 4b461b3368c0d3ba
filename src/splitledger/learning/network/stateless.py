"""Shows that a model's `forward` keeps nothing that a later pass would use.

A pass sees only the weights and the norm layers' statistics, because nothing else is saved with a
step. So a running mean, a counter or a weight that `forward` writes would be lost without a word.
The model is run here as it was written: it scores, trains on some batches, and scores again.
"""

import contextlib
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase

from splitledger.learning.network.agreement import move_weights
from splitledger.learning.network.cutting import put_in_eval
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.joined import layers_of
from splitledger.learning.network.remembering import fingerprint, is_close
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.tensors import tensors_of

_FAR = 1000.0


def kept_by_forward(build: Callable[[], SplitNetwork], scans: Tensor) -> str | None:
    """Names it, if there is anything."""

    def fresh() -> tuple[nn.Module, nn.Module]:
        """Not a copy, whose hooks may be closures that write to the original."""
        forward = nn.Sequential(layers_of(network := build()))
        model = forward if network.model is None else network.model
        for layer in model.modules():
            if isinstance(layer, _NormBase):
                layer.momentum = 0.0
        move_weights(model)  # as a last layer of zeros would hide all that comes before it
        return forward, model

    def logits(of: nn.Module, batch: Tensor = scans) -> Tensor:
        with KeyedDraws("stateless"), torch.set_grad_enabled(of.training):
            result: Tensor = of(batch.clone(memory_format=torch.contiguous_format))
        return result.detach()

    others = scans**3  # not a multiple, which a model that scales each scan would undo
    (forward, model), spare = fresh(), fresh()
    scored = logits(_scoring(spare[0]))
    # It may keep something of the first batch that it sees, and of no later one.
    other, its_model = fresh()
    its_first = _state(its_model)
    logits(other, others)
    begun_otherwise, its_state = logits(other), _state(its_model)
    at_first, trained, after_one = _state(model), logits(forward), _state(model)
    logits(forward, others)
    trained_again, after_three = logits(forward), _state(model)
    # Whatever is only the last batch's, as a map that is kept for a picture is, may do no harm.
    is_harmless = is_close(trained, trained_again) and is_close(scored, logits(_scoring(forward)))
    is_harmless &= is_close(trained, begun_otherwise)
    weights = dict(model.named_parameters())
    for name, value in after_three.items():
        was = after_one if is_harmless and name not in weights else at_first
        # Two builds may differ in what no pass touches, such as a serial number.
        is_touched = at_first.get(name) != value or its_first.get(name) != its_state.get(name)
        if was.get(name) != value or (is_touched and its_state.get(name) != value):
            return f"`{name}`"
    if not is_harmless:
        return "something that the model keeps"
    # A bound that the first weights lie within, such as a largest norm, acts only later in a run.
    forward, weights = spare[0].train(), dict(spare[1].named_parameters())
    for far in (_FAR, -_FAR):
        for weight in weights.values():
            if weight.requires_grad:
                weight.detach().fill_(far)
        before = {name: fingerprint(weight) for name, weight in weights.items()}
        with contextlib.suppress(Exception):  # it need not be able to compute with such weights
            logits(forward)
        if changed := [name for name in weights if fingerprint(weights[name]) != before[name]]:
            return f"`{changed[0]}`"
    return None


def _scoring(forward: nn.Module) -> nn.Module:
    put_in_eval([*forward.children()])
    return forward.eval()


def _state(model: nn.Module) -> dict[str, object]:
    """Its tensors and numbers, but for the statistics, which are saved."""
    state: dict[str, object] = {name: fingerprint(each) for name, each in tensors_of(model).items()}
    for place, layer in model.named_modules():
        prefix = f"{place}." if place else ""
        state |= {prefix + n: repr(v) for n, v in vars(layer).items() if isinstance(v, int | float)}
        if isinstance(layer, _NormBase):
            for name in ("running_mean", "running_var", "num_batches_tracked"):
                state.pop(prefix + name, None)
    return state
