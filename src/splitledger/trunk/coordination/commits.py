"""Writes all servers' `Save` and `Seal` entries to the ledger, in *group commits*.

Every write costs the ledger five syncs and wakes every server, so the writes are rationed. While
few steps run, the ration is not used up. Each entry is then written as soon as it comes, even if
earlier writes are still under way. Under load, the entries gather until the next write is due.

A `Seal` counts only after the decisions of its hospital's earlier steps. So it is kept here until
those are in the log, or go before it in the same write.

Nothing here bears on safety. Each server hands its entries in again until it has read them.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from splitledger.x import on
from splitledger.concurrency import Ration, Signal, now_s, race
from splitledger.config.timing import COMMIT_S_A_SERVER, FEW_STEPS, LONGEST_COMMIT_S
from splitledger.protocol.entries import GroupCommit, Save, Seal
from splitledger.protocol.steps import StepId
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader

MOST_ENTRIES = 512  # in a group commit
WRITES_AT_ONCE = 4
WRITES_A_STEP = 2 * FEW_STEPS  # in the time that a step takes
WRITES_A_BUSY_STEP = 5


def commit_every_s(step_s: float, servers: int, are_busy: bool) -> float:
    """Returns the time between two writes under load, if a step holds its credit for `step_s`.

    While the servers `are_busy`, a hospital that heard sooner would only wait longer for a credit.
    """
    writes = WRITES_A_BUSY_STEP if are_busy else 32 if on("w32") else 1000 if on("free") else WRITES_A_STEP
    return min(LONGEST_COMMIT_S, max(step_s / writes, COMMIT_S_A_SERVER * servers))


@dataclass
class Commits:
    _log: LogView
    _reader: LogReader
    _every_s: Callable[[], float]

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._saves: dict[Save, None] = {}
        self._seals: dict[StepId, Seal] = {}
        self._under_way: set[Save | Seal] = set()
        self._unanswered_since_s = math.inf
        self._has_failed = False  # so an empty write must show that the ledger takes them again
        self._ration = Ration(WRITES_A_STEP)
        self._gathering = asyncio.Lock()
        self._changed = Signal()

    async def run(self) -> None:
        await race(self._watch_the_log(), *(self._write() for _ in range(WRITES_AT_ONCE)))

    def add(self, entries: Iterable[Save | Seal]) -> None:
        for entry in entries:
            if entry in self._under_way:
                continue
            if isinstance(entry, Seal):
                self._seals[entry.step] = entry
            else:
                self._saves[entry] = None
        self._changed.notify()

    @property
    def is_backed_up(self) -> bool:
        """Whether a step that started now would spend its lease queueing for a write."""
        return len(self._saves) > MOST_ENTRIES // 2  # as each will need a `Seal` too

    @property
    def unanswered_s(self) -> float:
        """For how long it has been writing without reading any write back."""
        return max(0.0, now_s() - self._unanswered_since_s)

    async def _write(self) -> None:
        while True:
            async with self._gathering:
                await self._changed.until(self._has_work)
                await self._ration.take(self._every_s())
                if not self._has_work():
                    continue
                entries, self._has_failed = self._take_entries(), False
            self._under_way.update(entries)
            self._unanswered_since_s = min(self._unanswered_since_s, now_s())
            if await self._reader.propose(GroupCommit(entries)):
                self._unanswered_since_s = math.inf
            else:
                self._has_failed = True
                self._changed.notify()
            self._under_way.difference_update(entries)

    async def _watch_the_log(self) -> None:
        """Has the seals looked at again whenever their turn may have come."""
        state, seen = self._state, 0
        while True:
            await self._log.until(lambda: self._seals and state.position > seen)  # noqa: B023
            seen = state.position
            self._changed.notify()

    def _has_work(self) -> bool:
        self._drop_the_dead()
        return bool(self._saves) or self._has_failed or any(self._seals_in_turn())

    def _drop_the_dead(self) -> None:
        """Drops entries that cannot count, as they would keep others waiting past their leases."""
        state = self._state
        self._seals = {step: seal for step, seal in self._seals.items() if state.is_open(step)}
        self._saves = {
            save: None
            for save in self._saves
            if not (state.is_over(save.step.id) or state.prepared(save.step.id))
        }

    def _seals_in_turn(self) -> Iterator[Seal]:
        """Yields the seals that would count if the log took them next, in this order."""
        for step in filter(self._state.is_next, self._seals):
            for sequence in itertools.count(step.sequence):
                if not (seal := self._seals.get(StepId(step.hospital, step.incarnation, sequence))):
                    break
                yield seal

    def _take_entries(self) -> tuple[Save | Seal, ...]:
        due: list[Save | Seal] = [*self._seals_in_turn(), *self._saves]
        entries = tuple(due[:MOST_ENTRIES])
        for entry in entries:
            if isinstance(entry, Seal):
                del self._seals[entry.step]
            else:
                del self._saves[entry]
        return entries
