"""Defines the keys and values under which the log is stored in etcd.

An etcd cluster lives only as long as it keeps a quorum. Its successor is bootstrapped with the log
as it stood (see member/startup.py). A cluster's first write, revision 2, is a transaction of
three keys:

    bootstrap  which cluster this is, and where it takes over
    carried    the entries that its predecessor had not yet trimmed
    log        nothing yet

Every later revision is one entry: a new value of `log`. So the history of that key is the log,
a revision is a position plus a constant, and to compact etcd is to trim the log.
"""

import msgspec
from blake3 import blake3

from splitledger.protocol.ports import DamagedError

BOOTSTRAP_KEY = b"bootstrap"
CARRIED_KEY = b"carried"
LOG_KEY = b"log"
PROBE_KEY = b"absent"  # deleting it needs a quorum, and changes nothing
BOOTSTRAP_REVISION = 2
_CHECKSUM_BYTES = 8


class Bootstrap(msgspec.Struct, frozen=True):
    generation: int  # see `protocol/generations.py`
    epoch: int  # higher than that of any earlier cluster of the generation that had a leader
    trimmed: int  # entries up to here were left behind
    position: int  # entries up to here were carried over
    job: str = ""  # Release 0.2.0 gave each later job a ledger of its own, which nobody may join.

    def position_at(self, revision: int) -> int:
        return self.position + revision - BOOTSTRAP_REVISION

    def revision_of(self, position: int) -> int:
        return position - self.position + BOOTSTRAP_REVISION


def add_checksum(content: bytes) -> bytes:
    """etcd's database has none over its values."""
    return content + blake3(content).digest(_CHECKSUM_BYTES)


def strip_checksum(value: bytes) -> bytes:
    content = value[:-_CHECKSUM_BYTES]
    if add_checksum(content) != value:
        raise DamagedError("a value does not match its checksum")
    return content


def bootstrap_values(bootstrap: Bootstrap, carried: list[bytes]) -> dict[bytes, bytes]:
    return {
        BOOTSTRAP_KEY: add_checksum(msgspec.msgpack.encode(bootstrap)),
        CARRIED_KEY: add_checksum(msgspec.msgpack.encode(carried)),
        LOG_KEY: b"",
    }


def read_bootstrap(value: bytes) -> Bootstrap:
    return msgspec.msgpack.decode(strip_checksum(value), type=Bootstrap)


def read_carried(value: bytes) -> list[bytes]:
    return msgspec.msgpack.decode(strip_checksum(value), type=list[bytes])
