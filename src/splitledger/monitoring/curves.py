"""Scalars in the file format that TensorBoard reads.

Its own writer would bring gRPC and a web server to every hospital, and slow each start. A scalar
needs only a few fields of protobuf, so they are written out here, and tested with its reader.
"""

import logging
import os
import struct
import time
from pathlib import Path

import google_crc32c

log = logging.getLogger(__name__)


class Curves:
    """Each process has a file of its own, so that a torn record can only be a file's last."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._file: int | None = None

    def add(self, step: int, scalars: dict[str, float]) -> None:
        values = (
            _nested(1, _nested(1, tag.encode()) + struct.pack("<Bf", 2 << 3 | 5, value))
            for tag, value in scalars.items()
        )
        try:
            os.write(self._opened(), _record(step, _nested(5, b"".join(values))))
        except OSError as error:
            log.warning("could not add to the curves: %s", error)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)

    def _opened(self) -> int:
        if self._file is None:
            self._folder.mkdir(exist_ok=True)
            path = self._folder / f"events.out.tfevents.{time.time_ns()}"
            self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
            os.write(self._file, _record(0, _nested(3, b"brain.Event:2")))
        return self._file


def _record(step: int, what: bytes) -> bytes:
    event = struct.pack("<BdB", 1 << 3 | 1, time.time(), 2 << 3) + _varint(step) + what
    length = struct.pack("<Q", len(event))
    return length + _checksum(length) + event + _checksum(event)


def _nested(field: int, content: bytes) -> bytes:
    return bytes([field << 3 | 2]) + _varint(len(content)) + content


def _varint(number: int) -> bytes:
    rest, low = divmod(number, 128)
    return bytes([low | 128]) + _varint(rest) if rest else bytes([low])


def _checksum(data: bytes) -> bytes:
    crc = google_crc32c.value(data)
    return struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF)
