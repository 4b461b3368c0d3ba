"""Whoever speaks to the trunk servers from outside: the operator, and a ledger member's gate."""

import asyncio
import contextlib
from collections.abc import Callable

from splitledger.protocol.entries import (
    Add,
    Admit,
    Drain,
    Mark,
    Order,
    Pause,
    Prune,
    Resume,
    Retire,
)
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
        self.holds = 0  # pauses that it has yet to try to end
        self._errands: list[asyncio.Task[object]] = []

    def snapshot(self) -> None:
        replay, number = self._replay, len(self._replay.markers)
        self._insist(Mark(number), lambda: len(replay.markers) > number or replay.is_closing)

    def retire(self, node: str) -> None:
        self._insist(Retire(node), lambda: node in self._replay.retired)

    def admit(self, studies: int) -> None:
        replay, name = self._replay, f"hospital-{len(self._replay.sites)}"
        self._insist(Admit(name, studies), lambda: name in replay.sites or replay.is_closing)
        self._errands.append(self._desk.create_task(self._welcome(name)))

    def add_server(self) -> None:
        replay, name = self._replay, f"trunk-{len(self._replay.stages)}"
        self._insist(Add(name, f"{name}:1"), lambda: name in replay.stages)
        self._alliance.welcome(name)  # perhaps before the log has heard of it

    def drain(self, server: str) -> None:
        replay = self._replay
        if (before := replay.stages.get(server)) and before[0] == "serving":
            self._insist(
                Drain(server, before[1]),
                lambda: replay.stages[server] != before or len(replay.servers_at("serving")) <= 2,
            )

    def pause(self, for_s: float) -> None:
        replay, number = self._replay, self._replay.pauses

        async def resume() -> None:
            while replay.pauses == number:
                await asyncio.sleep(0.1)
            self.holds += 1
            await asyncio.sleep(for_s)
            self.holds -= 1
            self._insist(
                Resume(number), lambda: replay.saved_in_pause is None or replay.pauses > number + 1
            )

        if replay.saved_in_pause is None:
            self._insist(Pause(number), lambda: replay.pauses > number)
            self._errands.append(self._desk.create_task(resume()))

    def prune(self) -> None:
        """Takes a snapshot, and prunes to it as soon as it can, though not for ever after."""
        replay, number = self._replay, len(self._replay.markers)

        async def keep_asking() -> None:
            for _ in range(20):
                await asyncio.sleep(0.2)
                if number < len(replay.markers):
                    server = self._alliance.world.chance.choice(replay.job.servers)
                    await self._ask(server, Propose(Prune(number)), Done)

        self.snapshot()
        self._errands.append(self._desk.create_task(keep_asking()))

    async def _welcome(self, hospital: str) -> None:
        while hospital not in self._replay.sites and not self._replay.is_closing:
            await asyncio.sleep(0.1)
        if hospital in self._replay.sites:
            self._alliance.welcome(hospital)

    def take_testimony(self) -> None:
        for server in self._replay.job.servers:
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
        """A server that has yet to hear of a change does not know what it should hold."""
        if status is None or not status.settled:
            return False
        replay, stages = self._replay, {name: at.stage for name, at in status.roster.places.items()}
        is_current = stages == {name: stage for name, (stage, _) in replay.stages.items()}
        return is_current and (set(status.retired), status.pruned) == (
            replay.retired,
            replay.pruned,
        )

    def _insist(self, entry: Order, has_counted: Callable[[], bool]) -> None:
        """Asks every server at once, so that the dead ones cost no time."""

        async def insist(server: str) -> None:
            while not has_counted():
                await self._ask(server, Propose(entry), Done)
                await asyncio.sleep(0.1)

        for server in self._alliance.servers:
            self._errands.append(self._desk.create_task(insist(server.name)))

    async def _ask(self, server: str, question: Message, answer: type[M]) -> M | None:
        network = FakeNetwork(self._alliance.wires, asyncio.get_running_loop(), [server])
        with contextlib.suppress(LinkError):
            async with network.dial(server) as channel:
                await channel.send(question)
                return await channel.receive(answer)
        return None
