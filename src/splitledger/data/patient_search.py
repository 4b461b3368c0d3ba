"""Finds the scans of the patients whom a hospital drops: those in its jobs, and those it has now.

A job knows each study by the IDs that it had when the job began. An ID may have been corrected
since, in the table, in a header or in the PACS. So every row is looked up as it is now, and is
matched to the jobs' studies by its name and by its file.

The studies that a drawn split would keep with a patient's are that patient's here too. To take one
too many costs a job one study, and to miss one breaks the promise to a patient.
"""

import collections
import contextlib
import functools
import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.scans import Scans
from splitledger.data import patients, sources
from splitledger.data.manifest import Entry, Manifest, Scan
from splitledger.data.selection import mark_of_digest, mark_of_patient, mark_of_row
from splitledger.data.split import MAY_BE_NOBODY, MOST_ALIASES
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError, UnansweredError
from splitledger.learning.tasks.findings import Findings

log = logging.getLogger(__name__)

_UNLABELLED = Wanted((), Findings(), (1, 1, 1), is_for_a_test=True, needs_splits=False)

_Theirs = tuple[bytes, Entry]  # a study with its patient


class Found(NamedTuple):
    patients: frozenset[bytes]  # those whose very ID a study has
    scans: frozenset[Scan]
    doubt: str  # why there may be more
    is_stray: Callable[[bytes | None], bool]  # whether no study has this file any more


class _Present(NamedTuple):
    """A study as it is now."""

    ids: list[str]  # beginning with the one that overrules
    rows: Sequence[str]
    files: Study | list[bytes]  # or what has yet to be read for its digest


def find_scans(
    scans: Scans | None,
    hospital: str,
    manifests: Sequence[Manifest],
    secret: bytes,
    given: Mapping[bytes, str],
) -> Found:
    """Returns the files and other IDs that these patients have, or had when a job listed them."""
    entries = [entry for each in manifests for entry in (*each.training, *each.others)]
    theirs = [(patient, e) for e in entries for patient in e.patients if patient in given]
    present, doubt = _present_in(scans, hospital) if scans else ([], "")
    search = _Search(present, secret, given)
    found = frozenset(patient for patient, _ in theirs) | search.named
    placeholders = {mark for each in manifests for mark in _placeholders_in(each)}

    def linked(studies: list[_Theirs], by: Callable[[Entry], tuple[bytes, ...]]) -> list[_Theirs]:
        owners = collections.defaultdict[bytes, set[bytes]](set)
        for patient, entry in studies:
            for mark in {*by(entry)} - placeholders - {b""}:
                owners[mark].add(patient)
        return [(patient, e) for e in entries for mark in by(e) for patient in owners.get(mark, ())]

    now = [*search.studies()]
    now += search.rewritten(theirs, manifests, {row for _, entry in now for row in entry.rows})
    theirs += linked(now, lambda entry: (*entry.rows, *entry.files))
    theirs += linked(theirs, lambda entry: (entry.picture,))
    ids = {*given, *(other for _, other in search.aliases)}
    files = {
        (patient, file)
        for patient, entry in (*theirs, *now)
        for file in entry.files
        if file not in placeholders or ids.isdisjoint(entry.patients)  # as nothing else names it
    }
    is_stray = (lambda _: False) if scans and scans.dicomweb else _strays(entries, present, secret)
    return Found(found, frozenset(files | search.aliases), doubt, is_stray)


def _placeholders_in(listed: Manifest) -> set[bytes]:
    """Returns the files and pictures that so many patients have that they are nobody's."""
    whose = collections.defaultdict[bytes, set[bytes]](set)
    for entry in *listed.training, *listed.others:
        for mark in *entry.files, entry.picture:
            whose[mark].update(entry.patients[:1])
    return {mark for mark, ids in whose.items() if len(ids) > MOST_ALIASES}


def _strays(
    entries: list[Entry], present: list[_Present], secret: bytes
) -> Callable[[bytes | None], bool]:
    """Returns a test for the files of no job and no row, of which nothing names the patient."""
    listed = {file for entry in entries for file in entry.files}

    @functools.cache
    def unlisted() -> set[bytes]:
        rows = {row for entry in entries for row in entry.rows}
        others = (e for e in present if not any(mark_of_row(secret, r) in rows for r in e.rows))
        return {file for study in others for file in _digests_of(study.files)}

    return lambda file: file not in listed and file not in unlisted()


def _present_in(scans: Scans, hospital: str) -> tuple[list[_Present], str]:
    """Returns all studies, or else what is wrong, with whatever was noted of a PACS."""
    scans = replace(scans, only=None)
    try:
        if scans.folder:
            return _in_table(sources.list_folder(scans, _UNLABELLED)), ""
        items = sources.patients_of_items(scans, hospital)
        return [_Present([patient], (), files) for patient, files in items], ""
    except (BadInputError, UnansweredError) as error:
        doubt = str(error)
    with contextlib.suppress(BadInputError):
        if scans.dicomweb:
            noted = replace(scans, skip_missing_files=True)
            return _in_table(sources.list_folder(noted, _UNLABELLED, asks_pacs=False)), doubt
    return [], doubt


