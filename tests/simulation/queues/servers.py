"""A server's machine, whose `serve` keeps a process for each job as the real one does."""

import asyncio
import contextlib
import itertools
import traceback
from collections.abc import Callable, Coroutine
from types import SimpleNamespace
from typing import TYPE_CHECKING

import msgspec

from splitledger.config.job import MEMBERS
from splitledger.jobs.queue_api import QueueApi
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.ledger.client import EtcdLedger
from splitledger.protocol.alliance import Alliance, Record, chain_after
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import AskQueue, QueueNews
from splitledger.protocol.ports import DamagedError, LedgerUnavailableError
from splitledger.protocol.queue import Queued
from splitledger.protocol.release import QUEUE
from splitledger.storage.blobs import BlobStore
from splitledger.storage.queue_log import Bookmark, QueueLog
from splitledger.system.concurrency import Waits, first_cause, race
from splitledger.trunk.keeper import Keeper, ServerPorts
from splitledger.trunk.log import reader
from splitledger.trunk.log.archive import Checkpoint, Logged
from splitledger.trunk.log.window import Window
from splitledger.trunk.share import Closing
from tests.notices import notice, serial_of
from tests.simulation.disk import Disk, FakeBlobFiles, FakeParts, FakeRecords
from tests.simulation.network import FakeNetwork
from tests.simulation.world import Process

if TYPE_CHECKING:
    from tests.simulation.queues.story import Story

Files = dict[int | str, object]  # the records by their numbers, and the bookmark


class FakeCopy(QueueLog):
    def __init__(self, name: str, empty: Alliance, server: "Server") -> None:
        self._server = server
        self.config, self.revoked = SimpleNamespace(name=name), (0, 0)
        self.servers = self.enrolled = self.staying = server.addresses
        self.machines = Machines.at(self.servers)
        super().__init__(None, empty)

    def _path(self, number: int) -> SimpleNamespace:
        files = self._server.files
        return SimpleNamespace(exists=lambda: number in files, unlink=lambda: files.pop(number, 0))

    def _next_on_disk(self) -> Record | None:
        chain, record = self._server.files.get(self.count + 1, (None, None))
        return record if record and chain == chain_after(self.chain, [record]) else None

    def _is_on_disk(self, queue: Alliance, number: int) -> bool:
        return self._server.files.get(number) == (queue.chains[number], queue.records[number - 1])

    def _write_records(self, queue: Alliance, after: int, count: int) -> None:
        for number in range(after + 1, count + 1):
            self._server.write(number, (queue.chains[number], queue.records[number - 1]))


