"""Compares a job's history with the room on the servers' disks.

Only the servers know their disks, and they learn of a mirror only from a hospital's `Join`. The
history is pruned only if the job asks, and one hospital without a mirror prevents that. So a
hospital's first `Join` is turned down if the history could then not fit. A hospital that has
joined is never turned down.
"""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.job import Job
from splitledger.config.timing import ANSWER_S, ROOM_EVERY_S
from splitledger.config.versions import FIRST
from splitledger.protocol.disk_needs import DiskNeeds, reserve_bytes, spelt
from splitledger.protocol.entries import Join
from splitledger.protocol.messages import Disk, Examine, Examined, NoRoom
from splitledger.protocol.ports import DeclinedError, LinkError, Network
from splitledger.protocol.rounds import rounds_within
from splitledger.protocol.state import State
from splitledger.system.concurrency import Waits, every, now_s
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import REPLICAS

log = logging.getLogger(__name__)

_PASSING_MINUTES = 60  # a shortage that has lasted so long is taken to stay


class _Readings:
    """Keeps the highest reading of each of the last minutes in which there was one."""

    def __init__(self) -> None:
        self._highest: deque[int] = deque(maxlen=_PASSING_MINUTES)
        self._minute: float | None = None

    @property
    def is_complete(self) -> bool:
        return len(self._highest) == _PASSING_MINUTES

    def most(self, reading: int) -> int:
        if (minute := now_s() // 60) == self._minute:
            reading = max(reading, self._highest.pop())
        self._minute = minute
        self._highest.append(reading)
        return max(self._highest)


@dataclass
class Room:
    _job: Job
    _state: State
    _reader: LogReader
    _peers: Peers
    _versions: Versions
    _disk: Callable[[], Disk | None]
    _network: Network
    _waits: Waits

    def __post_init__(self) -> None:
        self._free_bytes: dict[str, int] = {}  # of the servers that have answered
        self._lately, self._has_had_room = _Readings(), False
        self._surveyed_s = -math.inf
        self._surveying = asyncio.Lock()
        self._turned_down: dict[str, str] = {}  # why, for each such hospital

    async def run(self) -> None:
        with self._waits.on(self._describe):
            await asyncio.Event().wait()

    def fitting_rounds(self) -> int | None:
        """Returns how many rounds' history this disk could hold in all, if that is known.

        The job's own growth leaves that number alone. So if it falls, something else has taken the
        room, and may well give it back.
        """
        if (disk := self._disk()) is None:
            return None
        needs, peers, machines = self._needs, self._peers, self._peers.machines
        sizes, host = (needs.weights_bytes, needs.state_bytes), machines.host_of(peers.name)
        together = sum(machines.host_of(server) == host for server in peers.ring(0))
        spare_bytes = disk.free_bytes / max(1, together) - reserve_bytes(*sizes, needs.frozen_bytes)
        more = max(0, rounds_within(int(spare_bytes / self._share_of(peers.name)), *sizes))
        held = self._state.version - self._state.pruned
        fitting = self._lately.most(max(needs.least_rounds, held + more))
        # A shortage that was there at this server's start may be a passing one too.
        self._has_had_room |= 2 * held <= fitting or self._state.pruned > 0
        return fitting if self._has_had_room or self._lately.is_complete else None

    async def objection_to(self, join: Join, does_without: bool) -> NoRoom | None:
        """Says why the history could not fit if this hospital took part."""
        state = self._state
        is_pruned = join.has_mirror or bool(does_without and self._job.disks.history_mib)
        if state.rules == FIRST.rules or join.incarnation > 1 or self._needs.is_small:
            return None
        await self._survey()
        # An old copy of the log may lack this very `Join`, or the steps that have been saved.
        if self._shortage(join, is_pruned) and not await self._reader.read_to_the_end():
            raise DeclinedError("not-ready")
        words = self._shortage(join, is_pruned)
        if state.accounts[join.hospital].incarnation or not words:
            return None
        if join.hospital not in self._turned_down:
            log.warning("does not let %s join. %s", join.hospital, words)
        self._turned_down[join.hospital] = words
        return NoRoom(words, has_begun=state.saved > 0)

    def _shortage(self, join: Join, is_pruned: bool) -> str:
        needs = self._needs
        if is_pruned and self._state.saved:  # so this hospital changes nothing for a running job
            return ""
        for server, free_bytes in sorted(self._free_bytes.items(), key=lambda each: each[1]):
            share = self._share_of(server)
            if (needed_bytes := needs.needed_bytes(share, is_pruned)) <= free_bytes:
                continue
            fix = "Have the operator make that much room on every trunk server"
            ways = [] if is_pruned else [f"`mirror` in the node file of {join.hospital}"]
            if needs.needed_bytes(share, is_pruned=True) > free_bytes:
                needs = needs.fitted
                ways.append(f"`disks.history_mib = {needs.job.disks.history_mib}` in the job")
            if (least_bytes := needs.needed_bytes(share, is_pruned=True)) <= free_bytes:
                fix += (
                    f", or set {' and '.join(ways)}. If every hospital has a mirror, the job then "
                    f"needs {spelt(least_bytes)}, but its pruned steps cannot be replayed"
                )
            return (
                f"This job needs up to {spelt(needed_bytes)} on the disk of {server}, which has "
                f"{spelt(free_bytes)} free. {fix}."
            )
        return ""

    @property
    def _needs(self) -> DiskNeeds:
        """Only the coordinator sees the state grow, so this allows for the optimiser's tensors."""
        job, versions = self._job, self._versions
        weights_bytes, copies = versions.weights_bytes, 3 + (job.training.optimiser == "adam")
        state_bytes = max(versions.state_bytes, copies * weights_bytes)
        sizes = weights_bytes, state_bytes, versions.frozen_bytes
        return DiskNeeds(job, self._state.steps_left, *sizes)

    def _share_of(self, server: str) -> float:
        """Returns the share of all blobs that it holds. Of a few zones, each has every blob."""
        servers, machines = {server, *self._peers.keepers(0)}, self._peers.machines
        share = min(1, REPLICAS / len(servers))
        if machines.count_zones(servers) > REPLICAS:
            return share
        return max(share, 1 / [*map(machines.zone_of, servers)].count(machines.zone_of(server)))

    async def _survey(self) -> None:
        """Asks every server for its free room. Hospitals that join together share one survey."""
        async with self._surveying:
            if now_s() - self._surveyed_s >= ROOM_EVERY_S:
                servers = self._peers.keepers(0)
                disks = zip(servers, await every(map(self._disk_of, servers)), strict=True)
                self._free_bytes = {server: disk.free_bytes for server, disk in disks if disk}
                self._surveyed_s = now_s()

    async def _disk_of(self, server: str) -> Disk | None:
        if server == self._peers.name:
            return self._disk()
        with contextlib.suppress(LinkError, TimeoutError):  # a job may start without that server
            async with asyncio.timeout(ANSWER_S), self._network.dial(server) as channel:
                await channel.send(Examine())
                return (await channel.receive(Examined)).vitals.disk
        return None

    def _describe(self) -> str:
        for hospital, words in self._turned_down.items():
            if not (self._state.accounts[hospital].incarnation or hospital in self._state.retired):
                return f"room on its disks before {hospital} may join. {words.rstrip('.')}"
        return ""
