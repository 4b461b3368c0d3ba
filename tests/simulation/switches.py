"""One seed in which an alliance is upgraded twice by order, while its nodes fail.

The `Switcher`, the signed order, the servers' sightings and the operator's rules are real. A
program is only its release and whether it would start, and a call is only what it tells both ends.
Sites install late, install programs that are broken or too new, and mend those in their own time.
"""

import asyncio
import contextlib
import itertools
from pathlib import Path
from types import SimpleNamespace

from splitledger.config.job import MEMBERS
from splitledger.config.timing import CORE_REVOCATIONS_EVERY_S, HOSPITAL_REVOCATIONS_EVERY_S
from splitledger.errors import FatalError
from splitledger.identity.switch_order import SwitchOrder, sign_order
from splitledger.jobs.switching import ordering
from splitledger.jobs.switching.machine import Verdict
from splitledger.jobs.switching.switcher import Switcher
from splitledger.protocol import switching
from splitledger.protocol.machines import Machines
from splitledger.protocol.release import Release
from splitledger.protocol.sightings import Sightings, latest
from splitledger.system.concurrency import now_s, race
from tests.signing import key_of
from tests.simulation.world import Process, World

FIRST = Release(17, 0, 5, 0)
SWITCH_S = 60.0  # from when a node has both a program and a way to the order
SEEN_S = 30.0  # a node that has worked for so long must count as working
_KEY = key_of("core")
_AUTHORITY = SimpleNamespace(key=_KEY.public_key())


class Node:
    """It is also the `Machine` of its own switcher."""

    def __init__(self, story: "Switches", name: str) -> None:
        self.name, self._story, self._world = name, story, story.world
        self.programs: dict[Path, tuple[Release, bool]] = {}  # and whether each would start
        self.noted: Release | None = None
        self.stored = b""  # the order
        self.is_full = self.is_cut = False
        self.process: Process | None = None
        self.running = self.furthest = FIRST
        self.well_since_s = 0.0

    @property
    def answers(self) -> bool:
        return bool(self.process) and not self.is_cut

    def could_run(self, order: Release) -> bool:
        sound = (release for release, starts in self.programs.values() if starts)
        return any(each.wire == order.wire and each >= order for each in (self.running, *sound))

    def start(self) -> None:
        """The service manager always starts the first program."""
        installed = [release for release, starts in self.programs.values() if starts]
        self.running = switching.choice(self.noted, FIRST, installed) or FIRST
        self._world.require(self.running >= self.furthest, f"forward: {self.name} has gone back")
        self.furthest, self.well_since_s = self.running, self._world.now_s
        self.order, self.sightings = SwitchOrder(_AUTHORITY, Path()), Sightings()
        self.order.take(self.stored)
        self.switcher = Switcher(self, self.order, self.running)
        self.process = self._story.spawn(self.name)
        self.process.create_task(self._live())
        self._world.note(self.name, "runs", self.running)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
        self.process = None

    def hear(self, order: bytes) -> None:
        if self.order.take(order) and not self.is_full:
            self.stored = order

    async def _live(self) -> None:
        try:
            await race(self.switcher.run(), self._keep_calling())
        except Exception as error:
            self._world.require(False, f"crash: {self.name}: {error!r}")

    async def _keep_calling(self) -> None:
        is_a_site = self.name.startswith("hospital")
        every_s = HOSPITAL_REVOCATIONS_EVERY_S if is_a_site else CORE_REVOCATIONS_EVERY_S
        servers = self._story.servers
        for server in itertools.cycle(self._world.chance.sample(servers, len(servers))):
            pause_s, at_s = 1.0, self._world.now_s
            if self.answers and server.answers:
                if server.running.wire == self.running.wire:
                    server.sightings.note(self.name, (), at_s, self.switcher.can_run())
                    pause_s = every_s
                else:
                    server.sightings.note_other_wire(self.name, "", at_s)
                    is_news = server.order.content not in (b"", self.order.content)
                    self._world.seen["an order is told across wires"] += is_news
                self.hear(server.order.content)
            await asyncio.sleep(pause_s)

    async def stamps(self) -> dict[Path, object]:
        return dict(self.programs)

    async def rehearse(self, program: Path) -> Verdict:
        release, starts = self.programs[program]
        await asyncio.sleep(self._world.about(3))
        return Verdict(release, "" if starts else "it is broken")

    async def switch(self, program: Path, release: Release, order: SwitchOrder) -> None:
        world = self._world
        await asyncio.sleep(world.about(0.5))
        if self.is_full:
            world.seen["a full disk holds a switch up"] += 1
            raise OSError("no space left on device")
        is_sound = self.programs.get(program) == (release, True)
        world.require(is_sound, f"programs: {self.name} switches to one that it lacks")
        signed = self._story.signed
        is_ordered = any(each.wire == release.wire and each <= release for each in signed)
        world.require(is_ordered, f"order: {self.name} switches to {release} unasked")
        world.seen["a node switches to a later patch than ordered"] += release not in signed
        self.stored, self.noted = order.content, release
        self.kill()
        self.start()


