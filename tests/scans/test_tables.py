"""Labels as others write them: NIH's and CheXpert's tables, other headings, and dictionaries."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.cluster.scans import check_scans
from splitledger.config.folder import RunFolder
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST
from splitledger.data.opening import open_own, open_studies, warnings_of
from splitledger.errors import BadInputError
from splitledger.operations import provision
from tests.clusters import splitledger
from tests.tasks.tasked import NAME, job_of

NAN = np.nan
NIH = """Image Index,Finding Labels,Follow-up #,Patient ID,Patient Age,OriginalImage[Width,Height]
00000001_000.png,Cardiomegaly,0,1,58,2682,2749
00000001_001.png,Cardiomegaly|Pleural_Thickening,1,1,58,2894,2729
00000002_000.png,No Finding,0,2,81,2500,2048
00000003_000.png,Hernia|Pleural_Thickening,0,3,81,2582,2991
"""
CHEXPERT = """Path,Sex,Age,Frontal/Lateral,No Finding,Cardiomegaly,Pleural Effusion
CheXpert-v1.0-small/train/patient00001/study1/view1_frontal.jpg,Female,68,Frontal,1.0,,0.0
CheXpert-v1.0-small/train/patient00002/study1/view1_frontal.jpg,Female,83,Frontal,,-1.0,1.0
"""


def site(home: Path, table: str, findings, task="findings", place=str, **scans):
    """`place` says where the file of a row's first cell lies, if it is there at all."""
    (home / "labels.csv").write_text(table)
    for number, row in enumerate(table.splitlines()[1:]):
        if name := place(row.split(",")[0]):
            (home / name).parent.mkdir(parents=True, exist_ok=True)
            Image.new("L", (8, 8), 40 * number).save(home / name)
    scans = {"held_out_share": 0.5, "one_study_per_patient": True} | scans
    if table.startswith("Image Index"):
        names = {"ardiomeg": "Cardiomegaly", "Hern": "Hernia", "hickening": "Pleural_Thickening"}
        others = (names[stem] for stem in names if not any(stem in each for each in findings))
        scans["other_findings"] = (*scans.get("other_findings", ()), *others)
    return job_of(findings, Scans(folder=str(home), **scans), task=task)


def labels_of(job) -> np.ndarray:
    """In the order of the table's rows."""
    studies = open_studies(job, NAME)
    training = studies.training(np.arange(studies.training_count))
    both = zip(training, studies.held_out(np.arange(studies.held_out_count)), strict=True)
    scans, labels = map(np.concatenate, both)
    return labels[scans[:, 0, 0, 0].argsort()]


def test_nihs_table_is_read_as_it_is(tmp_path: Path) -> None:
    job = site(
        tmp_path,
        NIH,
        ("cardiomegaly", "pleural thickening"),
        place="images_007/images/{}".format,
        one_study_per_patient=False,
    )
    assert labels_of(job).tolist() == [[1, 0], [1, 1], [0, 0], [0, 1]]
    assert not open_own(job, NAME).patients_warning()


def test_a_file_of_that_name_in_another_folder_is_not_taken(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="no such file"):
        labels_of(site(tmp_path, NIH, ("Hernia",), place="masks/{}".format))


def test_rows_without_a_file_are_passed_over_only_on_request(tmp_path: Path) -> None:
    table = NIH + "".join(f"absent{n}.png,Hernia,0,9,,,\n" for n in range(150))
    some = {"place": lambda name: name.startswith("0") and name}
    with pytest.raises(BadInputError, match=r"50 more .* set `scans.skip_missing_files`"):
        labels_of(site(tmp_path, table, ("Hernia",), **some))
    assert len(labels_of(site(tmp_path, table, ("Hernia",), **some, skip_missing_files=True))) == 4


@pytest.mark.parametrize(
    ("finding", "cell"),
    [
        ("Cardiomegally", "Cardiomegaly"),
        ("Cardiomegaly", "Cardiomeglay"),  # in one row only
        ("Cardiomegaly", "Cardiomegaly; Hernia"),
        ("Pleural Effusion", "Effusion"),
        ("Mass", "\uff2d\uff41\uff53\uff53"),  # in full width
        ("Mass", "\x01Big1Mass\x02"),
    ],
)
def test_a_name_that_resembles_a_finding_is_refused(tmp_path: Path, finding, cell) -> None:
    table, findings = f"{NIH}4.png,{cell},0,4,,,\n", ("Hernia", finding)
    with pytest.raises(
        BadInputError, match=f"`{cell}` where the job has `{finding}`.* Use the same spelling"
    ):
        labels_of(site(tmp_path, table, findings))
    assert labels_of(site(tmp_path, table, findings, other_findings=(cell,)))[-1, 1] == 0


