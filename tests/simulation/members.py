"""The ledger's members: all of `ledger/member/` that decides anything, in front of `raft.py`.

A member's life, its startup, the rules, its member IDs, its recovery endpoint and what it keeps on
its disk are the production code. They are handed an etcd of the model in place of the program,
calls in place of HTTP, and a state folder in memory.
"""

import asyncio
import contextlib
import dataclasses
import fnmatch
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import PurePosixPath
from types import SimpleNamespace
from typing import Any
from unittest import mock

import msgspec
from aiohttp import ClientTimeout, web

from splitledger.config import node
from splitledger.config.job import MEMBERS
from splitledger.config.zones import NO_ZONES
from splitledger.ledger import client
from splitledger.ledger.member import disk, etcd, process, recovery_endpoint, startup
from splitledger.ledger.member.rules import Copy
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.ports import DamagedError
from splitledger.system.concurrency import first_cause
from tests.simulation.ledger import FakeGateway
from tests.simulation.oracle import RUN
from tests.simulation.raft import Drive, Etcd, Folder, Log
from tests.simulation.world import Process, World

Files = dict[str, Folder | bytes]

_PLACES = {name: node.Member(client=f"{name}:1", peer=f"{name}:2") for name in MEMBERS}
_MEMBERS: dict[Process, "Member"] = {}


class Member:
    def __init__(self, name: str, log: Log, spawn: Callable[[str], Process]) -> None:
        self.name = self.host = name
        self.log = log
        self.disk = Drive()
        self.credentials: Files = {}  # which no loss of the disk takes
        self.zones = NO_ZONES  # of its node file
        self.generation = FIRST_GENERATION
        self.process: Process | None = None
        self.etcd: Etcd | None = None  # its latest
        self.endpoint: _RecoveryEndpoint | None = None
        self.waits_for = ""
        self.has_settled = False  # since this was last cleared: an etcd came to vote with the log
        self.slowed_until_s = 0.0  # when the last work that began on a slow disk will end
        self.is_gone = self.is_excused = False
        self._world, self._spawn = log.world, spawn
        self._outages = 0

    def start(self) -> None:
        self.log.wires.dark.discard(self.host)
        self.process = self._spawn(self.name)
        _MEMBERS[self.process] = self
        self._task = self.process.create_task(self._run(self.process))

    def go_down(self, power: bool) -> None:
        self._outages += 1
        if power:
            self.log.wires.dark.add(self.host)
        if self.process:
            self.process.kill()
            self.process, self.etcd, self.endpoint, self.waits_for = None, None, None, ""
            self.log.wires.refresh()

    def come_up(self) -> None:
        self._outages -= 1
        if not self._outages and not self.is_gone:
            self._world.note(self.host, "starts")
            self.start()

    def image(self) -> Files:
        return copy_of(self.disk.files)

    def damaged_image(self) -> Files:
        """A file that fails its checksum counts as lost, and a damaged log ends early."""
        chance, image = self._world.chance, self.image()
        for name, file in self.disk.files.items():
            if isinstance(file, Folder):
                kept = file.records[: chance.randint(0, len(file.records))]
                image[name] = Folder(
                    kept, file.compacted, file.is_readable and chance.random() < 0.5
                )
            elif chance.random() < 0.5:
                del image[name]
        return image

    @property
    def is_settled(self) -> bool:
        """Its etcd votes and has the log, and the member has cleared what earlier ones left."""
        etcd = self.etcd
        return bool(etcd and etcd.runs and etcd.votes and etcd.leader and not self.waits_for)

    @property
    def progress(self) -> object:
        return self.process, self.etcd and self.etcd.applied

    def says(self) -> str:
        return self.waits_for

    async def _run(self, own: Process) -> None:
        paths = {"job": "", "credentials": "credentials", "state": "state"}
        config = node.NodeConfig(
            name=self.name, run=RUN, servers={}, members=_PLACES, zones=self.zones, **paths
        )
        core = SimpleNamespace(serials=())
        lists = SimpleNamespace(generation=self.generation, guard=lambda tls: tls, core=core)
        lists.succession = SimpleNamespace(seen_to_begin=None)
        trust = SimpleNamespace(revocations=lists, is_revoked=False, certificate_obstacle=None)
        try:
            await process._Member(config, trust, *[self.log] * 3).run()
        except Exception as error:
            story = "".join(traceback.format_exception(cause := first_cause(error)))
            self._world.require(not own.alive, f"crash: {self.host} stops with {cause!r}\n{story}")


