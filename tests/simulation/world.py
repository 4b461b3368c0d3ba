"""Virtual time, and an event loop for each process that lives in it.

One thread runs everything. Time moves only when no process has anything left to do, and then jumps
to the next timer. Each process has its own loop, so that it can have its own clock and be paused or
killed without its code knowing. Timers fall on a coarse grid, so that several often fire in one
turn of a loop, which is where asyncio's races are.
"""

import asyncio
import collections
import contextlib
import contextvars
import heapq
import itertools
import math
import random
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

RUN = "simulated"
_MOST_CALLS_AT_ONCE = 200_000


class Call:
    __slots__ = ("args", "callback", "context", "process")

    def __init__(
        self,
        callback: Callable[..., object],
        args: tuple,
        process: "Process | None",
        context: contextvars.Context | None = None,
    ):
        self.callback: Callable[..., object] | None = callback
        self.args = args
        self.process = process
        self.context = context

    def run(self) -> None:
        """As in asyncio, a task's context variables are its own."""
        if self.callback is not None:
            context = contextvars.copy_context() if self.context is None else self.context
            context.run(self.callback, *self.args)

    def cancel(self) -> None:
        self.callback = None


class World:
    def __init__(self, seed: int, tracing: bool = False) -> None:
        self.chance = random.Random(seed)
        self.now_s = 0.0
        self.failure: str | None = None
        self.nearest_miss = 0.0, ""  # the largest share of a time limit that was used, and how
        self.seen: collections.Counter[str] = collections.Counter()  # rare things that happened
        self.trace: list[str] | None = [] if tracing else None
        self.runnable: collections.deque[Process] = collections.deque()
        self.numbers = itertools.count()
        self._grid_s = self.chance.choice([0.0005, 0.002, 0.005])
        self._timers: list[tuple[int, int, Call]] = []

    def after(self, delay_s: float, callback: Callable[..., object], *args: object) -> None:
        self.schedule(self.now_s + delay_s, Call(callback, args, None))

    def schedule(self, when_s: float, call: Call) -> Call:
        slot = math.floor(max(when_s, self.now_s) / self._grid_s + 1e-6) + 1
        heapq.heappush(self._timers, (slot, next(self.numbers), call))
        return call

    def about(self, usual_s: float) -> float:
        """A duration that is usually near `usual_s`, and now and then a few times as long."""
        return usual_s * (0.5 - 0.5 * math.log(1 - self.chance.random()))

    def note(self, who: str, *what: object) -> None:
        if self.trace is not None:
            self.trace.append(f"{self.now_s:9.4f} {who:12} {' '.join(map(str, what))}")

    def require(self, condition: object, otherwise: str) -> None:
        """Ends the run if not. It does not raise, as the caller may be a node that would catch."""
        if not condition and self.failure is None:
            self.failure = otherwise
            self.note("FAILURE", otherwise)

    def require_within(self, took_s: float, limit_s: float, otherwise: str) -> None:
        self.nearest_miss = max(self.nearest_miss, (took_s / limit_s, otherwise))
        self.require(took_s < limit_s, otherwise)

    def run(self, is_over: Callable[[], bool]) -> None:
        timers = self._timers
        while True:
            while self.runnable and not self.failure:
                self.runnable.popleft().work()
            if self.failure or is_over():
                return
            slot = timers[0][0]
            self.now_s = slot * self._grid_s
            while timers and timers[0][0] == slot:
                call = heapq.heappop(timers)[2]
                if call.callback is None:
                    continue
                if call.process is None:
                    call.callback(*call.args)
                else:
                    call.process.enqueue(call)


class _Task(asyncio.Task):
    """asyncio keeps tasks in sets. Hashed by address, they would be cancelled in any order."""

    def __init__(self, coroutine: Coroutine, process: "Process") -> None:
        self._number = next(process.world.numbers)
        super().__init__(coroutine, loop=process, name="")

    def __hash__(self) -> int:
        return self._number


class Process(asyncio.AbstractEventLoop):
    """Once it is not `alive`, every fake ignores it, so no clean-up code of its has any effect."""

    def __init__(self, world: World, name: str, host: str = "", clock_rate: float = 1.0) -> None:
        self.world = world
        self.name = name
        self.host = host or name  # two copies of a hospital have one name
        self.clock_rate = clock_rate
        self.alive = True
        self.pauses = 0
        self._origin_s = world.chance.uniform(0, 1000)
        self._ready: collections.deque[Call] = collections.deque()

    def kill(self) -> None:
        self.alive = False
        self.world.after(0, self.unwind)

    def pause(self) -> None:
        self.pauses += 1

    def resume(self) -> None:
        self.pauses -= 1
        self.world.runnable.append(self)

    def enqueue(self, call: Call) -> Call:
        if not self._ready and self.alive:
            self.world.runnable.append(self)
        self._ready.append(call)
        return call

    def work(self) -> None:
        ready, calls = self._ready, 0
        asyncio._set_running_loop(self)
        try:
            while ready and self.alive and not self.pauses:
                ready.popleft().run()
                if (calls := calls + 1) == _MOST_CALLS_AT_ONCE:
                    return self.world.require(False, f"{self.host} spins without waiting")
        finally:
            asyncio._set_running_loop(None)

    def unwind(self) -> None:
        """Ends a dead process's coroutines now, or the garbage collector would at any time."""
        self.alive = False
        with self.as_running():
            while tasks := asyncio.all_tasks(self):
                for task in tasks:
                    task.cancel()
                for _ in range(len(self._ready)):
                    self._ready.popleft().run()

    @contextlib.contextmanager
    def as_running(self) -> Iterator[None]:
        """For code that reads this process's clock, from outside this process."""
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            yield
        finally:
            asyncio._set_running_loop(outer)

    # What asyncio asks of a loop.

    def time(self) -> float:
        return self._origin_s + self.world.now_s * self.clock_rate

    def call_soon(self, callback: Callable[..., object], *args: object, context: Any = None) -> Any:
        return self.enqueue(Call(callback, args, self, context))

    def call_at(self, when: float, callback: Callable[..., object], *args: object, **_: Any) -> Any:
        call = Call(callback, args, self)
        when_s = (when - self._origin_s) / self.clock_rate
        return self.world.schedule(when_s, call) if self.alive else call

    def call_later(self, delay: float, callback: Callable[..., object], *args: object) -> Any:
        return self.call_at(self.time() + delay, callback, *args)

    def create_future(self) -> asyncio.Future:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Coroutine, **_: Any) -> asyncio.Task:
        return _Task(coro, self)

    def run_in_executor(self, _: None, function: Callable[..., object], *args: object) -> Any:
        async def compute() -> object:
            await asyncio.sleep(self.world.about(0.005))
            return function(*args)

        return self.create_task(compute())

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only the garbage collector comes here, and it is no part of the seed."""


def wake(waiter: asyncio.Future | None) -> None:
    if waiter is not None and not waiter.done():
        waiter.set_result(None)
