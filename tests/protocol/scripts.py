"""The words in which a race is written down: two hospitals, their entries, and their landing."""

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol.entries import (
    Entry,
    Fact,
    GroupCommit,
    Round,
    Save,
    Seal,
    encode,
)
from splitledger.protocol.state import State
from splitledger.protocol.steps import Step, StepId
from tests.signing import honest

A, B = "hospital-0", "hospital-1"
DIGEST = bytes(16)
JOB = Job(studies=(128, 64), training=Training(round_steps=2, staleness_steps=2))


def step(sequence: int, batch: int | None = None, hospital: str = A, incarnation: int = 1) -> Step:
    return Step(StepId(hospital, incarnation, sequence), sequence if batch is None else batch)


def prepare(of: Step, private_version: int = 0, version: int = 0) -> Save:
    read = version, 0, private_version
    return honest(Save(of, "trunk-0", ("trunk-0",), *read, DIGEST, DIGEST, 0, 0))


def sealed(prepared: Save) -> GroupCommit:
    return GroupCommit((prepared, Seal(prepared.step.id, lease_left_ms=1)))


def save(of: Step, private_version: int = 0, version: int = 0) -> GroupCommit:
    return sealed(prepare(of, private_version, version))


def close(version: int, steps: int) -> Round:
    return Round(version, steps, "trunk-0", DIGEST, DIGEST, None)


def land(state: State, *entries: Entry) -> list[Fact]:
    return [fact for entry in entries for fact in state.read(encode(honest(entry)))]


def kinds(state: State, *entries: Entry) -> list[str]:
    return [type(fact).__name__ for fact in land(state, *entries)]
