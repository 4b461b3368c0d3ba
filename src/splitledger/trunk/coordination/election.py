"""Elects a coordinator. A server proposes `Elect`, and the first proposal in the log wins.

Servers that are no longer led stand one after another (`Peers.successors`). Each first asks
the others whether they have lost the coordinator too, as in Raft's pre-vote. So one that is itself
cut off unseats nobody.

Most servers may be dead, so most of those that answer are enough. But a group that is cut off from
the other servers agrees too, and two such groups would unseat each other for ever. Both read the
log, so a coordinator that misses several servers writes `Preside` there. While it does, only a
stronger group elects another.

A coordinator whose commits are late asks to be replaced, but it cannot tell whose fault that is. If
the ledger is slow for the candidate too, the coordinator is given the time of a few such commits.
If the ledger has just stood still, the coordinator is given the time to notice that it works again.
"""

import asyncio
import contextlib
import logging
import math
from asyncio import FIRST_COMPLETED
from collections.abc import Collection
from dataclasses import dataclass

from splitledger.config.timing import ANSWER_S, CANDIDATES_APART_S, GRACE_S, LOOK_S, RETRY_S, timing
from splitledger.protocol.entries import Elect
from splitledger.protocol.machines import FEWEST_ZONES
from splitledger.protocol.messages import PreVote, PreVoted
from splitledger.protocol.ports import LinkError, Network
from splitledger.protocol.state import State
from splitledger.system.concurrency import now_s, race, stop
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers

log = logging.getLogger(__name__)

_SLOW_COMMITS = 3


def strength(state: State, group: Collection[str]) -> tuple[int, int]:
    """Ranks a group of servers: first by whether it has the zones that a step needs."""
    return min(FEWEST_ZONES, state.roster.machines.count_zones(group)), len(group)


@dataclass
class Election:
    _state: State
    _reader: LogReader
    _peers: Peers
    _attachment: Attachment
    _network: Network

    def __post_init__(self) -> None:
        self._presided_at, self._presided_s = 0, -math.inf

    async def run(self) -> None:
        state, elections, stand_at_s = self._state, -1, 0.0
        while True:
            await asyncio.sleep(RETRY_S)
            if state.presided_at != self._presided_at:
                self._presided_at, self._presided_s = state.presided_at, now_s()
            if state.elections != elections or not self._reader.ready:
                self._attachment.expect_a_call()
                # The coordinator needs time to dial.
                elections, stand_at_s = state.elections, now_s() + timing().failover_s
            elif self._attachment.is_led or not self._may_stand():
                stand_at_s = now_s() + RETRY_S
            elif now_s() >= stand_at_s + CANDIDATES_APART_S * self._candidates_ahead():
                is_wanted = await self._could_do_better() and await self._others_agree()
                if is_wanted and state.elections == elections:
                    log.warning(
                        "tries to become the coordinator, because %s no longer acts as one",
                        state.coordinator,
                    )
                    await self._reader.propose(Elect(self._peers.name, elections + 1))
                stand_at_s = now_s() + CANDIDATES_APART_S

    def answer(self) -> PreVoted:
        return PreVoted(agrees=self._attachment.doubts)

    def is_next(self) -> bool:
        """Whether this server would be the first to stand, if the coordinator were lost now."""
        return self._reader.ready and self._may_stand() and not self._candidates_ahead()

    def _may_stand(self) -> bool:
        state, name = self._state, self._peers.name
        return bool(state.terms) and state.coordinator != name and not self._peers.is_outvoted(name)

    def _candidates_ahead(self) -> int:
        return self._peers.successors(self._state.coordinator).index(self._peers.name)

    def _others(self) -> list[str]:
        return self._peers.ring(self._peers.name)[1:]

    def _is_outweighed(self, group: Collection[str]) -> bool:
        """Whether the log shows that the coordinator is at work with a group at least as strong."""
        state, said = self._state, self._state.presiding
        is_new = state.presided_at != self._presided_at
        if not said or said.election != state.elections or state.coordinator in group:
            return False
        is_recent = is_new or now_s() - self._presided_s < timing().failover_s
        return is_recent and (said.zones, said.servers) >= strength(state, group)

    async def _could_do_better(self) -> bool:
        """Whether the coordinator is silent, or stays unfit while this server gets entries in."""
        attachment, began_s = self._attachment, now_s()

        async def until_silent() -> None:
            while now_s() - attachment.beat_s < LOOK_S:
                await asyncio.sleep(RETRY_S)

        async def commit() -> None:
            for _ in range(_SLOW_COMMITS):
                asked_s = now_s()
                if await self._reader.propose(None) and now_s() - asked_s < LOOK_S:
                    if (left_s := self._reader.stall_ended_s + GRACE_S - now_s()) > 0:
                        await asyncio.sleep(left_s)
                    return
                await asyncio.sleep(LOOK_S)  # for a heartbeat to tell of the coordinator's commit

        if attachment.beat_s > attachment.fit_s:
            await race(until_silent(), commit())
        return attachment.fit_s <= began_s

    async def _others_agree(self) -> bool:
        """Most of those that answer, or that answer soon after the first."""
        self._network.learn(self._state.roster.addresses)  # no heartbeat may have told them yet
        others, answers = self._others(), list[bool]()
        group = [self._peers.name]

        async def ask(server: str) -> None:
            with contextlib.suppress(LinkError):
                async with self._network.dial(server) as channel:
                    await channel.send(PreVote())
                    answers.append(agrees := (await channel.receive(PreVoted)).agrees)
                    group.extend([server] * agrees)

        asking = {asyncio.create_task(ask(server)) for server in others}
        try:
            # The silence of a server that has been retired meanwhile is not waited out.
            while asking and not answers and others == self._others():
                _, asking = await asyncio.wait(asking, timeout=RETRY_S, return_when=FIRST_COMPLETED)
            if asking:
                _, asking = await asyncio.wait(asking, timeout=RETRY_S)
            if asking and self._is_outweighed(group):  # distant servers may yet make it stronger
                await asyncio.wait(asking, timeout=ANSWER_S / 2)
        finally:
            await stop(*asking)
        return not others or (2 * sum(answers) > len(answers) and not self._is_outweighed(group))
