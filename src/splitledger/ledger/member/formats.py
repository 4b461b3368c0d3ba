"""Reads the files of a stopped etcd: its bbolt database and its write-ahead log.

etcd has no tool that shows what a disk holds without starting a member on it or dropping the
entries that it does not yet know to be committed. Both formats are the same in 3.4 and 3.5.
The `protobuf` library would need etcd's schemas compiled, for the few fields that we read.
"""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from splitledger.protocol.ports import DamagedError

_PAGE = struct.Struct("<QHHI")  # number, kind, element count, overflow
_META = struct.Struct("<IIIIQQQQQ")  # magic, _, page size, _, root page, _, _, _, transaction
_BRANCH = struct.Struct("<IIQ")  # _, _, child page
_LEAF = struct.Struct("<IIII")  # _, offset, key size, value size
_WORD = struct.Struct("<Q")
_BOLT_MAGIC = 0xED0CDAED
_BRANCH_PAGE, _LEAF_PAGE = 1, 2
_BUCKET_HEADER_BYTES = 16
_ENTRY_RECORD, _CHECKSUM_RECORD = 2, 4


class Fields:
    """One protocol buffer message, by field number."""

    def __init__(self, encoded: bytes) -> None:
        self._numbers: dict[int, int] = {}
        self._blobs: dict[int, list[bytes]] = {}
        at = 0
        while at < len(encoded):
            tag, at = _varint(encoded, at)
            number, at = _varint(encoded, at)
            if tag & 7 == 0:
                self._numbers[tag >> 3] = number
            elif tag & 7 == 2 and at + number <= len(encoded):
                self._blobs.setdefault(tag >> 3, []).append(encoded[at : at + number])
                at += number
            else:
                raise DamagedError("a record cannot be decoded")

    def number(self, field: int) -> int:
        return self._numbers.get(field, 0)

    def blobs(self, field: int) -> list[bytes]:
        return self._blobs.get(field, [])

    def blob(self, field: int) -> bytes:
        return b"".join(self.blobs(field))


def _varint(encoded: bytes, start: int) -> tuple[int, int]:
    number = 0
    for count, byte in enumerate(encoded[start : start + 10]):
        number |= (byte & 0x7F) << 7 * count
        if byte < 0x80:
            return number, start + count + 1
    raise DamagedError("a record cannot be decoded")


def read_buckets(content: bytes, names: list[bytes]) -> list[list[tuple[bytes, bytes]]]:
    """The keys and values in some buckets of a bbolt file, as of its last whole transaction."""
    try:
        page_bytes, root = _newest_meta(content)

        def walk(data: bytes, start: int, depth: int = 0) -> Iterator[tuple[bytes, bytes]]:
            _, kind, count, _ = _PAGE.unpack_from(data, start)
            if kind not in (_BRANCH_PAGE, _LEAF_PAGE) or depth > 8:
                raise DamagedError("the database's tree is broken")
            for at in range(start + _PAGE.size, start + _PAGE.size + count * 16, 16):
                if kind == _BRANCH_PAGE:
                    yield from walk(data, _BRANCH.unpack_from(data, at)[2] * page_bytes, depth + 1)
                else:
                    _, offset, key_bytes, value_bytes = _LEAF.unpack_from(data, at)
                    middle = at + offset + key_bytes
                    yield data[at + offset : middle], data[middle : middle + value_bytes]

        def bucket(header: bytes) -> list[tuple[bytes, bytes]]:
            if page := _WORD.unpack_from(header)[0]:
                return list(walk(content, page * page_bytes))
            return list(walk(header, _BUCKET_HEADER_BYTES))  # a small bucket lies inline

        headers = dict(walk(content, root * page_bytes))
        return [bucket(headers[name]) for name in names]
    except (struct.error, KeyError, OverflowError) as error:
        raise DamagedError("the database's tree is broken") from error


def _newest_meta(content: bytes) -> tuple[int, int]:
    """The page size and the root page. Transactions write two meta pages in turn."""
    whole = []
    for start in (0, 4096, 16384, 65536):  # where the second may be, by the machine's page size
        meta = content[start + _PAGE.size : start + _PAGE.size + _META.size + _WORD.size]
        if meta[_META.size :] == _WORD.pack(_fnv1a(meta[: _META.size])):
            magic, _, page_bytes, _, root, *_, transaction = _META.unpack_from(meta)
            if magic == _BOLT_MAGIC:
                whole.append((transaction, page_bytes, root))
    if not whole:
        raise DamagedError("the database has no whole meta page")
    return max(whole)[1:]


def _fnv1a(content: bytes) -> int:
    digest = 0xCBF29CE484222325
    for byte in content:
        digest = (digest ^ byte) * 0x100000001B3 % 2**64
    return digest


class RaftEntry(NamedTuple):
    term: int
    number: int  # Raft's index, which also counts elections, probes and changes of membership
    request: bytes


def files_in(folder: Path, pattern: str) -> list[Path]:
    """Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.match(pattern))
    except FileNotFoundError:
        return []


def read_wal_tail(folder: Path, from_number: int) -> list[RaftEntry]:
    """The entries from `from_number` on, or the last one if there are none so late.

    It is read backwards, because the database is seldom more than a moment behind. The log is
    taken to end before any record that is torn or damaged.
    """
    tail: list[RaftEntry] = []
    for path in reversed(files_in(folder, "*.wal")):
        records = _frames(path.read_bytes())
        for at in range(len(records) - 1, 0, -1):
            try:
                entry = _checked_entry(records[at], records[at - 1])
            except DamagedError:
                tail.clear()
                continue
            # A later record with the same number or a lower one has overwritten this one.
            if entry and (not tail or entry.number < tail[-1].number):
                tail.append(entry)
                if entry.number <= from_number:
                    return tail[::-1]
    return tail[::-1]


def _frames(segment: bytes) -> list[bytes]:
    records = []
    at = 0
    while at + _WORD.size <= len(segment) and (word := _WORD.unpack_from(segment, at)[0]):
        size, padding = word % 2**56, word >> 56 & 7
        at += _WORD.size
        records.append(segment[at : at + size])
        at += size + padding
    return records


def _checked_entry(encoded: bytes, previous: bytes) -> RaftEntry | None:
    record = Fields(encoded)
    kind, checksum, data = record.number(1), record.number(2), record.blob(3)
    if kind == _CHECKSUM_RECORD:
        return None
    if checksum != google_crc32c.extend(Fields(previous).number(2), data):
        raise DamagedError("a record does not match its checksum")
    if kind != _ENTRY_RECORD:
        return None
    entry = Fields(data)
    is_request = entry.number(1) == 0  # and not a change of membership
    return RaftEntry(entry.number(2), entry.number(3), entry.blob(4) if is_request else b"")
