"""Keeps the norm layers of a pass right, although its maps lie channels last.

A user's own training has plain tensors. For tensors that lie channels last, PyTorch's kernels for
the CPU have two faults:

- A backward pass can misread a gradient that lies otherwise than the layer's input. That happens to
  InstanceNorm in every batch of one study. So the gradient is first laid out as the input is.
- A sum takes one value after another in float32. Over n values of a constant background, it is off
  by about n × 1e-8, which is 10% for a large volume. So a long sum is made in pairs instead.

The functions here do that with PyTorch's operations. From arithmetic 4 on, `chains/normalising.py`
takes over for all dense maps of float32 or bfloat16, and is several times quicker. For an earlier
job, it takes over only where it has the same bits.

As in `chains/routing.py`, the kernels are replaced beneath autograd, and each thread says for
itself when that applies. journal/norms.md has the measurements.
"""

import contextlib
import functools
import threading
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splitledger.config.versions import NEWEST, SECOND, THIRD
from splitledger.learning.chains import normalising

_COLUMNS_AT_ONCE = 64  # PyTorch adds these in the compiled order, and any left over in another
_LONGEST_SUM = 1 << 14  # that is left to PyTorch. Changing it changes what a log replays to.


class _Thread(threading.local):
    arithmetic = 0


_this_thread = _Thread()


@contextlib.contextmanager
def mending_norms(arithmetic: int = NEWEST.arithmetic) -> Iterator[None]:
    before, _this_thread.arithmetic = _this_thread.arithmetic, arithmetic
    try:
        yield
    finally:
        _this_thread.arithmetic = before


def arithmetic_now() -> int:
    """Returns that of the pass which this thread is computing, or 0."""
    return _this_thread.arithmetic


def compiles(inputs: Tensor, *vectors: Tensor | None) -> bool:
    """Whether this thread gives a norm of these maps, with these weights, to the compiled code."""
    return _this_thread.arithmetic > THIRD.arithmetic and _is_covered(inputs, *vectors)


def _is_covered(inputs: Tensor, *vectors: Tensor | None) -> bool:
    return not _is_plain(inputs) and normalising.is_covered(inputs, *vectors)


def _keeps_bits(inputs: Tensor, *vectors: Tensor | None) -> bool:
    """Whether the compiled code would give what `_batch_norm` and its backward pass do."""
    channels = inputs.shape[1]
    is_in_order = channels % _COLUMNS_AT_ONCE == 0 and torch.get_num_threads() == 1
    return is_in_order and _has_long_sums(inputs, channels) and _is_covered(inputs, *vectors)


def _batch_norm(pytorchs: Any, inputs: Tensor, *given: Any) -> Any:
    weight, bias, running_mean, running_var, is_training, momentum, eps = given
    if is_training and (compiles(inputs, *given[:4]) or _keeps_bits(inputs, *given[:4])):
        output, statistics = normalising.forward(inputs, weight, bias, None, eps)
        normalising.blend(running_mean, running_var, statistics, momentum, inputs)
        return output, torch.from_numpy(statistics[0, 0]), torch.from_numpy(statistics[1, 0])
    if not (is_training and _has_long_sums(inputs, inputs.shape[1])):
        return pytorchs(inputs, *given)
    rows = _rows(inputs)
    centred = rows - (mean := rows.mean(0))
    variance = _products(centred, centred) / len(rows)
    if running_mean is not None:
        running_mean.mul_(1 - momentum).add_(mean * momentum)
    if running_var is not None:
        running_var.mul_(1 - momentum).add_(variance * (momentum * len(rows) / (len(rows) - 1)))
    # PyTorch's own root starts from an estimate that differs between processors.
    scale = torch.from_numpy(1 / np.sqrt((variance + eps).numpy()))
    centred.mul_(scale if weight is None else scale * weight)
    return _maps(centred if bias is None else centred.add_(bias), inputs), mean, scale


