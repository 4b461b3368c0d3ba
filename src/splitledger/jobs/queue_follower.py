"""A trunk server's end of the queue: it reads the notices from the ledger, and proposes new ones.

It also trims the ledger, which must keep all that any log still needs. A server that falls behind
the trimmed part copies the queue's records from the others, as a job's process copies its log.
The ledger keeps a hash of the records that it has discarded, so no server can leave one out.

A server that is upgraded late may have skipped notices that its release did not know. It reads the
ledger again from the first record that another server has and it lacks.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable, Collection
from typing import Protocol

import msgspec

from splitledger.config.node import Address
from splitledger.config.timing import (
    ABSENT_S,
    ANSWER_S,
    GIVE_UP_S,
    LOOK_S,
    QUEUE_GOSSIP_S,
    REST_TICK_S,
    RETRY_S,
    TRIM_EVERY_S,
)
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.ledger.client import EtcdLedger
from splitledger.protocol.alliance import Record, chain_after
from splitledger.protocol.entries import Upgraded, encode
from splitledger.protocol.generations import AWAITED_LOG, AWAITED_RECOVERY, Generation
from splitledger.protocol.messages import QueueNews, RaftRole
from splitledger.protocol.notices import (
    Enrolled,
    Imported,
    Notice,
    Statement,
    author_of,
    decode_notice,
)
from splitledger.protocol.ports import (
    LedgerBehindError,
    LedgerSpoiltError,
    LedgerUnavailableError,
    LinkError,
    TrimmedError,
)
from splitledger.protocol.queue import Queued
from splitledger.protocol.release import QUEUE, WIRE
from splitledger.protocol.steps import MOST_NUMBER
from splitledger.protocol.turns import ADDED, ARCHIVED, TAIL, TRIMMED, Turn, labelled, unlabelled
from splitledger.storage.files import insist
from splitledger.storage.queue_log import Bookmark
from splitledger.system.concurrency import Signal, Waits, every, now_s, race
from splitledger.transport.resting import doze, is_resting
from splitledger.trunk.log import reader
from splitledger.trunk.log.upgrades import Upgrades, first_for_a_later_release

log = logging.getLogger(__name__)

MOST_HELD = 8000  # entries that the ledger keeps for one job. A sound job needs about half as many.

Hear = Callable[[str], Awaitable[tuple[QueueNews, int, list[Record]]]]
_Told = tuple[int, list[Record]]  # how far a server has read the ledger, and its further records
_Sign = tuple[int, bytes]  # of a trim: a position, and the queue's chain hash there


class Bookmarks(Protocol):
    def read(self) -> Bookmark: ...

    async def write(self, bookmark: Bookmark) -> None: ...


class QueueFollower:
    def __init__(
        self,
        name: str,
        copy: QueueReplica,
        bookmarks: Bookmarks,
        hear: Hear,
        sign: Callable[[Statement], Notice],
        waits: Waits,
        learn: Callable[[dict[str, str]], Collection[str]] = lambda addresses: addresses,
    ) -> None:
        """`hear` asks another server for the records that follow those of the copy.

        `learn` is given addresses for that, and returns the servers that can be asked.
        """
        self._learn, self._named = learn, set[str]()  # by the ledger, though the copy may lack them
        self._name, self._copy, self._bookmarks = name, copy, bookmarks
        self._hear, self._sign, self._waits = hear, sign, waits
        mark = bookmarks.read()
        self._position = mark.position if mark.chain == copy.chain else 0
        self._read_by_earlier = mark.read_by_earlier if mark.wire == WIRE else self.position
        self._lacked: dict[str, Record] = {}  # by server: the first of its records, up to there
        self._upgrades = Upgrades(lambda: self._others, hear, waits)
        self._must_announce = self._read_by_earlier > 0  # its release, before any notice
        self._stored = Bookmark()
        self.saved = dict(mark.saved)  # steps, by run, which it keeps with the bookmark
        self.once_stored = 0  # by some server, though no disk may have the queue that far any more
        self.generation = Generation()
        self.is_in_touch = False  # it has lately read the ledger to its end
        self._ledger: EtcdLedger | None = None  # unless it may no longer be read
        self._has_failed = False  # its last attempt to read the ledger to its end
        self._loss = ""  # why the ledger seems to be lost
        self._is_of_another_queue = False  # which no further `recover` would change
        self._read, self._disk_waits = Signal(), Waits()
        self._archived: dict[str, int] = {}  # by run: how much of its log needs the ledger no more
        self._watched_from = MOST_NUMBER  # the position since which it would have heard that
        self._trimmed = 0  # as some server has announced, with the right hash
        self._sign_due = 0  # a position up to which the ledger needs such a sign, trim or no trim
        self._heard: dict[str, QueueNews] = {}  # last, from each other server
        self._missed_since_s: dict[str, float] = {}
        self._absent: set[str] = set()

    @property
    def position(self) -> int:
        """How far it has read the ledger. A command in this kit may have fetched later records."""
        return max([self._position, *(each.position for each in self._copy.queue.records[-1:])])

    @property
    def stored_to(self) -> int:
        """How far its disk says that it has read."""
        return (
            self._stored.position if self._stored.generation == self._copy.queue.generation else 0
        )

    @property
    def _others(self) -> list[str]:
        return [server for server in self._copy.servers if server != self._name]

    @property
    def absent(self) -> tuple[str, ...]:
        """The servers that have failed to answer for so long that they may be gone for good."""
        return tuple(sorted(self._absent.intersection(self._others)))

    @property
    def unheard(self) -> list[str]:
        """The servers that have never answered this process, and are not yet taken for absent."""
        return sorted(self._others - self._heard.keys() - self._absent)

    async def raft_roles(self) -> dict[str, RaftRole]:
        return await self._ledger.raft_roles() if self._ledger else {}

    async def run(self, ledger: EtcdLedger, generation: Generation) -> None:
        """Reads one generation of the ledger, until it is cancelled."""
        self.generation, self._archived, self._trimmed = generation, {}, 0
        self._ledger = None if generation.is_ending else ledger
        self._loss = "an earlier `recover` has not finished" if generation.is_ending else ""
        self.once_stored, self._has_failed = generation.start, False
        self._is_of_another_queue = False
        self._watched_from = MOST_NUMBER
        self._sign_due = generation.start if generation.cuts else 0
        try:
            with self._waits.on(self.describe):
                reading = self._level() if generation.is_ending else self._keep_reading(ledger)
                beside = self._stay_in_touch(), self._keep_storing(), self._keep_comparing()
                await race(reading, *beside, self._keep_trimming())
        finally:
            self._ledger, self.is_in_touch = None, False

    def describe(self) -> str:
        """Returns what it waits for, if anything."""
        if self._is_of_another_queue:
            return (
                "a person, because its queue is not the one that the last `recover` went by. If "
                "the other servers were restored from a backup, stop this server, move its folders "
                "`nodes/` and `jobs/` aside, and start it again"
            )
        if self._upgrades.is_awaited:  # which says so itself
            return ""
        if self._loss:
            return f"{AWAITED_RECOVERY}, because {self._loss}"
        if self.position < self.once_stored:
            return f"{AWAITED_LOG}. If all wait for that, use `splitledger recover`"
        return self._disk_waits.describe() if self.is_in_touch else "the ledger"

    # Proposing.

    async def read_to_the_end(self) -> bool:
        """Returns whether it has now read all that the ledger held when this was called."""
        return not self._has_failed and await self._catch_up()

    async def say(self, statement: Statement) -> bool:
        return await self.submit(self._sign(statement))

    async def submit(self, notice: Notice) -> bool:
        """Returns whether the queue has decided the notice. False means unknown, never no."""
        if not await self.read_to_the_end():
            return False
        if self._copy.queue.would_count(notice):
            if not (await self._announce() and await self.write(encode(notice))):
                return False
            with contextlib.suppress(OSError):  # as the ledger has it
                await self._copy.save()
        return self._copy.queue.is_founded or isinstance(notice.statement, Imported)

    async def _announce(self) -> bool:
        if self._must_announce and await self.write(encode(Upgraded(WIRE))):
            self._must_announce = False
        return not self._must_announce

    async def write(self, content: bytes = b"") -> bool:
        """Returns whether it was read back. A spoilt ledger may take every call but this."""
        if not self._ledger:
            return False
        try:
            return await self._until_read(await self._ledger.append(labelled(QUEUE, content)))
        except LedgerUnavailableError as error:
            self._note_failure(error)
            return False

    def _note_failure(self, error: LedgerUnavailableError) -> None:
        self._loss = str(error) if isinstance(error, LedgerSpoiltError) else self._loss

    async def release(self, run: str, through: int) -> None:
        """Says that the ledger need not keep so much of a job's log, as its coordinator would."""
        if self._ledger:
            with contextlib.suppress(LedgerUnavailableError):
                await self._ledger.append(labelled(ARCHIVED, encode((run, through))))

    async def carry(self, run: str, after: int, entries: list[bytes]) -> Turn:
        """Puts the last entries of a log in the ledger, for an `Imported` to name."""
        if not self._ledger:
            raise LedgerUnavailableError(f"the ledger cannot take the log of run {run}")
        position = await self._ledger.append(labelled(TAIL, encode(entries)))
        return Turn(position - 1, after, after + len(entries), is_tail=True)

    async def _until_read(self, position: int) -> bool:
        return await self._read.until(lambda: self.position >= position, GIVE_UP_S)

    async def _catch_up(self) -> bool:
        known = self.position
        try:
            end = await self._ledger.end() if self._ledger else None
        except LedgerUnavailableError:
            return False
        has_read = end is not None and end >= known and await self._until_read(end)
        return has_read and self._copy.queue.generation == self.generation.number

    async def _stay_in_touch(self) -> None:
        while True:
            self.is_in_touch = await self._catch_up()
            self._has_failed = not self.is_in_touch
            await (doze(2 * QUEUE_GOSSIP_S) if self.is_in_touch else asyncio.sleep(RETRY_S))

    # Reading.

    async def _keep_reading(self, ledger: EtcdLedger) -> None:
        while skipped := await race(self._follow(ledger), self._until_one_is_skipped()):
            log.warning("reads the queue again, as an earlier release has skipped a notice")
            self._position = self._read_by_earlier = before = skipped.position - 1
            records = self._copy.queue.records
            self._copy.take(0, [each for each in records if each.position <= before])
            self._lacked.clear()

    async def _until_one_is_skipped(self) -> Record:
        """Two machines must tell of it, or the ledger, since the later records are then dropped."""
        while True:
            await self._read.until(lambda: self._lacked)
            for record in [*self._lacked.values()]:
                told_by = [server for server, told in self._lacked.items() if told == record]
                is_certain = self._copy.machines.count_machines(told_by) > 1
                if (is_certain or await self._is_in_the_ledger(record)) and self._ledger:
                    return record
            await asyncio.sleep(QUEUE_GOSSIP_S)

    async def _is_in_the_ledger(self, record: Record) -> bool:
        if ledger := self._ledger:
            with contextlib.suppress(LedgerUnavailableError, LedgerBehindError, TrimmedError):
                async with contextlib.aclosing(ledger.follow(record.position - 1)) as batches:
                    return (await anext(batches))[:1] == [labelled(QUEUE, record.notice)]
        return False

    async def _follow(self, ledger: EtcdLedger) -> None:
        await self._enter_the_generation()
        while self._copy.queue.generation == self.generation.number:
            try:
                position = self.position
                async for values in ledger.follow(position):
                    if (end := first_for_a_later_release(map(_for_the_queue, values))) is not None:
                        self._take(position, values[:end])
                        await self._upgrades.until_it_may_read_on()
                    self._take(position, values)
                    position += len(values)
            except LedgerUnavailableError as error:
                self._note_failure(error)
                await asyncio.sleep(RETRY_S)
            except TrimmedError as trimmed:
                self.once_stored = max(self.once_stored, trimmed.through)
                self._watched_from = trimmed.through
                signs = await self._signs_after(trimmed.through)
                if signs is not None:
                    # With no sign, the first job has trimmed without `serve`, so no notice is lost.
                    await self._bridge(trimmed.through, signs, may_skip=not signs)
            except LedgerBehindError as error:
                self._loss = str(error)
                break
        self._ledger = None
        await asyncio.Event().wait()

    def _take(self, after: int, values: list[bytes]) -> None:
        copy, known, count = self._copy, self.position, self._copy.count
        for position, (label, content) in enumerate(map(unlabelled, values), after + 1):
            if label == QUEUE and content and position > known:
                copy.queue.read(Record(position, content))
            elif label in (ARCHIVED, TRIMMED):
                with contextlib.suppress(msgspec.DecodeError, ValueError):  # then it says nothing
                    self._note(position, label, content)
        self._watched_from = min(self._watched_from, after)
        self._position, self._loss = max(known, after + len(values)), ""
        self._read.notify()
        if copy.count > count:
            copy.changed.notify()

    def _note(self, position: int, label: str, content: bytes) -> None:
        if label == TRIMMED:
            through, chain = msgspec.msgpack.decode(content, type=_Sign)
            if through < position and chain == self._copy.queue.chain_at(through):
                self._trimmed = max(self._trimmed, through)
            else:
                self._sign_due = max(self._sign_due, min(through, position - 1))
            return
        run, through = msgspec.msgpack.decode(content, type=tuple[str, int])
        if run in self._copy.queue.by_run:
            self._archived[run] = through

    async def _enter_the_generation(self) -> None:
        """Cuts the queue off where each earlier generation ended, or reads it up to there."""
        copy, generation = self._copy, self.generation
        while (number := copy.queue.generation) < generation.number:
            end = min(generation.ends[number:])
            if generation.is_of_another_log(number, self.position, self._chain_of_notices, QUEUE):
                self._is_of_another_queue = True
                return
            if self.position > end:
                self._position = end
                copy.take(0, [each for each in copy.queue.records if each.position <= end])
            elif self.position == end:
                copy.take(copy.count, [Record(end, cuts=generation.cuts_at(number))])
            elif not generation.cuts:
                await self._bridge(end, may_skip=True)
            elif signs := await self._signs_after(generation.start):
                await self._bridge(end, signs)
            else:  # any server that has the queue will leave one
                await asyncio.sleep(LOOK_S)

    def _chain_of_notices(self, position: int) -> bytes:
        """Returns the chain hash at the last notice up to that position in the ledger."""
        queue = self._copy.queue
        counts = (
            n for n, of in enumerate(queue.records, 1) if of.notice and of.position <= position
        )
        return queue.chains[max(counts, default=0)]

    async def _bridge(
        self, through: int, signs: Collection[_Sign] = (), may_skip: bool = False
    ) -> None:
        """Tries once to get the records up to a position that the ledger no longer has."""
        copying = self._copy_up_to(through, [sign for sign in signs if sign[0] >= through])
        await race(copying, self._read.until(lambda: self.position >= through))
        first = self._copy.queue.first
        if may_skip and first.is_open and not first.turn:
            self._position = max(self._position, through)
            self._read.notify()
        elif self.position < through:
            await asyncio.sleep(LOOK_S)

    async def _signs_after(self, position: int) -> set[_Sign] | None:
        """Returns the signs in the rest of the ledger, or None if that cannot be read just now."""
        assert self._ledger
        signs = set[_Sign]()
        try:
            end = await self._ledger.end()
            async with contextlib.aclosing(self._ledger.follow(position)) as batches:
                while position < end:
                    position += len(values := await anext(batches))
                    for label, content in map(unlabelled, values):
                        with contextlib.suppress(msgspec.DecodeError, ValueError):  # it is void
                            if label == TRIMMED:
                                signs.add(msgspec.msgpack.decode(content, type=_Sign))
                            elif added := _addresses_in(label, content):
                                self._named |= added.keys() & self._learn(added)
        except TrimmedError as trimmed:
            return await self._signs_after(trimmed.through)
        except (LedgerUnavailableError, LedgerBehindError):
            await asyncio.sleep(RETRY_S)
            return None
        return signs

    async def _level(self) -> None:
        """While the generation ends, all must come to know the same jobs."""
        while True:
            await self._bridge(MOST_NUMBER)

    # The other servers.

    async def _copy_up_to(self, through: int, signs: list[_Sign]) -> bool:
        """Takes the records that most servers tell, and returns whether it has got any further.

        A liar can leave a notice out, but cannot forge one. So in a tie the fuller answer counts.
        """
        copy, count = self._copy, self._copy.count
        answers = await self._hear_those_ahead(through, signs)
        reach = min([through, *(read_to for read_to, _ in answers)])
        if not answers or copy.count != count or reach <= self.position:
            return False
        told = [[each for each in records if each.position <= reach] for _, records in answers]
        copy.take(count, due := max(told, key=lambda each: (told.count(each), len(each))))
        if copy.count == count + len(due):
            self._position = reach
        self._read.notify()
        return True

    async def _hear_those_ahead(self, through: int, signs: list[_Sign]) -> list[_Told]:
        """Asks every server. Once a credible one has read further, the rest have a moment."""
        answers: dict[str, _Told] = {}

        async def ask(server: str) -> None:
            if (told := await self._compare(server)) and told[0] > self.position:
                answers[server] = told
                if patience.when() is None and self._credible(answers, through, signs):
                    patience.reschedule(now_s() + ANSWER_S)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as patience:
                unknown = sorted(self._named - self._copy.enrolled.keys() - {self._name})
                await every(map(ask, [*self._others, *unknown]))
        return self._credible(answers, through, signs)

    def _credible(self, answers: dict[str, _Told], through: int, signs: list[_Sign]) -> list[_Told]:
        """Returns the answers that fit every sign.

        A liar may have left a false sign, which the truth does not fit. Two machines overrule it.
        """

        def chain_at(position: int, server: str) -> bytes | None:
            read_to, records = answers[server]
            due = (each for each in records if each.position <= position)
            return chain_after(self._copy.chain, due) if read_to >= position else None

        chains = {server: chain_at(through, server) for server in answers}

        def is_credible(server: str) -> bool:
            alike = [other for other, chain in chains.items() if chain and chain == chains[server]]
            fits = all(chain_at(position, server) == chain for position, chain in signs)
            return fits or self._copy.machines.count_machines(alike) > 1

        return [told for server, told in answers.items() if is_credible(server)]

    async def _compare(self, server: str) -> _Told | None:
        """Notes how far a server is. Returns what it tells, if that continues this queue."""
        copy, count = self._copy, self._copy.count
        try:
            news, after, records = await self._hear(server)
        except (LinkError, OSError):
            if now_s() > self._missed_since_s.setdefault(server, now_s()) + ABSENT_S:
                self._absent.add(server)
            return None
        self._missed_since_s.pop(server, None)
        self._absent.discard(server)
        self._heard[server] = news
        is_alike = copy.queue.generation <= news.generation <= self.generation.number
        if self._read_by_earlier and is_alike and count == copy.count:
            self._note_lacked(server, [*copy.queue.records[:after], *records])
        return (news.read_to, records) if is_alike and after == count == copy.count else None

    def _note_lacked(self, server: str, told: list[Record]) -> None:
        own = itertools.chain(self._copy.queue.records, itertools.repeat(Record(MOST_NUMBER)))
        self._lacked.pop(server, None)
        for theirs, ours in zip(told, own, strict=False):
            if theirs != ours:
                last = min(ours.position, self._read_by_earlier)
                if theirs.notice and 0 < theirs.position <= last:
                    self._lacked[server] = theirs
                    self._read.notify()
                return

    async def _keep_comparing(self) -> None:
        await every(map(self._compare, self._others))
        for turn in itertools.count():
            await asyncio.sleep(QUEUE_GOSSIP_S)
            if others := self._others:
                await self._compare(others[turn % len(others)])

    # The disk, and trimming.

    async def _keep_storing(self) -> None:
        copy = self._copy
        while True:
            await insist(self._store, self._disk_waits)
            pause_s = REST_TICK_S if is_resting() else QUEUE_GOSSIP_S
            await copy.changed.until(lambda: copy.chain != self._stored.chain, pause_s)

    async def _store(self) -> None:
        turns = {job.run: job.turn for job in self._copy.queue.open}
        saved = {run: self.saved.get(run, 0) for run in turns}
        read = self.position, self._copy.chain, self._copy.queue.generation
        mark = Bookmark(*read, turns, saved, WIRE, self._read_by_earlier)
        await self._copy.save()
        if mark != self._stored:
            await self._bookmarks.write(mark)
            self._stored = mark

    def _needed_after(self, job: Queued) -> int:
        """Returns the position after which the ledger must keep its entries for this job."""
        archived = self._archived.get(job.run, 0)
        needed = (turn.in_ledger(archived) for turn in job.turns if turn.goes_beyond(archived))
        return min(needed, default=self.position)

    def is_held_up_by(self, job: Queued) -> bool:
        """Says whether the ledger grows long, because the job's servers do not store its log."""
        allowed = MOST_HELD * min(max(1, job.turn), 4)  # as it may only have been slow to start
        return self.position - max(self._needed_after(job), self._watched_from) > allowed

    def _dispensable(self) -> int:
        """Returns how much of the ledger neither the queue nor any job's log needs."""
        copy, number = self._copy, self.generation.number
        heard = {name: of.stored_to for name, of in self._heard.items() if of.generation == number}
        heard[self._name] = self.stored_to
        lengths = {server: heard.get(server, 0) for server in copy.staying}
        copied = functools.partial(copy.machines.copied_through, lengths)
        limits = [reader.trimmable(copied, self.position)]
        limits += map(self._needed_after, copy.queue.jobs)
        return min(limits) if copy.queue.is_founded else 0

    async def _keep_trimming(self) -> None:
        """The first server to find a trim due announces it, and each sees that it is done.

        `recover` discards the whole of the old ledger, so that is announced too. And a false sign
        is answered with a true one, since its author may trim the ledger by itself.
        """
        done = 0
        while True:
            if await self._read.until(lambda: self._trimmed < self._sign_due, TRIM_EVERY_S):
                await asyncio.sleep(RETRY_S)
            through, announced = self._dispensable(), self._trimmed
            if self.is_in_touch and (ledger := self._ledger):
                with contextlib.suppress(LedgerUnavailableError):
                    is_due = through >= announced + reader.TRIM_ENTRIES
                    if is_due or announced < self._sign_due:
                        announced = max(self._sign_due, through if is_due else 0)
                        sign: _Sign = announced, self._copy.queue.chain_at(announced)
                        later = self._copy.queue.enrolled.keys() & self._copy.servers
                        if added := {name: self._copy.servers[name] for name in sorted(later)}:
                            await ledger.append(labelled(ADDED, encode(added)))
                        await ledger.append(labelled(TRIMMED, encode(sign)))
                        self._trimmed = max(self._trimmed, announced)
                    if done < announced <= through:
                        await ledger.trim(announced)
                        done = announced


def _for_the_queue(value: bytes) -> bytes:
    label, content = unlabelled(value)
    return content if label == QUEUE else b""


def _addresses_in(label: str, content: bytes) -> dict[str, str]:
    """Returns the later servers that an entry names. They may be the only ones with the queue."""
    if label == ADDED:
        return msgspec.msgpack.decode(content, type=dict[str, Address])
    notice = decode_notice(content) if label == QUEUE else None
    if notice and isinstance(notice.statement, Enrolled) and (name := author_of(notice, None)):
        return {name: notice.statement.address}
    return {}
