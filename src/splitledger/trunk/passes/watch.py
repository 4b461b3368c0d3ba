"""Interrupts the passes that have no reason to go on, with one task for all of them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from splitledger.config.timing import KEEPALIVE_S
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import Reason
from splitledger.system.concurrency import Signal, now_s
from splitledger.trunk.log.archive import LogView


class Watch:
    def __init__(self, log: LogView) -> None:
        self._log = log
        self._watched: dict[asyncio.Timeout, Callable[[], bool]] = {}
        self._added = Signal()

    async def run(self) -> None:
        """Looks at every condition whenever the log grows, and at least every `KEEPALIVE_S`."""
        watched = self._watched
        while await self._added.until(lambda: watched):
            await self._log.until(lambda: any(holds() for holds in watched.values()), KEEPALIVE_S)
            for block in [block for block, holds in watched.items() if holds()]:
                del watched[block]
                block.reschedule(now_s())

    @contextlib.asynccontextmanager
    async def declining(self, reason: Reason, once: Callable[[], bool]) -> AsyncIterator[None]:
        """Ends the block with `DeclinedError` as soon as the condition `once` holds."""
        if once():
            raise DeclinedError(reason)
        block = asyncio.timeout(None)
        try:
            async with block:
                self._watched[block] = once
                self._added.notify()
                yield
        except TimeoutError:
            if not block.expired():
                raise
            raise DeclinedError(reason) from None
        finally:
            self._watched.pop(block, None)
