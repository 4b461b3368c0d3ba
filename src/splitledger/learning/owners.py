"""Shares a round's update among threads, each of which owns one weight at a time.

A built-in optimiser updates a weight from that weight's own gradient and its own kept tensors. So
the bits do not depend on how many owners there are, or on which of them takes which weight. A
user's optimiser may look across weights, and is therefore given all of them at once.

An owner copies a weight's tensors out of the old state, updates the copies, and writes them into
the new state. The old state stays as it was. A round that fails or must be skipped so needs no
undoing, and a checkpoint can be sent while the next round is computed.
"""

import collections
import os
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

from splitledger.learning.adding import KEPT, ahead
from splitledger.learning.layout import Allocate, Arrays, empty_like, pack, views
from splitledger.learning.tensors import Tensors
from splitledger.protocol.models import Buffer, NonFiniteError

_BYTES_AN_OWNER = 4 << 20  # less is not worth a thread

# It changes some of a state's tensors in place and may add others, given the sums for some weights.
Update = Callable[[Tensors, Tensors], None]


def owners_for(weights: Collection[int], threads_each: int) -> int:
    """Returns how many owners suit this machine, and weights of these sizes in bytes.

    The largest weight sets the least time anyway. An owner needs about six times that weight's
    size, so all of them together need at most three times the trunk's.
    """
    useful = sum(weights) // max(_BYTES_AN_OWNER, 2 * max(weights, default=0))
    return max(1, min(useful, len(os.sched_getaffinity(0)) // threads_each))


def updated(
    state: Buffer, total: Buffer, update: Update, owners: int | None, allocate: Allocate
) -> memoryview:
    """Returns the state after `update`. With `owners` of None, one call is given every tensor.

    Raises `NonFiniteError` with a tensor's name if that tensor, or its served form, is not finite.
    """
    before, sums = views(state), views(total)
    after = empty_like(before, allocate)
    rooms = views(after)

    def own(keys: list[str]) -> Arrays:
        """Returns those results for which the new state has no room, as after a first round."""
        tensors = {key: torch.tensor(before[key]) for key in keys}  # which aligns them
        update(tensors, {key: torch.tensor(sums[key]) for key in keys if key in sums})
        results = {key: tensor.detach().numpy() for key, tensor in tensors.items()}
        _require_finite(results)
        for key in [key for key in results if _fits(results[key], rooms.get(key))]:
            np.copyto(rooms[key], results.pop(key))
        return results

    shares = [list(before)] if owners is None else _shares(before, sums)
    if (owners or 1) == 1:
        left_over = list(map(own, shares))
    else:
        # A thread takes on the process's number of threads for an operation when it first asks.
        with ThreadPoolExecutor(owners, "owners", torch.get_num_threads) as threads:
            left_over = list(threads.map(own, shares))
    new = {key: array for results in left_over for key, array in results.items()}
    return pack(rooms | new, allocate) if new else after


def _shares(state: Arrays, sums: Arrays) -> list[list[str]]:
    """Returns the keys of each weight that has a sum, the largest first, and last all the others.

    The counters, which belong to no weight, are in every share. All owners move them on alike.
    """
    by_weight = collections.defaultdict(list)
    for key in state:
        by_weight[key.removeprefix(KEPT).partition(".")[2] if key.startswith(KEPT) else key].append(
            key
        )
    counters = by_weight.pop("", [])
    trained = [by_weight.pop(name) for name in sorted(sums, key=lambda name: -sums[name].nbytes)]
    others = [key for keys in by_weight.values() for key in keys]
    return [[*keys, *counters] for keys in (*trained, others)]


def _fits(result: np.ndarray, room: np.ndarray | None) -> bool:
    return room is not None and (room.shape, room.dtype) == (result.shape, result.dtype)


def _require_finite(state: Arrays) -> None:
    for key, values in state.items():
        # A weight that is not finite is not finite with its lead either.
        if not np.isfinite(values if key.startswith(KEPT) else ahead(state, key)).all():
            raise NonFiniteError(key)
