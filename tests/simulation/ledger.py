"""A trunk server's end of the ledger, as `ledger/client.py` has it, without the HTTP.

A proposal may land twice, or long after its sender was told that nothing is known. A watch stays
with one member, which may deliver an entry seconds after it was committed, and even after the
others have bootstrapped a new cluster without it. Only a fence stops that.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable

from splitledger.config.timing import GIVE_UP_S, HEDGE_S, WATCH_QUIET_S, WATCH_STUCK_S
from splitledger.errors import FatalError
from splitledger.protocol.messages import RaftRole
from splitledger.protocol.ports import LedgerUnavailableError, TrimmedError
from tests.simulation.raft import MEMBERS, Etcd, Log
from tests.simulation.world import Process


class FakeLedger:
    def __init__(self, log: Log, process: Process) -> None:
        self._log, self._world = log, log.world
        self._process = process
        self.retired: frozenset[str] | None = None
        self._fences = 0
        self._members = list(MEMBERS)  # in the order in which they are tried

    async def append(self, proposal: bytes) -> int:
        log, chance = self._log, self._world.chance
        if not self._process.alive:
            raise asyncio.CancelledError
        log.onlooker.proposed(self._process, proposal)
        if any(holds_up(proposal) for holds_up in log.delayers):
            await self._give_up()
        if not self._in_touch() and chance.random() < 0.3:
            log.land_late(proposal)
        etcd = await self._get_in_touch()
        if chance.random() < log.flakiness:
            log.land_late(proposal)
            if chance.random() < 0.5:
                await self._give_up()
        answer = self._process.create_future()
        self._world.after(self._delay_s(etcd), self._land, etcd, proposal, answer)
        position = await answer
        if position is None or not self._in_touch() or chance.random() < log.flakiness:
            await self._give_up()
        return position

    def follow(self, after: int) -> AsyncIterator[list[bytes]]:
        return _Watch(self, after)

    async def trim(self, through: int) -> None:
        etcd = await self._get_in_touch()
        if self._process.alive:
            self._log.onlooker.trimmed(through)
            etcd.cluster.trimmed = max(etcd.cluster.trimmed, through)

    async def raft_roles(self, moves: object) -> dict[str, RaftRole]:
        return {}

    def learn(self, addresses: Iterable[str]) -> None:
        pass

    def fence(self) -> None:
        self._fences += 1

    def _land(self, etcd: Etcd, proposal: bytes, answer: asyncio.Future[int | None]) -> None:
        position = self._log.land(proposal)
        self._world.after(self._delay_s(etcd), lambda: answer.done() or answer.set_result(position))

    def _in_touch(self) -> Etcd | None:
        """A member that would answer a write. It is tried first next time."""
        log, host = self._log, self._process.host
        quorum = [] if log.outages or log.wires.starved[host] else log.committing()
        for name in self._members if quorum else ():
            if (etcd := log.etcds[name]) in quorum and etcd.votes and log.are_linked(host, name):
                if name != self._members[0]:
                    self._members.sort(key=lambda other: other != name)
                return etcd
        return None

    async def _get_in_touch(self) -> Etcd:
        for _ in range(round(GIVE_UP_S / HEDGE_S)):
            if etcd := self._in_touch():
                self.retired = frozenset((*(self.retired or ()), *etcd.cluster.retired))
                return etcd
            await asyncio.sleep(HEDGE_S)
        raise LedgerUnavailableError("no member answered")

    async def _give_up(self) -> None:
        self._world.seen["outcome of a proposal unknown"] += 1
        await asyncio.sleep(self._world.about(0.3))
        raise LedgerUnavailableError("no member answered")

    def _delay_s(self, etcd: Etcd) -> float:
        return self._log.wires.delay_s(self._process.host, etcd.process.host)


class _Watch:
    def __init__(self, ledger: FakeLedger, after: int) -> None:
        self._ledger, self._log, self._world = ledger, ledger._log, ledger._world
        self._position = after
        self._fences = ledger._fences
        self._etcd: Etcd | None = None

    def __aiter__(self) -> "_Watch":
        return self

    async def __anext__(self) -> list[bytes]:
        if not self._ledger._process.alive:
            raise asyncio.CancelledError
        etcd = self._etcd = self._etcd or await self._open()
        in_touch_s = level_s = self._world.now_s
        while True:
            entries = await self._receive(etcd)
            if self._fences != self._ledger._fences:
                self._world.seen["entry stopped by a fence"] += bool(entries)
                raise LedgerUnavailableError("the ledger was fenced")
            if entries:
                return self._take(etcd, entries)
            now_s, other = self._world.now_s, self._ledger._in_touch()
            in_touch_s = now_s if other else in_touch_s
            level_s = level_s if other and len(other.cluster.entries) > self._position else now_s
            is_stuck = (
                now_s - level_s > WATCH_STUCK_S or now_s - in_touch_s > WATCH_QUIET_S + GIVE_UP_S
            )
            if is_stuck or not etcd.runs:
                self._ledger._members.sort(key=lambda name: name == etcd.process.name)
                raise LedgerUnavailableError("the watch is stuck")

    async def _open(self) -> Etcd:
        etcd = await self._ledger._get_in_touch()
        if (end := len(etcd.cluster.entries)) < self._position:
            raise FatalError(
                f"The ledger ends at {end}, but this server has seen {self._position}."
            )
        return etcd

    def _take(self, etcd: Etcd, entries: list[bytes]) -> list[bytes]:
        if self._position < etcd.cluster.trimmed:
            self._world.seen["server fell behind the trimmed log"] += 1
            raise TrimmedError(etcd.cluster.trimmed)
        self._position += len(entries)
        return entries

    def _receive(self, etcd: Etcd) -> asyncio.Future[list[bytes]]:
        """What the member sends next, or nothing if a beat passes first."""
        ledger, log, world = self._ledger, self._log, self._world
        arrived = ledger._process.create_future()

        def deliver() -> None:
            is_clear = not log.outages and log.wires.reaches(
                etcd.process.host, ledger._process.host
            )
            end = min(etcd.folder.held, self._position + world.chance.choice([1, 8, 1000]))
            entries = etcd.cluster.entries[self._position : end]
            if entries and not (is_clear and etcd.works):
                world.after(0.1, lambda: arrived.done() or arrived.set_result([]))
            elif not arrived.done():
                arrived.set_result(entries)

        def send() -> None:
            world.after(ledger._delay_s(etcd), deliver)

        if self._position < etcd.folder.held or not etcd.runs:
            send()
        else:
            etcd.watchers.append(send)
        return arrived
