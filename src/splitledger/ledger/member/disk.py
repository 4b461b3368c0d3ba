"""What a member's disk holds of the log, read without starting etcd on it.

Each etcd process gets a fresh folder. The earlier ones are kept until it has caught up, and are
only ever read: they are the evidence from which the ledger is bootstrapped again. A damaged one is
then moved to `set-aside/`, for people to look at. What another run or an earlier generation has
left is never read or removed.

Only etcd's write-ahead log is read. Its database has no checksums, so nothing may rest on that.

One note lies beside the member's credentials, where the loss of the state folder leaves it: how far
the log had come. If every state folder were emptied or put back at once, the nodes would otherwise
agree with each other, and quietly train the lost steps again.
"""

import contextlib
import logging
import os
import secrets
import shutil
import tempfile
import time
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.ledger.member.backup import Backup
from splitledger.ledger.member.copies import check_log, read_copy
from splitledger.ledger.member.rules import Copy, Found
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import (
    files_in,
    make_folder,
    read_line,
    sync_folder,
    with_checksum,
    write_again,
    write_durably,
)

log = logging.getLogger(__name__)

SAW_REMOVAL = "one-ledger"  # a note with the credentials: see `Found.saw_removal`

_ETCD_BYTES = 192 << 20  # a new etcd sets two segments of 64 MB aside for its log, and more


