"""A table that could mean two things is refused with the line that decides, and never guessed."""

import logging
import random
import tomllib
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from PIL import Image

from splitledger.audit import models
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST, SECOND
from splitledger.data import patients, sources
from splitledger.data.cache import Known
from splitledger.data.opening import open_unchanged
from splitledger.data.own_studies import OwnStudies, require_understood
from splitledger.data.sides import Past
from splitledger.data.split import Relations
from splitledger.data.study import Study
from splitledger.data.variables import values_of
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.learning import tensors
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.packing import Packing
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.regression import Regression
from splitledger.results import calibrating, describing, predict
from splitledger.results.evaluation.subgroups import Grouping

NAN, NAME = np.nan, "hospital-0"
WANTED = Wanted(("effusion", "mass"), Findings(), (1, 8, 8))
NUMBERS = WANTED._replace(task=Regression(0, 1e9))
VIEWS = WANTED._replace(packing=Packing(2, {}))


@pytest.fixture
def home(tmp_path):
    (tmp_path / "images").mkdir()
    for number in range(24):
        Image.new("L", (8, 8), 10 * number).save(tmp_path / f"images/{number}.png")
    return tmp_path


def scans_of(home, table, **keys):
    (home / "labels.csv").write_bytes(table.encode() if isinstance(table, str) else table)
    return Scans(folder=str(home), one_study_per_patient=True, **keys)


def read(home, table, wanted=WANTED, **keys):
    listing = sources.list_folder(scans := scans_of(home, table, **keys), wanted)
    require_understood(listing, scans)
    if listing.problems:
        raise BadInputError("\n".join(listing.problems))
    return listing.studies


def assert_labels(studies, expected):
    np.testing.assert_array_equal([each.labels for each in studies], np.float32(expected))


def pasted(home, table, wanted=WANTED):
    """Returns the last line of the refusal, as the keys that it sets."""
    with pytest.raises(BadInputError) as refusal:
        read(home, table, wanted)
    return tomllib.loads(str(refusal.value).splitlines()[-1])


@pytest.mark.parametrize("word", ["Report pending", "No label", "nicht befundet", 'see "PACS"'])
def test_a_name_that_is_not_understood_is_no_negative_label(home, word):
    table = 'file,findings\n0,Mass\n1,No Finding\n2,"{}"'.format(word.replace('"', '""'))
    assert pasted(home, table) == {"other_findings": [word]}
    assert_labels(read(home, table, other_findings=[word]), [[0, 1], [0, 0], [0, 0]])
    assert_labels(read(home, table, unread=[word], blank="absent"), [[0, 1], [0, 0], [NAN, NAN]])
    assert_labels(read(home, table, WANTED._replace(arithmetic=2)), [[0, 1], [0, 0], [0, 0]])


def test_an_unread_study_is_not_healthy_where_an_empty_cell_is(home):
    table = "file,effusion,mass\n0,,not read\n1,N/A,pending\n1,,"
    assert_labels(read(home, table, blank="absent"), [[0, NAN], [0, NAN]])


@pytest.mark.parametrize(
    "rows",
    [
        "0,mass,present\n0,effusion,absent\n1,mass,absent\n2,mass,possible\n3,mass,absent",
        "0,mass,affirmed\n0,effusion,negated\n1,mass,negated\n2,No Finding,\n3,mass,negated",
        "0,mass,1\n1,mass,0\n2,effusion,0",
        "0,mass,x\n1,mass,\n2,effusion,x",
        "0,mass,0.98\n1,mass,0.02\n2,effusion,0.4",
        "0,mass,1\n1,mass,0\n2,mass,99\n3,mass,0\n4,mass,0",
        "0,mass,100\n1,mass,0\n2,effusion,0",
        "0,mass,pos\n0,No Finding,neg\n1,mass,neg\n1,No Finding,pos\n2,effusion,neg",
        "0,mass,oui\n1,mass,non\n2,effusion,non",
    ],
)
def test_a_column_that_may_deny_a_finding_is_known_in_any_words(home, rows):
    table = f"file,finding,result\n{rows}"
    assert pasted(home, table) == {"other_columns": ["result"]}
    assert read(home, table, other_columns=["result"])


