"""Noticing that somebody has written to etcd what no trunk server would.

Any server's key can do anything to etcd, and one such write can leave the log unreadable for good.
Nothing is repaired in place. Each member sees it in its own etcd and gives that up, and the ledger
is bootstrapped anew, from the trunk servers' logs if need be. A stray change of membership shows in
process.py, as a member that has been replaced does.
"""

import asyncio
import contextlib
import re
from dataclasses import dataclass

from splitledger.concurrency import now_s, race
from splitledger.config.timing import ALL_UNREADY_S, GIVE_UP_S, STRAYS_EVERY_S
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, KeyValue, MemberError
from splitledger.ledger.member import rules
from splitledger.ledger.member.supervisor import Supervisor
from splitledger.ledger.member.whereabouts import Whereabouts
from splitledger.protocol.ports import DamagedError, Network

_WANTS_A_USER = re.compile("CommonName of client|user name is empty|permission denied")


@dataclass
class Strays:
    _own: Gateway
    _supervisor: Supervisor
    _whereabouts: Whereabouts
    _network: Network

    async def until_spoilt(self) -> str:
        """Returns what has been done to our etcd."""
        return await race(self._until_stray_value(), self._until_locked(), self._until_gap())

    async def _until_stray_value(self) -> str:
        revision = layout.BOOTSTRAP_REVISION + 1
        while True:
            with contextlib.suppress(MemberError):
                async with self._own.watch(revision, every_key=True) as watch:
                    is_open = True
                    while is_open:
                        for changes in await watch.read():
                            for event in changes.events:
                                if not _is_entry(event.kv):
                                    return f"revision {event.kv.mod_revision} is a stray write"
                                revision = event.kv.mod_revision
                            revision = max(revision, changes.compact_revision)
                            is_open = is_open and not changes.canceled
            await asyncio.sleep(STRAYS_EVERY_S)

    async def _until_locked(self) -> str:
        while True:
            await asyncio.sleep(STRAYS_EVERY_S)
            try:
                async with asyncio.timeout(GIVE_UP_S):
                    if any("alarm" in error for error in (await self._own.status()).errors):
                        return "a stray write has raised an alarm in it"
                    await self._own.read_constant(layout.BOOTSTRAP_KEY)
            except (MemberError, TimeoutError) as error:
                if _WANTS_A_USER.search(str(error)):
                    return "a stray write has turned its authentication on"

    async def _until_gap(self) -> str:
        while True:
            await asyncio.sleep(ALL_UNREADY_S)
            if now_s() - self._whereabouts.located_s < ALL_UNREADY_S:
                continue
            with contextlib.suppress(MemberError, DamagedError, TimeoutError):
                if trimmed := await asyncio.wait_for(self._trimmed(), GIVE_UP_S):
                    said, reached = (
                        await self._supervisor.high_water_marks(),
                        self._whereabouts.progress.reached,
                    )
                    if rules.has_gap(trimmed, said, self._network.servers, reached):
                        return f"it is trimmed to position {trimmed}, which no server has read"

    async def _trimmed(self) -> int:
        bootstrap = layout.read_bootstrap(await self._own.read_constant(layout.BOOTSTRAP_KEY))
        # A watch from the bootstrap on yields that at once, or else where the history now begins.
        async with self._own.watch(layout.BOOTSTRAP_REVISION) as watch:
            while True:
                for changes in await watch.read():
                    if changes.compact_revision > layout.BOOTSTRAP_REVISION + 1:
                        return bootstrap.position_at(changes.compact_revision) - 1
                    if changes.events or changes.canceled:
                        return bootstrap.trimmed


def _is_entry(written: KeyValue) -> bool:
    try:
        layout.strip_checksum(written.value)
    except DamagedError:
        return False
    return written.key == layout.LOG_KEY
