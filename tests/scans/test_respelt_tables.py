"""A table as people, databases and spreadsheets save it gives what a clean one gives."""

import io
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST, NEWEST, THIRD, Versions
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sources import Listing, Wanted, list_folder
from splitledger.data.spreadsheets import write_rows
from splitledger.errors import BadInputError
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.regression import Regression

NAN = np.nan
NO_VALUE = ["", "N/A", "#N/A", "n.a.", "NULL", "(null)", "<NA>", "\\N", "unknown", "-", "?", "#NV"]
NO_VALUE += ["#DIV/0!", "Not read", "\uff2e\uff21", "\u2014"]
NO_VALUE += ["#\u041d/\u0414", "#I/T", "#YOK", "not reviewed", "No report", "NA_character_"]


def listed(
    home: Path,
    table: str | bytes,
    versions: Versions = NEWEST,
    is_regression: bool = False,
    findings: tuple[str, ...] = ("effusion", "mass"),
    **scans: object,
) -> Listing:
    """The folder has the files a/0.png to a/3.png."""
    (home / "a").mkdir(exist_ok=True)
    for number in range(4):
        Image.new("L", (8, 8), 40 * number).save(home / f"a/{number}.png")
    (home / "labels.csv").write_bytes(table.encode() if isinstance(table, str) else table)
    task = Regression([0, 0], [1000, 1000]) if is_regression else Findings()
    wanted = Wanted(findings, task, (1, 8, 8), arithmetic=versions.arithmetic)
    return list_folder(Scans(folder=str(home), **scans), wanted)


def assert_labels(listing: Listing, expected: list[list[float]]) -> None:
    assert not listing.problems
    listing.names.check(listing.origin)
    np.testing.assert_array_equal([each.labels for each in listing.studies], np.float32(expected))


@pytest.mark.parametrize("word", NO_VALUE)
def test_a_word_for_no_value_is_an_empty_cell(tmp_path: Path, word: str) -> None:
    names = listed(tmp_path, f"file,findings\na/0.png,Mass|{word}\na/1.png,{word}")
    assert_labels(names, [[0, 1], [NAN, NAN]])
    table = f"file,patient,held_out,effusion,mass\na/0.png,{word},{word},{word},1"
    assert_labels(columns := listed(tmp_path, table), [[NAN, 1]])
    assert (columns.studies[0].patient, columns.studies[0].is_held_out) == ("", False)


def test_an_uncertain_list_of_findings_means_what_the_hospital_says(tmp_path: Path) -> None:
    table = "file,findings\na/0.png,Mass\na/1.png,-1"
    assert_labels(listed(tmp_path, table, blank="absent"), [[0, 1], [NAN, NAN]])


def test_none_may_mean_two_things_so_the_hospital_must_say_which(tmp_path: Path) -> None:
    table = "file,findings\na/0.png,Mass\na/1.png,None"
    with pytest.raises(BadInputError, match=r'list "None" in `scans.other_findings`'):
        listed(tmp_path, table).names.check("")
    assert_labels(listed(tmp_path, table, other_findings=("None",)), [[0, 1], [0, 0]])


def test_a_finding_may_have_the_name_of_such_a_word(tmp_path: Path) -> None:
    table = "file,class\na/0.png,unknown\na/1.png,none"
    assert_labels(listed(tmp_path, table, findings=("none", "unknown")), [[0, 1], [1, 0]])


@pytest.mark.parametrize(
    ("yes", "no"), [("TRUE", "FALSE"), ("YES", "no"), ("Y", "N"), ("1.0", "0.0"), ("1,0", "0,0")]
)
def test_yes_and_no_may_be_spelt_in_any_usual_way(tmp_path: Path, yes: str, no: str) -> None:
    table = f"file;held_out;effusion;mass\na/0.png;{yes};{yes};{no}\na/1.png;{no};{no};{yes}"
    assert_labels(listing := listed(tmp_path, table), [[1, 0], [0, 1]])
    assert [each.is_held_out for each in listing.studies] == [True, False]


@pytest.mark.parametrize("mark", ["x", "+", "*", "2", "None"])
def test_a_mark_that_may_mean_present_is_not_taken_for_no_value(tmp_path: Path, mark: str) -> None:
    [problem] = listed(tmp_path, f"file,effusion,mass\na/0.png,{mark},1").problems
    assert f"`effusion` cannot be '{mark}'" in problem


