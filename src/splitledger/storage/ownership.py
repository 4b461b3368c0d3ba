"""Sees to it that a node never takes another's state folder, or another run's, for its own.

The records name their owner, and so does the file `owner`, for when they are damaged. Unless that
is this node, what is there is moved into a folder `foreign-TIME`, and the node starts as it would
on an empty disk. Nothing is deleted or written over, as it may be the only copy of a model.
"""

import contextlib
import logging
from collections.abc import AsyncIterator
from pathlib import Path

from splitledger.errors import StartAgainError
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import files_in, move_aside, read_line, with_checksum, write_durably
from splitledger.storage.records import RecordImage, RecordReader, SqliteRecords, record_files
from splitledger.system.concurrency import Waits

log = logging.getLogger(__name__)

OWNER_KEY = ("owner", 0)
_WRITTEN = ("blanked-*", "blobs", "damaged-*", "metrics.jsonl", "snapshots", "tensorboard")


@contextlib.asynccontextmanager
async def own_records(
    state: Path, own: str, waits: Waits, kind: type[SqliteRecords] = SqliteRecords
) -> AsyncIterator[SqliteRecords]:
    """Enter it before anything else in `state` is opened."""
    _take_over(state, own)
    with contextlib.closing(kind(state, waits)) as records:
        if (owner := records.read(*OWNER_KEY)) is None:
            await records.write([(*OWNER_KEY, own.encode())])
        elif owner != own.encode():
            raise StartAgainError(f"its records belong to {owner.decode()}")
        yield records


def server_of(run: str) -> str:
    """Not its name: any server of the run can use another's log and replicas."""
    return f"a trunk server of run {run}"


def owned_by(state: Path, owner: str) -> list[Path]:
    """All that the owner has written there. What names the owner comes last."""
    if _owner_of(state) != owner:
        return []
    return [*written_in(state), *filter(Path.exists, [state / "owner"])]


def has_an_unknown_owner(state: Path) -> bool:
    """Says whether a node has written there, but all that named that node is damaged."""
    return bool(written_in(state)) and not _owner_of(state)


def _owner_of(state: Path) -> str:
    return _owner_on_record(state) or (read_line(state / "owner") or b"").decode()


def written_in(state: Path) -> list[Path]:
    """Returns all that a node has written of its run in this state folder."""
    return [*(each for name in _WRITTEN for each in files_in(state, name)), *record_files(state)]


def _take_over(state: Path, own: str) -> None:
    """If it is cut short, the next call finishes, as what names the owner goes last."""
    path = state / "owner"
    on_file = (read_line(path) or b"").decode()
    owner = _owner_on_record(state) or on_file
    if (left := written_in(state)) and owner != own:
        aside = move_aside(left, state, "foreign")
        whose = owner or "an unknown node"
        log.warning(
            "its state folder belonged to %s, so the contents have been moved to %s", whose, aside
        )
    if on_file != own:
        write_durably(path, with_checksum(own.encode()))


def _owner_on_record(state: Path) -> str | None:
    """SQLite takes a failed read for damage."""
    for reader in RecordReader, RecordImage:
        with contextlib.suppress(DamagedError), contextlib.closing(reader(state)) as records:
            return (records.read(*OWNER_KEY) or b"").decode()
    return None
