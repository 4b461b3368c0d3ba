"""Times the chores by which `protocol/stragglers.py` compares a node with its peers."""

import asyncio
import collections
import contextlib
from collections.abc import Iterator
from typing import NoReturn

from splitledger.config.timing import ABSENT_S, GRACE_S, LEAST_TRANSFER_S, PULSE_S, SUSPECT_S
from splitledger.system.concurrency import now_s
from splitledger.transport.resting import until_stirred


class Pulse:
    """Notes how late a timer fires, which is how long anything else would have had to wait."""

    def __init__(self) -> None:
        self._late_s = collections.deque([0.0], maxlen=2)

    @property
    def waking_s(self) -> float:
        return max(self._late_s)

    async def run(self) -> NoReturn:
        while True:
            await until_stirred()
            due_s = now_s() + PULSE_S
            await asyncio.sleep(PULSE_S)
            self._late_s.append(max(0.0, now_s() - due_s))


class BackwardPasses:
    """Times a server's computing, by the second quickest of five passes, as some of them queue."""

    def __init__(self) -> None:
        self._took_s, self._ended_s = collections.deque([0.0] * 5, maxlen=5), 0.0

    def note(self, began_s: float) -> None:
        self._ended_s = now_s()
        self._took_s.append(self._ended_s - began_s)

    def lately_s(self) -> float:
        return sorted(self._took_s)[1] if now_s() - self._ended_s < ABSENT_S else 0.0


class Transfers:
    """Times the blobs that a server sends to other servers, or receives at its own request."""

    def __init__(self) -> None:
        self._under_way: list[tuple[str, float, float]] = []
        self._last: dict[str, tuple[float, float]] = {}  # how long it took, and when it ended
        self._shown: dict[str, tuple[float, float]] = {}  # likewise, unless it was given up early

    @contextlib.contextmanager
    def timed(self, peer: str, weight: float) -> Iterator[None]:
        """Times one transfer, which may take `weight` times as long as that of a small blob."""
        self._under_way.append(transfer := (peer, weight, began_s := now_s()))
        is_whole = False
        try:
            yield
            is_whole = True
        finally:
            self._under_way.remove(transfer)
            self._note(peer, (now_s() - began_s) / weight, is_whole)

    def _note(self, peer: str, took_s: float, is_whole: bool) -> None:
        """A suspected server is soon given up on. That repeats what it last showed."""
        if is_whole or took_s > LEAST_TRANSFER_S:
            self._shown[peer] = took_s, now_s()
        if peer in self._shown and now_s() - self._shown[peer][1] < SUSPECT_S:
            self._last[peer] = self._shown[peer][0], now_s()

    def lately_s(self) -> dict[str, float]:
        """Returns the time of the last transfer with each peer, or of a longer one under way."""
        at_s = now_s()
        took_s = {to: s for to, (s, ended_s) in self._last.items() if at_s - ended_s < GRACE_S}
        for peer, weight, began_s in self._under_way:
            took_s[peer] = max(took_s.get(peer, 0.0), (at_s - began_s) / weight)
        return took_s