def test_decimal_commas_are_read(tmp_path: Path) -> None:
    table = "file;effusion;mass\na/0.png;52,5;0,125\na/1.png;1,234;7"
    assert_labels(listed(tmp_path, table, is_regression=True), [[52.5, 0.125], [1.234, 7]])


@pytest.mark.parametrize(("other", "cell"), [("980", "1,234"), ("52,5", "1.234")])
def test_a_mark_that_may_separate_thousands_is_refused(tmp_path: Path, other, cell) -> None:
    table = f"file;effusion;mass\na/0.png;{other};1\na/1.png;{cell};1"
    [problem] = listed(tmp_path, table, is_regression=True).problems
    assert problem.startswith(f"line 3, a/1.png: `effusion` is '{cell}', which may have decimals")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "cp1252", "utf-16"])
@pytest.mark.parametrize("above", ["", "sep=|\r\n", "\r\n"])
def test_what_excel_saves_is_read(tmp_path: Path, encoding: str, above: str) -> None:
    table = f"{above}file;patient;Ödem;mass\r\na/0.png;Müller;1;0\r\n"
    table = table.replace(";", "|") if "sep" in above else table
    listing = listed(tmp_path, table.encode(encoding), findings=("Ödem", "mass"))
    assert_labels(listing, [[1, 0]])
    assert listing.studies[0].patient == "Müller"


@pytest.mark.parametrize("cell", ["a/1", "a\\1.png", "a\\1", "a/1.PNG"])
def test_a_file_is_found_under_its_own_name(tmp_path: Path, cell: str) -> None:
    [study] = listed(tmp_path, f"file,effusion,mass\n{cell},1,0", skip_missing_files=True).studies
    assert study.name == "a/1.png"


def test_a_name_that_two_files_fit_is_refused(tmp_path: Path) -> None:
    (tmp_path / "a").mkdir()
    (tmp_path / "a/1.dcm").touch()
    [problem] = listed(tmp_path, "file,effusion,mass\na/1,1,0").problems
    assert "could be 1.dcm or 1.png" in problem


def test_a_quotation_mark_swallows_no_row_whose_name_has_no_suffix(tmp_path: Path) -> None:
    table = 'file,note,effusion,mass\na/0,"see,1,0\na/1,,1,0\na/2,2",1,0'
    assert "a quotation mark" in listed(tmp_path, table).problems[0]


def test_a_row_for_each_finding_gives_a_study_all_of_them(tmp_path: Path) -> None:
    rows = "a/0,Effusion,0,R1\na/1,No finding,14,R1\na/0,Mass,1,R2\na/0,No finding,14,R3"
    table = f"image_id,class_name,class_id,rad_id\n{rows}\na/1,No finding,14,R2"
    assert_labels(listed(tmp_path, table), [[1, 1], [0, 0]])


def test_rows_of_one_file_fill_each_others_empty_cells(tmp_path: Path) -> None:
    table = "file,patient,effusion,mass\na/0.png,017,1,\na/0,17,YES,0\na/0.png,,,"
    assert_labels(listed(tmp_path, table), [[1, 0]])


@pytest.mark.parametrize("second", ["P2,0,1,1", "P1,1,1,1", "P1,0,1,0"])
def test_rows_of_one_file_that_disagree_are_refused(tmp_path: Path, second: str) -> None:
    table = f"file,patient,held_out,effusion,mass\na/0.png,P1,0,1,1\na/0.png,{second}"
    [problem] = listed(tmp_path, table).problems
    assert "is both" in problem and "combine its rows into one row" in problem


@pytest.mark.parametrize(
    "rows",
    [
        "a/0,Effusion,1\na/0,Mass,0\na/1,Effusion,0\na/1,Mass,0",
        "a/0,Effusion,1\na/0,Mass,NA\na/1,Effusion,0\na/2,Mass,0",
        "a/0,Effusion,1\na/0,Mass,-1\na/1,Effusion,-1\na/2,Mass,",
        "a/0,Effusion,1\na/1,Effusion,0",
    ],
)
def test_a_row_that_says_that_its_finding_is_absent_is_not_taken_for_presence(tmp_path, rows):
    with pytest.raises(BadInputError, match="`value` seems to say whether that is present"):
        listed(tmp_path, f"file,findings,value\n{rows}")


