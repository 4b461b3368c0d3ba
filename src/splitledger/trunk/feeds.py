"""Tells a hospital what the log has decided.

A hospital's *feed* is the facts that concern it, numbered. It asks for those after the last that it
has, and the answer is held back until there is one. This is the only way in which it learns the
outcome of a step: in log order, and only once that is replicated.
"""

from dataclasses import dataclass

from splitledger.protocol.messages import Follow, News, Snapshots
from splitledger.protocol.ports import KEEPALIVE_S, DeclinedError
from splitledger.trunk.archive import Archive
from splitledger.trunk.attendance import Attendance
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.peers import LIVE_S, Peers
from splitledger.trunk.replication import Replication
from splitledger.trunk.shares import Shares

_NEWS_ITEMS = 64
_NO_NEWS_S = 1.0  # how long a hospital may wait to be told that nothing has happened


@dataclass
class Feeds:
    _archive: Archive
    _peers: Peers
    _replication: Replication
    _log_reader: LogReader
    _attendance: Attendance
    _shares: Shares

    async def news(self, hospital: str, follow: Follow) -> News:
        await self._until_there_is_news(hospital, follow)
        await self._require_same_log(hospital, follow)
        items = self._archive.feed(hospital, follow.heard, _NEWS_ITEMS)
        patience_s = KEEPALIVE_S if self._peers.is_cut_off else LIVE_S
        if items and not await self._replication.until_replicated(items[-1].position, patience_s):
            raise DeclinedError("not-ready")
        return News(
            items=items,
            more=self._archive.feed_lengths[hospital] > follow.heard + len(items),
            loads=self._loads(),
            addresses=self._archive.state.roster.addresses,
        )

    async def snapshots(self, hospital: str) -> Snapshots:
        state, replication = self._archive.state, self._replication
        told = [snapshot.as_told_to(hospital) for snapshot in state.snapshots]
        if not (
            self._log_reader.ready and await replication.until_replicated(state.position, LIVE_S)
        ):
            raise DeclinedError("not-ready")
        return Snapshots(state.terms, told)

    async def _until_there_is_news(self, hospital: str, follow: Follow) -> None:
        """A fact, or a change in which servers are ready. A newcomer is answered soon anyway."""
        is_regular = self._attendance.is_here(hospital) and self._log_reader.ready
        self._attendance.came(hospital)
        lengths, ready = self._archive.feed_lengths, self._peers.ready
        await self._archive.changed.until(
            lambda: lengths[hospital] > follow.heard or self._peers.ready is not ready,
            _NO_NEWS_S if is_regular else KEEPALIVE_S,
        )

    async def _require_same_log(self, hospital: str, follow: Follow) -> None:
        """This server must have read the log as far as the hospital has heard, and the same one."""
        state = self._archive.state
        if not self._log_reader.ready:
            raise DeclinedError("not-ready")
        if state.position < follow.position:  # it takes an entry to see where the log ends
            await self._shares.entries.take(hospital)
        if await self._log_reader.contradicts(follow.position, follow.chain_hash):
            raise DeclinedError("forked")
        if state.position < follow.position:
            raise DeclinedError("not-ready")

    def _loads(self) -> dict[str, float]:
        """Of the servers to which a hospital may bring its steps."""
        peers = self._peers
        loads = peers.loads() | {peers.name: peers.own_health().load}
        return {name: load for name, load in loads.items() if not peers.is_draining(name)}
