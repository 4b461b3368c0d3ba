"""`splitledger upgrade` at an operator: who could switch, and the order to do so.

The operator's machine is a site like any other, so its kit switches too.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.node import role_of
from splitledger.config.timing import LOOK_S, ORDER_PATIENCE_S
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import write_private
from splitledger.identity.switch_order import SwitchOrder
from splitledger.jobs import commands
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.switching import programs
from splitledger.jobs.switching.machine import Machine, ready_in
from splitledger.operations.operator import Operator
from splitledger.protocol.messages import AskRevoked, Revoked, Sighting
from splitledger.protocol.ports import LinkError, OtherReleaseError
from splitledger.protocol.release import QUEUE, RUNNING, Release, release_in
from splitledger.protocol.sightings import latest
from splitledger.protocol.switching import choice, deaf_members, objection
from splitledger.system.concurrency import every, now_s


class Survey(NamedTuple):
    names: list[str]  # of the nodes that have a part in some job, or have called lately
    seen: dict[str, Sighting]
    ordered: Release | None


class Ordering(contextlib.ExitStack):
    def __init__(self, copy: QueueReplica) -> None:
        super().__init__()
        self._copy, self._machine = copy, Machine(copy.config.name, copy.node_file)
        self._operator = Operator(copy.config, QUEUE)
        self.callback(self._operator.close)
        self._operator.network.learn(copy.servers)
        self._revocations = self._operator.network.trust.revocations
        self._order: SwitchOrder = self._revocations.switch

    async def follow_an_order(self) -> None:
        """Another operator may have given one, or an earlier command that was cut short."""

        async def hear(server: str) -> None:
            if lists := await self._operator.ask(server, AskRevoked(), Revoked):
                await self._revocations.take(lists)

        await every(map(hear, self._copy.servers))
        if (ordered := self._order.release) and ordered > RUNNING:
            ready = ready_in(await self._machine.verdicts())
            if chosen := choice(ordered, RUNNING, ready):
                await self._machine.switch(ready[chosen], chosen, self._order)
            raise BadInputError(
                f"The alliance has been ordered to switch to {ordered}. Install that release in a "
                f"folder in {programs.releases_folder()}, and run this command again."
            )

    async def survey(self) -> Survey:
        copy = self._copy
        async with commands.up_to_date(copy, needs_the_ledger=False):
            self._operator.network.learn(copy.servers)
            statuses = await self._operator.survey()
        seen = latest(status.releases for status in statuses.values() if status)
        jobs = (job for job in copy.queue.jobs if not job.is_over)
        sites = {site for job in jobs for site in job.job.hospitals if job.holds(site)}
        sites |= {name for name in seen if role_of(name) == "hospital"}
        return Survey([*sorted(sites), *copy.servers, *MEMBERS], seen, self._order.release)

    def objection(self, release: Release, seen: Mapping[str, Sighting]) -> str:
        return objection(release, self._copy.servers, self._copy.machines, seen)

    async def give(self, version: str) -> tuple[Release, Survey | None]:
        """Returns the release, and how things stood unless it had been ordered before."""
        copy, authorities = self._copy, commands.authorities_of(self._copy)
        authorities.require_those_of(copy.config.run)
        release, survey, signed = await self._release_numbered(version), None, self._order.content
        if release != self._order.release:
            survey = await self.survey()
            if why := self.objection(release, survey.seen):
                raise FatalError(f"Nothing has been ordered, because {why}.")
            signed = authorities.order_switch(release)
        servers = copy.servers
        await hand_out(release, servers, lambda to: self._hand(to, signed), copy.survive_a_loss)
        write_private(self._order.path, signed)
        if release > RUNNING:
            programs.note_switch(copy.credentials.enrolment, release)
        return release, survey

    async def _release_numbered(self, version: str) -> Release:
        """Only the program itself knows its wire."""
        for known in filter(None, (self._order.release, RUNNING)):
            if version == known.version:
                return known
        if tuple(map(int, version.split("."))) < RUNNING[1:]:
            raise BadInputError(
                f"`--to` cannot be {version}, as this machine runs {RUNNING.version}, and no node "
                "can go back. Name a later release."
            )
        verdicts = await self._machine.verdicts()
        if found := [each for each in ready_in(verdicts) if each.version == version]:
            return found[0]
        tried = "".join(f" {of.describe(at, RUNNING)}." for at, of in verdicts.items())
        raise BadInputError(
            f"This machine could not switch to {version}, and would lose touch with the servers. "
            f"Check `--to`, or install that release in a folder in {programs.releases_folder()}."
            f"{tried}"
        )

    async def _hand(self, server: str, signed: bytes) -> Release | None:
        """Returns the order that the server now has on its disk, or the release that it runs."""
        try:
            async with self._operator.network.dial(server) as channel:
                await channel.send(replace(self._revocations.lists, switch=signed))
                return self._order.release_in((await channel.receive(Revoked)).switch)
        except OtherReleaseError as error:
            return release_in(error.release)
        except LinkError:
            return None


async def require_members_to_hear(copy: QueueReplica, revoked: str) -> None:
    """Raises if a member that is late for an upgrade would let the revoked node write on."""
    with contextlib.closing(Operator(copy.config, QUEUE)) as operator:
        operator.network.learn(copy.servers)
        statuses = await operator.survey(but=revoked)
    seen = latest(status.releases for status in statuses.values() if status)
    if deaf := ", ".join(name for name in deaf_members(seen) if name != revoked):
        raise FatalError(
            f"The servers have the revocation, but {revoked} is not shut out yet, as {deaf} runs "
            "an earlier release, and cannot hear of it. Upgrade or stop that member."
        )


async def hand_out(
    release: Release,
    servers: Collection[str],
    hand: Callable[[str], Awaitable[Release | None]],
    survive_a_loss: Callable[[Collection[str]], bool],
) -> None:
    """Returns once servers in two zones have the order. Every other node hears it from those."""
    holders, until_s = set[str](), now_s() + ORDER_PATIENCE_S
    while True:
        asked = [server for server in servers if server not in holders]
        answers = zip(asked, await every(map(hand, asked)), strict=True)
        holders |= {server for server, its in answers if its and its >= release}
        if holders and survive_a_loss(holders):
            return
        if now_s() > until_s:
            raise FatalError(
                "Too few trunk servers have confirmed the order, so it may or may not take effect. "
                "Run the command again when more servers answer."
            )
        await asyncio.sleep(LOOK_S)
