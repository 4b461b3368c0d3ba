"""Brings the queue and the ledgers of release 0.2.0 into the one ledger."""

import asyncio
from collections.abc import Awaitable, Callable

from splitledger.config.node import NodeConfig
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.protocol.messages import Message
from splitledger.protocol.notices import Imported
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.turns import Turn
from splitledger.transport.network import TlsNetwork

# Puts a run's entries after a position in the ledger. It may raise `LedgerUnavailableError`.
Carry = Callable[[str, int, list[bytes]], Awaitable[Turn]]


async def imported(copy: Copy, contacts: Contacts, carry: Carry) -> Imported | str:
    return Imported(copy.config.run)


def holds_back(copy: Copy) -> bool:
    return False


async def answer(copy: Copy, channel: Channel, opening: Message) -> None:
    raise DeclinedError("forbidden")


async def at_a_member(config: NodeConfig, network: TlsNetwork) -> None:
    await asyncio.Event().wait()
