"""A node's conversations with the trunk servers about the queue.

A node hands a notice to any one server, which puts it in the ledger. It asks the servers for the
records that follow its own. A server is *current* if it has read the ledger to its end since it was
asked, so its answer has all that was decided before the question.

A node that lacks many records fetches one page at a time, whichever server it is from, and keeps
each page. So a thin link carries each record once, however many servers there are.

All that a hospital sends goes through its boundary.
"""

import asyncio
import contextlib
import itertools
import logging
import operator
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import msgspec

from splitledger.config.node import role_of
from splitledger.config.timing import QUEUE_HOLD_S, QUEUE_LOOK_S, timing
from splitledger.hospital.boundary import Outlet
from splitledger.hospital.egress import EgressFile
from splitledger.jobs import code
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.alliance import Record, chain_after
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import (
    AskEarlier,
    AskQueue,
    AskRenewal,
    AskRevoked,
    Done,
    FetchCode,
    LookAround,
    QueueNews,
    Renewed,
    Revoked,
    StoreCode,
    Surroundings,
    SwapRenewals,
)
from splitledger.protocol.notices import (
    Answer,
    Notice,
    Plan,
    SiteNotice,
    SiteStatement,
    Statement,
)
from splitledger.protocol.ports import Channel, LinkError
from splitledger.protocol.release import QUEUE
from splitledger.system.concurrency import Waits, now_s
from splitledger.transport.bypass import Bypass
from splitledger.transport.network import TlsNetwork

log = logging.getLogger(__name__)

_LONGEST_S = 60.0  # of a conversation that carries no code
_OfTheCore = AskEarlier | StoreCode | LookAround | SwapRenewals
Opening = AskQueue | AskRevoked | AskRenewal | FetchCode | Notice | _OfTheCore


