"""What a member's disk holds of the log, read without starting etcd on it.

Each etcd process gets a fresh folder. The earlier ones are kept until it has caught up, and are
only ever read: they are the evidence from which the ledger is bootstrapped again. A damaged one is
then moved to `set-aside/`, for people to look at. What an earlier generation has left is never
read or removed.

One note lies beside the member's credentials, where the loss of the state folder leaves it: how far
the log had come. If every state folder were emptied or put back at once, the nodes would otherwise
agree with each other, and quietly train the lost steps again.
"""

import contextlib
import logging
import os
import re
import secrets
import shutil
import signal
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.ledger import layout
from splitledger.ledger.layout import BOOTSTRAP_KEY, CARRIED_KEY, LOG_KEY, PROBE_KEY
from splitledger.ledger.member.formats import (
    Fields,
    RaftEntry,
    files_in,
    read_buckets,
    read_wal_tail,
)
from splitledger.ledger.member.rules import Copy, Found
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import (
    make_folder,
    read_line,
    sync_folder,
    with_checksum,
    write_durably,
)

log = logging.getLogger(__name__)

# Field numbers in etcd's protocol buffers.
_PUT, _DELETE, _TRANSACTION, _HEADER = 4, 5, 6, 100  # of `InternalRaftRequest`
_NEVER_OURS = (8, 9, 1000)  # likewise: a lease granted or revoked, and authentication
_ALARM, _ALARM_ACTION, _RAISE = (
    10,
    1,
    1,
)  # to list the alarms, as a check of health does, is harmless
_ON_SUCCESS = 2  # of `TxnRequest`
_OPERATION_PUT = 2  # of `RequestOp`
_PUT_KEY, _PUT_VALUE = 1, 2  # of `PutRequest`
_DELETE_KEY, _DELETE_END = 1, 2  # of `DeleteRangeRequest`
_STORED_KEY, _STORED_REVISION, _STORED_VALUE = 1, 3, 5  # of `KeyValue`

_SNAPSHOT = re.compile(r"[0-9a-f]+-([0-9a-f]+)\.snap")  # its term and its Raft index
_COMPARED = 500  # Raft indexes


class Disk:
    """Every method may raise `OSError`, which shows nothing about what the disk holds."""

    def __init__(self, config: NodeConfig, generation: int) -> None:
        self._state_dir = Path(config.state)
        self._prefix = f"etcd-{generation}-"
        self._epoch_path = self._state_dir / f"epoch-{generation}"
        self._reached_path = Path(config.credentials) / f"reached-{config.run}-{generation}"
        self._ranks: dict[Path, tuple[int, ...]] = {}  # of the folders that were last read whole
        self._damaged: set[Path] = set()

    def read(self) -> Found:
        """Only while no etcd runs."""
        copies: dict[Path, Copy | None] = {}
        for folder in self._folders():
            try:
                copies[folder] = read_copy(folder)
            except DamagedError as error:
                log.warning("%s cannot be read, and counts as lost: %s", folder, error)
                self._damaged.add(folder)
        self._ranks = {folder: copy.rank if copy else () for folder, copy in copies.items()}
        best = max(filter(None, copies.values()), key=lambda copy: copy.rank, default=None)
        epoch = max(_number_in(self._epoch_path), best.epoch if best else 0)
        remembers = best is not None or (epoch > 0 and not self._damaged)
        return Found(best, epoch, remembers, _number_in(self._reached_path))

    def is_whole(self, folder: Path, pid: int) -> bool:
        """Whether the database of the running etcd with that process ID passes its checksums."""
        return database_is_whole(folder / "member" / "snap" / "db", pid)

    def note_epoch(self, epoch: int) -> None:
        write_durably(self._epoch_path, with_checksum(b"%d" % epoch))

    def try_a_write(self) -> None:
        write_durably(self._state_dir / "writable", with_checksum(b"0"))

    def note_reached(self, position: int) -> None:
        try:
            if position > _number_in(self._reached_path):
                write_durably(self._reached_path, with_checksum(b"%d" % position))
        except OSError as error:
            log.warning("cannot note how far the log has come: %s", error)

    def fresh_folder(self) -> Path:
        """It first deletes all but the most recent copy, or failed starts would fill the disk."""
        ranked = sorted(self._ranks, key=self._ranks.__getitem__)
        for folder in ranked[-1:]:
            _sync_tree(folder)
        for folder in ranked[:-1]:
            self._delete(folder)
        folder = self._state_dir / f"{self._prefix}{secrets.token_hex(4)}"
        for level in (folder, folder / "member", folder / "member" / "snap"):
            make_folder(level).chmod(0o700)  # etcd would make them too, but not sync their names
        return folder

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
            shutil.rmtree(remains, ignore_errors=True)

    def _folders(self) -> list[Path]:
        return files_in(self._state_dir, f"{self._prefix}*")


