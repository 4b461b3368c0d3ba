"""Carries a node's request for a new certificate to the operator, and the certificate back.

A node and the operator both only dial, so the trunk servers hold these for them. A server can
forge neither (`identity/renewals.py`). Both sides repeat them, so it needs them only in memory. It
stores a certificate all the same, for `revoke`: see `identity/renewed.py`.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from typing import NoReturn

from splitledger.config.node import role_of
from splitledger.config.timing import FIRST_RENEWAL_S, RENEWALS_EVERY_S, REVOCATIONS_DELAY_S, timing
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.identity.renewals import is_request_of, point_of, request_renewal, take_renewal
from splitledger.identity.revocations import Revocations
from splitledger.protocol.messages import AskRenewal, HeldRenewals, Renewed, SwapRenewals
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.transport.network import TlsNetwork

log = logging.getLogger(__name__)

Asking = Callable[[str, AskRenewal], Awaitable[Renewed]]

_MOST_KEYS = 2  # for one certificate. Any two already show that it has two holders.


class RenewalRelay:
    """A server's part. It holds a bounded amount for each certificate that was ever signed."""

    def __init__(self, credentials: Credentials, revocations: Revocations) -> None:
        self._credentials, self._revocations = credentials, revocations
        self._requests: dict[int, dict[bytes, AskRenewal]] = {}  # by serial number and new key
        self._signed: dict[tuple[str, bytes], Certificate] = {}  # by name and key

    async def answer(self, channel: Channel, opening: AskRenewal | SwapRenewals) -> None:
        await asyncio.sleep(REVOCATIONS_DELAY_S)
        if isinstance(opening, AskRenewal):
            asker = self._revocations.shown[int.from_bytes(channel.peer_serial)]
            await channel.send(self.hold(asker, opening))
        elif role_of(channel.peer) == "operator":
            told = filter(None, map(self._credentials.of_the_alliance, opening.certificates))
            await self._revocations.keep_renewed(told)
            await channel.send(self.swap(opening))
        else:
            raise DeclinedError("forbidden")

    def hold(self, asker: Certificate, request: AskRenewal) -> Renewed:
        if not is_request_of(asker, request):
            raise DeclinedError("forbidden")
        if len(held := self._requests.setdefault(asker.serial, {})) < _MOST_KEYS:
            held[request.key] = request
        signed = self._signed.get((asker.name, request.key))
        return Renewed(signed.der if signed and not self._revocations.include(signed) else b"")

    def swap(self, told: SwapRenewals) -> HeldRenewals:
        for signed in filter(None, map(self._credentials.of_the_alliance, told.certificates)):
            self._signed[signed.name, point_of(signed.key)] = signed
        requests = [each for held in self._requests.values() for each in held.values()]
        return HeldRenewals(requests, [each.der for each in self._revocations.shown.values()])


async def keep_renewing(
    network: TlsNetwork, credentials: Credentials, through: Asking | None = None
) -> NoReturn:
    """A node's part. It asks one server after another, so no single one can hide its request.

    A hospital asks `through` its boundary.
    """
    told, turn, patience_s = "", random.randrange(1 << 16), FIRST_RENEWAL_S
    while True:
        own, servers, turn = network.trust.own, network.servers, turn + 1
        pause_s = patience_s if own.is_due else RENEWALS_EVERY_S
        try:
            if told:  # an installation may have been cut short
                await asyncio.to_thread(credentials.require_valid, own.name)
            if own.is_due and servers and not network.trust.is_revoked:
                await renew_at(servers[turn % len(servers)], network, credentials, through)
                patience_s = min(2 * patience_s, RENEWALS_EVERY_S)
            told = ""
        except (LinkError, TimeoutError):  # the next server may answer
            pause_s = min(pause_s, 5 * FIRST_RENEWAL_S)
        except (OSError, BadInputError) as error:
            if str(error) != told:
                log.warning("cannot renew its certificate, and will keep trying: %s", error)
            told, pause_s = str(error), FIRST_RENEWAL_S
        await asyncio.sleep(pause_s)


async def renew_at(
    server: str, network: TlsNetwork, credentials: Credentials, through: Asking | None = None
) -> None:
    """Leaves this node's request at the server, and installs the answer if that has one."""

    async def ask(server: str, request: AskRenewal) -> Renewed:
        async with network.dial(server) as channel:
            await channel.send(request)
            return await channel.receive(Renewed)

    request = await asyncio.to_thread(request_renewal, credentials, network.trust.own)
    try:
        async with asyncio.timeout(5 * timing().silence_s):
            answer = await (through or ask)(server, request)
    except DeclinedError:
        network.close()  # its idle connections may show an earlier certificate
        raise
    if renewed := await asyncio.to_thread(take_renewal, credentials, request, answer.certificate):
        network.close()  # so that the servers are soon shown the new one
        log.warning(
            "has renewed its certificate until %s, with a new key. Back up %s again.",
            renewed.expiry,
            credentials.enrolment,
        )
