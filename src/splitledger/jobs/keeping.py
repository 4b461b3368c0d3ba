"""Checks whether a node still has all of its data for a job that has ended.

Only the job's own process can tell, and it takes seconds to start. So when that process has found
nothing lacking, a digest of the whole state folder is noted. For as long as the folder has that
digest, nothing in it has been lost, damaged or rolled back.
"""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from splitledger.jobs.code import described
from splitledger.protocol.entries import encode
from splitledger.storage.blobs import blob_folder
from splitledger.storage.files import drop_from_cache, part_path, write_durably
from splitledger.storage.ownership import owned_by, server_of
from splitledger.storage.records import records_path
from splitledger.system.whole_files import files_in, files_under

_WHOLE = "whole"
# The first job's state folder may be a disk of its own, and then holds the later jobs' too.
_NOT_ITS_OWN = ("jobs", "lost+found")
_PASSING = (_WHOLE, "lock", "waiting", "waiting.spare")
_SCRAPS = (*_PASSING, "end", "writable")  # which mean nothing without the rest


def note_whole(state: Path, stamp: object) -> None:
    write_durably(state / _WHOLE, _digest(state, stamp))


def doubt(state: Path) -> None:
    """Has `serve` run the job's process again, which it does within moments."""
    (state / _WHOLE).unlink(missing_ok=True)


def glance(state: Path) -> list[int]:
    """When the note was made, and when files last came or went. Empty if there is no note.

    The records lie beside files that come and go all the time, so their inode and size count.
    """
    with contextlib.suppress(OSError):
        folders = filter(Path.exists, [blob_folder(state), part_path(state, 0).parent])
        records = records_path(state)
        times = [path.stat().st_mtime_ns for path in (state / _WHOLE, *folders)]
        found = records.stat() if records.exists() else None
        return [*times, found.st_ino, found.st_size] if found else times
    return []


def stored_bytes(state: Path) -> int:
    """Adds up a job's replicas and parts, which shows a file that is cut. It reads none of them."""
    with contextlib.suppress(FileNotFoundError):
        folders = blob_folder(state), part_path(state, 0).parent
        return sum(path.stat().st_size for each in folders for path in files_in(each, "*"))
    return -1


def count_replicas(state: Path) -> int:
    """Counts a job's replicas. An unreadable folder has none, so it holds up no other job."""
    with contextlib.suppress(OSError):
        return sum(1 for _ in blob_folder(state).iterdir())
    return 0


def is_whole(state: Path, stamp: object) -> bool:
    with contextlib.suppress(OSError):
        return (state / _WHOLE).read_bytes() == _digest(state, stamp, from_disk=True)
    return False


def delete(state: Path, run: str) -> None:
    """Only what is that run's: the folder may be a wrong disk, with the only copy of a model."""
    set_aside = state / "set-aside"
    of_a_member = [*files_in(state, f"*-{run}-*"), *files_in(set_aside, f"*-{run}-*")]
    for path in [*owned_by(state, server_of(run)), *of_a_member]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    with contextlib.suppress(OSError):
        set_aside.rmdir()
    if all(path.name in _SCRAPS for path in _things_in(state)):
        for name in _SCRAPS:
            (state / name).unlink(missing_ok=True)


def _things_in(state: Path) -> Iterator[Path]:
    return (path for path in files_in(state, "*") if path.name not in _NOT_ITS_OWN)


def _has_content(path: Path) -> bool:
    """Whoever reads the records makes SQLite's index and an empty journal, and may leave them."""
    with contextlib.suppress(FileNotFoundError):
        is_empty_journal = path.name.endswith("-wal") and not path.stat().st_size
        return path.is_file() and not (is_empty_journal or path.name.endswith("-shm"))
    return False


def _digest(state: Path, stamp: object, from_disk: bool = False) -> bytes:
    """A note is of what the job's process has read, and a check is of what the disk has."""
    whole = blake3(encode(stamp))
    for thing in (path for path in _things_in(state) if path.name not in _PASSING):
        for path in filter(_has_content, [thing, *files_under(thing, "*")]):
            if from_disk:
                drop_from_cache(path)
            whole.update(encode((path.relative_to(state).as_posix(), described(path))))
    return whole.hexdigest().encode()