def test_columns_that_are_about_something_else_need_no_line(home):
    names = "Mass", "Effusion", "No finding"
    rows = [f"{n},{names[n % 3]},{n % 3},{'FM'[n % 2]},{n % 2},{30 + n}" for n in range(24)]
    assert len(read(home, "\n".join(["file,finding,class_id,sex,smoker,age", *rows]))) == 24
    classes = WANTED._replace(task=Classes())
    assert read(home, "file,label,smoker\n0,mass,1\n1,mass,0\n2,effusion,0", classes)


@pytest.mark.parametrize("table", ["file,findings\n0,O\u0308dem", "file,o\u0308dem\n0,1"])
def test_an_accent_may_be_a_character_of_its_own(home, table):
    assert read(home, table, WANTED._replace(findings=("Ödem",)))[0].labels == [1]


def test_rival_columns_of_labels(home):
    table = "file,findings,class\n0,mass,effusion\n1,effusion,mass"
    assert_labels(read(home, table, WANTED._replace(task=Classes())), [[1, 0], [0, 1]])
    assert_labels(read(home, table, **pasted(home, table)), [[1, 0], [0, 1]])
    assert read(home, "file,class,label\n0,mass,1\n1,effusion,0")


def test_a_class_may_be_a_number_that_pandas_wrote(home):
    wanted = WANTED._replace(findings=("1", "2"), task=Classes())
    assert_labels(read(home, "file,class\n0,2.0\n1,1.0", wanted), [[0, 1], [1, 0]])


@pytest.mark.parametrize(
    ("sides", "words"),
    [
        ("split,held_out train,0 exclude,0 test,1", "cannot be 'exclude'"),
        ("set train exclude train", "cannot be 'exclude'"),
        ("set train_val train_val test", "cannot be 'train_val'"),
        ("held_out,holdout 0,0 0,1 1,0", "`holdout` holds out studies"),
        ("split,is_test train,0 train,1 val,0", "but `is_test` says"),
    ],
)
def test_no_row_is_trained_on_against_its_word(home, sides, words):
    heading, *cells = sides.split()
    rows = (f"{number},1,0,{cell}" for number, cell in enumerate(cells))
    table = "\n".join([f"file,effusion,mass,{heading}", *rows])
    with pytest.raises(BadInputError, match=words):
        read(home, table)


def test_sides_are_found_under_r_s_heading_and_ignored_by_predict(home):
    studies = read(home, "file,effusion,mass,held.out\n0,1,1,0\n1,1,1,1")
    assert [each.is_held_out for each in studies] == [False, True]
    table = "file,effusion,mass,a,b\n0,1,1,train,test\n1,1,1,test,train"
    assert len(read(home, table, WANTED._replace(needs_splits=False))) == 2


def test_a_table_in_two_encodings_is_refused(home):
    table = "file,patient,effusion,mass\n0,Öz,1,1\n".encode() + "1,Öz,1,1".encode("cp1252")
    with pytest.raises(BadInputError, match="line 2 is in UTF-8, and line 3 is in another"):
        read(home, table)
    assert read(home, "file,effusion,mass,sex\n0,1,1,男\n1,1,1,女".encode("gbk"))


@pytest.mark.parametrize("table", ["0;52;850\n1;7;1.250", "0\t52,5\t850\n1\t7\t1.250"])
def test_a_point_may_separate_thousands_beside_decimal_commas(home, table):
    table = f"{table[1].join(['file', 'effusion', 'mass'])}\n{table}"
    with pytest.raises(BadInputError, match=r"'1\.250', which may have decimals or thousands"):
        read(home, table, NUMBERS)
    assert read(home, table.replace("850", "0.85"), NUMBERS)[1].labels[1] == 1.25


