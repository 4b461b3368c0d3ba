"""When the ledger may be bootstrapped again, and from which copy of the log.

There are four members. A commit is on three of their disks, and a bootstrap reads three. Those two
sets share two disks, of which one at most has been lost. So a bootstrap always reads a copy that
has every committed entry, and the most recent copy is such a one:

- Within one cluster, Raft's own measure says which copy is the most recent.
- A later cluster began with all that the earlier ones had committed, and has a higher *epoch*. A
  member writes the epoch to its disk before it starts etcd, and a cluster has no leader until three
  have done so. By the same arithmetic, the next bootstrap finds that epoch and takes a higher one.

The three that bootstrap run no etcd, so no earlier cluster can commit again.

Two members that share a zone may lose their disks together. A bootstrap that read those two and a
third could miss a commit, so it waits for the fourth member. It need not wait if one of the two has
voted since its process started, because that member did not go down with a lost zone. Nor did
one whose process is older than the ledger's generation, as `recover` certifies in its summons.

That is the whole argument. The rest of `decide` only notices losses beyond the fault model.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.zones import NO_ZONES, Zones, latest
from splitledger.ledger.layout import Bootstrap
from splitledger.protocol.generations import AWAITED_RECOVERY, AWAITED_RECOVERY_WITHOUT, Generation

QUORUM = 3  # of the members: so many disks hold a commit, and so many are read by a bootstrap
# Release 0.2.0 began at 1, and no longer kept the first job's ledger once that job had finished. A
# disk that still has it must not outrank a ledger that has since begun afresh.
FIRST_EPOCH = 1 << 20
_SOUND_DISKS = 2  # any two that have forgotten nothing hold every commit between them


class Copy(msgspec.Struct, frozen=True):
    """The log as one etcd left it on disk. Its last entries may never have been committed."""

    epoch: int  # of its cluster
    term: int  # Raft's, of its last entry
    trimmed: int
    entries: list[bytes]
    is_cut_short: bool = False  # by damage, so that it may lack entries that its etcd acknowledged

    @property
    def position(self) -> int:
        return self.trimmed + len(self.entries)

    @property
    def rank(self) -> tuple[int, int, int]:
        """Higher is more recent."""
        return self.epoch, self.term, self.position

    def contradicts(self, other: "Copy") -> bool:
        """Copies that end in the same term came from one leader, so only damage can part them."""
        if (self.epoch, self.term) != (other.epoch, other.term):
            return False
        start = max(self.trimmed, other.trimmed)
        own, theirs = self.entries[start - self.trimmed :], other.entries[start - other.trimmed :]
        return any(one != another for one, another in zip(own, theirs, strict=False))


class Found(msgspec.Struct, frozen=True):
    """What a waiting member has found on its disk."""

    copy: Copy | None = None  # the most recent that can be read
    epoch: int = 0  # the highest in which it has started an etcd
    remembers: bool = False  # not if the disk is plainly empty or damaged
    reached: int = 0  # a position that was committed, which is noted outside the state folder
    has_voted: bool = False  # since its process started, so the disk is not one that it found then
    zones: Zones = NO_ZONES  # of its node file
    sync_s: float = 0.0  # how long a sync has just taken there
    saw_removal: bool = False  # of the first job's ledger, under release 0.2.0
    is_founder: bool = False  # its process is older than the generation
    has_run_no_etcd: bool = False  # in this generation, since its process started

    @property
    def has_forgotten_nothing(self) -> bool:
        """Whether its process can vouch for that, even if the others of its zone were lost."""
        if self.is_founder and self.has_run_no_etcd and self.is_blank:
            return True
        return (self.has_voted or self.is_founder) and self.remembers

    @property
    def is_blank(self) -> bool:
        """Whether nothing shows, inside or outside its state folder, that it ever took part."""
        return not (self.copy or self.remembers or self.epoch or self.reached or self.has_voted)


class BootstrapFrom(NamedTuple):
    bootstrap: Bootstrap
    carried: list[bytes]


class Wait(NamedTuple):
    on: str


def awaited_beside(disks: Mapping[str, Found]) -> Wait | None:
    """Says which other member's disk is needed, unless these hold every commit between them."""
    absent = " or ".join(member for member in MEMBERS if member not in disks)
    if len(disks) < QUORUM:
        return Wait(f"{absent}, as the ledger needs {QUORUM} of its {len(MEMBERS)} members")
    if (pair := _lost_together(disks)) and absent:
        both = " and ".join(pair)
        return Wait(f"{absent}, as {both} share a zone, and may both have lost their disks")
    return None


def decide(disks: Mapping[str, Found], generation: Generation) -> BootstrapFrom | Wait:
    """`disks` are those of the members that run no etcd, by name."""
    if wait := awaited_beside(disks):
        return wait
    absent = " or ".join(member for member in MEMBERS if member not in disks)
    disks = _without_a_removed_ledger(disks)
    copies = [disk.copy for disk in disks.values() if disk.copy]
    believed = [copy for copy in copies if sum(map(copy.contradicts, copies)) < _SOUND_DISKS]
    best = max([Copy(0, 0, generation.start, []), *believed], key=lambda copy: copy.rank)
    remembering = sum(disk.remembers for disk in disks.values()) - (len(copies) - len(believed))
    # Beside a lost zone, a member that has never taken part has had nothing to forget.
    pair = _lost_together(disks)
    remembering += bool(pair) and any(disks[name].is_blank for name in disks if name not in pair)
    reached = max(disk.reached for disk in disks.values())
    if best.position < reached:
        loss = (
            f"the log had reached position {reached}, and no member's disk has the log up to there"
        )
    elif any(map(best.contradicts, believed)):
        loss = "two members' disks hold different logs"
    elif remembering < _SOUND_DISKS and any(copy.position > generation.start for copy in copies):
        loss = "the disks of several members are empty or damaged"
    else:
        epoch = 1 + (max(disk.epoch for disk in disks.values()) or FIRST_EPOCH - 1)
        bootstrap = Bootstrap(generation.number, epoch, best.trimmed, best.position)
        return BootstrapFrom(bootstrap, best.entries)
    awaited = AWAITED_RECOVERY_WITHOUT.format(absent) if absent else AWAITED_RECOVERY
    return Wait(f"{awaited}, because {loss}")


def _without_a_removed_ledger(disks: Mapping[str, Found]) -> Mapping[str, Found]:
    """A member that missed that removal still has the ledger, and a note of how far it had come.

    Two members that saw the removal, and have not been in that ledger since, show that it is dead.
    """

    def is_afresh(disk: Found) -> bool:
        return disk.is_blank or disk.epoch >= FIRST_EPOCH

    def without_it(disk: Found) -> Found:
        return replace(disk, reached=0) if is_afresh(disk) else Found(zones=disk.zones)

    if sum(disk.saw_removal and is_afresh(disk) for disk in disks.values()) < _SOUND_DISKS:
        return disks
    return {name: disk if disk.saw_removal else without_it(disk) for name, disk in disks.items()}


def _lost_together(disks: Mapping[str, Found]) -> list[str]:
    """Returns the members of a zone that may all have forgotten something, if any zone has two."""
    zones = latest(*(disk.zones for disk in disks.values()))  # an old disk has an old node file
    doubted = [name for name, disk in disks.items() if not disk.has_forgotten_nothing]
    return zones.first_together(doubted)