class Contacts(contextlib.ExitStack):
    def __init__(
        self, copy: QueueReplica, egress_path: Path, network: TlsNetwork | None = None
    ) -> None:
        """`egress_path` is for a hospital's record of what it sends."""
        super().__init__()
        config, own = copy.config, copy.credentials
        own.require_valid(config.name)
        self.network = network or TlsNetwork.of(config, own, job=QUEUE)
        self.callback(self.network.close)
        self.network.learn(copy.servers)
        self.saved: dict[str, int] = {}  # the most steps that any server has told of, by run
        self.waiting: dict[str, str] = {}  # what each server last said that it waits for
        self.current: set[str] = set()  # the servers that have given this process such an answer
        self.withdrawals: dict[str, list[tuple[str, Answer]]] = {}  # that each server holds
        self.called_s: dict[str, dict[str, float]] = {}  # by server: when each site last called it
        self.fetches = 0  # of some job's code, that are under way
        self._copy, self._name = copy, config.name
        self._is_disputed = False  # by half of the servers, when all were last asked
        self._bypasses: dict[str, Bypass] = {}  # at a trunk server, by run
        self._fetching = asyncio.Lock()  # a page
        self._egress = None
        if role_of(config.name) == "hospital":
            self._egress = EgressFile(egress_path, own.secret(), Waits())
            self.callback(self._egress.close)

    @property
    def servers(self) -> list[str]:
        self.network.move(known := self._copy.servers)
        return [each for each in self.network.servers if each in known and each != self._name]

    @property
    def silent(self) -> list[str]:
        """The servers that have never answered this process."""
        return sorted(self.servers - self.waiting.keys())

    @property
    def has_heard_all(self) -> bool:
        """Whether it knows of every command that had succeeded when this process began."""
        return self._are_few_silent() and self.are_two_current

    @property
    def are_two_current(self) -> bool:
        """Whether two machines have told of all that the ledger has, in case one of them lies."""
        count = Machines.at(servers := self._copy.servers).count_machines
        return count(servers.keys() & self.current) >= min(2, count(servers))

    @property
    def may_lack_a_withdrawal(self) -> bool:
        """Whether this hospital may have lost one that only a silent server and a liar hold."""
        is_in_doubt = bool(self._egress and self.silent) and self._copy.may_be_restored
        return is_in_doubt and not (self.has_heard_all and self._copy.is_handed_over)

    @property
    def awaited(self) -> str:
        """Names whom it waits for, until it has heard all."""
        return "the ledger" if self._are_few_silent() else ", ".join(self.silent)

    def _are_few_silent(self) -> bool:
        """Says whether some server has answered of any two zones that hold a withdrawal."""
        servers, silent = self._copy.servers, self.silent
        machines = Machines.at(servers, self._copy.config.zones)  # which no lying server has named
        return machines.are_few(silent, among=servers)

    def bypass_for(self, run: str) -> Bypass:
        """Returns the way round a cut that would hide all but one zone of the job's servers."""

        def can_do_without(servers: set[str]) -> bool:
            job = self._copy.queue.by_run.get(run)
            return not job or self._copy.survive_a_loss({*job.roster} - servers)

        return self._bypasses.setdefault(run, self.network.new_bypass(can_do_without))

    async def say(self, statement: Statement) -> bool:
        """Returns whether the statement has counted, or cannot. False means unknown."""
        copy = self._copy
        notice, servers = copy.sign(statement), random.sample(self.servers, len(self.servers))

        def is_decided() -> bool:
            return copy.queue.is_founded and not copy.queue.would_count(notice)

        for server in sorted(servers, key=self.current.__contains__, reverse=True):
            if not is_decided():
                with contextlib.suppress(LinkError, TimeoutError):  # another may do better
                    await self.hand(server, notice)
                    await self._compare(server)
        return is_decided()

    async def hand(self, server: str, notice: Notice) -> None:
        async with self.opened(server, notice) as channel:
            await channel.receive(Done)

    async def compare_with_all(self) -> list[str]:
        """Brings the copy up to date, and returns the servers that have answered.

        `recover` and a restore can take records back, and a liar can make some up. So a copy that
        is no part of the servers' queue is replaced, unless as many of them agree with it.
        """
        others: dict[str, list[Record] | None] = {}
        asked: set[str] = set()

        async def compare(server: str) -> None:
            others[server] = await self._compare(server, reads_on=True)

        while new := [server for server in self.servers if server not in asked]:
            asked.update(new)
            await self.with_each(compare, new)
        differing = [records for records in others.values() if records is not None]
        self._is_disputed = 2 * len(differing) >= len(others)
        if 2 * len(differing) > len(others):
            log.warning("The trunk servers' queue lacks some of what they have told this node.")
            self._copy.take(0, max(differing, key=differing.count))
            await self._save()
            await self.with_each(compare, [name for name in others if others[name] is not None])
        return [server for server in self.network.servers if server in others]

    async def confirm(self) -> bool:
        """Returns whether the copy is still as it was after all the servers have been asked."""
        count, chain = self._copy.count, self._copy.chain
        await self.compare_with_all()
        return self._copy.queue.chains[count : count + 1] == [chain] and not self._is_disputed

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
        """Waits at one server after another for its news."""
        pause_s = QUEUE_LOOK_S
        for turn in itertools.count(random.randrange(1 << 16)):
            server = self.servers[turn % len(self.servers)]
            with contextlib.suppress(LinkError, OSError):  # the next server may answer
                if self._is_in_doubt() or await self._compare(server, may_wait=True) is not None:
                    await self.compare_with_all()
            # Each question adds a line to the egress record, and a ledger may be down for days.
            pause_s = min(1.1 * pause_s, QUEUE_HOLD_S / 3) if self._is_in_doubt() else QUEUE_LOOK_S
            await asyncio.sleep(pause_s)

    def _is_in_doubt(self) -> bool:
        return not self.has_heard_all or self.may_lack_a_withdrawal

    async def fetch_code(self, plan: Plan, folder: Path) -> bool:
        """Tries each server once, and returns whether the code is here."""
        self.fetches += 1
        try:
            for server in random.sample(servers := self.servers, len(servers)):
                if not code.is_here(plan, folder):
                    with contextlib.suppress(LinkError, TimeoutError):
                        await self._fetch_code_from(server, plan, folder)
        finally:
            self.fetches -= 1
        return code.is_here(plan, folder)

    async def _fetch_code_from(self, server: str, plan: Plan, folder: Path) -> None:
        async with self.opened(server, FetchCode(plan.run), None) as channel:
            await code.receive(channel, plan, folder, checks=bool(self._egress))

    async def store_code(self, server: str, plan: Plan, folder: Path) -> None:
        async with self.opened(server, StoreCode(plan.run), None) as channel:
            await code.send(channel, plan, folder)
            await channel.receive(Done)

    async def revoked(self, server: str) -> Revoked:
        async with self.opened(server, AskRevoked(can_run=self.network.trust.can_run())) as channel:
            return await channel.receive(Revoked)

    async def renewal(self, server: str, request: AskRenewal) -> Renewed:
        async with self.opened(server, request) as channel:
            return await channel.receive(Renewed)

    async def surroundings(self, server: str) -> Surroundings:
        async with self.opened(server, LookAround()) as channel:
            return await channel.receive(Surroundings)

    async def _compare(
        self, server: str, may_wait: bool = False, reads_on: bool = False
    ) -> list[Record] | None:
        """Takes a server's news. Returns its whole queue if the copy is no part of that."""
        copy = self._copy
        count, chain = copy.count, copy.chain
        news, records = await self._page(server, AskQueue(count, chain, may_wait, reads_on))
        after = count if news.after == count else 0
        if news.has_more:
            if after == count:
                await self._catch_up(server)
            count, chain = copy.count, copy.chain
            news, after, records = await self.hear(server, reads_on)
        self.withdrawals[server] = news.withdrawals
        self._take_own_withdrawals()
        self.waiting[server] = news.waiting
        if any(map(operator.gt, news.revoked, copy.revoked)):
            await self.network.trust.revocations.take(await self.revoked(server))
            copy.read_again()
        if after < count:
            return records
        if copy.queue.chains[count : count + 1] != [chain]:  # it has been replaced meanwhile
            return None
        if copy.queue.records[count : count + len(records)] != records:
            copy.take(count, records)
            await self._save()
        self.current |= {server} if news.is_current else set()
        for run in news.saved.keys() & copy.queue.by_run.keys():
            self.saved[run] = max(news.saved[run], self.saved.get(run, 0))
        return None

    def _take_own_withdrawals(self) -> None:
        for site, answer in itertools.chain(*self.withdrawals.values()):
            if self._egress and site == self._name and (job := self._copy.find(answer.run)):
                self._copy.answers.add(answer, job.plan)

    async def _save(self) -> None:
        self._take_own_withdrawals()  # as it may only now know their jobs
        if role_of(self._name) != "trunk":  # whose `serve` would take these for the ledger's word
            with contextlib.suppress(OSError):  # a full disk must not keep a node from the news
                await self._copy.save()

    async def _catch_up(self, server: str) -> None:
        """Takes that server's pages for as long as they continue the copy."""
        copy, has_more = self._copy, True
        while has_more:
            async with self._fetching:
                count, chain = copy.count, copy.chain
                news, page = await self._page(server, AskQueue(count, chain))
                if page and (news.after, copy.count, copy.chain) == (count, count, chain):
                    copy.take(count, page)
                    await self._save()
                has_more = news.has_more and copy.count > count

    async def hear(
        self, server: str, reads_on: bool = False
    ) -> tuple[QueueNews, int, list[Record]]:
        """Returns a server's news, how many of the copy's records it has, and those that follow."""
        after, chain, records = self._copy.count, self._copy.chain, list[Record]()
        until_s = now_s() + _LONGEST_S
        while now_s() < until_s:
            asked = AskQueue(after + len(records), chain, reads_on=reads_on)
            news, page = await self._page(server, asked)
            if news.after != asked.count:
                after, chain, records = 0, self._copy.queue.chains[0], []
            chain, records, reads_on = chain_after(chain, page), records + page, False
            if not news.has_more:
                return news, after, records
        raise LinkError(f"{server} has yet more to tell of the queue")

    async def _page(self, server: str, asked: AskQueue) -> tuple[QueueNews, list[Record]]:
        longest_s = QUEUE_HOLD_S + timing().silence_s if asked.may_wait else _LONGEST_S
        async with self.opened(server, asked, longest_s) as channel:
            news = await channel.receive(QueueNews)
            payload = await channel.receive_payload(news.size_bytes)
        self.called_s[server] = {site: now_s() - s for site, s in news.unheard_s.items()}
        try:
            return news, msgspec.msgpack.decode(payload, type=list[Record])
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise LinkError(f"{server} has sent a queue that cannot be read: {error}") from None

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


def _outgoing(opening: Opening) -> AskQueue | AskRevoked | AskRenewal | FetchCode | SiteNotice:
    if isinstance(opening, Notice):
        assert isinstance(opening.statement, SiteStatement)
        return SiteNotice(opening.statement, opening.certificate, opening.proof)
    assert not isinstance(opening, _OfTheCore)
    return opening
