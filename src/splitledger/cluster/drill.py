"""Fires the job's events, each once, from outside the nodes.

An event is remembered before it is fired, so a run that resumes does not fire it again. A fault
lasts for its `for_s`, but once the final snapshot is complete there is nothing left to disturb, and
it is lifted within a few seconds so that its node can catch up.
"""

import asyncio
import collections
import contextlib
import itertools
import logging
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splitledger.cluster import disks
from splitledger.cluster.links import Links
from splitledger.cluster.logbook import Fired, Logbook
from splitledger.cluster.processes import NodeProcess
from splitledger.cluster.progress import Progress
from splitledger.config.folder import RunFolder
from splitledger.config.job import Event, Job
from splitledger.config.node import role_of
from splitledger.errors import FatalError
from splitledger.identity.credentials import Credentials
from splitledger.ledger.gateway import Gateway, MemberError, open_session
from splitledger.ledger.member.rules import QUORUM
from splitledger.operations.operator import Operator
from splitledger.protocol.steps import digest
from splitledger.system.clock import time_of_day_s
from splitledger.system.concurrency import Signal, race

log = logging.getLogger(__name__)

_LINGER_S = 5.0
_ROLLBACK_SHARE = 0.15  # how much of the job a rolled-back disk lacks, if that much has been saved


