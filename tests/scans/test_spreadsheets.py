"""Text stays text when a spreadsheet opens the CSV that a command has written."""

import csv
import io
import re
from pathlib import Path

import pytest

from splitledger.data.spreadsheets import restored, write_rows
from tests.repository import ROOT

FORMULAS = ["=2+3", "+A1", "-2+3", "@SUM(A1)", " =1", "\t=1", "\r=1", "\uff1d1", '"=1', "'=1"]


def written(*cells: object) -> list[str]:
    write_rows(file := io.StringIO(newline=""), [cells])
    return next(csv.reader(io.StringIO(file.getvalue(), newline="")))


@pytest.mark.parametrize("text", FORMULAS)
def test_a_formula_is_written_as_text_and_read_back(text: str) -> None:
    [cell] = written(text)
    assert cell.startswith("'") and restored(cell) == text


def test_so_is_one_that_another_separator_would_begin() -> None:
    assert written("mass;=2+3", Path("=masks/0.png")) == ["mass;'=2+3", "'=masks/0.png"]
    assert restored("mass;'=2+3") == "mass;=2+3"


def test_numbers_and_other_text_stay_as_they_are() -> None:
    cells = "-1.5", "-1e-05", "+17", "a-b", "O'Brien", "'t Hart", ""
    assert written(*cells, -2, -0.25) == [*cells, "-2", "-0.25"]
    assert tuple(map(restored, cells)) == cells


def test_no_command_writes_csv_in_another_way() -> None:
    modules = (ROOT / "src").rglob("*.py")
    writers = [path.name for path in modules if re.search(r"csv\.\w*[wW]riter", path.read_text())]
    assert writers == ["spreadsheets.py"]
