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
from splitledger.data.names import BLANK, MEANINGS, Names, require_no_identifier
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
_IS_HELD_OUT = {"1": True, "true": True, "0": False, "false": False, "": False}


class Table:
    """Raises `BadInputError` if it lacks a column. A bad cell raises `ValueError`, with its fix."""

    def __init__(self, scans: Scans, findings: Sequence[str], task: Task) -> None:
        self.path = Path(scans.labels or Path(str(scans.folder), "labels.csv"))
        self._scans, self._findings, self._task = scans, findings, task
        self.names = Names(findings, scans)
        self._delimiter, self._columns, lines = _read(self.path)
        self.file_column = self._required("file_column", "names each study's file")
        self.rows, self.problems = list[tuple[int, Row]](), list[str]()
        self._sort_out(lines)
        self._patient_column = self._column("patient_column")
        self._held_out_column = self._find(["held_out", "held-out", "heldout"])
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
        if not self._held_out_column:
            return None
        if (cell := row[self._held_out_column]).lower() not in _IS_HELD_OUT:
            raise ValueError(f"`held_out` cannot be {cell!r}. Write 1, 0 or nothing.")
        return _IS_HELD_OUT[cell.lower()]

    def patient(self, row: Row) -> tuple[str, str]:
        """The IDs in the row's cell and in its file's path. Either may be empty."""
        cell = row[self._patient_column] if self._patient_column else ""
        folder = _PATIENT_FOLDER.search(row[self.file_column])
        return "" if cell.lower() in BLANK else cell, folder[1] if folder else ""

    def _sort_out(self, lines: list[tuple[int, list[str]]]) -> None:
        """Nothing says which cell a row lacks or has too many, so its labels may have slipped.

        Only the first line, or else every other line, may end in spare separators.
        """
        width, is_even = len(self._columns), len({len(cells) for _, cells in lines}) == 1
        for line, cells in lines:
            row = dict(zip(self._columns, cells + [""] * width, strict=False))
            if len(cells) < width and (any(self._columns[len(cells) :]) or not is_even):
                self.problems.append(
                    f"line {line}: it has {len(cells)} cells, and the first line has {width}. Give "
                    "it a cell for each column, which may be empty."
                )
            elif any(cells[width:]) or (len(cells) > width and not is_even):
                self.problems.append(
                    f"line {line}: it has {len(cells)} cells, and the first line has {width}. Put "
                    f"quotation marks around a cell that contains {self._delimiter!r}."
                )
            elif self._has_swallowed_rows(row):
                self.problems.append(
                    f"line {line}: a quotation mark makes the next rows a part of this one. Close "
                    "it, or remove it."
                )
            else:
                self.rows.append((line, row))

    def _has_swallowed_rows(self, row: Row) -> bool:
        """A cell may have several lines, but not one that names a file where a row would."""
        inner = [line for cell in row.values() for line in cell.splitlines()[1:]]
        if not inner or not (suffix := Path(row[self.file_column]).suffix):
            return False
        place = self._columns.index(self.file_column)
        cells = (cell for line in inner for cell in line.split(self._delimiter)[place:][:1])
        return any(cell.strip().endswith(suffix) for cell in cells)

    def _number(self, row: Row, column: str) -> float:
        cell, is_yes_or_no = row[column], self._task.label_kind == "yes or no"
        if cell.lower() in BLANK:
            return MEANINGS[self._scans.blank] if is_yes_or_no else math.nan
        try:
            number = float(cell)
        except ValueError:
            number = math.inf
        if is_yes_or_no and number in (-1, 0, 1):
            return MEANINGS[self._scans.uncertain] if number < 0 else number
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
        alike = ([each for each in self._columns if plain(each) == plain(name)] for name in names)
        first = next(filter(None, alike), [""])
        found = next((each for each in first if each in names), first[0])
        if found and (count := self._columns.count(found)) > 1:
            raise BadInputError(
                f"{self.path}: its first line has {count} columns called `{found}`. Keep one."
            )
        return found

    def _lacks(self, what: str, fix: str) -> BadInputError:
        has = ", ".join(self._columns) or "nothing"
        return BadInputError(f"{self.path}: its first line lacks {what}. {fix} It has: {has}.")


def _read(table: Path) -> tuple[str, list[str], list[tuple[int, list[str]]]]:
    """The separator, the headings, and each row's cells after the number of its first line."""
    rows, line = [], 1
    try:
        with table.open(encoding="utf-8-sig", newline="") as file:
            delimiter = max(",;\t", key=file.readline().count)
            file.seek(0)
            for cells in (reader := csv.reader(file, delimiter=delimiter, strict=True)):
                rows.append((line, [cell.strip() for cell in cells]))
                line = reader.line_num + 1
    except OSError as error:
        raise BadInputError(
            f"{table}: {error.strerror}. Put the scans and their labels there, or say where they "
            "are with `folder` and `labels` in `[scans]`. Both paths start at the folder of the "
            "file that names them: see docs/how-to/scans.md."
        ) from None
    except UnicodeDecodeError:
        raise BadInputError(f"{table}: not CSV in UTF-8. Save the file as CSV in UTF-8.") from None
    except csv.Error as error:
        raise BadInputError(
            f"{table}: line {line} is not well-formed CSV ({error}). Check its quotation marks, or "
            "save the file as CSV in UTF-8."
        ) from None
    return delimiter, rows[0][1] if rows else [], [row for row in rows[1:] if any(row[1])]