def test_any_of_nihs_findings_can_be_trained_without_the_others(tmp_path: Path) -> None:
    names = "Atelectasis|Cardiomegaly|Effusion|Infiltration|Mass|Nodule|Pneumonia|Pneumothorax"
    names += "|Consolidation|Edema|Emphysema|Fibrosis|Pleural_Thickening|Hernia"
    for finding in names.split("|"):
        table = f"file,labels\n0.png,{names}\n1.png,No Finding"
        with pytest.raises(BadInputError, match="other_findings = "):  # and not as a misspelling
            labels_of(site(tmp_path, table, (finding,)))
        job = site(tmp_path, table, (finding,), other_findings=tuple(names.split("|")))
        assert labels_of(job).tolist() == [[1], [0]]


def test_a_site_with_no_case_of_a_finding_is_warned(tmp_path: Path) -> None:
    job = site(tmp_path, NIH, ("Hernia", "Edema"))
    (warning,) = (each for each in warnings_of(job, NAME, open_own(job, NAME)) if "Edema" in each)
    assert "Check the spelling" in warning and "every study as not having Edema" in warning


def checked(home: Path, findings, *tables: str, place=str) -> None:
    """As `run` checks the hospitals that have these tables."""
    for number, table in enumerate(tables):
        (folder := home / f"hospital-{number}").mkdir()
        job = site(folder, table, findings, place=place)
    scans = replace(job.scans, folder=str(home / "{hospital}"))
    check_scans(replace(job, studies=(2,) * len(tables), scans=scans), RunFolder(home / "run"))


def test_a_finding_that_no_hospital_has_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="At every hospital, no study's label names Edema"):
        checked(tmp_path, ("Hernia", "Edema"), NIH, NIH)


def test_a_finding_that_one_hospital_has_is_trained(tmp_path: Path, caplog) -> None:
    checked(tmp_path, ("Hernia", "Edema"), NIH, NIH.replace("No Finding", "Edema"), NIH)
    assert caplog.text.count("names Edema") == 1 and "true of hospital-2." in caplog.text


def test_a_mistake_that_hospitals_share_is_said_once(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"true of hospital-1, .*, hospital-10") as refusal:
        checked(tmp_path, ("Herna",), *[NIH] * 11)
    assert str(refusal.value).count("Use the same spelling") == 1


@pytest.mark.parametrize(("rows", "sites_listed"), [(2, 2), (20, 1)])
def test_few_bad_studies_are_listed_at_every_hospital(tmp_path: Path, rows, sites_listed) -> None:
    tables = ("file,a" + "".join(f"\n{own}{n}.png,1" for n in range(rows + 1)) for own in "xy")
    with pytest.raises(BadInputError) as refusal:
        checked(tmp_path, ("a",), *tables, place=lambda name: name if name[1] == "0" else None)
    assert str(refusal.value).count("no such file") == rows * sites_listed


@pytest.mark.parametrize(
    ("scans", "expected"),
    [
        ({}, [[NAN, 0], [NAN, 1]]),
        ({"uncertain": "present", "blank": "absent"}, [[0, 0], [1, 1]]),
        ({"uncertain": "absent"}, [[NAN, 0], [0, 1]]),
    ],
)
def test_chexperts_table_is_read_as_it_is(tmp_path: Path, scans, expected) -> None:
    findings, within = ("Cardiomegaly", "Pleural Effusion"), lambda path: path.partition("/")[2]
    job = site(tmp_path, CHEXPERT, findings, place=within, **scans)
    np.testing.assert_array_equal(labels_of(job), expected)


