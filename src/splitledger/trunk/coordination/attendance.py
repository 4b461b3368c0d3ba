"""Tracks which hospitals are connected. This is only in memory, and decides no step's outcome.

A hospital is *here* at a server where it asks for news or has a pass recomputed. Servers report
that, and the coordinator retires one that none has seen for `retire_after_s`.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterator

from splitledger.concurrency import now_s
from splitledger.config.timing import HERE_S, LOOK_S
from splitledger.protocol.ports import Channel
from splitledger.protocol.state import State

log = logging.getLogger(__name__)


class Attendance:
    def __init__(self, state: State) -> None:
        self._state = state
        self._seen_s: dict[str, float] = {}  # when each hospital was last seen by any server
        self._here_s: dict[str, float] = {}  # by this one
        self._recomputing: list[Channel] = []

    def came(self, hospital: str) -> None:
        self._here_s[hospital] = now_s()

    @contextlib.contextmanager
    def recomputing(self, channel: Channel) -> Iterator[None]:
        """A hospital that is rebuilding its weights may ask for no news for a long time."""
        self.came(channel.peer)
        self._recomputing.append(channel)
        try:
            yield
        finally:
            self._recomputing.remove(channel)

    def is_here(self, hospital: str) -> bool:
        return now_s() - self._here_s.get(hospital, -math.inf) < HERE_S

    def lately_here(self) -> list[str]:
        since_s = now_s() - HERE_S
        self._here_s = {name: at_s for name, at_s in self._here_s.items() if at_s > since_s}
        recomputing = (channel.peer for channel in self._recomputing if channel.silent_s() < HERE_S)
        return list(dict.fromkeys([*self._here_s, *recomputing]))

    def seen(self, hospitals: list[str]) -> None:
        self._seen_s |= dict.fromkeys(hospitals, now_s())

    async def retire_the_absent(
        self,
        absent_s: float,
        is_watching: Callable[[], bool],
        retire: Callable[[str], Awaitable[object]],
    ) -> None:
        """Only time in which they would have been seen counts."""
        accounts, since_s = self._state.accounts, now_s()
        while True:
            before_s, left = now_s(), {name: of.batches.left for name, of in accounts.items()}
            await asyncio.sleep(2 * LOOK_S)
            was_paused = now_s() - before_s > 2 * LOOK_S + HERE_S
            if was_paused or self._state.paused or not is_watching():
                since_s = now_s()
                continue
            for hospital in self._state.awaited_hospitals():
                if accounts[hospital].batches.left < left.get(hospital, math.inf):
                    self.seen([hospital])  # the log has seen it
                if now_s() - max(since_s, self._seen_s.get(hospital, since_s)) > absent_s:
                    log.warning("retires %s, which no server has seen for %g s", hospital, absent_s)
                    await retire(hospital)
