"""A real server and real hospitals talk over TLS, and some of what each side sends is spoilt.

They train the simulator's network of hashes, so that a step is cheap. Because the nodes themselves
hold the conversations, spoilt frames arrive at every stage of every one. The server must never
stop. A hospital may stop only with a plain error, and is then started again. One hospital, the
witness, is left alone, and must go on saving steps.
"""

import asyncio
import collections
import contextlib
import contextvars
import random
import socket
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

from msgspec import inspect

from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.errors import FatalError
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.identity.authorities import Authorities
from splitledger.protocol.entries import Begin, encode
from splitledger.protocol.messages import Message
from splitledger.protocol.ports import LinkError
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles, part_path, settlement_path
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Signal, Waits, first_cause, race
from splitledger.transport.channel import TlsChannel
from splitledger.transport.network import TlsNetwork
from splitledger.transport.upkeep import keep_up
from splitledger.trunk.keeper import ServerPorts
from splitledger.trunk.server import TrunkServer
from tests.fuzzing.mutation import Mutator
from tests.signing import AUTHORITY, secret_of, voucher_of
from tests.simulation.model import HospitalHashes, Overflows, TrunkHashes

RUN, SERVER, WITNESS = "fuzz", "trunk-0", "hospital-0"
# The others' work is short, so that some get as far as the last batch, and scoring.
JOB = Job(studies=(1 << 16, *range(40, 400, 6)), epochs=8, trunk_servers=1, lease_s=2, in_flight=2)
_TERMS = Begin("job", "hashes", authority=AUTHORITY)
_MESSAGE = inspect.type_info(Message)
_speaker = contextvars.ContextVar("speaker", default=SERVER)


class ListLedger:
    def __init__(self) -> None:
        self.entries: list[bytes] = []
        self._grown = Signal()

    async def append(self, proposal: bytes) -> int:
        self.entries.append(proposal)
        self._grown.notify()
        return len(self.entries)

    async def follow(self, after: int) -> AsyncIterator[list[bytes]]:
        while True:
            await self._grown.until(lambda: len(self.entries) > after)  # noqa: B023
            new, after = self.entries[after:], len(self.entries)
            yield new

    def learn(self, members) -> None:
        pass

    def heed(self, position: int, slow: object) -> None:
        pass

    async def trim(self, through: int) -> None:
        pass


class Desk:
    """Stands for a node's threads, and for a disk that keeps all but what nobody reads again."""

    def __init__(self) -> None:
        self._rows: dict[tuple[str, int], bytes] = {}

    async def run(self, function, *arguments):
        await asyncio.sleep(0)
        return function(*arguments)

    def read(self, table: str, key: int) -> bytes | None:
        return self._rows.get((table, key))

    def listed(self) -> list[tuple[str, int]]:
        return sorted(self._rows)

    async def write(self, rows, drop_below=None) -> None:
        self._rows |= {(table, key): value for table, key, value in rows}

    async def note(self, *_, **__) -> None:
        pass

    resume = tell = note_scores = note_no_scores = note

    def _forget(self, *_) -> None:
        pass

    note_loss = has_lost_scores = _forget


class Storm:
    def __init__(self, folder: Path, chance: random.Random) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.ledger = ListLedger()
        self._folder, self._chance = folder, chance
        self._mutator = Mutator(chance)
        self._share = chance.choice([0.25, 0.4, 0.55])  # of the frames that are spoilt
        self._spoilt = Signal()
        self._authorities = Authorities.found(folder / "authorities")
        with socket.create_server(("127.0.0.1", 0)) as free:
            self._address = f"127.0.0.1:{free.getsockname()[1]}"

    async def blow(self, frames: int) -> None:
        """Raises whatever a node fails of."""
        with (
            mock.patch.object(TlsChannel, "send", self._spoiling(TlsChannel.send)),
            mock.patch("splitledger.hospital.servers.AVOID_S", -1),
            # A server would outlive these, but each is a bug.
            mock.patch("splitledger.transport.network.log.exception", side_effect=AssertionError),
            contextlib.closing(SqliteRecords(self._folder, Waits())) as records,
            contextlib.closing(self._network(SERVER, self._address)) as network,
        ):
            blobs, parts, desk = (
                BlobStore(BlobFiles(self._folder)),
                PartFiles(self._folder, Waits()),
                Desk(),
            )
            ports = ServerPorts(network, self.ledger, records, blobs, parts, desk, desk, Waits())
            server = TrunkServer(SERVER, RUN, JOB, _TERMS, TrunkHashes(Overflows()), 64, ports)
            await race(server.run(), self._watch(server, frames), *map(self._live, JOB.hospitals))

    async def _watch(self, server: TrunkServer, frames: int) -> None:
        counts, witnessed = self.counts, server.archive.state.accounts[WITNESS].batches
        async with asyncio.timeout(600):
            await self._spoilt.until(lambda: counts.total() >= frames)
            saved = witnessed.saved
            await server.archive.until(lambda: witnessed.saved > saved + JOB.in_flight)

    def _spoiling(self, send):
        async def spoiling(channel: TlsChannel, message: Message, payload=b"") -> None:
            if WITNESS in (channel.peer, _speaker.get()) or self._chance.random() > self._share:
                return await send(channel, message, payload)
            frame = self._mutator.frame(encode(message), bytes(payload), _MESSAGE)
            try:
                await channel._write(frame)
            except OSError as error:
                raise LinkError(str(error)) from None
            self.counts[
                "frames to a server" if channel.peer == SERVER else "frames to a hospital"
            ] += 1
            return self._spoilt.notify()

        return spoiling

    async def _live(self, name: str) -> None:
        _speaker.set(name)
        model, desk = HospitalHashes(JOB, name, Overflows()), Desk()
        parts = [PartFiles(self._folder / name, Waits(), at) for at in (part_path, settlement_path)]
        policy = Policy(share_scores=True)
        with contextlib.closing(self._network(name)) as network:
            while True:
                ports = HospitalPorts(
                    network, desk, *parts, desk, desk, desk, desk, desk, Waits(), self._chance
                )
                own = secret_of(name), voucher_of(name, RUN)
                hospital = Hospital(name, RUN, JOB, _TERMS, model, *own, ports, policy)
                try:
                    await race(hospital.run(), keep_up(network, Waits(), hospital.boundary.revoked))
                except* FatalError as stops:
                    # That the boundary had to step in would show that a lie was taken over.
                    if name == WITNESS or "boundary" in str(first_cause(stops)):
                        raise
                desk = self._chance.choice([desk, desk, Desk()])
                await asyncio.sleep(0.01)

    def _network(self, name: str, listen: str | None = None) -> TlsNetwork:
        credentials = self._authorities.issue(name, self._folder / "credentials" / name)
        return TlsNetwork(credentials, {SERVER: self._address}, listen)
