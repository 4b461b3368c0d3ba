"""Computes saved steps again, as many at once as were in flight when they were first computed.

A step read weights that were up to `in_flight` of the hospital's own steps old. So while one is
being recomputed, those after it whose weights are there already can be on their way too.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from splitledger.concurrency import stop
from splitledger.hospital.books import Standing
from splitledger.hospital.errands import Errands, Recomputed
from splitledger.protocol.entries import Save


class Rebuilder(contextlib.AbstractAsyncContextManager["Rebuilder"]):
    def __init__(self, errands: Errands, standing: Standing, in_flight: int) -> None:
        self._errands = errands
        self._standing = standing
        self._in_flight = in_flight
        self._begun: dict[Save, asyncio.Task[Recomputed]] = {}

    async def recompute(self, save: Save, later: Iterable[Save]) -> Recomputed:
        """`save` is the next to be applied, and `later` are those to be asked for after it."""
        standing = self._standing
        self._begin(save)
        for each in later:
            is_readable = 0 <= standing.applied - each.private_version < len(standing.states)
            is_due = is_readable and standing.batches.needs(each.step.batch)
            if len(self._begun) >= self._in_flight or not is_due:
                break
            self._begin(each)
        return await self._begun.pop(save)

    def _begin(self, save: Save) -> None:
        if save not in self._begun:
            state = self._standing.state_after(save.private_version)
            self._begun[save] = asyncio.create_task(self._errands.recompute(save, state))

    async def __aexit__(self, *_: object) -> None:
        await stop(*self._begun.values())
