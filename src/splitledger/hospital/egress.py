"""The egress record: one line of plain text for each message, written before the message leaves.

    time            peer     type         step            bytes     digest  seal
    1799000000.123  trunk-3  Activations  hospital-0/1/7  16777216  9f2c…   51d0…

Size and digest are the payload's, or the message's own if it has none. A payload that belongs to no
step may have its purpose after the digest: see `traffic.py`. A *seal* is a digest of the line and
the seal before it, keyed by the hospital's secret, so no line can be changed, added or taken out
unseen. Against cutting off the end, a second file holds the *anchor*: the length and the last seal
of what is known to be on the disk.

Every line is synced before its message leaves, and lines that wait together share one sync. While
the disk takes no line, nothing leaves. Only a thread waits for the disk, so keepalives go on.

A file that has grown long becomes a sealed segment (`segments.py`). It first gets its second name,
then the index lists it, and only then does an empty file take its place. So each line has a name on
the disk at every moment, and the next process finishes what a crash has left.
"""

import asyncio
import contextlib
import fcntl
import logging
import operator
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple

from splitledger.config.timing import LOOK_S
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.segments import (
    SEGMENT_BYTES,
    End,
    Segment,
    index_of,
    index_path,
    read_index,
    start_after,
)
from splitledger.hospital.traffic import named_purpose, purpose_of
from splitledger.protocol.ports import DamagedError, Departure
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import (
    identity_of,
    insist,
    keep_in_place,
    make_folder,
    sync_folder,
    write_again,
    write_durably,
)
from splitledger.system.concurrency import Waits
from splitledger.system.threads import Threads

log = logging.getLogger(__name__)

_LINE_BYTES = 512  # no line is nearly as long
_MOST_UNSYNCED_BYTES = 1 << 16  # a message that is given up on leaves its line waiting
_WRITE_S = 0.2
_TURN_S = 300.0  # for which a command waits for another
_ANCHOR = re.compile(rb"\d{16} (?:[0-9a-f]{32}|-{32}) [0-9a-f]{32}\n")
_SEALED = re.compile(rb"([ -~]+) ([0-9a-f]{32})\n")


class TornError(DamagedError):
    """Beyond its anchor, a record ends in what may be a write that was cut short."""


class InUseError(BadInputError):
    """Another process is writing the record."""


class Line(NamedTuple):
    time: float
    departure: Departure
    end: End
    named: str = ""  # its purpose, if only the sender could tell

    @property
    def purpose(self) -> str:
        return purpose_of(self.departure.kind, self.departure.step, self.named)


