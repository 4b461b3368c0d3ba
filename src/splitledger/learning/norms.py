"""Keeps the norm layers of a pass right, although its maps lie channels last.

A user's own training has plain tensors. For tensors that lie channels last, PyTorch's kernels for
the CPU have two faults:

- A backward pass can misread a gradient that lies otherwise than the layer's input. That happens to
  InstanceNorm in every batch of one study. So the gradient is first laid out as the input is.
- A sum takes one value after another in float32. Over n values of a constant background, it is off
  by about n × 1e-8, which is 10% for a large volume. So a long sum is made in pairs instead.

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

_LONGEST_SUM = 1 << 14  # that is left to PyTorch. Changing it changes what a log replays to.


class _Thread(threading.local):
    mends_norms = False


_this_thread = _Thread()


@contextlib.contextmanager
def mending_norms(is_wanted: bool = True) -> Iterator[None]:
    before, _this_thread.mends_norms = _this_thread.mends_norms, is_wanted
    try:
        yield
    finally:
        _this_thread.mends_norms = before


def _batch_norm(pytorchs: Any, inputs: Tensor, *given: Any) -> Any:
    weight, bias, running_mean, running_var, is_training, momentum, eps = given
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
    weight, _, _, mean, scale, is_training, _, wanted = given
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
    *_, groups, _ = given
    if not _has_long_sums(inputs, len(inputs) * groups):
        return pytorchs(inputs, *given)
    output, *statistics = pytorchs(_plain(inputs), *given)
    return torch.empty_like(inputs).copy_(output), *statistics


def _group_norm_backward(pytorchs: Any, gradient: Tensor, inputs: Tensor, *given: Any) -> Any:
    *_, groups, _ = given
    if _has_long_sums(inputs, len(inputs) * groups):
        inputs = _plain(inputs)
    return pytorchs(*_alike(gradient, inputs), *given)


def _has_long_sums(maps: Tensor, sums: int) -> bool:
    """Whether PyTorch would add up too many values in turn, if it makes so many `sums` of them."""
    is_plain = maps.is_contiguous() and (maps.dim() < 3 or maps.stride(1) > 1)
    return not is_plain and maps.dtype != torch.float64 and maps.numel() > sums * _LONGEST_SUM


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
    if not _this_thread.mends_norms or given[0].dim() < 2:
        return call(*given)
    return own(call, *given)


KERNELS = {
    "native_batch_norm": functools.partial(_if_mending, _batch_norm),
    "native_batch_norm_backward": functools.partial(_if_mending, _batch_norm_backward),
    "native_group_norm": functools.partial(_if_mending, _group_norm),
    "native_group_norm_backward": functools.partial(_if_mending, _group_norm_backward),
}
