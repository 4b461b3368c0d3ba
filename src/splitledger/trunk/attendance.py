"""What the trunk servers know of hospitals apart from the log: who is there, and their memos.

It is hearsay, held in memory and passed on in heartbeats. No step's outcome rests on it.

A hospital is *here* at a server where it asks for news or borrows the trunk. That server *tells*
the hubs, and the others *hear* of it from them. One that no server has seen for `retire_after_s` is
retired.
"""

import asyncio
import collections
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from splitledger.concurrency import now_s
from splitledger.protocol.messages import Memo
from splitledger.protocol.state import State

_LATELY_S = 1.5
_MEMOS_AT_ONCE = 40  # in a hub's answer


class Attendance:
    def __init__(self, state: State) -> None:
        self._state = state
        self._memos: dict[str, Memo] = {}
        self._seen_s: dict[str, float] = {}  # when each hospital was last seen by any server
        self._told_s: dict[str, float] = {}  # by this one, or by one that said so itself
        self._here_s: dict[str, float] = {}  # by this one
        self._pages_told: collections.Counter[str] = collections.Counter()  # to each server
        self._borrowers: list[str] = []  # a hospital for each pass that it has borrowed

    def came(self, hospital: str, memo: Memo) -> None:
        self._here_s[hospital] = now_s()
        self.told_of({hospital: memo})

    @contextlib.contextmanager
    def borrowing(self, hospital: str) -> Iterator[None]:
        """A hospital that is rebuilding its weights may ask for no news for a long time."""
        self.came(hospital, Memo())
        self._borrowers.append(hospital)
        try:
            yield
        finally:
            self._borrowers.remove(hospital)

    def told_of(self, memos: dict[str, Memo]) -> None:
        """At first hand. A hub passes on nothing else, or a rumour could go round for ever."""
        self._told_s |= dict.fromkeys(memos, now_s())
        self.heard_of(memos)

    def heard_of(self, memos: dict[str, Memo]) -> None:
        self._seen_s |= dict.fromkeys(memos, now_s())
        for hospital, memo in memos.items():
            known = self._memos.get(hospital)
            if known is None or memo.heard > known.heard:
                self._memos[hospital] = memo
            elif memo.heard == known.heard and memo != known:
                self._memos[hospital] = memo.or_later(known)

    def is_here(self, hospital: str) -> bool:
        return now_s() - self._here_s.get(hospital, -math.inf) < _LATELY_S

    def lately_here(self) -> dict[str, Memo]:
        return self._lately(self._here_s)

    def next_page(self, server: str) -> dict[str, Memo]:
        """Of those that it was lately told of. A hub could not tell all servers all, every time."""
        pages = _pages(self._told_s)
        self._pages_told[server] += 1
        page = list(self._told_s.items())[self._pages_told[server] % pages :: pages]
        return self._lately(dict(page), _LATELY_S * pages)

    def lately_seen(self) -> dict[str, Memo]:
        """The log may show a hospital before any memo of it has come, as when it is admitted."""
        seen_s = {name: at_s for name, at_s in self._seen_s.items() if name in self._memos}
        return self._lately(seen_s, _LATELY_S * _pages(self._seen_s))

    def _lately(self, times_s: dict[str, float], within_s: float = _LATELY_S) -> dict[str, Memo]:
        since_s = now_s() - within_s
        return {name: self._memos[name] for name, at_s in times_s.items() if at_s > since_s}

    def memo(self, hospital: str) -> Memo:
        """If every server has forgotten, the log still shows roughly how far it had come."""
        return self._memos.get(hospital, Memo()).or_later(
            Memo(self._state.accounts[hospital].heard)
        )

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
            for hospital in self._borrowers:
                self.came(hospital, Memo())
            was_paused = now_s() - before_s > 1 + _LATELY_S
            if was_paused or self._state.paused or not is_watching():
                since_s = now_s()
                continue
            for hospital in self._state.awaited_hospitals():
                if accounts[hospital].batches.left < left.get(hospital, math.inf):
                    self._seen_s[hospital] = now_s()  # the log is a witness too
                if now_s() - max(since_s, self._seen_s.get(hospital, since_s)) > absent_s:
                    await retire(hospital)


def _pages(times_s: dict[str, float]) -> int:
    return math.ceil(len(times_s) / _MEMOS_AT_ONCE) or 1
