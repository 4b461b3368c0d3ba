"""Runs blocking calls on threads, for an event loop.

A step goes to a thread and back about thirty times, mostly just after a payload has emptied the
processor's caches. `ThreadPoolExecutor` pays for two futures, their conditions and a semaphore each
time, and wakes the thread that has slept longest. Here there is one future, and the work goes to
the thread that finished last (journal/hand-overs.md).
"""

import asyncio
import atexit
import collections
import contextlib
import os
import queue
import threading
import weakref
from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple

from splitledger import placing

R = TypeVar("R")
Args = TypeVarTuple("Args")

_LOOK_S = 0.005  # at work that has been given up

_Outcome = tuple[asyncio.Future[Any], Any, BaseException | None]


def never_preempt() -> None:
    """From now on this thread waits for its turn on a busy core, if the system allows that.

    Or it would displace the event loop that has woken it, which still holds Python's lock.
    """
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


class _Work:
    __slots__ = ("call", "future", "has_ended")

    def __init__(self, function: Callable[..., Any], args: tuple[Any, ...]) -> None:
        self.call = [(function, args)]  # whoever pops it decides whether it is made
        self.future = asyncio.get_running_loop().create_future()
        self.has_ended = False

    def do(self) -> _Outcome:
        """Makes the call, unless it has been given up."""
        try:
            function, args = self.call.pop()
            return self.future, None if self.future.cancelled() else function(*args), None
        except BaseException as error:
            return self.future, None, error


def _settle(outcome: list[_Outcome]) -> None:
    """Empties the list, so that the thread, which may not have run since, keeps nothing alive."""
    future, result, error = outcome.pop()
    if future.cancelled():
        return
    if error is None:
        future.set_result(result)
    elif isinstance(error, StopIteration):  # which a future refuses, and it would never be done
        future.set_exception(RuntimeError(repr(error)))
    else:
        future.set_exception(error)


class _Inbox(queue.SimpleQueue[_Work | None]):
    thread = 0  # its number in the kernel


class _Crew:
    """The threads of a `Threads`. They do not refer to that, so they can end when it is dropped."""

    def __init__(self, most: int, name: str, prepare: Callable[[], None]) -> None:
        self._most, self._name, self._prepare = most, name, prepare
        self._lock = threading.RLock()  # as the collector may call `dismiss` at any moment
        self._threads: list[threading.Thread] = []
        self._idle: list[_Inbox] = []
        self._waiting = collections.deque[_Work]()  # which the tasks that await them bound
        self._is_dismissed = False

    def give(self, work: _Work) -> None:
        with self._lock:
            if self._is_dismissed:
                raise RuntimeError(f"the threads for {self._name} have been closed")
            if self._idle:
                inbox = self._idle.pop()
                is_placed = placing.place(inbox.thread, {"passes": 1, "pumps": 2, "blobs": 3}.get(self._name, 9))
                inbox.put(work)
                if is_placed:
                    placing.loosen(inbox.thread)
            elif len(self._threads) < self._most:
                inbox, name = _Inbox(), f"{self._name}_{len(self._threads)}"
                thread = threading.Thread(None, self._serve, name, [inbox], daemon=True)
                thread.start()
                self._threads.append(thread)
                inbox.put(work)
            else:
                self._waiting.append(work)

    def dismiss(self) -> None:
        """Lets each thread end once no work is left."""
        with self._lock:
            self._is_dismissed = True
            while self._idle:
                self._idle.pop().put(None)

    def close(self) -> None:
        self.dismiss()
        for thread in self._threads:
            thread.join()

    def _serve(self, inbox: _Inbox) -> None:
        self._prepare()
        inbox.thread = threading.get_native_id()
        while work := inbox.get():
            if self._name in ("passes", "pumps"):
                placing.loosen(0)
            outcome, loop = [work.do()], work.future.get_loop()
            work.has_ended = True
            del work
            self._offer(inbox)  # first, so that it also gets the work that follows from this
            with contextlib.suppress(RuntimeError):  # the loop is closed, so nobody waits
                loop.call_soon_threadsafe(_settle, outcome)
            del outcome, loop

    def _offer(self, inbox: _Inbox) -> None:
        with self._lock:
            if self._waiting:
                inbox.put(self._waiting.popleft())
            elif self._is_dismissed:
                inbox.put(None)
            else:
                placing.vacate(inbox.thread)
                self._idle.append(inbox)


_crews = weakref.WeakSet[_Crew]()


@atexit.register
def _finish_all_work() -> None:
    """Keeps the interpreter from ending under a thread that is writing, or is inside PyTorch."""
    for crew in list(_crews):
        crew.close()


class Threads:
    """Has up to `most` threads, which are started as they are needed and take work in order."""

    def __init__(self, most: int, name: str, prepare: Callable[[], None] = lambda: None) -> None:
        """Each thread first calls `prepare`, which must not raise."""
        self._crew = _Crew(most, name, prepare)
        _crews.add(self._crew)
        weakref.finalize(self, self._crew.dismiss)

    def start(self, function: Callable[[*Args], R], *args: *Args) -> asyncio.Future[R]:
        """Begins a call. If its future is cancelled, a call that has begun goes on unheeded."""
        self._crew.give(work := _Work(function, args))
        return work.future

    async def run(
        self,
        function: Callable[[*Args], R],
        *args: *Args,
        give_up: Callable[[], None] | None = None,
    ) -> R:
        """Makes a call. Cancelled, it returns only once the call has let go of everything."""
        self._crew.give(work := _Work(function, args))
        try:
            result: R = await work.future
        except asyncio.CancelledError:
            if give_up:
                give_up()
            try:
                work.call.pop()
            except IndexError:
                while not work.has_ended:
                    with contextlib.suppress(asyncio.CancelledError):
                        await asyncio.sleep(_LOOK_S)
            raise
        return result

    def close(self) -> None:
        """Blocks until all work is done and the threads have ended."""
        self._crew.close()
