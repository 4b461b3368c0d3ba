"""The chains are right, and their bits depend on neither the processor nor the threads."""

import functools
import itertools
import random
import sys
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
from blake3 import blake3
from torch import Tensor, nn

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.chains import layers
from splitledger.learning.chains.layers import kernel
from splitledger.learning.chains.routing import reroute_layers, using_chains
from splitledger.learning.chains.sequences import BottomRun
from splitledger.learning.products import reroute_products
from splitledger.learning.terms import fingerprint
from splitledger.learning.trunk import Trunk

reroute_layers()
reroute_products()

PATHS = (16, 1), (8, 3), (4, 2), (16, 7)  # the lanes of a vector, and the threads


@pytest.fixture(autouse=True)
def widest_vectors_and_one_thread_afterwards() -> Iterator[None]:
    yield
    kernel().limit_lanes(16)
    torch._C.set_num_threads(1)


def drawn(shape: tuple[int, ...], *key: Any) -> Tensor:
    return torch.from_numpy(draws.uniform(tuple(shape), "chains", *key) - 0.5)


def laid_anyhow(tensor: Tensor, chance: random.Random) -> Tensor:
    last = tensor.movedim(1, -1).clone(memory_format=torch.contiguous_format)
    amid_nans = nn.functional.pad(last, (1, 2, 1, 1), value=torch.nan)[..., 1:-1, 1:-2]
    plain_amid_nans = nn.functional.pad(tensor, (1, 1), value=torch.nan)[..., 1:-1]
    return chance.choice([tensor, last.movedim(-1, 1), amid_nans.movedim(-1, 1), plain_amid_nans])


