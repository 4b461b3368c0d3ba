"""A node's event loop: asyncio's own, with less bookkeeping for each callback and timer.

A step takes some 300 callbacks, mostly just after a payload has emptied the processor's caches. So
what a callback costs is the code that it touches, and asyncio passes each through a dozen small
functions. Here one function queues it, and one runs it (journal/event-loops.md). Sockets,
transports and signals remain asyncio's. There is no debug mode.

It differs from asyncio's loop in two ways. Tasks that wake each other run on for a moment before it
looks at its sockets and timers again, as each look lets another thread take the interpreter. And a
node that was paused reads what has come meanwhile before any timer runs.
"""

import asyncio
import collections
import contextvars
import heapq
import itertools
import math
import os
import select
import selectors
import time
import weakref
from collections.abc import Callable
from typing import Any, TypeVarTuple

import msgspec

Args = TypeVarTuple("Args")

_LOOKS_APART_S = 0.001
_PAUSE_S = 0.01  # a wait that ends so late may have been interrupted, and then reports no socket
_LONGEST_WAIT_S = 3600.0
_FEW_TIMERS = 64


class _Call(msgspec.Struct, eq=False, weakref=True):
    """Stands in for `asyncio.TimerHandle`, under its names, as asyncio queues its own here too."""

    _callback: Any
    _args: tuple[Any, ...]
    _context: contextvars.Context
    _when: float = 0.0
    _cancelled: bool = False

    def cancel(self) -> None:
        self._cancelled, self._callback, self._args = True, None, ()

    def cancelled(self) -> bool:
        return self._cancelled

    def when(self) -> float:
        return self._when


class _Selector(selectors.EpollSelector):
    _selector: select.epoll
    _fd_to_key: dict[int, selectors.SelectorKey]


class SparingLoop(asyncio.SelectorEventLoop):
    _ready: collections.deque[_Call]
    _selector: _Selector
    _stopping: bool
    _closed: bool

    # These are called most often, and so are no functions of Python's.
    time = staticmethod(time.monotonic)
    get_debug = staticmethod(bool)

    def __init__(self) -> None:
        self._timers: list[tuple[float, int, _Call]] = []  # a heap, with cancelled ones
        self._numbers, self._most_timers = itertools.count(), _FEW_TIMERS
        self._next_look_s, self._is_asleep = -math.inf, False
        super().__init__(_Selector())
        # Other threads ring it. It need not be read, and stays open while any of them could ring.
        self._bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        weakref.finalize(self, os.close, self._bell).atexit = False
        self._selector._selector.register(self._bell, select.EPOLLIN | select.EPOLLET)

    def call_soon(
        self, callback: Callable[[*Args], object], *args: *Args, context: Any = None
    ) -> Any:
        if self._closed:
            raise RuntimeError("Event loop is closed")
        call = _Call(callback, args, contextvars.copy_context() if context is None else context)
        self._ready.append(call)
        return call

    def call_soon_threadsafe(
        self, callback: Callable[[*Args], object], *args: *Args, context: Any = None
    ) -> Any:
        call = self.call_soon(callback, *args, context=context)
        if self._is_asleep:  # or else it will see the call before it next sleeps
            self._is_asleep = False
            os.eventfd_write(self._bell, 1)
        return call

    def call_later(
        self, delay: float, callback: Callable[[*Args], object], *args: *Args, context: Any = None
    ) -> Any:
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def call_at(
        self, when: float, callback: Callable[[*Args], object], *args: *Args, context: Any = None
    ) -> Any:
        if self._closed:
            raise RuntimeError("Event loop is closed")
        context = contextvars.copy_context() if context is None else context
        call, timers = _Call(callback, args, context, when), self._timers
        heapq.heappush(timers, (when, next(self._numbers), call))
        if len(timers) > self._most_timers:  # most are timeouts, and were cancelled long ago
            timers[:] = [each for each in timers if not each[2]._cancelled]
            heapq.heapify(timers)
            self._most_timers = 2 * len(timers) + _FEW_TIMERS
        return call

    def close(self) -> None:
        super().close()
        self._timers.clear()

    def _run_once(self) -> None:
        ready = self._ready
        if not ready or self.time() >= self._next_look_s:
            self._look()
        for _ in range(len(ready)):
            call = ready.popleft()
            if not call._cancelled:
                try:
                    call._context.run(call._callback, *call._args)
                except (SystemExit, KeyboardInterrupt):
                    raise
                except BaseException as error:
                    message = f"Exception in callback {call._callback!r}"
                    self.call_exception_handler({"message": message, "exception": error})

    def _look(self) -> None:
        """Queues the calls of the sockets and timers that are due. If none is queued, it waits."""
        ready, timers, keys = self._ready, self._timers, self._selector._fd_to_key
        poll = self._selector._selector.poll
        while timers and timers[0][2]._cancelled:
            heapq.heappop(timers)
        self._is_asleep = True  # before `ready` is looked at, so no thread's call is missed
        until_s = now_s = self.time()
        if not (ready or self._stopping):
            until_s = min(max(now_s, timers[0][0] if timers else math.inf), now_s + _LONGEST_WAIT_S)
        events = poll(until_s - now_s, len(keys) + 1)
        self._is_asleep = False
        if (now_s := self.time()) > until_s + _PAUSE_S:
            events = poll(0, len(keys) + 1)
        self._next_look_s = now_s + _LOOKS_APART_S
        for descriptor, event in events:
            if key := keys.get(descriptor):
                reader, writer = key.data
                if reader and event & ~select.EPOLLOUT:  # an error or a hang-up wakes both
                    ready.append(reader)
                if writer and event & ~select.EPOLLIN:
                    ready.append(writer)
        while timers and timers[0][0] <= now_s:
            ready.append(heapq.heappop(timers)[2])


class WakefulLoop(SparingLoop):
    """Unlike asyncio's own, its clock counts the time for which the machine was suspended."""

    def time(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME)
