"""Makes torch's random numbers a pure function of a key, in any number of threads at once.

Dropout and `nn.init` draw from one generator that the whole process shares. Under `Keyed`, each
random operation borrows that generator, with this thread's own state in it, and hands it back.
"""

import threading
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode

from splitledger.learning import draws

_TWISTER_WORDS = slice(3, 3 + 624)  # within a generator's state, read as 64-bit numbers
_borrowing = threading.Lock()


class Keyed(TorchDispatchMode):
    """A context. It slows every operation a little, so parts that draw nothing go without it."""

    def __init__(self, *key: draws.Key) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._state = _generator_state(key)
        self.has_drawn = False

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # or the first operation would import the compiler, which takes seconds

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if torch.Tag.nondeterministic_seeded not in func.tags:
            return func(*args, **(kwargs or {}))
        self.has_drawn = True
        with _borrowing:
            shared = torch.get_rng_state()
            torch.set_rng_state(self._state)
            try:
                return func(*args, **(kwargs or {}))
            finally:
                self._state = torch.get_rng_state()
                torch.set_rng_state(shared)


def _generator_state(key: tuple[draws.Key, ...]) -> Tensor:
    """`manual_seed` keeps 32 bits of its seed, and a trunk could try them all for a bottom's."""
    state = torch.Generator().manual_seed(0).get_state()
    state.numpy().view(np.uint64)[_TWISTER_WORDS] = draws.words(624, "generator", *key)
    return state
