"""The machines of an alliance: each has a disk, and starts a production node on fake ports."""

import asyncio
import contextlib
import functools
import random
import traceback
from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.limits import Limits
from splitledger.config.policy import Policy
from splitledger.config.zones import NO_ZONES
from splitledger.errors import FatalError, LostPartError, StartAgainError
from splitledger.hospital.home import PrunedError
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.protocol import messages
from splitledger.protocol.entries import Begin
from splitledger.protocol.models import Scores
from splitledger.protocol.ports import Args, DamagedError, Departure, HistoryLine, R
from splitledger.storage.blobs import BlobStore
from splitledger.system.concurrency import Waits, first_cause, now_s
from splitledger.trunk.keeper import Closing, ServerPorts
from splitledger.trunk.server import TrunkServer
from tests.signing import AUTHORITY, secret_of, voucher_of
from tests.simulation.disk import Disk, FakeBlobFiles, FakeMirror, FakeParts, FakeRecords
from tests.simulation.exposure import Exposure
from tests.simulation.ledger import FakeLedger
from tests.simulation.members import Member, members_in
from tests.simulation.model import HospitalHashes, Overflows, Slip, TrunkHashes
from tests.simulation.network import FakeNetwork, Wires
from tests.simulation.oracle import RUN, Oracle
from tests.simulation.raft import Log
from tests.simulation.shape import Shape
from tests.simulation.world import Process, World

Node = TypeVar("Node", bound="Machine | Member")

_LEDGER_AHEAD_S = 3.0
_TERMS = Begin("job", "hashes", authority=AUTHORITY)


class Alliance:
    def __init__(self, world: World, shape: Shape, has_its_ledger: bool = True) -> None:
        """Unless it `has_its_ledger`, the members are still to bootstrap their first cluster."""
        self.world = world
        self.shape = shape
        world.now_s = -_LEDGER_AHEAD_S if has_its_ledger else 0.0
        self.oracle = Oracle(world, shape.job)
        if kept := shape.constants.get("trunk.log.reader.KEPT_FOR_A_THIRD"):
            self.oracle.kept_for_a_third = int(kept)
        self.wires = Wires(world, shape.latency_s, self.oracle.sent)
        self.wires.torn_share = shape.torn_share
        self.log = Log(self.wires, self.oracle)
        self.overflows = Overflows(world, shape.overflows)
        self.lost_disks: set[str] = set()  # hospitals that may have to rebuild
        self.beyond_rebuilding: list[str] = []  # and could not, for the operator to retire
        self.processes: list[Process] = []
        self.hosts = {server: shape.host_of(server) for server in shape.job.servers}
        self.zones = NO_ZONES  # as `provision` has last written them
        if shape.zones and not shape.is_zoned_later:
            self.name_the_zones()
            self.oracle.do_zones_hold = self.oracle.were_zones_first = True
        self.servers = [Machine(self, name, name) for name in shape.job.servers]
        self.hospitals = [Machine(self, name, name) for name in shape.job.hospitals]
        self._patches = contextlib.ExitStack()
        self._patches.enter_context(members_in(world))
        self.members = [Member(name, self.log, self.spawn) for name in MEMBERS]
        self.wires.carrier = lambda name: next(m.process for m in self.members if m.name == name)
        for member in self.members:
            member.zones = self.zones
            member.start()
        world.run(lambda: world.now_s >= 0)

    def name_the_zones(self) -> None:
        """Does what `provision` does. A node has them only once it is given its new node file."""
        of = {node: self.zone_of(node) for node in (*self.hosts, *MEMBERS)}
        self.zones = self.zones.changed_to(of, 0)

    def zone_of(self, node: str) -> str:
        """Where a server or a member really is, whatever the nodes have been told."""
        host = self.hosts.get(node, node)
        return self.shape.zones.get(host, host)

    def put_in_a_zone(self, server: str, host: str) -> None:
        """For a server that is to be added. A host that the shape lacks is in a new zone."""
        self.hosts.setdefault(server, host)
        if self.zones.of:
            self.name_the_zones()

    def spawn(self, name: str, host: str = "", clock_rate: float = 1.0) -> Process:
        self.processes.append(Process(self.world, name, host, clock_rate))
        return self.processes[-1]

    def end(self) -> None:
        for process in self.processes:
            process.alive = False
        for process in self.processes:
            process.unwind()
        self._patches.close()

    def welcome(self, name: str) -> None:
        """Starts a node that the run did not begin with."""
        machines = self.servers if name.startswith("trunk") else self.hospitals
        if all(machine.name != name for machine in machines):
            machines.append(Machine(self, name, name))
            machines[-1].start()

    def renew_stale_files(self) -> None:
        """What the operator must do for a node that knows of no server that is left."""
        left = {each.name for each in self.in_the_run(self.servers)}
        left &= set(self.oracle.replay.servers_at("serving"))
        for machine in self.in_the_run([*self.servers, *self.hospitals]):
            if machine.process and machine.network and not left & set(machine.network.servers):
                self.world.seen["node file renewed"] += 1
                machine.file = self.oracle.replay.job.servers
                machine.go_down(power=False)
                machine.come_up()

    def in_the_run(self, machines: list[Node]) -> list[Node]:
        retired = self.oracle.replay.retired
        return [each for each in machines if not each.is_gone and each.name not in retired]


