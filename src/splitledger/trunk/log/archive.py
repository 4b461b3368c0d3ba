"""This server's copy of the whole log, and the state that follows from it.

An entry is read into the state as soon as it arrives, and written to disk soon after with many
others. It is *replicated* once two servers have it on disk, as the coordinator's heartbeats tell.
Only then may a hospital hear of it, or anything be deleted because of it. So a ledger member that
cannot trust its own disk learns from the servers how far the log had come (`high_water_mark.py`),
even if one of them has lost its disk too.

A server may hold entries that the ledger has since dropped, and cannot tell. So another's word
about a position counts only once this log has the same chain hash there: see `Agreement`.

Beside the log are two indexes: the rounds, and each hospital's *feed* of the facts that concern it.
They would touch a page for each hospital in each write, so they go to disk only with a checkpoint
of the state. A restart reads the log on from there, which makes the rest of them again.
"""

import asyncio
from collections.abc import Callable, Iterator
from typing import Protocol, TypeVar

import msgspec

from splitledger.concurrency import Signal, now_s
from splitledger.config.job import Job
from splitledger.config.timing import FLUSH_S
from splitledger.errors import FatalError
from splitledger.protocol.entries import Admitted, Closed, Fact, concerned, encode
from splitledger.protocol.messages import Item
from splitledger.protocol.ports import DamagedError, Records, Row
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash

T = TypeVar("T")

CHECKPOINT_RECORDS = 1000


class Logged(msgspec.Struct, frozen=True, array_like=True):
    """A row of the table "log", whose key is the position."""

    chain_hash: bytes
    entry: bytes


class Checkpoint(msgspec.Struct):
    state: State
    feed_lengths: dict[str, int]


class DifferentLogsError(FatalError):
    def __init__(self, server: str, position: int) -> None:
        super().__init__(
            f"{server} and this server have read different logs at position {position}. "
            "If one has come back with a disk that had been lost, give it an empty one. "
            "Otherwise too many disks were lost: start a new run from a snapshot."
        )
        self.server = server


