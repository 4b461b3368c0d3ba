"""The record of which studies a hospital has trained on in a run, and which it has held out.

It has digests of patients' IDs, pictures, files and names. It lies with the hospital's credentials,
so it outlasts the state folder, and it is mirrored. A run that starts from an earlier one gets
that run's record with its weights, joined to whatever that run had inherited itself.

An ID or a name is easy to guess, so its digest is keyed by the hospital's secret. The key is put
over the plain digest, which release 0.2.0 stored. So such a record can be keyed without the IDs.
A picture cannot be guessed, and its digest stays plain, as other hospitals are compared with it.
"""

import functools
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.data.manifest import Fixed
from splitledger.errors import BadInputError
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import write_durably

Mark = tuple[str, bytes]  # what two studies can have in common: its kind, and its digest

_OWN, _INHERITED = "studies.sides", "start.sides"
_DIGEST_BYTES = 16
_GUESSABLE = {kind: f"keyed {kind}" for kind in ("patient", "cell", "path", "header", "name")}
OF_PATIENTS = frozenset(_GUESSABLE.values()) - {_GUESSABLE["name"]}  # as a record has those kinds
_KEY = "key"  # a mark among the trained that says which secret has keyed the others


class Sides(msgspec.Struct, frozen=True):
    trained: frozenset[Mark] = frozenset()
    held_out: frozenset[Mark] = frozenset()
    npz: bytes = b""  # the digest of all the studies in the job's `data.npz`
    scored: bytes = b""  # and of the hospital's own held-out pictures, with their labels
    judged: bytes = b""  # what `scored` was when it first shared a score or an evaluation
    # The `scans.window` that its files were read with: empty for none, and None if it read no file.
    window: tuple[float, ...] | Literal["stretch", "own"] | None = None

    @staticmethod
    def name_mark(name: str) -> Mark:
        return "name", digest(name.encode())

    @property
    def needs_secret(self) -> bool:
        """Whether some of its marks are keyed."""
        return any(kind == _KEY for kind, _ in self.trained)

    @property
    def is_guessable(self) -> bool:
        """Whether it has a plain digest of an ID or a name."""
        return any(kind in _GUESSABLE for side in (self.trained, self.held_out) for kind, _ in side)

    def keyed(self, secret: bytes) -> "Sides":
        """Returns the record with all IDs and names keyed. Raises if it has another key."""
        key = _KEY, private_digest(secret, b"record of studies")
        if any(mark[0] == _KEY and mark != key for mark in self.trained):
            raise BadInputError(
                "This hospital's record of the studies that it has trained on was made with a "
                "different secret, so trained patients cannot be recognised. Restore the file "
                "`secret` in the hospital's credentials folder."
            )
        if not self.is_guessable:
            return self
        hide = functools.partial(keyed, secret)
        trained, held_out = frozenset(map(hide, self.trained)), frozenset(map(hide, self.held_out))
        return replace(self, trained=trained | {key}, held_out=held_out)

    def of_validation(self) -> "Sides":
        """Returns a record whose `trained` are the studies that this one has scored itself on.

        It has no names, since a name may have passed to a study that was never scored.
        """
        names = "name", _GUESSABLE["name"]
        return Sides(frozenset(mark for mark in self.held_out if mark[0] not in names))

    def is_held_out(self, marks: Iterable[Mark]) -> bool | None:
        """Returns the side of the first of these marks that the record has, or None."""
        for mark in marks if self.trained or self.held_out else ():
            if mark in self.trained or mark in self.held_out:
                return mark not in self.trained
        return None

    def encoded(self) -> bytes:
        content = msgspec.msgpack.encode(self, order="deterministic")
        return digest(content) + content


class Past(NamedTuple):
    own: Sides = Sides()  # empty until the hospital has joined the run
    inherited: Sides = Sides()
    secret: bytes = b""  # the hospital's. It is needed to read a keyed record, and to write one.
    fixed: Fixed = Fixed()


def keyed(secret: bytes, mark: Mark) -> Mark:
    """Returns the mark as a record has it."""
    if kind := _GUESSABLE.get(mark[0]):
        return kind, private_digest(secret, b"mark" + mark[1])
    return mark


def as_tested(mark: Mark) -> Mark:
    """Returns a mark of a study that was drawn for the test, as it lies among the held-out ones."""
    return f"tested {mark[0]}", mark[1]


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


def judge(credentials: Path, scored: bytes) -> bool:
    """Notes on which studies a figure is about to be shared. Returns False if one was on others."""
    if (own := read(own_path(credentials))) and not own.judged:
        note(credentials, replace(own, judged=scored))
    return not own or own.judged in (b"", scored)


def judged_in(credentials: Path, has_shared: bool) -> bytes:
    """Returns the digest of the held-out studies on which the hospital has shared a figure.

    If it `has_shared` one that the record does not tell of, the record is from a backup or from an
    earlier release. The studies that it last joined with then stand for those.
    """
    if has_shared:
        judge(credentials, past_in(credentials).own.scored)
    return past_in(credentials).own.judged


def read(path: Path) -> Sides | None:
    """None only if there is no such file."""
    try:
        stored = path.read_bytes()
    except FileNotFoundError:
        return None
    return decoded(path, stored)


def decoded(path: Path, stored: bytes) -> Sides:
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
