"""The operator, who gives the production commands of `operations/`, each in a process of its own.

A command may be killed or time out at any moment, and may be given twice at once. Most are then
given again until they succeed, as their error messages advise. Some never are.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Literal
from unittest import mock

from splitledger.config.timing import ORDER_PATIENCE_S
from splitledger.errors import BadInputError, FatalError
from splitledger.operations import operator as connection
from splitledger.operations import orders
from splitledger.protocol.messages import Inspect, Message, Status
from splitledger.protocol.ports import LinkError, M
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork
from tests.simulation.world import Process

Order = Callable[..., Awaitable[object]]
Ending = Literal["done", "refused", "cut short"]


class Operator:
    def __init__(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self._world, self._replay = alliance.world, alliance.oracle.replay
        self._desk = alliance.spawn("operator")
        self.holds = 0  # pauses that it has yet to try to end
        self.is_calm = False  # from then on it cuts no command short
        self._given_up: Process | None = None  # the last `retire` that it thought better of
        self._errands: list[asyncio.Task[object]] = []
        self._retiring: set[str] = set()

    def snapshot(self) -> None:
        self._begin(self._give(orders.snapshot, 0))

    def retire(self, node: str) -> None:
        if node not in self._retiring:
            self._retiring.add(node)
            self._begin(self._insist(lambda: False, orders.retire, node))

    def think_better_of_retiring(self, node: str, after_s: float, patience_s: float) -> None:
        """Gives the command, stops it, and never gives it again. It may have taken effect."""
        self._given_up = process = self._alliance.spawn("operator")

        async def give() -> None:
            await asyncio.sleep(after_s)
            await self._run_in(process, patience_s, orders.retire, node)

        self._begin(give())

    @property
    def is_heard(self) -> bool:
        """Whether that command still runs, or a server may have something of it to act on."""
        process, servers = self._given_up, self._alliance.servers
        return (
            process.alive
            or any(process in (end.process, end.other.process) for end in self._alliance.wires.ends)
            or any(server.process and server.process.pauses for server in servers)
        )

    def admit(self, studies: int) -> None:
        replay, name = self._replay, f"hospital-{len(self._replay.sites)}"

        def is_moot_or_else_make_room() -> bool:
            if name in replay.sites or replay.is_closing or replay.is_stopped:
                return True
            if (
                len(replay.servers_at("added", "serving", "draining")) == 1
                and not self._is_adding()
            ):
                self._world.seen["server added so that a hospital can be admitted"] += 1
                self.add_server()
            return False

        async def admit() -> None:
            await self._insist(is_moot_or_else_make_room, orders.admit, name, studies)
            if name in replay.sites:
                self._alliance.welcome(name)

        self._begin(admit())

    def add_server(self, is_on_a_new_host: bool = False) -> None:
        replay, name = self._replay, f"trunk-{len(self._replay.stages)}"
        host = name if is_on_a_new_host else self._alliance.shape.host_of(name)
        self._alliance.put_in_a_zone(name, host)
        # An alliance file has one host for each server, and its zone goes with that host.
        address = f"{self._alliance.hosts[name] if self._alliance.shape.zones else host}:1"
        self._begin(self._insist(lambda: name in replay.stages, orders.add_server, name, address))
        self._alliance.welcome(name)  # perhaps before the log has heard of it

    def drain(self, server: str) -> None:
        self._begin(self._give(orders.drain, server))

    def pause(self, for_s: float) -> None:
        async def pause() -> None:
            await self._give(orders.pause)
            self.holds += 1
            await asyncio.sleep(for_s)
            self.holds -= 1
            await self._insist(lambda: False, orders.resume)

        self._begin(pause())

    def prune(self) -> None:
        """Takes a snapshot, and prunes to it if that is soon complete."""

        async def prune(operator: connection.Operator) -> None:
            await orders.snapshot(operator, 4.0)
            number = orders.snapshot_to_prune_to(status := await operator.newest(), None)
            if status.snapshots[number].oldest_read <= status.pruned:
                number = orders.last_stored_snapshot(status)
            await orders.prune(operator, number, needs_consent=False)

        self._begin(self._give(prune))

    def look_after(self) -> None:
        """Does what the nodes' own messages ask of an operator."""
        alliance = self._alliance
        alliance.renew_stale_files()
        while alliance.beyond_rebuilding:
            self.retire(alliance.beyond_rebuilding.pop())
        for name in self._asked_to_retire():
            self._world.seen["lost server retired as a server asked"] += 1
            self.retire(name)
        for name in self._gone_with_no_witness():
            self._world.seen["last hospitals retired as a server asked"] += 1
            self.retire(name)
        if not all(map(self._replay.can_spare, self._retiring)) and not self._is_adding():
            self._world.seen["server added so that another can be retired"] += 1
            self.add_server(is_on_a_new_host=True)
        if self._lacks_a_second_zone() and not self._is_adding():
            self._world.seen["server added so that the zones count"] += 1
            self.add_server(is_on_a_new_host=True)
        if self._lacks_a_witness() and not self._is_adding():
            self._world.seen["server added to check passes"] += 1
            self.add_server(is_on_a_new_host=True)
        is_due = self.is_idle or self._retiring - self._replay.retired  # which may ask for that
        for name in sorted(self._replay.outvoted.keys() - self._replay.retired) if is_due else ():
            self._begin(self._give(orders.reinstate, name))
        self._replace_members_that_are_missed()
        if self.is_idle and self._replay.saved_in_pause is not None:
            self._begin(self._give(orders.resume))  # a pause that was cut short has landed

    def _lacks_a_witness(self) -> bool:
        servers = self._alliance.in_the_run(self._alliance.servers)
        if len(servers) > 1 or not self._replay.job.training.check_every_pass:
            return False
        return any("to check each of its passes" in each.says() for each in servers if each.process)

    def _lacks_a_second_zone(self) -> bool:
        alliance, servers = self._alliance, self._replay.servers_at("serving", "draining")
        return bool(alliance.zones.of) and len(set(map(alliance.zone_of, servers))) < 2

    def _replace_members_that_are_missed(self) -> None:
        """The ledger may wait for a lost member only if two members share a zone."""
        members = self._alliance.members
        gone = [member for member in members if member.is_gone]
        if len(gone) > 1 or any("share a zone" in member.says() for member in members):
            for member in gone:
                self._world.seen["lost member replaced"] += 1
                member.is_gone, member.zones = False, self._alliance.zones
                member.disk.files, member.credentials = {}, {}
                member.come_up()

    def _asked_to_retire(self) -> list[str]:
        """The servers that another names in its wait, and that are indeed lost for good.

        It does not take the servers' word that it is needed: with two zones left, it is not.
        """
        servers, replay = self._alliance.servers, self._replay
        serving = replay.servers_at("serving")
        left = [each.name for each in servers if each.name in serving and not each.is_gone]
        if len(left) >= 2 and replay.zones_of(left) >= min(2, replay.zones_of(serving)):
            return []
        said = " ".join(each.says() for each in servers if each.process)
        lost = (each.name for each in servers if each.is_gone and each.name not in self._retiring)
        return [name for name in lost if f"`splitledger retire DIR {name}`" in said]

    def _gone_with_no_witness(self) -> list[str]:
        """The hospitals that have vanished, if they are the most and a server says so."""
        alliance = self._alliance
        active = self._replay.sites.keys() - self._replay.retired
        living = {each.name for each in alliance.in_the_run(alliance.hospitals)}
        if 2 * len(living) >= len(active):
            return []
        said = " ".join(each.says() for each in alliance.servers if each.process)
        gone = sorted(name for name in active - living if name not in self._retiring)
        is_asked = "half of the hospitals to connect" in said or "no other hospital has" in said
        return gone if is_asked else []

    def _is_adding(self) -> bool:
        stages, servers = self._replay.stages, self._alliance.in_the_run(self._alliance.servers)
        return any(stages.get(each.name, ["added"])[0] == "added" for each in servers)

    @property
    def is_idle(self) -> bool:
        done = [errand for errand in self._errands if errand.done()]
        for error in filter(None, (each.exception() for each in done if not each.cancelled())):
            self._world.require(False, f"crash: the operator fails with {error!r}")
        return len(done) == len(self._errands)

    async def unsettled(self) -> list[str]:
        """The servers that do not yet say that they hold all they should of a finished job."""
        servers = [machine.name for machine in self._alliance.in_the_run(self._alliance.servers)]
        statuses = {server: await self._ask(server, Inspect(), Status) for server in servers}
        return [server for server, status in statuses.items() if not self._is_settled(status)]

    async def is_told_it_is_whole(self) -> bool:
        """By any one server, as `status` asks."""
        server = self._world.chance.choice(self._alliance.in_the_run(self._alliance.servers))
        status = await self._ask(
            server.name, Inspect(counts=True, zoned_s=self._alliance.zones.named_s), Status
        )
        self._world.seen["job said not to be whole"] += bool(status and not status.whole)
        return bool(status and status.whole)

    async def is_told_it_is_ready(self, server: str) -> bool:
        status = await self._ask(server, Inspect(), Status)
        return bool(status and status.ready)

    def _is_settled(self, status: Status | None) -> bool:
        """A server that has yet to hear of a change does not know what it should hold."""
        if status is None or not status.settled:
            return False
        replay, stages = self._replay, {name: at.stage for name, at in status.roster.places.items()}
        is_current = stages == {name: stage for name, (stage, _) in replay.stages.items()}
        is_current &= status.roster.machines.zones.named_s == replay.zoned_s
        return is_current and (set(status.retired), status.pruned) == (
            replay.retired,
            replay.pruned,
        )

    def _begin(self, errand: Coroutine[Any, Any, object]) -> None:
        self._errands.append(self._desk.create_task(errand))

    async def _insist(self, is_moot: Callable[[], bool], order: Order, *arguments: object) -> None:
        while (ending := await self._give(order, *arguments)) != "done":
            if ending == "refused" and is_moot():
                return
            await asyncio.sleep(0.2)

    async def _give(self, order: Order, *arguments: object) -> Ending:
        def patience_s() -> float:
            if self.is_calm or chance.random() < 0.6:
                return ORDER_PATIENCE_S
            return self._world.about(chance.choice([0.01, 0.05, 0.3, 2]))

        chance = self._world.chance
        if not self.is_calm and chance.random() < 0.25:
            self._world.seen["command given twice"] += 1
            self._begin(self._run(patience_s(), order, *arguments))
        return await self._run(patience_s(), order, *arguments)

    async def _run(self, patience_s: float, order: Order, *arguments: object) -> Ending:
        return await self._run_in(self._alliance.spawn("operator"), patience_s, order, *arguments)

    async def _run_in(
        self, process: Process, patience_s: float, order: Order, *arguments: object
    ) -> Ending:
        self._world.note("operator", "gives", order.__name__, *arguments)
        command = process.create_task(self._command(process, order, *arguments))
        until_s = self._world.now_s + patience_s
        while not command.done() and (left_s := until_s - self._world.now_s) > 0:
            await asyncio.sleep(min(left_s, 0.05))
        if not command.done() and self._world.chance.random() < 0.5:
            process.call_soon(command.cancel)  # as by a timeout or Ctrl-C, which let it clean up
            await asyncio.sleep(0.01)
        process.kill()
        self._alliance.wires.refresh()
        ending = command.result() if command.done() and not command.cancelled() else "cut short"
        self._world.note("operator", order.__name__, *arguments, "is", ending)
        self._world.seen[f"command {ending}"] += 1
        return ending

    async def _command(self, process: Process, order: Order, *arguments: object) -> Ending:
        """What `orders.give` does."""
        network = FakeNetwork(self._alliance.wires, process, self._replay.job.servers)
        with mock.patch.multiple(
            connection, Credentials=mock.Mock(), TlsNetwork=mock.Mock(of=lambda *_, **__: network)
        ):
            operator = connection.Operator(mock.Mock(credentials="", zones=self._alliance.zones))
        try:
            if not await operator.finds_a_server():
                return "cut short"
            await order(operator, *arguments)
        except (BadInputError, FatalError) as error:
            self._world.note("operator", error)
            return "refused"
        except Exception as error:
            self._world.require(not process.alive, f"crash: {order.__name__} fails with {error!r}")
        return "done"

    async def _ask(self, server: str, question: Message, answer: type[M]) -> M | None:
        network = FakeNetwork(self._alliance.wires, asyncio.get_running_loop(), [server])
        with contextlib.suppress(LinkError):
            async with network.dial(server) as channel:
                await channel.send(question)
                return await channel.receive(answer)
        return None