class EgressFile:
    """Implements `Egress`."""

    def __init__(
        self, path: Path, secret: bytes, waits: Waits, segment_bytes: int = SEGMENT_BYTES
    ) -> None:
        self._path, self._secret, self._waits = path, secret, waits
        self._segment_bytes = self._due_bytes = segment_bytes
        self._segments: list[Segment] = []
        self._sealing: Segment | None = None  # the open file, once it has that segment's name
        self._syncing = asyncio.Lock()
        self._unsynced = b""
        make_folder(path.parent)
        path.touch()
        with contextlib.ExitStack() as files:
            self._file = files.enter_context(path.open("r+b", 0))
            try:
                fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if not _is_named(self._file, path):  # its writer has just sealed it
                    raise BlockingIOError
            except BlockingIOError:
                raise InUseError(
                    f"{path} is in use by another process. Stop that process, or set `egress` in "
                    "the node file to another path."
                ) from None
            self._end = self._synced = self._recover(path)
            write_durably(anchor_path(path), _anchor(secret, self._end))
            self._anchor = files.enter_context(anchor_path(path).open("r+b", 0))
            self._writer = files.enter_context(contextlib.closing(Threads(1, "egress")))
            self._files = files.pop_all()

    @classmethod
    def in_turn(cls, path: Path, secret: bytes) -> "EgressFile":
        """For the record that a hospital's commands share, with those that `serve` runs."""
        until_s, has_said = time.monotonic() + _TURN_S, False
        while True:
            try:
                return cls(path, secret, Waits())
            except InUseError:
                if time.monotonic() > until_s:
                    raise
            if not has_said:
                log.warning("Waiting for another command of this hospital, which has %s.", path)
                has_said = True
            time.sleep(LOOK_S)

    async def note(self, departure: Departure) -> None:
        while len(self._unsynced) > _MOST_UNSYNCED_BYTES:
            await self._until_synced()
        peer, kind, step, size_bytes, content = departure
        words = f"{time.time():.3f} {peer} {kind} {step} {size_bytes} {content.hex()}"
        text = (f"{words} {named}" if (named := named_purpose(departure)) else words).encode()
        seal = _seal(self._secret, self._end.seal, text)
        line = b"%s %s\n" % (text, seal)
        self._end = End(self._end.size_bytes + len(line), seal)
        self._unsynced += line
        await self._until_synced()

    def close(self) -> None:
        self._files.close()

    async def _until_synced(self) -> None:
        """As far as the record goes now. Whoever had the lock before may have seen to that."""
        size_bytes = self._end.size_bytes
        async with self._syncing:
            if self._end.size_bytes - len(self._unsynced) < size_bytes:
                await insist(self._sync, self._waits)

    async def _sync(self) -> None:
        lines = self._unsynced
        await self._writer.start(self._write_through, lines, self._end)
        self._unsynced = self._unsynced[len(lines) :]

    def _write_through(self, lines: bytes, end: End) -> None:
        self._seal_if_due()
        # Written at each try, because after a failed sync the kernel takes their pages for clean.
        # A wait that was given up may have seen some of them to the disk, and so into a segment.
        offset = self._synced.size_bytes
        self._write_at(offset, lines[len(lines) - (end.size_bytes - offset) :])
        os.fdatasync(self._file.fileno())
        os.pwrite(self._anchor.fileno(), _anchor(self._secret, end), 0)
        keep_in_place(self._path, self._file.fileno())
        keep_in_place(anchor_path(self._path), self._anchor.fileno())
        if self._segments and not index_path(self._path).exists():
            write_durably(index_path(self._path), index_of(self._segments, self._secret))
        self._synced = end

    def _seal_if_due(self) -> None:
        """An error only puts this off, until the file has its second name."""
        start, end = start_after(self._segments), self._synced
        size_bytes = end.size_bytes - start.size_bytes
        if not self._sealing and size_bytes >= self._due_bytes:
            self._due_bytes = size_bytes + self._segment_bytes // 8 + 1  # if it fails
            try:
                if end.seal:  # which the line after a break has not
                    self._name(Segment(len(self._segments) + 1, start, end, int(time.time())))
            except OSError as error:
                log.warning("cannot seal a segment of %s, and tries later: %s", self._path, error)
        if self._sealing:
            self._finish_sealing(self._sealing)

    def _name(self, segment: Segment) -> None:
        keep_in_place(self._path, self._file.fileno())
        make_folder((name := segment.path_beside(self._path)).parent)
        name.unlink(missing_ok=True)  # of a try that was cut short
        name.hardlink_to(self._path)
        self._sealing = segment

    def _finish_sealing(self, segment: Segment) -> None:
        """It may be tried again after any error."""
        segments = [*self._segments, segment]
        sync_folder(make_folder(segment.path_beside(self._path).parent))
        write_durably(index_path(self._path), index_of(segments, self._secret))
        if segment.is_in(self._file.fileno()):
            draft = self._path.with_name(f"{self._path.name}.next")
            with draft.open("w+b", 0) as empty:
                os.fchmod(empty.fileno(), os.fstat(self._file.fileno()).st_mode & 0o777)
                fcntl.flock(empty, fcntl.LOCK_EX)
                os.fsync(empty.fileno())
                draft.replace(self._path)
                os.dup2(empty.fileno(), self._file.fileno(), inheritable=False)
        sync_folder(self._path.parent)
        self._segments, self._sealing, self._due_bytes = segments, None, self._segment_bytes

    def _write_at(self, offset: int, data: bytes) -> None:
        offset -= start_after(self._segments).size_bytes
        if os.pwrite(self._file.fileno(), data, offset) < len(data):
            raise OSError("the egress record's disk is full")

    def _recover(self, path: Path) -> End:
        """Sets aside what a loss of power tore. Any other harm stays in the record for good."""
        try:
            self._take_up_segments()
            start = start_after(self._segments)
            end = max(start, read_anchor(path, self._secret)) if is_begun(path) else start
            if end.size_bytes > start.size_bytes + path.stat().st_size:
                raise DamagedError(f"{path} has been truncated")
        except DamagedError as error:
            if _is_of_another_secret(path, self._secret):
                raise FatalError(
                    f"{path} was sealed with a different secret. Restore the file `secret` in this "
                    "hospital's credentials folder, and keep a copy of the present one. If that is "
                    "the right one already, the record was begun with a wrong secret, or has been "
                    "forged. Move it and its anchor file elsewhere, and keep them as evidence."
                ) from None
            log.warning(
                "%s. The egress record continues, and `splitledger egress` will always report "
                "this.",
                error,
            )
            if not self._segments and (index := index_path(path)).exists():
                index.rename(index.with_name(f"{index.name}.damaged-{time.time_ns()}"))
            write_again(path)
            size_bytes = start_after(self._segments).size_bytes + path.stat().st_size
            self._write_at(size_bytes, scar := b"\nbroken off here\n")
            os.fsync(self._file.fileno())
            return End(size_bytes + len(scar))
        # The sync of what follows the anchor may have failed.
        write_again(path, end.size_bytes - start.size_bytes)
        with contextlib.suppress(DamagedError), path.open("rb") as file:
            for line in _lines(file, self._secret, start, end):
                end = line.end
        self._file.seek(kept_bytes := end.size_bytes - start.size_bytes)
        if torn := self._file.read():
            write_durably(path.with_name(f"{path.name}.torn-{time.time_ns()}"), torn)
            self._file.truncate(kept_bytes)
            os.fsync(self._file.fileno())
        return end

    def _take_up_segments(self) -> None:
        segments = read_index(self._path, self._secret)
        if segments and segments[-1].is_in(self._file.fileno()):
            self._segments = segments[:-1]
            self._name(segments[-1])  # again, in case a backup has brought back only this file
            self._finish_sealing(segments[-1])
        self._segments = segments


