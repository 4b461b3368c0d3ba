"""Fetches the replicas that this server's disk lacks, and deletes those that it need not keep.

Nobody hands out replicas. The log says which blobs matter, the ring says which three servers should
hold each, in different zones, and every server fetches what it finds itself short of. That one rule
refills an empty disk, replaces a damaged file, makes up for a zone that is gone, and moves replicas
when the zones change. It does not show that there are enough: `census.py` counts them.

A blob that the log can no longer need is deleted, once that much of the log is on this disk. So a
log that `splitledger recover` takes from the servers never needs a blob that they have deleted.
"""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.timing import OPENING_S, REPAIR_S, SCRUB_S
from splitledger.protocol.entries import Save
from splitledger.protocol.messages import Status
from splitledger.protocol.ports import Blobs, Parts
from splitledger.protocol.rounds import KeptHistory
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.readings import Readings
from splitledger.system.concurrency import Waits, every, race
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import REPLICAS, Replicas

log = logging.getLogger(__name__)


class _Outlook(NamedTuple):
    """What determines the replicas that a server must keep. A change reassigns the replicas."""

    present: list[str]
    places: int  # in the ring. Each new one moves some replicas, even if its server never serves.
    kept: KeptHistory
    zoned_s: int = 0  # when the zones were named


@dataclass
class Repair:
    _archive: Archive
    _peers: Peers
    _replicas: Replicas
    _blobs: Blobs
    _parts: Parts
    _waits: Waits
    _scrub_parts: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
    _reread_records: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
    _status_of: Callable[[str], Awaitable[Status | None]] = lambda _: asyncio.sleep(0)  # a server
    _is_room_reserved: Callable[[], bool] = lambda: False  # for another job

    def __post_init__(self) -> None:
        self._state = self._archive.state
        self._shared_by = _Outlook([], 0, KeptHistory())
        self._looked_through = 0  # the last round whose blobs have been shared out
        self._duties: dict[Blob, None] = {}  # sums and checkpoints that belong on this disk
        self._logged: set[Blob] = set()  # every sum and checkpoint, wherever it belongs
        self.is_scrubbed = False
        self.readings = Readings(self.scrub)

    async def run(self) -> None:
        await race(
            self._refill_rounds(),
            self._refill_steps(),
            self._collect_garbage(),
            self._make_room(),
            self._keep_scrubbing(),
        )

    @property
    def settled(self) -> bool:
        """Whether this disk has been checked for damage, and holds all that it should.

        A zone that is left alone has done all that it can, but that settles nothing.
        """
        peers = self._peers
        return (
            self.is_scrubbed
            and peers.machines.survive_a_loss(self._shared_by.present, peers.at_hand)
            and (self._looked_through, self._shared_by) == (self._state.version, self._outlook())
            and all(self._logged.issuperset(each.blobs) for each in self._state.snapshots)
            and not self._lacking()
            and all(
                self._blobs.holds(blob)
                for blob, save in self._state.unsummed().items()
                if self._is_duty(save)
            )
        )

    async def refill_unlogged(self) -> None:
        """Fetches this server's share of the blobs that the rest of the log may name.

        A closed job's last entries may be only on a server that is away. If the job goes on later
        with those entries, their blobs must not have been lost.
        """
        peers, present = self._peers, self._outlook().present

        def is_lacking(blob: Blob) -> bool:
            if blob in self._logged or self._is_over(blob) or self._blobs.holds(blob):
                return False
            ring = peers.ring(blob.step.sequence if blob.kind == "gradient" else int(blob.label))
            return self._is_chosen([server for server in ring if server in present])

        # Also those that are to leave, which may have the last replica.
        others = (server for server in peers.ring(0) if server != peers.name)
        for peer in [server for server in others if not peers.is_absent(server)]:
            while lacking := list(filter(is_lacking, await self._replicas.held_by(peer))):
                for blob in lacking:
                    await self._refill(blob, (peer,))
                await asyncio.sleep(REPAIR_S)

    def _outlook(self) -> _Outlook:
        present = [server for server in self._peers.keepers(0) if not self._peers.is_absent(server)]
        places, kept = len(self._state.roster.places), self._state.kept
        return _Outlook(present, places, kept, self._peers.machines.zones.named_s)

    async def _refill_rounds(self) -> None:
        while True:
            await asyncio.sleep(REPAIR_S)
            with self._waits.on("replicas of earlier rounds from other trunk servers"):
                while not await self._do_duties():
                    await asyncio.sleep(REPAIR_S)

    async def _do_duties(self) -> bool:
        """Tries once for each blob that this disk lacks, and returns whether it has them all."""
        await self._find_duties()
        lacking, safe = self._lacking(), None
        for blob in lacking:
            if self._is_room_reserved():  # which is worth less than a second copy, but not a third
                safe = await self._in_two_other_zones() if safe is None else safe
                if blob in safe:
                    continue
            await self._refill(blob)
        repaired = sum(map(self._blobs.holds, lacking))
        if repaired:
            log.info("has fetched %d of %d missing replicas", repaired, len(lacking))
        return repaired == len(lacking)

    async def _in_two_other_zones(self) -> set[Blob]:
        peers, holders = self._peers, collections.defaultdict[Blob, list[str]](list)

        async def ask(server: str) -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(OPENING_S):
                    for blob in await self._replicas.held_by(server):
                        holders[blob].append(server)

        await every(ask(server) for server in self._shared_by.present if server != peers.name)
        return {blob for blob, its in holders.items() if peers.machines.count_zones(its) >= 2}

    def _lacking(self) -> list[Blob]:
        """A replica in doubt is made good even if it is no duty, as nothing else removes it."""
        doubted = filter(self._blobs.doubts, self._blobs.held())
        wanted = self._duties | {blob: None for blob in doubted if blob in self._logged}
        return [blob for blob in wanted if not self._blobs.holds(blob)]

    async def _find_duties(self) -> None:
        if (outlook := self._outlook()) != self._shared_by:
            self._shared_by = outlook
            self._duties, self._logged = {}, set()
            self._looked_through = max(0, outlook.kept.pruned - 1)
            for version in outlook.kept.spared_rounds():  # with no wait, or they would be garbage
                self._share_out_round(version)
        for version in range(self._looked_through + 1, self._state.version + 1):
            self._share_out_round(version)
            self._looked_through = version
            if version % 100 == 0:
                await asyncio.sleep(0)
        for snapshot in self._state.snapshots:  # which, once pruned, nothing else could make again
            for blob in snapshot.blobs:
                if blob not in self._logged:
                    self._share_out(blob)

    def _share_out_round(self, version: int) -> None:
        for blob in self._shared_by.kept.blobs_of(self._archive.closed(version).round):
            self._share_out(blob)

    def _share_out(self, blob: Blob) -> None:
        self._logged.add(blob)
        ring, present = self._peers.ring(int(blob.label)), self._shared_by.present
        if self._is_chosen([server for server in ring if server in present]):
            self._duties[blob] = None

    def _is_chosen(self, servers: list[str]) -> bool:
        return self._peers.name in self._peers.machines.spread(servers)[:REPLICAS]

    async def _refill_steps(self) -> None:
        """Most gradients are in a round within a second. This is for those that linger."""
        while True:
            earlier = self._state.unsummed()
            await asyncio.sleep(4 * REPAIR_S)
            unsummed = self._state.unsummed()
            for blob in [each for each in earlier if not self._blobs.holds(each)]:
                if (save := unsummed.get(blob)) and self._is_duty(save):
                    position = self._state.position
                    await self._refill(blob, save.shard)
                    if self._state.position > position:
                        unsummed = self._state.unsummed()

    def _is_duty(self, save: Save) -> bool:
        servers = dict.fromkeys([*save.shard, *self._peers.ring(save.step.batch)])
        holders = [server for server in servers if self._peers.is_live(server)]
        return self._is_chosen([each for each in holders if not self._peers.is_draining(each)])

    async def _refill(self, blob: Blob, shard: tuple[str, ...] = ()) -> None:
        if self._blobs.holds(blob) or self._peers.is_spared:
            return
        data = await self._replicas.fetch(blob, shard) or await self._own_part(blob)
        if data and not self._blobs.holds(blob):  # as it does if its own replica has now read well
            with contextlib.suppress(OSError):  # the next pass tries again
                await self._blobs.write(blob, data)

    async def _own_part(self, blob: Blob) -> bytes | None:
        """Every server has a snapshot's trunk as a part too, which may outlast all its replicas."""
        for number, snapshot in enumerate(self._state.snapshots):
            if snapshot.trunk_blob == blob:
                part = await self._parts.read(number) or b""
                if digest(part) == blob.digest:
                    return part
        return None

    async def _collect_garbage(self) -> None:
        while True:
            await asyncio.sleep(REPAIR_S / 2)
            unapplied = {saved.blob for saved in self._state.unapplied if saved.leads}
            held = (blob for blob in self._blobs.held() if blob not in self._logged)
            if garbage := [blob for blob in held if blob not in unapplied and self._is_over(blob)]:
                await self._archive.until_durable(self._state.position)
                await self._blobs.drop(garbage)

    async def _make_room(self) -> None:
        """A disk that is full can take no `Prune`, so it will do that two other zones have."""
        peers = self._peers
        while True:
            is_due = peers.is_spared and self._pruned_sums(KeptHistory(peers.pruned_at[1]))
            others = [server for server in peers.ready if server != peers.name]
            told = await self._status_of(peers.best_first(others)[0]) if is_due and others else None
            await asyncio.sleep(REPAIR_S)
            if told and peers.kept_by_others() >= told.position:
                await self.drop_sums(KeptHistory(told.pruned, frozenset(told.spared)))

    def _pruned_sums(self, kept: KeptHistory) -> list[Blob]:
        return [blob for blob in self._blobs.held() if blob.kind == "sum" and not kept.has(blob)]

    async def drop_sums(self, kept: KeptHistory) -> None:
        await self._blobs.drop(self._pruned_sums(kept))

    def _is_over(self, blob: Blob) -> bool:
        """Says whether a blob that the log does not name will never be named there."""
        if blob.kind == "gradient":
            return self._state.is_over(blob.step)
        version = int(blob.label)
        if blob.kind == "statistics":  # a hospital may have yet to file them
            of_version = (each for each in self._state.snapshots if each.version == version)
            is_wanted = any(blob in each.blobs or not each.complete for each in of_version)
            return version < self._state.version and not is_wanted
        # A `Mark` that this server has yet to read may make a snapshot of the newest version.
        in_snapshot = version in (self._state.version, *(s.version for s in self._state.snapshots))
        return 0 < version <= self._looked_through and not (blob.kind == "state" and in_snapshot)

    async def _keep_scrubbing(self) -> None:
        while True:
            await self.readings.read()
            await self.readings.until_wanted(SCRUB_S)

    async def scrub(self) -> None:
        await self._reread_records()
        await self._archive.scrub()
        for blob in self._blobs.held():
            await self._blobs.scan(blob)  # if that fails it is in doubt, and so lacking
        await self._scrub_parts()
        self.is_scrubbed = True
