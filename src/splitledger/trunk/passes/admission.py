"""Grants each pass its memory, and each step its lease, by `protocol/timetable.py`.

Each pass runs under one deadline, which is the lease's end for a step, and is moved to the present
if its memory is reclaimed. One task keeps the time for all the passes that wait.

The time for which a pass waits for its hospital is its lag, which goes into the server's reports.
"""

import asyncio
import collections
import contextlib
import functools
import logging
import math
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field

from splitledger.concurrency import Signal, now_s
from splitledger.config.timing import LONGEST_ASK_S, MEMORY_WAIT_S, timing
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.messages import ActivationGradient, Activations, Lag, Work
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.timetable import Situation, Timetable
from splitledger.trunk.passes.lanes import Lanes, Payloads

log = logging.getLogger(__name__)

_MOST_UNREPORTED = 256  # lags, while no coordinator listens
_LEAST_S = 0.0005  # for which it sleeps, as a clock may round


class SentAwayError(Exception):
    """A step has had no credit here, and its hospital is to ask again at its home."""


@dataclass
class Granted:
    """A pass that has been granted a room. A step's pass keeps it for one lease at most."""

    channel: Channel
    expires_s: float
    claim: Claim
    payloads: Payloads
    voted_s: float = 0.0

    async def announced(self) -> Activations:
        """Sends the grant, and returns the message that precedes the activations."""
        await self.channel.send(self.payloads.grant)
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
    _in_flight: int
    _usual_lease_s: float
    _situation: Callable[[], Situation]
    _is_misplaced: Callable[[str], bool] = lambda hospital: False  # its home is elsewhere
    lanes: Lanes = field(kw_only=True)

    def __post_init__(self) -> None:
        self._timetable = Timetable(self.budget, self._in_flight, self._usual_lease_s)
        self._changed = Signal()
        self._deadlines: dict[Claim, asyncio.Timeout] = {}  # of all but those that are reclaimed
        self._ended = collections.deque[Lag](maxlen=_MOST_UNREPORTED)

    @property
    def running(self) -> int:
        """How many steps have a credit."""
        return sum(claim.is_step for claim in self.budget.held + self._timetable.voting)

    @property
    def asking(self) -> int:
        """How many steps wait for one."""
        return sum(claim.is_step for claim in self._timetable.waiting)

    @property
    def _is_anything_waiting(self) -> bool:
        return bool(self._timetable.waiting or self.budget.ready or self.budget.to_repeat)

    def report(self, credits: int) -> Work:
        """A silent hospital is not slow, and may be as quick as ever when it returns."""
        lags_s = collections.defaultdict[str, float](float)
        for claim in self._timetable.claims:
            if not claim.is_silent:
                lags_s[claim.hospital] = max(lags_s[claim.hospital], claim.lag_s(now_s()))
        lags = [*self._ended, *(Lag(hospital, lag_s) for hospital, lag_s in lags_s.items())]
        self._ended.clear()
        return Work(credits, self.running, self.budget.has_one_room, lags)

    async def run(self) -> None:
        """Looks when a claim is due, and now and then in case a pass has become late."""
        timetable, budget = self._timetable, self.budget
        while await self._changed.until(lambda: self._is_anything_waiting):
            due_s = min(timetable.next_s, now_s() + timing().reclaim_s / 16)
            is_sooner = functools.partial(lambda at_s: timetable.next_s < at_s, due_s)
            if await self._changed.until(is_sooner, max(due_s - now_s(), _LEAST_S)):
                continue
            self.look()
            impatient = filter(self._has_waited_enough, timetable.waiting)
            for claim in [*timetable.to_reclaim(now_s()), *impatient]:
                if (deadline := self._deadlines.pop(claim, None)) and not deadline.expired():
                    if claim in budget.held:
                        log.warning(
                            "drops a pass of %s, which is slow to answer while other passes wait "
                            "for memory",
                            claim.hospital,
                        )
                    deadline.reschedule(now_s())

    def look(self) -> None:
        """Grants what it can."""
        if self._is_anything_waiting:
            self._timetable.grant(self._situation(), now_s())
            self._changed.notify()

    def _has_waited_enough(self, claim: Claim) -> bool:
        """It loses nothing by asking again, as turns go by when its site was last served."""
        waited_s, reclaim_s = now_s() - claim.asked_s, timing().reclaim_s
        if self._is_unheard(claim):
            return True
        if not claim.is_step:
            return waited_s >= max(self._usual_lease_s + reclaim_s, MEMORY_WAIT_S)
        is_misplaced = waited_s >= reclaim_s / 2 and self._is_misplaced(claim.hospital)
        return is_misplaced or waited_s >= LONGEST_ASK_S

    def _is_unheard(self, claim: Claim) -> bool:
        """Its hospital may still hear this server, and should then try another."""
        return claim.silent_s() >= timing().reclaim_s + self._in_flight * claim.crossing_s

    @contextlib.asynccontextmanager
    async def admit(
        self,
        channel: Channel,
        lease_s: float | None = None,
        crossing_s: float = 0.0,
    ) -> AsyncIterator[Granted]:
        """Waits for a room, and holds it for the block. Only a step has `lease_s`.

        A step that leaves the block without an error keeps its credit, for `awaiting_vote`.
        """
        budget, timetable, granted, is_done = self.budget, self._timetable, None, False
        size_bytes = budget.room_bytes
        claim = Claim(channel.peer, size_bytes, _silence_of(channel), lease_s, crossing_s, now_s())
        claim.is_far = not channel.is_local
        if not timetable.may_ask(channel.peer):
            raise DeclinedError("no-room")
        timetable.waiting.append(claim)
        try:
            async with asyncio.timeout(None) as deadline:
                self._deadlines[claim] = deadline
                self.look()
                await self._changed.until(lambda: claim in budget.held)
                expires_s = now_s() + (lease_s or math.inf)
                if lease_s and claim in self._deadlines:
                    deadline.reschedule(expires_s)
                with self.lanes.payloads(channel) as payloads:
                    yield (granted := Granted(channel, expires_s, claim, payloads))
            is_done = True
        except BaseException as error:
            _free_buffers(error)
            if isinstance(error, TimeoutError):
                raise self._why_ended(claim, has_begun=bool(granted)) from None
            raise
        finally:
            self._deadlines.pop(claim, None)
            if claim not in budget.held:
                timetable.waiting.remove(claim)
            else:
                budget.release(claim)
                if claim.is_step and is_done:
                    timetable.voting.append(claim)
                elif granted:  # or it was given its room just as it was sent away
                    self._note_end(claim, is_done)
            self.look()

    @contextlib.asynccontextmanager
    async def admit_repeat(self) -> AsyncIterator[None]:
        """Waits for the memory to repeat another server's work, and holds it for the block."""
        budget, turn = self.budget, object()
        budget.to_repeat.append(turn)
        try:
            self.look()
            await self._changed.until(lambda: turn not in budget.to_repeat)
            yield
        except BaseException as error:
            _free_buffers(error)
            raise
        finally:
            if turn in budget.to_repeat:
                budget.to_repeat.remove(turn)
            else:
                budget.repeats -= 1
            self.look()

    async def take_workspace(self, granted: Granted) -> None:
        """Waits for the memory to compute in. It is held until it is released, or the room is."""
        budget, claim = self.budget, granted.claim
        assert claim not in budget.working
        budget.ready.append(claim)
        self.look()
        await self._changed.until(lambda: claim not in budget.ready)

    def release_workspace(self, granted: Granted) -> None:
        self.budget.release_workspace(granted.claim)
        self.look()

    @contextlib.contextmanager
    def awaiting_vote(self, granted: Granted) -> Iterator[None]:
        """A step holds no memory by now, but it holds a credit, so this is a part of its lag."""
        try:
            with granted.hospitals_turn():
                yield
            granted.voted_s = now_s()
        finally:
            self._timetable.voting.remove(granted.claim)
            self._note_end(granted.claim, is_whole=bool(granted.voted_s))
            self.look()

    def note_decided(self, granted: Granted) -> None:
        claim = granted.claim
        times_s = granted.voted_s - claim.granted_s, now_s() - claim.granted_s, claim.crossing_s
        self._ended.append(Lag(claim.hospital, claim.awaited_s, True, True, *times_s))

    def _note_end(self, claim: Claim, is_whole: bool) -> None:
        lag_s = self._timetable.note_end(claim, is_whole, now_s())
        if not (is_whole or claim.is_silent):
            self._ended.append(Lag(claim.hospital, lag_s, is_over=True))

    def _why_ended(self, claim: Claim, has_begun: bool) -> Exception:
        if not has_begun:
            if self._is_unheard(claim):
                return DeclinedError("not-ready")
            return SentAwayError() if claim.is_step else DeclinedError("no-room")
        return DeclinedError("lease-expired" if claim in self._deadlines else "hospital-silent")


def _silence_of(channel: Channel) -> Callable[[], float]:
    """Is exact from `reclaim_s` on, and spares each look a system call for each claim."""
    heard_s = -math.inf

    def silent_s() -> float:
        nonlocal heard_s
        if (took_s := (at_s := now_s()) - heard_s) >= timing().reclaim_s:
            heard_s = at_s - (took_s := channel.silent_s())
        return took_s

    return silent_s


def _free_buffers(error: BaseException | None) -> None:
    """A traceback keeps its frames' buffers alive, which would outlast their grant."""
    while error is not None:
        traceback.clear_frames(error.__traceback__)
        error = error.__context__
