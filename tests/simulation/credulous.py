"""A nemesis that takes the servers' word for a repair, as an operator must.

The other one looks at the disks before it takes a second one. This one takes the next host as soon
as a server says that the job is whole. Meanwhile disks are full, steps are kept open and servers
stall, so that the replicas are not where the ring would have them.
"""

import asyncio
import contextlib
from collections.abc import Iterator

from tests.simulation.machines import Machine
from tests.simulation.nemesis import Fault, Nemesis

WHOLE_S = 60.0  # from the end of the last fault that could stand in a repair's way


class Credulous(Nemesis):
    async def rage(self) -> None:
        chance = self._chance
        for _ in range(chance.randint(1, 3)):
            with self._one_disk_full() as stand_ins:
                await self._until_saved(chance.randint(1, 8), within_s=5)
                await self._until_whole()
                with self._steps_held_open():
                    await asyncio.sleep(chance.choice([0, 0.3]))
                    self._lose(stand_ins or self._staying(), whole_host=chance.random() < 0.3)
                    for _ in range(chance.choice([0, 0, 1, 3])):
                        self._world.after(chance.uniform(0, 3), self._stall_a_server)
                    await self._until_whole()
                await self._until_saved(chance.choice([0, 1, 1]), within_s=2)
                self._world.seen["host lost as soon as the job was said to be whole"] += 1
                self._lose(self._staying(), whole_host=True)
        await self._calm_down()

    async def lose_a_stand_in_and_then_the_other_host(self) -> None:
        """By itself, as few runs have a full disk and these two losses in that order."""
        await self._until_saved(1, within_s=30)  # by when the log names the hosts
        full = self._chance.choice(self._staying())
        (stand_in,) = self._mates_of(full)
        with self._full([full]):
            await self._until_saved(8, within_s=10)  # so the sums have gone round the ring
            await self._until_whole()
            self._destroy([stand_in], self.wipe)
            await self._until_whole()
            self._destroy([s for s in self._staying() if s not in (full, stand_in)], self.wipe)

    async def lose_a_host_beside_open_steps_and_then_the_other(self) -> None:
        """By itself, as in few runs such a step is saved between the two losses."""
        await self._until_saved(1, within_s=30)
        lost = self._chance.choice(self._staying())
        first = [lost, *self._mates_of(lost)]
        second = [server for server in self._staying() if server not in first]
        with self._full(self._alliance.hospitals):
            await asyncio.sleep(0.5)  # in which the servers store their gradients
            await self._until_whole()
            self._destroy(first, self.wipe)
            await self._until_whole()
        await self._until_saved(1, within_s=2)
        self._destroy(second, self.wipe)

    @contextlib.contextmanager
    def _one_disk_full(self) -> Iterator[list[Machine]]:
        """Yields the servers on its host that can stand in, so that no repair may wait for it."""
        able = list(filter(self._mates_of, self._staying()))
        full = self._chance.sample(able, min(len(able), self._chance.choice([0, 1, 1])))
        with self._full(full):
            yield [mate for server in full for mate in self._mates_of(server)]

    def _mates_of(self, server: Machine) -> list[Machine]:
        others = (each for each in self._staying() if each is not server)
        return [each for each in others if self._zones_of([each, server]) == 1]

    @contextlib.contextmanager
    def _steps_held_open(self) -> Iterator[None]:
        """A hospital cannot vote, so its gradients are on the servers and not in the log."""
        hospitals = self._alliance.hospitals
        with self._full(self._chance.sample(hospitals, self._chance.randint(0, len(hospitals)))):
            yield

    @contextlib.contextmanager
    def _full(self, machines: list[Machine]) -> Iterator[None]:
        for machine in machines:
            self._world.note("NEMESIS", "fills the disk of", machine.host)
            machine.disk.failing += 1
        yield
        for machine in machines:
            machine.disk.failing -= 1

    def _stall_a_server(self) -> None:
        if not self._operator.is_calm:
            faults = [*self.stalls, self.slow_disk, self.cut_link, self.lose_the_ledger]
            self._strike(self._chance.choice(faults), self._chance.choice(self._staying()))

    def _lose(self, among: list[Machine], whole_host: bool) -> None:
        chance, staying = self._chance, self._staying()
        first = chance.choice(among)
        faults = [self.wipe, self.wipe, self.roll_back, self.damage]
        if whole_host and self._zones_of(staying) > 2:
            faults.append(self.vanish)
        fault = chance.choice(faults)
        self._destroy([first, *self._mates_of(first)] if whole_host else [first], fault)

    def _destroy(self, servers: list[Machine], fault: Fault) -> None:
        self._doomed = servers
        for server in self._doomed:
            self._strike(fault, server)
        self._doomed = []
        disks = [server.disk for server in self._staying()]
        for blob in self._replay.needed:
            self._world.require(
                any(disk.blobs.whole(blob) for disk in disks),
                f"whole: {blob.kind} {blob.label} is lost with one host, after a repair",
            )

    async def _until_saved(self, more: int, within_s: float) -> None:
        steps, until_s = len(self._replay.steps) + more, self._world.now_s + within_s
        while len(self._replay.steps) < steps and self._world.now_s < until_s:
            await asyncio.sleep(0.005)

    async def _until_whole(self) -> None:
        """A server that has vanished may hide a step that is held open, for two leases."""
        alliance, calm_s = self._alliance, self._world.now_s
        has_vanished = any(server.is_gone for server in alliance.servers)
        limit_s = WHOLE_S + has_vanished * 2 * alliance.shape.job.usual_lease_s
        while not await self._operator.is_told_it_is_whole():
            if self._unmended:
                calm_s = self._world.now_s
            waited_s = self._world.now_s - calm_s
            words = f"repair: the job is not whole {waited_s:.0f} s after the faults"
            self._world.require_within(waited_s, limit_s, words)
            await asyncio.sleep(0.2)
