"""Runs beside every node. It tries the site's later releases, and switches once that is ordered.

The node works on with its own release until a program that serves the order has rehearsed well. So
a site that is late, or whose new program does not start, only has to install one that does.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from splitledger.config.timing import (
    DISK_TRIED_S,
    FAILED_APART_S,
    FAILING_APART_S,
    LOOK_S,
    PROGRAMS_EVERY_S,
    REHEARSE_EVERY_S,
)
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.identity.switch_order import SwitchOrder
from splitledger.jobs.switching.machine import Machine, Verdict, ready_in
from splitledger.jobs.switching.programs import releases_folder
from splitledger.protocol.messages import MOST_PROGRAMS
from splitledger.protocol.release import RUNNING, Release
from splitledger.protocol.switching import choice
from splitledger.system.concurrency import now_s, race
from splitledger.transport.resting import doze
from splitledger.transport.trust import Trust

log = logging.getLogger(__name__)


class _Trial(NamedTuple):
    stamp: object
    verdict: Verdict
    ended_s: float
    pause_s: float  # until the next


def _pause_s(verdict: Verdict, last: _Trial | None) -> float:
    """A rehearsal may fail for a passing reason, and a program that has passed may decay."""
    if not verdict.obstacle:
        return REHEARSE_EVERY_S
    if last and last.verdict.obstacle:
        return min(2 * last.pause_s, FAILED_APART_S)
    return FAILING_APART_S


class Switcher:
    def __init__(self, machine: Machine, order: SwitchOrder, running: Release = RUNNING) -> None:
        self._machine, self._order, self._running = machine, order, running
        self._trials: dict[Path, _Trial] = {}
        self._told: dict[object, str] = {}  # the last thing that was logged of each matter

    def can_run(self) -> tuple[Release, ...]:
        """Returns what the node tells the servers."""
        return self._running, *sorted(self._ready())[: MOST_PROGRAMS - 1]

    async def run(self) -> None:
        await race(
            self._keep(self._rehearse, PROGRAMS_EVERY_S), self._keep(self._switch_if_due, LOOK_S)
        )

    async def _keep(self, chore: Callable[[], Awaitable[None]], every_s: float) -> None:
        """Whatever becomes of that folder or of the disk, the node itself goes on."""
        while True:
            try:
                await chore()
            except Exception as error:
                if not (isinstance(error, OSError | BadInputError) or is_passing(error)):
                    raise
                self._tell(chore.__name__, f"cannot see to its upgrade just now: {error}")
                await asyncio.sleep(DISK_TRIED_S)
            await doze(every_s)

    def _ready(self) -> dict[Release, Path]:
        return ready_in({at: its.verdict for at, its in self._trials.items()}, self._running)

    async def _rehearse(self) -> None:
        stamps = await self._machine.stamps()
        self._trials = {at: its for at, its in self._trials.items() if its.stamp == stamps.get(at)}
        for program, stamp in stamps.items():
            if (last := self._trials.get(program)) and now_s() < last.ended_s + last.pause_s:
                continue
            verdict = await self._machine.rehearse(program)
            self._trials[program] = _Trial(stamp, verdict, now_s(), _pause_s(verdict, last))
            self._tell(program, verdict.describe(program, self._running))

    async def _switch_if_due(self) -> None:
        ordered, ready = self._order.release, self._ready()
        if chosen := choice(ordered, self._running, ready):
            self._tell("order", f"switches to {chosen} in {ready[chosen]}, as ordered")
            await self._machine.switch(ready[chosen], chosen, self._order)
            self._trials.pop(ready[chosen], None)
        elif ordered and ordered > self._running:
            self._tell(
                "order",
                f"the operator has ordered {ordered}. This node switches as soon as that release "
                f"is ready in a folder in {releases_folder()}",
            )

    def _tell(self, matter: object, words: str) -> None:
        if self._told.get(matter) != words:
            self._told[matter] = words
            log.info("%s", words)


async def keep_ready(machine: Machine, trust: Trust) -> None:
    """`trust` is that of the node's calls to the servers, which bring the order."""
    switcher = Switcher(machine, trust.revocations.switch)
    trust.can_run = switcher.can_run
    await switcher.run()


async def keep_up_with(machine: Machine, credentials: Credentials) -> None:
    """Switches a console, which finds the order among the credentials that its calls keep."""
    order = SwitchOrder(Certificate.read(credentials.core_authority), credentials.switch_order)

    async def keep_reading() -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            order.read_again()

    await race(Switcher(machine, order).run(), keep_reading())
