"""Step IDs, the reasons for refusing a step, the names of blobs, and digests."""

import re
from typing import Annotated, Literal

import msgspec
from blake3 import blake3

from splitledger.config.names import is_hospital
from splitledger.protocol.models import Buffer

MOST_NUMBER = 2**31 - 1
Number = Annotated[int, msgspec.Meta(ge=0, le=MOST_NUMBER)]
Digest = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]  # see `signatures.py`
UNSIGNED = bytes(64)

# A closed list, because a hospital's reasons cross its boundary and free text could carry anything.
Reason = Literal[
    "lease-expired",
    "no-room",  # the server had no memory for it in time
    "not-ready",  # the server was catching up, or out of touch with the ledger
    "server-lost",
    "hospital-lost",
    "hospital-silent",  # its memory was reclaimed for others
    "fenced",  # the hospital restarted or was retired
    "non-finite",
    "model-failed",  # the trunk's code raised an exception, which is in the server's log
    "miscomputed",  # another server had another result, or its server has been outvoted
    "not-durable",  # too few disks took its record
    "not-found",
    "starting",  # the server has yet to build a closed job's network
    "forbidden",
    "pruned",  # it read a version of the trunk that is no longer kept
    "revoked",  # the certificate of whoever dialled. No step is refused in this word.
    "forked",  # the two ends have read different logs
    "closed",  # the job's turn in the ledger has ended, so its log takes no more entries
]


class StepId(msgspec.Struct, frozen=True, array_like=True, order=True, forbid_unknown_fields=True):
    """Identifies one attempt at a batch. A refused batch is trained again under a new ID."""

    hospital: str
    incarnation: Number
    sequence: Number

    @property
    def local_text(self) -> str:
        return f"{self.hospital}/{self.incarnation}/{self.sequence}"

    def text(self, run: str) -> str:
        return f"{run}/{self.local_text}"


class Step(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    id: StepId
    batch: Number  # numbered on from one epoch into the next


class Blob(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Names a safetensors file that trunk servers keep replicas of."""

    kind: Literal["gradient", "sum", "state", "statistics"]
    label: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9_-]+\Z")]  # a step ID or a version
    digest: Digest

    @classmethod
    def gradient(cls, step: StepId, content: bytes) -> "Blob":
        return cls("gradient", f"{step.hospital}_{step.incarnation}_{step.sequence}", content)

    @property
    def is_well_named(self) -> bool:
        number = "[0-9]{1,10}"
        if self.kind != "gradient":
            return re.fullmatch(number, self.label) is not None
        step = re.fullmatch(f"([^_]+)_{number}_{number}", self.label)
        return step is not None and is_hospital(step[1])

    @property
    def step(self) -> StepId:
        hospital, incarnation, sequence = self.label.split("_")
        return StepId(hospital, int(incarnation), int(sequence))


def microseconds(duration_s: float) -> Number:
    return min(round(1e6 * duration_s), MOST_NUMBER)


DIGEST_BYTES = 16


def digest(data: Buffer) -> bytes:
    return blake3(data).digest(DIGEST_BYTES)


def private_digest(secret: bytes, data: Buffer) -> bytes:
    """For what stays in a hospital. Unkeyed, a digest would let others test guesses at labels."""
    key = blake3(secret, derive_key_context="splitledger private digest").digest()
    return blake3(data, key=key).digest(16)


def step_name(run: str, step: Step) -> str:
    """A rewound job uses an ID again, perhaps for another batch."""
    return f"{step.id.text(run)} {step.batch}"


def vote_digest(secret: bytes, step: str, gradient: Buffer, logged: bytes = b"") -> bytes:
    """Returns the digest of a hospital's gradient in the step with that `step_name`.

    It is new for each step, or a server would see which gradients are equal, and so which batches
    have the same true labels. Up to 0.5.0 it was not, and such a digest may be the `logged` one.
    """
    unbound = private_digest(secret, gradient)
    if logged and of_the_gradient(logged) == of_the_gradient(unbound):
        return unbound
    return private_digest(secret, b"vote " + step.encode() + unbound)


def of_the_gradient(voted: bytes) -> bytes:
    """Returns the part of a vote's `private_digest` that stands for the hospital's gradient.

    The rest may stand for the step's inputs instead: see `hospital/wrong_steps.py`.
    """
    return voted[:12]


def first_chain_hash(run: str) -> bytes:
    return digest(run.encode())


def next_chain_hash(chain_hash: bytes, entry: bytes) -> bytes:
    """The hash chain: two logs with the same chain hash at a position agree up to that position."""
    return digest(chain_hash + entry)
