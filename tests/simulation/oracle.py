"""Holds the nodes to their promises, by watching the wires, the disks and the ledger.

It never asks a node what it believes. Each complaint begins with the promise that was broken.
"""

import collections
import weakref
from dataclasses import dataclass, field

import msgspec

from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.hospital.state import HospitalState
from splitledger.protocol import budget, messages
from splitledger.protocol.entries import (
    TRUNK,
    Entry,
    GroupCommit,
    Leave,
    Part,
    Refuse,
    Refused,
    Retire,
    Round,
    Save,
    Saved,
    SaveGroup,
    Seal,
    SealGroup,
    SettledPart,
    Waive,
    decode_entry,
    encode,
)
from splitledger.protocol.messages import Ask, Message, News, Recompute, Status
from splitledger.protocol.models import Scores
from splitledger.protocol.ports import Row
from splitledger.protocol.steps import Blob, Step, StepId, first_chain_hash, next_chain_hash
from splitledger.trunk.log.archive import Logged
from tests.simulation.disk import Contents, Disk
from tests.simulation.exposure import Exposure
from tests.simulation.model import ACTIVATIONS, FEATURE_GRADIENT, HELD_OUT, PRIVATE
from tests.simulation.network import End
from tests.simulation.pieces import Piece
from tests.simulation.replay import Replay
from tests.simulation.world import RUN, Process, World

# All that may leave a hospital, with what its payload may begin with.
_DECLARED: dict[type, tuple[bytes, ...]] = {
    messages.Activations: (ACTIVATIONS, HELD_OUT),
    messages.FeatureGradient: (FEATURE_GRADIENT,),
    **dict.fromkeys(
        (Ask, Recompute, messages.Vote, messages.Follow, messages.Propose, messages.Failure), (b"",)
    ),
    messages.Lane: (b"",),
    messages.AskRevoked: (b"",),
}
_CHATTER = (messages.Heartbeat, messages.Report, messages.Follow, messages.Inspect, Status)


@dataclass
class History:
    submitted: set[StepId] = field(default_factory=set)
    # By machine, as a twin has a history of its own.
    open: dict[str, list[StepId]] = field(default_factory=lambda: collections.defaultdict(list))
    saved_s: list[float] = field(default_factory=list)
    is_scored: bool = False


