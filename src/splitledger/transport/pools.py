"""`protocol.ports.Pool`: lanes whose payloads one thread moves, for as long as there are any.

The thread spends each *turn* in `pieces.h`. The event loop only opens the lanes, watches them, and
hands payloads to the thread. If one lane fails the whole pool is closed, as nobody knows which
pieces that lane has lost.
"""

import asyncio
import contextlib
import os
import select
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from splitledger.config.timing import timing
from splitledger.protocol.ports import Channel, LinkError
from splitledger.system.concurrency import race
from splitledger.transport.channel import TlsChannel
from splitledger.transport.session import Session
from splitledger.transport.tls import PUMPS, TlsSocket

TURN_S = 0.05  # at most


class LaneFacts(NamedTuple):
    """What a turn says of each lane."""

    carried_bytes: int
    has_backlog: bool  # that the kernel has not taken
    held_for: int  # the ticket of a piece that it has nowhere to put, or -1
    heard_s: float
    moved_s: float  # when it last read a part of a piece
    keepalives: int


@dataclass(eq=False)
class Payload:
    ticket: int
    memory: memoryview
    ended: asyncio.Future[None] = field(init=False)  # once the thread has let go of the memory
    is_given_up: bool = field(default=False, init=False)
    error: Exception | None = field(default=None, init=False)


P = TypeVar("P", bound=Payload)


class TlsPool(Generic[P]):
    """What the two ends of a pool have in common."""

    def __init__(self, is_trusted: Callable[[TlsChannel], bool]) -> None:
        self._is_trusted = is_trusted
        self._channels: list[TlsChannel] = []
        self._sessions: tuple[Session, ...] = ()
        self._payloads: list[P] = []
        self._lanes_lock = threading.Lock()  # whoever has it may use the sessions
        self._changing = threading.Lock()  # the payloads, or whether the thread runs
        self._is_running = False
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)  # which ends a wait in a turn
        weakref.finalize(self, os.close, self._bell)
        self._hang_ups = select.poll()
        self._failure = ""
        self._closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()

    @property
    def is_open(self) -> bool:
        if not self._failure and self._hang_ups.poll(0):
            self.close("the peer has hung up")
        if not all(map(self._is_trusted, self._channels)):
            self.close("the peer's certificate is no longer valid")
        return not self._failure

    @property
    def is_worn(self) -> bool:
        return any(channel.is_worn for channel in self._channels)

    async def carry(self, channel: Channel) -> None:
        assert isinstance(channel, TlsChannel)
        try:
            self._require_unbroken()
            connection = channel.lend()
            self._hang_ups.register(connection.fileno(), select.POLLRDHUP)
            self._channels.append(channel)
            self._add(channel, connection)
            self._sessions += (connection.lend(self._lanes_lock),)
            self._ring()
            if len(self._channels) == 1:
                await race(self._closed.wait(), self._watch())
            await self._closed.wait()
        finally:
            self.close("a lane has ended")

    def close(self, why: str = "they were closed") -> None:
        """Any thread may call this."""
        if not self._failure:
            self._failure = why
            self._ring()
            self._soon(self._closed.set)
            for channel in self._channels:
                channel.hang_up()

    def _add(self, channel: TlsChannel, connection: TlsSocket) -> None:
        raise NotImplementedError

    def _take_turn(self, payloads: list[P]) -> list[P]:
        """Returns the payloads that have ended."""
        raise NotImplementedError

    def _has_chores(self) -> bool:
        """Whether the thread has work even without a payload."""
        return False

    def _keep_alive(self) -> None:
        """Is called every so often, whether or not the pool has a payload."""

    async def _watch(self) -> bool:
        while self.is_open:
            self._keep_alive()
            await asyncio.sleep(timing().silence_s / 2)
        return True

    async def _move(self, payload: P) -> None:
        self._require_unbroken()
        payload.ended = self._loop.create_future()
        self._wake(payload)
        while not payload.ended.done():
            try:
                await asyncio.shield(payload.ended)
            except asyncio.CancelledError:
                self._give_up(payload)
        if payload.is_given_up:
            raise asyncio.CancelledError
        error, payload.error = payload.error, None
        if error:
            raise error

    def _give_up(self, payload: P) -> None:
        payload.is_given_up = True
        self._ring()

    def _wake(self, *payloads: P) -> None:
        with self._changing:
            if self._is_running:
                self._ring()
            else:
                PUMPS.start(self._run)
            self._is_running = True
            self._payloads = [*self._payloads, *payloads]

    def _ring(self) -> None:
        os.eventfd_write(self._bell, 1)

    def _soon(self, call: Callable[..., object], *args: object) -> None:
        with contextlib.suppress(RuntimeError):  # the loop is closed, so nobody waits
            self._loop.call_soon_threadsafe(call, *args)

    def _run(self) -> None:
        ended: list[P] = []
        while True:
            with self._changing:
                self._payloads = payloads = [e for e in self._payloads if e not in ended]
                self._is_running = bool(payloads or (self._has_chores() and not self._failure))
                is_running = self._is_running
            for payload in ended:
                payload.memory.release()
                self._soon(payload.ended.set_result, None)
            if not is_running:
                return
            ended = [each for each in payloads if each.is_given_up] or self._try_turn(payloads)

    def _try_turn(self, payloads: list[P]) -> list[P]:
        try:
            if not self._failure:
                return self._take_turn(payloads)
        except Exception as error:  # of any kind, or its payloads would wait for ever
            self.close(str(error) or repr(error))
        for payload in payloads:
            payload.error = self._broken()
        return payloads

    def _heed(self, told: list[tuple[int, bool, int, float, float, int]]) -> list[LaneFacts]:
        lanes = list(map(LaneFacts._make, told))
        for channel, lane in zip(self._channels, lanes, strict=False):
            channel.note_carried(lane.carried_bytes)
        return lanes

    def _require_unbroken(self) -> None:
        if self._failure:
            raise self._broken()

    def _broken(self) -> LinkError:
        peer = self._channels[0].peer if self._channels else "the peer"
        return LinkError(f"the lanes to {peer} have failed: {self._failure}")
