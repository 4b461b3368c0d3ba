"""A hospital's trained model: its own part of a complete snapshot, and a way to the trunk's.

Each part is used only if it has the digest that the log has for it. Once no server has the job, the
operator's file and the hospital's checkpoint say what the log had.
"""

import contextlib
import dataclasses
import functools
import logging
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.snapshots import describe_damaged
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.scans import Window
from splitledger.data import sides
from splitledger.data.opening import findings_of
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.dropping import require_every_list
from splitledger.hospital.remade import remade_part, warn_of_remade
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics, settling
from splitledger.learning.network.approval import require_approved
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.constants import has_drawn_constants
from splitledger.learning.network.parts import Part
from splitledger.learning.protection import may_hide_a_gap
from splitledger.learning.terms import own_terms
from splitledger.learning.untrained import UNKNOWN, Untrained, without_unlabelled
from splitledger.protocol.entries import TRUNK, Begin
from splitledger.protocol.steps import digest, private_digest
from splitledger.results.about import Reading
from splitledger.results.true_labels import truly_trained
from splitledger.results.trunks import Chosen, FromTheDisks, NoServerError, OverTheWire, choose
from splitledger.storage.files import part_path, settlement_path

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class OwnModel:
    """What a hospital joins to a trunk."""

    job: Job
    secret: bytes
    findings: tuple[str, ...]
    network: BuiltNetwork
    own_part: bytes  # as it scores: settled, if the job settles its models
    origin: Mapping[str, object]  # which an exported model says of itself

    @functools.cached_property
    def untrained(self) -> Untrained:
        return Untrained(self.own_part, self.network, self.findings)

    @property
    def reading(self) -> Reading:
        scans = self.job.scans
        return Reading(self.job.versions.arithmetic, self._window(), bool(scans and scans.dataset))

    def _window(self) -> Window:
        return self.job.scans.window if self.job.scans else self.job.data.window


@dataclass(frozen=True)
class TrainedModel(OwnModel):
    config: NodeConfig
    bottom: Part  # built from the secret, as its fixed buffers are the hospital's own too
    chosen: Chosen
    trunk: FromTheDisks | OverTheWire

    def _window(self) -> Window:
        return _window_of_training(self.config)

    def require_every_drop(self) -> None:
        """Raises if the hospital's studies would go to a server while a drop may be unknown."""
        if isinstance(self.trunk, OverTheWire):
            require_every_list(self.config)

    def for_own_eyes(self) -> "TrainedModel":
        """Returns the model without the findings that only the noise of `label_epsilon` trained.

        That rests on the true labels, so no score is shared of it, and no export made unasked.
        """
        truly = truly_trained(self.config, self.job, self.own_part, len(self.findings))
        shown = {
            name: flag
            for name, flag in zip(self.findings, truly.tolist(), strict=True)
            if name not in self.untrained.findings
        }
        if self.job.network.one_model:  # other hospitals' labels may have trained them
            warn_of_hidden_gaps(self.job, [name for name, flag in shown.items() if flag < 1])
            return self
        if doubtful := [name for name, flag in shown.items() if flag == UNKNOWN]:
            _log.warning(
                "Warning: %s cannot tell whether a true label has trained %s, as the job that this "
                "one started from is of an earlier release, and kept no record that is still here. "
                "If that job had `label_epsilon` and no such label, the predictions are guesses.",
                self.config.name,
                ", ".join(doubtful),
            )
        return dataclasses.replace(self, own_part=without_unlabelled(self.own_part, truly))

    def for_export(self, may_reveal: bool) -> "TrainedModel":
        """Refuses to choose between handing out guesses and showing that labels are missing."""
        own = self.for_own_eyes()
        guessed = [each for each in own.untrained.findings if each not in self.untrained.findings]
        if guessed and not may_reveal:
            raise BadInputError(
                f"{self.config.name} has no label for {', '.join(guessed)}, so only the noise of "
                "`label_epsilon` has trained that, and an exported model would guess. Add "
                "`--reveal-unlabelled` to have it give NaN there. Whoever gets the file then "
                "learns that those labels are all missing, which ε would otherwise hide."
            )
        return own

    def trunk_part(self, path: Path | None) -> bytes:
        """From a file that an operator has sent, or else from the disks. It has its statistics."""
        number, snapshot = self.chosen
        own = snapshot.statistics.get(name := self.config.name)
        options = f"--snapshot {number}" + (f" --hospital {name}" if own else "")
        fix = (
            f"Have an operator run `splitledger export DIR {options}`, "
            "and give the file that they send you as `--trunk`."
        )
        if path is None:
            if isinstance(self.trunk, FromTheDisks):
                return self.trunk.part(self.chosen)
            raise BadInputError(f"A hospital does not have the trunk's weights. {fix}")
        if not (file := disks.read_file(path)):
            raise BadInputError(f"{path} cannot be read. {fix}")
        part, statistics = own_statistics.apart(file)
        if digest(part) != snapshot.parts[TRUNK]:
            raise BadInputError(
                f"{path} does not have the digest that the log has for the trunk of snapshot "
                f"{number}. {fix}"
            )
        if own != (digest(statistics) if statistics else None):
            raise BadInputError(
                f"{path} does not have the running statistics whose digest the log has for {name}. "
                f"{fix}"
            )
        return own_statistics.in_place(part, statistics)


