"""A gradient has 16 bits only where that changes no bit of any sum."""

import numpy as np
import safetensors.torch
import torch

from splitledger.learning.adding import MISSING, add_up, pack_narrowly
from splitledger.learning.layout import Arrays, pack, private_memory


def gradient(seed: int) -> Arrays:
    exact = torch.randn(500, 300, generator=torch.manual_seed(seed)).bfloat16().float().numpy()
    exact[0, :2] = -0.0, 2.0**-130  # the second is subnormal
    nearly = exact.copy()
    nearly.view(np.uint32)[-1, -1] |= seed % 2
    missing, scalar = np.full(5, MISSING, np.float32), np.array(1.5, np.float32)
    return {"exact": exact.T, "nearly": nearly, "missing": missing, "scalar": scalar}


def test_a_tensor_keeps_32_bits_if_a_single_value_needs_them() -> None:
    tensors = safetensors.torch.load(bytes(pack_narrowly(gradient(1), private_memory)))
    assert [name for name in tensors if tensors[name].dtype != torch.bfloat16] == ["nearly"]
    for name, values in gradient(1).items():
        assert tensors[name].float().numpy().tobytes() == values.tobytes()


def test_narrow_gradients_have_the_same_sum_in_memory_that_was_used_before() -> None:
    def used(size_bytes: int) -> memoryview:
        return memoryview(bytearray(b"\xff" * size_bytes))

    wide, narrow = (
        [(1 / (1 + seed), packed(gradient(seed), private_memory)) for seed in range(3)]
        for packed in (pack, pack_narrowly)
    )
    assert add_up(add_up(None, narrow[:1], used), narrow[1:]) == add_up(None, wide)
