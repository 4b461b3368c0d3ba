"""Finds a member's way into a cluster: it joins a running cluster, or bootstraps a new one.

A member cannot tell a good disk from an old one, and Raft is unsafe if a member forgets a vote or
an acknowledgement. So *no member ever votes on a disk that it found at start*. Every etcd process
begins on an empty folder, under a member ID that no other process ever has, and so has
nothing to forget. There are two ways in:

- **Join.** The other three commit without us. They take us in as a learner, which votes once it
  has caught up (member_ids.py).
- **Bootstrap.** Three or four members are waiting. They choose a copy of the log by rules.py, and
  start a new cluster whose first write is that copy.

A member is whichever machine its address leads to. One that has been replaced finds that the
address leads elsewhere, and stays out. If it slept through its replacement after it had looked, the
guests of its invitation look again, and so does it before its learner is promoted.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitledger.config.node import NodeConfig
from splitledger.config.timing import (
    BOOTSTRAP_APART_S,
    LONGEST_MEMBER_PATIENCE_S,
    MEMBER_RETRY_S,
    MEMBER_WRITE_S,
)
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member import member_ids, rules
from splitledger.ledger.member.member_ids import Admission
from splitledger.ledger.member.pace import Pace
from splitledger.ledger.member.recovery_endpoint import (
    Invitation,
    RecoveryEndpoint,
    RecoveryEndpoints,
)
from splitledger.ledger.member.rules import BootstrapFrom, Found, Wait
from splitledger.ledger.patience import Patience
from splitledger.ledger.succession import commits_in
from splitledger.protocol.generations import Generation
from splitledger.system.concurrency import now_s, race

log = logging.getLogger(__name__)

_CALLS_TO_JOIN = 11


@dataclass
class Startup:
    _config: NodeConfig
    _generation: Generation
    _others: dict[str, Gateway]
    _endpoints: RecoveryEndpoints
    _read_disk: Callable[[], Awaitable[Found]]
    _say_waiting: Callable[[str], None]
    found: Found | None = None  # on the disk, while the member waits

    async def way_in(self, endpoint: RecoveryEndpoint) -> Invitation | Admission:
        """Waits until we can join a cluster, or have accepted an invitation to bootstrap one."""

        async def invited() -> Invitation:
            return await endpoint.invitation

        timing = map(self._endpoints.keep_timing, self._config.members)
        try:
            return await race(invited(), self._bootstrap(endpoint), self._join(endpoint), *timing)
        finally:
            self.found = None

    async def _is_the_member(self, nonces: dict[str, str], endpoint: RecoveryEndpoint) -> bool:
        name = self._config.name
        if nonces.get(name) == endpoint.nonce:
            return True
        self._say_waiting(
            f"its address, {self._config.members[name].peer}, to lead to this machine. Check the "
            "DNS entry and the firewall. If another machine has replaced this one, turn this one "
            "off"
        )
        await asyncio.sleep(MEMBER_RETRY_S)
        return False

    async def _join(self, endpoint: RecoveryEndpoint) -> Admission:
        """It needs nothing from the disk."""
        name, members = self._config.name, self._config.members
        patience = Patience(6 * MEMBER_WRITE_S, 2 * LONGEST_MEMBER_PATIENCE_S)
        while True:
            quickly = map(self._until_committing, self._others.values())
            member = await race(*quickly, self._until_any_commits_slowly())
            asked_s = now_s()
            if await self._is_the_member(await self._endpoints.nonces([name]), endpoint):
                try:
                    # On a starved machine, each call may take as long as the one to itself.
                    async with patience.attempt(_CALLS_TO_JOIN * (now_s() - asked_s)):
                        admission = await member_ids.be_admitted(name, members, member)
                        if await self._commits_for_us(member):  # or we slept through a `recover`
                            return admission
                except (MemberError, TimeoutError) as error:
                    why = str(error) or "it did not answer in time"
                    log.info("could not join through %s: %s", member.address, why)
                    await asyncio.sleep(MEMBER_RETRY_S)

    async def _until_committing(self, member: Gateway) -> Gateway:
        """Waits until that member's cluster commits. It does so without us, who run no etcd."""
        patience_s = MEMBER_WRITE_S
        while True:
            try:
                async with asyncio.timeout(patience_s):
                    if await self._commits_for_us(member):
                        return member
            except TimeoutError:  # it may only be slow
                patience_s = min(patience_s + MEMBER_RETRY_S, 3 * MEMBER_WRITE_S)
            except MemberError:
                pass
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _until_any_commits_slowly(self) -> Gateway:
        """Gives one member at a time far longer, while the short calls notice a healed link."""
        await asyncio.sleep(3 * MEMBER_WRITE_S)
        while True:
            for member in self._others.values():
                with contextlib.suppress(MemberError, TimeoutError):  # the next one is asked
                    async with asyncio.timeout(LONGEST_MEMBER_PATIENCE_S):
                        if await self._commits_for_us(member):
                            return member
                await asyncio.sleep(MEMBER_WRITE_S)

    async def _commits_for_us(self, member: Gateway) -> bool:
        return await commits_in(member, self._generation.number)

    async def _bootstrap(self, endpoint: RecoveryEndpoint) -> Invitation:
        """Asks the rules again and again until they allow a bootstrap, and enough accept it."""
        name, found = self._config.name, await self._read_disk()
        self.found = found
        shown = {endpoint.nonce: found}  # each waiting member's disk, by its nonce
        waited_turns = 0
        while True:
            nonces = await self._endpoints.nonces(list(self._config.members))
            if not await self._is_the_member(nonces, endpoint):
                endpoint.found = None
                continue
            endpoint.found = shown[endpoint.nonce] = found
            shown = await self._disks_shown(nonces, shown)
            nonces = {member: nonce for member, nonce in nonces.items() if nonce in shown}
            disks = {member: shown[nonce] for member, nonce in nonces.items()}
            match rules.decide(disks, self._generation):
                case Wait(on):
                    self._say_waiting(on)
                    waited_turns = 0
                case BootstrapFrom() if waited_turns < sorted(nonces).index(name):
                    self._say_waiting(f"{min(nonces)} to bootstrap the ledger")
                    waited_turns += 1
                    await asyncio.sleep(BOOTSTRAP_APART_S)
                case BootstrapFrom(bootstrap, carried):
                    pace = Pace.of(disk.sync_s for disk in disks.values())
                    token = secrets.token_hex(8)
                    invitation = Invitation(name, nonces, token, bootstrap, carried, pace)
                    if await self._invite(invitation, disks) and endpoint.accept(invitation):
                        return invitation
            await asyncio.sleep(MEMBER_RETRY_S)

    async def _disks_shown(
        self, nonces: dict[str, str], before: dict[str, Found]
    ) -> dict[str, Found]:
        async def disk(member: str, nonce: str) -> Found | None:
            return before.get(nonce) or await self._endpoints.disk(member, nonce)

        disks = await asyncio.gather(*(disk(member, nonce) for member, nonce in nonces.items()))
        return {nonce: found for nonce, found in zip(nonces.values(), disks, strict=True) if found}

    async def _invite(self, invitation: Invitation, disks: dict[str, Found]) -> bool:
        """All hosts ask in one order, so that two at once do not get half of the guests each.

        A guest that does not accept may have voted since it showed its disk. So those that accept
        must be enough by themselves.
        """
        current = dict(disks)
        for guest in sorted(invitation.nonces.keys() - {self._config.name}, reverse=True):
            if not await self._endpoints.invite(guest, invitation):
                del current[guest]
            if rules.awaited_beside(current):
                return False
        return True
