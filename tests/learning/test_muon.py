"""Muon's step for one matrix, against what its singular values say that the step should be."""

from unittest import mock

import pytest
import torch
from torch import Tensor

from splitledger.learning import first_muon, muon

# The larger ones are multiplied in strips, of which the last is narrower.
SHAPES = [(32, 25), (128, 1536), (200, 200), (500, 230), (230, 500)]


def singular_vectors(shape: tuple[int, int], seed: int = 0) -> tuple[Tensor, Tensor]:
    noise = torch.randn(shape, generator=torch.Generator().manual_seed(seed))
    left, _, right = torch.linalg.svd(noise, full_matrices=False)
    return left, right


@pytest.mark.parametrize("shape", SHAPES)
def test_orthogonalising_evens_out_the_singular_values(shape: tuple[int, int]) -> None:
    left, right = singular_vectors(shape)
    matrix = left * torch.logspace(-6, -4.5, len(right)) @ right
    core = left.T @ muon.step(matrix, matrix, damping=0) @ right.T
    assert core.diagonal().min() > 0.6 and core.diagonal().max() < 1.3
    assert (core - core.diagonal().diag()).abs().max() < 0.01
    assert not muon.step(torch.zeros(shape), matrix, damping=0.8).any()


@pytest.mark.parametrize("shape", SHAPES)
def test_damping_finds_the_strong_directions_and_leaves_the_weak(shape: tuple[int, int]) -> None:
    left, right = singular_vectors(shape)
    strengths = torch.tensor([1, 0.5, 0.3] + [0.005] * (len(right) - 3)) * 1e-4
    gradient, direction = left * strengths @ right, left @ right
    whole, damped = (muon.step(direction, gradient, damping) for damping in (0, 1))
    expected = torch.tensor([1.0] * 3 + [0] * (len(right) - 3)).diag() * whole.norm()
    found = left.T @ (whole - damped) @ right.T
    assert torch.allclose(found, expected / len(right) ** 0.5, atol=0.01)
    assert muon.step(direction, torch.zeros(shape), damping=1).equal(whole)


@pytest.mark.parametrize("rank", [1, 8, 1000])
@pytest.mark.parametrize("shape", [*SHAPES, (1, 40), (40, 1)])
def test_both_arithmetics_agree_whatever_the_rank(shape: tuple[int, int], rank: int) -> None:
    """A low rank is the hard case, as the iteration magnifies rounding in the empty directions."""
    (left, right), (other_left, other_right) = (singular_vectors(shape, seed) for seed in (0, 1))
    gradient = (left * torch.logspace(0, -6, len(right)))[:, :rank] @ right[:rank]
    direction = gradient + other_left[:, :rank] @ other_right[:rank] / 10
    ours, first = (each.step(direction, gradient, 0.8) for each in (muon, first_muon))
    assert ours.dist(first) < 0.01 * first.norm()


@pytest.mark.parametrize("shape", [(2304, 8), (8, 2304)])
def test_the_work_grows_only_linearly_with_the_larger_side(shape: tuple[int, int]) -> None:
    with mock.patch.object(muon, "_product", wraps=muon._product) as product:
        muon.step(torch.ones(shape), torch.ones(shape), damping=0.8)
    sizes = [call.args[0].size * call.args[1].shape[1] for call in product.call_args_list]
    assert 0 < sum(sizes) < 6 * 8 * 8 * 2304
