"""How activations and their gradient cross the cut: whole, or compressed for a thin link.

Packing and unpacking are pure functions, and a pass computes with what was unpacked. So a
compressed run replays to the same bits, like any other. The gradient of rounding is taken to be 1.
"""

import math

import torch
from torch import Tensor

from splitledger.config.network import CutFormat
from splitledger.learning.tensors import flat_tensor, from_wire, to_wire
from splitledger.protocol.models import Buffer


class Wire:
    """float32: the tensor's own memory, channels last."""

    def __init__(self, study_shape: tuple[int, ...]) -> None:
        self._shape = study_shape
        self._values = math.prod(study_shape)

    @property
    def study_bytes(self) -> int:
        return 4 * self._values

    def pack(self, tensor: Tensor) -> memoryview:
        return to_wire(tensor)

    def unpack(self, buffer: Buffer) -> Tensor:
        return from_wire(buffer, self._shape)


class _Bfloat16(Wire):
    """The upper half of each float32, rounded."""

    @property
    def study_bytes(self) -> int:
        return 2 * self._values

    def pack(self, tensor: Tensor) -> memoryview:
        return to_wire(tensor.detach().bfloat16().view(torch.int16))

    def unpack(self, buffer: Buffer) -> Tensor:
        return from_wire(flat_tensor(buffer, torch.bfloat16).float().numpy().data, self._shape)


class _Int8(Wire):
    """A float32 scale for each row of each study's maps, and then a byte for each value.

    A gradient is uneven over the scan, and one scale for all of it is half as wrong again.
    """

    @property
    def study_bytes(self) -> int:
        return 4 * self._rows + self._values

    @property
    def _rows(self) -> int:
        return self._shape[1] if len(self._shape) > 2 else 1

    def pack(self, tensor: Tensor) -> memoryview:
        packed = torch.empty(len(tensor) * self.study_bytes, dtype=torch.int8)
        # A study at a time stays in the cache, and needs no second copy of the batch.
        for study, scales, levels in zip(tensor.detach(), *self._fields(packed), strict=True):
            rows = study.movedim(0, -1).reshape(self._rows, -1)
            scales.copy_(rows.abs().amax(1, keepdim=True).clamp_(min=1e-30) / 127)
            levels.copy_((rows / scales).round_())
        return packed.numpy().data.cast("B")

    def unpack(self, buffer: Buffer) -> Tensor:
        scales, levels = self._fields(flat_tensor(buffer, torch.int8))
        return from_wire(levels.float().mul_(scales).numpy().data, self._shape)

    def _fields(self, packed: Tensor) -> tuple[Tensor, Tensor]:
        studies = len(packed) // self.study_bytes
        scales, levels = packed.tensor_split([4 * self._rows * studies])
        rows = (studies, self._rows, -1)
        return scales.view(torch.float32).view(rows), levels.view(rows)


WIRES: dict[CutFormat, type[Wire]] = {"float32": Wire, "bfloat16": _Bfloat16, "int8": _Int8}
