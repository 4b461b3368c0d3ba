"""Gives the parts the modes that the whole model has, in training and in `eval`.

A pass runs a copy of one part. But a hook may ask the model, or the layer that was copied, whether
it is training, and a model's own `train` or `eval` may change its layers' settings. So whatever
`model.eval()` switches is noted, and is switched in the copy and in the model while a pass scores.

Training begins with `model.train()`, except in the layers that the user has frozen in `eval`.
"""

import contextlib
import copy
import functools
import weakref
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase

from splitledger.config.network import NetworkChoice, ScoredAsWritten
from splitledger.config.versions import FOURTH
from splitledger.learning.network.remembering import fingerprint, held_by
from splitledger.learning.tensors import tensors_of

Settings = dict[str, object]  # of one module, by the names of its attributes
Swaps = dict[str, dict[str, nn.Module | None]]  # by the owner's name, and then by the layer's

_UNSET = object()
_DEEPEST = 3  # a hook, the arguments of a `partial`, and one of those


class Following(NamedTuple):
    """What the parts take from the model around them. Until release 0.5.0 they took neither."""

    weights: (
        bool  # those that a layer uses and does not hold, and which layers are frozen in `eval`
    )
    modes: bool


EVERYTHING = Following(weights=True, modes=True)


def following_in(choice: NetworkChoice, arithmetic: int) -> Following:
    if isinstance(choice, ScoredAsWritten):
        return Following(weights=False, modes=True)
    return EVERYTHING if arithmetic > FOURTH.arithmetic else Following(weights=False, modes=False)


def keep_frozen_in_eval(model: nn.Module, in_frozen: bool = False) -> None:
    """Lets `train` pass over the layers that were left in `eval` on purpose.

    A library may hand out a whole model in `eval`, which the user then means to train, and a slice
    of it is a new module, which is training. So the mode counts only for a frozen norm layer, and
    for a frozen module whose owner is training. `in_frozen` says whether `model`'s owner is frozen.
    """
    is_frozen = _is_frozen(model, in_frozen)
    for layer in model.children():
        is_apart = model.training and not any(each.training for each in layer.modules())
        is_left = is_apart or (is_measured(layer) and not layer.training)
        is_kept = is_left and _is_frozen(layer, is_frozen)
        if is_kept and not isinstance(layer, torch.jit.ScriptModule):  # whose copy forgets it
            vars(layer)["train"] = functools.partial(_stay_in_eval, layer)
        keep_frozen_in_eval(layer, is_frozen)


def _stay_in_eval(layer: nn.Module, mode: bool = True) -> nn.Module:
    if mode:  # so that it forgets whatever it has made of earlier weights
        type(layer).train(layer, True)
    return type(layer).train(layer, False)


def _is_frozen(module: nn.Module, in_frozen: bool) -> bool:
    """Returns whether none of its weights is trained. Without weights, it follows its owner."""
    trained = [each.requires_grad for each in module.parameters()]
    return not any(trained) if trained else in_frozen


def is_measured(layer: nn.Module) -> bool:
    """Returns whether it is a norm layer with running statistics."""
    return isinstance(layer, _NormBase) and layer.track_running_stats


def named_by_hooks(module: nn.Module) -> list[nn.Module]:
    """Returns the modules that its hooks hold, as a method or a closure does, with their layers."""
    hooks = ((*e._forward_pre_hooks.values(), *e._forward_hooks.values()) for e in module.modules())
    held: list[object] = [hook for some in hooks for hook in some]
    found: list[nn.Module] = []
    for _ in range(_DEEPEST):
        found += (each for each in held if isinstance(each, nn.Module))
        held = [v for e in held if not isinstance(e, nn.Module) for v in held_by(e).values()]
    return [*nn.ModuleList(found).modules()][1:]


