"""How activations and their gradient cross the cut: whole, rounded, or without their zeros.

Packing and unpacking are pure functions, and a pass computes with what was unpacked. So a
compressed run replays to the same bits, like any other. The gradient of rounding is taken to be 1.

A *sparse* cut wraps one of the other formats, and gives the same weights as that. It leaves out the
activations that are +0.0, and their gradient, which `network/zeros.py` has shown to be of no use.
The size of such a message counts its zeros, and TLS hides no size. So only a full training batch,
which is a secret choice of several studies, leaves them out: see `has_zeros_sent`.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.network import FEWEST_WITHOUT_ZEROS, CutFormat
from splitledger.learning.adding import MISSING, marks_missing
from splitledger.learning.chains.layers import kernel
from splitledger.learning.tensors import flat_tensor, from_wire, is_missing, to_wire
from splitledger.protocol.models import Buffer, Cut

Bitmaps = list[NDArray[np.uint8]]  # one for each study

_CACHED_VALUES = 1 << 17


class Wire:
    """float32: the tensor's own memory, channels last."""

    value_bytes = 4

    def __init__(self, study_shape: tuple[int, ...]) -> None:
        self._shape = study_shape
        self._values = math.prod(study_shape)
        self.study_bytes = self.scale_bytes + self.value_bytes * self._values  # at most
        # What a study's packed forms weigh, while they lie in memory beside its tensor.
        self.copied_bytes = self.study_bytes if self.value_bytes < 4 else 0
        self.cut = Cut(self.study_bytes, feature_bytes=0)

    @property
    def is_plain(self) -> bool:
        """Whether a payload is the tensor's own memory, so that a tile of one is a tile of both."""
        return type(self) is Wire

    @property
    def is_exact(self) -> bool:
        """Whether it rounds no value."""
        return self.cut.value_bytes == self.value_bytes == 4

    @property
    def scale_bytes(self) -> int:
        """Of one study. The scales of all studies come before all values."""
        return 0

    def pack(self, tensor: Tensor, with_zeros: bool = False) -> memoryview:
        return to_wire(tensor)

    def unpack(self, buffer: Buffer) -> Tensor:
        return from_wire(buffer, self._shape)

    def unpack_with(self, buffer: Buffer, bitmaps: Bitmaps) -> Tensor:
        """As `unpack`, for a caller that has already found the `bitmaps_in` it."""
        return self.unpack(buffer)

    def bitmaps_in(self, activations: Buffer) -> Bitmaps:
        return []

    def pack_gradient(self, tensor: Tensor, bitmaps: Bitmaps) -> memoryview:
        return self.pack(tensor)

    def unpack_gradient(self, buffer: Buffer, bitmaps: Bitmaps) -> Tensor:
        return self.unpack(buffer)


class _Bfloat16(Wire):
    """The upper half of each float32, rounded."""

    value_bytes = 2

    def pack(self, tensor: Tensor, with_zeros: bool = False) -> memoryview:
        return to_wire(tensor.detach().bfloat16().view(torch.int16))

    def unpack(self, buffer: Buffer) -> Tensor:
        return from_wire(flat_tensor(buffer, torch.bfloat16).float().numpy().data, self._shape)


