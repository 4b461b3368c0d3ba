"""A node's conversations with the trunk servers about the queue.

Whoever says something tells every server at once. Besides, each node asks one server after another
for news, and hands it the notices that it lacks. So a notice that has reached one server reaches
every node, and a server that has lost its disk is filled again.

A hospital hands on only its own notices, and all that it sends goes through its boundary.
"""

import asyncio
import contextlib
import itertools
import operator
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from splitledger.concurrency import Waits, now_s
from splitledger.config.node import role_of
from splitledger.config.timing import (
    ABSENT_S,
    QUEUE_GOSSIP_S,
    QUEUE_HOLD_S,
    QUEUE_LOOK_S,
    timing,
)
from splitledger.hospital.boundary import Outlet
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import CORE_ROLES
from splitledger.installation import code
from splitledger.installation.copy import Copy, Slot, readable
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import (
    AskQueue,
    AskRevoked,
    CompareBackup,
    Done,
    FetchCode,
    QueueNews,
    Revoked,
    StoreCode,
)
from splitledger.protocol.notices import (
    Answer,
    Notice,
    Offer,
    Plan,
    Removed,
    Serving,
    SiteNotice,
    SiteReport,
    Statement,
    key_of,
)
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.protocol.release import QUEUE
from splitledger.transport.network import TlsNetwork

_LONGEST_S = 60.0  # of a conversation that carries no code
Opening = AskQueue | AskRevoked | FetchCode | StoreCode | CompareBackup | Notice


@dataclass
class _Heard:
    """What this node has heard about the queue from one server."""

    process: bytes = b""
    count: int = 0
    has_more: bool = False
    shared: dict[Slot, Statement] = field(default_factory=dict)  # that it has, and we have too