def test_a_cell_is_one_category(home):
    packing = Packing(1, {"test": ("equivocal", "indeterminate", "yes")})
    assert values_of(packing, {"test": "Indeterminate"}, 3) == (0, 2, 0)
    assert values_of(packing, {"test": "TRUE"}, 3) == (0, 0, 2)
    assert values_of(packing, {"test": "equivocal"}, 2) == (2, 2, 0)
    with pytest.raises(ValueError, match="cannot be 'uncertain'"):
        values_of(packing, {"test": "uncertain"}, 3)
    table = "file,effusion,mass,test\n0,1,1,equivocal\n1,1,1,indeterminate"
    assert len(read(home, table, only={"test": "equivocal"})) == 1


def test_views_of_different_studies_are_not_joined(home):
    table = "file,patient,StudyID,StudyInstanceUID,findings\n0,P,1,1.2.840.3.45,Mass\n"
    table += "1,P,1,1.2.840.34.5,Mass"
    assert len(read(home, table, VIEWS, **pasted(home, table, VIEWS))) == 2
    assert len(read(home, table.replace("1,P,1", "1,Q,1"), VIEWS)) == 2
    with pytest.raises(BadInputError, match="both 'Mass' and 'No Finding' in the views"):
        read(home, "file,patient,study,findings\n0,P,1,Mass\n1,P,1,No Finding", VIEWS)
    nameless = "file,patient,study,findings\n0,,{0},Mass\n1,N/A,{0},Mass"
    with pytest.raises(BadInputError, match=r"1\.png: it has no patient"):
        read(home, nameless.format(1), VIEWS)
    assert len(read(home, nameless.format(50414267), VIEWS)) == 1


def test_a_study_keeps_the_labels_of_a_view_that_is_left_out(home):
    table = "file,patient,study,view,effusion,mass\n0,P,1,LL,0,1\n1,P,1,PA,,"
    assert_labels(read(home, table, VIEWS, only={"view": "PA"}, blank="absent"), [[0, 1]])
    by_mass = VIEWS._replace(findings=["effusion"], by=["mass", "view"])
    assert read(home, table, by_mass, only={"view": "PA"})[0].subgroups == ("1", "PA")


@pytest.mark.parametrize(
    ("blank", "draft"),
    [("NA", ""), *(("", f"\n{row},draft,1,0,0") for row in ("1,P,1,PA", "1,P,1,LL", "0,P,1,LL"))],
)
def test_it_keeps_that_views_side_too_also_beside_a_draft_or_words_for_no_value(home, blank, draft):
    table = "file,patient,study,view,report,effusion,mass,held_out\n0,P,1,LL,final,0,1,1"
    table += f"\n1,P,1,PA,final,{blank},{blank},{blank}{draft}"
    [study] = read(home, table, VIEWS, only={"view": "PA", "report": "final"}, blank="absent")
    assert study.labels.tolist() == [0, 1] and study.is_held_out


@pytest.mark.parametrize("patient", ["P", ""], ids=["in the table", "in the headers"])
def test_it_keeps_those_of_a_view_whose_file_is_missing(home, monkeypatch, patient):
    monkeypatch.setattr(sources.dicom, "patient_id", lambda path: "P")
    table = f"file,patient,study,effusion,mass,held_out\n99,{patient},20240101,0,1,1"
    table += f"\n1,{patient},20240101,,,"
    [study] = read(home, table, VIEWS, skip_missing_files=True, blank="absent")
    assert study.labels.tolist() == [0, 1] and study.is_held_out


