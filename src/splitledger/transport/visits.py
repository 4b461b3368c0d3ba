"""Tells from one connection of a hospital whether the hospital's program has ended.

A running hospital hangs up too: on an idle connection, and on one that has been silent for too
long. If its link returns for a moment, that hang-up arrives, and nothing else may. So a hang-up
shows an end only if the hospital had been heard steadily until then.
"""

import asyncio
import contextlib
from collections.abc import Iterator

from splitledger.config.timing import KEEPALIVE_S
from splitledger.protocol.messages import Departures
from splitledger.system.concurrency import now_s, race
from splitledger.transport.channel import TlsChannel
from splitledger.transport.resting import is_resting, until_stirred

_LAPSE_S = 4 * KEEPALIVE_S  # the shortest silence after which a hospital may give up
_STEADY_S = 1.5 * KEEPALIVE_S  # so what was held up, and arrives all at once, is not enough


class Visit:
    def __init__(self, channel: TlsChannel, departures: Departures) -> None:
        self.hospital, self.is_over = channel.peer, False
        self._channel, self._departures = channel, departures
        self._heard_s = self._lapsed_s = self._steady_since_s = now_s()
        self._conversing = asyncio.Event()

    async def keep_looking(self) -> None:
        while not self.is_over:
            await asyncio.sleep(KEEPALIVE_S / 2)
            self._look()
            if is_resting() and not self._conversing.is_set():  # so no keepalive comes
                await race(self._until_conversing(), until_stirred())

    async def _until_conversing(self) -> None:
        await self._conversing.wait()

    @contextlib.contextmanager
    def conversation(self) -> Iterator[None]:
        self._conversing.set()
        try:
            yield
        finally:
            self._conversing.clear()

    def end(self) -> None:
        self._look()
        if not self.is_over:
            self._fell_silent(now_s())

    def _look(self) -> None:
        if self.is_over:
            return
        has_hung_up, silent_s = self._channel.has_hung_up(), self._channel.silent_s()
        if (heard_s := now_s() - silent_s) > self._heard_s + _LAPSE_S:
            self._lapsed_s, self._steady_since_s = self._heard_s, heard_s
        self._heard_s = heard_s
        if not has_hung_up:
            return
        if heard_s < self._steady_since_s + _STEADY_S:
            self._fell_silent(self._lapsed_s)
        elif silent_s > _LAPSE_S:
            self._fell_silent(heard_s)
        else:
            self._departures.hung_up_s[self.hospital], self.is_over = now_s(), True

    def _fell_silent(self, at_s: float) -> None:
        times_s, self.is_over = self._departures.fell_silent_s, True
        times_s[self.hospital] = max(at_s, times_s.get(self.hospital, at_s))
