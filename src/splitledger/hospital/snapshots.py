"""A hospital's parts of snapshots.

At a snapshot's marker in its feed, it writes its weights to a file. It then proposes the file's
digest to the ledger until its feed says that the part is filed. Training goes on meanwhile.
"""

from dataclasses import dataclass

from splitledger.concurrency import Signal
from splitledger.errors import FatalError
from splitledger.hospital.home import HomeServer
from splitledger.hospital.store import Store
from splitledger.protocol.entries import TRUNK, Filed, Marked, Part
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DamagedError, Parts


@dataclass
class OwnParts:
    _hospital: str
    _files: Parts
    _store: Store
    _home: HomeServer
    _changed: Signal

    async def write(self, marked: Marked) -> None:
        standing = self._store.standing
        await self._files.write(marked.snapshot, standing.states[-1])
        reach("hospital.part-written")
        standing.parts[marked.snapshot] = self._store.digest(standing.states[-1])
        standing.unfiled.append(marked.snapshot)
        if marked.final:
            standing.final_snapshot = marked.snapshot

    async def keep_filing(self) -> None:
        standing = self._store.standing
        while True:
            await self._changed.until(lambda: standing.unfiled)
            await self._file(standing.unfiled[0])

    def note_filed(self, filed: Filed) -> None:
        standing, part = self._store.standing, filed.part
        if part.party == TRUNK:
            if part.snapshot == standing.final_snapshot:
                standing.final_version = filed.version
        elif part.digest == standing.parts[part.snapshot]:
            standing.unfiled.remove(part.snapshot)
        else:
            raise FatalError(f"This hospital's weights differ from its snapshot {part.snapshot}.")

    async def check_files(self) -> None:
        for snapshot, expected in self._store.standing.parts.items():
            if self._store.digest(await self._files.read(snapshot) or b"") != expected:
                raise DamagedError(f"its part of snapshot {snapshot} is missing or damaged")

    async def _file(self, snapshot: int) -> None:
        standing = self._store.standing
        part = Part(snapshot, self._hospital, standing.incarnation, standing.parts[snapshot])
        await self._home.propose(part, lambda: snapshot not in standing.unfiled)
