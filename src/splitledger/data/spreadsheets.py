"""Writes CSV in which text stays text, and gives that text back when the file is read again.

A spreadsheet runs a cell that begins with `=`, `+`, `-` or `@` as a formula. The job's author names
the findings, and a hospital opens them beside its patients' IDs. So an apostrophe goes before such
text, as the spreadsheets themselves write it.
"""

import csv
import re
from collections.abc import Iterable
from typing import IO

# A spreadsheet that expects another separator begins a cell after each of these, too.
_START = r"(?:^|(?<=[;\t\r\n]))"
# Text that already has apostrophes gets one more, so that `restored` can undo exactly one.
_FORMULA = r"""(?=[\s'"]*[-=+@\uff0d\uff1d\uff0b\uff20])"""
_UNGUARDED, _GUARDED = re.compile(_START + _FORMULA), re.compile(f"{_START}'{_FORMULA}")
_NUMBER = re.compile(r"[-+]([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]+)?|-inf")


def write_rows(file: IO[str], rows: Iterable[Iterable[object]]) -> None:
    """Writes the rows as CSV. Every command that writes CSV does so through this function."""
    for row in rows:
        cells = [*map(_guarded, row)]
        # Python 3.11 does not quote a lone carriage return, at which a reader would end the row.
        if any("\r" in cell for cell in cells):
            csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_ALL).writerow(cells)
        else:
            csv.writer(file, lineterminator="\n").writerow(cells)


def restored(cell: str) -> str:
    """Returns the text that `write_rows` was given for this cell."""
    return _GUARDED.sub("", cell) if "'" in cell else cell


def _guarded(cell: object) -> str:
    text = "" if cell is None else str(cell)
    return text if _NUMBER.fullmatch(text) else _UNGUARDED.sub("'", text)
