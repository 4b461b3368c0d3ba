"""Keeps the rounds' sums and checkpoints within a limit.

The coordinator keeps to the job's `disks.history_mib`. A job without that key keeps its whole
history, unless release 0.3.0 began it. Each server then goes by the lasting room on its own disk.

It keeps about half of what would fit, which leaves the other half for the rounds that close while
hospitals catch up with their mirrors. It only proposes: `State.prunable` says what may go. No step
ever waits for room, since one absent hospital would then hold up all the others.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.concurrency import Waits
from splitledger.config.job import Job
from splitledger.config.timing import LOOK_S
from splitledger.protocol.disk_needs import FEWEST_ROUNDS, prunes_to_fit
from splitledger.protocol.entries import Prune
from splitledger.protocol.rounds import checkpoint_of, rounds_within
from splitledger.protocol.state import State
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.reader import LogReader

log = logging.getLogger(__name__)


@dataclass
class Pruning:
    _history_mib: int | None
    _state: State
    _reader: LogReader
    _versions: Versions
    _waits: Waits

    async def run(self) -> None:
        while self._history_mib:
            await self._prune()
            if late := self._in_the_way():
                words = (
                    f"{', '.join(late[:3])} to mirror old steps, since history has outgrown "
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
                await self._propose(self._oldest_within(most_rounds))
        await asyncio.Event().wait()

    @property
    def _most_rounds(self) -> int:
        size_bytes, versions = (self._history_mib or 0) << 20, self._versions
        return max(0, rounds_within(size_bytes, versions.weights_bytes, versions.state_bytes))

    def due(self) -> int:
        """The version before which all could be pruned now."""
        return self._oldest_within(self._most_rounds) if self._history_mib else 0

    def _oldest_within(self, most_rounds: int) -> int:
        oldest = min(self._state.version - most_rounds // 2, self._state.prunable)
        return checkpoint_of(max(0, oldest))

    async def _prune(self) -> None:
        await asyncio.sleep(LOOK_S)
        await self._propose(self.due())

    async def _propose(self, oldest: int) -> None:
        if oldest > self._state.pruned:
            await self._reader.propose(Prune(None, oldest))

    def _in_the_way(self) -> list[str]:
        """History goes a checkpoint at a time, so even a prompt hospital needs the last ones."""
        oldest = checkpoint_of(max(0, self._state.version - max(self._most_rounds, FEWEST_ROUNDS)))
        needs = self._state.oldest_needed() if self._state.pruned < oldest else {}
        return [hospital for hospital, version in needs.items() if version < oldest]
