"""Folds part whole patients and leave the test alone. Oversampling touches only the training."""

from collections import Counter

import pytest
from msgspec.structs import replace

from splitledger.config.job import Privacy
from splitledger.config.versions import THIRD
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError
from splitledger.protocol.accounts import Batches
from tests.scans.test_dropping_patients import drop
from tests.scans.test_growing_folders import Site
from tests.scans.test_three_splits import JOB, NAME, WANTED, edit, site, splits, whose


@pytest.mark.parametrize("test", ["drawn", "marked", "of one patient"])
def test_each_patient_outside_the_test_is_validated_in_exactly_one_fold(
    tmp_path, test: str
) -> None:
    cells = ("train", "train", "test") if test == "marked" else ("train",)
    share = {"drawn": 0.25, "of one patient": 1e-6}.get(test)
    scans = site(tmp_path, cells=cells, patients=90, test_share=share)
    folds = [splits(replace(scans, folds=3, fold=fold)) for fold in range(3)]
    tested = splits(scans)[2]
    for training, validation, own_test in folds:
        assert own_test == tested and sorted([*training, *validation, *tested]) == [*range(90)]
        assert 0.2 < len(validation) / (90 - len(tested)) < 0.47
    assert sorted(p for fold in folds for p in fold[1]) == sorted({*range(90)} - tested)


def test_a_job_keeps_the_fold_that_it_began_with(tmp_path) -> None:
    scans = site(tmp_path, cells=("train",), folds=2, fold=1)
    own = OwnStudies(JOB, NAME, scans, WANTED)
    later = OwnStudies(JOB, NAME, replace(scans, fold=0), WANTED, Past(own.sides()))
    assert whose(later.held_out) == whose(own.held_out)


def test_folds_that_cannot_be_made_are_refused(tmp_path) -> None:
    with pytest.raises(BadInputError, match=r"`scans\.folds` would have no effect"):
        OwnStudies(JOB, NAME, site(tmp_path, folds=2, fold=0), WANTED)
    scans = site(tmp_path, cells=("train",), patients=2, folds=100, fold=0)
    with pytest.raises(BadInputError, match=r"Lower `scans\.folds`"):
        OwnStudies(JOB, NAME, scans, WANTED)


@pytest.mark.parametrize(("times", "absent", "present"), [(3, 1, 3), ((2, 1), 2, 1)])
def test_a_study_is_trained_as_often_as_its_own_label_says(
    tmp_path, times, absent, present
) -> None:
    scans = site(tmp_path, oversample={"Mass": times, "of another job": 9})
    edit(tmp_path, "\n1.png,P0,1", "\n1.png,P0,")
    own, plain = (
        OwnStudies(JOB, NAME, s, WANTED) for s in (scans, replace(scans, oversample=None))
    )
    wanted = {s.name: {0: absent, 1: present}.get(s.labels[0], 1) for s in plain.training}
    assert Counter(study.name for study in own.training) == wanted and wanted["1.png"] == 1
    assert own.studies().training_count == sum(wanted.values())
    assert [each.name for each in own.held_out] == [each.name for each in plain.held_out]


@pytest.mark.parametrize("rare", [0, 1])
def test_a_balance_is_counted_once_and_outlasts_drops(tmp_path, rare: int) -> None:
    ours = Site(tmp_path, oversample={"Mass": "balanced"}, one_answer=("effusion",))
    rows = [
        f"{n:03}.dcm,0,{rare if n < 8 else '' if n == 8 else 1 - rare},{n > 32:d}"
        for n in range(40)
    ]
    ours.table.write_text("\n".join(["file,effusion,mass,held_out", *rows]))
    first = ours.join()
    times = Counter(int(study.name[:3]) for study in first.own.training)
    assert times == {n: 3 if n < 8 else 1 for n in range(33)}  # as 24 have the other answer

    drop(ours, "000", "001", "002", "003")
    assert ours.open().digest == first.digest
    for path in ours.credentials.glob("studies.*"):
        path.unlink()
    assert Counter(study.name for study in ours.open().own.training)["004.dcm"] == 6  # a later job


@pytest.mark.parametrize("times", [2, "balanced"])
def test_oversampling_would_give_protected_labels_away(tmp_path, times) -> None:
    job = replace(JOB, privacy=Privacy(label_epsilon=2))
    with pytest.raises(BadInputError, match="by how often it comes"):
        OwnStudies(job, NAME, site(tmp_path, oversample={"mass": times}), WANTED)


def test_a_stored_job_is_trained_as_it_began(tmp_path) -> None:
    scans, job = site(tmp_path, "ward", "A"), JOB.with_versions(THIRD)
    later = replace(scans, folds=2, fold=1, oversample={"mass": 3})
    then, now = (
        [s.name for s in OwnStudies(job, NAME, e, WANTED).training] for e in (scans, later)
    )
    assert now == then


@pytest.mark.parametrize("label", "01")
def test_a_corrected_study_keeps_its_number_of_places(tmp_path, label: str) -> None:
    first = (site := Site(tmp_path, oversample={"effusion": 3})).join()
    name = next(each.name for each in first.own.training if each.labels[0] == int(label))
    table = site.table.read_text()
    site.table.write_text(table.replace(f"{name},{label}", f"{name},{1 - int(label)}"))
    (now := site.open()).accept(Batches(24))
    assert [each.name for each in now.own.training] == [each.name for each in first.own.training]
    assert not site.open().changes and now.digest != first.digest
