"""The patients whom a hospital has dropped, and how far each of its jobs has taken that in.

Each `splitledger drop` writes one *list*, which holds for all jobs. It has keyed IDs, and the
other IDs and the files that were found to be those patients', as any ID may be corrected.
A list is named after its content and never changes. So copies are merged by copying the missing
files, and no backup that is unpacked over a kit takes a drop back.

A job then *replaces* the places of those patients' studies: see `stand_ins.py`. Saved steps that
have read them can never be computed again. So the job's `Replaced` keeps the hospital's checkpoint
of that moment with its credentials, and a rebuild or a replay begins there instead of at the seed.
Until then the places are *pending*: no new step reads them, but a rebuild still may.

A kit that has gone back to a backup may lack a list. So each `Join` hides in the log a tally of the
patients who had been dropped by then (`tallies.py`). A kit that cannot find those very patients in
its lists notes that it is *lacking* some.
"""

import contextlib
import fnmatch
import os
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitledger.config.folder import enrolment_of
from splitledger.data import manifest, tallies
from splitledger.data.manifest import Fixed, Scan
from splitledger.errors import BadInputError, NewDropError
from splitledger.protocol.accounts import Batches
from splitledger.protocol.steps import digest
from splitledger.storage.files import files_in, make_folder

FOLDER, LISTS, REPLACED = "dropped", "dropped-" + 32 * "[0-9a-f]", "studies.replaced"
_LOGGED = "dropped-by-the-log"  # beside that folder, and for all jobs


class _List(msgspec.Struct, frozen=True, order=True):
    given_ns: int  # which only puts the lists in order, also those that a mirror gives back
    patients: list[bytes]
    scans: list[Scan] = []


class Kept(msgspec.Struct, frozen=True):
    """The hospital's records from just after the last saved step that read a dropped study."""

    saved: Batches
    rewinds: int  # how often the job had been rewound. After another, the log must confirm these.
    checkpoint: bytes
    snapshots: list[tuple[int, bytes]]  # the checkpoint at each
    parts: list[tuple[int, bytes]] = []  # by snapshot, where that checkpoint was damaged
    pauses: list[bytes] = []  # the checkpoints with steps that ended in a pause, after its snapshot


class Replaced(msgspec.Struct, frozen=True):
    places: frozenset[int] = frozenset()  # which only ever grow
    kept: Kept | None = None  # unless no saved step had read any of them
    patients: frozenset[bytes] = frozenset()  # all who had been dropped when it last took a drop in

    @property
    def age(self) -> tuple[int, int, int]:
        """Is greater for each later record of one job."""
        return len(self.places), self.kept.rewinds if self.kept else 0, len(self.patients)


def lists_in(credentials: Path) -> list[Path]:
    return files_in(enrolment_of(credentials) / FOLDER, LISTS)


def name_of(content: bytes) -> str:
    return f"dropped-{digest(content).hex()}"


def _read_in_order(paths: Iterable[Path]) -> list[_List]:
    return sorted(filter(None, (manifest.read_record(path, _List) for path in paths)))


def in_order(credentials: Path) -> list[list[bytes]]:
    """Returns each list's patients, in the order in which they were given."""
    return [each.patients for each in _read_in_order(lists_in(credentials))]


def listed_in(credentials: Path) -> Fixed:
    """Returns only which lists there are, for `require_no_other`."""
    names = frozenset(path.name for path in lists_in(credentials))
    return Fixed(folder=enrolment_of(credentials) / FOLDER, lists=names)


def known_in(credentials: Path) -> Fixed:
    """Returns the hospital's drops, as they apply to studies that no job has fixed."""
    listed = listed_in(credentials)
    lists = _read_in_order(enrolment_of(credentials) / FOLDER / name for name in listed.lists)
    patients = frozenset(patient for each in lists for patient in each.patients)
    return listed._replace(patients=patients, scans=frozenset(s for e in lists for s in e.scans))


def require_no_other(fixed: Fixed) -> None:
    """Raises `NewDropError` if there has been a drop since `fixed` was read.

    This comes before every message. Without any drop, it needs no file descriptor.
    """
    names = os.listdir(fixed.folder) if fixed.folder and fixed.folder.exists() else ()  # noqa: PTH208
    if fnmatch.filter({*names} - fixed.lists, LISTS):
        raise NewDropError(
            "This hospital has just dropped patients, so nothing more of its studies leaves. Run "
            "this command again."
        )


def add(credentials: Path, patients: Iterable[bytes], scans: Iterable[Scan] = ()) -> None:
    given_ns = time.time_ns()
    for path in lists_in(credentials):  # the clock may have been set back
        with contextlib.suppress(BadInputError):  # a damaged list may yet be mended from its copies
            if earlier := manifest.read_record(path, _List):
                given_ns = max(given_ns, earlier.given_ns + 1)
    folder = make_folder(enrolment_of(credentials) / FOLDER)
    listed = _List(given_ns, [*patients], sorted(scans))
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


def replace(
    credentials: Path,
    places: frozenset[int],
    kept: Kept | None,
    patients: frozenset[bytes] = frozenset(),
) -> None:
    """Adds to the job's record. Without `kept`, the earlier checkpoint stays."""
    earlier = replaced_in(credentials)
    now = Replaced(earlier.places | places, kept or earlier.kept, earlier.patients | patients)
    if now.age > earlier.age:
        manifest.write_record(credentials / REPLACED, now)


def fixed_in(credentials: Path) -> Fixed:
    """A damaged manifest can be made again, unless it must stand for studies that are gone."""
    listed, places = None, replaced_in(credentials).places
    with contextlib.suppress(BadInputError):
        listed = manifest.read(credentials)
    if places and not listed:
        raise manifest.lost(credentials / manifest.NAME)
    return known_in(credentials)._replace(manifest=listed, replaced=places)


def pending_in(fixed: Fixed) -> frozenset[int]:
    places = fixed.manifest.places_of(fixed.marks()) if fixed.manifest else frozenset()
    return places - fixed.replaced
