"""Runs a user's code as a plain training loop would: one call at a time, and with seeded draws.

No trial can show that such code never draws a random number, or never passes a tensor through a
global, a closure or an attribute of the loss. So every call is treated as if it did both.
"""

import contextlib
import os
import threading
from collections.abc import Iterator

from blake3 import blake3
from torch import Tensor

from splitledger.learning.losses import Loss
from splitledger.learning.network.torch_draws import AsTheDefault

_locks = [threading.RLock()]
# The thread that holds the lock does not exist in a forked process.
os.register_at_fork(after_in_child=lambda: _locks.append(threading.RLock()))


@contextlib.contextmanager
def alone(is_needed: bool = True) -> Iterator[None]:
    """Within this context, no other thread runs a user's `forward` or loss."""
    with _locks[-1] if is_needed else contextlib.nullcontext():
        yield


def isolated(loss: Loss, keys_draws: bool) -> Loss:
    """Returns the same loss, whose draws are then a function of the head's outputs."""

    def call(outputs: Tensor, labels: Tensor) -> Tensor:
        key = blake3(outputs.numpy(force=True).tobytes()).digest() if keys_draws else None
        with alone(), AsTheDefault("loss", key) if key else contextlib.nullcontext():
            return loss(outputs, labels)

    return call
