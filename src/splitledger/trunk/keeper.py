"""The part of a trunk server that keeps the log and the replicas. It runs none of a job's code.

`TrunkServer` adds everything that computes. A `Keeper` runs by itself only for a job that is
closed, and whose network this machine cannot build, or has yet to. Its saved steps are promised all
the same, so its lost replicas must still be replaced.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.config.timing import (
    CLOSED_FOR_PEERS_S,
    CLOSED_IDLE_S,
    CLOSED_WRITE_S,
    LONGEST_LEASE_S,
    LOOK_S,
)
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.protocol import messages
from splitledger.protocol.budget import Budget
from splitledger.protocol.entries import Begin
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import Message
from splitledger.protocol.models import Allocate, Buffer
from splitledger.protocol.ports import (
    Blobs,
    Channel,
    DeclinedError,
    Ledger,
    LinkError,
    Network,
    Parts,
    Records,
    Workers,
)
from splitledger.protocol.rights import may_open
from splitledger.protocol.rounds import KeptHistory
from splitledger.protocol.sightings import Sightings
from splitledger.protocol.steps import MOST_NUMBER
from splitledger.system.buffers import Recycler
from splitledger.system.concurrency import Waits, every, now_s, race
from splitledger.trunk.aggregation.snapshots import Snapshots
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.census import Census
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.replicas.repair import Repair
from splitledger.trunk.share import Closing
from splitledger.trunk.status import Inspection

_WRITES = messages.Ask | messages.Propose | messages.Attach | messages.Store
_FOR_THE_NETWORK = messages.AskSnapshots | messages.Recompute | messages.Probe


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
    can_be_dialled: Callable[[], bool] = lambda: True  # old connections outlive a certificate
    is_under_serve: bool = False
    zones: Zones = NO_ZONES  # of its node file
    sightings: Sightings = field(default_factory=Sightings)
    aside: Allocate | None = None  # makes memory on its disk, for large blobs that it fetches
    # These two notice what another program has done to its files: see `storage/stamps.py`.
    stamp_of_part: Callable[[int], object] = lambda _: None
    are_records_as_written: Callable[[], Awaitable[bool]] | None = None
    reread_records: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)  # past all caches
    zoned_s: int = 0  # as in `Share`
    # By these two it tells `serve` that it holds all of a closed job, whenever `serve` doubts that.
    is_doubted: Callable[[], bool] = lambda: False
    vouch: Callable[[], None] = lambda: None
    is_room_reserved: Callable[[], bool] = lambda: False  # all that is left, for an open job
    note_starting: Callable[[], None] = lambda: None  # a caller waits for its network to be built
    busy_share: Callable[[], float] = lambda: 0.0  # of its machine's cores, since the last call
    told_busy_share: Callable[[], float] = lambda: 0.0  # likewise, for another caller


class Keeper:
    # If the network is being built, this is set once somebody needs it.
    wanted: asyncio.Event | None = None

    def __init__(
        self, name: str, run: str, job: Job, terms: Begin | None, ports: ServerPorts
    ) -> None:
        """`terms` are those on which this server computes, if it does."""
        network, blobs, waits = ports.network, ports.blobs, ports.waits
        self._name, self._job, self._network, self._ports = name, job, network, ports

        def require_terms(logged: Begin) -> None:
            logged.require(terms or replace(logged, job=job.identity()))

        self.archive = archive = Archive(job, run, ports.records, ports.generation, require_terms)
        self._state = archive.state
        self._peers = peers = Peers(name, archive.state.roster, network, ports.zones)
        self._reader = reader = LogReader(
            terms, archive, peers, ports.ledger, network, waits, ports.generation
        )
        self._replicas = replicas = Replicas(
            peers, blobs, network, waits, Recycler(aside=ports.aside)
        )
        self._snapshots = Snapshots(
            archive, reader, replicas, self._compute_state, ports.parts, ports.stamp_of_part
        )
        self._repair = Repair(
            *(archive, peers, replicas, blobs, ports.parts, waits),
            self._snapshots.scrub,
            ports.reread_records,
            self._status_of,
            ports.is_room_reserved,
        )
        self._census = Census(
            *(archive, reader, peers, replicas, blobs, network, waits),
            lambda: self._repair.is_scrubbed,
            lambda: self._snapshots.held,
            job.lease_s or LONGEST_LEASE_S,
            self._look_again,
            self._repair.readings.is_fresh,
        )
        self._budget = Budget(limit_bytes=0)

    async def run_while_starting(self) -> None:
        """Stores an open job's log until its network is built, so the ledger can be trimmed."""

        async def answer(channel: Channel, opening: Message) -> None:
            if not isinstance(opening, messages.Inspect | messages.FetchLog):
                raise DeclinedError("not-ready")
            await self._answer(channel, opening)

        with self._ports.waits.on("the job's code to build its network"):
            await race(
                self._reader.read_the_rest(MOST_NUMBER),
                self.archive.keep_writing(),
                self._network.serve(answer),
            )

    async def run_closed(self, closing: Closing) -> None:
        """Serves a closed job until this server holds all of it, and nobody needs it."""
        needed_until_s, absent, answering = now_s() + CLOSED_FOR_PEERS_S, closing.absent, 0
        found = self._state.position  # which a new process writes to its disk again
        self._peers.give_up(absent)
        self._peers.share_among(closing.servers, closing.leaving)

        async def answer(channel: Channel, opening: Message) -> None:
            """A caller that is turned away must not keep it, as the next process may do better."""
            nonlocal needed_until_s, answering
            if isinstance(opening, _WRITES):
                raise DeclinedError("closed")
            # Only entries on its disk are sent, and a peer would take none for the log's end.
            if self.archive.durable < found and not isinstance(opening, messages.Fetch):
                raise DeclinedError("not-ready")
            if self.wanted and isinstance(opening, _FOR_THE_NETWORK):  # which is on its way
                needed_until_s = now_s() + CLOSED_IDLE_S
                self._ports.note_starting()
            answering += 1
            try:
                await self._answer(channel, opening)
            finally:
                answering -= 1
            if isinstance(opening, messages.Follow) and type(self) is Keeper:
                return  # a hospital asks for news while it waits for a server that can compute
            for_s = CLOSED_FOR_PEERS_S if role_of(channel.peer) == "trunk" else CLOSED_IDLE_S
            needed_until_s = max(needed_until_s, now_s() + for_s)

        def holds_all() -> bool:
            filed = itertools.takewhile(lambda each: each.trunk_blob, self._state.snapshots)
            is_written = self.archive.durable == self._state.position
            return is_written and self._repair.settled and self._snapshots.held == len([*filed])

        async def until_done() -> None:
            await self._read_closed(closing)
            if not (closing.is_whole or self._state.finished):
                await until(holds_all)
                await self._repair.refill_unlogged()
            await race(until(is_done), keep_vouching())
            if self._reader.lacks:  # another server may since have taken more back from its disk
                await self._read_closed(closing)
            await self._repair.scrub()  # `serve` will take the folder, as it is now, for sound
            await until(is_done)

        async def keep_vouching() -> None:
            """Its end says as much, but a console can put that off for ever."""
            while True:
                await until(lambda: self._ports.is_doubted() and is_sound())
                await asyncio.sleep(2 * CLOSED_FOR_PEERS_S)
                await self._repair.scrub()
                if await self._look_again() and is_sound():
                    self._ports.vouch()

        def is_sound() -> bool:
            return holds_all() and not self._reader.comparisons.are_due

        def is_done() -> bool:
            return now_s() >= needed_until_s and not answering and is_sound()

        async def until(has_come: Callable[[], bool]) -> None:
            while not has_come():
                await asyncio.sleep(LOOK_S)

        async def serve() -> None:
            """Until then callers wait, which they must not do for a disk that is full."""
            await self.archive.until_durable(found, CLOSED_WRITE_S)
            await self._network.serve(answer)

        async def count_on_all() -> None:
            """No coordinator says who is there, and whoever is dialled is started."""
            while True:
                there = (server for server in self._peers.ring(0) if server not in absent)
                healths = dict.fromkeys(there, messages.Health(0, ready=True))
                self._peers.note(self._name, messages.Heartbeat(True, healths, 0, b"", {}))
                await asyncio.sleep(LOOK_S)

        async def make_room() -> None:
            """No heartbeat says what is pruned, and a full disk may never take the `Prune`."""
            while True:
                await asyncio.sleep(CLOSED_WRITE_S)
                if self.archive.disk_stall_s > CLOSED_WRITE_S:
                    others = [s for s in self._peers.keepers(0) if s not in (self._name, *absent)]
                    if (machines := self._peers.machines).count_zones(others) >= 2:
                        told = dict(
                            zip(others, await every(map(self._kept_on, others)), strict=True)
                        )
                        pruned = machines.copied_through(
                            {s: of.pruned for s, of in told.items()}, 2
                        )
                        spared = frozenset(each for of in told.values() for each in of.spared)
                        await self._repair.drop_sums(KeptHistory(pruned, spared))

        await race(
            count_on_all(),
            make_room(),
            until_done(),
            serve(),
            self._reader.comparisons.run(),
            self.archive.keep_writing(),
            self._snapshots.keep_holding(),
            self._repair.run(),
        )

    async def _look_again(self) -> bool:
        await self._snapshots.scrub(only_changed=True)
        are_as_written = self._ports.are_records_as_written
        return not are_as_written or await are_as_written()

    async def _read_closed(self, closing: Closing) -> None:
        if self._ports.generation.is_ending:  # `recover` measures the log, which must stand still
            await self._reader.run()
        if closing.is_in_the_ledger:
            await self._reader.read_the_rest(closing.end)
        # To ask a server is to start it. If each then asked the others, none could ever end.
        asks_peers = not closing.is_whole
        await self._reader.run_closed(closing.end, closing.reached, asks_peers, closing.saved)

    async def _kept_on(self, server: str) -> KeptHistory:
        """By the log on that server's disk."""
        if (status := await self._status_of(server)) and status.durable == status.position:
            return KeptHistory(status.pruned, frozenset(status.spared))
        return KeptHistory()

    async def _status_of(self, server: str) -> messages.Status | None:
        """None unless that server answers, and its log and this one's are the same history."""
        archive = self.archive
        with contextlib.suppress(LinkError):
            async with self._network.dial(server) as channel:
                await channel.send(messages.Inspect((self._state.position, self._state.chain_hash)))
                status = await channel.receive(messages.Status)
            is_forked = archive.differs_at(status.durable, status.chain_hash)
            if status.generation == archive.generation and not is_forked:
                return status
        return None

    async def _answer(self, channel: Channel, opening: Message) -> None:
        is_retired = self._state.roster.stage_of(channel.peer) == "retired"
        if is_retired or not may_open(channel.peer, opening):
            raise DeclinedError("forbidden")
        await self._converse(channel, opening)

    @functools.cached_property
    def _inspection(self) -> Inspection:
        def holds_all() -> bool:
            return self._repair.settled and self._snapshots.held == len(self._state.snapshots)

        log, ports = (self.archive, self._reader), self._ports
        shortfall = self._census.shortfall
        return Inspection(
            self._name,
            *log,
            self._budget,
            self._load,
            holds_all,
            ports.waits,
            ports.disk,
            shortfall,
            lambda: self._peers.holders,
            self._to_be_pruned,
            ports.sightings,
            self._peers.lately_slow,
        )

    # What a server that computes does differently.

    def _to_be_pruned(self) -> int:
        return 0

    async def _converse(self, channel: Channel, opening: Message) -> None:
        match opening:
            case messages.Inventory(reads=True):
                await self._repair.readings.is_fresh(is_patient=True)
                await self._replicas.answer(channel, opening)
            case messages.Store() | messages.Fetch() | messages.Inventory():
                await self._replicas.answer(channel, opening)
            case messages.AskHoldings():
                await self._census.answer(channel, opening)
            case messages.FetchLog():
                await self._reader.send_log(channel, opening)
            case messages.Inspect():
                await channel.send(await self._inspection.status(opening))
            case messages.Follow() if channel.peer in self._state.accounts:
                await self._closed_feeds.answer(channel, opening, is_newcomer=False)
            case _ if self.wanted and isinstance(opening, _FOR_THE_NETWORK):
                self.wanted.set()
                raise DeclinedError("starting")
            case _:
                raise DeclinedError("not-ready")

    @functools.cached_property
    def _closed_feeds(self) -> Feeds:
        log = self.archive, self._reader, self._peers
        return Feeds(*log, lambda: self._reader.has_closed_log, lambda _: asyncio.sleep(LOOK_S))

    async def _compute_state(self, version: int) -> Buffer:
        """It never returns, so a snapshot's trunk has to be fetched."""
        if self.wanted:
            self.wanted.set()
        return await asyncio.Future()

    def _load(self) -> float:
        return 0.0
