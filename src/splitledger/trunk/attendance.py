"""What the trunk servers know of hospitals apart from the log: who is there.

It is hearsay, held in memory and passed on in heartbeats. No step's outcome rests on it.

A hospital is *here* at a server where it asks for news or for a `Recompute`. That server *tells*
the hubs, and the others *hear* of it from them. One that no server has seen for `retire_after_s` is
retired.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from splitledger.concurrency import now_s
from splitledger.protocol.state import State

_LATELY_S = 1.5


class Attendance:
    def __init__(self, state: State) -> None:
        self._state = state
        self._seen_s: dict[str, float] = {}  # when each hospital was last seen by any server
        self._told_s: dict[str, float] = {}  # by this one, or by one that said so itself
        self._here_s: dict[str, float] = {}  # by this one
        self._recomputing: list[str] = []  # a hospital for each pass being recomputed

    def came(self, hospital: str) -> None:
        self._here_s[hospital] = now_s()
        self.told_of([hospital])

    @contextlib.contextmanager
    def recomputing(self, hospital: str) -> Iterator[None]:
        """A hospital that is rebuilding its weights may ask for no news for a long time."""
        self.came(hospital)
        self._recomputing.append(hospital)
        try:
            yield
        finally:
            self._recomputing.remove(hospital)

    def told_of(self, hospitals: list[str]) -> None:
        """At first hand. A hub passes on nothing else, or a rumour could go round for ever."""
        self._told_s |= dict.fromkeys(hospitals, now_s())
        self.heard_of(hospitals)

    def heard_of(self, hospitals: list[str]) -> None:
        self._seen_s |= dict.fromkeys(hospitals, now_s())

    def is_here(self, hospital: str) -> bool:
        return now_s() - self._here_s.get(hospital, -math.inf) < _LATELY_S

    def lately_here(self) -> list[str]:
        return _lately(self._here_s)

    def lately_told(self) -> list[str]:
        return _lately(self._told_s)

    def lately_seen(self) -> list[str]:
        return _lately(self._seen_s)

    async def watch(
        self,
        absent_s: float,
        is_watching: Callable[[], bool],
        retire: Callable[[str], Awaitable[object]],
    ) -> None:
        """Retires awaited hospitals. Only time in which they would have been seen counts."""
        accounts, since_s = self._state.accounts, now_s()
        while True:
            before_s, left = now_s(), {name: of.batches.left for name, of in accounts.items()}
            await asyncio.sleep(1)
            for hospital in self._recomputing:
                self.came(hospital)
            was_paused = now_s() - before_s > 1 + _LATELY_S
            if was_paused or self._state.paused or not is_watching():
                since_s = now_s()
                continue
            for hospital in self._state.awaited_hospitals():
                if accounts[hospital].batches.left < left.get(hospital, math.inf):
                    self._seen_s[hospital] = now_s()  # the log is evidence too
                if now_s() - max(since_s, self._seen_s.get(hospital, since_s)) > absent_s:
                    await retire(hospital)


def _lately(times_s: dict[str, float]) -> list[str]:
    since_s = now_s() - _LATELY_S
    return [hospital for hospital, at_s in times_s.items() if at_s > since_s]
