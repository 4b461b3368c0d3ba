"""Tells the trunk servers how a member is, as an operator reaches only those.

A member tells one server after another what it waits for. It learns of added servers in return, so
that it hears of revocations when the first servers have left. While it has a delay worth comparing,
it also tells the coordinator of that: see `protocol/stragglers.py`.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.config.timing import (
    CHECK_IN_EVERY_S,
    HEARTBEAT_S,
    LEAST_DELAY_S,
    MEMBER_PATIENCE_S,
)
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.monitoring.delays import Pulse
from splitledger.protocol.messages import Addresses, CheckIn, Delays
from splitledger.protocol.ports import LinkError, Network
from splitledger.system.concurrency import now_s, race
from splitledger.transport.resting import doze, until_stirred


@dataclass
class CheckingIn:
    _network: Network
    _others: Collection[Gateway]
    _check_in: Callable[[], CheckIn]
    _commit_s: Callable[[], float]  # how long its own etcd's commits take now
    _heed: Callable[[Addresses], None]  # is given each answer
    _is_answering: Callable[[str], bool] = lambda _: True  # whether that server has, lately

    def __post_init__(self) -> None:
        self._pulse = Pulse()
        self._coordinator = ""
        self._round_trips_s: dict[Gateway, float] = {}  # the shortest so far

    async def run(self) -> None:
        await race(self._go_round(), self._tell_delays(), self._time_the_way(), self._pulse.run())

    async def _go_round(self) -> None:
        """Servers that have left stay in the list, and each would hold up the news of a job."""
        for turn in itertools.count():
            await doze(CHECK_IN_EVERY_S)
            known = self._network.servers
            servers = [*filter(self._is_answering, known)] or known
            await self._tell(servers[turn % len(servers)], self._check_in())

    async def _tell_delays(self) -> None:
        while True:
            await until_stirred()
            await asyncio.sleep(HEARTBEAT_S)
            # A commit goes to the leader and from there to the others. Being far is not being slow.
            way_s = 2 * max(self._round_trips_s.values(), default=0.0)
            delays = Delays(self._pulse.waking_s, max(0.0, self._commit_s() - way_s))
            if self._coordinator and max(delays.waking_s, delays.writing_s) > LEAST_DELAY_S / 4:
                await self._tell(self._coordinator, replace(self._check_in(), delays=delays))

    async def _tell(self, server: str, check_in: CheckIn) -> None:
        with contextlib.suppress(LinkError):  # another server is told soon
            async with self._network.dial(server) as channel:
                await channel.send(check_in)
                answer = await channel.receive(Addresses)
            self._network.learn(answer.added)
            self._coordinator = answer.coordinator
            self._heed(answer)

    async def _time_the_way(self) -> None:
        for other in itertools.cycle(self._others):
            await until_stirred()
            await asyncio.sleep(CHECK_IN_EVERY_S / 2)
            with contextlib.suppress(MemberError, TimeoutError):  # it is timed at its next turn
                async with asyncio.timeout(MEMBER_PATIENCE_S):  # the first call must also dial
                    asked_s, _ = now_s(), await other.status()
                shortest_s = self._round_trips_s.get(other, math.inf)
                self._round_trips_s[other] = min(shortest_s, now_s() - asked_s)
