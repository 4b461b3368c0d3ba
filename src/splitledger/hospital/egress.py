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
"""

import asyncio
import contextlib
import fcntl
import logging
import operator
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from splitledger.concurrency import Waits
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.traffic import named_purpose, purpose_of
from splitledger.protocol.ports import DamagedError, Departure
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import insist, keep_in_place, make_folder, write_again, write_durably
from splitledger.threads import Threads

log = logging.getLogger(__name__)

_LINE_BYTES = 512  # no line is nearly as long
_MOST_UNSYNCED_BYTES = 1 << 16  # a message that is given up on leaves its line waiting
_WRITE_S = 0.2
_ANCHOR = re.compile(rb"\d{16} (?:[0-9a-f]{32}|-{32}) [0-9a-f]{32}\n")
_SEALED = re.compile(rb"([ -~]+) ([0-9a-f]{32})\n")


class TornError(DamagedError):
    """Beyond its anchor, a record ends in what may be a write that was cut short."""


class End(NamedTuple):
    """A place in the record, just after a line."""

    size_bytes: int = 0
    seal: bytes = b""  # in hexadecimal, as it is written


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

    def __init__(self, path: Path, secret: bytes, waits: Waits) -> None:
        self._path, self._secret, self._waits = path, secret, waits
        self._syncing = asyncio.Lock()
        self._unsynced = b""
        make_folder(path.parent)
        path.touch()
        with contextlib.ExitStack() as files:
            self._file = files.enter_context(path.open("r+b", 0))
            try:
                fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise BadInputError(
                    f"{path} is in use by another process. Stop that process, or set `egress` in "
                    "the node file to another path."
                ) from None
            self._end = self._recover(path)
            write_durably(anchor_path(path), _anchor(secret, self._end))
            self._anchor = files.enter_context(anchor_path(path).open("r+b", 0))
            self._writer = files.enter_context(contextlib.closing(Threads(1, "egress")))
            self._files = files.pop_all()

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
        # Written at each try, because after a failed sync the kernel takes their pages for clean.
        self._write_at(end.size_bytes - len(lines), lines)
        os.fdatasync(self._file.fileno())
        os.pwrite(self._anchor.fileno(), _anchor(self._secret, end), 0)
        keep_in_place(self._path, self._file.fileno())
        keep_in_place(anchor_path(self._path), self._anchor.fileno())

    def _write_at(self, offset: int, data: bytes) -> None:
        if os.pwrite(self._file.fileno(), data, offset) < len(data):
            raise OSError("the egress record's disk is full")

    def _recover(self, path: Path) -> End:
        """Sets aside what a loss of power tore. Any other harm stays in the record for good."""
        size_bytes = path.stat().st_size
        try:
            is_new = not size_bytes and not anchor_path(path).exists()
            end = End() if is_new else read_anchor(path, self._secret)
            if end.size_bytes > size_bytes:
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
            write_again(path)
            self._write_at(size_bytes, scar := b"\nbroken off here\n")
            os.fsync(self._file.fileno())
            return End(size_bytes + len(scar))
        write_again(path, end.size_bytes)  # as the sync of what follows the anchor may have failed
        with contextlib.suppress(DamagedError):
            for line in _lines(path, self._secret, end):
                end = line.end
        self._file.seek(end.size_bytes)
        if torn := self._file.read():
            write_durably(path.with_name(f"{path.name}.torn-{time.time_ns()}"), torn)
            self._file.truncate(end.size_bytes)
            os.fsync(self._file.fileno())
        return end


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
    is_empty = not lines and _anchor(secret, End()).startswith(text)
    is_near = any(sum(map(operator.eq, *pair)) >= 16 for pair in seals)  # of their 32 digits
    return (is_empty or len(seals) > 1) and not is_near


def is_begun(path: Path) -> bool:
    """A record gets its anchor before its first line."""
    return anchor_path(path).exists() or (path.exists() and path.stat().st_size > 0)


def read_record(path: Path, secret: bytes) -> Iterator[Line]:
    """Every line, checked, also while the hospital runs. Raises `DamagedError` where it fails."""
    if not path.exists():
        raise DamagedError(f"{path} is missing")
    anchor, end = read_anchor(path, secret), End()
    is_anchored = anchor == end
    size_bytes = path.stat().st_size  # what comes later is for a later check
    for is_last_try in False, True:
        try:
            for line in _lines(path, secret, end):
                yield line
                end = line.end
                is_anchored |= anchor == end
            break
        except DamagedError:
            if not is_anchored or (is_last_try and not _is_torn(path, end)):
                raise
        if end.size_bytes >= size_bytes:
            break
        if is_last_try:
            raise TornError(
                f"what follows byte {end.size_bytes:,} of {path}, which has no seal. A loss of "
                "power or a full disk leaves such an end, until the record is next written to"
            )
        time.sleep(_WRITE_S)  # the line may just be being written
    if not is_anchored:
        raise DamagedError(
            f"{path} does not contain the {anchor.size_bytes:,} bytes that its anchor file records"
        )


def _is_torn(path: Path, end: End) -> bool:
    """A write that was cut short leaves a line without its end, or one with a hole in it."""
    with path.open("rb") as file:
        file.seek(end.size_bytes)
        line = file.readline(_LINE_BYTES)
    return b"\0" in line or not (line.endswith(b"\n") or len(line) == _LINE_BYTES)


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


def _lines(path: Path, secret: bytes, end: End) -> Iterator[Line]:
    with path.open("rb") as file:
        file.seek(end.size_bytes)
        while line := file.readline(_LINE_BYTES):
            text, _, written = line.rpartition(b" ")
            if written != (seal := _seal(secret, end.seal, text)) + b"\n":
                raise DamagedError(f"{path} has been changed at byte {end.size_bytes:,}")
            end = End(end.size_bytes + len(line), seal)
            at, peer, kind, step, size_bytes, content, *named = text.decode().split()
            departure = Departure(peer, kind, step, int(size_bytes), bytes.fromhex(content))
            yield Line(float(at), departure, end, *named)