def copy_of(files: Files) -> Files:
    return {
        name: dataclasses.replace(file, records=list(file.records))
        if isinstance(file, Folder)
        else file
        for name, file in files.items()
    }


@contextlib.contextmanager
def members_in(world: World) -> Iterator[None]:
    """Puts the stand-ins below in the place of what the ledger's code reaches the world by."""
    chance = SimpleNamespace(token_hex=lambda size: world.chance.randbytes(size).hex())
    stand_ins: dict[object, dict[str, object]] = {
        client: {"Gateway": FakeGateway},
        process: {
            "Credentials": lambda _: SimpleNamespace(server_context=lambda: None),
            "Gateway": FakeGateway,
            "keep_relieving": lambda *_: asyncio.Event().wait(),  # this Raft has no hand-over
            "RecoveryEndpoint": _RecoveryEndpoint,
            "RecoveryEndpoints": _RecoveryEndpoints,
            "ThreadWorkers": lambda *_: SimpleNamespace(run=_at_disk),
            "say_waiting": _say_waiting,
        },
        etcd: {
            "find_etcd": lambda: None,
            "require_to_fit": lambda *_: asyncio.sleep(0),
            "listen_addresses": lambda config: (f"{config.name}:1", f"{config.name}:2"),
            "flags": lambda _, folder, cluster: (folder, cluster),
            "running": _running,
        },
        startup: {"secrets": chance},
        recovery_endpoint: {"secrets": chance, "peer_certificate": lambda asker: asker},
        disk.Disk: {"time_a_sync": lambda _: 0.0},
        disk: {
            "secrets": chance,
            "sync_folder": lambda _: None,
            "Path": _Path,
            "files_in": _Path.glob,
            "make_folder": _Path.make_folder,
            "read_copy": _Path.read_copy,
            # No disk rots here while its etcd runs.
            "check_log": lambda _: 1 << 60,
            "read_line": lambda path: path.files.get(path.name),
            "write_durably": _Path.write,
            "with_checksum": bytes,
            "_give_unused_room_back": lambda _: None,
            "_sync_tree": lambda _: None,
            "_write_log_again": lambda _: None,
            "shutil": SimpleNamespace(rmtree=lambda path, **_: path.files.pop(path.name)),
        },
    }
    with contextlib.ExitStack() as stack:
        stack.callback(_MEMBERS.clear)
        for module, names in stand_ins.items():
            stack.enter_context(mock.patch.multiple(module, **names))
        yield


def _own() -> Member:
    """The member whose code is running."""
    return _MEMBERS[asyncio.get_running_loop()]


def _say_waiting(_: object, words: str) -> None:
    if asyncio.get_running_loop().alive:
        member = _own()
        member.waits_for = words
        member.has_settled |= not words
        member.log.world.note(member.host, f"waits for {words}" if words else "no longer waits")


# Its etcd.


@contextlib.asynccontextmanager
async def _running(_: None, flags: tuple["_Path", etcd.Cluster], *__) -> AsyncIterator[object]:
    member, (folder, cluster) = _own(), flags
    world, own = member.log.world, asyncio.get_running_loop()
    member.etcd = child = Etcd(member.log, own, member.disk, folder.files[folder.name])
    world.note(member.host, "starts an etcd, to", "bootstrap" if cluster.token else "join")
    starting = own.call_later(
        world.about(0.1), member.log.enter, child, cluster.urls, cluster.token
    )
    try:
        yield SimpleNamespace(wait=lambda: asyncio.shield(child.has_exited))
    finally:
        world.note(member.host, "has no etcd")
        world.seen["cluster renewed"] += own.alive and child.applied > process.LONGEST_RAFT_LOG
        starting.cancel()
        child.exit()