class _Int8(Wire):
    """A float32 scale for each row of each study's maps, and then a byte for each value.

    A gradient is uneven over the scan, and one scale for all of it is half as wrong again. Where a
    study has several tensors, each has a scale of its own, or one of large values would round the
    others to zero.
    """

    value_bytes = 1

    def __init__(self, study_shape: tuple[int, ...], lengths: Sequence[int] = ()) -> None:
        values, rows = math.prod(study_shape), study_shape[1] if len(study_shape) > 2 else 1
        assert sum(lengths) == values or not lengths
        # How many rows follow each other, and how long they are.
        self._runs = [(1, each) for each in lengths] or [(rows, values // rows)]
        super().__init__(study_shape)

    @property
    def scale_bytes(self) -> int:
        return 4 * sum(rows for rows, _ in self._runs)

    def pack(self, tensor: Tensor, with_zeros: bool = False) -> memoryview:
        packed = torch.empty(len(tensor) * self.study_bytes, dtype=torch.int8)
        # A few studies at a time stay in the cache, and need no second copy of the batch.
        step = max(1, _CACHED_VALUES // self._values)
        pieces = (each.split(step) for each in (tensor.detach(), *self._fields(packed)))  # type: ignore[no-untyped-call]
        for studies, *fields in zip(*pieces, strict=True):
            for rows, scales, levels in self._by_run(studies.movedim(1, -1).flatten(1), *fields):
                scales.copy_(rows.abs().amax(2, keepdim=True).clamp_(min=1e-30) / 127)
                levels.copy_((rows / scales).round_())
        if is_missing(tensor):  # no level has a sign
            self._fields(packed)[0].fill_(MISSING)
        return packed.numpy().data.cast("B")

    def unpack(self, buffer: Buffer) -> Tensor:
        fields = self._fields(flat_tensor(buffer, torch.int8))
        for rows, scales, _ in self._by_run(values := fields[1].float(), *fields):
            rows.mul_(scales)
        return from_wire(values.numpy().data, self._shape)

    def _fields(self, packed: Tensor) -> tuple[Tensor, Tensor]:
        """The scales and the levels, a row for each study."""
        studies = len(packed) // self.study_bytes
        scales, levels = packed.tensor_split([self.scale_bytes * studies])
        return scales.view(torch.float32).view(studies, -1), levels.view(studies, -1)

    def _by_run(self, values: Tensor, scales: Tensor, levels: Tensor) -> Iterator[list[Tensor]]:
        """Yields views of all three, as studies × rows × what a row has."""
        first_row = first = 0
        for rows, length in self._runs:
            own = slice(first, first := first + rows * length)
            own_scales = scales[:, first_row : (first_row := first_row + rows)]
            given = values[:, own], own_scales, levels[:, own]
            yield [torch.unflatten(each, 1, (rows, -1)) for each in given]


class _Sparse(Wire):
    """Study after study: its bitmap, any scales, and the values that the bitmap marks.

    A gradient has no bitmaps, since the hospital knows them.
    """

    def __init__(self, whole: Wire) -> None:
        self._whole, self._values = whole, whole._values
        self._kind = np.dtype(f"u{whole.value_bytes}")
        self._bitmap_bytes = Cut(0, 0, self._values).bitmap_bytes
        self.study_bytes = self._bitmap_bytes + whole.study_bytes
        self.copied_bytes = whole.copied_bytes + self.study_bytes
        self.cut = Cut(self.study_bytes, 0, self._values, whole.value_bytes)

    def pack(self, tensor: Tensor, with_zeros: bool = False) -> memoryview:
        # By their bits, so that -0.0 is sent. And before rounding, as a value that is rounded to
        # zero still needs its gradient.
        laid_out = to_wire(tensor)
        bitmaps = np.zeros((len(tensor), self._bitmap_bytes), np.uint8)
        studies = np.frombuffer(laid_out, np.uint32).reshape(len(tensor), -1)
        for bitmap, study in zip(bitmaps, studies, strict=True):
            kernel().mark(np.ones_like(study) if with_zeros else study, bitmap)
        return self._thinned(from_wire(laid_out, self._whole._shape), [*bitmaps], is_sent=True)

    def unpack(self, buffer: Buffer) -> Tensor:
        return self.unpack_with(buffer, self.bitmaps_in(buffer))

    def unpack_with(self, buffer: Buffer, bitmaps: Bitmaps) -> Tensor:
        return self._filled(buffer, bitmaps, self._bitmap_bytes)

    def bitmaps_in(self, activations: Buffer) -> Bitmaps:
        """They are copies, so that the activations can be freed or written over."""
        if not (studies := self.cut.split(activations)):
            raise ValueError("the bitmaps do not account for the activations")
        return [np.array(study[: self._bitmap_bytes]) for study in studies]

    def pack_gradient(self, tensor: Tensor, bitmaps: Bitmaps) -> memoryview:
        packed = self._thinned(tensor, bitmaps, is_sent=False)
        if self._says_missing(packed) and not is_missing(tensor):
            np.frombuffer(packed, np.uint8).fill(0)
        return packed

    def unpack_gradient(self, buffer: Buffer, bitmaps: Bitmaps) -> Tensor:
        gradient = self._filled(buffer, bitmaps, bitmap_bytes=0)
        return gradient.fill_(MISSING) if self._says_missing(buffer) else gradient

    def _says_missing(self, gradient: Buffer) -> bool:
        size_bytes = self._kind.itemsize
        return size_bytes > 1 and marks_missing(np.frombuffer(gradient, f"f{size_bytes}"))

    def _thinned(self, tensor: Tensor, bitmaps: Bitmaps, is_sent: bool) -> memoryview:
        """`is_sent` says whether the bitmaps are."""
        packed, end = np.empty(len(bitmaps) * self.study_bytes, np.uint8), 0
        fields = self._fields(np.frombuffer(self._whole.pack(tensor), np.uint8))
        for bitmap, scales, values in zip(bitmaps, *fields, strict=True):
            for piece in (bitmap, scales) if is_sent else (scales,):
                packed[end : (end := end + len(piece))] = piece
            end += kernel().thin(values, bitmap, packed[end:], values.itemsize)
        return packed[:end].data

    def _filled(self, buffer: Buffer, bitmaps: Bitmaps, bitmap_bytes: int) -> Tensor:
        """`bitmap_bytes` is what to skip before each study."""
        whole = torch.empty(len(bitmaps) * self._whole.study_bytes, dtype=torch.uint8).numpy()
        rest = np.frombuffer(buffer, np.uint8)
        for bitmap, scales, values in zip(bitmaps, *self._fields(whole), strict=True):
            scales[:] = rest[bitmap_bytes : (start := bitmap_bytes + len(scales))]
            rest = rest[start + kernel().fill(values, bitmap, rest[start:], values.itemsize) :]
        return self._whole.unpack(whole.data)

    def _fields(self, whole: NDArray[np.uint8]) -> tuple[NDArray[np.uint8], NDArray[Any]]:
        """The scales and the values of a payload in the other format, a row for each study."""
        studies, scale_bytes = len(whole) // self._whole.study_bytes, self._whole.scale_bytes
        scales, values = np.split(whole, [studies * scale_bytes])
        return scales.reshape(studies, scale_bytes), values.view(self._kind).reshape(studies, -1)


def has_zeros_sent(job: Job, hospital: str, studies: int) -> bool:
    """Returns whether a training batch of so many studies keeps its zeros, as all scores do."""
    return studies < max(FEWEST_WITHOUT_ZEROS, job.batch_studies(hospital, 0))


def wire_of(cut: CutFormat, study_shape: tuple[int, ...], lengths: Sequence[int] = ()) -> Wire:
    """If a study has several tensors, `lengths` counts the values of each, in the wire's order."""
    if cut.endswith("int8"):
        whole: Wire = _Int8(study_shape, lengths)
    else:
        whole = _Bfloat16(study_shape) if cut.endswith("bfloat16") else Wire(study_shape)
    return _Sparse(whole) if cut.startswith("sparse") else whole
