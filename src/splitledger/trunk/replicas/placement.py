"""Keeps each blob in three zones, and finds it again.

A blob is durable once three zones have it on disk. When only two can be reached two will do, since
that still survives the loss of a zone, and `repair.py` makes the third replica later.
A new blob goes to a straggler only if two zones cannot be had without it.
`protocol/machines.py` says what a zone is, and how replicas are counted in a run that has fewer.
"""

import asyncio
import contextlib
import functools
from asyncio import FIRST_COMPLETED
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from splitledger.config.timing import RETRY_S, SLOW_S
from splitledger.protocol import chunks
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Content, Done, Fetch, Inventory, Store
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import Blobs, Channel, DeclinedError, LinkError, Network
from splitledger.protocol.steps import Blob
from splitledger.system.buffers import Recycler
from splitledger.system.concurrency import Waits, stop
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.teams import REPLICAS as REPLICAS
from splitledger.trunk.replicas.teams import team_of

FEWEST_REPLICAS = 2
_SLOW_BYTES = 8 << 20  # a server that cannot move and store this much in `SLOW_S` is slow


def patience_s(size_bytes: int) -> float:
    """How long a server may take over a blob before another is tried."""
    return SLOW_S * max(1.0, size_bytes / _SLOW_BYTES)


def holder_of(blob: Blob) -> str:
    """The words for a wait."""
    return f"a trunk server that holds the {blob.kind} of round {blob.label}"


