"""Shows that a model's `forward` keeps nothing that a later pass would use.

A pass sees only the weights and the norm layers' statistics, because nothing else is saved with a
step. So a running mean, a counter or a weight that `forward` writes would be lost without a word.
The model is run here as it was written: it scores, trains on some batches, and scores again.
"""

import contextlib
import copy
import functools
import inspect
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, MethodType
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase

from splitledger.learning.losses import Loss
from splitledger.learning.network.agreement import move_weights
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.joined import layers_of
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.tasks.task import Task
from splitledger.learning.tensors import tensors_of
from splitledger.protocol.steps import digest

_FAR = 1000.0
_MANY_CALLS = 100_000
_DEEPEST = 8  # steps from a loss to what it holds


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
    forward, model = fresh()
    spare = copy.deepcopy((forward, dict(model.named_parameters())))
    scored = logits(spare[0].eval())
    # It may keep something of the first batch that it sees, and of no later one.
    other, its_model = fresh()
    its_first = _state(its_model)
    logits(other, others)
    begun_otherwise, its_state = logits(other), _state(its_model)
    at_first, trained, after_one = _state(model), logits(forward), _state(model)
    logits(forward, others)
    trained_again, after_three = logits(forward), _state(model)
    # Whatever is only the last batch's, as a map that is kept for a picture is, may do no harm.
    is_harmless = _is_close(trained, trained_again) and _is_close(scored, logits(forward.eval()))
    is_harmless &= _is_close(trained, begun_otherwise)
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
    forward, weights = spare[0].train(), spare[1]
    for far in (_FAR, -_FAR):
        for weight in weights.values():
            if weight.requires_grad:
                weight.detach().fill_(far)
        before = {name: _digest(weight) for name, weight in weights.items()}
        with contextlib.suppress(Exception):  # it need not be able to compute with such weights
            logits(forward)
        if changed := [name for name in weights if _digest(weights[name]) != before[name]]:
            return f"`{changed[0]}`"
    return None


def kept_by_loss(loss: Loss, outputs: Tensor, labels: Tensor) -> str | None:
    """Names a number, a tensor or a list by which the loss remembers more than its last call."""

    def call(own_labels: Tensor) -> Tensor:
        with KeyedDraws("stateless"):
            return loss(outputs.detach().requires_grad_().clone(), own_labels.clone())

    call(labels)
    seen: dict[int, object] = {}
    first = dict(_numbers_in(loss, "", seen))
    lengths = [(each, len(each)) for each in seen.values() if isinstance(each, list)]
    call(labels.roll(1, 0))
    value, again = call(labels), dict(_numbers_in(loss, "", {}))
    numbers = (name for name, each in first.items() if not isinstance(each, list))
    if changed := [name for name in numbers if again.get(name, first[name]) != first[name]]:
        return changed[0][1:]
    # A list that grows is harmless if it is only a log, so the loss is tried with a long one.
    for grown, length in [(each, len(each)) for each, before in lengths if len(each) > before]:
        grown += grown[-1:] * _MANY_CALLS
        later = call(labels)
        del grown[length:]
        if not _is_close(value, later):
            return next(name[1:] for name, each in again.items() if each is grown)
    return None


def numbers_of(thing: object) -> dict[str, float]:
    """Returns by name the plain numbers that it holds."""
    numbers = {}
    for name, each in _numbers_in(thing, "", {}):
        if isinstance(each, str):
            with contextlib.suppress(ValueError):  # a flag, or a member of an enumeration
                numbers[name[1:]] = float(each)
    return numbers


def _numbers_in(thing: object, name: str, seen: dict[int, object]) -> Iterator[tuple[str, object]]:
    """Yields what it can reach through attributes, containers, closures and globals."""
    if isinstance(thing, int | float | Tensor):
        yield name, _digest(thing) if isinstance(thing, Tensor) else repr(thing)
    elif id(thing) not in seen and name.count(".") < _DEEPEST:
        seen[id(thing)] = thing
        if isinstance(thing, list):
            yield name, thing
        for key, inner in _held_by(thing).items():
            yield from _numbers_in(inner, f"{name}.{key}", seen)


def _held_by(thing: object) -> dict[Any, object]:
    match thing:
        case dict():
            return dict(thing)
        case list() | tuple():
            return dict(enumerate(thing))
        case MethodType():
            return {"self": thing.__self__, thing.__name__: thing.__func__}
        case functools.partial():
            return {"func": thing.func, "args": thing.args, **thing.keywords}
        case FunctionType():
            with contextlib.suppress(ValueError):  # a cell is empty
                found = inspect.getclosurevars(thing)
                return {
                    **found.nonlocals,
                    **(found.globals if _is_users(thing) else {}),
                    **vars(thing),
                }
        case nn.Module() | Task():
            own = vars(type(thing)) if _is_users(type(thing)) else {}
            return {**own, **vars(thing)}
        case _ if _is_users(type(thing)):
            return {**vars(type(thing)), **getattr(thing, "__dict__", {})}
    return {}


def _is_users(code: type | FunctionType) -> bool:
    package = str(code.__module__).partition(".")[0]
    return package not in {*sys.stdlib_module_names, "numpy", "torch", "splitledger"}


def _state(model: nn.Module) -> dict[str, object]:
    """Its tensors and numbers, but for the statistics, which are saved."""
    state: dict[str, object] = {name: _digest(each) for name, each in tensors_of(model).items()}
    for place, layer in model.named_modules():
        prefix = f"{place}." if place else ""
        state |= {prefix + n: repr(v) for n, v in vars(layer).items() if isinstance(v, int | float)}
        if isinstance(layer, _NormBase):
            for name in ("running_mean", "running_var", "num_batches_tracked"):
                state.pop(prefix + name, None)
    return state


def _digest(tensor: Tensor) -> bytes:
    flat = tensor.detach().to_dense().reshape(-1).clone(memory_format=torch.contiguous_format)
    return digest(flat.view(torch.uint8).numpy().tobytes() if len(flat) else b"")


def _is_close(first: Tensor, second: Tensor) -> bool:
    return not (first - second).norm() > 1e-4 * first.norm()