def _is_named(file: BinaryIO, path: Path) -> bool:
    held = os.fstat(file.fileno())
    return identity_of(path) == (held.st_dev, held.st_ino)


def _is_of_another_secret(path: Path, secret: bytes) -> bool:
    """Damage spoils the form, or a few seals. Another secret leaves the form, and fits no seal."""
    if not anchor_path(path).exists():
        return False
    with anchor_path(path).open("rb") as file:
        anchor = file.read(_LINE_BYTES)
    with path.open("rb") as file:
        lines = [line for _ in range(64) if (line := file.readline(_LINE_BYTES))]
    if not _ANCHOR.fullmatch(anchor):
        return False
    text, _, written = anchor.rstrip().rpartition(b" ")
    seals, before = [(written, _seal(secret, b"anchor", text))], b""
    for sealed in filter(None, map(_SEALED.fullmatch, lines)):
        seals.append((sealed[2], _seal(secret, before, sealed[1])))
        before = sealed[2]
    if first := read_index(path, None)[:1]:  # as the open file may have no line yet
        written = index_path(path).read_bytes().partition(b"\n")[0][-32:]
        seals.append((written, index_of(first, secret)[-33:-1]))
    is_empty = not lines and _anchor(secret, End()).startswith(text)
    is_near = any(sum(map(operator.eq, *pair)) >= 16 for pair in seals)  # of their 32 digits
    return (is_empty or len(seals) > 1) and not is_near


def is_begun(path: Path) -> bool:
    """A record gets its anchor before its first line."""
    return (
        anchor_path(path).exists()
        or index_path(path).exists()
        or (path.exists() and path.stat().st_size > 0)
    )


def read_record(
    path: Path,
    secret: bytes,
    archived: Callable[[str], Sequence[Path]] = lambda _: (),
    on_absent: Callable[[Segment], None] | None = None,
) -> Iterator[Line]:
    """Every line, checked, also while the hospital runs. Raises `DamagedError` where it fails.

    `archived` finds the copies of a segment by its name. One that is nowhere is damage, unless
    `on_absent` is given.
    """
    if not path.exists():
        raise DamagedError(f"{path} is missing")
    anchor = read_anchor(path, secret)  # first, as the record only grows
    while True:
        with path.open("rb") as file:
            segments = read_index(path, secret)
            if not _is_named(file, path):  # it has been sealed meanwhile
                continue
            if segments and segments[-1].is_in(file.fileno()):  # it is being sealed
                segments.pop()
            size_bytes = os.fstat(file.fileno()).st_size  # what comes later is for a later check
            for segment in segments:
                own = segment.path_beside(path)
                yield from _of_segment(segment, own, archived(own.name), secret, on_absent)
            yield from _of_open_file(file, secret, start_after(segments), size_bytes, anchor)
            return


