"""Files that a command writes for a person, which are whole and on the disk when it says so.

Each is written under another name, synced, and renamed. So a kill, a full disk or a power cut
leaves either the old file or the new one. A node's own files are written by `storage/`.

Folders are listed here too, as `glob` hides every error from Python 3.12 on.
"""

import contextlib
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

DRAFT = ".draft"


@contextlib.contextmanager
def replacing(path: Path, mode: str = "wb") -> Iterator[IO[Any]]:
    """A link stays a link, and a file keeps its owner and its permissions."""
    encoding = None if "b" in mode else "utf-8"
    if path.exists() and not path.is_file():  # such as a pipe
        with path.open(mode, encoding=encoding) as file:
            yield file
        return
    path = path.resolve()
    draft = path.with_name(f".{os.urandom(4).hex()}{DRAFT}")
    try:
        with draft.open(mode, encoding=encoding) as file:
            _copy_rights(path, file.fileno())
            yield file
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError as error:
        if error.filename == str(draft):  # which no user has heard of
            error.filename = str(path)
        raise
    finally:
        with contextlib.suppress(OSError):
            draft.unlink()
    sync_folder(path.parent)


def write_whole(path: Path, content: bytes) -> None:
    with replacing(path) as file:
        file.write(content)


def copy_whole(source: Path, target: Path) -> None:
    make_folder(target.parent)
    with source.open("rb") as original, replacing(target) as copy:
        shutil.copyfileobj(original, copy)


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> Path:
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        try:
            sync_folder(folder.parent)
        except OSError:
            with contextlib.suppress(OSError):  # or the next call would take it for durable
                folder.rmdir()
            raise
    return folder


def files_in(folder: Path, pattern: str) -> list[Path]:
    """Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.match(pattern))
    except FileNotFoundError:
        return []


def files_under(folder: Path, pattern: str) -> list[Path]:
    """Unlike `rglob`, it leaves out no folder because of an error that may pass."""

    def raise_if_passing(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError | NotADirectoryError | PermissionError):
            raise error

    levels = os.walk(folder, onerror=raise_if_passing)
    paths = (Path(at, name) for at, folders, files in levels for name in [*folders, *files])
    return sorted(path for path in paths if path.match(pattern))


def _copy_rights(path: Path, descriptor: int) -> None:
    with contextlib.suppress(FileNotFoundError, PermissionError):  # only root may give a file away
        old = path.stat()
        os.fchmod(descriptor, stat.S_IMODE(old.st_mode))
        os.fchown(descriptor, old.st_uid, old.st_gid)
