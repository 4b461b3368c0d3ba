"""This server's end of the ledger: it follows the log as that grows, and proposes entries.

A read from the ledger may be answered from the past, so only a write shows where the log ends. A
server is therefore *ready* only once it has read back an entry of its own, and when the log is
quiet it writes empty entries to learn that the ledger is still there.

The ledger keeps only the end of the log. A server that is further behind copies from the others.

If the ledger has lost entries, or its generation is ending, the server stops reading and proposing.
It stays up, because `splitledger recover` needs its log. It also stops where the log is for a later
release: see `upgrades.py`.

Once a job is *closed* its log has ended. Its servers read it to there, and then only answer.
"""

import asyncio
import contextlib
import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.node import role_of
from splitledger.config.timing import (
    ANSWER_S,
    GIVE_UP_S,
    LOOK_S,
    QUIET_LOG_S,
    RETRY_S,
    RETRY_SOON_S,
    TRIM_EVERY_S,
    timing,
)
from splitledger.errors import DrainedError, RetiredError
from splitledger.protocol.entries import NO_OP, Begin, Entry, Upgraded, Zoned, encode
from splitledger.protocol.generations import (
    AWAITED_LOG,
    AWAITED_RECOVERY,
    FIRST_GENERATION,
    Generation,
)
from splitledger.protocol.messages import FetchLog, Log
from splitledger.protocol.points import Point, reach
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    Ledger,
    LedgerBehindError,
    LedgerGapError,
    LedgerSpoiltError,
    LedgerUnavailableError,
    LinkError,
    Network,
    TrimmedError,
)
from splitledger.protocol.release import WIRE, is_of_this_wire
from splitledger.protocol.steps import next_chain_hash
from splitledger.system.concurrency import Shared, Waits, every, now_s, race
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.comparing import Comparisons
from splitledger.trunk.log.upgrades import Upgrades, first_for_a_later_release
from splitledger.trunk.membership.peers import Peers

MAX_UNWRITTEN = 5000  # entries held in memory for a slow disk
TRIM_ENTRIES = 1000  # the ledger keeps this many that are archived, for servers just behind
KEPT_FOR_A_THIRD = 2000  # and at most this many more, which have only two copies
_AWAITED_TRIMMED = f"{AWAITED_LOG}. If all wait for that, use `splitledger recover`"
_PAGE_ENTRIES = 500
_PAGE_BYTES = 1 << 19
_RETIRED = "This server has been retired from the run."


def _stop_if_retired(error: LinkError) -> None:
    """The others refuse a retired server their logs, so it cannot read that for itself."""
    if isinstance(error, DeclinedError) and error.reason == "forbidden":
        raise RetiredError(_RETIRED) from None


def trimmable(archived_on: Callable[[int], int], position: int) -> int:
    """Returns how much of a log the ledger can delete, given how much has so many copies.

    Two will do once the third is far behind, as they do for a blob. A bootstrap must carry all
    that is not trimmed, so a ledger that waited for the third would grow until none could.
    """
    archived = max(archived_on(3), archived_on(2) - KEPT_FOR_A_THIRD)
    # No further than it has read, since a later entry may drain a server that it counts.
    return min(archived, position) - TRIM_ENTRIES


