"""Joins a hospital's running statistics to the trunk's part of a snapshot. It needs no PyTorch.

The log has a digest of each. So an operator's file holds them side by side, and the hospital takes
them apart again to check both before it puts its statistics in the place of the trunk's first ones.
The file also says which snapshot it is of, for a hospital that can no longer ask the log.
"""

import msgspec
import safetensors.numpy
from safetensors import SafetensorError

from splitledger.learning.adding import KEPT
from splitledger.protocol.snapshots import Snapshot

_BESIDE = "statistics."


class Origin(msgspec.Struct, frozen=True):
    run: str
    number: int
    snapshot: Snapshot  # as the log has it, but without any other hospital


def side_by_side(part: bytes, statistics: bytes, origin: Origin) -> bytes:
    """The statistics may be empty."""
    given = safetensors.numpy.load(statistics) if statistics else {}
    tensors = safetensors.numpy.load(part) | {_BESIDE + name: given[name] for name in given}
    return safetensors.numpy.save(tensors, {"origin": msgspec.json.encode(origin).decode()})


def origin_of(file: bytes) -> Origin | None:
    try:
        header = msgspec.json.decode(file[8 : 8 + int.from_bytes(file[:8], "little")])
        return msgspec.json.decode(header["__metadata__"]["origin"], type=Origin)
    except (msgspec.DecodeError, KeyError, TypeError):
        return None


def apart(file: bytes) -> tuple[bytes, bytes]:
    """The part and the statistics, which are empty if the file has none."""
    try:
        tensors = safetensors.numpy.load(file)
    except SafetensorError:
        return file, b""
    names = [name for name in tensors if name.startswith(_BESIDE)]
    own = {name.removeprefix(_BESIDE): tensors.pop(name) for name in names}
    return safetensors.numpy.save(tensors), safetensors.numpy.save(own) if own else b""


def in_place(part: bytes, statistics: bytes) -> bytes:
    """The trunk as it scores that hospital's scans."""
    if not statistics:
        return part
    own = {
        n: each for n, each in safetensors.numpy.load(statistics).items() if not n.startswith(KEPT)
    }
    return safetensors.numpy.save(safetensors.numpy.load(part) | own)
