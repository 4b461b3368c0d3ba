"""Tells a hospital what the log has decided.

A hospital's *feed* is the facts that concern it, numbered. It asks for those after the last that it
has, and the answer is held back until there is one. This is the only way in which it learns the
outcome of a step: in log order. A hospital that *stays* is told each further fact as it is decided,
for up to a second. Otherwise a fact could wait a round trip for the next request.

A server tells only what is on its own disk. So the servers' logs alone account for all that any
hospital has heard, which is what `verify` checks and `recover` keeps.
"""

import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.config.timing import KEEPALIVE_S, NO_NEWS_S
from splitledger.protocol.entries import Evaluation, encode
from splitledger.protocol.messages import MOST_NEWS, Follow, News, Snapshots
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.state import State
from splitledger.system.concurrency import now_s
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers

_NEWS_ITEMS = 64
_HELD_S = NO_NEWS_S - KEEPALIVE_S / 2


@dataclass
class Feeds:
    _archive: Archive
    _reader: LogReader
    _peers: Peers
    _is_in_touch: Callable[[], bool]
    _charge_for_an_entry: Callable[[str], Awaitable[None]]
    _founders: int | None = None  # how many hospitals the job began with, if it still takes steps

    async def answer(self, channel: Channel, follow: Follow, is_newcomer: bool) -> None:
        """Sends the next facts, and then further ones as they come if the hospital stays."""
        asked_s = now_s()
        for count in range(1, MOST_NEWS + 1):
            news = await self.news(channel.peer, follow, is_newcomer, now_s() - asked_s)
            # A hospital that is behind asks for each page, so that none piles up there.
            may_go_on = follow.stays and count < MOST_NEWS and now_s() < asked_s + _HELD_S
            goes_on = may_go_on and bool(news.items) and not news.more
            await channel.send(replace(news, goes_on=goes_on))
            if not goes_on:
                return
            follow = replace(follow, heard=follow.heard + len(news.items))

    async def news(
        self, hospital: str, follow: Follow, is_newcomer: bool, held_s: float = 0.0
    ) -> News:
        """A newcomer is answered soon in any case, as it may be waiting to hear who is ready."""
        archive, lengths = self._archive, self._archive.feed_lengths
        held_until_s = now_s() + (0 if is_newcomer else _HELD_S - held_s)
        state = archive.state
        was_settling = state.is_trained and not state.finished

        def has_news() -> bool:
            return lengths[hospital] > follow.heard or (was_settling and state.finished)

        unable = {*self._peers.unable()}
        while not await archive.until(has_news, KEEPALIVE_S):
            # The hospital's steps may be waiting at a server that has just turned out to be unable.
            is_urgent = not unable.issuperset(self._peers.unable())
            if now_s() > held_until_s or is_urgent or not self._is_in_touch():
                break
        await self._require_same_log(hospital, follow)
        if items := archive.feed(hospital, follow.heard, _NEWS_ITEMS):
            await self._until_written(items[-1].position)
        return News(
            items=items,
            more=lengths[hospital] > follow.heard + len(items),
            ready=self._peers.ready,
            addresses=archive.state.roster.addresses,
            version=archive.state.version,
            together=archive.state.roster.machines.shared(),
            length=lengths[hospital],
            unable=self._peers.unable(),
            homes=self._peers.plan.homes.get(hospital, []),
            is_settling=state.is_trained and not state.finished,
            limit=state.limit_of(hospital),
            newcomers=self._admitted_after(hospital),
            voters=self._voters(),
        )

    def _voters(self) -> list[str]:
        return [each for each in self._peers.holders if not self._peers.is_outvoted(each)]

    def _admitted_after(self, hospital: str) -> list[str]:
        state = self._archive.state
        later = [*itertools.islice(state.accounts, self._founders or len(state.accounts), None)]
        later = later[later.index(hospital) + 1 :] if hospital in later else later
        return [each for each in later if each not in state.retired]

    async def snapshots(self, hospital: str) -> Snapshots:
        state = self._archive.state
        if not self._reader.ready:
            raise DeclinedError("not-ready")
        snapshots = [each.as_told_to(hospital) for each in state.snapshots]
        evaluations = _evaluations_for(hospital, state)
        is_current = not self._reader.has_closed_log or (state.finished and not state.is_best_open)
        keepers = [] if is_current else self._peers.holders
        told = Snapshots(
            *(state.terms, snapshots, evaluations, state.may_change_best),
            is_current=is_current,
            keepers=keepers,
            is_closed=self._reader.has_closed_log,
            is_short=not is_current and bool(self._reader.lacks),
            voters=self._voters(),
            addresses=state.roster.addresses,
            together=state.roster.machines.shared(),
        )
        await self._until_written(state.position)
        return told

    async def _until_written(self, position: int) -> None:
        while not await self._archive.until_durable(position, KEEPALIVE_S):
            if not self._is_in_touch():
                raise DeclinedError("not-ready")

    async def _require_same_log(self, hospital: str, follow: Follow) -> None:
        """This server must have read the log as far as the hospital has heard, and the same one."""
        state = self._archive.state
        if not self._is_in_touch():
            raise DeclinedError("not-ready")
        if state.position < follow.position:  # it takes an entry to see where the log ends
            if hospital in state.retired:  # and a retired hospital may cause none
                raise DeclinedError("not-ready")
            await self._charge_for_an_entry(hospital)
        if await self._reader.contradicts(follow.position, follow.chain_hash):
            raise DeclinedError("forked")
        if state.position < follow.position:
            raise DeclinedError("not-ready")


def _evaluations_for(hospital: str, state: State) -> list[Evaluation]:
    """Only one that has shared is told. The others' are sorted, or their order would name them."""
    if hospital not in state.accounts or not (own := state.accounts[hospital].evaluation):
        return []
    others = (each for each in state.evaluations_of(own.snapshot) if each != own)
    return [own, *sorted((Evaluation("", own.snapshot, o.findings) for o in others), key=encode)]
