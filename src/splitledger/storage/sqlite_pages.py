"""Reads rows out of a damaged SQLite database, a page at a time and without SQLite.

SQLite finds a row only through the header, the schema and every page above that row. But each page
says by itself which rows it holds. So this follows the tree as far as that is whole, and then looks
at all other pages. It vouches for no row: the caller has a checksum for each.

It reads only the database's first table, which must have four columns.
"""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

from splitledger.storage.sqlite_image import commits_in

PAGE_BYTES = 4096
_ROOT = 2  # pages count from 1, and the first has the schema
_KEYED_INTERIOR, _INTERIOR, _KEYED_LEAF, _LEAF = 2, 5, 10, 13  # keyed in a table `WITHOUT ROWID`
_INTEGER_BYTES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}  # by a column's type

Columns = list[int | bytes]
ReadPage = Callable[[int, int], bytes]  # is given a descriptor and an offset


def read_page(descriptor: int, offset: int) -> bytes:
    return os.pread(descriptor, PAGE_BYTES, offset)


def rows_in(path: Path, read: ReadPage = read_page) -> Iterator[Columns]:
    """The rows of the tree come first, as a page outside it may have a row's earlier value."""
    journalled: dict[int, bytes] = {}
    with contextlib.suppress(FileNotFoundError), Path(f"{path}-wal").open("rb") as journal:
        offsets = range(0, os.fstat(journal.fileno()).st_size, PAGE_BYTES)
        for pages, _ in commits_in(b"".join(read(journal.fileno(), at) for at in offsets)):
            journalled.update(pages)
    with path.open("rb") as file:
        last_offset = max([os.fstat(file.fileno()).st_size - 1, *journalled])

        def page_at(number: int) -> bytes:
            offset = (number - 1) * PAGE_BYTES
            found = journalled.get(offset) or (read(file.fileno(), offset) if number else b"")
            return found.ljust(PAGE_BYTES, b"\0")

        yield from _Pages(page_at, last_offset // PAGE_BYTES + 1).rows()


class _Pages:
    def __init__(self, page_at: Callable[[int], bytes], count: int) -> None:
        self._page_at, self._count = page_at, count

    def rows(self) -> Iterator[Columns]:
        seen, due, is_torn = set[int](), [_ROOT], False
        while due:
            page = self._page_at(number := due.pop())
            if number in seen or not (cells := _cells_in(page)):
                is_torn = True
                continue
            seen.add(number)
            if page[0] in (_INTERIOR, _KEYED_INTERIOR):
                due += (int.from_bytes(page[at : at + 4]) for at in (8, *cells))
            yield from self._rows_of(page)
        for number in range(_ROOT, self._count + 1) if is_torn else ():
            if number not in seen:
                yield from self._rows_of(self._page_at(number))

    def _rows_of(self, page: bytes) -> Iterator[Columns]:
        for at in _cells_in(page) if page[0] != _INTERIOR else ():
            with contextlib.suppress(LookupError):  # a damaged cell costs only its own row
                yield _columns_in(self._payload(page, at + 4 * (page[0] == _KEYED_INTERIOR)))

    def _payload(self, page: bytes, at: int) -> bytearray:
        size_bytes, at = _varint(page, at)
        if size_bytes > self._count * PAGE_BYTES:
            raise IndexError("the row would be longer than the file")
        if page[0] == _LEAF:
            _, at = _varint(page, at)  # its number
        end = at + _local_bytes(size_bytes, page[0])
        payload, following = bytearray(page[at:end]), int.from_bytes(page[end : end + 4])
        while following and len(payload) < size_bytes:
            page = self._page_at(following)
            payload += page[4:]
            following = int.from_bytes(page[:4])
        return payload


def _cells_in(page: bytes) -> list[int]:
    """Returns their offsets, or none if this is no page of a tree."""
    start = {_LEAF: 8, _KEYED_LEAF: 8, _INTERIOR: 12, _KEYED_INTERIOR: 12}.get(page[0], PAGE_BYTES)
    end = start + 2 * int.from_bytes(page[3:5])
    return [int.from_bytes(page[at : at + 2]) for at in range(start, end * (end < PAGE_BYTES), 2)]


def _local_bytes(size_bytes: int, kind: int) -> int:
    """Returns how much of a row lies in its page. The rest is in a chain of other pages."""
    most = PAGE_BYTES - 35 if kind == _LEAF else (PAGE_BYTES - 12) * 64 // 255 - 23
    least = (PAGE_BYTES - 12) * 32 // 255 - 23
    filling = least + (size_bytes - least) % (PAGE_BYTES - 4)
    return size_bytes if size_bytes <= most else filling if filling <= most else least


def _varint(data: bytes | bytearray, start: int) -> tuple[int, int]:
    """Returns a number of up to 56 bits, and where it ends."""
    number = 0
    for at in range(start, start + 8):
        number = number << 7 | data[at] & 0x7F
        if data[at] < 0x80:
            return number, at + 1
    raise IndexError("no length or row's number is so large")


def _columns_in(payload: bytearray) -> Columns:
    """Returns the first four, with text as bytes."""
    columns: Columns = []
    start, at = _varint(payload, 0)
    for _ in range(4):
        kind, at = _varint(payload, at)
        if kind in (8, 9):  # which stand for 0 and 1
            columns.append(kind - 8)
            continue
        end = start + ((kind - 12) // 2 if kind >= 12 else _INTEGER_BYTES[kind])
        value, start = bytes(memoryview(payload)[start:end]), end
        columns.append(value if kind >= 12 else int.from_bytes(value, signed=True))
    return columns
