"""Reads the write-ahead log of a stopped etcd.

etcd has no tool that shows what a disk holds without starting a member on it or dropping the
entries that it does not yet know to be committed. The format is the same in 3.4 and 3.5. The
`protobuf` library would need etcd's schemas compiled, for the few fields that we read.

Each record's checksum covers its data, and the data of all the records before it. It covers neither
the record's kind nor its length, so those must agree with the data. Whatever is read here is then
exactly what etcd had written at some moment. A power cut may tear the last write, which was never
acknowledged. If the reading ends before an earlier write does, the disk is damaged.
"""

import contextlib
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from blake3 import blake3

from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import files_in

_WORD = struct.Struct("<Q")
_ENTRY_RECORD, _STATE_RECORD = 2, 3
# How a record begins, behind the upper half of its length.
_RECORD_KIND = re.compile(rb"\x08(?<=\0\0\0[\0\x81-\x87]\x08)([\x01-\x05])\x10")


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
    request: bytes  # empty for an election or a change of membership


class Place(NamedTuple):
    """A place in a log, just after a record. It holds all that the decoding carries past it."""

    segment: int = 0
    offset_bytes: int = 0
    checksum: int = 0
    entries: int = 0  # that the log has if it ends here
    digest: bytes = b""  # of all that comes before it


class RaftLog(NamedTuple):
    entries: list[RaftEntry]  # the last of `end.entries`
    end: Place
    has_a_hole: bool  # it breaks off in what had been synced. Only a stopped etcd's can show that.


def read_raft_log(folder: Path, known: Place | None = None) -> RaftLog:
    """Reads every byte, and decodes as far as the first record that is torn or damaged.

    The entries up to the `known` place are left out, unless a byte before that place has changed
    or a later leader has overwritten one of them.
    """
    segments = [path.read_bytes() for path in files_in(folder, "*.wal")]
    start = known if known and known.digest == _digest_before(known, segments) else Place()
    entries, end = _read_on(segments, start)
    if start.entries + len(entries) != end.entries:
        entries, end = _read_on(segments, Place())
    end = end._replace(digest=_digest_before(end, segments))
    return RaftLog(entries, end, _shows_a_sync_after(end, segments))


def _digest_before(place: Place, segments: list[bytes]) -> bytes:
    """It covers where each segment ends too, as the same bytes decode otherwise if that moves."""
    so_far = blake3()
    for number, segment in enumerate(segments[: place.segment + 1]):
        part = memoryview(segment)[: place.offset_bytes if number == place.segment else None]
        so_far.update(_WORD.pack(len(part))).update(part)
    return so_far.digest()


def _read_on(segments: list[bytes], place: Place) -> tuple[list[RaftEntry], Place]:
    entries: list[RaftEntry] = []
    with contextlib.suppress(DamagedError):
        for frame, segment, end_bytes in _frames_after(place, segments):
            record, count = Fields(frame), place.entries
            checksum = google_crc32c.extend(place.checksum, record.blob(3))
            if checksum != record.number(2):
                break
            if entry := _entry_in(record):
                count = _add(entry, entries, count)
            place = Place(segment, end_bytes, checksum, count)
    return entries, place


def _entry_in(record: Fields) -> Fields | None:
    """Raft's state has the same first three fields as an entry, but begins with a term.

    An entry begins with its type, which is 0 unless it has data. No other record has a number in
    field 3. A damaged length can make one record of two, whose checksum holds.
    """
    data = Fields(record.blob(3))
    is_entry = data.number(3) > 0 and (data.number(1) == 0 or 4 in data.blobs)
    if is_entry != (record.number(1) == _ENTRY_RECORD) or len(record.blobs.get(3, ())) > 1:
        raise DamagedError("a record's kind or length does not fit its data")
    return data if is_entry else None


def _add(entry: Fields, entries: list[RaftEntry], count: int) -> int:
    """The `entries` are the last of a log that has `count`. Returns how many that has now."""
    if (index := entry.number(3)) > count + 1:
        raise DamagedError("the log skips an entry")
    overwritten = count + 1 - index  # by a later leader
    del entries[max(0, len(entries) - overwritten) :]
    is_request = entry.number(1) == 0
    entries.append(RaftEntry(entry.number(2), entry.blob(4) if is_request else b""))
    return index


def _shows_a_sync_after(place: Place, segments: list[bytes]) -> bool:
    """etcd writes entries, then Raft's state, and syncs those before it writes anything more."""
    parts = [memoryview(segment)[at:] for _, segment, at in _segments_after(place, segments)]
    if parts:  # up to 64 MB of zeros follow the last byte that can end a match
        zeros_bytes = len(segments[-1]) - 1 - segments[-1].rfind(b"\x10")
        parts[-1] = parts[-1][: max(0, len(parts[-1]) - zeros_bytes)]
    kinds = _RECORD_KIND.findall(b"".join(parts))
    return bytes([_ENTRY_RECORD, _STATE_RECORD]) in b"".join(kinds[:-1])


def _frames_after(place: Place, segments: list[bytes]) -> Iterator[tuple[bytes, int, int]]:
    """Each with the number of its segment, and the offset at which it ends there."""
    for number, segment, at in _segments_after(place, segments):
        while at + _WORD.size <= len(segment) and (word := _WORD.unpack_from(segment, at)[0]):
            size, padding = word % 2**56, word >> 56 & 7
            start, at = at + _WORD.size, at + _WORD.size + size + padding
            yield segment[start : start + size], number, at


def _segments_after(place: Place, segments: list[bytes]) -> Iterator[tuple[int, bytes, int]]:
    """Each with its number, and the offset from which it is unread."""
    for number, segment in enumerate(segments[place.segment :], place.segment):
        yield number, segment, place.offset_bytes if number == place.segment else 0
