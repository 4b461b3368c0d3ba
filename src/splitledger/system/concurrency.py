"""The few ways in which a node's tasks wait for each other."""

import asyncio
import contextlib
import math
import selectors
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from typing import Any, Generic, TypeVar

from splitledger.system.clock import boot_time_s

T = TypeVar("T")
U = TypeVar("U")


def now_s() -> float:
    """The only clock that a node decides by. It never jumps."""
    return asyncio.get_running_loop().time()


class _SparingSelector(selectors.DefaultSelector):
    """Lets tasks that wake each other run on for a moment before it looks at the sockets again.

    Each look is a system call, and lets another thread take the interpreter from the event loop.
    """

    _APART_S = 0.001  # so a node that was paused still reads what has come before any timer runs
    _looked_s = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if timeout == 0 and boot_time_s() < self._looked_s + self._APART_S:
            return []
        ready = super().select(timeout)
        self._looked_s = boot_time_s() if ready else 0.0
        return ready


class SparingLoop(asyncio.SelectorEventLoop):
    """A node's event loop, which looks at its sockets less often than asyncio's own."""

    def __init__(self) -> None:
        super().__init__(selector=_SparingSelector())


class WakefulLoop(SparingLoop):
    """Unlike asyncio's own, its clock counts the time for which the machine was suspended."""

    def time(self) -> float:
        return boot_time_s()


def day_ahead_s() -> float:
    """The time of day less `now_s`. It grows when a pause that was hidden from both is made up for.

    Only a real server's loop has a time of day.
    """
    return time.time() - now_s() if isinstance(asyncio.get_running_loop(), WakefulLoop) else 0.0


class Signal:
    """Wakes the tasks whose conditions have come true, and no others."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[bool], Callable[[], object]] = {}

    def notify(self) -> None:
        for waiter, condition in self._waiters.items():
            if not waiter.done() and condition():
                waiter.set_result(True)

    async def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Returns whether the condition holds, which it does unless time ran out."""
        loop = asyncio.get_running_loop()
        deadline_s = None if timeout_s is None else loop.time() + timeout_s
        while not condition():
            waiter = loop.create_future()
            timer = None if deadline_s is None else loop.call_at(deadline_s, _end, waiter, False)
            self._waiters[waiter] = condition
            try:
                if not await waiter:
                    return bool(condition())
            finally:
                del self._waiters[waiter]
                if timer:
                    timer.cancel()
        return True


def _end(waiter: asyncio.Future[bool], is_in_time: bool) -> None:
    if not waiter.done():
        waiter.set_result(is_in_time)


class Ration:
    """Lets something happen `burst` times at once, and after that at a steady rate."""

    def __init__(self, burst: int) -> None:
        self._burst = burst
        self._next_s = -math.inf

    async def take(self, every_s: float) -> None:
        """Waits for the next turn. If one is left, this returns without yielding to other tasks."""
        if (wait_s := self._next_s - (at_s := now_s())) > 0:
            await asyncio.sleep(wait_s)
        self._next_s = max(self._next_s, at_s - (self._burst - 1) * every_s) + every_s


class Shared(Generic[T]):
    """Makes one call at a time, for all who asked before that call began."""

    def __init__(self, call: Callable[[], Awaitable[T]]) -> None:
        self._call, self._turn = call, asyncio.Lock()
        self._begun = self._ended = 0  # the numbers of the last such calls
        self._outcome: T | Exception

    async def next(self) -> T:
        """Returns or raises what a call does that begins after this one."""
        before = self._begun
        async with self._turn:
            if self._ended <= before:
                self._begun += 1
                try:
                    self._outcome = await self._call()
                except Exception as error:
                    self._outcome = error
                self._ended = self._begun
            if isinstance(self._outcome, Exception):
                raise self._outcome
            return self._outcome


async def race(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Runs them all until one returns or raises, and does the same once the others have stopped."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        await stop(*tasks)


async def both(first: Coroutine[Any, Any, T], second: Coroutine[Any, Any, U]) -> tuple[T, U]:
    """Like `asyncio.gather`, but if one raises, the other has stopped before this does."""
    tasks = asyncio.create_task(first), asyncio.create_task(second)
    try:
        return await asyncio.gather(*tasks)
    finally:
        await stop(*tasks)


async def every(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Like `both`, for any number whose results are of one type. `both` keeps two types apart."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        await stop(*tasks)


async def stop(*tasks: asyncio.Future[Any]) -> None:
    if unfinished := [task for task in tasks if task.cancel()]:
        await asyncio.gather(*unfinished, return_exceptions=True)
    for task in tasks:
        if not task.cancelled():
            task.exception()  # marks it as seen


def first_cause(error: BaseException) -> BaseException:
    """What a task group failed of."""
    return first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


class Waits:
    """What a node is waiting for, in plain words."""

    NOTICE_S = 3.0

    def __init__(self) -> None:
        self._waits: list[tuple[str | Callable[[], str], float]] = []
        self.cause: Callable[[], str] = lambda: ""  # of all other waits, while it is known

    @contextlib.contextmanager
    def on(self, what: str | Callable[[], str]) -> Iterator[None]:
        """A wait whose words change is given as a function, which may also return none."""
        wait = (what, now_s())
        self._waits.append(wait)
        try:
            yield
        finally:
            self._waits.remove(wait)

    def describe(self, at_once: bool = False) -> str:
        """Only the waits that have lasted long enough to be worth a person's notice."""
        if cause := self.cause():
            return cause
        least_s = 0.0 if at_once else self.NOTICE_S
        long = (what for what, since_s in self._waits if now_s() - since_s >= least_s)
        said = (what() if callable(what) else what for what in long)
        return "; ".join(dict.fromkeys(filter(None, said)))
