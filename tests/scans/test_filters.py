"""`scans.only` chooses rows, and `scans.uncertain` may give each finding its own meaning."""

from pathlib import Path

import numpy as np
import pytest

from splitledger.config.scans import scans_named
from splitledger.data import sources
from splitledger.data.study import Study
from splitledger.errors import BadInputError
from splitledger.learning.tasks.findings import Findings
from splitledger.results import describing
from tests.tasks.tasked import NAME, job_of

TABLE = """file,View,age,sex,portable,edema,mass,hernia
0.png,PA,17,F,TRUE,-1,-1,-1
1.png,ap. ,18.0,M,1.0,1,0,0
2.png,Lateral,64,F,no,0,1,0
3.png,,65,0,0,0,0,0
4.png,PA,N/A,M,yes,0,0,0
"""
FINDINGS = "edema", "mass", "hernia"


def scans_with(home: Path, keys: str, table: str = TABLE):
    (home / "labels.csv").write_text(table)
    for number in range(5):
        (home / f"{number}.png").touch()
    (home / "scans.toml").write_text(f'[scans]\nfolder = "."\n{keys}')
    return scans_named(str(home / "scans.toml"), None)


def listed(home: Path, keys: str, table: str = TABLE) -> list[Study]:
    wanted = sources.Wanted(FINDINGS, Findings(), (1, 8, 8))
    listing = sources.list_folder(scans_with(home, keys, table), wanted)
    assert not listing.problems
    return listing.studies


@pytest.mark.parametrize(
    ("only", "kept"),
    [
        ('view = "PA"', "04"),
        ('view = ["AP", "PA"]', "014"),
        ('view = ["lateral", ""]', "23"),
        ('age = ">= 18, < 65"', "12"),
        ("age = 18", "1"),
        ("portable = true", "014"),
        ('sex = "F"', "02"),
        ('view = ["AP", "PA"], age = ">=18"', "1"),
    ],
)
def test_only_the_chosen_rows_are_studies(tmp_path: Path, only: str, kept: str) -> None:
    assert "".join(each.name[0] for each in listed(tmp_path, f"only = {{ {only} }}")) == kept


def test_a_row_that_is_left_out_needs_no_file_and_no_labels(tmp_path: Path) -> None:
    table = TABLE + "gone.png,Lateral,50,F,0,perhaps,0,0\n"
    assert len(listed(tmp_path, 'only = { view = "PA" }', table)) == 2


def test_a_choice_that_no_row_has_is_named(tmp_path: Path, caplog) -> None:
    assert len(listed(tmp_path, 'only = { view = ["PA", "Lateal"] }')) == 2
    assert "finds no row whose `View` is 'Lateal'" in caplog.text


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ('only = { projection = "PA" }', "lacks `projection`. Change `scans.only`"),
        ('only = { view = "frontal" }', "That column has: Lateral, PA, ap"),
        ('only = { view = "> 3" }', "line 2: `scans.only` compares `View` with a number"),
        ("only = { view = [] }", "scans.only"),
        ('uncertain = { oedema = "present" }', "lacks `oedema`. Change `scans.uncertain`"),
        ('uncertain = { edema = "one" }', "Use one of: absent, present, unknown"),
    ],
)
def test_a_slip_is_refused(tmp_path: Path, keys: str, words: str) -> None:
    with pytest.raises(BadInputError, match=words):
        listed(tmp_path, keys)


def test_each_finding_has_its_own_meaning_for_uncertain(tmp_path: Path) -> None:
    keys = 'uncertain = { Edema = "present", mass = "absent" }'
    for table in TABLE, "file,findings\n0.png,uncertain\n":
        np.testing.assert_equal(listed(tmp_path, keys, table)[0].labels, [1, 0, np.nan])


def test_describe_counts_the_rows_that_are_left_out(tmp_path: Path) -> None:
    scans = scans_with(tmp_path, 'only = { view = "PA" }')
    counts = describing.describe(job_of(FINDINGS, scans), NAME, scans, are_numbers=False)
    assert counts["studies"] == 2
    assert "`scans.only` leaves out 3 rows of the table." in describing.lines(NAME, counts)


def test_a_file_keeps_the_findings_of_rows_that_leave_the_column_empty(tmp_path: Path) -> None:
    """A spreadsheet saves merged cells in this way."""
    table = "file,view,finding\n0.png,PA,edema\n0.png,,mass\n1.png,LL,edema\n1.png,,mass\n2.png,,"
    for only, name, labels in ('"PA"', "0.png", [1, 1, 0]), ('""', "2.png", [np.nan] * 3):
        [study] = listed(tmp_path, f"only = {{ view = {only} }}", table)
        np.testing.assert_equal((study.name, study.labels), (name, labels))


def test_a_wrong_folder_is_one_problem(tmp_path: Path) -> None:
    table = "\n".join(["file,findings", *(f"site/{n}.png,mass" for n in range(20))])
    scans = scans_with(tmp_path, "", table)
    with pytest.raises(BadInputError, match=r"None of its 20 files.*`scans\.folder`") as raised:
        describing.describe(job_of(FINDINGS, scans), NAME, scans, are_numbers=False)
    assert "\n" not in str(raised.value) and "--numbers" not in str(raised.value)
