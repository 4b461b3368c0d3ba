"""How a job's process tells the `serve` or `run` that started it why it has ended.

The parent passes on a file in memory, so a full disk cannot lose the outcome. It acts only on the
kind. The words are for people, and may quote a trunk server or a file's name.
"""

import os
from typing import Literal

import msgspec

from splitledger.errors import (
    LostPartError,
    LostStartError,
    OtherSecretError,
    ReplacedError,
    RetiredError,
)

DESCRIPTOR = "SPLITLEDGER_OUTCOME_FD"  # the variable that names that file
RESTING = b"rests"  # in a paused job. Every outcome is longer, and so replaces it.

Kind = Literal[
    "done", "failed", "killed", "retired", "replaced", "other secret", "lost start", "lost part"
]

_KINDS: dict[type[BaseException], Kind] = {
    RetiredError: "retired",
    ReplacedError: "replaced",
    OtherSecretError: "other secret",
    LostStartError: "lost start",
    LostPartError: "lost part",
}


class Outcome(msgspec.Struct, frozen=True):
    kind: Kind
    status: int = 0  # of the process: negative for a signal
    words: str = ""


def outcome_of(error: BaseException | None, status: int, words: str) -> Outcome:
    return Outcome(_KINDS.get(type(error), "failed") if error else "failed", status, words)


def outcome_told(status: int, told: bytes) -> Outcome:
    """Returns the outcome of a process that ended with that status, and left these bytes."""
    if status == 0:
        return Outcome("done")
    if status < 0:
        return Outcome("killed", status, f"it was killed by signal {-status}")
    try:
        return msgspec.msgpack.decode(told, type=Outcome)
    except msgspec.DecodeError:  # as after a traceback
        return Outcome("failed", status, f"it ended with status {status}: see the lines above")


def tell_parent(outcome: Outcome | bytes) -> None:
    """Leaves the outcome for `serve` or `run`, if one of them has started this process."""
    if descriptor := os.environ.get(DESCRIPTOR):
        told = outcome if isinstance(outcome, bytes) else msgspec.msgpack.encode(outcome)
        os.pwrite(int(descriptor), told, 0)
