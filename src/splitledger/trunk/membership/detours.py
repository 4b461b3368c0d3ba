"""Reaches other servers through a ledger member, where a cut link would otherwise stop training.

Most cuts need no *detour*, as the servers that are left do the work. Members have the ledger to
keep, so a server takes a detour in only two cases:

- It is *cut off:* the servers that it reaches, and that have room, are not in two zones. No step
  could be saved, so all its conversations with the other servers take detours.
- The servers that it does not reach could have every replica of a blob. No round could be closed,
  so it fetches such a blob by a detour (`trunk/replicas/placement.py`).

Heartbeats and failed replicas only prompt a server to look. It then tries its own links, and takes
a detour only if that has answered while the direct link has not. No step's safety rests on this.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from typing import NoReturn

from splitledger.config.job import MEMBERS
from splitledger.config.timing import (
    HEARTBEAT_S,
    LOOK_S,
    RETRY_S,
    SUSPECT_S,
    timing,
)
from splitledger.protocol.machines import FEWEST_ZONES
from splitledger.protocol.messages import Examine, Examined
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    Handler,
    Incoming,
    LinkError,
    Network,
    Outgoing,
)
from splitledger.system.concurrency import every, now_s, race
from splitledger.trunk.membership.peers import Peers

log = logging.getLogger(__name__)

_DIRECT = ""


class Detours:
    """A `Network` that takes the detours which `run` has found."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._ways: dict[str, str | None] = {}  # by server: a member, `_DIRECT`, or none at all
        self._taken: Mapping[str, str] = {}  # the detours that all conversations take
        self._under_way: dict[asyncio.Timeout, tuple[str, str]] = {}  # with whom, and which way

    @property
    def servers(self) -> list[str]:
        return self._network.servers

    def learn(self, addresses: Mapping[str, str]) -> None:
        self._network.learn(addresses)

    @property
    def has_pools(self) -> bool:
        return self._network.has_pools

    def outgoing(self) -> Outgoing:
        return self._network.outgoing()

    def incoming(self, is_expected: Callable[[int], bool]) -> Incoming:
        return self._network.incoming(is_expected)

    @property
    def link_bytes_s(self) -> float:
        return self._network.link_bytes_s

    async def serve(self, handler: Handler) -> None:
        await self._network.serve(handler)

    @contextlib.asynccontextmanager
    async def dial(self, peer: str, purpose: str = "") -> AsyncIterator[Channel]:
        way, limit = self._taken.get(peer, _DIRECT), asyncio.timeout(None)
        try:
            async with limit:
                if not purpose:
                    self._under_way[limit] = peer, way
                async with self._network.dial(peer, purpose or way) as channel:
                    yield channel
        except TimeoutError:
            if not limit.expired():
                raise
            raise LinkError(f"{peer} is now reached another way") from None
        finally:
            self._under_way.pop(limit, None)

    async def run(self, peers: Peers, reads_the_ledger: Callable[[], bool]) -> NoReturn:
        """Tries the links at once when it has a new doubt, and then ever more seldom."""
        known, due_s, pause_s = set[str](), 0.0, HEARTBEAT_S
        await asyncio.sleep(timing().out_of_touch_s)  # until the first heartbeat, all are in doubt
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            known &= (doubted := self._doubted(peers))
            if doubted - known:
                due_s, pause_s = now_s(), HEARTBEAT_S
            if doubted and now_s() >= due_s and (reads_the_ledger() or peers.detours):
                await every(self._try(peers, server) for server in peers.ring(peers.name)[1:])
                known, due_s = doubted, now_s() + pause_s
                pause_s = min(2 * pause_s, SUSPECT_S)
                if peers.detours:  # whose member may fail in its turn
                    due_s = min(due_s, now_s() + LOOK_S)
            elif not doubted:
                self._ways.clear()

    def _doubted(self, peers: Peers) -> set[str]:
        """Returns the servers that may be out of reach, if a detour could be needed for that."""
        zone_of, others = peers.machines.zone_of, {*peers.holders} - {peers.name}
        suspected = {server for server in others if peers.is_suspected(server)}
        unheard = {server for server in others if not peers.is_lately_heard(server)}
        if not (doubted := suspected | unheard | peers.detours.keys()):
            return doubted
        # Replicas go to one server after another, so a whole zone is suspected only slowly.
        zones = set(map(zone_of, suspected - unheard))
        beside = {server for server in others if zone_of(server) in zones}
        matters = _is_cut_off(peers, doubted | beside) or _may_hold_all(peers, doubted)
        return doubted if peers.detours or matters else set()

    async def _try(self, peers: Peers, server: str) -> None:
        self._ways[server] = await self._way_to(server)
        beyond = [s for s in peers.ring(0) if self._ways.get(s, _DIRECT) != _DIRECT]
        is_cut_off = _is_cut_off(peers, beyond)
        is_needed = is_cut_off or _may_hold_all(peers, beyond)
        detours = {each: way for each in beyond if is_needed and (way := self._ways[each])}
        for each in sorted(detours.keys() - peers.detours.keys()):
            log.warning("reaches %s only through %s. Mend the link to it", each, detours[each])
        peers.detours, self._taken = detours, detours if is_cut_off else {}
        for limit, (peer, way) in list(self._under_way.items()):
            if way != self._taken.get(peer, _DIRECT) or (not way and peer in detours):
                # A detour still works, so only a conversation that never ends is made to leave it.
                limit.reschedule(now_s() + (SUSPECT_S if way else 0))
                del self._under_way[limit]

    async def _way_to(self, server: str) -> str | None:
        """Returns the first way that answers. The direct link has a head start."""

        async def once_it_answers(way: str) -> str:
            if way:
                await asyncio.sleep(timing().silence_s / 4 + RETRY_S * (way != before))
            while True:
                with contextlib.suppress(LinkError):  # it is tried again
                    async with self._network.dial(server, way) as channel:
                        await channel.send(Examine())
                        with contextlib.suppress(DeclinedError):  # which is an answer too
                            await channel.receive(Examined)
                    return way
                await asyncio.sleep(timing().silence_s if way else HEARTBEAT_S)

        before = self._ways.get(server)
        asking = map(once_it_answers, (_DIRECT, *MEMBERS))
        return await race(*asking, asyncio.sleep(timing().silence_s))


def _is_cut_off(peers: Peers, beyond: Collection[str]) -> bool:
    keepers = peers.keepers(0)
    near = [server for server in keepers if server not in beyond and peers.has_room(server)]
    return not peers.machines.are_enough(near, FEWEST_ZONES, keepers)


def _may_hold_all(peers: Peers, servers: Collection[str]) -> bool:
    return peers.machines.are_enough(servers, FEWEST_ZONES, peers.ring(0))
