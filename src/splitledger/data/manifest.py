"""The list of studies that a job has fixed at a hospital, as the hospital first asked to join.

The log counts a hospital's studies once, and a batch's number stands for places in their list. So
whatever the folder gains later must be passed over, and a study that is dropped must keep its
place. `selection.py` does both by this list, even once the study's row and files are gone.

The list follows corrections, but never gains a study. It lies with the job's credentials, and is
mirrored. Names and IDs are keyed by the hospital's secret, as in `sides.py`.
"""

from collections.abc import Set
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from splitledger.errors import BadInputError
from splitledger.protocol.steps import digest
from splitledger.storage.files import write_durably

T = TypeVar("T")

NAME = "studies.manifest"
_DIGEST_BYTES = 16

Scan = tuple[bytes, bytes]  # a patient's keyed ID, and the digest of a file or another ID of theirs


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One study."""

    rows: tuple[bytes, ...]  # the file that each of its rows names, or else its item's name
    files: tuple[bytes, ...]  # the digests of its views, as they are stored
    patients: tuple[bytes, ...]  # every ID that it has for its patient
    picture: bytes = b""  # as a fingerprint has it, if it has been read
    labels: bytes = b""  # likewise, if it is trained on
    images: bytes = b""  # `Archived.marks` of its views

    def is_of(self, marks: Set[bytes]) -> bool:
        """Returns whether it has one of these IDs or files."""
        return not (marks.isdisjoint(self.patients) and marks.isdisjoint(self.files))


class Manifest(msgspec.Struct, frozen=True):
    training: list[Entry]  # by place
    others: list[Entry]
    unread: frozenset[bytes]  # the rows that were unchosen, or whose files were missing
    lengths: tuple[int, ...]  # of the `Dataset`s, for as long as they have only the job's items
    balance: dict[str, tuple[int, int]] = {}  # the times that `repeats.balance_of` gave at first
    order: list[int] = []  # `Studies.order`, as it was at first
    copies: frozenset[bytes] = frozenset()  # a row of each study that `copies.py` has left out

    def places_of(self, marks: Set[bytes]) -> frozenset[int]:
        entries = enumerate(self.training if marks else ())
        return frozenset(place for place, entry in entries if entry.is_of(marks))


class Fixed(NamedTuple):
    """All that decides which of a hospital's present studies are one job's."""

    manifest: Manifest | None = None
    patients: frozenset[bytes] = frozenset()  # whom the hospital has dropped
    replaced: frozenset[int] = frozenset()  # the places for which the job already trains others
    # The studies that are dropped but not yet replaced are listed, as saved steps may need them.
    keeps_pending: bool = False
    goes_by_sides: bool = False  # for want of a manifest, which releases before 0.5.0 did not keep
    scans: frozenset[Scan] = frozenset()  # that were found to be theirs, whatever IDs those have
    folder: Path | None = None  # of the lists that name them
    lists: frozenset[str] = frozenset()  # which it had
    read: frozenset[int] = frozenset()  # places that saved steps are known to have read, of a PACS

    def marks(self, only: Set[bytes] | None = None) -> frozenset[bytes]:
        """Returns the IDs and the files of the dropped patients, or of `only` some."""
        patients = self.patients if only is None else frozenset(only)
        return patients.union(file for patient, file in self.scans if patient in patients)


def read(credentials: Path) -> Manifest | None:
    return read_record(credentials / NAME, Manifest)


def read_record(path: Path, kind: type[T]) -> T | None:
    """Returns None only if there is no such file."""
    try:
        stored = path.read_bytes()
    except FileNotFoundError:
        return None
    return decoded(path, stored, kind)


def decoded(path: Path, stored: bytes, kind: type[T]) -> T:
    if digest(content := stored[_DIGEST_BYTES:]) != stored[:_DIGEST_BYTES]:
        raise lost(path)
    return msgspec.msgpack.decode(content, type=kind)


def encoded(record: object) -> bytes:
    content = msgspec.msgpack.encode(record, order="deterministic")
    return digest(content) + content


def write_record(path: Path, record: object) -> None:
    try:
        write_durably(path, encoded(record), is_shared=True)
    except PermissionError as error:
        fix = "Give this user permission to write there."
        raise BadInputError(f"{path}: {error.strerror}. {fix}") from None


def lost(path: Path) -> BadInputError:
    return BadInputError(
        f"{path} is missing or damaged. It says which studies may be trained on. Restore it from "
        "the backup of the hospital's credentials."
    )
