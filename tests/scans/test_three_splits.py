"""Validation chooses the epoch, no test study is read unasked, and no patient is in two splits."""

import shutil
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.cluster.scans import check_scans
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.config.training import Training
from splitledger.config.versions import THIRD
from splitledger.data.opening import open_studies, open_test_of
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sides import Past
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.packing import Packing
from splitledger.learning.tasks.findings import Findings
from splitledger.results import describing
from tests.scans.test_sides import write_study

NAME = "hospital-0"
JOB = Job(studies=(24,), data=Data(findings=("mass",)))
WANTED = Wanted(("mass",), Findings(), (1, 8, 8))
THREE = "train", "train", "val", "test"


def site(home, heading="split", cells=THREE, patients=20, **keys):
    """Patient p has the studies 2p and 2p + 1, and the cell p, counting round."""
    rows = [f"file,patient,mass,{heading}"]
    for n in range(2 * patients):
        Image.new("L", (8, 8), n).save(home / f"{n}.png")
        rows.append(f"{n}.png,P{n // 2},{n % 2},{cells[n // 2 % len(cells)]}")
    (home / "labels.csv").write_text("\n".join(rows))
    return Scans(folder=str(home), **keys)


def edit(home, old, new):
    text = (table := home / "labels.csv").read_text()
    assert old in text
    table.write_text(text.replace(old, new))


def whose(studies):
    return {int(each.patient[1:]) for each in studies}


def splits(scans, job=JOB, past=None):
    own = OwnStudies(job, NAME, scans, WANTED, past)
    before = whose(own.training), whose(own.held_out)
    own.turn_to_the_test()
    return *before, whose(own.held_out)


@pytest.mark.parametrize(
    ("heading", "cells", "keys"),
    [
        ("split", THREE, {}),
        ("Fold 1", ("Training", "TRAIN", "validate", "Testing"), {}),
        ("held_out", ("0", "", "1", "test"), {}),
        ("held_out,is_test", ("0,0", "0,", "1,0", "0,1"), {}),
        ("held_out,split", ("0,train", "0,train", "1,train", "1,test"), {}),
        ("split,ours", ("test,train", "val,train", "train,val", "train,test"), {"split": "Ours"}),
    ],
)
def test_a_row_marked_test_is_neither_trained_on_nor_scored(tmp_path, heading, cells, keys):
    training, validation, test = splits(site(tmp_path, heading, cells, **keys))
    assert (validation, test) == ({2, 6, 10, 14, 18}, {3, 7, 11, 15, 19}) and len(training) == 10


@pytest.mark.parametrize(("heading", "cells"), [("set", ("train", "test")), ("Is test", "01")])
def test_without_validation_rows_some_training_patients_are_drawn(tmp_path, heading, cells):
    training, validation, test = splits(site(tmp_path, heading, cells))
    assert validation and sorted([*training, *validation]) == [*range(0, 20, 2)]
    assert test == {*range(1, 20, 2)}


def test_a_filter_does_not_make_test_rows_training_rows(tmp_path):
    with pytest.raises(BadInputError, match="no study to train on"):
        OwnStudies(JOB, NAME, site(tmp_path, "set", only={"set": "test"}), WANTED)


def test_a_word_that_could_be_either_split_is_refused(tmp_path):
    with pytest.raises(BadInputError, match="both 'val' and 'holdout'"):
        OwnStudies(JOB, NAME, site(tmp_path, cells=("train", "val", "holdout")), WANTED)


def test_no_test_study_is_read_before_it_is_asked_for(tmp_path):
    scans = site(tmp_path)
    (tmp_path / "6.png").write_text("not a picture")
    (tmp_path / "7.png").unlink()
    edit(tmp_path, "14.png,P7,0", "14.png,P7,maybe")
    own = OwnStudies(JOB, NAME, scans, WANTED)
    counts = describing.describe(JOB, NAME, scans, are_numbers=False)
    assert counts["splits"] == {"train": 20, "val": 10, "test": 10}
    assert counts["findings"]["mass"]["positives"] == 15
    with pytest.raises(BadInputError, match="3 of hospital-0's studies cannot be used"):
        own.turn_to_the_test()


