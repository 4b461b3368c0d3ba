"""Does to the machines all that the fault model allows, and nothing beyond it.

Each seed draws a few kinds of fault and uses only those, as a run with a little of everything
rarely goes far down any one path. Faults overlap. They come at random times, or at the very moment
when a node reaches one of the points of `protocol/points.py`.
"""

import asyncio
import collections
import typing
from collections.abc import Callable, Sequence
from unittest import mock

from splitledger.config.job import MEMBERS
from splitledger.protocol.entries import GroupCommit, SaveGroup, Seal, SealGroup, decode_entry
from splitledger.protocol.points import Point
from splitledger.protocol.sightings import Roll
from splitledger.protocol.steps import Blob, StepId
from splitledger.trunk.coordination.attendance import Attendance
from tests.simulation.disk import Contents, Disk, Harm
from tests.simulation.machines import Alliance, Machine
from tests.simulation.members import Files, Member, copy_of
from tests.simulation.network import Wires
from tests.simulation.outsiders import Operator
from tests.simulation.shape import Role
from tests.simulation.world import Process

POINTS: tuple[Point, ...] = typing.get_args(Point)
STALL_S = 8.0
_LASTS_S = [0.1, 1, 1, 3, 3, 12] * 4 + [
    30
]  # at most. The longest outlasts the watchdog's patience.
Fault = Callable[[Machine], None]


def stutter(process: Process, wires: Wires) -> Callable[[], None]:
    """Lets a process run for only 50 ms in every 500, until the result is called."""
    is_over = []

    def stop() -> None:
        if not is_over:
            process.pause()
            wires.refresh()
            wires.world.after(0.45, go_on)

    def go_on() -> None:
        process.resume()
        wires.refresh()
        wires.world.after(0.05, stop)

    stop()
    return lambda: is_over.append(True)


