"""The trunk's arithmetic that only adds and scales, value by value.

Every processor rounds that alike, and NumPy can do it. So it belongs to no numeric profile, and a
trunk server does it in its own process, which has no PyTorch.
"""

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

KEPT = "optimiser."  # begins the name of all in a state that is not a weight

Arrays = dict[str, NDArray[np.float32]]


class Adding:
    """Implements `served` and `add` of `TrunkModel`."""

    def served(self, state: bytes) -> bytes:
        return safetensors.numpy.save(ahead(safetensors.numpy.load(state)))

    def add(self, total: bytes | None, gradients: list[tuple[float, bytes]]) -> bytes:
        header, first = split(total or gradients[0][1])
        sums = first.copy() if total else np.zeros_like(first)
        for weight, gradient in gradients:
            _, terms = split(gradient)
            sums += terms if weight == 1 else terms * np.float32(weight)
        return header + sums.data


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
