"""A part's norm layers give plain PyTorch's results, although its maps lie channels last."""

import copy
import functools
import random
from unittest import mock

import numpy as np
import pytest
import torch
from blake3 import blake3
from torch import nn

from splitledger.config.versions import NEWEST, THIRD
from splitledger.learning import draws, norms
from splitledger.learning.chains import normalising
from splitledger.learning.chains.layers import kernel
from splitledger.learning.chains.routing import reroute_layers
from splitledger.learning.network.building import as_received
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import finite_norm, require_finite
from splitledger.protocol.models import NonFiniteError


class Plain(nn.Module):
    def forward(self, maps):
        return maps.contiguous()


CASES = {
    "instance": (nn.InstanceNorm2d(4), (1, 4, 6, 6)),
    "instance, with gains": (nn.InstanceNorm3d(4, affine=True), (1, 4, 3, 5, 6)),
    "instance, in one dimension": (nn.InstanceNorm1d(4), (1, 4, 9)),
    "batch, of plain maps": (nn.Sequential(Plain(), nn.BatchNorm2d(4)), (1, 4, 6, 6)),
    "batch, of one channel": (nn.BatchNorm2d(1), (8, 1, 256, 256)),
    "batch, of single pixels": (nn.BatchNorm2d(4), (9, 4, 1, 1)),
    "batch, of large pictures": (nn.BatchNorm2d(4), (3, 4, 256, 256)),
    "batch, of a large volume": (nn.BatchNorm3d(4, affine=False), (1, 4, 64, 64, 64)),
    "batch, of a long series": (nn.BatchNorm1d(4), (2, 4, 100_000)),
    "group, of plain maps": (nn.Sequential(Plain(), nn.GroupNorm(2, 4)), (1, 4, 6, 6)),
    "group, of a large volume": (nn.GroupNorm(2, 4), (1, 4, 64, 64, 64)),
}