@dataclass
class Drill:
    _job: Job
    _folder: RunFolder
    _logbook: Logbook
    _nodes: dict[str, NodeProcess]
    _links: Links
    _operator: Operator
    _progress: Progress
    _changed: Signal

    def __post_init__(self) -> None:
        self._tasks = asyncio.TaskGroup()
        self._disks = {name: asyncio.Lock() for name in self._nodes}
        self._copies: dict[tuple[Event, str], asyncio.Task[None]] = {}  # for rollbacks to come
        vanishings = (each for each in self._logbook.fired if each.event.action == "vanish")
        self._vanished = [name for each in vanishings for name in each.nodes]
        for name in self._vanished:  # before a resumed run could start them again
            self._nodes[name].vanish()

    async def run(self) -> None:
        """Returns when every event has been fired and every fault is over."""
        events = self._unfired()
        async with self._tasks:
            for name in self._vanished:
                self._tasks.create_task(self._vanish(self._nodes[name], 0))
            for event in dict.fromkeys(events):
                if event.action == "rollback":
                    for name in self._job.targets(event.target or ""):
                        copying = self._keep_earlier_copy(event, self._nodes[name])
                        self._copies[event, name] = self._tasks.create_task(copying)
            for share, together in itertools.groupby(events, key=lambda event: event.at):
                await self._fire(share, list(together))
        await asyncio.to_thread(disks.wipe, self._folder.launcher / "earlier")

    def _unfired(self) -> list[Event]:
        """Told by their content, because the job's events may be edited before it resumes."""
        fired = collections.Counter(each.event for each in self._logbook.fired)
        events = []
        for event in self._job.event:
            fired[event] -= 1
            if fired[event] < 0:
                events.append(event)
        return sorted(events, key=lambda event: event.at)

    async def _fire(self, share: float, events: list[Event]) -> None:
        await self._changed.until(lambda: self._progress.has_reached(share))
        for (event, _), copying in self._copies.items():
            if event in events:
                await copying
        roles = filter(self._job.is_a_role, {event.target or "" for event in events})
        holders = {role: [await self._holder_of(role)] for role in sorted(roles)}
        firings = []
        for event in events:
            names = holders.get(target := event.target or "") or self._job.targets(target)
            firings.append(Fired(event, names, time_of_day_s(), self._progress.saved))
        self._logbook.fired += firings
        self._logbook.save(self._folder)
        for fired in firings:
            log.info("at step %s: %s", f"{fired.saved:,}", describe(fired))
            if fired.event.action == "snapshot":
                self._tasks.create_task(self._operator.snapshot())
            for name in fired.nodes:
                self._tasks.create_task(self._strike(fired.event, self._nodes[name]))

    async def _strike(self, event: Event, node: NodeProcess) -> None:
        """Each fault takes effect before its first `await`, and so in the order of the file."""
        match event.action:
            case "pause":
                async with node.paused():
                    await self._last(event.for_s)
            case "slow":
                await race(node.keep_slowing(), self._last(event.for_s))
            case "isolate" | "mute" | "deafen":
                target = event.target or ""
                inside = self._job.targets(target) if self._job.is_a_zone(target) else [node.name]
                cut = self._links.cut(inside, event.action != "deafen", event.action != "mute")
                with cut, self._logbook.outage(node.name, restarts=False):
                    await self._last(event.for_s)
            case "vanish":
                await self._vanish(node, event.for_s)
            case _:
                async with node.down():
                    await asyncio.gather(self._harm_disk(event, node), self._last(event.for_s))
                    if event.action != "kill" and role_of(node.name) == "hospital":
                        # It has forgotten the log. If every node has, only the launcher can notice,
                        # and it must before this hospital is told anything from another.
                        await self._changed.until(self._progress.has_checked_a_server)

    async def _last(self, for_s: float) -> None:
        async def linger() -> None:
            await self._changed.until(lambda: self._logbook.completed)
            await asyncio.sleep(_LINGER_S)

        await race(asyncio.sleep(for_s), linger())

    async def _harm_disk(self, event: Event, node: NodeProcess) -> None:
        state, copy = self._folder.state(node.name), self._copy_path(event, node)
        async with self._disks[node.name]:
            if event.action == "wipe":
                await _on_disk(lambda: disks.wipe(state))
            elif event.action == "rollback" and copy.exists():  # unless its twin has used it
                await _on_disk(lambda: disks.roll_back(state, copy))
            elif event.action == "damage":
                chance = random.Random(f"{self._job.seed} {event.at} {node.name}")
                await _on_disk(lambda: disks.damage(state, chance))

    async def _keep_earlier_copy(self, event: Event, node: NodeProcess) -> None:
        """A hospital that is ahead of the others is copied sooner, while it has steps to lose."""
        share, progress = max(event.at / 2, event.at - _ROLLBACK_SHARE), self._progress

        def is_due() -> bool:
            if (status := progress.newest) and node.name in status.saved_by_hospital:
                saved = status.saved_by_hospital[node.name]
                if saved + 1 > share * status.steps_by_hospital[node.name]:
                    return True
            return progress.has_reached(share)

        await self._changed.until(is_due)
        if not (copy := self._copy_path(event, node)).exists():
            async with self._disks[node.name], node.paused():
                await _on_disk(lambda: disks.keep_copy(self._folder.state(node.name), copy))

    def _copy_path(self, event: Event, node: NodeProcess) -> Path:
        label = digest(msgspec.json.encode(event)).hex()[:8]
        return self._folder.launcher / "earlier" / f"{node.name}-{label}"

    async def _vanish(self, node: NodeProcess, retired_after_s: float) -> None:
        with self._logbook.outage(node.name, restarts=True):
            node.vanish()
            left = [role_of(name) for name, each in self._nodes.items() if not each.is_gone]
            if left.count("trunk") < 1 or left.count("ledger") < QUORUM:
                raise FatalError(
                    f"With {node.name} gone permanently, the run can never finish: it needs a "
                    "trunk server and three ledger members. Remove some `vanish` events from the "
                    "job."
                )
            if role_of(node.name) != "ledger":
                await self._last(retired_after_s)
                await self._operator.retire(node.name)

    async def _holder_of(self, role: str) -> str:
        if role == "leader":
            return await self._leader()
        return (await self._operator.as_of_now()).coordinator

    async def _leader(self) -> str:
        """The member that leads now. While none does, nothing is saved, and the event can wait."""
        tls = Credentials(self._folder.credentials(self._job.members[0])).client_context()
        async with open_session(tls) as session:

            async def until_it_leads(member: str) -> str:
                gateway = Gateway(session, self._links.listens[member])
                while True:
                    with contextlib.suppress(MemberError):
                        status = await gateway.status()
                        if status.leader == status.header.member_id:
                            return member
                    await asyncio.sleep(0.05)

            return await race(*map(until_it_leads, self._job.members))


def describe(fired: Fired) -> str:
    event = fired.event
    is_role = event.target in ("leader", "coordinator") and fired.nodes != [event.target]
    target = f"the {event.target}, {fired.nodes[0]}," if is_role else event.target
    lasting = f"for {event.for_s:g} s" if event.action not in ("snapshot", "vanish") else None
    return " ".join(filter(None, (event.action, target, lasting))).rstrip(",")


async def _on_disk(work: Callable[[], None]) -> None:
    try:
        await asyncio.to_thread(work)
    except OSError as error:
        raise FatalError(f"The drill cannot change a node's folder: {error}.") from None