def changes_in_eval(model: nn.Module, opened: Collection[str]) -> tuple[dict[str, Settings], Swaps]:
    """Returns the numbers and words that the `opened` modules change in `eval`, and the layers.

    A setting is left out if it may say that weights were merged or cached, as it would be switched
    without them. A closed layer's own `train` runs in every pass that scores, so it needs none.
    """
    layers = dict(model.named_modules())
    if not any(_has_own_modes(layers[name]) for name in {"", *opened}):
        return {}, {}
    twin = copy.deepcopy(model)
    for weight in twin.parameters():  # an adapter of zeros would be merged without a trace
        weight.detach().add_(0.01)
    before = {name: fingerprint(each) for name, each in tensors_of(twin).items()}
    owners = [(name, each, dict(each._modules)) for name, each in twin.named_modules()]
    twin.eval()
    after = tensors_of(twin)
    made = [name for name, each in after.items() if before.get(name) != fingerprint(each)]
    found: dict[str, Settings] = {}
    for name, layer in twin.named_modules():
        is_its_own = name not in {"", *opened} and _has_own_modes(layer)
        has_made = any(each.startswith(f"{name}.".lstrip(".")) for each in made)
        if name in layers and not (is_its_own or has_made):
            found[name] = {
                key: value
                for key, value in vars(layer).items()
                if _is_a_setting(value) and repr(vars(layers[name]).get(key, _UNSET)) != repr(value)
            }
    swaps = {
        name: new
        for name, owner, then in owners
        if (new := {key: each for key, each in owner._modules.items() if each is not then.get(key)})
    }
    # A norm layer may give way only because it was folded into the weights of another layer.
    is_portable = not made and all(_is_portable(e) for new in swaps.values() for e in new.values())
    return found, swaps if is_portable else {}


def _is_portable(layer: nn.Module | None) -> bool:
    """Returns whether it holds no tensor, and so computes the same in a model of any weights."""
    if layer is None:
        return True
    held = (value for each in layer.modules() for value in vars(each).values())
    return not (tensors_of(layer) or any(map(torch.is_tensor, held)))


def swapping(module: nn.Module, swaps: Swaps) -> "Switches":
    """Returns the switches that make these swaps in a module which has some of a model's layers."""
    layers = module.named_modules(remove_duplicate=False) if swaps else ()
    return Switches((e, {"_modules": e._modules | swaps[n]}) for n, e in layers if n in swaps)


def _has_own_modes(module: nn.Module) -> bool:
    return (type(module).train, type(module).eval) != (nn.Module.train, nn.Module.eval)


def _is_a_setting(value: object) -> bool:
    if isinstance(value, tuple | list):
        return all(map(_is_a_setting, value))
    return isinstance(value, int | float | str | None)


class Switches:
    """Some modules, each with its settings in `eval`. It keeps none of them alive.

    Its copy also has the copies that the same `deepcopy` has made of them until then.
    """

    def __init__(self, modules: Iterable[tuple[nn.Module, Settings]] = ()) -> None:
        self._modules = [(weakref.ref(module), settings) for module, settings in modules]

    def __deepcopy__(self, made: dict[int, Any]) -> "Switches":
        own = self._alive()
        return Switches([*own, *((made[id(m)], each) for m, each in own if id(m) in made)])

    @contextlib.contextmanager
    def thrown(self) -> Iterator[None]:
        """Meanwhile no other thread may run or copy the modules: see `isolation.alone`."""
        changes = [
            (vars(module), key, vars(module).get(key, _UNSET), value)
            for module, settings in self._alive()
            for key, value in settings.items()
        ]
        for attributes, key, _, value in changes:
            attributes[key] = value
        try:
            yield
        finally:
            for attributes, key, before, _ in changes:
                attributes[key] = before
                if before is _UNSET:
                    del attributes[key]

    def _alive(self) -> list[tuple[nn.Module, Settings]]:
        modules = ((module(), settings) for module, settings in self._modules)
        return [(module, settings) for module, settings in modules if module is not None]
