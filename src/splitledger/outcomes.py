"""How a job's process tells the `serve` that started it why it has ended.

`serve` passes on a file in memory, so a full disk cannot lose the outcome. It acts only on the
kind. The words are for people, and may quote a trunk server or a file's name.
"""

import os
from typing import Literal

import msgspec

from splitledger.errors import (
    LostStartError,
    OtherSecretError,
    ReplacedError,
    RetiredError,
)

DESCRIPTOR = "SPLITLEDGER_OUTCOME_FD"  # the variable that names that file

Kind = Literal["done", "failed", "killed", "retired", "replaced", "other secret", "lost start"]

_KINDS: dict[type[BaseException], Kind] = {
    RetiredError: "retired",
    ReplacedError: "replaced",
    OtherSecretError: "other secret",
    LostStartError: "lost start",
}


class Outcome(msgspec.Struct, frozen=True):
    kind: Kind
    status: int = 0  # of the process: negative for a signal
    words: str = ""


def outcome_of(error: BaseException | None, status: int, words: str) -> Outcome:
    return Outcome(_KINDS.get(type(error), "failed") if error else "failed", status, words)


def tell_parent(outcome: Outcome) -> None:
    """Leaves the outcome for `serve`, if that has started this process."""
    if descriptor := os.environ.get(DESCRIPTOR):
        os.pwrite(int(descriptor), msgspec.msgpack.encode(outcome), 0)
