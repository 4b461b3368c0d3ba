"""Sends the convolutions of a pass to the chains.

The chains replace PyTorch's kernels for the CPU, which lie beneath autograd, autocast and tracing.
So all of those see the usual operations, and a second derivative is made of convolutions as usual.

One process may compute runs of either arithmetic, so each thread says for itself when the chains
are in use. PyTorch runs a backward pass on the CPU in the thread that asks for it.

The chains take every valid float32 convolution in two or three dimensions that has no groups,
transposed or not. That depends on neither the processor nor the size of the batch. PyTorch computes
the others, and says what is wrong with an invalid one.
"""

import contextlib
import functools
import threading
import warnings
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor

from splitledger.learning.chains import layers
from splitledger.learning.shortcuts import safe_for_onednn


class _Thread(threading.local):
    uses_chains = False


_this_thread = _Thread()


@contextlib.contextmanager
def using_chains(is_wanted: bool = True) -> Iterator[None]:
    """Decides who computes this thread's convolutions and matrix products, within the context."""
    before, _this_thread.uses_chains = _this_thread.uses_chains, is_wanted
    try:
        yield
    finally:
        _this_thread.uses_chains = before


def are_for_chains(*tensors: Tensor) -> bool:
    return _this_thread.uses_chains and all(each.dtype is torch.float32 for each in tensors)


@functools.cache  # which also keeps the library, and so its kernels, alive
def reroute_convolutions() -> torch.library.Library:
    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    for name, own in ("convolution", _forward), ("convolution_backward", _backward):
        either = functools.partial(own, torch.library.get_kernel(f"aten::{name}", "CPU"))
        with warnings.catch_warnings(action="ignore"):  # that a kernel is being replaced
            library.impl(name, either, "CPU", with_keyset=True)  # type: ignore[no-untyped-call]
    return library


def _forward(pytorchs: Any, keys: Any, *given: Any) -> Any:
    inputs, weight, bias, *settings = given
    layer = _covered(inputs, weight, *settings)
    if layer and (bias is None or (are_for_chains(bias) and bias.shape == layer.output_shape[1:2])):
        return layers.outputs(layer, inputs, weight, bias)
    return pytorchs.call_boxed(keys, *given)


def _backward(pytorchs: Any, keys: Any, *given: Any) -> Any:
    gradient, inputs, weight, _, *settings, wanted = given
    layer = _covered(inputs, weight, *settings)
    if layer and are_for_chains(gradient) and gradient.shape == layer.output_shape:
        return layers.gradients(layer, gradient, inputs, weight, wanted)
    tensors = safe_for_onednn(gradient, inputs, weight, stride=settings[0])
    return pytorchs.call_boxed(keys, *tensors, *given[3:])


def _covered(inputs: Tensor, weight: Tensor, *settings: Any) -> layers.Layer | None:
    stride, padding, dilation, is_transposed, output_padding, groups = settings
    if groups != 1 or not are_for_chains(inputs, weight):
        return None
    sizes = map(tuple, (stride, padding, dilation, output_padding))
    return layers.layer_of(inputs.shape, weight.shape, is_transposed, *sizes)
