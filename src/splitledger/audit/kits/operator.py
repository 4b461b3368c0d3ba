"""What an operator can check from its kit, through the trunk servers: the log, and the trunk.

It has no hospital's studies, so it takes each round's sum as the servers have kept it.
"""

import asyncio
import collections
import contextlib
import itertools
from collections.abc import Callable
from pathlib import Path

import msgspec

from splitledger.audit.log import Log, decide
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.promises import broken_promises, changes
from splitledger.audit.verify.records import check_copies
from splitledger.concurrency import both
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.errors import FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol import messages
from splitledger.protocol.entries import Closed
from splitledger.protocol.messages import Content, Fetch, FetchLog, Inspect, Inventory, Status
from splitledger.protocol.ports import LinkError, M
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob, digest, first_link, next_link
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.archive import Logged


class Core(contextlib.ExitStack):
    def __init__(self, job: Job, config: NodeConfig) -> None:
        super().__init__()
        self._job, self._run = job, config.run
        credentials = Credentials(Path(config.credentials))
        self._network = TlsNetwork(credentials, config.servers, proxy=config.proxy)
        self.callback(self._network.close)
        self._statuses: dict[str, Status] = {}
        self._holders: dict[Blob, list[str]] = collections.defaultdict(list)

    async def verify(self) -> tuple[Log, Findings]:
        findings = Findings()
        log = await self.read(findings)
        findings.notes += changes(log)
        findings.problems += broken_promises(log, Trunk(log.job).cut)
        servers = log.remaining(log.job.servers)
        if silent := [name for name in servers if name not in self._statuses]:
            findings.notes.append(f"{', '.join(silent)} did not answer: nothing there is checked")
        is_settled = not silent and all(self._statuses[name].settled for name in servers)
        copies = collections.Counter({blob: len(at) for blob, at in self._holders.items()})
        check_copies(log, copies, len(servers) - len(silent), is_settled, findings)
        return log, findings

    async def replay(self, on_round: Callable[[int, int], None]) -> Replayed:
        findings = Findings()
        log, trunk = await self.read(findings), Trunk(self._job)
        assert log.state.terms is not None
        log.state.terms.require(own_terms(self._job, digest(state := trunk.initial_state())))
        rounds, first = log.facts(Closed), checkpoint_of(log.state.pruned)
        result = Replayed(steps=0, differences=findings.problems)
        result.notes.append("each round is taken from its stored sum: hospitals replay the steps")
        if checkpoint := first and rounds[first - 1].round.state_blob:
            result.notes.append(f"history is pruned: version {first} is taken on trust")
            state = await self.fetch(checkpoint)
        states = {first: digest(state)}
        total = await self.fetch(rounds[first].round.sum_blob) if rounds[first:] else b""
        for closed, following in itertools.zip_longest(rounds[first:], rounds[first + 1 :]):
            state, total = await both(
                asyncio.to_thread(trunk.advance, state, total, closed.facts),
                self.fetch(following.round.sum_blob) if following else asyncio.sleep(0, b""),
            )
            closing, served = closed.round, digest(trunk.served(state))
            states[closing.version] = digest(state)
            result.steps += closed.facts.steps
            result.parties["trunk"] = {
                "live": closing.served_digest.hex(),
                "replayed": served.hex(),
            }
            if served != closing.served_digest or closing.state_digest not in (None, digest(state)):
                result.differences.append(f"round {closing.version} is not what its sum gives")
                break
            on_round(closing.version - first, len(rounds) - first)
        for number, snapshot in enumerate(log.state.snapshots):
            blob = snapshot.trunk_blob
            if blob and states.get(int(blob.label), blob.digest) != blob.digest:
                result.differences.append(f"the trunk's part of snapshot {number} differs")
        return result

    async def read(self, findings: Findings) -> Log:
        """The log as far as it is final, with its hash chain made afresh and held to each server's.

        What the servers hold is asked last, so that in a live run it lacks nothing that is named.
        """
        asked: set[str] = set()
        while unasked := [name for name in self._network.servers if name not in asked]:
            asked.update(unasked)
            await asyncio.gather(*map(self._inspect, unasked))
        final = {name: status.witnessed for name, status in self._statuses.items()}
        length = max((position for position, _ in final.values()), default=0)
        rows: list[Logged] = []
        for server in sorted(final, key=final.__getitem__, reverse=True):
            with contextlib.suppress(LinkError):
                await self._copy_log(server, rows, length)
        if not length or len(rows) < length:
            needed = self._network.trust.obstacle or "a trunk server that has the log"
            raise FatalError(f"This check needs {needed}.")
        for server, (position, link) in final.items():
            if position and rows[position - 1].link != link:
                findings.problems.append(f"{server} has another log, by position {position}")
        await asyncio.gather(*map(self._take_stock, final))
        return decide(self._job, self._run, rows[:length])

    async def _inspect(self, server: str) -> None:
        with contextlib.suppress(LinkError):
            self._statuses[server], _ = await self._ask(server, Inspect(), Status)
            self._network.learn(self._statuses[server].roster.addresses)

    async def _copy_log(self, server: str, rows: list[Logged], length: int) -> None:
        while len(rows) < length:
            page, _ = await self._ask(server, FetchLog(len(rows)), messages.Log)
            if not page.entries:
                return
            for entry in page.entries:
                link = rows[-1].link if rows else first_link(self._run)
                rows.append(Logged(next_link(link, entry), entry))

    async def _take_stock(self, server: str) -> None:
        with contextlib.suppress(LinkError):
            _, listed = await self._ask(server, Inventory(), Content)
            for blob in msgspec.msgpack.decode(listed, type=list[Blob]):
                self._holders[blob].append(server)

    async def fetch(self, blob: Blob) -> bytes:
        for server in dict.fromkeys([*self._holders[blob], *self._statuses]):
            with contextlib.suppress(LinkError):
                _, data = await self._ask(server, Fetch(blob), Content)
                if digest(data) == blob.digest:
                    return data
        raise FatalError(f"No trunk server that answers has the {blob.kind} of round {blob.label}.")

    async def _ask(
        self, server: str, question: messages.Message, answer: type[M]
    ) -> tuple[M, bytes]:
        async with self._network.dial(server) as channel:
            await channel.send(question)
            return await channel.receive(answer), bytes(await channel.receive_payload())
