"""When the ledger may be bootstrapped again, and from which copy of the log.

This is asked only when at least two members have no etcd running, so that no earlier cluster can
ever commit again. Any of their disks may be empty or old, and none can tell. The new cluster must
hold every entry that anyone has acted on, and there are two ways to show that a copy does:

- *Every trunk server has reported its high-water mark.* An entry is acted on only once two servers
  have it on disk, and at most one has lost it. A copy that holds all that they have seen is enough,
  and if no member has one, it is fetched from the server that has read the most.
- *Every member is here.* A committed entry is on two ledger disks, and at most one has lost it.
  The most recent copy, by Raft's own measure, holds it. Half of the servers must still agree, only
  so that the loss of more disks than the model allows is noticed.

A silent server that an operator is asking to retire is not waited for, if neither proof can be had
with it. Its disk is then the one that is lost, and the new cluster begins with its `Retire`: so the
order takes effect together with the bootstrap that relied on it, or not at all. The cluster names
all the retired, so that a server which has yet to read of them does not copy its log from one.

A member that replaces another may stand for it only once it has made, at its own address, a copy of
the log that has its `Move`: it got that in a cluster that the other was no part of. Only the last
successor can be in doubt, as `replace` moves no second member until the first one's votes.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.config.job import LEDGER_MEMBERS
from splitledger.protocol.entries import Move, Retire, decode_entry, encode, last_move
from splitledger.protocol.messages import HighWaterMark
from splitledger.protocol.steps import next_chain_hash


class Copy(msgspec.Struct, frozen=True):
    """The log as one etcd left it on disk. Its last entries may never have been committed."""

    lineage: tuple[str, ...]  # see `Bootstrap`
    term: int  # Raft's, of its last entry
    trimmed: int
    entries: list[bytes]
    is_readable: bool = True
    is_from_elsewhere: bool = False  # a member at another address made it
    retired: tuple[str, ...] = ()  # see `Bootstrap`

    @property
    def position(self) -> int:
        return self.trimmed + len(self.entries)

    @property
    def rank(self) -> tuple[int, int, int]:
        """Higher is more recent, among copies of which one descends from the others."""
        return len(self.lineage), self.term, self.position

    def descends_from(self, other: "Copy") -> bool:
        """It is of the same cluster, or of one that was bootstrapped from it."""
        return self.lineage[: len(other.lineage)] == other.lineage

    def supersedes(self, other: "Copy") -> bool:
        """It has all of `other`'s entries, or Raft has dropped the rest as never committed."""
        if self.lineage == other.lineage:
            return self.rank >= other.rank
        start = other.trimmed - self.trimmed
        same = start >= 0 and self.entries[start : start + len(other.entries)] == other.entries
        return same and self.descends_from(other)

    def has_passed(self, move: Move, position: int) -> bool:
        """Whether it has that entry at that position, or has trimmed it."""
        if not self.trimmed < position <= self.position:
            return position <= self.trimmed
        return decode_entry(self.entries[position - self.trimmed - 1]) == move

    def holds(self, high_water_marks: Sequence[HighWaterMark]) -> bool:
        """Whether it has the very entries that each server has seen, and not merely as many."""
        # Only what three servers have archived is ever trimmed, so that needs no checking.
        beyond = [seen for seen in high_water_marks if seen.position >= self.trimmed]
        if not beyond:
            return True
        start = beyond[0].chain_hashes.get(self.trimmed, b"")
        chain = itertools.accumulate(self.entries, next_chain_hash, initial=start)
        chain_hashes = dict(enumerate(chain, self.trimmed))
        return all(
            chain_hashes.get(seen.position) == seen.chain_hashes.get(seen.position, b"")
            for seen in beyond
        )


BLANK = Copy(lineage=(), term=0, trimmed=0, entries=[])  # what a run begins with
UNREADABLE = replace(BLANK, is_readable=False)  # damaged, or spoilt by a stray write
_COPIES_BEFORE_TRIMMING = 3


class BootstrapFrom(NamedTuple):
    copy: Copy


class Fetch(NamedTuple):
    """Fill `copy` with that server's entries up to `through`, and ask again with it in hand."""

    server: str
    copy: Copy
    through: int


class Wait(NamedTuple):
    on: str


class Stop(NamedTuple):
    why: str


Verdict = BootstrapFrom | Fetch | Wait | Stop


