"""A checkpoint makes the reading of a log quicker, and never changes what that reading finds."""

import collections
import random
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import google_crc32c
import pytest

from splitledger.ledger.layout import PROBE_KEY
from splitledger.ledger.member import copies, formats
from splitledger.ledger.member.copies import CHECKPOINT, check_log, read_copy
from splitledger.ledger.member.rules import Copy
from splitledger.protocol.ports import DamagedError
from tests.ledger.test_copies import ABC, WHOLE, bootstrap, compaction, field, put, request, write
from tests.ledger.test_rules import member_disk


class Log:
    """A write-ahead log as etcd lays it out: padded records, in segments that end in zeros."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.wal = folder, folder / "member" / "wal"
        self.wal.mkdir(parents=True)
        self.segments = [bytearray()]
        self.term, self.index, self._checksum = 1, 0, 0

    def add(self, *requests: bytes) -> None:
        """Writes them as one batch, which Raft's state ends."""
        for each in requests:
            self.index += 1
            self._record(2, field(2, self.term) + field(3, self.index) + field(4, each))
        self._record(3, field(1, self.term))

    def cut(self) -> None:
        self.segments.append(bytearray())
        self._record(4, b"")

    def _record(self, kind: int, data: bytes) -> None:
        self._checksum = google_crc32c.extend(self._checksum, data)
        record = field(1, kind) + field(2, self._checksum) + field(3, data)
        padding = -len(record) % 8
        word = len(record) | (padding and 0x80 | padding) << 56
        self.segments[-1] += word.to_bytes(8, "little") + record + bytes(padding)

    def store(self, segments: list[bytearray] | None = None, unused_bytes: int = 0) -> None:
        """Puts its own segments on the disk, or these in their place."""
        for path in self.wal.iterdir():
            path.unlink()
        *earlier, last = segments or self.segments
        for number, segment in enumerate([*earlier, last + bytes(unused_bytes)]):
            (self.wal / f"{number:04}.wal").write_bytes(segment)


def go_on(log: Log, chance: random.Random) -> None:
    """Does one of the things that etcd does."""
    match chance.choices(["put", "trim", "elect", "cut", "other"], [6, 3, 2, 1, 1])[0]:
        case _ if log.index < 2 and chance.random() < 0.7:
            log.add(bootstrap(epoch=chance.randint(1, 3)))
        case "put":
            log.add(*(put(chance.randbytes(chance.randrange(20))) for _ in range(3)))
        case "trim":
            log.add(compaction(chance.randint(0, log.index + 2)))
        case "elect":
            log.term += 1
            log.index = max(0, log.index - chance.choice([0, 1, 1, 2, 4, 8, 30]))
            log.add(b"")
        case "cut":
            log.cut()
        case "other":
            log.add(chance.choice([request(5, field(1, PROBE_KEY)), bootstrap(), request(8)]))


def damaged(segments: list[bytearray], chance: random.Random) -> list[bytearray]:
    segments = [bytearray(each) for each in segments]
    segment = segments[number := chance.choice([chance.randrange(len(segments)), -1])]
    at = chance.choice(
        [chance.randint(0, len(segment)), max(0, len(segment) - chance.randrange(9))]
    )
    match chance.choice(["flip", "zeros", "tear", "tear", "split", "shift", "lose"]):
        case "flip" if at < len(segment):
            segment[at] ^= 1 << chance.randrange(8)
        case "zeros":
            segment[at : at + 16] = bytes(len(segment[at : at + 16]))
        case "tear":
            del segment[at:]
        case "split":
            segments.insert(number % len(segments), segment[:at])
            del segment[:at]
        case "shift" if len(segments) > 1:  # the bytes stay, and only a segment's end moves
            size = chance.choice([3, 20, len(segments[1])])
            segments[0] += segments[1][:size]
            del segments[1][:size]
        case "lose" if len(segments) > 1:
            del segments[number]
    return segments


