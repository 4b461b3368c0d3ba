"""Makes a copy of the ledger's log from the write-ahead log in one etcd's folder.

Nothing commits while a bootstrap waits for this, and a long log takes seconds to decode. So each
check of a running etcd's log leaves a *checkpoint* in its folder: how far the check came, and what
the entries up to there lead to. A later reading, also by a later process, decodes only the rest.

A checkpoint is no evidence. It is used only if the log still has exactly the bytes that it was made
from, and none of its entries has been overwritten. So it changes how long a reading takes, but
never the result, and it may be old, lost, damaged or of another folder.
"""

import contextlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.ledger import layout
from splitledger.ledger.layout import BOOTSTRAP_KEY, CARRIED_KEY, LOG_KEY, PROBE_KEY
from splitledger.ledger.member.formats import Fields, Place, read_raft_log
from splitledger.ledger.member.rules import Copy
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.release import VERSION
from splitledger.storage.files import drop_from_cache, files_in, write_durably

CHECKPOINT = f"{VERSION}.checkpoint"  # another release may make something else of the same bytes

# Field numbers in etcd's protocol buffers.
_PUT, _DELETE, _TRANSACTION, _COMPACTION, _ALARM, _HEADER = 4, 5, 6, 7, 10, 100  # of a request
_NEVER_OURS = (8, 9, 1000)  # likewise: a lease granted or revoked, and authentication
_ON_SUCCESS = 2  # of `TxnRequest`
_OPERATION_PUT = 2  # of `RequestOp`
_PUT_KEY, _PUT_VALUE = 1, 2  # of `PutRequest`
_DELETE_KEY, _DELETE_END = 1, 2  # of `DeleteRangeRequest`
_COMPACTED_TO = 1  # of `CompactionRequest`
_ALARM_ACTION, _RAISE = 1, 1  # of `AlarmRequest`, and the one value of it that does harm


def read_copy(folder: Path) -> Copy | None:
    """All that etcd wrote to `folder`, committed or not. None if it never got the bootstrap."""
    store, has_a_hole = _replay(folder)
    if store.constants:
        return replace(store.as_copy(), is_cut_short=has_a_hole)
    if has_a_hole or any(BOOTSTRAP_KEY in path.read_bytes() for path in _segments_in(folder)):
        raise DamagedError("its log ends before the bootstrap")
    return None


def check_log(folder: Path) -> int:
    """Returns how many of a running etcd's entries the disk gives back. Leaves a checkpoint."""
    for path in _segments_in(folder):
        drop_from_cache(path)
    store, _ = _replay(folder)
    with contextlib.suppress(OSError):  # the last one stays
        write_durably(folder / CHECKPOINT, layout.add_checksum(msgspec.msgpack.encode(store)))
    return store.place.entries


def _segments_in(folder: Path) -> list[Path]:
    return files_in(folder / "member" / "wal", "*.wal")


def _replay(folder: Path) -> tuple["_Store", bool]:
    """Returns what the log leads to, and whether it has a hole. Raises if it has a stray write."""
    store = _checkpoint_in(folder)
    entries, end, has_a_hole = read_raft_log(folder / "member" / "wal", store.place)
    if len(entries) == end.entries:  # they are the whole log
        store = _Store()
    for entry in entries:
        store.term = entry.term
        store.apply(Fields(entry.request))
    return replace(store, place=end), has_a_hole


def _checkpoint_in(folder: Path) -> "_Store":
    try:
        content = layout.strip_checksum((folder / CHECKPOINT).read_bytes())
        return msgspec.msgpack.decode(content, type=_Store)
    except (OSError, DamagedError, msgspec.DecodeError):
        return _Store()


class _Store(msgspec.Struct):
    """The part of etcd's state machine that layout.py uses, without what has been compacted."""

    place: Place = Place()  # up to which it has applied the log
    term: int = 0  # Raft's, of the last entry
    constants: dict[bytes, bytes] = {}  # what the bootstrap wrote
    trimmed: int = 0  # how many values the log's key has had since, which have been compacted
    values: list[bytes] = []  # those that it has had after them

    def apply(self, request: Fields) -> None:
        kinds = request.blobs
        if _HEADER not in kinds:
            return  # etcd's own housekeeping, in an older format
        if _PUT in kinds:
            put = Fields(request.blob(_PUT))
            _require_ours(put.blob(_PUT_KEY) == LOG_KEY)
            if self.constants:
                self.values.append(put.blob(_PUT_VALUE))
        elif _DELETE in kinds:
            deletion = Fields(request.blob(_DELETE))
            _require_ours(
                (deletion.blob(_DELETE_KEY), deletion.blob(_DELETE_END)) == (PROBE_KEY, b"")
            )
        elif _TRANSACTION in kinds:
            operations = Fields(request.blob(_TRANSACTION)).blobs.get(_ON_SUCCESS, [])
            puts = (Fields(Fields(operation).blob(_OPERATION_PUT)) for operation in operations)
            values = {each.blob(_PUT_KEY): each.blob(_PUT_VALUE) for each in puts}
            _require_ours(BOOTSTRAP_KEY in values)
            self.constants = self.constants or values
        elif _COMPACTION in kinds:
            revision = Fields(request.blob(_COMPACTION)).number(_COMPACTED_TO)
            gone = revision - layout.BOOTSTRAP_REVISION - 1 - self.trimmed
            if 0 < gone < len(self.values):
                self.trimmed += gone
                del self.values[:gone]
                self.constants.pop(CARRIED_KEY, None)
        else:
            is_alarm = Fields(request.blob(_ALARM)).number(_ALARM_ACTION) == _RAISE
            _require_ours(not is_alarm and kinds.keys().isdisjoint(_NEVER_OURS))

    def as_copy(self) -> Copy:
        bootstrap = layout.read_bootstrap(self.constants[BOOTSTRAP_KEY])
        entries = list(map(layout.strip_checksum, self.values))
        if self.trimmed:
            return Copy(bootstrap.epoch, self.term, bootstrap.position + self.trimmed, entries)
        carried = layout.read_carried(self.constants.get(CARRIED_KEY, b""))
        return Copy(bootstrap.epoch, self.term, bootstrap.trimmed, carried + entries)


def _require_ours(is_ours: bool) -> None:
    if not is_ours:
        raise DamagedError("it contains a write that no trunk server would make")
