"""The trunk's arithmetic that only adds and scales, value by value.

Every processor rounds that alike, and NumPy can do it. So it belongs to no numeric profile, and a
trunk server does it in its own process, which has no PyTorch. NumPy lets go of Python's lock while
it computes, so the server's event loop goes on however large the trunk is.

A pass in bfloat16 leaves the lower 16 bits of nearly all its gradient's tensors zero. Those tensors
are sent and stored without them, and get them back as they are added. A sum always has 32 bits.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.learning.layout import (
    BFLOAT16,
    Allocate,
    Arrays,
    empty_like,
    private_memory,
    split,
    views,
)
from splitledger.learning.numerics import with_denormals
from splitledger.protocol.models import Buffer

KEPT = "optimiser."  # begins the name of all in a state that is not a weight
HALTED = f"{KEPT}halted"  # marks every version after a skipped round. No step may train on those.

# PyTorch's optimisers pass over a weight with no gradient, but decay one whose gradient is zero.
# So a gradient that is missing has this for every value, and no other gradient has.
MISSING = -0.0

_BLOCK_VALUES = 1 << 17  # a block of the sum stays in a core's cache while its terms are added


def is_halted(state: Buffer) -> bool:
    return HALTED in views(state)


def served_of(state: Buffer, allocate: Allocate = private_memory) -> memoryview:
    """Returns the weights that passes read, as a table in memory that `allocate` gives."""
    arrays = views(state)
    weights = {name: each for name, each in arrays.items() if not name.startswith(KEPT)}
    weights |= {name: arrays[name] for name in arrays.keys() & {HALTED}}
    table = empty_like(weights, allocate)
    for name, room in views(table).items():
        ahead(arrays, name, out=room)
    return table


def ahead(state: Arrays, name: str, out: NDArray[Any] | None = None) -> NDArray[Any]:
    """Returns a weight as it is served: with its lead, which is zero until it has one."""
    with np.errstate(over="ignore", invalid="ignore"):
        lead = state.get(f"{KEPT}lead.{name}", np.float32(0))
        return np.asarray(np.add(state[name], lead, out=out))


def pack_narrowly(gradient: Arrays, allocate: Allocate) -> memoryview:
    """Returns a table in which each tensor has 16 bits if that loses nothing, and otherwise 32."""
    arrays = dict(gradient)
    for name, values in gradient.items():
        if not np.bitwise_or.reduce(values.view(np.uint32), axis=None) & 0xFFFF:
            arrays[name] = np.broadcast_to(np.zeros((), BFLOAT16), values.shape)
    table = empty_like(arrays, allocate)
    for name, room in views(table).items():
        if room.dtype == BFLOAT16:
            bits = gradient[name].view(np.uint32)
            np.right_shift(bits, 16, out=room.view(np.uint16), casting="unsafe")
        else:
            np.copyto(room, gradient[name])
    return table


@with_denormals()  # as a server adds where no user's code has run
def add_up(
    total: Buffer | None,
    gradients: Sequence[tuple[float, Buffer]],
    allocate: Allocate | None = None,
) -> memoryview:
    """Adds weighted gradients to `total` one by one. A `total` that is writable is used up."""
    if total:
        result = _writable(total)
    else:
        shapes = {name: each.shape for name, each in views(gradients[0][1]).items()}
        zeros = {name: np.broadcast_to(np.float32(0), shapes[name]) for name in shapes}
        result = empty_like(zeros, allocate or private_memory)
    header, values = split(result)
    tables = [gradient for _, gradient in gradients]
    missing = _missing_in_all([result, *tables] if total else tables)
    # Every sum begins with +0.0, or the sign of a zero would depend on how its terms are batched.
    for name, sums in views(result).items() if total else ():
        if name not in missing and marks_missing(sums):
            sums.fill(0)
    weights = [weight for weight, _ in gradients]
    if all(split(table)[0] == header for table in tables):  # so all tensors can be added as one
        terms = [np.frombuffer(split(table)[1], np.float32) for table in tables]
        _add(np.frombuffer(values, np.float32), weights, terms, is_new=not total)
    else:
        tensors = list(map(views, tables))
        for name, sums in views(result).items():
            terms = [each[name].reshape(-1) for each in tensors]
            _add(sums.reshape(-1), weights, terms, is_new=not total)
    for name, sums in views(result).items() if missing else ():
        if name in missing:
            sums.fill(MISSING)
    return result


def _add(sums: NDArray[Any], weights: list[float], terms: list[NDArray[Any]], is_new: bool) -> None:
    for start in range(0, len(sums), _BLOCK_VALUES):
        block = sums[start : start + _BLOCK_VALUES]
        if is_new:
            block.fill(0)
        for weight, term in zip(weights, terms, strict=True):
            values = _widened(term[start : start + _BLOCK_VALUES])
            block += values if weight == 1 else values * np.float32(weight)


def _widened(values: NDArray[Any]) -> NDArray[Any]:
    if values.dtype != BFLOAT16:
        return values
    bits = values.view(np.uint16).astype(np.uint32)
    bits <<= 16
    return bits.view(np.float32)


def _missing_in_all(tables: list[Buffer]) -> set[str]:
    def is_missing(values: NDArray[Any]) -> bool:
        flat = values.reshape(-1)
        return marks_missing(_widened(flat[:1])) and marks_missing(_widened(flat))

    missing = {name for name, values in views(tables[0]).items() if is_missing(values)}
    for arrays in map(views, tables[1:] if missing else ()):
        missing = {name for name in missing if is_missing(arrays[name])}
    return missing


def marks_missing(values: NDArray[Any]) -> bool:
    """Whether the values stand for no gradient. The first nearly always shows that they do not."""
    if not values.size or (first := values.flat[0]) or not np.signbit(first):
        return False
    return not values.any() and bool(np.signbit(values).all())


def _writable(total: Buffer) -> memoryview:
    view = memoryview(total)
    return np.frombuffer(view, np.uint8).copy().data if view.readonly else view
