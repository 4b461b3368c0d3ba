"""An operator's connection to a live run: it asks the trunk servers, and proposes log entries.

Any server that is ready will do, unless it has read less of the log than an earlier answer showed.
So a question goes to all at once, and the first good answer counts. Nothing here gives up: while no
server answers it keeps asking, and the caller sets a limit.
"""

import asyncio
from collections.abc import Callable, Container, Iterable
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.timing import LOOK_S, RETRY_S
from splitledger.errors import ClosedError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Mark, Order, Retire
from splitledger.protocol.messages import (
    Done,
    Inspect,
    LookAround,
    Message,
    Propose,
    RaftRole,
    Revoked,
    Status,
    Surroundings,
)
from splitledger.protocol.ports import DeclinedError, LinkError, M
from splitledger.protocol.snapshots import MOST_MARKS, Snapshot
from splitledger.system.concurrency import race, stop
from splitledger.transport.network import TlsNetwork

_SEE_JOBS = "A later job's folder is jobs/NAME: see `splitledger jobs DIR`."
JOB_HAS_FINISHED = f"This job has finished, so it accepts no more commands. {_SEE_JOBS}"
JOB_IS_CLOSED = f"This job has ended or waits for its turn, so it accepts no commands. {_SEE_JOBS}"

_MOST_NONCES = 1000  # from one server, so that a liar cannot make the summons too long to send


