"""What the members' etcds do between them: a model of Raft, and of what it leaves on their disks.

Each etcd has a log of its own. A leader sends it on to each follower, which takes a while, and a
record is committed once a majority of the IDs that vote have it. So any member may lag, and may
hold a *tail* that a later election or bootstrap commits or drops. Elections take no time.

The model knows nothing of four members, epochs or bootstraps. As in etcd, a majority is counted
from those IDs, which change by records of their own. Whether that keeps every committed entry is
up to the real member: see `members.py`.
"""

import collections
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, Protocol

from msgspec.structs import replace

from splitledger.config.timing import timing
from splitledger.ledger import layout
from splitledger.ledger.gateway import Header, Peer
from splitledger.ledger.member.rules import Copy
from tests.simulation.network import Wires
from tests.simulation.world import Process

BEAT_S = 0.1
_SYNC_S = 0.0005
_CHANGES_OF_MEMBERSHIP = ("add", "seat", "readdress", "promote", "remove")
Kind = Literal[
    "probe", "append", "bootstrap", "compact", "add", "seat", "readdress", "promote", "remove"
]


class Onlooker(Protocol):
    def proposed(self, process: Process, proposal: bytes) -> None: ...

    def elected(self, cluster_id: int) -> None: ...

    def founded(self, cluster_id: int, epoch: int) -> None: ...

    def bootstrapped(self, trimmed: int, carried: list[bytes]) -> None: ...

    def committed_on(self, members: set[str]) -> None: ...

    def landed(self, position: int, entry: bytes) -> None: ...

    def trimmed(self, through: int) -> None: ...


@dataclass(eq=False)
class Request:
    kind: Kind
    value: Any = None
    origin: "Etcd | None" = None  # which answers it, once it has applied it
    answer: Callable[["Request"], None] = lambda _: None
    error: str = ""


class Record(NamedTuple):
    term: int
    request: Request


class Trim(NamedTuple):
    """A compaction that a server is about to ask for."""

    server: Process
    cluster_id: int
    revision: int


class Applied(NamedTuple):
    """What follows from a cluster's records up to some point."""

    peers: dict[int, Peer]
    revision: int = 1
    compacted: int = 0  # a revision


class Cluster:
    def __init__(self, ledger: "Log", urls: list[str]) -> None:
        self._log, numbers = ledger, ledger.world.numbers
        self.id = 1 + next(numbers)
        peers = [Peer(1 + next(numbers), [url]) for url in urls]
        self.records: list[Record] = []  # that are committed
        self.states = [Applied({peer.id: peer for peer in peers})]  # before and after each
        self.constants: dict[bytes, bytes] = {}
        self.values: list[bytes] = []  # of the revisions after the bootstrap's

    def commit(self, record: Record) -> None:
        request, state = record.request, self.states[-1]
        if request.kind in _CHANGES_OF_MEMBERSHIP:
            state = state._replace(peers=_changed(state.peers, request))
        elif request.kind == "bootstrap" and not self.constants:
            self.constants, state = request.value, state._replace(revision=2)
            self._bootstrap = layout.read_bootstrap(self.constants[layout.BOOTSTRAP_KEY])
            carried = layout.read_carried(self.constants[layout.CARRIED_KEY])
            self._log.onlooker.bootstrapped(self._bootstrap.trimmed, carried)
        elif request.kind == "append" and not self.constants:
            request.error = "key not found"
        elif request.kind == "append":
            self.values.append(request.value)
            state = state._replace(revision=state.revision + 1)
            entry = layout.strip_checksum(request.value)
            self._log.onlooker.landed(self._bootstrap.position_at(state.revision), entry)
            self._log.happened("commit")
        elif request.kind == "compact" and state.compacted < request.value <= state.revision:
            state = state._replace(compacted=request.value)
            self._log.onlooker.trimmed(self._bootstrap.position_at(request.value) - 1)
        elif request.kind == "compact":
            is_past = request.value <= state.compacted
            request.error = "it has been compacted" if is_past else "it is a future revision"
        self.records.append(record)
        self.states.append(state)


