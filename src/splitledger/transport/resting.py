"""Lets a node that has no job look less often at what changes seldom.

Most of what an idle node costs is waking up. So once nothing has *stirred* it for a while, it
*rests*: each loop that pauses with `doze` then waits for the next tick, on which they all wake
together. Any stir wakes them at once. A node is stirred all the time while a job is open, so it
never notices a failure later for this (journal/idle-nodes.md).

Only the tasks within `may_rest` ever rest. A job's own processes have none.
"""

import asyncio
import contextlib
import contextvars
import random
from collections.abc import Iterator

from splitledger.config.timing import REST_AFTER_S, REST_TICK_S
from splitledger.system.concurrency import Signal, now_s


class _Rest:
    def __init__(self) -> None:
        self.stirred_s, self.stirred = now_s(), Signal()
        self.phase_s = random.uniform(0, REST_TICK_S)  # so that nodes on one machine take turns

    def has_begun(self) -> bool:
        return now_s() > self.stirred_s + REST_AFTER_S


_rest = contextvars.ContextVar[_Rest | None]("rest", default=None)


@contextlib.contextmanager
def may_rest() -> Iterator[None]:
    """The tasks that are started in this block rest, and are stirred, together."""
    token = _rest.set(_Rest())
    try:
        yield
    finally:
        _rest.reset(token)


def is_resting() -> bool:
    return bool((rest := _rest.get()) and rest.has_begun())


def stir() -> None:
    if rest := _rest.get():
        rest.stirred_s = now_s()
        rest.stirred.notify()


async def until_stirred(timeout_s: float | None = None) -> None:
    if rest := _rest.get():
        await rest.stirred.until(lambda: not rest.has_begun(), timeout_s)


async def doze(pause_s: float) -> None:
    """Sleeps for so long or, at rest, until the first tick after that or until a stir."""
    if (rest := _rest.get()) and rest.has_begun():
        await until_stirred(pause_s + (rest.phase_s - now_s() - pause_s) % REST_TICK_S)
    else:
        await asyncio.sleep(pause_s)