class Machine:
    def __init__(self, alliance: Alliance, name: str, host: str) -> None:
        self.name, self.host = name, host
        self.is_server = name.startswith("trunk")
        self.credits = alliance.shape.credits
        self.busy_share = 1.0  # of its cores. With idle ones there are more commits to simulate.
        self.passes = lambda process: FakeWorkers(process, self, alliance.shape.compute_s)
        self.disk = Disk(alliance.world, alliance.shape.sync_s)
        self.mirror = Disk(alliance.world, alliance.shape.sync_s)
        self.has_mirror = False
        self.open_steps = b""  # kept with its history, which is not on that disk
        self.process: Process | None = None
        self.network: FakeNetwork | None = None
        self.file = alliance.oracle.replay.job.servers  # those that its node file names
        self.zones = alliance.zones  # likewise
        self.slowness = 1.0  # of its processors
        self.slowed_until_s = 0.0  # when the last work that began while they were slow will end
        self.is_gone = self.is_superseded = False
        self.has_a_valid_certificate = True
        self.closing: Closing | None = None  # what a server is told, once its job is closed
        self.limits: Limits | None = None  # in a hospital's node file, from its next start on
        self.day_ahead_s = 0.0  # its time of day, less the world's time
        self.slip: Callable[[], Slip | None] = lambda: None  # in a server's next pass
        self.forward_slip: Callable[[bytes], Slip | None] = lambda _: None  # as in `TrunkHashes`
        self.free_bytes = 1 << 40  # as its gauge reads
        self._alliance, self._world, self._oracle = alliance, alliance.world, alliance.oracle
        self._applied = 0  # how many times a hospital's weights have changed
        self._outages = 0
        self._task: asyncio.Task[None] | None = None
        alliance.oracle.disks[name].append(self.disk)
        if name in alliance.shape.mirrors:
            self.add_mirror()

    def add_mirror(self) -> None:
        """A twin shares the one that is there."""
        exposure = self._oracle.mirrors.setdefault(self.name, Exposure(RUN, self.name, self.mirror))
        self.has_mirror, self.mirror = True, exposure.mirror
        exposure.disks.append(self.disk)

    def err_now_and_then(self) -> None:
        """A few of its passes go wrong, whether they are its own or repeat another server's."""
        chance, kinds = (
            self._world.chance,
            ["features", "activations' gradient", "trunk's gradient"],
        )
        slips = chance.choices(kinds, k=chance.randint(1, 6))
        self.slip = lambda: slips.pop() if slips and chance.random() < 0.3 else None
        self._oracle.replay.faulty.add(self.name)
        # It may be left alone, and could then not be caught making the same mistake twice.
        forward, struck = ["features"] * 8, set[bytes]()
        forward.insert(chance.randrange(3), "non-finite")

        def forward_slip(right: bytes) -> Slip | None:
            if not forward or right in struck or chance.random() > 0.3:
                return None
            struck.add(right)
            self._world.seen["server erred in a pass that goes only forward"] += 1
            return forward.pop(0)

        self.forward_slip = forward_slip

    def start(self) -> None:
        if self.has_mirror:
            twins = (each for each in self._alliance.hospitals if each.name == self.name)
            self._oracle.mirrors[self.name].note_start(not any(each.process for each in twins))
        self._alliance.wires.dark.discard(self.host)
        rate = self._world.chance.choice([1.0, 1.0, 0.8, 1.25])
        rate = 1.0 if self._alliance.shape.stalled else rate
        self.process = self._alliance.spawn(self.name, self.host, rate)
        self.disk.waits = Waits()
        self._task = self.process.create_task(self._live(self.process))

    def go_down(self, power: bool) -> None:
        self._outages += 1
        if power:
            self._alliance.wires.dark.add(self.host)
            self.disk.lose_power()
            if self.has_mirror and len(self._oracle.disks[self.name]) == 1:  # or a twin writes on
                self.mirror.lose_power()
        self._end_process()

    def come_up(self) -> None:
        self._outages -= 1
        if not self._outages and not self.is_gone:
            self._world.note(self.host, "starts")
            self.start()

    @property
    def has_finished(self) -> bool:
        return not self.process and not self._outages

    @property
    def progress(self) -> Hashable:
        """A server's log grows even when the run is idle."""
        return self.process, len(self.disk.records.durable) if self.is_server else self._applied

    @property
    def is_excused(self) -> bool:
        replay = self._oracle.replay
        if self.slowed_until_s > self._world.now_s or self.closing:
            return True
        if self.is_server or self.name in replay.retired or replay.is_closing:
            return False
        return replay.saved_in_pause is not None or not replay.sites[self.name].untrained

    def says(self) -> str:
        with self.process.as_running():
            return self.disk.waits.describe()

    def _note_applied(self, state: bytes) -> None:
        self._applied += 1
        self._oracle.applied(self.name, state)

    def _end_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process = None
            self._alliance.wires.refresh()

    async def _live(self, process: Process) -> None:
        """Does what `process.live_in` does for a real node."""
        try:
            await (self._serve if self.is_server else self._train)(process)
        except BaseException as error:
            if process.alive:
                self._stopped_by(first_cause(error))
        else:
            if process.alive:
                self._world.note(self.host, "has finished")
                self._oracle.check_nothing_open(self.name, self.host)
                self._end_process()

    def _stopped_by(self, cause: BaseException) -> None:
        self._world.note(self.host, "stops:", repr(cause))
        self._end_process()
        if isinstance(cause, DamagedError) and self.disk.was_damaged:
            self._world.seen["damaged records set aside"] += 1
            self.disk.records.replace({})
            self.start()
        elif isinstance(cause, StartAgainError):
            self._world.seen["hospital went on from its mirror"] += 1
            self.start()
        elif cause in self.disk.errors:
            self._world.seen["node started again after a passing error"] += 1
            self.go_down(power=False)
            self._world.after(2 * Waits.NOTICE_S, self.come_up)
        elif isinstance(cause, LostPartError) and self._may_have_lost_something():
            self._world.seen["hospital finished without a part"] += 1
            self._oracle.lacking_parts.add(self.name)
            self._oracle.check_nothing_open(self.name, self.host)
        elif isinstance(cause, LostPartError):
            self._world.require(False, f"snapshots: {self.host} has lost a part: {cause}")
        elif excuse := isinstance(cause, FatalError) and self._excuse(cause):
            self._world.seen[excuse] += 1
            if not isinstance(cause, PrunedError):
                self._oracle.check_nothing_open(self.name, self.host)
            self.is_gone = True
        else:
            story = "".join(traceback.format_exception(cause))
            self._world.require(False, f"crash: {self.host} stops with {cause!r}\n{story}")

    def _excuse(self, cause: FatalError) -> str | None:
        words = str(cause)
        if "retired" in words and self.name in self._oracle.replay.retired:
            return "retired node stopped"
        if isinstance(cause, PrunedError) and self._may_have_lost_something():
            self._alliance.beyond_rebuilding.append(self.name)
            return "hospital could not rebuild after pruning"
        twins = [each for each in self._alliance.hospitals if each.name == self.name]
        if "Another process" in words and sum(not twin.is_superseded for twin in twins) > 1:
            self.is_superseded = True
            if self.has_mirror:
                self._oracle.mirrors[self.name].disks.remove(self.disk)
            return "superseded hospital stopped"
        return None

    def _may_have_lost_something(self) -> bool:
        return self.name in self._alliance.lost_disks and self._oracle.is_exposed(self.name)

    def _connect(self, process: Process) -> FakeNetwork:
        self.network = FakeNetwork(self._alliance.wires, process, self.file)
        return self.network

    async def _serve(self, process: Process) -> None:
        alliance, disk, shape = self._alliance, self.disk, self._alliance.shape
        workers = FakeWorkers(process, self, shape.compute_s)
        ports = ServerPorts(
            network=self._connect(process),
            ledger=FakeLedger(alliance.log, process),
            records=FakeRecords(process, disk, functools.partial(self._oracle.wrote, self.name)),
            blobs=BlobStore(FakeBlobFiles(process, disk, self._oracle.dropped)),
            parts=FakeParts(process, disk),
            passes=self.passes(process),
            rounds=workers,
            waits=self.disk.waits,
            disk=lambda: messages.Disk(0, self.free_bytes),
            can_be_dialled=lambda: self.has_a_valid_certificate,
            zones=self.zones,
            busy_share=lambda: self.busy_share,
        )
        model = TrunkHashes(alliance.overflows, functools.partial(self._oracle.began, process))
        model.slip, model.forward_slip = lambda: self.slip(), lambda right: self.forward_slip(right)
        hosts = {server: shape.host_of(server) for server in shape.job.servers}
        terms = replace(_TERMS, hosts=hosts, fewest_machines=1 if shape.is_trial else 2)
        server = TrunkServer(self.name, RUN, shape.job, terms, model, self.credits, ports)
        await (server.run_closed(self.closing) if self.closing else server.run())

    async def _train(self, process: Process) -> None:
        alliance, job = self._alliance, self._oracle.replay.job
        workers = FakeWorkers(process, self, alliance.shape.compute_s)
        ports = HospitalPorts(
            network=self._connect(process),
            records=FakeRecords(process, self.disk),
            parts=FakeParts(process, self.disk),
            settlements=FakeParts(process, self.disk, self.disk.settlements),
            history=FakeHistory(process, self, self._oracle),
            metrics=FakeMetrics(process, self._oracle),
            egress=FakeEgress(self.disk),
            passes=workers,
            updates=workers,
            waits=self.disk.waits,
            chance=random.Random(self._world.chance.getrandbits(64)),
            mirror=FakeMirror(process, self.mirror) if self.has_mirror else None,
            limits=self.limits and (lambda: self.limits),
            time_s=lambda: self.day_ahead_s + self._world.now_s,
        )
        model = HospitalHashes(job, self.name, alliance.overflows, self._note_applied)
        model.has_trunk_statistics = self._oracle.has_statistics = alliance.shape.has_statistics
        model.settles = self._oracle.settles = alliance.shape.settles
        secret, voucher = secret_of(self.name), voucher_of(self.name, RUN)
        policy = Policy(share_scores=job.training.keeps_best and self.name != "hospital-2")
        await Hospital(self.name, RUN, job, _TERMS, model, secret, voucher, ports, policy).run()


