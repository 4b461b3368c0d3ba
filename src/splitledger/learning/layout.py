"""Reads and writes the safetensors format where the bytes lie, with NumPy alone.

The library copies a whole table twice or more, and holds Python's lock meanwhile. For a trunk of
hundreds of MB that stops a server's event loop for seconds. The bytes that `header_of` and `pack`
make are exactly the library's, as the log has their digests. The library still reads whatever has
not been checked against a digest, because `views` trusts the header.
"""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitledger.protocol.models import Allocate as Allocate
from splitledger.protocol.models import Buffer

Arrays = dict[str, NDArray[Any]]
BFLOAT16 = np.dtype([("bfloat16", "<u2")])  # NumPy has no such numbers, but can hold their bits

# In the order in which a table stores its tensors. Those of one kind stand in the order of names.
_CODES: dict[str, Any] = {
    **{"U64": "<u8", "I64": "<i8", "F64": "<f8", "C64": "<c8", "F32": "<f4", "U32": "<u4"},
    **{"I32": "<i4", "BF16": BFLOAT16, "F16": "<f2", "U16": "<u2", "I16": "<i2", "I8": "i1"},
    **{"U8": "u1", "BOOL": "?"},
}
_KINDS = {name: np.dtype(code) for name, code in _CODES.items()}
_PLACES = {kind: (place, name) for place, (name, kind) in enumerate(_KINDS.items())}


class _Described(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


_decode_header = msgspec.json.Decoder(dict[str, _Described]).decode


def private_memory(size_bytes: int) -> memoryview:
    return np.empty(size_bytes, np.uint8).data


def split(table: Buffer) -> tuple[memoryview, memoryview]:
    """Returns a table's header and its values."""
    whole = memoryview(table)
    header_bytes = 8 + int.from_bytes(whole[:8], "little")
    return whole[:header_bytes], whole[header_bytes:]


def views(table: Buffer) -> Arrays:
    """Returns the table's tensors without a copy. They can be written to if `table` can."""
    header, values = split(table)
    return {
        name: np.frombuffer(values[slice(*each.data_offsets)], _KINDS[each.dtype]).reshape(
            each.shape
        )
        for name, each in sorted(_decode_header(header[8:]).items())
    }


def header_of(arrays: Mapping[str, NDArray[Any]]) -> tuple[bytes, list[str]]:
    """Returns the header of a table of such arrays, and the order in which their values follow."""
    order = sorted(arrays, key=lambda name: (_PLACES[arrays[name].dtype], name))
    described, start = {}, 0
    for name in order:
        array, end = arrays[name], start + arrays[name].nbytes
        described[name] = _Described(_PLACES[array.dtype][1], array.shape, (start, end))
        start = end
    text = msgspec.json.encode(described)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text, order


def empty_like(arrays: Mapping[str, NDArray[Any]], allocate: Allocate) -> memoryview:
    """Returns a table with room for such arrays. The caller must fill all its `views`."""
    header, _ = header_of(arrays)
    table = allocate(len(header) + sum(array.nbytes for array in arrays.values()))
    table[: len(header)] = header
    return table


def pack(arrays: Mapping[str, NDArray[Any]], allocate: Allocate) -> memoryview:
    table = empty_like(arrays, allocate)
    for name, room in views(table).items():
        np.copyto(room, arrays[name])
    return table
