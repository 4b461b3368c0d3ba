"""One seed: jobs come and go under faults and a thief, and then every server has every log."""

import asyncio
import contextlib
import copy
import itertools
from collections.abc import Coroutine, Iterator
from types import SimpleNamespace
from unittest import mock

from splitledger.config.job import MEMBERS, Job
from splitledger.errors import FatalError
from splitledger.jobs import queue_follower
from splitledger.ledger.member import process as member_process
from splitledger.operations.operator import Operator
from splitledger.operations.recovery import _ServedRecovery
from splitledger.protocol import notices as said
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import Addresses, CheckIn, Done
from splitledger.protocol.release import QUEUE
from splitledger.protocol.turns import labelled
from splitledger.system.concurrency import race
from splitledger.trunk.log import reader
from tests.notices import FIRST, notice, plan, revoking
from tests.simulation.members import Member, members_in
from tests.simulation.network import FakeNetwork, Wires
from tests.simulation.oracle import RUN
from tests.simulation.queues.oracle import Oracle
from tests.simulation.queues.servers import Server
from tests.simulation.raft import Log
from tests.simulation.world import Process, World

SITES = tuple(f"site-{letter}" for letter in "abcd")
STOLEN = "trunk-0/stolen", "operator/stolen", "site-a/stolen"
SETTLE_S = 90.0  # from the end of the last fault until every server has every log


class FakeOperator(Operator):
    def __init__(self, story: "Story", label: str) -> None:
        self._story, self.nonces = story, set()
        self.network = FakeNetwork(
            story.wires_of(label), asyncio.get_running_loop(), story.addresses
        )
        self.network.addresses = story.addresses

    async def revoke(self, lists: Generation) -> None:
        self._story.spread(lists)


