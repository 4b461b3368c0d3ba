"""The trunk's arithmetic that only adds and scales, value by value.

Every processor rounds that alike, and NumPy can do it. So it belongs to no numeric profile, and a
trunk server does it in its own process, which has no PyTorch.
"""

import json
from collections.abc import Iterator
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

KEPT = "optimiser."  # begins the name of all in a state that is not a weight

# PyTorch's optimisers pass over a weight with no gradient, but decay one whose gradient is zero.
# So a gradient that is missing has this for every value, and no other gradient has.
MISSING = -0.0

Arrays = dict[str, NDArray[np.float32]]


class Adding:
    """Implements `served` and `add` of `TrunkModel`."""

    def served(self, state: bytes) -> bytes:
        return safetensors.numpy.save(ahead(safetensors.numpy.load(state)))

    def add(self, total: bytes | None, gradients: list[tuple[float, bytes]]) -> bytes:
        header, first = split(total or gradients[0][1])
        sums = first.copy() if total else np.zeros_like(first)
        missing = [span for span in _spans_in(header) if marks_missing(first[span])]
        for weight, gradient in gradients:
            _, terms = split(gradient)
            sums += terms if weight == 1 else terms * np.float32(weight)
            missing = [span for span in missing if marks_missing(terms[span])]
        for span in missing:
            sums[span] = MISSING
        return header + sums.data


def marks_missing(values: NDArray[Any]) -> bool:
    """The first value nearly always shows that they do not."""
    if not values.size or (first := values.flat[0]) or not np.signbit(first):
        return False
    return not values.any() and bool(np.signbit(values).all())


def _spans_in(header: bytes) -> Iterator[slice]:
    """Where each tensor lies in the array that `split` gives."""
    for described in json.loads(header[8:]).values():
        yield slice(*(offset_bytes // 4 for offset_bytes in described["data_offsets"]))


def ahead(state: Arrays) -> Arrays:
    """The weights that are served: each with its lead, which is zero until it has one."""
    with np.errstate(over="ignore", invalid="ignore"):
        return {
            name: np.asarray(each + state.get(f"{KEPT}lead.{name}", np.float32(0)))
            for name, each in state.items()
            if not name.startswith(KEPT)
        }


def split(encoded: bytes) -> tuple[bytes, NDArray[np.float32]]:
    """The header, and all values as one array: for tensors that are all treated alike."""
    header_bytes = 8 + int.from_bytes(encoded[:8], "little")
    return encoded[:header_bytes], np.frombuffer(encoded, np.float32, offset=header_bytes)
