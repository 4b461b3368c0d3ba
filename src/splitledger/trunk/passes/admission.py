"""Grants each pass its memory, and each step its lease, by the rules of `protocol/budget.py`.

Each pass runs under one deadline, which is moved to the lease's end at the grant, and to the
present if its memory is reclaimed. A pass that is no step has no deadline once it is granted.
"""

import asyncio
import contextlib
import logging
import math
import traceback
from collections.abc import AsyncIterator
from dataclasses import dataclass

from splitledger.concurrency import Signal, now_s
from splitledger.config.timing import MEMORY_WAIT_S, timing
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.messages import ActivationGradient, Grant
from splitledger.protocol.occupancy import Occupancy
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Channel, DeclinedError, M
from splitledger.protocol.steps import Reason

log = logging.getLogger(__name__)


@dataclass
class Granted:
    """A pass that has been granted memory. A step's pass keeps it for one lease at most."""

    channel: Channel
    expires_s: float
    _claim: Claim
    upload_s: float = 0.0  # what its activations took to arrive

    async def send_grant(self) -> None:
        await self.channel.send(Grant())
        reach("trunk.granted")

    async def send_last(self, said: ActivationGradient, gradient: memoryview) -> None:
        await self.channel.send(said, gradient)
        self._claim.is_answered = True

    async def receive(self, expected: type[M]) -> M:
        """The hospital's next message. If it is long in coming, the memory may be reclaimed."""
        self._claim.awaited_since_s = now_s()
        message = await self.channel.receive(expected)
        self._claim.awaited_since_s = None
        return message


@dataclass
class Admission:
    budget: Budget
    _usual_lease_s: float
    _occupancy: Occupancy | None = None

    def __post_init__(self) -> None:
        self._changed = Signal()
        self._deadlines: dict[Claim, asyncio.Timeout] = {}  # of all but those that are reclaimed

    async def run(self) -> None:
        while True:
            await self._changed.until(lambda: self.budget.waiting)
            await asyncio.sleep(timing().reclaim_s / 8)
            overstayed = self.budget.overstayed(now_s(), self._usual_lease_s)
            overstayed += self.budget.outlasting(now_s(), self._usual_lease_s)
            dropped = self.budget.to_reclaim(now_s()) + overstayed
            if self._occupancy and not dropped:
                dropped = self._occupancy.to_turn_away(now_s())
            for claim in dropped:
                if (deadline := self._deadlines.pop(claim, None)) and not deadline.expired():
                    if claim in self.budget.held:
                        log.warning(
                            "drops a pass of %s, which is slow to answer while other passes wait "
                            "for memory",
                            claim.hospital,
                        )
                    deadline.reschedule(now_s())

    @contextlib.asynccontextmanager
    async def admit(
        self, channel: Channel, size_bytes: int, lease_s: float | None = None
    ) -> AsyncIterator[Granted]:
        """Only a step has `lease_s`."""
        budget, claim = self.budget, Claim(channel.peer, size_bytes, channel.silent_s, lease_s)
        is_welcome = not self._occupancy or self._occupancy.is_welcome(channel.peer, now_s())
        if not is_welcome or not budget.may_ask(channel.peer, now_s()):
            raise DeclinedError("no-room")
        budget.waiting.append(claim)
        # Beyond a lease, or it could give up just before its turn, and the holder go again.
        patience_s = max(self._usual_lease_s + timing().reclaim_s, MEMORY_WAIT_S)
        try:
            async with asyncio.timeout(patience_s) as deadline:
                self._deadlines[claim] = deadline
                self._grant()
                await self._changed.until(lambda: claim in budget.held)
                if claim.is_silent:  # a grant might still reach it, and keep it here for longer
                    raise DeclinedError("not-ready")
                expires_s = now_s() + (lease_s or math.inf)
                if claim in self._deadlines and not deadline.expired():
                    deadline.reschedule(expires_s if lease_s else None)
                yield Granted(channel, expires_s, claim)
        except BaseException as error:
            _free_buffers(error)
            if isinstance(error, TimeoutError):
                raise DeclinedError(self._why_ended(claim)) from None
            raise
        finally:
            self._deadlines.pop(claim, None)
            budget.release(claim)
            self._grant()

    def _grant(self) -> None:
        self.budget.grant(now_s())
        self._changed.notify()

    def _why_ended(self, claim: Claim) -> Reason:
        if claim not in self.budget.held:
            return "no-room"
        return "lease-expired" if claim in self._deadlines else "hospital-silent"


def _free_buffers(error: BaseException | None) -> None:
    """A traceback keeps its frames' buffers alive, which would outlast their grant."""
    while error is not None:
        traceback.clear_frames(error.__traceback__)
        error = error.__context__
