"""Holds each trunk server's records to the longest intact log.

A server keeps the log itself, and three things that follow from it: each hospital's feed, an index
of the rounds, and a checkpoint of the log's state. It may be behind, but all that it has must be,
byte for byte, what the log gives.
"""

import collections
from pathlib import Path

import msgspec

from splitledger.audit import disks
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.config.folder import RunFolder
from splitledger.protocol.entries import Closed, Marked, encode
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.state import State
from splitledger.storage.records import records_path
from splitledger.trunk.log.archive import Checkpoint, feed_table

Key = tuple[str, int]  # a table, and a number in it
# Each record that a server should have: from which position of the log on, and its value.
Expected = dict[Key, tuple[int, bytes]]


def check_archives(folder: RunFolder, log: Log, findings: Findings) -> None:
    expected = _archive_of(log)
    last_snapshot = max(
        (item.position for item in log.items if isinstance(item.fact, Marked)), default=0
    )
    checkpoints: dict[Path, bytes] = {}
    for server in *log.keepers, *log.extras:
        path = records_path(folder.state(server))
        try:
            stored = disks.read_records(folder.state(server))
        except DamagedError as error:
            findings.problems.append(str(error))
            continue
        length = max((key for table, key in stored if table == "log"), default=0)
        if checkpoint := stored.pop(("checkpoint", 0), None):
            checkpoints[path] = checkpoint
        wrong = _wrong_record(stored, expected, length, _indexed(checkpoint))
        if not wrong and length <= len(log.rows):  # a live server may have read on meanwhile
            wrong = _stray_record(stored, expected, length)
        if wrong:
            findings.problems.append(f"{path}: {wrong}")
        elif length < max(last_snapshot, 1):
            words = f"{path} has {length} of the log's {len(log.rows)} entries"
            findings.lag(words, log.is_settled and server in log.keepers)
    findings.problems += _false_checkpoints(log, checkpoints)


def _archive_of(log: Log) -> Expected:
    records = {("log", at): (at, encode(row)) for at, row in enumerate(log.rows, start=1)}
    for hospital, feed in log.feeds.items():
        table = feed_table(hospital)
        records |= {(table, at): (item.position, encode(item)) for at, item in enumerate(feed)}
    for item in log.items:
        if isinstance(item.fact, Closed):
            records["rounds", item.fact.round.version] = item.position, encode(item.fact)
    return records


def _indexed(checkpoint: bytes | None) -> int:
    """How much of the log a server's indexes cover: they are written with its checkpoints."""
    try:
        return msgspec.msgpack.decode(checkpoint or b"", type=Checkpoint).state.position
    except msgspec.DecodeError:
        return 0


def _wrong_record(
    stored: dict[Key, bytes], expected: Expected, length: int, indexed: int
) -> str | None:
    """The first that differs, or that the server lacks although it has come so far."""
    for (table, number), (position, value) in expected.items():
        if (found := stored.get((table, number))) is None:
            if position <= (length if table == "log" else indexed):
                return f"record {number} of {table} is missing"
        elif position <= length and found != value:
            return f"record {number} of {table} disagrees with the longest intact log"
    return None


def _stray_record(stored: dict[Key, bytes], expected: Expected, length: int) -> str | None:
    strays = [key for key in stored if key not in expected or expected[key][0] > length]
    if not strays:
        return None
    table, number = min(strays)
    return f"record {number} of {table} does not follow from this server's log"


def _false_checkpoints(log: Log, checkpoints: dict[Path, bytes]) -> list[str]:
    """Reads the log once more, and compares each checkpoint with the state at its position."""
    false, by_position = [], collections.defaultdict(list)
    for path, stored in checkpoints.items():
        try:
            kept = msgspec.msgpack.decode(stored, type=Checkpoint).state
            by_position[kept.position].append((path, kept))
        except msgspec.DecodeError as error:
            false.append(f"{path}: the checkpoint is unreadable: {error}")
    state = State.initial(log.job, log.run)
    for row in log.rows:
        state.read(row.entry)
        wrong = (path for path, kept in by_position.pop(state.position, ()) if kept != state)
        false += [f"{path}: the checkpoint does not follow from the log" for path in wrong]
    return false
