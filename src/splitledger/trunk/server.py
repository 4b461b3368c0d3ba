"""A trunk server: its parts put together, and each conversation handed to the right one."""

import asyncio
from dataclasses import dataclass

from splitledger.concurrency import Waits, race
from splitledger.config.job import BATCH_STUDIES, Job
from splitledger.config.node import role_of
from splitledger.protocol import messages
from splitledger.protocol.entries import Begin, Retire
from splitledger.protocol.messages import Done, Health, Message, Propose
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
from splitledger.trunk.aggregator import Aggregator
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance
from splitledger.trunk.feeds import Feeds
from splitledger.trunk.grants import Grants, room_of_server
from splitledger.trunk.high_water_mark import HighWaterMarks
from splitledger.trunk.lifecycle import Lifecycle
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.passes import Passes
from splitledger.trunk.peers import Peers
from splitledger.trunk.probes import Probes
from splitledger.trunk.proposals import Proposals
from splitledger.trunk.repair import Repair
from splitledger.trunk.replicas import Replicas
from splitledger.trunk.replication import Replication
from splitledger.trunk.scribe import Scribe
from splitledger.trunk.shares import Shares
from splitledger.trunk.snapshots import Snapshots
from splitledger.trunk.status import Inspection
from splitledger.trunk.sums import Sums
from splitledger.trunk.turns import Turns
from splitledger.trunk.versions import Versions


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


