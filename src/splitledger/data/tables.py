"""Reads a hospital's table of labels as it is: ours, a public set's, or one with other headings.

A label is either a column for each finding, or one column that names a study's findings with `|`
between them, or a column that names the file of a mask. Which, the task and the headings decide.
Several rows with one file are one study, as VinDr has a row for each finding. If the network takes
several views, so are the files that have the same patient and the same study.
"""

import functools
import math
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

import numpy as np

from splitledger.config.scans import Scans
from splitledger.data import cells, filters, patients, variables
from splitledger.data.names import MEANINGS, Names, require_no_identifier
from splitledger.data.sheets import Row, Sheet
from splitledger.data.spreadsheets import restored
from splitledger.errors import BadInputError
from splitledger.learning.packing import PLAIN, Packing
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task

YES_OR_NO = "1, 0, -1 for uncertain,"  # as a message lists them
# What each column of `[scans]` is taken to be called unless the hospital says.
_USUAL = {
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
_HELD_OUT = "held_out", "held-out", "heldout"
_ALSO_HELD_OUT = "holdout", "hold out", "is held out", "is holdout", "is test"
_MOST_OTHER_WORDS = 3  # in a column of sides, such as `tune` and `exclude`. Notes have many more.
_PRESENCE = "present", "presence", "value"  # headings beside a column that names one finding
_PATIENT_FOLDER = re.compile(r"(?:^|/)(patient[_-]?\d+)/", re.IGNORECASE)  # as in CheXpert
_STUDY_FOLDER = re.compile(r"(?:.*/)?study[_-]?\d+/", re.IGNORECASE)  # likewise


class Table:
    """Raises `BadInputError` if it lacks a column. A bad cell raises `ValueError`, with its fix."""

    def __init__(
        self,
        scans: Scans,
        findings: Sequence[str],
        task: Task,
        arithmetic: int,
        by: Sequence[str] = (),
        packing: Packing = PLAIN,
    ) -> None:
        self.path = Path(scans.labels or Path(str(scans.folder), "labels.csv"))
        self._scans, self._findings, self._task = scans, findings, task
        self._arithmetic, self._sheet = arithmetic, Sheet(self.path, arithmetic)
        self.names = Names(findings, scans, arithmetic)
        self.file_column = self._required("file_column", "names each study's file")
        self.rows, self.problems = list[tuple[int, Row]](), list[str]()
        for line, row in self._sheet.take_rows(self.file_column):
            if isinstance(row, str):
                self.problems.append(f"line {line}: {row}")
            else:
                self.rows.append((line, row))
        every = self.rows
        self.rows = filters.chosen(self._sheet, every, scans.only or {}, self.file_column)
        self.unchosen_rows = len(every) - len(self.rows)
        self._patient_column = self._column("patient_column")
        identifiers = self.file_column, self._patient_column, *_USUAL["patient_column"]
        require_no_identifier(self.path, findings, *identifiers)
        self.mask_column = self._names_column = self._split_column = ""
        self._own_columns = [self._sheet.find([finding]) for finding in findings]
        if task.label_kind == "mask":
            self.mask_column = self._required("mask_column", "names each study's mask")
        elif scans.findings_column or not all(self._own_columns):
            self._names_column = self._column_of_names()
        if isinstance(scans.uncertain, dict) and not self._names_column:
            # A node file serves many jobs, so it may name findings that this job does not have.
            for name in (name for name in scans.uncertain if not self._sheet.find([name])):
                raise self._sheet.lacks(f"`{name}`", "Change `scans.uncertain`.")
        self.subgroup_columns = [self._sheet.find([column]) for column in by]
        if "" in self.subgroup_columns:
            raise self._sheet.lacks(f"`{by[self.subgroup_columns.index('')]}`", "Change `--by`.")
        self._packing, self._study_column = packing, ""
        if packing.views > 1:
            self._study_column = self._column_of_studies()
        self._variable_columns = {name: self._sheet.find([name]) for name in packing.variables}
        for name in (name for name, found in self._variable_columns.items() if not found):
            fix = "Give each of the job's `network.variables` a column, which may be empty."
            raise self._sheet.lacks(f"`{name}`", fix)
        self._held_out_column = self._sheet.find(_HELD_OUT)
        if arithmetic >= 2:  # before which these columns were passed over
            if not self._held_out_column and self._sheet.find(_ALSO_HELD_OUT) in self._spare():
                self._held_out_column = self._sheet.find(_ALSO_HELD_OUT)
            self._split_column = self._column_of_sides()
            self._restore_text(self.file_column, self._patient_column, self.mask_column)
        self._number = functools.lru_cache(4096)(self._number_in)
        self._has_decimal_commas = functools.cache(
            lambda column: cells.has_decimal_commas(row[column] for _, row in self.rows)
        )

    def labels(self, row: Row) -> Floats:
        """Returns the study's labels, in the order of the job's findings."""
        if self._names_column:
            given = self.names.labels(row[self._names_column])
        else:
            numbers = [self._number(row[each], each) for each in self._own_columns]
            given = np.array(numbers, np.float32)
        return np.asarray(self._task.label(given, self._findings), np.float32)

    def is_held_out(self, row: Row) -> bool | None:
        """Returns the study's side, or None if the table leaves that to `scans.held_out_share`."""
        split = cells.side(row[self._split_column]) if self._split_column else None
        if not (column := self._held_out_column):
            if self._split_column and split is None:
                raise ValueError(
                    f"`{self._split_column}` cannot be {row[self._split_column]!r}. Write train, "
                    "validate or test. If that column means something else, rename it."
                )
            return split
        if (is_held_out := self._is_marked(row[column])) is None:
            raise ValueError(f"`{column}` cannot be {row[column]!r}. Write 1, 0 or nothing.")
        if split and not is_held_out:
            raise ValueError(
                f"`{self._split_column}` says {row[self._split_column]!r}, but `{column}` would "
                "have it trained on. Make the two columns agree, or remove one."
            )
        return is_held_out

    def patient(self, row: Row, name: str) -> tuple[str, str]:
        """Returns the IDs in the row's cell and in the path of its file. Either may be empty."""
        cell = row[self._patient_column] if self._patient_column else ""
        if self._arithmetic >= 2:
            patients.require_whole(cell)
        cell = "" if patients.is_nobody(cell, self._arithmetic) else cell
        folder = _PATIENT_FOLDER.search(name)
        return cell, folder[1] if folder else ""

    def study(self, row: Row, name: str) -> bytes | str | None:
        """Returns what the views of one of a patient's studies share, if the row has that."""
        if not self._study_column:
            return (folder := _STUDY_FOLDER.match(name.replace("\\", "/"))) and folder[0]
        patients.require_whole(cell := row[self._study_column], "study")
        return patients.digest_in(self._arithmetic, cell)

    def variables(self, row: Row) -> tuple[float, ...]:
        columns = self._variable_columns
        given = {name: row[column] for name, column in columns.items()}
        return variables.values_of(
            self._packing, given, lambda name: self._has_decimal_commas(columns[name])
        )

    def merged(self, rows: list[Row], of: Literal["file", "study"] = "file") -> Row:
        """Returns one row for all the rows of a file or a study, with every finding they name."""
        if len(rows) == 1:
            return rows[0]
        meanings: dict[str, Callable[[str], object]] = {
            **dict.fromkeys(self._variable_columns.values(), _number_or_word),
            self._study_column: patients.digest_of,
            self._patient_column: patients.digest_of,
            self._held_out_column: self._is_marked,
            self._split_column: cells.side,
            self.mask_column: str,
        }
        merged = dict(rows[0])
        if column := self._names_column:
            merged[column] = "|".join(filter(None, (row[column] for row in rows)))
        elif not self.mask_column:
            meanings |= {c: functools.partial(self._compared, column=c) for c in self._own_columns}
        for column in filter(None, dict.fromkeys([*self.subgroup_columns, *meanings])):
            given = (row[column] for row in rows if not cells.is_blank(row[column], 2))
            said = [*{meanings.get(column, cells.folded)(cell): cell for cell in given}.values()]
            if of == "study" and column not in meanings:  # such as each view's own projection
                said = [" + ".join(sorted(said, key=cells.folded))]
            if len(said) > 1 and of == "study":
                raise ValueError(
                    f"`{column}` is both {said[0]!r} and {said[1]!r} in the views of its study. "
                    "Make their rows agree, or give the views different studies."
                )
            if len(said) > 1:
                raise ValueError(
                    f"an earlier row has this file too, and `{column}` is both {said[0]!r} and "
                    f"{said[1]!r}. Correct the file's name, or combine its rows into one row."
                )
            merged[column] = said[0] if said else ""
        return merged

    def require_names_mean_presence(self, files: list[list[Row]]) -> None:
        """Refuses rows such as `1.png,mass,0`, where another column says if a finding is there."""
        if not (names := self._names_column):
            return
        fix = "Give each file one row, with a column for each finding."
        several = [rows for rows in files if len(rows) > 1]
        for column in self._spare():
            is_of_rows = any(len({row[column] for row in rows}) > 1 for rows in several)
            is_so_named = self._arithmetic >= 2 and cells.bare(column) in _PRESENCE
            if not (is_of_rows or is_so_named):  # as a column such as `sex` is neither
                continue
            said = defaultdict[str, set[float | None]](set)  # by finding
            for row in (row for rows in files for row in rows):
                if (truth := cells.truth(row[column])) is None and cells.is_blank(row[column], 2):
                    continue
                said[row[names]].add(truth)
            says_both = any(1 in each and len(each) > 1 for each in said.values())
            if says_both and not any(None in each for each in said.values()):
                raise BadInputError(
                    f"{self.path}: a file has a row for each of its `{names}`, and `{column}` "
                    f"seems to say whether that is present. {fix} Remove `{column}` if it means "
                    "anything else."
                )
        # Such a column may have any words. But then the rows name every finding, present or not.
        every = {row[names] for rows in files for row in rows}
        complete = sum({row[names] for row in rows} == every for rows in several)
        if len(every) > 1 and complete > max(len(files) / 2, 1):
            raise BadInputError(
                f"{self.path}: most files have a row for every `{names}`, so they would be trained "
                f"as having all of those. {fix}"
            )

    def _is_marked(self, cell: str) -> bool | None:
        if (truth := cells.truth(cell)) in (0, 1):
            return bool(truth)
        return False if cells.is_blank(cell, 2) else cells.side(cell)

    def _compared(self, cell: str, column: str) -> str:
        return str(self._number(cell, column))  # as NaN does not equal itself

    def _number_in(self, cell: str, column: str) -> float:
        is_yes_or_no = self._task.label_kind == "yes or no"
        if cells.is_blank(cell, 2):  # for arithmetic 1 too, which refused the words it did not know
            return MEANINGS[self._scans.blank] if is_yes_or_no else math.nan
        if is_yes_or_no:
            if (truth := cells.truth(cell)) is not None:
                return MEANINGS[self._scans.uncertain_of(column)] if truth < 0 else truth
        else:
            has_commas = self._arithmetic >= 2 and self._has_decimal_commas(column)
            cells.require_unambiguous(column, cell, has_commas)
            if (number := cells.number(cell)) is not None and math.isfinite(number):
                return number
        allowed = YES_OR_NO if is_yes_or_no else "a number such as 52.5,"
        raise ValueError(f"`{column}` cannot be {cell!r}. Write {allowed} or nothing.")

    def _restore_text(self, *columns: str) -> None:
        for column in filter(None, columns):
            for _, row in self.rows:
                row[column] = restored(row[column])

    def _spare(self) -> list[str]:
        """Returns the columns that are not read for anything else."""
        read = [self.file_column, self._patient_column, self.mask_column, self._names_column]
        read += self._held_out_column, self._split_column, *self._own_columns
        return [column for column in self._sheet.columns if column and column not in read]

    def _column_of_sides(self) -> str:
        """Returns the column `split`, or one of any name that says `train` and `test` as it does.

        A column that says only `train` holds nothing out, and so leaves that to the share.
        """
        named, found = self._sheet.find(["split"]), []
        for column in self._spare():
            sides, others = set[bool | None](), set[str]()
            for _, row in self.rows:
                sides.add(side := cells.side(row[column]))
                if side is None and column != named and not cells.is_blank(row[column], 2):
                    others.add(row[column])
                    if len(others) > _MOST_OTHER_WORDS:
                        break
            else:
                if sides >= {True, False} or (column == named and sides - {False}):
                    found.append(column)
        if len(found) > 1 and named not in found:
            raise BadInputError(
                f"{self.path}: `{found[0]}` and `{found[1]}` both say which studies to hold out. "
                "Rename the one that counts to `split`."
            )
        return named if named in found else next(iter(found), "")

    def _column_of_studies(self) -> str:
        """Returns that column, which a table does not need if its paths name the studies."""
        if all(self.study(row, row[self.file_column]) for _, row in self.rows):
            return self._column("study_column")
        return self._required("study_column", "the views of one study share")

    def _column_of_names(self) -> str:
        """A table that has a column for some findings was meant to have one for each."""
        may_name = self._task.label_kind == "yes or no"
        is_meant = self._scans.findings_column or not any(self._own_columns)
        if not (column := self._column("findings_column") if may_name and is_meant else ""):
            lacking = [f"`{each}`" for each in self._findings if not self._sheet.find([each])]
            fix = "Give each of the job's `data.findings` a column, which may be empty"
            if may_name:
                fix += ", or name the column that lists them in `scans.findings_column`"
            raise self._sheet.lacks(", ".join(lacking) or "nothing", f"{fix}.")
        return column

    def _column(self, key: str) -> str:
        """Returns the heading that this key of `[scans]` stands for, if the table has one."""
        if not (given := getattr(self._scans, key)):
            return self._sheet.find(_USUAL[key])
        if not (found := self._sheet.find([given])):
            raise self._sheet.lacks(f"`{given}`", f"Change `scans.{key}`.")
        return found

    def _required(self, key: str, purpose: str) -> str:
        if not (found := self._column(key)):
            fix = f"Add it, or name the column that {purpose} in `scans.{key}`."
            raise self._sheet.lacks(f"`{_USUAL[key][0]}`", fix)
        return found


def _number_or_word(cell: str) -> float | str:
    return cells.folded(cell) if (number := cells.number(cell)) is None else number
