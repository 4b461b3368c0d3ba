"""What a member's disk holds of the log, read without starting etcd on it.

Each etcd process gets a fresh folder. The earlier ones are kept until it has caught up, and are
only ever read: they are the evidence from which the ledger is founded again.
"""

import contextlib
import logging
import secrets
import shutil
from pathlib import Path

from splitledger.ledger import layout
from splitledger.ledger.layout import CARRIED_KEY, FOUNDING_KEY, LOG_KEY
from splitledger.ledger.member.formats import Fields, RaftEntry, read_buckets, read_wal_tail
from splitledger.ledger.member.rules import Copy
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import make_folder, sync_folder

log = logging.getLogger(__name__)

# Field numbers in etcd's protocol buffers.
_PUT, _TRANSACTION, _HEADER = 4, 6, 100  # of `InternalRaftRequest`
_ON_SUCCESS = 2  # of `TxnRequest`
_OPERATION_PUT = 2  # of `RequestOp`
_PUT_KEY, _PUT_VALUE = 1, 2  # of `PutRequest`
_STORED_KEY, _STORED_REVISION, _STORED_VALUE = 1, 3, 5  # of `KeyValue`


class Disk:
    def __init__(self, state_dir: Path) -> None:
        self._state_dir = state_dir
        self._useful: set[Path] = set()  # the folders that the last reading found worth keeping

    def read_copies(self) -> list[Copy]:
        """The copies of the log that are readable, without those that another one includes."""
        copies: dict[Path, Copy] = {}
        unread: set[Path] = set()
        for folder in self._folders():
            try:
                if copy := read_copy(folder):
                    copies[folder] = copy
            except (DamagedError, OSError) as error:
                log.warning("%s cannot be read, and counts as lost: %s", folder, error)
                unread.add(folder)  # kept, in case it is the last copy and can be mended
        useful: dict[Path, Copy] = {}
        for folder, copy in sorted(copies.items(), key=lambda item: item[1].rank, reverse=True):
            if not any(other.descends_from(copy) for other in useful.values()):
                useful[folder] = copy
        self._useful = {*useful, *unread}
        return list(useful.values())

    def fresh_folder(self) -> Path:
        self.keep_only(self._useful)  # or failed starts would fill the disk
        folder = self._state_dir / f"etcd-{secrets.token_hex(4)}"
        for level in (folder, folder / "member", folder / "member" / "snap"):
            make_folder(level).chmod(0o700)  # etcd would make them too, but not sync their names
        return folder

    def keep_only(self, folders: set[Path]) -> None:
        """Deletes the other folders, once these are sure to outlast a loss of power."""
        if doomed := set(self._folders()) - folders:
            for path in (path for folder in folders for path in folder.rglob("*")):
                with contextlib.suppress(FileNotFoundError):
                    sync_folder(path)
        for folder in doomed:
            shutil.rmtree(folder, ignore_errors=True)

    def _folders(self) -> list[Path]:
        return sorted(self._state_dir.glob("etcd-*"))


def read_copy(folder: Path) -> Copy | None:
    """All that etcd wrote to `folder`, committed or not. None if it never got the founding."""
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
    return store.as_copy(term) if FOUNDING_KEY in store.constants else None


class _Store:
    """The part of etcd's state machine that layout.py uses."""

    def __init__(self) -> None:
        self.applied = 0  # a Raft index
        self.constants: dict[bytes, bytes] = {}  # what the founding wrote
        self._revision = layout.FOUNDING_REVISION
        self._entries: list[bytes] = []

    def load(self, path: Path) -> None:
        meta, revisions = read_buckets(path, [b"meta", b"key"])
        self.applied = int.from_bytes(dict(meta).get(b"consistent_index", b""))
        for place, encoded in revisions:
            stored = Fields(encoded)
            key, value = stored.blob(_STORED_KEY), stored.blob(_STORED_VALUE)
            revision = stored.number(_STORED_REVISION)
            if revision != int.from_bytes(place[:8]):
                raise DamagedError("a value is filed under the wrong revision")
            if revision == layout.FOUNDING_REVISION:
                self.constants[key] = value
            elif key != LOG_KEY or (self._entries and revision != self._revision + 1):
                raise DamagedError("the database skips an entry")
            else:
                self._revision = revision
                self._entries.append(layout.unseal(value))

    def apply(self, entry: RaftEntry) -> None:
        self.applied = entry.number
        request = Fields(entry.request)
        if not request.blobs(_HEADER):
            return  # etcd's own housekeeping, in an older format
        if FOUNDING_KEY not in self.constants:
            for operation in Fields(request.blob(_TRANSACTION)).blobs(_ON_SUCCESS):
                put = Fields(Fields(operation).blob(_OPERATION_PUT))
                self.constants[put.blob(_PUT_KEY)] = put.blob(_PUT_VALUE)
        elif request.blobs(_PUT):
            self._revision += 1
            self._entries.append(layout.unseal(Fields(request.blob(_PUT)).blob(_PUT_VALUE)))

    def as_copy(self, term: int) -> Copy:
        founding = layout.read_founding(self.constants[FOUNDING_KEY])
        entries = self._entries
        trimmed = founding.position_at(self._revision) - len(entries)
        if trimmed == founding.position:
            entries = layout.read_carried(self.constants.get(CARRIED_KEY, b"")) + entries
            trimmed = founding.trimmed
        return Copy(founding.lineage, term, trimmed, entries)


def _newest_store(folder: Path) -> _Store:
    """A database sent by the leader lies beside the member's own until it is moved into place."""
    stores = [_Store()]  # a young cluster's write-ahead log is enough by itself
    for path in [*folder.glob("db"), *folder.glob("*.snap.db")]:
        store = _Store()
        try:
            store.load(path)
        except DamagedError as error:
            log.warning("%s is damaged: %s", path, error)
        else:
            stores.append(store)
    return max(stores, key=lambda store: store.applied)
