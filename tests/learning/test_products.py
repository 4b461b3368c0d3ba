"""Matrix products are right whichever library makes them, and oneDNN's are the same everywhere."""

import pytest
import torch
from blake3 import blake3

from splitledger.learning import draws
from splitledger.learning.products import reroute_products

reroute_products()


def matrix(*shape):
    return torch.tensor(draws.uniform(shape, *shape)) - 0.5


@pytest.mark.parametrize("inner", [3, 700])
def test_every_layout_and_factor_agrees_with_float64(inner) -> None:
    def layouts(rows, columns):
        wide = matrix(rows, 2 * columns)
        repeated = matrix(1, columns).expand(rows, columns)
        return matrix(rows, columns), matrix(columns, rows).T, wide[:, ::2], repeated

    def products(left, right, bias):
        scaled = torch.addmm(bias, left, right, beta=0.5, alpha=2)
        return left @ right, torch.addmm(bias, left, right), scaled

    for left in layouts(40, inner):
        for right in layouts(inner, 50):
            for bias in matrix(50), matrix(40, 50):
                exact = products(left.double(), right.double(), bias.double())
                ours = products(left, right, bias)
                torch.testing.assert_close(ours, exact, atol=1e-4, rtol=0, check_dtype=False)


def test_shapes_that_do_not_fit_are_refused_in_pytorchs_words() -> None:
    with pytest.raises(RuntimeError, match="shapes cannot be multiplied"):
        matrix(200, 300) @ matrix(200, 300)


def test_large_products_have_the_bits_that_other_processors_gave() -> None:
    """Recorded on an AMD EPYC, and under `qemu-x86_64 -cpu Haswell-noTSX` and `-cpu EPYC-Rome`."""
    digest = blake3()
    for rows, inner, columns in (32, 1536, 128), (128, 128, 128), (9, 25088, 33), (777, 20, 500):
        for right in matrix(inner, columns), matrix(columns, inner).T:
            digest.update((matrix(rows, inner) @ right).numpy().tobytes())
    assert digest.hexdigest(8) == "c79136db7539b067"
