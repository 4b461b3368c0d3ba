"""When the ledger may be founded again, and from which copy of the log.

This is asked only when at least two members have no etcd running, so that no earlier cluster can
ever commit again. Any of their disks may be empty or old, and none can tell. The new cluster must
hold every entry that anyone has acted on, and there are two ways to show that a copy does:

- *Every trunk server has testified.* An entry is acted on only once two servers have it on disk,
  and at most one has lost it. A copy that holds all that they have seen is enough.
- *Every member is here.* A committed entry is on two ledger disks, and at most one has lost it.
  The most recent copy, by Raft's own measure, holds it. Half of the servers must still agree, only
  so that the loss of more disks than the model allows is noticed.

A member that replaces another may stand for it only once it has a copy of the log: it got that in a
cluster that the other was no part of.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from splitledger.config.job import LEDGER_MEMBERS
from splitledger.protocol.messages import Testimony
from splitledger.protocol.steps import next_link


class Copy(msgspec.Struct, frozen=True):
    """The log as one etcd left it on disk. Its last entries may never have been committed."""

    lineage: tuple[str, ...]  # see `Founding`
    term: int  # Raft's, of its last entry
    trimmed: int
    entries: list[bytes]

    @property
    def position(self) -> int:
        return self.trimmed + len(self.entries)

    @property
    def rank(self) -> tuple[int, int, int]:
        """Higher is more recent, among copies of which one descends from the others."""
        return len(self.lineage), self.term, self.position

    def descends_from(self, other: "Copy") -> bool:
        """It is of the same cluster, or of one that was founded from it."""
        return self.lineage[: len(other.lineage)] == other.lineage

    def holds(self, testimonies: Sequence[Testimony]) -> bool:
        """Whether it has the very entries that each server has seen, and not merely as many."""
        # Only what three servers have archived is ever trimmed, so that needs no checking.
        beyond = [seen for seen in testimonies if seen.position > self.trimmed]
        if not beyond:
            return True
        start = beyond[0].links.get(self.trimmed, b"")
        chain = itertools.accumulate(self.entries, next_link, initial=start)
        links = dict(enumerate(chain, self.trimmed))
        return all(links.get(seen.position) == seen.links[seen.position] for seen in beyond)


BLANK = Copy(lineage=(), term=0, trimmed=0, entries=[])  # what a run begins with


class Found(NamedTuple):
    copy: Copy


class Wait(NamedTuple):
    on: str


class Stop(NamedTuple):
    why: str


def decide(
    disks: Mapping[str, Sequence[Copy]], testimonies: Mapping[str, Testimony], servers: list[str]
) -> Found | Wait | Stop:
    """`disks` are those of the members that had no etcd running while the servers testified."""
    if len(disks) < 2:
        return Wait("another ledger member")
    moved = {member for seen in testimonies.values() for member in seen.moves}
    # Successors that have never had the log, and so may not yet stand for the members they replace.
    untried = [member for member in moved & disks.keys() if not disks[member]]
    if untried and len(disks) < LEDGER_MEMBERS:
        return Wait(f"the third ledger member: the one that {min(untried)} replaces may be voting")
    added = (server for seen in testimonies.values() for server in seen.addresses)
    servers, retired = list(dict.fromkeys([*servers, *added])), _retired(testimonies)
    heard = [seen for server, seen in testimonies.items() if server not in retired]
    silent = [server for server in servers if server not in retired and server not in testimonies]
    copies = [BLANK, *(copy for disk in disks.values() for copy in disk)]
    complete = [copy for copy in copies if copy.holds(heard)]
    all_here = len(disks) == LEDGER_MEMBERS

    if not complete:
        furthest = max(seen.position for seen in heard)
        lacking = f"the log as trunk servers have seen it, to position {furthest}"
        if all_here:
            return Stop(f"No ledger member's disk holds {lacking}.")
        pair = " nor ".join(sorted(disks))
        return Wait(f"the third ledger member: neither {pair} holds {lacking}")
    if not silent:  # the first proof: every trunk server has testified
        return Found(_most_recent(complete))
    newest = _most_recent(copies)
    undisputed = newest in complete and all(newest.descends_from(copy) for copy in copies)
    if all_here and undisputed and len(heard) >= len(silent):  # the second: every member is here
        return Found(newest)
    either = "" if all_here else "the third ledger member, or "
    return Wait(f"{either}{', '.join(silent)} to say how far the log had come")


def _most_recent(copies: Iterable[Copy]) -> Copy:
    return max(copies, key=lambda copy: copy.rank)


def _retired(testimonies: Mapping[str, Testimony]) -> set[str]:
    """A retired server's word counts for nothing: an earlier founding did not wait for it."""
    doubted = {name for seen in testimonies.values() for name in seen.retired_servers}
    trusted = (seen for server, seen in testimonies.items() if server not in doubted)
    return {name for seen in trusted for name in seen.retired_servers}
