"""How members that have no etcd running talk to each other.

A waiting member keeps a *recovery endpoint* on the port that its etcd would use for peers, so an
answer from it shows that no etcd is running there. Each wait has a random *nonce*. An invitation
is good only for the nonce that it names, so whoever accepts has run no etcd since it showed its
disk. A member answers only those of its own generation.

Every question is put on a new connection, by the member's address. So the host of an invitation
reaches only the machines that are its guests *now*, and each guest checks the host in the same way.
A machine that has been replaced can be neither.

A member that is down must not hold the others up, and one that is slow or far must not pass for
down. So the wait for a nonce is short, but follows how long that member's last answer took.
"""

import asyncio
import contextlib
import errno
import io
import secrets
import socket
import ssl
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from typing import NoReturn, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from splitledger.config.node import Member, role_of, split_address
from splitledger.config.timing import (
    LOG_TRANSFER_S,
    LONGEST_MEMBER_PATIENCE_S,
    MEMBER_ANSWER_S,
    MEMBER_RETRY_S,
)
from splitledger.errors import BadInputError
from splitledger.identity.credentials import peer_certificate
from splitledger.ledger.layout import Bootstrap
from splitledger.ledger.member.pace import Pace
from splitledger.ledger.member.rules import Found
from splitledger.system.concurrency import now_s

Reply = TypeVar("Reply")

_BAD_ADDRESS = (errno.EADDRINUSE, errno.EADDRNOTAVAIL, errno.EACCES)
_LONGEST_TRANSFER_S = 8 * LOG_TRANSFER_S


class Invitation(msgspec.Struct, frozen=True):
    """One waiting member asks others to bootstrap a cluster with it, from this copy of the log."""

    host: str
    nonces: dict[str, str]  # by member
    token: str  # from which etcd derives the cluster's ID and the first member IDs
    bootstrap: Bootstrap
    carried: list[bytes]
    pace: Pace = Pace()


class RecoveryEndpoint:
    """This member's own endpoint, which is open during one wait for a cluster."""

    def __init__(self, name: str, members: "RecoveryEndpoints") -> None:
        self.nonce = secrets.token_hex(8)
        self.found: Found | None = None  # until it has read its disk, and may take part
        self.invitation: asyncio.Future[Invitation] = asyncio.get_running_loop().create_future()
        self._name = name
        self._members = members

    def accept(self, invitation: Invitation) -> bool:
        """One invitation at most: accepting it ends the wait."""
        if self.invitation.done() or invitation.nonces.get(self._name) != self.nonce:
            return False
        self.invitation.set_result(invitation)
        return True

    @contextlib.asynccontextmanager
    async def open(self, address: str, tls: ssl.SSLContext) -> AsyncIterator[None]:
        application = web.Application(client_max_size=1 << 30)
        application.router.add_post(self._members.path_of("{question}"), self._answer)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.2)
        await runner.setup()
        try:
            site = web.TCPSite(runner, *split_address(address), ssl_context=tls)
            try:
                await site.start()
            except (OSError, OverflowError) as error:
                is_mistaken = isinstance(error, socket.gaierror | OverflowError)
                if not is_mistaken and getattr(error, "errno", None) not in _BAD_ADDRESS:
                    raise  # such as a want of descriptors, which passes
                raise BadInputError(
                    f"Cannot listen on {address}: {error}. Set `listen_peer` to a free address."
                ) from None
            yield
        finally:
            self.invitation.cancel()
            await runner.cleanup()

    async def _answer(self, request: web.Request) -> web.Response:
        connection = request.get_extra_info("ssl_object")
        if connection is None or role_of(peer_certificate(connection).name) != "ledger":
            raise web.HTTPForbidden
        body = await request.read()
        if self.invitation.done():
            raise web.HTTPGone
        reply: object
        match request.match_info["question"]:
            case "nonce":
                reply = self.nonce
            case "disk" if self.found and msgspec.msgpack.decode(body) == self.nonce:
                reply = self.found
            case "invitation":
                invitation = msgspec.msgpack.decode(body, type=Invitation)
                host, nonce = invitation.host, invitation.nonces[invitation.host]
                reply = await self._members.leads_to(host, nonce) and self.accept(invitation)
            case _:
                raise web.HTTPGone
        return web.Response(body=msgspec.msgpack.encode(reply))


