"""Says what a hospital's messages are for, and adds up their bytes by that purpose.

A payload that belongs to no step looks the same whether it settles, scores or rebuilds a model. So
whoever makes such a pass names its purpose, and the egress record writes that into the payload's
line. Every figure of what a hospital has sent is a sum over that record, so no two can disagree.
"""

import contextlib
import contextvars
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Literal, get_args

from splitledger.hospital.segments import read_index, start_after
from splitledger.protocol.ports import PART, Departure

# "other" is a pass that times a link or checks a run, or any that release 0.4.0 made beside steps.
Purpose = Literal["training", "settling", "scoring", "rebuilding", "other", "control"]
PURPOSES: tuple[str, ...] = get_args(Purpose)

_ACTIVATIONS = "Activations", PART
_PAYLOADS = *_ACTIVATIONS, "FeatureGradient"
_purpose = contextvars.ContextVar[str]("purpose", default="")


@contextlib.contextmanager
def sending_for(purpose: Purpose) -> Iterator[None]:
    """Names the purpose of the passes that this task makes meanwhile."""
    before = _purpose.get()
    _purpose.set(purpose)
    try:
        yield
    finally:
        _purpose.set(before)


def named_purpose(departure: Departure) -> str:
    """Returns the word for its line, which is empty unless only the sender could tell."""
    return _purpose.get() if purpose_of(departure.kind, departure.step) == "other" else ""


def purpose_of(kind: str, step: str, named: str = "") -> str:
    if kind not in _PAYLOADS:
        return "control"
    return "training" if step != "-" else named if named in PURPOSES else "other"


class Parts:
    """Activations that leave in parts have a line for each, with the size of all parts so far."""

    def __init__(self) -> None:
        self._last_bytes: dict[tuple[str, str], int] = {}  # by peer and step

    def counted_before(self, peer: str, kind: str, step: str, size_bytes: int) -> int:
        """Takes a record's next line. Returns how many of its bytes an earlier line has had."""
        before = self._last_bytes.pop((peer, step), 0) if kind in _ACTIVATIONS else 0
        if kind == PART:
            self._last_bytes[peer, step] = size_bytes
        return before


class SentBytes:
    """Follows an egress record as it grows. It needs no secret, so it checks no seal."""

    def __init__(self, record: Path) -> None:
        self._record = record
        self._begin()

    def _begin(self) -> None:
        self._read_bytes, self._sums, self._parts = 0, dict.fromkeys(PURPOSES, 0), Parts()

    def by_purpose(self) -> dict[str, int] | None:
        """Returns None if any of the record is unreadable. It blocks, but reads no line twice."""
        try:
            segments = read_index(self._record, None)
            with self._record.open("rb") as file:
                if segments != read_index(self._record, None):  # it is being sealed
                    return self.by_purpose()
                if segments and segments[-1].is_in(file.fileno()):
                    segments.pop()
                start_bytes = start_after(segments).size_bytes
                if start_bytes + os.fstat(file.fileno()).st_size < self._read_bytes:
                    self._begin()  # as a new record was begun
                for segment in (e for e in segments if e.end.size_bytes > self._read_bytes):
                    with segment.path_beside(self._record).open("rb") as sealed:
                        self._read(sealed, segment.start.size_bytes)
                self._read(file, start_bytes)
        except OSError:
            return None
        return dict(self._sums)

    def _read(self, file: BinaryIO, start_bytes: int) -> None:
        self._read_bytes = max(self._read_bytes, start_bytes)
        file.seek(self._read_bytes - start_bytes)
        while (line := file.readline()).endswith(b"\n"):
            self._read_bytes += len(line)
            with contextlib.suppress(ValueError):  # `splitledger egress` reports damage
                self._add(line.decode())

    def _add(self, line: str) -> None:
        _, peer, kind, step, size, _, *named, _ = line.split()
        before = self._parts.counted_before(peer, kind, step, size_bytes := int(size))
        self._sums[purpose_of(kind, step, *named[:1])] += size_bytes - before


def in_words(by_purpose: dict[str, int]) -> str:
    each = (f"{spelt(size)} {purpose}" for purpose, size in by_purpose.items() if size)
    return f"{spelt(sum(by_purpose.values()))} ({', '.join(each) or 'nothing yet'})"


def spelt(size_bytes: int) -> str:
    for unit, name in (1 << 30, "GiB"), (1 << 20, "MiB"):
        if size_bytes >= unit:
            return f"{size_bytes / unit:,.1f} {name}"
    return f"{size_bytes / 1024:,.0f} KiB"
