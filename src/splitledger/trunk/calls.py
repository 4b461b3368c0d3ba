"""Lets a call to a fork be awaited by the event loop, or be made by a thread that blocks.

A *call* is a generator, which yields a `Wait` whenever it cannot go on. So each is written once. A
server awaits its passes with `AwaitedWorkers`, and no thread stands between it and a fork. Rounds,
and commands such as `replay`, block instead.

A wait also ends after `LOOK_S`, so that the call can see whether its fork has been suspended. A
call is never interrupted, as its fork would go on writing to the shared memory. It is only told, as
the result of each wait, that nobody wants its result any more.
"""

import asyncio
import functools
import inspect
import select
import socket
from collections.abc import Callable, Generator
from typing import Any, NamedTuple, ParamSpec

from splitledger.knobs import knob, _flags
from splitledger.config.timing import LOOK_S
from splitledger.process import given_up
from splitledger.protocol.ports import Args, R

P = ParamSpec("P")


class Wait(NamedTuple):
    connection: socket.socket
    is_to_write: bool = False


Call = Generator[Wait, bool, R]


def blocking(calling: Callable[P, Call[R]]) -> Callable[P, R]:
    """Turns a call into a plain function. If it is a method, `AwaitedWorkers` can run it too."""

    @functools.wraps(calling)
    def block(*args: P.args, **kwargs: P.kwargs) -> R:
        call, event = calling(*args, **kwargs), given_up.get()
        try:
            wait = next(call)
            while True:
                poll = select.poll()
                poll.register(
                    wait.connection, select.POLLOUT if wait.is_to_write else select.POLLIN
                )
                poll.poll(1000 * LOOK_S)
                wait = call.send(event is not None and event.is_set())
        except StopIteration as end:
            result: R = end.value
            return result
        finally:
            call.close()

    return block


class AwaitedWorkers:
    """Implements `Workers` for `blocking` methods, of which only so many compute at once."""

    def __init__(self, most: int) -> None:
        self._turns = asyncio.Semaphore(most)

    async def run(self, function: Callable[[*Args], R], *args: *Args) -> R:
        assert inspect.ismethod(function)
        method: Any = function
        async with asyncio.Semaphore() if knob('turns') else self._turns:
            call: Call[R] = method.__wrapped__(method.__self__, *args)
            is_given_up = False
            try:
                wait = next(call)
                while True:
                    try:
                        await _until_over(wait)
                    except asyncio.CancelledError:
                        is_given_up = True
                    wait = call.send(is_given_up)
            except StopIteration as end:
                result: R = end.value
                return result
            finally:
                call.close()
                if is_given_up:
                    raise asyncio.CancelledError


async def _until_over(wait: Wait) -> None:
    loop, descriptor = asyncio.get_running_loop(), wait.connection.fileno()
    over = asyncio.Event()
    (loop.add_writer if wait.is_to_write else loop.add_reader)(descriptor, over.set)
    timer = loop.call_later(LOOK_S, over.set)
    try:
        await over.wait()
    finally:
        timer.cancel()
        (loop.remove_writer if wait.is_to_write else loop.remove_reader)(descriptor)
