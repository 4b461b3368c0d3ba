"""Cuts a large payload into *pieces*, which travel on a *pool* of connections, its *lanes*.

One TCP connection carries at most a window in each round trip, and Linux's windows end at a few
MiB, or far sooner if packets are lost. So all passes between a hospital and a server share one pool
in each direction. A piece takes whichever lane is free, and the next payload follows without a gap
(journal/lanes.md). The hospital opens every lane:

    Lane                ------->    names the pool, and its direction
                        <-------    Done

From then on the lane carries only pieces and keepalives, in that direction. A piece has a head with
the `ticket` of its pass's `Grant`, and with its place in the payload. The pass's own conversation
names the pool, and carries `Activations` and `ActivationGradient` without a payload.

A payload travels whole, in its own conversation, if it is small, if no pool could be opened, or if
both ends are on one machine.
"""

import struct
from typing import NamedTuple, Self

MOST_LANES = 16
LANE_BYTES = 1 << 19  # a pool has a lane for so much of a full batch. Less travels whole.
BLOCK_BYTES = 1 << 14  # a piece is a run of blocks, so no peer can cut a payload finer
KEEPALIVE = b"\0"
_MARKER = 2
_HEAD = struct.Struct("!BIII")
HEAD_BYTES = _HEAD.size


class PieceError(Exception):
    """The peer has sent what is no piece, or no part of its payload."""


class Piece(NamedTuple):
    ticket: int
    start: int
    end: int

    @property
    def head(self) -> bytes:
        return _HEAD.pack(_MARKER, *self)

    @classmethod
    def of(cls, head: bytes) -> Self:
        marker, *fields = _HEAD.unpack(head)
        if marker != _MARKER or (piece := cls(*fields)).start >= piece.end:
            raise PieceError("an invalid piece")
        return piece


def end_of_piece(start: int, most_bytes: int, ready_bytes: int, size_bytes: int) -> int:
    """Returns where the piece that begins at `start` ends, which is there if none is ready."""
    end = min(ready_bytes, start + max(most_bytes, BLOCK_BYTES))
    return end if end == size_bytes else end - end % BLOCK_BYTES


class Assembly:
    """Knows which blocks of a payload have come.

    No block may come twice, or a peer could change bytes that have been checked already.
    """

    def __init__(self, size_bytes: int) -> None:
        self._size_bytes = size_bytes
        self._begun = bytearray(-(-size_bytes // BLOCK_BYTES))
        self._come = self._begun + b"\0"

    def begin(self, piece: Piece) -> None:
        """Raises unless the piece may be written into the payload."""
        is_in_blocks = not piece.start % BLOCK_BYTES and (
            not piece.end % BLOCK_BYTES or piece.end == self._size_bytes
        )
        if piece.end > self._size_bytes or not is_in_blocks or 1 in self._begun[_blocks(piece)]:
            raise PieceError("a piece that is no missing part of its payload")
        _mark(self._begun, piece)

    def end(self, piece: Piece) -> None:
        _mark(self._come, piece)

    @property
    def whole_bytes(self) -> int:
        """How many of the payload's first bytes have all come."""
        return min(self._size_bytes, self._come.index(0) * BLOCK_BYTES)


def _blocks(piece: Piece) -> slice:
    return slice(piece.start // BLOCK_BYTES, -(-piece.end // BLOCK_BYTES))


def _mark(blocks: bytearray, piece: Piece) -> None:
    span = _blocks(piece)
    blocks[span] = b"\1" * (span.stop - span.start)
