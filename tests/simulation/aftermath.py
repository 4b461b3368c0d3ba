"""Goes on striking a job that has finished or failed, and that has given the ledger up.

`serve` is not simulated. This starts each node's process as `serve` would, and tells it the same.
Like `credulous.py`, it takes the next host as soon as a server says that the job is whole.
"""

import asyncio
import functools
from collections.abc import Callable

from splitledger.hospital.mirror import Seals, has_finished_job
from splitledger.protocol.steps import private_digest
from splitledger.trunk.keeper import Closing
from tests.signing import secret_of
from tests.simulation.disk import Contents, FakeMirror, Harm
from tests.simulation.machines import Alliance, Machine
from tests.simulation.oracle import RUN
from tests.simulation.outsiders import Operator

MENDED_S = 60.0  # from a fault to the end of its repair


class Aftermath:
    def __init__(self, alliance: Alliance, operator: Operator) -> None:
        self._alliance, self._operator = alliance, operator
        self._world, self._chance = alliance.world, alliance.world.chance
        self._oracle, self._replay = alliance.oracle, alliance.oracle.replay
        self._end = self._reached = 0  # in the log

    async def follow(self, has_finished: bool) -> None:
        await self._close(has_finished)
        faults = [self.lose_a_host, self.lose_a_host, self.replace_a_server, self.rot_a_part]
        faults += [self.leave_an_empty_server_alone]
        if has_finished:
            faults += [self.lose_a_mirror_and_then_its_disk, self.lose_a_hospitals_disk]
            faults += [self.destroy_a_part]
        for fault in self._chance.choices(faults, k=self._chance.randint(2, 5)):
            self._world.note("NEMESIS", fault.__name__)
            self._world.seen[f"closed job: {fault.__name__}"] += 1
            await fault()
            await self._until_whole()
        await self.lose_a_host()

    async def _close(self, has_finished: bool) -> None:
        for hospital in () if has_finished else self._alliance.hospitals:
            hospital.go_down(power=False)
        position = self._replay.position
        await self._until(lambda: self._all_have(position), "the servers to store the log")
        self._end, self._reached = position if has_finished else 0, position
        for member in self._alliance.members:
            member.is_gone = True
            member.go_down(power=False)
        if self._alliance.shape.zones:  # which may be the first that the job hears of them
            self._alliance.name_the_zones()
        if len(set(map(self._zone_of, self._servers))) == 1:  # as the others have vanished
            self._enrol()
        self._restart_servers()
        await self._until_whole()

    def _all_have(self, position: int) -> bool:
        return all(server.disk.records.whole(("log", position)) for server in self._servers)

    @property
    def _servers(self) -> list[Machine]:
        return self._alliance.in_the_run(self._alliance.servers)

    def _host_of(self, server: Machine) -> str:
        return self._replay.hosts.get(server.name, server.name)

    def _zone_of(self, server: Machine) -> str:
        alliance = self._alliance
        return alliance.zone_of(server.name) if alliance.zones.of else self._host_of(server)

    def _enrol(self) -> None:
        name = f"trunk-{len(self._alliance.servers) + 10}"
        self._alliance.put_in_a_zone(name, name)
        self._alliance.servers.append(Machine(self._alliance, name, name))

    def _restart_servers(self, leaving: tuple[str, ...] = ()) -> None:
        for server in self._servers:
            self._start(server, leaving=leaving)

    def _start(
        self, server: Machine, absent: tuple[str, ...] = (), leaving: tuple[str, ...] = ()
    ) -> None:
        addresses = {each.name: f"{self._host_of(each)}:1" for each in self._servers}
        server.zones = self._alliance.zones
        server.closing = Closing(self._end, self._reached, absent, False, addresses, leaving)
        server.go_down(power=False)
        server.come_up()

    # The servers.

    async def lose_a_host(self) -> None:
        zone = self._zone_of(self._chance.choice(self._servers))
        for server in [each for each in self._servers if self._zone_of(each) == zone]:
            server.go_down(power=False)
            server.disk.restore(self._harmed(server))
            server.come_up()
        shelves = [server.disk for server in self._servers]
        for blob in self._replay.needed:
            self._world.require(
                any(disk.blobs.whole(blob) for disk in shelves),
                f"whole: {blob.kind} {blob.label} of a closed job is lost with one host",
            )

    def _harmed(self, machine: Machine) -> list[Contents]:
        return self._chance.choice([[{}, {}, {}], machine.disk.damaged_image()])

    async def replace_a_server(self) -> None:
        """By one that the job's log does not name."""
        old = self._chance.choice(self._servers)
        self._enrol()
        self._restart_servers(leaving=(old.name,))
        await self._until_whole()
        old.is_gone = True
        old.go_down(power=True)
        self._restart_servers()

    async def rot_a_part(self) -> None:
        """While its server runs. A failed job may leave a file that no stored log names."""

        def is_named(number: int) -> bool:
            entry = "log", self._replay.markers[number].trunk_filed_at
            is_stored = any(server.disk.records.whole(entry) for server in self._servers)
            return is_stored or bool(self._end)  # a finished job's log names them all

        parts = self._chance.choice(self._servers).disk.parts
        whole = filter(parts.whole, parts.durable)
        if sound := {key: parts.durable[key] for key in filter(is_named, whole)}:
            parts.rot(self._chance.choice(list(sound)))
            await self._until(lambda: sound.items() <= parts.durable.items(), "a part to be mended")

    async def leave_an_empty_server_alone(self) -> None:
        """It may not answer for the job."""
        empty = self._chance.choice(self._servers)
        others = [server for server in self._servers if server is not empty]
        for server in empty, *others:
            server.go_down(power=False)
        empty.disk.restore([{}, {}, {}])
        empty.come_up()
        self._start(empty, absent=tuple(server.name for server in others))
        await asyncio.sleep(3)
        is_ready = await self._operator.is_told_it_is_ready(empty.name)
        self._world.require(not is_ready, f"whole: {empty.name} is empty, yet ready")
        for server in others:
            server.come_up()
        self._restart_servers()

    async def _until_whole(self) -> None:
        since_s = self._world.now_s
        while not await self._operator.is_told_it_is_whole():
            waited_s = self._world.now_s - since_s
            words = f"repair: the closed job is not whole {waited_s:.0f} s after the fault"
            self._world.require_within(waited_s, MENDED_S, words)
            for server in self._servers:
                if not server.process:  # to ask a server is to start it
                    server.start()
            await asyncio.sleep(0.3)

    async def _until(self, holds: Callable[[], bool], what: str) -> None:
        since_s = self._world.now_s
        while not holds():
            waited_s = self._world.now_s - since_s
            self._world.require_within(waited_s, MENDED_S, f"repair: still waiting for {what}")
            await self._operator.unsettled()  # which keeps the servers' processes from ending
            await asyncio.sleep(0.3)

    # The hospitals.

    def _a_safe_hospital(self) -> Machine | None:
        """One that the fault model lets lose its disk, and lose nothing."""
        hospitals, oracle = self._alliance.in_the_run(self._alliance.hospitals), self._oracle
        safe = [each for each in hospitals if not oracle.is_exposed(each.name)]
        safe = [each for each in safe if each.name not in oracle.lacking_parts]
        return self._chance.choice(safe) if safe else None

    async def lose_a_mirror_and_then_its_disk(self) -> None:
        if (hospital := self._a_safe_hospital()) and hospital.has_mirror:
            images = [[{}, {}, {}], hospital.mirror.damaged_image()]
            self._oracle.swap(hospital.name, hospital.mirror, self._chance.choice(images))
            await self._lose_disk_of(hospital)

    async def lose_a_hospitals_disk(self) -> None:
        if hospital := self._a_safe_hospital():
            await self._lose_disk_of(hospital)

    async def destroy_a_part(self) -> None:
        """In the mirror too. If it cannot be made again, the hospital must say so."""
        if hospital := self._a_safe_hospital():
            (records, blobs, parts), mirror = hospital.disk.image(), hospital.mirror.image()
            number = self._chance.randrange(max(1, len(self._replay.markers) - 1))  # not the last
            records["snapshots", number] = parts[number] = Harm.GARBLED
            mirror[2] |= dict.fromkeys([f"snapshot-{number}", f"part-{number}"], Harm.MISSING)
            self._alliance.lost_disks.add(hospital.name)
            self._oracle.swap(hospital.name, hospital.mirror, mirror)
            self._oracle.swap(hospital.name, hospital.disk, [records, blobs, parts])
            await self._run(hospital)
            if hospital.name not in self._oracle.lacking_parts:
                self._require_parts_at(hospital)

    async def _lose_disk_of(self, hospital: Machine) -> None:
        """A day later, by when `serve` has checked the mirror. No excuse counts from then on."""
        if hospital.has_mirror and not await self._is_mirrored(hospital):
            await self._run(hospital)
        if hospital.has_mirror:
            self._oracle.mirrors[hospital.name].forget_losses()
        self._oracle.swap(hospital.name, hospital.disk, self._harmed(hospital))
        await self._run(hospital)
        self._require_parts_at(hospital)

    def _require_parts_at(self, hospital: Machine) -> None:
        for number, marker in enumerate(self._replay.markers):
            part = marker.states.get(hospital.name)
            self._world.require(
                not part or hospital.disk.parts.durable.get(number) == part,
                f"snapshots: {hospital.name} has lost its part of snapshot {number}",
            )
            self._world.require(
                hospital.disk.settlements.durable.get(number)
                == marker.settlements.get(hospital.name),
                f"snapshots: {hospital.name} has lost its settlement of snapshot {number}",
            )

    async def _is_mirrored(self, hospital: Machine) -> bool:
        digest = functools.partial(private_digest, secret_of(hospital.name))
        files = FakeMirror(asyncio.get_running_loop(), hospital.mirror)
        return await has_finished_job(files, Seals(RUN, hospital.name, digest))

    async def _run(self, hospital: Machine) -> None:
        present = (server.name for server in self._servers)
        hospital.file = list(dict.fromkeys([*hospital.file, *present]))  # as `serve` lays it out
        hospital.start()
        await self._until(lambda: hospital.has_finished, f"{hospital.name} to restore its model")
