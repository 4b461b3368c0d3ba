"""The two ways to the log and to a snapshot's trunk.

A hospital asks a trunk server, and its scans meet the trunk as held-out ones do, through its
boundary, at two servers. Where a run on one machine has stopped, all the disks are at hand, so the
trunk is read from there and nothing is sent.
"""

import asyncio
import contextlib
import functools
import logging
import random
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from splitledger.audit import disks
from splitledger.audit.log import Log, read_facts
from splitledger.audit.snapshots import load_part
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.timing import RETRY_S
from splitledger.errors import BadInputError, FatalError, PendingError
from splitledger.hospital.boundary import Boundary, Parcel
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.gate import Gate
from splitledger.hospital.opinions import Opinions, Patience
from splitledger.hospital.passes import Inference
from splitledger.hospital.servers import Servers
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import TRUNK, Begin, Evaluation
from splitledger.protocol.messages import Snapshots
from splitledger.protocol.models import Cut
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.protocol.retries import doubt_about_closed
from splitledger.protocol.snapshots import Snapshot, Standing, default_snapshot
from splitledger.storage.files import files_in, part_path
from splitledger.storage.records import records_path
from splitledger.system.concurrency import Waits, every
from splitledger.transport.network import TlsNetwork

log = logging.getLogger(__name__)

T = TypeVar("T")

_PATIENCE_S = 10.0  # for a server that is ready, beyond trying each once


class NoServerError(FatalError):
    """No trunk server that can be believed answers for the job."""


class Chosen(NamedTuple):
    number: int
    snapshot: Snapshot


def choose_in(log: Log, number: int | None, party: str = "") -> Chosen:
    """By default the best epoch, if the run keeps it, or else the last that is complete."""
    if number is None:
        default_snapshot(log.state.snapshots, log.standing)
    return choose(log.state.snapshots, number, party)


def choose(snapshots: list[Snapshot], number: int | None, party: str = "") -> Chosen:
    """Among those that `read_log` has returned for the same number, and so has no doubt about.

    A `party` may name one that waits only for others, so an absent hospital keeps no model back.
    """
    complete = [index for index, each in enumerate(snapshots) if each.complete]
    own = [index for index, each in enumerate(snapshots) if each.has_all_for(party)]
    usable = complete if number is None else complete + own
    if not snapshots:
        raise FatalError(
            "The run has no snapshot yet. An operator can take one with `splitledger snapshot DIR`."
        )
    if number is None:
        number = default_snapshot(snapshots, Standing())
    if number >= len(snapshots):
        raise BadInputError(f"`--snapshot` cannot be {number}. Use 0 to {len(snapshots) - 1}.")
    if number not in usable:
        instead = f", or use snapshot {complete[-1]}" if complete else ""
        if number in own:
            instead = f", or add `--snapshot {number}`, as only other hospitals' parts are missing"
        raise PendingError(
            f"Snapshot {number} is pending and cannot be loaded: some nodes have not stored their "
            f"parts yet. Let the run continue{instead}."
        )
    snapshots[number].require_every_round(number)
    return Chosen(number, snapshots[number])