def _in_table(listing: sources.Listing) -> list[_Present]:
    found = []
    for study in listing.studies:
        ids = [study.patient, study.in_path]
        with contextlib.suppress(ValueError, FileNotFoundError, PermissionError):
            ids.append(study.read_patient())
        found.append(_Present(ids, listing.rows.get(study.name, ()), study))
    return found


class _Search:
    """Follows the links from the given IDs to the studies that have others."""

    def __init__(self, present: list[_Present], secret: bytes, given: Mapping[bytes, str]) -> None:
        self._present, self._secret, self._given = present, secret, given
        spelt = {each for study in present for each in study.ids}
        marks = {each: mark_of_patient(secret, each) for each in spelt}
        # Each study with its IDs' marks, and with the spelling of the one that overrules.
        self._studies = [
            (study, [*dict.fromkeys(filter(None, map(marks.get, study.ids)))], first)
            for study in present
            if (first := next((each for each in study.ids if marks[each]), ""))
        ]
        every = {mark for _, ids, _ in self._studies for mark in ids}
        self.named = frozenset(every & given.keys())
        self.aliases = {*self._aliases()}

    def _aliases(self) -> Iterator[Scan]:
        """Yields the other IDs of their studies, but for those that stand for several patients."""
        beside = collections.defaultdict[bytes, set[bytes]](
            set
        )  # by an ID, those that it overrules
        under = collections.defaultdict[bytes, set[bytes]](set)  # and those that overrule it
        for _, (first, *others), _ in self._studies:
            beside[first].update(others)
            for other in others:
                under[other].add(first)
        nobody = {mark_of_digest(self._secret, each) for each in MAY_BE_NOBODY if each}
        self._shared = list[Scan]()  # of which only the studies with no other ID are theirs
        for patient in self.named:
            firsts = {e for e in under[patient] - nobody if len(beside[e]) <= MOST_ALIASES}
            yield from ((patient, each) for each in firsts)
            for other in {e for first in (patient, *firsts) for e in beside[first]} - {patient}:
                if under[other] <= {patient, *firsts}:
                    yield patient, other
                elif len(under[other]) <= MOST_ALIASES:
                    self._shared.append((patient, other))

    def studies(self) -> Iterator[_Theirs]:
        """Yields each of their studies with its patient."""
        by_any, by_first, by_form = (
            collections.defaultdict[object, set[bytes]](set) for _ in "123"
        )
        for patient, mark in (*((each, each) for each in self._given), *self.aliases):
            by_any[mark].add(patient)
        for patient, mark in self._shared:
            by_first[mark].add(patient)
        for patient, spelt in self._given.items():
            *forms, number = patients.alike(spelt)
            for form in *filter(None, forms), ("its number", number):
                by_form[form].add(patient)
        for study, ids, spelt in self._studies:
            sure = by_first.get(ids[0], set()).union(*(by_any.get(each, ()) for each in ids))
            *forms, number = patients.alike(spelt)
            keys = *forms, number, ("its number", patients.digest_of(spelt))
            alike = set[bytes]().union(*(by_form.get(key, ()) for key in keys)) - sure
            for patient in alike:
                words = "Warning: a study of %r is dropped too, as that may be a spelling of %r."
                log.warning(words, spelt, self._given[patient])
            for patient in sure | alike:
                rows = tuple(mark_of_row(self._secret, each) for each in study.rows)
                yield patient, Entry(rows, _digests_of(study.files), (*ids,))

    def rewritten(
        self, theirs: list[_Theirs], manifests: Sequence[Manifest], found: set[bytes]
    ) -> Iterator[_Theirs]:
        """Yields the studies in the rows that a job has as theirs, and that have other IDs now.

        A header that is rewritten changes its file too, so only the row still names that scan.
        """
        whose = {row: pair for pair in theirs for row in pair[1].rows if row not in found}
        for study in self._present if whose else ():
            rows = tuple(mark_of_row(self._secret, each) for each in study.rows)
            for patient, then in {whose[row] for row in rows if row in whose}:
                files = _digests_of(study.files)
                jobs = ([*each.training, *each.others] for each in manifests)
                # If that job knows the file, it is unchanged, or another study has been renamed.
                if not any(e.is_of({*files}) for job in jobs if then in job for e in job):
                    words = "Warning: %s is dropped too, as a job has it as a study of %r."
                    log.warning(words, study.rows[0], self._given[patient])
                    yield patient, Entry(rows, files, ())


def _digests_of(files: Study | list[bytes]) -> tuple[bytes, ...]:
    with contextlib.suppress(FileNotFoundError, PermissionError):
        return tuple(filter(None, [files.digest_file()] if isinstance(files, Study) else files))
    return ()