@pytest.mark.parametrize(
    ("row", "keys"),
    [
        ("6.png,P3", {}),
        ("6.png,P3", {"only": {"set": ("train", "val")}}),
        ("6.png,P3", {"only": {"mass": 1}, "one_answer": ("mass",)}),
        ("4.png,P2", {"only": {"set": ("train", "test")}}),
        ("4.png,P2", {"only": {"set": "train"}}),
        ("38.png,P19", {"skip_missing_files": True}),
    ],
)
def test_a_patient_in_two_splits_is_refused_however_the_rows_are_filtered(tmp_path, row, keys):
    scans, file = site(tmp_path, "set", **keys), row.partition(",")[0]
    (tmp_path / "38.png").unlink()
    OwnStudies(JOB, NAME, scans, WANTED)
    edit(tmp_path, f"\n{row},", f"\n{file},p-000,")
    words = rf"1 studies overlap .*\n  {file} is marked \w+, and has the same patient as [01]\.png"
    with pytest.raises(BadInputError, match=words):
        OwnStudies(JOB, NAME, scans, WANTED)
    with pytest.raises(BadInputError, match=words):
        describing.describe(JOB, NAME, scans, are_numbers=False)


@pytest.mark.parametrize("other", ["train", "val"])
def test_a_patient_whom_only_the_headers_name_is_found_too(tmp_path, other):
    for number, patient in enumerate(["train", "val", other]):
        write_study(tmp_path, number, patient)
    (tmp_path / "labels.csv").write_text(
        "file,mass,split\n000.dcm,0,train\n001.dcm,1,val\n002.dcm,1,test"
    )
    with pytest.raises(BadInputError, match=f"002.dcm is marked test, .* which is marked {other}"):
        OwnStudies(JOB, NAME, Scans(folder=str(tmp_path)), WANTED)


@pytest.mark.parametrize("original", ["0.png", "4.png"])
def test_a_copy_among_the_test_studies_is_refused_before_any_is_scored(tmp_path, original):
    scans = site(tmp_path)
    shutil.copy(tmp_path / original, tmp_path / "6.png")
    with pytest.raises(BadInputError, match=f"6.png is marked test, .* same pixels as {original}"):
        splits(scans)


def test_the_views_of_a_study_are_in_one_split(tmp_path):
    scans = site(tmp_path, "split,study", [f"{each},1" for each in THREE])
    (table := tmp_path / "labels.csv").write_text(table.read_text().replace(",1,t", ",,t"))
    edit(tmp_path, ",1,val", ",,val")
    wanted, scans = WANTED._replace(packing=Packing(2, {})), replace(scans, one_answer=("mass",))
    edit(tmp_path, "7.png,P3,,test", "7.png,P3,,")
    own = OwnStudies(JOB, NAME, scans, wanted)
    own.turn_to_the_test()
    assert [len(each.views) for each in own.held_out] == [2] * 5
    edit(tmp_path, "7.png,P3,,", "7.png,P3,,val")
    with pytest.raises(BadInputError, match="is both 'test' and 'val'"):
        OwnStudies(JOB, NAME, scans, wanted)


@pytest.mark.parametrize(("patient", "was"), [("P2", "val"), ("P0", "train")])
def test_a_patient_whom_the_job_has_used_cannot_be_moved_to_the_test(tmp_path, patient, was):
    scans = site(tmp_path)
    past = Past(OwnStudies(JOB, NAME, scans, WANTED).sides())
    for label in "01":
        edit(tmp_path, f",{patient},{label},{was}", f",{patient},{label},test")
    if was == "val":  # which lets the hospital start again, and write its record anew
        past = Past(OwnStudies(JOB, NAME, scans, WANTED, past).sides())
    with pytest.raises(BadInputError, match=f"2 test studies, .* this job was {was}"):
        splits(scans, past=past)


def test_a_patient_who_trained_the_starting_weights_is_no_test(tmp_path):
    earlier = OwnStudies(JOB, NAME, site(tmp_path), WANTED).sides()
    scans = site(tmp_path, cells=("test", "train", "val", "train"))
    with pytest.raises(BadInputError, match="the starting weights were trained on the patients"):
        OwnStudies(JOB, NAME, scans, WANTED, Past(inherited=earlier))


def test_a_test_share_is_drawn_in_whole_patients_and_moves_no_validation_study(tmp_path):
    scans = site(tmp_path, "ward", "A", patients=120, test_share=0.25)
    training, validation, test = splits(scans)
    assert sorted([*training, *validation, *test]) == [*range(120)] and 18 <= len(test) <= 42
    without = OwnStudies(JOB, NAME, replace(scans, test_share=None), WANTED)
    assert whose(without.held_out) == validation
    assert splits(replace(scans, held_out_share=0.3))[2] == test
    with pytest.raises(BadInputError, match="has no test study"):
        without.turn_to_the_test()


@pytest.mark.parametrize("later", [None, 0.01, 0.8])
def test_a_job_keeps_the_test_that_it_drew(tmp_path, later):
    scans = site(tmp_path, "ward", "A", patients=4, test_share=0.001)
    first, past = splits(scans), Past(OwnStudies(JOB, NAME, scans, WANTED).sides())
    assert all(first) and splits(replace(scans, test_share=later), past=past) == first


