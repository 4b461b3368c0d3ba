"""Gives tensors to the compiled kernel, and returns results that lie as PyTorch's own would."""

import functools
import importlib
import logging
import os
from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitledger.errors import BadInputError

Sizes = tuple[int, ...]
Array = NDArray[np.float32]

_LARGEST_SIZE = 2**31 - 1  # as in `kernel.c`
_CHANNELS_LAST = {2: torch.contiguous_format, 4: torch.channels_last, 5: torch.channels_last_3d}


@functools.cache
def kernel() -> ModuleType:
    """Returns the compiled module. Raises `BadInputError` if this installation lacks it."""
    try:
        compiled = importlib.import_module("splitledger.learning.chains._kernel")
    except ImportError as error:
        raise BadInputError(
            "This installation of splitledger lacks its compiled convolutions, so it cannot "
            f"compute the same bits as the job's other nodes ({error}). Install a C compiler and "
            "Python's headers (on Debian: gcc, libc6-dev and python3-dev), and then install "
            "splitledger again."
        ) from error
    library = Path(torch.__file__).with_name("lib") / "libtorch_cpu.so"
    if not compiled.use_threads_of(os.fsencode(library)):
        logging.getLogger(__name__).warning(
            "PyTorch's threads were not found in %s, so each convolution uses one thread.", library
        )
    return compiled


def unwatched() -> AbstractContextManager[None]:
    """For our own layers, which draw nothing. `KeyedDraws` would call Python for each operation."""
    guard: AbstractContextManager[None] = torch._C._DisableTorchDispatch()
    return guard


class Layer(NamedTuple):
    settings: tuple[Sizes, Sizes, Sizes]  # stride, padding and dilation
    is_transposed: bool
    output_shape: Sizes


@functools.lru_cache(maxsize=4096)
def layer_of(inputs: Sizes, weight: Sizes, is_transposed: bool, *settings: Sizes) -> Layer | None:
    """Describes a convolution in two or three dimensions, or returns None if it is not a valid one.

    The settings are its stride, padding, dilation and output padding.
    """
    axes = len(weight) - 2
    settings = tuple(each * axes if len(each) == 1 else each for each in settings)
    if axes not in (2, 3) or {len(inputs) - 2, *map(len, settings)} != {axes}:
        return None
    taken, given = weight[:2] if is_transposed else weight[1::-1]
    shape = [inputs[0], given]
    for size, taps, *each in zip(inputs[2:], weight[2:], *settings, strict=True):
        stride, padding, dilation, extra = each
        if min(stride, dilation) < 1 or padding < 0 or not 0 <= extra < max(stride, dilation):
            return None
        growth = dilation * (taps - 1) + 1 - 2 * padding
        shape.append(
            (size - 1) * stride + growth + extra if is_transposed else (size - growth) // stride + 1
        )
    sizes = (*inputs, *weight, *shape)
    if inputs[1] != taken or min(sizes) < 1 or max(*sizes, *map(max, settings)) > _LARGEST_SIZE:
        return None
    return Layer((settings[0], settings[1], settings[2]), is_transposed, tuple(shape))


def outputs(
    layer: Layer, inputs: Tensor, weight: Tensor, bias: Tensor | None, rectifies: bool = False
) -> Tensor:
    """Returns the layer's output, after a ReLU if it `rectifies`."""
    made = empty_maps(layer.output_shape)
    arrays = channels_last(inputs), made.numpy(), dense(weight), dense(bias)
    how = layer.settings, layer.is_transposed, torch.get_num_threads()
    kernel().convolve(*arrays, *how, arrays[1] if rectifies else None)
    return laid_out(made, inputs, weight)


def gradients(
    layer: Layer,
    gradient: Tensor,
    inputs: Tensor,
    weight: Tensor,
    wanted: Sequence[bool],
    rectified: Tensor | None = None,
) -> tuple[Tensor | None, Tensor | None, Tensor | None]:
    """Returns the gradients of the inputs, the weight and the bias, as far as they are `wanted`.

    `rectified` is the output, if the layer rectifies.
    """
    pulled, threads = channels_last(gradient), torch.get_num_threads()
    of_inputs = of_weight = of_bias = None
    if wanted[1] or wanted[2]:
        of_weight = weight.new_empty(weight.shape)
        of_bias = weight.new_empty(layer.output_shape[1]) if wanted[2] else None
        arrays = channels_last(inputs), pulled, dense(of_weight), dense(of_bias)
        gates = None if rectified is None else channels_last(rectified)
        kernel().correlate(*arrays, layer.settings, layer.is_transposed, threads, gates)
    if wanted[0]:
        assert rectified is None
        made = empty_maps(inputs.shape)
        arrays = pulled, made.numpy(), dense(weight), None
        kernel().convolve(*arrays, layer.settings, not layer.is_transposed, threads)
        of_inputs = laid_out(made, inputs, weight)
    return of_inputs, of_weight if wanted[1] else None, of_bias


def product(left: Tensor, right: Tensor, bias: Tensor | None = None) -> Tensor:
    """Returns `left @ right + bias`, for two matrices or two equally long stacks of matrices."""
    made, threads = left.new_empty(*left.shape[:-1], right.shape[-1]), torch.get_num_threads()
    if bias is None and left.stride(-2) == 1 != left.stride(-1):  # as for a weight's gradient
        arrays = left.numpy(force=True).mT, _in_rows(right), made.numpy()
        kernel().correlate(*arrays, None, ((), (), ()), True, threads)
    else:
        arrays = _in_rows(left), made.numpy(), right.numpy(force=True)
        kernel().convolve(*arrays, dense(bias), ((), (), ()), True, threads)
    return made


def _in_rows(matrices: Tensor) -> Array:
    return (matrices if matrices.stride(-1) == 1 else matrices.contiguous()).numpy(force=True)


def empty_maps(shape: Sizes) -> Tensor:
    layout = _CHANNELS_LAST[len(shape)]
    return torch.empty(shape, dtype=torch.float32, device="cpu", memory_format=layout)


def dense(tensor: Tensor | None) -> Array | None:
    return None if tensor is None else tensor.contiguous().numpy(force=True)


def channels_last(maps: Tensor) -> Array:
    """Returns the values with each pixel's channels side by side. Pixels may lie anyhow."""
    values = maps.numpy(force=True)
    if values.strides[1] == values.itemsize or values.shape[1] == 1:
        return values
    made = empty_maps(values.shape)
    if not values.flags.c_contiguous:
        return made.copy_(maps.detach()).numpy()
    matrices = values.reshape(*values.shape[:2], -1)
    kernel().transpose(matrices, made.movedim(1, -1).numpy(), torch.get_num_threads())
    return made.numpy()


def laid_out(made: Tensor, *given: Tensor) -> Tensor:
    """Makes a result contiguous if all that was given is, since a network may then `view` it."""
    if any(suggests_channels_last(each.shape, each.stride()) for each in given):
        return made
    plain = made.new_empty(made.shape)
    matrices = made.movedim(1, -1).numpy().reshape(made.shape[0], -1, made.shape[1])
    kernel().transpose(matrices, plain.numpy(), torch.get_num_threads())
    return plain


@functools.lru_cache(maxsize=4096)
def suggests_channels_last(shape: Sizes, strides: Sizes) -> bool:
    """Says whether strides grow from channels to columns, rows and studies. A tie counts as no."""
    reached = strides[1] * shape[1]
    for size, stride in zip(shape[:1:-1], strides[:1:-1], strict=True):
        if stride < reached:
            return False
        reached = stride * size
    return 0 < strides[1] < reached <= strides[0]
