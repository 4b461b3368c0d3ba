"""A run's bottom, trunk and head, joined in one process with no network between them."""

from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from msgspec.structs import replace

from splitledger.audit.disks import read_hospital_state
from splitledger.audit.log import Log
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.numerics import PORTABLE
from splitledger.config.scans import Split
from splitledger.data.opening import counted, open_unchanged
from splitledger.errors import BadInputError
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import HospitalModel, Scores, TrunkModel
from splitledger.protocol.steps import digest
from splitledger.trunk.forks import ForkedTrunk

if TYPE_CHECKING:
    from splitledger.data.fingerprint import Trained

H = TypeVar("H", bound=BottomAndHead)


def open_trunk(folder: RunFolder, log: Log) -> TrunkModel:
    """With the run's numerics. Raises `FatalError` if this machine would give other bits."""
    # Every server has the weights that the run started from, if those were not the seed's. An
    # operator keeps them under the names of the job's first servers, which may all have left.
    owners = (Credentials(folder.credentials(name)) for name in log.holders)
    start = next(filter(None, map(Credentials.starting_weights, owners)), None)
    trunk: TrunkModel
    if log.job.numerics == PORTABLE:
        trunk = Trunk(log.job, start)
        own = own_terms(log.job, digest(trunk.initial_state()))
    else:
        trunk = forked = ForkedTrunk(log.job, start)
        own = forked.terms()
    if log.state.terms:
        log.state.terms.require(own)
    return trunk


def with_pacs_cache(job: Job, folder: RunFolder) -> Job:
    """A check decodes files again, but spares a PACS what the hospitals have already fetched."""
    if not (job.scans and job.scans.dicomweb):
        return job
    return replace(job, scans=job.scans.cached_in(folder.cache("{hospital}")))


def open_hospital(
    kind: type[H],
    job: Job,
    name: str,
    credentials: Credentials,
    trained: "Trained | None" = None,
    scored: Split | None = None,
    run: str = "",
) -> H:
    """Raises `BadInputError` if its secret is gone, or its studies are not those of the run."""
    secret = credentials.secret()
    studies = open_unchanged(job, name, secret, credentials.studies, trained, scored)
    start = credentials.starting_weights()
    return kind(counted(job, name, studies), name, secret, studies, start, run)


def open_as_trained(
    kind: type[H],
    job: Job,
    name: str,
    credentials: Credentials,
    state: Path,
    scored: Split | None = None,
) -> H:
    """Opens a hospital whose held-out studies are to be used, so none may have been trained on."""
    trained = trained_in(state) if job.data.findings else None
    if job.data.findings and not (trained or credentials.studies.exists()):
        raise BadInputError(
            f"{credentials.studies} is missing, and {name}'s checkpoint is missing or cannot be "
            "read. One of them must say which studies were trained on. Restore that file from a "
            "backup."
        )
    return open_hospital(kind, job, name, credentials, trained, scored)


def trained_in(state: Path) -> "Trained | None":
    """Asks a hospital's checkpoint what it has read, as its fingerprint may be lost or old."""
    from splitledger.data.fingerprint import Trained  # which needs the hospital's extra

    try:
        kept = read_hospital_state(state)
    except OSError as error:
        raise BadInputError(
            f"{state}: the checkpoint cannot be read ({error}). It must confirm which studies were "
            "trained on. Check the disk and this user's permissions, and try again."
        ) from None
    if isinstance(kept, HospitalState) and kept.fingerprint:
        return Trained(kept.fingerprint, kept.batches, kept.trained)
    return None


def train_step(
    model: HospitalModel, state: bytes, batch: int, trunk: TrunkModel, served: bytes
) -> tuple[bytes, bytes]:
    """One batch there and back. Returns the hospital's gradient and the trunk's."""
    return measured_step(model, state, batch, trunk, served)[:2]


def measured_step(
    model: HospitalModel, state: bytes, batch: int, trunk: TrunkModel, served: bytes
) -> tuple[bytes, bytes, float]:
    """As `train_step`, and then the norm of the trunk's gradient."""
    outer = model.begin(state, batch)
    inner = trunk.forward(served, outer.activations)
    activation_gradient, trunk_gradient = inner.backward(outer.turn(inner.features))
    return outer.finish(activation_gradient), trunk_gradient, inner.gradient_norm


def statistics_of(
    model: HospitalModel, state: bytes, batches: list[int], trunk: TrunkModel, served: bytes
) -> bytes:
    """The trunk's running statistics at this hospital. Empty if the trunk has none."""
    so_far = b""
    for batch in batches[-model.statistics_batches :] if model.has_trunk_statistics else ():
        so_far = trunk.measure(served, model.begin(state, batch).activations, so_far)
    return so_far


def settlement_of(
    model: HospitalModel,
    state: bytes,
    batches: list[int],
    trunk: TrunkModel,
    served: bytes,
    statistics: bytes,
) -> bytes:
    """Settles the bottom and the head on this trunk, given the trunk's `statistics`."""
    settling = model.begin_settling(state, batches, True)
    sent = map(settling.activations, settling.batches)
    return settling.finish([trunk.infer(served, each, statistics) for each in sent])


def as_in_a_snapshot(
    model: BottomAndHead, state: bytes, trunk: TrunkModel, served: bytes
) -> tuple[bytes, bytes]:
    """Returns the state that scores and the trunk's statistics, from the last batches."""
    batches = model.last_batches()
    statistics = statistics_of(model, state, batches, trunk, served)
    if model.settles:
        settlement = settlement_of(model, state, batches, trunk, served, statistics)
        state = model.settled(state, settlement)
    return state, statistics


def held_out_results(
    model: HospitalModel, state: bytes, trunk: TrunkModel, served: bytes, statistics: bytes = b""
) -> list[bytes]:
    def results(batch: int) -> bytes:
        features = trunk.infer(served, model.held_out_activations(state, batch), statistics)
        return model.held_out_results(state, batch, features)

    return [results(batch) for batch in range(model.held_out_batches)]


def evaluate(
    model: BottomAndHead,
    state: bytes,
    trunk: TrunkModel,
    served: bytes,
    statistics: bytes | None = None,
) -> Scores:
    """Scores the model as a snapshot has it. If `statistics` are given, `state` scores as it is."""
    if statistics is None:
        state, statistics = as_in_a_snapshot(model, state, trunk, served)
    return model.score(state, held_out_results(model, state, trunk, served, statistics))
