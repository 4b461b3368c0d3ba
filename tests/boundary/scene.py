"""A real server and hospital in this process, on TLS, a list and a network of hashes."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

from splitledger.cluster.machine import free_address
from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.protocol.entries import (
    Begin,
    Pause,
    Refused,
    Resume,
    Save,
    encode,
)
from splitledger.protocol.steps import Step, StepId
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles
from splitledger.system.concurrency import Waits, race, stop
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.keeper import ServerPorts
from splitledger.trunk.server import TrunkServer
from tests.fuzzing.frames import Desk, ListLedger
from tests.protocol.scripts import DIGEST
from tests.simulation.model import HospitalHashes, Overflows, TrunkHashes

SERVER, SITE, RUN = "trunk-0", "hospital-0", "run"
JOB = Job(studies=(32 * 24,), lease_s=10, trunk_servers=1, in_flight=2)


class Record(Desk):
    """A hospital's history and its egress record, which outlast its disk."""

    def __init__(self) -> None:
        self.lines: list[tuple[str, str]] = []
        self.sent: list[str] = []
        self._open = b""

    async def resume(self) -> bytes:
        return self._open

    async def tell(self, lines, open_steps: bytes) -> None:
        self.lines += [(line.event, line.step_id) for line in lines]
        self._open = open_steps

    async def note(self, departure) -> None:
        self.sent.append(departure.kind)

    def steps(self, event: str) -> list[str]:
        return [step for told, step in self.lines if told == event]


class Scene:
    def __init__(self, folder: Path) -> None:
        self.ledger, self.record, self._folder = ListLedger(), Record(), folder
        self.authorities, self._address = Authorities.found(folder / "authorities"), free_address()
        own = self.authorities.issue(SERVER, folder / SERVER)
        self.credentials = self.authorities.issue(SITE, folder / SITE)
        self._terms = Begin("job", "hashes", authority=Certificate.read(own.edge_authority).der)
        network, desk = TlsNetwork(own, {SERVER: self._address}, self._address), Desk()
        disk = desk, BlobStore(BlobFiles(folder)), PartFiles(folder, Waits())
        ports = ServerPorts(network, self.ledger, *disk, desk, desk, Waits())
        self.server = TrunkServer(SERVER, RUN, JOB, self._terms, TrunkHashes(Overflows()), 2, ports)
        self.state = self.server.archive.state

    async def hospital(self, **more_ports: Any) -> None:
        """It starts on an empty disk."""
        own, model, desk = self.credentials, HospitalHashes(JOB, SITE, Overflows()), Desk()
        with contextlib.closing(TlsNetwork(own, {SERVER: self._address})) as network:
            parts = [PartFiles(self._folder / each, Waits()) for each in ("parts", "settled")]
            disk = desk, *parts, self.record, desk, self.record
            ports = HospitalPorts(
                network, *disk, desk, desk, Waits(), random.Random(), **more_ports
            )
            keys = own.secret(), own.voucher(RUN)
            await Hospital(SITE, RUN, JOB, self._terms, model, *keys, ports, Policy()).run()

    @contextlib.asynccontextmanager
    async def paused_midway(self) -> AsyncIterator[Save]:
        """Yields a `Save` of the step that the hospital would submit next."""
        training = asyncio.create_task(self.hospital())
        await self.server.archive.until(lambda: self.state.saved >= 4)
        await self.ledger.append(encode(Pause(0)))
        await self.until(lambda: len(self.record.lines) == 2 * len(self.record.steps("submitted")))
        account = self.state.accounts[SITE]
        step = Step(StepId(SITE, account.incarnation, account.sequence), account.batches.total - 1)
        yield Save(step, SERVER, (SERVER,), 0, 0, account.batches.saved, DIGEST, DIGEST, 0, 0)
        assert not training.done()
        await stop(training)
        await self.ledger.append(encode(Resume(0)))

    def refusals(self) -> list[str]:
        facts = (item.fact for item in self.server.archive.feed(SITE, 0, 1000))
        return [fact.reason for fact in facts if isinstance(fact, Refused)]

    async def until(self, condition: Callable[[], object]) -> None:
        while not condition():
            await asyncio.sleep(0.01)


def play(folder: Path, story: Callable[[Scene], Awaitable[None]]) -> None:
    async def live() -> None:
        scene = Scene(folder)
        await race(scene.server.run(), story(scene))

    asyncio.run(asyncio.wait_for(live(), 60))
