"""The bytes that cross the cut, in each format."""

import numpy as np
import pytest
import torch

from splitledger.learning.wire import wire_of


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