def _number_in(path: Path) -> int:
    """0 if the file is missing or damaged."""
    return int(read_line(path) or 0)


def _sync_tree(folder: Path) -> None:
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            sync_folder(path)


def database_is_whole(path: Path, pid: int) -> bool:
    """A file that is written as we read it may only seem damaged. Then we stop etcd to read it."""
    if not path.exists() or _passes(path.read_bytes()):
        return True
    os.kill(pid, signal.SIGSTOP)
    try:
        content = path.read_bytes()
    finally:
        os.kill(pid, signal.SIGCONT)
    return _passes(content)


def _passes(database: bytes) -> bool:
    store = _Store()
    try:
        store.load(database)
        if BOOTSTRAP_KEY in store.constants:
            store.as_copy(term=0)
    except DamagedError:
        return False
    return True


def read_copy(folder: Path) -> Copy | None:
    """All that etcd wrote to `folder`, committed or not. None if it never got the bootstrap."""
    store = _newest_store(folder / "member" / "snap")
    tail = read_wal_tail(folder / "member" / "wal", store.applied)
    term = 0
    for entry in tail:
        if entry.number > store.applied + 1:
            log.warning("%s has a hole after Raft index %d", folder, store.applied)
            break
        term = entry.term
        if entry.number > store.applied:
            store.apply(entry)
    if BOOTSTRAP_KEY in store.constants:
        return store.as_copy(term)
    files = files_in(folder / "member" / "snap", "*db") + files_in(
        folder / "member" / "wal", "*.wal"
    )
    if any(BOOTSTRAP_KEY in path.read_bytes() for path in files):
        raise DamagedError("it had a bootstrap, which cannot be read")
    return None