class FakeWorkers:
    def __init__(self, process: Process, machine: Machine, compute_s: float) -> None:
        self._process = process
        self._machine = machine
        self._compute_s = compute_s

    async def run(self, function: Callable[[*Args], R], *args: *Args) -> R:
        if not self._process.alive:
            raise asyncio.CancelledError
        machine, world = self._machine, self._process.world
        takes_s = world.about(self._compute_s * machine.slowness)
        if machine.slowness > 1:
            machine.slowed_until_s = max(machine.slowed_until_s, world.now_s + takes_s)
        done_s = now_s() + takes_s
        try:
            await asyncio.sleep(done_s - now_s())
        except asyncio.CancelledError:
            await asyncio.sleep(done_s - now_s())  # a thread cannot be interrupted
            raise
        machine.disk.may_fail("workers", 0.03)
        return function(*args)


class FakeEgress:
    """Keeps nothing, but takes as long."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def note(self, departure: Departure) -> None:
        with self._disk.writing():
            await self._disk.wait_out_errors("egress")
            await asyncio.sleep(self._disk.delay_s())


class FakeHistory:
    """A write is lost whole if the process ends in its first half, and kept whole after that."""

    def __init__(self, process: Process, machine: Machine, oracle: Oracle) -> None:
        self._process = process
        self._machine = machine
        self._oracle = oracle

    async def resume(self) -> bytes:
        return self._machine.open_steps

    async def tell(self, lines: Sequence[HistoryLine], open_steps: bytes) -> None:
        machine = self._machine
        with machine.disk.writing():
            await machine.disk.wait_out_errors("history")
            await asyncio.sleep(machine.disk.delay_s() / 2)
            if self._process.alive:
                machine.open_steps = open_steps
                for line in lines:
                    self._oracle.reported(machine.name, machine.host, line.step_id, line.event)
            await asyncio.sleep(machine.disk.delay_s() / 2)


class FakeMetrics:
    def __init__(self, process: Process, oracle: Oracle) -> None:
        self._process, self._oracle = process, oracle

    def has_lost_scores(self, epochs: int | None) -> bool:
        return False

    async def note_no_scores(self, epochs: int, final: bool) -> None:
        pass

    def note_loss(self, index: int, loss: float) -> None:
        pass

    async def note_scores(self, epochs: int, version: int, final: bool, scores: Scores) -> None:
        if self._process.alive:
            self._oracle.scored(self._process.name, epochs, version, final, scores)
