"""Adds up a summer's large gradients as their steps are saved, before the coordinator asks.

A round then waits for one or two additions, and not for all of them. And a gradient leaves the page
cache within a moment, so the next one gets the same pages.

This only saves time. The *running subtotal* guesses where the next round will end, and is thrown
away unless its steps are the very first that the coordinator asks for (`sums.py`).
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NoReturn

from splitledger.concurrency import Signal, race
from splitledger.protocol.entries import Saved
from splitledger.protocol.models import Buffer
from splitledger.protocol.rounds import round_span
from splitledger.trunk.log.archive import LogView

Read = Callable[[Saved], Awaitable[Buffer | None]]
Add = Callable[[Buffer | None, list[tuple[float, Buffer]]], Awaitable[Buffer]]


@dataclass
class RunningSubtotal:
    _name: str
    _log: LogView
    _round_steps: int

    def __post_init__(self) -> None:
        self._steps: list[Saved] = []
        self._total: Buffer | None = None  # of those steps
        self._first = 0  # no step with a lower index is to be added
        self._adding, self._taken = asyncio.Lock(), Signal()

    async def run(self, read: Read, add: Add) -> NoReturn:
        while True:
            await race(self._log.until(self._has_work), self._taken.until(self._has_work))
            if self._is_useless():
                self._steps, self._total = [], None
            elif step := self._next():
                await self._add(step, read, add)

    async def take(self, steps: list[Saved]) -> tuple[Buffer | None, int]:
        """Returns the sum of the first so many of these steps, and that number, which may be 0."""
        async with self._adding:
            added, total = self._steps, self._total
            self._steps, self._total = [], None
            self._first = steps[-1].index + 1
        self._taken.notify()
        return (total, len(added)) if added == steps[: len(added)] else (None, 0)

    async def _add(self, step: Saved, read: Read, add: Add) -> None:
        gradient = await read(step)  # outside the lock, as a disk may hang
        async with self._adding:
            if self._next() != step:
                return
            # If the addition is cancelled, its thread may go on writing to the total.
            added, total, self._steps, self._total = self._steps, self._total, [], None
            if gradient:
                self._total = await add(total, [(step.weight, gradient)])
                self._steps = [*added, step]
            else:
                self._first = step.index + 1

    def _has_work(self) -> bool:
        return self._is_useless() or self._next() is not None

    def _is_useless(self) -> bool:
        """Says whether a round has done without it, or this server needs its memory for rounds."""
        state = self._log.state
        is_passed = any(step.index < state.applied for step in self._steps[:1])
        return is_passed or (bool(self._steps) and state.coordinator == self._name)

    def _next(self) -> Saved | None:
        """Returns this server's next step, unless that cannot be in the same round."""
        state = self._log.state
        if state.coordinator == self._name:
            return None
        start = max(self._first, state.applied)
        end = min(start + round_span(self._round_steps)[1], state.snapshot_after(start))
        start = max(start, self._steps[-1].index + 1 if self._steps else 0)
        steps = state.unapplied[start - state.applied : end - state.applied]
        own = (step for step in steps if step.leads and step.save.shard[:1] == (self._name,))
        return next(own, None)