def test_columns_may_have_any_names(tmp_path: Path) -> None:
    table = "Bild,Befund,Fall\n0.png,b,x\n1.png,,y\n2.png,a,y\n3.png,B,x"
    names = {"file_column": "Bild", "findings_column": "Befund", "patient_column": "Fall"}
    job = site(tmp_path, table, ("a", "b"), "classes", **names)
    np.testing.assert_array_equal(labels_of(job), [[0, 1], [NAN, NAN], [1, 0], [0, 1]])
    first, second = open_studies(job, NAME).held_out_identities()
    assert (first.patient, first.group) == (second.patient, second.group)
    assert first.patient in ("x", "y")


@pytest.mark.parametrize(
    ("table", "task", "scans", "words"),
    [
        ("Bild,a,b\n0.png,1,0", "findings", {}, "lacks `file`.* `scans.file_column`. It has: Bild"),
        ("file,a\n0.png,1", "findings", {}, "lacks `b`. Give each .* a column"),
        ("file,a,b\n0.png,1,0", "findings", {"patient_column": "MRN"}, "lacks `MRN`. Change"),
        ("file,label\n0.png,1", "findings", {}, "no study's label names a, b. .* have: 1"),
        (
            "file,class\n0.png,a|b",
            "classes",
            {},
            "line 2, 0.png: .* exactly one of the classes a, b",
        ),
        ("file,class\n0.png,a\n1.png,c", "classes", {}, "line 3, 1.png: .* add its class"),
        ("file,a,b\n0.png,0.55,50", "regression", {}, "`a` is 0.55, outside .* Check its unit"),
        ("file,a,b\n0.png,55%,50", "regression", {}, "`a` cannot be '55%'. Write a number"),
        ("file,a,b\n0.png,1,0", "segmentation", {}, "lacks `mask`.* `scans.mask_column`"),
    ],
)
def test_a_bad_table_is_given_its_fix(tmp_path: Path, table, task, scans, words) -> None:
    with pytest.raises(BadInputError, match=words):
        open_studies(site(tmp_path, table, ("a", "b"), task, **scans), NAME)


@pytest.mark.parametrize("table", [NIH.replace("Patient ID", "MRN"), NIH.replace(",3,", ",NA,")])
def test_studies_without_a_patient_need_the_sites_word(tmp_path: Path, table: str) -> None:
    job = site(tmp_path, table, ("Hernia",), one_study_per_patient=False)
    with pytest.raises(BadInputError, match=r"no patient ID.*`scans.patient_column`.*one_study"):
        open_own(job, NAME)
    assert "have no patient ID" in open_own(job.with_versions(FIRST), NAME).warnings()[0]
    assert not open_own(site(tmp_path, table, ("Hernia",)), NAME).warnings()


@pytest.mark.parametrize("is_trial", [False, True])
def test_the_operator_cannot_give_that_word_for_a_hospital(tmp_path: Path, is_trial: bool) -> None:
    scans = provision._in_kit(site(tmp_path, NIH, ("Hernia",)), NAME, tmp_path, is_trial)
    assert scans.one_study_per_patient == is_trial


def test_a_site_lists_its_held_out_studies(tmp_path: Path) -> None:
    site(tmp_path, "file,held_out,MRN,a\n0.png,1,x,1\n1.png,0,y,1\n2.png,1,x,0", ("a",))
    job = 'studies = [1]\n[data]\nfindings = ["a"]\n[scans]\nfolder = "."\npatient_column = "MRN"'
    (tmp_path / "job.toml").write_text(job)
    printed = splitledger("held-out", tmp_path / "job.toml").stdout
    assert printed.splitlines() == ["file,patient,group", "0.png,x,0", "2.png,x,0"]


ITEMS: list[dict] = []


def items(hospital: str) -> list[dict]:
    return ITEMS


def dataset_job(task: str, *fields: dict, shape=(1, 8, 8)):
    ITEMS[:] = [{"image": np.full(shape[1:], n)} | own for n, own in enumerate(fields)]
    scans = Scans(dataset=f"{__name__}:items", held_out_share=0.5, one_study_per_patient=True)
    return job_of(("a", "b"), scans, task=task, shape=shape)


@pytest.mark.parametrize(
    ("task", "fields", "expected"),
    [
        ("findings", [{"label": [1, 0]}, {"a": 0, "b": NAN}], [[1, 0], [0, NAN]]),
        ("classes", [{"label": 1}, {"label": "a"}], [[0, 1], [1, 0]]),
        ("regression", [{"label": [11, 12]}, {"a": 13, "b": 14}], [[11, 12], [13, 14]]),
        ("segmentation", [{"label": np.eye(8)}] * 2, [[np.eye(8)]] * 2),
    ],
)
def test_a_datasets_items_may_be_dictionaries(task: str, fields, expected) -> None:
    np.testing.assert_array_equal(labels_of(dataset_job(task, *fields)), expected)


