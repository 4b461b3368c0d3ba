"""Where an egress record has been cut into *segments*, which may be archived.

The record stays one chain of sealed lines. Its segments, followed by its open file, are exactly the
file that it would be without them. The *index* beside the open file lists the cuts:

    number  bytes so far  the last line's seal  time        seal
    1       67108901      51d0…                 1799000000  c3a9…

So each segment can be checked by itself, from the cut before it to its own, whichever others are
absent. The index is a keyed chain too, and the open file's first line vouches for its last cut.
"""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import private_digest

SEGMENT_BYTES = 64 << 20  # some 60,000 steps, or six weeks of an idle hospital
_CUT = re.compile(rb"(\d{1,9}) (\d{1,18}) ([0-9a-f]{32}) (\d{1,11}) [0-9a-f]{32}\n")


class End(NamedTuple):
    """A place in the record, just after a line. It counts the bytes of all earlier segments."""

    size_bytes: int = 0
    seal: bytes = b""  # in hexadecimal, as it is written


class Segment(NamedTuple):
    number: int  # from 1
    start: End
    end: End
    sealed_s: int  # the time of day

    @property
    def size_bytes(self) -> int:
        return self.end.size_bytes - self.start.size_bytes

    def path_beside(self, record: Path) -> Path:
        """The name has a seal, so the segments of all jobs and hospitals can share an archive."""
        name = f"{record.name}.{self.number:06}-{self.end.seal[:16].decode()}"
        return record.parent / "sealed" / name

    def is_in(self, descriptor: int) -> bool:
        """Says whether that file is this segment, as the open one is until it has been replaced."""
        ending = self.end.seal + b"\n"
        return os.pread(descriptor, 64, max(0, self.size_bytes - len(ending))) == ending


def start_after(segments: Sequence[Segment]) -> End:
    return segments[-1].end if segments else End()


def index_path(record: Path) -> Path:
    return record.with_name(f"{record.name}.index")


def index_of(segments: Sequence[Segment], secret: bytes) -> bytes:
    lines, seal = [], b""
    for number, _, end, sealed_s in segments:
        text = b"%d %d %s %d" % (number, *end, sealed_s)
        seal = private_digest(secret, b"segment %s %s" % (seal, text)).hex().encode()
        lines.append(b"%s %s\n" % (text, seal))
    return b"".join(lines)


def read_index(record: Path, secret: bytes | None) -> list[Segment]:
    """A record that has never been cut has no index. Without the secret, no seal is checked."""
    content, segments = None, list[Segment]()
    with contextlib.suppress(FileNotFoundError):
        content = index_path(record).read_bytes()
    for cut in _CUT.finditer(content or b""):
        end = End(int(cut[2]), cut[3])
        segments.append(Segment(len(segments) + 1, start_after(segments), end, int(cut[4])))
    if secret and content is not None and not (segments and index_of(segments, secret) == content):
        raise DamagedError(f"{index_path(record)} has been changed")
    return segments
