"""The supervisor: how a member that has no etcd running comes to have one.

A member cannot tell a good disk from an old one, and Raft is unsafe if a member forgets a vote or
an acknowledgement. So *no member ever votes on a disk that it found at start*. Every etcd process
begins on an empty folder, under an identity that no process has had before or will have again, and
so has nothing to forget. There are two ways in:

- **Join.** The other two commit without us. They strike off our old identity and take us in as a
  learner, which votes once it has caught up.
- **Bootstrap.** Two or three members are waiting. Every cluster needs two running members to
  commit, so no earlier one ever will again. They fence the trunk servers, choose a copy of the log
  by rules.py, and start a new cluster whose first write is that copy.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple

import aiohttp
from msgspec.structs import replace

from splitledger.concurrency import race
from splitledger.config.node import NodeConfig
from splitledger.config.timing import (
    BOOTSTRAP_APART_S,
    HIGH_WATER_MARK_S,
    LOCATE_S,
    MEMBER_RETRY_S,
    MEMBER_WRITE_S,
)
from splitledger.errors import FatalError
from splitledger.ledger.gateway import Gateway, MemberError, Peer
from splitledger.ledger.layout import BOOTSTRAP_REVISION, Bootstrap
from splitledger.ledger.member import rules
from splitledger.ledger.member.etcd import peer_url
from splitledger.ledger.member.recovery_endpoint import (
    Invitation,
    RecoveryEndpoint,
    RecoveryEndpoints,
)
from splitledger.ledger.member.rules import BootstrapFrom, Copy, Fetch, Stop, Verdict, Wait
from splitledger.ledger.member.whereabouts import Whereabouts
from splitledger.protocol.entries import Move
from splitledger.protocol.messages import AskHighWaterMark, FetchLog, HighWaterMark, Log
from splitledger.protocol.ports import LinkError, Network

log = logging.getLogger(__name__)


class Admission(NamedTuple):
    """An existing cluster of these members has taken us in as a learner."""

    members: list[str]
    peer_id: int


class Supervisor:
    def __init__(
        self,
        whereabouts: Whereabouts,
        session: aiohttp.ClientSession,
        network: Network,
        say_waiting: Callable[[str], None],
    ) -> None:
        self._whereabouts = whereabouts
        self._session = session
        self._network = network
        self._say_waiting = say_waiting
        self.endpoints = RecoveryEndpoints(whereabouts, session)

    @property
    def _config(self) -> NodeConfig:
        return self._whereabouts.config

    @property
    def others(self) -> list[Gateway]:
        return [Gateway(self._session, at.client) for at in self._whereabouts.others.values()]

    async def way_in(self, endpoint: RecoveryEndpoint) -> Invitation | Admission:
        """Waits until we can join a cluster, bootstrap one, or are invited to bootstrap one."""

        async def invited() -> Invitation:
            invitation = await endpoint.invitation
            self._whereabouts.suppose(invitation.moves)
            return invitation

        return await race(invited(), self._bootstrap(endpoint), self._join())

    async def _join(self) -> Admission:
        while not (admission := await self.try_to_join(within_s=None)):
            await asyncio.sleep(MEMBER_RETRY_S)
        return admission

    async def try_to_join(self, within_s: float | None) -> Admission | None:
        """Once, if the others are found to commit within that time. It needs nothing on disk."""
        try:
            async with asyncio.timeout(within_s):
                member = await race(*map(self._until_committing, self._whereabouts.others))
        except TimeoutError:
            return None
        try:
            return await self._be_admitted(member)
        except (MemberError, TimeoutError) as error:
            log.info("could not join through %s: %s", member.address, error)
            return None

    async def _until_committing(self, name: str) -> Gateway:
        """Waits until that member's cluster commits. It does so without us, who run no etcd."""
        patience_s = MEMBER_WRITE_S
        while True:
            member = Gateway(self._session, self._whereabouts.others[name].client)
            try:
                async with asyncio.timeout(patience_s):
                    if (await member.probe()).revision >= BOOTSTRAP_REVISION:
                        return member
            except TimeoutError:  # it may only be slow
                patience_s = min(patience_s + MEMBER_RETRY_S, 3 * MEMBER_WRITE_S)
            except MemberError:
                pass
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _be_admitted(self, member: Gateway) -> Admission:
        """Has the cluster strike off our old identities, and add a new one as a learner.

        We strike off only identities at our own address, which are dead for certain.

        We ask where the members are once more before our learner starts, in case we have been
        replaced meanwhile. If that happens later still, the others see our seat and bootstrap anew.
        """
        await self._refresh()
        url = peer_url(self._config, self._config.name)
        async with asyncio.timeout(3 * MEMBER_WRITE_S):
            for peer in self._by_name(await member.peers()).values():
                if url in peer.urls:
                    await member.remove(peer.id)
            peers = self._by_name(await member.add_learner(url))
        await self._refresh()
        return Admission(list(peers), peers[self._config.name].id)

    def strangers(self, peers: list[Peer]) -> list[Peer]:
        """The cluster's identities at an address that is no member's, as after a replacement."""
        urls = {peer_url(self._config, name) for name in self._config.members}
        return [peer for peer in peers if peer.urls[0] not in urls]

    def _by_name(self, peers: list[Peer]) -> dict[str, Peer]:
        """Raises if the cluster has a stranger, for nobody may join such a one."""
        own = self._config.name
        if stranger := next(iter(self.strangers(peers)), None):
            if stranger.name == own and own not in self._whereabouts.moves:
                raise FatalError(
                    f"The ledger knows {own} at another address. Run `splitledger replace` first."
                )
            raise MemberError(f"its cluster has a member at {stranger.urls[0]}, where none is")
        names = {peer_url(self._config, name): name for name in self._config.members}
        return {names[peer.urls[0]]: peer for peer in peers}

    async def _refresh(self) -> None:
        try:
            await asyncio.wait_for(self._whereabouts.refresh(), LOCATE_S)
        except TimeoutError:
            raise TimeoutError("no trunk server is ready to say where the members are") from None

    async def _bootstrap(self, endpoint: RecoveryEndpoint) -> Invitation:
        """Asks the rules again and again until they allow a bootstrap, and a guest accepts it."""
        shown = {endpoint.nonce: endpoint.copies}  # each waiting member's copies, by its nonce
        fetched: list[Copy] = []  # from a trunk server
        waited_turns = 0
        while True:
            nonces = {**await self.endpoints.nonces(), self._config.name: endpoint.nonce}
            match await self._verdict(nonces, shown, fetched):
                case Stop(why):
                    raise FatalError(
                        f"{why} More disks were lost at once than the run can survive, so saved "
                        "steps are lost. Put back newer state folders, or start a new run."
                    )
                case Fetch(server) as wanted:
                    self._say_waiting(f"the log from {server}, as no member's disk holds it")
                    fetched = await self._fetch(wanted)
                case Wait(on):
                    self._say_waiting(on)
                    waited_turns = 0
                case BootstrapFrom() if not endpoint.may_bootstrap_with(nonces):
                    self._say_waiting("the third ledger member, as its own etcd failed to start")
                case BootstrapFrom() if waited_turns < sorted(nonces).index(self._config.name):
                    self._say_waiting(f"{min(nonces)} to bootstrap the ledger")
                    waited_turns += 1
                    await asyncio.sleep(BOOTSTRAP_APART_S)
                case BootstrapFrom(copy):
                    invitation = _invitation(nonces, copy, self._whereabouts.moves)
                    if await self._invite(invitation):
                        return invitation
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _verdict(
        self, nonces: dict[str, str], shown: dict[str, list[Copy]], fetched: list[Copy]
    ) -> Verdict:
        """Gathers the disks and the high-water marks, and asks the rules. The order matters.

        The nonces are asked for again after the servers have reported. If they are the same,
        none of those members ran an etcd in between, so nothing can have been committed.
        """
        for member, nonce in nonces.items():
            if nonce not in shown:
                if (copies := await self.endpoints.copies(member, nonce)) is None:
                    return Wait(f"{member} to show its disk")
                shown[nonce] = copies
        for over in shown.keys() - set(nonces.values()):
            del shown[over]
        disks = {member: shown[nonce] for member, nonce in nonces.items()}
        marks = {copy.trimmed for disk in (*disks.values(), fetched) for copy in disk}
        # Alone we can bootstrap nothing, and must not fence servers that may be hard at work.
        # But we may be alone only because we look for the others where they never went.
        high_water_marks = {}
        if len(disks) > 1 or self._whereabouts.is_unsure:
            self._whereabouts.heed(high_water_marks := await self.high_water_marks(marks))
        if successor := self._whereabouts.successor:
            return Wait(f"the operator, who has given its place to the member at {successor}")
        for member, nonce in nonces.items():
            if member != self._config.name and await self.endpoints.nonce(member) != nonce:
                return Wait(f"{member}, which was here a moment ago")
        # A long log takes a while to check, and our recovery endpoint must go on answering.
        servers, reached = self._network.servers, self._whereabouts.progress.reached
        return await asyncio.to_thread(
            rules.decide, disks, high_water_marks, servers, fetched, reached
        )

    async def _fetch(self, wanted: Fetch) -> list[Copy]:
        """Nothing, if the server is gone or has yet to write it all. The rules check the rest."""
        entries: list[bytes] = []
        with contextlib.suppress(LinkError):
            while (position := wanted.copy.trimmed + len(entries)) < wanted.through:
                async with self._network.dial(wanted.server) as channel:
                    await channel.send(FetchLog(position))
                    page = await channel.receive(Log)
                if not page.entries:
                    return []
                entries += page.entries
            return [replace(wanted.copy, entries=entries)]
        return []

    async def high_water_marks(self, marks: Iterable[int] = ()) -> dict[str, HighWaterMark]:
        """Has each trunk server that answers fence itself, and say how far it has read."""
        question = AskHighWaterMark(tuple(marks))
        high_water_marks = {}

        async def hear(server: str) -> None:
            with contextlib.suppress(LinkError, TimeoutError):
                async with (
                    asyncio.timeout(HIGH_WATER_MARK_S),
                    self._network.dial(server) as channel,
                ):
                    await channel.send(question)
                    high_water_marks[server] = await channel.receive(HighWaterMark)

        await asyncio.gather(*map(hear, self._network.servers))
        return high_water_marks

    async def _invite(self, invitation: Invitation) -> bool:
        """One guest is enough: it and we have waited throughout, and the third can only join."""
        guests = [member for member in invitation.nonces if member != self._config.name]
        return any(await asyncio.gather(*(self.endpoints.invite(g, invitation) for g in guests)))


def _invitation(nonces: dict[str, str], copy: Copy, moves: dict[str, Move]) -> Invitation:
    lineage = (*copy.lineage, secrets.token_hex(8))
    bootstrap = Bootstrap(lineage, copy.trimmed, copy.position, copy.retired)
    return Invitation(nonces, bootstrap, copy.entries, moves)