class Operator:
    def __init__(self, config: NodeConfig, job: str | None = None) -> None:
        credentials = Credentials(Path(config.credentials))
        credentials.require_valid(config.name)
        self.network = TlsNetwork.of(config, credentials, job=job)
        self.run, self.zones = config.run, config.zones
        self.nonces: set[bytes] = set()  # of the running nodes, as `revoke` has last heard
        self._marking = asyncio.Lock()
        self._position = 0  # of the last status that it went by

    def close(self) -> None:
        self.network.close()

    async def ask(self, server: str, question: Message, answer: type[M]) -> M | None:
        """None if it does not answer."""
        try:
            async with self.network.dial(server) as channel:
                await channel.send(question)
                return await channel.receive(answer)
        except LinkError as error:
            if isinstance(error, DeclinedError) and error.reason == "closed":
                raise ClosedError(JOB_IS_CLOSED) from None
        return None

    async def revoke(self, lists: Revoked) -> dict[str, bool]:
        """Hands the lists to every server, and returns for each whether it has them now."""
        await self.network.trust.revocations.take(lists)
        servers = self.network.servers
        # All are told first, or one that lies at once would keep the lists from the others.
        answers = await asyncio.gather(*(self.ask(server, lists, Revoked) for server in servers))
        self.nonces = {nonce for held in answers if held for nonce in held.nonces[:_MOST_NONCES]}
        for server, held in zip(servers, answers, strict=True):
            if held and (held.core, held.edge) != (lists.core, lists.edge):
                raise FatalError(
                    f"{server} has revocations that this folder lacks, so the folder may be an old "
                    "copy. Put that server's core.crl and edge.crl in authorities/, and revoke "
                    "again."
                )
        return {server: held is not None for server, held in zip(servers, answers, strict=True)}

    async def inspect(self, server: str, seen: tuple[int, bytes] | None = None) -> Status | None:
        """None if it does not answer. Raises if its log lacks `seen`: a position and chain hash."""
        try:
            async with self.network.dial(server) as channel:
                await channel.send(Inspect(seen))
                status = await channel.receive(Status)
        except LinkError as error:
            if isinstance(error, DeclinedError) and error.reason == "forked":
                raise FatalError(
                    f"{server} has a log that differs from the run's earlier log, so saved steps "
                    "are lost. More disks were lost at once than the run can survive: start a new "
                    "run."
                ) from None
            return None
        self.network.learn(status.roster.addresses)
        return status

    async def survey(self, but: str | None = None) -> dict[str, Status | None]:
        """The status of every server in the node file, and of the later ones that they know."""
        statuses: dict[str, Status | None] = {but: None} if but else {}
        while unasked := [name for name in self.network.servers if name not in statuses]:
            statuses |= zip(unasked, await asyncio.gather(*map(self.inspect, unasked)), strict=True)
        return statuses

    async def in_the_run(self, asked: Iterable[str]) -> dict[str, str]:
        """The address of each server that has not left, as far as those that are `asked` know."""
        statuses = [each for each in await asyncio.gather(*map(self.inspect, asked)) if each]
        gone = {name for each in statuses for name in each.roster.at("drained", "retired")}
        known = {name for each in statuses for name in each.roster.places} or self.network.servers
        addresses = self.network.addresses.items()
        return {name: at for name, at in addresses if name in known and name not in gone}

    async def counted(self, statuses: dict[str, Status | None]) -> dict[str, Status | None]:
        """The same statuses, each with one server's fresh count of whether the job is whole."""
        shortfall = "no count can be made, as no trunk server is ready"
        ready = {name: each.position for name, each in statuses.items() if each and each.ready}
        for server in sorted(ready, key=ready.__getitem__, reverse=True):
            question = Inspect(counts=True, zoned_s=self.zones.named_s)
            if status := await self.ask(server, question, Status):
                overruled = self.zones.overruled_by(status.roster.machines.zones)
                shortfall = overruled or status.shortfall
                break
        return {
            name: status and replace(status, whole=not shortfall, shortfall=shortfall)
            for name, status in statuses.items()
        }

    async def raft_roles(self, statuses: dict[str, Status | None]) -> dict[str, RaftRole] | None:
        """Which ledger members lead or follow. Only a server can ask them, a ready one first."""
        answered = {name: status.ready for name, status in statuses.items() if status}
        for server in sorted(answered, key=answered.__getitem__, reverse=True):
            if surroundings := await self.ask(server, LookAround(), Surroundings):
                return surroundings.members
        return None

    async def finds_a_server(self) -> Status | None:
        """Returns the first answer at once, since waiting for one that is down costs a timeout."""
        asking = [asyncio.create_task(self.inspect(name)) for name in self.network.servers]
        try:
            for answer in asyncio.as_completed(asking):
                if status := await answer:
                    return status
            return None
        finally:
            await stop(*asking)

    def unanswered(self, folder: RunFolder) -> FatalError:
        """What to say when no server answers, with the likely cause."""
        if folder.report.exists():
            cause = f"The run has finished: see {folder.report}."
        elif obstacle := self.network.trust.obstacle:
            cause = f"Is it running? This command needs {obstacle}."
        else:
            cause = "Is it running?"
        return FatalError(f"No trunk server of the run in {folder.root} answers. {cause}")

    async def newest(self) -> Status:
        """A status that is behind no ready server's. It waits for a server to be ready."""
        ready = [each.position for each in (await self.survey()).values() if each and each.ready]
        self._position = max([self._position, *ready])
        return await self.until(lambda _: True)

    async def until(self, condition: Callable[[Status], bool]) -> Status:
        """The first status of a ready server that meets the condition."""
        return (await self._until(condition))[1]

    async def _until(
        self, condition: Callable[[Status], bool], asked_last: Container[str] = ()
    ) -> tuple[str, Status]:
        """The first server that is ready and meets the condition, and what it said."""

        async def ask(server: str) -> tuple[str, Status]:
            if server in asked_last:
                await asyncio.sleep(LOOK_S)
            while True:
                status = await self.inspect(server)
                is_current = status and status.ready and status.position >= self._position
                if status and is_current and condition(status):
                    self._position = status.position
                    return server, status
                await asyncio.sleep(RETRY_S)

        return await race(*map(ask, self.network.servers))

    async def snapshot(self) -> int:
        """Marks a snapshot, and returns its number. Once all is trained, that is the final one."""
        async with self._marking:
            status = await self.as_of_now()
            number = len(status.snapshots)
            if number and status.snapshots[-1].final:
                return number - 1
            if not status.may_mark:
                raise FatalError(
                    f"A run can have {MOST_MARKS:,} snapshots at most, and the rest are kept for "
                    "those that this run takes by itself. Training continues."
                )
            await self.propose(Mark(number), lambda status: len(status.snapshots) > number)
            return number

    async def as_of_now(self) -> Status:
        """A server may be ready and yet seconds behind, so this has one read the log to its end."""

        async def ask(server: str) -> Status:
            while True:
                status = await self.ask(server, Inspect(reads_on=True), Status)
                if status and status.closed and not (await self.newest()).closed:
                    status = None  # it has yet to hear that the job goes on
                if status and status.ready:
                    self._position = max(self._position, status.position)
                    return status
                await asyncio.sleep(RETRY_S)

        await self.until(lambda _: True)  # which learns of the servers that were added
        return await race(*map(ask, self.network.servers))

    async def reaches_the_ledger(self, server: str) -> bool:
        status = await self.ask(server, Inspect(reads_on=True), Status)
        return bool(status and status.ready)

    async def snapshot_numbered(self, number: int) -> Snapshot:
        """As it stands now."""
        return (await self.until(lambda now: len(now.snapshots) > number)).snapshots[number]

    async def retire(self, node: str) -> bool:
        """Returns False if the run cannot spare that server's zone."""
        after = await self.propose(
            Retire(node), lambda now: node in now.retired or not now.roster.may_retire(node)
        )
        return node in after.retired

    async def propose(self, entry: Order, is_settled: Callable[[Status], bool]) -> Status:
        """A timeout means unknown, so this asks again until the log shows how it ended."""

        async def insist() -> Status:
            refusing: set[str] = set()
            while True:
                server, status = await self._until(lambda _: True, refusing)
                if not (is_settled(status) or await self.ask(server, Propose(entry), Done)):
                    refusing.add(server)
                await asyncio.sleep(RETRY_S)

        return await race(self.until(is_settled), insist())

    async def propose_once(self, entry: Order) -> Status:
        """For an entry that may change nothing. Returns a status from after it has landed."""
        refusing: set[str] = set()
        while True:
            server, _ = await self._until(lambda _: True, refusing)
            if await self.ask(server, Propose(entry), Done):
                return await self.as_of_now()
            refusing.add(server)
            await asyncio.sleep(RETRY_S)
