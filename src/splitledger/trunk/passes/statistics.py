"""Keeps each hospital's own running statistics of the trunk. No hospital is sent any.

A hospital sends some of its batches forward through one version, and is told the digest of the
statistics so far. It names that digest to add a batch, to score, or to file its part of a snapshot.
Until it files them they are only in this server's memory, and it measures them again if they are
lost. Those of a snapshot are kept for good, as the trunk's part is.
"""

import collections
from dataclasses import dataclass

from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.replicas.placement import Replicas

_KEPT = 4  # for each hospital, which may measure for a snapshot while it scores and predicts


@dataclass
class Statistics:
    _state: State
    _replicas: Replicas

    def __post_init__(self) -> None:
        # By hospital and digest, the latest used last.
        self._lately = collections.defaultdict[str, dict[bytes, bytes]](dict)

    def remember(self, hospital: str, statistics: bytes, instead_of: bytes | None = None) -> bytes:
        """Returns their digest."""
        named = digest(statistics)
        others = [
            each for each in self._lately[hospital].items() if each[0] not in (named, instead_of)
        ]
        self._lately[hospital] = dict([*others, (named, statistics)][-_KEPT:])
        return named

    async def own(self, hospital: str, named: bytes | None) -> bytes:
        """Empty if it names none. Another hospital's are not found, whatever it names."""
        if named is None:
            return b""
        if not (statistics := self._lately[hospital].get(named)):
            filed = (snapshot.statistics_of(hospital) for snapshot in self._state.snapshots)
            if not (blob := next((each for each in filed if each and each.digest == named), None)):
                raise DeclinedError("not-found")
            statistics = bytes(await self._replicas.until_fetched(blob))
        self.remember(hospital, statistics)
        return statistics

    async def keep_for_good(self, hospital: str, snapshot: int, named: bytes) -> None:
        """Comes before its `Part` is proposed, so the log names none that are not durable."""
        if (version := self._state.snapshots[snapshot].version) is None:
            raise DeclinedError("not-ready")
        statistics = await self.own(hospital, named)
        await self._replicas.keep_for_good(Blob("statistics", str(version), named), statistics)
