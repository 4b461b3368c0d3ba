"""Decoded scans, a file for each, so that a step decodes nothing and memory holds one batch.

A file is a stamp of what it was made from, the digests of the scan, its file and its patient's ID,
and the scan with any mask. Nothing is synced and nothing is trusted: a scan is handed out only if
it has the digest that is asked for. So any number of processes may share the cache, and to lose or
damage it costs only time.
"""

import atexit
import contextlib
import io
import os
import shutil
import struct
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats
from splitledger.protocol.steps import digest
from splitledger.system.whole_files import files_in, sync_folder

_DIGEST_BYTES = 16
_HEADER = struct.Struct(9 * f"{_DIGEST_BYTES}s")
_NOBODY = bytes(_DIGEST_BYTES)
_NOTE = b"note"  # as a stamp


class Known(NamedTuple):
    digest: bytes  # of the decoded scan, with any mask
    pixels: bytes  # of the scan alone
    patient: bytes | None  # the digest of the ID in its file's header
    file: bytes | None  # of the scan as it is stored, or as a `Dataset` gives it
    patient_as_spelt: bytes | None  # by which the records of arithmetic 1 know that patient
    alike: bytes | None = None  # the three digests of `patients.alike`
    also_alike: bytes | None = None
    without_prefix: bytes | None = None


class Cache:
    def __init__(
        self, folder: str | None, require_wanted: Callable[[], None] = lambda: None
    ) -> None:
        """Without a folder, it lasts as long as this process.

        `require_wanted` is called after each write, which is undone if that raises. So a drop that
        has already cleared the cache is noticed here, and any later one finds the file.
        """
        self._require_wanted = require_wanted
        if folder is None:
            folder = tempfile.mkdtemp(prefix="splitledger-scans-")
            atexit.register(shutil.rmtree, folder, ignore_errors=True)
        self._folder = Path(folder)

    def known(self, name: str, stamp: bytes) -> Known | None:
        """Of the scan that was made from the source with this stamp."""
        if len(header := self._content(name, _HEADER.size)) < _HEADER.size:
            return None
        known = _known_in(header)
        return known if header == _header(stamp, known) else None

    def read(self, name: str, expected: bytes) -> Floats | None:
        """As a flat array."""
        scan = self._content(name)[_HEADER.size :]
        return np.frombuffer(scan, np.float32) if digest(scan) == expected else None

    def write(self, name: str, stamp: bytes, scan: Floats, known: Known) -> None:
        self._write(name, stamp, scan.tobytes(), known)

    def note(self, name: str) -> bytes | None:
        """Returns what `write_note` was given, if that is still whole."""
        stored = self._content(name)
        header, content = stored[: _HEADER.size], stored[_HEADER.size :]
        is_whole = content and header == _header(_NOTE, known := _known_in(header))
        return content if is_whole and known.digest == digest(content) else None

    def write_note(
        self, name: str, content: bytes, patient: bytes | None, file: bytes | None
    ) -> None:
        """Keeps something else about a scan, which `delete` knows as it knows that scan."""
        self._write(name, _NOTE, content, Known(digest(content), _NOBODY, patient, file, None))

    def _write(self, name: str, stamp: bytes, content: bytes, known: Known) -> None:
        path = Path(self._path(name))
        try:
            if not path.parent.is_dir():
                self._folder.mkdir(0o700, parents=True, exist_ok=True)  # it holds patient data
                path.parent.mkdir(exist_ok=True)
            descriptor, draft = tempfile.mkstemp(dir=path.parent)
            try:
                with os.fdopen(descriptor, "wb") as file:
                    file.write(_header(stamp, known) + content)
                with contextlib.suppress(FileNotFoundError):  # `delete` takes drafts too
                    Path(draft).replace(path)
            finally:
                Path(draft).unlink(missing_ok=True)  # or a full disk would gain a file each try
        except OSError as error:
            raise BadInputError(
                f"{self._folder}: {error.strerror}. Set `scans.cache` to a folder that this user "
                f"can write to, with {len(content) // 1024} KiB free for each study."
            ) from None
        try:
            self._require_wanted()
        except BaseException:
            path.unlink(missing_ok=True)
            raise

    def delete(self, is_unwanted: Callable[[Known], bool]) -> None:
        """Deletes such scans, whatever their names and shapes."""
        for folder in files_in(self._folder, "[0-9a-f][0-9a-f]"):
            for path in files_in(folder, "*"):
                with contextlib.suppress(FileNotFoundError), io.FileIO(path) as file:
                    header = file.read(_HEADER.size)
                    if len(header) == _HEADER.size and is_unwanted(_known_in(header)):
                        path.unlink()
                        sync_folder(folder)

    def _content(self, name: str, length_bytes: int = -1) -> bytes:
        with contextlib.suppress(OSError), io.FileIO(self._path(name)) as file:
            return file.read(length_bytes)
        return b""

    def _path(self, name: str) -> str:
        """Returns the path as text, since making a `Path` takes longer than reading a header."""
        spelt = digest(name.encode()).hex()
        return f"{self._folder}/{spelt[:2]}/{spelt[2:]}"


def _known_in(header: bytes) -> Known:
    _, content, pixels, *others = _HEADER.unpack(header)
    return Known(content, pixels, *(None if each == _NOBODY else each for each in others))


def _header(stamp: bytes, known: Known) -> bytes:
    """The stamp is digested with the rest, so that a damaged header matches no source."""
    rest = b"".join(each or _NOBODY for each in known)
    return digest(stamp + rest) + rest
