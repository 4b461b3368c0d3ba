"""The calls to an etcd, as `ledger/gateway.py` makes them, without the HTTP.

The servers' real client and the real members both stand on these. A call has no
deadline of its own: across a cut link, or at a member that is paused, it simply hangs. It may take
effect long after its caller has given up, and an append may land twice.

If the `Log` has a `call_s`, calls queue for their etcd's processor. A call that finds no idle
connection first queues for a handshake, and one that is given up takes its connection with it.
"""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Callable
from typing import Any

from splitledger.config.job import MEMBERS
from splitledger.ledger import layout
from splitledger.ledger.client import EtcdLedger, Write
from splitledger.ledger.gateway import (
    Changes,
    Event,
    Gateway,
    Header,
    KeyValue,
    MemberError,
    Status,
)
from splitledger.protocol.ports import LedgerUnavailableError
from tests.simulation.raft import BEAT_S, Etcd, Kind, Log, Request, Trim
from tests.simulation.world import Process, wake

HANDSHAKE_CALLS = 8  # a handshake costs an etcd as much as so many calls

Reply = Callable[[Any], None]  # with a result, or with a `MemberError`


class FakeLedger(EtcdLedger):
    """The real client. `members.members_in` gives it the gateway below."""

    def __init__(self, log: Log, process: Process) -> None:
        names = {f"{name}:1": name for name in MEMBERS}
        super().__init__(list(names), tls=None, names=names)
        self._session = self._log = log
        self._process = process
        self._trimming: asyncio.Task | None = None

    async def append(self, proposal: bytes) -> int:
        if self._process.alive:
            self._log.onlooker.proposed(self._process, proposal)
        try:
            return await super().append(proposal)
        except LedgerUnavailableError:
            self._log.world.seen["outcome of a proposal unknown"] += 1
            raise

    async def trim(self, through: int) -> None:
        self._trimming, self._through = asyncio.current_task(), through
        await super().trim(through)

    async def _write(self, write: Write) -> Any:
        """A trim can be held up once it has worked out its revision, and before it sends that."""
        written = await super()._write(write)
        if asyncio.current_task() is self._trimming and self._through > written.bootstrap.position:
            revision = written.bootstrap.revision_of(self._through)
            self._log.last_trim = Trim(self._process, written.header.cluster_id, revision)
            self._log.happened("trim")
            await asyncio.sleep(1e-6)
        return written


