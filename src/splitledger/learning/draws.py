"""Random numbers that are a pure function of a key, and the same on every machine.

They are read from BLAKE3's output stream. So there is no generator state to save, any draw can be
made again alone, and draws whose key holds a secret cannot be guessed without it.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

Key = str | int | float | bytes


def uniform(shape: tuple[int, ...], *key: Key) -> NDArray[np.float32]:
    """Numbers in [0, 1). Each is 24 random bits, which a float32 holds exactly."""
    return uniform_for_each(shape, [key]).reshape(shape)


def uniform_for_each(
    shape: tuple[int, ...], keys: Sequence[tuple[Key, ...]]
) -> NDArray[np.float32]:
    streams = b"".join(_stream(4 * math.prod(shape), key) for key in keys)
    words = np.frombuffer(streams, "<u4").reshape(len(keys), *shape)
    numbers: NDArray[np.float32] = (words >> 8).astype(np.float32) * np.float32(2**-24)
    return numbers


def bell(shape: tuple[int, ...], *key: Key) -> NDArray[np.float32]:
    """Nearly normal, with unit variance. A sum of four, since logarithms differ by processor."""
    words = np.frombuffer(_stream(8 * math.prod(shape), key), "<u2").reshape(4, *shape)
    centred = words.sum(axis=0, dtype=np.int32) - 2 * 0xFFFF
    numbers: NDArray[np.float32] = centred.astype(np.float32) * np.float32(math.sqrt(3) / 2**16)
    return numbers


def words(count: int, *key: Key) -> NDArray[np.uint32]:
    return np.frombuffer(_stream(4 * count, key), "<u4")


def permutation(count: int, *key: Key) -> NDArray[np.intp]:
    return np.argsort(np.frombuffer(_stream(8 * count, key), "<u8"), kind="stable")


def _stream(length_bytes: int, key: tuple[Key, ...]) -> bytes:
    return blake3(msgspec.msgpack.encode(key)).digest(length_bytes)