class Nemesis:
    def __init__(self, alliance: Alliance, operator: Operator, is_against_the_ledger: bool) -> None:
        self._alliance = alliance
        self._world, self._chance = alliance.world, alliance.world.chance
        self._wires, self._replay = alliance.wires, alliance.oracle.replay
        self._operator = operator
        self._armed: dict[Point, Fault] = {}
        self._unmended = 0
        self._has_drained = False
        self._images: dict[Machine, list[list[Contents]]] = collections.defaultdict(list)
        self._mirror_images: list[list[Contents]] = []  # of any hospital, at any time
        self._last_losses: list[tuple[Machine, list[Blob], int]] = []  # all in one zone
        self._doomed: list[Machine] = []  # the servers of the zone that is being lost just now
        self._half_retired: Machine | None = None  # by an order that may still take effect
        self._member_images: dict[Member, list[Files]] = collections.defaultdict(list)
        self._last_member_losses: list[Member] = []  # all in one zone
        self._doomed_members: list[Member] = []
        self.victim: Machine | None = None  # of the last strike at a point
        self.stalls: list[Fault] = [self.kill, self.power, self.pause, self.isolate, self.fill_disk]
        self.faults: list[Fault] = [
            *self.stalls,
            *(self.kill_then_power, self.leave_only_the_ledger),
            *(self.cut_link, self.partition, self.slow_disk, self.slow_link, self.slow_processors),
            *(self.wipe, self.roll_back, self.damage, self.vanish, self.retire, self.twin),
            *(self.blackout, self.ledger_outage, self.flaky_ledger, self.snapshot),
            *(self.admit, self.add_server, self.drain, self.pause_run, self.prune),
            *(self.retire_with_steps_on_their_way, self.starve, self.starve_the_servers),
            *(self.outlast_a_lease, self.overtake_a_seal, self.lose_and_find, self.come_back),
        ]
        of_the_ledger = [self.strike_a_member, self.break_the_quorum, self.break_a_bootstrap]
        self.faults += [self.half_retire, self.hold_up_a_trim]
        if is_against_the_ledger:
            others = [self.kill, self.pause, self.wipe, self.cut_link, self.blackout]
            self.faults = [*of_the_ledger * 3, *others]
        else:
            self.faults += of_the_ledger
        of_hosts = [self.lose_a_host, self.lose_a_host, self.strike_a_host, self.isolate_a_host]
        self._always = of_hosts if alliance.shape.hosts else []
        if self._members_that_share_a_zone():
            self._always = [*of_hosts, self.lose_two_members_beside_a_laggard]
        if alliance.shape.has_groups:
            self._always = [*self._always, self.hold_up_a_group]
        if alliance.shape.mirrors or alliance.shape.job.disks.history_mib:
            self._always += [self.lose_a_hospitals_disk] * 2 + [self.cut_off_a_mirror]
            self.faults += [self.spoil_a_mirror] * 4
            self.faults += [self.damage_a_new_part, self.prune_and_lose_a_disk] * 4

    async def rage(self) -> None:
        """Returns when every fault is over."""
        chance = self._chance
        kinds = chance.sample(self.faults, chance.choice([2, 4, 8, len(self.faults)]))
        kinds += self._always * (1 + len(kinds) // 8)
        gap_s = chance.choice([0.1, 0.4, 1.2])
        for _ in range(2 * self._alliance.shape.has_groups):  # while most steps are still to come
            self._strike(self.hold_up_a_group, self._alliance.servers[0])
        for _ in range(self._alliance.shape.faults):
            await self._wait_for_a_moment(gap_s)
            machines = self._alliance.in_the_run(self._alliance.servers + self._alliance.hospitals)
            self._world.after(chance.expovariate(1 / gap_s), self._take_images)
            if chance.random() < 0.35:
                self._armed[chance.choice(POINTS)] = chance.choice(kinds + self.stalls[:3])
            else:
                self._strike(chance.choice(kinds), chance.choice(machines))
        await self._calm_down()

    async def mislead_the_trimming(self) -> None:
        """One such fault by itself, as it needs a quiet run for some seconds to do its harm."""
        await asyncio.sleep(self._chance.uniform(0.3, 1.5))
        fault = self.drain_beside_laggards if self._alliance.shape.hosts else self.hold_up_a_trim
        self._strike(fault, self._chance.choice(self._alliance.servers))
        await asyncio.sleep(self._chance.uniform(1, 6))

    async def make_stragglers(self) -> None:
        """Slows a node or splits the servers for long enough to be noticed. More of both follow."""
        alliance, chance = self._alliance, self._chance
        faults = [self.stutter, self.drag_a_disk, self.split_the_servers]
        if alliance.shape.stalled:
            self.stalls = [self.stutter, self.drag_a_disk] * 8
            return
        self._always = [*self._always, *faults]
        await self._wait_for_a_moment(0.4)
        self._strike(
            chance.choice(faults), chance.choice([*alliance.servers * 3, *alliance.members])
        )
        await asyncio.sleep(chance.uniform(1, 4))

    async def name_the_zones_late(self) -> None:
        """Only some servers get the new node file. A zone is lost once the job is called whole."""
        alliance, chance = self._alliance, self._chance
        await asyncio.sleep(chance.uniform(0.3, 3))
        self._world.note("NEMESIS", "names the zones")
        alliance.name_the_zones()
        for member in alliance.members:
            member.zones = alliance.zones
            self._strike(self.restart, member)
        while not await self._operator.is_told_it_is_whole():
            servers = alliance.in_the_run(alliance.servers)
            if not any(server.zones == alliance.zones for server in servers):
                for server in chance.sample(servers, chance.randint(1, len(servers))):
                    server.zones = alliance.zones
                    self._strike(self.restart, server)
            await asyncio.sleep(0.1)
        alliance.oracle.called_whole_by_zones()
        if not self._operator.is_calm:
            self._strike(self.lose_a_host, alliance.servers[0])

    async def endanger_a_part(self) -> None:
        """Likewise, as most runs are over before they have pruned and then taken a snapshot."""
        self._strike(self.damage_a_new_part, self._alliance.hospitals[0])
        await asyncio.sleep(self._chance.uniform(1, 4))

    async def spoil_beside_a_twin(self) -> None:
        """Likewise, as few runs have a twin, a lost mirror and a lost disk in that order."""
        chance, hospitals = self._chance, self._alliance.hospitals
        for fault in self.twin, self.spoil_its_mirror, chance.choice([self.wipe, self.damage]):
            await asyncio.sleep(chance.uniform(0.2, 1.5))
            self._strike(fault, hospitals[0] if fault == self.twin else hospitals[-1])

    async def rot_a_hospitals_part(self) -> None:
        """Its file alone, while the hospital runs, and so with nothing to make it look."""
        await asyncio.sleep(self._chance.uniform(0.2, 1))
        self._operator.snapshot()
        await asyncio.sleep(self._chance.uniform(0.2, 0.6))
        hospital = self._chance.choice(self._alliance.hospitals)
        if hospital.disk.parts.whole(0) and not self._replay.is_closing:
            self._world.seen["part rotted at a hospital that runs"] += 1
            hospital.disk.parts.rot(0)

    async def stall(self, role: Role) -> None:
        """Stops one node in the middle of a step, for longer than others may be kept waiting."""
        alliance = self._alliance
        while not all(history.saved_s for history in alliance.oracle.histories.values()):
            await asyncio.sleep(0.05)
        faults = list(self.stalls)
        if role == "hospital":
            faults.append(self.hang)  # its connections live, so it is not silent
        if role == "trunk":
            faults += [self.hang_disk, self.lose_the_ledger, self.lose_the_peers, self.wipe]
        of_steps = [point for point in POINTS if point.startswith(role) and "part" not in point]
        if alliance.shape.hosts:
            faults = [self._with_its_host(fault) for fault in faults]
        self._armed[self._chance.choice(of_steps)] = self._chance.choice(faults)
        await self._calm_down()
        # Work that began in a hang keeps its length, and the hang is not over until that has ended.
        if self.victim and (left_s := self.victim.slowed_until_s - self._world.now_s) > 0:
            await asyncio.sleep(left_s)

    def reached(self, point: Point) -> None:
        process = asyncio.get_running_loop()
        if point not in self._armed or not process.alive:
            return
        for machine in self._alliance.servers + self._alliance.hospitals:
            if machine.process is process:
                self.victim = machine
                self._world.seen[f"struck at {point}"] += 1
                self._world.note(machine.host, "reaches", point)
                self._strike(self._armed.pop(point), machine)
                return

    async def _wait_for_a_moment(self, gap_s: float) -> None:
        """Often one at which steps are being saved, or one outage would use up all the faults."""
        saved, replay = len(self._replay.steps), self._replay
        if self._chance.random() < 0.5:
            for _ in range(80):
                if len(replay.steps) > saved or replay.is_closing:
                    break
                await asyncio.sleep(0.05)
            gap_s = min(gap_s, 0.05)
        await asyncio.sleep(self._chance.expovariate(1 / gap_s))

    def _take_images(self) -> None:
        for machine in self._alliance.servers + self._alliance.hospitals:
            self._images[machine].append(machine.disk.image())
            self._mirror_images.append(machine.mirror.image())
        for member in self._alliance.members:
            self._member_images[member].append(member.image())

    async def _calm_down(self) -> None:
        await asyncio.sleep(0.5)
        while self._unmended or self._is_a_needed_member_slow():
            await asyncio.sleep(0.1)
        self._armed.clear()
        self._operator.is_calm = True

    def _is_a_needed_member_slow(self) -> bool:
        """Work that began on a slow disk keeps its length, and a bootstrap may need all four."""
        members = self._alliance.members if self._members_that_share_a_zone() else []
        return any(member.slowed_until_s > self._world.now_s for member in members)

    def _strike(self, fault: Fault, machine: Machine) -> None:
        self._world.note("NEMESIS", fault.__name__, machine.host)
        self._world.seen[f"fault: {fault.__name__}"] += 1
        self._take_images()
        fault(machine)
        self._wires.refresh()

    def _later(self, fix: Callable[[], object], lasts_s: float = 0) -> None:
        def end() -> None:
            self._unmended -= 1
            fix()
            self._wires.refresh()

        self._unmended += 1
        chance = self._chance
        lasts_s = lasts_s or chance.uniform(0.3, 1) * chance.choice(_LASTS_S)
        self._world.after(STALL_S if self._alliance.shape.stalled else lasts_s, end)

    def _for_a_while(self, thing: object, attribute: str, more: float, lasts_s: float = 0) -> None:
        setattr(thing, attribute, getattr(thing, attribute) + more)
        self._later(lambda: setattr(thing, attribute, getattr(thing, attribute) - more), lasts_s)

    # Processes.

    def kill(self, machine: Machine | Member) -> None:
        machine.go_down(power=False)
        self._later(machine.come_up)

    def power(self, machine: Machine | Member) -> None:
        machine.go_down(power=True)
        self._later(machine.come_up)

    def kill_then_power(self, machine: Machine) -> None:
        """The process in between reads what its forerunner wrote and never synced."""
        machine.go_down(power=False)
        machine.come_up()
        self._later(lambda: self.power(machine))

    def blackout(self, _: Machine) -> None:
        alliance = self._alliance
        for machine in [*alliance.members, *alliance.servers, *alliance.hospitals]:
            self.power(machine)

    def pause(self, machine: Machine | Member) -> None:
        if process := machine.process:
            process.pause()
            self._later(process.resume)

    def stutter(self, machine: Machine | Member) -> None:
        if machine.process:
            self._later(stutter(machine.process, self._wires), self._chance.uniform(3, 12))

    def slow_processors(self, machine: Machine) -> None:
        self._for_a_while(machine, "slowness", self._chance.choice([10, 100]))

    def hang(self, machine: Machine) -> None:
        self._for_a_while(machine, "slowness", 1000)

    def starve(self, machine: Machine) -> None:
        """For a while it has no descriptors or no memory, or its disk gives I/O errors."""
        chance = self._chance
        self._for_a_while(machine.disk, "starved", 1)
        if chance.random() < 0.5:
            self.fill_disk(machine)
        if chance.random() < 0.5:
            self.take_descriptors(machine)

    def starve_the_servers(self, _: Machine) -> None:
        for server in self._alliance.servers:
            self.starve(server)

    def take_descriptors(self, machine: Machine | Member) -> None:
        self._wires.starved[machine.host] += 1
        self._later(lambda: self._wires.starved.subtract([machine.host]))

    def twin(self, machine: Machine) -> None:
        if not machine.is_server:
            twin = Machine(self._alliance, machine.name, f"twin-{len(self._alliance.hospitals)}")
            if self._chance.random() < 0.5:
                twin.disk.restore(machine.disk.image())
            self._alliance.hospitals.append(twin)
            self._alliance.lost_disks.add(machine.name)
            twin.start()

    def vanish(self, machine: Machine) -> None:
        if not self._may_lose(machine):
            return
        machine.is_gone = True
        machine.go_down(power=True)
        servers = self._alliance.servers
        if not machine.is_server:
            if (self._alliance.shape.job.retire_after_s or float("inf")) > 60:
                self._later(lambda: self._operator.retire(machine.name))
            else:  # as `run` tells its servers, which retire no majority that has only gone silent
                stopped = tuple(each.name for each in self._alliance.hospitals if each.is_gone)
                told = mock.patch.object(Attendance, "roll", Roll(stopped=stopped))
                self._alliance._patches.enter_context(told)
        elif (
            self._zones_of(self._staying()) == 1 or self._has_drained or self._chance.random() < 0.5
        ):
            for gone in [server for server in servers if server.is_gone]:
                self._later(lambda name=gone.name: self._operator.retire(name))

    def come_back(self, machine: Machine) -> None:
        """It vanishes and is retired. Long after, it starts again on the disk that it had."""

        def start() -> None:
            if machine.name in self._replay.retired and not machine.process:
                self._world.seen["retired node came back"] += 1
                machine.start()

        if self._may_lose(machine):
            machine.is_gone = True
            machine.go_down(power=True)
            for gone in [machine, *(each for each in self._alliance.servers if each.is_gone)]:
                self._operator.retire(gone.name)
            self._later(start, self._chance.uniform(1, 8))

    def retire(self, machine: Machine) -> None:
        """While it still runs."""
        if self._may_lose(machine):
            machine.is_gone = True
            for gone in [machine, *(each for each in self._alliance.servers if each.is_gone)]:
                self._operator.retire(gone.name)

    def retire_with_steps_on_their_way(self, _: Machine) -> None:
        """So that a `Save` lands when its step is fenced, which is otherwise very rare."""

        def overtake(hospital: Machine) -> None:
            self._for_a_while(self._alliance.log, "flakiness", 0.75)
            self.retire(hospital)

        self._armed["hospital.recorded"] = overtake

    def half_retire(self, _: Machine) -> None:
        """The operator gives a server up, often while the ledger is down, and then relents."""
        servers = self._alliance.servers
        server = self._chance.choice(servers)
        if any(each.is_gone for each in servers) or not self._may_lose(server):
            return
        self._half_retired = server
        waits_s, patience_s = self._chance.choice([0, 3, 3]), self._world.about(1.5)
        if waits_s:
            lasts_s = waits_s + patience_s * self._chance.choice([0.5, 1.2, 1.2])
            self._for_a_while(self._alliance.log, "outages", 1, lasts_s)
        self._operator.think_better_of_retiring(server.name, waits_s, patience_s)

    # Whole hosts, or zones if the run has any, with all their servers and ledger members.

    def strike_a_host(self, _: Machine) -> None:
        servers, members = self._on_a_host()
        fault = self._chance.choice([self.power, self.pause, self.fill_disk, self.slow_disk])
        for node in [*servers, *members]:
            self._strike(fault, node)

    def isolate_a_host(self, _: Machine) -> None:
        servers, members = self._on_a_host()
        near = [each.host for each in [*servers, *members]]
        self._cut(near, [host for host in self._hosts() if host not in near])

    def lose_a_host(self, _: Machine) -> None:
        """Its disks come back empty, old or damaged, or it never comes back."""
        servers, members = self._on_a_host()
        if not servers or self._replay.fewest_hosts == 1 or not self._may_lose(*servers):
            return
        self._world.seen["host lost with several servers"] += len(servers) > 1
        fault = self._chance.choice([self.wipe, self.roll_back, self.damage, self.vanish])
        if self._replay.hosts_of(server.name for server in servers) > 1:
            self._world.seen[f"zone of several hosts lost: {fault.__name__}"] += 1
        self._doomed = servers
        for server in servers:
            self.power(server)
            self._strike(fault, server)
        self._doomed = []
        self._doom(members)
        for member in members:
            self.power(member)
            self._strike(self.end_member if fault == self.vanish else self.swap_member_disk, member)
        self._doomed_members = []

    def lose_two_members_beside_a_laggard(self, _: Machine) -> None:
        """Just after a commit that a third lacks, their zone gets old disks. The fourth sleeps."""
        chance, pair = self._chance, self._members_that_share_a_zone()
        late, silent = chance.sample([m for m in self._alliance.members if m not in pair], 2)
        if late.etcd and late.etcd is self._alliance.log.leader:
            silent, late = late, silent
        before = {member: member.image() for member in pair}

        def put_back(member: Member) -> None:
            self._swap_member_disk(member, before[member])

        def strike() -> None:
            if self._alliance.oracle.do_zones_hold and self._doom(pair):
                for member in pair:
                    self._strike(chance.choice([put_back] * 3 + [self.swap_member_disk]), member)
                self._doomed_members = []
                self._strike(chance.choice([self.restart, self.kill, self.pause]), late)
                self._strike(chance.choice([self.oversleep, self.isolate, self.power]), silent)

        self._for_a_while(late.disk, "slowness", 2000, lasts_s=2)
        self._at_next("commit", strike, chance.choice([0, 0, self._world.about(0.1)]))

    def _members_that_share_a_zone(self) -> list[Member]:
        alliance = self._alliance
        zones = [alliance.zone_of(member.name) for member in alliance.members]
        shared = max(zones, key=zones.count)
        members = [member for member in alliance.members if alliance.zone_of(member.name) == shared]
        return members if len(members) > 1 else []

    def _doom(self, members: list[Member]) -> bool:
        """Lets a zone's two members be lost as one. What is beside their credentials goes too."""
        if len(members) > 1 and self._may_lose_member(*members):
            self._world.seen["two members lost with their zone"] += 1
            self._doomed_members = members
            for member in members:
                member.credentials.clear()
        return bool(self._doomed_members)

    def drain_beside_laggards(self, server: Machine) -> None:
        """Once they have read that a server drains, the others on its host lose the ledger."""
        replay, staying = self._replay, self._staying()
        if server not in staying:
            return
        mates = [s for s in staying if s is not server and self._zones_of([s, server]) == 1]

        def have_read_it() -> bool:
            stage, since = replay.stages[server.name]
            return stage == "draining" and all(m.disk.records.whole(("log", since)) for m in mates)

        def cut_off() -> None:
            self._cut([mate.host for mate in mates], MEMBERS, self._chance.uniform(2, 6))

        self._drain(server)
        self._as_soon_as(have_read_it, cut_off, within_s=3)

    def _with_its_host(self, fault: Fault) -> Fault:
        def stall_a_host(server: Machine) -> None:
            self._doomed = [s for s in self._alliance.servers if self._zones_of([s, server]) == 1]
            for each in self._doomed:
                self._strike(fault, each)
            self._doomed = []

        return stall_a_host

    def _on_a_host(self) -> tuple[list[Machine], list[Member]]:
        alliance, hosts = self._alliance, self._replay.hosts
        servers = [each for each in alliance.in_the_run(alliance.servers) if each.name in hosts]
        if alliance.oracle.do_zones_hold and servers:
            zone = alliance.zone_of(self._chance.choice(servers).name)
            inside = [
                node
                for node in (*servers, *alliance.members)
                if alliance.zone_of(node.name) == zone
            ]
            return [s for s in servers if s in inside], [m for m in alliance.members if m in inside]
        host = hosts[self._chance.choice(servers).name] if servers else ""
        members = [each for each in alliance.members if each.name == host.replace("host", "ledger")]
        return [server for server in servers if hosts[server.name] == host], members

    def _zones_of(self, servers: list[Machine]) -> int:
        """Each host is a zone, unless the run has been told of others."""
        names, alliance = [server.name for server in servers], self._alliance
        if alliance.zones.of:
            return len(set(map(alliance.zone_of, names)))
        return self._replay.hosts_of(names)

    # Links.

    def isolate(self, machine: Machine | Member) -> None:
        self._cut([machine.host], self._hosts())

    def leave_only_the_ledger(self, machine: Machine) -> None:
        self._cut([machine.host], [host for host in self._hosts() if host not in MEMBERS])

    def lose_the_ledger(self, machine: Machine) -> None:
        self._cut([machine.host], list(MEMBERS))

    def lose_the_peers(self, machine: Machine) -> None:
        self._cut([machine.host], self._servers())

    def cut_link(self, machine: Machine | Member) -> None:
        self._cut(
            [machine.host], self._chance.choice([*zip([*self._servers(), *MEMBERS]), MEMBERS])
        )

    def partition(self, _: Machine) -> None:
        side = [host for host in self._hosts() if self._chance.random() < 0.5]
        self._cut(side, [host for host in self._hosts() if host not in side])

    def split_the_servers(self, _: Machine) -> None:
        """Both groups still reach the ledger and the hospitals."""
        side = [server for server in self._servers() if self._chance.random() < 0.5]
        others = [server for server in self._servers() if server not in side]
        self._cut(side, others, self._chance.uniform(3, 12))

    def slow_link(self, machine: Machine | Member) -> None:
        slowness, more = self._wires.slowness, self._chance.choice([5, 30])
        slowness[machine.host] += more
        self._later(lambda: slowness.update({machine.host: slowness[machine.host] - more}))

    def _cut(self, near: list[str], far: Sequence[str], lasts_s: float = 0) -> None:
        outward = [(one, other) for one in near for other in far if one != other]
        inward = [(other, one) for one, other in outward]
        links = self._chance.choice([outward + inward, outward + inward, outward, inward])
        self._wires.cuts.update(links)
        self._later(lambda: self._wires.cuts.subtract(links), lasts_s)

    def _servers(self) -> list[str]:
        return [server.name for server in self._alliance.servers]

    def _hosts(self) -> list[str]:
        return [*MEMBERS, *self._servers(), *(each.host for each in self._alliance.hospitals)]

    # The ledger, and the operator.

    def ledger_outage(self, _: Machine) -> None:
        self._for_a_while(self._alliance.log, "outages", 1)

    def flaky_ledger(self, _: Machine) -> None:
        self._for_a_while(self._alliance.log, "flakiness", 0.25)

    def outlast_a_lease(self, _: Machine) -> None:
        """The ledger stalls with a `Save` on its way, until about when its lease ends."""

        def stall(server: Machine) -> None:
            chance, lease_s = self._chance, self._alliance.shape.job.usual_lease_s
            just_after_s = lease_s / server.process.clock_rate + chance.uniform(-0.2, 0.1)
            lasts_s = chance.choice([just_after_s, lease_s * chance.uniform(0.8, 1.3)])
            self._for_a_while(self._alliance.log, "outages", 1, lasts_s)

        self._armed["trunk.voted"] = stall

    def overtake_a_seal(self, _: Machine) -> None:
        """A hospital restarts while a `Seal` is held up, so that its `Join` lands first."""
        log, held, fenced = self._alliance.log, list[bytes](), list[StepId]()

        def holds_up(proposal: bytes) -> bool:
            entry = decode_entry(proposal)
            entries = entry.entries if isinstance(entry, GroupCommit) else ()
            steps = [each.step for each in entries if isinstance(each, Seal)]
            if steps and not fenced and not self._operator.is_calm:
                fenced.append(steps[0])
                for hospital in self._alliance.in_the_run(self._alliance.hospitals):
                    if hospital.name == steps[0].hospital:
                        self._world.after(0, self._strike, self.restart, hospital)
                self._later(release, self._chance.uniform(0.3, 1))
            if is_held := any(step in fenced for step in steps):
                held.append(proposal)
            return is_held

        def release() -> None:
            log.delayers.remove(holds_up)
            for proposal in held:
                log.land(proposal)

        log.delayers.append(holds_up)

    def hold_up_a_group(self, _: Machine) -> None:
        """One of its entries is late, and may land twice. Meanwhile a party to it is struck."""
        log, chance, held = self._alliance.log, self._chance, list[bytes]()
        kind, parties = chance.choice([SaveGroup, SealGroup]), list[str]()
        lease_s = self._alliance.shape.job.usual_lease_s

        def holds_up(proposal: bytes) -> bool:
            entry = decode_entry(proposal)
            if isinstance(entry, SaveGroup):
                hospitals = [save.step.id.hospital for save in entry.saves]
                # A group is voided only by a hospital other than its first.
                others = [name for name in hospitals if name != hospitals[0]]
                parties[:] = [entry.saves[0].server, hospitals[0], *others * 2] if others else []
            if isinstance(entry, kind) and parties and not held and not self._operator.is_calm:
                held.append(proposal)
                victim, faults = (
                    chance.choice(parties),
                    [self.restart] * 3 + [self.power, self.pause],
                )
                nodes = self._alliance.in_the_run(self._alliance.hospitals + self._alliance.servers)
                for node in nodes if chance.random() < 0.8 else ():
                    if node.name == victim:
                        self._world.after(0, self._strike, chance.choice(faults), node)
                self._later(release, chance.choice([0.3, 1, min(4, 1.2 * lease_s)]))
            return proposal in held

        def release() -> None:
            log.delayers.remove(holds_up)
            log.land(held[0])
            if chance.random() < 0.5:
                self._later(lambda: log.land(held[0]), chance.uniform(0, 0.5))

        log.delayers.append(holds_up)

    def strike_a_member(self, _: Machine) -> None:
        faults = [self.kill, self.power, self.pause, self.isolate, self.cut_link, self.slow_link]
        faults += [self.fill_disk, self.slow_disk, self.take_descriptors, self.end_member]
        faults += [self.restart, self.end_etcd, self.lose_and_find_member_disk]
        faults += [self.swap_member_disk] * 3
        self._strike(self._chance.choice(faults), self._chance.choice(self._alliance.members))

    def break_the_quorum(self, _: Machine) -> None:
        """Just after a commit that one member lacks: another loses its disk, and a third sleeps."""
        chance = self._chance
        silent, lost, late, witness = chance.sample(self._alliance.members, 4)
        if late.etcd and late.etcd is self._alliance.log.leader:
            lost, late = late, lost
        before = lost.image()

        def put_back(member: Member) -> None:
            self._swap_member_disk(member, before)

        def strike() -> None:
            self._strike(chance.choice([put_back] * 3 + [self.swap_member_disk, self.power]), lost)
            self._strike(chance.choice([self.restart, self.restart, self.kill, self.pause]), late)
            self._strike(chance.choice([self.oversleep] * 3 + [self.isolate, self.power]), silent)
            if chance.random() < 0.3:
                self._strike(chance.choice([self.kill, self.oversleep]), witness)

        self._for_a_while(late.disk, "slowness", 2000, lasts_s=2)
        self._at_next("commit", strike, chance.choice([0, 0, self._world.about(0.1)]))

    def break_a_bootstrap(self, _: Machine) -> None:
        """Just as a new cluster's leader alone has its first write, the members there go down."""
        chance, members = self._chance, self._alliance.members

        def strike() -> None:
            leader = self._alliance.log.leader
            for member in members:
                if leader and member.etcd is leader:
                    self._strike(chance.choice([self.oversleep, self.power]), member)
                elif member.etcd:
                    faults = [self.restart, self.restart, self.kill, self.swap_member_disk]
                    self._strike(chance.choice(faults), member)

        self._at_next("founding", strike, 0)
        for member in chance.sample(members, chance.randint(2, 4)):
            self._strike(chance.choice([self.restart, self.restart, self.kill]), member)

    def hold_up_a_trim(self, _: Machine) -> None:
        """A server sleeps in the middle of a trim, until a later cluster has that revision too."""
        log = self._alliance.log

        def strike() -> None:
            server, cluster_id, revision = log.last_trim

            def is_overtaken() -> bool:
                new = log.leader
                return bool(new and new.cluster.id != cluster_id and new.state.revision >= revision)

            self._world.note("NEMESIS", "holds up the trim of", server.host)
            server.pause()
            self._as_soon_as(is_overtaken, server.resume, within_s=12, or_else=server.resume)
            for member in self._alliance.members:
                self._strike(self.restart, member)

        self._at_next("trim", strike, 0)

    def _as_soon_as(
        self,
        holds: Callable[[], bool],
        act: Callable[[], None],
        within_s: float,
        or_else: Callable[[], None] = lambda: None,
    ) -> None:
        if holds():
            act()
        elif within_s > 0:
            self._later(lambda: self._as_soon_as(holds, act, within_s - 0.05, or_else), 0.05)
        else:
            or_else()

    def _at_next(self, event: str, act: Callable[[], None], after_s: float) -> None:
        def unless_calm() -> None:
            if not self._operator.is_calm:
                act()
                self._wires.refresh()

        self._unmended += 1
        self._world.after(3, lambda: setattr(self, "_unmended", self._unmended - 1))
        self._alliance.log.at_next(event, lambda: self._world.after(after_s, unless_calm))

    def end_etcd(self, member: Member) -> None:
        if member.etcd:
            member.etcd.exit()

    def restart(self, machine: Machine | Member) -> None:
        machine.go_down(power=False)
        machine.come_up()

    def oversleep(self, member: Member) -> None:
        """It wakes as the others found a cluster without it, or gives up waiting for that."""

        def wake() -> None:
            nonlocal process
            if process:
                process.resume()
                process = None
                self._unmended -= 1
                self._wires.refresh()

        if process := member.process:
            process.pause()
            self._unmended += 1
            self._alliance.log.at_next("founding", lambda: self._world.after(0, wake))
            self._world.after(STALL_S, wake)

    def swap_member_disk(self, member: Member) -> None:
        """For one that is empty or damaged, or from any earlier moment."""
        images = self._member_images[member]
        old = self._chance.choice([images, images[-5:]])
        choices = [{}, self._chance.choice(old), self._chance.choice(old), member.damaged_image()]
        self._swap_member_disk(member, self._chance.choice(choices))

    def lose_and_find_member_disk(self, member: Member) -> None:
        def find(tries: int) -> None:
            if self._swap_member_disk(member, lost):
                self._world.seen["lost disk of a ledger member found"] += 1
            elif tries:
                self._later(lambda: find(tries - 1), 2)

        lost = member.image()
        if self._swap_member_disk(member, {}):
            self._later(lambda: find(tries=5), self._chance.uniform(1, 6))

    def _swap_member_disk(self, member: Member, image: Files) -> bool:
        if may_lose := self._may_lose_member(member):
            self.kill(member)
            member.disk.files = copy_of(image)
        return may_lose

    def end_member(self, member: Member) -> None:
        if self._may_lose_member(member):
            member.is_gone = True
            member.go_down(power=True)

    def _may_lose_member(self, *members: Member) -> bool:
        """Those of one zone between repairs. Each is repaired when it votes and has the log."""
        if members[0] in self._doomed_members:
            return True
        if not all(last.has_settled for last in self._last_member_losses):
            return False
        self._world.seen["second ledger disk lost"] += bool(self._last_member_losses)
        self._last_member_losses = list(members)
        for member in members:
            member.has_settled = False
        return True

    def snapshot(self, _: Machine) -> None:
        self._operator.snapshot()

    def admit(self, _: Machine) -> None:
        self._operator.admit(self._chance.randint(1, 200))

    def add_server(self, _: Machine) -> None:
        self._operator.add_server()

    def drain(self, _: Machine) -> None:
        if staying := self._staying():
            self._drain(self._chance.choice(staying))

    def _drain(self, server: Machine) -> None:
        """The servers that have vanished are given up, or too few might stay that answer."""
        if len(self._staying()) > 2:
            self._has_drained = True
            for gone in [each for each in self._alliance.servers if each.is_gone]:
                self._operator.retire(gone.name)
            self._operator.drain(server.name)

    def pause_run(self, _: Machine) -> None:
        self._operator.pause(self._chance.choice([0, 1, 8]))

    def prune(self, _: Machine) -> None:
        self._operator.prune()

    def _staying(self) -> list[Machine]:
        serving = self._replay.servers_at("serving")
        return [s for s in self._alliance.in_the_run(self._alliance.servers) if s.name in serving]

    # Disks.

    def fill_disk(self, machine: Machine | Member) -> None:
        self._for_a_while(machine.disk, "failing", 1)

    def drag_a_disk(self, machine: Machine | Member) -> None:
        """Its syncs take about 400 ms."""
        more = 0.4 / self._alliance.shape.sync_s
        self._for_a_while(machine.disk, "slowness", more, self._chance.uniform(3, 12))

    def slow_disk(self, machine: Machine | Member) -> None:
        self._for_a_while(machine.disk, "slowness", self._chance.choice([20, 200]))

    def hang_disk(self, machine: Machine) -> None:
        self._for_a_while(machine.disk, "slowness", 3000)

    def wipe(self, machine: Machine) -> None:
        self._swap_disk(machine, [{} for _ in machine.disk.shelves])

    def roll_back(self, machine: Machine) -> None:
        """To a disk of any earlier moment, also one that another has replaced since."""
        self._swap_disk(machine, self._chance.choice(self._images[machine]))

    def lose_and_find(self, machine: Machine) -> None:
        """It goes on from an empty disk, and later comes back with the one that was lost."""

        def find(tries: int) -> None:
            if self._swap_disk(machine, lost):
                self._world.seen[f"lost disk of a {machine.name.partition('-')[0]} found"] += 1
            elif tries:  # the loss is not repaired yet
                self._later(lambda: find(tries - 1), 2)

        lost = machine.disk.image()
        if self._swap_disk(machine, [{} for _ in lost]):
            self._later(lambda: find(tries=5), self._chance.uniform(1, 6))

    def damage(self, machine: Machine) -> None:
        self._swap_disk(machine, machine.disk.damaged_image())

    def lose_a_hospitals_disk(self, _: Machine) -> None:
        """Often while its mirror cannot be reached."""
        chance = self._chance
        hospital = chance.choice(self._alliance.hospitals)
        self._strike(chance.choice([self.wipe, self.wipe, self.roll_back, self.damage]), hospital)
        if chance.random() < 0.4:
            self._for_a_while(hospital.mirror, chance.choice(["failing", "hung"]), 1)

    def cut_off_a_mirror(self, _: Machine) -> None:
        mirror = self._chance.choice(self._alliance.hospitals).mirror
        self._for_a_while(mirror, self._chance.choice(["failing", "hung"]), 1)

    def spoil_a_mirror(self, _: Machine) -> None:
        self.spoil_its_mirror(self._chance.choice(self._alliance.hospitals))

    def spoil_its_mirror(self, hospital: Machine) -> None:
        """It becomes empty, damaged, old or another hospital's."""
        chance = self._chance
        others = [image for image in self._mirror_images if any(image)] or self._mirror_images
        hospital.mirror.parts.sync()  # a write under way will be acknowledged, so it is lost too
        images = [hospital.mirror.damaged_image(), chance.choice(others), [{}, {}, {}]]
        self._alliance.oracle.swap(hospital.name, hospital.mirror, chance.choice(images))

    def damage_a_new_part(self, _: Machine) -> None:
        """Both its file and its record, after some pruning, and before the mirror has either."""
        sites = self._replay.sites
        hospital = max(self._alliance.hospitals, key=lambda each: len(sites[each.name].untrained))
        self._as_soon_as(
            lambda: self._replay.pruned > 0, lambda: self._damage_next_part(hospital), within_s=5
        )

    def _damage_next_part(self, hospital: Machine) -> None:
        number = len(self._replay.markers)

        def strike() -> None:
            records, blobs, parts = hospital.disk.image()
            records["snapshots", number] = parts[number] = Harm.GARBLED
            self._swap_disk(hospital, [records, blobs, parts])

        def is_kept() -> bool:
            return hospital.disk.records.whole(("snapshots", number))

        self._for_a_while(hospital.mirror, "failing", 1, self._chance.uniform(1, 3))
        self._operator.snapshot()
        self._as_soon_as(is_kept, lambda: self._later(strike, self._world.about(0.5)), within_s=3)

    def prune_and_lose_a_disk(self, _: Machine) -> None:
        """As soon as the operator has pruned, which a mirror that is behind should put off."""
        hospital, replay = self._chance.choice(self._alliance.hospitals), self._replay
        before = replay.prunings_by_hand
        self._for_a_while(hospital.mirror, "failing", 1, self._chance.uniform(0.5, 3))
        self._operator.prune()
        self._as_soon_as(
            lambda: replay.prunings_by_hand > before,
            lambda: self._strike(self.wipe, hospital),
            within_s=5,
        )

    def _swap_disk(self, machine: Machine, image: list[Contents]) -> bool:
        if may_lose := self._may_lose(machine):
            machine.go_down(power=False)
            self._alliance.oracle.swap(machine.name, machine.disk, image)
            self._alliance.lost_disks.add(machine.name)
            self._later(machine.come_up)
        return may_lose

    def _may_lose(self, *machines: Machine) -> bool:
        """Any hospital may lose its disk, and the trunk servers of one zone between repairs."""
        if not machines[0].is_server or machines[0] in self._doomed:
            return True
        if half := self._half_retired:
            oracle = self._alliance.oracle
            if half.name in self._replay.retired:
                self._note_loss(half)
            elif half.name in oracle.proposed_retired or self._operator.is_heard:
                return False
            self._half_retired = None
        others = [server for server in self._staying() if server not in machines]
        was_alone = self._replay.fewest_servers == 1  # and so has things that are on one disk only
        is_repaired = all(self._is_repaired(*loss) for loss in self._last_losses)
        if machines[0].is_gone or not others or was_alone or not is_repaired:
            return False
        self._world.seen["second trunk disk lost"] += bool(self._last_losses)
        self._note_loss(*machines)
        return True

    def _note_loss(self, *servers: Machine) -> None:
        position = self._replay.position
        self._last_losses = [(each, list(each.disk.blobs.visible), position) for each in servers]

    def _is_repaired(self, machine: Machine, blobs: list[Blob], position: int) -> bool:
        """Whatever was on a disk that was lost, and may still matter, is in two zones again."""

        def is_safe(holds: Callable[[Disk], bool]) -> bool:
            holders = [server.name for server in self._staying() if holds(server.disk)]
            return len(holders) >= 2 and self._alliance.oracle.are_enough(holders, 2)

        if machine.is_gone:  # one that is being retired takes replicas until it stops
            if machine.process:
                return False
            blobs = [*blobs, *machine.disk.blobs.visible]
        return (
            not any(isinstance(value, Harm) for value in machine.disk.records.durable.values())
            and is_safe(lambda disk: disk.records.whole(("log", position)))
            and all(
                is_safe(lambda disk, blob=blob: disk.blobs.whole(blob))
                for blob in filter(self._may_matter, blobs)
            )
        )

    def _may_matter(self, blob: Blob) -> bool:
        replay = self._replay
        if blob.kind == "gradient":
            return blob in replay.needed or replay.is_open(blob.step)
        return blob in replay.needed or int(blob.label) >= len(replay.versions)
