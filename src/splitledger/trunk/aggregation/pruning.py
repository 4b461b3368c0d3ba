"""Keeps the rounds' sums and checkpoints within a limit.

The coordinator keeps to the job's `disks.history_mib`. A job without that key keeps its whole
history, unless release 0.3.0 began it. Each server then goes by the lasting room on its own disk.

It keeps about half of what would fit, which leaves the other half for the rounds that close while
hospitals catch up with their mirrors. It only proposes: `State.prunable` says what may go. No step
ever waits for room, since one absent hospital would then hold up all the others.

If a hospital saves no steps while the history nears its limit, the history is pruned *around*
that hospital. The timer for this costs no data, as the log spares all that any hospital may need.

Nothing is pruned while the waivers of some hospital may be those of release 0.3.0.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.job import Job
from splitledger.config.timing import LONGEST_LEASE_S, LOOK_S, USUAL_LEASE_S
from splitledger.protocol.disk_needs import FEWEST_ROUNDS, prunes_to_fit, unpruned_rounds
from splitledger.protocol.entries import Prune, PruneAround
from splitledger.protocol.rounds import checkpoint_of, rounds_within
from splitledger.protocol.state import State
from splitledger.system.concurrency import Waits, now_s
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.reader import LogReader

log = logging.getLogger(__name__)

_LEAST_PATIENCE_S = 2 * USUAL_LEASE_S


@dataclass
class _Watch:
    """Judges whether a hospital has stalled, or only takes long over each step."""

    saved: int
    newest_need: int
    since_s: float
    patience_s: float = _LEAST_PATIENCE_S

    def has_stalled(self, saved: int, newest_need: int) -> bool:
        if saved > self.saved:
            self.patience_s, self.since_s = max(self.patience_s / 2, _LEAST_PATIENCE_S), now_s()
        elif newest_need > self.newest_need:  # so pruning has overtaken a step of its
            self.patience_s, self.since_s = min(self.patience_s * 2, LONGEST_LEASE_S), now_s()
        self.saved, self.newest_need = saved, newest_need
        return now_s() > self.since_s + self.patience_s


@dataclass
class Pruning:
    _history_mib: int | None
    _state: State
    _reader: LogReader
    _versions: Versions
    _waits: Waits

    def __post_init__(self) -> None:
        self._watches: dict[str, _Watch] = {}
        self._stalled: set[str] = set()  # the hospitals around which it prunes

    async def run(self) -> None:
        while self._history_mib:
            await self._prune()
            if late := self._in_the_way():
                lacking = "join again" if self._state.doubted_mirrors() else "mirror old steps"
                words = (
                    f"{', '.join(late[:3])} to {lacking}, since history has outgrown "
                    "`disks.history_mib`. Training continues. Start the hospital, give it a mirror "
                    "or retire it"
                )
                log.warning("cannot prune, and waits for %s", words)
                with self._waits.on(words):
                    while self._in_the_way():
                        await self._prune()
        await asyncio.Event().wait()

    async def keep_to_the_disk(self, job: Job, fitting_rounds: Callable[[], int | None]) -> None:
        """Runs on every server, and prunes once history has half of the room on this disk."""
        while prunes_to_fit(job):
            await asyncio.sleep(LOOK_S)
            if self._reader.ready and (most_rounds := fitting_rounds()) is not None:
                await self._propose(most_rounds)
        await asyncio.Event().wait()

    @property
    def _most_rounds(self) -> int:
        size_bytes, versions = (self._history_mib or 0) << 20, self._versions
        return max(0, rounds_within(size_bytes, versions.weights_bytes, versions.state_bytes))

    def due(self) -> int:
        """The version before which all could be pruned now."""
        may_prune = self._history_mib and not self._state.doubted_mirrors()
        return self._oldest_within(self._most_rounds) if may_prune else 0

    def _oldest_within(self, most_rounds: int) -> int:
        state, kept = self._state, unpruned_rounds(most_rounds, self._versions.weights_bytes)
        oldest = min(state.version - kept, state.prunable_around(self._stalled))
        return checkpoint_of(max(0, oldest))

    async def _prune(self) -> None:
        await asyncio.sleep(LOOK_S)
        await self._propose(self._most_rounds)

    async def _propose(self, most_rounds: int) -> None:
        state = self._state
        if state.doubted_mirrors():
            return
        self._stalled = {*filter(self._has_stalled, state.oldest_needed())}
        self._stalled.intersection_update(self._behind(most_rounds * 3 // 4))
        oldest = max(self._oldest_within(most_rounds), state.pruned)
        if state.newest_read is None and state.steps_left:  # which has the log keep track of that
            await self._reader.propose(PruneAround(state.pruned))
        elif state.pruned < oldest <= state.prunable:
            await self._reader.propose(Prune(None, oldest))
        elif (oldest, state.to_spare(oldest)) != (state.pruned, state.spared):
            await self._reader.propose(PruneAround(oldest))

    def _has_stalled(self, hospital: str) -> bool:
        """Pruning never begins around a hospital that has no mirror and has not consented."""
        account = self._state.accounts[hospital]
        now = account.batches.saved, max(account.needs)
        watch = self._watches.setdefault(hospital, _Watch(*now, now_s()))
        accepts = account.mirrored is not None or account.does_without or self._state.pruned > 0
        return watch.has_stalled(*now) and accepts

    def _behind(self, most_rounds: int) -> list[str]:
        """Returns the hospitals that may need history from beyond the limit."""
        oldest = self._oldest_allowed(most_rounds)
        return [name for name, version in self._state.oldest_needed().items() if version < oldest]

    def _oldest_allowed(self, most_rounds: int) -> int:
        """History goes a checkpoint at a time, so even a prompt hospital needs the last ones."""
        return checkpoint_of(max(0, self._state.version - max(most_rounds, FEWEST_ROUNDS)))

    def _in_the_way(self) -> list[str]:
        is_outgrown = self._state.pruned < self._oldest_allowed(self._most_rounds)
        if not is_outgrown:
            return []
        return self._state.doubted_mirrors() or self._behind(self._most_rounds)
