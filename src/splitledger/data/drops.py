"""The patients whom a hospital has dropped, and how far each of its jobs has taken that in.

Each `splitledger drop` writes one *list* of keyed IDs, which holds for all jobs. A list is named
after its content and never changes. So copies are merged by copying the missing files, and no
backup that is unpacked over a kit takes a drop back.

A job then *replaces* the places of those patients' studies: see `stand_ins.py`. Saved steps that
have read them can never be computed again. So the job's `Replaced` keeps the hospital's checkpoint
of that moment with its credentials, and a rebuild or a replay begins there instead of at the seed.
Until then the places are *pending*: no new step reads them, but a rebuild still may.

A kit that has gone back to a backup may lack a list. So each `Join` hides in the log a tally of the
patients who had been dropped by then (`tallies.py`). A kit that cannot find those very patients in
its lists notes that it is *lacking* some.
"""

import contextlib
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitledger.config.folder import enrolment_of
from splitledger.data import manifest, tallies
from splitledger.data.manifest import Fixed
from splitledger.errors import BadInputError
from splitledger.protocol.accounts import Batches
from splitledger.protocol.steps import digest
from splitledger.storage.files import files_in, make_folder

FOLDER, LISTS, REPLACED = "dropped", "dropped-" + 32 * "[0-9a-f]", "studies.replaced"
_LOGGED = "dropped-by-the-log"  # beside that folder, and for all jobs


class _List(msgspec.Struct, frozen=True, order=True):
    given_ns: int  # which only puts the lists in order, also those that a mirror gives back
    patients: list[bytes]


class Kept(msgspec.Struct, frozen=True):
    """The hospital's records from just after the last saved step that read a dropped study."""

    saved: Batches
    rewinds: int  # how often the job had been rewound. After another, the log must confirm these.
    checkpoint: bytes
    snapshots: list[tuple[int, bytes]]  # the checkpoint at each
    parts: dict[int, bytes] = {}  # by snapshot, where that checkpoint was damaged
    pauses: list[bytes] = []  # the checkpoints with steps that ended in a pause, after its snapshot


class Replaced(msgspec.Struct, frozen=True):
    places: frozenset[int] = frozenset()  # which only ever grow
    kept: Kept | None = None  # unless no saved step had read any of them


def lists_in(credentials: Path) -> list[Path]:
    return files_in(enrolment_of(credentials) / FOLDER, LISTS)


def name_of(content: bytes) -> str:
    return f"dropped-{digest(content).hex()}"


def in_order(credentials: Path) -> list[list[bytes]]:
    """Returns each list's patients, in the order in which they were given."""
    lists = (manifest.read_record(path, _List) for path in lists_in(credentials))
    return [each.patients for each in sorted(filter(None, lists))]


def patients_in(credentials: Path) -> frozenset[bytes]:
    return frozenset[bytes]().union(*in_order(credentials))


def add(credentials: Path, patients: Iterable[bytes]) -> None:
    given_ns = time.time_ns()
    for path in lists_in(credentials):  # the clock may have been set back
        with contextlib.suppress(BadInputError):  # a damaged list may yet be mended from its copies
            if earlier := manifest.read_record(path, _List):
                given_ns = max(given_ns, earlier.given_ns + 1)
    folder, listed = make_folder(enrolment_of(credentials) / FOLDER), _List(given_ns, [*patients])
    manifest.write_record(folder / name_of(manifest.encoded(listed)), listed)


def note_logged(credentials: Path, tally: bytes) -> None:
    manifest.write_record(enrolment_of(credentials) / _LOGGED, tally)


def lacking_in(credentials: Path) -> str:
    """Says what the kit must be given, if some job's log shows a drop that its lists do not."""
    tally = None
    with contextlib.suppress(BadInputError):  # that log will tell of it again
        tally = manifest.read_record(enrolment_of(credentials) / _LOGGED, bytes)
    if not tally or tallies.find(tally, in_order(credentials)):
        return ""
    return (
        "the IDs of the patients whom this hospital has dropped since the backup that its kit was "
        f"restored from. Run `splitledger drop` for its first {tallies.count_in(tally):,} dropped "
        "patient(s) again, in one command and without later ones, or restore a later backup"
    )


def replaced_in(credentials: Path) -> Replaced:
    return manifest.read_record(credentials / REPLACED, Replaced) or Replaced()


def replace(credentials: Path, places: frozenset[int], kept: Kept | None) -> None:
    """Without `kept`, the earlier checkpoint stays."""
    if not places <= (earlier := replaced_in(credentials)).places:
        now = Replaced(earlier.places | places, kept or earlier.kept)
        manifest.write_record(credentials / REPLACED, now)


def fixed_in(credentials: Path) -> Fixed:
    """A damaged manifest can be made again, unless it must stand for studies that are gone."""
    listed, places = None, replaced_in(credentials).places
    with contextlib.suppress(BadInputError):
        listed = manifest.read(credentials)
    if places and not listed:
        raise manifest.lost(credentials / manifest.NAME)
    return Fixed(listed, patients_in(credentials), places)


def pending_in(fixed: Fixed) -> frozenset[int]:
    places = fixed.manifest.places_of(fixed.patients) if fixed.manifest else frozenset()
    return places - fixed.replaced