@contextlib.asynccontextmanager
async def open_model(
    folder: RunFolder,
    config: NodeConfig,
    number: int | None,
    from_disks: bool,
    log: Log | None = None,  # the folder's, if it has been read already
    trunk_file: Path | None = None,  # from an operator
) -> AsyncIterator[TrainedModel]:
    """As of snapshot `number`, or of the one that `choose` takes by default."""
    job = config.own_job()
    require_approved(job, config.policy)
    secret = Credentials(Path(config.credentials)).secret()
    findings = findings_of(job, config.name)
    network = network_of(job, len(findings))
    bottom = network.bottom_of(job, secret)
    trunk = (
        FromTheDisks(folder, job, log, config.name)
        if from_disks
        else OverTheWire(config, job, network.cut)
    )
    with contextlib.closing(trunk):
        try:
            terms, snapshots = await trunk.read_log(number)
        except NoServerError:
            if not (trunk_file and (noted := _as_noted(config, secret, trunk_file, number))):
                raise
            terms, chosen = noted
        else:
            chosen = choose(snapshots, number, config.name)
        if terms:
            require_usable(terms, job)
        own = _as_remade(config, secret, chosen)
        part = _own_part(folder, config, secret, own)
        if settling.is_done_in(job):
            settlement = _own_settlement(folder, config, secret, own)
            part = settling.settled(part, settlement, network, job, config.name)
        if network.has_own_statistics and config.name not in chosen.snapshot.statistics:
            raise BadInputError(
                f"Snapshot {chosen.number} has no running statistics for {config.name}, which had "
                "trained nothing yet or could not measure them. Choose another with `--snapshot`."
            )
        origin = {"run": config.run, "hospital": config.name, "snapshot": chosen.number}
        yield TrainedModel(
            job, secret, findings, network, part, origin, config, bottom, chosen, trunk
        )


def warn_of_hidden_gaps(job: Job, findings: Sequence[str]) -> None:
    """For the findings of one model which are not known to have had a label at any hospital."""
    if findings and (small := [name for name in job.hospitals if may_hide_a_gap(job, name)]):
        _log.warning(
            "Warning: `label_epsilon` hides whether a hospital as small as %s has any label for a "
            "finding. So the model gives numbers for %s even if no hospital has labelled that, and "
            "those are then guesses. Ask the hospitals which findings they have labelled.",
            small[0],
            ", ".join(findings),
        )


def _window_of_training(config: NodeConfig) -> Window:
    """Returns the window that trained the model. The node file may have a later job's by now."""
    if record := sides.read(sides.own_path(Path(config.credentials))):
        trained = record.window
    else:  # a model that has come back from the mirror has its checkpoint all the same
        checkpoint = disks.read_hospital_state(Path(config.state))
        trained = checkpoint.window if isinstance(checkpoint, HospitalState) else None
    if trained is None:
        return config.scans.window if config.scans else None
    if isinstance(trained, tuple):
        return (trained[0], trained[1]) if trained else None
    return trained


def require_usable(logged: Begin, job: Job) -> None:
    """Refuses other terms than the run's, but lets another PyTorch use the stored weights.

    With the same PyTorch, other numerics mean that something else has changed, such as a library
    from which the network takes its layers. And constants that are drawn at random are in no
    snapshot, so they can be trusted only if the other PyTorch computes the very same fingerprint.
    """
    own = own_terms(job)
    has_same_bits = own.numerics.replace(own.torch, logged.torch) == logged.numerics
    if own.torch == logged.torch or (not has_same_bits and has_drawn_constants(job)):
        logged.require(own)
        return
    logged.require(replace(own, numerics=logged.numerics))
    _log.warning(
        "Warning: this model was trained with %s, and this machine has %s. Its weights are "
        "the same, but its scores may differ in their last digits.",
        logged.torch,
        own.torch,
    )


