"""The pieces of `protocol/pieces.py`, as tests make and read them."""

import struct
from typing import NamedTuple, Self

_HEAD = struct.Struct("!BIII")
HEAD_BYTES = _HEAD.size


class Piece(NamedTuple):
    ticket: int
    start: int
    end: int

    @property
    def head(self) -> bytes:
        return _HEAD.pack(2, *self)

    @classmethod
    def of(cls, head: bytes) -> Self:
        return cls(*_HEAD.unpack(head)[1:])
