"""A trunk server: its parts put together, and each conversation handed to the right one."""

import asyncio
from dataclasses import dataclass

from splitledger.concurrency import Waits, race
from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.protocol import messages
from splitledger.protocol.entries import Begin, Retire
from splitledger.protocol.messages import Done, Follow, Health, Message, News, Propose, Status
from splitledger.protocol.models import TrunkModel
from splitledger.protocol.ports import (
    TICK_S,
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
from splitledger.protocol.room import Room, bytes_for_passes
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance
from splitledger.trunk.closer import Closer
from splitledger.trunk.copies import Copies
from splitledger.trunk.follower import Follower
from splitledger.trunk.grants import Grants
from splitledger.trunk.lifecycle import Lifecycle
from splitledger.trunk.passes import Passes
from splitledger.trunk.peers import LIVE_S, Peers
from splitledger.trunk.probes import Probes
from splitledger.trunk.repair import Repair
from splitledger.trunk.scribe import Scribe
from splitledger.trunk.shares import Shares
from splitledger.trunk.snapshots import Snapshots
from splitledger.trunk.sums import Sums
from splitledger.trunk.turns import Turns
from splitledger.trunk.versions import Versions

_NEWS_ITEMS = 64
_NO_NEWS_S = 1.0  # how long a hospital may wait to be told that nothing has happened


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
        network, waits, rounds = ports.network, ports.waits, ports.rounds
        self._job = job
        self._network, self._ledger, self._waits = network, ports.ledger, waits
        self._tasks = asyncio.TaskGroup()
        self.archive = archive = Archive(job, run, ports.records)
        self._attendance = attendance = Attendance(archive.state)
        self._peers = peers = Peers(name, archive, attendance, network, self._health)
        self._follower = follower = Follower(terms, archive, peers, ports.ledger, network, waits)
        self._scribe = scribe = Scribe(archive, peers, follower, network)
        self._copies = copies = Copies(peers, ports.blobs, network, waits)
        self._repair = Repair(archive, peers, copies, ports.blobs, waits)
        self._versions = versions = Versions(model, archive, peers, copies, network, rounds, waits)
        self._turns = turns = Turns(archive, peers, follower, versions.weights_bytes)
        self._snapshots = Snapshots(archive, follower, turns, copies, versions, ports.parts)
        pass_bytes, weights_bytes = model.held_bytes(job.largest_batch), versions.weights_bytes
        room_bytes = bytes_for_passes(job.trunk_memory_mib << 20, pass_bytes, weights_bytes)
        easy_s, site_share = max(0.2, job.lease_s / 50), 0.5 if job.hospitals[1:] else 1.0
        self.room = Room(room_bytes, slots, easy_s, site_share)
        self._sums = Sums(model, weights_bytes, peers, copies, ports.blobs, network, rounds, waits)
        self._grants = grants = Grants(job, self.room, archive, peers, follower, versions)
        self._closer = Closer(
            name, job, model, archive, follower, turns, copies, versions, self._sums, rounds
        )
        self._probes = Probes(terms)
        self._shares = shares = Shares(job.in_flight)
        spawn, workers = self._tasks.create_task, ports.passes
        self._passes = Passes(
            model,
            archive,
            peers,
            follower,
            scribe,
            copies,
            versions,
            grants,
            shares,
            workers,
            spawn,
        )
        self._lifecycle = Lifecycle(
            archive, peers, follower, copies, ports.blobs, self._passes.has_open, waits
        )

    async def run(self) -> None:
        """Serves until it is cancelled, or raises `FatalError` or `DamagedError` in a group."""
        async with self._tasks:
            await race(
                self._network.serve(self._answer),
                self.archive.keep_writing(),
                self._follower.run(),
                self._scribe.run(),
                self._peers.run(),
                self._versions.run(),
                self._grants.run(),
                self._closer.run(),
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
            case messages.Borrow():
                await self._passes.lend(channel, opening)
            case messages.Follow():
                await channel.send(await self._news(channel.peer, opening))
            case messages.AskSnapshots():
                await channel.send(await self._snapshots_for(channel.peer))
            case messages.Propose():
                await self._propose_for(channel, opening)
            case messages.Heartbeat() | messages.Witness():
                await self._peers.answer(channel, opening)
            case messages.HandIn():
                self._scribe.take(channel.peer, opening)
            case messages.Store() | messages.Fetch() | messages.Inventory():
                await self._copies.answer(channel, opening)
            case messages.AddUp():
                await self._sums.answer(channel, opening)
            case messages.FetchVersion():
                await self._versions.send_newest(channel, opening)
            case messages.FetchLog():
                await self._follower.send_log(channel, opening)
            case messages.Testify():
                await channel.send(self._follower.testify(opening))
            case messages.Locate():
                await channel.send(await self._follower.locate())
            case messages.Probe():
                await self._probes.answer(channel, opening)
            case messages.Inspect():
                await channel.send(await self._status(opening))
            case messages.Examine():
                await channel.send(messages.Examined(self._vitals()))
            case messages.LookAround():
                members = await self._ledger.offices()
                await channel.send(messages.Surroundings(self._attendance.lately_seen(), members))

    async def _require_admitted(self, hospital: str) -> None:
        """It may have been admitted by an entry that this server has yet to read."""
        accounts = self.archive.state.accounts
        if hospital not in accounts:
            await self._shares.entries.take(hospital)
            has_read_all = self._follower.ready and await self._follower.propose(None)
            if hospital not in accounts:
                raise DeclinedError("forbidden" if has_read_all else "not-ready")

    async def _news(self, hospital: str, follow: Follow) -> News:
        """The only way in which a hospital learns an outcome: in log order, and once witnessed."""
        archive, lengths = self.archive, self.archive.feed_lengths
        if any(step.id.hospital != hospital for step in follow.memo.open):
            raise DeclinedError("forbidden")
        is_settled = self._attendance.is_here(hospital) and self._follower.ready
        self._attendance.came(hospital, follow.memo)
        ready = self._peers.ready
        await archive.changed.until(
            lambda: lengths[hospital] > follow.heard or self._peers.ready is not ready,
            _NO_NEWS_S if is_settled else TICK_S,
        )
        if not self._follower.ready:
            raise DeclinedError("not-ready")
        if archive.state.position < follow.position:  # it takes an entry to see where the log ends
            await self._shares.entries.take(hospital)
        if await self._follower.contradicts(follow.position, follow.link):
            raise DeclinedError("forked")
        if archive.state.position < follow.position:
            raise DeclinedError("not-ready")
        items = archive.feed(hospital, follow.heard, _NEWS_ITEMS)
        patience_s = TICK_S if self._peers.is_cut_off else LIVE_S
        if items and not await self._peers.until_witnessed(items[-1].position, patience_s):
            raise DeclinedError("not-ready")
        more = lengths[hospital] > follow.heard + len(items)
        loads = self._peers.loads() | {self._peers.name: self._load()}
        loads = {name: load for name, load in loads.items() if not self._peers.is_draining(name)}
        addresses = archive.state.roster.addresses
        return News(items, more, self._attendance.memo(hospital), loads, addresses)

    async def _snapshots_for(self, hospital: str) -> messages.Snapshots:
        state = self.archive.state
        told = [snapshot.as_told_to(hospital) for snapshot in state.snapshots]
        if not (self._follower.ready and await self._peers.until_witnessed(state.position, LIVE_S)):
            raise DeclinedError("not-ready")
        return messages.Snapshots(state.terms, told)

    async def _propose_for(self, channel: Channel, request: Propose) -> None:
        entry, state = request.entry, self.archive.state
        if not may_propose(channel.peer, entry):
            raise DeclinedError("forbidden")
        if isinstance(entry, Retire):
            if entry.node not in state.accounts and entry.node not in state.roster.places:
                raise DeclinedError("not-found")
            self._follower.given_up[entry.node] = None
        if self._follower.ready and role_of(channel.peer) == "hospital":
            await self._shares.entries.take(channel.peer)
        if not self._follower.ready or not await self._follower.propose(entry):
            raise DeclinedError("not-ready")
        await channel.send(Done())

    async def _retire_the_absent(self) -> None:
        def is_watching() -> bool:
            return self._follower.ready and not self._peers.is_cut_off and self._turns.place() == 0

        await self._attendance.watch(
            self._job.retire_after_s, is_watching, lambda name: self._follower.propose(Retire(name))
        )

    def _load(self) -> float:
        """All steps wait on the closer and the scribe: the more servers, the fewer they run."""
        newest, peers = self.archive.state.newest, self._peers
        is_closer = newest is not None and newest.closer == peers.name
        is_scribe = peers.ready[-1:] == [peers.name]
        return self.room.load + (len(peers.ready) / 8) ** 2 * (is_closer + is_scribe / 16)

    def _health(self) -> Health:
        return Health(self.archive.durable, self._follower.ready, self._load())

    def _vitals(self) -> messages.Vitals:
        return messages.Vitals(
            position=self.archive.state.position,
            witnessed=self._peers.witnessed,
            ready=self._follower.ready,
            load=self.room.load,
            held_bytes=self.room.held_bytes,
            peak_held_bytes=self.room.peak_bytes,
            waiting=self._waits.describe()[: messages.MAX_WAITING_CHARACTERS],
        )

    async def _status(self, request: messages.Inspect) -> Status:
        state, link_at = self.archive.state, self.archive.link_at
        was_ready = self._follower.ready  # and so able to tell that a log ends too soon
        if request.seen and await self._follower.contradicts(*request.seen):
            raise DeclinedError("forked")
        finished = state.finished and await self._peers.until_witnessed(state.position, 1.0)
        holds_all = self._repair.settled and self._snapshots.held == len(state.snapshots)
        return Status(
            position=state.position,
            witnessed=(self._peers.witnessed, link_at(self._peers.witnessed)),
            ready=was_ready and self._follower.ready,
            saved=state.saved,
            refused=state.refused,
            steps_left=state.steps_left,
            version=state.version,
            saved_by_hospital={name: each.batches.saved for name, each in state.accounts.items()},
            snapshots=state.snapshots,
            retired=state.retired,
            finished=finished,
            settled=finished and holds_all,
            held_bytes=self.room.held_bytes,
            peak_held_bytes=self.room.peak_bytes,
            studies_by_hospital={name: each.studies for name, each in state.accounts.items()},
            roster=state.roster,
            moves=state.moves,
            pauses=state.pauses,
            paused=state.paused,
            pruned=state.pruned,
            durable=self.archive.durable,
            auroc_by_hospital={
                name: account.score.auroc_thousandths / 1000
                for name, account in state.accounts.items()
                if account.score
            },
        )
