"""Shares a round's update among threads, each of which owns one weight at a time.

A built-in optimiser updates a weight from that weight's own gradient and its own kept tensors. So
the bits do not depend on how many owners there are, or on which of them takes which weight. A
user's optimiser may look across weights, and is therefore given all of them at once.

The state is changed where it lies, because fresh pages for a new one cost more than all of Muon's
arithmetic. So a round that fails leaves the state spoilt, and the caller must have another.
"""

import collections
import contextlib
import os
import threading
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

from splitledger.learning.adding import KEPT, ahead
from splitledger.learning.layout import Allocate, Arrays, pack, views
from splitledger.learning.tensors import Tensors
from splitledger.protocol.models import Buffer, NonFiniteError

_BYTES_AN_OWNER = 4 << 20  # less is not worth a thread
_MOST_OWNERS = 16  # more would mainly wait for Python's lock
# An owner needs about five times its weight's size, and the budget has twice the trunk's for all.
_SHARE_IN_HAND = 2 / 5

# It changes some of a state's tensors in place and may add others, given the sums for some weights.
Update = Callable[[Tensors, Tensors], None]


def owners_for(weights: Collection[int]) -> int:
    """Returns how many owners suit this machine, and weights of these sizes in bytes.

    More could not be quicker, as the largest weight sets the least time.
    """
    useful = sum(weights) // max(_BYTES_AN_OWNER, max(weights, default=0))
    return max(1, min(useful, _MOST_OWNERS, len(os.sched_getaffinity(0))))


class _InHand:
    """Limits the size of the weights that are being updated at once. One alone may be larger."""

    def __init__(self, most_bytes: float) -> None:
        self._most_bytes, self._bytes, self._freed = most_bytes, 0, threading.Condition()

    @contextlib.contextmanager
    def holding(self, size_bytes: int) -> Iterator[None]:
        with self._freed:
            self._freed.wait_for(lambda: self._bytes <= max(0, self._most_bytes - size_bytes))
            self._bytes += size_bytes
        try:
            yield
        finally:
            with self._freed:
                self._bytes -= size_bytes
                self._freed.notify_all()


def update_in_place(
    state: memoryview, total: Buffer, update: Update, owners: int | None, allocate: Allocate
) -> memoryview:
    """Applies `update`. With `owners` of None, one call is given every tensor.

    Returns the same state, or a new one from `allocate` if the update has added tensors. Raises
    `NonFiniteError` with a tensor's name if that tensor, or its served form, is not finite.
    """
    rooms, sums = views(state), views(total)
    counters = {key: array.copy() for key, array in rooms.items() if not _weight_of(key)}

    def tensor_of(key: str) -> torch.Tensor:
        """A copy begins on a cache line, on which the bits of a user's optimiser may depend."""
        if key in counters or owners is None or not rooms[key].flags.aligned:
            return torch.tensor(counters.get(key, rooms[key]))
        return torch.from_numpy(rooms[key])

    def own(keys: list[str]) -> Arrays:
        """Returns those results for which the state has no room, as after a first round."""
        tensors = {key: tensor_of(key) for key in keys}
        update(tensors, {key: torch.tensor(sums[key]) for key in keys if key in sums})
        results = {key: tensor.detach().numpy() for key, tensor in tensors.items()}
        _require_finite(results)
        for key in [key for key in results if _fits(results[key], rooms.get(key))]:
            np.copyto(rooms[key], results.pop(key))  # which costs nothing if it lies there
        return results

    def own_in_turn(keys: list[str]) -> Arrays:
        with in_hand.holding(sum(sums[key].nbytes for key in keys if key in sums)):
            return own(keys)

    in_hand = _InHand(_SHARE_IN_HAND * len(total))
    shares = [list(rooms)] if owners is None else _shares(rooms, sums)
    if (owners or 1) == 1:
        left_over = list(map(own, shares))
    else:
        # A thread takes on the process's number of threads for an operation when it first asks.
        with ThreadPoolExecutor(owners, "owners", torch.get_num_threads) as threads:
            left_over = list(threads.map(own_in_turn, shares))
    new = {key: array for results in left_over for key, array in results.items()}
    return pack(rooms | new, allocate) if new else state


def _shares(state: Arrays, sums: Arrays) -> list[list[str]]:
    """Returns the keys of each weight that has a sum, the largest first, and last all the others.

    The counters, which belong to no weight, are in every share. All owners move them on alike.
    """
    by_weight = collections.defaultdict(list)
    for key in state:
        by_weight[_weight_of(key)].append(key)
    counters = by_weight.pop("", [])
    trained = [by_weight.pop(name) for name in sorted(sums, key=lambda name: -sums[name].nbytes)]
    others = [key for keys in by_weight.values() for key in keys]
    return [[*keys, *counters] for keys in (*trained, others)]


def _weight_of(key: str) -> str:
    """Returns the name of the weight to which a tensor belongs. It is empty for a counter."""
    return key.removeprefix(KEPT).partition(".")[2] if key.startswith(KEPT) else key


def _fits(result: np.ndarray, room: np.ndarray | None) -> bool:
    return room is not None and (room.shape, room.dtype) == (result.shape, result.dtype)


def _require_finite(state: Arrays) -> None:
    for key, values in state.items():
        # A weight that is not finite is not finite with its lead either.
        if not np.isfinite(values if key.startswith(KEPT) else ahead(state, key)).all():
            raise NonFiniteError(key)
