"""Reads a run's log from its folder, with no node running or with all of them.

Every trunk server keeps the whole log. `copies.py` makes one log of theirs. A `Log` always says
why it may be short, so that no reader takes the beginning of a run for the whole.
"""

import bisect
import functools
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

from splitledger.audit.copies import Witnesses, joined_copies, server_states
from splitledger.audit.installation import Installation, read_installation
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.config.zones import NO_ZONES, Zones, latest
from splitledger.protocol.entries import TRUNK, Admitted, Marked, Refused, Saved, concerned
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Item
from splitledger.protocol.snapshots import Standing
from splitledger.protocol.state import State
from splitledger.storage.files import is_in_use
from splitledger.trunk.log.archive import Logged

F = TypeVar("F")


@dataclass(frozen=True)
class Log:
    job: Job
    run: str
    rows: list[Logged]  # the first is at position 1
    items: list[Item]  # what the rows decided, in order
    state: State  # after the last row
    # The log has finished, and no trunk server is still at work on what it has to catch up with.
    is_settled: bool
    # Its servers that have left the installation since, and the addresses of those that stand in.
    gone: frozenset[str] = frozenset()
    spares: dict[str, str] = field(default_factory=dict)
    # Later servers whose disks are at hand while none has to stand in. They may have copies.
    extras: list[str] = field(default_factory=list)
    zones: Zones = NO_ZONES  # the installation's, which may have been named since the job closed
    standing: Standing = field(default_factory=Standing)

    def facts(self, kind: type[F]) -> list[F]:
        return [item.fact for item in self.items if isinstance(item.fact, kind)]

    def hospitals_at(self, snapshot: int) -> list[str]:
        """Those that had been admitted when it was taken. All, if there is no such snapshot."""
        hospitals = list(self.job.founding)
        for item in self.items:
            match item.fact:
                case Admitted(hospital=hospital):
                    hospitals.append(hospital)
                case Marked(snapshot=number) if number == snapshot:
                    break
        return hospitals

    def updates_at(self, snapshot: int, party: str) -> int | None:
        """How many of a hospital's steps a snapshot holds, or how many of the trunk's rounds."""
        if party == TRUNK:
            return self.state.snapshots[snapshot].version
        return bisect.bisect_left(self._indexes[party], self.state.snapshots[snapshot].steps)

    @functools.cached_property
    def _indexes(self) -> dict[str, list[int]]:
        indexes: dict[str, list[int]] = {hospital: [] for hospital in self.job.hospitals}
        for saved in self.facts(Saved):
            indexes[saved.save.step.id.hospital].append(saved.index)
        return indexes

    @functools.cached_property
    def feeds(self) -> dict[str, list[Item]]:
        """What each hospital is told of."""
        feeds: dict[str, list[Item]] = {hospital: [] for hospital in self.job.founding}
        for item in self.items:
            if isinstance(item.fact, Admitted):
                feeds[item.fact.hospital] = []
            told = concerned(item.fact)
            for node in feeds if told is None else feeds.keys() & told:
                feeds[node].append(item)
        return feeds

    def remaining(self, nodes: list[str]) -> list[str]:
        """Without the retired, and the servers that were added and never came."""
        absent = {*self.state.retired, *self.state.roster.at("added")}
        return [node for node in nodes if node not in absent]

    @property
    def keepers(self) -> list[str]:
        """The servers that must have the job now."""
        own = (name for name in self.remaining(self.job.servers) if name not in self.gone)
        return [*own, *self.spares]

    @property
    def holders(self) -> list[str]:
        """The servers that may have some of it."""
        return list(dict.fromkeys([*self.keepers, *self.job.servers]))

    @property
    def machines(self) -> Machines:
        logged = self.state.roster.machines
        hosts = Machines.at(self.spares).hosts | logged.hosts
        return Machines(hosts, latest(logged.zones, self.zones))


def read_facts(folder: RunFolder) -> Log:
    job, run = folder.job(), folder.run_id()
    is_at_rest = not any(map(is_in_use, server_states(folder)))
    witnesses = Witnesses.read(folder, run)
    rows, doubt = joined_copies(folder, run)
    state = (log := decide(job, run, rows, is_at_rest)).state
    if not state.finished or state.may_change_best:  # or nothing that follows can matter
        has_ended = state.finished and witnesses.is_over
        is_interrupted = is_at_rest and not (has_ended or is_in_use(folder.launcher))
        log = replace(log, standing=Standing(doubt or witnesses.doubt_about(state), is_interrupted))
    return _kept_by(read_installation(folder), log, folder)


def _kept_by(installation: Installation, log: Log, folder: RunFolder) -> Log:
    """Once a server has left that the log still counts on, the later servers stand in."""
    later = {
        name: address
        for name, address in sorted(installation.addresses.items())
        if name not in installation.gone and log.state.roster.stage_of(name) in (None, "added")
    }
    log = replace(log, zones=installation.zones)
    if gone := installation.gone.intersection(log.keepers):
        return replace(log, gone=frozenset(gone), spares=later)
    return replace(log, extras=[name for name in later if folder.state(name).exists()])


def decide(job: Job, run: str, rows: list[Logged], is_at_rest: bool = False) -> Log:
    state = State.initial(job, run)
    items = [
        Item(state.position, state.chain_hash, fact)
        for row in rows
        for fact in state.read(row.entry)
    ]
    return Log(state.grown(job), run, rows, items, state, state.finished and is_at_rest)


def hospitals_in(folder: RunFolder) -> list[str]:
    """Without reading the log: those that the run began with, and any others with a node file."""
    later = (path.stem for path in folder.node_files() if role_of(path.stem) == "hospital")
    return list(dict.fromkeys([*folder.job().hospitals, *later]))


def longest_copy(folder: RunFolder, run: str) -> list[Logged]:
    return joined_copies(folder, run)[0]


def decided_steps(log: Log) -> Iterator[dict[str, Any]]:
    """The lines of `splitledger log`."""
    for item in log.items:
        match item.fact:
            case Saved(save=save) as saved:
                step, outcome = save.step, "saved"
                more: dict[str, Any] = {"server": save.server, "version": save.version}
                more |= {"staleness": saved.staleness, "weight": saved.weight}
            case Refused(step=step, reason=reason):
                outcome, more = "refused", {"reason": reason}
            case _:
                continue
        hospital = step.id.hospital
        epoch, batch = divmod(step.batch, log.job.batches_of(hospital))
        yield {
            "position": item.position,
            "step_id": step.id.text(log.run),
            "hospital": hospital,
            "outcome": outcome,
            "epoch": epoch,
            "batch": batch,
            "studies": log.job.batch_studies(hospital, step.batch),
            **more,
        }