@pytest.mark.parametrize(("yes", "no"), [("1", ""), ("pos", "neg"), ("ja", "nein"), ("2", "0")])
def test_a_row_for_every_finding_is_refused_in_any_words(tmp_path: Path, yes: str, no: str) -> None:
    rows = f"a/0,Effusion,{yes}\na/0,Mass,{no}\na/1,Effusion,{no}\na/1,Mass,{no}\na/2,Mass,{yes}"
    with pytest.raises(BadInputError, match="most files have a row for every `finding`"):
        listed(tmp_path, f"file,finding,befund\n{rows}")


def sides_in(home: Path, heading: str, *cells: str, versions: Versions = NEWEST) -> list:
    rows = [f"a/{number}.png,{cell},1,1" for number, cell in enumerate(cells)]
    listing = listed(home, "\n".join([f"file,{heading},effusion,mass", *rows]), versions)
    return listing.problems or [each.is_held_out for each in listing.studies]


@pytest.mark.parametrize("heading", ["split", "Split", "subset", "held_out"])
def test_rows_for_testing_or_validation_are_held_out(tmp_path: Path, heading: str) -> None:
    assert sides_in(tmp_path, heading, "train", "validate", "TEST") == [False, True, True]


def test_a_split_that_says_only_train_leaves_the_sides_to_the_share(tmp_path: Path) -> None:
    assert sides_in(tmp_path, "split", "train", "train", versions=THIRD) == [None, None]
    assert sides_in(tmp_path, "split", "train", "train") == [False, False]  # of which it draws


@pytest.mark.parametrize("third", ["tune", "exclude"])
def test_a_third_word_does_not_have_the_test_rows_trained_on(tmp_path: Path, third: str) -> None:
    assert f"`set` cannot be '{third}'" in sides_in(tmp_path, "set", third, "train", "test")[0]


def test_a_column_that_may_say_which_studies_are_sound_is_asked_about(tmp_path: Path) -> None:
    assert sides_in(tmp_path, "is_valid", "1", "1", "1") == [None] * 3
    with pytest.raises(BadInputError, match=r'other_columns = \["is_valid"\]'):
        sides_in(tmp_path, "is_valid", "1", "1", "0")


def test_a_split_that_is_unclear_is_refused(tmp_path: Path) -> None:
    assert "`split` cannot be '3'" in sides_in(tmp_path, "split", "train", "3")[0]
    assert "agree" in sides_in(tmp_path, "split,held_out", "train,1", "test,0")[0]
    assert sides_in(tmp_path, "split,held_out", "0,1", "3,0") == [True, False]
    with pytest.raises(BadInputError, match="both say which studies to hold out"):
        sides_in(tmp_path, "fold1,fold2", "train,test", "test,train")


def test_a_list_that_held_out_wrote_can_be_read(tmp_path: Path) -> None:
    Image.new("L", (8, 8)).save(tmp_path / "=1.png")
    rows = [("file", "patient", "effusion", "mass"), ("=1.png", "@P", 1, 0)]
    write_rows(text := io.StringIO(), rows)
    [study] = listed(tmp_path, text.getvalue()).studies
    assert (study.name, study.patient) == ("=1.png", "@P")


def test_a_run_of_arithmetic_1_reads_its_table_as_it_did(tmp_path: Path) -> None:
    table = "file,patient,findings\na/0.png,N/A,Mass\na/1.png,NA,N/A\na/2,P,Mass\na\\3.png,P,Mass"
    listing = listed(tmp_path, table, FIRST, skip_missing_files=True)
    assert_labels(listing, [[0, 1], [0, 0]])
    assert [each.patient for each in listing.studies] == ["N/A", ""]
    assert sides_in(tmp_path, "split", "train", "test", versions=FIRST) == [None, None]
    job, scans = Job(studies=(2,)).with_versions(FIRST), Scans(folder=str(tmp_path))
    own = OwnStudies(job, "hospital-0", scans, Wanted(("effusion", "mass"), Findings(), (1, 8, 8)))
    assert len(own.training) == 1 and "no patient ID" in own.warnings()[0]
