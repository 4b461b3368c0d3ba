"""Says which of the ledger's entries belong to which log.

One ledger serves all the jobs of an alliance, and the queue too. A job's *turn* is the stretch of
the ledger between an `Open` and its `Close`. Every entry in that stretch takes a position in the
job's log, and those of other logs are void there. So a position in the log is one in the ledger
plus a constant, and a server can begin to read anywhere.

The job that was provisioned is open from the ledger's beginning, and its entries have no label.
"""

import msgspec

from splitledger.protocol.steps import Number

_LABELLED = b"\xc1"  # with which no MessagePack begins

# Labels, besides run IDs and `QUEUE`. No log keeps these entries.
ARCHIVED = "archived"  # a run, and how much of its log the ledger need no longer keep
TRIMMED = "trimmed"  # how much of the ledger `serve` discards, and the queue's chain hash there
ADDED = "added"  # the addresses of the later servers, of which a trim discards the notices
TAIL = "tail"  # the last entries of a log that had a ledger of its own, under release 0.2.0


class Turn(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A stretch of a job's log, and where it lies in the ledger."""

    opened_at: Number  # the position in the ledger after which it begins
    base: Number  # the position in the log after which it begins
    end: Number | None = None  # its last position in the log, once it is closed
    is_tail: bool = False  # so all its entries are in the one entry after `opened_at`

    def in_log(self, ledgers_position: int) -> int:
        return self.base + ledgers_position - self.opened_at

    def in_ledger(self, logs_position: int) -> int:
        return self.opened_at + (0 if self.is_tail else max(0, logs_position - self.base))

    def goes_beyond(self, logs_position: int) -> bool:
        return self.end is None or self.end > logs_position


FIRST_TURN = Turn(0, 0)


def labelled(label: str, entry: bytes) -> bytes:
    return b"%b%b:%b" % (_LABELLED, label.encode(), entry) if label else entry


def unlabelled(value: bytes) -> tuple[str, bytes]:
    """Returns the label of one of the ledger's values, and the entry in it."""
    if not value.startswith(_LABELLED):
        return "", value
    label, _, entry = value[len(_LABELLED) :].partition(b":")
    return label.decode("ascii", "replace") or "?", entry
