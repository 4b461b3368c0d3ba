"""What the members' etcds do between them: a model of Raft, and of what it leaves on their disks.

An entry is committed when a leader and one other voter hold it. The third member gets it later, or
never. A leader that has lost its quorum still takes proposals, into a *tail* that a later election
or bootstrap may commit or drop. Within one cluster nothing committed is ever lost. Whether the next
cluster has it is up to the real supervisor: see `members.py`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from splitledger.ledger.member.rules import UNREADABLE, Copy
from tests.simulation.network import Wires
from tests.simulation.world import Process

MEMBERS = ("ledger-0", "ledger-1", "ledger-2")
BEAT_S = 0.25
_LEARNING_S = 0.5


class Onlooker(Protocol):
    def proposed(self, process: Process, proposal: bytes) -> None: ...

    def landed(self, entry: bytes) -> None: ...

    def bootstrapped(self, entries: list[bytes]) -> None: ...

    def trimmed(self, through: int) -> None: ...


@dataclass(eq=False)
class Cluster:
    lineage: tuple[str, ...]
    entries: list[bytes]  # that are committed, from position 1, even if trimmed
    trimmed: int = 0
    term: int = 0
    leader: "Etcd | None" = None
    retired: tuple[str, ...] = ()


@dataclass
class Folder:
    """What one etcd has on disk. It is empty until it has a term."""

    cluster: Cluster
    term: int = 0
    trimmed: int = 0
    held: int = 0  # of the cluster's entries
    tail: tuple[bytes, ...] = ()
    is_readable: bool = True

    def as_copy(self) -> Copy:
        if not self.is_readable:
            return UNREADABLE
        entries = [*self.cluster.entries[self.trimmed : self.held], *self.tail]
        cluster = self.cluster
        return Copy(cluster.lineage, self.term, self.trimmed, entries, retired=cluster.retired)


@dataclass
class Drive:
    """A member's disk."""

    folders: list[Folder] = field(default_factory=list)
    slowness: float = 1.0
    failing: int = 0


@dataclass(eq=False)
class Etcd:
    process: Process
    drive: Drive
    folder: Folder
    votes: bool
    started_s: float
    is_stopped: bool = False
    watchers: list[Callable[[], None]] = field(default_factory=list)

    @property
    def cluster(self) -> Cluster:
        return self.folder.cluster

    @property
    def runs(self) -> bool:
        return self.process.alive and not self.is_stopped

    @property
    def works(self) -> bool:
        return self.runs and not self.process.pauses and not self.drive.failing

    def tell_watchers(self) -> None:
        watchers, self.watchers = self.watchers, []
        for watcher in watchers:
            watcher()


