"""Shows that a traced `forward` makes the same calls for a batch of any size as for two studies.

Python's `len` gives a plain number, so a recording cannot see a branch on it. But a job has only so
many sizes of batch, and so `forward` is run for each of them while its calls are listed. Each list
must be the one that the recording stands for: the same calls, with numbers that follow the size.

To save time, a size is first *rehearsed*: its tensors hold no values, and the closed layers only
give tensors of the right shapes. Whatever a rehearsal does not clear is judged by a real pass.
"""

import contextlib
import copy
import functools
import itertools
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch._subclasses import FakeTensorMode
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map
from torch.utils.weak import WeakIdKeyDictionary

from splitledger.learning.network.cutting import enclosing, own_name, untraceable
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.recording import (
    BATCHES,
    UntraceableError,
    counted,
    is_same,
    leaves,
    tensors_in,
)
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.tensors import tensors_of


class _Call(NamedTuple):
    caller: str
    words: list[Any]  # what was called, and its arguments, with a name in place of each tensor


def require_same_calls(
    network: SplitNetwork, cut_after: Iterable[str], sizes: Iterable[int], training: bool
) -> None:
    """Raises `CutError`."""
    assert network.model is not None
    model, input_shape = copy.deepcopy(network.model), network.input_shape
    opened = enclosing(own_name(model, name) for name in cut_after)
    model.train(training)

    def listed(studies: int) -> _Lister:
        return _Lister(_same_weights(model), opened).run((studies, *input_shape))

    first, second = map(listed, BATCHES)
    understudy = _same_weights(model)

    def departure(studies: int, found: _Lister) -> str | None:
        for *twins, call in itertools.zip_longest(first.calls, second.calls, found.calls):
            if not (call and all(twins) and _follows(studies, call, *twins)):
                return _common_caller([each.caller for each in (*twins, call) if each])
        return None

    def is_cleared(studies: int) -> bool:
        pairs = zip(first.answers, second.answers, strict=True)
        answers = (tree_map(functools.partial(_made_up, studies), *pair) for pair in pairs)
        with contextlib.suppress(Exception):
            rehearsal = _Lister(understudy, opened, answers).run((studies, *input_shape))
            return departure(studies, rehearsal) is None
        return False

    for studies in sorted({*sizes} - {*BATCHES}) if first.has_asked else ():
        if not is_cleared(studies) and (layer := departure(studies, listed(studies))) is not None:
            mode = "training" if training else "`eval`"
            deed = f"does something else for a batch of {studies} than for one of 2, in {mode}"
            raise untraceable(model, UntraceableError(layer, deed))


