"""Finds the scans of the patients whom a hospital drops: those in its jobs, and those it has now.

A job knows each study by the IDs that it had when the job began. An ID may have been corrected
since, in the table, in a header or in the PACS. So every row is looked up as it is now, and is
matched to the jobs' studies by its name and by its file.
"""

import collections
import contextlib
from collections.abc import Iterator, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.scans import Scans
from splitledger.data import sources
from splitledger.data.manifest import Entry, Manifest, Scan
from splitledger.data.selection import mark_of_patient, mark_of_row
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError, UnansweredError
from splitledger.learning.tasks.findings import Findings

_UNLABELLED = Wanted((), Findings(), (1, 1, 1), is_for_a_test=True, needs_splits=False)


class Found(NamedTuple):
    patients: frozenset[bytes]  # those who have a study
    scans: frozenset[Scan]
    doubt: str  # why there may be more


def find_scans(
    scans: Scans | None, manifests: Sequence[Manifest], secret: bytes, patients: Set[bytes]
) -> Found:
    """Returns the files that these patients have now, or had when some job listed them."""
    entries = [entry for each in manifests for entry in (*each.training, *each.others)]
    theirs = [(patient, each) for each in entries for patient in patients & {*each.patients}]
    listing, doubt = _listed(scans) if scans and scans.folder else (None, "")
    present = [*_theirs_in(listing, secret, patients)] if listing else []

    owners = collections.defaultdict[bytes, set[bytes]](set)  # by row and by file
    for patient, entry in present:
        for mark in *entry.rows, *entry.files:
            owners[mark].add(patient)
    for entry in entries if owners else ():
        marks = *entry.rows, *entry.files
        theirs += [(patient, entry) for mark in marks for patient in owners.get(mark, ())]
    theirs += present
    files = frozenset((patient, file) for patient, entry in theirs for file in entry.files)
    return Found(frozenset(patient for patient, _ in theirs), files, doubt)


def _listed(scans: Scans) -> tuple[sources.Listing | None, str]:
    """Returns all rows' studies, or else what is wrong, and whatever was noted of a PACS."""
    scans = replace(scans, only=None)
    try:
        return sources.list_folder(scans, _UNLABELLED), ""
    except (BadInputError, UnansweredError) as error:
        doubt = str(error)
    with contextlib.suppress(BadInputError):
        noted = replace(scans, skip_missing_files=True)
        return sources.list_folder(noted, _UNLABELLED, asks_pacs=False), doubt
    return None, doubt


def _theirs_in(
    listing: sources.Listing, secret: bytes, patients: Set[bytes]
) -> Iterator[tuple[bytes, Entry]]:
    """Yields each study of these patients. One that only its header names goes with that header."""
    named: list[tuple[Study, set[bytes], bytes | None]] = []
    by_header = collections.defaultdict[bytes | None, set[bytes]](set)
    for study in listing.studies:
        in_table = {mark_of_patient(secret, each) for each in (study.patient, study.in_path)}
        in_header = None
        with contextlib.suppress(ValueError, FileNotFoundError, PermissionError):
            in_header = mark_of_patient(secret, study.read_patient())
        named.append((study, ids := {*filter(None, in_table)}, in_header))
        if in_header:
            by_header[in_header] |= patients & {*ids, in_header}
    for study, ids, in_header in named:
        owners = {each for each in (*ids, in_header) if each and each in patients}
        for patient in owners if ids else by_header[in_header]:
            rows = tuple(mark_of_row(secret, each) for each in listing.rows.get(study.name, ()))
            yield patient, Entry(rows, _files_of(study), ())


def _files_of(study: Study) -> tuple[bytes, ...]:
    with contextlib.suppress(FileNotFoundError, PermissionError):
        return tuple(filter(None, [study.digest_file()]))
    return ()