class Log:
    def __init__(self, wires: Wires, onlooker: Onlooker) -> None:
        self.wires, self.world = wires, wires.world
        self.onlooker = onlooker
        self.cluster = Cluster(("first",), [])  # the last that has committed anything
        self.clusters: dict[tuple[str, ...], Cluster] = {}
        self.etcds: dict[str, Etcd] = {}  # each member's last
        self.outages = 0  # in which no server reaches any member
        self.flakiness = 0.0  # the share of appends that go wrong in each of three ways
        self.delayers: list[Callable[[bytes], bool]] = []  # each may keep a proposal for later
        self.on_commit: list[Callable[[], None]] = []  # each is called once
        self.on_bootstrap: list[Callable[[], None]] = []  # likewise
        self.world.after(0, self._beat)

    def start(self, process: Process, drive: Drive, cluster: Cluster, votes: bool) -> Etcd:
        if last := self.etcds.get(process.name):
            last.tell_watchers()
        drive.folders.append(Folder(cluster))
        etcd = Etcd(process, drive, drive.folders[-1], votes, self.world.now_s)
        self.etcds[process.name] = etcd
        return etcd

    def cluster_bootstrapped(
        self, lineage: tuple[str, ...], trimmed: int, kept: list[bytes]
    ) -> Cluster:
        while self.on_bootstrap:
            self.world.after(0, self.on_bootstrap.pop())
        entries = [*self.cluster.entries[:trimmed], *kept]
        return self.clusters.setdefault(lineage, Cluster(lineage, entries, trimmed))

    def are_linked(self, host: str, other: str) -> bool:
        return self.wires.reaches(host, other) and self.wires.reaches(other, host)

    def committing(self) -> list[Etcd]:
        """The leader and those that follow it, if they are a quorum."""
        leader = self.cluster.leader
        followers = self._in_touch_with(leader) if leader else []
        return [leader, *followers] if leader and any(each.votes for each in followers) else []

    def land(self, entry: bytes) -> int | None:
        """Its position, if it is committed now."""
        cluster, chance = self.cluster, self.world.chance
        if not (quorum := self.committing()):
            if cluster.leader and cluster.leader.works:
                cluster.leader.folder.tail += (entry,)
            return None
        leader, *followers = quorum
        self._commit([*leader.folder.tail, entry])
        followers.sort(key=lambda each: (not each.votes, each.drive.slowness * chance.random()))
        self._catch_up(leader, leader)
        self._catch_up(followers[0], leader)
        for last in followers[1:]:
            lag_s = self.world.about(0.002 * last.drive.slowness)
            self.world.after(lag_s, self._catch_up_if_in_touch, last)
        while self.on_commit:
            self.on_commit.pop()()
        return len(cluster.entries)

    def land_late(self, entry: bytes) -> None:
        self.world.after(
            self.world.chance.choice([0.05, 0.5, 3]) * self.world.about(1), self.land, entry
        )

    def _commit(self, entries: list[bytes]) -> None:
        for entry in entries:
            self.cluster.entries.append(entry)
            self.onlooker.landed(entry)

    def _in_touch_with(self, etcd: Etcd) -> list[Etcd]:
        return [
            other
            for other in (self.etcds.values() if etcd.works else ())
            if other is not etcd
            and other.cluster is etcd.cluster
            and other.works
            and self.are_linked(etcd.process.host, other.process.host)
        ]

    def _catch_up(self, etcd: Etcd, leader: Etcd) -> None:
        folder, cluster = etcd.folder, leader.cluster
        folder.term, folder.trimmed = cluster.term, cluster.trimmed
        folder.held, folder.tail = len(cluster.entries), ()
        etcd.tell_watchers()

    def _catch_up_if_in_touch(self, etcd: Etcd) -> None:
        if etcd in (quorum := self.committing()):
            self._catch_up(etcd, quorum[0])
            etcd.votes |= self.world.now_s - etcd.started_s > _LEARNING_S

    def _beat(self) -> None:
        self.world.after(BEAT_S, self._beat)
        if not (quorum := self.committing()):
            self._elect()
        elif quorum[0].folder.tail:
            self.land(b"")
        for etcd in self.etcds.values():
            if etcd.drive.slowness == 1:
                self._catch_up_if_in_touch(etcd)
            etcd.tell_watchers()

    def _elect(self) -> None:
        """Two voters that are in touch choose the one with the more recent log."""
        voters = [etcd for etcd in self.etcds.values() if etcd.votes]
        pairs = [(a, b) for a in voters for b in self._in_touch_with(a) if b.votes]
        is_first = self.world.now_s < BEAT_S  # a run begins with its ledger at work
        if not pairs or (not is_first and self.world.chance.random() < 0.3):
            return
        follower, leader = sorted(self.world.chance.choice(pairs), key=_recency)
        cluster = leader.cluster
        if not leader.folder.term and not is_first:
            cluster.term += 1
            self._catch_up(leader, leader)  # the bootstrap is on one disk before it is committed
            return
        cluster.leader, cluster.term = leader, cluster.term + 1
        self.world.note("ledger", leader.process.name, "leads in term", cluster.term)
        if cluster is not self.cluster:
            self.cluster = cluster
            self.onlooker.bootstrapped(cluster.entries)
        self.world.seen["tail committed by an election"] += bool(leader.folder.tail)
        self._commit(list(leader.folder.tail))
        self._catch_up(leader, leader)
        self._catch_up(follower, leader)


def _recency(etcd: Etcd) -> tuple[int, int]:
    return etcd.folder.term, etcd.folder.held + len(etcd.folder.tail)
