"""Limits how much of a server's time, and of the log, one hospital may use.

An honest site never comes near these rates. One that exceeds them is not refused but kept waiting,
which costs nobody else anything. Its memory is rationed by `Budget`, and its connections by
`ConnectionLimits`.
"""

import asyncio
import collections
import math

from splitledger.config.timing import RETRY_AT_ONCE_S
from splitledger.system.concurrency import now_s

ENTRY_BYTES = 128  # a `Refuse` fits in this. A longer entry is charged by its length.


class Allowance:
    """A rate limit for each hospital: `burst` at once, and then `per_s` each second."""

    def __init__(self, per_s: float, burst: int) -> None:
        self._each_s = 1 / per_s
        self._burst_s = burst / per_s
        self._next_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)

    async def take(self, hospital: str, amount: float = 1) -> None:
        await self.until_some_is_left(hospital)
        self.spend(hospital, amount)

    async def until_some_is_left(self, hospital: str) -> None:
        while (wait_s := self._next_s[hospital] - now_s()) > 0:
            await asyncio.sleep(max(wait_s, RETRY_AT_ONCE_S))

    def spend(self, hospital: str, amount: float = 1) -> None:
        from_s = max(self._next_s[hospital], now_s() - self._burst_s)
        self._next_s[hospital] = from_s + amount * self._each_s


class Shares:
    def __init__(self, in_flight: int) -> None:
        self.conversations = Allowance(per_s=200, burst=400)
        # Of every kind but `Save`, of which the job itself allows only so many.
        self.entries = Allowance(per_s=4, burst=64 + 2 * in_flight)
        # Old versions are made one at a time, and a hospital has one place in that queue.
        self.remaking: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
