"""The record of which studies a hospital has trained on in a run, and which it has held out.

It has digests of patients' IDs, pictures, files and names. It lies with the hospital's credentials,
so it outlasts the state folder, and it never leaves. A run that starts from an earlier one gets
that run's record with its weights, joined to whatever that run had inherited itself.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from splitledger.errors import BadInputError
from splitledger.protocol.steps import digest
from splitledger.storage.files import write_durably

Mark = tuple[str, bytes]  # what two studies can have in common: its kind, and its digest

_OWN, _INHERITED = "studies.sides", "start.sides"
_DIGEST_BYTES = 16


class Sides(msgspec.Struct, frozen=True):
    trained: frozenset[Mark] = frozenset()
    held_out: frozenset[Mark] = frozenset()
    npz: bytes = b""  # the digest of all the studies in the job's `data.npz`
    scored: bytes = b""  # and of the hospital's own held-out pictures, with their labels
    judged: bytes = b""  # what `scored` was when it first shared a score towards the best epoch
    # The `scans.window` that its files were read with: empty for none, and None if it read no file.
    window: tuple[float, ...] | Literal["stretch"] | None = None

    @staticmethod
    def name_mark(name: str) -> Mark:
        return "name", digest(name.encode())

    def is_held_out(self, content: list[Mark], name: str) -> bool | None:
        """By a study's picture or else by its name. None if the record has neither."""
        for mark in (*content, self.name_mark(name)):
            if mark in self.trained or mark in self.held_out:
                return mark not in self.trained
        return None

    def encoded(self) -> bytes:
        content = msgspec.msgpack.encode(self, order="deterministic")
        return digest(content) + content


class Past(NamedTuple):
    own: Sides = Sides()  # empty until the hospital has joined the run
    inherited: Sides = Sides()


def own_path(credentials: Path) -> Path:
    return credentials / _OWN


def inherited_path(credentials: Path) -> Path:
    return credentials / _INHERITED


def past_in(credentials: Path) -> Past:
    own, inherited = read(own_path(credentials)), read(inherited_path(credentials))
    return Past(own or Sides(), inherited or Sides())


def joined(records: Iterable[Sides]) -> Sides:
    every = list(records)
    trained = frozenset[Mark]().union(*(each.trained for each in every))
    return Sides(trained, frozenset[Mark]().union(*(each.held_out for each in every)) - trained)


def note(credentials: Path, sides: Sides) -> None:
    if read(path := own_path(credentials)) != sides:
        try:
            write_durably(path, sides.encoded(), is_shared=True)
        except OSError as error:
            fix = "Give this user permission to write there."
            raise BadInputError(f"{path}: {error.strerror}. {fix}") from None


def read(path: Path) -> Sides | None:
    """None only if there is no such file."""
    try:
        stored = path.read_bytes()
    except FileNotFoundError:
        return None
    require_whole(path, stored)
    return msgspec.msgpack.decode(stored[_DIGEST_BYTES:], type=Sides)


def require_whole(path: Path, stored: bytes) -> None:
    if digest(stored[_DIGEST_BYTES:]) != stored[:_DIGEST_BYTES]:
        raise lost(path)


def lost(path: Path) -> BadInputError:
    return BadInputError(
        f"{path} is missing or damaged. It says which studies have been trained on, so that none "
        "of those is held out. Restore it from the backup of the hospital's credentials."
    )