class FakeGateway(Gateway):
    def __init__(self, log: Log, address: str) -> None:
        self.address, self._host = address, address.partition(":")[0]
        self._log, self._world, self._wires = log, log.world, log.wires
        self._caller: Process = asyncio.get_running_loop()

    async def append(self, value: bytes) -> Header:
        log, chance, proposal = self._log, self._world.chance, layout.strip_checksum(value)
        if self._caller.alive and any(holds_up(proposal) for holds_up in log.delayers):
            await self._caller.create_future()
        if self._caller.alive and chance.random() < log.flakiness:
            log.land_late(proposal)
            if chance.random() < 0.5:
                await self._caller.create_future()
        header, _ = await self._write("append", value)
        if chance.random() < log.flakiness:
            raise MemberError("the answer was lost")
        return header

    async def probe(self) -> Header:
        return (await self._write("probe"))[0]

    async def bootstrap(self, values: dict[bytes, bytes]) -> None:
        await self._write("bootstrap", values)

    async def _call(self, path: str, request: AsyncIterator[bytes], kind: type) -> None:
        """For the real `compact`. It writes its request once it has a connection to one etcd."""
        assert path == "kv/compaction"
        etcd = await self._ask(lambda etcd, reply: reply(etcd))
        body = b"".join([part async for part in request])
        await self._write("compact", json.loads(body)["revision"], etcd)

    async def read_constant(self, key: bytes, cluster_id: int) -> bytes:
        def read(etcd: Etcd, reply: Reply) -> None:
            is_there = etcd.cluster.id == cluster_id and etcd.state.revision > 1
            reply(etcd.cluster.constants[key] if is_there else MemberError("not bootstrapped"))

        return await self._ask(read, learners_too=True)

    async def status(self) -> Status:
        def read(etcd: Etcd, reply: Reply) -> None:
            reply(Status(etcd.header, etcd.leader.id if etcd.leader else 0, etcd.applied))

        return await self._ask(read, learners_too=True)

    async def peers(self) -> list:
        return await self._ask(lambda etcd, reply: reply(list(etcd.state.peers.values())))

    async def remove(self, peer_id: int) -> None:
        await self._write("remove", (peer_id, ""))

    async def readdress(self, peer_id: int, url: str) -> list:
        return (await self._write("readdress", (peer_id, url)))[1]

    async def add_learner(self, url: str) -> tuple[int, list]:
        member_id = 1 + next(self._world.numbers)
        return member_id, (await self._write("add", (member_id, url)))[1]

    async def add_voter(self, url: str) -> list:
        return (await self._write("seat", (1 + next(self._world.numbers), url)))[1]

    async def promote(self, peer_id: int) -> None:
        await self._write("promote", (peer_id, ""))
        self._world.seen["member joined"] += 1

    @contextlib.asynccontextmanager
    async def watch(self, revision: int) -> AsyncIterator["_Watch"]:
        watch = _Watch(self, await self._ask(lambda etcd, reply: reply(etcd)), revision)
        watch.etcd.idle_connections[self._caller] -= 1  # which ends with the watch
        try:
            yield watch
        finally:
            watch.close()

    async def _write(
        self, kind: Kind, value: object = None, connected: Etcd | None = None
    ) -> tuple[Header, list]:
        """An etcd without a leader keeps the request, and often after its caller has left."""
        is_kept = self._world.chance.random() < 0.3
        until_s = self._world.now_s + 7

        def write(etcd: Etcd, reply: Reply) -> None:
            def answer(request: Request) -> None:
                done = etcd.header, list(etcd.state.peers.values())
                reply(MemberError(request.error) if request.error else done)

            leader = etcd.leader
            if connected not in (None, etcd):
                reply(MemberError("the connection ended with its etcd"))
            elif not (leader and etcd.works):
                if etcd.runs and self._world.now_s < until_s and (is_kept or is_awaited):
                    self._world.after(BEAT_S, write, etcd, reply)
            elif kind == "promote" and not leader.has_caught_up(value[0]):
                reply(MemberError("the learner has not caught up"))
            elif leader is etcd:
                etcd.propose(Request(kind, value, etcd, answer))
            elif etcd.reaches(leader):
                request = Request(kind, value, etcd, answer)
                self._world.after(self._log.hop_s(etcd, leader), leader.propose, request)

        is_awaited = True
        try:
            return await self._ask(write)
        finally:
            is_awaited = False

    async def _ask(self, serve: Callable[[Etcd, Reply], None], learners_too: bool = False) -> Any:
        if not self._caller.alive:
            raise asyncio.CancelledError
        world, answered = self._world, self._caller.create_future()
        is_kept = world.chance.random() < 0.3  # by the network, when the caller has given up

        def arrive(etcd: Etcd | None) -> None:
            if answered.done() and not is_kept and world.now_s > sent_s + 1:
                return
            etcd = etcd or self._log.etcds.get(self._host)
            if not self.is_clear(outward=True) or self._host in self._wires.dark:
                world.after(BEAT_S, arrive, etcd)
            elif not (etcd and etcd.runs) or self._is_starved():
                reply(MemberError(f"cannot reach {self._host}"))
            elif not (etcd.works and etcd.is_serving):
                world.after(BEAT_S, arrive, etcd)
            elif not self._log.call_s:
                take(etcd)
            elif etcd.idle_connections[self._caller]:
                etcd.idle_connections[self._caller] -= 1
                etcd.compute(self._log.call_s, take)
            else:
                world.seen["handshake with a member"] += 1
                etcd.compute(HANDSHAKE_CALLS * self._log.call_s, send_unless_given_up)

        def send_unless_given_up(etcd: Etcd) -> None:
            if not answered.done():
                etcd.compute(self._log.call_s, take)

        def take(etcd: Etcd) -> None:
            nonlocal taken_by
            if not (taken_by := etcd).runs:
                reply(MemberError("the connection ended with its etcd"))
            elif etcd.votes or learners_too:
                serve(etcd, reply)
            else:
                reply(MemberError("rpc not supported for learner"))

        def reply(result: object) -> None:
            world.after(self.delay_s(), hand_over, result)

        def hand_over(result: object) -> None:
            if answered.done() or not self._caller.alive:
                return
            if self.is_clear(outward=False):
                answered.set_result(result)
            else:
                world.after(BEAT_S, hand_over, result)

        sent_s, taken_by = world.now_s, None
        world.after(self.delay_s(), arrive, None)
        result = await answered
        if taken_by:
            taken_by.idle_connections[self._caller] += 1
        if isinstance(result, MemberError):
            raise result
        return result

    def is_clear(self, outward: bool) -> bool:
        ends = (self._caller.host, self._host) if outward else (self._host, self._caller.host)
        is_out = self._log.outages and self._caller.host not in MEMBERS
        return not is_out and self._wires.reaches(*ends)

    def delay_s(self) -> float:
        if self._caller.host == self._host:
            return 0.0
        return self._wires.delay_s(self._caller.host, self._host)

    def _is_starved(self) -> bool:
        starved = self._wires.starved
        is_short = starved.get(self._host) or starved.get(self._caller.host)
        return bool(is_short) and self._world.chance.random() < 0.5