class _Lister(TorchFunctionMode):
    """For one pass. It is a rehearsal if it is given the closed layers' `answers`."""

    def __init__(
        self, model: nn.Module, opened: Collection[str], answers: Iterator[Any] | None = None
    ) -> None:
        super().__init__()
        self.calls: list[_Call] = []
        self.answers: list[Any] = []  # are kept only of the batches that a recording has
        self.has_asked = False  # or else Python has had nothing on which it could branch
        self._model = model
        self._names: Any = WeakIdKeyDictionary()
        self._names.update({each: name for name, each in tensors_of(model).items()})
        self._opened, self._given, self._keeps_answers = {"", *opened}, answers, False
        self._running: list[str] = []
        self._have_run: set[str] = set()
        for name, module in self._model.named_modules():
            vars(module)["_call_impl"] = functools.partial(self._enter, name, module)

    def run(self, shape: tuple[int, ...]) -> "_Lister":
        self._keeps_answers = shape[0] in BATCHES
        values = FakeTensorMode(allow_non_fake_inputs=True) if self._given else KeyedDraws("sizes")
        keeping_nothing = torch.autograd.graph.saved_tensors_hooks(_nothing, _nothing)
        with values, keeping_nothing, torch.enable_grad():
            scans = torch.rand(shape)
            self._names[scans] = "scans"
            with self:
                logits = tensors_in(self._model(scans))[:1]
        self.calls.append(_Call("", self._words(logits)))
        return self

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if self._is_closed or func is torch._assert:  # whose message may spell out a shape
            return func(*args, **(kwargs or {}))
        return self._note((func, args, kwargs), lambda: func(*args, **(kwargs or {})))

    @property
    def _is_closed(self) -> bool:
        return not self._opened.issuperset(self._running)

    def _enter(self, name: str, module: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
        call = functools.partial(type(module)._call_impl, module, *args, **kwargs)
        if self._is_closed or name in self._opened:
            return self._within(name, call)
        answer = functools.partial(next, self._given) if self._given else call
        with torch._C.DisableTorchFunction():
            # A layer that has run may have noted something of its batch.
            settings = module.training if name in self._have_run else _settings(module)
            self._have_run.add(name)
            words = name, settings, args, kwargs
            result = self._note(words, functools.partial(self._within, name, answer))
            if self._keeps_answers:
                self.answers.append(tree_map(lambda each: each, result))  # lists may be emptied
        return result

    def _within(self, name: str, call: Callable[[], Any]) -> Any:
        self._running.append(name)
        try:
            return call()
        finally:
            self._running.pop()

    def _note(self, call: Any, work: Callable[[], Any]) -> Any:
        words, versions = self._words(call), {id(each): each._version for each in tensors_in(call)}
        result = work()
        self.has_asked |= not isinstance(result, Tensor | None)
        if isinstance(result, int | tuple | torch.dtype | torch.device) and not tensors_in(result):
            return result  # a question changes nothing
        if isinstance(result, Tensor) and versions.get(id(result)) == result._version:
            result = result.view_as(result)  # as `contiguous` may copy for some sizes only
        for place, tensor in enumerate(tensors_in(result)):
            self._names[tensor] = f"{place} of call {len(self.calls)}"
        self.calls.append(_Call(self._running[-1], [*words, torch.is_autocast_enabled("cpu")]))
        return result

    def _words(self, call: Any) -> list[Any]:
        def word(each: Any) -> Any:
            if isinstance(each, Tensor):
                return self._names.get(each, each)
            return getattr(each, "__qualname__", type(each)) if callable(each) else each

        return [*map(word, leaves(call))]


def _settings(layer: nn.Module) -> list[Any]:
    """A `forward` that changes one of these changes what the layer does."""
    values = (value for each in layer.modules() for value in vars(each).values())
    return [value for value in values if isinstance(value, int | float | str | None)]


def _same_weights(model: nn.Module) -> nn.Module:
    return copy.deepcopy(model, {id(each): each for each in tensors_of(model).values()})


def _nothing(_: Any) -> Any:
    """No backward pass follows, and a full batch's would take more memory than a node has."""


def _made_up(studies: int, first: Any, second: Any) -> Any:
    if isinstance(first, Tensor):
        shape = [counted(studies, *each) for each in zip(first.shape, second.shape, strict=True)]
        return torch.empty(shape, dtype=first.dtype, requires_grad=first.requires_grad).clone()
    if first is None or (type(first) is int and first == second):
        return first
    raise ValueError("only the layer itself can say")


def _follows(studies: int, call: _Call, first: _Call, second: _Call) -> bool:
    def follows(word: Any, own: Any, twin: Any) -> bool:
        wanted = counted(studies, own, twin) if type(own) is type(twin) is int else own
        return type(word) is type(wanted) and is_same(word, wanted)

    is_as_long = len(call.words) == len(first.words)
    return is_as_long and all(map(follows, call.words, first.words, second.words))


def _common_caller(callers: list[str]) -> str:
    """If the lists go on in different modules, the branch is in one that holds them all."""
    steps = zip(*(each.split(".") for each in callers), strict=False)
    return ".".join(step[0] for step in itertools.takewhile(lambda s: len({*s}) == 1, steps))
