"""Makes torch's random numbers a pure function of a key, in any number of threads at once.

Dropout and `nn.init` draw from one generator that the whole process shares. Under `KeyedDraws`,
each random operation of this thread is handed a generator of its own instead.
"""

import collections
import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode, _disable_current_modes

from splitledger.config.versions import SECOND
from splitledger.learning import draws

_TWISTER_WORDS = slice(3, 3 + 624)  # within a generator's state, read as 64-bit numbers

LateKey = draws.Key | Callable[[], draws.Key]  # a function is called only if something is drawn


class _Unmade:
    """Stands for a generator. Most passes draw nothing, and a trunk's key is a digest of 16 MiB."""

    def __init__(self, key: tuple[LateKey, ...]) -> None:
        self._key = key

    @functools.cached_property
    def made(self) -> torch.Generator:
        with _disable_current_modes():
            return _generator(tuple(each() if callable(each) else each for each in self._key))

    def __getattr__(self, name: str) -> Any:
        return getattr(self.made, name)


class KeyedDraws(TorchDispatchMode):
    """A context. It slows every operation a little, so the stand-in goes without it."""

    def __init__(self, *key: LateKey) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.rekey(*key)
        self.has_drawn = False

    def rekey(self, *key: LateKey) -> None:
        self._generator = _Unmade(key)

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # or the first operation would import the compiler, which takes seconds

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        given = [*args, kwargs.get("generator")]
        variant = _taking_generator(func)
        if variant is None or any(isinstance(each, torch.Generator) for each in given):
            return func(*args, **kwargs)
        self.has_drawn = True
        return variant(*args, **kwargs | {"generator": self._generator.made})


class AsTheDefault(KeyedDraws):  # type: ignore[no-untyped-call]
    """Its generator also takes this thread's `manual_seed`, `set_rng_state` and `fork_rng`.

    Code rewinds the default generator to repeat a draw, as for a scan and then for its mask.
    """

    def __enter__(self) -> Any:
        vars(torch.random)["default_generator"] = _default  # by which those functions find it
        self._outer, _default.generator = _default.generator, self._generator
        return super().__enter__()  # type: ignore[no-untyped-call]

    def __exit__(self, *ending: Any) -> None:
        _default.generator = self._outer
        super().__exit__(*ending)  # type: ignore[no-untyped-call]


class _Default(threading.local):
    generator: torch.Generator | _Unmade = torch.default_generator
    rewinds = 0

    def __getattr__(self, name: str) -> Any:
        self.rewinds += name in ("set_state", "manual_seed")
        return getattr(self.generator, name)


_default = _Default()


@contextlib.contextmanager
def as_in_plain_pytorch(*key: draws.Key) -> Iterator[None]:
    """Puts the process's own generator where `KeyedDraws` would begin. It is only for trials."""
    with torch.random.fork_rng(devices=[]):
        torch.set_rng_state(_generator(key).get_state())
        yield


def rewinds_so_far() -> int:
    """Counts how often this thread has set the generator of an `AsTheDefault`."""
    return _default.rewinds


def draws_of(arithmetic: int) -> type[KeyedDraws]:
    """Returns the context for a job's steps. Release 0.3.0 ignored a rewinding."""
    return AsTheDefault if arithmetic > SECOND.arithmetic else KeyedDraws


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
            given = [each.shape if isinstance(each, torch.Tensor) else each for each in args]
            self._counts[kind := f"{func} {given}"] += 1
            self.rekey(self._key, kind, self._counts[kind])
        if not (is_draw and args and isinstance(args[0], torch.Tensor)):
            return super().__torch_dispatch__(func, types, args, kwargs)
        drawn = super().__torch_dispatch__(func, types, (args[0].contiguous(), *args[1:]), kwargs)
        return args[0].copy_(drawn) if func._schema.is_mutable else drawn


class NoDraws(KeyedDraws):  # type: ignore[no-untyped-call]
    """For a backward pass. A function that is computed again there would draw another dropout."""

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        result = super().__torch_dispatch__(func, types, args, kwargs)
        if self.has_drawn:
            raise ValueError("its backward pass draws random numbers, and so is not deterministic")
        return result


@functools.cache
def _taking_generator(operation: Any) -> Any:
    """The variant of a random operation that takes a generator beside the same arguments."""

    def names(variant: Any) -> set[str]:
        return {argument.name for argument in variant._schema.arguments}

    if torch.Tag.nondeterministic_seeded not in operation.tags:
        return None
    family = operation.overloadpacket
    variants = [operation, *(getattr(family, name) for name in family.overloads())]
    return next(
        (each for each in variants if names(each) == names(operation) | {"generator"}), None
    )


def _generator(key: tuple[draws.Key, ...]) -> torch.Generator:
    """`manual_seed` keeps 32 bits of its seed, and a trunk could try them all for a bottom's."""
    generator = torch.Generator().manual_seed(0)
    state = generator.get_state()
    state.numpy().view(np.uint64)[_TWISTER_WORDS] = draws.words(624, "generator", *key)
    generator.set_state(state)
    return generator
