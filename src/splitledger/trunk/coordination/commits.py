"""Writes all servers' `Save` and `Seal` entries to the ledger, in *group commits*.

Every write costs the ledger four syncs and wakes every server, so the writes are rationed. While
few steps run, the ration is not used up. Each entry is then written as soon as it comes, even if
earlier writes are still under way. Under load, the entries gather until the next write is due.

That is within a few milliseconds while cores are idle, as a write then takes nothing from a step.
Once the cores are full, the writes move as far apart as the quickest hospital can bear.

A `Seal` counts only after the decisions of its hospital's earlier steps. So it is kept here until
those are in the log, or go before it in the same write.

Nothing here bears on safety. Each server hands its entries in again until it has read them.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from splitledger.config.timing import COMMIT_S_A_SERVER, FEW_STEPS, LONGEST_COMMIT_S, LOOK_S
from splitledger.protocol.entries import GroupCommit, Save, Seal
from splitledger.protocol.steps import StepId
from splitledger.system.concurrency import Ration, Signal, now_s, race
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader

MOST_ENTRIES = 512  # in a group commit
WRITES_AT_ONCE = 4
WRITES_IN_A_BURST = 2 * FEW_STEPS
WRITES_A_STEP = 10  # at least, while a step is in flight. It waits for two of them.
IDLE_SHARE, FULL_SHARE = 0.5, 0.8  # of the cores that are busy


def commit_every_s(servers: int, step_s: float, busy_share: float) -> float:
    """Returns the time between two writes, if the quickest steps are in flight for `step_s`."""
    shortest_s = min(LONGEST_COMMIT_S, COMMIT_S_A_SERVER * servers)
    longest_s = min(LONGEST_COMMIT_S, max(shortest_s, step_s / WRITES_A_STEP))
    fullness = min(1.0, max(0.0, (busy_share - IDLE_SHARE) / (FULL_SHARE - IDLE_SHARE)))
    return shortest_s * math.pow(longest_s / shortest_s, fullness)


@dataclass
class Commits:
    _log: LogView
    _reader: LogReader
    _busy_share: Callable[[], float]  # of this machine's cores, since it was last called

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._saves: dict[Save, None] = {}
        self._seals: dict[StepId, Seal] = {}
        self._under_way: set[Save | Seal] = set()
        self._unanswered_since_s = math.inf
        self._has_failed = False  # so an empty write must show that the ledger takes them again
        self._ration = Ration(WRITES_IN_A_BURST)
        self._every_s = 0.0
        self._gathering = asyncio.Lock()
        self._changed = Signal()

    async def run(self) -> None:
        writers = (self._write() for _ in range(WRITES_AT_ONCE))
        await race(self._keep_pacing(), self._watch_the_log(), *writers)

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

    async def _keep_pacing(self) -> None:
        """Times the steps by the log, from how many the quickest hospital has had saved."""
        state, step_s, busy_share = self._state, 0.0, 0.0
        while True:
            servers = len(state.roster.at("serving", "draining"))
            self._every_s = commit_every_s(max(1, servers), step_s, busy_share)
            before = {name: account.batches.saved for name, account in state.accounts.items()}
            began_s = now_s()
            await asyncio.sleep(2 * LOOK_S)
            most = max(state.accounts[name].batches.saved - saved for name, saved in before.items())
            # With more in flight, a lone hospital's steps would wait for each other's writes.
            in_flight = min(state.in_flight, WRITES_A_STEP // 2 - 1)
            step_s = in_flight * (now_s() - began_s) / most if most else 0.0
            busy_share = self._busy_share()

    async def _write(self) -> None:
        while True:
            async with self._gathering:
                await self._changed.until(self._has_work)
                if not self.is_backed_up:  # or waiting could add nothing to the write
                    await self._ration.take(self._every_s)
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
