"""What every node does beside its work, so that it trusts the right peers and is trusted by them.

It keeps its lists of revoked certificates fresh, warns before its own certificate expires, and says
what stands in the way when nobody will talk to it. It then waits: a renewal needs no restart.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
from collections.abc import Awaitable, Callable

from splitledger.config.timing import (
    CORE_REVOCATIONS_EVERY_S,
    EXPIRY_WARNING_EVERY_S,
    HOSPITAL_REVOCATIONS_EVERY_S,
    LOOK_S,
    REVOCATIONS_RETRY_S,
    timing,
)
from splitledger.identity.credentials import RENEW
from splitledger.protocol.messages import Revoked
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import Waits, now_s, race
from splitledger.transport.network import TlsNetwork
from splitledger.transport.resting import doze

log = logging.getLogger(__name__)


Asking = Callable[[str], Awaitable[Revoked]]


async def keep_up(network: TlsNetwork, waits: Waits, through: Asking | None = None) -> None:
    """A hospital asks `through` its boundary."""
    every_s = HOSPITAL_REVOCATIONS_EVERY_S if through else CORE_REVOCATIONS_EVERY_S
    asking = _keep_asking(network, through or network.swap_lists, every_s)
    await race(asking, watch(network, waits))


async def _keep_asking(network: TlsNetwork, ask: Asking, every_s: float) -> None:
    name = network.trust.own.name
    for turn in itertools.count(random.randrange(1 << 16)):
        pause_s = every_s
        if others := [server for server in network.servers if server != name]:
            pause_s = REVOCATIONS_RETRY_S
            with contextlib.suppress(LinkError, TimeoutError):
                async with asyncio.timeout(5 * timing().silence_s):
                    lists = await ask(others[turn % len(others)])
                await network.trust.revocations.take(lists)
                pause_s = every_s
        await doze(pause_s)


async def watch(network: TlsNetwork, waits: Waits) -> None:
    """The part of `keep_up` that dials nobody."""
    warned_s = -math.inf
    while True:
        network.trust.revocations.read_again()
        await network.trust.revocations.save()
        own = network.trust.own
        if own.expires_soon and not own.has_expired and now_s() - warned_s > EXPIRY_WARNING_EVERY_S:
            warned_s = now_s()
            log.warning("its certificate expires on %s. %s.", own.expiry, RENEW)
        if obstacle := network.trust.obstacle:
            with waits.on(obstacle):
                while network.trust.obstacle == obstacle:
                    await asyncio.sleep(LOOK_S)
                    network.trust.revocations.read_again()
        await doze(LOOK_S)