def decide(
    disks: Mapping[str, Sequence[Copy]],
    high_water_marks: Mapping[str, HighWaterMark],
    servers: list[str],
    fetched: Sequence[Copy] = (),
    reached: int = 0,
) -> Verdict:
    """`disks` are those of the members that had no etcd running while the servers reported.

    `fetched` is what an earlier `Fetch` brought. The log is known to have `reached` that position.
    """
    if len(disks) < 2:
        return Wait("another ledger member")
    heard, silent, awaited = _roll_call(high_water_marks, servers)
    if (untried := _untried(disks, heard.values())) and len(disks) < LEDGER_MEMBERS:
        return Wait(f"the third ledger member: the one that {untried} replaces may be voting")
    copies = [BLANK, *(copy for disk in disks.values() for copy in disk if copy.is_readable)]
    all_here, retired = len(disks) == LEDGER_MEMBERS, _retired(high_water_marks)

    if silent and all_here and len(heard) >= len(silent) and not _has_lost_several(disks):
        newest = _most_recent(copies)
        is_undisputed = all(newest.descends_from(copy) for copy in copies)
        if is_undisputed and newest.holds([*heard.values()]) and newest.position >= reached:
            return _without(retired, newest)  # the second proof: every member is here
    if awaited or not heard:
        either = "" if all_here else "the third ledger member, or "
        return Wait(f"{either}{', '.join(awaited) or 'a server'} to say how far the log had come")
    match _by_every_server(copies, heard, fetched, reached):  # the first proof
        case BootstrapFrom(copy):
            orders = [encode(Retire(server)) for server in silent]
            return _without({*retired, *silent}, replace(copy, entries=copy.entries + orders))
        case Stop(why) if silent or not all_here:
            return Wait(f"{', '.join(silent) or 'the third ledger member'}. {why}")
        case verdict:
            return verdict


def _without(retired: set[str], copy: Copy) -> BootstrapFrom:
    return BootstrapFrom(replace(copy, retired=tuple(sorted({*copy.retired, *retired}))))


def has_gap(
    trimmed: int, high_water_marks: Mapping[str, HighWaterMark], servers: list[str], reached: int
) -> bool:
    """Whether a running cluster has dropped entries that no server has, and a new one would do."""
    heard, _, awaited = _roll_call(high_water_marks, servers)
    positions = [seen.position for seen in heard.values()]
    return not awaited and reached <= max(positions, default=trimmed) < trimmed


def _by_every_server(
    copies: list[Copy], heard: dict[str, HighWaterMark], fetched: Sequence[Copy], reached: int
) -> BootstrapFrom | Fetch | Stop:
    furthest = max(heard, key=lambda server: heard[server].position)
    position = heard[furthest].position
    for source in (copies, fetched):
        # A copy that begins beyond every server would leave a gap that nobody can fill.
        usable = (copy for copy in source if copy.trimmed <= position and copy.position >= reached)
        if complete := [copy for copy in usable if copy.holds([*heard.values()])]:
            return BootstrapFrom(_most_recent(complete))
    if position < reached:
        return Stop(f"The log had reached position {reached}, but no disk holds it so far.")
    if any(copy.position == position and copy.holds([heard[furthest]]) for copy in fetched):
        return Stop(f"{furthest} and another trunk server have read different logs.")
    on_disk = sorted(min(seen.durable, seen.position) for seen in heard.values())
    trimmed = min(on_disk[-_COPIES_BEFORE_TRIMMING:])
    return Fetch(furthest, Copy(_most_recent(copies).lineage, 0, trimmed, []), position)


def _roll_call(
    high_water_marks: Mapping[str, HighWaterMark], servers: list[str]
) -> tuple[dict[str, HighWaterMark], list[str], list[str]]:
    """Of the servers in the run: those heard, those silent, and the silent not being retired."""
    added = (server for seen in high_water_marks.values() for server in seen.addresses)
    retired = _retired(high_water_marks)
    in_run = (server for server in dict.fromkeys([*servers, *added]) if server not in retired)
    heard = {server: seen for server, seen in high_water_marks.items() if server not in retired}
    silent = [server for server in in_run if server not in heard]
    retiring = {server for seen in heard.values() for server in seen.retiring}
    return heard, silent, [server for server in silent if server not in retiring]


def moves_in(high_water_marks: Mapping[str, HighWaterMark]) -> dict[str, Move]:
    """Those that a bootstrap on these high-water marks would keep."""
    heard, _, _ = _roll_call(high_water_marks, [])
    latest = max(heard.values(), key=_generation, default=None)
    return latest.moves if latest else {}


def _generation(seen: HighWaterMark) -> int:
    return max((move.generation for move in seen.moves.values()), default=0)


def _untried(disks: Mapping[str, Sequence[Copy]], heard: Iterable[HighWaterMark]) -> str | None:
    """The last successor, if it is here and may not yet stand for the member that it replaces."""
    latest = max(heard, key=_generation, default=None)
    if not latest or not (move := last_move(latest.moves)) or move.member not in disks:
        return None
    own = (copy for copy in disks[move.member] if copy.is_readable and not copy.is_from_elsewhere)
    return None if any(copy.has_passed(move, latest.moved_at) for copy in own) else move.member


def _has_lost_several(disks: Mapping[str, Sequence[Copy]]) -> bool:
    """As after a stray write, which spoils every disk that it reaches."""
    unreadable = sum(not all(copy.is_readable for copy in disk) for disk in disks.values())
    return unreadable > 0 and unreadable + sum(not disk for disk in disks.values()) > 1


def _most_recent(copies: Iterable[Copy]) -> Copy:
    return max(copies, key=lambda copy: copy.rank)


def _retired(high_water_marks: Mapping[str, HighWaterMark]) -> set[str]:
    """A retired server's word counts for nothing: an earlier bootstrap did not wait for it."""
    doubted = {name for seen in high_water_marks.values() for name in seen.retired_servers}
    trusted = (seen for server, seen in high_water_marks.items() if server not in doubted)
    return {name for seen in trusted for name in seen.retired_servers}
