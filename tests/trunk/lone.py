"""One server's parts, in virtual time, with the ledger and the other servers played by the test.

The simulator shows that the whole keeps its promises. Here each guard is met alone, also those
that another would cover for, and those that only a fault beyond the model reaches.
"""

import asyncio
import collections
import contextlib
import functools
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any
from unittest import mock

from splitledger.config.job import Job
from splitledger.protocol.chunks import CHUNK_BYTES, after_first_chunk
from splitledger.protocol.entries import Begin, Entry, Join, encode
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import (
    Content,
    Fetch,
    FetchLog,
    Health,
    Heartbeat,
    Inventory,
    Log,
    Status,
    Store,
)
from splitledger.protocol.ports import LedgerUnavailableError, LinkError, TrimmedError
from splitledger.protocol.steps import Blob, first_chain_hash, next_chain_hash
from splitledger.storage.blobs import BlobStore
from splitledger.system.concurrency import Signal, Waits
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas
from tests.protocol.scripts import DIGEST, A, B
from tests.signing import honest
from tests.simulation.disk import Disk, FakeBlobFiles, FakeParts, FakeRecords
from tests.simulation.world import Process, World

JOB = Job(studies=(32_000, 64), lease_s=10, trunk_servers=5)
TERMS = honest(Begin("job", "numerics"))
OPENING = TERMS, Join(A, 1, DIGEST, ()), Join(B, 1, DIGEST, ())
T0, T1, T2, T3, T4 = JOB.servers


def encoded(*entries: Entry) -> list[bytes]:
    return [encode(honest(entry)) for entry in entries]


def chain_hash_of(entries: list[bytes]) -> bytes:
    return functools.reduce(next_chain_hash, entries, first_chain_hash("run"))


class ScriptedLedger:
    def __init__(self) -> None:
        self.entries = encoded(*OPENING)
        self.trimmed = 0
        self.is_down = False
        self.changed = Signal()
        self.trim, self.heed = mock.AsyncMock(), mock.Mock()

    async def append(self, proposal: bytes) -> int:
        await asyncio.sleep(0.01)
        if self.is_down:
            raise LedgerUnavailableError
        self.entries.append(proposal)
        self.changed.notify()
        return len(self.entries)

    async def follow(self, after: int) -> AsyncIterator[list[bytes]]:
        if after < self.trimmed:
            raise TrimmedError(self.trimmed)
        while True:
            await self.changed.until(lambda at=after: len(self.entries) > at)
            after += 1
            yield [self.entries[after - 1]]


class Other:
    """Another server, and the channel to it."""

    def __init__(self) -> None:
        self.blobs: dict[Blob, bytes] = {}
        self.log: list[bytes] = []
        self.generation = self.pruned = 0
        self.delay_s = 0.01
        self.is_down = False
        self.asked: list[Store | Fetch | FetchLog] = []

    async def send(self, message: Store | Fetch | FetchLog, payload: bytes = b"") -> None:
        if not isinstance(message, Content):
            self.asked.append(message)
            await asyncio.sleep(self.delay_s)
            self._opening, self._stored = message, b""
        if self.is_down:
            raise LinkError("it is down")
        self._stored += payload
        if isinstance(opening := self._opening, Store):
            if after_first_chunk(len(self._stored)) == opening.more_bytes:
                self.blobs[opening.blob] = self._stored
        elif isinstance(opening, Inventory):
            self._unread = encode([*self.blobs])
        elif isinstance(opening, Fetch):
            self._unread = self.blobs.get(opening.blob, b"")

    @property
    def unread_bytes(self) -> int:
        return min(CHUNK_BYTES, len(self._unread))

    async def receive(self, expected: type) -> Log | None:
        if expected is Log:
            page = self.log[self.asked[-1].after :]
            return Log(page, chain_hash_of(self.log) if page else b"", self.generation)
        if expected is Status:
            return mock.Mock(
                durable=0,
                position=0,
                chain_hash=None,
                generation=FIRST_GENERATION,
                pruned=self.pruned,
                spared=[],
            )
        return Content(after_first_chunk(len(self._unread))) if expected is Content else None

    async def receive_payload(self, size: int = 0, into: memoryview | None = None) -> bytes:
        payload, self._unread = self._unread[:CHUNK_BYTES], self._unread[CHUNK_BYTES:]
        if into:
            into[:] = payload
        return payload


class Lone:
    def __init__(
        self,
        process: Process,
        name: str = T0,
        job: Job = JOB,
        generation: Generation = FIRST_GENERATION,
    ) -> None:
        self.process, self.job = process, job
        self.disk = Disk(process.world, sync_s=0.001)
        self.records = FakeRecords(process, self.disk)
        self.blobs = BlobStore(FakeBlobFiles(process, self.disk))
        self.parts = FakeParts(process, self.disk)
        self.ledger = ScriptedLedger()
        self.others: dict[str, Other] = collections.defaultdict(Other)
        self.network = mock.Mock(servers=job.servers)
        self.network.dial = lambda peer, *_: contextlib.nullcontext(self.others[peer])
        self.archive = self.reopened(generation)
        self.state = self.archive.state
        self.peers = Peers(name, self.state.roster, self.network)
        self.waits = Waits()
        self.reader = LogReader(
            TERMS, self.archive, self.peers, self.ledger, self.network, self.waits, generation
        )
        self.replicas = Replicas(self.peers, self.blobs, self.network, Waits())
        self.hears_of(*job.servers)

    def reopened(self, generation: Generation = FIRST_GENERATION) -> Archive:
        return Archive(self.job, "run", self.records, generation, lambda run: run.require(TERMS))

    def hears_of(self, *live: str, durable: int = 0) -> None:
        healths = dict.fromkeys(live, Health(durable, True))
        self.peers.note(T0, Heartbeat(True, healths, 0, b"", {}))

    def reads(self, *entries: Entry) -> None:
        self.archive.extend(encoded(*entries))

    async def writes_the_log(self) -> None:
        await started(self.archive.keep_writing())

    def holders(self, blob: Blob) -> list[str]:
        here = [self.peers.name] if self.blobs.holds(blob) else []
        return sorted(here + [name for name, other in self.others.items() if blob in other.blobs])

    async def follows_the_ledger(self) -> asyncio.Task[None]:
        await self.writes_the_log()
        return await started(self.reader.run())


async def started(work: Coroutine[Any, Any, Any], after_s: float = 0.2) -> asyncio.Task[Any]:
    task = asyncio.create_task(work)
    await asyncio.sleep(after_s)
    return task


async def lets_others_run(work: Awaitable[None]) -> bool:
    """Work that does not would silence its server, which would then be taken for dead."""
    asyncio.get_running_loop().call_soon(other := mock.Mock())
    await work
    return other.called


def alone(test: Callable[..., Awaitable[None]]) -> Callable[..., None]:
    """The test is given a `Lone`, and then its own parameters."""

    def run(**parameters: object) -> None:
        async def story() -> None:
            await test(Lone(process), **parameters)

        world = World(0)
        process = Process(world, T0)
        task = process.create_task(story())
        world.run(lambda: task.done() or world.now_s > 10_000)
        process.unwind()
        task.result()

    run.__signature__ = inspect.Signature([*inspect.signature(test).parameters.values()][1:])
    return run