@dataclass
class Replicas:
    _peers: Peers
    _blobs: Blobs
    _network: Network
    _waits: Waits
    _memory: Recycler = field(default_factory=Recycler)  # for whole blobs
    _largest_bytes: int = 0  # of the blobs that it has fetched, as a name does not tell the size

    def __post_init__(self) -> None:
        self.placing: list[Blob] = []  # one may be on a disk that is then lost, and on no other yet
        self._team: tuple[object, list[str]] = None, []  # with all that it follows from
        self._gradients_kept = 0

    def timed(self, server: str, size_bytes: int) -> contextlib.AbstractContextManager[None]:
        """Times a transfer to or from another server, for `protocol/stragglers.py`."""
        return self._peers.transfers.timed(server, patience_s(size_bytes) / SLOW_S)

    async def keep_gradient(
        self, blob: Blob, data: Buffer, serials: tuple[bytes, ...] = ()
    ) -> tuple[str, ...]:
        """Returns its shard: as a rule this server's team."""
        peers, machines = self._peers, self._peers.machines
        if self._team[0] != (known := (peers.ready, peers.coordinator, machines.zones)):
            self._team = known, team_of(peers.name, peers.ready, peers.coordinator, machines)
        team, keepers = self._team[1], peers.keepers(peers.name)
        others = [server for server in keepers if server not in team]
        start = self._gradients_kept % max(1, len(others))
        self._gradients_kept += 1
        ring = [each for each in team if each in keepers]  # the same for all its members
        ring += others[start:] + others[:start]
        return await self._keep(blob, data, ring, serials=serials, is_awaited=True)

    async def keep_for_good(self, blob: Blob, data: Buffer) -> None:
        """Stores a version's sum or state where `repair.py` will look for it."""
        with self._waits.on("another trunk server to store a replica"):
            while True:
                with contextlib.suppress(DeclinedError):
                    await self._keep(
                        blob, data, self._peers.keepers(int(blob.label)), is_awaited=True
                    )
                    return
                await asyncio.sleep(RETRY_S)

    async def hand_over(self, blob: Blob) -> None:
        """Returns once a blob of this server, which is draining, is on servers that stay."""
        peers = self._peers
        while self._blobs.holds(blob) or self._blobs.doubts(blob):
            if data := await self._blobs.read(blob, self._memory.allocate) or await self.fetch(
                blob
            ):
                keepers = peers.keepers(peers.name if blob.kind == "gradient" else int(blob.label))
                present = [server for server in keepers if not peers.is_absent(server)]
                with contextlib.suppress(DeclinedError):
                    holders = await self._keep(blob, data, keepers)
                    if peers.machines.are_enough(holders, REPLICAS, present):
                        return
            await asyncio.sleep(RETRY_S)

    async def add_to(self, blob: Blob, holders: list[str]) -> bool:
        """Gives a blob to more servers than these. Returns False if it cannot be had just now."""
        if data := await self.fetch(blob, holders):
            start = blob.step.sequence if blob.kind == "gradient" else int(blob.label)
            keepers = self._peers.keepers(start)
            await self._keep(blob, data, keepers, [each for each in holders if each in keepers])
        return bool(data)

    async def fetch(
        self, blob: Blob, shard: Iterable[str] = (), memory: Recycler | None = None
    ) -> Buffer | None:
        """None if no server that can be reached has it whole.

        A server whose disk hangs is not silent. So when an answer is late, the next is asked too.
        """
        peers, memory = self._peers, memory or self._memory
        likely = shard if blob.kind == "gradient" else peers.ring(int(blob.label))
        servers = peers.best_first([peers.name, *likely, *peers.ring(0)])
        if peers.is_slow(peers.name):  # which its link may be the cause of
            servers.sort(key=lambda server: server != peers.name)

        def to_ask() -> Iterator[str]:
            yield from (each for each in servers if peers.is_live(each) or each in peers.detours)
            # A spare has been a holder if the job was ever closed, though no log names it.
            yield from (each for each in peers.others() if each not in servers)

        unasked = to_ask()
        reads: set[asyncio.Task[Buffer | None]] = set()
        try:
            while (server := next(unasked, None)) or reads:
                if server:
                    reads.add(asyncio.create_task(self._fetch_from(server, blob, memory)))
                wait_s = patience_s(self._largest_bytes) / 4 if server else None
                done, _ = await asyncio.wait(reads, timeout=wait_s, return_when=FIRST_COMPLETED)
                if data := next(filter(None, (read.result() for read in done)), None):
                    self._largest_bytes = max(self._largest_bytes, len(data))
                    return data
                reads -= done
        finally:
            await stop(*reads)
        return None

    async def until_fetched(self, blob: Blob) -> Buffer:
        """A version's sum or state, however long it takes for a server that holds it to answer."""
        with self._waits.on(holder_of(blob)):
            while not (data := await self.fetch(blob)):
                await asyncio.sleep(RETRY_S)
        return data

    async def held_by(self, server: str) -> list[Blob]:
        """However long it takes for that server to answer."""
        with self._waits.on(f"{server}, to say which replicas it holds"):
            while True:
                with contextlib.suppress(LinkError, msgspec.DecodeError):
                    async with self._network.dial(server) as channel:
                        await channel.send(Inventory(with_gradients=True))
                        await channel.receive(Content)
                        listed = await channel.receive_payload()
                    held = msgspec.msgpack.decode(listed, type=list[Blob])
                    return [blob for blob in held if blob.is_well_named]
                await asyncio.sleep(RETRY_S)

    async def answer(self, channel: Channel, message: Store | Fetch | Inventory) -> None:
        if isinstance(message, Inventory):
            await self._blobs.look_again()
            whole = filter(self._blobs.holds, self._blobs.held())
            listed = [blob for blob in whole if message.with_gradients or blob.kind != "gradient"]
            await channel.send(Content(), encode(listed))
        elif isinstance(message, Fetch):
            await self._send(channel, message.blob)
        elif await self._store_here(functools.partial(self._receive, channel, message)):
            await channel.send(Done())
        else:
            raise DeclinedError("not-durable")

    async def _send(self, channel: Channel, blob: Blob) -> None:
        has_begun = False

        async def send(chunk: Buffer, size_bytes: int) -> None:
            nonlocal has_begun
            said = Content(0 if has_begun else chunks.after_first_chunk(size_bytes))
            has_begun = True
            await channel.send(said, chunk)

        if not await self._blobs.scan(blob, send, channel.peer):
            if has_begun:
                raise DeclinedError("not-found")
            await channel.send(Content(), b"")

    async def _receive(self, channel: Channel, request: Store) -> None:
        size_bytes = channel.unread_bytes + request.more_bytes
        fill = functools.partial(chunks.receive_chunk, channel)
        await self._blobs.receive(request.blob, size_bytes, fill, channel.peer)

    async def _keep(
        self,
        blob: Blob,
        data: Buffer,
        ring: list[str],
        already: Sequence[str] = (),
        serials: tuple[bytes, ...] = (),
        is_awaited: bool = False,
    ) -> tuple[str, ...]:
        """Stores on the first servers of `ring` that will have it, and returns their names.

        Three writes run at once. For each that fails or is overdue, the next server is tried.
        An overdue write still counts if it ends, but is waited for only if it is needed.
        If the blob `is_awaited` by a step or a round, a straggler is tried only if it is needed.
        """
        peers, machines = self._peers, self._peers.machines
        tried, holders = list(already), list(already)
        more_bytes = chunks.after_first_chunk(len(data))
        writes: dict[asyncio.Task[bool], str] = {}
        overdue: set[str] = set()
        self.placing.append(blob)
        try:
            while not machines.are_enough(holders, REPLICAS, ring):
                on_time = [server for server in writes.values() if server not in overdue]
                expected, quick = holders + on_time, [s for s in ring if not peers.is_slow(s)]
                server = self._next_to_try(quick if is_awaited else ring, tried, expected, overdue)
                if is_awaited and quick != ring and not (server and peers.is_live(server)):
                    is_needed = not machines.are_enough(expected, FEWEST_REPLICAS, ring)
                    server = self._next_to_try(ring if is_needed else [], tried, expected, overdue)
                if server:
                    tried.append(server)
                    request = Store(blob, serials, more_bytes)
                    writes[asyncio.create_task(self._store_on(server, request, data))] = server
                    continue
                is_safe = machines.are_enough(holders, FEWEST_REPLICAS, ring)
                if not writes or (is_safe and not on_time):
                    break
                # A server that is known to be slow is not waited for in full again and again.
                is_brief = is_safe and all(self._seems_slow(each, holders) for each in on_time)
                wait_s = patience_s(len(data)) / (10 if is_brief else 1)
                done, _ = await asyncio.wait(writes, timeout=wait_s, return_when=FIRST_COMPLETED)
                holders += [server for write, server in writes.items() if _succeeded(write)]
                writes = {write: server for write, server in writes.items() if not write.done()}
                if not done:
                    overdue.update(on_time)
                if not done and not is_brief:
                    for server in on_time:
                        peers.suspect(server, f"it has not stored a replica in {wait_s:g} s")
        finally:
            self.placing.remove(blob)
            await stop(*writes)
        if not machines.are_enough(holders, FEWEST_REPLICAS, ring):
            raise DeclinedError("not-durable")
        return tuple(sorted(holders, key=ring.index))

    def _next_to_try(
        self, ring: list[str], tried: list[str], expected: list[str], overdue: set[str]
    ) -> str | None:
        """The best server that would add to the `expected` holders, in a new zone if it can.

        The servers of a zone are often slow together, so they are not waited for one by one.
        """
        peers, machines = self._peers, self._peers.machines
        late_zones = set(map(machines.zone_of, overdue))
        avoided = [
            (place_of, set(map(place_of, servers)))
            for servers in (overdue, expected)
            for place_of in (machines.zone_of, machines.host_of)
        ]

        def is_worth_it(server: str) -> bool:
            if not peers.is_live(server):  # which may be out of date, so two are tried in any case
                return machines.would_add(server, tried, FEWEST_REPLICAS)
            copies = FEWEST_REPLICAS if machines.zone_of(server) in late_zones else REPLICAS
            return len(expected) < REPLICAS or machines.would_add(server, expected, copies)

        def rank(server: str) -> tuple[bool, ...]:
            return not peers.is_live(server), *(of(server) in places for of, places in avoided)

        untried = peers.best_first(server for server in ring if server not in tried)
        return min(filter(is_worth_it, untried), key=rank, default=None)

    def _seems_slow(self, server: str, holders: list[str]) -> bool:
        """It is suspected, or another in its zone is and none there has yet stored this blob."""
        peers, zone = self._peers, self._peers.machines.zone_of(server)
        beside = [each for each in peers.ring(0) if peers.machines.zone_of(each) == zone]
        is_proven = any(each in holders for each in beside)
        return any(map(peers.is_suspected, [server] if is_proven else [server, *beside]))

    async def _fetch_from(self, server: str, blob: Blob, memory: Recycler) -> Buffer | None:
        if server == self._peers.name:
            return await self._blobs.read(blob, memory.allocate)
        try:
            async with self._network.dial(server, self._peers.detours.get(server, "")) as channel:
                await channel.send(Fetch(blob))
                if not (size_bytes := await chunks.announced_bytes(channel)):
                    return None
                room = await memory.obtain(size_bytes)
                with self.timed(server, size_bytes):
                    payload = await chunks.receive_chunks(channel, room)
        except LinkError:
            return None
        return payload if await digest_by_chunks(payload) == blob.digest else None

    async def _store_on(self, server: str, request: Store, data: Buffer) -> bool:
        if server == self._peers.name:
            return await self._store_here(lambda: self._blobs.write(request.blob, data))
        way = self._peers.detours.get(server)
        try:
            with self.timed(server, len(data)):
                async with self._network.dial(server) as channel:
                    await chunks.send_chunks(channel, request, data)
                    await channel.receive(Done)
        except LinkError as error:
            if self._peers.detours.get(server) not in (None, way):  # which has ended this try
                return await self._store_on(server, request, data)
            self._peers.suspect(server, f"it has not stored a replica ({error})")
            return False
        return True

    async def _store_here(self, write: Callable[[], Awaitable[None]]) -> bool:
        if self._peers.is_spared:
            return False
        try:
            await write()
        except OSError:
            return False
        # A draining server's replica does not count: it may have come too late to be handed over.
        return not self._peers.is_draining(self._peers.name)


def _succeeded(write: asyncio.Task[bool]) -> bool:
    return write.done() and write.result()
