"""The trunk's part of each snapshot. One server files it, and then every server keeps it."""

from dataclasses import dataclass

from splitledger.concurrency import race
from splitledger.errors import FatalError
from splitledger.protocol.entries import TRUNK, Part
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Parts
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.archive import Archive
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.replicas import Replicas
from splitledger.trunk.turns import Turns
from splitledger.trunk.versions import Versions


@dataclass
class Snapshots:
    _archive: Archive
    _log_reader: LogReader
    _turns: Turns
    _replicas: Replicas
    _versions: Versions
    _parts: Parts

    def __post_init__(self) -> None:
        self.held = 0  # how many snapshots' parts are on this server's disk

    async def run(self) -> None:
        snapshots = self._archive.state.snapshots
        while True:
            await self._archive.changed.until(
                lambda: self.held < len(snapshots) and snapshots[self.held].version is not None
            )
            await self._file(self.held, snapshots[self.held])
            await self._hold(self.held, snapshots[self.held])
            self.held += 1

    async def _file(self, number: int, snapshot: Snapshot) -> None:
        assert snapshot.version is not None
        if snapshot.trunk_blob or not await self._turns.until_mine(lambda: snapshot.trunk_blob):
            return
        trunk = await self._versions.state_at(snapshot.version)
        await self._replicas.keep_for_good(
            Blob("state", str(snapshot.version), digest(trunk)), trunk
        )
        reach("trunk.part-recorded")
        while not snapshot.trunk_blob:
            await self._log_reader.propose(Part(number, TRUNK, 0, digest(trunk)))

    async def _hold(self, number: int, snapshot: Snapshot) -> None:
        blob = snapshot.trunk_blob
        assert blob is not None and snapshot.version is not None
        if digest(await self._parts.read(number) or b"") == blob.digest:
            return
        trunk = await self._replicas.fetch(blob) or await race(
            self._versions.state_at(snapshot.version), self._replicas.until_fetched(blob)
        )
        if digest(trunk) != blob.digest:
            raise FatalError(
                f"This server computes the trunk of snapshot {number} differently from the one "
                "that filed it. Check its memory and processor, and its PyTorch."
            )
        await self._parts.write(number, trunk)
