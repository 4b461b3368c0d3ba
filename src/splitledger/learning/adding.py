"""The trunk's arithmetic that only adds and scales, value by value.

Every processor rounds that alike, and NumPy can do it. So it belongs to no numeric profile, and a
trunk server does it in its own process, which has no PyTorch. NumPy lets go of Python's lock while
it computes, so the server's event loop goes on however large the trunk is.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.learning.layout import Allocate, Arrays, empty_like, private_memory, split, views
from splitledger.protocol.models import Buffer

KEPT = "optimiser."  # begins the name of all in a state that is not a weight

# PyTorch's optimisers pass over a weight with no gradient, but decay one whose gradient is zero.
# So a gradient that is missing has this for every value, and no other gradient has.
MISSING = -0.0

_BLOCK_VALUES = 1 << 17  # a block of the sum stays in a core's cache while its terms are added


def served_of(state: Buffer, allocate: Allocate = private_memory) -> memoryview:
    """Returns the weights that passes read, as a table in memory that `allocate` gives."""
    arrays = views(state)
    weights = {name: each for name, each in arrays.items() if not name.startswith(KEPT)}
    table = empty_like(weights, allocate)
    for name, room in views(table).items():
        ahead(arrays, name, out=room)
    return table


def ahead(state: Arrays, name: str, out: NDArray[Any] | None = None) -> NDArray[Any]:
    """Returns a weight as it is served: with its lead, which is zero until it has one."""
    with np.errstate(over="ignore", invalid="ignore"):
        lead = state.get(f"{KEPT}lead.{name}", np.float32(0))
        return np.asarray(np.add(state[name], lead, out=out))


def add_up(total: Buffer | None, gradients: Sequence[tuple[float, Buffer]]) -> memoryview:
    """Adds weighted gradients to `total` one by one. A `total` that is writable is used up."""
    tables = [*([total] if total else []), *(gradient for _, gradient in gradients)]
    missing = [name for name, values in views(tables[0]).items() if marks_missing(values)]
    for arrays in map(views, tables[1:] if missing else ()):
        missing = [name for name in missing if marks_missing(arrays[name])]
    result = _writable(total) if total else _zeros_like(tables[0])
    sums, terms = _values(result), [(weight, _values(each)) for weight, each in gradients]
    for start in range(0, len(sums), _BLOCK_VALUES):
        block = slice(start, start + _BLOCK_VALUES)
        for weight, values in terms:
            sums[block] += values[block] if weight == 1 else values[block] * np.float32(weight)
    for name, values in views(result).items() if missing else ():
        if name in missing:
            values.fill(MISSING)
    return result


def marks_missing(values: NDArray[Any]) -> bool:
    """Whether the values stand for no gradient. The first nearly always shows that they do not."""
    if not values.size or (first := values.flat[0]) or not np.signbit(first):
        return False
    return not values.any() and bool(np.signbit(values).all())


def _values(gradient: Buffer) -> NDArray[np.float32]:
    """Returns all of a gradient's values as one array, as its tensors are all added alike."""
    return np.frombuffer(split(gradient)[1], np.float32)


def _writable(total: Buffer) -> memoryview:
    view = memoryview(total)
    return np.frombuffer(view, np.uint8).copy().data if view.readonly else view


def _zeros_like(gradient: Buffer) -> memoryview:
    header, _ = split(gradient)
    table = np.zeros(len(gradient), np.uint8).data
    table[: len(header)] = header
    return table
