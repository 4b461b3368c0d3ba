"""Joins a hospital's running statistics to the trunk's part of a snapshot. It needs no PyTorch.

The log has a digest of each. So an operator's file holds them side by side, and the hospital takes
them apart again to check both before it puts its statistics in the place of the trunk's first ones.
"""

import safetensors.numpy
from safetensors import SafetensorError

from splitledger.learning.adding import KEPT

_BESIDE = "statistics."


def side_by_side(part: bytes, statistics: bytes) -> bytes:
    own = {_BESIDE + name: each for name, each in safetensors.numpy.load(statistics).items()}
    return safetensors.numpy.save(safetensors.numpy.load(part) | own)


def apart(file: bytes) -> tuple[bytes, bytes]:
    """The part and the statistics, which are empty if the file has none."""
    try:
        tensors = safetensors.numpy.load(file)
    except SafetensorError:
        return file, b""
    names = [name for name in tensors if name.startswith(_BESIDE)]
    own = {name.removeprefix(_BESIDE): tensors.pop(name) for name in names}
    return (safetensors.numpy.save(tensors), safetensors.numpy.save(own)) if own else (file, b"")


def in_place(part: bytes, statistics: bytes) -> bytes:
    """The trunk as it scores that hospital's scans."""
    if not statistics:
        return part
    own = {
        n: each for n, each in safetensors.numpy.load(statistics).items() if not n.startswith(KEPT)
    }
    return safetensors.numpy.save(safetensors.numpy.load(part) | own)
