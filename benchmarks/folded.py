"""A step of the stand-in with half of the processor time, so that whole main jobs can be simulated.

The gradients are those of `train_step`, apart from rounding, and `disagreement` shows that. The 16
MiB of activations are never stored: folded.c makes a few at a time, and multiplies them at once by
the narrowing, or for a whole cut by the trunk's first convolution. A widening is multiplied into
that convolution's weights. Updates, rounds, settling and scoring stay the product's own.

It knows this one network, so it is a way to measure accuracy, and says nothing about speed.
"""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from splitledger.audit.models import train_step
from splitledger.learning import untrained
from splitledger.learning.chains import sequences
from splitledger.learning.hospital import _is_read_by_a_pass
from splitledger.learning.layout import pack, private_memory
from splitledger.learning.network.parts import _kernels_of, _reparametrize_module
from splitledger.learning.tensors import Tensors, copies_of, decode, encode

_CHANNELS, _MAPS, _STRIDE = 32, 64, 4  # of the activations, and of the trunk's first convolution
_SENT, _RECEIVED = "bottom.cut_kib.sent.layers.0.", "trunk.cut_kib.received.layers.0."


@functools.cache
def _library(side: int, kept: int) -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        flags = "-O3 -march=native -mprefer-vector-width=512 -ffinite-math-only -fno-signed-zeros"
        given = f"-DSIDE={side}", f"-DKEPT={kept}", Path(__file__).with_suffix(".c")
        made = Path(folder, "folded.so")
        subprocess.run(["cc", *flags.split(), "-shared", "-fPIC", *given, "-o", made], check=True)
        return ctypes.CDLL(str(made))


def _call(function: str, codes: Tensor, *tensors: Tensor) -> None:
    library = _library(_MAPS // codes.shape[1], codes.shape[3])
    library[function](codes[..., 0].numel(), *(ctypes.c_void_p(x.data_ptr()) for x in tensors))


class _Codes(torch.autograd.Function):
    """Studies × rows × columns × values, from a matrix of side × side × channels × values."""

    @staticmethod
    def forward(context: Any, pictures: Tensor, filters: Tensor, matrix: Tensor) -> Tensor:
        count = _MAPS // len(matrix)
        codes = torch.empty(len(pictures), count, count, matrix.shape[3])
        _call("forward", codes, pictures, filters, matrix.contiguous(), codes)
        context.save_for_backward(pictures, filters, matrix)
        return codes

    @staticmethod
    def backward(context: Any, *given: Tensor) -> tuple[Tensor | None, ...]:
        pictures, filters, matrix = context.saved_tensors
        found, pulls = (
            (torch.zeros(filters.shape), torch.zeros(matrix.shape)),
            given[0].contiguous(),
        )
        _call("backward", pulls, pictures, filters, matrix.mT.contiguous(), pulls, *found)
        return None, *found


class _Int8(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, codes: Tensor) -> Tensor:
        context.mark_dirty(codes)
        _call("round_rows", codes, codes)
        return codes

    @staticmethod
    def backward(context: Any, *given: Tensor) -> Tensor:
        _call("round_rows", pulls := given[0].contiguous(), pulls)
        return pulls


def _first_maps(images: Tensor, weights: Tensors) -> Tensor:
    """What the trunk's first convolution gives."""
    own = {name.replace(".wide.", "."): each for name, each in weights.items()}
    filters = torch.cat([own["bottom.conv.weight"].flatten(1).T, own["bottom.conv.bias"][None]])
    given = functional.pad(images[:, 0], (2, 2, 2, 2)).contiguous(), filters
    first, bias = own["trunk.conv1.weight"], own["trunk.conv1.bias"]
    if f"{_SENT}matrix" not in own:
        return _Codes.apply(*given, first.permute(2, 3, 1, 0)).add_(bias).movedim(3, 1)
    kept, width = own[f"{_SENT}matrix"].shape
    side, lacking = round((width / _CHANNELS) ** 0.5), -kept % 32

    def padded(name: str) -> Tensor:
        return functional.pad(own[name], (0, 0, 0, lacking)).view(-1, side, side, _CHANNELS)

    narrowing = (padded(f"{_SENT}matrix") / own[f"{_SENT}unit"]).movedim(0, 3)
    codes = _Codes.apply(*given, narrowing).sub_(functional.pad(own[f"{_SENT}mean"], (0, lacking)))
    codes = _Int8.apply(codes).movedim(3, 1)
    widening, mean = (
        each * own[f"{_RECEIVED}unit"]
        for each in (padded(f"{_RECEIVED}matrix"), own[f"{_RECEIVED}mean"])
    )
    bias = bias + (first.sum((2, 3)) * mean).sum(1)
    if side <= _STRIDE:
        first = first.view(-1, _CHANNELS, *(n := _STRIDE // side, side) * 2)
        return functional.conv2d(codes, torch.einsum("ocaybx,kyxc->okab", first, widening), bias, n)
    widening = widening.view(-1, *(n := side // _STRIDE, _STRIDE) * 2, _CHANNELS)
    both = torch.einsum("ocyx,kaybxc->koab", first, widening)
    return functional.conv_transpose2d(codes, both, bias, n)


def folded_step(
    model: Any, state: bytes, batch: int, trunk: Any, served: bytes
) -> tuple[bytes, bytes]:
    """As `train_step`, for the stand-in with the main job's settings and any `cut_kib`."""
    network = model._network
    true, labels, images = model.reading.take(batch)
    weights = copies_of(state, _is_read_by_a_pass)
    record = untrained.of_batch(weights, network, true, labels)
    weights |= trunk._weights(served)
    private, shared = [*network.bottom.trained, *network.head.trained], network.trunk.trained
    trained = {name: weights[name].detach().requires_grad_() for name in (*private, *shared)}
    weights |= trained
    module = network.trunk.own_module()
    lent = {name.partition(".")[2]: weights[name] for name in network.trunk.initial}
    with _kernels_of(network.arithmetic):
        with _reparametrize_module(module, lent):
            rest = torch.nn.Sequential(*[*getattr(module, "wide", module)][1:])
            features = sequences.run_trunk(None, rest, _first_maps(images, weights), True)
        features.register_hook(lambda pull: pull.sub(pull.mean(0), alpha=trunk._centring))
        logits = functional.linear(
            features, weights["head.linear.weight"], weights["head.linear.bias"]
        )
        loss = model.loss(logits, torch.tensor(labels))
        found = dict(zip(trained, torch.autograd.grad(loss, [*trained.values()]), strict=True))
    table = pack({name: found[name].contiguous().numpy() for name in shared}, private_memory)
    return encode({name: found[name].contiguous() for name in private} | record), bytes(table)


def disagreement(*step: Any) -> float:
    """Returns the largest error of any weight's gradient, as a share of that gradient."""
    ours, theirs = (
        decode(private) | decode(shared)
        for private, shared in (folded_step(*step), train_step(*step))
    )
    assert ours.keys() == theirs.keys()
    pairs = ((ours[name].double(), each.double()) for name, each in theirs.items())
    return max(float(a.dist(b) / b.norm().clamp(min=1e-30)) for a, b in pairs)
