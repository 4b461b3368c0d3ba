"""How a node that has missed `splitledger recover` follows the others into the new generation.

It asks the members themselves whether they use a generation that it has been offered. The first
members to use one were summoned by the operator: see `identity/succession.py`.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import NoReturn

from splitledger.config.timing import GIVE_UP_S, LOOK_S
from splitledger.identity.credentials import Credentials
from splitledger.identity.revocations import Revocations
from splitledger.ledger.gateway import Gateway, MemberError, open_session
from splitledger.system.concurrency import race
from splitledger.transport.resting import doze


async def commits_in(member: Gateway, generation: int) -> bool:
    """Whether that member's cluster commits, and is of that generation. Raises `MemberError`."""
    its = await member.bootstrap_of((await member.probe()).cluster_id)
    return (its.job, its.generation) == ("", generation)


async def keep_entering(
    revocations: Revocations, is_in_use: Callable[[int], Awaitable[bool]]
) -> NoReturn:
    while True:
        for number, signed in revocations.succession.offers.items():
            if await is_in_use(number):
                await revocations.enter(signed)
        await doze(LOOK_S)


async def until_replaced(
    rank: tuple[int, bool],
    revocations: Revocations,
    credentials: Credentials,
    addresses: Iterable[str],
) -> None:
    """Returns once this node's generation is beyond `rank`. `addresses` are the members'."""

    async def watch(address: str) -> None:
        async def is_in_use(number: int) -> bool:
            with contextlib.suppress(MemberError, OSError):  # it asks again
                tls = revocations.guard(credentials.client_context())
                async with open_session(tls) as session, asyncio.timeout(2 * GIVE_UP_S):
                    return await commits_in(Gateway(session, address), number)
            return False

        await keep_entering(revocations, is_in_use)

    await race(revocations.until_later_than(*rank), *map(watch, addresses))
