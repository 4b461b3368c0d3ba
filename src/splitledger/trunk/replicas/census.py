"""Counts the copies of all that a job needs, and has more made where there are too few.

A job is *whole* when each thing that it needs is known to be in two zones that stay. Only then
may another zone be lost. No server can tell that from its own disk: its share in `repair.py`
leaves out what it kept for a server that was full, and the gradients that the log has yet to name.
So it asks every server what it holds.

A running job always has something on its way to a second disk. So a thing counts as *short* only if
it is so at two looks. What came after the first look was put in two zones by `placement.py`.
"""

import asyncio
import collections
import contextlib
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from splitledger.config.timing import ANSWER_S, CENSUS_S, FLUSH_S, LOOK_S, REPAIR_S
from splitledger.protocol.entries import Round, encode
from splitledger.protocol.messages import MAX_WAITING_CHARACTERS, AskHoldings, Content, Holdings
from splitledger.protocol.ports import Blobs, Channel, DeclinedError, LinkError, Network
from splitledger.protocol.roster import ZONES_NOT_IN_FORCE
from splitledger.protocol.steps import Blob, StepId
from splitledger.system.concurrency import Waits, both, every, now_s
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS, Replicas

log = logging.getLogger(__name__)

Answers = dict[str, Holdings]  # by server


class _Short(NamedTuple):
    """What is in too few zones."""

    blobs: dict[Blob, list[str]]  # each with its holders, the oldest first
    parts: int  # how many snapshots' parts it takes to make up for that, or 0
    position: int  # how much of the log does, or 0


