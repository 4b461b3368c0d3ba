"""Four real ledger members, and stand-ins for the trunk servers that write and follow."""

import asyncio
import contextlib
import functools
import os
import secrets
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from splitledger.config.node import Member, NodeConfig
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.gateway import Gateway, MemberError, Peer, open_session
from splitledger.protocol.ports import LedgerUnavailableError
from splitledger.system.concurrency import stop
from tests.clusters import signal_group

MEMBERS = A, B, C, D = ["ledger-0", "ledger-1", "ledger-2", "ledger-3"]

RUN_MEMBER = """
import asyncio, logging, sys, msgspec
from splitledger.config.node import NodeConfig
from splitledger.ledger.member import process
process.LONGEST_RAFT_LOG = int(sys.argv[2]) if sys.argv[2:] else process.LONGEST_RAFT_LOG
logging.basicConfig(level="INFO", format="%(asctime)s %(message)s")
asyncio.run(process.run_member(msgspec.json.decode(sys.argv[1], type=NodeConfig)))
"""


def waited(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Lets pytest run a coroutine."""
    return functools.wraps(test)(lambda *args, **kwargs: asyncio.run(test(*args, **kwargs)))


async def until(condition: Callable[[], object], within_s: float = 180) -> None:
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(0.02)


class Server:
    """What the ledger sees of a trunk server."""

    def __init__(self, rig: "Rig", name: str) -> None:
        self.log: list[bytes] = []
        self.ledger = rig.client(name)
        self._tasks: list[asyncio.Task[None]] = []

    def start(self) -> None:
        self._tasks = [asyncio.create_task(self._follow())]

    async def stop(self) -> None:
        failures = [task.exception() for task in self._tasks if task.done()]
        await stop(*self._tasks)
        self._tasks = []
        assert not failures

    async def commit(self, entry: bytes) -> None:
        """Returns once it has read `entry` back from the log."""
        after = len(self.log)
        while entry not in self.log[after:]:
            with contextlib.suppress(LedgerUnavailableError, TimeoutError):
                await self.ledger.append(entry)
                await until(lambda: entry in self.log[after:], within_s=3)

    async def _follow(self) -> None:
        while True:
            with contextlib.suppress(LedgerUnavailableError):
                async for entries in self.ledger.follow(len(self.log)):
                    self.log += entries


class Rig:
    def __init__(self, folder: Path, server_count: int) -> None:
        self.folder = folder
        self.run = "test"
        # A loopback address of its own, so that tests that run side by side cannot share a port.
        host = ".".join(["127", *(str(1 + secrets.randbelow(250)) for _ in range(3))])
        self.addresses = {f"trunk-{i}": f"{host}:{7100 + i}" for i in range(server_count)}
        self.members = {
            name: Member(client=f"{host}:{7000 + i}", peer=f"{host}:{7010 + i}")
            for i, name in enumerate(MEMBERS)
        }
        authorities = Authorities.found(folder / "authorities")
        for name in [*MEMBERS, *self.addresses, "hospital-0"]:
            authorities.issue(name, self.credentials(name).folder, [host])
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.options: list[str] = []  # for `RUN_MEMBER`
        self.clients: list[EtcdLedger] = []
        self.servers = [Server(self, name) for name in self.addresses]

    def credentials(self, name: str) -> Credentials:
        return Credentials(self.folder / "credentials" / name)

    def client(
        self, name: str = "trunk-0", generation: int = 0, members: list[str] = MEMBERS, **more: Any
    ) -> EtcdLedger:
        addresses = [self.members[member].client for member in members]
        tls = self.credentials(name).client_context()
        self.clients.append(EtcdLedger(addresses, tls, generation, **more))
        return self.clients[-1]

    def session(self, name: str) -> aiohttp.ClientSession:
        return open_session(self.credentials(name).client_context())

    def state(self, name: str) -> Path:
        return self.folder / name

    def config(self, name: str) -> NodeConfig:
        return NodeConfig(
            name=name,
            run=self.run,
            job="unread",
            credentials=str(self.credentials(name).folder),
            state=str(self.state(name)),
            servers=self.addresses,
            members=self.members,
        )

    def start(self, *names: str) -> None:
        for name in names:
            config = msgspec.json.encode(self.config(name)).decode()
            self.start_program(name, [sys.executable, "-c", RUN_MEMBER, config, *self.options])

    def start_program(self, name: str, command: list[str]) -> None:
        with contextlib.suppress(FileNotFoundError):
            (self.state(name) / "waiting").unlink()
        with (self.folder / f"{name}.log").open("wb") as output:
            self.processes[name] = subprocess.Popen(
                command, stdout=output, stderr=output, process_group=0
            )

    def signal(self, number: signal.Signals, *names: str) -> None:
        """Sends it to all at once, and returns once it has taken effect on their etcds too."""
        for send in os.killpg, signal_group:
            for name in names:
                with contextlib.suppress(ProcessLookupError):
                    send(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.state(name))

    def back_up(self, name: str) -> None:
        """The disk as it is at one instant."""
        shutil.rmtree(self.folder / f"{name}.old", ignore_errors=True)
        running = [name] if name in self.processes else []
        self.signal(signal.SIGSTOP, *running)
        subprocess.run(["cp", "-a", self.state(name), self.folder / f"{name}.old"], check=True)
        self.signal(signal.SIGCONT, *running)

    def roll_back(self, name: str) -> None:
        self.wipe(name)
        subprocess.run(["cp", "-a", self.folder / f"{name}.old", self.state(name)], check=True)

    def damage(self, name: str) -> None:
        """Flips a bit in every 509 bytes of what etcd has written."""
        for path in self.state(name).glob("etcd-*/member/*/*"):
            with path.open("r+b") as file:
                content = bytearray(file.read(1 << 20))
                content[200::509] = bytes(byte ^ 4 for byte in content[200::509])
                file.seek(0)
                file.write(content)

    def output(self, name: str) -> str:
        """Of the member's latest process."""
        return (self.folder / f"{name}.log").read_text()

    def waiting(self, name: str) -> str:
        with contextlib.suppress(FileNotFoundError):
            return (self.state(name) / "waiting").read_text()
        return ""

    async def until_voting(self, *names: str) -> None:
        await until(lambda: all("voting" in self.output(n) and not self.waiting(n) for n in names))

    async def until_repaired(self) -> None:
        """All four vote in one cluster, and have on disk all that was committed before."""
        async with asyncio.timeout(180), self._gateways() as members:
            while True:
                await self.until_voting(*MEMBERS)
                with contextlib.suppress(MemberError, TimeoutError):
                    async with asyncio.timeout(10):
                        if len({(await member.probe()).cluster_id for member in members * 2}) == 1:
                            return
                await asyncio.sleep(0.1)

    async def peers(self) -> list[Peer]:
        async with self._gateways() as members:
            await members[0].probe()
            return await members[0].peers()

    async def leader(self) -> str:
        async with asyncio.timeout(180), self._gateways() as members:
            while True:
                for name, member in zip(MEMBERS, members, strict=True):
                    with contextlib.suppress(MemberError):  # it is starting another etcd
                        status = await member.status()
                        if status.leader == status.header.member_id:
                            return name

    @contextlib.asynccontextmanager
    async def _gateways(self) -> AsyncIterator[list[Gateway]]:
        async with self.session(A) as session:
            yield [Gateway(session, member.client) for member in self.members.values()]

    async def commit(self, *entries: bytes) -> None:
        async with asyncio.timeout(180):
            for entry in entries:
                await self.servers[0].commit(entry)

    async def assert_log(self, *expected: bytes) -> None:
        """A reader that starts afresh finds `expected`, and just what every server has read."""
        marker = secrets.token_bytes(8)
        await self.commit(marker)
        reader = Server(self, "trunk-0")
        following = asyncio.create_task(reader._follow())
        await until(lambda: marker in reader.log)
        await stop(following)
        for server in self.servers:
            shared = min(len(server.log), len(reader.log))
            assert server.log[:shared] == reader.log[:shared]
        assert [entry for entry in dict.fromkeys(reader.log) if entry in expected] == [*expected]


@contextlib.asynccontextmanager
async def idle_rig(folder: Path, server_count: int = 3) -> AsyncIterator[Rig]:
    rig = Rig(folder, server_count)
    try:
        yield rig
    finally:
        rig.kill(*rig.processes)
        for client in rig.clients:
            await client.close()
        for name in MEMBERS:  # etcd reserves 128 MB for its write-ahead log
            shutil.rmtree(rig.state(name), ignore_errors=True)
            shutil.rmtree(folder / f"{name}.old", ignore_errors=True)


@contextlib.asynccontextmanager
async def running_rig(folder: Path, server_count: int = 3) -> AsyncIterator[Rig]:
    async with idle_rig(folder, server_count) as rig:
        for server in rig.servers:
            server.start()
        rig.start(*MEMBERS)
        try:
            await rig.until_voting(*MEMBERS)
            yield rig
        finally:
            await asyncio.gather(*(server.stop() for server in rig.servers))