def _changed(peers: dict[int, Peer], request: Request) -> dict[int, Peer]:
    member_id, url = request.value
    is_taken = any(each.urls == [url] and each.id != member_id for each in peers.values())
    match request.kind:
        case "add" if not is_taken and not any(each.learner for each in peers.values()):
            return peers | {member_id: Peer(member_id, [url], learner=True)}
        case "seat" if not is_taken:
            return peers | {member_id: Peer(member_id, [url])}
        case "readdress" if member_id in peers and not is_taken:
            return peers | {member_id: replace(peers[member_id], urls=[url])}
        case "promote" if member_id in peers and peers[member_id].learner:
            return peers | {member_id: replace(peers[member_id], learner=False)}
        case "remove" if member_id in peers:
            return {each: peer for each, peer in peers.items() if each != member_id}
    request.error = f"cannot {request.kind} that member ID"
    return peers


@dataclass
class Folder:
    """What one etcd has on disk."""

    records: list[Record] = field(default_factory=list)
    compacted: int = 0
    is_readable: bool = True

    def as_copy(self) -> Copy | None:
        """What `disk.read_copy` makes of a real one."""
        requests = [record.request for record in self.records]
        first = next((each for each in requests if each.kind == "bootstrap"), None)
        if first is None:
            return None
        bootstrap = layout.read_bootstrap(first.value[layout.BOOTSTRAP_KEY])
        appends = (each for each in requests[requests.index(first) :] if each.kind == "append")
        entries = [layout.strip_checksum(each.value) for each in appends]
        gone = min(len(entries), self.compacted - layout.BOOTSTRAP_REVISION - 1)
        if gone > 0:
            trimmed, entries = bootstrap.position + gone, entries[gone:]
        else:
            trimmed = bootstrap.trimmed
            entries = layout.read_carried(first.value[layout.CARRIED_KEY]) + entries
        return Copy(bootstrap.epoch, self.records[-1].term, trimmed, entries)


@dataclass
class Drive:
    """A member's disk."""

    files: dict[str, Folder | bytes] = field(default_factory=dict)  # in its state folder
    slowness: float = 1.0
    failing: int = 0


