"""Watches a run as an operator can: it reads the log through any server, and asks each how it is.

Each server is asked on its own, and the log is read beside the looks, so that no server holds one
up. Of several processes in one folder, the one with the lock watches, and the others show what it
stores until it is their turn.
"""

import asyncio
import contextlib
import functools
import logging
import math
import sqlite3
import time
from collections.abc import AsyncIterator
from pathlib import Path

import filelock
import msgspec

from splitledger.audit.log import longest_copy
from splitledger.cluster.drill import describe
from splitledger.cluster.logbook import Logbook, logbook_path
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.console.certificates import certificate_warnings
from splitledger.console.web.at_hand import AtHand
from splitledger.console.web.chronicle import Chronicle, Decided, Event, Launcher, Look
from splitledger.console.web.following import Following
from splitledger.console.web.notices import notices
from splitledger.console.web.overview import Notice, Overview, survey
from splitledger.console.web.store import Store
from splitledger.errors import BadInputError, ClosedError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.operations.operator import Operator
from splitledger.operations.orders import is_at_rest
from splitledger.protocol import messages
from splitledger.protocol.entries import Closed
from splitledger.protocol.messages import Examine, FetchLog, LookAround, Surroundings, Vitals
from splitledger.protocol.ports import M
from splitledger.protocol.state import State
from splitledger.protocol.steps import next_chain_hash
from splitledger.system.concurrency import Waits, both, now_s, race, stop
from splitledger.transport import upkeep

log = logging.getLogger(__name__)

LOOK_EVERY_S = 2.0
_ANSWER_S = 3.0
_OTHERS_LOOK_S = 120.0  # how long another process may take over one look
_TRIES = 3  # how many servers one look may ask for the same thing
_UNSTORED_STEPS = 5000
_CERTIFICATES_EVERY_S = 600.0


async def keep_watch(following: Following) -> None:
    """Until it is cancelled. No trouble with its own disk ends it, or a run that it is part of."""
    while True:
        folder = following.folder
        try:
            watches = (_watch(each, following) for each in (folder, *following.beside))
            await race(_until_changed(following), *watches)
        except (OSError, sqlite3.Error, BadInputError) as error:
            log.warning("the console cannot keep its records in %s: %s", folder.console, error)
            await asyncio.sleep(30)


async def _until_changed(following: Following) -> None:
    """Another job may begin, and each start of `run` gives the servers other ports."""

    def settings() -> tuple[list[RunFolder], bytes, bytes, bool]:
        folder = following.folder
        node, job = folder.node_file(OPERATOR).read_bytes(), folder.job_file.read_bytes()
        return [folder, *following.beside], node, job, folder.report.exists()

    first = settings()
    while settings() == first:
        await asyncio.sleep(LOOK_EVERY_S / 4)


async def _watch(folder: RunFolder, following: Following) -> None:
    """A `run` that is over needs just one look, after which other processes may have theirs."""
    while True:
        async with _watching(folder, following) as watch:
            if watch:
                await (watch.catch_up() if folder.report.exists() else watch.run())
                break
        await asyncio.sleep(LOOK_EVERY_S)
    await asyncio.sleep(math.inf)


async def look_once(following: Following) -> None:
    """Brings the store up to date, or waits for the process that is watching to do so."""
    folder = following.folder
    store, until_s = Store(folder.console), now_s() + _OTHERS_LOOK_S
    began, is_over = time.time(), folder.report.exists()
    while now_s() < until_s:
        async with _watching(folder, following) as watch:
            if watch:
                return await watch.catch_up()
        stored = None if is_over else await asyncio.to_thread(store.overview_json)
        if stored and msgspec.json.decode(stored, type=Overview).time > began:
            return None
        await asyncio.sleep(LOOK_EVERY_S / 4)
    raise FatalError(
        f"Another console holds {folder.console}, and has stopped looking. Stop that console, and "
        f"then save the page with `splitledger console {folder.root} --html FILE`."
    )


@contextlib.asynccontextmanager
async def _watching(folder: RunFolder, following: Following) -> AsyncIterator["Watch | None"]:
    """None if another process is watching."""
    folder.console.mkdir(mode=0o700, exist_ok=True)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(filelock.FileLock(folder.console / "lock", blocking=False))
        except filelock.Timeout:
            yield None
            return
        operator = stack.enter_context(contextlib.closing(Operator(folder.node(OPERATOR))))
        yield Watch(folder, following, operator)


