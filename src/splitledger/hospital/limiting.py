"""Holds a hospital to its hours, and tells the log of its limits: see `protocol/limits.py`.

Outside its hours a hospital begins no step and no other pass. Those that are under way run to their
end, so closing time refuses nothing. It goes on following its feed, and writes its weights for each
snapshot. `transport/valve.py` holds it to its speed.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.config.limits import Limits
from splitledger.config.timing import ANSWER_S, FAILING_APART_S, HERE_S, LOOK_S
from splitledger.errors import ClosedError
from splitledger.hospital.home import HomeServer
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Limit, Limited
from splitledger.protocol.limits import is_to_be_stated
from splitledger.protocol.messages import Follow
from splitledger.system.concurrency import Signal, now_s, race

log = logging.getLogger(__name__)


@dataclass
class Limiting:
    _name: str
    _limits: Callable[[], Limits]
    _time_s: Callable[[], float]  # of day, which may jump
    _store: Store
    _home: HomeServer
    _follow: Callable[[], Follow]
    _changed: Signal
    _note_speed: Callable[[float], None]  # in bytes a second, whenever it has another limit

    def __post_init__(self) -> None:
        self.limit, self._awaited = Limit(), ""
        self._look()

    @property
    def is_resting(self) -> bool:
        return bool(self.limit.rest_s)

    def awaited(self) -> str:
        """Returns the cause of all its other waits, while it rests."""
        return self._awaited

    async def until_working(self) -> None:
        await self._changed.until(lambda: not self.is_resting)

    async def keep_looking(self) -> None:
        """It sets no timer for the hour, as the clock may jump and the node file may change."""
        while True:
            await asyncio.sleep(LOOK_S)
            self._look()

    async def run(self) -> None:
        await race(self.keep_looking(), self._keep_stating(), self._keep_in_touch())

    def _look(self) -> None:
        limits, time_s, before = self._limits(), self._time_s(), self.limit
        self.limit, self._awaited = Limit(kbit_s=round(1000 * (limits.mbit_s or 0))), ""
        if (back_s := limits.back_at_s(time_s)) is not None:
            rest_s = math.ceil(back_s - time_s)
            self.limit = replace(self.limit, rest_s=rest_s, back_minute=back_s // 60)
            self._awaited = f"its hours of work, which begin on {limits.spelt(back_s)}"
        if self.limit.kbit_s != before.kbit_s:
            self._note_speed(125 * self.limit.kbit_s or math.inf)
        if self.is_resting != bool(before.rest_s):
            log.info("is %s its hours of work", "outside" if self.is_resting else "within")
            self._changed.notify()

    async def _keep_stating(self) -> None:
        """The log takes its word only once it has its key, which comes with its first `Join`."""
        while True:
            await asyncio.sleep(LOOK_S)
            logged, has_a_key = self._home.limit, bool(self._store.state.incarnation)
            if logged and has_a_key and is_to_be_stated(self.limit, logged):
                entry = Limited(self._name, replace(self.limit, number=logged.number + 1))
                try:
                    await self._home.offer(self._store.signer.signed(entry))
                    await asyncio.sleep(2 * ANSWER_S)  # for the next news to show it
                except ClosedError:  # which waits for no hospital
                    await asyncio.sleep(FAILING_APART_S)

    async def _keep_in_touch(self) -> None:
        """A rebuild that waits for its hours holds up the feed, so nothing else asks for news."""
        while True:
            await self._changed.until(lambda: self.is_resting)
            await asyncio.sleep(LOOK_S)
            if self.is_resting and now_s() - self._home.heard_s > HERE_S:
                with contextlib.suppress(ClosedError):
                    await self._home.news(self._follow())