@pytest.mark.parametrize("versions", [THIRD, NEWEST])
@pytest.mark.parametrize("case", CASES)
def test_its_outputs_gradients_and_statistics_are_those_of_float64(case, versions):
    reroute_layers()
    torch.manual_seed(0)
    norm, shape = copy.deepcopy(CASES[case])
    for weight in norm.parameters():
        weight.data.uniform_(0.5, 1.5)
    maps, pulled = torch.randn(shape), torch.randn(shape) + 0.5
    if maps.numel() > 1000:
        maps[:, :, shape[2] // 8 :] = -1.7  # a constant background
        pulled += maps.square()  # or the gains' gradients would be all rounding
    exact, given = copy.deepcopy(norm).double(), maps.double().requires_grad_()
    (output := exact(given)).backward(pulled.double())
    wanted = {name: each.grad for name, each in exact.named_parameters("trunk")}
    wanted |= {name: each for name, each in exact.named_buffers("trunk") if "running" in name}

    part = Part("trunk", copy.deepcopy(norm), versions.arithmetic)
    forward = part.train(part.initial, received := as_received(maps))
    found = forward.gradients(forward.output, as_received(pulled).detach(), inputs=received)
    part.blend_statistics(part.initial, found)
    found |= {name: part.initial[name] for name in part.momenta} | {"output": forward.output}
    for name, each in (wanted | {"inputs": given.grad, "output": output}).items():
        assert each.dist(found[name]) < 2e-5 * each.norm(), name


def drawn(shape, *key):
    return torch.from_numpy(draws.uniform(tuple(shape), "norms", *key)) - 0.3


def results(norm, maps, arithmetic=NEWEST.arithmetic):
    """Returns the output, the gradients and the running statistics of a copy of the layer."""
    reroute_layers()
    norm, given = copy.deepcopy(norm), as_received(maps.float()).detach().to(maps.dtype)
    norm.to(torch.float64 if maps.dtype == torch.float64 else torch.float32)
    with norms.mending_norms(arithmetic):
        output = norm(given.requires_grad_())
        pulled = as_received(drawn(maps.shape, "pulled").bfloat16().float()).to(maps.dtype)
        found = torch.autograd.grad(output, [given, *norm.parameters()], pulled.detach())
    return [each.detach().double() for each in (output, *found, *norm.buffers())]


def bits(tensors):
    return b"".join(each.numpy().tobytes() for each in tensors)


def with_drawn_state(norm):
    for name, each in norm.state_dict().items():
        each.copy_(drawn([each.numel()], name).view(each.shape) + 0.5)
    return norm


def any_norm(seed):
    chance = random.Random(seed)
    groups, size = chance.choice([1, 2, 5, 32]), chance.choice([1, 3, 8, 19])
    shape = chance.choice([1, 2, 5]), groups * size, *chance.choices([2, 3, 17, 40], k=2)
    kinds = [
        nn.GroupNorm(groups, shape[1], affine=seed % 5 > 0),
        nn.BatchNorm2d(shape[1], affine=seed % 5 > 0),
        nn.BatchNorm2d(shape[1]).eval(),
    ]
    maps = (drawn(shape, seed) + chance.choice([0, 5])).bfloat16()
    return with_drawn_state(kinds[seed % 3]), maps if seed % 4 == 0 else maps.float()


def test_any_norm_is_right_and_has_the_same_bits_with_any_vectors_and_threads():
    for seed in range(60):
        (norm, maps), found = any_norm(seed), []
        try:
            for lanes, threads in (4, 2), (8, 3), (16, 7), (16, 1):
                kernel().limit_lanes(lanes)
                torch._C.set_num_threads(threads)
                found.append(results(norm, maps))
        finally:
            kernel().limit_lanes(16)
            torch._C.set_num_threads(1)
        assert len(set(map(bits, found))) == 1, seed
        # A mean far from zero is rounded more coarsely.
        allowed = 4e-3 if maps.dtype == torch.bfloat16 else 2e-5 * max(1, maps.mean())
        for own, exact in zip(found[0], results(norm, maps.double()), strict=True):
            assert own.dist(exact) <= allowed * max(1, exact.norm()), seed


def test_the_bits_are_those_that_runs_of_arithmetic_4_replay_to():
    found = b"".join(bits(results(*any_norm(seed), 4)) for seed in range(30) if seed % 3 < 2)
    assert blake3(found).hexdigest(8) == "866fcbb23e893cf0"


@pytest.mark.parametrize("kind", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("shape", [(3, 64, 75, 75), (1, 192, 131, 127), (17, 64, 64, 65)])
def test_a_stored_jobs_long_sums_are_compiled_and_keep_their_bits(shape, kind):
    norm = with_drawn_state(nn.BatchNorm2d(shape[1], affine=shape[0] > 1))
    maps = drawn(shape).to(kind)
    with mock.patch.object(norms, "_products", side_effect=AssertionError):
        compiled = results(norm, maps, THIRD.arithmetic)
    with mock.patch.object(normalising, "is_covered", lambda *_: False):
        assert bits(compiled) == bits(results(norm, maps, THIRD.arithmetic))


@pytest.mark.parametrize("kind", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("value", [torch.nan, torch.inf])
def test_a_value_that_is_not_finite_reaches_its_whole_group(value, kind):
    (maps := drawn((2, 6, 3, 3)).to(kind))[1, 4, 2, 2] = value
    is_lost = results(nn.GroupNorm(2, 6), maps)[0].isnan()
    assert is_lost[1, 3:].all() and is_lost.sum() == 27


def test_the_kernel_refuses_a_norms_arrays_if_they_do_not_fit_together():
    def zeros(*shape, kind=np.float32):
        return np.zeros(shape, kind)

    maps, vector = zeros(2, 5, 6), zeros(6)
    sound = [maps, maps, zeros(2, 5, 6), vector, vector, zeros(3, 2, 3), zeros(6), None]
    kernel().normalise(*sound, 1e-5, False, False, 1)
    faults = [
        *((place, zeros(2, 4, 6)) for place in range(3)),
        *((0, None), (0, zeros(2, 5, 12)[..., ::2]), (0, zeros(0, 6)), (0, zeros())),
        *((2, zeros(2, 5, 12, kind=np.int16)), (3, zeros(5)), (4, zeros(3, kind=np.float64))),
        *((5, zeros(3, 2, 4)), (5, zeros(3, 3, 3)), (5, zeros(2, 2, 3)), (5, None)),
        *((6, zeros(2, 6)), (7, zeros(5))),
    ]
    for place, array in faults:
        with pytest.raises(ValueError):
            kernel().normalise(*sound[:place], array, *sound[place + 1 :], 1e-5, False, False, 1)


@pytest.mark.parametrize("count", [0, 2, 63, 64, 4097, 1_000_003])
def test_a_gradients_norm_is_right_on_every_path_and_refuses_what_would_overflow(count):
    values, found = drawn([count + 1], count)[1:], set()
    for lanes in 4, 8, 16:
        kernel().limit_lanes(lanes)
        found.add(finite_norm("it is", [values], is_compiled=True))
    assert [*found] == [pytest.approx(float(values.double().norm()), rel=1e-6)]
    for wild in torch.nan, -torch.inf, 2e19:
        for place in (0, -1) if count else ():
            (spoilt := values.clone())[place] = wild
            for check in require_finite, functools.partial(finite_norm, is_compiled=True):
                with pytest.raises(NonFiniteError):
                    check("it is", [values, spoilt])
    require_finite("it is", [values * 1e15])