def any_layer(seed: int) -> tuple[Callable[..., Tensor], list[Tensor]]:
    chance = random.Random(seed)
    axes, is_transposed = chance.choice([2, 2, 2, 3]), chance.random() < 0.3
    taps = chance.choices([1, 2, 3, 3, 4, 7][: 6 if axes == 2 else 3], k=axes)
    stride, dilation = chance.choices([1, 1, 2, 3, 4], k=axes), chance.choices([1, 1, 2, 3], k=axes)
    padding = chance.choices([0, 1, 2, 5], k=axes)
    extra = [chance.randrange(each) * is_transposed for each in stride]
    taken, given = chance.choices([1, 3, 8, 17, 32, 70, 140][: 7 if axes == 2 else 5], k=2)
    sizes = [
        chance.randrange(7)
        + (1 + -(-2 * p // s) if is_transposed else max(1, d * (t - 1) + 1 - 2 * p))
        for t, s, p, d in zip(taps, stride, padding, dilation, strict=True)
    ]
    if taken * given < 300 and axes == 2:  # enough pixels for several boxes and shares
        sizes[chance.randrange(axes)] += chance.randrange(300)
    channels = (taken, given) if is_transposed else (given, taken)
    shapes = [(chance.randint(1, 4), taken, *sizes), (*channels, *taps)]
    tensors = [laid_anyhow(drawn(shape, seed, len(shape), shape[0]), chance) for shape in shapes]

    def layer(inputs: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        settings = stride, padding, dilation, is_transposed, extra
        return torch.convolution(inputs, weight, bias, *settings, 1)

    return layer, tensors + [drawn((given,), seed)] * chance.randrange(2)


def results(layer: Callable[..., Tensor], tensors: list[Tensor], seed: int = 0) -> list[Tensor]:
    leaves = [each.detach().requires_grad_() for each in tensors]
    output = layer(*leaves)
    pulled = laid_anyhow(drawn(output.shape, "pulled").to(output.dtype), random.Random(seed))
    return [output.detach(), *torch.autograd.grad(output, leaves, pulled)]


def bits(tensors: list[Tensor]) -> bytes:
    return b"".join(each.numpy().tobytes() for each in tensors)


def assert_right_on_every_path(
    layer: Callable[..., Tensor], tensors: list[Tensor], seed: int
) -> None:
    plain = [each.to(torch.float64, memory_format=torch.contiguous_format) for each in tensors]
    exact, found = results(layer, plain, seed=2), []
    for lanes, threads in PATHS:
        kernel().limit_lanes(lanes)
        torch._C.set_num_threads(threads)
        with using_chains():
            found.append(results(layer, tensors, seed))
    torch._C.set_num_threads(1)
    assert len(set(map(bits, found))) == 1, seed
    assert_close(found[0], exact, seed)


def assert_close(found: list[Tensor], exact: list[Tensor], seed: int = 0) -> None:
    for own, wanted in zip(found, exact, strict=True):
        assert (own - wanted).abs().max() < 2e-5 * max(10, wanted.abs().max()), seed


def test_any_convolution_is_right_and_has_the_same_bits_on_every_path() -> None:
    for seed in range(120):
        assert_right_on_every_path(*any_layer(seed), seed)


def test_any_product_is_right_and_has_the_same_bits_on_every_path() -> None:
    for seed in range(60):
        chance = random.Random(seed)
        rows, depth, columns = chance.sample([1, 1, 2, 14, 33, 64, 150, 1100], 3)
        pair = [drawn((rows, depth), seed), drawn((depth, columns), seed, "right")]
        pair = [chance.choice([laid_anyhow(m, chance), m.T.contiguous().T]) for m in pair]
        bias = drawn(chance.choice([(columns,), (rows, columns), (rows, 1)]), "bias")
        assert_right_on_every_path(torch.addmm, [bias, *pair], seed)


def test_the_bits_are_those_that_stored_runs_replay_to() -> None:
    with using_chains():
        found = b"".join(bits(results(*any_layer(seed), seed)) for seed in range(60))
    assert blake3(found).hexdigest(8) == "3ea055621a9cf756"


def test_a_result_can_be_viewed_flat_whenever_pytorchs_own_can() -> None:
    for seed in range(120):
        layer, tensors = any_layer(seed)
        with using_chains():
            own = layer(*tensors)
        if all(
            each.is_contiguous() and each.stride(-1) == 1 < each.stride(1) for each in tensors[:2]
        ):
            assert own.is_contiguous(), seed
    grey = torch.empty(2, 1, 9, 9, memory_format=torch.channels_last).fill_(1)
    with using_chains():
        assert nn.Conv2d(1, 4, 3)(grey).is_contiguous(memory_format=torch.channels_last)


def test_second_derivatives_are_right() -> None:
    def penalty(inputs: Tensor, weight: Tensor) -> Tensor:
        output = torch.conv2d(inputs, weight, stride=2, padding=1).tanh()
        return torch.autograd.grad(output.sum(), inputs, create_graph=True)[0].square()

    assert_right_on_every_path(penalty, [drawn((3, 5, 12, 11)), drawn((7, 5, 3, 3))], seed=0)


@pytest.mark.parametrize("kind", ["groups", "one dimension", "float64", "autocast", "no studies"])
def test_pytorch_computes_what_the_chains_do_not_cover(kind: str) -> None:
    layer, inputs = {
        "groups": (nn.Conv2d(4, 4, 3, groups=2), torch.rand(2, 4, 8, 8)),
        "one dimension": (nn.Conv1d(4, 4, 3), torch.rand(2, 4, 8)),
        "float64": (nn.Conv2d(4, 4, 3).double(), torch.rand(2, 4, 8, 8).double()),
        "autocast": (nn.Conv2d(4, 4, 3), torch.rand(2, 4, 8, 8)),
        "no studies": (nn.Conv2d(4, 4, 3), torch.rand(0, 4, 8, 8)),
    }[kind]
    with torch.autocast("cpu", torch.bfloat16, kind == "autocast"):
        wanted = results(layer, [inputs])
        with using_chains(), mock.patch.object(layers, "kernel", side_effect=AssertionError):
            assert all(map(torch.equal, results(layer, [inputs]), wanted))


@pytest.mark.parametrize(
    ("shape", "bias", "stride", "words"),
    [
        ((2, 5, 8, 8), 4, 1, "to have 4 channels"),
        ((2, 4, 2, 8), 4, 1, "Kernel size can't be greater"),
        ((2, 4, 8, 8), 3, 1, "expected bias"),
        ((2, 4, 8, 8), 4, 0, "stride"),
    ],
)
def test_an_invalid_layer_gets_pytorchs_own_message(
    shape: tuple[int, ...], bias: int, stride: int, words: str
) -> None:
    with using_chains(), pytest.raises(RuntimeError, match=words):
        torch.conv2d(torch.rand(shape), torch.rand(4, 4, 3, 3), torch.rand(bias), stride)


def test_the_kernel_refuses_arrays_that_do_not_fit_together() -> None:
    def zeros(*shape: int) -> np.ndarray:
        return np.zeros(shape, np.float32)

    source, target = np.moveaxis(zeros(2, 5, 5, 3), -1, 1), np.moveaxis(zeros(2, 3, 3, 4), -1, 1)
    good = [source, target, zeros(4, 3, 3, 3), zeros(4), ((1, 1), (0, 0), (1, 1))]
    for place, bad in [
        (0, zeros(2, 3, 5, 5)),
        (0, source.astype(np.float64)),
        (0, source[:0]),
        (1, target[:, :3]),
        (1, target[0]),
        (2, zeros(4, 3, 3, 6)[..., ::2]),
        (3, zeros(5)),
        (4, ((0, 1), (0, 0), (1, 1))),
        (4, ((1, 1), (0, -1), (1, 1))),
        (4, ((1, 1), (0, 0), (1, 2**40))),
        (4, ((1,), (0,), (1,))),
    ]:
        for compute in kernel().convolve, kernel().correlate:
            compute(*good, False, 1)
            with pytest.raises((ValueError, IndexError)):
                compute(*good[:place], bad, *good[place + 1 :], False, 1)


def test_without_the_kernel_a_new_job_is_refused_and_an_old_run_goes_on(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    kernel.cache_clear()
    with monkeypatch.context() as patches:
        patches.setitem(sys.modules, "splitledger.learning.chains._kernel", None)
        assert fingerprint(Job(studies=(64,), seed=9182, versions=FIRST))
        with pytest.raises(BadInputError, match="Install a C compiler"):
            fingerprint(Job(studies=(64,), seed=9182))


def test_stacks_of_products_are_right_and_have_the_same_bits_on_every_path() -> None:
    for seed in range(20):
        chance = random.Random(seed)
        count, (rows, depth, columns) = chance.randint(1, 9), chance.sample([7, 16, 33, 150], 3)
        pair = [drawn((count, rows, depth), seed), drawn((count, depth, columns), seed, "right")]
        assert_right_on_every_path(torch.bmm, [laid_anyhow(each, chance) for each in pair], seed)


@pytest.mark.parametrize(
    "options",
    [{}, {"scale": 3.0}, {"is_causal": True}, {"attn_mask": drawn((150, 210)) > 0}],
    ids=lambda options: " ".join(options),
)
def test_attention_is_right_whoever_computes_each_direction(options: dict[str, Any]) -> None:
    layer = functools.partial(nn.functional.scaled_dot_product_attention, **options)
    lengths = enumerate((150, 210, 210))
    tensors = [4 * drawn((2, tokens, 3, 20), place).transpose(1, 2) for place, tokens in lengths]
    assert_right_on_every_path(layer, tensors, seed=0)
    only_forward = results(using_chains()(layer), tensors)
    assert_close(only_forward, results(layer, [each.double() for each in tensors]))


@pytest.mark.parametrize("channels", [1, 20, 32, 70])
@pytest.mark.parametrize("layout", [torch.channels_last, torch.contiguous_format])
def test_joining_a_bottoms_first_layers_changes_no_bit(channels: int, layout: Any) -> None:
    def layers_apart() -> nn.Sequential:
        torch.manual_seed(0)
        return nn.Sequential(
            nn.Sequential(nn.Conv2d(3, channels, 3, 2, 1), nn.ReLU()), nn.Identity()
        )

    def step(joins: bool, again: bool = False) -> list[Tensor]:
        bottom = layers_apart()
        output = BottomRun()(bottom, scans) if joins else bottom(scans)
        assert (output.grad_fn.name() == "ConvolutionReluBackward") == joins
        weights = [*bottom.parameters()]
        pulled = torch.empty_like(output).copy_(drawn(output.shape))
        pulled.masked_fill_(output == 0, torch.nan)  # which a ReLU throws away
        if again:
            slope = torch.autograd.grad(output.square().sum(), weights[0], create_graph=True)
            return [*torch.autograd.grad(slope[0].square().sum(), weights)]
        return [output.detach(), *torch.autograd.grad(output, weights, pulled)]

    scans = drawn((3, 3, 50, 61)).contiguous(memory_format=layout)
    with using_chains():
        for lanes, _ in PATHS:
            kernel().limit_lanes(lanes)
            assert bits(step(joins=True)) == bits(step(joins=False))
        torch.testing.assert_close(step(True, again=True), step(False, again=True))


def test_a_hook_still_sees_what_lies_between_a_convolution_and_its_relu() -> None:
    bottom, seen = nn.Sequential(nn.Conv2d(1, 8, 3), nn.ReLU()), []
    bottom[0].register_forward_hook(lambda _, __, output: seen.append(output.min()))
    with using_chains():
        BottomRun(is_tiled=True)(bottom, drawn((2, 1, 9, 9)))
    assert seen[0] < 0


def test_a_trunk_writes_the_same_gradient_over_activations_that_it_is_given() -> None:
    trunk, found = Trunk(Job(studies=(64,))), []
    served = trunk.served(trunk.initial_state())
    for may_overwrite in False, True:
        activations = drawn((2, 64, 64, 32)).clone().numpy().data.cast("B")
        inner = trunk.forward(served, activations, may_overwrite)
        found.append([*map(bytes, inner.backward(inner.features))])
        assert (activations == found[-1][0]) == may_overwrite
    assert found[0] == found[1]


@pytest.mark.parametrize("kind", [np.uint8, np.uint16, np.uint32])
@pytest.mark.parametrize("lanes", [4, 16])
def test_zeros_are_left_out_and_put_back_within_their_buffers(kind: Any, lanes: int) -> None:
    kernel().limit_lanes(lanes)
    chance, size = np.random.default_rng(0), np.dtype(kind).itemsize
    for count, share in itertools.product([1, 7, 8, 9, 64, 1003], [0, 0.1, 0.5, 1]):
        marks = chance.random(count) < share
        values, bitmap = (
            chance.integers(1, 256, count).astype(kind),
            np.packbits(marks, None, "little"),
        )
        found = np.full_like(bitmap, 255)
        kernel().mark(np.where(marks, np.float32(-0.0), np.float32(0)), found)
        assert found.tolist() == bitmap.tolist()
        thin, whole = np.zeros(marks.sum() + 9, kind), np.ones(count + 9, kind)
        assert kernel().thin(values, bitmap, thin[:-9], size) == size * marks.sum()
        assert kernel().fill(whole[:-9], bitmap, thin[:-9], size) == size * marks.sum()
        assert thin.tolist() == [*values[marks], *[0] * 9]
        assert whole.tolist() == [*(values * marks), *[1] * 9]
        for move in (kernel().thin, kernel().fill) if marks.any() else ():
            with pytest.raises(ValueError, match="marks more values"):
                move(values, bitmap, thin[:-10], size)
        with pytest.raises(ValueError, match="does not fit"):
            kernel().fill(values, bitmap[:-1], thin, size)
