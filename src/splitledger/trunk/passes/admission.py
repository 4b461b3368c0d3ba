"""Grants each pass its memory, and each step its lease, by the rules of `protocol/budget.py`.

Each pass runs under one deadline, which is moved to the lease's end at the grant, and to the
present if its memory is reclaimed. A pass that is no step has no deadline once it is granted.

The time for which a pass waits for its hospital is its lag, which goes into the server's reports.
"""

import asyncio
import collections
import contextlib
import logging
import math
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field

from splitledger.concurrency import Signal, now_s
from splitledger.config.timing import MEMORY_WAIT_S, timing
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    Grant,
    Lag,
    Memory,
    Slowness,
)
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.steps import Reason
from splitledger.trunk.passes.lanes import Lanes, Payloads

log = logging.getLogger(__name__)

_MOST_UNREPORTED = 256  # lags, while no coordinator listens


@dataclass
class Granted:
    """A pass that has been granted a room. A step's pass keeps it for one lease at most."""

    channel: Channel
    expires_s: float
    claim: Claim
    payloads: Payloads

    async def announced(self) -> Activations:
        """Sends the grant, and returns the message that precedes the activations."""
        await self.channel.send(Grant(self.payloads.ticket))
        reach("trunk.granted")
        with self.hospitals_turn():
            return await self.channel.receive(Activations)

    async def send_last(self, said: ActivationGradient, gradient: memoryview) -> None:
        with self.hospitals_turn():
            await self.payloads.send(said, gradient)
        self.claim.is_answered = True

    @contextlib.contextmanager
    def hospitals_turn(self) -> Iterator[None]:
        """If its turns take long, the memory may be reclaimed."""
        claim = self.claim
        claim.awaited_since_s = now_s()
        try:
            yield
        finally:
            claim.awaited_s, claim.awaited_since_s = claim.lag_s(now_s()), None


@dataclass
class Admission:
    budget: Budget
    _usual_lease_s: float
    _slowness: Callable[[], Slowness] = Slowness
    _is_for_the_slow: Callable[[], bool] = bool
    _site_share: Callable[[], float] = lambda: 1.0
    _is_alone: Callable[[], bool] = bool
    lanes: Lanes = field(kw_only=True)

    def __post_init__(self) -> None:
        self._changed = Signal()
        self._deadlines: dict[Claim, asyncio.Timeout] = {}  # of all but those that are reclaimed
        self._voting: list[Claim] = []
        self._ended = collections.deque[Lag](maxlen=_MOST_UNREPORTED)

    def report(self) -> Memory:
        """A silent hospital is not slow, and may be as quick as ever when it returns."""
        self._grant()
        budget, ended = self.budget, list(self._ended)
        self._ended.clear()
        heard = (each for each in budget.held + budget.waiting + self._voting if not each.is_silent)
        lags = [Lag(claim.hospital, claim.lag_s(now_s())) for claim in heard]
        return Memory(budget.slow_passes(now_s()), budget.is_occupied, ended + lags)

    async def run(self) -> None:
        budget = self.budget
        while True:
            await self._changed.until(lambda: budget.waiting or budget.ready)
            await asyncio.sleep(timing().reclaim_s / (32 if budget.ready else 16))
            self._grant()
            self._keep_the_next_in_line()
            dropped = budget.to_reclaim(now_s()) or budget.overstayed(now_s(), self._usual_lease_s)
            dropped += budget.to_turn_away(now_s())
            for claim in dropped:
                if (deadline := self._deadlines.pop(claim, None)) and not deadline.expired():
                    if claim in self.budget.held:
                        log.warning(
                            "drops a pass of %s, which is slow to answer while other passes wait "
                            "for memory",
                            claim.hospital,
                        )
                    deadline.reschedule(now_s())

    def _keep_the_next_in_line(self) -> None:
        """Lets it wait twice as long. If it asked again, it would lack a credit in its turn."""
        claim = self.budget.next_of_the_slow()
        if claim and (deadline := self._deadlines.get(claim)) and not deadline.expired():
            deadline.reschedule(claim.asked_s + 2 * self._patience_s)

    @property
    def _patience_s(self) -> float:
        """Is over a lease, or a claim could give up just before its turn comes."""
        return max(self._usual_lease_s + timing().reclaim_s, MEMORY_WAIT_S)

    @contextlib.asynccontextmanager
    async def admit(self, channel: Channel, lease_s: float | None = None) -> AsyncIterator[Granted]:
        """Waits for a room, and holds it for the block. Only a step has `lease_s`."""
        budget = self.budget
        claim = Claim(channel.peer, budget.room_bytes, channel.silent_s, lease_s, asked_s=now_s())
        if not budget.may_ask(channel.peer, now_s()):
            raise DeclinedError("no-room")
        budget.waiting.append(claim)
        try:
            async with asyncio.timeout(self._patience_s) as deadline:
                self._deadlines[claim] = deadline
                self._grant()
                await self._changed.until(lambda: claim in budget.held)
                if claim.is_silent:  # a grant might still reach it, and keep it here for longer
                    raise DeclinedError("not-ready")
                expires_s = now_s() + (lease_s or math.inf)
                if claim in self._deadlines and not deadline.expired():
                    deadline.reschedule(expires_s if lease_s else None)
                with self.lanes.payloads(channel) as payloads:
                    yield Granted(channel, expires_s, claim, payloads)
        except BaseException as error:
            _free_buffers(error)
            if isinstance(error, TimeoutError):
                raise DeclinedError(self._why_ended(claim)) from None
            raise
        finally:
            self._deadlines.pop(claim, None)
            budget.release(claim, now_s())
            if not (claim.is_step and claim.is_answered):
                self._note_end(claim, claim.is_answered)
            self._grant()

    async def take_workspace(self, granted: Granted) -> None:
        """Waits for the memory to compute in. It is held until it is released, or the room is."""
        budget, claim = self.budget, granted.claim
        assert claim not in budget.working
        budget.ready[claim] = now_s()
        self._grant()
        await self._changed.until(lambda: claim not in budget.ready)

    def release_workspace(self, granted: Granted) -> None:
        self.budget.release_workspace(granted.claim)
        if self.budget.ready or self.budget.waiting:
            self._grant()

    @contextlib.contextmanager
    def awaiting_vote(self, granted: Granted) -> Iterator[None]:
        """A step holds no memory by now, but it holds a credit, so this is a part of its lag."""
        has_voted = False
        self._voting.append(granted.claim)
        try:
            with granted.hospitals_turn():
                yield
            has_voted = True
        finally:
            self._voting.remove(granted.claim)
            self._note_end(granted.claim, has_voted)

    def _note_end(self, claim: Claim, is_whole: bool) -> None:
        if not claim.is_silent:
            self._ended.append(Lag(claim.hospital, claim.awaited_s, True, is_whole))

    def _grant(self) -> None:
        budget = self.budget
        budget.slowness, budget.is_for_the_slow = self._slowness(), self._is_for_the_slow()
        budget.site_share, budget.is_alone = self._site_share(), self._is_alone()
        budget.grant(now_s())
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
