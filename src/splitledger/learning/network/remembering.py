"""Finds what a loss or an `augment` remembers from call to call, which no step would save."""

import argparse
import contextlib
import dataclasses
import functools
import inspect
import itertools
import math
import operator
import sys
from collections import deque
from collections.abc import Callable, Iterator
from types import (
    FunctionType,
    GeneratorType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.learning.augmentation import augmented
from splitledger.learning.losses import Loss
from splitledger.learning.network.definition import Augment
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task
from splitledger.protocol.steps import digest

_MANY_CALLS = 100_000
_DEEPEST = 8  # steps from a callable to what it holds

_Numbers = int | float | Tensor
_History = list[Any] | deque[Any] | dict[Any, Any] | set[Any]


class _Holdings:
    """What a callable can reach now, through attributes, containers, closures and globals."""

    def __init__(self, thing: object, note: Callable[[_Numbers], Any]) -> None:
        self._thing = thing
        self.numbers: dict[str, Any] = {}
        self.histories: dict[str, tuple[_History, int]] = {}
        for name, each in _reached(thing, "", {}):
            if isinstance(each, _Numbers):
                self.numbers[name[1:]] = note(each)
            elif isinstance(each, list | deque | dict | set):
                self.histories[name[1:]] = each, len(each)

    def used_history(self, earlier: "_Holdings", call: Callable[[], Tensor]) -> str | None:
        """A container that grows is harmless if it is only a log, so a long one is tried."""
        for name, (_, length) in self.histories.items():
            if length > earlier.histories.get(name, (None, length))[1]:
                usual = call()  # which may put a new container in its place
                latest = _Holdings(self._thing, id).histories
                # It need not be able to compute with made-up keys.
                with contextlib.suppress(Exception), _prolonged(latest[name][0]):
                    if not is_close(usual, call()):
                        return name
        return None


def kept_by_loss(loss: Loss, outputs: Tensor, labels: Tensor) -> str | None:
    """Names that by which the loss remembers more than its last call."""

    def call(own_labels: Tensor = labels) -> Tensor:
        with KeyedDraws("stateless"):
            return loss(outputs.detach().requires_grad_().clone(), own_labels.clone())

    call()
    first = _Holdings(loss, fingerprint)
    call(labels.roll(1, 0))
    call()
    again = _Holdings(loss, fingerprint)
    changed = (name for name, was in first.numbers.items() if again.numbers.get(name, was) != was)
    return next(changed, None) or again.used_history(first, call)


@dataclasses.dataclass
class _Watched:
    """Shows the copy of `augment` that a batch gets, after each study."""

    augment: Augment
    show: Callable[[Augment], None]

    def __call__(self, study: dict[str, Any]) -> Any:
        result = self.augment(study)
        self.show(self.augment)
        return result


def kept_by_augment(augment: Augment, scans: Tensor, labels: Floats) -> str | None:
    """A transform may keep what it drew last, so only a number that moves one way is a count."""
    seen, used = list[_Holdings](), list[Augment]()

    def note(own: Augment) -> None:
        seen.append(_Holdings(own, lambda e: e.sum().real.item() if isinstance(e, Tensor) else e))
        used.append(own)

    augmented(_Watched(augment, note), scans, labels)
    for name in seen[0].numbers:
        steps = [*itertools.pairwise(each.numbers.get(name, math.nan) for each in seen)]
        if all(a < b for a, b in steps) or all(a > b for a, b in steps):
            return name
    return seen[-1].used_history(
        seen[0], lambda: torch.tensor(augmented(used[-1], scans, labels)[0])
    )


@contextlib.contextmanager
def _prolonged(history: _History) -> Iterator[None]:
    """Makes it as long as late in a run, for a while."""
    before = history.copy()
    fill: Callable[[Any], None]
    if isinstance(history, list | deque):
        (fill := history.extend)([history[-1]] * _MANY_CALLS)
    else:
        last = [*history.values()][-1] if isinstance(history, dict) else None
        (fill := history.update)(dict.fromkeys(range(-_MANY_CALLS, 0), last))
    try:
        yield
    finally:
        history.clear()
        fill(before)


def _reached(thing: object, name: str, seen: dict[int, object]) -> Iterator[tuple[str, object]]:
    if isinstance(thing, _Numbers):
        yield name, thing
    elif isinstance(thing, np.ndarray | np.number) and thing.dtype.kind in "iuf":
        yield name, torch.from_numpy(np.array(thing, dtype=float))
    elif isinstance(thing, itertools.count):  # which shows its number in no other way
        yield name, float(repr(thing).removeprefix("count(").rstrip(")").partition(",")[0])
    elif id(thing) not in seen and name.count(".") < _DEEPEST:
        seen[id(thing)] = thing
        yield name, thing
        if isinstance(thing, tuple | Iterator):  # neither can be prolonged
            yield name, operator.length_hint(thing)
        for key, inner in held_by(thing).items():
            yield from _reached(inner, f"{name}.{key}", seen)


def held_by(thing: object) -> dict[Any, object]:
    """Returns what it holds itself, as an attribute or an item, in a closure or as a global."""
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
                    **(found.globals if _is_users(thing.__module__) else {}),
                    **vars(thing),
                    **dict(enumerate(thing.__defaults__ or ())),
                    **(thing.__kwdefaults__ or {}),
                }
        case GeneratorType():
            return inspect.getgeneratorlocals(thing)
        case ModuleType() if _is_users(thing.__name__):  # but not all the code that it imports
            return {n: e for n, e in vars(thing).items() if isinstance(e, _Numbers | list)}
        case type():
            return dict(vars(thing)) if _is_users(thing.__module__) else {}
        case nn.Module() | Task() | SimpleNamespace() | argparse.Namespace():
            return held_by(type(thing)) | vars(thing)
        case _ if _is_users(type(thing).__module__):
            own = held_by(type(thing))
            slots = (n for n, each in own.items() if isinstance(each, MemberDescriptorType))
            own |= {name: getattr(thing, name, None) for name in slots}
            return own | getattr(thing, "__dict__", {})
    return {}


def _is_users(module: str | None) -> bool:
    package = str(module).partition(".")[0]
    return package not in {*sys.stdlib_module_names, "numpy", "torch", "splitledger"}


def fingerprint(numbers: _Numbers) -> bytes:
    if not isinstance(numbers, Tensor):
        return repr(numbers).encode()
    flat = numbers.detach().to_dense().reshape(-1).clone(memory_format=torch.contiguous_format)
    return digest(flat.view(torch.uint8).numpy().tobytes() if len(flat) else b"")


def is_close(first: Tensor, second: Tensor) -> bool:
    return not (first - second).norm() > 1e-4 * first.norm()