class TrunkServer:
    def __init__(
        self,
        name: str,
        run: str,
        job: Job,
        terms: Begin,
        model: TrunkModel,
        slots: int,
        ports: ServerPorts,
    ) -> None:
        """`slots` is how many passes its processors can usefully work on at once."""
        network, ledger, blobs = ports.network, ports.ledger, ports.blobs
        rounds, waits = ports.rounds, ports.waits
        self._job, self._network, self._ledger = job, network, ledger
        self._tasks = asyncio.TaskGroup()

        # The log, and the other nodes. Each part is given only parts that are made before it.
        self.archive = archive = Archive(job, run, ports.records)
        self._attendance = attendance = Attendance(archive.state)
        self._peers = peers = Peers(name, archive, attendance, network, self._health)
        self._replication = replication = Replication(archive, peers)
        self._log_reader = log_reader = LogReader(terms, archive, peers, ledger, network, waits)
        self._replicas = replicas = Replicas(peers, blobs, network, waits)
        self._repair = repair = Repair(
            archive, peers, replication, replicas, blobs, ports.parts, waits
        )

        # Rounds.
        self._versions = versions = Versions(
            model, archive, peers, replicas, network, rounds, waits
        )
        weights_bytes = versions.weights_bytes
        self._turns = turns = Turns(archive, peers, log_reader, weights_bytes)
        self._sums = sums = Sums(
            model, weights_bytes, peers, replicas, blobs, network, rounds, waits
        )
        self._aggregator = Aggregator(
            name, job, archive, log_reader, turns, replicas, versions, sums
        )
        self._snapshots = Snapshots(archive, log_reader, turns, replicas, versions, ports.parts)

        # Steps.
        self._shares = shares = Shares(job.in_flight)
        self._room = room = room_of_server(
            job, slots, model.held_bytes(BATCH_STUDIES), weights_bytes
        )
        self._grants = grants = Grants(job, room, archive, peers, log_reader, versions)
        self._scribe = scribe = Scribe(archive, peers, log_reader, network)
        self._proposals = proposals = Proposals(archive, log_reader, scribe, grants, self._tasks)
        self._passes = Passes(
            name, model, archive, grants, versions, replicas, proposals, shares, ports.passes
        )
        self._feeds = Feeds(archive, peers, replication, log_reader, attendance, shares)

        # The rest.
        self._lifecycle = Lifecycle(
            archive, peers, log_reader, replicas, proposals, blobs, waits, job.lease_s
        )
        self._high_water_marks = HighWaterMarks(archive, peers, log_reader, ledger)
        self._inspection = Inspection(
            archive, replication, log_reader, room, repair, self._snapshots, waits
        )
        self._probes = Probes(terms)

    async def run(self) -> None:
        """Serves until it is cancelled, or raises `FatalError` or `DamagedError` in a group."""
        async with self._tasks:
            await race(
                self._network.serve(self._answer),
                self.archive.keep_writing(),
                self._log_reader.run(),
                self._scribe.run(),
                self._replication.run(),
                self._peers.run(),
                self._versions.run(),
                self._grants.run(),
                self._aggregator.run(),
                self._snapshots.run(),
                self._repair.run(),
                self._lifecycle.run(),
                self._retire_the_absent(),
            )

    async def _answer(self, channel: Channel, opening: Message) -> None:
        if not may_open(channel.peer, opening):
            raise DeclinedError("forbidden")
        if role_of(channel.peer) == "hospital" and not isinstance(opening, messages.Probe):
            await self._shares.conversations.take(channel.peer)
            await self._require_admitted(channel.peer)
        match opening:
            case messages.Ask():
                await self._passes.train(channel, opening)
            case messages.Recompute():
                with self._attendance.recomputing(channel.peer):
                    await self._passes.recompute(channel, opening)
            case messages.Follow():
                await channel.send(await self._feeds.news(channel.peer, opening))
            case messages.AskSnapshots():
                await channel.send(await self._feeds.snapshots(channel.peer))
            case messages.Propose():
                await self._propose_for(channel, opening)
            case messages.Replicate():
                await self._replication.answer(channel, opening)
            case messages.Heartbeat():
                await self._peers.answer(channel, opening)
            case messages.HandIn():
                self._scribe.take(channel.peer, opening)
            case messages.Store() | messages.Fetch() | messages.Inventory():
                await self._replicas.answer(channel, opening)
            case messages.AddUp():
                await self._sums.answer(channel, opening)
            case messages.FetchVersion():
                await self._versions.send_newest(channel, opening)
            case messages.FetchLog():
                await self._log_reader.send_log(channel, opening)
            case messages.AskHighWaterMark():
                await channel.send(self._high_water_marks.answer(opening))
            case messages.Locate():
                await channel.send(await self._high_water_marks.locate())
            case messages.Probe():
                await self._probes.answer(channel, opening)
            case messages.Inspect():
                await channel.send(await self._inspection.status(opening))
            case messages.Examine():
                await channel.send(messages.Examined(self._inspection.vitals()))
            case messages.LookAround():
                members = await self._ledger.raft_roles()
                await channel.send(messages.Surroundings(self._attendance.lately_seen(), members))

    async def _require_admitted(self, hospital: str) -> None:
        """It may have been admitted by an entry that this server has yet to read."""
        accounts = self.archive.state.accounts
        if hospital not in accounts:
            await self._shares.entries.take(hospital)
            has_read_all = await self._log_reader.read_to_the_end()
            if hospital not in accounts:
                raise DeclinedError("forbidden" if has_read_all else "not-ready")

    async def _propose_for(self, channel: Channel, request: Propose) -> None:
        entry, state = request.entry, self.archive.state
        if not may_propose(channel.peer, entry):
            raise DeclinedError("forbidden")
        if isinstance(entry, Retire):
            if entry.node not in state.accounts and entry.node not in state.roster.places:
                raise DeclinedError("not-found")
            if entry.node in state.roster.places and not self._log_reader.ready:
                await self._high_water_marks.pass_on_retirement(channel, entry.node)
                raise DeclinedError("not-ready")  # the operator asks again, if it is still there
        if self._log_reader.ready and role_of(channel.peer) == "hospital":
            await self._shares.entries.take(channel.peer)
        if not self._log_reader.ready or not await self._log_reader.propose(entry):
            raise DeclinedError("not-ready")
        await channel.send(Done())

    async def _retire_the_absent(self) -> None:
        def is_watching() -> bool:
            return (
                self._log_reader.ready and not self._peers.is_cut_off and self._turns.place() == 0
            )

        await self._attendance.watch(
            self._job.retire_after_s,
            is_watching,
            lambda name: self._log_reader.propose(Retire(name)),
        )

    def _load(self) -> float:
        """What hospitals choose a server by.

        Every step waits for the aggregator and the scribe, so those two overstate their load and
        are brought fewer steps: the more so, the more servers depend on them.
        """
        newest, peers = self.archive.state.newest, self._peers
        is_aggregator = newest is not None and newest.aggregator == peers.name
        is_scribe = peers.ready[-1:] == [peers.name]
        return self._room.load + (len(peers.ready) / 8) ** 2 * (is_aggregator + is_scribe / 16)

    def _health(self) -> Health:
        return Health(self.archive.durable, self._log_reader.ready, self._load())
