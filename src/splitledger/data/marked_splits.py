"""Checks that no patient or picture is in two of the splits that a hospital has marked.

The check covers *unread* studies too: those of a split that must not be read yet, and the rows that
`scans.only` or a missing file has left out. Such a study is known by its patient's ID in the table.
Only if the table has none is the header of its file read. So a copy of a picture under another ID
is found when its split is read, which for the test split is before anything is scored.
"""

import contextlib
import itertools
from collections.abc import Iterable
from typing import Self

from splitledger.config.scans import SPLITS
from splitledger.data import patients
from splitledger.data.cache import Known
from splitledger.data.sides import Past, Sides
from splitledger.data.sources import Listing
from splitledger.data.split import Relations
from splitledger.data.study import Study
from splitledger.errors import BadInputError
from splitledger.protocol.steps import digest

_MOST_LISTED = 100


class MarkedSplits:
    def __init__(
        self,
        listing: Listing,
        known: dict[str, Known],
        arithmetic: int,
        past: Past,
        reads_files: bool = False,
    ) -> None:
        """With `reads_files`, unread files are compared as they are stored, but for the test's."""
        self._origin, known = listing.origin, dict(known)
        self._read, unread = listing.studies, [*listing.skipped, *listing.left_out]
        self._unread, self._names = list[Study](), dict[str, str]()
        for number, view in enumerate(view for study in unread for view in study.views):
            key = f"\0{number}"  # as a row that is left out may have the file of one that is read
            may_read = reads_files and view.split != "test"
            known[key] = known.get(view.name) or _known_unread(view, arithmetic, may_read)
            self._unread.append(view._replace(name=key, further=()))
            self._names[key] = view.name
        self.relations = Relations([*self._read, *self._unread], known, arithmetic, past)
        self._test = _marked([*self._read, *self._unread], "test")

    @classmethod
    def of_undecoded(cls, listing: Listing, arithmetic: int) -> Self:
        """Knows the listed studies only by their patients, as it knows the unread ones."""
        views = (view for study in listing.studies for view in study.views)
        known = {view.name: _known_unread(view, arithmetic, may_read=False) for view in views}
        return cls(listing, known, arithmetic, Past())

    def require_apart(self) -> None:
        """Two unread studies are left to whoever reads one of them."""
        lines: dict[str, str] = {}
        for first, second in itertools.combinations(SPLITS, 2):
            for later, earlier in (
                (self._read, [*self._read, *self._unread]),
                (self._unread, self._read),
            ):
                pairs = self.relations.overlaps(_marked(later, second), _marked(earlier, first))
                for key, same, other in pairs:
                    words = (
                        f"has the same {same} as {self._name_of(other)}, which is marked {first}"
                    )
                    lines.setdefault(self._name_of(key), f"is marked {second}, and {words}.")
        if lines:
            heading = (
                f"{self._origin}: {len(lines):,} studies overlap with another split in their "
                "patients or pictures, so the scores would be too good. Put all of a patient's "
                "studies, and all copies of a scan, in one split, or remove those rows. A row "
                "counts even if `scans.only` leaves it out."
            )
            listed = [f"{name} {words}" for name, words in lines.items()][:_MOST_LISTED]
            raise BadInputError("\n  ".join([heading, *listed]))

    def seen(self, record: Sides) -> list[str]:
        """Returns the test studies that are related to one which the record has as trained."""
        return [*map(self._name_of, self.relations.seen(self._test, record))]

    def parted_spellings(self) -> list[tuple[str, str]]:
        """Returns each test study with another split's whose patient's ID is nearly its own."""
        others = [each for each in self._read if each.split != "test"]
        pairs = self.relations.parted_spellings(self._test, others)
        return [(self._name_of(key), other) for key, other in pairs]

    def _name_of(self, key: str) -> str:
        return self._names.get(key, key)


def _marked(studies: Iterable[Study], split: str) -> list[Study]:
    return [each for each in studies if each.split == split]


def _known_unread(view: Study, arithmetic: int, may_read: bool) -> Known:
    patient, file = "", None
    # A file that cannot be read is refused if it is ever needed.
    with contextlib.suppress(ValueError, PermissionError):
        patient = view.read_patient() if may_read or not (view.patient or view.in_path) else ""
        file = view.digest_file() if may_read else None
    spellings = patients.digest_as_spelt(patient), *patients.alike(patient)
    own = patients.digest_in(arithmetic, patient)
    return Known(b"", digest(f"unread {view.name}".encode()), own, file, *spellings)
