"""Reads a CSV file as people save it, and finds its columns. `tables.py` says what they mean."""

import csv
import io
import re
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path

from bs4.dammit import UnicodeDammit

from splitledger.config.names import plain
from splitledger.data.cells import has_decimal_commas
from splitledger.errors import BadInputError

Row = dict[str, str]

_SEPARATOR_LINE = re.compile(r'"?sep=(.)"?[,;\t]*\r?\n?', re.IGNORECASE)  # which Excel obeys


class Sheet:
    """The file's headings and rows. Raises `BadInputError` if it is not CSV."""

    def __init__(self, path: Path, arithmetic: int) -> None:
        self.path, self._arithmetic = path, arithmetic
        self._delimiter, self.columns, self._lines = _read(path, arithmetic)
        self._unlike = self._unlike_twins() if arithmetic >= 3 else set()
        # Spreadsheets save semicolons in the countries that write 1.250,5.
        self.may_group_by_points = arithmetic >= 3 and (
            self._delimiter == ";"
            or has_decimal_commas(cell for _, cells in self._lines for cell in cells)
        )

    def find(self, names: Sequence[str]) -> str:
        """Returns the heading that matches the earliest of these names, or an empty string."""
        alike = (
            [each for each in self.columns if self._plain(each) == self._plain(name)]
            for name in names
        )
        first = next(filter(None, alike), [""])
        found = next((each for each in first if each in names), first[0])
        if found and (count := self.columns.count(found)) > 1:
            raise BadInputError(
                f"{self.path}: its first line has {count} columns called `{found}`. Keep one."
            )
        if found and self._plain(found) in self._unlike:
            raise BadInputError(
                f"{self.path}: `{first[0]}` and `{first[1]}` are the same heading, but their cells "
                "differ. Remove or rename the column that does not count."
            )
        return found

    def _plain(self, heading: str) -> str:
        return plain(unicodedata.normalize("NFC", heading) if self._arithmetic >= 3 else heading)

    def _unlike_twins(self) -> set[str]:
        """Returns the headings that stand, in two spellings, above different cells."""
        headings, unlike = [*map(self._plain, self.columns)], set()
        for place, heading in enumerate(headings):
            if (first := headings.index(heading)) < place and any(
                cells[first] != cells[place] for _, cells in self._lines if place < len(cells)
            ):
                unlike.add(heading)
        return unlike

    def lacks(self, what: str, fix: str) -> BadInputError:
        """Returns the error for a column that is not there."""
        has = ", ".join(self.columns) or "nothing"
        return BadInputError(f"{self.path}: its first line lacks {what}. {fix} It has: {has}.")

    def take_rows(self, file_column: str) -> Iterator[tuple[int, Row | str]]:
        """Yields each row's line with its cells, or with what is wrong with it. It can do so once.

        Nothing says which cell a row lacks or has too many, so its labels may have slipped. Only
        the first line, or else every other line, may end in spare separators.
        """
        lines, self._lines = self._lines, []  # or a large table would be held twice
        width, is_even = len(self.columns), len({len(cells) for _, cells in lines}) == 1
        for line, cells in lines:
            row = dict(zip(self.columns, cells + [""] * (width - len(cells)), strict=False))
            fix = ""
            if len(cells) < width and (any(self.columns[len(cells) :]) or not is_even):
                fix = "Give it a cell for each column, which may be empty."
            elif any(cells[width:]) or (len(cells) > width and not is_even):
                fix = f"Put quotation marks around a cell that contains {self._delimiter!r}."
            if fix:
                yield line, f"it has {len(cells)} cells, and the first line has {width}. {fix}"
            elif self._has_swallowed_rows(row, file_column):
                fix = "Close it, or remove it."
                yield line, f"a quotation mark makes the next rows a part of this one. {fix}"
            else:
                yield line, row

    def _has_swallowed_rows(self, row: Row, file_column: str) -> bool:
        """A cell may have several lines, but not one that looks like a row."""
        if "".join(row.values()).isprintable():
            return False
        inner = [line for cell in row.values() for line in cell.splitlines()[1:]]
        suffix = Path(row[file_column]).suffix
        if not suffix or (self._arithmetic >= 4 and suffix[1:].isdigit()):  # as a UID ends
            widths = (line.count(self._delimiter) + 1 for line in inner)
            return self._arithmetic >= 2 and any(each >= len(self.columns) > 1 for each in widths)
        place = self.columns.index(file_column)
        cells = (cell for line in inner for cell in line.split(self._delimiter)[place:][:1])
        return any(cell.strip().endswith(suffix) for cell in cells)


def _read(path: Path, arithmetic: int) -> tuple[str, list[str], list[tuple[int, list[str]]]]:
    """Returns the separator, the headings, and each row's cells after the number of its line."""
    try:
        text = UnicodeDammit(content := path.read_bytes(), user_encodings=["utf-8", "windows-1252"])
    except OSError as error:
        raise BadInputError(
            f"{path}: {error.strerror}. Put the scans and their labels there, or say where they "
            "are with `folder` and `labels` in `[scans]`. Both paths start at the folder of the "
            "file that names them: see docs/how-to/scans.md."
        ) from None
    if "\0" in (text.unicode_markup or "")[:100]:  # as a workbook has
        raise BadInputError(f"{path}: not CSV in UTF-8. Save the file as CSV in UTF-8.")
    if arithmetic >= 3 and not str(text.original_encoding).startswith(("utf-16", "utf-32")):
        _require_one_encoding(path, content)
    file = io.StringIO(text.unicode_markup, newline="")
    heading = next((line for line in file if line.strip()), "")
    named = _SEPARATOR_LINE.fullmatch(heading)
    delimiter = named[1] if named else max(",;\t", key=heading.count)
    file.seek(0)
    rows, line = [], 1
    try:
        for cells in (reader := csv.reader(file, delimiter=delimiter, strict=True)):
            if any(cells := [*map(str.strip, cells)]):
                rows.append((line, cells))
            line = reader.line_num + 1
    except csv.Error as error:
        raise BadInputError(
            f"{path}: line {line} is not well-formed CSV ({error}). Check its quotation marks, or "
            "save the file as CSV in UTF-8."
        ) from None
    rows = rows[1:] if named else rows
    return delimiter, rows[0][1] if rows else [], rows[1:]


def _require_one_encoding(path: Path, content: bytes) -> None:
    """Refuses two exports that were joined, since either encoding would garble the other's rows."""
    first: dict[bool, int] = {}  # line, by whether it is UTF-8
    for number, line in enumerate(content.splitlines(), 1):
        if (text := line.decode(errors="ignore")).encode() != line:
            first.setdefault(False, number)
        # Two bytes of Chinese may be UTF-8 by chance, but they seldom spell a Western letter.
        elif text.startswith("\ufeff") or not text.encode("cp1252", "ignore").isascii():
            first.setdefault(True, number)
    if len(first) > 1:
        raise BadInputError(
            f"{path}: line {first[True]} is in UTF-8, and line {first[False]} is in another "
            "encoding. Save each part of the table as CSV in UTF-8, and join the parts again."
        )