def _of_segment(
    segment: Segment,
    own: Path,
    archived: Sequence[Path],
    secret: bytes,
    on_absent: Callable[[Segment], None] | None,
) -> Iterator[Line]:
    """Every copy is checked, as a person may be about to delete any other."""
    is_found = False
    for path in own, *archived:
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            end = segment.start
            for line in _lines(file, secret, segment.start, end):
                if (end := line.end).size_bytes > segment.end.size_bytes:
                    break
                if not is_found:
                    yield line
            if end != segment.end:
                raise DamagedError(f"{path} does not end where it was sealed")
            is_found = True
    if not is_found:
        if not on_absent:
            raise DamagedError(f"{own} is missing")
        on_absent(segment)


def _of_open_file(
    file: BinaryIO, secret: bytes, start: End, size_bytes: int, anchor: End
) -> Iterator[Line]:
    """An anchor may lag, and so lie in a segment."""
    end, is_anchored = start, anchor == start or anchor.size_bytes < start.size_bytes
    for is_last_try in False, True:
        try:
            for line in _lines(file, secret, start, end):
                yield line
                end = line.end
                is_anchored |= anchor == end
            break
        except DamagedError:
            whole_bytes = end.size_bytes - start.size_bytes
            if not is_anchored or (is_last_try and not _is_torn(file, whole_bytes)):
                raise
        if whole_bytes >= size_bytes:
            break
        if is_last_try:
            raise TornError(
                f"what follows byte {whole_bytes:,} of {file.name}, which has no seal. A loss of "
                "power or a full disk leaves such an end, until the record is next written to"
            )
        time.sleep(_WRITE_S)  # the line may just be being written
    if not is_anchored:
        raise DamagedError(
            f"{file.name} does not contain the {anchor.size_bytes - start.size_bytes:,} bytes that "
            "its anchor file records"
        )


def _is_torn(file: BinaryIO, offset: int) -> bool:
    """A write that was cut short leaves a line without its end, or one with a hole in it."""
    line, end, _ = os.pread(file.fileno(), _LINE_BYTES, offset).partition(b"\n")
    return b"\0" in line or not (end or len(line) == _LINE_BYTES)


def anchor_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.anchor")


def read_anchor(path: Path, secret: bytes) -> End:
    with contextlib.suppress(FileNotFoundError, ValueError), anchor_path(path).open("rb") as file:
        text = file.read(_LINE_BYTES)
        size_bytes, seal, _ = text.split(b" ", 2)
        if _anchor(secret, end := End(int(size_bytes), seal.strip(b"-"))) == text:
            return end
    raise DamagedError(f"{anchor_path(path)} is missing or has been changed")


def _anchor(secret: bytes, end: End) -> bytes:
    """Always as long, so that it is replaced by one write within one sector."""
    text = b"%016d %s" % (end.size_bytes, end.seal.ljust(32, b"-"))
    return b"%s %s\n" % (text, _seal(secret, b"anchor", text))


def _seal(secret: bytes, before: bytes, text: bytes) -> bytes:
    return private_digest(secret, b"egress %s %s" % (before, text)).hex().encode()


def _lines(held: BinaryIO, secret: bytes, start: End, end: End) -> Iterator[Line]:
    """Yields the lines after `end`, of a file that begins at `start`. It buffers them afresh."""
    with open(held.fileno(), "rb", closefd=False) as file:
        file.seek(end.size_bytes - start.size_bytes)
        while line := file.readline(_LINE_BYTES):
            text, _, written = line.rpartition(b" ")
            if written != (seal := _seal(secret, end.seal, text)) + b"\n":
                offset = end.size_bytes - start.size_bytes
                raise DamagedError(f"{held.name} has been changed at byte {offset:,}")
            end = End(end.size_bytes + len(line), seal)
            at, peer, kind, step, size_bytes, content, *named = text.decode().split()
            departure = Departure(peer, kind, step, int(size_bytes), bytes.fromhex(content))
            yield Line(float(at), departure, end, *named)