class Switches:
    def __init__(self, world: World) -> None:
        self.world, self.chance = world, world.chance
        self._processes: list[Process] = []
        count, hosts = self.chance.randint(2, 6), self.chance.randint(2, 4)
        self.servers = [Node(self, f"trunk-{number}") for number in range(count)]
        self.core = [*self.servers, *(Node(self, name) for name in MEMBERS)]
        self.nodes = [*self.core, *(Node(self, f"hospital-{number}") for number in range(3))]
        self._machines = Machines({s.name: f"h{n % hosts}" for n, s in enumerate(self.servers)})
        self.signed: dict[Release, bytes] = {}
        self._confirmed: Release | None = None
        self._struck: set[str] = set()

    def spawn(self, name: str) -> Process:
        self._processes.append(process := Process(self.world, name))
        return process

    @contextlib.contextmanager
    def staged(self):
        try:
            yield
        finally:
            for process in self._processes:
                process.unwind()

    async def run(self) -> None:
        for node in self.nodes:
            node.start()
        release = FIRST
        for _ in range(2):
            wire = release.wire + (self.chance.random() < 0.75)
            await self._upgrade_to(release := Release(wire, 0, release.minor + 1, 0))

    async def _upgrade_to(self, release: Release) -> None:
        """One hospital installs nothing until all the other nodes have switched."""
        late, self._confirmed = self.nodes[-1], None
        prompt = [node for node in self.nodes if node is not late]
        installing = [asyncio.create_task(self._install(node, release)) for node in prompt]
        operating = asyncio.create_task(self._keep_ordering(release))
        await race(asyncio.sleep(90), self._keep_striking())
        await asyncio.gather(*installing)
        while self._struck:
            await asyncio.sleep(1)
        await self._until(lambda: self._confirmed, "the order is never given", 2 * SWITCH_S)
        operating.cancel()
        await self._until_switched(prompt, release)
        self.world.require(late.answers and late.running < release, "order: the late site stops")
        late.programs[Path(release.version)] = release, True
        await self._until_switched([late], release)

    async def _until_switched(self, nodes: list[Node], release: Release) -> None:
        def have_switched() -> bool:
            return all(n.running.wire == release.wire and n.running >= release for n in nodes)

        await self._until(have_switched, f"some node never switches to {release}", SWITCH_S)

    async def _until(self, holds, otherwise: str, limit_s: float) -> None:
        since_s = now_s()
        while not holds():
            self.world.require_within(now_s() - since_s, limit_s, f"progress: {otherwise}")
            await asyncio.sleep(0.5)

    async def _install(self, node: Node, release: Release) -> None:
        await asyncio.sleep(self.chance.uniform(0, 30))
        if self.chance.random() < 0.2:
            node.programs[Path(f"beyond {release}")] = Release(99, 9, release.minor, 0), True
        if self.chance.random() < 0.15:
            node.programs[Path(release.version)] = release, False
            await asyncio.sleep(self.chance.uniform(0, 50))
            release = release._replace(patch=self.chance.randint(0, 1))
        node.programs[Path(release.version)] = release, True

    # The operator, whose command is killed and repeated.

    async def _keep_ordering(self, release: Release) -> None:
        while True:
            await asyncio.sleep(self.world.about(5))
            with contextlib.suppress(FatalError):
                patience_s = self.chance.choice([0.05, 100, 100])
                await race(self._order(release), asyncio.sleep(patience_s))

    async def _order(self, release: Release) -> None:
        names, world = [each.name for each in self.servers], self.world
        answering = [each for each in self.servers if each.answers]
        if not any(each.order.release == release for each in answering):
            seen = latest(each.sightings.as_of(world.now_s) for each in answering)
            if switching.objection(release, names, self._machines, seen):
                world.seen["an order is refused"] += 1
                return
            self._check_order(release)
            self.signed.setdefault(release, sign_order(release, _KEY))

        async def hand(name: str) -> Release | None:
            await asyncio.sleep(world.about(0.05))
            if not (server := self.servers[names.index(name)]).answers or server.is_full:
                return None
            server.hear(self.signed[release])
            return server.order.release

        def survive_a_loss(holders) -> bool:
            return self._machines.survive_a_loss(holders, names)

        await ordering.hand_out(release, names, hand, survive_a_loss)
        world.seen["an order is given twice"] += bool(self._confirmed)
        self._confirmed = release

    def _check_order(self, release: Release) -> None:
        world = self.world
        ready = [node for node in self.core if node.could_run(release)]
        servers = [node.name for node in ready if node in self.servers]
        are_enough = 2 * len(servers) > len(self.servers) and len(ready) - len(servers) >= 3
        count, others = self._machines.count_machines, {n.name for n in self.servers} - {*servers}
        are_apart = count(servers) > 1 and count(others) <= 1
        world.require(are_enough and are_apart, "order: too few nodes could switch")
        well = [n for n in self.core if n.answers and world.now_s > n.well_since_s + SEEN_S]
        if all(server in well for server in self.servers):  # or its last call may be forgotten
            world.require({*well} <= {*ready}, "order: it strands a node that works")
        world.seen["an order is given while a node is down"] += not all(
            node.process for node in self.nodes
        )

    # Faults.

    async def _keep_striking(self) -> None:
        while True:
            await asyncio.sleep(self.world.about(4))
            node, fault = self.chance.choice(self.nodes), self.chance.choice(_FAULTS)
            if node.name not in self._struck:
                self._struck.add(node.name)
                self.world.note(node.name, fault)
                self._strike(node, fault)
                self.world.after(self.chance.choice([1, 10, 60]), self._mend, node)

    def _strike(self, node: Node, fault: str) -> None:
        node.is_cut, node.is_full = fault == "cut", fault == "full"
        if fault == "lie":
            node.hear(sign_order(Release(99, 9, 0, 0), key_of("trunk-0")))
            node.hear(self.chance.choice([b"\x92", *self.signed.values()][:-1] or [b"\x92"]))
        elif fault in ("kill", "restore"):
            node.kill()
        # The first server keeps its files, as somebody must still have the order.
        if fault == "restore" and node is not self.servers[0]:
            self.world.seen["a node that has switched is restored"] += bool(node.noted)
            node.stored, node.noted, node.furthest = b"", None, FIRST

    def _mend(self, node: Node) -> None:
        self._struck.remove(node.name)
        node.is_cut = node.is_full = False
        node.well_since_s = self.world.now_s
        if not node.process:
            node.start()


_FAULTS = "kill", "kill", "cut", "full", "lie", "restore"
