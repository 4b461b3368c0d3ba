"""Reads a hospital's table of labels as it is: ours, a public set's, or one with other headings.

A label is either a column for each finding, or one column that names a study's findings with `|`
between them, or a column that names the file of a mask. Which, the task and the headings decide.
Several rows with one file are one study, as VinDr has a row for each finding. If the network takes
several views, so are the files that have the same patient and the same study.
"""

import functools
import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import numpy as np

from splitledger.config.scans import Scans, Split
from splitledger.data import cells, filters, identifiers, patients, split_columns, variables
from splitledger.data.doubts import Doubts
from splitledger.data.headings import OF_CLASSES, USUAL, Headings
from splitledger.data.names import MEANINGS, Names, says_no_finding
from splitledger.data.presence import Mentions
from splitledger.data.sheets import Row, Sheet
from splitledger.data.split_columns import SplitColumns, is_marked
from splitledger.data.spreadsheets import restored
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.classes import Classes

YES_OR_NO = "1, 0, -1 for uncertain,"  # as a message lists them
_UNKNOWN = "not known"  # for a cell whose rows disagree, as an empty one may mean "absent"
_PATIENT_FOLDER = re.compile(r"(?:^|/)(patient[_-]?\d+)/", re.IGNORECASE)  # as in CheXpert
_DIGITS_OF_A_COUNT = 3
_UID = re.compile(r"\d+(\.\d+){4,}")
_STUDY_FOLDER = re.compile(r"(?:.*/)?study[_-]?\d+/", re.IGNORECASE)  # likewise

# Given each row's file: those to pass over, and whether any malformed line can be passed over too.
LateAmong = Callable[[list[str]], tuple[set[str], bool]]


