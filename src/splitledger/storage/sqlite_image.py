"""Reads an SQLite database and its journal into memory, without SQLite.

SQLite reports a read that failed as a malformed database. Here such a read raises `OSError`, so
whatever SQLite then finds wrong with the image is wrong on the disk.

The journal has a header, and then *frames*, each with a new version of one page. A frame counts if
the checksum of everything up to its end holds, and if it or a later one that counts ends a commit.
"""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path

LARGEST_BYTES = 2_000_000_000  # of an image that SQLite accepts

_JOURNAL = struct.Struct(">I4xI4x8s2I")  # magic, a page's size, salt and checksum
_FRAME = struct.Struct(">2I8s2I")  # page, the number of pages if it ends a commit, salt, checksum
_BYTE_ORDERS = {0x377F0682: "<2I", 0x377F0683: ">2I"}  # of the checksums, by magic
_JOURNAL_MODE = slice(18, 20)  # in the database's header

Checksum = tuple[int, ...]


def read_image(path: Path) -> bytearray:
    """The database as of its last commit, as one that has no journal."""
    with path.open("rb") as file:
        image = bytearray()
        while piece := file.read(1 << 20):
            image += piece
    with contextlib.suppress(FileNotFoundError):
        for pages, size_bytes in commits_in(Path(f"{path}-wal").read_bytes()):
            image += bytes(max(0, size_bytes - len(image)))
            for offset, page in pages:
                image[offset : offset + len(page)] = page
            del image[size_bytes:]
    if len(image) >= _JOURNAL_MODE.stop:
        image[_JOURNAL_MODE] = b"\1\1"
    return image


def commits_in(journal: bytes) -> Iterator[tuple[list[tuple[int, bytes]], int]]:
    """The pages of each with their offsets, and the database's size after it."""
    if len(journal) < _JOURNAL.size:
        return
    magic, page_bytes, salt, *stored = _JOURNAL.unpack_from(journal)
    if not (order := _BYTE_ORDERS.get(magic)):
        return
    if (checksum := _extended((0, 0), journal[: _JOURNAL.size - 8], order)) != tuple(stored):
        return
    pages, frame_bytes = [], _FRAME.size + page_bytes
    for at in range(_JOURNAL.size, len(journal) - frame_bytes + 1, frame_bytes):
        number, page_count, its_salt, *stored = _FRAME.unpack_from(journal, at)
        page = journal[at + _FRAME.size : at + frame_bytes]
        checksum = _extended(checksum, journal[at : at + 8] + page, order)
        if (its_salt, tuple(stored)) != (salt, checksum):
            return
        pages.append(((number - 1) * page_bytes, page))
        if page_count:
            yield pages, page_count * page_bytes
            pages = []


def _extended(checksum: Checksum, data: bytes, order: str) -> Checksum:
    first, second = checksum
    for even, odd in struct.iter_unpack(order, data):
        first = (first + even + second) & 0xFFFFFFFF
        second = (second + odd + first) & 0xFFFFFFFF
    return first, second
