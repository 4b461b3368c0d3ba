"""What the servers still compute for a retired hospital: what it needs to rebuild and replay.

That is a pass on a version that one of its saved steps has read, or a forward pass on a snapshot
that it has settled or measured. It has had all those versions, and gets none that came later.
"""

import asyncio
import itertools
from dataclasses import dataclass, field

from splitledger.protocol.entries import Saved
from splitledger.protocol.messages import Recompute
from splitledger.trunk.log.archive import LogView

_FACTS_AT_ONCE = 100


@dataclass
class RetiredHospitals:
    _log: LogView
    _read: dict[str, set[int]] = field(default_factory=dict)  # which can no longer change

    async def may_have(self, hospital: str, request: Recompute) -> bool:
        if request.backward:
            return request.version in await self._versions_read_by(hospital)
        return any(
            hospital in each.settlements or hospital in each.statistics
            for each in self._log.state.snapshots
            if each.version == request.version
        )

    async def _versions_read_by(self, hospital: str) -> set[int]:
        versions, starts = set[int](), itertools.count(0, _FACTS_AT_ONCE)
        while hospital not in self._read:
            if not (items := self._log.feed(hospital, next(starts), _FACTS_AT_ONCE)):
                self._read[hospital] = versions
            versions |= {item.fact.save.version for item in items if isinstance(item.fact, Saved)}
            await asyncio.sleep(0)
        return self._read[hospital]
