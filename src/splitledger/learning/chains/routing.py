"""Sends the convolutions and the attention of a pass to the chains.

The chains replace PyTorch's kernels for the CPU, which lie beneath autograd, autocast and tracing.
So all of those see the usual operations, and a second derivative is made of convolutions as usual.

One process may compute runs of either arithmetic, so each thread says for itself when the chains
are in use. PyTorch runs a backward pass on the CPU in the thread that asks for it.

The chains take every valid float32 convolution in two or three dimensions that has no groups,
transposed or not. They take attention that has no mask and at most about 1,000 tokens. Neither rule
depends on the processor or on the size of the batch. PyTorch computes all other layers, and says
what is wrong with an invalid one.
"""

import contextlib
import functools
import math
import threading
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor

from splitledger.config.versions import FOURTH
from splitledger.learning import norms
from splitledger.learning.chains import attention, layers
from splitledger.learning.shortcuts import fails_in_bfloat16, safe_for_onednn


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
def reroute_layers() -> torch.library.Library:
    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    kernels: dict[str, Callable[..., Any]] = {
        "convolution": _convolution,
        "convolution_backward": _convolution_backward,
        "_scaled_dot_product_flash_attention_for_cpu": _attention,
        "_scaled_dot_product_flash_attention_for_cpu_backward": _attention_backward,
        **norms.KERNELS,
    }
    for name, own in kernels.items():
        either = functools.partial(own, torch.library.get_kernel(f"aten::{name}", "CPU"))
        with warnings.catch_warnings(action="ignore"):  # that a kernel is being replaced
            library.impl(name, either, "CPU", with_keyset=True)  # type: ignore[no-untyped-call]
    return library


def covered(
    inputs: Tensor, weight: Tensor, bias: Tensor | None, *settings: Any
) -> layers.Layer | None:
    """Returns the layer with these arguments of `torch.convolution`, if the chains compute it."""
    stride, padding, dilation, is_transposed, output_padding, groups = settings
    if groups != 1 or not are_for_chains(inputs, weight, weight if bias is None else bias):
        return None
    sizes = map(tuple, (stride, padding, dilation, output_padding))
    layer = layers.layer_of(inputs.shape, weight.shape, is_transposed, *sizes)
    return layer if layer and (bias is None or bias.shape == layer.output_shape[1:2]) else None


def _convolution(pytorchs: Any, keys: Any, *given: Any) -> Any:
    if layer := covered(*given):
        return layers.outputs(layer, *given[:3])
    return pytorchs.call_boxed(keys, *given)


def _convolution_backward(pytorchs: Any, keys: Any, *given: Any) -> Any:
    gradient, inputs, weight, _, *settings, wanted = given
    layer = covered(inputs, weight, None, *settings)
    if layer and are_for_chains(gradient) and gradient.shape == layer.output_shape:
        return layers.gradients(layer, gradient, inputs, weight, wanted)
    is_new = norms.arithmetic_now() > FOURTH.arithmetic
    if is_new and fails_in_bfloat16(gradient, inputs, weight, settings[2], settings[3]):
        wide = (each.float() for each in (gradient, inputs, weight))
        found = _convolution_backward(pytorchs, keys, *wide, *given[3:])
        return tuple(None if each is None else each.bfloat16() for each in found)
    tensors = safe_for_onednn(gradient, inputs, weight, stride=settings[0])
    return pytorchs.call_boxed(keys, *tensors, *given[3:])


def _attention(pytorchs: Any, keys: Any, *given: Any, **named: Any) -> Any:
    if scale := _scale_if_covered(given[:3], given[3:], **named):
        return attention.forward(given[0], given[1], given[2], scale)
    return pytorchs.call_boxed(keys, *given, **named)


def _attention_backward(pytorchs: Any, keys: Any, *given: Any, **named: Any) -> Any:
    if scale := _scale_if_covered(given[1:4], given[6:], **named):
        return attention.backward(given[0], given[1], given[2], given[3], given[4], scale)
    return pytorchs.call_boxed(keys, *given, **named)


def _scale_if_covered(
    tensors: Sequence[Tensor],
    dropout_and_is_causal: Sequence[Any],
    attn_mask: Tensor | None = None,
    scale: float | None = None,
) -> float | None:
    is_plain = attn_mask is None and not any(dropout_and_is_causal)
    if not (is_plain and are_for_chains(*tensors) and attention.is_covered(*tensors)):
        return None
    return 1 / math.sqrt(tensors[0].shape[-1]) if scale is None else scale