def outcome(read: Callable[[Path], object], folder: Path) -> object:
    try:
        return read(folder)
    except DamagedError as error:
        return str(error)


@pytest.mark.parametrize("seed", range(4))
def test_a_reading_from_any_checkpoint_finds_what_a_full_one_finds(tmp_path, monkeypatch, seed):
    """The checkpoint may be of any earlier state of this log or another, and itself damaged."""
    monkeypatch.setattr(copies, "write_durably", Path.write_bytes)
    monkeypatch.setattr(copies, "drop_from_cache", lambda _: None)
    monkeypatch.setattr(formats, "_read_on", decodings := mock.Mock(wraps=formats._read_on))
    chance, seen, checkpoints = random.Random(seed), collections.Counter[str](), [b""]

    def with_checkpoint(content: bytes) -> tuple[object, object, bytes]:
        """Returns what a reading and a check find, and the checkpoint that the check leaves."""
        (path := log.folder / CHECKPOINT).write_bytes(content)
        decodings.reset_mock()
        copy, entries = outcome(read_copy, log.folder), outcome(check_log, log.folder)
        return copy, entries, b"" if isinstance(entries, str) else path.read_bytes()

    for number in range(15):
        log = Log(tmp_path / str(number))
        for _ in range(25):
            go_on(log, chance)
            is_damaged = chance.random() < 0.4
            log.store(damaged(log.segments, chance) if is_damaged else None, chance.choice([0, 64]))
            copy, _, checkpoint = in_full = with_checkpoint(b"")
            rotten = bytes(damaged([bytearray(checkpoints[-1])], chance)[0])
            for earlier in *checkpoints[-2:], chance.choice(checkpoints), rotten:
                assert with_checkpoint(earlier) == in_full
                starts = [call.args[1].entries for call in decodings.call_args_list]
                way = "afresh" if not starts[0] else "overwritten" if 0 in starts else "resumed"
                seen[way] += 1
                seen[f"{way}, stray"] += not checkpoint
                seen[f"{way}, trimmed"] += isinstance(copy, Copy) and copy.trimmed > 10
                seen[f"{way}, hole"] += isinstance(copy, Copy) and copy.is_cut_short
            checkpoints += [checkpoint] * bool(checkpoint)
    for way in "afresh", "resumed":
        assert all(seen[f"{way}, {kind}"] for kind in ("stray", "trimmed", "hole")), seen
    assert seen["overwritten, trimmed"], seen


def test_a_checkpoint_is_void_if_only_the_end_of_a_segment_has_moved(tmp_path: Path) -> None:
    log = Log(tmp_path)
    log.add(*ABC)
    log.cut()
    log.add(put(b"d"))
    log.store()
    assert check_log(tmp_path) == 5
    first, second = log.segments
    log.store([first + second[:3], second[3:]])
    assert check_log(tmp_path) == 4


def test_a_later_process_decodes_only_what_has_followed_the_last_check(tmp_path: Path) -> None:
    log = Log(member_disk(tmp_path, 0).fresh_folder())
    log.add(bootstrap(), *(put(b"%d" % number) for number in range(1000)), compaction(1002))
    log.store()
    assert member_disk(tmp_path, 0).is_sound(log.folder, log.index)
    assert (log.folder / CHECKPOINT).stat().st_size < 200  # as it has nothing that was compacted
    log.add(put(b"new"))
    log.store()
    with mock.patch.object(formats, "_entry_in", wraps=formats._entry_in) as decoding:
        assert member_disk(tmp_path, 0).read().copy == Copy(3, 1, 1010, [b"999", b"new"])
    assert decoding.call_count == 2  # the entry, and Raft's state


def test_a_checkpoint_that_cannot_be_written_or_read_costs_only_time(tmp_path: Path) -> None:
    folder = write((disk := member_disk(tmp_path, 0)).fresh_folder(), *ABC)
    (folder / CHECKPOINT).mkdir()
    assert disk.is_sound(folder, 4) and disk.read().copy == WHOLE
