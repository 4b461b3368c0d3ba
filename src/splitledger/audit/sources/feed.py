"""A hospital's feed: the facts that concern it, which is all that it is ever told of the log.

A check sends what a rebuild sends and no more, through the same boundary, and changes nothing.
"""

import asyncio
import contextlib
import random
from pathlib import Path

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.audit.models import open_hospital
from splitledger.concurrency import Signal, Waits
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.home import HomeServer
from splitledger.hospital.rebuilding import Recomputer
from splitledger.hospital.servers import Servers
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.approval import require_approved
from splitledger.process import ThreadWorkers
from splitledger.protocol.accounts import Account, Batches
from splitledger.protocol.entries import (
    Admitted,
    Begun,
    Filed,
    Joined,
    Marked,
    Refused,
    Retired,
    Saved,
    Stopped,
)
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.ports import LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash
from splitledger.transport.network import TlsNetwork

_TELLERS = 2  # a feed is not signed, so it is heard from this many servers


class Feed(contextlib.ExitStack):
    def __init__(self, config: NodeConfig) -> None:
        super().__init__()
        self.config, self._job = config, (job := config.own_job())
        policy, credentials = config.policy or Policy(), Credentials(Path(config.credentials))
        require_approved(job, policy)
        self.secret = credentials.secret()
        self.model = model = open_hospital(BottomAndHead, job, config.name, credentials)
        self.run = self.enter_context(asyncio.Runner()).run
        egress = EgressFile(config.checks_egress_path, self.secret, Waits())
        self.network = network = TlsNetwork(credentials, config.servers, proxy=config.proxy)
        self.callback(egress.close)
        self.callback(network.close)
        self.boundary = Boundary(config.name, network, egress, model.cut, job.usual_lease_s, policy)

    def recomputer(self, job: Job) -> Recomputer:
        """`job` is the log's, which has this hospital's own count of studies."""
        home = HomeServer(self.boundary, Servers(self.network, random.Random()), Signal(), Waits())
        passes = ThreadWorkers(self.config.threads, "passes")
        return Recomputer(self.config.name, job, self.model, passes, self.boundary, home)

    def read_log(self, findings: Findings, is_done: bool) -> Log:
        """As far as the feed shows it. `is_done` is whether the hospital has finished its work."""
        feeds: dict[str, list[Item]] = {}
        asked: set[str] = set()
        while len(feeds) < _TELLERS and (others := set(self.network.servers) - asked):
            asked.add(server := random.choice(sorted(others)))
            with contextlib.suppress(LinkError):
                feeds[server] = self.run(self._hear(server))
        if not feeds:
            needed = self.network.trust.obstacle or "a trunk server that is ready"
            raise FatalError(f"This check needs {needed}.")
        longest, tellers = max(feeds.values(), key=len), " and ".join(sorted(feeds))
        if any(feed != longest[: len(feed)] for feed in feeds.values()):
            raise FatalError(f"{tellers} give this hospital different versions of the log.")
        findings.notes.append(
            f"this hospital's {len(longest)} facts of the log were read from {tellers}"
        )
        state = self._state(longest, is_done)
        job = self._job.counting({name: of.studies for name, of in state.accounts.items()})
        return Log(job, self.config.run, [], longest, state, is_done)

    async def _hear(self, server: str) -> list[Item]:
        feed: list[Item] = []
        follow = Follow(0, 0, first_chain_hash(self.config.run))
        while True:
            news = await self.boundary.follow(server, follow)
            self.network.learn(news.addresses)
            feed += news.items
            if not (news.more and feed):
                return feed
            follow = Follow(len(feed), feed[-1].position, feed[-1].chain_hash)

    def _state(self, feed: list[Item], is_done: bool) -> State:
        """Of other parties it says nothing."""
        job, name = self._job, self.config.name
        state = State.initial(job, self.config.run)
        account = Account(Batches(job.steps_of(name)), job.studies_of(name))
        state.accounts = {name: account}
        for item in feed:
            match item.fact:
                case Begun(terms=terms) | Admitted(terms=terms):
                    state.terms = terms
                case Joined(incarnation=incarnation, studies=studies):
                    account.incarnation, account.counted = incarnation, studies
                    account.batches.recount(job.counting({name: studies}).steps_of(name))
                case Saved(save=save):
                    account.batches.add(save.step.batch)
                    state.saved += 1
                case Refused():
                    state.refused += 1
                case Marked(snapshot=number, steps=steps, final=final):
                    earlier = range(len(state.snapshots), number)  # from before its admission
                    state.snapshots += [Snapshot(0, False, None, []) for _ in earlier]
                    state.snapshots.append(Snapshot(steps, final, None, [] if is_done else [name]))
                case Filed(part=part) if part.party == name:
                    state.snapshots[part.snapshot].parts[name] = part.digest
                case Stopped():
                    state.stopped = True
                    account.batches.cut_short(job.in_flight)
                case Retired():
                    state.retired.append(name)
        return state
