"""Keeps asking every trunk server how the run stands, each on its own so that none holds it up."""

import asyncio
import random
from dataclasses import dataclass

from splitledger.cluster.logbook import Logbook
from splitledger.cluster.processes import NodeProcess
from splitledger.operations.operator import Operator
from splitledger.protocol.messages import Status
from splitledger.system.clock import time_of_day_s
from splitledger.system.concurrency import Signal

_FRESH_S = 0.025  # an answer from some server this often, so that events fire on time


@dataclass
class Progress:
    _servers: list[NodeProcess]
    _operator: Operator
    _logbook: Logbook
    _changed: Signal

    def __post_init__(self) -> None:
        self.newest: Status | None = None  # of the ready server that has read the furthest
        self._answers: dict[str, tuple[int | None, Status | None]] = {}  # and which process gave it

    @property
    def saved(self) -> int:
        return self.newest.saved if self.newest else 0

    def has_reached(self, share: float) -> bool:
        """A retired hospital's untrained steps are no longer part of the job."""
        status = self.newest
        return status is not None and status.saved >= share * (status.saved + status.steps_left)

    def status_of(self, server: NodeProcess) -> Status | None:
        """What its present process last said."""
        pid, status = self._answers.get(server.name, (None, None))
        return status if pid == server.pid else None

    def has_checked_a_server(self) -> bool:
        """One that is running now has caught up, and its log is the one that we saw before."""
        living = (server for server in self._servers if not server.is_struck)
        statuses = filter(None, map(self.status_of, living))
        return any(status.ready for status in statuses)

    async def run(self) -> None:
        await asyncio.gather(*map(self.watch, self._servers))

    async def watch(self, server: NodeProcess) -> None:
        """Each question names the last entry that we saw, so a lost log is noticed."""
        if server not in self._servers:
            self._servers.append(server)
        while True:
            await self._changed.until(lambda: server.pid and not server.is_paused)
            pid = server.pid
            status = await self._operator.inspect(server.name, seen := self._logbook.seen)
            self._answers[server.name] = pid, status
            if status:
                if seen == self._logbook.seen and status.durable > (seen or [0])[0]:
                    self._logbook.seen = status.durable, status.chain_hash
                self._note(server, status)
            await asyncio.sleep(_FRESH_S * len(self._servers) * random.uniform(0.5, 1.5))

    def _note(self, server: NodeProcess, status: Status) -> None:
        usage = server.usage
        usage.peak_held_bytes = max(usage.peak_held_bytes, status.peak_held_bytes)
        if not usage.peak_held_bytes:
            server.measure_idle()
        if status.ready and (self.newest is None or status.position >= self.newest.position):
            self.newest = status
        if status.finished and self._logbook.completed is None:
            self._logbook.completed = time_of_day_s()
        self._changed.notify()