class LogView(Protocol):
    """All that most parts of a server need of the log."""

    @property
    def state(self) -> State: ...

    @property
    def found(self) -> int:
        """How much was on its disk at the start. The ledger may have dropped some of that."""

    async def until(self, holds: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Waits for a condition on the state, and returns whether it came true in time."""

    async def until_replicated(self, position: int, timeout_s: float | None = None) -> bool:
        """Waits until no loss of a disk could undo the log so far."""

    def closed(self, version: int) -> Closed: ...


class Archive:
    def __init__(self, job: Job, run: str, records: Records) -> None:
        self.syncs_at_once = True  # see `protocol/duties.py`
        self._read = Signal()  # more of the log
        self._stored = Signal()  # more of it, here or on two disks
        self._replicated = Agreement(self)
        self.news_at: dict[str, int] = {}  # where each feed has last grown, since the start
        self._run = run
        self._records = records
        self._recent: dict[tuple[str, int], bytes] = {}  # the records since the checkpoint
        self._writing_since_s: float | None = None
        initial = State.initial(job, run)
        checkpoint = Checkpoint(initial, dict.fromkeys(initial.accounts, 0))
        if stored := records.read("checkpoint", 0):
            checkpoint = msgspec.msgpack.decode(stored, type=Checkpoint)
        self.state, self.feed_lengths = checkpoint.state, checkpoint.feed_lengths
        while stored := records.read("log", self.state.position + 1):
            logged = msgspec.msgpack.decode(stored, type=Logged)
            self.extend([logged.entry])
            if logged.chain_hash != self.state.chain_hash:
                raise DamagedError(f"the log's hash chain breaks at {self.state.position}")
        self.found = self.state.position
        # A process that was killed may have left these in the page cache only, so write them again.
        self.durable = 0

    def extend(self, new: list[bytes]) -> None:
        state = self.state
        for entry in new:
            for fact in state.read(entry):
                self._index(fact)
            self._recent["log", state.position] = encode(Logged(state.chain_hash, entry))
        self._read.notify()
        if self._replicated.check():
            self._stored.notify()

    async def until(self, holds: Callable[[], object], timeout_s: float | None = None) -> bool:
        return await self._read.until(holds, timeout_s)

    async def until_durable(self, position: int, timeout_s: float | None = None) -> bool:
        return await self._stored.until(lambda: self.durable >= position, timeout_s)

    @property
    def replicated(self) -> int:
        return self._replicated.position

    async def until_replicated(self, position: int, timeout_s: float | None = None) -> bool:
        return await self._stored.until(lambda: self.replicated >= position, timeout_s)

    def note_replicated(self, coordinator: str, position: int, chain_hash: bytes) -> None:
        if position > self.replicated:
            self._replicated.hear(coordinator, position, chain_hash)
            self._stored.notify()

    def _index(self, fact: Fact) -> None:
        if isinstance(fact, Closed):
            self._recent["rounds", fact.round.version] = encode(fact)
        elif isinstance(fact, Admitted):
            self.feed_lengths[fact.hospital] = 0
        item = encode(Item(self.state.position, self.state.chain_hash, fact))
        told = concerned(fact)
        for hospital in self.feed_lengths if told is None else told:
            if hospital in self.feed_lengths:
                self._recent[hospital, self.feed_lengths[hospital]] = item
                self.feed_lengths[hospital] += 1
                self.news_at[hospital] = self.state.position

    async def keep_writing(self, written: Callable[[], None]) -> None:
        """`written` is called after each write that somebody may be waiting for."""
        while True:
            await self.until(lambda: self.state.position > self.durable)
            await self._stored.until(lambda: self.syncs_at_once, FLUSH_S)
            position = self.state.position
            if not self.durable or len(self._recent) >= CHECKPOINT_RECORDS:
                await self._write_checkpoint()
            else:
                new = range(self.durable + 1, position + 1)
                await self._write([("log", at, self._recent["log", at]) for at in new])
            self.durable = position
            self._stored.notify()
            if self.syncs_at_once:
                written()

    async def _write_checkpoint(self) -> None:
        keys = list(self._recent)
        new = (key for key in keys if key[0] != "log" or key[1] > self.durable)
        checkpoint = ("checkpoint", 0, encode(Checkpoint(self.state, self.feed_lengths)))
        await self._write([*((*key, self._recent[key]) for key in new), checkpoint])
        for key in keys:
            del self._recent[key]

    async def _write(self, rows: list[Row]) -> None:
        self._writing_since_s = now_s()
        await self._records.write(rows)
        self._writing_since_s = None

    @property
    def disk_stall_s(self) -> float:
        return 0.0 if self._writing_since_s is None else now_s() - self._writing_since_s

    def chain_hash_at(self, position: int) -> bytes:
        return (
            self._get("log", position, Logged).chain_hash
            if position
            else first_chain_hash(self._run)
        )

    def entries(self, after: int, most: int) -> Iterator[bytes]:
        positions = range(after + 1, min(after + most, self.durable) + 1)
        return (self._get("log", position, Logged).entry for position in positions)

    def closed(self, version: int) -> Closed:
        return self._get("rounds", version, Closed)

    def feed(self, hospital: str, start: int, most: int) -> list[Item]:
        indexes = range(start, min(start + most, self.feed_lengths[hospital]))
        return [self._get(hospital, index, Item) for index in indexes]

    async def scrub(self) -> None:
        """Reads every record, so that damage is found while other copies are still whole."""
        for count, (table, key) in enumerate(self._keys()):
            self._raw(table, key)
            if count % 100 == 99:
                await asyncio.sleep(0.01)

    def _keys(self) -> Iterator[tuple[str, int]]:
        spans = {hospital: range(length) for hospital, length in self.feed_lengths.items()}
        spans["log"] = range(1, self.state.position + 1)
        spans["rounds"] = range(1, self.state.version + 1)
        return ((table, key) for table, span in spans.items() for key in span)

    def _get(self, table: str, key: int, kind: type[T]) -> T:
        return msgspec.msgpack.decode(self._raw(table, key), type=kind)

    def _raw(self, table: str, key: int) -> bytes:
        value = self._recent.get((table, key)) or self._records.read(table, key)
        if value is None:
            raise DamagedError(f"record {key} of {table} is missing")
        return value


class Agreement:
    """How far what others have said of their log is known to be true of this one."""

    def __init__(self, archive: Archive) -> None:
        self.position = 0
        self._archive = archive
        self._ahead: list[tuple[int, bytes, str]] = []  # what this log has yet to reach

    def hear(self, server: str, position: int, chain_hash: bytes) -> None:
        # The first stays, or a server that is always a little behind would never reach any.
        self._ahead[1:] = [(position, chain_hash, server)]
        self.check()

    def check(self) -> bool:
        """Returns whether the log has reached anything that was said."""
        reached = [said for said in self._ahead if said[0] <= self._archive.state.position]
        for position, chain_hash, server in reached:
            if chain_hash != self._archive.chain_hash_at(position):
                raise DifferentLogsError(server, position)
            self.position = max(self.position, position)
        self._ahead = [said for said in self._ahead if said not in reached]
        return bool(reached)
