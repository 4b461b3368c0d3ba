"""A trunk server: its parts put together, and each conversation handed to the right one."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Collection
from dataclasses import dataclass

from splitledger.concurrency import Waits, now_s, race
from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.config.timing import (
    ANSWER_S,
    CLOSED_FOR_PEERS_S,
    CLOSED_IDLE_S,
    LONGEST_LEASE_S,
    LOOK_S,
    RETRY_SOON_S,
)
from splitledger.protocol import messages
from splitledger.protocol.budget import Budget, bytes_for_passes
from splitledger.protocol.entries import Begin, Retire, Score
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import Done, Message, Propose
from splitledger.protocol.models import TrunkModel
from splitledger.protocol.ports import (
    Blobs,
    Channel,
    DeclinedError,
    Ledger,
    Network,
    Parts,
    Records,
    Workers,
)
from splitledger.protocol.rights import may_open, may_propose
from splitledger.protocol.scheduler import Means, offer
from splitledger.trunk.aggregation.pruning import Pruning
from splitledger.trunk.aggregation.rounds import Rounds
from splitledger.trunk.aggregation.snapshots import Snapshots
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.coordination.coordinator import Coordinator
from splitledger.trunk.coordination.election import Election
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.lifecycle import Lifecycle
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.membership.stranding import Stranding
from splitledger.trunk.passes.admission import Admission
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.serving import Passes
from splitledger.trunk.passes.shares import Shares
from splitledger.trunk.probes import Probes
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.replicas.repair import Repair
from splitledger.trunk.status import Inspection

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServerPorts:
    network: Network
    ledger: Ledger
    records: Records
    blobs: Blobs
    parts: Parts
    passes: Workers
    rounds: Workers  # apart from `passes`, so that the next version never queues behind a step
    waits: Waits
    generation: Generation = FIRST_GENERATION  # of the ledger
    disk: Callable[[], messages.Disk | None] = lambda: None  # as it was lately, for the console
    rounds_bytes: int = 0  # that computing rounds takes, whatever the trunk's size


class TrunkServer:
    def __init__(
        self,
        name: str,
        run: str,
        job: Job,
        terms: Begin,
        model: TrunkModel,
        credits: int,
        ports: ServerPorts,
    ) -> None:
        """`credits` is how many steps its processors can usefully work on at once."""
        network, ledger, blobs, parts = ports.network, ports.ledger, ports.blobs, ports.parts
        workers, waits = ports.rounds, ports.waits
        self._name, self._job, self._network, self._ledger = name, job, network, ledger
        self._tasks = asyncio.TaskGroup()

        # The log, and the other nodes. Each part is given only parts that are made before it.
        self.archive = archive = Archive(job, run, ports.records, ports.generation)
        self._state = state = archive.state
        self._peers = peers = Peers(name, state.roster, network)
        self._reader = reader = LogReader(
            terms, archive, peers, ledger, network, waits, ports.generation
        )
        self._attendance = Attendance(state)
        self._attachment = attachment = Attachment(
            archive, reader, peers, self._attendance, self._credits_to_offer
        )
        self._election = Election(state, reader, peers, attachment, network)
        self._stranding = Stranding(state, peers, lambda: reader.ready, waits)
        self._replicas = replicas = Replicas(peers, blobs, network, waits)
        self._repair = Repair(archive, peers, replicas, blobs, parts, waits)

        # Rounds.
        self._versions = versions = Versions(
            model, archive, peers, replicas, network, workers, waits, job.epochs > 1
        )
        weights_bytes = versions.weights_bytes
        self._sums = sums = Sums(
            model, weights_bytes, peers, replicas, blobs, network, workers, waits
        )
        self._rounds = Rounds(job.round_steps, archive, reader, peers, replicas, versions, sums)
        self._snapshots = Snapshots(archive, reader, replicas, versions, parts)
        self._pruning = Pruning(job.disks.history_mib, state, reader, versions, waits)

        # Steps.
        pass_bytes = model.held_bytes(job.batch_size)
        limit_bytes = bytes_for_passes(
            job.trunk_memory_mib << 20, pass_bytes, weights_bytes, ports.rounds_bytes
        )
        budget = Budget(limit_bytes, 0.5 if len(job.hospitals) > 1 else 1.0, job.in_flight)
        self._credits = credits
        self._most_passes = limit_bytes // pass_bytes
        self._admission = admission = Admission(budget, job.usual_lease_s)
        self._shares = shares = Shares(job.in_flight)
        proposals = Proposals(archive, reader, attachment.hand_in, self._tasks)
        self._passes = Passes(
            name,
            model,
            archive,
            attachment,
            admission,
            versions,
            replicas,
            proposals,
            shares,
            ports.passes,
            job.lease_s,
        )
        self._feeds = Feeds(
            archive, reader, peers, lambda: attachment.is_in_touch, shares.entries.take
        )

        self._lifecycle = Lifecycle(
            archive, peers, reader, replicas, lambda: proposals.has_open, blobs, waits, job.lease_s
        )
        self._inspection = Inspection(
            name, archive, reader, budget, self._load, self._holds_all, waits, ports.disk
        )
        self._probes = Probes(terms)

    async def run(self) -> None:
        """Serves until it is cancelled, or raises `FatalError` or `DamagedError` in a group."""
        async with self._tasks:
            await race(
                self._network.serve(self._answer),
                self._reader.run(),
                self.archive.keep_writing(),
                self._versions.run(renewed=self._attachment.report_credits),
                self._admission.run(),
                self._rounds.watch(),
                self._snapshots.keep_holding(),
                self._repair.run(),
                self._lifecycle.run(),
                self._election.run(),
                self._stranding.run(),
                self._coordinate_when_elected(),
            )

    async def run_closed(self, end: int, gone: Collection[str]) -> None:
        """Serves a job whose log has reached `end`, until it holds all and nobody needs it."""
        needed_until_s = now_s() + CLOSED_FOR_PEERS_S
        self._peers.give_up(gone)

        async def answer(channel: Channel, opening: Message) -> None:
            nonlocal needed_until_s
            for_s = CLOSED_FOR_PEERS_S if role_of(channel.peer) == "trunk" else CLOSED_IDLE_S
            needed_until_s = max(needed_until_s, now_s() + for_s)
            if isinstance(opening, messages.Ask | Propose | messages.Attach | messages.Store):
                raise DeclinedError("closed")
            await self._answer(channel, opening)

        def holds_all() -> bool:
            filed = itertools.takewhile(lambda each: each.trunk_blob, self._state.snapshots)
            is_written = self.archive.durable == self._state.position
            return is_written and self._repair.settled and self._snapshots.held == len([*filed])

        async def until_done() -> None:
            await self._reader.run_closed(end)
            while now_s() < needed_until_s or not holds_all():
                await asyncio.sleep(LOOK_S)

        async def count_on_all() -> None:
            """No coordinator says who is there, and whoever is dialled is started."""
            while True:
                there = (server for server in self._peers.ring(0) if server not in gone)
                healths = dict.fromkeys(there, messages.Health(0, ready=True))
                self._peers.note(self._name, messages.Heartbeat(True, healths, 0, b"", {}))
                await asyncio.sleep(LOOK_S)

        async with self._tasks:
            await race(
                count_on_all(),
                until_done(),
                self._network.serve(answer),
                self.archive.keep_writing(),
                self._admission.run(),
                self._snapshots.keep_holding(),
                self._repair.run(),
            )

    async def _coordinate_when_elected(self) -> None:
        state = self._state
        while True:
            if self._reader.ready and state.coordinator == self._name:
                log.info("is the coordinator, since election %d", state.elections)
                await self._coordinate(state.elections)
                log.info("is no longer the coordinator: %s has been elected", state.coordinator)
            await self.archive.until(lambda: state.coordinator == self._name)
            if not self._reader.ready:  # its log may be old
                await asyncio.sleep(RETRY_SOON_S)

    async def _coordinate(self, election: int) -> None:
        """All that one server does for the rest, until the log names another."""
        reader, attendance, rounds = self._reader, self._attendance, self._rounds
        coordinator = Coordinator(
            self._name,
            self.archive,
            reader,
            self._attachment,
            attendance,
            self._network,
            lambda: rounds.keeps_up,
        )
        await race(
            self.archive.until(lambda: self._state.elections != election),
            coordinator.run(),
            rounds.run(),
            self._snapshots.keep_filing(),
            self._pruning.run(),
            reader.keep_trimming(),
            attendance.retire_the_absent(
                self._job.retire_after_s,
                is_watching=lambda: reader.ready and coordinator.hears_others,
                retire=lambda hospital: reader.propose(Retire(hospital)),
            ),
        )

    async def _answer(self, channel: Channel, opening: Message) -> None:
        if (
            not may_open(channel.peer, opening)
            or self._state.roster.stage_of(channel.peer) == "retired"
        ):
            raise DeclinedError("forbidden")
        if role_of(channel.peer) == "hospital" and not isinstance(opening, messages.Probe):
            await self._shares.conversations.take(channel.peer)
            await self._require_admitted(channel.peer)
        match opening:
            case messages.Ask():
                await self._passes.train(channel, opening)
            case messages.Recompute():
                with self._attendance.recomputing(channel):
                    await self._passes.recompute(channel, opening)
            case messages.Follow():
                is_newcomer = not self._attendance.is_here(channel.peer)
                self._attendance.came(channel.peer)
                if self._stranding.words:
                    await channel.send(messages.Stranded(self._stranding.words))
                await channel.send(await self._feeds.news(channel.peer, opening, is_newcomer))
            case messages.AskSnapshots():
                await channel.send(await self._feeds.snapshots(channel.peer))
            case messages.Propose():
                await self._propose_for(channel, opening)
            case messages.Attach():
                await self._attachment.answer(channel, opening)
            case messages.PreVote():
                await channel.send(self._election.answer())
            case messages.Store() | messages.Fetch() | messages.Inventory():
                await self._replicas.answer(channel, opening)
            case messages.AddUp():
                await self._sums.answer(channel, opening)
            case messages.Version() | messages.FetchVersion():
                await self._versions.answer(channel, opening)
            case messages.FetchLog():
                await self._reader.send_log(channel, opening)
            case messages.CheckIn():
                self._inspection.note(channel.peer, opening)
                await channel.send(messages.Addresses(self._state.roster.addresses))
            case messages.Probe():
                await self._probes.answer(channel, opening)
            case messages.Inspect():
                await channel.send(await self._inspection.status(opening))
            case messages.Examine():
                vitals = self._inspection.vitals(self._attendance.lately_here())
                await channel.send(messages.Examined(vitals))
            case messages.LookAround():
                await channel.send(messages.Surroundings(await self._ledger.raft_roles()))

    async def _require_admitted(self, hospital: str) -> None:
        """It may have been admitted by an entry that this server has yet to read."""
        accounts = self.archive.state.accounts
        if hospital not in accounts:
            await self._shares.entries.take(hospital)
            has_read_all = await self._reader.read_to_the_end()
            if hospital not in accounts:
                raise DeclinedError("forbidden" if has_read_all else "not-ready")

    async def _propose_for(self, channel: Channel, request: Propose) -> None:
        entry = request.entry
        if not may_propose(channel.peer, entry):
            raise DeclinedError("forbidden")
        if self._reader.ready and role_of(channel.peer) == "hospital":
            await self._shares.entries.take(channel.peer)
        if not self._reader.ready or not await self._reader.propose(entry):
            raise DeclinedError("not-ready")
        # A hospital's last `Score` may choose the best epoch, and the run may end right after it.
        is_score = isinstance(entry, Score)
        if is_score and not await self.archive.until_durable(self._state.position, ANSWER_S):
            raise DeclinedError("not-ready")
        await channel.send(Done())

    def _credits_to_offer(self) -> int:
        state, peers = self._state, self._peers
        # A server that has had no coordinator cannot tell, and must not hold up its next one.
        if self._stranding.is_stranded and self._attachment.is_in_touch:
            return 0
        own = Means(
            self._credits,
            self._most_passes,
            self._passes.computing_s,
            steps_behind=state.saved - self._versions.newest.steps,
            is_draining=peers.is_draining(self._name),
            coordinates=len(peers.ready) if peers.coordinator == self._name else 0,
        )
        return offer(own, self._job.lease_s or LONGEST_LEASE_S, state.staleness_steps)

    def _load(self) -> float:
        return len(self._attachment.steps) / min(self._credits, self._most_passes + 1)

    def _holds_all(self) -> bool:
        return self._repair.settled and self._snapshots.held == len(self._state.snapshots)