@dataclass
class RecoveryEndpoints:
    """Calls the members' recovery endpoints. A closed or unreachable endpoint gives None."""

    _members: Mapping[str, Member]
    _generation: int
    _session: aiohttp.ClientSession  # which must dial afresh, if anything final rests on an answer

    def __post_init__(self) -> None:
        self._answer_s = dict.fromkeys(self._members, MEMBER_ANSWER_S)  # allowed for a nonce
        self._transfer_s: dict[tuple[str, str], float] = {}  # and a log, by member and question
        self._late: set[str] = set()

    def of_generation(self, generation: int) -> "RecoveryEndpoints":
        return RecoveryEndpoints(self._members, generation, self._session)

    def path_of(self, question: str) -> str:
        return f"/recovery/{self._generation}/{question}"

    async def leads_to(self, member: str, nonce: str) -> bool:
        """Whether that member's address leads to the machine that waits with this nonce."""
        return await self.nonces([member]) == {member: nonce}

    async def nonces(self, members: list[str]) -> dict[str, str]:
        """Returns the nonce of each of `members` that is waiting."""
        asking = (self._nonce(member, self._answer_s[member]) for member in members)
        nonces = await asyncio.gather(*asking)
        return {name: nonce for name, nonce in zip(members, nonces, strict=True) if nonce}

    async def keep_timing(self, member: str) -> NoReturn:
        """Whenever that member is late, finds out how long it needs. Nothing waits for this."""
        while True:
            if member in self._late:
                await self._nonce(member, LONGEST_MEMBER_PATIENCE_S)
                self._late.discard(member)
            await asyncio.sleep(MEMBER_RETRY_S)

    async def disk(self, member: str, nonce: str) -> Found | None:
        return await self._transfer(member, "disk", nonce, Found)

    async def invite(self, member: str, invitation: Invitation) -> bool | None:
        return await self._transfer(member, "invitation", invitation, bool)

    async def _nonce(self, member: str, within_s: float) -> str | None:
        asked_s, timeout = now_s(), aiohttp.ClientTimeout(total=within_s, sock_read=within_s)
        nonce = await self._ask(member, "nonce", None, str, timeout)
        took_s = now_s() - asked_s
        if nonce:
            self._answer_s[member] = min(MEMBER_ANSWER_S + 2 * took_s, LONGEST_MEMBER_PATIENCE_S)
        elif within_s >= self._answer_s[member]:  # or else it has been timed anew since we asked
            self._answer_s[member] = MEMBER_ANSWER_S
            if took_s > within_s / 2:
                self._late.add(member)
        return nonce

    async def _transfer(
        self, member: str, question: str, body: object, kind: type[Reply]
    ) -> Reply | None:
        """Puts a question that moves a copy of the log, which may be long for the link."""
        within_s = self._transfer_s.pop((member, question), LOG_TRANSFER_S)
        asked_s, silence_s = now_s(), within_s / 5
        timeout = aiohttp.ClientTimeout(total=within_s, sock_read=silence_s)
        reply = await self._ask(member, question, body, kind, timeout)
        if reply is None and now_s() - asked_s >= silence_s:
            self._transfer_s[member, question] = min(2 * within_s, _LONGEST_TRANSFER_S)
        return reply

    async def _ask(
        self,
        member: str,
        question: str,
        body: object,
        kind: type[Reply],
        timeout: aiohttp.ClientTimeout,
    ) -> Reply | None:
        url = f"https://{self._members[member].peer}{self.path_of(question)}"
        data = aiohttp.BytesIOPayload(io.BytesIO(msgspec.msgpack.encode(body)))
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with self._session.post(url, data=data, timeout=timeout) as response:
                if response.status == 200:
                    return msgspec.msgpack.decode(await response.read(), type=kind)
        return None
