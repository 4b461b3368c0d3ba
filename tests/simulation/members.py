"""The ledger's members: the production supervisor, in front of the etcds of `raft.py`.

Whether to bootstrap a cluster, and from which copy of the log, is decided by the real `Supervisor`,
`RecoveryEndpoint` and rules, on the real servers' high-water marks. What `member/process.py` does
around them is modelled: it runs one etcd until that is of no use, and deletes older folders once
that one votes.
"""

import asyncio
import contextlib
import copy
import traceback
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from unittest import mock

from splitledger.concurrency import first_cause, now_s, race
from splitledger.config import node
from splitledger.config.timing import MEMBER_PATIENCE_S, MEMBER_RETRY_S
from splitledger.ledger.member import progress
from splitledger.ledger.member import whereabouts as whereabouts_module
from splitledger.ledger.member.recovery_endpoint import (
    Invitation,
    RecoveryEndpoint,
    RecoveryEndpoints,
)
from splitledger.ledger.member.rules import Copy
from splitledger.ledger.member.supervisor import Admission, Supervisor
from splitledger.ledger.member.whereabouts import Whereabouts
from tests.simulation.network import FakeNetwork
from tests.simulation.oracle import RUN
from tests.simulation.raft import BEAT_S, MEMBERS, Drive, Etcd, Folder, Log
from tests.simulation.world import Process, World

_PLACES = {name: node.Member(client=f"{name}:1", peer=f"{name}:2") for name in MEMBERS}
_ANSWER_S = 1.0
_TURNS_APART = 4


@contextlib.contextmanager
def supervisors_in(world: World) -> Iterator[None]:
    """Gives the supervisor the seed's chance, and a file in memory for how far the log has come."""
    with (
        mock.patch.object(whereabouts_module, "random", world.chance),
        mock.patch.multiple(progress, Path=lambda folder: folder, write_durably=_OneFile.write),
    ):
        yield


class _OneFile:
    """A folder, and the only file in it."""

    _data = b"0"

    def __truediv__(self, name: str) -> "_OneFile":
        return self

    def read_bytes(self) -> bytes:
        return self._data

    def write(self, data: bytes) -> None:
        if asyncio.get_running_loop().alive:
            self._data = data