def views_of(home, monkeypatch, rows, wanted=VIEWS, **keys):
    """Each file is its own patient's, whom only its header names. Files above 23 are missing."""
    monkeypatch.setattr(sources.dicom, "patient_id", lambda path: path.stem)
    table = "\n".join(["file,study,effusion,mass,held_out", *rows.split()])
    return sources.list_folder(scans_of(home, table, skip_missing_files=True, **keys), wanted)


@pytest.mark.parametrize("has_headers", [True, False])
def test_a_small_number_that_no_two_patients_share_says_whose_view_is_missing(
    home, monkeypatch, has_headers
):
    monkeypatch.setattr(sources.dicom, "patient_id", lambda path: path.stem * has_headers)
    table = "file,study,effusion,mass,held_out\n0,1,,,\n1,2,,,\n99,2,0,1,1"
    studies = read(home, table, VIEWS, skip_missing_files=True, blank="absent")
    assert_labels(studies, [[0, 0], [0, 1]])
    assert [each.is_held_out for each in studies] == [False, True]


@pytest.mark.parametrize("study", ["1", "20240101"])
@pytest.mark.parametrize(("cells", "column"), [(",,1", "held_out"), ("0,1,", "mass")])
def test_a_missing_view_that_may_be_any_patients_is_not_passed_over(
    home, monkeypatch, study, cells, column
):
    rows = f"0,{study},,, 1,{study},1,0,0 99,{study},{cells}"
    with pytest.raises(BadInputError, match=rf"0 has no `{column}`, and 99 has '1'"):
        views_of(home, monkeypatch, rows, blank="absent")


@pytest.mark.parametrize(
    ("rows", "blank"),
    [
        ("0,1,0,0,0 1,1,1,0,1 99,1,1,1,1", "absent"),
        ("0,1,,, 1,1,1,,1 99,1,0,0,0 98,2,1,1,1", "absent"),
        ("0,1,,, 1,1,1,,1 99,1,1,1,", "unknown"),
    ],
)
def test_such_a_view_is_skipped_if_it_could_make_nothing_wrong(home, monkeypatch, rows, blank):
    listing = views_of(home, monkeypatch, rows, blank=blank)
    assert [each.is_held_out for each in listing.studies] == [False, True]


@pytest.mark.parametrize("mass", "01")
def test_the_label_of_such_a_view_decides_nothing_in_a_protected_job(home, monkeypatch, mass):
    rows, wanted = f"0,1,1,,0 1,1,1,0,1 99,1,0,{mass},0", VIEWS._replace(is_protected=True)
    listing = views_of(home, monkeypatch, rows, wanted, blank="absent")
    assert_labels(listing.studies, [[1, NAN], [1, 0]])
    assert "has no `mass`" in listing.doubts[0]


@pytest.mark.parametrize("other", ["pending", "ausstehend"])
def test_a_row_without_a_status_is_not_dropped_between_two_statuses(home, other):
    table = f"file,status,findings\n0,final,Effusion\n0,{other},Effusion\n0,,Mass"
    with pytest.raises(BadInputError, match=f"line 4: it has no `status`.*'{other}'"):
        read(home, table, only={"status": "final"})
    same = table.replace(other, "FINAL")
    for choices in ("final", ""), ("final", other):
        assert_labels(
            read(home, table, only={"status": choices}, other_columns=["status"]), [[1, 1]]
        )
    assert_labels(read(home, same, only={"status": "final"}, other_columns=["status"]), [[1, 1]])
    assert_labels(read(home, f"{table}\n1,signed,Mass", only={"status": "signed"}), [[0, 1]])


def test_such_a_row_needs_no_status_if_another_choice_leaves_it_out(home):
    table = "file,status,site,findings\n0,final,A,Mass\n0,draft,A,Mass\n0,,A,Mass\n1,final,B,Mass"
    assert len(read(home, table, only={"status": "final", "site": "B"})) == 1


