"""Asks other servers for their result of the same work, until it is known whose result is right.

The first *witness* is in another zone, if one can be had. If it differs, a further server is asked,
in a third zone if there is one. `protocol/verdicts.py` judges the answers.

A sample does without a witness that fails or is late, as a check must not turn one machine's
failure into a gap. That witness is then left alone for long enough that such waits cost little.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitledger.config.timing import SUSPECT_S
from splitledger.protocol.entries import Computed, Differed
from splitledger.protocol.messages import Repeated
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network
from splitledger.protocol.standing import Standing
from splitledger.protocol.verdicts import is_confirmed, sides_by
from splitledger.system.concurrency import now_s, stop
from splitledger.trunk.differences import Differences
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.passes.admission import free_buffers

_REST_TIMES = 20  # as long as a witness has been awaited in vain

# Sends the work to a witness, which may take so many seconds over it.
Sending = Callable[[Channel, float], Awaitable[None]]


@dataclass
class Witnesses:
    _peers: Peers
    network: Network
    differences: Differences

    def __post_init__(self) -> None:
        self.name = self._peers.name
        self.took_s: dict[Computed, float] = {}  # the last witness, or more if it was given up
        self._turns = itertools.count()

    @property
    def others(self) -> list[str]:
        """The servers whose word would count."""
        return [each for each, standing in self._standings().items() if standing.is_sound]

    def can_be_had(self, is_needed: bool) -> bool:
        return bool(self._able(is_needed))

    def choose(self, involved: list[str], is_needed: bool, work: Computed) -> str | None:
        """Returns the next server to ask. Equally good ones take turns.

        A snapshot goes to those that check rounds, as they have its state at hand. Like a round, it
        is confirmed by an outvoted server that agrees, if no other can be had.
        """
        peers, machines, able = self._peers, self._peers.machines, self._able(is_needed)
        if work == "snapshot" and not able:
            able = {s: of for s, of in self._standings().items() if of is Standing.OUTVOTED}

        def rank(server: str) -> tuple[bool, int, int]:
            with_it = [*involved, server]
            apart = -machines.count_zones(with_it), -machines.count_machines(with_it)
            return able[server] is not Standing.FIT, *apart

        others = [each for each in able if each not in involved]
        least = min(map(rank, others), default=None)
        best = [each for each in others if rank(each) == least]
        if work == "snapshot":
            return min(best, key=peers.successors(self.name).index, default=None)
        return best[next(self._turns) % len(best)] if best else None

    def rest(self, server: str, waited_s: float) -> None:
        self._peers.rest(server, "witness", max(SUSPECT_S, _REST_TIMES * waited_s))

    def _standings(self) -> dict[str, Standing]:
        peers = self._peers
        return {each: peers.standing(each, "witness") for each in peers.ring(self.name)[1:]}

    def _able(self, is_needed: bool) -> dict[str, Standing]:
        standings = self._standings().items()
        return {s: of for s, of in standings if (of.can_work if is_needed else of is Standing.FIT)}


@dataclass(eq=False)
class Poll:
    """The check of one result. The first witness sets to work at once, beside this server."""

    _witnesses: Witnesses
    _work: Computed
    _seen: int  # as in `Differed`
    _send: Sending | None  # until it is closed
    _usual_s: float  # for which a witness is awaited, unless the last one took longer
    _until_s: float  # when the result is of no more use
    _is_needed: bool  # it may not be used unchecked

    def __post_init__(self) -> None:
        self._asked: dict[str, asyncio.Task[bytes | None]] = {}
        self._asked_s = self._late_s = now_s()
        self.has_differed = False
        self._ask_another()

    async def confirms(self, own: bytes) -> bool:
        """Returns False if no witness has answered. Raises if the result must not be used."""
        witnesses, name = self._witnesses, self._witnesses.name
        while True:
            answers = (
                (server, task.result()) for server, task in self._asked.items() if task.done()
            )
            results = {name: own} | {server: result for server, result in answers if result}
            self.has_differed = len(sides := sides_by(results)) > 1
            if is_confirmed(name, sides) or len(results) > 2 or not await self._hear_more():
                break
        if self.has_differed:
            witnesses.differences.report(Differed(self._work, sides, self._seen))
        if is_confirmed(name, sides):
            return True
        if self.has_differed or self._is_needed:
            raise DeclinedError("miscomputed" if self.has_differed else "not-ready")
        return False

    async def aclose(self) -> None:
        """Returns once nothing reads the work's memory any more."""
        self._send = None  # as the error of a task that is cancelled may keep this poll alive
        await stop(*self._asked.values())

    async def _hear_more(self) -> bool:
        """Returns False if no further answer is worth waiting for."""
        awaited = {server: task for server, task in self._asked.items() if not task.done()}
        wait_s = self._late_s - now_s()
        if not awaited or now_s() >= self._late_s:
            for server in awaited:
                self._witnesses.rest(server, waited_s := self._late_s - self._asked_s)
                self._witnesses.took_s[self._work] = waited_s
            if (self._is_needed or self.has_differed) and self._ask_another():
                return True
            if not (awaited and self._is_needed):
                return False
            wait_s = SUSPECT_S  # after which another may be there
        await asyncio.wait(awaited.values(), timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
        return True

    def _ask_another(self) -> bool:
        witnesses, left_s = self._witnesses, max(0.0, self._until_s - now_s())
        involved, is_needed = [witnesses.name, *self._asked], self._is_needed or self.has_differed
        if server := witnesses.choose(involved, is_needed, self._work):
            wait_s = min(max(self._usual_s, 2 * witnesses.took_s.get(self._work, 0)), left_s / 2)
            self._asked_s, self._late_s = now_s(), now_s() + wait_s
            asking = self._answer_of(server, left_s if self._is_needed else 2 * wait_s)
            self._asked[server] = asyncio.create_task(asking)
        return bool(server)

    async def _answer_of(self, server: str, patience_s: float) -> bytes | None:
        began_s = now_s()
        try:
            async with self._witnesses.network.dial(server) as channel:
                assert self._send
                await self._send(channel, patience_s)
                answer = await channel.receive(Repeated)
        except BaseException as error:
            free_buffers(error)
            if not isinstance(error, LinkError):
                raise
            self._witnesses.rest(server, now_s() - began_s)
            return None
        self._witnesses.took_s[self._work] = now_s() - began_s
        return answer.digest
