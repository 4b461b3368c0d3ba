"""Decides which column of a table is which, where the hospital has not said.

Each key of `[scans]` has some usual headings, and a table may have several of them. That is
harmless while those columns say the same. If they differ, the table is refused with the line that
decides. Before arithmetic 3, the earliest heading in the list won.
"""

from collections.abc import Callable, Sequence
from pathlib import PureWindowsPath

from splitledger.config.names import plain
from splitledger.config.scans import Scans, line_for
from splitledger.data import cells, patients
from splitledger.data.sheets import Row, Sheet
from splitledger.data.suffixes import without_suffix
from splitledger.errors import BadInputError

USUAL = {
    "file_column": (
        *("file", "path", "image index", "image", "filename", "file name"),
        *("image id", "dicom id"),
    ),
    "findings_column": (
        *("finding labels", "findings", "class", "label", "labels"),
        *("class name", "finding"),
    ),
    "mask_column": ("mask", "label"),
    "patient_column": ("patient", "patient id", "patientid", "subject id", "subjectid"),
    "study_column": (
        *("study", "study id", "studyid", "study instance uid", "studyinstanceuid"),
        *("accession", "accession number", "accessionnumber"),
    ),
}
OF_CLASSES = "class", "label"

_Pairs = set[tuple[str, str]]  # the cells that two columns have in the same row


class Headings:
    def __init__(self, sheet: Sheet, scans: Scans, arithmetic: int) -> None:
        self._sheet, self._scans, self._arithmetic = sheet, scans, arithmetic
        self._others = set(map(plain, scans.other_columns))

    def is_other(self, column: str) -> bool:
        """Returns whether the hospital has said that the column is nothing to splitledger."""
        return self._arithmetic >= 3 and plain(column) in self._others

    def column(self, key: str, rows: Sequence[Row] = (), preferred: Sequence[str] = ()) -> str:
        """Returns the heading that this key stands for, if any. `rows` would show a rival."""
        if given := getattr(self._scans, key):
            if not (found := self._sheet.find([given])):
                raise self._sheet.lacks(f"`{given}`", f"Change `scans.{key}`.")
            return found
        if self._arithmetic < 3:
            return self._sheet.find(USUAL[key])
        first, *rivals = self.among(preferred) or self.among(USUAL[key]) or [""]
        for rival in rivals:
            if _DIFFER[key]({(row[first], row[rival]) for row in rows}):
                lines = "".join(f"\n  {line_for(key, each)}" for each in (first, rival))
                raise BadInputError(
                    f"{self._sheet.path}: `{first}` and `{rival}` could each be the "
                    f"`scans.{key}`, and they differ. Put the line for the one that counts under "
                    f"`[scans]`:{lines}"
                )
        return first

    def required(self, key: str, purpose: str, rows: Sequence[Row] = ()) -> str:
        if not (found := self.column(key, rows)):
            fix = f"Add it, or name the column that {purpose} in `scans.{key}`."
            raise self._sheet.lacks(f"`{USUAL[key][0]}`", fix)
        return found

    def among(self, names: Sequence[str]) -> list[str]:
        found = (self._sheet.find([name]) for name in names if not self.is_other(name))
        return [*filter(None, found)]


def _name_other_files(pairs: _Pairs) -> bool:
    """A column of IDs, or of the same files' bare names, is no rival to one of paths."""

    def stem(cell: str) -> str:
        return without_suffix(PureWindowsPath(cells.folded(cell)).name)

    return any(without_suffix(rival) != rival and stem(own) != stem(rival) for own, rival in pairs)


def _name_other_findings(pairs: _Pairs) -> bool:
    """A column that only numbers the first one's names is no rival."""
    if all(cells.number(rival) is not None or cells.is_blank(rival, 2) for _, rival in pairs):
        pairs = {(own, rival) for own, rival in pairs if rival and cells.number(own) is not None}
    return any(plain(own) != plain(rival) for own, rival in pairs)


def _divide_otherwise(pairs: _Pairs) -> bool:
    """Two kinds of ID agree if each of one kind goes with one of the other."""
    ids = {(patients.digest_in(2, own), patients.digest_in(2, rival)) for own, rival in pairs}
    if any(rival and not own for own, rival in ids):
        return True
    both = [pair for pair in ids if all(pair)]
    return any(len(set(kind)) < len(both) for kind in zip(*both, strict=True))


_DIFFER: dict[str, Callable[[_Pairs], bool]] = {
    "file_column": _name_other_files,
    "mask_column": _name_other_files,
    "findings_column": _name_other_findings,
    "patient_column": _divide_otherwise,
    "study_column": _divide_otherwise,
}
