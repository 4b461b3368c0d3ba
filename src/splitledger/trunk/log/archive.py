"""This server's copy of the whole log, and the state that follows from it.

An entry is final, so it is read into the state as soon as it arrives. It is written to disk within
half a second, with many others, or at once if somebody waits for that. The ledger keeps only the
end of the log, so these copies are the log's only whole record.

Beside the log are two indexes: the rounds, and each hospital's *feed* of the facts that concern it.
They would touch a page for each hospital in each write, so they go to disk only with a checkpoint
of the state. A restart reads the log on from there, which makes the rest of them again.

The state begins from this server's own job file. So the run's terms are compared before the entry
that holds them is read, and a checkpoint names the job from which it began.

A checkpoint also names the wire of the release that wrote it. An earlier release may have skipped
entries that it did not know. Unless its checkpoint says that it has skipped none, the state is made
again from the whole log after an upgrade.
"""

import asyncio
import collections
from collections.abc import Callable, Iterator
from typing import Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import FLUSH_S, RETRY_AT_ONCE_S
from splitledger.errors import FatalError
from splitledger.protocol.entries import (
    Admitted,
    Begin,
    Closed,
    Fact,
    concerned,
    decode_entry,
    encode,
)
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import Item
from splitledger.protocol.ports import DamagedError, Records, Row
from splitledger.protocol.release import RELEASE, WIRE
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash, next_chain_hash
from splitledger.system.concurrency import Signal, now_s

T = TypeVar("T")

CHECKPOINT_RECORDS = 1000
_FACTS_HASHES = 1000  # that are remembered, for a heartbeat that is behind this server
_OF_ANOTHER_LOG = (
    "This server's log is not the one that `splitledger recover` went by, so it may have saved "
    "steps that the other servers lack. It has been left as it is. If the other servers' log is "
    "the right one, move this server's state folder aside, and start it again."
)


def feed_table(hospital: str) -> str:
    """No other table has such a name, whatever the hospital is called."""
    return f"feed/{hospital}"


class Logged(msgspec.Struct, frozen=True, array_like=True):
    """A row of the table "log", whose key is the position."""

    chain_hash: bytes
    entry: bytes


class Checkpoint(msgspec.Struct):
    state: State
    feed_lengths: dict[str, int]
    generation: Generation = FIRST_GENERATION  # in which the log was last written
    job: str = ""  # the identity of the one from which the state began
    facts_hash: bytes = b""
    wire: int = 0  # which release 0.4.0 and earlier ones did not record
    has_skipped: bool = True  # an entry that it could not decode. Those releases did not say.


