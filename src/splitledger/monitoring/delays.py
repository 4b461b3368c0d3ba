"""Times the chores by which `protocol/stragglers.py` compares a node with its peers."""

import asyncio
import collections
import contextlib
from collections.abc import Iterator
from typing import NoReturn

from splitledger.concurrency import now_s
from splitledger.config.timing import GRACE_S, PULSE_S


class Pulse:
    """Notes how late a timer fires, which is how long anything else would have had to wait."""

    def __init__(self) -> None:
        self._late_s = collections.deque([0.0], maxlen=2)

    @property
    def waking_s(self) -> float:
        return max(self._late_s)

    async def run(self) -> NoReturn:
        while True:
            due_s = now_s() + PULSE_S
            await asyncio.sleep(PULSE_S)
            self._late_s.append(max(0.0, now_s() - due_s))


class Transfers:
    """Times the blobs that a server sends to other servers, or receives at its own request."""

    def __init__(self) -> None:
        self._under_way: list[tuple[str, float, float]] = []
        self._last: dict[str, tuple[float, float]] = {}  # how long it took, and when it ended

    @contextlib.contextmanager
    def timed(self, peer: str, weight: float) -> Iterator[None]:
        """Times one transfer, which may take `weight` times as long as that of a small blob."""
        self._under_way.append(transfer := (peer, weight, began_s := now_s()))
        try:
            yield
        finally:
            self._under_way.remove(transfer)
            self._last[peer] = (now_s() - began_s) / weight, now_s()

    def lately_s(self) -> dict[str, float]:
        """Returns the time of the last transfer with each peer, or of a longer one under way."""
        at_s = now_s()
        took_s = {to: s for to, (s, ended_s) in self._last.items() if at_s - ended_s < GRACE_S}
        for peer, weight, began_s in self._under_way:
            took_s[peer] = max(took_s.get(peer, 0.0), (at_s - began_s) / weight)
        return took_s
