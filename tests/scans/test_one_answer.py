"""A finding is not trained on one answer, unless the hospital says that it has no other."""

import tomllib

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.config.job import Data, Job, Privacy
from splitledger.config.scans import Scans
from splitledger.config.versions import THIRD
from splitledger.data.own_studies import OwnStudies
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings
from splitledger.results import describing

NAME, FINDINGS = "hospital-0", ("No Finding", "mass")
JOB = Job(studies=(24,), data=Data(findings=FINDINGS))
WANTED = Wanted(FINDINGS, Findings(), (1, 8, 8))


def site(home, *cells, heading="No Finding,mass"):
    """The studies to train on have these cells in turn. The others have both answers."""
    rows = [f"file,patient,held_out,{heading}"]
    for n in range(28):
        Image.new("L", (8, 8), 9 * n).save(home / f"{n}.png")
        cell = cells[n % len(cells)] if n < 24 or "," not in heading else n % 2
        other = f",{['0', '1', ''][n % 3]}" if "," in heading else ""
        rows.append(f"{n}.png,{n + 1},{int(n >= 24)},{cell}{other}")
    (home / "labels.csv").write_text("\n".join(rows))
    return Scans(folder=str(home))


def line_in(refusal, key):
    [line] = (each for each in str(refusal.value).splitlines() if each.startswith(f"  {key} = "))
    return tomllib.loads(line)


@pytest.mark.parametrize("cells", [("1", ""), ("0", ""), ("yes", "-"), ("0", "N/A")])
def test_the_refusal_has_the_line_that_gives_the_other_answer(tmp_path, cells):
    scans = site(tmp_path, *cells)
    with pytest.raises(
        BadInputError, match=r"`No Finding` is \w+ in 12 .* unknown in 12"
    ) as raised:
        OwnStudies(JOB, NAME, scans, WANTED)
    own = OwnStudies(JOB, NAME, replace(scans, **line_in(raised, "blank")), WANTED)
    labels = np.array([each.labels for each in own.training])
    assert sorted(labels[:, 0]) == [0] * 12 + [1] * 12 and np.isnan(labels[:, 1]).sum() == 8


@pytest.mark.parametrize("cells", [("1", "-1"), ("0", "pending"), ("1",)])
def test_a_site_may_say_that_it_has_no_other_answer(tmp_path, cells):
    scans = site(tmp_path, *cells)
    with pytest.raises(BadInputError, match="`No Finding` is") as raised:
        OwnStudies(JOB, NAME, scans, WANTED)
    own = OwnStudies(JOB, NAME, replace(scans, **line_in(raised, "one_answer")), WANTED)
    assert not own.warnings()


@pytest.mark.parametrize("cells", [["0"], ["", *"0" * 23]])
def test_a_rare_finding_that_no_study_has_is_trained_with_a_warning(tmp_path, cells):
    [warning] = OwnStudies(JOB, NAME, site(tmp_path, *cells), WANTED).warnings()
    assert "`No Finding` is absent in 2" in warning and "present in none" in warning


@pytest.mark.parametrize("task", [Findings(), Classes()])
def test_a_column_of_names_that_is_empty_for_the_healthy_is_refused(tmp_path, task):
    with pytest.raises(BadInputError, match="`mass` is present in 12"):
        OwnStudies(
            JOB, NAME, site(tmp_path, "mass", "", heading="class"), WANTED._replace(task=task)
        )


def ticked(hospital):
    return [
        {"image": np.full((2, 2), n), "label": [1 if n % 2 else np.nan, n % 2], "patient": n + 1}
        for n in range(12)
    ]


def test_a_dataset_is_refused_too():
    with pytest.raises(BadInputError, match="`No Finding` is present"):
        OwnStudies(JOB, NAME, Scans(dataset=f"{__name__}:ticked"), WANTED)


def test_a_protected_job_is_refused_only_where_the_operator_cannot_see_it(tmp_path):
    job, scans = replace(JOB, privacy=Privacy(label_epsilon=2)), site(tmp_path, "1", "")
    [warning] = OwnStudies(job, NAME, scans, WANTED, is_watched=True).warnings()
    assert "blank = " in warning
    with pytest.raises(BadInputError, match="blank = "):
        OwnStudies(job, NAME, scans, WANTED)
    with pytest.raises(BadInputError, match="blank = "):
        describing.require_labels_understood(job, NAME, scans)


def test_a_stored_job_keeps_its_labels(tmp_path):
    assert OwnStudies(JOB.with_versions(THIRD), NAME, site(tmp_path, "1", ""), WANTED).training