# Its disk.


async def _at_disk(function: Callable[..., object], *arguments: object) -> object:
    member = _own()
    takes_s = member.log.world.about(0.002 * member.disk.slowness)
    if member.disk.slowness > 1:
        member.slowed_until_s = max(member.slowed_until_s, member.log.world.now_s + takes_s)
    await asyncio.sleep(takes_s)
    is_starved = member.log.wires.starved[member.host] and member.log.world.chance.random() < 0.5
    if is_starved and function.__name__ != "note_reached":  # which sees to its own errors
        raise OSError("too many open files")
    return function(*arguments)


class _Path(PurePosixPath):
    """In the running member's `state` or `credentials`. An etcd's folder is one `Folder`."""

    @property
    def files(self) -> Files:
        return _own().disk.files if self.parts[0] == "state" else _own().credentials

    def glob(self, pattern: str) -> list["_Path"]:
        return [self / name for name in sorted(self.files) if fnmatch.fnmatchcase(name, pattern)]

    def exists(self) -> bool:
        return self.name in self.files

    def write(self, file: Folder | bytes) -> None:
        if _own().disk.failing:
            raise OSError("no space left on device")
        self.files[self.name] = file

    def make_folder(self) -> "_Path":
        if len(self.parts) == 2 and self.name.startswith("etcd"):
            self.write(Folder())
        return self

    def read_bytes(self) -> bytes:
        """Only a backup is read so, and only release 0.2.0 made those."""
        raise FileNotFoundError(self)

    def chmod(self, mode: int) -> None:
        pass

    def rename(self, target: "_Path") -> None:
        if self.name not in self.files:
            raise FileNotFoundError(self)
        self.files[str(target.relative_to("state"))] = self.files.pop(self.name)

    def read_copy(self) -> Copy | None:
        if not (folder := self.files[self.name]).is_readable:
            raise DamagedError("it fails its checksums")
        return folder.as_copy()


# The recovery endpoints.


class _RecoveryEndpoint(recovery_endpoint.RecoveryEndpoint):
    @contextlib.asynccontextmanager
    async def open(self, address: str, tls: None) -> AsyncIterator[None]:
        member = _own()
        member.endpoint = self
        try:
            yield
        finally:
            self.invitation.cancel()
            if member.endpoint is self:
                member.endpoint = None

    async def answer(self, asker: Process, question: str, body: bytes) -> bytes | None:
        async def read() -> bytes:
            return body

        request = SimpleNamespace(
            get_extra_info=lambda _: asker, read=read, match_info={"question": question}
        )
        with contextlib.suppress(web.HTTPGone):
            return (await self._answer(request)).body
        return None


class _RecoveryEndpoints(recovery_endpoint.RecoveryEndpoints):
    async def _ask(
        self, member: str, question: str, body: object, kind: Any, timeout: ClientTimeout
    ) -> Any:
        """The question may be lost, or else the answer. A paused member answers it late."""
        own, log = asyncio.get_running_loop(), self._session
        wires, answered = log.wires, own.create_future()
        other = next(each for each in _MEMBERS.values() if each.name == member)

        def arrive() -> None:
            if not wires.reaches(own.host, member) or member in wires.dark:
                return
            if other.endpoint and not (wires.starved[member] or wires.starved[own.host]):
                asking = other.endpoint.answer(own, question, msgspec.msgpack.encode(body))
                task = other.process.create_task(asking)
                task.add_done_callback(lambda _: task.cancelled() or reply(task.result()))
            elif not (other.process and other.process.pauses):
                reply(None)

        def reply(data: bytes | None) -> None:
            if wires.reaches(member, own.host):
                log.world.after(delay_s, lambda: answered.done() or answered.set_result(data))

        delay_s = 0 if member == own.host else wires.delay_s(own.host, member)
        log.world.after(delay_s, arrive)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout.sock_read):
                if data := await answered:
                    return msgspec.msgpack.decode(data, type=kind)
        return None
