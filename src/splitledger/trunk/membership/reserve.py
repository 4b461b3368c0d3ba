"""Keeps the last room on a server's disk for what it takes to prune: a snapshot, and the log.

A server with less than its *reserve* free is short of room, and the heartbeats say so. While two
machines have room, training goes on and that server takes no replicas. Otherwise no step starts,
and the reserve is there to be used. No step's safety rests on this.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.protocol.disk_needs import reserve_bytes
from splitledger.protocol.messages import Disk
from splitledger.system.concurrency import Waits
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.membership.peers import Peers


@dataclass
class Reserve:
    _peers: Peers
    _versions: Versions
    _disk: Callable[[], Disk | None]
    _waits: Waits

    @property
    def size_bytes(self) -> int:
        """Only the coordinator sees the state grow, so this allows for an optimiser's moments."""
        weights_bytes = self._versions.weights_bytes
        state_bytes = max(self._versions.state_bytes, 3 * weights_bytes)
        return reserve_bytes(weights_bytes, state_bytes, self._versions.frozen_bytes)

    def has_room(self) -> bool:
        disk = self._disk()
        return disk is None or disk.free_bytes >= self.size_bytes

    async def run(self) -> None:
        with self._waits.on(self._describe):
            await asyncio.Event().wait()

    def _describe(self) -> str:
        if self.has_room():
            return ""
        return (
            f"{math.ceil(self.size_bytes / 2**20):,} MiB free on the disk of {self._peers.name}. "
            "Free that much, or have the operator run `splitledger snapshot DIR` and `splitledger "
            "prune DIR`"
        )