class Watch:
    def __init__(self, folder: RunFolder, following: Following, operator: Operator) -> None:
        self._folder, self._following, self._store = folder, following, Store(folder.console)
        self._operator, self._network = operator, operator.network
        self._job, self._run = folder.job(), folder.run_id()
        self._chronicle = self._recall() or Chronicle(State.initial(self._job, self._run))
        self._steps: list[Decided] = []  # with the next, what is yet to be stored
        self._rounds: list[Closed] = []
        self._vitals: dict[str, Vitals] = {}
        self._forked: set[str] = set()  # servers whose log does not continue what has been read
        self._certificates: list[Notice] = []
        self._looks = 0
        self._changing = asyncio.Lock()  # the chronicle, which is stored together with its steps
        self._has_read_folder = False  # since anything last ran in it
        self._is_of_a_later_job = bool(Credentials(Path(folder.node(OPERATOR).credentials)).job)
        self._at_hand = AtHand(folder, self._job.total_steps) if folder.is_on_one_machine else None

    def _recall(self) -> Chronicle | None:
        try:
            return self._store.chronicle()
        except sqlite3.OperationalError:
            raise
        except (sqlite3.DatabaseError, msgspec.DecodeError) as error:
            log.warning(
                "%s is damaged (%s), so the log is read again from the start",
                self._store.path,
                error,
            )
            self._store.path.unlink()
            return None

    async def run(self) -> None:
        await self._begin()
        await race(self._keep_looking(), self._mind_certificates(), self._keep_up())

    @property
    def _has_ended(self) -> bool:
        return self._following.has_ended(self._run, self._chronicle.state.position)

    async def _keep_up(self) -> None:
        """Any call for a job that has ended would have a server start a process for it."""

        async def until_changed(had_ended: bool) -> None:
            while self._has_ended == had_ended:
                await asyncio.sleep(LOOK_EVERY_S / 4)

        while True:
            keeping_up = upkeep.watch if self._has_ended else upkeep.keep_up
            await race(keeping_up(self._network, Waits()), until_changed(self._has_ended))

    async def catch_up(self) -> None:
        """One look, which waits for the whole log."""
        await self._begin()
        surroundings, _ = await both(self._look_around(), self._read())
        await self._conclude(surroundings)

    async def _begin(self) -> None:
        self._chronicle.begin_watch(time.time())
        if not self._folder.report.exists():
            await asyncio.gather(*map(self._examine, self._network.servers))

    async def _keep_looking(self) -> None:
        examining: dict[str, asyncio.Task[None]] = {}
        reading: asyncio.Task[None] | None = None
        try:
            while True:  # scores still come once the run has finished
                if self._has_ended:
                    self._vitals.clear()
                    await both(self._conclude(None), asyncio.sleep(LOOK_EVERY_S))
                    continue
                self._network.learn(self._chronicle.state.roster.addresses)
                for name in self._network.servers:
                    is_asked = name in examining and not examining[name].done()
                    if not is_asked and name not in self._chronicle.state.retired:
                        examining[name] = asyncio.create_task(self._examine(name))
                next_s = now_s() + LOOK_EVERY_S
                if examining:
                    await asyncio.wait(examining.values(), timeout=LOOK_EVERY_S / 4)
                reading = reading or asyncio.create_task(self._read())
                surroundings, is_read = await both(self._look_around(), self._await(reading))
                reading = None if is_read else reading
                await self._conclude(surroundings)
                await asyncio.sleep(next_s - now_s())
        finally:
            await stop(*examining.values(), *filter(None, [reading]))

    async def _await(self, reading: asyncio.Task[None]) -> bool:
        """Waits for as long as the reading gets further. Returns whether it has ended."""
        while not reading.done():
            position = self._chronicle.state.position
            await asyncio.wait([reading], timeout=LOOK_EVERY_S)
            if not reading.done() and self._chronicle.state.position == position:
                return False
        reading.result()
        return True

    async def _examine(self, server: str) -> None:
        if examined := await self._ask(server, Examine(), messages.Examined):
            self._vitals[server] = examined.vitals
        else:
            self._vitals.pop(server, None)

    async def _read(self) -> None:
        for name in self._chronicle.state.retired:
            self._vitals.pop(name, None)
        if not (self._folder.report.exists() or is_at_rest(self._folder)):
            self._has_read_folder = False
            await self._read_log()
        elif not self._has_read_folder:
            await self._read_folder()
            self._has_read_folder = True

    async def _look_around(self) -> Surroundings | None:
        """Through each server in turn, the ready ones first."""
        self._looks += 1
        names = sorted(self._vitals)
        names = [name for name in names if self._vitals[name].ready] or names
        for turn in range(min(_TRIES, len(names))):
            server = names[(self._looks + turn) % len(names)]
            if server not in self._vitals:  # it has fallen silent during this look
                continue
            if surroundings := await self._ask(server, LookAround(), Surroundings):
                return surroundings
        return None

    async def _read_log(self) -> None:
        """From the server that has the most of it on disk or, if that fails, from the next."""
        if await self._has_been_restored():
            log.warning("the servers have been restored, so the log is read again from the start")
            async with self._changing:
                self._store.path.unlink(missing_ok=True)
                self._chronicle = Chronicle(State.initial(self._job, self._run))
                self._steps, self._rounds, self._forked = [], [], set()
        state = self._chronicle.state
        final = {name: vitals.durable for name, vitals in self._vitals.items()}
        for server in sorted(final, key=final.__getitem__, reverse=True)[:_TRIES]:
            while state.position < final[server]:
                page = await self._fetch(server, state.position)
                if page is None or not page.entries:
                    break
                if not self._continues(page.entries, page.chain_hash):
                    self._forked.add(server)
                    break
                self._forked.discard(server)
                date = self._chronicle.date(time.time())
                await self._take(page.entries[: final[server] - state.position], date)
            else:
                self._chronicle.note_all_read(time.time())
                return

    async def _fetch(self, server: str, after: int) -> messages.Log | None:
        """A page may take long on a thin link, so it is awaited while its server still answers."""

        async def until_silent() -> None:
            while server in self._vitals:
                await asyncio.sleep(LOOK_EVERY_S / 4)

        return await race(self._ask(server, FetchLog(after), messages.Log), until_silent())

    def _continues(self, entries: list[bytes], chain_hash: bytes) -> bool:
        own = self._chronicle.state.chain_hash
        return functools.reduce(next_chain_hash, entries, own) == chain_hash

    async def _has_been_restored(self) -> bool:
        """Says whether most servers are at work, and none has the entry that was read last."""
        state, vitals, without = self._chronicle.state, dict(self._vitals), 0
        if not state.position:
            return False
        for server in sorted(vitals, key=lambda name: -vitals[name].durable):
            page = await self._fetch(server, state.position - 1)
            if page is None or (
                page.entries and self._continues(page.entries[1:], page.chain_hash)
            ):
                return False
            without += vitals[server].ready
        return 2 * without > len({*self._network.servers} - {*state.retired})

    async def _read_folder(self) -> None:
        """A `run` that has finished or stopped has no servers, but the log is in its folder."""
        logbook, read_at = self._launchers_logbook(), self._chronicle.read_at
        ends = [stretch.end for stretch in logbook.stretches] if logbook else []
        date = self._chronicle.date(max([read_at or 0.0, *ends]))
        rows = await asyncio.to_thread(longest_copy, self._folder, self._run)
        for start in range(self._chronicle.state.position, len(rows), 100):
            await self._take([row.entry for row in rows[start : start + 100]], date)
        if date:
            self._chronicle.note_all_read(date)

    async def _take(self, entries: list[bytes], date: float | None) -> None:
        async with self._changing:
            steps, rounds = self._chronicle.read(entries, date)
            self._steps += steps
            self._rounds += rounds
            if len(self._steps) >= _UNSTORED_STEPS and not self._chronicle.state.finished:
                await self._write(None)

    async def _conclude(self, surroundings: Surroundings | None) -> None:
        async with self._changing:
            await self._write(await self._overview(surroundings))

    async def _overview(self, surroundings: Surroundings | None) -> Overview:
        queue = self._following
        of_the_nodes = dict(self._vitals), queue.surroundings or surroundings, queue.serving
        has_ended = queue.has_ended_unfinished(self._run)
        machines = queue.machines if has_ended or self._chronicle.state.finished else None
        look = Look(time.time(), *of_the_nodes, has_ended, machines, self._launcher())
        overview = survey(self._job, self._run, self._chronicle, look)
        overview.events += self._drill()
        overview.job = self._folder.root.name if self._is_of_a_later_job else ""
        if self._at_hand:
            await asyncio.to_thread(self._at_hand.add_to, overview)
        of_queue = list(self._following.notices(overview))
        overview.does_queue_need_operator = any(notice.is_urgent for notice in of_queue)
        trust = self._network.trust  # and the way to a server that has answered needs no advice
        obstacle = trust.certificate_obstacle if overview.has_heard else trust.obstacle
        overview.notices = [*of_queue, *notices(overview, obstacle)]
        overview.notices += self._certificates
        if self._forked:
            words = (
                f"{', '.join(sorted(self._forked))}: the log differs from the log that the console "
                "has read"
            )
            overview.notices.insert(
                0, Notice(True, words, "For details, run `splitledger verify DIR`.")
            )
        return overview

    def _launcher(self) -> Launcher:
        if not self._folder.is_on_one_machine:
            return None
        return "stopped" if is_at_rest(self._folder) else "running"

    async def _write(self, overview: Overview | None) -> None:
        steps, rounds, self._steps, self._rounds = self._steps, self._rounds, [], []
        await asyncio.to_thread(self._store.write, self._chronicle, overview, steps, rounds)

    def _launchers_logbook(self) -> Logbook | None:
        return Logbook.load(self._folder) if logbook_path(self._folder).exists() else None

    def _drill(self) -> list[Event]:
        fired = logbook.fired if (logbook := self._launchers_logbook()) else []
        return [
            Event("drill", describe(it), it.saved, it.time, it.time + it.event.for_s)
            for it in fired
        ]

    async def _mind_certificates(self) -> None:
        while True:
            warnings = await asyncio.to_thread(list, certificate_warnings(self._folder))
            fix = "`splitledger certificate list DIR` shows all certificates."
            self._certificates = [Notice(False, words, fix) for words in warnings[:3]]
            await asyncio.sleep(_CERTIFICATES_EVERY_S)

    async def _ask(self, server: str, question: messages.Message, answer: type[M]) -> M | None:
        if is_at_rest(self._folder):
            return None
        patience_s = 10 * _ANSWER_S if isinstance(question, FetchLog) else _ANSWER_S
        with contextlib.suppress(TimeoutError, ClosedError):
            async with asyncio.timeout(patience_s):
                return await self._operator.ask(server, question, answer)
        return None
