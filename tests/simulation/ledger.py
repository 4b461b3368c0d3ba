"""A ledger that keeps its contract and nothing more.

It never loses or reorders an entry that has landed: that is the gate's promise, checked in `spec/`.
But a proposal may land twice, or long after its sender was told that nothing is known.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Protocol

from splitledger.protocol.messages import Office
from splitledger.protocol.ports import LedgerUnavailableError, TrimmedError
from tests.simulation.network import Wires
from tests.simulation.world import Process, wake

HOST = "ledger"
_GIVE_UP_S = 5.0
_RETRY_S = 0.4


class Onlooker(Protocol):
    def proposed(self, process: Process, proposal: bytes) -> None: ...

    def landed(self, entry: bytes) -> None: ...

    def trimmed(self, through: int) -> None: ...


class Log:
    def __init__(self, wires: Wires, onlooker: Onlooker) -> None:
        self.wires, self.world = wires, wires.world
        self.onlooker = onlooker
        self.entries: list[bytes] = []
        self.trimmed = 0
        self.outages = 0
        self.flakiness = 0.0  # the share of appends that go wrong in each of three ways
        self.watchers: list[Callable[[], None]] = []

    def land(self, entry: bytes) -> int:
        self.entries.append(entry)
        self.onlooker.landed(entry)
        watchers, self.watchers = self.watchers, []
        for watcher in watchers:
            watcher()
        return len(self.entries)

    def land_late(self, entry: bytes) -> None:
        self.world.after(
            self.world.chance.choice([0.05, 0.5, 3]) * self.world.about(1), self.land, entry
        )


class FakeLedger:
    def __init__(self, log: Log, process: Process) -> None:
        self._log, self._world = log, log.world
        self._process = process
        self._fences = 0

    async def append(self, proposal: bytes, until_s: float = 0) -> int:
        log, chance = self._log, self._world.chance
        if not self._process.alive:
            raise asyncio.CancelledError
        log.onlooker.proposed(self._process, proposal)
        if not self._is_in_touch() and chance.random() < 0.3:
            log.land_late(proposal)
        await self._get_in_touch()
        if chance.random() < log.flakiness:
            log.land_late(proposal)
            if chance.random() < 0.5:
                await self._give_up()
        answer = self._process.create_future()
        self._world.after(self._delay_s(), self._land, proposal, answer)
        position = await answer
        if not self._is_in_touch() or chance.random() < log.flakiness:
            await self._give_up()
        return position

    def follow(self, after: int) -> AsyncIterator[list[bytes]]:
        return _Watch(self, after)

    async def trim(self, through: int) -> None:
        await self._get_in_touch()
        if self._process.alive:
            self._log.onlooker.trimmed(through)
            self._log.trimmed = max(self._log.trimmed, through)

    async def offices(self) -> dict[str, Office]:
        return {}

    def learn(self, addresses: Iterable[str]) -> None:
        pass

    def fence(self) -> None:
        self._fences += 1

    def _land(self, proposal: bytes, answer: asyncio.Future[int]) -> None:
        position = self._log.land(proposal)
        self._world.after(self._delay_s(), lambda: answer.done() or answer.set_result(position))

    def _is_in_touch(self) -> bool:
        reaches, host = self._log.wires.reaches, self._process.host
        return not self._log.outages and reaches(host, HOST) and reaches(HOST, host)

    async def _get_in_touch(self) -> None:
        for _ in range(round(_GIVE_UP_S / _RETRY_S)):
            if self._is_in_touch():
                return
            await asyncio.sleep(_RETRY_S)
        raise LedgerUnavailableError("no member answered")

    async def _give_up(self) -> None:
        self._world.seen["outcome of a proposal unknown"] += 1
        await asyncio.sleep(self._world.about(0.3))
        raise LedgerUnavailableError("no member answered")

    def _delay_s(self) -> float:
        return self._log.wires.delay_s(self._process.host, HOST)


class _Watch:
    def __init__(self, ledger: FakeLedger, after: int) -> None:
        self._ledger = ledger
        self._position = after
        self._fences = ledger._fences

    def __aiter__(self) -> "_Watch":
        return self

    async def __anext__(self) -> list[bytes]:
        ledger, log, world = self._ledger, self._ledger._log, self._ledger._world
        if not ledger._process.alive:
            raise asyncio.CancelledError
        arrived = ledger._process.create_future()

        def send() -> None:
            world.after(ledger._delay_s(), wake, arrived)

        if self._position < len(log.entries):
            send()
        else:
            log.watchers.append(send)
        await arrived
        await ledger._get_in_touch()
        if self._fences != ledger._fences:
            raise LedgerUnavailableError("the ledger was fenced")
        if self._position < log.trimmed:
            world.seen["log was trimmed"] += 1
            raise TrimmedError(log.trimmed)
        entries = log.entries[self._position : self._position + world.chance.choice([1, 8, 1000])]
        self._position += len(entries)
        return entries