class _Store:
    """The part of etcd's state machine that layout.py uses."""

    def __init__(self) -> None:
        self.applied = 0  # a Raft index
        self.constants: dict[bytes, bytes] = {}  # what the bootstrap wrote
        self._revision = layout.BOOTSTRAP_REVISION
        self._entries: list[bytes] = []

    def load(self, database: bytes) -> None:
        meta, revisions = read_buckets(database, [b"meta", b"key"])
        self.applied = int.from_bytes(dict(meta).get(b"consistent_index", b""))
        compacted = int.from_bytes(dict(meta).get(b"scheduledCompactRev", b"")[:8])
        for place, encoded in revisions:
            stored = Fields(encoded)
            key, value = stored.blob(_STORED_KEY), stored.blob(_STORED_VALUE)
            revision = stored.number(_STORED_REVISION)
            if revision != int.from_bytes(place[:8]):
                raise DamagedError("a value is filed under the wrong revision")
            if revision == layout.BOOTSTRAP_REVISION:
                self.constants[key] = value
            elif key != LOG_KEY or (
                revision != self._revision + 1 and (self._entries or revision > compacted)
            ):
                raise DamagedError("the database skips an entry")
            else:
                self._revision = revision
                self._entries.append(layout.strip_checksum(value))

    def apply(self, entry: RaftEntry) -> None:
        self.applied = entry.number
        request = Fields(entry.request)
        if not request.blobs(_HEADER):
            return  # etcd's own housekeeping, in an older format
        put, deletion = Fields(request.blob(_PUT)), Fields(request.blob(_DELETE))
        operations = Fields(request.blob(_TRANSACTION)).blobs(_ON_SUCCESS)
        puts = (Fields(Fields(operation).blob(_OPERATION_PUT)) for operation in operations)
        values = {each.blob(_PUT_KEY): each.blob(_PUT_VALUE) for each in puts}
        deleted = deletion.blob(_DELETE_KEY), deletion.blob(_DELETE_END)
        if (
            any(map(request.blobs, _NEVER_OURS))
            or Fields(request.blob(_ALARM)).number(_ALARM_ACTION) == _RAISE
            or (request.blobs(_PUT) and put.blob(_PUT_KEY) != LOG_KEY)
            or (request.blobs(_DELETE) and deleted != (PROBE_KEY, b""))
            or (request.blobs(_TRANSACTION) and BOOTSTRAP_KEY not in values)
        ):
            raise DamagedError(f"Raft index {entry.number} is a stray write")
        if BOOTSTRAP_KEY not in self.constants:
            self.constants = values
        elif request.blobs(_PUT):
            self._revision += 1
            self._entries.append(layout.strip_checksum(put.blob(_PUT_VALUE)))

    def check_applied(self, wal: Path, snapshot: int) -> None:
        """`applied` has no checksum, and says where the write-ahead log takes over. So the
        database must end with what that log has up to there, after etcd's `snapshot`."""
        end = min([self.applied, *(each.number for each in read_wal_tail(wal, self.applied)[-1:])])
        tail = read_wal_tail(wal, end - _COMPARED)
        logged = _Store()
        logged.constants = {} if tail and tail[0].number == 1 and not snapshot else self.constants
        for entry in tail:
            if snapshot < entry.number <= end:
                logged.apply(entry)
        own, theirs = self._entries[::-1], logged._entries[::-1]
        most_ahead = min(self.applied - end, len(own) // 2)  # it may be written a moment earlier
        agrees = any(
            all(one == other for one, other in zip(own[ahead:], theirs, strict=False))
            for ahead in range(most_ahead + 1)
        )
        is_whole = logged.constants is not self.constants and end == self.applied
        if not agrees or (is_whole and logged._revision != self._revision):
            raise DamagedError("it does not end where it says in the write-ahead log")

    def as_copy(self, term: int) -> Copy:
        bootstrap = layout.read_bootstrap(self.constants[BOOTSTRAP_KEY])
        entries = self._entries
        trimmed = bootstrap.position_at(self._revision) - len(entries)
        if trimmed == bootstrap.position:
            entries = layout.read_carried(self.constants.get(CARRIED_KEY, b"")) + entries
            trimmed = bootstrap.trimmed
        return Copy(bootstrap.epoch, term, trimmed, entries)


def _newest_store(folder: Path) -> _Store:
    """A database sent by the leader lies beside the member's own until it is moved into place."""
    stores = [_Store()]  # a young cluster's write-ahead log is enough by itself
    names = (_SNAPSHOT.fullmatch(path.name) for path in files_in(folder, "*.snap"))
    snapshots = [int(name[1], 16) for name in names if name]
    for path in files_in(folder, "db") + files_in(folder, "*.snap.db"):
        store = _Store()
        try:
            store.load(path.read_bytes())
            if path.name == "db":
                passed = (number for number in snapshots if number <= store.applied)
                store.check_applied(folder.with_name("wal"), max(passed, default=0))
        except DamagedError as error:
            log.warning("%s is damaged: %s", path, error)
        else:
            stores.append(store)
    return max(stores, key=lambda store: store.applied)