class Story:
    server_class = Server

    def __init__(self, world: World) -> None:
        self.world, self.chance = world, (chance := world.chance)
        job = Job(studies=dict.fromkeys(SITES[:2], 64), trunk_servers=chance.choice([2, 3, 3, 4]))
        self.addresses = {name: f"{name}:1" for name in job.servers}
        self.pace_s = chance.choice([0.1, 0.3, 1.0])
        self.oracle, self.wires = Oracle(world, job), Wires(world, 0.002)
        self.log = Log(self.wires, self.oracle)
        self.servers = [self.server_class(self, name) for name in job.servers]
        self.members = [Member(name, self.log, self.spawn) for name in MEMBERS]
        self._wires_of: dict[str, Wires] = {}  # by label
        self._processes: list[Process] = []
        self._tasks: list[asyncio.Task] = []
        self._images: dict[Server, tuple] = {}
        self._victim: Server | None = None  # whose disk was lost last
        self._lost: dict[str, int] = {}  # how much of each log it had
        self._names = (f"job-{number}" for number in itertools.count())
        self._faults = 0  # that have yet to be undone

    @contextlib.contextmanager
    def staged(self) -> Iterator[None]:
        kept, longest = self.chance.choice([1, 4, 16]), self.chance.choice([400, 100_000])
        with (
            members_in(self.world),
            mock.patch.multiple(reader, TRIM_ENTRIES=kept, KEPT_FOR_A_THIRD=kept),
            mock.patch.object(queue_follower, "TRIM_EVERY_S", 1.0),
            mock.patch.object(member_process, "LONGEST_RAFT_LOG", longest),
        ):
            try:
                yield
            finally:
                for process in self._processes:
                    process.alive = False
                for process in self._processes:
                    process.unwind()

    def spawn(self, name: str) -> Process:
        self._processes.append(Process(self.world, name))
        return self._processes[-1]

    def wires_of(self, label: str) -> Wires:
        """Each label has its own listeners, on the same links."""
        if label not in self._wires_of:
            self._wires_of[label] = copy.copy(self.wires)
            self._wires_of[label].listeners = {}
        return self._wires_of[label]

    def refresh(self) -> None:
        self.wires.refresh()

    async def run(self) -> None:
        for node in *self.members, *self.servers:
            node.start()
        await race(self._tell(), self._keep_house())

    async def _tell(self) -> None:
        chance, world = self.chance, self.world
        self.log.flakiness = chance.choice([0, 0, 0.05])
        for _ in range(acts := chance.choice([1, 1, 2, 3])):
            await race(asyncio.sleep(30 / acts), self._keep_busy(), self._keep_striking())
            if chance.random() < 0.25:
                await self._lose_the_ledger()
        self.log.flakiness = 0
        await self._until_calm()
        calm_s = world.now_s
        while awaited := self._awaited():
            world.require_within(world.now_s - calm_s, SETTLE_S, f"progress: waiting for {awaited}")
            for job in self.oracle.queue.open:
                self._say_at(chance.choice(self.servers), said.Close(job.run, job.turn, "the end"))
            await asyncio.sleep(0.5)

    def _awaited(self) -> str:
        oracle, queue = self.oracle, self.oracle.queue
        if held := [job.name for job in queue.jobs if job.turns]:
            return f"the ledger to be free of {held}"
        for server in self.servers:
            if server.copy.chain != queue.chains[-1] or server.follower.describe():
                return f"the queue at {server.name}: {server.follower.describe()}"
            for job in queue.closed:
                if not server.length_of(job.run) == len(oracle.logs[job.run]) == job.end:
                    return f"the log of {job.run} at {server.name}"
        is_long = oracle.position - oracle.trimmed_to > 20 + 3 * reader.TRIM_ENTRIES
        return "the ledger to be trimmed" if is_long else ""

    # What the nodes and the operator say.

    def _run_in(self, process: Process, work: Coroutine) -> None:
        def check(task: asyncio.Task) -> None:
            error = None if task.cancelled() else task.exception()
            self.world.require(not (error and process.alive), f"crash: {process.name}: {error!r}")

        self._tasks.append(process.create_task(work))
        self._tasks[-1].add_done_callback(check)

    def _say_at(self, server: Server, statement: said.Statement) -> None:
        if server.follower:
            self._run_in(server.processes[QUEUE], server.follower.say(statement))

    def _hand_in(self, name: str, statement: said.Statement) -> None:
        async def call() -> None:
            signed, generation = notice(name, statement), self.oracle.generation
            server = self.chance.choice(self.servers).name
            is_done = await FakeOperator(self, QUEUE).ask(server, signed, Done)
            if (
                is_done
                and isinstance(statement, said.Answer)
                and generation == self.oracle.generation
            ):
                is_there = (name, statement) in self.oracle.queue.by_run[statement.run].answers
                self.world.require(is_there, f"durability: {statement} was confirmed, and is lost")

        self._run_in(self.spawn(name), call())

    async def _keep_house(self) -> None:
        """Does what the servers' other chores and the members' calls do."""
        while True:
            await asyncio.sleep(0.5)
            server = self.chance.choice(self.servers)
            self.spread(self.oracle.generation)
            if server.follower and not server.copy.queue.is_founded:
                self._say_at(server, said.Imported(FIRST))
            current = [e for e in self.servers if e.signed == self.oracle.generation]
            for job in (each for each in self.oracle.queue.closed if each.turns):
                if sum(each.length_of(job.run) >= job.end for each in current) >= 2:
                    self._say_at(server, said.Kept(job.run, job.turn, job.end))
            for member in (each for each in self.members if "recover" in each.waits_for):
                self._run_in(member.process, self._check_in(member, server))

    async def _check_in(self, member: Member, server: Server) -> None:
        check_in = CheckIn(member.generation.number, member.waits_for)
        await FakeOperator(self, QUEUE).ask(server.name, check_in, Addresses)

    async def _keep_busy(self) -> None:
        """Each server goes by its own copy, which may be old."""
        chance = self.chance
        while True:
            await asyncio.sleep(self.world.about(0.4))
            queue, server = self.oracle.queue, chance.choice(self.servers)
            job = chance.choice(queue.jobs)
            for waiting in queue.jobs:
                for site in waiting.unanswered:
                    says = "declined" if chance.random() < 0.1 else "approved"
                    self._hand_in(site, said.Answer(waiting.run, says, bytes(16)))
            if len(queue.jobs) < 5 and chance.random() < 0.3:
                sites, start = (
                    chance.sample(SITES, chance.choice([1, 2])),
                    chance.choice(["", job.run]),
                )
                new = plan(next(self._names), sites, len(self.servers), start)
                self._hand_in("operator", said.Offer(new.run, queue.next_attempt, new))
            if job.failure and chance.random() < 0.6:
                self._hand_in("operator", job.offer(queue.next_attempt))
            if chance.random() < 0.08:
                self.oracle.may_be_removed.add(job.run)
                self._hand_in("operator", said.Removed(job.run, job.attempt))
            for own in server.copy.queue.ready[:1] if server.follower else ():
                self._say_at(server, said.Open(own.run, own.attempt, own.turn + 1))
            for own in server.copy.queue.open if server.follower else ():
                if chance.random() < 0.12:
                    ends = {"gives_way": True}, {"failure": "broken"}, {"has_final_snapshot": True}
                    end = chance.choices(ends, [3, 2, 1])[0]
                    self._say_at(server, said.Close(own.run, own.turn, **end))

    # The faults.

    def _faults_to_draw(self) -> list:
        return [self._crash, self._pause, self._cut, self._fill, self._steal, self._lose_a_disk]

    async def _keep_striking(self) -> None:
        kinds = self._faults_to_draw()
        kinds = self.chance.sample(kinds, self.chance.randint(1, len(kinds)))
        while True:
            await asyncio.sleep(self.world.about(2.0))
            self._faults += 1
            next(fault := self.chance.choice(kinds)())
            self.refresh()
            self.world.after(self.world.about(self.chance.choice([0.3, 2, 8])), self._undo, fault)

    def _undo(self, fault: Iterator[None]) -> None:
        next(fault, None)
        self._faults -= 1
        self.refresh()

    async def _until_calm(self) -> None:
        while self._faults:
            await asyncio.sleep(0.25)
        await asyncio.sleep(0.25)

    def _crash(self) -> Iterator[None]:
        node = self.chance.choice([*self.servers, *self.servers, *self.members])
        self.world.note("FAULT", node.name, "goes down")
        node.go_down(power=self.chance.random() < 0.5)
        yield
        node.come_up()

    def _pause(self) -> Iterator[None]:
        """A job's process that outlasts its turn is the danger, so `serve` is often paused."""
        server = self.chance.choice(self.servers)
        paused = [each for each in server.processes.values() if self.chance.random() < 0.8]
        self.world.note("FAULT", server.name, "is paused")
        for process in paused:
            process.pause()
        yield
        for process in paused[1:]:
            process.resume()
        for process in paused[:1]:
            self.world.after(self.chance.choice([0, 3]), process.resume)

    def _cut(self) -> Iterator[None]:
        names = [*self.addresses, *MEMBERS]
        side = self.chance.sample(names, self.chance.randint(1, 3))
        others = self.chance.choice([names, names, MEMBERS])
        links = [(one, other) for one in side for other in others if other not in side]
        links += [link[::-1] for link in links] if self.chance.random() < 0.8 else []
        self.world.note("FAULT", side, "are cut off")
        self.wires.cuts.update(links)
        yield
        self.wires.cuts.subtract(links)

    def _fill(self) -> Iterator[None]:
        server = self.chance.choice(self.servers)
        self.world.note("FAULT", server.name, "has a full disk")
        for server.is_full in True, False:
            for disk in server.disks.values():
                disk.failing = server.is_full
            yield

    def _steal(self) -> Iterator[None]:
        """A thief writes to the ledger itself, before and after the keys are revoked."""
        chance, queue = self.chance, self.oracle.queue
        for job in chance.choices(queue.jobs, k=4):
            forgeries = [
                (STOLEN[0], said.Open(job.run, job.attempt, job.turn + 1)),
                (STOLEN[0], said.Close(job.run, job.turn, has_final_snapshot=True)),
                (STOLEN[0], said.ServerReport(job.run, job.attempt, 1 << 62, "broken")),
                (STOLEN[1], job.offer(chance.choice([queue.next_attempt, 1 << 62]))),
                (STOLEN[1], said.Cancelled(job.run, job.attempt)),
                (STOLEN[1], said.Removed(job.run, job.attempt)),
                (STOLEN[2], said.Close(job.run, job.turn)),
                (STOLEN[2], said.SiteReport(job.run, job.attempt, 1 << 62, "done")),
            ]
            forged = encode(notice(*chance.choice(forgeries), has_warrant=False))
            old = [record.notice for record in queue.records] or [b""]
            self.log.land(
                self.oracle._mark + labelled(QUEUE, chance.choice([forged, chance.choice(old)]))
            )
        yield
        if chance.random() < 0.4:
            self._say_at(chance.choice(self.servers), revoking(*STOLEN))

    def _has_caught_up(self) -> bool:
        if not (victim := self._victim):
            return True
        queue, lost = self.oracle.queue, self._lost
        jobs = (job for job in queue.jobs if job.run in lost and not job.is_removed)
        due = {job.run: min(lost[job.run], len(self.oracle.logs[job.run])) for job in jobs}
        has_logs = all(victim.length_of(run) >= length for run, length in due.items())
        return has_logs and victim._bookmark().position >= min(lost[QUEUE], self.oracle.position)

    def _lose_a_disk(self) -> Iterator[None]:
        """One at a time. The queue's folder and the jobs' may be on different disks."""
        chance = self.chance
        server = chance.choice(self.servers) if self._has_caught_up() else self._victim
        self.world.note("FAULT", server.name, "gets an old or an empty disk")
        self.world.seen["old disk under several jobs"] += 1
        server.go_down(power=True)
        self._victim = server
        self._lost = {run: len(log) for run, log in self.oracle.logs.items()}
        self._lost[QUEUE] = self.oracle.position
        files, logs = self._images.get(server, ({}, {})) if chance.random() < 0.6 else ({}, {})
        now = {run: dict(disk.records.durable) for run, disk in server.disks.items()}
        self._images[server] = dict(server.files), now
        if (which := chance.choice(["both", "both", "queue", "jobs"])) != "jobs":
            server.files = dict(files)
        for run, disk in server.disks.items() if which != "queue" else ():
            disk.records.replace(logs.get(run, {}))
        yield
        server.come_up()

    # Beyond the fault model.

    def spread(self, generation: Generation) -> None:
        for server in self.servers:
            is_told = QUEUE in server.processes and self.wires.reaches("operator", server.name)
            if is_told and generation.rank > server.signed.rank:
                server.signed = generation
        for member in self.members:
            if generation.number > member.generation.number:
                member.generation = generation
                member.go_down(power=False)
                member.come_up()

    async def _lose_the_ledger(self) -> None:
        oracle = self.oracle
        self.world.note("FAULT", "the ledger is lost")
        without = await self._let_one_get_ahead() if self.chance.random() < 0.5 else []
        for member in self.members:
            member.go_down(power=True)
            member.disk.files.clear()
            noted = f"reached-{RUN}-{oracle.generation.number}"
            member.credentials[noted] = b"%d" % (oracle.position + 1)
            member.come_up()
        for server in self.servers if without else ():
            server.go_down(power=True) if server.name in without else server.come_up()
        await self._until_calm()
        await asyncio.sleep(4)

        def declare(generation: Generation) -> Generation:
            self.world.note("operator", generation)
            if not generation.is_ending:
                self._require_no_loss(generation, without)
                self.world.seen["shared ledger recovered"] += 1
                authorities.generation = generation
            return generation

        authorities = SimpleNamespace(generation=oracle.generation, declare=declare)
        authorities.generation_numbered = oracle.generation.back_to
        authorities.summon = lambda generation, *_: generation
        operators = lambda label: FakeOperator(self, label)  # noqa: E731
        recovery = _ServedRecovery(operators(QUEUE), authorities, without, None, operators)
        try:
            status = await recovery.run(start_s=9)
            self.world.require(status, "recovery: it finds that the ledger works")
        except FatalError as error:
            self.world.require(False, f"recovery: {error}")
        for server in (each for each in self.servers if each.name in without):
            self._faults += 1
            self.world.after(self.world.about(5), self._undo, map(Server.come_up, [server]))

    async def _let_one_get_ahead(self) -> list[str]:
        """Has one server go on alone, and returns its name, for `recover` to go without it."""
        await self._until_calm()
        if len(self.servers) < 3 or not self._has_caught_up():
            return []
        ahead, *others = self.chance.sample(self.servers, len(self.servers))
        for server in others:
            server.go_down(power=False)
        await race(asyncio.sleep(6), self._keep_busy())
        return [ahead.name]

    def _require_no_loss(self, generation: Generation, without: list[str]) -> None:
        heard = [server for server in self.servers if server.name not in without]
        stored = {run: max(e.length_of(run) for e in heard) for run in self.oracle.logs}
        self.oracle.begin(generation)
        for job in (*self.oracle.queue.open, *self.oracle.queue.closed):
            is_kept = len(self.oracle.logs[job.run]) >= stored.get(job.run, 0)
            self.world.require(is_kept, f"recovery: it cuts off what a disk has of {job.run}")