def _batch_norm_backward(pytorchs: Any, gradient: Tensor, inputs: Tensor, *given: Any) -> Any:
    weight, running_mean, running_var, mean, scale, is_training, eps, wanted = given
    vectors = (mean, scale) if is_training else (running_mean, running_var)
    is_alike = is_training and gradient.dtype == inputs.dtype and _is_covered(gradient)
    if compiles(inputs, weight, *vectors) or (is_alike and _keeps_bits(inputs, weight, *vectors)):
        statistics = normalising.statistics_of(*vectors, 1, None if is_training else eps)
        return normalising.backward(
            gradient, inputs, weight, None, statistics, wanted, is_fixed=not is_training
        )
    if not _has_long_sums(inputs, inputs.shape[1]):
        return pytorchs(*_alike(gradient, inputs), *given)
    if not is_training:
        return pytorchs(_plain(gradient), _plain(inputs), *given)
    pulled, centred = _rows(gradient), _rows(inputs) - mean
    of_bias, of_weight = pulled.sum(0), _products(pulled, centred) * scale
    centred.mul_(of_weight * scale / -len(pulled)).add_(pulled).sub_(of_bias / len(pulled))
    of_inputs = _maps(centred.mul_(scale if weight is None else scale * weight), inputs)
    found = of_inputs, of_weight, of_bias
    return tuple(each if is_wanted else None for each, is_wanted in zip(found, wanted, strict=True))


def _group_norm(pytorchs: Any, inputs: Tensor, *given: Any) -> Any:
    weight, bias, *_, groups, eps = given
    if compiles(inputs, weight, bias):
        output, statistics = normalising.forward(inputs, weight, bias, groups, eps)
        return output, torch.from_numpy(statistics[0]), torch.from_numpy(statistics[1])
    if not _has_long_sums(inputs, len(inputs) * groups):
        return pytorchs(inputs, *given)
    output, *statistics = pytorchs(_plain(inputs), *given)
    return torch.empty_like(inputs).copy_(output), *statistics


def _group_norm_backward(pytorchs: Any, gradient: Tensor, inputs: Tensor, *given: Any) -> Any:
    mean, scale, weight, *_, groups, wanted = given
    if compiles(inputs, weight, mean, scale):
        statistics = normalising.statistics_of(mean, scale, len(inputs))
        return normalising.backward(gradient, inputs, weight, None, statistics, wanted)
    if _has_long_sums(inputs, len(inputs) * groups):
        inputs = _plain(inputs)
    return pytorchs(*_alike(gradient, inputs), *given)


def _has_long_sums(maps: Tensor, sums: int) -> bool:
    """Whether PyTorch would add up too many values in turn, if it makes so many `sums` of them."""
    is_long = maps.dtype != torch.float64 and maps.numel() > sums * _LONGEST_SUM
    return is_long and not _is_plain(maps)


def _is_plain(maps: Tensor) -> bool:
    return maps.is_contiguous() and (maps.dim() < 3 or maps.stride(1) > 1)


def _alike(gradient: Tensor, inputs: Tensor) -> tuple[Tensor, Tensor]:
    """Returns both with the same strides, even where a size is 1: those choose the kernel."""
    last = torch.channels_last if inputs.dim() == 4 else torch.channels_last_3d
    is_last = inputs.is_contiguous(memory_format=last) and not inputs.is_contiguous()
    layout = last if is_last else torch.contiguous_format
    strides = torch.empty(inputs.shape, device="meta", memory_format=layout).stride()

    def laid_out(maps: Tensor) -> Tensor:
        return maps if maps.stride() == strides else maps.clone(memory_format=layout)

    return laid_out(gradient), laid_out(inputs)


def _plain(maps: Tensor) -> Tensor:
    return maps.clone(memory_format=torch.contiguous_format)


def _rows(maps: Tensor) -> Tensor:
    """Returns a row for each pixel, with a column for each channel."""
    return maps.movedim(1, -1).reshape(-1, maps.shape[1]).float()


def _maps(rows: Tensor, like: Tensor) -> Tensor:
    return rows.to(like.dtype).reshape(like.movedim(1, -1).shape).movedim(-1, 1)


def _products(left: Tensor, right: Tensor) -> Tensor:
    """Returns the sum of the products in each column. Pieces of them stay in the cache."""
    rows = max(1, (1 << 17) // left.shape[1])
    pieces = zip(torch.split(left, rows), torch.split(right, rows), strict=True)
    return torch.stack([(one * other).sum(0) for one, other in pieces]).sum(0)


def _if_mending(own: Any, pytorchs: Any, keys: Any, *given: Any) -> Any:
    call = functools.partial(pytorchs.call_boxed, keys)
    if _this_thread.arithmetic <= SECOND.arithmetic or given[0].dim() < 2:
        return call(*given)
    return own(call, *given)


KERNELS = {
    "native_batch_norm": functools.partial(_if_mending, _batch_norm),
    "native_batch_norm_backward": functools.partial(_if_mending, _batch_norm_backward),
    "native_group_norm": functools.partial(_if_mending, _group_norm),
    "native_group_norm_backward": functools.partial(_if_mending, _group_norm_backward),
}