class LogView(Protocol):
    """The view of the log that is enough for most parts of a server."""

    @property
    def state(self) -> State: ...

    async def until(self, holds: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Waits for a condition on the state, and returns whether it came true in time."""

    def closed(self, version: int) -> Closed: ...

    def feed(self, hospital: str, start: int, most: int) -> list[Item]: ...


class Archive:
    def __init__(
        self,
        job: Job,
        run: str,
        records: Records,
        generation: Generation = FIRST_GENERATION,
        require_terms: Callable[[Begin], None] = lambda _: None,
    ) -> None:
        """`require_terms` raises `FatalError` if the run's terms are not this server's."""
        self._read = Signal()  # more of the log
        self._stored = Signal()  # more of it is on disk, or is wanted there
        self._wanted = 0  # the position that somebody waits to see on disk
        self._run = run
        self._records = records
        self._recent: dict[tuple[str, int], bytes] = {}  # the records since the checkpoint
        self._writing_since_s: float | None = None
        self.last_write_s = 0.0  # how long it took
        self._job, self._require_terms = job.identity(), require_terms
        initial = State.initial(job, run)
        first = Checkpoint(
            initial, dict.fromkeys(initial.accounts, 0), wire=WIRE, has_skipped=False
        )
        checkpoint = self._last_checkpoint(first)
        start = first if checkpoint.wire < WIRE and checkpoint.has_skipped else checkpoint
        self._has_skipped = start.has_skipped
        self.state, self.feed_lengths = start.state, start.feed_lengths
        self.facts_hash = start.facts_hash  # a hash chain of all facts so far
        self._facts_hashes = collections.deque([self.facts_hash], _FACTS_HASHES)  # by position
        if start is not checkpoint:
            self._read_again(checkpoint)
        while stored := records.read("log", self.state.position + 1):
            self._read_row(stored)
        written_in = checkpoint.generation.number
        if generation.is_of_another_log(written_in, self.state.position, self.chain_hash_at):
            raise FatalError(_OF_ANOTHER_LOG)
        if not generation.keeps(checkpoint.generation, self.state.position):
            raise DamagedError("its log has entries that `splitledger recover` left out")
        self.generation = max(generation, checkpoint.generation, key=lambda each: each.rank)
        # A process that was killed may have left these in the page cache only, so write them again.
        self.durable, self._found = 0, self.state.position
        self.once_stored = 0  # by some server, though no disk may have the log that far any more

    def _last_checkpoint(self, first: Checkpoint) -> Checkpoint:
        if not (stored := self._records.read("checkpoint", 0)):
            return first
        last = msgspec.msgpack.decode(stored, type=Checkpoint)
        if last.wire > WIRE:
            raise FatalError(
                f"A later release of splitledger has written this server's log, which {RELEASE} "
                "cannot read. Install that release, or a newer one."
            )
        if not last.state.terms:  # so nothing could tell then whether the job file was right
            return replace(first, generation=last.generation)
        self._require_terms(last.state.terms)
        if last.job != self._job:
            raise DamagedError("its checkpoint was made with another job than the run's")
        return last

    def _read_row(self, stored: bytes) -> None:
        logged = msgspec.msgpack.decode(stored, type=Logged)
        self.extend([logged.entry])
        if logged.chain_hash != self.state.chain_hash:
            raise DamagedError(f"the log's hash chain breaks at {self.state.position}")

    def _read_again(self, discarded: Checkpoint) -> None:
        """Reads as far as an earlier release had. Only records that it got wrong stay in memory."""
        state, wrong = self.state, dict[tuple[str, int], bytes]()
        while state.position < discarded.state.position:
            self._read_row(self._stored_value("log", state.position + 1))
            del self._recent["log", state.position]
            rows = self._recent.items()
            wrong |= {key: row for key, row in rows if row != self._records.read(*key)}
            self._recent.clear()
        self._recent = wrong
        lengths = discarded.feed_lengths.items()
        is_longer = any(length > self.feed_lengths.get(name, 0) for name, length in lengths)
        if is_longer or discarded.state.version > state.version:  # and no record can be deleted
            raise DamagedError("an earlier release has indexed facts that its log does not have")

    def extend(self, new: list[bytes]) -> None:
        state = self.state
        for entry in new:
            if not state.terms and isinstance(terms := decode_entry(entry), Begin):
                self._require_terms(terms)
            for fact in (facts := state.read(entry)):
                self._index(fact)
            if entry and not facts and decode_entry(entry) is None:
                self._has_skipped = True
            self._facts_hashes.append(self.facts_hash)
            self._recent["log", state.position] = encode(Logged(state.chain_hash, entry))
        self._read.notify()

    async def until(self, holds: Callable[[], object], timeout_s: float | None = None) -> bool:
        return await self._read.until(holds, timeout_s)

    async def until_durable(self, position: int, timeout_s: float | None = None) -> bool:
        if position > self._wanted:
            self._wanted = position
            self._stored.notify()
        return await self._stored.until(lambda: self.durable >= position, timeout_s)

    def note_stored(self, position: int) -> None:
        self.once_stored = max(self.once_stored, position)

    def note_end(self) -> None:
        """The ledger has taken an entry here, so whatever was stored beyond is of another log."""
        self.once_stored = min(self.once_stored, self.state.position)

    def _index(self, fact: Fact) -> None:
        if isinstance(fact, Closed):
            self._recent["rounds", fact.round.version] = encode(fact)
        elif isinstance(fact, Admitted):
            self.feed_lengths[fact.hospital] = 0
        item = encode(Item(self.state.position, self.state.chain_hash, fact))
        self.facts_hash = next_chain_hash(self.facts_hash, item)
        told = concerned(fact)
        for hospital in self.feed_lengths if told is None else told:
            if hospital in self.feed_lengths:
                self._recent[feed_table(hospital), self.feed_lengths[hospital]] = item
                self.feed_lengths[hospital] += 1

    async def keep_writing(self) -> None:
        while True:
            await self.until(lambda: self.state.position > self.durable)
            await self._stored.until(
                lambda: self._wanted > self.durable or not self.durable, FLUSH_S
            )
            position = self.state.position
            if not self.durable or len(self._recent) >= CHECKPOINT_RECORDS:
                await self._write_checkpoint()
            else:
                new = range(self.durable + 1, position + 1)
                await self._write([("log", at, self._recent["log", at]) for at in new])
            self.durable = position
            self.note_stored(position)
            self._stored.notify()

    async def _write_checkpoint(self) -> None:
        keys = list(self._recent)
        new = (key for key in keys if key[0] != "log" or key[1] > self.durable)
        kept = self.state, self.feed_lengths, self.generation, self._job, self.facts_hash
        checkpoint = encode(Checkpoint(*kept, WIRE, self._has_skipped))
        await self._write(
            [*((*key, self._recent[key]) for key in new), ("checkpoint", 0, checkpoint)]
        )
        for key in keys:
            del self._recent[key]

    async def _write(self, rows: list[Row]) -> None:
        self._writing_since_s = now_s()
        await self._records.write(rows)
        self.last_write_s, self._writing_since_s = self.disk_stall_s, None

    @property
    def disk_stall_s(self) -> float:
        return 0.0 if self._writing_since_s is None else now_s() - self._writing_since_s

    def chain_hash_at(self, position: int) -> bytes:
        return (
            self._get("log", position, Logged).chain_hash
            if position
            else first_chain_hash(self._run)
        )

    def differs_at(self, position: int, chain_hash: bytes | None) -> bool:
        """Whether this log is known not to be the one that has that chain hash there."""
        can_tell = chain_hash is not None and position <= self.state.position
        return can_tell and self.chain_hash_at(position) != chain_hash

    def entry_at(self, position: int) -> bytes:
        return self._get("log", position, Logged).entry

    def facts_hash_at(self, position: int) -> bytes | None:
        """None if that was read too long ago."""
        back = self.state.position - position
        return self._facts_hashes[-1 - back] if 0 <= back < len(self._facts_hashes) else None

    def entries(self, after: int, most: int) -> Iterator[bytes]:
        """Yields stored entries, including those that it found at its start.

        A full disk cannot write those again, and whoever gets none concludes that there are none.
        """
        positions = range(after + 1, min(after + most, max(self.durable, self._found)) + 1)
        return map(self.entry_at, positions)

    def closed(self, version: int) -> Closed:
        return self._get("rounds", version, Closed)

    def feed(self, hospital: str, start: int, most: int) -> list[Item]:
        indexes = range(start, min(start + most, self.feed_lengths[hospital]))
        return [self._get(feed_table(hospital), index, Item) for index in indexes]

    async def scrub(self) -> None:
        """Reads every record, so that damage is found while other copies are still whole."""
        if self.durable:
            self._stored_value("checkpoint", 0)
        for count, (table, key) in enumerate(self._keys()):
            if (table, key) not in self._recent or (table == "log" and key <= self.durable):
                self._stored_value(table, key)
            if count % 100 == 99:
                await asyncio.sleep(RETRY_AT_ONCE_S)

    def _keys(self) -> Iterator[tuple[str, int]]:
        spans = {feed_table(name): range(length) for name, length in self.feed_lengths.items()}
        spans["log"] = range(1, self.state.position + 1)
        spans["rounds"] = range(1, self.state.version + 1)
        return ((table, key) for table, span in spans.items() for key in span)

    def _get(self, table: str, key: int, kind: type[T]) -> T:
        return msgspec.msgpack.decode(self._raw(table, key), type=kind)

    def _raw(self, table: str, key: int) -> bytes:
        return self._recent.get((table, key)) or self._stored_value(table, key)

    def _stored_value(self, table: str, key: int) -> bytes:
        if (value := self._records.read(table, key)) is None:
            raise DamagedError(f"record {key} of {table} is missing")
        return value
