"""How a job's process tells the `serve` or `run` that started it how it stands, and why it ended.

The parent passes on a file in memory, so a full disk cannot lose the outcome. It acts only on the
kind. The words are for people, and may quote a trunk server or a file's name.
"""

import contextlib
import enum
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
from splitledger.system.memory_files import memory_file

DESCRIPTOR = "SPLITLEDGER_OUTCOME_FD"  # the variable that names that file


class Flag(enum.IntEnum):
    """Each is one byte of that file. The process raises it, and the parent may lower it."""

    RESTING = 0  # it takes part in a paused job
    STARTING = 1  # a caller waits for its network to be built
    CHECKED = 2  # it holds all of its closed job, and lives on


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


class Notes(contextlib.ExitStack):
    """The parent's end of that file."""

    def __init__(self) -> None:
        super().__init__()
        self.descriptor = memory_file("outcome")
        self.callback(os.close, self.descriptor)

    def take(self, flag: Flag) -> bool:
        """Lowers the flag, and returns whether it was raised."""
        return self.has(flag) and bool(os.pwrite(self.descriptor, b"\0", flag))

    def has(self, flag: Flag) -> bool:
        return os.pread(self.descriptor, 1, flag) == b"\1"

    def outcome(self, status: int) -> Outcome:
        if status == 0:
            return Outcome("done")
        if status < 0:
            return Outcome("killed", status, f"it was killed by signal {-status}")
        told = os.pread(self.descriptor, os.fstat(self.descriptor).st_size, len(Flag))
        try:
            return msgspec.msgpack.decode(told, type=Outcome)
        except msgspec.DecodeError:  # as after a traceback
            return Outcome("failed", status, f"it ended with status {status}: see the lines above")


def tell_parent(news: Outcome | Flag) -> None:
    """Leaves it for `serve` or `run`, if one of them has started this process."""
    if descriptor := os.environ.get(DESCRIPTOR):
        if isinstance(news, Flag):
            os.pwrite(int(descriptor), b"\1", news)
        else:
            os.pwrite(int(descriptor), msgspec.msgpack.encode(news), len(Flag))


def is_raised(flag: Flag) -> bool:
    descriptor = os.environ.get(DESCRIPTOR)
    return descriptor is not None and os.pread(int(descriptor), 1, flag) == b"\1"
