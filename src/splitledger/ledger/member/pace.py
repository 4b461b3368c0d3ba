"""The timeouts of a cluster that begins on slow disks.

etcd answers nothing while it syncs, and a vote must be synced. So if two members need most of an
election timeout for a sync, no leader lasts. etcd takes that timeout only as it starts. The members
therefore time their disks while they wait, and begin the next cluster at the pace of its quorum.
"""

from collections.abc import Iterable

import msgspec

from splitledger.config.timing import MEMBER_PATIENCE_S, timing
from splitledger.ledger.member.rules import QUORUM

_SYNCS_OF_AN_ELECTION = 4
_SYNCS_OF_A_START = 90  # it takes some 30 before it answers its peers, and 65 before it settles
_SLOWEST_SYNC_S = 10.0  # as etcd refuses an election timeout of over 50 s


class Pace(msgspec.Struct, frozen=True):
    sync_s: float = 0.0  # 0 if the usual timeouts will do

    @classmethod
    def of(cls, syncs_s: Iterable[float]) -> "Pace":
        sync_s = min(sorted(syncs_s)[QUORUM - 1], _SLOWEST_SYNC_S)
        return cls(sync_s if sync_s > timing().election_s / 2 else 0.0)

    @property
    def election_s(self) -> float:
        return max(timing().election_s, _SYNCS_OF_AN_ELECTION * self.sync_s)

    @property
    def starting_s(self) -> float:
        """How much longer than usual a new etcd may take to vote."""
        return _SYNCS_OF_A_START * self.sync_s

    @property
    def patience_s(self) -> float:
        """With an etcd that has voted, and does not commit."""
        return max(MEMBER_PATIENCE_S, 2 * self.election_s)