@dataclass
class Census:
    _archive: Archive
    _reader: LogReader
    _peers: Peers
    _replicas: Replicas
    _blobs: Blobs
    _network: Network
    _waits: Waits
    _is_checked: Callable[[], bool]  # this server has read all its files since it started
    _parts_held: Callable[[], int]
    _longest_lease_s: float
    # Reads the parts that have changed on the disk, and says whether the log's files have not.
    _look_again: Callable[[], Awaitable[bool]] | None = None
    # Has all files read, and says whether that has ended in time: see `storage/readings.py`.
    _has_just_read: Callable[[], Awaitable[bool]] = lambda: asyncio.sleep(0, True)

    def __post_init__(self) -> None:
        self._state = self._archive.state
        self.has_large_blobs = False  # which a sound disk may take longer to store than both looks
        self._rounds: dict[int, Round] = {}  # by version, so that each is read only once
        # By when a server went missing: the last step that each hospital may then have had open.
        self._left_open: dict[float, list[StepId]] = {}

    async def answer(self, channel: Channel, request: AskHoldings) -> None:
        if request.generation != self._archive.generation.number:
            raise DeclinedError("not-ready")
        await channel.send(Content(), encode(await self._own_holdings(request.reads)))

    async def shortfall(self, zoned_s: int = 0) -> str:
        """Says why the job is not whole, or nothing if it is. It is counted afresh each time.

        `zoned_s` is when the zones by which the asker wants it counted were named.
        """
        in_force = self._peers.machines.zones
        if max(zoned_s, self._peers.own_zones.named_s) > in_force.named_s:
            return ZONES_NOT_IN_FORCE
        # A step that is saved during the count may be left out of it, though it is over by the end.
        doubted = {*filter(self._may_hide_a_step, self._peers.holders)}
        if not (counted := await self._count(only_checked=True)):
            return "no count can be made, as the server that was asked is behind the log"
        short, answers = counted
        silent = [name for name in self._peers.holders if name not in answers]
        if self._peers.machines.zones != in_force:
            return "no count can be made, as the zones have just changed"
        hiding = any(name in doubted or self._may_hide_a_step(name) for name in silent)
        if not (any(short) or hiding):
            return ""
        unchecked = [name for name, holdings in answers.items() if not holdings.is_checked]
        words = self._describe(short) if any(short) else "an open step may have only one replica"
        if silent:
            words += f". No answer from {', '.join(silent)}"
        if unchecked:
            words += f". Files are still being checked at {', '.join(unchecked)}"
        return words[:MAX_WAITING_CHARACTERS]

    async def until_whole(self) -> None:
        words = ""
        with self._waits.on(lambda: words and f"the job to be whole ({words})"):
            for pause_s in _pauses_s():
                if not (words := await self.shortfall()):
                    return
                await self._mend()
                await asyncio.sleep(pause_s)

    async def run(self) -> None:
        await both(self._mend_after_a_start(), self._note_open_steps())

    async def _mend_after_a_start(self) -> None:
        """This server may have lost replicas that are nobody's share."""
        short = 0
        with self._waits.on(lambda: f"{short:,} replicas to be made again" if short else ""):
            while not (self._reader.ready and self._is_checked() and self._peers.ready):
                await asyncio.sleep(LOOK_S)
            for pause_s in _pauses_s():
                if (left := await self._mend()) == 0:
                    break
                short = left or 0
                await asyncio.sleep(pause_s)

    async def keep_mending(self) -> None:
        """On the coordinator: soon after a server has come or gone, and now and then."""
        pauses_s = _pauses_s()
        while True:
            await asyncio.sleep(4 * REPAIR_S)  # in which a server that restarts may be back
            ready = self._peers.ready
            if await self._mend() == 0:
                due_s, pauses_s = now_s() + CENSUS_S, _pauses_s()
            else:
                due_s = now_s() + next(pauses_s)
            while now_s() < due_s and self._peers.ready == ready:
                await asyncio.sleep(LOOK_S)

    async def _mend(self) -> int | None:
        """Returns how many blobs were short, if it could count.

        It takes the newest first, since a server that refills its disk begins with the oldest.
        """
        if not (counted := await self._count(only_checked=False)):
            return None
        short, answers = counted
        machines, staying = self._peers.machines, self._peers.staying
        able, until_s, made = answers.keys() & staying, now_s() + CENSUS_S, 0
        # A small blob that is still on its way is held up, but a large one would be stored twice.
        placing = (blob for at in answers.values() for blob in at.placing if self.has_large_blobs)
        under_way = {blob for blob in placing if blob in short.blobs and self._may_be_named(blob)}
        with contextlib.suppress(DeclinedError):  # the others would find no room either
            for blob, holders in reversed(short.blobs.items()):
                could_do = machines.are_enough(able | {*holders}, FEWEST_REPLICAS, staying)
                if could_do and blob not in under_way and now_s() < until_s:
                    made += await self._replicas.add_to(blob, holders)
        if made:
            log.info("has made %d replicas again that had too few copies", made)
        return len(short.blobs)

    # Counting.

    async def _count(self, only_checked: bool) -> tuple[_Short, Answers] | None:
        """A server's word for a file that it has not just read may be mistaken."""

        def trusted(answers: Answers) -> Answers:
            staying = self._peers.staying
            there = (name for name in staying if name in answers)
            return {n: answers[n] for n in there if answers[n].is_checked or not only_checked}

        if (answers := await self._look(only_checked)) is None:
            return None
        filed = [number for number, each in enumerate(self._state.snapshots) if each.trunk_blob]
        parts, position = max(filed, default=-1) + 1, self._reader.needed_position
        short = await self._short(await self._needed(answers), parts, position, trusted(answers))
        if not any(short):
            return short, answers
        await asyncio.sleep(LOOK_S)
        seen, read = {*answers}, {name for name, each in answers.items() if each.is_checked}
        if (answers := await self._look(only_checked, but=read)) is None:
            return None
        # A server that the first look missed may long have had the only replica of an open step.
        late = (answers[name] for name in answers.keys() - seen)
        unseen = {blob for each in late for blob in (*each.blobs, *each.placing)}
        needed = await self._needed(answers)
        still = (blob for blob in needed if blob in short.blobs or blob in unseen)
        return await self._short(still, parts, position, trusted(answers)), answers

    async def _look(self, reads: bool, but: Container[str] = ()) -> Answers | None:
        """None unless this server has read all that made the others keep or delete a blob."""
        if not (self._reader.ready and self._state.terms):
            return None
        asked = list(filter(self._peers.is_live, self._peers.holders))
        asking = (self._holdings_of(each, reads and each not in but) for each in asked)
        said = zip(asked, await every(asking), strict=True)
        # A server that has yet to read of the zones may still place replicas by the old ones.
        zoned_s = self._peers.machines.zones.named_s
        answers = {server: held for server, held in said if held and held.zoned_s >= zoned_s}
        furthest = max((holdings.durable for holdings in answers.values()), default=0)
        is_current = self._reader.has_closed_log or await self._archive.until(
            lambda: self._state.position >= furthest, ANSWER_S
        )
        for server, held in [*answers.items()]:
            if self._archive.differs_at(held.durable, held.chain_hash):  # so it holds another job
                self._reader.comparisons.doubt(server)
                del answers[server]
        return answers if is_current else None

    async def _holdings_of(self, server: str, reads: bool) -> Holdings | None:
        if server == self._peers.name:
            return await self._own_holdings(reads)
        with contextlib.suppress(LinkError, msgspec.DecodeError):
            async with self._network.dial(server) as channel:
                await channel.send(AskHoldings(self._archive.generation.number, reads))
                await channel.receive(Content)
                return msgspec.msgpack.decode(await channel.receive_payload(), type=Holdings)
        return None

    async def _own_holdings(self, reads: bool = False) -> Holdings:
        has_read = not reads or await self._has_just_read()
        await self._archive.until_durable(self._state.position, FLUSH_S)
        await self._blobs.look_again()
        is_as_written = not self._look_again or await self._look_again()
        return Holdings(
            blobs=list(filter(self._blobs.holds, self._blobs.held())),
            placing=self._replicas.placing,
            parts=self._parts_held(),
            durable=self._archive.durable,
            is_checked=has_read and is_as_written and self._is_checked(),
            zoned_s=self._peers.machines.zones.named_s,
            chain_hash=self._archive.chain_hash_at(self._archive.durable),
        )

    async def _needed(self, answers: Answers) -> dict[Blob, None]:
        """What the log names, and what it may come to name."""
        state = self._state

        def kept_rounds() -> list[int]:
            unpruned = range(max(1, state.kept.pruned), state.version + 1)
            return [*state.kept.spared_rounds(), *unpruned]

        while unread := [version for version in kept_rounds() if version not in self._rounds]:
            self._rounds |= {at: self._archive.closed(at).round for at in unread[:500]}
            if unread[500:]:
                await asyncio.sleep(0)
        self._rounds, kept = {at: self._rounds[at] for at in kept_rounds()}, state.kept
        history = (blob for each in self._rounds.values() for blob in kept.blobs_of(each))
        trunks = (blob for snapshot in state.snapshots for blob in snapshot.blobs)
        needed = dict.fromkeys([*history, *trunks, *state.unsummed()])
        listed = (blob for each in answers.values() for blob in (*each.blobs, *each.placing))
        others = (blob for blob in listed if blob not in needed and blob.is_well_named)
        return needed | dict.fromkeys(filter(self._may_be_named, others))

    def _may_be_named(self, blob: Blob) -> bool:
        if self._state.finished:
            return False
        if blob.kind == "gradient":
            return not self._state.is_over(blob.step)
        unfiled = (each.version for each in self._state.snapshots if not each.trunk_blob)
        pending = (each.version for each in self._state.snapshots if not each.complete)
        version = int(blob.label)
        if blob.kind == "statistics" and version in pending:
            return True
        return version > self._state.version or (blob.kind == "state" and version in unfiled)

    async def _short(
        self, blobs: Iterable[Blob], parts: int, position: int, answers: Answers
    ) -> _Short:
        at_hand = self._peers.at_hand

        @functools.cache
        def are_few(*holders: str) -> bool:
            return not self._peers.machines.are_enough(holders, FEWEST_REPLICAS, at_hand)

        holders_of = collections.defaultdict(list)
        for server, holdings in answers.items():
            for blob in holdings.blobs:
                holders_of[blob].append(server)
            await asyncio.sleep(0)
        with_parts = (server for server, each in answers.items() if each.parts >= parts)
        with_log = (server for server, each in answers.items() if each.durable >= position)
        return _Short(
            {blob: holders_of[blob] for blob in blobs if are_few(*holders_of[blob])},
            parts if are_few(*with_parts) else 0,
            position if are_few(*with_log) else 0,
        )

    def _may_hide_a_step(self, server: str) -> bool:
        """A silent server may have the last replica of a step that it could still have saved.

        It gets no steps while the coordinator misses it. So that ends when all that may have been
        open by then are decided, or when their leases have run out.
        """
        state, since_s = self._state, self._peers.missed_since_s(server)
        if state.finished or self._reader.has_closed_log:
            return False
        if not self._peers.is_absent(server) or since_s not in self._left_open:
            return True
        are_decided = all(
            state.is_over(step) or not state.accounts[step.hospital].batches.left
            for step in self._left_open[since_s]
        )
        return not are_decided and now_s() - since_s < 2 * self._longest_lease_s  # clocks differ

    async def _note_open_steps(self) -> None:
        state = self._state
        while True:
            await asyncio.sleep(4 * LOOK_S)
            missed_s = set(map(self._peers.missed_since_s, self._peers.holders)) - {math.inf}
            if missed_s and self._reader.ready:
                joined = ((name, of) for name, of in state.accounts.items() if of.incarnation)
                ahead = state.in_flight - 1
                last = [StepId(name, of.incarnation, of.sequence + ahead) for name, of in joined]
                self._left_open = {at_s: self._left_open.get(at_s, last) for at_s in missed_s}

    def _describe(self, short: _Short) -> str:
        kinds = collections.Counter(blob.kind for blob in short.blobs)
        names = {"gradient": "gradient", "sum": "sum", "state": "checkpoint"}
        names["statistics"] = "statistics file"
        things = [
            *(["the log"] if short.position else []),
            *(f"{count:,} {names[kind]}{'s' * (count > 1)}" for kind, count in kinds.items()),
            *(["a part of a snapshot"] if short.parts else []),
        ]
        machines = self._peers.machines
        places = f"{machines.unit}s" if machines.count_zones(self._peers.at_hand) > 1 else "disks"
        return f"two {places} are not known to hold {', '.join(things)}"


def _pauses_s() -> Iterator[float]:
    """A count costs every server some work, so one that keeps failing is made more seldom."""
    pause_s = REPAIR_S
    while True:
        yield pause_s
        pause_s = min(1.25 * pause_s, CENSUS_S)
