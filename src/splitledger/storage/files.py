"""Files that survive a loss of power, on a disk that may be full or failing."""

import asyncio
import contextlib
import fcntl
import logging
import os
import shutil
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

import filelock

from splitledger.config.timing import FOLDER_LOCK_S, LOOK_S
from splitledger.errors import BadInputError
from splitledger.protocol.chunks import chunks_of
from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import digest
from splitledger.system.concurrency import Waits
from splitledger.system.whole_files import files_in as files_in
from splitledger.system.whole_files import make_folder as make_folder
from splitledger.system.whole_files import sync_folder as sync_folder

log = logging.getLogger(__name__)

T = TypeVar("T")

_PIECE_BYTES = 1 << 20


def write_durably(
    path: Path, data: Buffer, is_shared: bool = False, mode: int | None = None
) -> None:
    """Replaces `path` whole or not at all. Another process may be writing one that `is_shared`."""
    draft = path.with_suffix(f".{os.urandom(4).hex()}.draft" if is_shared else ".draft")
    try:
        with draft.open("wb") as file:
            if mode is not None:
                os.fchmod(file.fileno(), mode)
            for chunk in chunks_of(len(data)):
                if chunk.start:  # so that no other file's sync waits for all of this one
                    os.fdatasync(file.fileno())
                file.write(memoryview(data)[chunk])
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError:
        # After a failed fsync the cached pages say nothing about the disk: never try them again.
        draft.unlink(missing_ok=True)
        raise
    sync_folder(path.parent)


def write_again(path: Path, start: int = 0) -> None:
    """Makes durable what an earlier process left in a file, which nobody may be writing.

    After a failed fsync, Linux keeps the pages in its cache and takes them for written. They read
    well and every later fsync succeeds, but the disk gets them only if they are written again.
    """
    with path.open("r+b") as file:
        file.seek(start)
        while piece := file.read(_PIECE_BYTES):
            file.seek(-len(piece), os.SEEK_CUR)
            file.write(piece)
        file.flush()
        os.fsync(file.fileno())


def with_checksum(line: bytes) -> bytes:
    return b"%b\n%b\n" % (line, digest(line).hex().encode())


def read_line(path: Path) -> bytes | None:
    """From a file that was written `with_checksum`. None if it is missing or damaged."""
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    line = content.partition(b"\n")[0]
    return line if content == with_checksum(line) else None


def identity_of(path: Path) -> tuple[int, int] | None:
    """It changes when the name comes to lead to another file, or to none."""
    try:
        found = path.stat()
    except FileNotFoundError:
        return None
    return found.st_dev, found.st_ino


def keep_in_place(path: Path, descriptor: int) -> None:
    """Puts an open file back under its name, whole and locked, if it was deleted or replaced.

    Otherwise all that is written to it would vanish with the process.
    """
    held = os.fstat(descriptor)
    if (found := identity_of(path)) == (held.st_dev, held.st_ino):
        return
    draft = make_folder(path.parent) / f"{path.name}.{os.getpid()}.draft"
    with Path(f"/proc/self/fd/{descriptor}").open("rb") as source, draft.open("w+b") as copy:
        fcntl.flock(copy, fcntl.LOCK_EX)
        shutil.copyfileobj(source, copy)
        copy.flush()
        os.fsync(copy.fileno())
        if found:
            with path.open("rb") as other:
                fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)  # unless a process writes it
                path.rename(path.with_name(f"{path.name}.displaced-{time.time_ns()}"))
        draft.replace(path)
        sync_folder(path.parent)
        os.dup2(copy.fileno(), descriptor, inheritable=False)
    log.warning("%s was deleted or replaced while in use, and has been put back whole", path)


def move_aside(paths: list[Path], state: Path, why: str) -> Path:
    """Into a new folder `WHY-TIME`, which is returned."""
    aside = make_folder(state / f"{why}-{time.time_ns()}")
    for path in paths:
        path.rename(aside / path.name)
    sync_folder(aside)
    sync_folder(state)
    return aside


async def insist(write: Callable[[], Awaitable[T]], waits: Waits) -> T:
    """Tries a write until the disk takes it."""
    with waits.on("its disk to accept a write (is it full, slow or failing?)"):
        while True:
            try:
                return await write()
            except OSError as error:
                log.warning("a write failed, and will be tried again: %s", error)
                await asyncio.sleep(LOOK_S)


@contextlib.contextmanager
def exclusive(folder: Path) -> Iterator[None]:
    """Keeps a second process out of `folder`. The lock dies with its holder, however that ends."""
    lock = filelock.FileLock(lock_path(make_folder(folder)))
    try:
        lock.acquire(timeout=FOLDER_LOCK_S)
    except filelock.Timeout:
        raise BadInputError(
            f"{folder} is in use by another process. Stop that process, or name another folder."
        ) from None
    try:
        yield
    finally:
        lock.release()


def is_in_use(folder: Path) -> bool:
    """Whether a process is in `exclusive` for it. This changes nothing in the folder."""
    try:
        with lock_path(folder).open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        pass
    return False


def lock_path(folder: Path) -> Path:
    return folder / "lock"


def drop_from_cache(path: Path) -> None:
    """A copy in the page cache could hide for months that the disk's own has decayed."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_from_disk(path: Path) -> bytes:
    drop_from_cache(path)
    return path.read_bytes()


def part_path(state: Path, snapshot: int) -> Path:
    return state / "snapshots" / f"{snapshot}.safetensors"


def settlement_path(state: Path, snapshot: int) -> Path:
    """It is a safetensors file too, under a name that no search for the parts' files finds."""
    return part_path(state, snapshot).with_name(f"settlement-{snapshot}")


class PartFiles:
    """A party's parts of snapshots, as plain safetensors files. The log has their digests."""

    def __init__(
        self, state: Path, waits: Waits, path_of: Callable[[Path, int], Path] = part_path
    ) -> None:
        # A process that was killed may have left names unsynced.
        sync_folder(make_folder(part_path(state, 0).parent))
        self._state, self._path_of = state, path_of
        self._waits = waits

    async def read(self, snapshot: int) -> bytes | None:
        try:
            return await asyncio.to_thread(read_from_disk, self._path_of(self._state, snapshot))
        except OSError:
            return None

    async def write(self, snapshot: int, data: Buffer) -> None:
        path = self._path_of(self._state, snapshot)
        await insist(lambda: asyncio.to_thread(write_durably, path, data), self._waits)