class Oracle:
    def __init__(self, world: World, job: Job) -> None:
        self.replay = Replay(world, job)
        self.disks: dict[str, list[Disk]] = collections.defaultdict(list)  # a twin has its own
        self.mirrors: dict[str, Exposure] = {}  # of the hospitals that have one
        self.histories = collections.defaultdict(History, {n: History() for n in job.hospitals})
        self.lacking_parts: set[str] = set()  # hospitals that were excused for that
        self.proposed_retired: set[str] = set()
        self.kept_for_a_third = 2000  # entries, as the docs promise, unless a test shrinks that
        # From the start, or from when a job whose zones were named later was called whole.
        self.do_zones_hold = self.were_zones_first = False
        self._world, self._require = world, world.require
        self._chain_hashes = [first_chain_hash(RUN)]
        self._entries: list[bytes] = []  # the one log
        self._tails: dict[int, bytes] = {}  # carried over before their own cluster committed them
        self.trimmed_through = 0  # the furthest position that the ledger has given up
        self._epochs: dict[int, int | None] = {}  # by cluster, in the order of their first leaders
        self._grants: dict[StepId, tuple[Process, float]] = {}
        self._unused_grants: dict[End, float] = {}  # when each one's lease ends
        # Of each upload in pieces, by its process, server and ticket: those that have left.
        self._pieces: dict[tuple[Process, str, int], dict[int, bytes]] = {}
        self._tickets: dict[End, int] = {}  # of the grants, until their activations are announced
        self._in_time: set[StepId] = set()  # whose Save the ledger took while the lease ran
        self._groups_in_time: set[int] = set()  # likewise for every step, by position
        self._dismissed: set[str] = set()  # by the operator
        self.has_statistics = False  # the trunk has running statistics
        self.settles = True
        self._scored: set[tuple[str, int]] = set()  # hospitals, and the run's epochs
        self._votes: set[StepId] = set()
        self._held_bytes: dict[Process, dict[End, int]] = collections.defaultdict(dict)
        self._graphs = collections.defaultdict[Process, weakref.WeakSet[object]](weakref.WeakSet)

    @property
    def _job(self) -> Job:
        return self.replay.job

    # The wires.

    def sent(self, end: End, message: Message | Piece | None, payload: bytes) -> None:
        if message is None:
            self._held_bytes[end.process].pop(end, None)
            return
        if isinstance(message, Piece):
            if role_of(end.process.name) == "hospital":
                self._piece_left(end, message, payload)
            return
        if self._world.trace is not None and not isinstance(message, _CHATTER):
            self._world.note(end.process.host, "to", end.peer, message)
        if role_of(end.process.name) == "hospital":
            self._left_hospital(end, message, payload)
            self._check_submitted(message)
        match message:
            case messages.Heartbeat():
                for cause in message.stragglers.causes.values():
                    self._world.seen[f"straggler found: {cause}"] += 1
            case messages.Report():
                pass
            case News():
                self._told(end.process.name, message)
            case messages.Grant():
                self._granted(end, message)
            case messages.Activations(submission=messages.Submission(step=step)):
                self._took_grant(end.other, step)
            case messages.Redirect():
                self._world.seen["step redirected"] += 1
            case messages.Expecting():
                self._world.seen[f"witness began a {type(end.opening).__name__}"] += 1
                self._world.seen["witness was sent the version"] += message.lacks_version
                self._held_bytes[end.process][end] = self._room_bytes
                self._check_memory(end.process)
            case messages.ActivationGradient() | messages.Repeated():
                self._held_bytes[end.process].pop(end, None)
            case messages.Vote():
                self._votes.add(message.step.id)
            case messages.Propose(entry=Retire(node=node)):
                self._dismissed.add(node)
            case Recompute(backward=True):
                self._world.seen["gradient recomputed"] += 1
            case messages.Fetch():
                self._world.seen[f"{message.blob.kind} fetched"] += 1
            case messages.Log() if message.entries:
                self._world.seen["log copied from a peer"] += 1
            case Status():
                self._check_snapshots(message)

    def _left_hospital(self, end: End, message: Message, payload: bytes) -> None:
        self._require(
            PRIVATE not in encode(message) + payload and self._is_declared(end, message, payload),
            f"boundary: {end.process.name} sent {type(message).__name__} with something of its own",
        )

    def _piece_left(self, end: End, piece: Piece, content: bytes) -> None:
        """Pieces must each leave once and in order, and be of activations that were announced."""
        left = self._pieces.get((end.process, end.peer, piece.ticket))
        is_next = left is not None and sum(map(len, left.values())) == piece.start
        whole = b"".join([*(left or {}).values(), content])
        is_a_tensor = (whole[:16] * (len(whole) // 16 + 1)).startswith(whole)  # as the model's are
        self._require(
            is_next
            and whole[:4] in _DECLARED[messages.Activations]
            and is_a_tensor
            and PRIVATE not in whole,
            f"boundary: {end.process.name} sent a piece with something of its own",
        )
        if left is not None:
            left[piece.start] = content
        self._world.seen["piece uploaded"] += 1

    def _is_declared(self, end: End, message: Message, payload: bytes) -> bool:
        if isinstance(message, messages.Activations):
            ticket = self._tickets.pop(end.other, -1)
            if message.pool is not None:
                self._pieces[end.process, end.peer, ticket] = {}
                return not payload
        return payload[:4] in _DECLARED.get(type(message), ())

    def _check_submitted(self, message: Message) -> None:
        match message:
            case (
                messages.Activations(submission=messages.Submission(step=step))
                | messages.Propose(entry=Refuse(step=step))
            ):
                is_submitted = step.id in self.histories[step.id.hospital].submitted
                self._require(is_submitted, f"history: {step.id} leaves before it is in there")

    def _took_grant(self, servers_end: End, step: Step) -> None:
        self._require(step.id not in self._grants, f"leases: {step} is granted twice")
        self._grants[step.id] = servers_end.process, self._unused_grants.pop(servers_end)

    def _granted(self, end: End, grant: messages.Grant) -> None:
        server, request = end.process, end.opening
        if isinstance(request, Ask):
            self._unused_grants[end] = server.time() + (self._job.lease_s or request.lease_s)
        self._tickets[end] = grant.ticket
        self._held_bytes[server][end] = self._room_bytes
        self._check_memory(server)

    def began(self, server: Process, graph: object) -> None:
        """Counts a pass's graph for as long as anything in the server refers to it."""
        self._graphs[server].add(graph)
        self._check_memory(server)

    @property
    def _room_bytes(self) -> int:
        """Is at least what a pass's tensors weigh, whatever the servers reckon."""
        trunk, studies = self.replay.trunk, self._job.batch_size
        least_bytes = studies * (trunk.cut.activation_bytes + trunk.cut.feature_bytes)
        return max(least_bytes, budget.room_bytes(trunk, studies))

    def _check_memory(self, server: Process) -> None:
        graph_bytes = self.replay.trunk.held_bytes(self._job.batch_size) - self._room_bytes
        graphs_bytes = max(1, len(self._graphs[server])) * graph_bytes  # or no pass could end
        self._require(
            sum(self._held_bytes[server].values()) + graphs_bytes
            <= self._job.trunk_memory_mib << 20,
            f"memory: {server.name} holds more than its budget",
        )

    def _told(self, server: str, news: News) -> None:
        for item in news.items:
            self._require(
                self._chain_hashes[item.position : item.position + 1] == [item.chain_hash],
                f"final: {server} tells of an entry {item.position} that is not the log's",
            )
            self._require(
                self.disks[server][0].records.kept(("log", item.position)),
                f"durable: {server} tells of entry {item.position}, which is not on its disk",
            )
            if isinstance(item.fact, Saved):
                self._check_outcome(item.fact.save.step.id, "saved")
            elif isinstance(item.fact, Refused):
                self._check_outcome(item.fact.step.id, "refused")

    def _check_outcome(self, step: StepId, word: str) -> None:
        outcome = self.replay.outcomes.get(step)
        self._require(
            outcome and outcome.word == word,
            f"order: {step} is said to be {word}, but the log says {outcome}",
        )

    def _check_snapshots(self, status: Status) -> None:
        for number, snapshot in enumerate(status.snapshots):
            marker = self.replay.markers[number]
            self._require(
                snapshot.steps == marker.steps
                and (not snapshot.complete or self.replay.is_complete(marker)),
                f"snapshots: snapshot {number} is shown with parts that it does not have",
            )

    # The ledger.

    def proposed(self, process: Process, proposal: bytes) -> None:
        if isinstance(entry := decode_entry(proposal), Retire):
            self.proposed_retired.add(entry.node)
        match entry:
            case Retire(node=node) if node not in self._dismissed:
                self._check_absence(node, process.name)

    def _note_time(self, save: Save) -> None:
        if self._is_in_time(save):
            self._in_time.add(save.step.id)
        else:
            self._world.seen["Save that landed after its lease"] += 1

    def _is_in_time(self, save: Save) -> bool:
        granter, expires_s = self._grants[save.step.id]
        self._require(granter.name == save.server, f"leases: {save.step} was granted by another")
        return granter.time() < expires_s

    def _check_group(self, group: SaveGroup) -> None:
        steps = [save.step.id for save in group.saves]
        for step in steps:
            earlier = StepId(step.hospital, step.incarnation, step.sequence - 1)
            self._require(
                not step.sequence or earlier in steps or not self.replay.is_open(earlier),
                f"stall: {step} is in a group, which would have to wait for {earlier}",
            )
        for save in group.saves:
            if self.replay.is_open(save.step.id):  # or it is never saved by this group
                self._check_records(save, group.blob)
        if all(map(self._is_in_time, group.saves)):
            self._groups_in_time.add(self.replay.position)
        else:
            self._world.seen["SaveGroup that landed after a lease"] += 1

    def _check_absence(self, hospital: str, server: str) -> None:
        after_s = self._job.retire_after_s or 0.0
        self._require(after_s > 0, f"retiring: {server} retires {hospital} without being asked")
        since_s = self._world.now_s - 0.7 * after_s  # clocks may run fast
        records = self.disks[server][0].records
        self._require(
            not any(
                step.hospital == hospital
                and outcome.word == "saved"
                and outcome.at_s > since_s
                and records.whole(("log", outcome.position))
                for step, outcome in self.replay.outcomes.items()
            ),
            f"retiring: {server} calls {hospital} absent, having just read of its saved steps",
        )

    def elected(self, cluster_id: int) -> None:
        self._epochs.setdefault(cluster_id, None)

    def founded(self, cluster_id: int, epoch: int) -> None:
        """A cluster's copies must outrank those of all that had a leader before it did.

        Its epoch shows only in its first write, which a leader that has slept may make late.
        """
        self._epochs[cluster_id] = self._epochs[cluster_id] or epoch
        known = [each for each in self._epochs.values() if each is not None]
        self._require(
            epoch > 0 and known == sorted(set(known)),
            f"epochs: a new cluster has epoch {epoch}, no higher than an earlier one's",
        )

    def bootstrapped(self, trimmed: int, carried: list[bytes]) -> None:
        """A new cluster has all that was ever committed, and perhaps a tail that was not."""
        known = self._entries[trimmed:]
        self._require(
            trimmed <= len(self._entries) and carried[: len(known)] == known,
            f"final: a bootstrap has lost or changed one of {len(self._entries)} entries",
        )
        self._world.seen["ledger bootstrapped again"] += bool(self._entries)
        self._world.seen["tail carried over by a bootstrap"] += len(known) < len(carried)
        for entry in carried[len(known) :]:
            self.landed(position := len(self._entries) + 1, entry)
            self._tails[position] = entry

    def committed_on(self, members: set[str]) -> None:
        self._require(len(members) >= 3, "final: a commit is on fewer than three members' disks")

    def landed(self, position: int, data: bytes) -> None:
        if self._tails.pop(position, None) == data:
            self._world.seen["tail committed late by a leader that slept"] += 1
            return
        self._require(
            position == len(self._entries) + 1,
            f"final: entry {position} is committed when the log has {len(self._entries)}",
        )
        entry = decode_entry(data)
        self._entries.append(data)
        self._chain_hashes.append(next_chain_hash(self._chain_hashes[-1], data))
        self.replay.position += 1
        if isinstance(entry, GroupCommit):
            self._world.seen["several Saves in a group commit"] += len(entry.entries) > 1
        entries = entry.entries if isinstance(entry, GroupCommit) else [entry]
        for count, each in enumerate(entries, start=1):
            self._read(each)
            if count == len(entries) or self.replay.job.versions.rules >= 4:
                self.replay.end_entry()

    def _read(self, entry: Entry | None) -> None:
        replay = self.replay
        if entry:
            self._world.note("ledger", replay.position, entry)
        match entry:
            case Leave() if replay.stages[entry.server] == ("draining", entry.since):
                self._check_handed_over(entry.server)
                self._check_trimmed_stay(leaving=entry.server)
            case Save() if replay.is_open(entry.step.id) and entry.step.id not in replay.prepared:
                self._check_records(entry, entry.blob)
                self._note_time(entry)
            case Seal() if replay.is_next(entry.step) and entry.lease_left_ms > 0:
                self._require(
                    entry.step in self._in_time,
                    f"leases: {entry.step} is saved, but was not committed within its lease",
                )
            case SaveGroup() if replay.is_next(entry.first):
                self._check_group(entry)
            case SealGroup() if replay.group_for(entry) and entry.lease_left_ms > 0:
                self._require(
                    entry.prepared_at in self._groups_in_time,
                    f"leases: the group of {entry.first} was not committed within every lease",
                )
            case Round() if entry.version == len(replay.versions):
                for blob in filter(None, [entry.sum_blob, entry.state_blob]):
                    self._check_replicas(blob)
            case Part() if entry.party != TRUNK:
                self._require(
                    any(disk.parts.kept(entry.snapshot) for disk in self.disks[entry.party]),
                    f"durable: {entry.party} files a part that is not on its disk",
                )
                kept = (disk.settlements.kept(entry.snapshot) for disk in self.disks[entry.party])
                self._require(
                    not isinstance(entry, SettledPart) or any(kept),
                    f"durable: {entry.party} files a settlement that is not on its disk",
                )
            case Waive() if entry.incarnation:  # or else it takes the waivers back
                self._check_mirrored(entry)
        replay.read(entry)

    def _check_mirrored(self, waive: Waive) -> None:
        name, states = waive.hospital, self.replay.sites[waive.hospital].states
        if name not in self.mirrors:
            is_allowed = self._job.disks.prune_unmirrored
            return self._require(is_allowed, f"mirrors: {name} waives steps, and has no mirror")
        self.mirrors[name].settle()
        shelf = self.mirrors[name].mirror.parts
        files = [*shelf.durable.items(), *shelf.all_lost]
        held = (
            msgspec.msgpack.decode(data[16:], type=HospitalState)
            for key, data in files
            if key.startswith("checkpoint") and isinstance(data, bytes)
        )
        kept = {key.partition("-")[2] for key, _ in files if not key.startswith("checkpoint")}
        markers = enumerate(self.replay.markers[: waive.snapshots or 0])
        lacked = [at for at, marker in markers if name in marker.states and str(at) not in kept]
        self._require(
            not lacked or self.is_exposed(name),
            f"mirrors: {name} waives snapshots {lacked}, which its mirror lacks",
        )
        return self._require(
            any(each.states[-1] in states[waive.steps :] for each in held),
            f"mirrors: {name} waives {waive.steps} steps, which its mirror lacks",
        )

    def is_exposed(self, hospital: str) -> bool:
        """Whether the fault model lets pruning take what it needs after a loss of its disk."""
        if exposure := self.mirrors.get(hospital):
            return exposure.has_lost_both
        return bool(self.replay.prunings_by_hand) or self._job.disks.prune_unmirrored

    def swap(self, name: str, disk: Disk, image: list[Contents]) -> None:
        """A fault puts `image` in the place of what a node's disk, or its mirror, holds."""
        if exposure := self.mirrors.get(name):
            exposure.note_loss(disk, image)
        else:
            disk.restore(image)

    def trimmed(self, through: int) -> None:
        if not through:  # a compaction at the first entry keeps that entry
            return
        self._world.seen["log trimmed"] += 1
        self._world.note("ledger", "is trimmed through", through)
        servers = self.replay.servers_at("serving", "draining", "drained", "retired")
        holders = [name for name in servers if self.disks[name][0].records.kept(("log", through))]
        is_long_past = len(self._entries) - through >= self.kept_for_a_third
        self._require(
            self.are_enough(holders, 2 if is_long_past else 3),
            f"durable: the ledger is trimmed through {through}, which only {holders} have",
        )
        self._world.seen["log trimmed on two machines"] += not self.are_enough(holders, 3)
        self.trimmed_through = max(self.trimmed_through, through)
        self._check_trimmed_stay()

    def _check_trimmed_stay(self, leaving: str = "") -> None:
        """A server that has drained takes its copy of the log with it, and that is no fault."""
        servers = self.replay.servers_at("serving", "draining", "retired")
        last = "log", self.trimmed_through
        holders = [s for s in servers if s != leaving and self.disks[s][0].records.kept(last)]
        self._require(
            not self.trimmed_through or self.are_enough(holders, 2),
            f"durable: of the servers that stay, only {holders} have trimmed entry {last[1]}",
        )

    def _check_records(self, save: Save, blob: Blob) -> None:
        step = save.step.id
        own, _ = self.replay.gradients(save)
        self._require(
            step in self._votes
            and any(d.records.kept_value(own) for d in self.disks[step.hospital]),
            f"durable: {step} is saved, but its hospital has not recorded it",
        )
        if self.were_zones_first or not self.replay.is_in_one_zone(save):  # or it is never saved
            self._check_replicas(blob)
        self._world.seen["saved on two replicas"] += len(save.shard) == 2 < self._enough(3)

    def _check_replicas(self, blob: Blob) -> None:
        servers = self.replay.servers_at("added", "serving", "draining", "retired")
        holders = [server for server in servers if self.disks[server][0].blobs.kept(blob)]
        self._require(
            self.are_enough(holders, 2),
            f"durable: the log names {blob.kind} {blob.label}, which only {holders} have",
        )

    def are_enough(self, holders: list[str], copies: int) -> bool:
        """On so many disks, hosts and zones, or on as many as the run has always had."""
        hosts = min(copies, self.replay.fewest_hosts)
        # What was under way when the zones came to hold is promised two of them, and no third.
        zones = min(copies if self.were_zones_first else 2, self.replay.fewest_zones)
        if self.do_zones_hold and self.replay.zones_of(holders) < zones:
            return False
        return len(holders) >= self._enough(copies) and self.replay.hosts_of(holders) >= hosts

    def called_whole_by_zones(self) -> None:
        """From now on, a run that began without zones is held to them."""
        self.do_zones_hold = True
        self._require(self.replay.zones, "whole: the job is called whole, but its log has no zones")
        self._world.seen["job said to be whole by zones that came later"] += 1
        for blob in self.replay.needed:
            self._check_replicas(blob)
        self._check_trimmed_stay()

    def _check_handed_over(self, server: str) -> None:
        """Of what it holds now: anything that it has lost is for repair to make up."""
        others = [name for name in self._job.servers if name != server and self.disks[name]]
        for blob in filter(self.disks[server][0].blobs.whole, self.replay.needed):
            holders = [name for name in others if self.disks[name][0].blobs.kept(blob)]
            self._require(
                len(holders) >= 2 and self.are_enough(holders, 2),
                f"durable: {server} leaves {blob.kind} {blob.label} with only {holders}",
            )

    def _enough(self, replicas: int) -> int:
        return min(replicas, self.replay.fewest_servers)

    # Inside the nodes.

    def wrote(self, server: str, row: Row) -> None:
        """Every server's log, on any disk and at any time, is a prefix of the one log."""
        table, position, value = row
        if table == "log":
            is_known = position <= len(self._entries)
            true = is_known and Logged(self._chain_hashes[position], self._entries[position - 1])
            complaint = f"final: {server} writes an entry {position} that is not the log's"
            self._require(value == encode(true), complaint)

    def dropped(self, blob: Blob) -> None:
        self._require(
            blob not in self.replay.needed,
            f"durable: {blob.kind} {blob.label} is dropped while the trunk needs it",
        )

    def applied(self, hospital: str, state: bytes) -> None:
        self._require(
            state in self.replay.sites[hospital].states,
            f"replay: {hospital} has weights that the log does not give",
        )

    def reported(self, hospital: str, host: str, step_id: str, event: str) -> None:
        history = self.histories[hospital]
        step = StepId(hospital, *map(int, step_id.split("/")[2:]))
        self._world.note(hospital, "reports", step_id, event)
        if event == "submitted":
            self._require(step not in history.submitted, f"history: {step} is submitted twice")
            history.submitted.add(step)
            history.open[host].append(step)
            return
        if event == "saved" or step in self.replay.outcomes or not self._is_fenced(step):
            self._check_outcome(step, event)
        is_next = history.open[host][:1] == [step]
        self._require(is_next, f"history: {step} is reported, but {history.open[host]} are open")
        history.open[host] = history.open[host][1:]
        if event == "saved":
            history.saved_s.append(self._world.now_s)

    def _is_fenced(self, step: StepId) -> bool:
        site = self.replay.sites[step.hospital]
        return step.hospital in self.replay.retired or step.incarnation < site.cursor[0]

    def check_nothing_open(self, name: str, host: str) -> None:
        if name in self.histories:
            left = self.histories[name].open[host]
            self._require(not left, f"history: {left} are never reported")

    def scored(self, hospital: str, epochs: int, version: int, final: bool, scores: Scores) -> None:
        replay, site = self.replay, self.replay.sites[hospital]
        if self._job.training.keeps_best:
            [marker] = (each for each in replay.markers if each.epochs == epochs)
            state, is_its_trunk = (
                marker.states[hospital],
                replay.versions[version][0] == marker.steps,
            )
            self._require(is_its_trunk, f"epochs: {hospital} scores {epochs} with another trunk")
            self._scored.add((hospital, epochs))
        else:
            state = site.states[-1 if final else epochs * self._job.batches_of(hospital)]
        statistics = replay.statistics(hospital, state, version) if self.has_statistics else b""
        if self.settles:
            fits = final or self._job.training.keeps_best
            settlement = replay.settlement(hospital, state, version, statistics, fits)
            state = site.model.settled(state, settlement)
        batches = range(site.model.held_out_batches)
        sent = (site.model.held_out_activations(state, batch) for batch in batches)
        features = [replay.trunk.infer(replay.served(version), each, statistics) for each in sent]
        self._require(
            scores == site.model.score(state, features)
            and (not final or replay.versions[version][0] == len(replay.steps)),
            f"replay: {hospital} is scored on other weights than the log gives",
        )
        self.histories[hospital].is_scored |= final

    # When all is done.

    def short_of_replicas(self, servers: list[str]) -> list[str]:
        shelves = {server: self.disks[server][0].blobs.visible for server in servers}

        def is_short(blob: Blob) -> bool:
            holders = [name for name in servers if isinstance(shelves[name].get(blob), bytes)]
            counts = len, self.replay.hosts_of, self.replay.zones_of
            return any(count(holders) < min(3, count(servers)) for count in counts)

        return sorted(f"{blob.kind} {blob.label}" for blob in filter(is_short, self.replay.needed))

    def check_end(self, servers: list[str], hospitals: list[str]) -> None:
        """Of the nodes that are still in the run."""
        replay, disks = self.replay, [self.disks[server][0] for server in servers]
        self._require(replay.is_closing, "progress: the job is called finished with steps left")
        short = self.short_of_replicas(servers)
        self._require(not short, f"repair: all are settled, but {short} lack replicas")
        for number, marker in enumerate(replay.markers):
            holders = [(TRUNK, [disk]) for disk in disks] + [(h, self.disks[h]) for h in hospitals]
            holders = [(party, own) for party, own in holders if party in {TRUNK, *marker.states}]
            for party, own in holders:
                held = [disk.parts.visible.get(number, b"") for disk in own]
                if party in self.lacking_parts:  # and has said so
                    held += [disk.parts.lost.get(number, b"") for disk in own]
                self._require(
                    replay.state_at(marker, party) in held,
                    f"snapshots: {party} does not hold its part of snapshot {number}",
                )
                if party in marker.settlements and party not in self.lacking_parts:
                    settled = [disk.settlements.visible.get(number) for disk in own]
                    self._require(
                        marker.settlements[party] in settled,
                        f"snapshots: {party} does not hold its settlement of snapshot {number}",
                    )
                if marker.epochs and party != TRUNK and party not in self.lacking_parts:
                    is_scored = (party, marker.epochs) in self._scored
                    self._require(is_scored, f"epochs: {party} never scores {marker.epochs}")
        for name in hospitals:
            history = self.histories[name]
            for step in replay.outcomes:
                is_known = step.hospital != name or step in history.submitted
                self._require(is_known, f"history: {step} was never submitted")
            self._require(history.is_scored, f"progress: {name} is never scored")