@dataclass
class LogReader:
    _terms: Begin | None  # on which this server computes, if it does
    _archive: Archive
    _peers: Peers
    _ledger: Ledger
    _network: Network
    _waits: Waits
    _generation: Generation = FIRST_GENERATION  # the ledger's

    def __post_init__(self) -> None:
        self._state = self._archive.state
        self._heard_s = -math.inf  # from the ledger
        self.stall_ended_s = -math.inf  # the ledger's last that could make a coordinator unfit
        self._caught_up = False
        self._no_ops = Shared(lambda: self._write(None))
        self.has_closed_log = False  # as much of it as can be had
        self._closed_at = 0  # the position, if the job is closed and has finished
        self._reached = self._saved = 0  # the position and the steps that a closed job's log had
        self.comparisons = Comparisons(self._archive, self._network, self._waits)
        self._upgrades = Upgrades(self._peers.others, self._call, self._waits)
        self._spoilt = ""  # what it waits for, if the ledger has seemed so since the last entry
        self._halted: asyncio.Future[str] = asyncio.get_running_loop().create_future()  # and why
        if self._generation.is_ending or self._generation != self._archive.generation:
            self._halt("an earlier `recover` has not finished")

    async def run(self) -> None:
        async def until_halted() -> None:
            await asyncio.shield(self._halted)

        if not self._halted.done():
            await race(
                self._follow(), self._stay_in_touch(), self._tell_if_spoilt(), until_halted()
            )
        with self._waits.on(f"{AWAITED_RECOVERY}, because {self._halted.result()}"):
            await asyncio.Event().wait()

    async def read_the_rest(self, end: int) -> None:
        """Returns once this server has a closed job's log, whose end is still in the ledger."""

        async def until_read() -> None:
            await self._archive.until(lambda: self._state.position >= end)

        async def from_the_ledger() -> None:
            await self._follow()
            await self.run()  # which has halted, and only says so

        async def from_peers() -> None:
            await asyncio.sleep(ANSWER_S)
            await self._copy_from_peers(end, "the ledger, or a server that has this job's log")

        if self._state.position < end:
            await race(until_read(), from_the_ledger(), from_peers())

    async def run_closed(
        self, end: int, reached: int = 0, asks_peers: bool = True, saved: int = 0
    ) -> None:
        """Returns once this server has the log up to `end`, and all that any other server has.

        Some server has had the log as far as `reached`. That disk may be lost, but while this
        server has less, it answers for the job only once it has heard from all, absent or not.
        It never returns while another server's log differs from its own.
        """
        differing: set[str] = set()

        async def has_no_more(peer: str) -> bool:
            try:
                while await self._copy_page(peer):
                    pass
            except LinkError as error:
                _stop_if_retired(error)
                if isinstance(error, DeclinedError) and error.reason == "forked":
                    differing.add(peer)
                return False
            differing.discard(peer)
            return True

        def describe() -> str:
            if differing:
                return f"{', '.join(sorted(differing))}, whose log differs from this server's"
            return f"{', '.join(awaited())}, which may have more of the log"

        def awaited() -> list[str]:
            is_short = self._state.position < reached
            return [peer for peer in unheard if is_short or not self._peers.is_absent(peer)]

        def has_ended() -> bool:
            """Scores may follow the final snapshot, and without `end` only `reached` shows it."""
            return self._state.finished and (end > 0 or self._state.position >= reached)

        self._halt("the job is closed")
        self._closed_at, self._reached, self._saved = end, reached, saved
        await self._copy_from_peers(end, "a trunk server that has this finished job's log")
        # The log went on until the job was closed. Unless it had finished, it may have more steps.
        self.has_closed_log = has_ended()
        unheard = self._peers.others() if asks_peers else []
        with self._waits.on(describe):
            while True:
                are_heard = await every(map(has_no_more, asked := awaited()))
                heard = [*itertools.compress(asked, are_heard)]
                unheard = [peer for peer in unheard if peer not in heard]
                if not differing and (has_ended() or not awaited()):
                    break
                self.has_closed_log = has_ended() or self._state.position >= max(1, reached)
                await asyncio.sleep(ANSWER_S)
        self.has_closed_log = True

    def _note_failure(self, error: LedgerUnavailableError) -> None:
        if isinstance(error, LedgerSpoiltError):
            self._spoilt = f"{AWAITED_RECOVERY}, because {error}"
        elif isinstance(error, LedgerGapError):
            self._spoilt = _AWAITED_TRIMMED

    async def _tell_if_spoilt(self) -> None:
        """It goes on trying, since a recovery may have yet to reach those members."""
        while True:
            await asyncio.sleep(LOOK_S)
            if self._spoilt:
                with self._waits.on(self._spoilt):
                    await self._archive.until(lambda: not self._spoilt)

    def _halt(self, why: str) -> None:
        if not self._halted.done():
            self._halted.set_result(why)

    @property
    def ready(self) -> bool:
        """Following the log, and getting it onto its disk."""
        is_writing = self._archive.disk_stall_s < timing().silence_s
        return self.has_closed_log or (self.is_following and is_writing)

    @property
    def is_following(self) -> bool:
        """Caught up since it started, and hearing from the ledger."""
        return self.has_closed_log or (
            self.would_follow and now_s() - self._heard_s < timing().out_of_touch_s
        )

    @property
    def would_follow(self) -> bool:
        """Nothing but the ledger's silence can keep it from following."""
        return (
            self._caught_up
            and not (self._halted.done() or self.comparisons.may_be_fatal)
            and not self._upgrades.is_awaited
            and self._state.roster.counts(self._peers.name)
            and not self._has_later_zones()
        )

    @property
    def lacks(self) -> str:
        """Says how this server knows that the job's log has more than its own copy, if it does."""
        state, reached = self._state, max(self._reached, self._archive.once_stored)
        if state.saved < self._saved:
            return f"the job had {self._saved:,} saved steps when it was closed"
        return f"the log had reached position {reached:,}" if state.position < reached else ""

    @property
    def needed_position(self) -> int:
        """How much of the log the job needs. What follows a finished job's end decides nothing."""
        return (self._state.finished and self._closed_at) or self._state.position

    async def propose(self, entry: Entry | None, reached: Point | None = None) -> bool:
        """One attempt. Returns whether the entry has been read back; the state says if it counted.

        False means unknown, never no: it may land at any later time. All who propose no entry share
        one write.
        """
        return await (self._write(entry, reached) if entry else self._no_ops.next())

    async def _write(self, entry: Entry | None, reached: Point | None = None) -> bool:
        """Waits for the entry's position while the log moves, as a second copy would lie beyond."""
        if (position := await self.append(entry)) is None:
            return False
        if reached:
            reach(reached)
        while (before := self._state.position) < position:
            await self._archive.until(lambda: self._state.position >= position, GIVE_UP_S)
            if self._state.position == before:
                return False
        return True

    async def append(self, entry: Entry | None) -> int | None:
        """The entry's position, if the ledger has said."""
        known = self._state.position
        try:
            if not (self._halted.done() or self._upgrades.is_awaited):
                position = await self._ledger.append(encode(entry) if entry else NO_OP)
                if position <= known:
                    raise LedgerBehindError(position, known)
                return position
        except LedgerUnavailableError as error:
            self._note_failure(error)
        except LedgerBehindError as error:
            self._halt(str(error))
        await asyncio.sleep(RETRY_S)
        return None

    async def read_to_the_end(self) -> bool:
        """Returns whether this server has now read all that the log held when this was called."""
        return self.ready and await race(self.propose(None), self._give_up_when_unready())

    async def _give_up_when_unready(self) -> bool:
        """A write can hang for longer than it takes to lose touch, and its caller is waiting."""
        while self.ready:
            await asyncio.sleep(RETRY_S)
        return False

    async def contradicts(self, position: int, chain_hash: bytes) -> bool:
        """Whether this is another log than someone saw: it differs there, or ends before."""
        is_behind = self._state.position < position
        has_read_all = is_behind and await self.read_to_the_end()
        if self._state.position < position:
            return has_read_all
        return self._archive.chain_hash_at(position) != chain_hash

    async def send_log(self, channel: Channel, request: FetchLog) -> None:
        if self._archive.differs_at(request.after, request.chain_hash):
            if role_of(channel.peer) == "trunk":
                self.comparisons.doubt(channel.peer)
            raise DeclinedError("forked")
        entries: list[bytes] = []
        size_bytes = 0
        for entry in self._archive.entries(request.after, _PAGE_ENTRIES):
            entries.append(entry)
            if (size_bytes := size_bytes + len(entry)) >= _PAGE_BYTES:
                break
        chain_hash = self._archive.chain_hash_at(request.after + len(entries)) if entries else b""
        await channel.send(Log(entries, chain_hash, self._archive.generation.number))

    async def _follow(self) -> None:
        while not self._halted.done():
            try:
                after = self._state.position
                async for entries in self._ledger.follow(after):
                    if now_s() - self._heard_s >= timing().failover_s:
                        self.stall_ended_s = now_s()
                    self._heard_s, self._spoilt = now_s(), ""
                    if (end := first_for_a_later_release(entries)) is not None:
                        await self._take(entries[self._state.position - after : end])
                        await self._upgrades.until_it_may_read_on()
                    await self._take(entries[self._state.position - after :])
                    after += len(entries)
            except LedgerUnavailableError as error:
                self._note_failure(error)
                await asyncio.sleep(RETRY_SOON_S)
            except TrimmedError as trimmed:
                self._archive.note_stored(trimmed.through)
                await self._copy_from_peers(trimmed.through)
            except LedgerBehindError as error:
                self._halt(str(error))

    async def _take(self, entries: list[bytes]) -> None:
        archive, state = self._archive, self._state
        archive.extend(entries)
        if state.terms and self._terms:
            state.roster.require_apart(self._peers.name, self._terms.hosts)
        if state.roster.stage_of(self._peers.name) == "drained":
            raise DrainedError("This server has been retired from the run, as it is drained.")
        if self._peers.name in state.retired:
            raise RetiredError(_RETIRED)
        await archive.until_durable(state.position - MAX_UNWRITTEN + 1)

    async def _copy_from_peers(self, through: int, awaited: str = _AWAITED_TRIMMED) -> None:
        with self._waits.on(awaited):
            while self._state.position < through:
                asked: set[str] = set()
                # Chosen afresh each time, as a heartbeat may meanwhile tell which are live.
                while peer := await self._next_to_ask(asked):
                    asked.add(peer)
                    try:
                        while self._state.position < through and await self._copy_page(peer):
                            pass
                    except LinkError as error:
                        _stop_if_retired(error)
                await asyncio.sleep(RETRY_S)

    async def _next_to_ask(self, asked: set[str]) -> str | None:
        """The best that is live, or else the first to answer: each silent one costs seconds."""
        left = [peer for peer in self._peers.others() if peer not in asked]
        if len(left) < 2 or self._peers.is_live(left[0]):
            return next(iter(left), None)

        async def once_it_answers(turn: int, peer: str) -> str:
            await asyncio.sleep(turn * RETRY_SOON_S)
            while True:
                with contextlib.suppress(LinkError):
                    await self._call(peer)
                    return peer
                await asyncio.sleep(RETRY_S)

        asking = itertools.starmap(once_it_answers, enumerate(left))
        return await race(*asking, asyncio.sleep(timing().silence_s))

    async def _call(self, peer: str) -> None:
        """Returns once that server has answered, if only to decline."""
        async with self._network.dial(peer) as channel:
            await channel.send(FetchLog(self._state.position))
            with contextlib.suppress(DeclinedError):
                await channel.receive(Log)

    async def _copy_page(self, peer: str) -> bool:
        after, chain_hash = self._state.position, self._state.chain_hash
        try:
            async with self._network.dial(peer) as channel:
                await channel.send(FetchLog(after, chain_hash))
                page = await channel.receive(Log)
        except DeclinedError as declined:
            if declined.reason == "forked":
                self.comparisons.doubt(peer)
            raise
        chain_hash = functools.reduce(next_chain_hash, page.entries, chain_hash)
        if not page.entries and page.generation <= self._generation.number:
            return False
        if (page.generation, page.chain_hash) != (self._generation.number, chain_hash):
            raise LinkError(f"{peer} has a log of another generation, or another log")
        await self._take(page.entries[self._state.position - after :])  # the ledger may be quicker
        return True

    async def _stay_in_touch(self) -> None:
        with self._waits.on("the ledger, to catch up with it"):
            while not await self.propose(None):
                pass
            if (terms := self._state.terms) and not is_of_this_wire(terms.release):
                while not await self.propose(Upgraded(WIRE)):
                    pass
        self._caught_up = True
        self._archive.note_end()
        await race(self._keep_zones_current(), self._keep_hearing())

    async def _keep_hearing(self) -> None:
        while True:
            await asyncio.sleep(QUIET_LOG_S / 3)
            with self._waits.on("the ledger"):
                while now_s() - self._heard_s >= QUIET_LOG_S:
                    await self.propose(None)

    def _has_later_zones(self) -> bool:
        return bool(self._state.terms) and self._state.roster.would_take(self._peers.own_zones)

    async def _keep_zones_current(self) -> None:
        """Brings its node file's zones into the log, which may first need a server in a second."""
        while await self._archive.until(self._has_later_zones):
            await self.propose(Zoned(self._peers.own_zones))

    async def keep_trimming(self) -> None:
        """On the coordinator: deletes from the ledger what has three copies."""
        trimmed = 0
        while True:
            await asyncio.sleep(TRIM_EVERY_S)
            through = trimmable(self._peers.archived_on, self._state.position)
            if self.ready and through >= trimmed + TRIM_ENTRIES:
                with contextlib.suppress(LedgerUnavailableError):
                    await self._ledger.trim(through)
                    trimmed = through
