"""What a hospital can check by itself, from its kit, while the trunk servers are up.

It has its studies, its secret, its disk and its feed, which is all that it is ever told of the log.
It sends what a rebuild sends and no more, through the same boundary, and changes nothing.
"""

import contextlib
import itertools
import random
from collections.abc import Callable, Iterator
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.promises import decided_once_and_in_order
from splitledger.audit.verify.records import check_standing
from splitledger.concurrency import Signal, Waits
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.data.hospital import open_unchanged
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.home import HomeServer, PrunedError
from splitledger.hospital.rebuilding import Rebuilder
from splitledger.hospital.servers import Servers
from splitledger.hospital.standing import Standing
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.terms import own_terms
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
)
from splitledger.protocol.messages import Follow, Item, Memo
from splitledger.protocol.ports import DamagedError, LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_link, private_digest
from splitledger.storage.files import part_path
from splitledger.transport.network import TlsNetwork

_TELLERS = 2  # a feed is not signed, so it is heard from this many servers


class Site(contextlib.ExitStack):
    def __init__(self, folder: RunFolder, config: NodeConfig) -> None:
        super().__init__()
        self._folder, self._config, self._name = folder, config, config.name
        self._job = job = config.own_job()
        policy, credentials = config.policy or Policy(), Credentials(Path(config.credentials))
        policy.require(job, code_digest(job.network))
        self._secret = secret = credentials.secret()
        studies = open_unchanged(job, config.name, secret, credentials.studies)
        start = credentials.starting_weights()
        self._model = model = BottomAndHead(job, config.name, secret, studies, start)
        egress = EgressFile(config.checks_egress_path, secret, waits := Waits())
        self._network = network = TlsNetwork(credentials, config.servers, proxy=config.proxy)
        self.callback(egress.close)
        self.callback(network.close)
        self._boundary = Boundary(config.name, network, egress, model.cut, job.lease_s, policy)
        self._workers = ThreadWorkers(config.threads, "passes")
        servers = Servers(network, random.Random())
        self._home = HomeServer(self._boundary, servers, Signal(), waits)

    async def verify(self, is_history_lost: bool) -> tuple[Log, Findings]:
        # Its disk before its feed, so that in a live run that knows of nothing that is not in it.
        name, folder, findings = self._name, self._folder, Findings()
        history = disks.read_file(folder.history(name)) or b""
        standing = disks.read_standing(folder.state(name))
        is_done = isinstance(standing, Standing) and standing.scored
        log = self._as_log(await self._feed(findings.notes), is_done)
        findings.problems += decided_once_and_in_order(log)
        findings.problems += self._miscounted(log)
        if is_history_lost:
            findings.notes.append("what it was told is NOT checked, as its history is lost")
        else:
            before = len(findings.problems)
            check_history(log, name, folder.history(name), history, findings)
            if len(findings.problems) > before:
                findings.notes.append("if its history went with a machine, give `--history-lost`")
        if isinstance(standing, DamagedError):
            findings.problems.append(str(standing))
        else:
            check_standing(folder, log, name, standing, findings)
        for number, snapshot in enumerate(log.state.snapshots):
            data = disks.read_file(path := part_path(folder.state(name), number))
            if name in snapshot.parts and data is None:
                findings.lag(f"{path} is missing", is_done)
            elif data and snapshot.parts.get(name) not in (None, self._digest(data)):
                findings.problems.append(f"{path} does not have the digest in the log")
        return log, findings

    async def replay(self, on_step: Callable[[int, int], None]) -> Replayed:
        """From the seed or, if that history is pruned, from the first marker that it can."""
        name, state, notes = self._name, self._folder.state(self._name), list[str]()
        live = disks.read_standing(state)
        feed = await self._feed(notes)
        for item in feed:
            if isinstance(item.fact, Begun | Admitted):
                item.fact.terms.require(own_terms(self._job))
        seed = Standing(Batches(self._job.steps_of(name)), [self._model.initial_state()], b"")
        for start in itertools.chain([seed], disks.read_markers(state)):
            with contextlib.suppress(PrunedError):
                result, weights = await self._train(start, feed[start.heard :], on_step)
                break
        else:
            raise FatalError("History is pruned beyond every snapshot on this hospital's disk.")
        if skipped := min(weights):
            notes.append(f"history is pruned: its weights after {skipped} steps are taken on trust")
        if isinstance(live, Standing):
            held, replayed = self._digest(live.states[-1]), weights.get(live.applied, b"")
            result.parties[name] = {"live": held.hex(), "replayed": replayed.hex()}
            if held != replayed:
                result.differences.append(f"the checkpoint in {state} is not what replay computes")
        else:
            notes.append(str(live or f"no weights to compare yet in {state}"))
        result.notes += notes
        return result

    async def _train(
        self, standing: Standing, feed: list[Item], on_step: Callable[[int, int], None]
    ) -> tuple[Replayed, dict[int, bytes]]:
        """Also returns the digest of its weights after each number of steps."""
        saves = [item.fact.save for item in feed if isinstance(item.fact, Saved)]
        result, in_flight = Replayed(steps=0), self._job.in_flight
        weights = {standing.applied: self._digest(standing.states[-1])}
        async with Rebuilder(
            self._job, self._model, self._workers, standing, self._boundary, self._home
        ) as rebuilder:
            for item in feed:
                match item.fact:
                    case Saved(save=save, progress=progress):
                        result.steps += 1
                        later = saves[result.steps : result.steps + in_flight]
                        gradient, trunk_digest = await rebuilder.recompute(save, later)
                        what = (
                            f"step {save.step.id.text(self._config.run)} (batch {save.step.batch})"
                        )
                        if self._digest(gradient) != save.private_digest:
                            result.differences.append(f"{what}: the hospital's gradient differs")
                            break  # and so would all that follows
                        if trunk_digest != save.trunk_digest:
                            result.differences.append(f"{what}: the trunk's gradient differs")
                        apply, before = self._model.apply, standing.states[-1]
                        after = await self._workers.run(apply, before, gradient, progress)
                        standing.add_step(save.step.batch, after, in_flight)
                        weights[standing.applied] = self._digest(after)
                        on_step(result.steps, len(saves))
                    case Marked(snapshot=number):
                        standing.parts[number] = weights[standing.applied]
                    case Filed(part=part) if part.party == self._name:
                        if part.digest != standing.parts[part.snapshot]:
                            result.differences.append(
                                f"its part of snapshot {part.snapshot} differs"
                            )
        return result, weights

    async def _feed(self, notes: list[str]) -> list[Item]:
        feeds: dict[str, list[Item]] = {}
        asked: set[str] = set()
        while len(feeds) < _TELLERS and (others := set(self._network.servers) - asked):
            asked.add(server := random.choice(sorted(others)))
            with contextlib.suppress(LinkError):
                feeds[server] = await self._feed_from(server)
        if not feeds:
            needed = self._network.trust.obstacle or "a trunk server that is ready"
            raise FatalError(f"This check needs {needed}.")
        longest = max(feeds.values(), key=len)
        if any(feed != longest[: len(feed)] for feed in feeds.values()):
            raise FatalError(f"{' and '.join(feeds)} tell this hospital different stories.")
        notes.append(f"its {len(longest)} facts are as told by {' and '.join(sorted(feeds))}")
        return longest

    async def _feed_from(self, server: str) -> list[Item]:
        feed: list[Item] = []
        position, link = 0, first_link(self._config.run)
        while True:
            news = await self._boundary.follow(server, Follow(len(feed), position, link, Memo()))
            self._network.learn(news.addresses)
            feed += news.items
            if not (news.more and feed):
                return feed
            position, link = feed[-1].position, feed[-1].link

    def _as_log(self, feed: list[Item], is_done: bool) -> Log:
        """The log as far as a feed shows it. Of other parties it says nothing."""
        name, state = self._name, State.initial(self._job, self._config.run)
        account = Account(Batches(self._job.steps_of(name)), self._job.studies_of(name))
        state.accounts = {name: account}
        for item in feed:
            match item.fact:
                case Joined(incarnation=incarnation):
                    account.incarnation = incarnation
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
                case Retired():
                    state.retired.append(name)
        return Log(self._job, self._config.run, [], feed, state, is_done)

    def _miscounted(self, log: Log) -> Iterator[str]:
        saved = [each.save.step.batch for each in log.facts(Saved)]
        if len(set(saved)) < len(saved):
            yield "a batch is saved more than once"
        is_due = log.state.is_trained and not log.state.retired
        if is_due and (missing := set(range(self._job.steps_of(self._name))) - set(saved)):
            yield f"the run ended, but batch {min(missing)} was never saved"

    def _digest(self, data: bytes) -> bytes:
        return private_digest(self._secret, data)