def test_a_datasets_names_are_checked_too() -> None:
    with pytest.raises(BadInputError, match="`a, b` where the job has `a`"):
        open_studies(dataset_job("findings", {"label": "a|b"}, {"label": "a, b"}), NAME)


def test_a_dataset_of_volumes_is_divided_by_patient() -> None:
    fields = [{"label": 0, "patient": number % 2} for number in range(6)]
    studies = open_studies(dataset_job("classes", *fields, shape=(1, 2, 4, 4)), NAME)
    assert [each.patient for each in studies.held_out_identities()] in (["0"] * 3, ["1"] * 3)


@pytest.mark.parametrize(
    ("task", "fields", "words"),
    [
        (
            "findings",
            {"target": 1},
            "it has image, target. Return a dictionary with the key `label`",
        ),
        ("classes", {"label": 2}, "exactly one of the classes"),
        ("segmentation", {"label": np.eye(7)}, "mask is 7×7 pixels, and its scan is 8×8. Resample"),
    ],
)
def test_a_bad_item_is_given_its_fix(task: str, fields: dict, words: str) -> None:
    with pytest.raises(BadInputError, match=f"item 0: .*{words}"):
        open_studies(dataset_job(task, fields), NAME)


def test_an_empty_list_of_findings_means_what_the_hospital_says(tmp_path: Path) -> None:
    table = "file,findings\n0.png,Mass\n1.png,\n2.png,NA"
    for blank, meaning in (("unknown", NAN), ("absent", 0)):
        labels = labels_of(site(tmp_path, table, ("mass",), blank=blank, one_answer=("mass",)))
        np.testing.assert_array_equal(labels, [[1], [meaning], [meaning]])


@pytest.mark.parametrize(
    ("rows", "words"),
    [
        ("0.png,cough, fever,1,0\n1.png,,1,0\n2.png,a,b,1,", r"line 2: it has 5 .*\n  line 4: it"),
        ('0.png,,1,0\n1.png,,1,"0\n2.png,,1,0', "line 3 is not well-formed CSV"),
        ('0.png,"see,1,0\n1.png,,1,0\n2.png,2",1,0', "line 2: a quotation mark"),
    ],
)
def test_a_row_whose_cells_have_slipped_is_refused(tmp_path: Path, rows: str, words: str) -> None:
    with pytest.raises(BadInputError, match=words):
        labels_of(site(tmp_path, f"file,history,effusion,mass\n{rows}", ("effusion", "mass")))


def test_quoted_cells_and_a_separator_at_the_end_of_every_row_are_read(tmp_path: Path) -> None:
    job = site(tmp_path, "file\n0.png\n1.png", ("mass",))
    rows = '0.png,"cough, fever\nand, at night, ""pain""",1,\n1.png,,0,'
    (tmp_path / "labels.csv").write_text(f"file,history,mass\n{rows}")
    assert labels_of(job).tolist() == [[1], [0]]


def test_a_finding_with_two_columns_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="has 2 columns called `mass`"):
        labels_of(site(tmp_path, "file,mass,mass\n0.png,1,0\n1.png,0,1", ("mass",)))


@pytest.mark.parametrize("rows", ["0.png,1,0,1\n1.png,0,1", "0.png,1,0\n1.png,0,1"])
def test_a_row_that_lacks_a_cell_is_refused(tmp_path: Path, rows: str) -> None:
    """Nothing says which cell it lacks. If that is `smoker`, the mass is read as an effusion."""
    with pytest.raises(BadInputError, match="line 3: it has 3 cells, and the first line has 4"):
        labels_of(site(tmp_path, f"file,smoker,effusion,mass\n{rows}", ("effusion", "mass")))


def test_only_the_first_line_may_end_in_a_separator(tmp_path: Path) -> None:
    assert labels_of(site(tmp_path, "file,mass,\n0.png,1\n1.png,0", ("mass",))).tolist() == [
        [1],
        [0],
    ]