class Member:
    def __init__(
        self,
        name: str,
        log: Log,
        members: list["Member"],
        spawn: Callable[[str], Process],
        file: Sequence[str],
    ) -> None:
        self.name = self.host = name
        self.log = log
        self.members = members
        self.file = file  # the servers that its node file names
        self.disk = Drive()
        self.process: Process | None = None
        self.network: FakeNetwork | None = None
        self.endpoint: RecoveryEndpoint | None = None
        self.cluster: object = None  # of its latest etcd
        self.waits_for = ""
        self.is_gone = False
        self._world, self._spawn = log.world, spawn
        self._outages = 0
        self._credentials = _OneFile()

    def start(self, in_the_first_cluster: bool = False) -> None:
        self.log.wires.dark.discard(self.host)
        self.process = process = self._spawn(self.name)
        etcd = None
        if in_the_first_cluster:
            etcd = self.log.start(process, self.disk, self.log.cluster, votes=True)
        self._task = process.create_task(self._run(process, etcd))

    def go_down(self, power: bool) -> None:
        self._outages += 1
        if power:
            self.log.wires.dark.add(self.host)
        if self.process:
            self.process.kill()
            self.process = self.endpoint = None
            self.log.wires.refresh()

    def come_up(self) -> None:
        self._outages -= 1
        if not self._outages and not self.is_gone:
            self._world.note(self.host, "starts")
            self.start()

    def image(self) -> list[Folder]:
        return [copy.copy(folder) for folder in self.disk.folders]

    def damaged_image(self) -> list[Folder]:
        """A folder that fails its checksums counts as lost, and a damaged log ends early."""
        chance = self._world.chance
        for folder in (image := self.image()):
            folder.is_readable &= chance.random() < 0.5
            folder.held, folder.tail = chance.randint(folder.trimmed, folder.held), ()
        return image

    @property
    def progress(self) -> object:
        return self.process

    @property
    def is_excused(self) -> bool:
        return True

    def hears(self, other: "Member") -> bool:
        is_awake = other.process is not None and not other.process.pauses
        is_starved = self.log.wires.starved[self.host] or self.log.wires.starved[other.host]
        return is_awake and not is_starved and self.log.are_linked(self.host, other.host)

    async def _run(self, process: Process, etcd: Etcd | None) -> None:
        self.network = network = FakeNetwork(self.log.wires, process, self.file)
        servers = {server: f"{server}:1" for server in self.file}
        paths = {"job": "", "credentials": self._credentials, "state": ""}
        config = node.NodeConfig(name=self.name, run=RUN, servers=servers, members=_PLACES, **paths)
        whereabouts = Whereabouts(config, network)
        try:
            await race(self._live(process, whereabouts, etcd), whereabouts.run())
        except Exception as error:
            story = "".join(traceback.format_exception(cause := first_cause(error)))
            complaint = f"crash: {self.host} stops with {cause!r}\n{story}"
            self._world.require(not process.alive, complaint)

    async def _live(self, process: Process, whereabouts: Whereabouts, etcd: Etcd | None) -> None:
        supervisor = _Supervisor(self, whereabouts)
        while True:
            if etcd:
                self.cluster = etcd.cluster
                await self._until_useless(etcd)
                self._world.note(self.host, "gives its etcd up")
                etcd.is_stopped = True
            while self.disk.failing:
                await asyncio.sleep(0.5)
            self.endpoint = RecoveryEndpoint(
                self.name, self._read_copies(), whereabouts.progress.reached, 0
            )
            way_in = await supervisor.way_in(self.endpoint)
            self.endpoint, self.waits_for = None, ""
            etcd = self._start_etcd(process, way_in)

    def _read_copies(self) -> list[Copy]:
        folders = [folder for folder in self.disk.folders if folder.term]
        self.disk.folders, useful = [], []
        for folder in sorted(folders, key=lambda each: each.as_copy().rank, reverse=True):
            read = folder.as_copy()
            if not (read.is_readable and any(other.supersedes(read) for other in useful)):
                useful.append(read)
                self.disk.folders.append(folder)
        return useful

    def _start_etcd(self, process: Process, way_in: Invitation | Admission) -> Etcd:
        log = self.log
        if isinstance(way_in, Admission):
            self._world.note(self.host, "joins")
            self._world.seen["member joined"] += 1
            return log.start(process, self.disk, log.cluster, votes=False)
        bootstrap = way_in.bootstrap
        self._world.note(self.host, "bootstraps at", bootstrap.position, "with", *way_in.nonces)
        self._world.seen[f"ledger bootstrapped by {len(way_in.nonces)}"] += 1
        cluster = log.cluster_bootstrapped(bootstrap.lineage, bootstrap.trimmed, way_in.carried)
        cluster.retired = bootstrap.retired
        return log.start(process, self.disk, cluster, votes=True)

    async def _until_useless(self, etcd: Etcd) -> None:
        committed_s = now_s()
        while True:
            await asyncio.sleep(2 * BEAT_S)
            if etcd in self.log.committing():
                committed_s = now_s()
                if etcd.votes and etcd.folder.term:
                    self.disk.folders = [etcd.folder]
                continue
            others = [each for each in self.members if each is not self and self.hears(each)]
            has_moved_on = self.log.committing() and self.log.cluster is not etcd.cluster
            may_agree = etcd.votes and any(each.cluster is etcd.cluster for each in others)
            is_stranded = not may_agree and not self.log.committing()
            is_awaited = any(each.endpoint for each in others)
            turns = 1 if has_moved_on or is_stranded or is_awaited else _TURNS_APART
            if others and now_s() - committed_s > turns * MEMBER_PATIENCE_S:
                return

    def say_waiting(self, on: str) -> None:
        if on != self.waits_for:
            self._world.note(self.host, "waits for", on)
        self.waits_for = on


class _Supervisor(Supervisor):
    def __init__(self, member: Member, whereabouts: Whereabouts) -> None:
        super().__init__(whereabouts, None, member.network, member.say_waiting)
        self.endpoints = _RecoveryEndpoints(member, whereabouts)
        self._member = member

    async def _join(self) -> Admission:
        member = self._member

        def is_welcome() -> bool:
            quorum = [etcd.process for etcd in member.log.committing()]
            return any(member.hears(other) for other in member.members if other.process in quorum)

        while True:
            await asyncio.sleep(MEMBER_RETRY_S)
            if is_welcome():
                with contextlib.suppress(TimeoutError):
                    await self._refresh()
                    if is_welcome():
                        return Admission(list(MEMBERS), 0)


class _RecoveryEndpoints(RecoveryEndpoints):
    def __init__(self, member: Member, whereabouts: Whereabouts) -> None:
        super().__init__(whereabouts, None)
        self._member = member

    async def _ask(self, member: str, question: str, body: Any, *_: object) -> Any:
        """The question may be lost, or else the answer to it."""
        other = self._member.members[MEMBERS.index(member)]
        if (
            not await self._crosses_to(other)
            or not other.endpoint
            or other.endpoint.invitation.done()
        ):
            return None
        match question:
            case "nonce":
                reply = other.endpoint.nonce
            case "copies":
                reply = other.endpoint.copies if body == other.endpoint.nonce else None
            case "invitation":
                reply = other.endpoint.accept(body)
        return reply if await self._crosses_to(other) else None

    async def _crosses_to(self, other: Member) -> bool:
        wires = self._member.log.wires
        await asyncio.sleep(wires.delay_s(self._member.host, other.host))
        if self._member.hears(other):
            return True
        if other.process or other.host in wires.dark:
            await asyncio.sleep(_ANSWER_S)
        return False
