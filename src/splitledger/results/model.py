"""A hospital's trained model: its own part of a complete snapshot, and a way to the trunk's.

Each part is used only if it has the digest that the log has for it.
"""

import contextlib
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from splitledger.audit import disks
from splitledger.audit.log import Log
from splitledger.audit.snapshots import describe_damaged
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.data.opening import findings_of
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics
from splitledger.learning.network.approval import require_approved
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.parts import Part
from splitledger.learning.terms import own_terms
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.steps import digest, private_digest
from splitledger.results.trunks import Chosen, FromTheDisks, OverTheWire, choose
from splitledger.storage.files import part_path


@dataclass(frozen=True)
class OwnModel:
    """What a hospital joins to a trunk."""

    job: Job
    secret: bytes
    findings: tuple[str, ...]
    network: BuiltNetwork
    own_part: bytes
    origin: Mapping[str, object]  # which an exported model says of itself


@dataclass(frozen=True)
class TrainedModel(OwnModel):
    config: NodeConfig
    bottom: Part  # built from the secret, as its fixed buffers are the hospital's own too
    chosen: Chosen
    trunk: FromTheDisks | OverTheWire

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
        terms, snapshots = await trunk.read_log()
        if terms:
            terms.require(own_terms(job))
        chosen = choose(snapshots, number)
        part = _own_part(folder, config, secret, chosen)
        if network.trunk.momenta and config.name not in chosen.snapshot.statistics:
            raise BadInputError(
                f"Snapshot {chosen.number} has no running statistics for {config.name}, which had "
                "trained nothing yet or could not measure them. Choose another with `--snapshot`."
            )
        origin = {"run": config.run, "hospital": config.name, "snapshot": chosen.number}
        yield TrainedModel(
            job, secret, findings, network, part, origin, config, bottom, chosen, trunk
        )


def _own_part(folder: RunFolder, config: NodeConfig, secret: bytes, chosen: Chosen) -> bytes:
    name, path = config.name, part_path(Path(config.state), chosen.number)
    if name not in chosen.snapshot.parts:
        raise BadInputError(
            f"Snapshot {chosen.number} does not include {name}. Choose another with `--snapshot`."
        )
    part = disks.read_file(path) or b""
    if private_digest(secret, part) != chosen.snapshot.parts[name]:
        raise FatalError(describe_damaged(folder, name, path))
    return part