class Table:
    """Raises `BadInputError` if it lacks a column. A bad cell raises `ValueError`, with its fix."""

    def __init__(
        self, scans: Scans, wanted: Wanted, late_among: LateAmong = lambda files: (set(), False)
    ) -> None:
        findings, task, by, packing = wanted.findings, wanted.task, wanted.by, wanted.packing
        arithmetic = wanted.arithmetic_of_labels
        self.path = Path(scans.table)
        self._scans, self._findings, self._task, self._wanted = scans, findings, task, wanted
        self._arithmetic, self._sheet = arithmetic, Sheet(self.path, arithmetic)
        self._headings = Headings(self._sheet, scans, arithmetic)
        self.names = Names(scans, wanted)
        self.doubts = Doubts(wanted.is_protected)
        self.file_column = self._headings.required("file_column", "names each study's file")
        self.rows, self.problems = list[tuple[int, Row]](), list[str]()
        for line, row in self._sheet.take_rows(self.file_column):
            if isinstance(row, str):
                self.problems.append(f"line {line}: {row}")
            else:
                self.rows.append((line, row))
        late, is_whole = late_among([row[self.file_column] for _, row in self.rows])
        every = [(line, row) for line, row in self.rows if row[self.file_column] not in late]
        self.late_rows = len(self.rows) - len(every) + is_whole * len(self.problems)
        self.problems = [] if is_whole else self.problems
        only = scans.only or {}
        self.rows = filters.chosen(self._sheet, every, only, self.file_column, arithmetic)
        self.unchosen_rows = len(every) - len(self.rows)
        self._cells = [row for _, row in self.rows]
        self._headings.column("file_column", self._cells)  # as only the rows can show a rival
        self.patient_column = self._headings.column("patient_column", self._cells)
        identifiers.require_none(self.path, findings, scans, self.file_column)
        self.mask_column = self._names_column = ""
        self._own_columns = [self._sheet.find([finding]) for finding in findings]
        if task.label_kind == "mask":
            self.mask_column = self._headings.required(
                "mask_column", "names each study's mask", self._cells
            )
        elif findings and (scans.findings_column or not all(self._own_columns)):
            self._names_column = self._column_of_names()
        elif wanted.may_reveal_numbers:
            whose = self.patient_column or self.file_column
            for column in self._own_columns:
                said = ((row[column], row[whose]) for row in self._cells)
                identifiers.require_no_serial_numbers(self.path, column, said, scans)
        for key, given in ("uncertain", scans.uncertain), ("blank", scans.blank):
            if findings and isinstance(given, dict) and not self._names_column:
                # A node file serves many jobs, so it may name findings that this job does not have.
                for name in (name for name in given if not self._sheet.find([name])):
                    raise self._sheet.lacks(f"`{name}`", f"Change `scans.{key}`.")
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
        self._every = [row for _, row in every]
        self.splits = SplitColumns(self._sheet, scans, arithmetic)
        if wanted.needs_splits:
            self.splits.find(self._spare(), self._cells, self._every)
        if arithmetic >= 2:
            self._restore_text(self.file_column, self.patient_column, self.mask_column)
        self._number = functools.lru_cache(4096)(self._number_in)
        chosen = self._cells  # even those that `forget` takes out
        self.doubtful_marks = functools.cache(
            lambda column: cells.doubtful_marks(
                {row[column] for row in chosen}, self._sheet.may_group_by_points
            )
        )

    def forget(self, is_unwanted: Callable[[Row], bool]) -> None:
        """Takes rows out that have helped to show what the columns mean, but are no job's study."""
        if unwanted := {id(row) for row in self._every if is_unwanted(row)}:
            self.rows = [(line, row) for line, row in self.rows if id(row) not in unwanted]
            self._cells = [row for _, row in self.rows]
            self._every = [row for row in self._every if id(row) not in unwanted]

    @property
    def files(self) -> list[str]:
        """What each row has for its file, also if it is unchosen."""
        return [row[self.file_column] for row in self._every]

    def labels(self, row: Row) -> Floats:
        """Returns the study's labels, in the order of the job's findings."""
        if self._names_column:
            given = self.names.labels(row[self._names_column])
        else:
            given = np.full(len(self._findings), np.nan, np.float32)
            for place, column in enumerate(self._own_columns):
                try:
                    given[place] = self._number(row[column], column)
                except ValueError as problem:
                    self.doubts.note(problem)
        return self.doubts.label(self._task, given, self._findings)

    def split(self, row: Row) -> Split | None:
        """Returns the study's split, or None if the table leaves that to the draw."""
        if self._wanted.is_for_a_test:
            return self.splits.as_far_as_said(row, may_be_empty=True)
        return self.splits.split(row)

    def repeats(self, rows: list[Row]) -> int:
        """Returns how many of a file's rows say nothing that an earlier one has not said.

        Where rows name findings, as VinDr's do, two readers may well name the same one.
        """
        if len(rows) == 1 or self._arithmetic < 4:
            return 0
        columns = self._sheet.columns if self._names_column else self._label_columns()
        return len(rows) - len({tuple(row[column] for column in columns) for row in rows})

    def names_again(self, rows: list[Row]) -> int:
        """Returns how many of a file's other rows name only what an earlier one has named."""
        if len(rows) == 1 or self._arithmetic < 4 or not self._names_column:
            return 0
        return len(rows) - self.repeats(rows) - len({row[self._names_column] for row in rows})

    def rows_left_out(self, kept: list[Row]) -> list[Row]:
        """Returns the other rows, if they could show that a patient is in two splits."""
        if self._arithmetic < 4 or not self.splits.headings:
            return []
        are_kept = set(map(id, kept))
        others = [row for row in self._every if id(row) not in are_kept]
        texts = [*filter(None, (self.file_column, self.patient_column))]
        return [row | {column: restored(row[column]) for column in texts} for row in others]

    def patient(self, row: Row, name: str) -> tuple[str, str]:
        """Returns the IDs in the row's cell and in the path of its file. Either may be empty."""
        cell = row[self.patient_column] if self.patient_column else ""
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
        return self._study_in(cell)

    def _study_in(self, cell: str) -> bytes | None:
        if self._arithmetic >= 3 and _UID.fullmatch(cell):  # in which every point counts
            return cell.encode()
        return patients.digest_in(self._arithmetic, cell)

    def counts_studies(self, row: Row) -> bool:
        """Returns whether the row's study has so short an ID that another patient's may have it."""
        cell = row[self._study_column] if self._study_column else ""
        return bool(cell) and sum(map(str.isdigit, cell.lstrip("0"))) <= _DIGITS_OF_A_COUNT

    def whose(self, given: str) -> bytes | None:
        """Returns the patient of a view. Before arithmetic 3, `anonymous` in a header was one."""
        return patients.digest_in(2, given) if self._arithmetic >= 3 else patients.digest_of(given)

    def variables(self, row: Row) -> tuple[float, ...]:
        columns = self._variable_columns
        given = {name: row[column] for name, column in columns.items()}
        return variables.values_of(
            self._packing,
            given,
            self._wanted.arithmetic,
            lambda name: self.doubtful_marks(columns[name]),
            self.doubts,
        )

    def merged(self, rows: list[Row], of: Literal["file", "study"] = "file") -> Row:
        """Returns one row for all the rows of a file or a study, with every finding they name."""
        if len(rows) == 1:
            return rows[0]
        meanings: dict[str, Callable[[str], object]] = {
            **dict.fromkeys(self._variable_columns.values(), _number_or_word),
            self._study_column: patients.digest_of,
            self.patient_column: patients.digest_of,
            **self.splits.meanings,
            self.mask_column: str,
        }
        merged = dict(rows[0])
        if column := self._names_column:
            merged[column] = "|".join(filter(None, (row[column] for row in rows)))
            if of == "study" and self._arithmetic >= 3:
                meanings[column] = lambda cell: self.names.labels(cell).tobytes()
        elif not self.mask_column:
            meanings |= {c: functools.partial(self._compared, column=c) for c in self._own_columns}
        for column in filter(None, dict.fromkeys([*self.subgroup_columns, *meanings])):
            is_label = column in (self._names_column, *self._own_columns)
            unread = [row[column] for row in rows if is_label and self._is_unread(row[column])]
            given = (row[column] for row in rows if self._has_a_value(row[column], column))
            said = [*{meanings.get(column, cells.folded)(cell): cell for cell in given}.values()]
            if of == "study" and column not in meanings:  # such as each view's own projection
                said = [" + ".join(sorted(said, key=cells.folded))]
            if len(said) > 1:
                problem = _disagreement(column, said[0], said[1], of)
                if not (is_label or column in self._variable_columns.values()):
                    raise problem
                self.doubts.note(problem)
                said = [_UNKNOWN]
            merged[column] = next(iter(said or unread), "")
        return merged

    def views_left_out(self, kept: list[Row]) -> tuple[list[Row], list[Row]]:
        """Returns the rows of the views that are unchosen or missing, and of likely drafts."""
        if len(kept) == len(self._every):
            return [], []
        table = self._sheet, self._every, self._scans.only or {}
        unchosen, drafts = filters.views_left_out(*table, self.file_column, self._arithmetic)
        are_kept = set(map(id, kept))
        return unchosen + [row for row in self._cells if id(row) not in are_kept], drafts

    def lend(self, own: list[Row], others: list[Row], drafts: list[Row]) -> None:
        """Gives a study the labels or the side that only a view which is left out has."""
        labels, sides = self._label_columns(), self.splits.headings
        for column in (*labels, *self._variable_columns.values(), *self.subgroup_columns, *sides):
            said = (sure := self._said(others, column)) or self._said(drafts, column)
            if not said or self._said(own, column):
                continue
            if column in sides:
                own[0][column] = max(said, key=lambda c: (is_marked(c) is not False, c))
            else:
                own[0][column] = sure.pop() if len(sure) == 1 else _UNKNOWN

    def require_no_need(self, studies: list[list[Row]], strays: list[Row]) -> None:
        """Refuses an empty cell that would be misread if one of the `strays` were of its study."""
        is_protected, sides = self.doubts.is_protected, self.splits.headings
        is_misread = self._scans.blank != "unknown" and self._task.label_kind == "yes or no"

        def matters(cell: str, column: str) -> bool:
            if column in sides:
                return is_marked(cell) is not False
            # One protected label must decide nothing about the labels of other studies.
            is_absent = cells.truth(cell) == 0 or says_no_finding(cell)
            is_absent &= "present" not in map(self._scans.blank_of, self._findings)
            return is_protected or bool(self._said([{column: cell}], column) and not is_absent)

        for column in (*sides, *(self._label_columns() if is_misread else ())):
            if not (stray := next((row for row in strays if matters(row[column], column)), None)):
                continue
            for own in (each for each in studies if not self._said(each, column)):
                problem = (
                    f"{own[0][self.file_column]} has no `{column}`, and {stray[self.file_column]} "
                    f"has {stray[column]!r}. The latter is left out, and nothing says whether the "
                    "two are views of one study. Add a column `patient` with a value in every row, "
                    "or fill that cell in."
                )
                if column in sides or not is_protected:
                    raise BadInputError(f"{self.path}: {problem}")
                self.doubts.noted.append(problem)
                own[0][column] = _UNKNOWN

    def _label_columns(self) -> list[str]:
        return [*filter(None, [self._names_column] if self._names_column else self._own_columns)]

    def _said(self, rows: list[Row], column: str) -> set[str]:
        given = {row[column] for row in rows}
        return {cell for cell in given if self._has_a_value(cell, column) or self._is_unread(cell)}

    def require_names_mean_presence(self, files: list[list[Row]]) -> None:
        """Refuses rows such as `1.png,mass,0`, where another column says if a finding is there."""
        if not self._names_column:
            return
        mentions, is_new = Mentions(self.path, files, self._names_column), self._arithmetic >= 3
        known = self._study_column, *self._variable_columns.values(), *self.subgroup_columns
        are_classes = isinstance(self._task, Classes)
        if not (found := [c for c in self._spare() if mentions.plainly_says(c, self._arithmetic)]):
            mentions.require_some_left_out()
        usual = {*map(cells.bare, (*split_columns.HEADINGS, *USUAL["study_column"]))}
        unknown = [each for each in self._spare() if is_new and each not in (*known, *found)]
        unknown = [each for each in unknown if cells.bare(each) not in usual]
        if found := found + [each for each in unknown if mentions.may_say(each, are_classes)]:
            raise mentions.refusal(found, self._scans.other_columns if is_new else None)

    def _has_a_value(self, cell: str, column: str) -> bool:
        """A word for no value, such as `-`, may be one of the job's own classes or categories."""
        if not (cells.is_blank(cell, 2) or self._is_unread(cell)):
            return True
        if column in self.subgroup_columns and column in self._only_for_subgroups:
            return bool(cell)
        own = [*self._findings] if column == self._names_column and self._arithmetic >= 3 else []
        for name, variable in self._packing.variables.items():
            if self._variable_columns[name] == column and self._wanted.arithmetic >= 3:
                own += map(str, variable)
        return bool(cell) and any(cells.match(cell, each) == cells.Match.TEXT for each in own)

    @functools.cached_property
    def _only_for_subgroups(self) -> set[str]:
        return {*self._spare()} - {self._study_column, *self._variable_columns.values()}

    def _is_unread(self, cell: str) -> bool:
        return cells.is_unread(cell, self._scans.unread, self._arithmetic)

    def _compared(self, cell: str, column: str) -> str:
        try:
            return str(self._number(cell, column))  # as NaN does not equal itself
        except ValueError:  # which `labels` raises again, unless the rows disagree
            return cell

    def _number_in(self, cell: str, column: str) -> float:
        is_yes_or_no = self._task.label_kind == "yes or no"
        if self._is_unread(cell):
            return math.nan
        if cells.is_blank(cell, 2):  # for arithmetic 1 too, which refused the words it did not know
            return MEANINGS[self._scans.blank_of(column)] if is_yes_or_no else math.nan
        if is_yes_or_no:
            if (truth := cells.truth(cell)) is not None:
                return MEANINGS[self._scans.uncertain_of(column)] if truth < 0 else truth
        else:
            marks = self.doubtful_marks(column) if self._arithmetic >= 2 else ","
            cells.require_unambiguous(column, cell, marks)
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
        read = [self.file_column, self.patient_column, self.mask_column, self._names_column]
        read += *self.splits.headings, *self._own_columns
        unread = (column for column in self._sheet.columns if column and column not in read)
        return [column for column in unread if not self._headings.is_other(column)]

    def _column_of_studies(self) -> str:
        """Returns that column, which a table does not need if its paths name the studies."""
        # A patient's studies may be numbered from 1, so an ID is compared with its patient's.
        columns = self._headings.among(USUAL["study_column"]) if self._arithmetic >= 3 else []
        rows = [self._with_patient(row, columns) for row in self._cells if len(columns) > 1]
        if all(self.study(row, row[self.file_column]) for _, row in self.rows):
            return self._headings.column("study_column", rows)
        return self._headings.required("study_column", "the views of one study share", rows)

    def _with_patient(self, row: Row, columns: list[str]) -> Row:
        whose = (
            patients.digest_of(row[self.patient_column] if self.patient_column else "") or b""
        ).hex()
        ids = {column: self._study_in(row[column]) for column in columns}
        return {column: whose + own.hex() if own else "" for column, own in ids.items()}

    def _column_of_names(self) -> str:
        """A table that has a column for some findings was meant to have one for each."""
        may_name = self._task.label_kind == "yes or no"
        is_meant = self._scans.findings_column or not any(self._own_columns)
        column, preferred = "", OF_CLASSES if isinstance(self._task, Classes) else ()
        if may_name and is_meant:
            column = self._headings.column("findings_column", self._cells, preferred)
        if not column:
            lacking = [f"`{each}`" for each in self._findings if not self._sheet.find([each])]
            fix = "Give each of the job's `data.findings` a column, which may be empty"
            if may_name:
                fix += ", or name the column that lists them in `scans.findings_column`"
            raise self._sheet.lacks(", ".join(lacking) or "nothing", f"{fix}.")
        return column


def _disagreement(column: str, one: str, other: str, of: str) -> ValueError:
    if of == "study":
        return ValueError(
            f"`{column}` is both {one!r} and {other!r} in the views of its study. Make their rows "
            "agree, or give the views different studies."
        )
    return ValueError(
        f"an earlier row has this file too, and `{column}` is both {one!r} and {other!r}. Correct "
        "the file's name, or combine its rows into one row."
    )


def _number_or_word(cell: str) -> float | str:
    return cells.folded(cell) if (number := cells.number(cell)) is None else number
