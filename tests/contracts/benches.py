"""The real ports and the simulator's, behind one face, so that each test runs against both."""

import asyncio
import contextlib
import functools
import socket
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.job import MEMBERS
from splitledger.identity.authorities import Authorities
from splitledger.protocol.ports import Blobs, Handler, Ledger, Network, Parts, Records
from splitledger.protocol.steps import Blob
from splitledger.storage.blobs import BlobFiles, BlobStore, blob_path
from splitledger.storage.files import PartFiles
from splitledger.storage.records import SqliteRecords, records_path
from splitledger.system.concurrency import Waits, race, stop
from splitledger.transport.network import TlsNetwork
from tests.ledger.rig import running_rig
from tests.simulation.disk import Disk, FakeBlobFiles, FakeParts, FakeRecords, Harm
from tests.simulation.ledger import FakeLedger
from tests.simulation.members import Member, members_in
from tests.simulation.network import FakeNetwork, Wires
from tests.simulation.raft import Log
from tests.simulation.world import Process, World

SERVER, CLIENT = "trunk-0", "hospital-0"


class RealBench:
    """Each call for a store opens it anew, as a restarted node would."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.authorities = Authorities.found(folder / "authorities")
        self.address = ""  # of the server, through the relay
        self._cleanup = contextlib.ExitStack()
        self._flowing = {CLIENT: asyncio.Event(), SERVER: asyncio.Event()}  # from each

    def run(self, test: Callable[["RealBench"], Awaitable[None]]) -> None:
        with self._cleanup:
            asyncio.run(test(self))

    def records(self) -> Records:
        return self._cleanup.enter_context(contextlib.closing(SqliteRecords(self.folder, Waits())))

    def blobs(self) -> Blobs:
        return BlobStore(self._cleanup.enter_context(contextlib.closing(BlobFiles(self.folder))))

    def parts(self) -> Parts:
        return PartFiles(self.folder, Waits())

    def garble_record(self, table: str, key: int) -> None:
        with contextlib.closing(sqlite3.connect(records_path(self.folder))) as database, database:
            change = "UPDATE records SET value = x'00' WHERE kind = ? AND key = ?"
            database.execute(change, (table, key))

    def garble_blob(self, blob: Blob) -> None:
        blob_path(self.folder, blob).write_bytes(b"garbled")

    def cut(self, source: str) -> None:
        self._flowing[source].clear()

    async def on_the_way(self, data: bytes) -> bytes:
        return data

    def fix(self) -> None:
        for flowing in self._flowing.values():
            flowing.set()

    @contextlib.asynccontextmanager
    async def ledger(self) -> AsyncIterator[Ledger]:
        async with running_rig(self.folder) as rig:
            for server in rig.servers:  # as a test may trim what they have yet to read
                await server.stop()
            yield rig.client()

    @contextlib.asynccontextmanager
    async def served_by(self, handler: Handler) -> AsyncIterator[Network]:
        """Yields the client's network."""
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        credentials = self.authorities.issue(SERVER, self.folder / SERVER)
        self.server = TlsNetwork(credentials, {}, f"127.0.0.1:{port}")
        serving = asyncio.create_task(self.server.serve(handler))
        self.fix()
        async with await asyncio.start_server(
            functools.partial(self._relay, port), "127.0.0.1"
        ) as relay:
            self.address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
            credentials = self.authorities.issue(CLIENT, self.folder / CLIENT)
            with contextlib.closing(TlsNetwork(credentials, {SERVER: self.address})) as network:
                yield network
        assert not serving.done()
        await stop(serving)

    async def _relay(
        self, port: int, client: asyncio.StreamReader, to_client: asyncio.StreamWriter
    ) -> None:
        async def carry(
            name: str, source: asyncio.StreamReader, sink: asyncio.StreamWriter
        ) -> None:
            while data := await source.read(1 << 16):
                await self._flowing[name].wait()
                sink.write(await self.on_the_way(data))
                await sink.drain()

        with contextlib.closing(to_client), contextlib.suppress(OSError, asyncio.CancelledError):
            server, to_server = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(to_server):
                await race(carry(CLIENT, client, to_server), carry(SERVER, server, to_client))


class FakeBench:
    def __init__(self) -> None:
        self._world = World(0)
        self._process = Process(self._world, CLIENT)
        self._server = Process(self._world, SERVER)
        self._disk = Disk(self._world, sync_s=0.001)
        self._wires = Wires(self._world, latency_s=0.001)

    def run(self, test: Callable[["FakeBench"], Awaitable[None]]) -> None:
        task = self._process.create_task(test(self))
        self._world.run(is_over=task.done)
        self._server.unwind()
        self._process.unwind()
        task.result()

    def records(self) -> Records:
        return FakeRecords(self._process, self._disk)

    def blobs(self) -> Blobs:
        return BlobStore(FakeBlobFiles(self._process, self._disk))

    def parts(self) -> Parts:
        return FakeParts(self._process, self._disk)

    def garble_record(self, table: str, key: int) -> None:
        self._disk.records.visible[table, key] = Harm.GARBLED

    def garble_blob(self, blob: Blob) -> None:
        self._disk.blobs.visible[blob] = Harm.GARBLED

    def cut(self, source: str) -> None:
        self._wires.cuts[source, SERVER if source == CLIENT else CLIENT] = 1
        self._wires.refresh()

    def fix(self) -> None:
        self._wires.cuts.clear()
        self._wires.refresh()

    @contextlib.asynccontextmanager
    async def ledger(self) -> AsyncIterator[Ledger]:
        log = Log(self._wires, onlooker=mock.Mock())
        with members_in(self._world):
            members = [
                Member(name, log, lambda name: Process(self._world, name)) for name in MEMBERS
            ]
            for member in members:
                member.start()
            try:
                yield FakeLedger(log, self._process)
            finally:
                for member in members:
                    member.go_down(power=False)
                await asyncio.sleep(0.1)

    @contextlib.asynccontextmanager
    async def served_by(self, handler: Handler) -> AsyncIterator[Network]:
        self.server = FakeNetwork(self._wires, self._server, [])
        serving = self._server.create_task(self.server.serve(handler))
        await asyncio.sleep(0.01)
        yield FakeNetwork(self._wires, self._process, [self._server.name])
        assert not serving.done()


Bench = RealBench | FakeBench


def on(*kinds: str) -> Callable[[Callable[..., Awaitable[None]]], Callable[..., None]]:
    """Runs a test on the "real" bench, the "fake" one, or both."""

    def decorate(test: Callable[..., Awaitable[None]]) -> Callable[..., None]:
        @pytest.mark.parametrize("kind", kinds)
        def run(kind: str, tmp_path: Path) -> None:
            (RealBench(tmp_path) if kind == "real" else FakeBench()).run(test)

        return run

    return decorate


on_both, on_real = on("real", "fake"), on("real")
