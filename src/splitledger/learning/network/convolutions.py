"""Trains any network's `nn.Conv2d` layers more cheaply, with PyTorch's own bits.

With AVX2, oneDNN works out the gradient of a layer's filters more slowly than its other
passes, and then reads the whole gradient again for the biases. `filters.c` makes the same sums in
the same order, in one reading. Where a ReLU follows a first layer, whose maps are a network's
largest, that is done in the same reading too.

Nothing promises that oneDNN keeps to that order. So each shape of layer is first tried both ways
on made-up numbers, and is left to PyTorch unless every bit agrees. So are all of them if there was
no compiler at installation. No weight depends on which way was taken.
"""

import ctypes
import functools
import math
import threading
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from splitledger.learning import draws

_TAPS, _FILTERS = 5, 16  # as in filters.c
_MADE_UP_NUMBERS = 65521  # a prime, so that repeating them lines up with no row

_compiled = next(Path(__file__).parent.glob("_filters*.so"), None)
_is_pinned = torch.backends.cpu.get_cpu_capability() == "AVX2"  # wider vectors would beat ours

library = ctypes.CDLL(str(_compiled)) if _compiled and _is_pinned else None
_one_trial_at_a_time = threading.Lock()


def quicken(module: nn.Module) -> None:
    """Changes plain layers in place. One of a subclass may compute anything, and is left alone."""
    for layer in module.modules():
        if library and type(layer) in _QUICKER:
            layer.__class__ = _QUICKER[type(layer)]


class _Shape(NamedTuple):
    """All that PyTorch chooses a kernel by."""

    inputs: tuple[int, ...]
    weight: tuple[int, ...]
    stride: tuple[int, ...]
    padding: tuple[int, ...]
    has_bias: bool
    rectifies: bool


class _Conv2d(nn.Conv2d):
    def forward(self, input: Tensor) -> Tensor:
        shape = self.agreed_shape(input, rectifies=False)
        return self.convolve(input, shape) if shape else super().forward(input)

    def agreed_shape(self, inputs: Tensor, rectifies: bool) -> _Shape | None:
        """Nothing, if these inputs are to be left to PyTorch."""
        weight, padding = self.weight, self.padding
        if (
            isinstance(padding, str)
            or (self.groups, self.dilation, self.padding_mode) != (1, (1, 1), "zeros")
            or self.kernel_size == (1, 1)  # which oneDNN sums in another order
            or len(weight) % _FILTERS
            or not (weight.requires_grad and torch.is_grad_enabled())
            or torch.is_autocast_enabled("cpu")
            or not (_lies_channels_last(inputs) and inputs.dtype == weight.dtype == torch.float32)
        ):
            return None
        has_bias = self.bias is not None
        shape = _Shape(inputs.shape, weight.shape, self.stride, padding, has_bias, rectifies)
        with _one_trial_at_a_time:
            return shape if _agrees(shape) else None

    def convolve(self, inputs: Tensor, shape: _Shape) -> Tensor:
        maps: Tensor = _Convolution.apply(  # type: ignore[no-untyped-call]
            inputs, self.weight, self.bias, shape
        )
        return maps


class _Sequential(nn.Sequential):
    def forward(self, input: Any) -> Any:
        match list(self)[:2]:
            case [_Conv2d() as first, nn.ReLU() as second] if (
                type(second) is nn.ReLU
                and not (input.requires_grad or _is_watched(first) or _is_watched(second))
                and (shape := first.agreed_shape(input, rectifies=True))
            ):
                input, rest = first.convolve(input, shape), list(self)[2:]
            case _:
                rest = list(self)
        for layer in rest:
            input = layer(input)
        return input


_QUICKER: dict[type, type[nn.Module]] = {nn.Conv2d: _Conv2d, nn.Sequential: _Sequential}


class _Convolution(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, shape: _Shape
    ) -> Tensor:
        output = _forward(shape, inputs, weight, bias)
        context.shape = shape
        context.save_for_backward(inputs, weight, output if shape.rectifies else None)
        return output

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        shape, (inputs, weight, output) = context.shape, context.saved_tensors
        if torch.is_grad_enabled():  # the network differentiates this gradient in its turn
            gradient = gradient * (output > 0) if shape.rectifies else gradient
            return *_pytorchs(shape, inputs, weight, gradient, [True, True, shape.has_bias]), None
        gradient = gradient.contiguous(memory_format=torch.channels_last)
        of_weight, of_bias = _filter_gradients(shape, inputs, gradient, output)
        of_inputs = None
        if context.needs_input_grad[0]:
            of_inputs, _, _ = _pytorchs(shape, inputs, weight, gradient, [True, False, False])
        return of_inputs, of_weight, of_bias if shape.has_bias else None, None