class Etcd:
    def __init__(self, log: "Log", process: Process, drive: Drive, folder: Folder) -> None:
        self.process, self.host, self.drive = process, process.host, drive
        self.cluster: Cluster | None = None  # until it has entered one
        self.id = self.term = self.applied = 0
        self.leader: Etcd | None = None
        self.is_serving = False  # clients, which it does only once it has been part of a quorum
        self.has_exited = process.create_future()
        self.listeners: list[Callable[[], None]] = []  # are told when it applies, or stops
        self.log, self._world, self._folder = log, log.world, folder
        self._records = folder.records
        self._stand_at_s = self._world.now_s + self._world.about(BEAT_S)
        self._held: dict[Etcd, int] = {}  # as leader: how much of its log each follower has
        self._sending: set[Etcd] = set()
        self._changing_until = 0  # it takes one change of membership at a time
        self.idle_connections = collections.Counter[Process]()  # by caller
        self._busy_until_s = 0.0

    @property
    def runs(self) -> bool:
        return self.process.alive and not self.has_exited.done()

    @property
    def works(self) -> bool:
        return self.runs and not self.process.pauses

    @property
    def state(self) -> Applied:
        return self.cluster.states[self.applied]

    @property
    def header(self) -> Header:
        return Header(self.cluster.id, self.id, self.state.revision, self.term)

    @property
    def votes(self) -> bool:
        return self.cluster is not None and self.id in self._voters()

    def exit(self) -> None:
        if not self.has_exited.done():
            self.has_exited.set_result(1)
        for listener in list(self.listeners):
            listener()

    def compute(self, takes_s: float, then: Callable[["Etcd"], None]) -> None:
        """Queues for this etcd's processor."""
        now_s = self._world.now_s
        self._busy_until_s = max(self._busy_until_s, now_s) + takes_s
        self._world.after(self._busy_until_s - now_s, then, self)

    def reaches(self, other: "Etcd") -> bool:
        wires = self.log.wires
        is_linked = wires.reaches(self.host, other.host) and wires.reaches(other.host, self.host)
        return other.cluster is self.cluster and is_linked and self.works and other.works

    def propose(self, request: Request) -> None:
        """At the leader. As in etcd, a request that it cannot take is dropped without a word."""
        if self.leader is not self or not self.works:
            return
        if request.kind in _CHANGES_OF_MEMBERSHIP:
            if self.applied < self._changing_until:
                return
            self._changing_until = len(self._records) + 1
        self._records.append(Record(self.term, request))
        if request.kind == "bootstrap":
            bootstrap = layout.read_bootstrap(request.value[layout.BOOTSTRAP_KEY])
            self.log.onlooker.founded(self.cluster.id, bootstrap.epoch)
            self.log.happened("founding")
        for follower in self._followers():
            self._send(follower)
        self._commit()

    def has_caught_up(self, member_id: int) -> bool:
        held = (length for each, length in self._held.items() if each.id == member_id)
        return max(held, default=0) >= 0.9 * len(self._records)

    def beat(self) -> None:
        now_s = self._world.now_s
        if self.drive.failing:
            self.exit()
        elif self.leader is self:
            followers = self._followers()
            for follower in followers:
                self._send(follower)
            if self._is_majority([self, *followers]):
                self._put_off_standing()
            elif now_s > self._stand_at_s:
                self.leader = None
        elif now_s > self._stand_at_s:
            self.leader = None
            self._put_off_standing()
            if self.votes:
                self._stand()

    def _put_off_standing(self) -> None:
        patience_s = timing().election_s * (1 + self._world.chance.random())
        self._stand_at_s, self._led_s = self._world.now_s + patience_s, self._world.now_s

    def _stand(self) -> None:
        """Those that still hear from a leader do not answer."""
        since_s = self._world.now_s - timing().election_s
        backers = [
            each
            for each in self.log.etcds.values()
            if self.reaches(each)
            and not (each.leader and each._led_s > since_s)
            and each._recency() <= self._recency()
        ]
        if not self._is_majority(backers):
            return
        term = 1 + max(each.term for each in backers)
        for each in backers:
            each.term, each.leader = term, self
            each._put_off_standing()
        self.log.onlooker.elected(self.cluster.id)
        self._world.note(self.host, "leads cluster", self.cluster.id, "in term", term)
        self._world.seen["tail committed by an election"] += any(
            record.request.kind == "append" for record in self._records[len(self.cluster.records) :]
        )
        self._held, self._changing_until = {}, len(self._records) + 1
        self.propose(Request("probe"))

    def _recency(self) -> tuple[int, int]:
        return self._records[-1].term if self._records else 0, len(self._records)

    def _voters(self) -> list[int]:
        return [peer.id for peer in self.state.peers.values() if not peer.learner]

    def _is_majority(self, etcds: "list[Etcd]") -> bool:
        voters = self._voters()
        return 2 * sum(each.id in voters for each in etcds) > len(voters)

    def _followers(self) -> "list[Etcd]":
        peers, etcds = self.state.peers, self.log.etcds.values()
        return [e for e in etcds if e is not self and e.id in peers and self.reaches(e)]

    def _send(self, follower: "Etcd") -> None:
        if follower.term > self.term:
            self.term, self.leader = follower.term, None
        if self.leader is not self:
            return
        follower.term, follower.leader = self.term, self
        follower._put_off_standing()
        if self._held.get(follower, 0) == len(self._records):
            follower._apply(self.applied)
        elif follower not in self._sending:
            self._sending.add(follower)
            takes_s = self.log.hop_s(self, follower) + self._world.about(
                _SYNC_S * follower.drive.slowness
            )
            self._world.after(takes_s, self._arrive, follower, self.term, len(self._records))

    def _arrive(self, follower: "Etcd", term: int, length: int) -> None:
        self._sending.remove(follower)
        if self.leader is self and self.term == term == follower.term and self.reaches(follower):
            own, theirs = self._records, follower._records
            same = min(length, len(theirs))
            while same and theirs[same - 1].term != own[same - 1].term:
                same -= 1
            if same < length:
                theirs[same:] = own[same:length]
            self._held[follower] = length
            follower._apply(min(length, self.applied))
            self._commit()
            self._send(follower)

    def _commit(self) -> None:
        held = {each.id: length for each, length in self._held.items()}
        held[self.id] = len(self._records)
        lengths = sorted(held.get(member_id, 0) for member_id in self._voters())
        length, cluster = lengths[(len(lengths) - 1) // 2], self.cluster
        if length <= self.applied or self._records[length - 1].term != self.term:
            return
        holders = (each.host for each, held in self._held.items() if held >= length)
        self.log.onlooker.committed_on({self.host, *holders})
        for index in range(self.applied, length):
            if index == len(cluster.records):
                cluster.commit(self._records[index])
            is_same = cluster.records[index] is self._records[index]
            self._world.require(is_same, "final: one cluster commits two records in one place")
        self._apply(length)
        for follower in self._followers():
            follower._apply(min(length, self._held.get(follower, 0)))

    def _apply(self, length: int) -> None:
        if length <= self.applied:
            return
        was_listed, self.is_serving = self.id in self.state.peers, True
        for _, request in self._records[self.applied : length]:
            self.applied += 1
            if request.origin is self:
                request.answer(request)
        self._folder.compacted = self.state.compacted
        if was_listed and self.id not in self.state.peers:
            self.exit()
        for listener in list(self.listeners):
            listener()


class Log:
    """All the etcds, and the ways in which the nemesis can come between them and the servers."""

    def __init__(self, wires: Wires, onlooker: Onlooker) -> None:
        self.wires, self.world = wires, wires.world
        self.onlooker = onlooker
        self.etcds: dict[str, Etcd] = {}  # each member's last
        self.outages = 0  # in which no server reaches any member
        self.call_s = 0.0  # of an etcd's processor, for each call
        self.flakiness = 0.0  # the share of appends that go wrong in each of three ways
        self.delayers: list[Callable[[bytes], bool]] = []  # each may keep a proposal for later
        self.last_trim: Trim | None = None
        self._awaiting: dict[str, list[Callable[[], None]]] = {}
        self._clusters: dict[str, Cluster] = {}  # by token
        self.world.after(0, self._beat)

    def enter(self, etcd: Etcd, urls: dict[str, str], token: str | None) -> None:
        """One that joins asks the others for the members, and exits unless they are as expected."""
        self.etcds[etcd.host] = etcd
        if token and token not in self._clusters:
            self._clusters[token] = Cluster(self, list(urls.values()))
        views = [(self._clusters[token], 0)] if token else self._views_from(etcd.host)
        for cluster, applied in views:
            peers = {peer.urls[0]: peer.id for peer in cluster.states[applied].peers.values()}
            if peers.keys() == set(urls.values()):
                etcd.cluster, etcd.id = cluster, peers[urls[etcd.host]]
                return
        etcd.exit()

    def _views_from(self, host: str) -> list[tuple[Cluster, int]]:
        reaches = self.wires.reaches
        others = (each for each in self.etcds.values() if each.cluster and each.works)
        linked = [each for each in others if reaches(host, each.host) and reaches(each.host, host)]
        return [(each.cluster, each.applied) for each in linked[:1]]

    @property
    def leader(self) -> Etcd | None:
        leaders = (each for each in self.etcds.values() if each.leader is each and each.works)
        return max(leaders, key=lambda each: (each.cluster.id, each.term), default=None)

    def land(self, entry: bytes) -> None:
        """Hands the entry straight to the leader, if there is one."""
        if leader := self.leader:
            leader.propose(Request("append", layout.add_checksum(entry)))

    def land_late(self, entry: bytes) -> None:
        late_s = self.world.chance.choice([0.05, 0.5, 3]) * self.world.about(1)
        self.world.after(late_s, self.land, entry)

    def hop_s(self, one: Etcd, other: Etcd) -> float:
        """The members are nearer to each other than to the rest."""
        return self.wires.delay_s(one.host, other.host) / 4

    def at_next(
        self, event: Literal["commit", "founding", "trim"], act: Callable[[], None]
    ) -> None:
        """A founding is when a new cluster's first write is on its leader's disk alone."""
        self._awaiting.setdefault(event, []).append(act)

    def happened(self, event: str) -> None:
        for act in self._awaiting.pop(event, ()):
            act()

    def _beat(self) -> None:
        self.world.after(BEAT_S, self._beat)
        for etcd in self.etcds.values():
            if etcd.cluster and etcd.works:
                etcd.beat()