class Disk:
    """A member's disk. Any method may raise `OSError`, which says nothing about its contents."""

    def __init__(self, config: NodeConfig, generation: int) -> None:
        self._state_dir = Path(config.state)
        ledger = f"{config.run}-{generation}"  # epochs and positions mean nothing in any other
        self._prefix = f"etcd-{ledger}-"
        self._epoch_path = self._state_dir / f"epoch-{ledger}"
        self._backup_path = self._state_dir / f"backup-{ledger}"
        self._reached_path = Path(config.credentials) / f"reached-{ledger}"
        self._removal_path = Path(config.credentials) / SAW_REMOVAL
        self._ranks: dict[Path, tuple[int, ...]] = {}  # of the folders that have been read whole
        self._damaged: set[Path] = set()

    def read(self) -> Found:
        """Only while no etcd runs."""
        copies = list(filter(None, map(self._read_folder, self._folders())))
        cut_short = any(copy.is_cut_short for copy in copies)
        best = max(copies, key=lambda copy: copy.rank, default=None)
        epoch = max(_number_in(self._epoch_path), best.epoch if best else 0)
        reached = _number_in(self._reached_path)  # which only a member that had a copy has noted
        remembers = not cut_short if best else epoch > 0 and not (self._damaged or reached)
        found = Found(best, epoch, remembers, reached, saw_removal=self._removal_path.exists())
        return kept.added_to(found) if (kept := self.backup()) else found

    def _read_folder(self, folder: Path) -> Copy | None:
        """Also notes the folder's rank, or else that it is damaged."""
        self._ranks.pop(folder, None)
        try:
            copy = read_copy(folder)
        except DamagedError as error:
            log.warning("%s cannot be read, and counts as lost: %s", folder, error)
            self._damaged.add(folder)
            return None
        if copy and copy.is_cut_short:
            log.warning("%s is damaged in the middle of its log, and counts as lost", folder)
            self._damaged.add(folder)
        else:
            self._ranks[folder] = copy.rank if copy else ()
        return copy

    def backup(self) -> Backup | None:
        """Returns what release 0.2.0 has kept of this ledger when its job stopped, if anything."""
        return Backup.read(self._backup_path)

    def is_sound(self, folder: Path, committed: int) -> bool:
        """Whether a running etcd's log could be read back as far as that index of Raft's."""
        try:
            return check_log(folder) >= committed
        except DamagedError:
            return False

    def note_epoch(self, epoch: int) -> None:
        make_folder(self._state_dir)
        write_durably(self._epoch_path, with_checksum(b"%d" % epoch))

    def try_a_write(self) -> None:
        write_durably(make_folder(self._state_dir) / "writable", with_checksum(b"0"))

    def time_a_sync(self) -> float:
        """Returns the shorter of two tries, or 0 if nothing can be written."""
        times_s = []
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=self._state_dir) as file:
            for _ in range(2):
                began_s = time.monotonic()
                os.write(file.fileno(), b"0")
                os.fdatasync(file.fileno())
                times_s.append(time.monotonic() - began_s)
        return min(times_s, default=0.0)

    def note_reached(self, position: int) -> None:
        try:
            if position > _number_in(self._reached_path):
                write_durably(self._reached_path, with_checksum(b"%d" % position))
        except OSError as error:
            log.warning("cannot record the log's position on disk: %s", error)

    def fresh_folder(self) -> Path:
        """It first deletes all but the most recent copy, or failed starts would fill the disk."""
        if len(folders := self._folders()) > 1:
            self._keep_the_most_recent(folders)
        for earlier in self._folders():
            with contextlib.suppress(OSError):  # the new etcd may find enough all the same
                _give_unused_room_back(earlier)
        folder = self._state_dir / f"{self._prefix}{secrets.token_hex(4)}"
        for level in (folder, folder / "member"):
            make_folder(level).chmod(0o700)  # etcd would make them too, but not sync their names
        return folder

    def _keep_the_most_recent(self, folders: list[Path]) -> None:
        for folder in folders:
            if folder not in self._ranks and folder not in self._damaged:
                with contextlib.suppress(OSError):  # it stays, and a join needs nothing from it
                    self._read_folder(folder)
        ranks = {folder: self._ranks[folder] for folder in folders if folder in self._ranks}
        ranked = sorted(ranks, key=ranks.__getitem__)
        if any(ranks[folder] for folder in ranked[:-1]):
            # Its etcd may have ended at a failed sync, so only now does the disk have all of it.
            _write_log_again(best := ranked[-1])
            _sync_tree(best)
            self._read_folder(best)
            if self._ranks.get(best) != ranks[best]:
                return
        for folder in ranked[:-1]:
            self._delete(folder)

    def clear_for(self, current: Path) -> None:
        """The etcd in `current` votes, and has caught up."""
        if earlier := [folder for folder in self._folders() if folder != current]:
            _sync_tree(current)
        for folder in earlier:
            if folder in self._damaged:
                folder.rename(make_folder(self._state_dir / "set-aside") / folder.name)
                self._damaged.remove(folder)
            self._delete(folder)

    def _delete(self, folder: Path) -> None:
        """It first loses its name, or a part of it might later be taken for a damaged copy."""
        with contextlib.suppress(FileNotFoundError):
            folder.rename(folder.with_name(f"deleted-{folder.name}"))
        self._ranks.pop(folder, None)
        for remains in files_in(self._state_dir, "deleted-*"):
            sync_folder(self._state_dir)
            shutil.rmtree(remains, ignore_errors=True)

    def _folders(self) -> list[Path]:
        return files_in(self._state_dir, f"{self._prefix}*")


def _number_in(path: Path) -> int:
    """0 if the file is missing or damaged."""
    return int(read_line(path) or 0)


def _sync_tree(folder: Path) -> None:
    for path in files_in(folder, "*"):
        if path.is_dir():
            _sync_tree(path)
        with contextlib.suppress(FileNotFoundError):
            sync_folder(path)


def _give_unused_room_back(folder: Path) -> None:
    """Frees what a stopped etcd had set aside, as a server beside it may have filled the disk."""
    segments = files_in(wal := folder / "member" / "wal", "*.wal")
    if not segments or shutil.disk_usage(wal).free >= _ETCD_BYTES:
        return
    for path in files_in(wal, "*.tmp"):
        path.unlink()
    content = segments[-1].read_bytes()  # whose last record may itself end in a few zeros
    os.truncate(segments[-1], min(len(content), len(content.rstrip(b"\0")) + (1 << 20)))


def _write_log_again(folder: Path) -> None:
    for path in files_in(folder / "member" / "wal", "*.wal"):
        write_again(path)