def _forward(shape: _Shape, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    given = [each for each in (inputs, weight, bias) if each is not None]
    # oneDNN's own ReLU would turn NaN into zero.
    if shape.rectifies and all(math.isfinite(each.sum()) for each in given):
        rectified: Tensor = torch.ops.mkldnn._convolution_pointwise.default(
            inputs, weight, bias, shape.padding, shape.stride, [1, 1], 1, "relu", [], None
        )
        return rectified
    output = functional.conv2d(inputs, weight, bias, shape.stride, shape.padding)
    return output.relu_() if shape.rectifies else output


def _pytorchs(
    shape: _Shape, inputs: Tensor, weight: Tensor, gradient: Tensor, wanted: list[bool]
) -> Any:
    """The gradients of the inputs, the weight and the bias, where wanted."""
    layer = shape.weight[:1], shape.stride, shape.padding, [1, 1], False, [0, 0], 1
    return torch.ops.aten.convolution_backward.default(gradient, inputs, weight, *layer, wanted)


class _Work(ctypes.Structure):
    """`struct work` of filters.c."""

    _fields_ = [("pointers", ctypes.c_size_t * 7), ("counts", ctypes.c_long * 5)]


def _filter_gradients(
    shape: _Shape, inputs: Tensor, gradient: Tensor, rectified: Tensor | None
) -> tuple[Tensor, Tensor]:
    assert library is not None
    (filters, channels, *window), (down, across) = shape.weight, shape.padding
    padded = inputs.movedim(1, -1)
    if down or across:
        padded = functional.pad(padded, (0, 0, across, across, down, down)).contiguous()
    taps, corners = _offsets(shape)
    assert gradient.numel() == len(inputs) * len(corners) * filters
    of_weights, of_biases = torch.zeros(len(taps), filters), torch.zeros(filters)
    tensors = padded, gradient, rectified, taps, corners, of_weights, of_biases
    work = _Work(
        tuple(0 if tensor is None else tensor.data_ptr() for tensor in tensors),
        (len(taps), filters, len(inputs), len(corners), math.prod(padded.shape[1:])),
    )
    library.filter_gradients(ctypes.byref(work))
    by_tap = of_weights[: channels * math.prod(window)].view(*window, channels, filters)
    return by_tap.permute(3, 2, 0, 1).contiguous(), of_biases


@functools.lru_cache(maxsize=1024)
def _offsets(shape: _Shape) -> tuple[Tensor, Tensor]:
    """Of each tap from a place's corner, and of each corner, in one study's padded maps."""
    (_, channels, high, wide), (down, across) = shape.weight, shape.stride
    rows, columns = np.add(shape.inputs[2:], np.multiply(2, shape.padding))
    pixels = channels * np.arange(rows * columns).reshape(rows, columns)
    taps = (pixels[:high, :wide, None] + np.arange(channels)).ravel()
    corners = pixels[: rows - high + 1 : down, : columns - wide + 1 : across].flatten()
    return torch.tensor(np.pad(taps, (0, -len(taps) % _TAPS), "edge")), torch.tensor(corners)


@functools.lru_cache(maxsize=1024)
@torch.no_grad()
def _agrees(shape: _Shape) -> bool:
    inputs, weight = _made_up_maps(shape.inputs), _made_up(shape.weight)
    bias = _made_up(shape.weight[:1]) if shape.has_bias else None
    output = functional.conv2d(inputs, weight, bias, shape.stride, shape.padding)
    if not _lies_channels_last(output):
        return False
    if shape.rectifies and not _same_bits(output.relu_(), _forward(shape, inputs, weight, bias)):
        return False
    gradient = _made_up_maps(output.shape)
    ours = _filter_gradients(shape, inputs, gradient, output if shape.rectifies else None)
    if shape.rectifies:
        torch.ops.aten.threshold_backward.grad_input(gradient, output, 0, grad_input=gradient)
    _, *theirs = _pytorchs(shape, inputs, weight, gradient, [False, True, shape.has_bias])
    return _same_bits(ours[0], theirs[0]) and (bias is None or _same_bits(ours[1], theirs[1]))


def _made_up(shape: tuple[int, ...]) -> Tensor:
    numbers = torch.tensor(draws.uniform((_MADE_UP_NUMBERS,), "made-up numbers", *shape)) - 0.5
    count = math.prod(shape)
    return numbers.repeat(math.ceil(count / len(numbers)))[:count].view(shape)


def _made_up_maps(shape: tuple[int, ...]) -> Tensor:
    studies, channels, *sides = shape
    return _made_up((studies, *sides, channels)).movedim(-1, 1)


def _same_bits(one: Tensor, other: Tensor) -> bool:
    return torch.equal(one.view(torch.int32), other.view(torch.int32))


def _lies_channels_last(maps: Tensor) -> bool:
    if maps.dim() != 4 or not maps.numel():
        return False
    _, channels, rows, columns = maps.shape
    return maps.stride() == (rows * columns * channels, 1, columns * channels, channels)


def _is_watched(layer: nn.Module) -> bool:
    """Whether anyone would miss a call of it."""
    forward = layer._forward_pre_hooks or layer._forward_hooks or "forward" in vars(layer)
    return bool(forward or layer._backward_pre_hooks or layer._backward_hooks)
