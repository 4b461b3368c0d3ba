"""Times leases by another machine's clock too, as a suspended machine's own may show no pause.

A server notes the others' last *readings* as it grants a step. Once it has read the step's `Save`
in the log, it asks one of them again. The first reading was taken before the grant, and the second
after the commit, so no more time has passed between those than between the two readings. Only two
readings of one process are ever compared, so the clocks need not agree.

The nearest server on another machine is asked, and a further one whenever an answer is late. A job
on one machine has no other clock.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Mapping
from dataclasses import dataclass

from splitledger.config.timing import HEARTBEAT_S, LOOK_S, RETRY_S, SUSPECT_S
from splitledger.protocol.messages import AskClock, Clock
from splitledger.protocol.ports import LinkError, Network
from splitledger.system.concurrency import now_s, stop
from splitledger.trunk.membership.peers import Peers

_BLUR_S = 2 * HEARTBEAT_S  # by which a reading may be old as it comes. So little shows no pause.

Readings = Mapping[str, tuple[Clock, float]]  # by server, each with the time at which it came here


@dataclass
class Clocks:
    _peers: Peers
    _network: Network

    @property
    def readings(self) -> Readings:
        """Later readings leave these as they are."""
        return self._peers.clocks

    @property
    def are_several(self) -> bool:
        return self._peers.machines.count_machines(self._peers.holders) > 1

    async def latest_s(self, since: Readings, until_s: float) -> float:
        """Returns the latest that this server's clock could show now, had it never stood still.

        That is infinity if no server that `since` names answers by `until_s`, or while it is live.
        It is minus infinity if the other clock shows no pause.
        """
        asked: dict[asyncio.Task[Clock], str] = {}
        try:
            while (others := self._others()) and now_s() < until_s:
                unasked = (each for each in others if each not in asked.values())
                if server := next(unasked, None):
                    asked[asyncio.create_task(self._ask(server))] = server
                if not (awaited := [task for task in asked if not task.done()]):
                    break  # as each has been restarted since
                wait_s = min(until_s - now_s(), RETRY_S if server else LOOK_S)
                done, _ = await asyncio.wait(
                    awaited, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in filter(done.__contains__, awaited):
                    clock, (then, heard_s) = task.result(), since.get(asked[task], (None, 0.0))
                    if then and then.began_s == clock.began_s:
                        for late in itertools.takewhile(lambda t: t is not task, awaited):  # noqa: B023
                            self._peers.rest(asked[late], "timer", SUSPECT_S)
                        latest_s = heard_s + clock.now_s - then.now_s
                        return latest_s if latest_s > now_s() + _BLUR_S else -math.inf
                hoped_for = (asked[task] for task in awaited if asked[task] in since)
                if not (server or any(map(self._peers.is_live, hoped_for))):
                    break
        finally:
            await stop(*asked)
        return math.inf if others else -math.inf

    def _others(self) -> list[str]:
        peers, machines = self._peers, self._peers.machines
        host, zone = machines.host_of(peers.name), machines.zone_of(peers.name)
        others = (each for each in peers.ring(peers.name) if machines.host_of(each) != host)
        return sorted(
            others, key=lambda s: (peers.standing(s, "timer"), machines.zone_of(s) != zone)
        )

    async def _ask(self, server: str) -> Clock:
        while True:
            with contextlib.suppress(LinkError):
                async with self._network.dial(server) as channel:
                    await channel.send(AskClock())
                    clock = await channel.receive(Clock)
                self._peers.note_clocks({server: clock})
                return clock
            await asyncio.sleep(LOOK_S)