def test_a_share_beside_marks_is_refused(tmp_path):
    with pytest.raises(BadInputError, match=r"`scans\.test_share` would have no effect"):
        OwnStudies(JOB, NAME, site(tmp_path, test_share=0.2), WANTED)
    job = replace(JOB, scans=site(tmp_path, held_out_share=0.2))
    with pytest.raises(BadInputError, match=r"`scans\.held_out_share` would have no effect"):
        check_scans(job, RunFolder(tmp_path / "run"))


@pytest.mark.parametrize("heading", ["split", "is_test"])
def test_a_stored_job_keeps_its_two_splits(tmp_path, heading):
    cells = THREE if heading == "split" else "0011"
    scans = site(tmp_path, heading, cells, split="other", test_share=0.5)
    own = OwnStudies(JOB.with_versions(THIRD), NAME, scans, WANTED)
    assert whose(own.held_out) == {p for p in range(20) if p % 4 >= 2} and len(own.training) == 20
    with pytest.raises(BadInputError, match="An earlier release began this job"):
        own.turn_to_the_test()


READ = defaultdict(int)


class Counted(list):
    def __getitem__(self, index):
        READ[(item := super().__getitem__(index))["patient"]] += 1
        return item


def three(hospital):
    items = [{"image": np.full((2, 2), n), "label": [n % 2], "patient": f"P{n}"} for n in range(8)]
    items[7]["patient"] = "P7" if hospital == NAME else "P0"
    return Counted(items[:4]), Counted(items[4:6]), Counted(items[6:])


def test_a_third_dataset_is_the_test():
    READ.clear()
    own = OwnStudies(JOB, NAME, scans := Scans(dataset=f"{__name__}:three"), WANTED)
    assert whose(own.held_out) == {4, 5} and not {"P6", "P7"} & READ.keys()
    assert splits(scans)[2] == {6, 7}
    with pytest.raises(BadInputError, match=r"test item 1 .* same patient as item 0"):
        OwnStudies(JOB, "another", scans, WANTED).turn_to_the_test()


def test_the_test_split_of_an_npz_file_chooses_no_epoch(tmp_path):
    arrays = {}
    for split, count in ("train", 8), ("val", 4), ("test", 6):
        arrays[f"{split}_images"] = np.full((count, 8, 8), count, np.uint8)
        arrays[f"{split}_labels"] = np.arange(count)[:, None] % 2
    np.savez(path := tmp_path / "set.npz", **arrays)
    plain = Job(studies=(8,), data=Data(npz=str(path)))
    best = replace(plain, training=Training(keep_best=True))
    jobs = plain, best, best.with_versions(THIRD)
    assert [open_studies(job, NAME, Past()).held_out_count for job in jobs] == [6, 4, 6]
    assert open_test_of(best, NAME).held_out_count == 6
    np.savez(path, **{name: each for name, each in arrays.items() if "val" not in name})
    with pytest.raises(BadInputError, match="lacks `val_images`"):
        open_studies(best, NAME)


def test_synthetic_test_studies_are_new_ones():
    job, first = Job(studies=(8,)), np.arange(1)
    validation, test = (of(job, NAME).held_out(first).scans for of in (open_studies, open_test_of))
    assert (validation != test).any()


@pytest.mark.parametrize(
    ("heading", "cells", "split"),
    [("is_train", "1110", "test"), ("Test set", "0001", "test"), ("is_valid", "0001", "val")],
)
def test_a_column_of_ones_and_zeros_is_asked_about(tmp_path, heading, cells, split) -> None:
    scans, marked = site(tmp_path, heading, cells), set(range(3, 20, 4))
    with pytest.raises(BadInputError, match=f'split = "{heading}"\n  other_columns = '):
        OwnStudies(JOB, NAME, scans, WANTED)
    own = OwnStudies(JOB, NAME, replace(scans, split=heading), WANTED)
    assert marked.isdisjoint(whose(own.training))
    if split == "test":
        own.turn_to_the_test()
    assert whose(own.held_out) == marked
    ignored = OwnStudies(JOB, NAME, replace(scans, other_columns=(heading,)), WANTED)
    stored = OwnStudies(JOB.with_versions(THIRD), NAME, scans, WANTED)
    assert whose(ignored.training) == whose(stored.training) > marked - whose(stored.held_out)


@pytest.mark.parametrize(
    ("heading", "cells", "only"),
    [("valid", "1", None), ("invalid", "01", None), ("valid", "1110", {"valid": 1})],
)
def test_but_not_one_that_could_hold_nothing_out(tmp_path, heading, cells, only) -> None:
    assert OwnStudies(JOB, NAME, site(tmp_path, heading, cells, only=only), WANTED).training