class Contacts(contextlib.ExitStack):
    def __init__(self, copy: Copy, egress_path: Path, network: TlsNetwork | None = None) -> None:
        """`egress_path` is for a hospital's record of what it sends."""
        super().__init__()
        config, own = copy.config, copy.credentials
        own.require_valid(config.name)
        self.network = network or TlsNetwork(own, config.servers, proxy=config.proxy, job=QUEUE)
        self.callback(self.network.close)
        self.network.learn(copy.servers)
        self.saved: dict[str, int] = {}  # the most steps that any server has told of, by run
        self.waiting: dict[str, str] = {}  # what each server last said that it waits for
        self.is_left_open = False  # some server has said so of the first job
        self._copy, self._name = copy, config.name
        self._heard: dict[str, _Heard] = {}
        self._missed_since_s: dict[str, float] = {}
        self._absent: set[str] = set()
        self._egress = None
        if role_of(config.name) == "hospital":
            self._egress = EgressFile(egress_path, own.secret(), Waits())
            self.callback(self._egress.close)

    @property
    def servers(self) -> list[str]:
        self.network.move(known := self._copy.servers)
        return [each for each in self.network.servers if each in known and each != self._name]

    @property
    def absent(self) -> tuple[str, ...]:
        """The servers that have failed to answer for so long that they may be gone for good."""
        return tuple(sorted(self._absent.intersection(self.servers)))

    @property
    def silent(self) -> list[str]:
        """The servers that have never answered this process."""
        return sorted(self.servers - self.waiting.keys())

    @property
    def has_heard_another(self) -> bool:
        """Of a server. Alone, its copy may be so old that it would begin a cancelled job."""
        return self._copy.survive_a_loss([self._name, *self.waiting])

    @property
    def has_heard_all(self) -> bool:
        """Whether this copy has every notice that was in two zones when this process began.

        A restored hospital waits for all, as one of the two may leave out what it has answered.
        """
        if self.silent and self._copy.may_be_restored:
            return False
        servers, silent = self._copy.servers, self.silent
        machines = Machines.at(servers, self._copy.config.zones)  # which no lying server has named
        has_zones = all(map(machines.zone_of, silent))
        counts = machines.count_machines, *[machines.count_zones] * has_zones
        return any(count(silent) <= min(1, max(0, count(servers) - 2)) for count in counts)

    def unaware_of(self, removal: Removed) -> list[str]:
        """The servers that may yet begin a job that needs the removed one, or have done so."""
        key = key_of(removal, "")
        slots = [slot for slot in self._copy.held if slot[0] == key]

        def has_it(heard: _Heard) -> bool:
            return removal in map(heard.shared.get, slots) and not heard.has_more

        return [server for server in self.servers if not has_it(self._heard.get(server, _Heard()))]

    async def say(
        self, statement: Statement, is_due: Callable[[], bool] = lambda: True
    ) -> list[str]:
        """Returns the servers that have it on their disks."""
        if not (notice := await self._copy.say(statement, is_due)):
            return []
        return await self.with_each(lambda server: self._hand(server, notice))

    async def compare_with_all(self) -> list[str]:
        """Also with the servers of which it only now hears."""
        asked = self.servers
        answered = await self.with_each(self._compare)
        new = [server for server in self.servers if server not in asked]
        return answered + await self.with_each(self._compare, new) if new else answered

    async def with_each(
        self, talk: Callable[[str], Awaitable[object]], servers: list[str] | None = None
    ) -> list[str]:
        """Returns the servers with which that went well."""

        async def tried(server: str) -> bool:
            with contextlib.suppress(LinkError, TimeoutError):
                await talk(server)
                return True
            return False

        servers = servers or self.servers
        return list(itertools.compress(servers, await asyncio.gather(*map(tried, servers))))

    async def keep_comparing(self) -> None:
        """The servers go round each other quickly. Any other node waits at one for its news."""
        is_server = role_of(self._name) == "trunk"
        for turn in itertools.count(random.randrange(1 << 16)):
            if servers := self.servers:
                server = servers[turn % len(servers)]
                try:
                    await self._compare(server)
                    self._missed_since_s.pop(server, None)
                    self._absent.discard(server)
                    if not is_server:
                        await self._compare(server, may_wait=True)
                except (LinkError, OSError):
                    if now_s() > self._missed_since_s.setdefault(server, now_s()) + ABSENT_S:
                        self._absent.add(server)
            await asyncio.sleep(QUEUE_GOSSIP_S if is_server else QUEUE_LOOK_S)

    async def fetch_code(self, plan: Plan, folder: Path) -> bool:
        """Tries each server once, and returns whether the code is here."""
        for server in random.sample(servers := self.servers, len(servers)):
            if not code.is_here(plan, folder):
                with contextlib.suppress(LinkError, TimeoutError):
                    longest_s = _LONGEST_S + sum(f.size_bytes for f in plan.files.values()) / 1e5
                    async with self.opened(server, FetchCode(plan.run), longest_s) as channel:
                        await code.receive(channel, plan, folder, checks=bool(self._egress))
        return code.is_here(plan, folder)

    async def store_code(self, server: str, plan: Plan, folder: Path) -> None:
        async with self.opened(server, StoreCode(plan.run), None) as channel:
            await code.send(channel, plan, folder)
            await channel.receive(Done)

    async def revoked(self, server: str) -> Revoked:
        async with self.opened(server, AskRevoked()) as channel:
            return await channel.receive(Revoked)

    async def _compare(self, server: str, may_wait: bool = False) -> None:
        news, until_s = await self._hear(server, may_wait), now_s() + _LONGEST_S
        while news.has_more:
            if now_s() > until_s:
                raise LinkError(f"{server} has yet more to tell of the queue")
            news = await self._hear(server, may_wait=False)
        self.waiting[server] = news.waiting
        self.is_left_open |= news.is_left_open
        for run in news.saved.keys() & self._copy.queue.by_run.keys():
            self.saved[run] = max(news.saved[run], self.saved.get(run, 0))
        for notice in self._lacking_in(self._heard[server].shared):
            try:
                await self._hand(server, notice)
            except DeclinedError as declined:
                if declined.reason != "not-found":  # it has yet to hear of that notice's job
                    raise

    async def _hear(self, server: str, may_wait: bool) -> QueueNews:
        """Takes one page of notices, and first the revocations that bear on them."""
        heard, copy = self._heard.setdefault(server, _Heard()), self._copy
        longest_s = QUEUE_HOLD_S + timing().silence_s if may_wait else _LONGEST_S
        asked = AskQueue(heard.process, heard.count, may_wait)
        async with self.opened(server, asked, longest_s) as channel:
            news = await channel.receive(QueueNews)
            payload = await channel.receive_payload(news.size_bytes)
        try:
            page = readable(msgspec.msgpack.decode(payload, type=list[msgspec.Raw]))
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise LinkError(f"{server} has sent a queue that cannot be read: {error}") from None
        if any(map(operator.gt, news.revoked, copy.revoked)):
            copy.take_lists(lists := await self.revoked(server))
            await self.network.trust.revocations.take(lists)
        told = {copy.slot_of(notice): notice for notice in page}
        await copy.take([notice for slot, notice in told.items() if notice != copy.held.get(slot)])
        shared = heard.shared if news.process == heard.process else {}
        for slot in told.keys() & copy.held.keys():
            if told[slot].statement == (ours := copy.held[slot].statement):
                shared[slot] = ours
        self._heard[server] = _Heard(news.process, news.heard, news.has_more, shared)
        return news

    def _lacking_in(self, shared: dict[Slot, Statement]) -> list[Notice]:
        lacking = [
            notice
            for slot, notice in self._copy.held.items()
            if shared.get(slot) != notice.statement and may_hand_on(self._name, slot[1])
        ]
        return sorted(lacking, key=lambda notice: not isinstance(notice.statement, Offer))

    async def _hand(self, server: str, notice: Notice) -> None:
        async with self.opened(server, notice) as channel:
            await channel.receive(Done)

    @contextlib.asynccontextmanager
    async def opened(
        self, server: str, opening: Opening, longest_s: float | None = _LONGEST_S
    ) -> AsyncIterator[Channel]:
        async with asyncio.timeout(longest_s), self.network.dial(server) as channel:
            if self._egress is None:
                await channel.send(opening)
            else:
                await Outlet(self._name, channel, self._egress, {}).send(_outgoing(opening))
            yield channel


def may_hand_on(caller: str, author: str) -> bool:
    """A revoked certificate can still sign, so only the core hands on what others have said."""
    return caller == author or role_of(caller) in CORE_ROLES


def _outgoing(opening: Opening) -> AskQueue | AskRevoked | FetchCode | SiteNotice:
    if isinstance(opening, Notice):
        assert isinstance(opening.statement, Answer | SiteReport | Serving)
        return SiteNotice(opening.statement, opening.certificate, opening.proof)
    assert not isinstance(opening, StoreCode | CompareBackup)
    return opening