def _as_noted(
    config: NodeConfig, secret: bytes, trunk_file: Path, number: int | None
) -> tuple[Begin | None, Chosen] | None:
    origin = own_statistics.origin_of(disks.read_file(trunk_file) or b"")
    state = disks.read_hospital_state(Path(config.state))
    if not (origin and isinstance(state, HospitalState)):
        return None
    if origin.run != config.run or number not in (None, origin.number):
        raise BadInputError(
            f"{trunk_file} is the trunk of snapshot {origin.number} of run {origin.run}, and no "
            f"trunk server of run {config.run} answers. Give `--trunk` a file of that run, and "
            "leave out `--snapshot`."
        )
    number, name = origin.number, config.name
    if state.versions.get(number, origin.snapshot.version) != origin.snapshot.version:
        raise BadInputError(f"{trunk_file} is damaged. Have the operator send it again.")
    known = {TRUNK: state.trunks.get(number), name: (state.parts | state.remade).get(number)}
    if any(known.get(party) not in (None, part) for party, part in origin.snapshot.parts.items()):
        raise BadInputError(
            f"{trunk_file} is not of the snapshot {number} that {name} has. It may be from before "
            "a restore of the servers. Have the operator export the trunk again."
        )
    parts = origin.snapshot.parts | ({name: state.parts[number]} if number in state.parts else {})
    own = {name: state.statistics[number]} if state.statistics.get(number) else {}
    kept = state.settlements.get(number)
    settlements = {name: private_digest(secret, kept)} if kept else {}
    if number in state.unfiled:  # its last checkpoint is from before the log had its part
        told = origin.snapshot.as_told_to(name)
        own, settlements = told.statistics, told.settlements
        if not settlements and settlement_path(Path(config.state), number).exists():
            raise BadInputError(
                f"{trunk_file} does not say which settlement {name} has filed, and no trunk server "
                f"answers. Ask the operator for a file that `export --hospital {name}` has written."
            )
    noted = replace(origin.snapshot, parts=parts, statistics=own, settlements=settlements)
    return state.terms, Chosen(number, noted)


def _as_remade(config: NodeConfig, secret: bytes, chosen: Chosen) -> Chosen:
    """Puts the hospital's own digests in, if it has rebuilt that part past a wrong number."""
    name, (number, snapshot) = config.name, chosen
    filed, settled = snapshot.parts.get(name), snapshot.settlements.get(name)
    if not (remade := filed and remade_part(Path(config.state), secret, number, filed, settled)):
        return chosen
    warn_of_remade(name, number, "settlement" if remade.part == filed else "step")
    parts = snapshot.parts | {name: remade.part}
    settlements = snapshot.settlements | ({name: remade.settlement} if remade.settlement else {})
    return Chosen(number, replace(snapshot, parts=parts, settlements=settlements))


def _own_part(folder: RunFolder, config: NodeConfig, secret: bytes, chosen: Chosen) -> bytes:
    name, path = config.name, part_path(Path(config.state), chosen.number)
    if name not in chosen.snapshot.parts:
        raise BadInputError(
            f"Snapshot {chosen.number} does not include {name}. Choose another with `--snapshot`."
        )
    return _vouched_for(folder, name, secret, path, chosen.snapshot.parts[name])


def _own_settlement(folder: RunFolder, config: NodeConfig, secret: bytes, chosen: Chosen) -> bytes:
    name, path = config.name, settlement_path(Path(config.state), chosen.number)
    if name not in chosen.snapshot.settlements:
        raise BadInputError(
            f"{name} could not settle its model of snapshot {chosen.number}, because the outputs "
            "were not finite or its part was lost. Choose another with `--snapshot`."
        )
    return _vouched_for(folder, name, secret, path, chosen.snapshot.settlements[name])


def _vouched_for(folder: RunFolder, name: str, secret: bytes, path: Path, filed: bytes) -> bytes:
    """Returns the file's content, if that has the digest which the hospital has `filed`."""
    content = disks.read_file(path) or b""
    if private_digest(secret, content) != filed:
        raise FatalError(describe_damaged(folder, name, path))
    return content
