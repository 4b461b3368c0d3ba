"""Moves the activations' gradient between its tensor and its payload, a few studies at a time.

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
from torch import Tensor

from splitledger.learning.chains.layers import kernel
from splitledger.learning.tensors import is_usable, to_wire
from splitledger.learning.wire import Bitmaps, Wire
from splitledger.protocol.models import Buffer

_MINUS_ZERO = np.float32(-0.0).tobytes()


class Flow:
    def __init__(self, tensor: Tensor, buffer: Buffer, bitmaps: Bitmaps) -> None:
        """The payload lies at the start of the buffer."""
        self.tensor, self._bitmaps, self._studies = tensor.detach(), bitmaps, 0
        self._values = np.frombuffer(to_wire(tensor), np.uint8).reshape(len(tensor), -1)
        sizes = [4 * int(np.bitwise_count(each.view(np.uint32)).sum()) for each in bitmaps]
        self._starts = [0, *itertools.accumulate(sizes or map(len, self._values))]
        self.payload = memoryview(buffer)[: self._starts[-1]]
        self.final_bytes = 0  # of a payload that leaves

    def pack(self, studies: int) -> None:
        """Puts so many of the first studies into the payload."""
        self._move(kernel().thin, studies)
        is_doubtful = _MINUS_ZERO in (bytes(self._values[0, :4]), bytes(self.payload[:4]))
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
