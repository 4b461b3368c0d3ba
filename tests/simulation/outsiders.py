"""Whoever speaks to the trunk servers from outside: the operator, and a ledger member's gate."""

import asyncio
import contextlib
from collections.abc import Callable

from splitledger.protocol.entries import Mark, Retire
from splitledger.protocol.messages import (
    Done,
    Inspect,
    Message,
    Propose,
    Status,
    Testify,
    Testimony,
)
from splitledger.protocol.ports import LinkError, M
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork


class Operator:
    def __init__(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self._replay = alliance.oracle.replay
        self._desk = alliance.spawn("operator")
        self._gate = alliance.spawn("ledger-0")
        self._errands: list[asyncio.Task[object]] = []

    def snapshot(self) -> None:
        replay, number = self._replay, len(self._replay.markers)
        self._insist(Mark(number), lambda: len(replay.markers) > number or replay.is_closing)

    def retire(self, node: str) -> None:
        self._insist(Retire(node), lambda: node in self._replay.retired)

    def take_testimony(self) -> None:
        for server in self._alliance.shape.job.servers:
            question = Testify((self._replay.position // 2,))
            self._errands.append(self._gate.create_task(self._ask(server, question, Testimony)))

    @property
    def is_idle(self) -> bool:
        return all(errand.done() for errand in self._errands)

    async def unsettled(self) -> list[str]:
        """The servers that do not yet say that they hold all they should of a finished job."""
        servers = [machine.name for machine in self._alliance.in_the_run(self._alliance.servers)]
        statuses = {server: await self._ask(server, Inspect(), Status) for server in servers}
        return [server for server, status in statuses.items() if not self._is_settled(status)]

    def _is_settled(self, status: Status | None) -> bool:
        """A server that has yet to hear of a retirement does not know what it should hold."""
        return bool(status and status.settled and set(status.retired) == set(self._replay.retired))

    def _insist(self, entry: Mark | Retire, has_counted: Callable[[], bool]) -> None:
        """Asks every server at once, so that the dead ones cost no time."""

        async def insist(server: str) -> None:
            while not has_counted():
                await self._ask(server, Propose(entry), Done)
                await asyncio.sleep(0.1)

        for server in self._alliance.shape.job.servers:
            self._errands.append(self._desk.create_task(insist(server)))

    async def _ask(self, server: str, question: Message, answer: type[M]) -> M | None:
        network = FakeNetwork(self._alliance.wires, asyncio.get_running_loop(), [server])
        with contextlib.suppress(LinkError):
            async with network.dial(server) as channel:
                await channel.send(question)
                return await channel.receive(answer)
        return None
