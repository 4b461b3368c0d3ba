"""What a hospital can check by itself, from its kit, while the trunk servers are up.

It has its studies, its secret, its disk and its feed, which is all that it is ever told of the log.
It sends what a rebuild sends and no more, through the same boundary, and changes nothing.
"""

import contextlib
import itertools
import random
from collections.abc import Callable
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.kits.feed import as_log, fetch_feed, miscounted
from splitledger.audit.log import Log
from splitledger.audit.models import open_hospital
from splitledger.audit.replay.folder import Replayed
from splitledger.audit.verify.checkpoints import check_checkpoint
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.parts import check_parts
from splitledger.audit.verify.promises import decided_once_and_in_order
from splitledger.concurrency import Signal, Waits
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.home import HomeServer, PrunedError
from splitledger.hospital.rebuilding import Rebuilder
from splitledger.hospital.servers import Servers
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.terms import own_terms
from splitledger.process import ThreadWorkers
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Admitted, Begun, Filed, Marked, Saved
from splitledger.protocol.messages import Item
from splitledger.protocol.steps import private_digest
from splitledger.transport.network import TlsNetwork


class HospitalKit(contextlib.ExitStack):
    def __init__(self, folder: RunFolder, config: NodeConfig) -> None:
        super().__init__()
        self._folder, self._config, self._name = folder, config, config.name
        self._job = job = config.own_job()
        policy, credentials = config.policy or Policy(), Credentials(Path(config.credentials))
        policy.require(job, code_digest(job.network))
        self._secret = secret = credentials.secret()
        self._model = model = open_hospital(BottomAndHead, job, config.name, credentials)
        egress = EgressFile(config.checks_egress_path, secret, waits := Waits())
        self._network = network = TlsNetwork(credentials, config.servers, proxy=config.proxy)
        self.callback(egress.close)
        self.callback(network.close)
        self._boundary = Boundary(config.name, network, egress, model.cut, job.lease_s, policy)
        self._workers = ThreadWorkers(config.threads, "passes")
        servers = Servers(network, random.Random())
        self._home = HomeServer(self._boundary, servers, Signal(), waits)

    async def verify(self, is_history_lost: bool) -> tuple[Log, Findings]:
        # The disk is read first: in a live run, the feed then has all that the disk knows of.
        name, folder, findings = self._name, self._folder, Findings()
        history = disks.read_file(folder.history(name)) or b""
        hospital_state = disks.read_hospital_state(folder.state(name))
        is_done = isinstance(hospital_state, HospitalState) and hospital_state.scored
        log = as_log(self._job, self._config.run, name, await self._feed(findings.notes), is_done)
        findings.problems += decided_once_and_in_order(log)
        findings.problems += miscounted(log, name)
        if is_history_lost:
            findings.notes.append("what it was told is NOT checked, as its history is lost")
        else:
            before = len(findings.problems)
            check_history(log, name, folder.history(name), history, findings)
            if len(findings.problems) > before:
                findings.notes.append("if its history went with a machine, give `--history-lost`")
        check_checkpoint(folder, log, name, hospital_state, findings)
        check_parts(folder, log, name, findings)
        return log, findings

    async def replay(self, on_step: Callable[[int, int], None]) -> Replayed:
        """From the seed or, if that history is pruned, from the first marker that it can."""
        name, state, notes = self._name, self._folder.state(self._name), list[str]()
        live = disks.read_hospital_state(state)
        feed = await self._feed(notes)
        for item in feed:
            if isinstance(item.fact, Begun | Admitted):
                item.fact.terms.require(own_terms(self._job))
        seed = HospitalState(Batches(self._job.steps_of(name)), [self._model.initial_state()], b"")
        for start in itertools.chain([seed], disks.read_markers(state)):
            with contextlib.suppress(PrunedError):
                result, weights = await self._train(start, feed[start.heard :], on_step)
                break
        else:
            raise FatalError("History is pruned beyond every snapshot on this hospital's disk.")
        if skipped := min(weights):
            notes.append(f"history is pruned: its weights after {skipped} steps are taken on trust")
        if isinstance(live, HospitalState):
            held, replayed = self._digest(live.states[-1]), weights.get(live.applied, b"")
            result.parties[name] = {"live": held.hex(), "replayed": replayed.hex()}
            if held != replayed:
                result.differences.append(f"the checkpoint in {state} is not what replay computes")
        elif live:
            result.differences.append(str(live))
        else:
            notes.append(f"no weights to compare yet in {state}")
        result.notes += notes
        return result

    async def _train(
        self, hospital_state: HospitalState, feed: list[Item], on_step: Callable[[int, int], None]
    ) -> tuple[Replayed, dict[int, bytes]]:
        """Follows the feed from there. Also returns the weights' digest after each step."""
        saves = [item.fact.save for item in feed if isinstance(item.fact, Saved)]
        result, in_flight = Replayed(steps=0), self._job.in_flight
        weights = {hospital_state.applied: self._digest(hospital_state.states[-1])}
        async with Rebuilder(
            self._job, self._model, self._workers, hospital_state, self._boundary, self._home
        ) as rebuilder:
            for item in feed:
                match item.fact:
                    case Saved(save=save, progress=progress):
                        result.steps += 1
                        later = saves[result.steps : result.steps + in_flight]
                        gradient, trunk_digest = await rebuilder.recompute(save, later)
                        step_id = save.step.id.text(self._config.run)
                        what = f"step {step_id} (batch {save.step.batch})"
                        if self._digest(gradient) != save.private_digest:
                            result.differences.append(f"{what}: the hospital's gradient differs")
                            break  # and so would all that follows
                        if trunk_digest != save.trunk_digest:
                            result.differences.append(f"{what}: the trunk's gradient differs")
                        apply, before = self._model.apply, hospital_state.states[-1]
                        after = await self._workers.run(apply, before, gradient, progress)
                        hospital_state.add_step(save.step.batch, after, in_flight)
                        weights[hospital_state.applied] = self._digest(after)
                        on_step(result.steps, len(saves))
                    case Marked(snapshot=number):
                        hospital_state.parts[number] = weights[hospital_state.applied]
                    case Filed(part=part) if part.party == self._name:
                        if part.digest != hospital_state.parts[part.snapshot]:
                            what = f"its part of snapshot {part.snapshot}"
                            result.differences.append(f"{what} differs")
        return result, weights

    async def _feed(self, notes: list[str]) -> list[Item]:
        feed, tellers = await fetch_feed(self._network, self._boundary, self._config.run)
        notes.append(f"its {len(feed)} facts are as told by {' and '.join(tellers)}")
        return feed

    def _digest(self, data: bytes) -> bytes:
        return private_digest(self._secret, data)