@pytest.mark.parametrize("beside", ["Pacemaker|", "Effusion|", "No Finding\n0,"])
def test_a_remark_in_any_language_is_not_passed_over_beside_a_known_name(home, beside):
    table = f"file,findings\n0,{beside}Befund ausstehend\n1,Mass"
    with pytest.raises(BadInputError, match="`Befund ausstehend` may mean"):
        read(home, table, other_findings=("Pacemaker",))


def test_codes_that_only_look_like_one_number_stay_apart(home):
    given = ["3.1", "3.10", "3,1", "20", "20.0", "020", "2E1", f"{2**53}", f"{2**53 + 1}"]
    found = {name: each.tolist() for name, each in Grouping("code").members(given).items()}
    assert found == {"3.1": [0, 2], "20": [3, 4, 5]} | {given[n]: [n] for n in (1, 6, 7, 8)}
    table = "file,code,findings\n0,3.1,Mass\n1,3.10,Effusion"
    assert_labels(read(home, table, only={"code": "3.10"}), [[1, 0]])
    assert len(read(home, table, only={"code": 3.1})) == 2


@pytest.mark.parametrize("status", ["pending", "Not reported", "non-diagnostic"])
@pytest.mark.parametrize("only", ["final", ("final", "")])
def test_a_row_that_nobody_has_read_does_not_pass_for_a_final_one(home, status, only):
    table = (
        f"file,status,findings\n0,final,Effusion\n0,{status},Mass\n1,{status},Mass\n2,final,Mass"
    )
    assert_labels(read(home, table, only={"status": only}), [[1, 0], [0, 1]])


@pytest.mark.parametrize(("remark", "effusion"), [("Report pending", NAN), ("not read", 0)])
def test_an_unread_study_lacks_no_finding_unless_another_reader_may_have_read_it(
    home, remark, effusion
):
    table = f"file,findings\n0,Pacemaker|{remark}\n1,{remark}|Mass\n2,Effusion"
    studies = read(home, table, other_findings=("Pacemaker",), unread=("Report pending",))
    assert_labels(studies, [[NAN, NAN], [effusion, 1], [1, 0]])


def test_a_label_that_may_be_a_drafts_is_unknown_and_not_absent(home):
    table = "file,patient,study,view,effusion,mass\n0,P,1,LL,,1\n1,P,1,PA,,\n1,P,1,LL,,"
    assert_labels(read(home, table, VIEWS, only={"view": "PA"}, blank="absent"), [[0, NAN]])


def test_neither_a_draft_nor_another_patient_lends_a_label(home, monkeypatch):
    monkeypatch.setattr(sources.dicom, "patient_id", lambda path: path.stem)
    for left_out in "01":
        table = (
            f"file,study,report,effusion,mass\n0,20240101,final,,\n{left_out},20240101,draft,1,1"
        )
        assert_labels(read(home, table, VIEWS, only={"report": "final"}, blank="absent"), [[0, 0]])


@pytest.mark.parametrize("again", ["./images/0.png", "0.png", "images//0.png", "{}/images/0.png"])
def test_a_file_is_one_study_however_its_path_is_spelt(home, again):
    table = f"file,findings\nimages/0.png,Effusion\n{again.format(home)},Mass"
    assert_labels(read(home, table), [[1, 1]])


