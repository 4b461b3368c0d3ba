"""A row that only repeats another is neither dropped nor trained on until the hospital has said."""

from collections import Counter

import pytest
from msgspec.structs import replace

from splitledger.config.job import Privacy
from splitledger.config.versions import THIRD
from splitledger.data.own_studies import OwnStudies
from splitledger.errors import BadInputError
from splitledger.results import describing
from tests.scans.test_three_splits import JOB, NAME, WANTED, site

PROTECTED = replace(JOB, privacy=Privacy(label_epsilon=2))


def repeating(home, *rows, **keys):
    scans = site(home, "split,index", ["train,0", "val,0"], patients=4, **keys)
    with (home / "labels.csv").open("a") as table:
        table.writelines(f"\n{row}" for row in rows)
    return scans


def with_names(home, *rows):
    scans = site(home, patients=2)
    first = "0.png,A,train,mass,1", "1.png,A,train,No Finding,1", "2.png,B,val,mass,1"
    (home / "labels.csv").write_text("\n".join(["file,patient,split,class,reader", *first, *rows]))
    return replace(scans, other_columns=("reader",))


@pytest.mark.parametrize("row", ["1.png,P0,1,train,0", "1.png,P0,1,train,7", "./1.png,P0,1,,0"])
def test_the_hospital_says_how_often_a_repeated_row_is_trained_on(tmp_path, row):
    scans = repeating(tmp_path, row, row)
    with pytest.raises(BadInputError, match=r'2 rows repeat (.*\n)*  repeated_rows = "each"'):
        OwnStudies(JOB, NAME, scans, WANTED)
    assert describing.describe(JOB, NAME, scans, are_numbers=False)["repeated_rows"] == 2
    for key, times in ("once", 1), ("each", 3):
        own = OwnStudies(JOB, NAME, replace(scans, repeated_rows=key), WANTED)
        assert sorted(Counter(each.name for each in own.training).values()) == [1, 1, 1, times]
        assert own.studies().training_count == 3 + times and not own.warnings()
    assert len(OwnStudies(JOB.with_versions(THIRD), NAME, scans, WANTED).training) == 4


def test_a_held_out_study_counts_once_and_that_is_said(tmp_path):
    own = OwnStudies(JOB, NAME, repeating(tmp_path, "2.png,P1,0,val,0"), WANTED)
    assert len(own.held_out) == 4 and "each study counts once" in own.warnings()[0]


def test_a_second_reader_is_no_repeat(tmp_path, caplog):
    assert len(OwnStudies(JOB, NAME, with_names(tmp_path, "0.png,A,,mass,2"), WANTED).training) == 2
    assert "1 rows name a finding that another row" in caplog.text
    with pytest.raises(BadInputError, match="1 rows repeat"):
        OwnStudies(JOB, NAME, with_names(tmp_path, "0.png,A,train,mass,1"), WANTED)


def test_no_protected_label_is_given_out_twice_or_fails_the_job(tmp_path):
    scans = repeating(tmp_path, "1.png,P0,1,train,0")
    own = OwnStudies(PROTECTED, NAME, scans, WANTED, is_watched=True)
    assert len(own.training) == 4 and "1 rows repeat" in own.warnings()[0]
    with pytest.raises(BadInputError, match="1 rows repeat"):
        describing.require_labels_understood(PROTECTED, NAME, scans)
    with pytest.raises(BadInputError, match="does not cover"):
        OwnStudies(PROTECTED, NAME, replace(scans, repeated_rows="each"), WANTED)
