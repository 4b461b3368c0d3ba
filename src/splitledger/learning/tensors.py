"""Tensors to bytes and back: named ones as safetensors, and those at a cut as their bare memory."""

import math
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import safetensors.numpy
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from splitledger.learning.adding import MISSING, marks_missing
from splitledger.learning.chains.layers import kernel
from splitledger.learning.layout import header_of, views
from splitledger.protocol.models import Buffer, NonFiniteError

Tensors = dict[str, Tensor]

_FAR_FROM_OVERFLOW = 1e30  # for a sum of squares in float32


def encode(tensors: Tensors) -> bytes:
    arrays = {name: tensor.detach().contiguous().numpy() for name, tensor in tensors.items()}
    header, order = header_of(arrays)
    return b"".join([header, *(arrays[name].data for name in order)])


def decode(encoded: Buffer) -> Tensors:
    """The caller owns the tensors, and may change them in place."""
    # Copied to torch's own memory because a kernel may choose its path by the address's alignment.
    return {name: tensor.clone() for name, tensor in decode_unaligned(encoded).items()}


def copies_of(table: Buffer, is_wanted: Callable[[str], bool] = lambda _: True) -> Tensors:
    """As `decode`, with one copy instead of two or three, for a table that can be trusted."""
    return {name: torch.tensor(array) for name, array in views(table).items() if is_wanted(name)}


def decode_unaligned(encoded: Buffer) -> Tensors:
    """A copy less, for tensors that meet only one plain operation on each value."""
    arrays = safetensors.numpy.load(bytes(encoded))
    return {name: torch.from_numpy(arrays[name]) for name in sorted(arrays)}


def in_place(table: memoryview) -> Tensors:
    """Returns the tensors of a trusted table, of which only the unaligned ones are copies."""
    return {name: _aligned(array) for name, array in views(table).items()}


def is_usable(array: NDArray[Any]) -> bool:
    """Whether a tensor can lie in its memory."""
    return bool(array.flags.writeable and array.ctypes.data % 64 == 0)


def _aligned(array: NDArray[Any]) -> Tensor:
    return torch.from_numpy(array) if is_usable(array) else torch.tensor(array)


def tensors_of(model: nn.Module) -> dict[str, Tensor]:
    """Returns more than its `state_dict`, as a bottom may have drawn any of these from a secret."""
    plain = {
        f"{place}.{name}".lstrip("."): value
        for place, module in model.named_modules()
        for name, value in vars(module).items()
        if isinstance(value, Tensor)
    }
    return plain | dict(model.named_buffers()) | dict(model.named_parameters())


def to_wire(tensor: Tensor) -> memoryview:
    """The tensor's memory, channels last. Nothing is copied if it already lies that way."""
    return tensor.detach().movedim(1, -1).contiguous().numpy().data.cast("B")


def from_wire(buffer: Buffer, study_shape: tuple[int, ...]) -> Tensor:
    """The inverse of `to_wire`."""
    channels, *rest = study_shape
    return flat_tensor(buffer, torch.float32).view(-1, *rest, channels).movedim(-1, 1)


def flat_tensor(buffer: Buffer, kind: torch.dtype) -> Tensor:
    """A writable, aligned buffer is used in place and never written."""
    return _aligned(np.frombuffer(buffer, np.uint8)).view(kind)


def require_finite(what: str, tensors: Iterable[Tensor]) -> None:
    """Also rejects values that an optimiser would overflow on squaring."""
    with np.errstate(all="ignore"):
        doubtful = [tensor for tensor in tensors if not _is_surely_finite(tensor)]
    finite_norm(what, doubtful)


def _is_surely_finite(tensor: Tensor) -> bool:
    """NumPy is three times quicker, but the order of its sum depends on the processor."""
    if tensor.dtype is not torch.float32:
        return False
    values = tensor.numpy(force=True).ravel("K")
    return bool(values.dot(values) < _FAR_FROM_OVERFLOW)


def finite_norm(what: str, tensors: Iterable[Tensor], is_compiled: bool = False) -> float:
    """As `require_finite`, and returns their norm. The compiled sum has other last bits."""
    if is_compiled:
        squares = (kernel().add_squares(each.contiguous().numpy(force=True)) for each in tensors)
        norms = [*map(math.sqrt, squares)]
    else:
        norms = [float(torch.linalg.vector_norm(tensor.detach())) for tensor in tensors]
    if not all(map(math.isfinite, norms)):
        raise NonFiniteError(f"{what} not finite")
    return math.sqrt(math.fsum(norm * norm for norm in norms))


def first_non_finite(tensors: Tensors) -> str | None:
    """The name of a tensor that holds a NaN or an infinity, if any does."""
    return next((n for n, each in tensors.items() if not np.isfinite(each.numpy()).all()), None)


def pull_back(outputs: list[tuple[Tensor, Tensor]], inputs: Tensors) -> Tensors:
    """The gradients of `inputs`, given each output with its own. Frees what autograd kept."""
    if not inputs:
        return {}
    # A part may be frozen.
    present = [pair for pair in outputs if pair[0].requires_grad and not is_missing(pair[1])]
    if not present:
        return {name: torch.full_like(each, MISSING) for name, each in inputs.items()}
    seeded = [_Seed.apply(*pair) for pair in present]  # type: ignore[no-untyped-call]
    found = torch.autograd.grad(seeded, list(inputs.values()), allow_unused=True)
    return {name: _marked(each, inputs[name]) for name, each in zip(inputs, found, strict=True)}


def slope_of(loss: Tensor, given: Tensor) -> Tensor:
    """As `pull_back` with a gradient of 1, but quicker, which counts if the loss is small."""
    if not loss.requires_grad:
        return _marked(None, given)
    return _marked(torch.autograd.grad(loss, given, allow_unused=True)[0], given)


def is_missing(gradient: Tensor) -> bool:
    """Whether it stands for no gradient at all, which is not the same as one of zero."""
    values = gradient.detach().resolve_neg()  # as one that has come through `conj` may need
    return marks_missing((values.float() if values.dtype == torch.bfloat16 else values).numpy())


def _marked(gradient: Tensor | None, of: Tensor) -> Tensor:
    if gradient is None:
        return torch.full_like(of, MISSING)
    if gradient._is_zerotensor():  # as that of `sgn` is, which has no memory to encode
        return torch.zeros_like(of)
    return torch.zeros_like(gradient) if is_missing(gradient) else gradient.resolve_neg()


class _Seed(torch.autograd.Function):
    """Stands in for `grad_outputs`, whose shape check imports sympy in a node's first step."""

    @staticmethod
    def forward(context: Any, output: Tensor, gradient: Tensor) -> Tensor:
        context.save_for_backward(gradient)
        return output.new_zeros(())

    @staticmethod
    def backward(context: Any, *_: Tensor) -> tuple[Tensor, None]:
        return context.saved_tensors[0], None