class OverTheWire:
    def __init__(self, config: NodeConfig, job: Job, cut: Cut) -> None:
        credentials, self._gate = Credentials(Path(config.credentials)), Gate(config, job)
        credentials.require_valid(config.name)
        self._egress = EgressFile.in_turn(config.checks_egress_path, credentials.secret())
        self._links = links = TlsNetwork.of(config, credentials)
        egress, policy = self._gate.guarding(self._egress, Waits()), self._gate.policy
        self._boundary = Boundary(config.name, links, egress, cut, job.usual_lease_s, policy)
        self._hospital, self._state = config.name, Path(config.state)
        self._servers = random.sample(links.servers, len(links.servers))
        self.may_change_best = False  # when the log was last read
        self._told = Snapshots(None, [])  # likewise

    async def read_log(self, number: int | None = None) -> tuple[Begin | None, list[Snapshot]]:
        """Returns the furthest list of snapshots, or any that has all of snapshot `number`.

        A server may have missed a `retry`, so one alone is believed only for the whole result.
        """
        heard, witness = _snapshots_heard(self._state)
        lacking: set[str] = set()

        def has_named(told: Snapshots) -> bool:
            named = [] if number is None else told.snapshots[number : number + 1]
            return any(each.complete or each.has_all_for(self._hospital) for each in named)

        async def ask(server: str) -> Snapshots:
            told = await self._boundary.snapshots(server)
            has_last = len(told.snapshots) >= heard or any(each.final for each in told.snapshots)
            if not (has_last or has_named(told)):
                lacking.add(server)
                raise LinkError(f"{server} does not know the last snapshot")
            return told

        async def unless_silent(server: str) -> None:
            with contextlib.suppress(LinkError, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    answers[server] = await ask(server)

        try:
            told = await self._insist(ask)
        except NoServerError:
            if not lacking:
                raise
            raise NoServerError(
                f"{witness} shows a snapshot {heard - 1}, which no trunk server that answers knows "
                f"of ({', '.join(sorted(lacking))}). Start the other servers, or name an earlier "
                "snapshot with `--snapshot`. If all servers answer, that file is not of this run."
            ) from None
        if not (has_named(told) or _is_whole_result(told)):
            answers = {self._servers[0]: told}
            await every(map(unless_silent, self._servers[1:]))
            furthest = max(answers, key=lambda server: _progress(answers[server]))
            self._servers.sort(key=lambda server: server != furthest)
            if not has_named(told := answers[furthest]):
                _require_current(answers, self._servers)
        if number is None:
            default_snapshot(told.snapshots, _standing_in(told))
        self._told, self.may_change_best = told, told.may_change_best
        return told.terms, told.snapshots

    async def features(self, chosen: Chosen, activations: memoryview) -> bytes:
        parcel, version = Parcel.of(activations), chosen.snapshot.version
        statistics = chosen.snapshot.statistics.get(self._hospital)
        assert version is not None
        return await self._inference.features("score these studies", version, parcel, statistics)

    @functools.cached_property
    def _inference(self) -> Inference:
        """It begins with the server that has told of the log, and avoids any that fails."""
        self._links.learn(self._told.addresses)
        servers = Servers(self._links, random.Random())
        servers.note_voters(self._told.voters, self._told.together)
        servers.home, patience_s = self._servers[0], (_PATIENCE_S, _PATIENCE_S)
        opinions = Opinions(servers, Waits(), _stop_if_retired, lambda: True, patience_s)
        return Inference(self._boundary, opinions)

    async def share(self, own: Evaluation) -> list[Evaluation]:
        """Puts it in the log, and returns the other hospitals' of the same snapshot."""

        async def share(server: str) -> list[Evaluation]:
            told = await self._boundary.snapshots(server)
            if told.evaluations[:1] != [own]:
                if not self._gate.policy.share_evaluation:  # any more
                    return []
                try:
                    if told.is_closed:
                        raise DeclinedError("closed")
                    await self._boundary.propose(server, own)
                except DeclinedError as error:
                    if error.reason != "closed":
                        raise
                    log.warning("It is too late to share an evaluation, as the job is closed.")
                    return []
                await asyncio.sleep(RETRY_S)
                told = await self._boundary.snapshots(server)
            if told.evaluations[:1] != [own]:
                raise LinkError(f"{server} does not have the evaluation yet")
            return told.evaluations[1:]

        return await self._insist(share)

    def close(self) -> None:
        self._links.close()
        self._egress.close()

    async def _insist(self, request: Callable[[str], Awaitable[T]]) -> T:
        """Unlike a node it gives up, as someone is waiting. It stays with a server that answers."""
        patience, tries = Patience(), 0
        while not (tries and patience.is_over(_PATIENCE_S)) or tries < len(self._servers):
            tries += 1
            try:
                return await request(self._servers[0])
            except LinkError as error:
                patience.note(error)
                self._servers.append(self._servers.pop(0))
                await asyncio.sleep(0.1)
        needed = self._links.trust.obstacle or "a trunk server that is ready"
        raise NoServerError(
            f"This command needs {needed}. `splitledger preflight KIT` tests the connections."
        )


def _stop_if_retired(_: str, error: LinkError) -> None:
    if isinstance(error, DeclinedError) and error.reason == "fenced":
        raise FatalError(
            "This hospital has been retired, so the trunk no longer serves it. "
            "Ask the operator for the trunk, and give it to `export --trunk`."
        ) from None


def _snapshots_heard(state: Path) -> tuple[int, Path]:
    """Returns how many snapshots the hospital's own disk knows of, and the file that shows it.

    Either a part's file or the checkpoint may be lost or unreadable, so both are asked.
    """
    paths = files_in(part_path(state, 0).parent, "*.safetensors")
    witnesses = {int(path.stem): path for path in paths if path.stem.isdecimal()}
    with contextlib.suppress(OSError):
        if isinstance(checkpoint := disks.read_hospital_state(state), HospitalState):
            witnesses |= dict.fromkeys(checkpoint.parts, records_path(state))
    last = max(witnesses, default=-1)
    return last + 1, witnesses.get(last, state)


def _is_whole_result(told: Snapshots) -> bool:
    is_finished = any(each.final and each.complete for each in told.snapshots)
    return is_finished and told.is_current and not told.may_change_best


def _require_current(answers: dict[str, Snapshots], known: list[str]) -> None:
    if any(told.is_current for told in answers.values()):
        return
    if why := doubt_about_closed({name: told.keepers for name, told in answers.items()}, known):
        raise NoServerError(
            f"The run may have a later or better snapshot, because {why}. Have the operator start "
            "those servers, or name a snapshot with `--snapshot`."
        )


def _standing_in(told: Snapshots) -> Standing:
    """A job that has failed may be used as of its last snapshot, but it has no best epoch."""
    is_finished = any(each.final and each.complete for each in told.snapshots)
    keeps_best = any(each.epochs for each in told.snapshots)
    doubt = "the trunk servers lack the end of the job's log" if told.is_short else ""
    return Standing(doubt, keeps_best and not (is_finished or told.is_current))


def _progress(told: Snapshots) -> tuple[int, int, bool, bool]:
    complete = sum(each.complete for each in told.snapshots)
    return len(told.snapshots), complete, not told.may_change_best, not told.is_short


class FromTheDisks:
    def __init__(self, folder: RunFolder, job: Job, log: Log | None, hospital: str) -> None:
        self._folder, self._log, self._hospital = folder, log or read_facts(folder), hospital
        self._trunk = Trunk(job)
        self._served: dict[int, bytes] = {}  # by snapshot

    async def read_log(self, number: int | None = None) -> tuple[Begin | None, list[Snapshot]]:
        choose_in(self._log, number)
        return self._log.state.terms, self._log.state.snapshots

    async def features(self, chosen: Chosen, activations: memoryview) -> bytes:
        if chosen.number not in self._served:
            self._served[chosen.number] = self._trunk.served(self.part(chosen))
        return self._trunk.infer(self._served[chosen.number], activations)

    def part(self, chosen: Chosen) -> bytes:
        """With this hospital's own running statistics."""
        part = load_part(self._folder, self._log, chosen.number, TRUNK)
        if not (blob := chosen.snapshot.statistics_of(self._hospital)):
            return part
        if not (statistics := disks.find_blob(self._folder, self._log.holders, blob)):
            raise FatalError(
                f"No trunk server's disk under {self._folder.root} has the running statistics of "
                f"{self._hospital} in snapshot {chosen.number}. Restore the servers' `blobs/`."
            )
        return own_statistics.in_place(part, statistics)

    def close(self) -> None:
        """It holds nothing open."""
