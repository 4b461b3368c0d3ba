"""Reads the write-ahead log of a stopped etcd.

etcd has no tool that shows what a disk holds without starting a member on it or dropping the
entries that it does not yet know to be committed. The format is the same in 3.4 and 3.5. The
`protobuf` library would need etcd's schemas compiled, for the few fields that we read.

Each record's checksum also covers all the records before it. So whatever is read here is exactly
what etcd had written at some moment.
"""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from splitledger.protocol.ports import DamagedError

_WORD = struct.Struct("<Q")
_ENTRY_RECORD = 2


class Fields:
    """One protocol buffer message, by field number."""

    def __init__(self, encoded: bytes) -> None:
        self.numbers: dict[int, int] = {}
        self.blobs: dict[int, list[bytes]] = {}
        at, end = 0, len(encoded)
        while at < end:
            tag, at = _varint(encoded, at)
            number, at = _varint(encoded, at)
            if tag & 7 == 0:
                self.numbers[tag >> 3] = number
            elif tag & 7 == 2 and at + number <= end:
                self.blobs.setdefault(tag >> 3, []).append(encoded[at : at + number])
                at += number
            else:
                raise DamagedError("a record cannot be decoded")

    def number(self, field: int) -> int:
        return self.numbers.get(field, 0)

    def blob(self, field: int) -> bytes:
        return b"".join(self.blobs.get(field, ()))


def _varint(encoded: bytes, at: int) -> tuple[int, int]:
    number = shift = 0
    for byte in encoded[at : at + 10]:
        at += 1
        if byte < 0x80:
            return number | byte << shift, at
        number |= (byte & 0x7F) << shift
        shift += 7
    raise DamagedError("a record cannot be decoded")


class RaftEntry(NamedTuple):
    term: int
    request: bytes  # empty for an election or a change of seats


def files_in(folder: Path, pattern: str) -> list[Path]:
    """Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.match(pattern))
    except FileNotFoundError:
        return []


def read_raft_log(folder: Path) -> list[RaftEntry]:
    """From its first entry on. It is taken to end before any record that is torn or damaged."""
    entries: list[RaftEntry] = []
    with contextlib.suppress(DamagedError):
        for entry in _checked_entries(folder):
            if not 0 < (index := entry.number(3)) <= len(entries) + 1:
                raise DamagedError("the log skips an entry")
            del entries[index - 1 :]  # which a later leader has overwritten
            is_request = entry.number(1) == 0
            entries.append(RaftEntry(entry.number(2), entry.blob(4) if is_request else b""))
    return entries


def _checked_entries(folder: Path) -> Iterator[Fields]:
    checksum = 0
    for path in files_in(folder, "*.wal"):
        for record in map(Fields, _frames(path.read_bytes())):
            kind, data = record.number(1), record.blob(3)
            checksum = google_crc32c.extend(checksum, data)
            if checksum != record.number(2):
                raise DamagedError("a record does not match its checksum")
            if kind == _ENTRY_RECORD:
                yield Fields(data)


def _frames(segment: bytes) -> Iterator[bytes]:
    at = 0
    while at + _WORD.size <= len(segment) and (word := _WORD.unpack_from(segment, at)[0]):
        size, padding = word % 2**56, word >> 56 & 7
        at += _WORD.size
        yield segment[at : at + size]
        at += size + padding
