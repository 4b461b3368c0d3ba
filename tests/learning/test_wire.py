"""The bytes that cross the cut, in each format."""

import numpy as np
import pytest
import torch

from splitledger.learning.wire import wire_of
from splitledger.protocol.models import Cut


@pytest.mark.parametrize("shape", [(3, 5, 7), (9,), (4, 6)])
@pytest.mark.parametrize(("cut", "error"), [("float32", 0), ("bfloat16", 2**-8), ("int8", 1 / 250)])
def test_a_packed_cut_has_its_declared_size_and_small_errors(cut, error, shape) -> None:
    wire = wire_of(cut, shape)
    sizes = torch.tensor([1e-9, 1e3, 0]).view(3, *[1] * len(shape))  # each study has its own scale
    sent = torch.randn((3, *shape), generator=torch.Generator().manual_seed(0)) * sizes
    packed = wire.pack(sent)
    assert len(packed) == 3 * wire.study_bytes
    for study, received in zip(sent, wire.unpack(bytes(packed)), strict=True):
        assert (received - study).abs().max() <= error * study.abs().max()
    for poison in (np.nan, np.inf):
        sent.view(-1)[0] = poison
        assert not wire.unpack(wire.pack(sent)).isfinite().all()


@pytest.mark.parametrize("values", [[0.0, -0.0, np.nan, np.inf, 1e-45, -1.0], [0.0] * 6])
def test_every_bit_arrives_and_only_plus_zero_is_left_out(values) -> None:
    wire, sent = wire_of("sparse", (2, 3)), torch.tensor([values, values[::-1]]).view(2, 2, 3)
    packed, kept = wire.pack(sent), int(sent.view(torch.int32).count_nonzero())
    assert torch.equal(wire.unpack(bytes(packed)).view(torch.int32), sent.view(torch.int32))
    gradient = wire.pack_gradient(torch.ones_like(sent), bitmaps := wire.bitmaps_in(packed))
    assert (len(packed), len(gradient)) == (2 * 4 + 4 * kept, 4 * kept)
    assert torch.equal(wire.unpack_gradient(gradient, bitmaps) == 1, sent.view(torch.int32) != 0)


@pytest.mark.parametrize("shape", [(3, 5, 7), (33,)])
@pytest.mark.parametrize("rounding", ["float32", "bfloat16", "int8"])
def test_a_sparse_cut_delivers_the_same_bits_as_the_format_that_it_wraps(rounding, shape) -> None:
    whole = wire_of(rounding, shape)
    sparse = wire_of(f"sparse-{rounding}".removesuffix("-float32"), shape)
    draws = torch.randn((2, 3, *shape), generator=torch.Generator().manual_seed(0))
    sent, gradient = draws[0].relu(), draws[1]
    sent.view(-1)[0] = 1e-44  # it is rounded to zero, and still needs its gradient
    packed, full = sparse.pack(sent), sparse.pack(sent, with_zeros=True)
    expected = whole.unpack(whole.pack(sent))
    assert torch.equal(sparse.unpack(packed), expected) and torch.equal(
        sparse.unpack(full), expected
    )
    assert len(full) == 3 * sparse.study_bytes == 3 * sparse.cut.activation_bytes
    assert len(full) - len(packed) == int((sent == 0).sum()) * whole.value_bytes

    def sent_back(wire, activations: memoryview) -> torch.Tensor:
        back = wire.pack_gradient(gradient, bitmaps := wire.bitmaps_in(activations))
        assert len(back) == wire.cut.gradient_bytes(3, len(activations))
        return wire.unpack_gradient(back, bitmaps)

    assert torch.equal(sent_back(sparse, packed), sent_back(whole, whole.pack(sent)) * (sent != 0))
    for cut_short in packed[:-1], b"":
        with pytest.raises(ValueError, match="bitmaps"):
            sparse.unpack(cut_short)


@pytest.mark.parametrize(
    ("cut", "shape", "study_bytes", "copied_bytes"),
    [
        ("float32", (3, 5, 7), 420, 0),
        ("bfloat16", (3, 5, 7), 210, 210),
        ("int8", (3, 5, 7), 5 * 4 + 105, 125),
        ("int8", (4, 6), 4 + 24, 28),
        ("sparse", (32,), 4 + 128, 132),
        ("sparse-bfloat16", (33,), 8 + 66, 66 + 74),
    ],
)
def test_what_a_study_weighs_on_the_wire_and_in_memory(
    cut, shape, study_bytes, copied_bytes
) -> None:
    wire = wire_of(cut, shape)
    assert (wire.cut.activation_bytes, wire.cut.feature_bytes) == (study_bytes, 0)
    assert wire.copied_bytes == copied_bytes


def test_int8_uses_every_level_also_for_tiny_values() -> None:
    packed = wire_of("int8", (2,)).pack(torch.tensor([[1e-30, -1e-30]]))
    assert bytes(packed[4:]) == bytes([127, 256 - 127])


def test_activations_weigh_between_their_bitmaps_alone_and_all_their_values() -> None:
    sparse, whole = wire_of("sparse-bfloat16", (20,)).cut, Cut(80, 0)
    assert [size for size in range(200) if sparse.may_weigh(2, size)] == [*range(8, 89)]
    assert [size for size in range(200) if whole.may_weigh(2, size)] == [160]