class Server:
    def __init__(self, story: "Story", name: str) -> None:
        self.name = self.host = name
        self.addresses = story.addresses
        self.files: Files = {}
        self.disks: dict[str, Disk] = {}  # by run
        self.signed = FIRST_GENERATION  # which lies with the credentials
        self.is_full = False
        self.processes: dict[str, Process] = {}  # by run, and `serve` under `QUEUE`
        self.copy: FakeCopy | None = None
        self.follower: QueueFollower | None = None
        self._story, self._world, self._oracle = story, story.world, story.oracle
        self._duties: dict[str, object] = {}
        self._tasks: dict[str, asyncio.Task] = {}
        self._outages = 0

    def start(self) -> None:
        self._story.wires.dark.discard(self.name)
        self._spawn(QUEUE, self._serve)

    def go_down(self, power: bool) -> None:
        self._outages += 1
        if power:
            self._story.wires.dark.add(self.name)
            for disk in self.disks.values():
                disk.lose_power()
        for label in [*self.processes]:
            self.kill(label)
        self.follower = None

    def come_up(self) -> None:
        self._outages -= 1
        if not self._outages:
            self.start()

    def kill(self, run: str) -> None:
        self._duties.pop(run, None)
        if process := self.processes.pop(run, None):
            process.kill()
            self._story.refresh()

    def write(self, name: int | str, content: object) -> None:
        if self.is_full:
            raise OSError("no space left on device")
        self.files[name] = content

    def length_of(self, run: str) -> int:
        rows = self.disks[run].records.durable if run in self.disks else {}
        return sum(table == "log" for table, _ in rows)

    def heard_length_of(self, run: str) -> int:
        """A coordinator hears no server whose log has entries that `recover` left out."""
        rows = self.disks[run].records.durable if run in self.disks else {}
        if not (stored := rows.get(("checkpoint", 0))):
            return 0
        written_in = msgspec.msgpack.decode(stored, type=Checkpoint).generation
        present = self._oracle.generation.of_job(self._oracle.queue.by_run[run].label)
        return self.length_of(run) if present.keeps(written_in, self.length_of(run)) else 0

    def _spawn(self, label: str, live: Callable[[Process], Coroutine]) -> None:
        async def watched() -> None:
            try:
                await live(process)
            except Exception as error:
                cause = first_cause(error)
                if process.alive and isinstance(cause, DamagedError) and "recover" in str(cause):
                    self._world.seen["log that `recover` went without set aside"] += 1
                    self.disks[label].records.replace({})
                else:
                    story = "".join(traceback.format_exception(cause))
                    self._world.require(
                        not process.alive, f"crash: {self.name}: {cause!r}\n{story}"
                    )
            if process.alive:
                self.kill(label)

        self.processes[label] = process = self._story.spawn(self.name)
        self._tasks[label] = process.create_task(watched())

    def _ledger(self, generation: int) -> EtcdLedger:
        ledger = EtcdLedger(
            [f"{name}:1" for name in MEMBERS], None, generation, reads_in_batches=True
        )
        ledger._session = self._story.log
        return ledger

    # Its `serve`.

    async def _serve(self, process: Process) -> None:
        network, waits = FakeNetwork(self._story.wires_of(QUEUE), process, self.addresses), Waits()
        self.copy = copy = FakeCopy(self.name, self._oracle.queue.anew(), self)

        async def hear(server: str) -> tuple[QueueNews, int, list[Record]]:
            async with network.dial(server) as channel:
                await channel.send(AskQueue(copy.count, copy.chain))
                news = await channel.receive(QueueNews)
                page = await channel.receive_payload(news.size_bytes)
            return news, news.after, msgspec.msgpack.decode(page, type=list[Record])

        async def answer(channel, opening) -> None:
            channel.peer_serial = serial_of(channel.peer).to_bytes(20)
            api._written_s = process.time()
            await api.answer(channel, opening)

        async def read() -> None:
            while True:
                signed = self.signed
                await race(
                    follower.run(self._ledger(signed.number), signed), until_later_than(signed)
                )

        async def until_later_than(signed: Generation) -> None:
            while self.signed == signed:
                await asyncio.sleep(0.25)

        bookmarks = SimpleNamespace(
            read=self._bookmark, write=lambda mark: asyncio.to_thread(self.write, "bookmark", mark)
        )
        self.follower = follower = QueueFollower(
            self.name, copy, bookmarks, hear, lambda said: notice(self.name, said), waits
        )
        api = QueueApi(copy, follower, waits, lambda _: True)
        # Only the ledger confirms a notice here, so that the oracle can see every confirmed one.
        api.withdrawals.hold = lambda _: asyncio.sleep(0, False)
        await race(read(), network.serve(answer), self._see_to_duties(api))

    def _bookmark(self) -> Bookmark:
        return self.files.get("bookmark", Bookmark())

    async def _see_to_duties(self, api: QueueApi) -> None:
        while True:
            await asyncio.sleep(0.25)
            queue, signed = self.copy.queue, self.follower.generation
            if queue.generation == self._oracle.generation.number:
                is_alike = self._oracle.queue.chains[self.copy.count :][:1] == [self.copy.chain]
                self._world.require(is_alike, f"agreement: {self.name} has another queue")
            kept = {job.run: job for job in (*queue.open, *queue.closed)}
            duties = {
                run: (job.is_open, job.turn, job.end, signed.rank) for run, job in kept.items()
            }
            for run in [run for run, duty in self._duties.items() if duties.get(run) != duty]:
                self.kill(run)
            for job in (each for each in queue.jobs if each.is_removed):
                self.disks.pop(job.run, None)
            may_start = queue.generation == signed.number or signed.is_ending
            for run in [run for run in duties if may_start and run not in self._duties]:
                self._duties[run] = duties[run]
                self._start_job(kept[run], api.generation_of(kept[run]), queue.generation)

    # A job's process.

    def _start_job(self, job: Queued, generation: Generation, ledgers: int) -> None:
        run, label, turn, turns = job.run, job.label, job.turn, [*job.turns]
        closing = Closing(
            job.end if turns else 0, job.end, (), False, self.addresses, (), bool(turns)
        )
        disk = self.disks.setdefault(run, Disk(self._world, 0.002))
        disk.failing, is_open = self.is_full, job.is_open

        def check(row: tuple[str, int, bytes]) -> None:
            if row[0] == "log" and ledgers == self._oracle.generation.number:
                entry = msgspec.msgpack.decode(row[2], type=Logged).entry
                is_alike = self._oracle.logs[run][row[1] - 1 : row[1]] == [entry]
                self._world.require(
                    is_alike, f"agreement: {self.name} differs at {row[1]} of {run}"
                )

        async def live(process: Process) -> None:
            def open_through() -> int:
                return self._bookmark().open_through(run, ledgers, turn)

            await asyncio.sleep(self._world.about(0.3))
            window = Window(self._ledger(ledgers), run, label, turns, turn, open_through)
            network = FakeNetwork(self._story.wires_of(label), process, self.addresses)
            stores = FakeRecords(process, disk, check), BlobStore(FakeBlobFiles(process, disk))
            parts = FakeParts(process, disk)
            ports = ServerPorts(network, window, *stores, parts, None, None, Waits(), generation)
            keeper = Keeper(self.name, run, job.job, None, ports)
            keeping = network.serve(keeper._answer), keeper.archive.keep_writing()
            if is_open:
                await race(*keeping, keeper._reader.run(), self._propose(run, keeper, window))
            else:
                await race(*keeping, self._read_closed(keeper, closing))

        self._spawn(run, live)

    async def _read_closed(self, keeper: Keeper, closing: Closing) -> None:
        await keeper._read_closed(closing)
        await asyncio.Event().wait()

    async def _propose(self, run: str, keeper: Keeper, window: Window) -> None:
        """Writes entries that name themselves, and now and then trims as a coordinator would."""
        world, story = self._world, self._story
        for count in itertools.count():
            await asyncio.sleep(world.about(story.pace_s))
            with contextlib.suppress(LedgerUnavailableError):
                if keeper._reader.ready:
                    position = await window.append(entry := b"entry %d" % next(world.numbers))
                    if await keeper.archive.until_durable(position, 1):
                        found = next(keeper.archive.entries(position - 1, 1))
                        world.require(found == entry, f"positions: {entry} is not at {position}")
                if keeper._reader.ready and count % 8 == 7:
                    lengths = {each.name: each.heard_length_of(run) for each in story.servers}
                    copied = Machines.at(self.addresses).copied_through
                    through = reader.trimmable(lambda n: copied(lengths, n), keeper.archive.durable)  # noqa: B023
                    await window.trim(max(0, through))
