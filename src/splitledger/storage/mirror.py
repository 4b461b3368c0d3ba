"""The folder of a hospital's mirror, which may be on a share that fails or never answers.

Each call runs on a thread that nothing joins, so a share that hangs cannot keep the process from
ending. The folder that the node file names is never made here: if it is missing, its disk is
probably not mounted, and copies would land on the wrong one. The folder may also be the very point
at which its disk is mounted, so a note says on which mount the mirror was found before. A disk that
has never been mounted is known from the machine's tables of mounts. If none names it, the folder
is used, but does not count as a second copy while it is on the state folder's disk.
"""

import asyncio
import contextlib
import os
import re
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from splitledger.storage.files import (
    move_aside,
    read_from_disk,
    read_line,
    sync_folder,
    with_checksum,
    write_durably,
)

T = TypeVar("T")

_ONE_AT_A_TIME = threading.Lock()  # a write that nobody waits for any more may still hold its draft
_ETC = Path("/etc")
_MOUNTS_IN = {  # the files that say what is to be mounted, and where
    "fstab": re.compile(r"^[ \t]*([^#\s]\S*)[ \t]+(/\S*)", re.MULTILINE),
    "systemd/system/*.mount": re.compile(
        r"\A(?=.*^What *= *([^\n]*?) *$)(?=.*^Where *= *(/[^\n]*?) *$)", re.MULTILINE | re.DOTALL
    ),
}


class _Mount(msgspec.Struct, frozen=True):
    root: str  # as the node file names it
    point: str
    is_apart: bool  # on another device than the state folder


@dataclass(frozen=True)
class MirrorDisk:
    """Tells a mirror from the bare folder that is left when its disk is not mounted."""

    _state: Path
    _note: Path  # which outlasts the state folder
    _is_a_trial: bool = False  # in which one disk stands for all

    def is_shared(self, root: Path) -> bool:
        return not self._is_a_trial and root.stat().st_dev == self._state.stat().st_dev

    def was_found_apart(self, root: Path) -> bool:
        """Whether it was on another disk at the last look. A share that hangs cannot delay this."""
        found = self._last_found()
        return found.root == str(root) and found.is_apart and not self._missed.exists()

    @property
    def _missed(self) -> Path:
        """Says that the last look failed. The note must stay, to know the disk when it returns."""
        return self._note.with_suffix(".missed")

    def _last_found(self) -> _Mount:
        line = read_line(self._note)
        return msgspec.json.decode(line, type=_Mount) if line else _Mount("", "/", False)

    def require_mounted(self, root: Path, to_read: bool = False) -> None:
        """Copies may be read even if the state folder has come to share their disk."""
        is_found = False
        try:
            is_found = self._look(root, to_read)
        finally:
            with contextlib.suppress(OSError):
                if is_found:
                    self._missed.unlink(missing_ok=True)
                elif self.was_found_apart(root):
                    self._missed.touch()

    def _look(self, root: Path, to_read: bool) -> bool:
        place = root.resolve()
        if place.is_relative_to(self._state):
            raise OSError(f"{root} leads into the state folder, and would be lost with it")
        device = place.stat().st_dev
        point = _point_of(place)
        state = next(filter(Path.exists, [self._state, *self._state.parents]))
        now = _Mount(str(root), str(point), device != state.stat().st_dev)
        # No other point is looked at, as its share may hang.
        named = {at.resolve() if root.is_relative_to(at) else at: what for what, at in _to_mount()}
        meant = {at: what for at, what in named.items() if not state.resolve().is_relative_to(at)}
        if bare := _unmounted(place, meant):
            raise OSError(f"the disk of {root} is not mounted at {bare}")
        before = self._last_found()
        if before == _Mount(now.root, now.point, True) != now:  # either disk may be the lost one
            if to_read:
                return False
            raise OSError(
                f"{root} is now on the disk of the state folder, so one of their disks is not "
                f"mounted. If they share a disk on purpose, delete {self._note}"
            )
        is_bare = point in Path(before.point).parents or before.is_apart > now.is_apart
        if is_bare and before.root == now.root:
            raise OSError(
                f"the disk of {root} is not mounted at {before.point}. If the mirror was moved to "
                f"another disk on purpose, delete {self._note}"
            )
        if now != before and (before.root or now.is_apart or point != point.parent):
            write_durably(self._note, with_checksum(msgspec.json.encode(now)), is_shared=True)
        return True


def _point_of(place: Path) -> Path:
    """`ismount` says no if it meets an error."""
    if point := next(filter(os.path.ismount, [place, *place.parents]), None):
        return point
    raise OSError(f"cannot tell on which disk {place} is")


def _unmounted(place: Path, meant: dict[Path, Path]) -> Path | None:
    """A folder that is bound within one disk looks like no mount, but it is its own source."""
    point = _point_of(place)
    for at in (each for each in [place, *place.parents] if each in meant and point in each.parents):
        source = meant.pop(at)
        is_bound = source.is_absolute() and source.is_dir() and source.samefile(at)
        return _unmounted(source, meant) if is_bound else at
    return None


def _to_mount() -> Iterator[tuple[Path, Path]]:
    for pattern, mount in _MOUNTS_IN.items():
        for table in _ETC.glob(pattern):
            with contextlib.suppress(FileNotFoundError, PermissionError):
                for what, at in mount.findall(table.read_text(errors="replace")):
                    yield Path(what.replace("\\040", " ")), Path(at.replace("\\040", " "))


def folder_in(root: Path, run: str, hospital: str) -> Path:
    return root / f"{run}.{hospital}"


class MirrorFolder:
    """Implements `MirrorFiles`. Several hospitals and runs may share a `root`."""

    def __init__(self, root: Path, run: str, hospital: str, disk: MirrorDisk | None = None) -> None:
        self._folder, self._disk = folder_in(root, run, hospital), disk

    async def names(self) -> list[str]:
        def listed() -> list[str]:
            self._require_mounted(to_read=any(self._folder.glob("checkpoint-*")))
            self._folder.mkdir(mode=0o700, exist_ok=True)
            sync_folder(self._folder.parent)
            return [path.name for path in self._folder.iterdir()]

        return await _apart(listed)

    async def read(self, name: str) -> bytes:
        return await _apart(lambda: read_from_disk(self._folder / name))

    async def write(self, name: str, data: bytes) -> None:
        def written() -> None:
            self._require_mounted()
            write_durably(self._folder / name, data)
            self._require_mounted()

        await _apart(written)

    async def remove(self, name: str) -> None:
        await _apart(lambda: (self._folder / name).unlink(missing_ok=True))

    async def shares_the_state_disk(self) -> bool:
        return await _apart(lambda: bool(self._disk and self._disk.is_shared(self._folder.parent)))

    async def set_aside(self, names: list[str], why: str) -> Path | None:
        """Moves those files into a new folder, and returns that, if any."""
        paths = [self._folder / name for name in names]
        return await _apart(lambda: move_aside(paths, self._folder, why)) if paths else None

    def _require_mounted(self, to_read: bool = False) -> None:
        if self._disk:
            self._disk.require_mounted(self._folder.parent, to_read)


async def _apart(call: Callable[[], T]) -> T:
    done = Future[T]()
    done.set_running_or_notify_cancel()

    def work() -> None:
        try:
            with _ONE_AT_A_TIME:
                done.set_result(call())
        except Exception as error:
            done.set_exception(error)

    threading.Thread(target=work, name="mirror", daemon=True).start()
    return await asyncio.wrap_future(done)
