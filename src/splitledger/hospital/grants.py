"""Has a trunk server's grant ready for each step, at about the time when the step is ready for it.

An `Ask` names no step, so a hospital may ask before a step exists. When a step has voted, its
outcome is a round trip away, and so is a grant. The hospital therefore asks then, for the step that
will take that place in flight. It times the ask by the last steps, so that a server holds its
memory no longer than for a step that asks late. And it does not ask early while its asks have to
wait, as credits or memory are then short (journal/early-grants.md).

Whichever grant comes first goes to the oldest step that has none, so steps begin in order. A grant
that finds no step soon is given back, and nothing is refused or written to the log for it.
"""

import asyncio
import collections
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from splitledger.concurrency import Signal, Waits, now_s
from splitledger.config.timing import RETRY_SOON_S, timing
from splitledger.hospital.boundary import Boundary, Exchange
from splitledger.hospital.link import Crossing, Link
from splitledger.hospital.servers import Servers
from splitledger.hospital.state import HospitalState
from splitledger.protocol.lease import as_asked
from splitledger.protocol.messages import Ask, Redirect, Ticket
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import MOST_NUMBER, microseconds

_HANDOVERS_REMEMBERED = 8
_MOST_SPARE_S = 0.015  # by which an early ask may take longer than the quickest, and be in time


@dataclass(eq=False)
class Granted:
    """A conversation in which a server has granted a step. The lease has begun."""

    server: str
    exchange: Exchange
    crossing: Crossing
    lease_s: float
    granted_s: float
    conversation: contextlib.AsyncExitStack  # which whoever takes the grant must end


class _UnusedError(Exception):
    """Makes a conversation hang up, which is how a grant is given back."""


@dataclass
class Grants:
    _boundary: Boundary
    _link: Link
    _servers: Servers
    _state: HospitalState
    _lease_s: Callable[[], float]
    _waits: Waits
    # A server judges an early ask before the steps in flight are saved, and so cannot count them.
    _may_ask_early: bool = True

    def __post_init__(self) -> None:
        self._changed = Signal()
        self._tickets = itertools.count()
        self._asks = 0  # that are under way, or whose grants no step has taken yet
        self._unused: list[Granted] = []
        self._ready: list[int] = []  # the sequence numbers of the steps that wait for a grant
        self._newest = -1  # of all that have ever been ready
        self._unvoted: set[int] = set()  # and of those that have one, until they vote or fail
        # For each step that is expected: the step whose place it will take, and when that voted.
        self._expected: dict[int, tuple[int, float]] = {}
        self._handovers_s = collections.deque[float](maxlen=_HANDOVERS_REMEMBERED)

    @contextlib.asynccontextmanager
    async def taken(self, sequence: int) -> AsyncIterator[Granted]:
        """Waits for a grant for this step, which is ready to send its activations."""
        if sequence in self._expected:
            self._handovers_s.append(now_s() - self._expected[sequence][1])
        self._expected = {at: of for at, of in self._expected.items() if at > sequence}
        self._ready.append(sequence)
        self._newest = sequence
        self._changed.notify()
        try:
            await self._changed.until(lambda: self._unused and min(self._ready) == sequence)
            granted = self._unused.pop(0)
            self._link.enqueue(granted.crossing)
            granted.conversation.callback(self._link.dequeue, granted.crossing)
            self._asks -= 1
        finally:
            self._ready.remove(sequence)
            self._changed.notify()
        self._unvoted.add(sequence)
        try:
            async with granted.conversation:
                yield granted
        finally:
            self._unvoted.discard(sequence)

    def note_vote(self, sequence: int) -> None:
        """Expects the step that will take this one's place, if there is to be one."""
        state, successor = self._state, sequence + self._link.most_steps
        self._unvoted.discard(sequence)
        is_to_come = self._newest < successor < state.sequence + state.batches.left
        if is_to_come and self._may_ask_early and not state.paused:
            self._expected[successor] = sequence, now_s()
        self._changed.notify()

    async def run(self) -> None:
        async with contextlib.aclosing(self._boundary.lanes), asyncio.TaskGroup() as asks:
            asks.create_task(self._servers.keep_trying(self._boundary.revoked))
            while True:
                while (wait_s := self._next_ask_s() - now_s()) > 0:
                    await self._until_sooner(wait_s)
                await self._link.until_time_to_ask(lambda: self._asks)
                if self._next_ask_s() <= now_s():
                    self._asks += 1
                    asks.create_task(self._keep_one())

    async def _until_sooner(self, wait_s: float) -> None:
        due_s = self._next_ask_s()
        timeout_s = max(wait_s, 1e-4) if wait_s < math.inf else None
        await self._changed.until(lambda: self._next_ask_s() < due_s, timeout_s)

    def _next_ask_s(self) -> float:
        """Returns when a step needs an ask beyond those that are under way."""
        if self._asks - len(self._unused) >= self._link.most_asks:
            return math.inf
        # An outcome comes only after those of all earlier steps.
        stuck = min(self._unvoted, default=math.inf)
        ask_s = self._link.ask_s + min(self._link.ask_s / 2, _MOST_SPARE_S)
        lead_s = min(self._handovers_s, default=math.inf) - ask_s
        early_s = sorted(at_s + lead_s for step, at_s in self._expected.values() if step < stuck)
        due_s = [-math.inf] * len(self._ready) + ([] if self._link.has_waited else early_s)
        return due_s[self._asks] if self._asks < len(due_s) else math.inf

    async def _keep_one(self) -> None:
        """Gets a grant, and keeps it until a step takes it or it is given back."""
        with self._waits.on(lambda: "a trunk server to accept a step" if self._ready else ""):
            granted = await self._ask_around()
        self._unused.append(granted)
        self._changed.notify()
        try:
            # No longer than a step may wait for the uplink: see `Link.until_time_to_ask`.
            patience_s = min(timing().reclaim_s / 2, granted.lease_s / 8)
            await self._changed.until(lambda: granted not in self._unused, patience_s)
        finally:
            if granted in self._unused:
                self._unused.remove(granted)
                self._asks -= 1
                self._handovers_s.clear()  # so that no ask is early until one is timed again
                self._changed.notify()
                self._link.note_fewer_asks()
                with contextlib.suppress(_UnusedError):
                    async with granted.conversation:
                        raise _UnusedError

    async def _ask_around(self) -> Granted:
        """Asks at one server after another. No step has begun, so a failure refuses none."""
        server, may_move = self._servers.choose(), True
        while True:
            try:
                async with self._servers.while_of_use(server):
                    answer = await self._ask_at(server, may_move)
            except LinkError as error:
                self._servers.failed(server, error)
                answer = Redirect(None)
            if isinstance(answer, Granted):
                return answer
            server, may_move = self._servers.choose(answer.server), not answer.server
            if server != answer.server:
                await asyncio.sleep(RETRY_SOON_S)

    async def _ask_at(self, server: str, may_move: bool) -> Granted | Redirect:
        state, link, lease_s = self._state, self._link, self._lease_s()
        async with contextlib.AsyncExitStack() as conversation:
            exchange = await conversation.enter_async_context(self._boundary.step_at(server))
            crossing = link.plan()
            ask = Ask(
                Ticket(state.incarnation, next(self._tickets) % MOST_NUMBER),
                state.position,
                may_move,
                as_asked(lease_s),
                microseconds(crossing.cycle_s),
            )
            asked_s = now_s()
            async with exchange.bounded(lease_s):
                if redirect := await exchange.ask(ask):
                    return redirect
            link.note_ask(now_s() - asked_s)
            return Granted(server, exchange, crossing, lease_s, now_s(), conversation.pop_all())