class _Watch:
    """It stays with one etcd, which may deliver an entry long after it was committed."""

    def __init__(self, gateway: FakeGateway, etcd: Etcd, revision: int) -> None:
        self._gateway, self.etcd, self._world = gateway, etcd, etcd.process.world
        self._revision = revision  # the next to send
        self._caller: Process = asyncio.get_running_loop()
        self._inbox: list[Changes] = []
        self._is_on_its_way = self._is_closed = False
        self._waiter: asyncio.Future[None] | None = None
        etcd.listeners.append(self._send)
        self._send()

    async def read(self) -> list[Changes]:
        if not self.etcd.runs:
            self._send()
        while not self._inbox:
            if self._is_closed:
                raise MemberError("the watch was closed")
            self._waiter = self._caller.create_future()
            await self._waiter
        changes, self._inbox = self._inbox, []
        return changes

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self.etcd.listeners.remove(self._send)
            wake(self._waiter)

    def _send(self) -> None:
        has_news = self.etcd.state.revision >= self._revision or not self.etcd.runs
        if has_news and not (self._is_on_its_way or self._is_closed):
            self._is_on_its_way = True
            self._world.after(self._gateway.delay_s(), self._deliver)

    def _deliver(self) -> None:
        etcd = self.etcd
        if self._is_closed or etcd.host in etcd.log.wires.dark:
            return
        if not self._gateway.is_clear(outward=False) or (etcd.runs and not etcd.works):
            self._world.after(BEAT_S, self._deliver)
        elif not etcd.runs:
            self.close()
        elif self._revision < etcd.state.compacted:
            self._world.seen["server fell behind the trimmed log"] += 1
            self._inbox.append(Changes(etcd.header, compact_revision=etcd.state.compacted))
            wake(self._waiter)
        else:
            most = self._world.chance.choice([1, 8, 1000])
            due = range(self._revision, etcd.state.revision + 1)[:most]
            values, first = etcd.cluster.values, layout.BOOTSTRAP_REVISION + 1
            events = [Event(KeyValue(revision, values[revision - first])) for revision in due]
            self._inbox.append(Changes(etcd.header, events))
            wake(self._waiter)
            self._revision, self._is_on_its_way = due.stop, False
            self._send()
