"""Reads a hospital's table of labels as it is: ours, NIH's, CheXpert's, or one with other headings.

A label is either a column for each finding, or one column that names a study's findings with `|`
between them, or a column that names the file of a mask. Which, the task and the headings decide.
"""

import csv
import math
import re
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from splitledger.config.names import plain
from splitledger.config.scans import Scans
from splitledger.data.names import BLANK, Names, require_no_identifier
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task

Row = dict[str, str]

# What each column of `[scans]` is taken to be called unless the hospital says.
_USUAL = {
    "file_column": ("file", "path", "image index", "image", "filename", "file name"),
    "findings_column": ("finding labels", "findings", "class", "label", "labels"),
    "mask_column": ("mask", "label"),
    "patient_column": ("patient", "patient id", "patientid", "subject id", "subjectid"),
}
_PATIENT_FOLDER = re.compile(r"(?:^|/)(patient[_-]?\d+)/", re.IGNORECASE)  # as in CheXpert
_MEANINGS = {"unknown": math.nan, "absent": 0.0, "present": 1.0}
_IS_HELD_OUT = {"1": True, "true": True, "0": False, "false": False, "": False}


class Table:
    """Raises `BadInputError` if it lacks a column. A bad cell raises `ValueError`, with its fix."""

    def __init__(self, scans: Scans, findings: Sequence[str], task: Task) -> None:
        self.path = Path(scans.labels or Path(str(scans.folder), "labels.csv"))
        self._scans, self._findings, self._task = scans, findings, task
        self.names = Names(findings, scans.other_findings)
        self._columns, self.rows = _read(self.path)
        self.file_column = self._required("file_column", "names each study's file")
        self._patient_column = self._column("patient_column")
        identifiers = self.file_column, self._patient_column, *_USUAL["patient_column"]
        require_no_identifier(self.path, findings, *identifiers)
        self.mask_column = self._names_column = ""
        self._own_columns = [self._find([finding]) for finding in findings]
        if task.label_kind == "mask":
            self.mask_column = self._required("mask_column", "names each study's mask")
        elif scans.findings_column or not all(self._own_columns):
            self._names_column = self._column_of_names()

    def labels(self, row: Row) -> Floats:
        if self._names_column:
            given = self.names.labels(row[self._names_column])
        else:
            given = np.array([self._number(row, each) for each in self._own_columns], np.float32)
        return np.asarray(self._task.label(given, self._findings), np.float32)

    def is_held_out(self, row: Row) -> bool | None:
        if "held_out" not in row:
            return None
        if (cell := row["held_out"]).lower() not in _IS_HELD_OUT:
            raise ValueError(f"`held_out` cannot be {cell!r}. Write 1, 0 or nothing.")
        return _IS_HELD_OUT[cell.lower()]

    def patient(self, row: Row) -> str:
        cell = row[self._patient_column] if self._patient_column else ""
        folder = _PATIENT_FOLDER.search(row[self.file_column])
        return cell if cell.lower() not in BLANK else folder[1] if folder else ""

    def _number(self, row: Row, column: str) -> float:
        cell, is_yes_or_no = row[column], self._task.label_kind == "yes or no"
        if cell.lower() in BLANK:
            return _MEANINGS[self._scans.blank] if is_yes_or_no else math.nan
        try:
            number = float(cell)
        except ValueError:
            number = math.inf
        if is_yes_or_no and number in (-1, 0, 1):
            return _MEANINGS[self._scans.uncertain] if number < 0 else number
        if is_yes_or_no or not math.isfinite(number):
            allowed = "1, 0, -1 for uncertain," if is_yes_or_no else "a number such as 52.5,"
            raise ValueError(f"`{column}` cannot be {cell!r}. Write {allowed} or nothing.")
        return number

    def _column_of_names(self) -> str:
        """A table that has a column for some findings was meant to have one for each."""
        may_name = self._task.label_kind == "yes or no"
        is_meant = self._scans.findings_column or not any(self._own_columns)
        if not (column := self._column("findings_column") if may_name and is_meant else ""):
            lacking = [f"`{each}`" for each in self._findings if not self._find([each])]
            fix = "Give each of the job's `data.findings` a column, which may be empty"
            if may_name:
                fix += ", or name the column that lists them in `scans.findings_column`"
            raise self._lacks(", ".join(lacking) or "nothing", f"{fix}.")
        return column

    def _column(self, key: str) -> str:
        """The heading that this key of `[scans]` stands for, if the table has one."""
        if not (given := getattr(self._scans, key)):
            return self._find(_USUAL[key])
        if not (found := self._find([given])):
            raise self._lacks(f"`{given}`", f"Change `scans.{key}`.")
        return found

    def _required(self, key: str, purpose: str) -> str:
        if not (found := self._column(key)):
            fix = f"Add it, or name the column that {purpose} in `scans.{key}`."
            raise self._lacks(f"`{_USUAL[key][0]}`", fix)
        return found

    def _find(self, names: Sequence[str]) -> str:
        exact = (name for name in names if name in self._columns)
        alike = (each for name in names for each in self._columns if plain(each) == plain(name))
        return next(exact, "") or next(alike, "")

    def _lacks(self, what: str, fix: str) -> BadInputError:
        has = ", ".join(self._columns) or "nothing"
        return BadInputError(f"{self.path}: its first line lacks {what}. {fix} It has: {has}.")


def _read(table: Path) -> tuple[list[str], list[tuple[int, Row]]]:
    """The headings, and each row after the number of its line."""
    try:
        with table.open(encoding="utf-8-sig", newline="") as file:
            delimiter = max(",;\t", key=file.readline().count)
            file.seek(0)
            reader = csv.reader(file, delimiter=delimiter)
            columns = [column.strip() for column in next(reader, [])]
            rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
    except OSError as error:
        raise BadInputError(
            f"{table}: {error.strerror}. Put the scans and their labels there, or say where they "
            "are with `folder` and `labels` in `[scans]`. Both paths start at the folder of the "
            "file that names them: see docs/how-to/scans.md."
        ) from None
    except (UnicodeDecodeError, csv.Error):
        raise BadInputError(f"{table}: not CSV in UTF-8. Save the file as CSV in UTF-8.") from None
    blanks = [""] * len(columns)
    filled = [(n, dict(zip(columns, row + blanks, strict=False))) for n, row in rows if any(row)]
    return columns, filled
