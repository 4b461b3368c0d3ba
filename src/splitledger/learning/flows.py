"""Moves activations or their gradient between a tensor and a payload, a few studies at a time.

That is for the formats that round nothing. A float32 payload is the tensor's own memory, and a
sparse one has each study's values after the last one's. The other formats cross whole.

A gradient that begins with -0.0 may be a missing one, which `wire.py` can tell only from all of it.
So such a gradient does not flow either.
"""

import bisect
import itertools
from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitledger.config.network import FEWEST_WITHOUT_ZEROS
from splitledger.learning.chains.layers import kernel
from splitledger.learning.chains.tiles import LastLayer
from splitledger.learning.tensors import from_wire, is_usable, to_wire
from splitledger.learning.wire import Bitmaps, Wire
from splitledger.protocol.models import Buffer

_MINUS_ZERO = np.float32(-0.0).tobytes()


class SparseActivations:
    """Those that are arriving. Each study's bitmap says where the next study begins."""

    def __init__(self, wire: Wire, payload: Buffer, shape: tuple[int, ...]) -> None:
        self._payload, self._bitmap_bytes = memoryview(payload), wire.cut.bitmap_bytes
        self.tensor = from_wire(torch.empty(shape, dtype=torch.float32).numpy().data, shape[1:])
        self._values, self._done_bytes = _rows(self.tensor), 0
        self.bitmaps: Bitmaps = []

    def unpack(self, arrived_bytes: int) -> int:
        """Puts the studies that have arrived into the tensor. Returns how many those are."""
        for values in self._values[len(self.bitmaps) :]:
            if (start := self._done_bytes + self._bitmap_bytes) > arrived_bytes:
                break
            bitmap = np.array(self._payload[self._done_bytes : start])
            if (end := start + _marked_bytes(bitmap)) > arrived_bytes:
                break
            kernel().fill(values, bitmap, self._payload[start:end], 4)
            self.bitmaps.append(bitmap)
            self._done_bytes = end
        return len(self.bitmaps)

    def finish(self) -> bool:
        """Unpacks the rest. Returns False if the payload has another number of studies."""
        size_bytes = len(self._payload)
        return self.unpack(size_bytes) == len(self._values) and self._done_bytes == size_bytes


def without_zeros(wire: Wire, last: LastLayer, output: Tensor) -> tuple[memoryview, Bitmaps]:
    """Finishes a bottom's output, and packs each tile while it is in the cache."""
    values, bitmap_bytes = _rows(output), wire.cut.bitmap_bytes
    bitmaps = [*np.zeros((len(values), bitmap_bytes), np.uint8)]
    payload, end = np.empty(len(values) * wire.study_bytes, np.uint8), 0
    for first, studies in itertools.pairwise([0, *last.ends_of_tiles(values[0].nbytes)]):
        last.forward_until(studies)
        for study, bitmap in zip(values[first:studies], bitmaps[first:studies], strict=True):
            kernel().mark(study, bitmap)
            payload[end : (end := end + bitmap_bytes)] = bitmap
            end += kernel().thin(study, bitmap, payload[end:], 4)
    return payload[:end].data, bitmaps


class Flow:
    """A gradient, whose bitmaps both ends know."""

    def __init__(self, tensor: Tensor, buffer: Buffer, bitmaps: Bitmaps) -> None:
        """The payload lies at the start of the buffer."""
        self.tensor, self._bitmaps, self._studies = tensor.detach(), bitmaps, 0
        self._values = _rows(tensor)
        sizes = [*map(_marked_bytes, bitmaps)]
        self._starts = [0, *itertools.accumulate(sizes or map(len, self._values))]
        self.payload = memoryview(buffer)[: self._starts[-1]]
        self.final_bytes = 0  # of a payload that leaves

    def pack(self, studies: int) -> None:
        """Puts so many of the first studies into the payload."""
        self._move(kernel().thin, studies)
        is_doubtful = _MINUS_ZERO in (bytes(self._values[0, :4]), bytes(self.payload[:4]))
        if self._bitmaps and studies < (every := len(self._values)):
            # A watcher sees the size of each burst, which must not be that of a single scan.
            studies = max(0, min(studies, every - FEWEST_WITHOUT_ZEROS))
            studies -= studies % FEWEST_WITHOUT_ZEROS
        self.final_bytes = 0 if is_doubtful else self._starts[studies]

    def unpack(self, arrived_bytes: int) -> int:
        """Puts the studies that have arrived into the tensor. Returns how many those are."""
        self._move(kernel().fill, bisect.bisect(self._starts, arrived_bytes) - 1)
        return self._studies

    def stands_for(self, payload: Buffer) -> bool:
        """Whether unpacking all of it here gives what the wire would make of that payload."""
        own, other = (np.frombuffer(each, np.uint8) for each in (self.payload, payload))
        return own.ctypes.data == other.ctypes.data and bytes(own[:4]) != _MINUS_ZERO

    def _move(self, move: Callable[..., int], studies: int) -> None:
        for study in range(self._studies, studies) if self._bitmaps else ():
            part = self.payload[self._starts[study] : self._starts[study + 1]]
            move(self._values[study], self._bitmaps[study], part, 4)
        self._studies = max(self._studies, studies)


def can_flow(wire: Wire, buffer: Buffer) -> bool:
    if wire.is_plain:
        return is_usable(np.frombuffer(buffer, np.uint8))
    return wire.is_exact and not memoryview(buffer).readonly


def arriving_in(buffer: Buffer, wire: Wire, like: Tensor, bitmaps: Bitmaps) -> Flow:
    """`like` is the activations, channels last."""
    return Flow(wire.unpack(buffer) if wire.is_plain else torch.empty_like(like), buffer, bitmaps)


def _rows(tensor: Tensor) -> NDArray[np.uint8]:
    """The memory of each study of a tensor that lies channels last."""
    return np.frombuffer(to_wire(tensor), np.uint8).reshape(len(tensor), -1)


def _marked_bytes(bitmap: NDArray[np.uint8]) -> int:
    return 4 * int(np.bitwise_count(bitmap.view(np.uint32)).sum())
