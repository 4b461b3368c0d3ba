"""One node's copy of the queue, which a test fills. No process, ledger or other node runs."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import MEMBERS
from splitledger.config.node import NodeConfig
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.jobs import commands, consent, duties
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_api import QueueApi
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.site import Site
from splitledger.jobs.start import SiteForOneJob
from splitledger.operations.provision import provision
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import AskQueue
from splitledger.protocol.notices import (
    Answer,
    Close,
    Imported,
    Kept,
    Notice,
    Offer,
    Open,
    Plan,
    Statement,
    Warranted,
    signed,
)
from splitledger.protocol.ports import LinkError
from splitledger.protocol.queue import Queued
from splitledger.protocol.roster import Place, Roster
from splitledger.storage.files import make_folder
from splitledger.system.concurrency import Waits
from tests.clusters import write_job

SITE, SERVERS = "hospital-0", ("trunk-0", "trunk-1", "trunk-2", "trunk-3")


@pytest.fixture(scope="module")
def alliance(tmp_path_factory: pytest.TempPathFactory) -> RunFolder:
    home = tmp_path_factory.mktemp("alliance")
    write_job(home, "studies = [64]", "trunk_servers = 2")
    hosts = [f'{name} = "127.251.0.{n + 1}"' for n, name in enumerate([*MEMBERS, *SERVERS])]
    (home / "alliance.toml").write_text("\n".join(['job = "job.toml"', "[hosts]", *hosts]))
    provision(home / "alliance.toml", folder := RunFolder(home / "alliance"), is_trial=True)
    return folder


def signed_by(alliance: RunFolder, author: str, statement: Statement) -> Notice:
    kit = alliance if author == OPERATOR else alliance.kit(author)
    who = Credentials(kit.credentials(author))
    if isinstance(statement, Warranted):
        statement = Authorities(alliance.authorities).warrant(statement)
    return signed(statement, Certificate.read(who.certificate).der, read_key(who.key))


def _read(alliance: RunFolder, copy: QueueReplica, *notices: Notice) -> None:
    for notice in signed_by(alliance, "trunk-0", Imported(copy.config.run)), *notices:
        copy.take(copy.count, [Record(10 * (1 + copy.count), encode(notice))])


async def extend(alliance: RunFolder, copy: QueueReplica, *notices: Notice) -> None:
    """Has the copy read the notices, as if they had come next in the ledger."""
    _read(alliance, copy, *notices)
    await copy.save()


class Lonely:
    def __init__(self, alliance: RunFolder, home: Path, name: str) -> None:
        self._alliance = alliance
        original = alliance if name == OPERATOR else alliance.kit(name)
        kit = RunFolder(shutil.copytree(original.root, home / name))
        self.copy = copy = QueueReplica(kit.node_file(name))
        self.first, self.state = copy.config.run, make_folder(Path(copy.config.state))
        self.contacts = Contacts(copy, copy.config.queue_egress_path)
        self.contacts.with_each = mock.AsyncMock(return_value=[])
        self.contacts.say = self.says

    async def hears(self, author: str, statement: Statement) -> Queued:
        await extend(self._alliance, self.copy, signed_by(self._alliance, author, statement))
        return self.copy.queue.by_run[statement.run]

    async def says(self, statement: Statement) -> bool:
        await extend(self._alliance, self.copy, self.copy.sign(statement))
        return True

    async def answers(self, job: Queued, says: Any) -> Queued:
        await self.says(consent.answer(self.copy, job, says))
        return self.copy.job(job.run)

    async def hears_of(self, plan: Plan) -> Queued:
        return await self.hears(OPERATOR, Offer(plan.run, self.copy.queue.next_attempt, plan))

    async def hears_of_an_offer(self, servers: int = 2) -> Queued:
        text, queue = f"studies = [64]\ntrunk_servers = {servers}", self.copy.queue
        addresses = {name: self.copy.config.servers[name] for name in SERVERS[:servers]}
        name = f"job-{queue.next_attempt}"
        return await self.hears_of(Plan(self.first, name, text, "stand-in", {}, addresses))

    async def hears_it_open(self, run: str) -> Queued:
        """Any other job gives way. A site that has not answered is approved for, without a seal."""
        for other in (each for each in self.copy.queue.open if each.run != run):
            await self.hears("trunk-0", Close(other.run, other.turn, gives_way=True))
        for site in (job := self.copy.job(run)).unanswered:
            await self.hears(site, Answer(run, "approved", bytes(16)))
        job = await self.hears("trunk-0", Open(run, job.attempt, job.turn + 1))
        assert job.is_open
        return job

    async def hears_it_end(
        self,
        run: str,
        failure: str = "",
        hospitals: tuple[str, ...] = (SITE,),
        has_final_snapshot: bool | None = None,
        known: tuple[str, ...] = (),
    ) -> Queued:
        turn = (await self.hears_it_open(run)).turn
        is_final = not failure if has_final_snapshot is None else has_final_snapshot
        job = await self.hears("trunk-0", Close(run, turn, failure, hospitals, is_final, known))
        return await self.hears("trunk-0", Kept(run, turn, job.end))

    async def hears_that_first_has_finished(self) -> None:
        await self.hears_it_end(self.first)

    async def hears_that_a_job_has_begun(self, servers: int = 2) -> Queued:
        return await self.hears_it_open((await self.hears_of_an_offer(servers)).run)

    def as_site(self, command: str = "serve") -> Site:
        return (SiteForOneJob if command == "start" else Site)(
            self.copy, self.contacts, "text", None
        )


Lonelies = Callable[[str], Lonely]


@pytest.fixture
def lonely(alliance: RunFolder, tmp_path: Path) -> Iterator[Lonelies]:
    def make(name: str) -> Lonely:
        stack.enter_context((node := Lonely(alliance, tmp_path, name)).contacts)
        return node

    with contextlib.ExitStack() as stack:
        yield make


@pytest.fixture
def node(lonely: Lonelies, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Lonely:
    """A hospital that has a mirror."""
    monkeypatch.setattr(duties, "LOOK_S", 0)
    node = lonely(SITE)
    own = read_toml(path := node.copy.node_file, NodeConfig)
    write_toml(path, replace(own, mirror=str(make_folder(tmp_path / "share"))))
    node.copy = QueueReplica(path)
    return node


class Apis:
    """The four servers' real APIs, which every `Contacts` reaches without a network."""

    def __init__(self, alliance: RunFolder, lonely: Lonelies) -> None:
        self.down: set[str] = set()
        self.cut_off: set[str] = set()  # from the ledger
        self.lying: set[str] = set()  # each keeps a queue of its own, and calls that current
        self._alliance, self.nodes = alliance, {name: lonely(name) for name in SERVERS}
        asyncio.run(self._start())

    async def _start(self) -> None:
        self.apis = {name: self.api_of(name) for name in SERVERS}
        await self.append()

    async def append(self, *notices: Notice) -> None:
        """All read them at once, as a ledger has one order, and these APIs call it current."""
        copies = [self.nodes[name].copy for name in self.nodes.keys() - self.cut_off - self.lying]
        for copy in copies:
            _read(self._alliance, copy, *notices)
        for copy in copies:
            await copy.save()

    async def all(self, story: Callable[[Lonely], Coroutine[Any, Any, Any]]) -> Any:
        """Tells it to every server that follows the ledger."""
        names = self.nodes.keys() - self.cut_off - self.lying
        return [await story(self.nodes[name]) for name in names].pop()

    def api_of(self, server: str) -> QueueApi:
        """Returns the API of a server that has just started."""

        async def read_to_the_end() -> bool:
            return server not in self.cut_off

        async def submit(notice: Notice) -> bool:
            if server in self.lying:
                await extend(self._alliance, copy, notice)
            elif server not in self.cut_off:
                await self.append(notice)
            return server not in self.cut_off

        follower = mock.Mock(
            position=0, stored_to=0, read_to_the_end=read_to_the_end, submit=submit
        )
        api = QueueApi(copy := self.nodes[server].copy, follower, Waits(), bool)
        api.withdrawals.read()
        return api

    @contextlib.asynccontextmanager
    async def opened(
        self, caller: QueueReplica, server: str, opening: Any, *_: object
    ) -> AsyncIterator[object]:
        if server in self.down:
            raise LinkError(f"{server} is down")
        api, channel = self.apis[server], mock.AsyncMock(peer=caller.config.name)
        channel.peer_serial = caller.serial.to_bytes(20)
        if isinstance(opening, AskQueue):
            await api._tell(channel, opening)
            news, payload = channel.send.call_args.args
            channel.receive.return_value, channel.receive_payload.return_value = news, payload
        else:
            await api._take(channel, opening)
        yield channel


@pytest.fixture
def apis(alliance: RunFolder, lonely: Lonelies, monkeypatch: pytest.MonkeyPatch) -> Apis:
    apis = Apis(alliance, lonely)
    monkeypatch.setattr(Contacts, "opened", lambda own, *words: apis.opened(own._copy, *words))
    monkeypatch.setattr(commands, "QUEUE_PATIENCE_S", 0)
    return apis


def played(story: Callable[[], Coroutine[Any, Any, None]]) -> None:
    asyncio.run(story())


def ready(**more: object) -> mock.Mock:
    """The status of a server's own process."""
    usual = {"ready": True, "closed": False, "finished": False, "stopped": False, "most_jobs": 9}
    usual |= {"paused": False, "cancelled": False, "limits": {}, "releases": {}}
    status = mock.Mock(durable=0, position=0, saved=0, retired=[], snapshots=[], waiting={})
    status.configure_mock(**usual | more)
    status.generation.number, status.saved_by_hospital = 0, {}
    status.roster = Roster({name: Place() for name in SERVERS[:2]}, 2)
    return status