@pytest.mark.parametrize("place", ["cell", "header"])
@pytest.mark.parametrize(
    "spellings",
    [
        "{}-45-67 {}4567",
        "UK-HD-{:04} UK-HD-{}",
        "2024-{:04} 2024-{}",
        "{:04}A {}a",
        "1.2345{:03}E7 12345{:03}",
        "123_456_789_012_{:03} 123456789012{:03}",
        "MRN{:05} {}",
    ],
)
def test_the_draw_parts_no_two_spellings_of_a_patient(spellings, place):
    studies, known = [], {}
    for number in range(80):
        given, name = spellings.split()[number % 2].format(1 + number // 2), str(number)
        cell, header = (given, "") if place == "cell" else ("", given)
        studies.append(Study(name, np.zeros(1), None, Mock(), None, cell))
        ids = patients.digest_in(3, header), None, None, *patients.alike(header)
        known[name] = Known(name.encode(), name.encode(), *ids)
    division = Relations(studies, known, 3, Past()).divide(0.5, Past())
    held_out = {int(each.name) for each in division.held_out}
    assert 20 < len(held_out) < 60 and held_out == {each ^ 1 for each in held_out}


@pytest.mark.parametrize(
    ("heading", "keys"),
    [("Accession", {}), ("fall", {"study_column": "Fall"}), ("x", {"other_columns": ["x"]})],
)
def test_a_known_identifier_is_no_finding(home, heading, keys):
    wanted = NUMBERS._replace(findings=(heading,))
    with pytest.raises(BadInputError, match="must not leave the hospital"):
        read(home, f"file,{heading}\n0,17", wanted, **keys)
    with pytest.raises(BadInputError, match="must not leave the hospital"):
        sources.list_dataset(Scans(dataset="tests.scans.sites:dataset", **keys), NAME, wanted)


def test_serial_numbers_are_no_finding_under_any_heading(home):
    def table(step):
        return "file,number\n" + "\n".join(f"{n},{80_000 + step * n}" for n in range(24))

    with pytest.raises(BadInputError, match="as an identifier has"):
        read(home, table(7), wanted := NUMBERS._replace(findings=("number",)))
    assert read(home, table(9001), wanted)


def test_volumes_in_whole_cubic_millimetres_are_a_finding_on_the_hospitals_word(home):
    volumes = np.random.default_rng(0).normal(1.4e6, 1e5, 24)
    rows = "".join(f"\n{number},{each:.0f}" for number, each in enumerate(volumes))
    with pytest.raises(BadInputError, match=r'measurements = \["brain"\]$'):
        read(home, f"file,brain{rows}", wanted := NUMBERS._replace(findings=("brain",)))
    assert len(read(home, f"file,brain{rows}", wanted, measurements=["brain"])) == 24
    known = wanted._replace(findings=("accession",))
    with pytest.raises(BadInputError, match="identifies a study"):
        read(home, f"file,accession{rows}", known, measurements=["accession"])


PROTECTED = Job(studies=(3,), data=Data(findings=WANTED.findings), privacy=Privacy(label_epsilon=1))


@pytest.mark.parametrize(
    ("wanted", "table", "expected"),
    [
        (WANTED, "findings Hernia|Mass Mass Mass", [NAN, 1]),
        (WANTED, "findings Masss Mass Mass", [NAN, NAN]),
        (WANTED, "effusion,mass 2,1 0,0 0,0", [NAN, 1]),
        (WANTED._replace(task=Regression(0, 9)), "effusion,mass 10,1 0,0 0,0", [NAN, 1]),
        (WANTED._replace(task=Classes()), "effusion,mass 1,1 0,1 0,1", [NAN, NAN]),
        (
            WANTED._replace(packing=Packing(1, {"mass": (-1, 0)})),
            "effusion,mass 1,1 0,0 0,0",
            [1, 1],
        ),
    ],
)
def test_no_protected_label_makes_a_node_fail(home, wanted, table, expected):
    heading, *cells = table.split()
    rows = (f"{number},{number // 2},{cell}" for number, cell in enumerate(cells))
    scans = scans_of(home, "\n".join([f"file,held_out,{heading}", *rows]))
    own = OwnStudies(PROTECTED, NAME, scans, wanted, is_watched=True)
    assert_labels(own.training[:1], [expected])
    with pytest.raises(BadInputError) as refusal:  # where only a person hears the answer
        OwnStudies(PROTECTED, NAME, scans, wanted)
    assert str(refusal.value) in own.warnings()[0]


def test_a_loss_that_cannot_take_a_missing_label_does_not_fail_a_protected_node(home):
    scans = scans_of(home, "file,held_out,effusion,mass\n0,0,1,\n1,1,1,\n2,1,1,0")
    own = OwnStudies(PROTECTED, NAME, scans, WANTED, is_watched=True)
    own.check_blank_labels(lambda _: False)
    assert "cannot take these missing labels" in own.warnings()[0]
    site = Mock(task=Findings(), _loss_takes=lambda _: False)
    site._network.ending.scoring_loss.return_value = torch.nn.BCELoss()
    labels = torch.tensor([[1, NAN], [1, 0]])
    results = BottomAndHead._results(site, torch.full((2, 2), 0.5), labels)
    results = tensors.encode(results | {"places": torch.arange(2)})
    assert BottomAndHead.held_out(site, [results]).loss == pytest.approx(np.log(2))


@pytest.mark.parametrize(("heading", "words"), [("sex", ["male", "female"]), ("result", "01")])
def test_describe_never_guesses_that_a_doubtful_table_is_one_of_classes(home, heading, words):
    rows = (f"{n},{WANTED.findings[n % 2]},{words[n % 3 > 0]}" for n in range(24))
    scans = scans_of(home, "\n".join([f"file,dx,{heading}", *rows]), findings_column="dx")
    job = Job(studies=(20,), data=PROTECTED.data)
    job = replace(job, network=replace(job.network, build="unread:build"))
    with pytest.raises(BadInputError, match=rf"other_columns = \[.{heading}.\]"):
        describing.describe(job, NAME, scans, False)
    told = describing.describe(job, NAME, replace(scans, other_columns=(heading,)), False)
    assert told["findings"]["mass"]["positives"] == 12


def test_a_protected_job_is_approved_without_a_case_but_not_with_a_strange_name(home):
    scans = scans_of(home, "file,findings\n0,No Finding\n1,Hernia")
    with pytest.raises(BadInputError, match="other_findings"):
        describing.require_labels_understood(PROTECTED, NAME, scans)
    scans = replace(scans, other_findings=("Hernia",))
    describing.require_labels_understood(PROTECTED, NAME, scans)
    assert OwnStudies(PROTECTED, NAME, scans, WANTED).training


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only its node counts them.")
def test_nor_is_an_earlier_job_that_would_show_a_blank(home):
    scans = scans_of(home, "file,held_out,effusion,mass\n0,0,1,\n1,0,0,1\n2,1,1,0")
    with pytest.raises(BadInputError, match=r"release 0\.3\.0"):
        describing.require_labels_understood(PROTECTED.with_versions(SECOND), NAME, scans)


@pytest.mark.parametrize(("versions", "word"), [(FIRST, "N/A"), (SECOND, "Report pending")])
def test_an_earlier_job_keeps_its_training_labels_but_is_scored_on_right_ones(home, versions, word):
    def opened(**keys):
        table = f"file,held_out,findings\n0.png,0,{word}\n1.png,0,Mass\n2.png,1,{word}"
        job = Job(studies=(2,), data=PROTECTED.data, scans=scans_of(home, table, **keys))
        return open_unchanged(job.with_versions(versions), NAME, b"", home / "kept", None, "val")

    studies, first = opened(unread=("Report pending",)), np.arange(1)
    assert not studies.training(first).labels.any()
    assert np.isnan(studies.held_out(first).labels).all()
    if versions == SECOND:
        with pytest.raises(BadInputError, match=r"(?s)may have misread.*Report pending"):
            opened()


def test_a_checkpoint_that_cannot_be_read_confirms_no_fingerprint(home, monkeypatch):
    (credentials := Credentials(home)).studies.touch()
    monkeypatch.setattr(models, "read_hospital_state", Mock(side_effect=PermissionError()))
    with pytest.raises(BadInputError, match="the checkpoint cannot be read"):
        models.open_as_trained(Mock(), PROTECTED, NAME, credentials, home)


def test_subgroups_have_their_whole_bounds_and_no_doubtful_number():
    dates = Grouping.of("date:20200308,20200315,20200322").members(["20200309", "20200316"])
    assert [*dates] == ["20200308 to under 20200315", "20200315 to under 20200322"]
    with pytest.raises(BadInputError, match="'2,720'"):
        Grouping.of("bnp:100,1000").members(["200", "2,720"])


def test_predict_scores_the_rest_of_a_table_by_the_hospitals_own_headings(home):
    own = scans_of(home, "file,MRN,study\n0,a,1\n1,b,1\ngone,c,1", patient_column="MRN")
    network = Mock(packing=VIEWS.packing, input_shape=(3, 8, 8))
    model = Mock(network=network, reading=Mock(version=3, window=None), config=Mock(scans=own))
    new = predict.in_files([home / "labels.csv"], model)
    assert [*new] == ["line 4, gone", "0.png", "1.png"]
    with pytest.raises(BadInputError, match="no such file"):
        new["line 4, gone"]()


def test_an_untrained_class_needs_no_prevalence():
    model = Mock(network=Mock(task=Classes()), findings="abc", untrained=Mock(findings=["c"]))
    model.probabilities_in.return_value = {"a": 0.25, "b": 0.75}
    assert calibrating.prevalences_in([], model) == {0: 0.25, 1: 0.75}


RESPELLINGS = [str.upper, str.title, " {} ".format, "{}\u200b".format, "{}\u00a0".format]
BY_COLUMN = {
    "file": ["./{}".format, lambda cell: cell.replace("/", "\\"), lambda cell: cell[7:-4]],
    "patient": [lambda cell: cell.replace("P", "p-00")],
    "study": ["{}.0".format, "00{}".format],
    "findings": [lambda cell: cell[1:], "{}?".format, "no {}".format, lambda cell: cell[::-1]],
    "split": [lambda cell: cell[:2], "{}ing".format],
}
RIVALS = {
    "file": ["path", "image", "File"],
    "patient": ["subject_id", "PatientID", "Patient"],
    "study": ["StudyID", "accession"],
    "findings": ["Finding Labels", "class", "label", "FINDINGS"],
    "split": ["Split", "held_out"],
}


def test_a_respelt_cell_or_a_rival_column_changes_no_study_or_is_named(home, caplog):
    def outcome(rows):
        table = "\n".join(",".join(each) for each in [rows[0], *(row.values() for row in rows)])
        return sorted(
            (
                sorted(view.digest_file() for view in study.views),
                study.labels.tolist(),
                patients.digest_of(study.patient),
                study.is_held_out,
            )
            for study in read(home, table, VIEWS)
        )

    def row_of(number, names):
        cells = f"images/{number}.png", f"P{number // 4}", str(1 + number // 2 % 2), names
        return dict(zip(BY_COLUMN, (*cells, "test" if number > 7 else "train"), strict=True))

    caplog.set_level(logging.ERROR)
    named = ["Mass", "Effusion"], ["No Finding"], ["Mass"]
    clean = [row_of(number, each) for number in range(12) for each in named[number // 2 % 3]]
    expected, refused = outcome(clean), 0
    for seed in range(400):
        chance, rows = random.Random(seed), [dict(row) for row in clean]
        column, row = chance.choice([*BY_COLUMN]), chance.choice(rows)
        if seed % 3:
            cause = row[column] = chance.choice(RESPELLINGS + BY_COLUMN[column])(row[column])
        else:
            cause, cells = chance.choice(RIVALS[column]), [each[column] for each in rows]
            cells = chance.sample(cells, len(cells)) if seed % 2 else cells
            rows = [{cause: cell} | each for cell, each in zip(cells, rows, strict=True)]
        try:
            assert outcome(rows) == expected, seed
        except BadInputError as refusal:
            refused += 1
            assert cause.strip(" \u200b\u00a0") in str(refusal), seed
    assert 40 < refused < 160
