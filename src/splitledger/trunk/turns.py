"""Who does the work that any server could do.

Closing a round or filing a snapshot is a pure function of the log, so it needs no election: if two
servers do it, the first entry to land counts and the other's work is wasted, nothing worse. To
waste little they take turns. Whoever closed the last round goes on at once, and each server after
it in the ring waits a little longer than the one before. A server that is gone has no place in the
line, so a turn need only outlast one that is alive and at work, however large the trunk.
"""

from collections.abc import Callable
from dataclasses import dataclass

from splitledger.concurrency import now_s
from splitledger.trunk.archive import Archive
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.peers import SLOW_S, Peers
from splitledger.trunk.replicas import patience_s

TURN_S = 1.5


@dataclass
class Turns:
    _archive: Archive
    _peers: Peers
    _log_reader: LogReader
    _weights_bytes: int

    def __post_init__(self) -> None:
        self._shortest_s = TURN_S * patience_s(2 * self._weights_bytes) / SLOW_S
        self._took_s = 0.0  # how long another server took over the work, the last time

    def place(self) -> int:
        """How many servers are ahead of this one in the line."""
        newest = self._archive.state.newest
        ready = {self._peers.name, *self._peers.loads()}
        line = [
            name for name in self._peers.ring(newest.aggregator if newest else 0) if name in ready
        ]
        return line.index(self._peers.name)

    async def until_mine(self, done_by_another: Callable[[], object]) -> bool:
        """Returns True when the work falls to this server, or False once another has done it."""
        since_s, turn_s = now_s(), max(self._shortest_s, 2 * self._took_s)
        while not (self._log_reader.ready and now_s() - since_s >= turn_s * self.place()):
            if await self._archive.changed.until(done_by_another, 0.1):
                self._took_s = now_s() - since_s
                return False
            if not self._log_reader.ready:
                since_s = now_s()
        return not done_by_another()
