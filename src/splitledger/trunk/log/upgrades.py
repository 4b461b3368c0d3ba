"""Keeps a server from reading on in a log that a later release has taken over.

A release skips an entry or a notice that it cannot decode, as anybody may have written garbage. So
a server of a later release writes `Upgraded` before anything else, and a server of an earlier one
stops reading there until it is upgraded too.

But one server's key is enough to write that entry, and a liar must not stop all the others. So a
server that meets the entry asks them, and their handshakes show which wire they speak. It reads on
if most speak its own, and at most one speaks another: a single server can save no step. Each server
that is upgraded writes the entry again, so the second one stops the rest.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

from splitledger.config.timing import ANSWER_S, timing
from splitledger.protocol.entries import announced_wire
from splitledger.protocol.ports import LinkError, OtherReleaseError
from splitledger.protocol.release import RELEASE, WIRE, may_read_on
from splitledger.system.concurrency import Waits, every

log = logging.getLogger(__name__)

_AWAITED = (
    "an upgrade, because the log says that only a later release may read on, and this server runs "
    f"{RELEASE}. If no server has been upgraded, start the other servers"
)


def first_for_a_later_release(entries: Iterable[bytes]) -> int | None:
    """Returns the index of the first entry that this release may not simply read past."""
    return next((at for at, entry in enumerate(entries) if announced_wire(entry) > WIRE), None)


@dataclass
class Upgrades:
    _others: Callable[[], list[str]]
    _call: Callable[[str], Awaitable[object]]  # has any conversation with that server
    _waits: Waits
    is_awaited: bool = False

    async def until_it_may_read_on(self) -> None:
        if await self._may_read_on():
            return
        log.warning("stops reading the log, and waits for %s", _AWAITED)
        self.is_awaited = True
        try:
            with self._waits.on(_AWAITED):
                while not await self._may_read_on():
                    await asyncio.sleep(ANSWER_S)
        finally:
            self.is_awaited = False
        log.info("reads on, as the other servers have not been upgraded either")

    async def _may_read_on(self) -> bool:
        others, alike, unlike = self._others(), set[str](), set[str]()
        servers = 1 + len(others)

        async def ask(server: str) -> None:
            try:
                await self._call(server)
                alike.add(server)
            except OtherReleaseError:
                unlike.add(server)
            except (LinkError, OSError):
                return
            # The rest could not change the answer, and a liar among them might never give one.
            is_settled = may_read_on(servers, 1 + len(alike), len(others) - len(alike))
            if is_settled and not patience.expired():
                patience.reschedule(0)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * timing().silence_s) as patience:
                await every(map(ask, others))
        return may_read_on(servers, 1 + len(alike), len(unlike))
