"""Has a trunk server's grant ready for each step, at about the time when the step is ready for it.

An `Ask` names no step, so a hospital may ask before a step exists. When a step has voted, the
hospital asks for the step that will take that place in flight. The server holds the ask until the
first is decided, so the grant comes together with that news and costs no round trip. A hospital
that takes long to make a step ready asks only then, as its grant would keep memory idle.

Whichever grant comes first goes to the oldest step that has none, so steps begin in order. A grant
that finds no step soon is given back, and nothing is refused or written to the log for it.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from splitledger.config.timing import RETRY_AT_ONCE_S, RETRY_SOON_S, timing
from splitledger.hospital.boundary import Boundary, Exchange
from splitledger.hospital.places import Places
from splitledger.hospital.servers import Servers
from splitledger.hospital.state import HospitalState
from splitledger.protocol.lease import as_asked
from splitledger.protocol.messages import Ask, Redirect, Ticket
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import MOST_NUMBER, microseconds
from splitledger.system.concurrency import Signal, Waits, now_s


@dataclass(eq=False)
class Granted:
    """A conversation in which a server has granted a step. The lease has begun."""

    server: str
    exchange: Exchange
    lease_s: float
    granted_s: float
    conversation: contextlib.AsyncExitStack  # which whoever takes the grant must end


class _UnusedError(Exception):
    """Makes a conversation hang up, which is how a grant is given back."""


@dataclass
class Grants:
    _boundary: Boundary
    _places: Places
    _servers: Servers
    _state: HospitalState
    _lease_s: Callable[[], float]
    _waits: Waits
    _busy_percent: Callable[[], int] = int

    def __post_init__(self) -> None:
        self._changed = Signal()
        self._tickets = itertools.count()
        self._asks = 0  # that are under way, or whose grants no step has taken yet
        self._unused: list[Granted] = []
        self._ready: list[int] = []  # the sequence numbers of the steps that wait for a grant
        self._under_way = 0  # the steps that have one
        self._newest = -1  # of all that have ever been ready
        self._expected: dict[int, int] = {}  # for each step to come: how many are decided by then
        self._is_prompt = False  # in making the last step ready
        self._ready_after_s = 0.0  # from when its place came free, so with the update before it
        self._ended: dict[int, tuple[float, float]] = {}  # by sequence: when, and after how long
        self._last_ended_s = -math.inf

    @contextlib.asynccontextmanager
    async def taken(self, sequence: int, ready_after_s: float) -> AsyncIterator[Granted]:
        """Waits for a grant for this step, which is ready to send its activations."""
        self._expected = {at: of for at, of in self._expected.items() if at > sequence}
        self._ready.append(sequence)
        self._note_ready(sequence, ready_after_s)
        self._newest, self._is_prompt = sequence, ready_after_s < timing().reclaim_s / 8
        self._changed.notify()
        try:
            await self._changed.until(lambda: self._unused and min(self._ready) == sequence)
            granted = self._unused.pop(0)
            self._asks -= 1
        finally:
            self._ready.remove(sequence)
            self._changed.notify()
        self._under_way += 1
        try:
            async with granted.conversation:
                yield granted
        finally:
            self._under_way -= 1
            self._last_ended_s = now_s()
            self._ended[sequence] = now_s(), now_s() - granted.granted_s

    def _note_ready(self, sequence: int, making_s: float) -> None:
        """A place that was free for far longer than a step takes was free in a pause or a rest."""
        before = sequence - self._places.most_steps
        ended_s, took_s = self._ended.get(before, (now_s(), 0.0))
        self._ended = {at: of for at, of in self._ended.items() if at > before}
        self._ready_after_s = max(making_s, min(now_s() - ended_s, making_s + 10 * took_s))

    @property
    def has_lanes(self) -> bool:
        """Whether the next step is likely to travel in pieces."""
        return self._boundary.lanes.are_in_use

    def note_vote(self, sequence: int) -> None:
        """Expects the step that will take this one's place, if there is to be one."""
        state, successor = self._state, sequence + self._places.most_steps
        is_to_come = self._newest < successor < state.sequence + state.batches.left
        if is_to_come and self._is_prompt and not state.paused:
            self._expected[successor] = sequence + 1
            self._changed.notify()

    async def run(self) -> None:
        async with contextlib.aclosing(self._boundary.lanes), asyncio.TaskGroup() as asks:
            asks.create_task(self._servers.keep_trying(self._boundary.revoked))
            while await self._changed.until(lambda: self._asks < len(self._wanted())):
                asks.create_task(self._keep_one(self._wanted()[self._asks]))
                self._asks += 1

    def _wanted(self) -> list[int]:
        """For each grant that it needs: how many steps must be decided before it is of use."""
        return [0] * len(self._ready) + [*self._expected.values()]

    async def _keep_one(self, decided: int) -> None:
        """Gets a grant, and keeps it until a step takes it or it is given back."""
        with self._waits.on(self._awaited):
            granted = await self._ask_around(decided)
        self._unused.append(granted)
        self._changed.notify()
        try:
            await asyncio.sleep(0)  # in which a step that is ready takes it
            patience_s = min(timing().reclaim_s / 2, granted.lease_s / 8)
            await self._changed.until(lambda: granted not in self._unused, patience_s)
        finally:
            if granted in self._unused:
                self._unused.remove(granted)
                self._asks, self._expected, self._is_prompt = self._asks - 1, {}, False
                self._changed.notify()
                with contextlib.suppress(_UnusedError):
                    async with granted.conversation:
                        raise _UnusedError

    def _awaited(self) -> str:
        """Soon after a step, the next may only be waiting for this hospital's link or its pace."""
        is_idle = not self._under_way and now_s() - self._last_ended_s >= Waits.NOTICE_S
        return "a trunk server to accept a step" if self._ready and is_idle else ""

    async def _ask_around(self, decided: int) -> Granted:
        """Asks at one server after another. No step has begun, so a failure refuses none."""
        while True:
            server = self._servers.choose()
            try:
                async with self._servers.while_of_use(server):
                    answer = await self._ask_at(server, decided)
            except LinkError as error:
                self._servers.failed(server, error)
                await asyncio.sleep(RETRY_SOON_S)
                continue
            if isinstance(answer, Granted):
                return answer
            self._servers.sent_away(server, answer)
            await asyncio.sleep(RETRY_AT_ONCE_S)

    async def _ask_at(self, server: str, decided: int) -> Granted | Redirect:
        state, lease_s = self._state, self._lease_s()
        async with contextlib.AsyncExitStack() as conversation:
            exchange = await conversation.enter_async_context(self._boundary.step_at(server))
            ask = Ask(
                Ticket(state.incarnation, next(self._tickets) % MOST_NUMBER),
                state.position,
                decided,
                as_asked(lease_s),
                microseconds(self._boundary.lanes.payload_s),
                self._busy_percent(),
                min(10 * round(100 * self._ready_after_s), MOST_NUMBER),
            )
            async with exchange.bounded(lease_s):
                if redirect := await exchange.ask(ask):
                    return redirect
            return Granted(server, exchange, lease_s, now_s(), conversation.pop_all())
